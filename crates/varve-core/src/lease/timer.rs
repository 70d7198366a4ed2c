//! The server's record of one client's lease timer for one shard.
//!
//! The shard shares it with its host, which renews the timers of all its shards in one message and
//! waits for none of their threads. The mutex orders each renewal with each revocation: either the
//! revocation waits for the renewed expiry, or the renewal counts only after the revocation.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use varve_proto::limits::add_drift_margin;
use varve_proto::{Attachment, LogPosition, MonotonicTime, TimerRenewal};

#[derive(Clone)]
pub struct LeaseTimer(Arc<Mutex<TimerState>>);

/// The time beyond which no timer of a shard may run, and the longest term. All its timers share it.
#[derive(Clone)]
pub(super) struct GrantLimit {
    time: Arc<AtomicU64>,
    pub(super) term: Duration,
}

impl GrantLimit {
    pub(super) fn new(term: Duration) -> Self {
        Self { time: Arc::new(MonotonicTime::NEVER.0.into()), term }
    }

    pub(super) fn set_time(&self, time: MonotonicTime) {
        self.time.store(time.0, Ordering::Release);
    }

    #[inline]
    pub(super) fn get_time(&self) -> MonotonicTime {
        MonotonicTime(self.time.load(Ordering::Acquire))
    }
}

struct TimerState {
    attachment: Attachment,
    grant_limit: GrantLimit,
    /// An upper bound on the end of the client's timer.
    expiry: MonotonicTime,
    last_revocation: u64,
    /// The host may renew once the log is durable through this position. `None` forbids it.
    required_position: Option<LogPosition>,
}

impl TimerState {
    #[inline]
    fn record_renewal(&mut self, start_time: MonotonicTime, term: Duration) -> TimerRenewal {
        let term = term.min(self.grant_limit.get_time() - start_time);
        self.expiry = self.expiry.max(start_time + add_drift_margin(term));
        TimerRenewal {
            attachment: self.attachment,
            last_revocation: self.last_revocation,
            term_milliseconds: term.as_millis() as u16,
        }
    }
}

impl LeaseTimer {
    pub(super) fn new(attachment: Attachment, grant_limit: GrantLimit) -> Self {
        Self(Arc::new(Mutex::new(TimerState {
            attachment,
            grant_limit,
            expiry: MonotonicTime::default(),
            last_revocation: 0,
            required_position: Some(LogPosition(0)),
        })))
    }

    #[inline]
    fn lock_state(&self) -> MutexGuard<'_, TimerState> {
        self.0.lock().expect("no holder of the mutex panics")
    }

    /// Renews the timer for a request that arrived at `receive_time`.
    /// Returns `None` if only the shard may renew it.
    #[inline]
    pub fn renew_from_host(
        &self,
        receive_time: MonotonicTime,
        durable_position: LogPosition,
    ) -> Option<TimerRenewal> {
        let mut state = self.lock_state();
        let term = state.grant_limit.term;
        (state.required_position? <= durable_position)
            .then(|| state.record_renewal(receive_time, term))
    }

    #[inline]
    pub(super) fn renew_from_shard(&self, now: MonotonicTime, term: Duration) -> TimerRenewal {
        self.lock_state().record_renewal(now, term)
    }

    /// Returns until when the client may use its leases without applying the revocation `sequence`.
    pub(super) fn record_revocation(&self, sequence: u64) -> MonotonicTime {
        let mut state = self.lock_state();
        state.last_revocation = sequence;
        state.expiry
    }

    pub(super) fn get_last_revocation(&self) -> u64 {
        self.lock_state().last_revocation
    }

    pub(super) fn get_expiry(&self) -> MonotonicTime {
        self.lock_state().expiry
    }

    /// Ends a suspension once the log is durable through `position`.
    #[inline]
    pub(super) fn resume_after(&self, position: LogPosition) {
        self.lock_state().required_position.get_or_insert(position);
    }

    /// Returns the expiry, and forbids the host's renewals if `is_idle` holds for it.
    pub(super) fn suspend_if(&self, is_idle: impl FnOnce(MonotonicTime) -> bool) -> MonotonicTime {
        let mut state = self.lock_state();
        if is_idle(state.expiry) {
            state.required_position = None;
        }
        state.expiry
    }
}
