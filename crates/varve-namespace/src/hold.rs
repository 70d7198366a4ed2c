//! Which clients have renewed open leases on which files. This is not durable, so for one term
//! after a start, every file and every lock counts as held.

mod stored_appends;

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use varve_proto::limits::add_open_lease_margins;
use varve_proto::{ClientId, InodeId, MonotonicTime, PendingAppend, StoredAppend};

use self::stored_appends::StoredAppends;
use crate::lost_locks::LostLockHolders;
use crate::serving_clock::{ServingClock, ServingState};

/// How often a shard without contact asks the holders for a message.
const PROBE_PERIOD: Duration = Duration::from_secs(1);
/// An append with stored bytes stays pending for this many terms, in which the reclaim worker comes to it.
const STORED_APPEND_TERM_COUNT: u32 = 3;

#[derive(Debug, Default)]
pub struct OpenFileLeases {
    /// Longer than the clients' term, for clocks whose rates differ, and for the time between a
    /// client's last renewal and the start of its unresponsive period.
    term: Duration,
    clock: ServingClock,
    /// The shard's own workers, which reach it in any partition.
    pub local_client: Option<ClientId>,
    /// Only clients on the shard's own machine reach it.
    pub is_cut_off: bool,
    /// The holders whose last renewal arrived while `is_cut_off`. No partition can delay their next.
    local_holders: FxHashSet<ClientId>,
    /// Until then every file counts as held, because a running node may be unable to name its own.
    reclaim_pause_end: MonotonicTime,
    next_probe: MonotonicTime,
    start_time: MonotonicTime,
    grace_end: MonotonicTime,
    next_purge: MonotonicTime,
    lost_lock_holders: Option<LostLockHolders>,
    file_expiries: FxHashMap<InodeId, MonotonicTime>,
    holder_expiries: FxHashMap<ClientId, MonotonicTime>,
    /// The first and the latest of each of those holders.
    renewal_times: FxHashMap<ClientId, (MonotonicTime, MonotonicTime)>,
    /// The clients that have closed, each until no request of it can still have renewed a lease.
    closed_holders: FxHashMap<ClientId, MonotonicTime>,
    /// The evicted clients, each with the time at which its locks and leases end.
    evicted_holders: FxHashMap<ClientId, MonotonicTime>,
    append_expiries: FxHashMap<(InodeId, ClientId), MonotonicTime>,
    pub(crate) stored_appends: StoredAppends,
}

impl OpenFileLeases {
    /// Returns the table of a shard that starts at `now`. Earlier leases may have `previous_term`.
    pub fn new(client_term: Duration, previous_term: Duration, now: MonotonicTime) -> Self {
        Self {
            term: add_open_lease_margins(client_term),
            clock: ServingClock::new(add_open_lease_margins(client_term), now),
            start_time: now,
            grace_end: now + add_open_lease_margins(client_term.max(previous_term)),
            ..Self::default()
        }
    }

    /// Returns the serving time for which a lease lasts.
    pub fn get_term(&self) -> Duration {
        self.term
    }

    #[inline]
    pub fn set_time(&mut self, now: MonotonicTime, state: ServingState) {
        self.clock.set_time(now, state);
        if self.is_cut_off && !self.clock.has_contact() {
            self.pause_reclaim(self.clock.get_reconnection_timeout());
        }
    }

    fn pause_reclaim(&mut self, duration: Duration) {
        self.reclaim_pause_end = self.reclaim_pause_end.max(self.get_time() + duration);
    }

    /// Like a renewal by `holder` that names all files.
    pub fn extend_holds(&mut self, holder: ClientId) {
        self.renew_open_leases(holder, &[]);
        self.pause_reclaim(self.term);
    }

    /// Records a message from the client that `find_client` returns.
    #[inline]
    pub fn record_contact(&mut self, find_client: impl FnOnce() -> Option<ClientId>) {
        if !self.clock.has_current_contact()
            && find_client().is_some_and(|client| Some(client) != self.local_client)
        {
            if self.is_cut_off {
                self.clock.record_local_contact()
            } else {
                self.clock.record_contact()
            }
        }
    }

    /// Returns the holders whose answer would show that an idle shard is reachable, if that is due.
    pub fn take_holders_to_probe(&mut self) -> Vec<ClientId> {
        if !self.clock.is_contact_due() || self.get_time() < self.next_probe {
            return Vec::new();
        }
        self.next_probe = self.get_time() + PROBE_PERIOD;
        self.holder_expiries.keys().copied().filter(|it| self.is_holder_alive(*it)).collect()
    }

