//! The granted locks, by owner and by range.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use varve_proto::{
    ClientId, Errno, FileLock, InodeId, LOCK_HINT_TERM, LockOwner, LockRequest, MonotonicTime,
};

use super::range_index::RangeIndex;

/// The latest `LockQuery::BeginClose` of an owner.
#[derive(Default)]
struct CloseHint {
    sequence: u64,
    /// The default after a cancellation.
    expiry: MonotonicTime,
    is_renewed: bool,
}

#[derive(Default)]
struct OwnerLocks {
    /// Not empty, disjoint, and ordered by start.
    locks: Vec<FileLock>,
    close_hint: CloseHint,
    /// The serving clock's time at the owner's first lock. It precedes the shard's start after a replay.
    grant_time: MonotonicTime,
}

#[derive(Default)]
struct LockedFile {
    /// Not empty.
    owners: BTreeMap<LockOwner, OwnerLocks>,
    index: RangeIndex,
}

#[derive(Default)]
pub(crate) struct FileLockTable {
    files: FxHashMap<InodeId, LockedFile>,
}

/// Returns the elements of `locks` that `others` lacks. `others` is ordered by start.
fn subtract_locks<'a>(
    locks: &'a [FileLock],
    others: &[FileLock],
) -> impl Iterator<Item = &'a FileLock> {
    locks.iter().filter(move |lock| {
        let index = others.binary_search_by_key(&lock.start, |other| other.start);
        !index.is_ok_and(|index| others[index] == **lock)
    })
}

impl FileLockTable {
    fn find_owner(&self, inode: InodeId, owner: LockOwner) -> Option<&OwnerLocks> {
        self.files.get(&inode)?.owners.get(&owner)
    }

    fn find_close_hint(&mut self, inode: InodeId, owner: LockOwner) -> Option<&mut CloseHint> {
        Some(&mut self.files.get_mut(&inode)?.owners.get_mut(&owner)?.close_hint)
    }

    pub(super) fn get_locks(&self, inode: InodeId, owner: LockOwner) -> &[FileLock] {
        self.find_owner(inode, owner).map_or(&[], |owner| &owner.locks)
    }

    /// Returns the locks that the owner of `request` has after it.
    pub(crate) fn compute_locks(
        &self,
        inode: InodeId,
        holder: ClientId,
        request: &LockRequest,
    ) -> Result<Vec<FileLock>, Errno> {
        request.apply_to_locks(holder, self.get_locks(inode, request.get_owner(holder)))
    }

    pub(super) fn iterate_owners(&self, inode: InodeId) -> impl Iterator<Item = LockOwner> {
        self.files.get(&inode).into_iter().flat_map(|file| file.owners.keys().copied())
    }

    pub(super) fn iterate_locks(&self) -> impl Iterator<Item = (InodeId, FileLock)> {
        self.files.iter().flat_map(|(&inode, file)| {
            file.owners.values().flat_map(|owner| &owner.locks).map(move |&lock| (inode, lock))
        })
    }

    pub(super) fn iterate_conflicts(
        &self,
        inode: InodeId,
        holder: ClientId,
        request: LockRequest,
    ) -> impl Iterator<Item = FileLock> {
        let file = self.files.get(&inode).into_iter();
        let locks = file.flat_map(move |file| file.index.iterate_incompatible(request));
        locks.filter(move |lock| lock.get_owner() != request.get_owner(holder))
    }

    pub(super) fn replace_locks(
        &mut self,
        inode: InodeId,
        owner: LockOwner,
        mut locks: Vec<FileLock>,
        now: MonotonicTime,
    ) {
        locks.sort_by_key(|lock| lock.start);
        let LockedFile { owners, index } = self.files.entry(inode).or_default();
        let old =
            owners.remove(&owner).unwrap_or(OwnerLocks { grant_time: now, ..Default::default() });
        for lock in subtract_locks(&old.locks, &locks) {
            index.remove_lock(lock);
        }
        for lock in subtract_locks(&locks, &old.locks) {
            index.insert_lock(lock);
        }
        if !locks.is_empty() {
            owners.insert(owner, OwnerLocks { locks, ..old });
        } else if owners.is_empty() {
            self.files.remove(&inode);
        }
    }

    pub(super) fn begin_close(
        &mut self,
        inode: InodeId,
        owner: LockOwner,
        sequence: u64,
        now: MonotonicTime,
        may_be_renewal: bool,
    ) {
        let Some(hint) = self.find_close_hint(inode, owner) else { return };
        let is_renewed = hint.sequence == sequence && hint.expiry != MonotonicTime::default();
        if hint.sequence < sequence || is_renewed {
            let is_renewed = is_renewed || may_be_renewal;
            *hint = CloseHint { sequence, expiry: now + LOCK_HINT_TERM, is_renewed };
        }
    }

    pub(super) fn is_granted_before(
        &self,
        inode: InodeId,
        owner: LockOwner,
        time: MonotonicTime,
    ) -> bool {
        self.find_owner(inode, owner).is_some_and(|owner| owner.grant_time < time)
    }

    /// Also returns true if the renewal is overdue at `now`.
    pub(super) fn is_close_renewed(
        &self,
        inode: InodeId,
        owner: LockOwner,
        now: MonotonicTime,
    ) -> bool {
        let hint = self.find_owner(inode, owner).map(|owner| &owner.close_hint);
        hint.is_some_and(|hint| hint.is_renewed || now >= hint.expiry)
    }

    pub(super) fn cancel_close(&mut self, inode: InodeId, owner: LockOwner, sequence: u64) {
        if let Some(hint) =
            self.find_close_hint(inode, owner).filter(|hint| hint.sequence <= sequence)
        {
            *hint = CloseHint { sequence, ..CloseHint::default() };
        }
    }

    pub(super) fn is_closing(
        &self,
        inode: InodeId,
        owner: LockOwner,
        now: MonotonicTime,
        extension: Duration,
    ) -> bool {
        let expiry = self.find_owner(inode, owner).map(|owner| owner.close_hint.expiry);
        expiry.is_some_and(|expiry| expiry != MonotonicTime::default() && now < expiry + extension)
    }
}
