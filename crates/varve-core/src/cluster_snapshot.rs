//! Checkpoints on all shards that form a consistent snapshot, without pausing any operation.
//!
//! This is Chandy and Lamport's algorithm. A shard starts its checkpoint before it handles any
//! message that a peer sent after starting its own. A transaction that one checkpoint has applied
//! is therefore applied or prepared in the checkpoint of each participant.

use std::time::Duration;

use varve_namespace::{InodeCounts, Namespace, StoreReader, ValidationContext, WriteBatch};
use varve_proto::codec::decode_next;
use varve_proto::{MonotonicTime, ShardId, ShardSet, TransactionId};
use varve_txn::{EngineRecord, Outcome, SendPolicy};

use crate::checkpoint::Checkpointer;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::{LogRecord, PeerMessage, Settings, ShardState, StartError, TransactionRecord};

/// A snapshot delays other checkpoints, so it is cancelled after this time, or when the changes since
/// the last checkpoint reach this multiple of their limit.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(20);
const SNAPSHOT_BACKLOG_FACTOR: u64 = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ClusterSnapshotState {
    /// The snapshot was cancelled or ended, or it never began.
    Absent,
    /// An earlier checkpoint is in progress.
    Waiting,
    /// Once this holds on all shards, call [`crate::ShardStateMachine::take_cluster_snapshot`] on each.
    Ready,
    Writing,
    /// The store holds the snapshot's checkpoint, and does not change while this state lasts.
    Written,
}

#[derive(Default)]
pub(crate) struct ClusterSnapshots {
    /// The ID and deadline of the snapshot that suspends other checkpoints.
    active: Option<(u64, MonotonicTime)>,
    last_taken_id: Option<u64>,
}

impl ClusterSnapshots {
    pub(crate) fn is_active(&self) -> bool {
        self.active.is_some()
    }

    /// Returns false while another snapshot is active.
    pub(crate) fn begin_snapshot(
        &mut self,
        context: &Context,
        checkpointer: &Checkpointer,
        id: u64,
    ) -> bool {
        self.cancel_overdue(context, checkpointer);
        if self.is_active() {
            return false;
        }
        self.active = Some((id, context.now.monotonic + SNAPSHOT_TIMEOUT));
        true
    }

    pub(crate) fn get_state(&self, checkpointer: &Checkpointer, id: u64) -> ClusterSnapshotState {
        if self.active.is_none_or(|(active_id, _)| active_id != id) {
            return ClusterSnapshotState::Absent;
        }
        match (self.last_taken_id == Some(id), checkpointer.is_in_progress()) {
            (false, true) => ClusterSnapshotState::Waiting,
            (false, false) => ClusterSnapshotState::Ready,
            (true, true) => ClusterSnapshotState::Writing,
            (true, false) => ClusterSnapshotState::Written,
        }
    }

    /// Records that the checkpoint of snapshot `id` has started, and sends its marker to all peers.
    pub(crate) fn mark_taken(&mut self, context: &mut Context, id: u64) {
        self.last_taken_id = Some(id);
        let peers = context.membership.get_all_shards() - context.id.into();
        self.send_marker(peers, &mut context.outbox);
    }

    pub(crate) fn end_snapshot(&mut self, id: u64) {
        self.active.take_if(|(active_id, _)| *active_id == id);
    }

    /// On a new connection, the marker must precede every transaction message.
    pub(crate) fn send_marker(&self, peers: ShardSet, outbox: &mut Outbox) {
        if let Some(id) = self.last_taken_id {
            outbox.send_to_peers(peers, &PeerMessage::SnapshotMarker { id }, SendPolicy::Immediate);
        }
    }

    pub(crate) fn cancel_overdue(&mut self, context: &Context, checkpointer: &Checkpointer) {
        self.active.take_if(|(_, deadline)| {
            context.now.monotonic >= *deadline
                || checkpointer.has_backlog(context, SNAPSHOT_BACKLOG_FACTOR)
        });
    }
}

/// What a checkpoint says about its unsettled transactions.
pub struct CheckpointSummary {
    pub counts: InodeCounts,
    /// Transactions without an outcome. The store has none of their effects.
    pub prepared: Vec<TransactionRecord>,
    pub committed: Vec<TransactionId>,
    pub usage: varve_namespace::UsageRecord,
}

impl CheckpointSummary {
    pub fn read_from_store(store: &dyn StoreReader) -> Result<Self, StartError> {
        let state = ShardState::read_from_store(store)?;
        let mut summary = Self {
            counts: state.counts,
            prepared: Vec::new(),
            committed: Vec::new(),
            usage: Default::default(),
        };
        let mut records = state.records.as_slice();
        while !records.is_empty() {
            match decode_next(&mut records)? {
                LogRecord::Usage(record) => summary.usage = record,
                LogRecord::Transaction(record) => summary.prepared.push(record),
                LogRecord::Engine(EngineRecord::Decided {
                    id, outcome: Outcome::Commit, ..
                }) => {
                    summary.committed.push(id);
                }
                _ => {}
            }
        }
        Ok(summary)
    }

    /// Returns the writes that committing the prepared transactions `ids`, which are sorted, would
    /// make. A step whose precondition fails in a damaged store is left out.
    pub fn compute_writes(
        &self,
        shard: ShardId,
        ids: &[TransactionId],
        store: &dyn StoreReader,
    ) -> std::io::Result<WriteBatch> {
        let mut namespace = Namespace::new(shard, self.counts);
        for record in self.prepared.iter().filter(|it| ids.binary_search(&it.header.id).is_ok()) {
            let context =
                ValidationContext { caller: &record.caller, is_full: false, is_repair: false };
            let mut actions = Vec::new();
            for (_, step) in record.iterate_steps(shard) {
                loop {
                    match namespace.validate_step(step, context) {
                        Ok(failure) => {
                            break actions.extend(failure.is_none().then_some(&step.action));
                        }
                        Err(key) => namespace.load_key(&key, store)?,
                    }
                }
            }
            for action in record.iterate_updates(shard).filter(|it| actions.contains(it)) {
                record.apply_update(action, &mut namespace);
            }
        }
        let mut batch = WriteBatch::default();
        namespace.freeze_generation(Settings::default().cache).0.encode_writes(&mut batch);
        Ok(batch)
    }
}
