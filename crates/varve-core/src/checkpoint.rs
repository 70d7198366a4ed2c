//! Checkpoints. The store takes only durable log prefixes, atomically with their position, the
//! reply table and the unsettled transactions.
//!
//! A leader starts a checkpoint every 4 s while there are changes, or earlier after 500,000 updates (a
//! create has two) or 48 MiB of records. Replay therefore depends on the load before the crash, not on
//! the namespace's size.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use varve_namespace::{
    Generation, InodeCounts, StoreKey, StoreReader, Stripe, UsageRecord, WriteBatch,
};
use varve_proto::codec::{append_encoded, decode_next, decode_value, encode_value};
use varve_proto::{
    InodeId, LogPosition, MIN_ACTIVE_VERSION, MonotonicTime, ShardId, Timestamp,
    check_active_version,
};
use varve_txn::EngineRecord;

use crate::RootCopy;
use crate::context::Context;
use crate::database::Database;
use crate::incarnation::Incarnations;
use crate::quota::create_reservation_record;
use crate::session::{SessionChanges, Sessions};
use crate::store::Completion;
use crate::{LogRecord, Replacement, StartError, StoreRequest, StoreResult, migration};

/// `ShardState` has had its present form since this version, which format 4 also writes.
pub(crate) const FIRST_STATE_VERSION: u32 = 3;
/// A new store has no file with an unrecorded use.
const COMPLETE_RECORDING: LogRecord = LogRecord::RecordingStart(Timestamp(i64::MIN));

/// The part of a checkpoint other than the namespace and the sessions.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ShardState {
    /// First, so that every version can read it.
    pub active_version: u32,
    /// The checkpoint holds the effects of exactly the records before this position.
    pub position: LogPosition,
    pub counts: InodeCounts,
    pub(crate) last_session_id: u64,
    pub(crate) incarnations: Incarnations,
    /// Encoded `LogRecord`s that rebuild the unsettled transactions, so that none pins the log.
    #[serde(with = "serde_bytes")]
    pub records: Vec<u8>,
}

impl ShardState {
    pub(crate) fn create_empty() -> Self {
        Self {
            active_version: MIN_ACTIVE_VERSION,
            position: LogPosition::default(),
            counts: InodeCounts::default(),
            last_session_id: 0,
            incarnations: Incarnations::default(),
            records: Vec::new(),
        }
    }

    pub fn read_from_store(store: &dyn StoreReader) -> Result<Self, StartError> {
        let bytes = store
            .get_value(&StoreKey::ShardState.encode())?
            .ok_or(StartError::MissingCheckpoint)?;
        match check_active_version(decode_next(&mut bytes.as_slice())?)? {
            FIRST_STATE_VERSION.. => Ok(decode_value(&bytes)?),
            _ => migration::convert_state(&bytes),
        }
    }

    pub(crate) fn load_sessions(&self, store: &dyn StoreReader) -> Result<Sessions, StartError> {
        let mut sessions = Sessions::read_from_store(store, self.last_session_id)?;
        migration::add_format1_sessions(store, &mut sessions)?;
        Ok(sessions)
    }
}

/// Returns the contents of a newly formatted store. The log starts at position 0.
pub fn create_initial_writes(
    shard: ShardId,
    initial_shard_count: usize,
    time: Timestamp,
) -> WriteBatch {
    let mut batch = WriteBatch::default();
    let root = Stripe::create_root(initial_shard_count, time);
    let has_root = root.handle.shards.contains(shard);
    if has_root {
        batch.push_write(&StoreKey::Stripe(InodeId::ROOT), Some(&root));
    }
    let directory_count = u64::from(has_root && shard == InodeId::ROOT.get_owner_shard());
    let usage = UsageRecord::from_root(shard, has_root.then_some(&root));
    let state = ShardState {
        counts: InodeCounts { file_count: 0, directory_count },
        records: encode_value(&(LogRecord::Usage(usage), COMPLETE_RECORDING)),
        ..ShardState::create_empty()
    };
    batch.push_write(&StoreKey::ShardState, Some(&state));
    batch
}

