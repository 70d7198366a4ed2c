//! Follows the update logs of all servers, and compares the outcomes that they hold.

use std::collections::hash_map::Entry;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use anyhow::{Context, ensure};
use rustc_hash::FxHashMap;
use varve_core::LogRecord;
use varve_host::LogEntry;
use varve_log::{DirectoryStorage, LogReader};
use varve_proto::{LogPosition, ShardId, ShardSet, TransactionId};
use varve_txn::{EngineRecord, Outcome};

use super::figures::Figure;
use crate::testbed::Testbed;

/// A read can fail because the server writes at the same time.
const READ_ATTEMPT_COUNT: usize = 5;
/// Short enough that servers do not recycle unread records.
const READ_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Debug, Clone, Copy)]
enum Event {
    Prepared(TransactionId, ShardSet),
    Decided(TransactionId, Outcome),
    Restarted,
}

/// Which logs hold what about one transaction.
#[derive(Debug, Default)]
struct LoggedOutcomes {
    participants: ShardSet,
    prepared: ShardSet,
    committed: ShardSet,
    aborted: ShardSet,
    /// A server restarted between its record and its outcome.
    was_in_doubt: bool,
}

#[derive(Default)]
struct OutcomeTable {
    /// All but those that every participant has committed.
    transactions: FxHashMap<TransactionId, LoggedOutcomes>,
    committed_count: u64,
    committed_in_doubt_count: u64,
}

pub(super) struct LogAudit {
    /// By server.
    readers: Vec<LogFollower>,
    table: OutcomeTable,
}

struct LogFollower {
    server: ShardId,
    storage: DirectoryStorage,
    position: Option<LogPosition>,
    /// The server recycled records before they were read.
    has_gap: bool,
}

impl LogFollower {
    fn read_events(&mut self) -> anyhow::Result<Vec<Event>> {
        let mut events = Vec::new();
        for _ in 0..READ_ATTEMPT_COUNT {
            if self.read_batches(&mut events).is_ok() {
                return Ok(events);
            }
        }
        // To a reader, recycled segments look like a missing or a damaged part of the log.
        (self.position, self.has_gap) = (None, true);
        self.read_batches(&mut events).map(|()| events)
    }

    fn read_batches(&mut self, events: &mut Vec<Event>) -> anyhow::Result<()> {
        let mut reader = match self.position {
            Some(position) => LogReader::open(&self.storage, position)?,
            None => LogReader::open_oldest(&self.storage)?,
        };
        while let Some(batch) = reader.read_batch()? {
            let records = LogEntry::decode_records(self.server, batch.position, batch.records)?;
            for (_, _, record) in records.into_iter().filter(|(shard, ..)| *shard == self.server) {
                events.extend(match record {
                    LogRecord::Transaction(record) if !record.is_local() => {
                        Some(Event::Prepared(record.header.id, record.header.participants))
                    }
                    LogRecord::Engine(EngineRecord::Outcome { id, outcome }) => {
                        Some(Event::Decided(id, outcome))
                    }
                    LogRecord::Started { .. } => Some(Event::Restarted),
                    _ => None,
                });
            }
            self.position = Some(reader.get_position());
        }
        Ok(())
    }
}

impl OutcomeTable {
    fn apply_event(&mut self, server: ShardId, event: Event) {
        match event {
            Event::Prepared(id, participants) => {
                let outcomes = self.transactions.entry(id).or_default();
                outcomes.participants = participants;
                outcomes.prepared.insert(server);
            }
            Event::Decided(id, Outcome::Abort) => {
                self.transactions.entry(id).or_default().aborted.insert(server);
            }
            Event::Decided(id, Outcome::Commit) => {
                let mut entry = match self.transactions.entry(id) {
                    Entry::Occupied(entry) => entry,
                    Entry::Vacant(entry) => entry.insert_entry(LoggedOutcomes::default()),
                };
                let outcomes = entry.get_mut();
                outcomes.committed.insert(server);
                if outcomes.is_fully_committed() {
                    self.committed_count += 1;
                    self.committed_in_doubt_count += u64::from(entry.remove().was_in_doubt);
                }
            }
            Event::Restarted => {
                for outcomes in self.transactions.values_mut() {
                    outcomes.was_in_doubt |= outcomes.get_undecided_servers().contains(server);
                }
            }
        }
    }

    /// Without `is_complete`, records may be missing, so only contradictions are errors.
    fn check_outcomes(&self, is_complete: bool) -> anyhow::Result<()> {
        for (id, outcomes) in &self.transactions {
            let is_contradictory = !outcomes.committed.is_empty() && !outcomes.aborted.is_empty();
            ensure!(
                !is_contradictory && (outcomes.is_fully_aborted() || !is_complete),
                "the logs disagree on transaction {id}: {outcomes:?}"
            );
        }
        Ok(())
    }
}

