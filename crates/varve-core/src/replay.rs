//! Restart: load the checkpoint, replay the log, and lock what is in doubt.

use std::ops::Range;

use varve_namespace::{Action, LoadedValue, StoreKey, StoreReader};
use varve_proto::codec::decode_next;
use varve_proto::limits::MAX_SHARD_COUNT;
use varve_proto::{LogPosition, MIN_ACTIVE_VERSION, ShardId, TransactionId, check_active_version};
use varve_txn::coverage::record_mark;
use varve_txn::{EngineRecord, LockSet, Outcome};

use crate::checkpoint::Checkpointer;
use crate::context::Context;
use crate::coordinator::Coordinator;
use crate::database::{Database, Prepared};
use crate::latency::Latencies;
use crate::lease::Leases;
use crate::membership::Membership;
use crate::outbox::Outbox;
use crate::session::Sessions;
use crate::{
    Checkpoint, Config, LogRecord, Now, ShardState, ShardStateMachine, StartError,
    TransactionRecord,
};

/// A shard that is being restored.
pub struct Replay {
    pub(crate) context: Box<Context>,
    pub(crate) sessions: Sessions,
    checkpoint_position: LogPosition,
}

impl Replay {
    pub fn load_checkpoint(config: Config, store: &dyn StoreReader) -> Result<Self, StartError> {
        let state = ShardState::read_from_store(store)?;
        let sessions = state.load_sessions(store)?;
        let ShardState { active_version, position, counts, incarnations, records, .. } = state;
        let context = Box::new(Context {
            id: config.shard,
            active_version,
            now: Now::default(),
            clock_recorder: Default::default(),
            database: Database::new(config.shard, counts, config.settings.engine.clone()),
            discarded_ranges: Default::default(),
            membership: Membership::new(&config, incarnations),
            leases: Leases::new(config.settings.grant_count, config.settings.lease_term),
            subscription_log: Default::default(),
            snapshots: Default::default(),
            awaited_clients: Default::default(),
            quotas: Default::default(),
            purges: Default::default(),
            tasks: Default::default(),
            outbox: Outbox::new(config.shard, position, &config.settings),
            store_requests: Default::default(),
            counters: Default::default(),
            latencies: Latencies::new(),
            settings: config.settings,
        });
        let mut replay = Self { context, sessions, checkpoint_position: position };
        let Context { database, settings, .. } = &mut *replay.context;
        database.namespace.time_folds.change_count = settings.time_fold_change_count;
        database.namespace.load_file_locks(store)?;
        let mut records = records.as_slice();
        while !records.is_empty() {
            replay.apply_record(decode_next(&mut records)?, store)?;
        }
        replay.context.snapshots.finish_import(position);
        Ok(replay)
    }

    /// Reports that the store hid `keys` from [`Self::load_checkpoint`], which must be the previous
    /// call. The sessions and file locks among them never return.
    pub fn discard_keys(&mut self, keys: Range<Vec<u8>>) {
        self.context.discarded_ranges.add_gap(keys, &self.sessions);
    }

    /// Visits the keys that `shard` may read (`true`) or create (`false`) when it replays
    /// `records`, so that a driver can prefetch them. As a mere hint, it ignores malformed records.
    pub fn visit_keys(shard: ShardId, mut records: &[u8], mut visit: impl FnMut(StoreKey, bool)) {
        while let Ok(record) = decode_next(&mut records) {
            let LogRecord::Transaction(record) = record else { continue };
            for action in record.iterate_updates(shard) {
                match action {
                    Action::PutInode { id, is_new: true, .. } => visit(StoreKey::Inode(*id), false),
                    Action::CreateDirectory(directory) => {
                        visit(StoreKey::Stripe(directory.handle.inode), false)
                    }
                    Action::SetEntry { directory, name, old, new, .. } => {
                        visit(StoreKey::Stripe(directory.inode), true);
                        if old != new {
                            visit(StoreKey::Entry(directory.inode, name.clone()), old.is_some());
                        }
                    }
                    _ => action.get_modified_key().into_iter().for_each(|key| visit(key, true)),
                }
            }
        }
    }

    /// Caches prefetched values of the store. A key that replay has changed keeps its value.
    pub fn insert_values(&mut self, values: Vec<LoadedValue>) {
        let namespace = &mut self.context.database.namespace;
        for value in values {
            namespace.insert_loaded(value, namespace.get_generation_number());
        }
    }

    /// Returns the position of the next record to replay.
    pub fn get_position(&self) -> LogPosition {
        self.context.outbox.get_end_position()
    }