/// Returns the contents of a store that takes the place of a lost one. Without `root` it has no root
/// replica, which would claim that the root is empty; fsck restores that.
pub fn create_replacement_writes(
    shard: ShardId,
    replacement: Replacement,
    root: Option<&RootCopy>,
) -> WriteBatch {
    let mut state = ShardState::create_empty();
    state.last_session_id = replacement.first_sequence;
    state
        .incarnations
        .begin_incarnation(replacement.incarnation, replacement.get_log_version().position);
    let next_sequence = EngineRecord::NextSequence(replacement.first_sequence);
    for record in [next_sequence, replacement.create_settled_record(shard)] {
        append_encoded(&LogRecord::Engine(record), &mut state.records);
    }
    let usage = UsageRecord::from_root(shard, root.map(|root| &root.stripe));
    append_encoded(&(LogRecord::Usage(usage), COMPLETE_RECORDING), &mut state.records);
    let mut batch = WriteBatch::default();
    if let Some(RootCopy { stripe, entries }) = root {
        for (name, node) in entries {
            batch.push_write(&StoreKey::Entry(InodeId::ROOT, name.clone()), Some(node));
        }
        batch.push_write(&StoreKey::Stripe(InodeId::ROOT), Some(stripe));
        state.counts.directory_count = u64::from(shard == InodeId::ROOT.get_owner_shard());
    }
    batch.push_write(&StoreKey::ShardState, Some(&state));
    batch
}

/// The changes since the previous checkpoint.
pub struct Checkpoint {
    generation: Arc<Generation>,
    sessions: SessionChanges,
    state: Box<ShardState>,
}

impl Checkpoint {
    /// Freezes the changes since the previous checkpoint, at the log's current end.
    pub(crate) fn capture_state(context: &mut Context, sessions: &mut Sessions) -> Self {
        let Database { namespace, engine, .. } = &mut context.database;
        let (generation, evicted) = namespace.freeze_generation(context.settings.cache);
        if !evicted.is_empty() {
            context.store_requests.push_back(StoreRequest::Release(Box::new(evicted)));
        }
        let mut records = Vec::new();
        for prepared in engine.iterate_prepared() {
            prepared.record.append_tagged(&mut records);
            // A commit cannot wait for a store read, so its keys must not be evicted.
            for action in prepared.record.iterate_updates(context.id) {
                namespace
                    .pin_modified_key(action)
                    .expect("a prepared transaction's keys are cached");
            }
        }
        engine.export_records(|record| append_encoded(&LogRecord::Engine(record), &mut records));
        if namespace.data_settings.get_version() > 0 {
            let record = LogRecord::DataSettings(namespace.data_settings.clone().into());
            append_encoded(&record, &mut records);
        }
        append_encoded(&LogRecord::Usage(namespace.usage.export_record()), &mut records);
        if let Some(time) = namespace.recording_start {
            append_encoded(&LogRecord::RecordingStart(time), &mut records);
        }
        if let Some(record) = context.clock_recorder.export_record(context.active_version) {
            append_encoded(&record, &mut records);
        }
        context.quotas.limits.export_record(&mut records);
        let (usage, version) = (&namespace.usage, context.active_version);
        if let Some(record) =
            create_reservation_record(usage, version, &usage.list_reserved_files())
        {
            append_encoded(&record, &mut records);
        }
        let files = namespace.file_writers.export_files();
        if !files.is_empty() {
            append_encoded(&LogRecord::FileWriters(files), &mut records);
        }
        let discards = context.discarded_ranges.export_records(namespace);
        for record in context.snapshots.export_records(namespace) {
            append_encoded(&record, &mut records);
        }
        let subscriptions = context.subscription_log.export_records();
        for record in context.leases.registry.export_records().chain(discards).chain(subscriptions)
        {
            append_encoded(&record, &mut records);
        }
        let state = Box::new(ShardState {
            active_version: context.active_version,
            position: context.outbox.get_end_position(),
            counts: namespace.get_counts(),
            last_session_id: sessions.get_last_id(),
            incarnations: context.membership.get_incarnations().clone(),
            records,
        });
        Self { generation, sessions: sessions.take_changes(), state }
    }

    /// Once the writes are durable, the log below this position can be reused.
    pub fn get_position(&self) -> LogPosition {
        self.state.position
    }

    /// Returns the writes, which the driver applies atomically and durably.
    pub fn encode_writes(&self) -> WriteBatch {
        let mut batch = WriteBatch::default();
        self.generation.encode_writes(&mut batch);
        for (id, slots) in &self.sessions {
            batch.push_write(&StoreKey::Session(*id), slots.as_ref());
        }
        batch.push_write(&StoreKey::ShardState, Some(&self.state));
        batch
    }

