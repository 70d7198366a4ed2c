//! Checks of all servers' logs against each other, as their records become durable.

use std::collections::BTreeMap;

use varve_check::history::Recorder;
use varve_core::{LogRecord, TransactionRecord};
use varve_proto::{RequestId, ServerId, ServerSet, TransactionId};
use varve_txn::{EngineRecord, Header, Outcome};

use crate::description::decode_all;
use crate::narrowing::Success;

/// What the durable logs hold of one multi-server transaction.
#[derive(Debug)]
pub struct LoggedTransaction {
    pub record: TransactionRecord,
    /// The servers that have logged the record.
    pub prepared: ServerSet,
    /// The servers that have logged the outcome.
    pub decided: ServerSet,
    pub outcome: Option<Outcome>,
    /// The coordinator's count of starts when it logged the record.
    coordinator_start_count: u64,
    /// When the last of `prepared` logged it, on the history's clock.
    prepare_time: u64,
}

/// The transaction that answered each request on each coordinator.
#[derive(Default)]
struct Answers(BTreeMap<(ServerId, RequestId), (TransactionId, Option<Success>)>);

impl Answers {
    fn observe_commit(&mut self, record: &TransactionRecord, time: u64) {
        let (id, Some(request)) = (record.header.id, &record.request) else { return };
        let success =
            request.result.ok().map(|output| Success { digest: request.digest, output, time });
        let (first_id, _) = *self.0.entry((id.coordinator, request.id)).or_insert((id, success));
        assert_eq!(first_id, id, "two transactions committed for {:?}", request.id);
    }
}

/// Replay shows records again, so every observation is idempotent.
#[derive(Default)]
pub struct LogAudit {
    transactions: BTreeMap<TransactionId, LoggedTransaction>,
    answers: Answers,
    /// Its clock dates the commits.
    pub(crate) recorder: Option<Recorder>,
    start_counts: BTreeMap<ServerId, u64>,
    /// The server that last logged a Paxos acceptance, until the fault injector takes it.
    pub(crate) last_acceptor: Option<ServerId>,
}

impl LogAudit {
    pub fn iterate_transactions(&self) -> impl Iterator<Item = &LoggedTransaction> {
        self.transactions.values()
    }

    pub(crate) fn observe_start(&mut self, server: ServerId) {
        *self.start_counts.entry(server).or_default() += 1;
    }

    pub(crate) fn observe_records(&mut self, server: ServerId, records: &[u8]) {
        let time = self.recorder.as_ref().map_or(0, Recorder::start_query);
        for record in decode_all(records) {
            match record {
                LogRecord::Transaction(record) if record.is_local() => {
                    self.answers.observe_commit(&record, time);
                }
                LogRecord::Transaction(record) => self.observe_prepare(server, record, time),
                LogRecord::Engine(EngineRecord::Outcome { id, outcome }) => {
                    self.observe_outcome(server, id, outcome);
                }
                LogRecord::Engine(EngineRecord::Accepted { .. }) => {
                    self.last_acceptor = Some(server)
                }
                _ => {}
            }
        }
    }

    fn observe_prepare(&mut self, server: ServerId, record: TransactionRecord, time: u64) {
        let id = record.header.id;
        let Some(transaction) = self.transactions.get_mut(&id) else {
            assert_eq!(
                server, id.coordinator,
                "transaction {id} was not logged by its coordinator first"
            );
            let transaction = LoggedTransaction {
                record,
                prepared: server.into(),
                decided: ServerSet::EMPTY,
                outcome: None,
                coordinator_start_count: self.start_counts[&server],
                prepare_time: time,
            };
            self.transactions.insert(id, transaction);
            return;
        };
        assert!(transaction.record == record, "two different records have the ID {id}");
        assert!(
            !(transaction.decided - transaction.prepared).contains(server),
            "server {server} prepared transaction {id} after it refused it"
        );
        if !transaction.prepared.contains(server) {
            transaction.prepared.insert(server);
            transaction.prepare_time = time;
        }
    }

    fn observe_outcome(&mut self, server: ServerId, id: TransactionId, outcome: Outcome) {
        let Some(transaction) = self.transactions.get_mut(&id) else {
            panic!(
                "server {server} logged an outcome of {id}, which its coordinator has not logged"
            );
        };
        let first_outcome = *transaction.outcome.get_or_insert(outcome);
        assert_eq!(
            first_outcome, outcome,
            "transaction {id} has a second outcome on server {server}"
        );
        transaction.decided.insert(server);
        if outcome == Outcome::Commit {
            let missing = transaction.record.header.participants - transaction.prepared;
            assert!(missing.is_empty(), "transaction {id} committed without servers {missing:?}");
            self.answers.observe_commit(&transaction.record, transaction.prepare_time);
        }
    }

    pub(crate) fn iterate_successes(&self) -> impl Iterator<Item = Success> {
        self.answers.0.values().filter_map(|(_, success)| *success)
    }

    /// Returns the transactions that are prepared and undecided on some of `live_servers`, each
    /// with whether those servers alone must be able to decide it.
    pub(crate) fn find_undecided(
        &self,
        live_servers: ServerSet,
    ) -> Vec<(&LoggedTransaction, bool)> {
        let undecided = self.transactions.values().filter(|transaction| {
            !((transaction.prepared - transaction.decided) & live_servers).is_empty()
        });
        undecided
            .map(|transaction| (transaction, self.is_decidable(transaction, live_servers)))
            .collect()
    }

    /// Restates the recovery rules, independently of the code under test.
    fn is_decidable(&self, transaction: &LoggedTransaction, live_servers: ServerSet) -> bool {
        let Header { id, participants, witness } = transaction.record.header;
        let acceptors = witness.map_or(participants, |witness| participants | witness.into());
        let has_quorum = match acceptors.len() {
            2 => live_servers.contains(id.coordinator),
            count => (acceptors & live_servers).len() > count / 2,
        };
        let is_unacknowledged = live_servers.contains(id.coordinator)
            && self.start_counts[&id.coordinator] == transaction.coordinator_start_count;
        let knowing_servers = transaction.decided | (participants - transaction.prepared);
        !(knowing_servers & live_servers).is_empty()
            || has_quorum
                && (is_unacknowledged
                    || live_servers.contains_all(participants - id.coordinator.into()))
    }
}
