//! Locks on block ranges of objects, granted in order of arrival among those that conflict.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use rustc_hash::FxHashMap;
use varve_proto::InodeId;

pub(crate) const ALL_BLOCKS: Range<u64> = 0..u64::MAX;
/// Stands for an empty range. It overlaps only `ALL_BLOCKS`.
const UNUSED_BLOCK: Range<u64> = u64::MAX - 1..u64::MAX;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    Shared,
    Exclusive,
}

struct Request {
    blocks: Range<u64>,
    access: Access,
    grant_signal: Condvar,
}

impl Request {
    fn conflicts_with(&self, other: &Self) -> bool {
        (self.access == Access::Exclusive || other.access == Access::Exclusive)
            && self.blocks.start < other.blocks.end
            && other.blocks.start < self.blocks.end
    }
}

struct Entry {
    request: Arc<Request>,
    /// Earlier entries that conflict with this one. The lock is granted at 0.
    conflict_count: usize,
}

#[derive(Default)]
pub(crate) struct RangeLocks(Mutex<FxHashMap<InodeId, Vec<Entry>>>);

pub(crate) struct RangeGuard<'a> {
    locks: &'a RangeLocks,
    inode: InodeId,
    request: Arc<Request>,
}

impl RangeLocks {
    pub(crate) fn lock_blocks(
        &self,
        inode: InodeId,
        blocks: Range<u64>,
        access: Access,
    ) -> RangeGuard<'_> {
        let blocks = if blocks.is_empty() { UNUSED_BLOCK } else { blocks };
        let request = Arc::new(Request { blocks, access, grant_signal: Condvar::new() });
        let mut queues = self.0.lock();
        let queue = queues.entry(inode).or_default();
        let conflict_count =
            queue.iter().filter(|entry| entry.request.conflicts_with(&request)).count();
        queue.push(Entry { request: request.clone(), conflict_count });
        if conflict_count > 0 {
            // `parking_lot` has no spurious wakeups.
            request.grant_signal.wait(&mut queues);
        }
        RangeGuard { locks: self, inode, request }
    }
}

impl Drop for RangeGuard<'_> {
    fn drop(&mut self) {
        let mut queues = self.locks.0.lock();
        let queue = queues.get_mut(&self.inode).expect("a guard has a queue");
        let index = queue.iter().position(|entry| Arc::ptr_eq(&entry.request, &self.request));
        let index = index.expect("a guard has an entry");
        assert_eq!(queue.remove(index).conflict_count, 0, "the lock was not granted");
        for entry in
            queue[index..].iter_mut().filter(|entry| entry.request.conflicts_with(&self.request))
        {
            entry.conflict_count -= 1;
            if entry.conflict_count == 0 {
                entry.request.grant_signal.notify_one();
            }
        }
        if queue.is_empty() {
            queues.remove(&self.inode);
        }
    }
}
