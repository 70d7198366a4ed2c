//! Holds clients' requests back while the server's link is congested.
//!
//! The age of the leader lease measures the link's queue. Once that takes half a term, clients' leases
//! end before they arrive, every cached read becomes a query, and the replies keep the link full.
//! A pause lets the link drain instead. See `journal/client-overload.md`.

use std::time::Duration;

use varve_proto::MonotonicTime;

pub(crate) struct CongestionPause {
    lease_term: Duration,
    /// When the latest prompt renewal of the leader lease is three tenths of a term old.
    start_time: MonotonicTime,
}

impl CongestionPause {
    pub(crate) fn new(lease_term: Duration) -> Self {
        Self { lease_term, start_time: MonotonicTime::NEVER }
    }

    /// A late renewal starts no further pause, so a delay that load does not cause costs only one.
    pub(crate) fn record_lease(&mut self, lease_end: MonotonicTime, now: MonotonicTime) {
        if let Some(delay) = (lease_end - now).checked_sub(self.lease_term * 7 / 10) {
            self.start_time = now + delay;
        }
    }

    #[inline]
    pub(crate) fn is_active(&self, now: MonotonicTime) -> bool {
        now >= self.start_time && now - self.start_time < self.lease_term * 3
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_renewals_cause_one_pause_and_a_prompt_one_ends_it() {
        let get_time = |milliseconds| MonotonicTime(0) + Duration::from_millis(milliseconds);
        let mut pause = CongestionPause::new(Duration::from_secs(1));
        pause.record_lease(get_time(1000), get_time(10));
        pause.record_lease(get_time(1100), get_time(500));
        assert_eq!(
            [299, 300, 3299, 3300].map(|time| pause.is_active(get_time(time))),
            [false, true, true, false]
        );
        pause.record_lease(get_time(1500), get_time(600));
        assert!(!pause.is_active(get_time(600)));
    }
}
