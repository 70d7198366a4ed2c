//! When to ask other servers who leads a suspect shard.

use std::time::Duration;

use varve_proto::{MonotonicTime, ShardSet};

/// Interval between queries during the first `FAILOVER_TIME` after a shard becomes suspect.
const QUERY_INTERVAL: Duration = Duration::from_millis(100);
const FAILOVER_TIME: Duration = Duration::from_secs(5);
/// Applies after that, and in a cluster that is not known to be replicated.
const SLOW_QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// The queries of one `FAILOVER_TIME`.
const QUERY_BURST_COUNT: u32 = 50;

pub(super) struct LeaderSearch {
    pub(super) suspect_shards: ShardSet,
    /// When a shard last became suspect.
    pub(super) suspicion_time: MonotonicTime,
    pub(super) next_query_time: MonotonicTime,
    /// When a token bucket is full that refills once per `SLOW_QUERY_INTERVAL`. On a congested
    /// network, shards become suspect repeatedly, and unlimited queries would add to the load.
    budget_full_time: MonotonicTime,
}

impl LeaderSearch {
    pub(super) fn new() -> Self {
        Self {
            suspect_shards: ShardSet::EMPTY,
            suspicion_time: MonotonicTime::default(),
            next_query_time: MonotonicTime::NEVER,
            budget_full_time: MonotonicTime::default(),
        }
    }

    pub(super) fn is_urgent(&self, now: MonotonicTime) -> bool {
        now - self.suspicion_time < FAILOVER_TIME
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
            let delay = if is_replicated { Duration::ZERO } else { SLOW_QUERY_INTERVAL };
            self.next_query_time = self.next_query_time.min(now + delay);
        }
        self.suspect_shards = suspect_shards;
        if now < self.next_query_time {
            return false;
        }
        let token_delay = self.budget_full_time - (now + SLOW_QUERY_INTERVAL * QUERY_BURST_COUNT);
        if !token_delay.is_zero() {
            self.next_query_time = now + token_delay;
            return false;
        }
        self.budget_full_time = self.budget_full_time.max(now) + SLOW_QUERY_INTERVAL;
        let is_urgent = is_replicated && self.is_urgent(now);
        self.next_query_time = now + if is_urgent { QUERY_INTERVAL } else { SLOW_QUERY_INTERVAL };
        true
    }
}

#[cfg(test)]
mod tests {
    use varve_proto::ShardId;

    use super::*;

    #[test]
    fn repeated_suspicions_cause_one_burst_and_then_one_query_per_second() {
        let mut search = LeaderSearch::new();
        let results = Vec::from_iter((0..1000).map(|index| {
            let now = MonotonicTime(1) + QUERY_INTERVAL * index;
            search.take_due_query(ShardId(index as u8 % 2).into(), true, now)
        }));
        assert_eq!(results[..50], [true; 50]);
        assert_eq!(results[100..].iter().filter(|is_sent| **is_sent).count(), 90);
    }
}
