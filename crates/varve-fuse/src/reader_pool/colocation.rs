//! Decides when a session thread runs on its caller's core.
//!
//! That reader has the lowest priority, so any other thread on the core can starve it, also while it
//! holds a mutex. Colocation therefore ends at the first check that finds no progress.

use std::time::Duration;

/// The time between calls of `check_progress`.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(2);
/// Colocation outlasts a caller's wait for a server, for up to this many checks. This also bounds
/// the delay of a request whose reader is starved before it has counted that request.
const MAX_IDLE_CHECK_COUNT: u32 = 5;
/// Bounds on the count of consecutive requests of one caller that starts colocation.
const MIN_START_THRESHOLD: u64 = 16;
const MAX_START_THRESHOLD: u64 = 1024;
/// A colocation with fewer requests may have cost more than it gained, and doubles the threshold.
const BREAK_EVEN_REQUEST_COUNT: u64 = 32;

/// `Reader` is dropped when its colocation ends.
pub(super) struct ColocationPolicy<Reader> {
    /// The thread that sent the latest `sequence_length` requests, or 0.
    caller_id: u32,
    sequence_length: u64,
    start_threshold: u64,
    active: Option<Colocation<Reader>>,
}

struct Colocation<Reader> {
    reader: Reader,
    /// `sequence_length` at the start, and at the latest check.
    initial_length: u64,
    checked_length: u64,
    idle_check_count: u32,
}

impl<Reader> Default for ColocationPolicy<Reader> {
    fn default() -> Self {
        Self {
            caller_id: 0,
            sequence_length: 0,
            start_threshold: MIN_START_THRESHOLD,
            active: None,
        }
    }
}

impl<Reader> ColocationPolicy<Reader> {
    pub(super) fn get_caller_id(&self) -> u32 {
        self.caller_id
    }

    pub(super) fn get_reader(&mut self) -> Option<&mut Reader> {
        self.active.as_mut().map(|colocation| &mut colocation.reader)
    }

    /// Returns whether `caller_id` also sent the previous request. All threads outside the mount's
    /// PID namespace have the ID 0.
    pub(super) fn record_request(&mut self, caller_id: u32) -> bool {
        let is_same_caller = caller_id != 0 && caller_id == self.caller_id;
        if !is_same_caller {
            self.end_sequence();
            self.caller_id = caller_id;
        }
        self.sequence_length += 1;
        is_same_caller
    }

    pub(super) fn should_start(&self) -> bool {
        self.active.is_none() && self.sequence_length >= self.start_threshold
    }

    pub(super) fn start_colocation(&mut self, reader: Reader) {
        assert!(self.should_start());
        self.active = Some(Colocation {
            reader,
            initial_length: self.sequence_length,
            checked_length: self.sequence_length,
            idle_check_count: 0,
        });
    }

    /// Ends colocation if the reader is starved or the caller has stopped sending requests.
    pub(super) fn check_progress(&mut self, has_pending_request: bool) {
        let Some(colocation) = &mut self.active else { return };
        if colocation.checked_length < self.sequence_length {
            colocation.checked_length = self.sequence_length;
            colocation.idle_check_count = 0;
        } else if has_pending_request || colocation.idle_check_count == MAX_IDLE_CHECK_COUNT {
            self.end_sequence();
        } else {
            colocation.idle_check_count += 1;
        }
    }

    /// Ends any colocation, and counts requests from zero.
    pub(super) fn end_sequence(&mut self) {
        if let Some(colocation) = self.active.take() {
            self.start_threshold = match self.sequence_length - colocation.initial_length {
                BREAK_EVEN_REQUEST_COUNT.. => MIN_START_THRESHOLD,
                _ => MAX_START_THRESHOLD.min(self.start_threshold * 2),
            };
        }
        self.caller_id = 0;
        self.sequence_length = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALLER_ID: u32 = 7;

    /// Returns the count of requests after which colocation started.
    fn run_until_start(policy: &mut ColocationPolicy<()>) -> u64 {
        let mut request_count = 0;
        while !policy.should_start() {
            policy.record_request(CALLER_ID);
            request_count += 1;
            assert!(request_count <= MAX_START_THRESHOLD, "the previous colocation is active");
        }
        policy.start_colocation(());
        request_count
    }

    #[test]
    fn starvation_ends_colocation_and_delays_the_next() {
        let mut policy = ColocationPolicy::default();
        for expected_count in [16, 32, 64, 128, 256, 512, 1024, 1024] {
            assert_eq!(run_until_start(&mut policy), expected_count);
            policy.check_progress(true);
        }
        run_until_start(&mut policy);
        for _ in 0..BREAK_EVEN_REQUEST_COUNT {
            policy.record_request(CALLER_ID);
            policy.check_progress(true);
        }
        policy.check_progress(true);
        assert_eq!(run_until_start(&mut policy), MIN_START_THRESHOLD);
    }

    #[test]
    fn colocation_ends_on_an_idle_mount() {
        let mut policy = ColocationPolicy::default();
        run_until_start(&mut policy);
        for _ in 0..=MAX_IDLE_CHECK_COUNT {
            assert!(policy.get_reader().is_some());
            policy.check_progress(false);
        }
        assert!(policy.get_reader().is_none());
    }

    #[test]
    fn concurrent_and_invisible_callers_are_not_colocated() {
        for caller_ids in [[8, CALLER_ID], [0, 0]] {
            let mut policy = ColocationPolicy::default();
            run_until_start(&mut policy);
            for caller_id in caller_ids.repeat(100) {
                assert!(!policy.record_request(caller_id));
                assert!(policy.get_reader().is_none() && !policy.should_start());
            }
        }
    }
}
