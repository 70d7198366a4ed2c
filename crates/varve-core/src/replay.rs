//! Restart: load the checkpoint, replay the log, and lock what is in doubt.

use varve_namespace::{Action, LoadedValue, StoreKey, StoreReader};
use varve_proto::codec::decode_next;
use varve_proto::{LogPosition, ServerId};
use varve_txn::coverage::record_mark;
use varve_txn::{LockSet, Outcome};

use crate::coordinator::RunningRequest;
use crate::decision::Prepared;
use crate::{Config, LogRecord, Now, Server, ServerState, StartError, TransactionRecord};

/// A server that is being restored.
pub struct Replay {
    server: Box<Server>,
}

impl Replay {
    pub fn load_checkpoint(config: Config, store: &dyn StoreReader) -> Result<Self, StartError> {
        let mut state = ServerState::read_from_store(store)?;
        let records = std::mem::take(&mut state.records);
        let mut replay = Self { server: Box::new(Server::new(config, state)) };
        let mut records = records.as_slice();
        while !records.is_empty() {
            replay.apply_record(decode_next(&mut records)?, store)?;
        }
        Ok(replay)
    }

    /// Visits the keys that `server` may read (`true`) or create (`false`) when it replays
    /// `records`, so that a driver can prefetch them. As a mere hint, it ignores malformed records.
    pub fn visit_keys(server: ServerId, mut records: &[u8], mut visit: impl FnMut(StoreKey, bool)) {
        while let Ok(record) = decode_next(&mut records) {
            let LogRecord::Transaction(record) = record else { continue };
            for action in record.iterate_updates(server) {
                match action {
                    Action::PutInode { id, .. } => visit(StoreKey::Inode(*id), false),
                    Action::CreateDirectory(directory) => {
                        visit(StoreKey::Stripe(directory.handle.inode), false)
                    }
                    _ => action.get_modified_key().into_iter().for_each(|key| visit(key, true)),
                }
            }
        }
    }

    /// Caches prefetched values of the store. A key that replay has changed keeps its value.
    pub fn insert_values(&mut self, values: Vec<LoadedValue>) {
        let namespace = &mut self.server.namespace;
        for value in values {
            namespace.insert_loaded(value, namespace.get_generation_number());
        }
    }

    /// Returns the position of the next record to replay.
    pub fn get_position(&self) -> LogPosition {
        self.server.outbox.get_end_position()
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
            self.server.outbox.skip_replayed(byte_count - records.len());
        }
        Ok(())
    }

    fn apply_record(
        &mut self,
        record: LogRecord,
        store: &dyn StoreReader,
    ) -> Result<(), StartError> {
        match record {
            LogRecord::Transaction(record) if record.is_local() => {
                self.server.engine.consume_id(record.header.id);
                self.apply_transaction(&record, store)?;
            }
            LogRecord::Transaction(record) => {
                let prepared = Prepared {
                    record,
                    locks: LockSet::default(),
                    since: Default::default(),
                    task: None,
                };
                self.server.engine.restore_prepared(prepared.record.header, Box::new(prepared));
            }
            record => {
                self.server.apply_record(&record);
                if let Some(decision) = self.server.engine.pop_decision()
                    && decision.outcome == Outcome::Commit
                {
                    self.apply_transaction(&decision.payload.record, store)?;
                }
            }
        }
        Ok(())
    }

    fn apply_transaction(
        &mut self,
        record: &TransactionRecord,
        store: &dyn StoreReader,
    ) -> Result<(), StartError> {
        self.load_modified_keys(record, store)?;
        self.server.apply_transaction(record);
        Ok(())
    }

    fn load_modified_keys(
        &mut self,
        record: &TransactionRecord,
        store: &dyn StoreReader,
    ) -> Result<(), StartError> {
        let namespace = &mut self.server.namespace;
        for action in record.iterate_updates(self.server.id) {
            if let Err(key) = namespace.pin_modified_key(action) {
                let value = LoadedValue::decode(&key, store.get_value(&key.encode())?.as_deref())?;
                namespace.insert_loaded(value, namespace.get_generation_number());
            }
        }
        Ok(())
    }

    /// Begins the incarnation `incarnation`, a random number. The server waits for no peer to
    /// settle anything: the keys of in-doubt transactions are locked, and all others are served.
    pub fn start_server(
        mut self,
        now: Now,
        incarnation: u64,
        store: &dyn StoreReader,
    ) -> Result<Server, StartError> {
        let in_doubt: Vec<_> =
            self.server.engine.iterate_prepared().map(|prepared| prepared.record.clone()).collect();
        for record in &in_doubt {
            record_mark("in_doubt_after_restart");
            self.load_modified_keys(record, store)?;
            let server = &mut *self.server;
            let prepared =
                server.engine.get_prepared(record.header.id).expect("the transaction is prepared");
            prepared.locks = record.collect_locks(server.id);
            prepared.since = now.monotonic;
            server.locks.acquire_locks(&prepared.locks, prepared.get_holder());
            if let Some(request) =
                record.request.as_ref().filter(|_| record.header.id.coordinator == server.id)
            {
                server.running_requests.insert(
                    request.id,
                    RunningRequest {
                        requests_lease: false,
                        is_expired: false,
                        digest: request.digest,
                        copies: Default::default(),
                        timer: None,
                    },
                );
            }
        }
        let mut server = *self.server;
        server.counters.in_doubt_at_start_count = in_doubt.len() as u64;
        server.set_time(now);
        server.start_time = now.monotonic;
        server.namespace.holds =
            varve_namespace::OpenFileLeases::new(server.settings.hold_term, now.monotonic);
        server.checkpointer.start_time = now.monotonic;
        server.random = fastrand::Rng::with_seed(!incarnation);
        server.tasks.last_id = incarnation >> 16;
        server.engine.start_incarnation(incarnation);
        if server.incarnations.has_history() {
            server.leases.wait_for_earlier_leases(now.monotonic);
        }
        server.log_record(LogRecord::Started { incarnation });
        server.incarnations.last_transaction_end = server.outbox.get_end_position();
        server.outbox.request_flush();
        server.begin_start_check();
        Ok(server)
    }
}

impl Server {
    /// Applies and appends a record other than a transaction.
    pub(crate) fn log_record(&mut self, record: LogRecord) {
        self.apply_record(&record);
        self.outbox.append_record(&record);
    }

    /// Applies a record other than a transaction, which starts at the log's current end.
    fn apply_record(&mut self, record: &LogRecord) {
        match *record {
            LogRecord::Transaction(_) => unreachable!("a transaction is applied at its outcome"),
            LogRecord::Engine(ref record) => self.engine.apply_record(record),
            LogRecord::Started { incarnation } => {
                self.incarnations.begin_incarnation(incarnation, self.outbox.get_end_position())
            }
            LogRecord::PeerSeen { peer, mark } => self.incarnations.set_peer_mark(peer, mark),
            LogRecord::SessionOpened(session) => {
                self.sessions.insert_session(session, self.now.monotonic)
            }
            LogRecord::SessionExpired(session) => self.sessions.remove_session(session),
            LogRecord::Acknowledged(id) => self.sessions.store_reply(id, None),
        }
    }
}
