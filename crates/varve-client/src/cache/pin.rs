//! Leases on directories' permissions that no change may end before their user has prepared for it.
//!
//! The client does not release a pinned lease, at its eviction or with a change of its own. A revocation
//! ends it at once, but is confirmed only when the pin is dropped, so the change waits for that or for the timer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tokio::sync::oneshot;
use varve_proto::{
    DirectoryHandle, InodeId, LeaseKey, MonotonicTime, Node, Permissions, Query, ShardId,
};

use super::Cache;
use super::value::Value;
use crate::engine::{CallRequest, CallResponse, Engine};
use crate::{Client, Error};

/// The shard that has granted the lease, the directory, and a serial number.
pub(crate) type PinId = (ShardId, InodeId, u64);

#[derive(Default)]
pub(super) struct Pins {
    /// Dropping a sender reports the revocation.
    valid_pins: BTreeMap<PinId, oneshot::Sender<()>>,
    revoked_pins: BTreeSet<PinId>,
    /// By shard, the latest revocation that needs a confirmation.
    pub(super) unconfirmed_revocations: BTreeMap<ShardId, u64>,
    last_number: u64,
}

impl Pins {
    #[inline]
    pub(super) fn find_pin(&self, shard: ShardId, key: LeaseKey) -> Option<PinId> {
        let LeaseKey::Inode(inode) = key else { return None };
        self.valid_pins.range((shard, inode, 0)..(shard, inode, u64::MAX)).next().map(|it| *it.0)
    }

    pub(super) fn record_revocation(&mut self, shard: ShardId, key: LeaseKey) {
        while let Some(id) = self.find_pin(shard, key) {
            self.valid_pins.remove(&id);
            self.revoked_pins.insert(id);
        }
    }
}

impl Cache {
    /// Pins a lease of `directory` that has at least half of its term left.
    pub(crate) fn add_pin(
        &mut self,
        directory: &DirectoryHandle,
        now: MonotonicTime,
    ) -> Option<(PinId, oneshot::Receiver<()>, Permissions)> {
        let (shard, permissions) = directory.shards.iter().find_map(|shard| {
            let lease = self.leases.get(&(shard, LeaseKey::Inode(directory.inode)))?;
            let Value::Directory { permissions, .. } = lease.value else { return None };
            let expiry = self.shards[shard.to_index()].as_ref()?.expiry;
            (!lease.is_suspended && now + self.lease_term / 2 < expiry)
                .then_some((shard, permissions))
        })?;
        self.pins.last_number += 1;
        let id = (shard, directory.inode, self.pins.last_number);
        let (sender, receiver) = oneshot::channel();
        self.pins.valid_pins.insert(id, sender);
        Some((id, receiver, permissions))
    }

    pub(crate) fn remove_pin(&mut self, id: PinId) {
        self.pins.valid_pins.remove(&id);
        self.pins.revoked_pins.remove(&id);
    }

    /// Returns, once, the revocation to confirm to `shard`. That confirms the earlier ones too.
    pub(crate) fn take_confirmation(&mut self, shard: ShardId) -> Option<u64> {
        if self.pins.revoked_pins.iter().any(|id| id.0 == shard) {
            return None;
        }
        self.pins.unconfirmed_revocations.remove(&shard)
    }
}

/// Delays each change of a directory's permissions until it is dropped, or for at least half a lease
/// term from its creation.
pub struct PermissionPin {
    engine: Arc<Engine>,
    id: PinId,
    revocation: oneshot::Receiver<()>,
    pub permissions: Permissions,
}

impl PermissionPin {
    /// Returns when a change may be waiting. All later revocations of that shard wait too.
    pub async fn wait_for_revocation(&mut self) {
        _ = (&mut self.revocation).await;
    }
}

impl Drop for PermissionPin {
    fn drop(&mut self) {
        self.engine.remove_pin(self.id);
    }
}

impl Client {
    /// Returns `None` if no shard grants a lease, as directly after a change of `directory`.
    pub async fn pin_permissions(
        &self,
        directory: DirectoryHandle,
    ) -> Result<Option<PermissionPin>, Error> {
        let engine = &self.shared.engine;
        let mut pin = engine.add_pin(&directory);
        if pin.is_none() {
            let query = Query::GetPermissions { node: Node::Directory(directory) };
            let deadline = self.compute_deadline();
            self.run_call(CallRequest::Query(query), deadline, CallResponse::into_output).await?;
            pin = engine.add_pin(&directory);
        }
        Ok(pin.map(|(id, revocation, permissions)| PermissionPin {
            engine: engine.clone(),
            id,
            revocation,
            permissions,
        }))
    }
}
