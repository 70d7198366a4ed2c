//! The `flock` and `fcntl` locks of the files whose owner shard is this shard.
//!
//! All locks are in memory. The log holds each request, and the store has one key for each owner of
//! each file, so the cost of a request does not depend on the count of other owners.

mod range_index;
mod table;
#[cfg(test)]
mod tests;
mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::{ControlFlow, Range};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use varve_proto::codec::decode_value;
use varve_proto::{
    ClientId, Errno, FileLock, Holdings, InodeId, LOCK_HINT_TERM, LockOwner, LockQuery,
    LockRequest, MAX_LOCK_WAIT_COUNT, QueryOutput,
};

pub(crate) use self::table::FileLockTable;
pub(crate) use self::waits::LockWaits;
use crate::cache::FileLocksKey;
use crate::{Namespace, StoreKey, StoreReader, create_decode_error};

/// Bound on a new leader's wait for the hints of a holder that may be dead.
const MAX_SILENT_HINT_TERM: Duration = Duration::from_secs(15);

/// A granted request, and the expired clients that lose all their locks on the file to it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileLockChange {
    pub holder: ClientId,
    pub request: LockRequest,
    pub evicted_holders: BTreeSet<ClientId>,
}

/// What prevents a lock request.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum LockConflicts {
    Held(FileLock),
    /// Only locks whose release may be in flight, such as this one.
    Closing(FileLock),
    /// A holder has just been evicted. Or its term has passed without any client, and it may still reconnect.
    ExpiryPending,
    /// Only the locks of these expired clients, if any.
    Expired(BTreeSet<ClientId>),
}

impl Namespace {
    /// Reads all locks of the checkpoint in `store`.
    pub fn load_file_locks(&mut self, store: &dyn StoreReader) -> io::Result<()> {
        let (start, end) = StoreKey::get_file_lock_range();
        let mut result = Ok(());
        store.scan_range(&start, &end, &mut |key, value| match (
            StoreKey::decode(key),
            decode_value::<Vec<FileLock>>(value),
        ) {
            (Some(StoreKey::FileLocks((inode, owner))), Ok(locks))
                if locks.iter().all(|lock| lock.get_owner() == owner && lock.start <= lock.end) =>
            {
                self.file_locks.replace_locks(inode, owner, locks, Default::default());
                ControlFlow::Continue(())
            }
            _ => {
                result = Err(create_decode_error(key, "not a list of file locks"));
                ControlFlow::Break(())
            }
        })?;
        result
    }

    /// Returns the locks whose store keys are in `keys`, in order.
    pub fn list_file_locks(&self, keys: &Range<Vec<u8>>) -> Vec<(InodeId, FileLock)> {
        let mut locks = Vec::from_iter(self.file_locks.iterate_locks().filter(|(inode, lock)| {
            keys.contains(&StoreKey::FileLocks((*inode, lock.get_owner())).encode())
        }));
        locks.sort_unstable_by_key(|(inode, lock)| (*inode, lock.get_owner(), lock.start));
        locks
    }

    /// Makes [`Self::list_file_locks`] return `locks` for `keys`.
    pub fn replace_file_locks(&mut self, keys: &Range<Vec<u8>>, locks: &[(InodeId, FileLock)]) {
        let mut owners = BTreeMap::<_, Vec<_>>::new();
        for (inode, lock) in self.list_file_locks(keys) {
            owners.entry((inode, lock.get_owner())).or_default();
        }
        for &(inode, lock) in locks {
            owners.entry((inode, lock.get_owner())).or_default().push(lock);
        }
        for ((inode, owner), locks) in owners {
            if self.file_locks.get_locks(inode, owner) != locks {
                self.store_locks(inode, owner, locks);
            }
        }
    }

    /// Adds all locks, and the clients that wait for them, to `holdings`.
    pub fn add_lock_holdings(&self, holdings: &mut Holdings) {
        for (inode, lock) in self.file_locks.iterate_locks() {
            holdings.get_or_insert_client(lock.holder).locks.add_file(inode);
        }
        for (holder, waiter, inode) in self.lock_waits.polls.iterate_polls(self.holds.get_time()) {
            holdings.get_or_insert_client(holder).add_waiter(waiter, inode);
        }
    }

