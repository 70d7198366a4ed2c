//! What a client knows about the locks of its own owners on one file.

use std::collections::{BTreeMap, BTreeSet};

use tokio::sync::oneshot;
use varve_proto::{FileLock, LockClass, LockMode, LockOwner, LockRequest};

use super::shared_flock::{FlockGroup, get_group_owner};
use crate::file::state::ErrorSequence;

#[derive(Default, serde::Serialize, serde::Deserialize)]
struct OwnerState {
    running_request_count: usize,
    /// Signals the end of the latest request.
    #[serde(skip)]
    last_completion: Option<oneshot::Receiver<()>>,
    /// The locks that the owner certainly holds, unless the client was evicted.
    granted_locks: Vec<FileLock>,
    /// The value of `LockOwners::version` after the last change of `granted_locks`.
    version: u64,
    /// A lock request was sent for the owner since its last release.
    may_be_at_owner_shard: bool,
    /// The `File` that the owner last locked through. It is `None` only if the owner has no lock,
    /// also after a request with an unknown outcome.
    file_number: Option<u64>,
    /// The parts of `granted_locks`, by the `File` that each was last locked through. Only for
    /// `LockClass::Range`, and from the owner's first use of a second `File`.
    file_locks: BTreeMap<u64, Vec<FileLock>>,
}

/// The `close` calls of one owner whose `LockQuery::BeginClose` is still needed.
#[derive(Default)]
struct RunningCloses {
    count: usize,
    latest_sequence: u64,
}

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(in crate::file) struct LockOwners {
    owners: BTreeMap<LockOwner, OwnerState>,
    /// The inverse of `OwnerState::file_number` and `OwnerState::file_locks`, for the `File`s that are open.
    file_owners: BTreeMap<u64, BTreeSet<LockOwner>>,
    version: u64,
    pub(super) flock_group: FlockGroup,
    /// By the owner that the owner shard knows.
    #[serde(skip)]
    running_closes: BTreeMap<LockOwner, RunningCloses>,
    /// Errors after which an unlock tries again.
    #[serde(skip)]
    pub(super) stalls: ErrorSequence,
}

impl LockOwners {
    /// Queues a request that signals its end on `completion`. Returns that of its predecessor.
    pub(super) fn begin_request(
        &mut self,
        owner: LockOwner,
        completion: oneshot::Receiver<()>,
    ) -> Option<oneshot::Receiver<()>> {
        let state = self.owners.entry(owner).or_default();
        state.running_request_count += 1;
        state.last_completion.replace(completion)
    }

    pub(super) fn end_request(&mut self, owner: LockOwner) {
        let state = self.owners.get_mut(&owner).expect("the owner has a running request");
        state.running_request_count -= 1;
        if state.running_request_count == 0 && state.file_number.is_none() {
            self.owners.remove(&owner);
        }
    }

    pub(in crate::file) fn is_idle(&self) -> bool {
        self.running_closes.is_empty()
            && self.owners.values().all(|it| it.running_request_count == 0)
    }

    pub(in crate::file) fn has_any_lock(&self) -> bool {
        self.find_grant().is_some()
    }

    pub(super) fn iterate_exclusive_locks(&self) -> impl Iterator<Item = &FileLock> {
        let locks = self.owners.values().flat_map(|state| &state.granted_locks);
        locks.filter(|lock| lock.mode == LockMode::Exclusive)
    }

    pub(super) fn has_granted_locks(&self, owner: LockOwner) -> bool {
        self.owners.get(&owner).is_some_and(|state| !state.granted_locks.is_empty())
    }

    /// Returns whether `owner` may have locks, or has a running request.
    pub(super) fn has_owner(&self, owner: LockOwner) -> bool {
        self.owners.contains_key(&owner)
    }

    pub(super) fn has_running_request(&self, owner: LockOwner) -> bool {
        self.owners.get(&owner).is_some_and(|state| state.running_request_count > 0)
    }

    pub(super) fn list_owners(&self) -> Vec<LockOwner> {
        self.owners.keys().copied().collect()
    }

    pub(super) fn list_file_owners(&self, file_number: u64) -> Vec<LockOwner> {
        self.file_owners.get(&file_number).into_iter().flatten().copied().collect()
    }

    /// Returns the owners whose locks the caller must release.
    pub(super) fn close_file(&mut self, file_number: u64) -> BTreeSet<LockOwner> {
        self.file_owners.remove(&file_number).unwrap_or_default()
    }

    pub(super) fn get_file_number(&self, owner: LockOwner) -> Option<u64> {
        self.owners.get(&owner)?.file_number
    }

    /// Returns whether `owner` may have locks, and the `File` that it used last is open.
    pub(super) fn has_open_file(&self, owner: LockOwner) -> bool {
        if owner == get_group_owner(owner.holder) {
            return self.flock_group.members.keys().any(|&member| self.has_open_file(member));
        }
        let owners = self.get_file_number(owner).and_then(|number| self.file_owners.get(&number));
        owners.is_some_and(|owners| owners.contains(&owner))
    }

