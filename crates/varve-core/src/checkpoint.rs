//! Checkpoints. The store takes only durable log prefixes, atomically with their position, the
//! reply table and the unsettled transactions.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use varve_namespace::{Generation, InodeCounts, StoreKey, StoreReader, Stripe, WriteBatch};
use varve_proto::codec::{append_encoded, decode_next, decode_value};
use varve_proto::{DISK_VERSION, InodeId, LogPosition, MonotonicTime, ServerId, Timestamp};
use varve_txn::EngineRecord;

use crate::RootCopy;
use crate::incarnation::Incarnations;
use crate::session::Sessions;
use crate::store::Completion;
use crate::{LogRecord, Replacement, Server, StartError, StoreRequest, StoreResult};

/// The part of a checkpoint that is not namespace.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ServerState {
    /// First, so that every later version can read it.
    disk_version: u32,
    /// The checkpoint holds the effects of exactly the records before this position.
    pub position: LogPosition,
    pub counts: InodeCounts,
    pub(crate) sessions: Sessions,
    pub(crate) incarnations: Incarnations,
    /// Encoded `LogRecord`s that rebuild the unsettled transactions, so that none pins the log.
    #[serde(with = "serde_bytes")]
    pub records: Vec<u8>,
}

impl ServerState {
    pub(crate) fn create_empty() -> Self {
        Self {
            disk_version: DISK_VERSION,
            position: LogPosition::default(),
            counts: InodeCounts::default(),
            sessions: Sessions::default(),
            incarnations: Incarnations::default(),
            records: Vec::new(),
        }
    }

    pub fn read_from_store(store: &dyn StoreReader) -> Result<Self, StartError> {
        let bytes = store
            .get_value(&StoreKey::ServerState.encode())?
            .ok_or(StartError::MissingCheckpoint)?;
        match decode_next(&mut bytes.as_slice())? {
            DISK_VERSION => Ok(decode_value(&bytes)?),
            version => Err(StartError::UnknownVersion(version)),
        }
    }
}

/// Returns the contents of a newly formatted store. The log starts at position 0.
pub fn create_initial_writes(
    server: ServerId,
    initial_server_count: usize,
    time: Timestamp,
) -> WriteBatch {
    let mut batch = WriteBatch::default();
    let root = Stripe::create_root(initial_server_count, time);
    if root.handle.servers.contains(server) {
        batch.push_write(&StoreKey::Stripe(InodeId::ROOT), Some(&root));
    }
    let directory_count = u64::from(server == InodeId::ROOT.get_home());
    let state = ServerState {
        counts: InodeCounts { file_count: 0, directory_count },
        ..ServerState::create_empty()
    };
    batch.push_write(&StoreKey::ServerState, Some(&state));
    batch
}

/// Returns the contents of a store that takes the place of a lost one. Without `root` it has no root
/// replica, which would claim that the root is empty; fsck restores that.
pub fn create_replacement_writes(
    server: ServerId,
    replacement: Replacement,
    root: Option<&RootCopy>,
) -> WriteBatch {
    let mut state = ServerState::create_empty();
    state.sessions = Sessions::start_after(replacement.first_sequence);
    state.incarnations.begin_incarnation(replacement.incarnation, replacement.get_mark().position);
    let next_sequence = LogRecord::Engine(EngineRecord::NextSequence(replacement.first_sequence));
    for record in [next_sequence, replacement.create_settled_record(server)] {
        append_encoded(&record, &mut state.records);
    }
    let mut batch = WriteBatch::default();
    if let Some(RootCopy { stripe, entries }) = root {
        for (name, node) in entries {
            batch.push_write(&StoreKey::Entry(InodeId::ROOT, name.clone()), Some(node));
        }
        batch.push_write(&StoreKey::Stripe(InodeId::ROOT), Some(stripe));
        state.counts.directory_count = u64::from(server == InodeId::ROOT.get_home());
    }
    batch.push_write(&StoreKey::ServerState, Some(&state));
    batch
}

/// The changes since the previous checkpoint.
pub struct Checkpoint {
    generation: Arc<Generation>,
    state: Box<ServerState>,
}

impl Checkpoint {
    /// Once the writes are durable, the log below this position can be reused.
    pub fn get_position(&self) -> LogPosition {
        self.state.position
    }

    /// Returns the writes, which the driver applies atomically and durably.
    pub fn encode_writes(&self) -> WriteBatch {
        let mut batch = WriteBatch::default();
        self.generation.encode_writes(&mut batch);
        batch.push_write(&StoreKey::ServerState, Some(&self.state));
        batch
    }

