//! Changes that an administrator makes: repairs, and the replacement of a peer's lost disk.

use serde::{Deserialize, Serialize};
use varve_namespace::{Action, ReadError, ReclaimPlan, Stripe, ValidationContext};
use varve_proto::{InodeId, LogPosition, Name, Node, ReclaimBatch, ReclaimStep, ShardId};
use varve_txn::{EngineRecord, SettledRange};

use crate::LogVersion;
use crate::context::Context;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RepairStatus {
    Applied,
    /// The precondition does not hold.
    Refused,
    /// The repair must wait for a lock, a lease or a store read. The caller retries.
    Pending,
}

/// The identity of a disk that takes the place of a lost one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    /// A random number that the new disk records as its first incarnation.
    pub incarnation: u64,
    /// Above every sequence number and session number of the lost disk.
    pub first_sequence: u64,
}

impl Replacement {
    /// The distance of `first_sequence` from the highest sequence number that a survivor has seen.
    /// Survivors have no record of one-shard transactions. This many take a year at 125,000 per second.
    pub const SEQUENCE_GAP: u64 = 1 << 42;

    pub(crate) fn get_log_version(&self) -> LogVersion {
        LogVersion { incarnation: self.incarnation, position: LogPosition::default() }
    }

    /// Returns the record that makes a shard forget the lost disk's transactions.
    pub(crate) fn create_settled_record(&self, shard: ShardId) -> EngineRecord {
        let announcement =
            SettledRange { start: 0, end: self.first_sequence, exceptions: Vec::new() };
        EngineRecord::Settled { coordinator: shard, announcement }
    }
}

/// The surviving replica of the root. With it, a replaced shard answers root lookups correctly.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootCopy {
    pub stripe: Stripe,
    /// The entries that are not inline, in `Name` order.
    pub entries: Vec<(Name, Node)>,
}

/// What a surviving shard knows of a lost one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostPeerStatus {
    pub is_connected: bool,
    /// Transactions without an outcome for which the lost shard is an acceptor.
    pub undecided_count: u64,
    /// Above every sequence number of the lost shard that this one has seen.
    pub sequence_bound: u64,
}

/// Commits `action` on this shard alone, as root.
pub(crate) fn attempt_repair(context: &mut Context, action: &Action) -> RepairStatus {
    let record = context.database.create_internal_record(action.clone(), context.now.wall);
    let locks = record.collect_locks(context.id);
    if context.database.locks.find_conflict(&locks, context.now.monotonic).is_some() {
        return RepairStatus::Pending;
    }
    let validation = ValidationContext { caller: &record.caller, is_full: false, is_repair: true };
    match context.database.namespace.validate_step(&record.steps[0], validation) {
        Ok(None) => {}
        Ok(Some(_)) => return RepairStatus::Refused,
        Err(key) => {
            context.start_load(key, None);
            return RepairStatus::Pending;
        }
    }
    if let Err(key) = context.database.namespace.pin_modified_key(action) {
        context.start_load(key, None);
        return RepairStatus::Pending;
    }
    if context.revoke_leases(&record).is_some() {
        return RepairStatus::Pending;
    }
    context.database.commit_local(&record, &locks, &mut context.outbox);
    RepairStatus::Applied
}

/// Applies `step` to each of `inodes` that is ready for it.
pub(crate) fn reclaim_files(
    context: &mut Context,
    step: ReclaimStep,
    inodes: &[InodeId],
) -> ReclaimBatch {
    let mut batch = ReclaimBatch::default();
    for &inode in inodes {
        match context.database.namespace.plan_reclaim(inode, step) {
            Ok(ReclaimPlan { action, queue_action, closed_data }) => {
                match action.map(|action| attempt_repair(context, &action)) {
                    None | Some(RepairStatus::Applied) => {
                        if let Some(action) = queue_action {
                            attempt_repair(context, &action);
                        }
                        batch.closed_files.extend(closed_data.map(|data| (inode, data)))
                    }
                    Some(RepairStatus::Pending) => batch.pending_inodes.push(inode),
                    Some(_) => {}
                }
            }
            Err(ReadError::Miss(key)) => {
                context.start_load(key, None);
                batch.pending_inodes.push(inode);
            }
            Err(ReadError::Errno(_)) => {}
        }
    }
    batch
}

pub(crate) fn get_lost_peer_status(context: &Context, peer: ShardId) -> LostPeerStatus {
    let engine = &context.database.engine;
    let undecided = engine
        .iterate_prepared()
        .filter(|prepared| prepared.record.header.get_queried_shards().contains(peer));
    LostPeerStatus {
        is_connected: context.membership.is_connected(peer),
        undecided_count: undecided.count() as u64,
        sequence_bound: engine.get_sequence_bound(peer),
    }
}
