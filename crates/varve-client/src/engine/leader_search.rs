//! When to ask other servers who leads a suspect shard.

use std::time::Duration;

use varve_proto::{MonotonicTime, ShardSet};

/// Queries per lease term during the first `FAILOVER_TERM_COUNT` terms after a shard becomes suspect.
/// After that, and in a cluster that is not known to be replicated, there is one per term.
const QUERIES_PER_TERM: u32 = 10;
const FAILOVER_TERM_COUNT: u32 = 5;
const QUERY_BURST_COUNT: u32 = QUERIES_PER_TERM * FAILOVER_TERM_COUNT;

pub(super) struct LeaderSearch {
    lease_term: Duration,
    pub(super) suspect_shards: ShardSet,
    /// When a shard last became suspect.
    pub(super) suspicion_time: MonotonicTime,
    pub(super) next_query_time: MonotonicTime,
    /// When a token bucket is full that refills once per lease term. On a congested
    /// network, shards become suspect repeatedly, and unlimited queries would add to the load.
    budget_full_time: MonotonicTime,
}

impl LeaderSearch {
    pub(super) fn new(lease_term: Duration) -> Self {
        Self {
            lease_term,
            suspect_shards: ShardSet::EMPTY,
            suspicion_time: MonotonicTime::default(),
            next_query_time: MonotonicTime::NEVER,
            budget_full_time: MonotonicTime::default(),
        }
    }

    pub(super) fn is_urgent(&self, now: MonotonicTime) -> bool {
        now - self.suspicion_time < self.lease_term * FAILOVER_TERM_COUNT
    }

    /// Sets the shards whose leader is searched, and returns whether to send a query `now`.
    pub(super) fn take_due_query(
        &mut self,
        suspect_shards: ShardSet,
        is_replicated: bool,
        now: MonotonicTime,
    ) -> bool {
        if suspect_shards.is_empty() {
            self.next_query_time = MonotonicTime::NEVER;
        } else if !self.suspect_shards.contains_all(suspect_shards) {
            self.suspicion_time = now;
            let delay = if is_replicated { Duration::ZERO } else { self.lease_term };
            self.next_query_time = self.next_query_time.min(now + delay);
        }
        self.suspect_shards = suspect_shards;
        if now < self.next_query_time {
            return false;
        }
        let token_delay = self.budget_full_time - (now + self.lease_term * QUERY_BURST_COUNT);
        if !token_delay.is_zero() {
            self.next_query_time = now + token_delay;
            return false;
        }
        self.budget_full_time = self.budget_full_time.max(now) + self.lease_term;
        let is_urgent = is_replicated && self.is_urgent(now);
        self.next_query_time =
            now + if is_urgent { self.lease_term / QUERIES_PER_TERM } else { self.lease_term };
        true
    }
}

#[cfg(test)]
mod tests {
    use varve_proto::ShardId;

    use super::*;

    #[test]
    fn repeated_suspicions_cause_one_burst_and_then_one_query_per_second() {
        let mut search = LeaderSearch::new(Duration::from_secs(1));
        let results = Vec::from_iter((0..1000).map(|index| {
            let now = MonotonicTime(1) + Duration::from_millis(100) * index;
            search.take_due_query(ShardId(index as u8 % 2).into(), true, now)
        }));
        assert_eq!(results[..50], [true; 50]);
        assert_eq!(results[100..].iter().filter(|is_sent| **is_sent).count(), 90);
    }
}
