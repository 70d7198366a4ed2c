//! The waits of the owners that hold locks on this shard: its part of the wait-for graph.

use rustc_hash::FxHashMap;
use varve_proto::{LOCK_HINT_TERM, LockOwner, LockWait, MonotonicTime};

#[derive(Default)]
pub(crate) struct LockWaits {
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
