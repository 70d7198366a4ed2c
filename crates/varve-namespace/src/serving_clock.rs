//! The time that counts towards the expiry of open leases. A shard's own outage must evict no client.

use std::time::Duration;

use varve_proto::{LogPosition, MonotonicTime};

/// A running shard reads its clock more often than this.
pub(crate) const MAX_TIME_STEP: Duration = Duration::from_millis(500);
/// A log that commits nothing for longer stops the clock, because clients cannot finish their calls.
const MAX_LOG_DELAY: Duration = Duration::from_secs(1);
/// A client that waits for a lock or a lease sends a request more often than this.
const MIN_CONTACT_TIMEOUT: Duration = Duration::from_secs(2);
/// Without any client, a shard cannot tell an idle cluster from a partition. Leases then last for
/// this many further terms.
const MAX_UNCONFIRMED_TERM_COUNT: u32 = 10;

/// What a shard knows about its ability to serve.
#[derive(Debug, Clone, Copy)]
pub struct ServingState {
    pub leader_lease_end: MonotonicTime,
    /// The log's durable position, while a transaction waits for it to advance.
    pub waiting_position: Option<LogPosition>,
    /// The shard has peers, and reaches none.
    pub is_isolated: bool,
}

#[derive(Debug, Default)]
pub(crate) struct ServingClock {
    term: Duration,
    last_reading: MonotonicTime,
    /// The latest `ServingState::waiting_position`, and the reading at which it was first seen.
    log_wait: Option<(LogPosition, MonotonicTime)>,
    /// Stands still while the shard is known not to serve. The remaining fields are in this time.
    now: MonotonicTime,
    /// Clients are known to have been able to renew after the leases that ended up to this time.
    confirmed_time: MonotonicTime,
    contact_time: MonotonicTime,
    /// Until then the clock runs for clients on this machine, whose messages confirm no time.
    local_contact_end: MonotonicTime,
    /// The first contact after a timeout, until the other clients have had time to reconnect too.
    resumption_time: Option<MonotonicTime>,
}

impl ServingClock {
    pub(crate) fn new(term: Duration, now: MonotonicTime) -> Self {
        Self {
            term,
            last_reading: now,
            now,
            confirmed_time: now,
            contact_time: now,
            ..Self::default()
        }
    }

    pub(crate) fn get_time(&self) -> MonotonicTime {
        self.now
    }

    pub(crate) fn get_confirmed_time(&self) -> MonotonicTime {
        self.confirmed_time
    }

    fn get_contact_timeout(&self) -> Duration {
        MIN_CONTACT_TIMEOUT.max(self.term / 6)
    }

    pub(crate) fn get_reconnection_timeout(&self) -> Duration {
        self.term / 6
    }

    pub(crate) fn is_awaiting_reconnections(&self) -> bool {
        self.resumption_time.is_some()
    }

    pub(crate) fn has_contact(&self) -> bool {
        self.now - self.contact_time <= self.get_contact_timeout()
    }

    /// Returns whether half of the contact timeout has passed.
    pub(crate) fn is_contact_due(&self) -> bool {
        self.now - self.contact_time > self.get_contact_timeout() / 2
    }

    #[inline]
    pub(crate) fn has_current_contact(&self) -> bool {
        self.contact_time == self.now
    }

    /// Records a message from a client on this machine, while no other machine reaches the shard.
    pub(crate) fn record_local_contact(&mut self) {
        self.local_contact_end = self.now + self.get_contact_timeout();
    }

    /// Records a message from a client outside this process.
    pub(crate) fn record_contact(&mut self) {
        if !self.has_contact() {
            self.resumption_time.get_or_insert(self.now);
        }
        self.contact_time = self.now;
    }

    #[inline]
    pub(crate) fn set_time(&mut self, reading: MonotonicTime, state: ServingState) {
        if self.log_wait.map(|(position, _)| position) != state.waiting_position {
            self.log_wait = state.waiting_position.map(|position| (position, reading));
        }
        let log_end = self.log_wait.map_or(reading, |(_, start)| start + MAX_LOG_DELAY);
        if !state.is_isolated || self.has_contact() || self.now < self.local_contact_end {
            let step = reading.min(state.leader_lease_end).min(log_end) - self.last_reading;
            self.now = self.now + step.min(MAX_TIME_STEP);
        }
        self.last_reading = reading;
        let timeout = self.get_reconnection_timeout();
        if let Some(time) = self.resumption_time.take_if(|time| self.now - *time >= timeout) {
            self.confirmed_time = self.confirmed_time.max(time);
        }
        let max_delay = match self.resumption_time {
            Some(_) => return,
            None if self.has_contact() => Duration::ZERO,
            None => self.term * MAX_UNCONFIRMED_TERM_COUNT,
        };
        let delay = self.now - self.confirmed_time;
        self.confirmed_time = self.confirmed_time + delay.saturating_sub(max_delay);
    }
}
