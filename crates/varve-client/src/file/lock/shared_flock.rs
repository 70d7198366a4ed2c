//! Lets a client's owners of shared `flock`s on one file use a single lock at the owner shard.
//!
//! HDF5 takes such a lock in each reading process. The first owner locks by itself. Later ones join
//! a group, which is an owner at the owner shard, so a node logs two locks however many processes it runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use varve_proto::{ClientId, LockClass, LockMode, LockOwner, LockRequest};

use crate::Error;
use crate::file::open_file::OpenFile;

/// No `File` has this number, so no close releases the group's lock.
const GROUP_FILE_NUMBER: u64 = 0;

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(super) struct FlockGroup {
    /// Each member has the request with which it joined.
    pub(super) members: BTreeMap<LockOwner, LockRequest>,
    /// Held while `members` or the group's lock changes.
    #[serde(skip)]
    order: Arc<tokio::sync::Mutex<()>>,
}

/// The number is random, so that no caller uses it.
pub(super) fn get_group_owner(holder: ClientId) -> LockOwner {
    LockOwner { holder, class: LockClass::Flock, number: !holder.0 }
}

pub(super) fn is_shared_flock(request: &LockRequest) -> bool {
    request.class == LockClass::Flock
        && request.mode == Some(LockMode::Shared)
        && request.start == 0
        && request.end >= i64::MAX as u64
}

impl OpenFile {
    /// Grants the shared flock `request`, whose owner has no lock. After an error, it is no member.
    pub(super) async fn join_flock_group(
        self: &Arc<Self>,
        request: LockRequest,
    ) -> Result<(), Error> {
        let group = get_group_owner(self.service.holder);
        let order = self.lock_owners.lock().flock_group.order.clone();
        let _order = order.lock().await;
        self.ensure_open_lease(&self.client).await?;
        if self.lock_owners.lock().flock_group.members.is_empty() {
            let request = LockRequest { owner: group.number, end: u64::MAX, ..request };
            let lock = self.start_lock(request, GROUP_FILE_NUMBER);
            if let Err(error) = lock.wait_for_result(&self.client).await {
                self.start_unlock(LockRequest::create_release(group), false);
                return Err(error);
            }
        }
        self.lock_owners
            .lock()
            .flock_group
            .members
            .insert(request.get_owner(group.holder), request);
        Ok(())
    }

    /// If the owner of `request` is a member, removes it from the group. It first gets a lock of its
    /// own, unless `request` would release that.
    pub(super) async fn leave_flock_group(
        self: &Arc<Self>,
        request: LockRequest,
    ) -> Result<(), Error> {
        let owner = request.get_owner(self.service.holder);
        let Some(lock) = self.lock_owners.lock().flock_group.members.get(&owner).copied() else {
            return Ok(());
        };
        if request.mode.is_some() || request.start > 0 || request.end < lock.end {
            self.send_lock(lock).await?;
        }
        let order = self.lock_owners.lock().flock_group.order.clone();
        let release = {
            let _order = order.lock().await;
            self.lock_owners.lock().flock_group.members.remove(&owner);
            if !self.lock_owners.lock().flock_group.members.is_empty() {
                return Ok(());
            }
            self.start_unlock(LockRequest::create_release(get_group_owner(owner.holder)), false)
        };
        release.wait_for_result(&self.client).await
    }
}