    pub fn complete(self) -> StoreResult {
        StoreResult(Completion::Checkpoint)
    }
}

pub(crate) struct Checkpointer {
    /// Position and start time of the latest checkpoint, complete or not.
    position: LogPosition,
    pub(crate) start_time: MonotonicTime,
    /// The server's count at that time. Without new reads or records, no checkpoint frees memory.
    store_read_count: u64,
    /// Updates applied since then.
    pub(crate) update_count: u64,
    /// A checkpoint that waits for the log to be durable through its position.
    waiting: Option<Checkpoint>,
    is_in_progress: bool,
    is_requested: bool,
}

impl Checkpointer {
    pub(crate) fn new(position: LogPosition) -> Self {
        Self {
            position,
            start_time: MonotonicTime::default(),
            store_read_count: 0,
            update_count: 0,
            waiting: None,
            is_in_progress: false,
            is_requested: false,
        }
    }
}

impl Server {
    /// Causes a checkpoint that holds everything applied so far, after any that is in progress.
    pub fn request_checkpoint(&mut self) {
        self.checkpointer.is_requested = true;
        self.advance_checkpoint();
    }

    /// Returns whether the changes since the last checkpoint have reached `factor` times their limit.
    #[inline]
    pub(crate) fn is_checkpoint_due(&self, factor: u64) -> bool {
        self.outbox.get_end_position().0 - self.checkpointer.position.0
            >= self.settings.checkpoint_log_bytes.saturating_mul(factor)
            || self.checkpointer.update_count
                >= self.settings.checkpoint_update_count.saturating_mul(factor)
            || self.namespace.get_active_bytes()
                >= self.settings.checkpoint_cache_bytes.saturating_mul(factor as usize)
    }

    /// Returns whether the store lags so far that new work must wait for it.
    #[inline]
    pub(crate) fn is_checkpoint_behind(&self, factor: u64) -> bool {
        self.checkpointer.is_in_progress && self.is_checkpoint_due(factor)
    }

    pub(crate) fn is_checkpoint_in_progress(&self) -> bool {
        self.checkpointer.is_in_progress
    }

    pub(crate) fn advance_checkpoint(&mut self) {
        if !self.checkpointer.is_in_progress && !self.is_snapshot_blocking_checkpoints() {
            let checkpointer = &self.checkpointer;
            let has_changes = self.incarnations.last_transaction_end > checkpointer.position;
            let is_old = has_changes
                && self.now.monotonic - checkpointer.start_time
                    >= self.settings.checkpoint_interval;
            let has_grown = self.outbox.get_end_position() > checkpointer.position
                || self.counters.store_read_count > self.checkpointer.store_read_count;
            if checkpointer.is_requested || is_old || (has_grown && self.is_checkpoint_due(1)) {
                self.start_checkpoint();
            }
        }
        let durable = self.outbox.get_durable_position();
        if let Some(checkpoint) =
            self.checkpointer.waiting.take_if(|checkpoint| checkpoint.get_position() <= durable)
        {
            self.store_requests.push_back(StoreRequest::Checkpoint(checkpoint));
        }
    }

    pub(crate) fn start_checkpoint(&mut self) {
        let (generation, evicted) = self.namespace.freeze_generation(self.settings.cache);
        if !evicted.is_empty() {
            self.store_requests.push_back(StoreRequest::Release(Box::new(evicted)));
        }
        let mut records = Vec::new();
        for prepared in self.engine.iterate_prepared() {
            prepared.record.append_tagged(&mut records);
            // Apply cannot wait for the store. The generation just frozen has these keys.
            for action in prepared.record.iterate_updates(self.id) {
                self.namespace
                    .pin_modified_key(action)
                    .expect("a prepared transaction's keys are cached");
            }
        }
        self.engine
            .export_records(|record| append_encoded(&LogRecord::Engine(record), &mut records));
        let position = self.outbox.get_end_position();
        let state = Box::new(ServerState {
            disk_version: DISK_VERSION,
            position,
            counts: self.namespace.get_counts(),
            sessions: self.sessions.clone(),
            incarnations: self.incarnations.clone(),
            records,
        });
        self.checkpointer = Checkpointer {
            position,
            start_time: self.now.monotonic,
            store_read_count: self.counters.store_read_count,
            update_count: 0,
            waiting: Some(Checkpoint { generation, state }),
            is_in_progress: true,
            is_requested: false,
        };
        self.outbox.request_flush();
    }

    pub(crate) fn finish_checkpoint(&mut self) {
        self.counters.checkpoint_count += 1;
        self.namespace.mark_generation_written();
        self.checkpointer.is_in_progress = false;
        self.advance_checkpoint();
    }
}