    /// Returns for how long the shard has read its clients since its start.
    pub fn get_serving_time(&self) -> Duration {
        self.clock.get_time() - self.start_time
    }

    pub fn get_holder_expiry(&self, holder: ClientId) -> Option<MonotonicTime> {
        self.holder_expiries.get(&holder).copied()
    }

    /// Returns the times of the first and of the latest renewal of `holder`.
    pub(crate) fn find_renewal_times(
        &self,
        holder: ClientId,
    ) -> Option<(MonotonicTime, MonotonicTime)> {
        self.renewal_times.get(&holder).copied()
    }

    pub(crate) fn get_start_time(&self) -> MonotonicTime {
        self.start_time
    }

    pub(crate) fn get_time(&self) -> MonotonicTime {
        self.clock.get_time()
    }

    /// Extends the locks and exclusive leases of `holder`, and the open leases on `inodes`, by one term.
    pub fn renew_open_leases(&mut self, holder: ClientId, inodes: &[InodeId]) {
        let (now, expiry) = (self.clock.get_confirmed_time(), self.clock.get_time() + self.term);
        if now >= self.next_purge {
            self.next_purge = expiry;
            self.file_expiries.retain(|_, expiry| now < *expiry);
            self.holder_expiries.retain(|_, expiry| now < *expiry);
            self.closed_holders.retain(|_, expiry| now < *expiry);
            self.append_expiries.retain(|_, expiry| now < *expiry);
            self.stored_appends.remove_expired(now);
            self.local_holders.retain(|holder| self.holder_expiries.contains_key(holder));
            self.renewal_times.retain(|holder, _| self.holder_expiries.contains_key(holder));
        }
        if self.is_cut_off {
            self.local_holders.insert(holder);
        } else {
            self.local_holders.remove(&holder);
        }
        if let Some(holders) = &mut self.lost_lock_holders {
            for &inode in inodes {
                holders.record_renewal(holder, inode, expiry, now < self.grace_end);
            }
        }
        self.holder_expiries.insert(holder, expiry);
        let time = self.get_time();
        self.renewal_times.entry(holder).or_insert((time, time)).1 = time;
        self.file_expiries.extend(inodes.iter().map(|&inode| (inode, expiry)));
    }

    /// Ends the locks and exclusive leases of `holder`, which has stated that it makes no further call.
    /// That includes those which it was granted for requests that it had abandoned.
    pub fn record_close(&mut self, holder: ClientId) {
        // This removes the expired entries.
        self.renew_open_leases(holder, &[]);
        self.closed_holders.insert(holder, self.get_time() + 2 * self.term);
    }

    /// Ends the locks, exclusive leases and appends of `holder` after `delay`.
    pub fn record_eviction(&mut self, holder: ClientId, delay: Duration) {
        let release_time = self.get_time() + delay;
        self.evicted_holders.entry(holder).or_insert(release_time);
    }

    /// If `holder` is evicted, returns the serving time until its locks and leases end.
    #[inline]
    pub fn find_release_delay(&self, holder: ClientId) -> Option<Duration> {
        self.evicted_holders.get(&holder).map(|&release_time| release_time - self.get_time())
    }

    #[inline]
    pub fn is_evicted(&self, holder: ClientId) -> bool {
        self.evicted_holders.contains_key(&holder)
    }

    /// Returns whether `holder` is evicted, and its locks and leases have ended.
    pub fn is_released(&self, holder: ClientId) -> bool {
        self.find_release_delay(holder) == Some(Duration::ZERO)
    }

    /// Makes readers of `inode` wait one term for the appends of `holder`. Only a running append
    /// renews this, because a live client also abandons appends, as on a full disk.
    pub(crate) fn renew_appends(&mut self, inode: InodeId, holder: ClientId) {
        self.renew_open_leases(holder, &[]);
        self.append_expiries.insert((inode, holder), self.clock.get_time() + self.term);
    }

    pub(crate) fn store_append(&mut self, inode: InodeId, append: StoredAppend) {
        let now = self.get_time();
        let expiry = now + STORED_APPEND_TERM_COUNT * self.term;
        self.stored_appends.insert_append(inode, append, now, expiry);
    }

