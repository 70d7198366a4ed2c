//! Checkpoints on all servers that form a consistent cut, without pausing any operation.
//!
//! This is Chandy and Lamport's algorithm. A server starts its checkpoint before it handles any
//! message that a peer sent after starting its own. A transaction that one checkpoint has applied
//! is therefore applied or prepared in the checkpoint of each participant.

use std::time::Duration;

use varve_namespace::{
    InodeCounts, LoadedValue, Namespace, StoreReader, ValidationContext, WriteBatch,
};
use varve_proto::codec::decode_next;
use varve_proto::{MonotonicTime, ServerId, ServerSet, TransactionId};
use varve_txn::{EngineRecord, Outcome, Release};

use crate::{LogRecord, PeerMessage, Server, ServerState, Settings, StartError, TransactionRecord};

/// A cut delays other checkpoints, so it is abandoned after this time, or when the changes since
/// the last checkpoint reach this multiple of their limit.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(20);
const SNAPSHOT_BACKLOG_FACTOR: u64 = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ClusterSnapshotState {
    /// The cut was abandoned or ended, or it never began.
    Absent,
    /// An earlier checkpoint is in progress.
    Waiting,
    /// Once this holds on all servers, call [`Server::take_cluster_snapshot`] on each.
    Ready,
    Writing,
    /// The store holds the cut's checkpoint, and does not change while this state lasts.
    Written,
}

#[derive(Default)]
pub(crate) struct ClusterSnapshots {
    /// The ID and deadline of the cut that holds back checkpoints.
    active: Option<(u64, MonotonicTime)>,
    last_taken_id: Option<u64>,
}

impl Server {
    /// Begins the cut `id`, a random number. Returns false while another cut is active.
    pub fn begin_cluster_snapshot(&mut self, id: u64) -> bool {
        let is_free = !self.is_snapshot_blocking_checkpoints();
        if is_free {
            self.cluster_snapshots.active = Some((id, self.now.monotonic + SNAPSHOT_TIMEOUT));
        }
        is_free
    }

    pub fn get_cluster_snapshot_state(&self, id: u64) -> ClusterSnapshotState {
        if self.cluster_snapshots.active.is_none_or(|(active_id, _)| active_id != id) {
            return ClusterSnapshotState::Absent;
        }
        match (self.cluster_snapshots.last_taken_id == Some(id), self.is_checkpoint_in_progress()) {
            (false, true) => ClusterSnapshotState::Waiting,
            (false, false) => ClusterSnapshotState::Ready,
            (true, true) => ClusterSnapshotState::Writing,
            (true, false) => ClusterSnapshotState::Written,
        }
    }

    /// Starts the checkpoint of the cut `id`, if it is ready. A peer's marker has the same effect.
    pub fn take_cluster_snapshot(&mut self, id: u64) {
        if self.get_cluster_snapshot_state(id) == ClusterSnapshotState::Ready {
            self.cluster_snapshots.last_taken_id = Some(id);
            self.start_checkpoint();
            self.send_snapshot_marker(self.membership.all_servers - self.id.into());
            self.advance_checkpoint();
        }
    }

    pub fn end_cluster_snapshot(&mut self, id: u64) {
        self.cluster_snapshots.active.take_if(|(active_id, _)| *active_id == id);
        self.advance_checkpoint();
    }

    /// A new connection also needs the marker, before any other work.
    pub(crate) fn send_snapshot_marker(&mut self, peers: ServerSet) {
        if let Some(id) = self.cluster_snapshots.last_taken_id {
            self.outbox.send_to_peers(peers, &PeerMessage::SnapshotMarker { id }, Release::Now);
        }
    }

    pub(crate) fn is_snapshot_blocking_checkpoints(&mut self) -> bool {
        let Some((_, deadline)) = self.cluster_snapshots.active else { return false };
        if self.now.monotonic >= deadline || self.is_checkpoint_due(SNAPSHOT_BACKLOG_FACTOR) {
            self.cluster_snapshots.active = None;
        }
        self.cluster_snapshots.active.is_some()
    }
}

/// What a checkpoint says about its unsettled transactions.
pub struct CheckpointSummary {
    pub counts: InodeCounts,
    /// Transactions without an outcome. The store has none of their effects.
    pub prepared: Vec<TransactionRecord>,
    pub committed: Vec<TransactionId>,
}

impl CheckpointSummary {
    pub fn read_from_store(store: &dyn StoreReader) -> Result<Self, StartError> {
        let state = ServerState::read_from_store(store)?;
        let mut summary =
            Self { counts: state.counts, prepared: Vec::new(), committed: Vec::new() };
        let mut records = state.records.as_slice();
        while !records.is_empty() {
            match decode_next(&mut records)? {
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
        server: ServerId,
        ids: &[TransactionId],
        store: &dyn StoreReader,
    ) -> std::io::Result<WriteBatch> {
        let mut namespace = Namespace::new(server, self.counts);
        for record in self.prepared.iter().filter(|it| ids.binary_search(&it.header.id).is_ok()) {
            let context = ValidationContext { caller: &record.caller, is_full: false };
            let mut actions = Vec::new();
            for (_, step) in record.iterate_steps(server) {
                loop {
                    match namespace.validate_step(step, context) {
                        Ok(failure) => {
                            break actions.extend(failure.is_none().then_some(&step.action));
                        }
                        Err(key) => {
                            let value = store.get_value(&key.encode())?;
                            namespace
                                .insert_loaded(LoadedValue::decode(&key, value.as_deref())?, 0);
                        }
                    }
                }
            }
            for action in record.iterate_updates(server).filter(|it| actions.contains(it)) {
                namespace.apply_action(action, record.header.id, record.time);
            }
        }
        let mut batch = WriteBatch::default();
        namespace.freeze_generation(Settings::default().cache).0.encode_writes(&mut batch);
        Ok(batch)
    }
}
