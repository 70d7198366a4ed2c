//! Finds the locks of one file that overlap a range, without visiting the others.

use std::collections::BTreeMap;

use varve_proto::{FileLock, LockClass, LockMode, LockOwner, LockRequest};

/// Locks whose lengths differ by less than a factor of two, so that those which overlap a range
/// start within a known distance of it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Partition {
    class: LockClass,
    mode: LockMode,
    /// An upper bound on `end - start`.
    max_distance: u64,
}

impl Partition {
    fn from_lock(lock: &FileLock) -> Self {
        let max_distance = u64::MAX.unbounded_shr((lock.end - lock.start).leading_zeros());
        Self { class: lock.class, mode: lock.mode, max_distance }
    }
}

/// By start and end, the owners of exactly that range, each with its process ID.
type Ranges = BTreeMap<(u64, u64), BTreeMap<LockOwner, u32>>;

#[derive(Default)]
pub(super) struct RangeIndex {
    partitions: BTreeMap<Partition, Ranges>,
}

impl RangeIndex {
    pub(super) fn insert_lock(&mut self, lock: &FileLock) {
        let ranges = self.partitions.entry(Partition::from_lock(lock)).or_default();
        ranges.entry((lock.start, lock.end)).or_default().insert(lock.get_owner(), lock.pid);
    }

    pub(super) fn remove_lock(&mut self, lock: &FileLock) {
        let partition = Partition::from_lock(lock);
        let range = (lock.start, lock.end);
        let ranges = self.partitions.get_mut(&partition).expect("the lock was inserted");
        let owners = ranges.get_mut(&range).expect("the lock was inserted");
        owners.remove(&lock.get_owner());
        if owners.is_empty() {
            ranges.remove(&range);
        }
        if ranges.is_empty() {
            self.partitions.remove(&partition);
        }
    }

    /// Returns the locks that would conflict with `request` if it had an owner of its own.
    pub(super) fn iterate_incompatible(
        &self,
        request: LockRequest,
    ) -> impl Iterator<Item = FileLock> {
        let is_incompatible = move |partition: &Partition| {
            partition.class == request.class
                && request.start <= request.end
                && request
                    .mode
                    .is_some_and(|mode| [mode, partition.mode].contains(&LockMode::Exclusive))
        };
        let partitions =
            self.partitions.iter().filter(move |(partition, _)| is_incompatible(partition));
        partitions
            .flat_map(move |(&partition, ranges)| iterate_overlapping(partition, ranges, request))
    }
}

fn iterate_overlapping(
    partition: Partition,
    ranges: &Ranges,
    request: LockRequest,
) -> impl Iterator<Item = FileLock> {
    let Partition { class, mode, max_distance } = partition;
    let candidates =
        ranges.range((request.start.saturating_sub(max_distance), 0)..=(request.end, u64::MAX));
    let overlapping = candidates.filter(move |((_, end), _)| *end >= request.start);
    overlapping.flat_map(move |(&(start, end), owners)| {
        owners.iter().map(move |(&LockOwner { holder, number, .. }, &pid)| FileLock {
            holder,
            class,
            owner: number,
            pid,
            start,
            end,
            mode,
        })
    })
}