    /// Like [`Self::renew_appends`], but returns false if readers may have stopped waiting.
    pub(crate) fn try_extend_append(&mut self, inode: InodeId, holder: ClientId) -> bool {
        let is_valid = self.is_append_valid(self.append_expiries.get(&(inode, holder)));
        if is_valid {
            self.renew_appends(inode, holder);
        }
        is_valid
    }

    pub(crate) fn remove_expired_appends(&self, inode: InodeId, appends: &mut Vec<PendingAppend>) {
        appends.retain(|append| {
            (self.is_append_valid(self.append_expiries.get(&(inode, append.holder)))
                && !self.is_released(append.holder))
                || self.stored_appends.has_append(inode, append, self.get_time())
        });
    }

    /// Returns the serving time at which a lease that is renewed now expires.
    pub fn compute_expiry(&self) -> MonotonicTime {
        self.get_time() + self.term
    }

    /// Returns whether all running clients were able to renew after `expiry`.
    pub fn has_expired(&self, expiry: MonotonicTime) -> bool {
        self.clock.get_confirmed_time() >= expiry
    }

    /// Returns whether the shard may not know all clients that have files open.
    pub fn may_lack_holders(&self) -> bool {
        !self.has_expired(self.grace_end)
    }

    /// Returns whether a running node may be unable to name its open files.
    pub fn is_reclaim_paused(&self) -> bool {
        self.get_time() < self.reclaim_pause_end
    }

    /// Returns the clients that have renewed and not closed, each with its expiry.
    pub fn list_holders(&self) -> impl Iterator<Item = (ClientId, MonotonicTime)> {
        let holders = self.holder_expiries.iter().map(|(holder, expiry)| (*holder, *expiry));
        holders.filter(|(holder, _)| !self.closed_holders.contains_key(holder))
    }

    pub(crate) fn is_file_held(&self, inode: InodeId) -> bool {
        // A shard that has had no client since its start must still free space.
        let time = self.clock.get_confirmed_time();
        self.get_time() < self.grace_end
            || self.is_reclaim_paused()
            || self.file_expiries.get(&inode).is_some_and(|it| time < *it)
    }

    /// States that clients may hold file locks that this start lacks.
    pub fn track_lost_locks(&mut self) {
        self.lost_lock_holders = Some(LostLockHolders::default());
    }

    /// Returns true once, when no client can rely on a lost lock any more.
    pub fn expire_lost_locks(&mut self) -> bool {
        let now = self.clock.get_confirmed_time();
        self.lost_lock_holders
            .take_if(|holders| now >= self.grace_end && !holders.remove_expired_holders(now))
            .is_some()
    }

    /// Returns whether a client other than `client` may rely on a lost lock on `inode`.
    pub(crate) fn may_have_lost_lock(&self, inode: InodeId, client: ClientId) -> bool {
        self.lost_lock_holders.as_ref().is_some_and(|holders| {
            self.clock.get_confirmed_time() < self.grace_end
                || holders.has_other_holder(inode, client)
        })
    }

    pub fn is_holder_alive(&self, holder: ClientId) -> bool {
        let is_local = self.local_holders.contains(&holder);
        let time = if is_local { self.get_time() } else { self.clock.get_confirmed_time() };
        self.is_valid(self.holder_expiries.get(&holder), time)
            && !self.closed_holders.contains_key(&holder)
            && !self.is_released(holder)
    }

    /// Returns whether `holder` is evicted, or its term has passed and only its time to reconnect is running.
    pub(crate) fn is_expiry_pending(&self, holder: ClientId) -> bool {
        self.is_evicted(holder)
            || self.clock.is_awaiting_reconnections()
                && !self.is_valid(self.holder_expiries.get(&holder), self.get_time())
    }

    /// An append has not returned, so its expiry loses nothing, and the worker's repair waits for it.
    fn is_append_valid(&self, expiry: Option<&MonotonicTime>) -> bool {
        self.is_valid(expiry, self.get_time())
    }

    fn is_valid(&self, expiry: Option<&MonotonicTime>, time: MonotonicTime) -> bool {
        time < self.grace_end || expiry.is_some_and(|&expiry| time < expiry)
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
            now = now + crate::serving_clock::MAX_TIME_STEP;
            let leader_lease_end = MonotonicTime::NEVER;
            leases.set_time(
                now,
                ServingState { leader_lease_end, waiting_position: None, is_isolated: false },
            );
            leases.record_contact(|| Some(ClientId(2)));
        }
        assert_eq!(leases.get_serving_time(), Duration::from_millis(69_500));
    }
}
