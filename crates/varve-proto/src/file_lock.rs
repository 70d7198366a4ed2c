//! `flock` and `fcntl` locks.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Errno, InodeId, Timestamp};

/// Disjoint ranges that one owner may lock in one file.
pub const MAX_FILE_LOCK_COUNT: usize = 4096;
/// Waits in one `QueryOutput::LockWaits`, and waits that one search for a deadlock visits.
pub const MAX_LOCK_WAIT_COUNT: usize = 64;
/// A shard forgets a `LockQuery::BeginClose` or `LockQuery::BeginWait` after this time.
pub const LOCK_HINT_TERM: Duration = Duration::from_secs(3);

/// The random identity of one client, which its leases and locks belong to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClientId(#[serde(with = "postcard::fixint::le")] pub u64);

/// Locks of different classes never conflict, as in Linux.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LockClass {
    Flock,
    Range,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LockMode {
    Shared,
    Exclusive,
}

/// Sets what `owner` holds in a byte range.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LockRequest {
    pub class: LockClass,
    pub owner: u64,
    pub pid: u32,
    pub start: u64,
    /// Inclusive.
    pub end: u64,
    /// `None` unlocks.
    pub mode: Option<LockMode>,
}

/// A granted lock.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileLock {
    pub holder: ClientId,
    pub class: LockClass,
    pub owner: u64,
    pub pid: u32,
    pub start: u64,
    /// Inclusive.
    pub end: u64,
    pub mode: LockMode,
}

/// A process or an open file description. Its locks do not conflict with each other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LockOwner {
    pub holder: ClientId,
    pub class: LockClass,
    pub number: u64,
}

/// Identifies one blocked call. Of the waits in a cycle, the one with the greatest ID fails.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LockWaitId {
    pub start_time: Timestamp,
    pub holder: ClientId,
    pub sequence: u64,
}

/// A blocked call whose owner holds other locks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockWait {
    pub id: LockWaitId,
    pub inode: InodeId,
    pub request: LockRequest,
}

/// A query on the locks of one file. None is logged. Locks of expired clients conflict with nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockQuery {
    /// Returns `Lock`, or `EBUSY` if all conflicts have a `BeginClose`. With `ignores_closes`, that
    /// of the reported conflict must also be renewed or overdue. A lock from before the shard's start counts
    /// as having a renewed one, until `LOCK_HINT_TERM` after its holder's first renewal of its open leases,
    /// or for 15 s without one.
    FindConflict { holder: ClientId, request: LockRequest, ignores_closes: bool },
    /// Returns `Lock`, with any one lock of `owner`.
    FindLock { owner: LockOwner },
    /// States that a descriptor was closed, and that the release of the locks of `owner` may
    /// follow. Repeating `sequence` renews it. Returns `Done`.
    BeginClose { owner: LockOwner, sequence: u64 },
    /// States that the descriptor of that `BeginClose` was not the last. Returns `Done`.
    CancelClose { owner: LockOwner, sequence: u64 },
    /// Publishes a wait whose owner holds locks on the file's owner shard. Returns `Done`.
    BeginWait(LockWait),
    /// Returns `Done`.
    EndWait(LockWait),
    /// Returns `LockWaits`: those up to `max_id` of the owners whose locks block `wait`.
    ListBlockingWaits { wait: LockWait, max_id: LockWaitId },
}

impl LockWait {
    pub fn get_owner(&self) -> LockOwner {
        self.request.get_owner(self.id.holder)
    }
}

impl FileLock {
    pub fn get_owner(&self) -> LockOwner {
        LockOwner { holder: self.holder, class: self.class, number: self.owner }
    }

    fn has_same_owner(&self, holder: ClientId, request: &LockRequest) -> bool {
        self.get_owner() == request.get_owner(holder)
    }

    /// Returns whether this lock prevents `holder`'s `request`.
    pub fn is_conflicting(&self, holder: ClientId, request: &LockRequest) -> bool {
        let Some(mode) = request.mode else { return false };
        self.class == request.class
            && !self.has_same_owner(holder, request)
            && (self.start <= request.end && request.start <= self.end)
            && (self.mode == LockMode::Exclusive || mode == LockMode::Exclusive)
    }
}