    /// Replays whole records, which must be durable and start at `get_position`.
    pub fn apply_records(
        &mut self,
        mut records: &[u8],
        store: &dyn StoreReader,
    ) -> Result<(), StartError> {
        while !records.is_empty() {
            let byte_count = records.len();
            self.apply_record(decode_next(&mut records)?, store)?;
            self.context.outbox.skip_replayed(byte_count - records.len());
        }
        Ok(())
    }

    fn create_record_error(&self, id: TransactionId, cause: impl Into<String>) -> StartError {
        StartError::InapplicableRecord { position: self.get_position(), id, cause: cause.into() }
    }

    /// Checks what the engine asserts of a live shard's records.
    fn check_record(&mut self, record: &LogRecord) -> Result<(), StartError> {
        let (id, is_first_record) = match *record {
            LogRecord::Transaction(ref record) => (record.header.id, true),
            LogRecord::Engine(EngineRecord::Decided { id, .. }) => (id, true),
            LogRecord::Engine(
                EngineRecord::Outcome { id, .. }
                | EngineRecord::Promised { id, .. }
                | EngineRecord::Accepted { id, .. }
                | EngineRecord::Tentative { id }
                | EngineRecord::Proven { id }
                | EngineRecord::Abstained { id, .. },
            ) => (id, false),
            LogRecord::Engine(EngineRecord::Settled { coordinator, ref announcement }) => {
                let id = TransactionId { coordinator, sequence: announcement.start };
                if announcement.start > announcement.end {
                    return Err(self.create_record_error(id, "starts a range that ends before it"));
                }
                (id, false)
            }
            LogRecord::KeysDiscarded(ref record) if !record.is_valid() => {
                let id = TransactionId { coordinator: self.context.id, sequence: 0 };
                return Err(self.create_record_error(id, "discards keys with invalid file locks"));
            }
            _ => return Ok(()),
        };
        if id.coordinator.to_index() >= MAX_SHARD_COUNT {
            return Err(self.create_record_error(id, "has an invalid coordinator"));
        }
        if is_first_record && self.context.database.engine.is_prepared_or_decided(id) {
            return Err(self.create_record_error(id, "is already prepared or decided"));
        }
        Ok(())
    }

    pub(crate) fn apply_record(
        &mut self,
        record: LogRecord,
        store: &dyn StoreReader,
    ) -> Result<(), StartError> {
        self.check_record(&record)?;
        let Context { database, discarded_ranges, membership, outbox, snapshots, .. } =
            &mut *self.context;
        match record {
            LogRecord::Transaction(record) if record.is_local() => {
                database.engine.consume_id(record.header.id);
                self.apply_transaction(&record, store)?;
            }
            LogRecord::Transaction(record) => {
                let prepared = Prepared {
                    record,
                    locks: LockSet::default(),
                    since: Default::default(),
                    task: None,
                };
                database.engine.restore_prepared(prepared.record.header, Box::new(prepared));
            }
            LogRecord::Engine(record) => {
                database.engine.apply_record(&record);
                if let Some(id) = database.engine.get_conflicting_outcome() {
                    return Err(self.create_record_error(id, "has two outcomes"));
                }
                if let Some(decision) = database.engine.pop_decision()
                    && decision.outcome == Outcome::Commit
                {
                    database.keep_late_record(&decision.payload.record);
                    self.apply_transaction(&decision.payload.record, store)?;
                }
            }
            LogRecord::Started { incarnation } => {
                let position = outbox.get_end_position();
                membership.get_incarnations_mut().begin_incarnation(incarnation, position);
            }
            LogRecord::PeerSeen { peer, mark } => {
                membership.get_incarnations_mut().set_peer_version(peer, mark)
            }
            LogRecord::SessionOpened(session) => {
                self.sessions.insert_session(session, Default::default())
            }
            LogRecord::ActiveVersion(version) => {
                self.context.active_version =
                    check_active_version(version)?.max(self.context.active_version)
            }
            LogRecord::Snapshot(record) => {
                let position = LogPosition(outbox.get_end_position().0 + 1);
                snapshots.apply_record(record, &mut database.namespace, position)
            }
            LogRecord::SessionExpired(session) => self.sessions.remove_session(session),
            LogRecord::LeaseHolder { client, is_registered } => {
                self.context.leases.registry.apply_record(client, is_registered)
            }
            LogRecord::Subscriptions { client, inodes, is_added } => {
                self.context.subscription_log.apply_record(client, &inodes, is_added)
            }
            LogRecord::FileClaim { client, inode, claim, is_added } => {
                self.context.subscription_log.apply_claim((inode, client), claim, is_added)
            }
            LogRecord::RecordingStart(time) => database.namespace.recording_start = Some(time),
            LogRecord::ClockHistory(history) => self.context.clock_recorder.history = history,
            LogRecord::Usage(record) => database.namespace.usage.load_record(record),
            LogRecord::QuotaLimits(limits) => _ = self.context.quotas.limits.merge_entries(limits),
            LogRecord::QuotaReservations(record) => {
                database.namespace.usage.load_reservations(record)
            }
            LogRecord::Acknowledged(id) => self.sessions.store_reply(id, None),
            LogRecord::FileWriters(files) => {
                let writers = &mut database.namespace.file_writers;
                files.into_iter().for_each(|(id, epoch)| writers.insert_file(id, epoch))
            }
            LogRecord::DataSettings(settings) => database.namespace.data_settings = *settings,
            LogRecord::LostLocks { may_be_held } => {
                discarded_ranges.has_logged_lost_locks = may_be_held
            }
            LogRecord::KeysDiscarded(record) => {
                discarded_ranges.apply_record(*record, &mut self.sessions, &mut database.namespace)
            }
        }
        Ok(())
    }

