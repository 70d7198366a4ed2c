//! Limits the space of a mount's open listings. One user can take half of each limit.

use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use varve_client::SpoolSize;

const MAX_TOTAL_MEMORY_BYTES: u64 = 1 << 30;
/// A listing of this size is never refused. Each open directory buffers about as much anyway.
const EXEMPT_MEMORY_BYTES: u64 = 64 << 10;

/// The reserved space, by user ID.
#[derive(Default)]
pub(super) struct SpoolQuota(Mutex<FxHashMap<u32, SpoolSize>>);

/// The space of one listing, until it is dropped.
pub(super) struct SpoolReservation {
    quota: Arc<SpoolQuota>,
    uid: u32,
    size: SpoolSize,
}

impl SpoolReservation {
    pub(super) fn new(quota: Arc<SpoolQuota>, uid: u32) -> Self {
        Self { quota, uid, size: SpoolSize::default() }
    }

    /// Returns false, and changes nothing, if the growth to `size` exceeds a limit. The files can take
    /// half of the space that would be free without them, of which `get_free_bytes` returns the rest.
    pub(super) fn try_resize(&mut self, size: SpoolSize, get_free_bytes: impl Fn() -> u64) -> bool {
        let old_size = self.size;
        let free_bytes = (size.file_bytes > old_size.file_bytes).then(get_free_bytes);
        let mut sizes = self.quota.0.lock();
        let mut user_size = sizes.get(&self.uid).copied().unwrap_or_default();
        user_size.memory_bytes = user_size.memory_bytes - old_size.memory_bytes + size.memory_bytes;
        user_size.file_bytes = user_size.file_bytes - old_size.file_bytes + size.file_bytes;
        let exceeds_limit = |get_bytes: fn(&SpoolSize) -> u64, limit: u64| {
            let other_sizes = sizes.iter().filter(|(uid, _)| **uid != self.uid);
            let other_bytes: u64 = other_sizes.map(|(_, size)| get_bytes(size)).sum();
            get_bytes(&user_size) > limit.saturating_sub(other_bytes).min(limit / 2)
        };
        if size.memory_bytes > old_size.memory_bytes.max(EXEMPT_MEMORY_BYTES)
            && exceeds_limit(|it| it.memory_bytes, MAX_TOTAL_MEMORY_BYTES)
        {
            return false;
        }
        if let Some(free_bytes) = free_bytes {
            let used_bytes: u64 = sizes.values().map(|it| it.file_bytes).sum();
            if exceeds_limit(|it| it.file_bytes, free_bytes.midpoint(used_bytes)) {
                return false;
            }
        }
        match user_size == SpoolSize::default() {
            true => sizes.remove(&self.uid),
            false => sizes.insert(self.uid, user_size),
        };
        self.size = size;
        true
    }
}

impl Drop for SpoolReservation {
    fn drop(&mut self) {
        self.try_resize(SpoolSize::default(), || 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_is_limited_per_user_and_in_total() {
        let quota = Arc::new(SpoolQuota::default());
        let reserve_memory = |uid, memory_bytes| {
            let mut reservation = SpoolReservation::new(quota.clone(), uid);
            let size = SpoolSize { memory_bytes, file_bytes: 0 };
            reservation.try_resize(size, || 0).then_some(reservation)
        };
        let first = reserve_memory(1, MAX_TOTAL_MEMORY_BYTES / 2).unwrap();
        assert!(reserve_memory(1, EXEMPT_MEMORY_BYTES + 1).is_none());
        let second = reserve_memory(2, MAX_TOTAL_MEMORY_BYTES / 2).unwrap();
        assert!(reserve_memory(3, EXEMPT_MEMORY_BYTES + 1).is_none());
        assert!(reserve_memory(1, EXEMPT_MEMORY_BYTES).is_some());
        drop(first);
        assert!(reserve_memory(3, MAX_TOTAL_MEMORY_BYTES / 2).is_some());
        drop(second);
        assert!(quota.0.lock().is_empty());
    }
}
