//! Sessions and file locks that a start could not read, and therefore treated as expired.
//!
//! Their old values may become readable again, or be intact on another replica, but lack the changes
//! since. A key that cannot be read cannot be deleted either, so every later checkpoint names the
//! ranges in which the store's values do not count.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use varve_namespace::{Namespace, StoreKey, insert_range};
use varve_proto::{FileLock, InodeId, SessionId};

use crate::LogRecord;
use crate::session::Sessions;

/// Among `keys`, no session exists, and the only file locks are `file_locks`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiscardedKeys {
    pub(crate) keys: Range<Vec<u8>>,
    pub(crate) file_locks: Vec<(InodeId, FileLock)>,
}

impl DiscardedKeys {
    pub(crate) fn is_valid(&self) -> bool {
        let get_key = |(inode, lock): &(InodeId, FileLock)| (*inode, lock.get_owner());
        !self.keys.is_empty()
            && self.file_locks.iter().all(|it| {
                it.1.start <= it.1.end
                    && self.keys.contains(&StoreKey::FileLocks(get_key(it)).encode())
            })
            && self.file_locks.is_sorted_by(|left, right| {
                (get_key(left), left.1.end) < (get_key(right), right.1.start)
            })
    }
}

#[derive(Default)]
pub(crate) struct DiscardedRanges {
    /// Disjoint, and in order.
    ranges: Vec<Range<Vec<u8>>>,
    /// The value of the latest `LogRecord::LostLocks`.
    pub(crate) has_logged_lost_locks: bool,
    /// This start has skipped file locks that its checkpoint does not list.
    has_new_lost_locks: bool,
}

impl DiscardedRanges {
    /// Adds a range of the checkpoint that `sessions` were loaded without. Later sessions stay valid.
    pub(crate) fn add_gap(&mut self, mut keys: Range<Vec<u8>>, sessions: &Sessions) {
        keys.end = keys.end.min(StoreKey::Session(SessionId(sessions.get_last_id() + 1)).encode());
        if !keys.is_empty() {
            let (start, end) = StoreKey::get_file_lock_range();
            let (start, end) = (start.max(keys.start.clone()), end.min(keys.end.clone()));
            self.has_new_lost_locks |=
                start < end && !self.ranges.iter().any(|it| it.start <= start && end <= it.end);
            insert_range(&mut self.ranges, keys);
        }
    }

    pub(crate) fn has_lost_locks(&self) -> bool {
        self.has_logged_lost_locks || self.has_new_lost_locks
    }

    /// Returns the record that spares later starts the wait for the holders of lost locks.
    pub(crate) fn clear_lost_locks(&mut self) -> LogRecord {
        (self.has_logged_lost_locks, self.has_new_lost_locks) = (false, false);
        LogRecord::LostLocks { may_be_held: false }
    }

    pub(crate) fn apply_record(
        &mut self,
        DiscardedKeys { keys, file_locks }: DiscardedKeys,
        sessions: &mut Sessions,
        namespace: &mut Namespace,
    ) {
        sessions.remove_sessions(&keys);
        namespace.replace_file_locks(&keys, &file_locks);
        insert_range(&mut self.ranges, keys);
    }

    pub(crate) fn export_records(&self, namespace: &Namespace) -> impl Iterator<Item = LogRecord> {
        let discards = self.ranges.iter().map(|keys| {
            let file_locks = namespace.list_file_locks(keys);
            LogRecord::KeysDiscarded(Box::new(DiscardedKeys { keys: keys.clone(), file_locks }))
        });
        discards.chain(self.has_lost_locks().then_some(LogRecord::LostLocks { may_be_held: true }))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::io;

    use varve_namespace::{ScanVisitor, StoreReader, WriteBatch};
    use varve_proto::codec::encode_value;
    use varve_proto::{ClientId, LockClass, LockMode, ShardId, Timestamp};

    use super::*;
    use crate::{Config, Replay, create_initial_writes};

    #[derive(Default, Clone)]
    struct MemoryStore(BTreeMap<Vec<u8>, Vec<u8>>);

    impl StoreReader for MemoryStore {
        fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
            Ok(self.0.get(key).cloned())
        }

        fn scan_range(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor) -> io::Result<()> {
            let mut pairs = self.0.range(start.to_vec()..end.to_vec());
            let _ = pairs.try_for_each(|(key, value)| visit(key, value));
            Ok(())
        }
    }

    impl MemoryStore {
        fn apply_writes(&mut self, writes: &WriteBatch) {
            for (key, value) in writes.iter() {
                match value {
                    Some(value) => self.0.insert(key.into(), value.into()),
                    None => self.0.remove(key),
                };
            }
        }

        fn load_checkpoint(&self) -> Replay {
            let config = Config { shard: ShardId(0), shard_count: 1, settings: Default::default() };
            Replay::load_checkpoint(config, self).unwrap()
        }
    }

    #[test]
    fn unreadable_lock_does_not_return_and_a_later_one_in_its_range_stays() {
        let [old_lock, new_lock] = [1, 2].map(|holder| FileLock {
            holder: ClientId(holder),
            class: LockClass::Flock,
            owner: 1,
            pid: 1,
            start: 0,
            end: u64::MAX,
            mode: LockMode::Exclusive,
        });
        let (inode, (start, end)) = (InodeId(1 << 20), StoreKey::get_file_lock_range());
        let keys = start..end;
        let mut store = MemoryStore::default();
        store.apply_writes(&create_initial_writes(ShardId(0), 1, Timestamp::default()));
        let mut replay = store.load_checkpoint();
        replay.discard_keys(keys.clone());
        replay.context.database.namespace.replace_file_locks(&keys, &[(inode, new_lock)]);
        store.apply_writes(&replay.into_checkpoint(&store).unwrap().encode_writes());

        let old_key = StoreKey::FileLocks((inode, old_lock.get_owner())).encode();
        store.0.insert(old_key, encode_value(&vec![old_lock]));
        let locks = store.load_checkpoint().context.database.namespace.list_file_locks(&keys);
        assert_eq!(locks, [(inode, new_lock)]);
    }
}
