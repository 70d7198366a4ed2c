//! Checks of all shards' logs against each other, as their records become durable.

use std::collections::{BTreeMap, BTreeSet};

use varve_check::history::Recorder;
use varve_core::{LogRecord, SnapshotRecord, TransactionRecord};
use varve_proto::{MetadataServerId, RequestId, ShardId, ShardSet, SnapshotEpoch, TransactionId};
use varve_txn::{EngineRecord, Header, Outcome};

use crate::description::decode_all;
use crate::narrowing::Success;

/// What the durable logs hold of one multi-shard transaction.
#[derive(Debug)]
pub struct LoggedTransaction {
    pub record: TransactionRecord,
    /// The shards that have logged the record.
    pub prepared: ShardSet,
    /// The shards that have logged the outcome.
    pub decided: ShardSet,
    pub outcome: Option<Outcome>,
    /// The participants whose logs have no proof of it, each with its count of starts at that time.
    unproven: BTreeMap<ShardId, u64>,
    has_restarted_without_proof: bool,
    /// The coordinator's count of starts when it logged the record.
    coordinator_start_count: Option<u64>,
    /// When the last of `prepared` logged it, on the history's clock.
    prepare_time: u64,
}

/// The transaction that answered each request on each coordinator.
#[derive(Default)]
struct Answers(BTreeMap<(ShardId, RequestId), (TransactionId, Option<Success>)>);

impl Answers {
    fn observe_commit(&mut self, record: &TransactionRecord, prepare_time: u64, time: u64) {
        let (id, Some(request)) = (record.header.id, &record.request) else { return };
        let success = request.result.ok().map(|output| Success {
            digest: request.digest,
            output,
            prepare_time,
            time,
        });
        let (first_id, _) = *self.0.entry((id.coordinator, request.id)).or_insert((id, success));
        assert_eq!(first_id, id, "two transactions committed for {:?}", request.id);
    }
}

/// Replay shows records again, so every observation is idempotent.
#[derive(Default)]
pub struct LogAudit {
    transactions: BTreeMap<TransactionId, LoggedTransaction>,
    /// The marks of tentative records that are yet to follow, each with its shard.
    tentative_marks: BTreeSet<(TransactionId, ShardId)>,
    /// The shards that aborted a transaction before any log had its record.
    early_aborts: BTreeMap<TransactionId, ShardSet>,
    /// The end of each coordinator's reserved sequence numbers.
    reservations: BTreeMap<ShardId, u64>,
    /// The highest snapshot epoch that each shard has logged.
    snapshot_epochs: BTreeMap<ShardId, SnapshotEpoch>,
    answers: Answers,
    /// Its clock dates the commits.
    pub(crate) recorder: Option<Recorder>,
    start_counts: BTreeMap<ShardId, u64>,
    /// The shard that last logged a Paxos acceptance, until the fault injector takes it.
    pub(crate) last_acceptor: Option<MetadataServerId>,
}

impl LogAudit {
    pub fn iterate_transactions(&self) -> impl Iterator<Item = &LoggedTransaction> {
        self.transactions.values()
    }

    pub(crate) fn observe_start(&mut self, shard: ShardId) {
        *self.start_counts.entry(shard).or_default() += 1;
        for transaction in self.transactions.values_mut() {
            transaction.has_restarted_without_proof |= transaction.unproven.contains_key(&shard);
        }
    }

    pub(crate) fn observe_records(&mut self, shard: ShardId, records: &[u8]) {
        let time = self.recorder.as_ref().map_or(0, Recorder::start_query);
        for record in decode_all(records) {
            match record {
                LogRecord::Transaction(record) if record.is_local() => {
                    let id = record.header.id;
                    assert!(!self.transactions.contains_key(&id), "the ID {id} was reused");
                    self.answers.observe_commit(&record, time, time);
                }
                LogRecord::Transaction(record) => self.observe_prepare(shard, record, time),
                LogRecord::Engine(EngineRecord::Outcome { id, outcome }) => {
                    self.observe_outcome(shard, id, outcome, time);
                }
                LogRecord::Engine(EngineRecord::Accepted { .. }) => {
                    self.last_acceptor = Some(shard.to_unreplicated_server())
                }
                LogRecord::Engine(EngineRecord::Reserved { end }) => {
                    self.reservations.insert(shard, end);
                }
                LogRecord::Engine(EngineRecord::Tentative { id }) => {
                    self.tentative_marks.insert((id, shard));
                }
                LogRecord::Engine(EngineRecord::Proven { id }) => {
                    let transaction = self.transactions.get_mut(&id).expect("it has a record");
                    let has_record = transaction.prepared.contains(id.coordinator);
                    assert!(has_record, "shard {shard} has a false proof for {id}");
                    transaction.unproven.remove(&shard);
                }
                LogRecord::Snapshot(SnapshotRecord::Epoch(epoch)) => {
                    self.observe_epoch(shard, epoch)
                }
                LogRecord::Snapshot(SnapshotRecord::Catalog(catalog)) => {
                    self.observe_epoch(shard, catalog.get_retention().bound)
                }
                _ => {}
            }
        }
    }

