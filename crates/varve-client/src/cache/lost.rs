//! The keys whose leases have ended with a channel, and that are worth requesting again in bulk.
//!
//! No value is kept, so nothing here can be read.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use varve_proto::{LeaseKey, LeaseTarget, MAX_RESTORED_LEASE_COUNT, MonotonicTime, Node, ShardId};

use super::Lease;
use super::value::Value;

/// A key that was neither granted nor used for this long is not requested.
const MAX_IDLE_TIME: Duration = Duration::from_secs(20);

struct LostLease {
    key: LeaseKey,
    target: LeaseTarget,
    use_time: MonotonicTime,
}

#[derive(Default)]
pub(super) struct LostLeases(BTreeMap<ShardId, Vec<LostLease>>);

fn create_target(key: LeaseKey, value: Value) -> Option<LeaseTarget> {
    Some(match (key, value) {
        (LeaseKey::Entry { directory, .. }, Value::Entry { name, .. }) => {
            LeaseTarget::Entry { directory, name }
        }
        (_, Value::File(file)) if let Node::File(handle) = file.attributes.node => {
            LeaseTarget::File(handle)
        }
        (LeaseKey::Inode(inode), Value::Directory { .. }) => LeaseTarget::Directory(inode),
        (LeaseKey::Stripe(inode), _) => LeaseTarget::Stripe(inode),
        _ => return None,
    })
}

impl LostLeases {
    /// Keeps the keys of the most recently used of `leases`. Without any, the earlier keys stay.
    pub(super) fn record_leases(
        &mut self,
        shard: ShardId,
        leases: impl Iterator<Item = (LeaseKey, Lease)>,
    ) {
        let usable_leases = leases.filter(|(_, lease)| !lease.is_suspended);
        let mut lost_leases = Vec::from_iter(usable_leases.filter_map(|(key, lease)| {
            Some(LostLease {
                key,
                use_time: lease.use_time,
                target: create_target(key, lease.value)?,
            })
        }));
        lost_leases.sort_by_key(|lease| Reverse(lease.use_time));
        lost_leases.truncate(MAX_RESTORED_LEASE_COUNT);
        lost_leases.shrink_to_fit();
        if !lost_leases.is_empty() {
            self.0.insert(shard, lost_leases);
        }
    }

    /// A change of this client affects `key`, and would have to wait for the revocation of its grant.
    #[inline]
    pub(super) fn remove_key(&mut self, shard: ShardId, key: LeaseKey) {
        if let Some(leases) = self.0.get_mut(&shard) {
            leases.retain(|lease| lease.key != key);
        }
    }

    #[inline]
    pub(super) fn take_targets(
        &mut self,
        shard: ShardId,
        now: MonotonicTime,
    ) -> Option<Vec<LeaseTarget>> {
        let leases = self.0.remove(&shard)?.into_iter();
        let recent_leases = leases.filter(|lease| now - lease.use_time < MAX_IDLE_TIME);
        Some(Vec::from_iter(recent_leases.map(|lease| lease.target))).filter(|it| !it.is_empty())
    }
}
