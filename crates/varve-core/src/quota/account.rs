//! One shard's share of one limit.
//!
//! A shard's *level* is its usage with its reservations. It admits growth up to its *ceiling*, and
//! the ceilings of all shards sum to at most the limit.

use std::time::Duration;

use varve_proto::{InodeId, MonotonicTime, ShardId};

/// After this many refusals in a row, rounds are `REFUSAL_ROUND_INTERVAL` apart. A job that ignores
/// `EDQUOT` would otherwise keep all shards busy with them.
const MAX_IMMEDIATE_REFUSAL_COUNT: u32 = 64;
const REFUSAL_ROUND_INTERVAL: Duration = Duration::from_millis(20);
/// A longer pause between two rounds ends a row of refusals.
const REFUSAL_PAUSE: Duration = Duration::from_secs(1);
/// The budgets of all shards together take about this fraction of the remaining quota.
const BUDGET_DIVISOR: i128 = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum QuotaVerdict {
    Admit,
    Refuse,
    /// Only a new round can decide.
    Wait,
}

#[derive(Default)]
pub(super) struct Account {
    pub(super) ceiling: i128,
    /// The sum of the waiting requests.
    demand: i128,
    /// The latest that each peer has sent, by shard index.
    peer_levels: Vec<u64>,
    /// The start of the latest finished round.
    check_time: Option<MonotonicTime>,
    /// The peers' budgets have kept that round from granting the demand.
    pub(super) revokes_budgets: bool,
    refusal_count: u32,
    /// The rounds that this shard has started since a peer's level rose or `writer` changed.
    solo_round_count: u32,
    /// The file that has last asked for an allowance.
    writer: Option<InodeId>,
}

/// What a running round asks for.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    /// The ceiling that the waiting requests need.
    min_ceiling: i128,
    pub(super) ceiling: i128,
    /// The peers' budgets and claims, as far as they have answered.
    pub(super) peer_claim_sum: i128,
}

impl Account {
    pub(super) fn set_peer_level(&mut self, peer: ShardId, level: u64) {
        self.peer_levels.resize(self.peer_levels.len().max(peer.to_index() + 1), 0);
        if level > std::mem::replace(&mut self.peer_levels[peer.to_index()], level) {
            self.solo_round_count = 0;
        }
    }

    /// Returns the highest level that the peers' levels leave to this shard.
    fn compute_max_level(&self, limit: u64) -> i128 {
        let levels = self.peer_levels.iter().map(|level| i128::from(*level));
        i128::from(limit) - levels.sum::<i128>()
    }

    /// A refusal needs a round that began after `arrival_time`, because a peer's level may have fallen.
    #[inline]
    pub(super) fn judge_growth(
        &mut self,
        level: i128,
        amount: u64,
        limit: u64,
        arrival_time: MonotonicTime,
    ) -> QuotaVerdict {
        let new_level = level + i128::from(amount);
        if new_level <= self.ceiling {
            self.refusal_count = 0;
            return QuotaVerdict::Admit;
        }
        let is_current = |time| time >= arrival_time;
        if self.check_time.is_some_and(is_current) && new_level > self.compute_max_level(limit) {
            self.refusal_count = self.refusal_count.saturating_add(1);
            return QuotaVerdict::Refuse;
        }
        self.demand += i128::from(amount);
        QuotaVerdict::Wait
    }

    /// Returns the earliest start of the next round.
    pub(super) fn get_round_time(&self) -> MonotonicTime {
        let time = self.check_time.filter(|_| self.refusal_count >= MAX_IMMEDIATE_REFUSAL_COUNT);
        time.map(|time| time + REFUSAL_ROUND_INTERVAL).unwrap_or_default()
    }

    pub(super) fn record_writer(&mut self, file: InodeId) {
        if self.writer.replace(file) != Some(file) {
            self.solo_round_count = 0;
        }
    }

    /// Returns how many of `shard_count` shards to leave budgets for. It halves with each round during
    /// which only one file has grown, because a sole writer would otherwise need hundreds of rounds.
    pub(super) fn count_growing_shards(&self, shard_count: usize) -> usize {
        shard_count.unbounded_shr(self.solo_round_count).max(1)
    }

    /// Admits nothing until the round ends, so that small requests cannot starve a large one.
    pub(super) fn start_round(&mut self, level: i128, limit: u64, shard_count: usize) -> Claim {
        let min_ceiling = level + std::mem::take(&mut self.demand);
        let remainder = (self.compute_max_level(limit) - min_ceiling).max(0);
        (self.ceiling, self.solo_round_count) = (0, self.solo_round_count.saturating_add(1));
        let ceiling = min_ceiling + remainder / (BUDGET_DIVISOR * shard_count as i128);
        Claim { min_ceiling, ceiling, peer_claim_sum: 0 }
    }

    pub(super) fn finish_round(&mut self, claim: Claim, limit: u64, start_time: MonotonicTime) {
        self.ceiling = claim.ceiling.min(self.compute_max_level(limit) - claim.peer_claim_sum);
        self.revokes_budgets = self.ceiling < claim.min_ceiling && claim.peer_claim_sum > 0;
        if self.check_time.replace(start_time).is_some_and(|it| start_time - it > REFUSAL_PAUSE) {
            self.refusal_count = 0;
        }
    }

    /// The waiting requests are about to be judged again.
    pub(super) fn clear_demand(&mut self) {
        self.demand = 0;
    }

    pub(super) fn handle_new_limit(&mut self) {
        (self.ceiling, self.refusal_count) = (0, 0);
    }
}