impl LockRequest {
    /// Returns the request that releases all locks of `owner`.
    pub fn create_release(owner: LockOwner) -> Self {
        Self {
            class: owner.class,
            owner: owner.number,
            pid: 0,
            start: 0,
            end: u64::MAX,
            mode: None,
        }
    }

    pub fn get_owner(&self, holder: ClientId) -> LockOwner {
        LockOwner { holder, class: self.class, number: self.owner }
    }

    /// Returns `locks` after this request from `holder`. The owner's earlier locks are split or
    /// merged as in POSIX. Fails with `EAGAIN` on a conflict.
    pub fn apply_to_locks(
        &self,
        holder: ClientId,
        locks: &[FileLock],
    ) -> Result<Vec<FileLock>, Errno> {
        let Self { class, owner, pid, mut start, mut end, mode } = *self;
        if start > end {
            return Err(Errno::EINVAL);
        }
        if locks.iter().any(|lock| lock.is_conflicting(holder, self)) {
            return Err(Errno::EAGAIN);
        }
        let mut result = Vec::with_capacity(locks.len() + 2);
        for lock in locks {
            let is_adjacent = lock.start <= self.end.saturating_add(1)
                && self.start <= lock.end.saturating_add(1);
            if !lock.has_same_owner(holder, self) || !is_adjacent {
                result.push(*lock);
            } else if Some(lock.mode) == mode {
                (start, end) = (start.min(lock.start), end.max(lock.end));
            } else {
                if lock.start < self.start {
                    result.push(FileLock { end: self.start - 1, ..*lock });
                }
                if lock.end > self.end {
                    result.push(FileLock { start: self.end + 1, ..*lock });
                }
            }
        }
        result.extend(mode.map(|mode| FileLock { holder, class, owner, pid, start, end, mode }));
        if result.len() > MAX_FILE_LOCK_COUNT { Err(Errno::ENOLCK) } else { Ok(result) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use LockMode::{Exclusive, Shared};

    const HOLDER: ClientId = ClientId(1);

    fn create_request(start: u64, end: u64, mode: Option<LockMode>) -> LockRequest {
        LockRequest { class: LockClass::Range, owner: 7, pid: 1, start, end, mode }
    }

    fn apply_requests(requests: &[(u64, u64, Option<LockMode>)]) -> Vec<FileLock> {
        requests.iter().fold(Vec::new(), |locks, &(start, end, mode)| {
            create_request(start, end, mode).apply_to_locks(HOLDER, &locks).unwrap()
        })
    }

    #[test]
    fn ranges_of_one_owner_split_and_merge() {
        let locks = apply_requests(&[
            (0, 9, Some(Shared)),
            (10, u64::MAX, Some(Shared)),
            (20, 29, Some(Exclusive)),
            (25, 39, None),
        ]);
        let mut ranges: Vec<_> = locks.iter().map(|l| (l.start, l.end, l.mode)).collect();
        ranges.sort_by_key(|range| range.0);
        assert_eq!(ranges, [(0, 19, Shared), (20, 24, Exclusive), (40, u64::MAX, Shared)]);
    }

    #[test]
    fn conflict_requires_overlap_other_owner_same_class_and_exclusive_mode() {
        let locks = apply_requests(&[(10, 19, Some(Shared))]);
        let request = create_request(19, 30, Some(Exclusive));
        let is_refused = |request: LockRequest, holder| {
            request.apply_to_locks(holder, &locks) == Err(Errno::EAGAIN)
        };
        assert!(is_refused(request, ClientId(2)));
        assert!(is_refused(LockRequest { owner: 8, ..request }, HOLDER));
        assert!(!is_refused(request, HOLDER));
        assert!(!is_refused(LockRequest { start: 20, ..request }, ClientId(2)));
        assert!(!is_refused(LockRequest { mode: Some(Shared), ..request }, ClientId(2)));
        assert!(!is_refused(LockRequest { class: LockClass::Flock, ..request }, ClientId(2)));
    }
}
