//! Checks of all servers' logs against each other, as their records become durable.

use std::collections::BTreeMap;

use varve_check::history::{self, ChangeRecord, History};
use varve_core::{LogRecord, RequestRecord, TransactionRecord};
use varve_proto::codec::encode_value;
use varve_proto::{ChangeBody, RequestId, ServerId, ServerSet, TransactionId};
use varve_txn::{EngineRecord, Header, Outcome};

use crate::description::decode_all;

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
}

/// The transaction, and the digest of the arguments if it succeeded.
type AnsweredRequests = BTreeMap<(ServerId, RequestId), (TransactionId, Option<u64>)>;

/// Replay shows records again, so every observation is idempotent.
#[derive(Debug, Default)]
pub struct LogAudit {
    transactions: BTreeMap<TransactionId, LoggedTransaction>,
    /// The transaction that answered each request on each coordinator.
    answered_requests: AnsweredRequests,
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
        for record in decode_all(records) {
            match record {
                LogRecord::Transaction(record) if record.is_local() => {
                    observe_commit(&mut self.answered_requests, &record);
                }
                LogRecord::Transaction(record) => self.observe_prepare(server, record),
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

    fn observe_prepare(&mut self, server: ServerId, record: TransactionRecord) {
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
            };
            self.transactions.insert(id, transaction);
            return;
        };
        assert!(transaction.record == record, "two different records have the ID {id}");
        assert!(
            !(transaction.decided - transaction.prepared).contains(server),
            "server {server} prepared transaction {id} after it refused it"
        );
        transaction.prepared.insert(server);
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
            observe_commit(&mut self.answered_requests, &transaction.record);
        }
    }

    /// Removes the changes that got no reply and that no log has committed. An order without them
    /// is an order of the whole history too, and the search for one is much shorter.
    pub(crate) fn remove_unapplied_changes(&self, history: &mut History) {
        let compute_digest = |record: &ChangeRecord| {
            let (credentials, change) = (record.credentials.clone(), record.change.clone());
            RequestRecord::compute_digest(&encode_value(&ChangeBody { credentials, change }))
        };
        let find_reply = |record: &ChangeRecord| {
            record.submissions.iter().find_map(|submission| match submission.outcome {
                history::Outcome::Replied(result) => Some(result),
                _ => None,
            })
        };
        // For each digest, the count of successes that no client has seen.
        let mut unseen_counts = BTreeMap::<u64, i64>::new();
        for digest in self.answered_requests.values().filter_map(|(_, digest)| *digest) {
            *unseen_counts.entry(digest).or_default() += 1;
        }
        for record in
            history.changes.iter().filter(|record| matches!(find_reply(record), Some(Ok(_))))
        {
            *unseen_counts.entry(compute_digest(record)).or_default() -= 1;
        }
        history.changes.retain(|record| {
            find_reply(record).is_some()
                || unseen_counts.get(&compute_digest(record)).is_some_and(|count| *count > 0)
        });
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

fn observe_commit(answered_requests: &mut AnsweredRequests, record: &TransactionRecord) {
    let (id, Some(request)) = (record.header.id, &record.request) else { return };
    let answer = (id, request.result.is_ok().then_some(request.digest));
    let (first_id, _) = *answered_requests.entry((id.coordinator, request.id)).or_insert(answer);
    assert_eq!(first_id, id, "two transactions committed for {:?}", request.id);
}
