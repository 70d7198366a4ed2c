//! Forced recovery: the choice of a copy, and the preservation of the others.
//!
//! `varve recover` prefers an intact member, then the highest epoch, then the longest log. A usable
//! copy that is ahead of such a member also counts as one. With an intact member nothing is lost,
//! unless its disk was replaced with an older copy. After most voters have lost their disks, every copy
//! counts as lacking changes, because nothing shows who the last members were. It first has each
//! running copy read in full, at the rate of a copy.
//!
//! Before a shard restarts from a copy that lacks changes, the other shards decide their open
//! transactions with it, and it gets the outcomes of its own from them. Its sessions expire, and it reuses no inode number. If a copy that
//! seemed complete proves to be old, the shard stops again, and a second `varve recover` treats it this
//! way.

use varve_proto::{LeaderEpoch, LogPosition, MetadataServerId, MonotonicTime};

use crate::environment::Environment;
use crate::{Effect, GroupEntry, GroupId, LogPoint, ReplicaRole, ReplicationStatus};

/// The copy from which a group without a leader should restart.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RecoverySource {
    pub server: MetadataServerId,
    pub log_end: LogPoint,
    /// It has every durable record, unless its disk was replaced with an older copy.
    pub is_complete: bool,
}

impl GroupEntry {
    /// Ranks the replicas by intact membership, then epoch, then position. Returns `None` if all are
    /// empty.
    pub fn choose_recovery_source<'a>(
        &self,
        group: GroupId,
        statuses: impl Iterator<Item = &'a ReplicationStatus>,
    ) -> Option<RecoverySource> {
        let statuses = Vec::from_iter(statuses);
        let is_outdated = self.is_unconfirmed()
            || statuses.iter().any(|it| it.storage.outdated_groups.contains(&group));
        let copies = Vec::from_iter(statuses.iter().filter_map(|status| {
            let server = status.server;
            let replica = status.replicas.iter().find(|replica| replica.group == group)?;
            let log_end = replica.log_end.filter(|end| end.position > LogPosition(0))?;
            let is_usable = replica.role != ReplicaRole::Damaged;
            let is_complete =
                is_usable && replica.is_listed && self.has_member(server) && !is_outdated;
            Some((
                RecoverySource { server, log_end, is_complete },
                is_usable,
                (status.storage.is_store_unreadable(group), status.storage.conditions.get(&group)),
            ))
        }));
        let has_member = copies.iter().any(|(source, ..)| source.is_complete);
        // A usable log that ends after a member's has all of that member's durable records, and
        // also those that the member lacks if its disk is old.
        let best = copies.into_iter().max_by_key(|&(source, is_usable, store_condition)| {
            let quality = (source.is_complete, is_usable, std::cmp::Reverse(store_condition));
            (has_member && is_usable, source.log_end, quality)
        });
        best.map(|(source, ..)| source)
    }
}

/// Has the driver save a replica that a forced recovery has rejected, before anything changes it.
#[derive(Default)]
pub(crate) struct RejectedCopy {
    /// The latest recovery for which there is nothing left to save.
    saved_epoch: LeaderEpoch,
    /// The recovery for which the driver is saving the replica.
    pending_epoch: Option<LeaderEpoch>,
    retry_time: MonotonicTime,
}

impl RejectedCopy {
    pub(crate) fn is_saved(&self, entry: &GroupEntry) -> bool {
        self.saved_epoch >= entry.recovery_epoch
    }

    /// Records that the replica's contents come from the recovered group.
    pub(crate) fn skip_recovery(&mut self, entry: &GroupEntry) {
        self.saved_epoch = entry.recovery_epoch;
    }

    pub(crate) fn start_due_save(
        &mut self,
        group: GroupId,
        entry: &GroupEntry,
        environment: &mut Environment,
    ) {
        if self.pending_epoch.is_none() && environment.now >= self.retry_time {
            let recovery_epoch = *self.pending_epoch.insert(entry.recovery_epoch);
            environment.effects.push_back(Effect::SaveRejectedCopy { group, recovery_epoch });
        }
    }

    pub(crate) fn finish_save(&mut self, is_saved: bool, environment: &Environment) {
        let epoch = self.pending_epoch.take().expect("the driver was saving the replica");
        if is_saved {
            self.saved_epoch = self.saved_epoch.max(epoch);
        } else {
            self.retry_time = environment.now + environment.settings.stabilization_delay;
        }
    }
}
