//! The bytes of the pending appends, with which any client can finish one whose writer has stopped.
//! They are not durable: after a restart of the shard, the range of a dead writer stays a hole.

use std::time::Duration;

use rustc_hash::FxHashMap;
use varve_proto::{
    APPEND_STALL_TIME, ClientId, InodeId, MonotonicTime, PendingAppend, StoredAppend,
};

/// Bound on the memory of one shard. Further appends are reserved without their bytes.
const MAX_TOTAL_BYTES: usize = 64 << 20;
/// An entry counts as this much more than its bytes.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// The time that a client gets for a stalled append, before another is asked.
const OFFER_PERIOD: Duration = Duration::from_secs(2);
/// Appends in one reply.
const MAX_LISTED_APPEND_COUNT: usize = 32;

#[derive(Debug)]
struct Entry {
    append: StoredAppend,
    stall_time: MonotonicTime,
    /// No client is asked to finish the append before this time.
    offer_time: MonotonicTime,
    expiry: MonotonicTime,
}

impl Entry {
    fn count_bytes(&self) -> usize {
        self.append.contents.bytes.len() + ENTRY_OVERHEAD_BYTES
    }
}

#[derive(Debug, Default)]
pub(crate) struct StoredAppends {
    entries: FxHashMap<(InodeId, ClientId), Entry>,
    total_bytes: usize,
}

impl StoredAppends {
    pub(crate) fn insert_append(
        &mut self,
        inode: InodeId,
        append: StoredAppend,
        now: MonotonicTime,
        expiry: MonotonicTime,
    ) {
        self.remove_append(inode, append.reservation.holder, u64::MAX);
        let stall_time = now + APPEND_STALL_TIME;
        let entry = Entry { append, stall_time, offer_time: stall_time, expiry };
        if self.total_bytes + entry.count_bytes() <= MAX_TOTAL_BYTES {
            self.total_bytes += entry.count_bytes();
            self.entries.insert((inode, entry.append.reservation.holder), entry);
        }
    }

    /// Removes the append of `holder` if its sequence is at most `max_sequence`.
    pub(crate) fn remove_append(&mut self, inode: InodeId, holder: ClientId, max_sequence: u64) {
        if let std::collections::hash_map::Entry::Occupied(entry) =
            self.entries.entry((inode, holder))
            && entry.get().append.reservation.sequence <= max_sequence
        {
            self.total_bytes -= entry.remove().count_bytes();
        }
    }

    pub(super) fn remove_expired(&mut self, now: MonotonicTime) {
        self.entries.retain(|_, entry| now < entry.expiry);
        self.total_bytes = self.entries.values().map(Entry::count_bytes).sum();
    }

    fn find_entry(&self, inode: InodeId, reservation: &PendingAppend) -> Option<&Entry> {
        let entry = self.entries.get(&(inode, reservation.holder));
        entry.filter(|entry| entry.append.reservation == *reservation)
    }

    pub(super) fn has_append(
        &self,
        inode: InodeId,
        reservation: &PendingAppend,
        now: MonotonicTime,
    ) -> bool {
        self.find_entry(inode, reservation).is_some_and(|entry| now < entry.expiry)
    }

    /// Returns whether `client` is to finish the stalled ones among `reservations`.
    pub(crate) fn try_offer_appends(
        &mut self,
        (inode, client): (InodeId, ClientId),
        reservations: &[PendingAppend],
        now: MonotonicTime,
    ) -> bool {
        let mut is_offered = false;
        for reservation in reservations.iter().filter(|it| it.holder != client) {
            if let Some(entry) = self.entries.get_mut(&(inode, reservation.holder))
                && entry.append.reservation == *reservation
                && now >= entry.offer_time
            {
                (entry.offer_time, is_offered) = (now + OFFER_PERIOD, true);
            }
        }
        is_offered
    }

    /// Returns the first stalled ones among `reservations`.
    pub(crate) fn list_stalled_appends(
        &self,
        inode: InodeId,
        reservations: &[PendingAppend],
        now: MonotonicTime,
    ) -> Vec<StoredAppend> {
        let entries = reservations.iter().filter_map(|it| self.find_entry(inode, it));
        let stalled_entries = entries.filter(|entry| now >= entry.stall_time);
        stalled_entries.take(MAX_LISTED_APPEND_COUNT).map(|entry| entry.append.clone()).collect()
    }
}
