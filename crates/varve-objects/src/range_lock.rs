//! Locks on unit ranges of objects, granted in order of arrival among those that conflict.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use rustc_hash::FxHashMap;
use varve_proto::ObjectId;

pub(crate) const ALL_UNITS: Range<u64> = 0..u64::MAX;
/// Stands for an empty range. It overlaps only `ALL_UNITS`.
const UNUSED_UNIT: Range<u64> = u64::MAX - 1..u64::MAX;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    Shared,
    Exclusive,
}

struct Request {
    units: Range<u64>,
    access: Access,
    grant_signal: Condvar,
}

impl Request {
    fn conflicts_with(&self, other: &Self) -> bool {
        (self.access == Access::Exclusive || other.access == Access::Exclusive)
            && self.units.start < other.units.end
            && other.units.start < self.units.end
    }
}

struct Entry {
    request: Arc<Request>,
    /// Earlier entries that conflict with this one. The lock is granted at 0.
    conflict_count: usize,
}

#[derive(Default)]
pub(crate) struct RangeLocks(Mutex<FxHashMap<ObjectId, Vec<Entry>>>);

pub(crate) struct RangeGuard<'a> {
    locks: &'a RangeLocks,
    id: ObjectId,
    request: Arc<Request>,
}

impl RangeLocks {
    pub(crate) fn lock_units(
        &self,
        id: ObjectId,
        units: Range<u64>,
        access: Access,
    ) -> RangeGuard<'_> {
        let units = if units.is_empty() { UNUSED_UNIT } else { units };
        let request = Arc::new(Request { units, access, grant_signal: Condvar::new() });
        let mut queues = self.0.lock();
        let queue = queues.entry(id).or_default();
        let conflict_count =
            queue.iter().filter(|entry| entry.request.conflicts_with(&request)).count();
        queue.push(Entry { request: request.clone(), conflict_count });
        if conflict_count > 0 {
            // `parking_lot` has no spurious wakeups.
            request.grant_signal.wait(&mut queues);
        }
        RangeGuard { locks: self, id, request }
    }
}

impl Drop for RangeGuard<'_> {
    fn drop(&mut self) {
        let mut queues = self.locks.0.lock();
        let queue = queues.get_mut(&self.id).expect("a guard has a queue");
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
            queues.remove(&self.id);
        }
    }
}