    pub fn complete(self) -> StoreResult {
        StoreResult(Completion::Checkpoint)
    }
}

/// Counts checkpoint intervals. Multiples of the golden ratio give the shards evenly spread phases,
/// so that their checkpoints do not coincide.
fn compute_period_index(context: &Context, time: MonotonicTime) -> u64 {
    let interval = context.settings.checkpoint_interval;
    let phase = (f64::from(context.id.0) * std::f64::consts::GOLDEN_RATIO).fract();
    ((time - MonotonicTime::default()).div_duration_f64(interval) + phase) as u64
}

/// Decides when to start a checkpoint, and hands it to the store.
pub(crate) struct Checkpointer {
    /// The log position, the time and two counters at the start of the latest checkpoint.
    position: LogPosition,
    start_time: MonotonicTime,
    store_read_count: u64,
    update_count: u64,
    /// A checkpoint that waits for the log to be durable through its position.
    waiting: Option<Checkpoint>,
    is_in_progress: bool,
    is_requested: bool,
}

impl Checkpointer {
    pub(crate) fn new(position: LogPosition, start_time: MonotonicTime) -> Self {
        Self {
            position,
            start_time,
            store_read_count: 0,
            update_count: 0,
            waiting: None,
            is_in_progress: false,
            is_requested: false,
        }
    }

    pub(crate) fn request_checkpoint(&mut self) {
        self.is_requested = true;
    }

    pub(crate) fn is_in_progress(&self) -> bool {
        self.is_in_progress
    }

    /// Returns whether the changes since the last checkpoint have reached `factor` times their limit.
    #[inline]
    pub(crate) fn has_backlog(&self, context: &Context, factor: u64) -> bool {
        let Context { settings, database, outbox, .. } = context;
        let log_bytes = outbox.get_end_position().0 - self.position.0;
        let update_count = database.get_update_count() - self.update_count;
        let cache_bytes = database.namespace.get_active_bytes();
        log_bytes >= settings.checkpoint_log_bytes.saturating_mul(factor)
            || update_count >= settings.checkpoint_update_count.saturating_mul(factor)
            || cache_bytes >= settings.checkpoint_cache_bytes.saturating_mul(factor as usize)
    }

    /// Returns whether the store lags so far that new work must wait for it.
    #[inline]
    pub(crate) fn is_behind(&self, context: &Context, factor: u64) -> bool {
        self.is_in_progress && self.has_backlog(context, factor)
    }

    pub(crate) fn is_due(&self, context: &Context) -> bool {
        let has_changes = context.outbox.get_last_transaction_end() > self.position
            || context.database.get_update_count() > self.update_count;
        let is_interval_over = has_changes
            && compute_period_index(context, context.now.monotonic)
                > compute_period_index(
                    context,
                    self.start_time + context.settings.checkpoint_interval / 2,
                );
        // Without new records or store reads, a checkpoint would free no memory.
        let has_grown = context.outbox.get_end_position() > self.position
            || context.counters.store_read_count > self.store_read_count;
        self.is_requested
            || is_interval_over
            || context.snapshots.needs_checkpoint()
            || (has_grown && self.has_backlog(context, 1))
    }

    pub(crate) fn start_checkpoint(&mut self, context: &mut Context, sessions: &mut Sessions) {
        assert!(!self.is_in_progress, "the checkpoint at {:?} is in progress", self.position);
        let checkpoint = Checkpoint::capture_state(context, sessions);
        *self = Self {
            position: checkpoint.get_position(),
            start_time: context.now.monotonic,
            store_read_count: context.counters.store_read_count,
            update_count: context.database.get_update_count(),
            waiting: Some(checkpoint),
            is_in_progress: true,
            is_requested: false,
        };
        context.outbox.request_flush();
    }

    pub(crate) fn submit_when_durable(&mut self, context: &mut Context) {
        let durable = context.outbox.get_durable_position();
        if let Some(checkpoint) =
            self.waiting.take_if(|checkpoint| checkpoint.get_position() <= durable)
        {
            context.store_requests.push_back(StoreRequest::Checkpoint(checkpoint));
        }
    }

    pub(crate) fn finish_checkpoint(&mut self, context: &mut Context) {
        assert!(self.is_in_progress && self.waiting.is_none(), "no checkpoint was submitted");
        context.counters.checkpoint_count += 1;
        context.database.namespace.mark_generation_written();
        context.snapshots.record_checkpoint(self.position);
        self.is_in_progress = false;
    }
}