impl LoggedOutcomes {
    fn get_undecided_servers(&self) -> ShardSet {
        self.prepared - self.committed - self.aborted
    }

    fn is_fully_committed(&self) -> bool {
        !self.participants.is_empty()
            && self.aborted.is_empty()
            && (self.prepared & self.committed).contains_all(self.participants)
    }

    fn is_fully_aborted(&self) -> bool {
        self.committed.is_empty() && self.get_undecided_servers().is_empty()
    }
}

impl LogAudit {
    /// Skips what the logs hold now. The cluster must be idle.
    pub(super) fn start_audit(testbed: &Testbed) -> anyhow::Result<Self> {
        testbed.wait_until_settled()?;
        let create_follower = |server| {
            let storage = DirectoryStorage::new(testbed.get_log_directory(server));
            let mut follower = LogFollower {
                server: server.to_unreplicated_shard(),
                storage,
                position: None,
                has_gap: false,
            };
            follower.read_events().map(|_| follower)
        };
        let readers =
            testbed.get_servers().iter().map(create_follower).collect::<Result<_, _>>()?;
        Ok(Self { readers, table: OutcomeTable::default() })
    }

    /// Reads the logs periodically on another thread while `run_load` runs.
    pub(super) fn follow_logs<T>(
        &mut self,
        run_load: impl FnOnce() -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let (stop_sender, stop_receiver) = channel::<()>();
        std::thread::scope(|scope| {
            let thread = scope.spawn(move || {
                while stop_receiver.recv_timeout(READ_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                    self.read_logs()?;
                }
                Ok(())
            });
            let result = run_load();
            drop(stop_sender);
            let audit_result = thread.join().expect("reading logs does not panic");
            result.and_then(|output| audit_result.map(|()| output))
        })
    }

    fn read_logs(&mut self) -> anyhow::Result<()> {
        std::thread::scope(|scope| {
            let threads: Vec<_> = self
                .readers
                .iter_mut()
                .map(|reader| scope.spawn(|| reader.read_events()))
                .collect();
            for (server, thread) in (0..).map(ShardId).zip(threads) {
                let events = thread.join().expect("reading a log does not panic");
                for event in
                    events.with_context(|| format!("the log of metadata server {server}"))?
                {
                    self.table.apply_event(server, event);
                }
            }
            Ok(())
        })
    }

    /// Fails unless each transaction has one outcome, on every server that prepared it.
    pub(super) fn finish_audit(mut self, testbed: &Testbed) -> anyhow::Result<Vec<Figure>> {
        testbed.wait_until_settled()?;
        self.read_logs()?;
        self.table.check_outcomes(!self.readers.iter().any(|reader| reader.has_gap))?;
        let (aborted, incomplete): (Vec<&LoggedOutcomes>, Vec<_>) =
            self.table.transactions.values().partition(|outcomes| outcomes.is_fully_aborted());
        let aborted_in_doubt_count =
            aborted.iter().filter(|outcomes| outcomes.was_in_doubt).count();
        Ok(vec![
            Figure::from_count(
                "in_doubt_then_committed_everywhere",
                self.table.committed_in_doubt_count,
            ),
            Figure::from_count("in_doubt_then_aborted_everywhere", aborted_in_doubt_count as u64),
            Figure::from_count(
                "transactions_compared",
                self.table.committed_count + aborted.len() as u64,
            ),
            Figure::from_count("transactions_recycled_before_comparison", incomplete.len() as u64)
                .with_maximum(0.0),
        ])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_unanimous_outcome_passes() {
        let id = TransactionId { coordinator: ShardId(0), sequence: 1 };
        let prepare = Event::Prepared(id, ShardSet::from_count(2));
        let [commit, abort] = [Outcome::Commit, Outcome::Abort].map(|it| Event::Decided(id, it));
        for (logs, is_valid, in_doubt_count) in [
            ([&[prepare, commit][..], &[prepare, Event::Restarted, commit]], true, 1),
            ([&[prepare, abort], &[]], true, 0),
            ([&[prepare, commit], &[prepare, abort]], false, 0),
            ([&[prepare, commit], &[prepare]], false, 0),
            ([&[prepare, commit], &[commit]], false, 0),
            ([&[prepare, abort], &[prepare]], false, 0),
        ] {
            let mut table = OutcomeTable::default();
            for (server, events) in (0..).map(ShardId).zip(logs) {
                events.iter().for_each(|event| table.apply_event(server, *event));
            }
            assert_eq!(table.check_outcomes(true).is_ok(), is_valid, "{logs:?}");
            assert_eq!(table.committed_in_doubt_count, in_doubt_count, "{logs:?}");
        }
    }
}
