//! The choice of shards for a new directory.

use varve_namespace::{Placement, PlanError};
use varve_proto::limits::MAX_AUTOMATIC_STRIPE_COUNT;
use varve_proto::{Errno, ShardId, ShardSet};
use varve_txn::Topology;

use crate::membership::Membership;

/// Request rates below this count as equal.
const IDLE_REQUEST_RATE: u64 = 10_000;
/// Added to a shard's window usage, so that one waiting transaction decides no placement.
const IDLE_WINDOW_USAGE: u64 = 2;

pub(crate) struct Placer<'a> {
    pub(crate) shard: ShardId,
    pub(crate) membership: &'a Membership,
    pub(crate) topology: &'a Topology,
    /// By shard index: this coordinator's transactions that wait for that shard.
    pub(crate) window_usage: &'a [u32],
    pub(crate) random: &'a mut fastrand::Rng,
}

impl Placer<'_> {
    /// Higher is better. Window usage shows a slow or hot shard, which a request rate does not. It
    /// applies only to stripes, because it would draw single directories to their coordinator.
    fn get_score(&self, shard: ShardId, is_striped: bool) -> u64 {
        let usage = self.membership.get_usage(shard);
        let window_usage = if is_striped { self.window_usage[shard.to_index()] } else { 0 };
        usage.free_bytes / usage.request_rate.saturating_add(IDLE_REQUEST_RATE) * IDLE_WINDOW_USAGE
            / (u64::from(window_usage) + IDLE_WINDOW_USAGE)
    }

    /// A directory with a stripe on a slow shard makes its whole job wait. If many shards are slow,
    /// the cause is load or a shared disk, and avoiding them would only overload the others. A
    /// unresponsive peer counts as slow well before it counts as down, so that fewer jobs wait for it.
    fn exclude_slow_shards(&self, candidates: ShardSet, stripe_count: i16) -> ShardSet {
        let is_slow = |&shard: &ShardId| {
            self.membership.get_usage(shard).is_slow || self.membership.is_suspect(shard)
        };
        let slow_shards: ShardSet = candidates.iter().filter(is_slow).collect();
        let remaining = candidates - slow_shards;
        let is_exception = slow_shards.len() <= candidates.len() / 4;
        if is_exception && remaining.len() as i16 >= stripe_count { remaining } else { candidates }
    }

    /// Keeps one of `candidates` on each server, unless that leaves fewer than `stripe_count`.
    fn pick_one_shard_per_server(&mut self, candidates: ShardSet, stripe_count: i16) -> ShardSet {
        let mut remaining = candidates;
        let mut picked = ShardSet::EMPTY;
        while let Some(first) = remaining.get_first() {
            let shards = remaining & self.topology.get_colocated(first);
            remaining = remaining - shards;
            if shards.contains(self.shard) {
                picked.insert(self.shard);
            } else if shards.len() == 1 {
                picked.insert(first);
            } else {
                picked.insert(self.pick_random_shard(shards));
            }
        }
        if picked.len() as i16 >= stripe_count { picked } else { candidates }
    }

    fn pick_random_shard(&mut self, shards: ShardSet) -> ShardId {
        shards.iter().nth(self.random.usize(..shards.len())).expect("the index is below the count")
    }

    /// Returns `preferred`, or another of `candidates` that is clearly better. Comparing with one
    /// random shard, rather than taking the best, keeps coordinators from all choosing the same.
    fn pick_shard(
        &mut self,
        preferred: ShardId,
        candidates: ShardSet,
        is_striped: bool,
    ) -> ShardId {
        let other = self.pick_random_shard(candidates);
        let get_score = |shard| self.get_score(shard, is_striped);
        if get_score(other) / 3 > get_score(preferred) / 2 { other } else { preferred }
    }
}

impl Placement for Placer<'_> {
    #[inline]
    fn get_all_shards(&self) -> ShardSet {
        self.membership.get_all_shards()
    }

    fn get_reachable_shards(&self) -> ShardSet {
        self.membership.get_reachable()
    }

    fn get_closed_shards(&self) -> ShardSet {
        let is_closed = |&shard: &ShardId| self.membership.get_usage(shard).is_closed;
        self.membership.get_all_shards().iter().filter(is_closed).collect()
    }

    fn choose_shards(&mut self, stripe_count: i16) -> Result<ShardSet, PlanError> {
        let open_shards = self.membership.get_all_shards() - self.get_closed_shards();
        let reachable = self.membership.get_reachable() & open_shards;
        let mut candidates: ShardSet =
            reachable.iter().filter(|&shard| !self.membership.is_full(shard)).collect();
        candidates = self.exclude_slow_shards(candidates, stripe_count);
        candidates = self.pick_one_shard_per_server(candidates, stripe_count);
        let count = usize::try_from(stripe_count)
            .unwrap_or(candidates.len().clamp(1, MAX_AUTOMATIC_STRIPE_COUNT));
        if count > candidates.len() {
            let unreachable = (open_shards - reachable)
                .get_first()
                .filter(|_| !self.membership.is_full(self.shard));
            return Err(unreachable.map_or(Errno::ENOSPC.into(), PlanError::Unavailable));
        } else if count == candidates.len() {
            return Ok(candidates);
        }
        let mut shards = ShardSet::EMPTY;
        // The coordinator takes part in any case. It gets no preference for a single directory: the
        // name's hash has chosen it, so equal names in different parents would share one shard.
        if count > 1 && candidates.contains(self.shard) {
            shards.insert(self.shard);
        }
        while shards.len() < count {
            candidates = candidates - shards;
            let shard = self.pick_random_shard(candidates);
            shards.insert(self.pick_shard(shard, candidates, count > 1));
        }
        Ok(shards)
    }
}