    /// Answers `Query::FileLocks`.
    pub fn query_file_locks(
        &mut self,
        inode: InodeId,
        query: &LockQuery,
    ) -> Result<QueryOutput, Errno> {
        let now = self.holds.get_time();
        match *query {
            LockQuery::FindConflict { holder, request, ignores_closes } => {
                return match self.find_lock_conflicts(inode, holder, request)? {
                    LockConflicts::Held(lock) => {
                        if !ignores_closes {
                            self.lock_waits.polls.record_poll((lock.holder, holder, inode), now);
                        }
                        Ok(QueryOutput::Lock(Some(lock)))
                    }
                    LockConflicts::Closing(lock)
                        if ignores_closes
                            && !self.file_locks.is_close_renewed(inode, lock.get_owner(), now)
                            && !self.may_have_lost_hint(inode, lock.get_owner()) =>
                    {
                        Ok(QueryOutput::Lock(Some(lock)))
                    }
                    LockConflicts::Closing(_) | LockConflicts::ExpiryPending => Err(Errno::EBUSY),
                    LockConflicts::Expired(_) => Ok(QueryOutput::Lock(None)),
                };
            }
            LockQuery::FindLock { owner } => {
                return Ok(QueryOutput::Lock(
                    self.file_locks.get_locks(inode, owner).first().copied(),
                ));
            }
            LockQuery::ListBlockingWaits { wait, max_id } => {
                let mut visited_owners = BTreeSet::new();
                let waits = self
                    .file_locks
                    .iterate_conflicts(inode, wait.id.holder, wait.request)
                    .filter(|lock| {
                        self.holds.is_holder_alive(lock.holder)
                            && visited_owners.insert(lock.get_owner())
                    })
                    .flat_map(|lock| self.lock_waits.iterate_waits(lock.get_owner(), now))
                    .filter(|wait| wait.id <= max_id);
                return Ok(QueryOutput::LockWaits(waits.take(MAX_LOCK_WAIT_COUNT).collect()));
            }
            LockQuery::BeginClose { owner, sequence } => {
                let may_be_renewal = self.may_have_lost_hint(inode, owner);
                self.file_locks.begin_close(inode, owner, sequence, now, may_be_renewal)
            }
            LockQuery::CancelClose { owner, sequence } => {
                self.file_locks.cancel_close(inode, owner, sequence)
            }
            LockQuery::BeginWait(wait) => self.lock_waits.insert_wait(wait, now),
            LockQuery::EndWait(wait) => self.lock_waits.remove_wait(&wait),
        }
        Ok(QueryOutput::Done)
    }

    /// Returns whether the shard's previous leader may have had a `BeginClose` of `owner`, whose next
    /// renewal may still arrive.
    fn may_have_lost_hint(&self, inode: InodeId, owner: LockOwner) -> bool {
        let times = self.holds.find_renewal_times(owner.holder);
        let is_silent = || self.holds.get_serving_time() < MAX_SILENT_HINT_TERM;
        times.map_or_else(is_silent, |(first_time, _)| {
            self.holds.get_time() < first_time + LOCK_HINT_TERM
        }) && self.file_locks.is_granted_before(inode, owner, self.holds.get_start_time())
    }

    /// A hint lasts longer while its holder is silent, and so cannot renew it.
    fn is_closing(&self, inode: InodeId, owner: LockOwner) -> bool {
        let times = self.holds.find_renewal_times(owner.holder);
        let now = self.holds.get_time();
        let silence = times.map_or(Duration::ZERO, |(_, latest_time)| now - latest_time);
        self.file_locks.is_closing(inode, owner, now, silence)
    }

    pub(crate) fn find_lock_conflicts(
        &self,
        inode: InodeId,
        holder: ClientId,
        request: LockRequest,
    ) -> Result<LockConflicts, Errno> {
        if request.start > request.end {
            return Err(Errno::EINVAL);
        } else if request.mode.is_some() && self.holds.may_have_lost_lock(inode, holder) {
            return Err(Errno::EIO);
        }
        let mut expired_holders = BTreeSet::new();
        let mut closing_lock = None;
        let mut is_expiry_pending = false;
        for lock in self.file_locks.iterate_conflicts(inode, holder, request) {
            if !self.holds.is_holder_alive(lock.holder) {
                expired_holders.insert(lock.holder);
            } else if self.holds.is_expiry_pending(lock.holder) {
                is_expiry_pending = true;
            } else if self.is_closing(inode, lock.get_owner())
                || self.may_have_lost_hint(inode, lock.get_owner())
            {
                closing_lock = Some(lock);
            } else {
                return Ok(LockConflicts::Held(lock));
            }
        }
        if is_expiry_pending {
            return Ok(LockConflicts::ExpiryPending);
        }
        Ok(closing_lock.map_or(LockConflicts::Expired(expired_holders), LockConflicts::Closing))
    }

    pub(crate) fn apply_lock_change(&mut self, inode: InodeId, change: &FileLockChange) {
        let FileLockChange { holder, request, evicted_holders } = change;
        if !evicted_holders.is_empty() {
            self.remove_file_locks(inode, |owner| evicted_holders.contains(&owner.holder));
        }
        let locks = self.file_locks.compute_locks(inode, *holder, request);
        let locks = locks.expect("the request was validated against the same locks");
        self.store_locks(inode, request.get_owner(*holder), locks);
    }

    pub(crate) fn remove_file_locks(
        &mut self,
        inode: InodeId,
        is_removed: impl Fn(&LockOwner) -> bool,
    ) {
        let owners: Vec<_> = self.file_locks.iterate_owners(inode).filter(is_removed).collect();
        for owner in owners {
            self.store_locks(inode, owner, Vec::new());
        }
    }

    fn store_locks(&mut self, inode: InodeId, owner: LockOwner, locks: Vec<FileLock>) {
        let is_present = !self.file_locks.get_locks(inode, owner).is_empty();
        let value = (!locks.is_empty()).then(|| locks.clone());
        if is_present || value.is_some() {
            self.cache.put_value(FileLocksKey((inode, owner)), value, is_present);
            self.file_locks.replace_locks(inode, owner, locks, self.holds.get_time());
        }
    }
}
