//! Snapshots of the file system.
//!
//! This file has the state that each shard logs. `cut` is a shard's part in a cut, `driver` and
//! `catalog` are what `CATALOG_SHARD` adds, `delegate` takes over steps 1 and 2 after a failed cut,
//! `read` serves queries, and `cleanup` frees rows.
//!
//! Each shard is in an *epoch*. Snapshot *k* holds the transactions of epochs 0 to *k*. Shard 0 keeps
//! the *catalog* of names, sends copies to all shards, and drives each cut:
//!
//! 1. It sends all shards a marker. Each logs its entry into the next epoch, holds new changes, and
//!    answers.
//! 2. Once all have answered, it releases them. A shard that has timed out or restarted meanwhile fails
//!    the cut.
//! 3. Each shard waits for the outcomes of the transactions that it prepared in the old epoch, and
//!    durably *seals* that epoch.
//! 4. Shard 0 logs the snapshot as complete.
//!
//! A transaction's record names its epoch. A participant in a later epoch refuses it, and the
//! coordinator plans again.
//!
//! A stored value ends with the epoch of its last update. The first update in a later epoch copies it
//! to a *history row*, unless no snapshot needs it. A transaction that commits after its epoch has
//! ended is also kept as a *late record*, which readers of that snapshot apply. Rows are ordinary keys
//! of the store, so replication, rebuilds and the scrub cover them. A shard serves a snapshot from its
//! store, without locks or leases, once a checkpoint has the seal.

mod catalog;
mod cleanup;
mod cut;
mod delegate;
mod diff;
mod driver;
mod read;
mod seal;
mod view;

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use varve_namespace::{HistoryRow, Namespace};
use varve_proto::{
    CATALOG_SHARD, HistorySize, LogPosition, MonotonicTime, ShardId, ShardSet, SnapshotEpoch,
};
use varve_txn::SendPolicy;

pub use self::catalog::Catalog;
pub(crate) use self::catalog::answer_catalog_request;
pub(crate) use self::cleanup::{CleanupBatch, CleanupScan, finish_cleanup_scan};
pub use self::cut::CutState;
pub(crate) use self::cut::{accept_record_epoch, find_hold_deadline, wait_for_release};
pub(crate) use self::read::{SnapshotRead, start_snapshot_read};
pub use self::view::{SnapshotView, StoredSnapshots};
use crate::context::Context;
use crate::listing::Listings;
use crate::{LogRecord, PeerMessage};

/// Hourly and daily rotations delete this many snapshots in over a month.
const MAX_DELETED_ID_COUNT: usize = 1024;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotRecord {
    /// Later updates have this epoch.
    Epoch(SnapshotEpoch),
    /// The log before this record holds the shard's whole part of the snapshot.
    Sealed(SnapshotEpoch),
    Catalog(Catalog),
    RowsRemoved(Vec<HistoryRow>),
    /// The end epochs of the rows that no snapshot may need any more.
    Cleanup(Option<RangeInclusive<SnapshotEpoch>>),
    /// Only in checkpoints.
    Size(HistorySize),
    /// From version 6 on: the ID of a deleted snapshot, which a repeated request must not create again.
    Deleted(u64),
}

/// An `attempt` identifies one cut of one incarnation of the driver.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotMessage {
    /// The receiver enters `epoch`, unless it is further. With an `attempt`, it reports to the sender.
    Marker {
        epoch: SnapshotEpoch,
        attempt: Option<u64>,
    },
    /// All shards have held their changes. The receiver resumes them, seals, and reports.
    Release {
        attempt: u64,
    },
    /// The receiver resumes its changes.
    Cancel {
        attempt: u64,
    },
    Report {
        attempt: u64,
        state: CutState,
        shard_count: usize,
    },
    /// The sender's durable catalog, without pending snapshots.
    Catalog(Catalog),
    /// From version 6 on: the receiver sends `shards` the markers and the release.
    Delegate {
        epoch: SnapshotEpoch,
        attempt: u64,
        shards: ShardSet,
    },
}

#[derive(Default)]
pub(crate) struct Snapshots {
    catalog: Catalog,
    /// The latest `MAX_DELETED_ID_COUNT`, oldest first.
    deleted_ids: VecDeque<u64>,
    /// The retained epochs that this shard has sealed, each with the position that the store must
    /// reach to serve it.
    sealed_epochs: BTreeMap<SnapshotEpoch, LogPosition>,
    /// That of the store's checkpoint.
    stored_position: LogPosition,
    /// The position that a scan waits for the store to have.
    required_position: LogPosition,
    cut: cut::Cut,
    driver: driver::Driver,
    delegation: Option<delegate::Delegation>,
    cleanup: cleanup::Cleanup,
    late_writes: read::LateWriteCache,
}

