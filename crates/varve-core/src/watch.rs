//! What readers need to know of writes: whether one is durable yet, and whether one has happened.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use varve_proto::LogPosition;
use varve_txn::{LockKey, LockMode, LockSet};

const SLOT_COUNT: usize = 8192;

/// For each key, an upper bound on the log position of its last one-shard change. Such a change
/// is applied before it is durable, so a reply that shows it must wait. A multi-shard change
/// needs no entry, because it is applied only when no crash can undo it.
pub(crate) struct RecentWrites(Box<[LogPosition]>);

impl Default for RecentWrites {
    fn default() -> Self {
        Self(vec![LogPosition::default(); SLOT_COUNT].into())
    }
}

impl RecentWrites {
    /// Commuting changes have their own slot, which a mere `Read` of the key does not consult.
    #[inline]
    fn get_index(key: LockKey, is_commuting: bool) -> usize {
        (key.0 as usize ^ usize::from(is_commuting)) % SLOT_COUNT
    }

    #[inline]
    pub(crate) fn record_write(&mut self, locks: &LockSet, position: LogPosition) {
        for (key, mode) in locks.iter().filter(|&(_, mode)| mode != LockMode::Read) {
            self.0[Self::get_index(key, mode == LockMode::Commute)] = position;
        }
    }

    /// Returns the position that a read under `locks` depends on.
    #[inline]
    pub(crate) fn get_dependency(&self, locks: &LockSet) -> LogPosition {
        let get_position = |(key, mode): (LockKey, LockMode)| {
            self.0[Self::get_index(key, false)]
                .max(self.0[Self::get_index(key, mode != LockMode::Read)])
        };
        locks.iter().map(get_position).max().unwrap_or_default()
    }
}

/// Versions of the keys that waiting tasks have read. Other keys need none, in memory or on disk.
#[derive(Default)]
pub(crate) struct Watches(FxHashMap<LockKey, WatchedKey>);

#[derive(Default)]
struct WatchedKey {
    watcher_count: u32,
    version: u64,
}

/// Detects changes to some keys, except `Commute` ones. It must be passed to `Watches::end_watch`.
pub(crate) struct Watch {
    pub(crate) locks: LockSet,
    version_sum: u64,
}

impl Watches {
    pub(crate) fn get_count(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn start_watch(&mut self, locks: LockSet) -> Watch {
        let mut version_sum = 0;
        for (key, _) in locks.iter() {
            let watched = self.0.entry(key).or_default();
            watched.watcher_count += 1;
            version_sum += watched.version;
        }
        Watch { locks, version_sum }
    }

    /// Returns whether the keys are unchanged.
    pub(crate) fn end_watch(&mut self, watch: &Watch) -> bool {
        let mut version_sum = 0;
        for (key, _) in watch.locks.iter() {
            let Entry::Occupied(mut entry) = self.0.entry(key) else {
                unreachable!("{key:?} is watched")
            };
            version_sum += entry.get().version;
            entry.get_mut().watcher_count -= 1;
            if entry.get().watcher_count == 0 {
                entry.remove();
            }
        }
        version_sum == watch.version_sum
    }

    #[inline]
    pub(crate) fn record_write(&mut self, locks: &LockSet) {
        for (key, _) in locks.iter().filter(|&(_, mode)| mode > LockMode::Commute) {
            if let Some(watched) = self.0.get_mut(&key) {
                watched.version += 1;
            }
        }
    }
}
