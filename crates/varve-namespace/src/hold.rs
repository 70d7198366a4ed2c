//! Which clients have renewed open leases on which files. This is not durable, so for one term
//! after a start, every file and every lock counts as held.

use std::time::Duration;

use rustc_hash::FxHashMap;
use varve_proto::limits::{add_drift_margin, get_renewal_check_period, get_renewal_period};
use varve_proto::{ClientId, InodeId, MonotonicTime, PendingAppend};

/// A running shard reads its clock more often than this.
const MAX_TIME_STEP: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub struct OpenFileLeases {
    /// Longer than the clients' term, for clocks whose rates differ, and for the time between a
    /// client's last renewal and the start of its silence.
    term: Duration,
    last_clock_reading: MonotonicTime,
    /// Advances only while clients can renew, so that the shard's own outage evicts none of them.
    now: MonotonicTime,
    start_time: MonotonicTime,
    grace_end: MonotonicTime,
    next_purge: MonotonicTime,
    file_expiries: FxHashMap<InodeId, MonotonicTime>,
    holder_expiries: FxHashMap<ClientId, MonotonicTime>,
    append_expiries: FxHashMap<(InodeId, ClientId), MonotonicTime>,
}

impl OpenFileLeases {
    /// Returns the table of a shard that starts at `now`. Earlier leases may have `previous_term`.
    pub fn new(client_term: Duration, previous_term: Duration, now: MonotonicTime) -> Self {
        let add_margins = |term| {
            add_drift_margin(term) + get_renewal_period(term) + get_renewal_check_period(term)
        };
        Self {
            term: add_margins(client_term),
            last_clock_reading: now,
            now,
            start_time: now,
            grace_end: now + add_margins(client_term.max(previous_term)),
            ..Self::default()
        }
    }

    /// Returns the serving time for which a lease lasts.
    pub fn get_term(&self) -> Duration {
        self.term
    }

    #[inline]
    pub fn set_time(&mut self, now: MonotonicTime, leader_lease_end: MonotonicTime) {
        let serving_time = now.min(leader_lease_end) - self.last_clock_reading;
        self.now = self.now + serving_time.min(MAX_TIME_STEP);
        self.last_clock_reading = now;
    }

    /// Returns for how long the shard has read its clients since its start.
    pub fn get_serving_time(&self) -> Duration {
        self.now - self.start_time
    }

    pub fn get_holder_expiry(&self, holder: ClientId) -> Option<MonotonicTime> {
        self.holder_expiries.get(&holder).copied()
    }

    pub(crate) fn get_time(&self) -> MonotonicTime {
        self.now
    }

    /// Extends the locks and exclusive leases of `holder`, and the open leases on `inodes`, by one term.
    pub fn renew_open_leases(&mut self, holder: ClientId, inodes: &[InodeId]) {
        let (now, expiry) = (self.now, self.now + self.term);
        if now >= self.next_purge {
            self.next_purge = expiry;
            self.file_expiries.retain(|_, expiry| now < *expiry);
            self.holder_expiries.retain(|_, expiry| now < *expiry);
            self.append_expiries.retain(|_, expiry| now < *expiry);
        }
        self.holder_expiries.insert(holder, expiry);
        self.file_expiries.extend(inodes.iter().map(|&inode| (inode, expiry)));
    }

    /// Makes readers of `inode` wait one term for the appends of `holder`. Only a running append
    /// renews this, because a live client also abandons appends, as on a full disk.
    pub(crate) fn renew_appends(&mut self, inode: InodeId, holder: ClientId) {
        self.renew_open_leases(holder, &[]);
        self.append_expiries.insert((inode, holder), self.now + self.term);
    }

    /// Like [`Self::renew_appends`], but returns false if readers may have stopped waiting.
    pub(crate) fn try_extend_append(&mut self, inode: InodeId, holder: ClientId) -> bool {
        let is_valid = self.is_valid(self.append_expiries.get(&(inode, holder)));
        if is_valid {
            self.renew_appends(inode, holder);
        }
        is_valid
    }

    pub(crate) fn remove_expired_appends(&self, inode: InodeId, appends: &mut Vec<PendingAppend>) {
        appends.retain(|append| self.is_valid(self.append_expiries.get(&(inode, append.holder))));
    }

    pub(crate) fn is_file_held(&self, inode: InodeId) -> bool {
        self.is_valid(self.file_expiries.get(&inode))
    }

    pub fn is_holder_alive(&self, holder: ClientId) -> bool {
        self.is_valid(self.holder_expiries.get(&holder))
    }

    fn is_valid(&self, expiry: Option<&MonotonicTime>) -> bool {
        self.now < self.grace_end || expiry.is_some_and(|&expiry| self.now < expiry)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leases_of_a_longer_previous_term_stay_valid_after_a_start() {
        let mut now = MonotonicTime(0);
        let mut leases = OpenFileLeases::new(Duration::from_secs(2), Duration::from_secs(60), now);
        while leases.is_holder_alive(ClientId(1)) {
            now = now + MAX_TIME_STEP;
            leases.set_time(now, MonotonicTime::NEVER);
        }
        assert_eq!(leases.get_serving_time(), Duration::from_millis(69_500));
    }
}