    fn apply_transaction(
        &mut self,
        record: &TransactionRecord,
        store: &dyn StoreReader,
    ) -> Result<(), StartError> {
        let id = record.header.id;
        for action in record.iterate_updates(self.context.id) {
            let database = &mut self.context.database;
            database.namespace.load_modified_key(action, store)?;
            if let Err(error) = database.namespace.check_applicable(action) {
                return Err(self.create_record_error(id, format!("cannot be applied: {error}")));
            }
            database.apply_update(record, action);
        }
        if record.header.id.coordinator == self.context.id
            && let Some((request, reply)) = record.get_reply()
        {
            self.sessions.store_reply(request.id, Some((request.digest, reply)));
            crate::quota::restore_initial_allowance(&mut self.context, &request.result);
        }
        Ok(())
    }

    /// Returns a checkpoint of everything replayed so far. Nothing is logged.
    pub fn into_checkpoint(mut self, store: &dyn StoreReader) -> Result<Checkpoint, StartError> {
        self.load_in_doubt(store)?;
        Ok(Checkpoint::capture_state(&mut self.context, &mut self.sessions))
    }

    /// Caches the keys that the transactions without an outcome modify, and returns their records.
    fn load_in_doubt(
        &mut self,
        store: &dyn StoreReader,
    ) -> Result<Vec<TransactionRecord>, StartError> {
        let prepared = self.context.database.engine.iterate_prepared();
        let records: Vec<_> = prepared.map(|prepared| prepared.record.clone()).collect();
        for record in &records {
            for action in record.iterate_updates(self.context.id) {
                self.context.database.namespace.load_modified_key(action, store)?;
            }
        }
        Ok(records)
    }

    /// Begins the incarnation `incarnation`, a random number. The shard waits for no peer to
    /// settle anything: the keys of in-doubt transactions are locked, and all others are served.
    pub fn start_shard(
        mut self,
        now: Now,
        incarnation: u64,
        store: &dyn StoreReader,
    ) -> Result<ShardStateMachine, StartError> {
        let in_doubt = self.load_in_doubt(store)?;
        let mut context = *self.context;
        let mut coordinator =
            Coordinator::new(self.sessions, context.settings.admission.clone(), !incarnation);
        let Database { engine, locks, .. } = &mut context.database;
        for record in &in_doubt {
            record_mark("in_doubt_after_restart");
            let prepared =
                engine.get_prepared(record.header.id).expect("the transaction is prepared");
            prepared.locks = record.collect_locks(context.id);
            prepared.since = now.monotonic;
            locks.acquire_locks(&prepared.locks, prepared.get_holder());
            if record.header.id.coordinator == context.id
                && let Some(request) = &record.request
            {
                coordinator.restore_running_request(request);
            }
        }
        context.counters.in_doubt_at_start_count = in_doubt.len() as u64;
        context.set_time(now);
        // They are durable before the shard serves, like the `Started` record that follows.
        for record in context.discarded_ranges.export_records(&context.database.namespace) {
            context.outbox.append_record(&record);
        }
        if context.active_version < MIN_ACTIVE_VERSION {
            context.active_version = MIN_ACTIVE_VERSION;
            context.outbox.append_record(&LogRecord::ActiveVersion(MIN_ACTIVE_VERSION));
        }
        let namespace = &mut context.database.namespace;
        if namespace.recording_start.is_none() {
            namespace.recording_start = Some(now.wall);
            context.outbox.append_record(&LogRecord::RecordingStart(now.wall));
        }
        context.purges.had_files_at_start = namespace.get_counts().file_count > 0;
        let checkpointer = Checkpointer::new(self.checkpoint_position, now.monotonic);
        Ok(ShardStateMachine::start_incarnation(context, coordinator, checkpointer, incarnation))
    }
}