impl Snapshots {
    /// `position` is above the start of `record`, and at most its end.
    pub(crate) fn apply_record(
        &mut self,
        record: SnapshotRecord,
        namespace: &mut Namespace,
        position: LogPosition,
    ) {
        match record {
            SnapshotRecord::Epoch(epoch) => namespace.raise_snapshot_epoch(epoch),
            SnapshotRecord::Sealed(epoch) => _ = self.sealed_epochs.insert(epoch, position),
            SnapshotRecord::Catalog(catalog) => {
                let retention = catalog.get_retention();
                self.cleanup.add_dropped_epochs(namespace.get_retention(), &retention);
                self.sealed_epochs.retain(|epoch, _| retention.includes_epoch(*epoch));
                namespace.raise_snapshot_epoch(retention.bound);
                namespace.set_retention(retention);
                self.catalog = catalog;
            }
            SnapshotRecord::RowsRemoved(rows) => namespace.remove_history_rows(rows),
            SnapshotRecord::Cleanup(end_epochs) => self.cleanup.end_epochs = end_epochs,
            SnapshotRecord::Size(size) => namespace.set_history_size(size),
            SnapshotRecord::Deleted(id) => {
                if self.deleted_ids.len() == MAX_DELETED_ID_COUNT {
                    self.deleted_ids.pop_front();
                }
                self.deleted_ids.push_back(id);
            }
        }
    }

    /// Returns the records that restore this state from a checkpoint.
    pub(crate) fn export_records(&self, namespace: &Namespace) -> Vec<LogRecord> {
        let epoch = namespace.get_snapshot_epoch();
        if epoch == SnapshotEpoch(0)
            && self.catalog == Catalog::default()
            && self.deleted_ids.is_empty()
        {
            return Vec::new();
        }
        let records = [
            SnapshotRecord::Epoch(epoch),
            SnapshotRecord::Catalog(self.catalog.clone()),
            SnapshotRecord::Cleanup(self.cleanup.end_epochs.clone()),
            SnapshotRecord::Size(namespace.get_history_size()),
        ];
        let seals = self.sealed_epochs.keys().copied().map(SnapshotRecord::Sealed);
        let deletions = self.deleted_ids.iter().copied().map(SnapshotRecord::Deleted);
        records.into_iter().chain(seals).chain(deletions).map(LogRecord::Snapshot).collect()
    }

    /// States that the records so far came from the checkpoint at `position`.
    pub(crate) fn finish_import(&mut self, position: LogPosition) {
        self.sealed_epochs.values_mut().for_each(|it| *it = position);
        self.record_checkpoint(position);
    }

    pub(crate) fn record_checkpoint(&mut self, position: LogPosition) {
        self.stored_position = position;
    }

    /// Returns whether the store has the records before `position`, and otherwise starts a checkpoint.
    pub(crate) fn require_checkpoint(&mut self, position: LogPosition) -> bool {
        self.required_position = self.required_position.max(position);
        position <= self.stored_position
    }

    /// Returns whether the store lacks a sealed snapshot, or what the cleanup or a scan must read.
    pub(crate) fn needs_checkpoint(&self) -> bool {
        let seal_position = self.sealed_epochs.last_key_value().map(|(_, position)| *position);
        seal_position.max(self.cleanup.get_required_position()) > Some(self.stored_position)
            || self.required_position > self.stored_position
    }

    pub(crate) fn get_next_deadline(&self) -> MonotonicTime {
        let deadlines = [self.cut.seal_time, self.driver.deadline, self.cleanup.scan_time];
        deadlines.into_iter().flatten().min().unwrap_or(MonotonicTime::NEVER)
    }
}

/// Appends `record`, and applies it as replay will.
fn log_record(context: &mut Context, record: SnapshotRecord) {
    let record = LogRecord::Snapshot(record);
    context.outbox.append_record(&record);
    // Peers then detect a disk that lacks it, and a checkpoint becomes due.
    context.outbox.mark_transaction_end();
    let LogRecord::Snapshot(record) = record else { unreachable!("it was just created") };
    let position = context.outbox.get_end_position();
    context.snapshots.apply_record(record, &mut context.database.namespace, position);
}

fn send_message(
    context: &mut Context,
    shards: impl Into<ShardSet>,
    message: SnapshotMessage,
    policy: SendPolicy,
) {
    context.outbox.send_to_peers(shards, &PeerMessage::Snapshot(message), policy);
}

pub(crate) fn handle_snapshot_message(
    context: &mut Context,
    peer: ShardId,
    message: SnapshotMessage,
) {
    match message {
        SnapshotMessage::Marker { epoch, attempt } => {
            cut::handle_marker(context, peer, epoch, attempt)
        }
        SnapshotMessage::Release { attempt } => cut::handle_release(context, attempt),
        SnapshotMessage::Cancel { attempt } => cut::handle_cancellation(context, attempt),
        SnapshotMessage::Delegate { epoch, attempt, shards } => {
            delegate::start_delegation(context, epoch, attempt, shards)
        }
        SnapshotMessage::Report { attempt, state, shard_count } if context.id != CATALOG_SHARD => {
            delegate::handle_report(context, peer, attempt, state, shard_count)
        }
        SnapshotMessage::Report { attempt, state, shard_count } => {
            driver::handle_report(context, peer, attempt, state, shard_count)
        }
        SnapshotMessage::Catalog(catalog) => catalog::merge_catalog(context, peer, &catalog),
    }
}

/// Exchanges catalogs with a `peer` that has become reachable. Of the two shards, the later one to
/// notice that is heard.
pub(crate) fn greet_peer(context: &mut Context, peer: ShardId) {
    if peer != context.id && [peer, context.id].contains(&CATALOG_SHARD) {
        catalog::send_catalog(context, peer.into());
    }
}

pub(crate) fn advance_snapshots(context: &mut Context, listings: &mut Listings, has_backlog: bool) {
    cut::try_seal(context);
    driver::advance_driver(context);
    cleanup::advance_cleanup(context, listings, has_backlog);
}
