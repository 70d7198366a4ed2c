//! The waits of the owners that hold locks on this shard: its part of the wait-for graph.

use std::time::Duration;

use rustc_hash::FxHashMap;
use varve_proto::{ClientId, InodeId, LOCK_HINT_TERM, LockOwner, LockWait, MonotonicTime};

/// Twice the longest interval between the polls of a client that waits for a lock.
const POLL_RETENTION: Duration = Duration::from_secs(1);

/// The clients that have recently polled for a lock, for `varve clients`.
#[derive(Default)]
pub(crate) struct LockPolls {
    /// The expiry of each holder, waiter and file.
    expiries: FxHashMap<(ClientId, ClientId, InodeId), MonotonicTime>,
    next_purge_time: MonotonicTime,
}

impl LockPolls {
    pub(super) fn record_poll(&mut self, key: (ClientId, ClientId, InodeId), now: MonotonicTime) {
        if now >= self.next_purge_time {
            self.next_purge_time = now + POLL_RETENTION;
            self.expiries.retain(|_, expiry| now < *expiry);
        }
        self.expiries.insert(key, now + POLL_RETENTION);
    }

    pub(super) fn iterate_polls(
        &self,
        now: MonotonicTime,
    ) -> impl Iterator<Item = (ClientId, ClientId, InodeId)> {
        self.expiries.iter().filter(move |(_, expiry)| now < **expiry).map(|(key, _)| *key)
    }
}

#[derive(Default)]
pub(crate) struct LockWaits {
    pub(super) polls: LockPolls,
    /// Each wait has its expiry. An owner has several if its threads wait concurrently.
    waits: FxHashMap<LockOwner, Vec<(LockWait, MonotonicTime)>>,
    next_purge_time: MonotonicTime,
}

impl LockWaits {
    pub(super) fn insert_wait(&mut self, wait: LockWait, now: MonotonicTime) {
        let expiry = now + LOCK_HINT_TERM;
        if now >= self.next_purge_time {
            self.next_purge_time = expiry;
            self.waits.retain(|_, waits| {
                waits.retain(|(_, expiry)| now < *expiry);
                !waits.is_empty()
            });
        }
        self.remove_wait(&wait);
        self.waits.entry(wait.get_owner()).or_default().push((wait, expiry));
    }

    pub(super) fn remove_wait(&mut self, wait: &LockWait) {
        if let Some(waits) = self.waits.get_mut(&wait.get_owner()) {
            waits.retain(|(other, _)| other.id != wait.id);
        }
    }

    pub(super) fn iterate_waits(
        &self,
        owner: LockOwner,
        now: MonotonicTime,
    ) -> impl Iterator<Item = LockWait> {
        let waits = self.waits.get(&owner).into_iter().flatten();
        waits.filter(move |(_, expiry)| now < *expiry).map(|(wait, _)| *wait)
    }
}