    fn observe_epoch(&mut self, shard: ShardId, epoch: SnapshotEpoch) {
        let highest_epoch = self.snapshot_epochs.entry(shard).or_default();
        *highest_epoch = epoch.max(*highest_epoch);
    }

    fn is_reserved(&self, id: TransactionId) -> bool {
        self.reservations.get(&id.coordinator).is_some_and(|end| id.sequence < *end)
    }

    fn observe_prepare(&mut self, shard: ShardId, record: TransactionRecord, time: u64) {
        let id = record.header.id;
        let epoch = record.get_epoch();
        assert!(
            epoch <= self.snapshot_epochs.get(&shard).copied().unwrap_or_default(),
            "shard {shard} prepared transaction {id} before it entered {epoch:?}"
        );
        let is_tentative = self.tentative_marks.remove(&(id, shard));
        let is_reserved = self.is_reserved(id);
        let transaction = self.transactions.entry(id).or_insert_with(|| {
            let aborted = self.early_aborts.remove(&id);
            LoggedTransaction {
                record: record.clone(),
                prepared: ShardSet::EMPTY,
                decided: aborted.unwrap_or_default(),
                outcome: aborted.map(|_| Outcome::Abort),
                unproven: BTreeMap::new(),
                has_restarted_without_proof: false,
                coordinator_start_count: None,
                prepare_time: time,
            }
        });
        if shard == id.coordinator {
            transaction.coordinator_start_count.get_or_insert(self.start_counts[&shard]);
        } else if is_tentative {
            assert!(is_reserved, "transaction {id} was shipped without a durable reservation");
            if !transaction.prepared.contains(shard) {
                transaction.unproven.insert(shard, self.start_counts[&shard]);
            }
        } else {
            let has_record = transaction.prepared.contains(id.coordinator);
            assert!(has_record, "transaction {id} was not logged by its coordinator first");
        }
        assert!(transaction.record == record, "two different records have the ID {id}");
        assert!(
            !(transaction.decided - transaction.prepared).contains(shard),
            "shard {shard} prepared transaction {id} after it refused it"
        );
        if !transaction.prepared.contains(shard) {
            transaction.prepared.insert(shard);
            transaction.prepare_time = time;
        }
    }

    fn observe_outcome(&mut self, shard: ShardId, id: TransactionId, outcome: Outcome, time: u64) {
        let is_reserved = self.is_reserved(id);
        let Some(transaction) = self.transactions.get_mut(&id) else {
            assert!(
                is_reserved && outcome == Outcome::Abort,
                "shard {shard} logged an outcome of {id}, which its coordinator has not logged"
            );
            return self.early_aborts.entry(id).or_default().insert(shard);
        };
        let first_outcome = *transaction.outcome.get_or_insert(outcome);
        assert_eq!(
            first_outcome, outcome,
            "transaction {id} has a second outcome on shard {shard}"
        );
        transaction.decided.insert(shard);
        if outcome == Outcome::Commit {
            let missing = transaction.record.header.participants - transaction.prepared;
            assert!(missing.is_empty(), "transaction {id} committed without shards {missing:?}");
            // A restart can lose a refusal of a tentative record, after which reads have missed it.
            let may_have_lost_refusal = transaction.has_restarted_without_proof;
            let commit_time = if may_have_lost_refusal { time } else { transaction.prepare_time };
            self.answers.observe_commit(&transaction.record, transaction.prepare_time, commit_time);
        }
    }

    pub(crate) fn iterate_successes(&self) -> impl Iterator<Item = Success> {
        self.answers.0.values().filter_map(|(_, success)| *success)
    }

    /// Returns the transactions that are prepared and undecided on some of `live_shards`, each
    /// with whether those shards alone must be able to decide it.
    pub(crate) fn find_undecided(&self, live_shards: ShardSet) -> Vec<(&LoggedTransaction, bool)> {
        let undecided = self.transactions.values().filter(|transaction| {
            !((transaction.prepared - transaction.decided) & live_shards).is_empty()
        });
        undecided
            .map(|transaction| (transaction, self.is_decidable(transaction, live_shards)))
            .collect()
    }

    /// Restates the recovery rules, independently of the code under test.
    fn is_decidable(&self, transaction: &LoggedTransaction, live_shards: ShardSet) -> bool {
        let Header { id, participants, witness } = transaction.record.header;
        let acceptors = witness.map_or(participants, |witness| participants | witness.into());
        let has_quorum = match acceptors.len() {
            2 => live_shards.contains(id.coordinator),
            count => (acceptors & live_shards).len() > count / 2,
        };
        let is_unacknowledged = live_shards.contains(id.coordinator)
            && Some(self.start_counts[&id.coordinator]) == transaction.coordinator_start_count;
        let knowing_shards = transaction.decided | (participants - transaction.prepared);
        // A participant that has not restarted has a proof in memory, or else refuses.
        let has_proof = (transaction.prepared & live_shards).iter().any(|shard| {
            transaction.unproven.get(&shard).is_none_or(|count| *count == self.start_counts[&shard])
        });
        let has_all_voters = live_shards.contains_all(participants - id.coordinator.into());
        !(knowing_shards & live_shards).is_empty()
            || has_quorum && (is_unacknowledged || has_all_voters && has_proof)
    }
}
