//! Prepared transactions, and what happens at their outcome.

use std::time::Duration;

use varve_proto::MonotonicTime;
use varve_txn::{Decision, LockHolder, LockSet, Outcome, Release};

use crate::coordinator::ChangeTask;
use crate::{Server, TransactionRecord};

/// A transaction that is in the log and holds its locks.
pub(crate) struct Prepared {
    pub(crate) record: TransactionRecord,
    pub(crate) locks: LockSet,
    pub(crate) since: MonotonicTime,
    /// On the coordinator, unless it has restarted.
    pub(crate) task: Option<Box<ChangeTask>>,
}

impl Prepared {
    pub(crate) fn get_holder(&self) -> LockHolder {
        LockHolder {
            id: self.record.header.id,
            priority: self.record.get_priority(),
            since: self.since,
        }
    }
}

impl Server {
    /// Locks the keys of a record that was just appended, until its outcome.
    #[inline]
    pub(crate) fn hold_prepared(
        &mut self,
        record: TransactionRecord,
        locks: LockSet,
        task: Option<Box<ChangeTask>>,
    ) {
        let prepared = Box::new(Prepared { record, locks, since: self.now.monotonic, task });
        self.locks.acquire_locks(&prepared.locks, prepared.get_holder());
        self.incarnations.last_transaction_end = self.outbox.get_end_position();
        self.engine.add_prepared(prepared.record.header, prepared, &mut self.outbox);
    }

    /// Commits a one-server transaction whose `locks` are free. It takes none of them.
    #[inline]
    pub(crate) fn commit_local(&mut self, record: &TransactionRecord, locks: &LockSet) {
        self.outbox.append_transaction(record);
        self.engine.consume_id(record.header.id);
        self.apply_transaction(record);
        self.incarnations.last_transaction_end = self.outbox.get_end_position();
        if record.iterate_updates(self.id).next().is_some() {
            self.recent_writes.record_write(locks, self.outbox.get_end_position());
            self.watches.record_write(locks);
        }
        self.answer_commit(record, Release::Durable);
    }

    /// Applies a committed transaction to the namespace and the reply table.
    #[inline]
    pub(crate) fn apply_transaction(&mut self, record: &TransactionRecord) {
        for action in record.iterate_updates(self.id) {
            self.namespace.apply_action(action, record.header.id, record.time);
            self.checkpointer.update_count += 1;
        }
        if record.header.id.coordinator == self.id
            && let Some((request, reply)) = record.get_reply()
        {
            self.sessions.store_reply(request.id, Some((request.digest, reply)));
        }
    }

    /// Applies and unlocks a transaction whose outcome was just appended.
    pub(crate) fn handle_decision(
        &mut self,
        Decision { outcome, payload: prepared }: Decision<Box<Prepared>>,
    ) {
        let record = &prepared.record;
        let is_coordinator = record.header.id.coordinator == self.id;
        self.locks.release_locks(&prepared.locks, record.header.id, &mut self.tasks.woken);
        self.sample_lock_time(self.now.monotonic - prepared.since);
        match outcome {
            Outcome::Commit => {
                self.apply_transaction(record);
                self.watches.record_write(&prepared.locks);
                if is_coordinator {
                    // The record is durable on every participant, and that is the commit.
                    self.answer_commit(record, Release::Now);
                }
            }
            Outcome::Abort if is_coordinator => {
                self.counters.abort_count += 1;
                self.handle_abort(*prepared);
            }
            Outcome::Abort => {}
        }
    }

    /// Moves the estimate one small step toward `lock_time`, which converges to the median.
    #[inline]
    fn sample_lock_time(&mut self, lock_time: Duration) {
        let estimate = self.typical_lock_time.as_nanos() as u64;
        let step = estimate / 32 + 1;
        let estimate = if lock_time > self.typical_lock_time {
            estimate + step
        } else {
            estimate.saturating_sub(step)
        };
        self.typical_lock_time = Duration::from_nanos(estimate);
    }
}