    pub(super) fn begin_close(&mut self, remote_owner: LockOwner, sequence: u64) {
        let closes = self.running_closes.entry(remote_owner).or_default();
        closes.count += 1;
        closes.latest_sequence = closes.latest_sequence.max(sequence);
    }

    pub(super) fn get_close_sequence(&self, remote_owner: LockOwner) -> u64 {
        self.running_closes[&remote_owner].latest_sequence
    }

    /// Returns the sequence number to cancel, if no other `close` runs and `remote_owner` keeps its locks.
    pub(super) fn end_close(&mut self, remote_owner: LockOwner) -> Option<u64> {
        let closes = self.running_closes.get_mut(&remote_owner).expect("the close has begun");
        closes.count -= 1;
        if closes.count > 0 {
            return None;
        }
        let sequence = self.running_closes.remove(&remote_owner)?.latest_sequence;
        self.has_open_file(remote_owner).then_some(sequence)
    }

    /// Returns the owner under which the owner shard knows the locks of `owner`.
    pub(super) fn get_remote_owner(&self, owner: LockOwner) -> LockOwner {
        if self.flock_group.members.contains_key(&owner) {
            get_group_owner(owner.holder)
        } else {
            owner
        }
    }

    pub(super) fn has_shared_flock(&self) -> bool {
        let owners = self.owners.iter().take_while(|(owner, _)| owner.class == LockClass::Flock);
        let mut locks = owners.flat_map(|(_, state)| &state.granted_locks);
        !self.flock_group.members.is_empty() || locks.any(|lock| lock.mode == LockMode::Shared)
    }

    /// Sets whether the owner shard may have locks of `owner`, and returns the previous value.
    pub(super) fn replace_remote_flag(
        &mut self,
        owner: LockOwner,
        may_be_at_owner_shard: bool,
    ) -> bool {
        let state = self.owners.get_mut(&owner).expect("the owner has a running request");
        std::mem::replace(&mut state.may_be_at_owner_shard, may_be_at_owner_shard)
    }

    pub(super) fn set_file_number(&mut self, owner: LockOwner, file_number: Option<u64>) {
        let state = self.owners.get_mut(&owner).expect("the owner has a running request");
        let old_number = std::mem::replace(&mut state.file_number, file_number);
        let mut unused_numbers = Vec::from_iter(old_number);
        if file_number.is_none() {
            unused_numbers.extend(std::mem::take(&mut state.file_locks).into_keys());
        } else if owner.class == LockClass::Range
            && let Some(new_number) = file_number
            && let Some(old_number) = unused_numbers.pop_if(|it| *it != new_number)
        {
            if state.file_locks.is_empty() {
                state.file_locks.insert(old_number, state.granted_locks.clone());
            }
            state.file_locks.entry(new_number).or_default();
        }
        for number in unused_numbers {
            if let Some(owners) = self.file_owners.get_mut(&number) {
                owners.remove(&owner);
                if owners.is_empty() {
                    self.file_owners.remove(&number);
                }
            }
        }
        if let Some(number) = file_number {
            self.file_owners.entry(number).or_default().insert(owner);
        }
    }

    /// Returns the unlocks for the close of `file_number`, which `owner` has not used last.
    pub(super) fn take_file_unlocks(
        &mut self,
        owner: LockOwner,
        file_number: u64,
    ) -> Vec<LockRequest> {
        let locks = self.owners.get_mut(&owner).and_then(|it| it.file_locks.remove(&file_number));
        let create_unlock = |FileLock { start, end, .. }| LockRequest {
            start,
            end,
            ..LockRequest::create_release(owner)
        };
        locks.into_iter().flatten().map(create_unlock).collect()
    }

    /// Records a lock after its grant, or an unlock before it is sent.
    pub(super) fn record_change(&mut self, owner: LockOwner, request: &LockRequest) {
        let state = self.owners.get_mut(&owner).expect("the owner has a running request");
        // The owner shard also refuses a request that splits the owner's locks into too many ranges.
        if let Ok(locks) = request.apply_to_locks(owner.holder, &state.granted_locks) {
            state.granted_locks = locks;
            for (&number, locks) in &mut state.file_locks {
                let mode = request.mode.filter(|_| state.file_number == Some(number));
                // Without a record, the locks end with the `File` that the owner has used last.
                *locks = LockRequest { mode, ..*request }
                    .apply_to_locks(owner.holder, locks)
                    .unwrap_or_default();
            }
        }
        self.version += 1;
        state.version = self.version;
    }

    /// Returns an owner that certainly has locks, and the version of those locks.
    pub(super) fn find_grant(&self) -> Option<(LockOwner, u64)> {
        let (owner, state) =
            self.owners.iter().find(|(_, state)| !state.granted_locks.is_empty())?;
        Some((*owner, state.version))
    }

    pub(super) fn get_version(&self, owner: LockOwner) -> Option<u64> {
        Some(self.owners.get(&owner)?.version)
    }
}
