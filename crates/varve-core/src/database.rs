//! The namespace under transactions: prepare, commit and abort, with their locks.
//!
//! Locks are per key, and held from prepare to outcome. Changes to different names in a directory
//! commute and share the stripe's lock. A shard grants a transaction all its keys or none. On a
//! participant, the older of two conflicting operations waits up to 500 ms and the younger a few
//! milliseconds, which breaks deadlocks. A waiter for a whole stripe keeps new writers out only while
//! the present ones are recent, so a stuck key does not spread.
//!
//! Changes of one file's link count share its lock while the count stays at least 1, whichever of them
//! commit. The removal of the last link, and any read of the file, waits for them.

use std::collections::VecDeque;
use std::time::Duration;

use varve_namespace::{Action, InodeCounts, Namespace, Step};
use varve_proto::{Credentials, LogPosition, MonotonicTime, ShardId, Timestamp};
use varve_txn::{Engine, EngineSettings, Header, LockHolder, LockSet, LockTable, WaiterId};

use crate::TransactionRecord;
use crate::coordinator::ChangeTask;
use crate::outbox::Outbox;
use crate::repair_fence::RepairFence;
use crate::watch::{RecentWrites, Watch, Watches};

/// A transaction that is in the log and holds its locks.
pub(crate) struct Prepared {
    pub(crate) record: TransactionRecord,
    pub(crate) locks: LockSet,
    pub(crate) since: MonotonicTime,
    /// Present on the coordinator, unless it has restarted.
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

pub(crate) struct Database {
    shard: ShardId,
    now: MonotonicTime,
    pub(crate) namespace: Namespace,
    pub(crate) engine: Engine<Box<Prepared>>,
    pub(crate) locks: LockTable,
    pub(crate) repair_fence: RepairFence,
    watches: Watches,
    recent_writes: RecentWrites,
    /// Running estimate of the median time from a prepare to its outcome.
    median_lock_time: Duration,
    /// Actions applied since the checkpoint from which the shard started.
    update_count: u64,
}

impl Database {
    pub(crate) fn new(shard: ShardId, counts: InodeCounts, settings: EngineSettings) -> Self {
        Self {
            shard,
            now: MonotonicTime::default(),
            namespace: Namespace::new(shard, counts),
            engine: Engine::new(shard, settings),
            locks: LockTable::default(),
            repair_fence: RepairFence::default(),
            watches: Watches::default(),
            recent_writes: RecentWrites::default(),
            median_lock_time: Duration::from_millis(1),
            update_count: 0,
        }
    }

    pub(crate) fn set_time(&mut self, now: MonotonicTime) {
        self.now = now;
        self.engine.set_time(now);
    }

    pub(crate) fn get_median_lock_time(&self) -> Duration {
        self.median_lock_time
    }

    #[inline]
    pub(crate) fn get_update_count(&self) -> u64 {
        self.update_count
    }

    /// Returns the log position that a read of the keys in `locks` depends on.
    #[inline]
    pub(crate) fn get_read_dependency(&self, locks: &LockSet) -> LogPosition {
        self.recent_writes.get_dependency(locks)
    }

    pub(crate) fn start_watch(&mut self, locks: LockSet) -> Watch {
        self.watches.start_watch(locks)
    }

    /// Returns whether the keys of `watch` are unchanged and unlocked.
    pub(crate) fn end_watch(&mut self, watch: &Watch) -> bool {
        self.watches.end_watch(watch) && self.locks.find_conflict(&watch.locks, self.now).is_none()
    }

    pub(crate) fn get_watched_key_count(&self) -> usize {
        self.watches.get_count()
    }

    pub(crate) fn create_local_header(&self) -> Header {
        Header { id: self.engine.get_next_id(), participants: self.shard.into(), witness: None }
    }

    /// Returns a one-shard transaction that performs `action` as root, and answers no request.
    pub(crate) fn create_internal_record(
        &self,
        action: Action,
        time: Timestamp,
    ) -> TransactionRecord {
        TransactionRecord {
            header: self.create_local_header(),
            time,
            age: 0,
            request: None,
            caller: Credentials::default(),
            steps: vec![Step { shards: self.shard.into(), action, expected_errno: None }],
        }
    }

    /// Acquires `locks` until the outcome of `record`, which the caller has just appended.
    #[inline]
    pub(crate) fn add_prepared(
        &mut self,
        record: TransactionRecord,
        locks: LockSet,
        task: Option<Box<ChangeTask>>,
        outbox: &mut Outbox,
    ) {
        let prepared = Box::new(Prepared { record, locks, since: self.now, task });
        self.locks.acquire_locks(&prepared.locks, prepared.get_holder());
        outbox.mark_transaction_end();
        self.engine.add_prepared(prepared.record.header, prepared, outbox);
    }

    /// Appends and applies a one-shard transaction. `locks` must be free, and is not acquired.
    #[inline]
    pub(crate) fn commit_local(
        &mut self,
        record: &TransactionRecord,
        locks: &LockSet,
        outbox: &mut Outbox,
    ) {
        assert!(record.is_local(), "transaction {} has several participants", record.header.id);
        outbox.append_transaction(record);
        self.engine.consume_id(record.header.id);
        self.apply_updates(record);
        outbox.mark_transaction_end();
        if record.iterate_updates(self.shard).next().is_some() {
            self.recent_writes.record_write(locks, outbox.get_end_position());
            self.watches.record_write(locks);
        }
    }

    /// Applies this shard's updates of a committed transaction.
    #[inline]
    fn apply_updates(&mut self, record: &TransactionRecord) {
        for action in record.iterate_updates(self.shard) {
            self.apply_update(record, action);
        }
    }

    #[inline]
    pub(crate) fn apply_update(&mut self, record: &TransactionRecord, action: &Action) {
        record.apply_update(action, &mut self.namespace);
        self.update_count += 1;
        if record.request.is_some() {
            self.repair_fence.record_client_update(action);
        }
    }

    /// Unlocks a transaction whose outcome was just appended. If that is a commit, the caller calls
    /// `apply_commit` before any other task runs.
    #[inline]
    pub(crate) fn unlock_prepared(&mut self, prepared: &Prepared, woken: &mut VecDeque<WaiterId>) {
        self.locks.release_locks(&prepared.locks, prepared.record.header.id, woken);
        self.sample_lock_time(self.now - prepared.since);
    }

    #[inline]
    pub(crate) fn apply_commit(&mut self, prepared: &Prepared) {
        self.keep_late_record(&prepared.record);
        self.apply_updates(&prepared.record);
        self.watches.record_write(&prepared.locks);
    }

    /// Adds a transaction that commits after its epoch has ended to the snapshot that lacks it.
    #[inline]
    pub(crate) fn keep_late_record(&mut self, record: &TransactionRecord) {
        if record.get_epoch() < self.namespace.get_snapshot_epoch() {
            varve_txn::coverage::record_mark("late_record_kept");
            self.namespace.add_late_record(record.header.id, record);
        }
    }

    /// Moves `median_lock_time` by 1/32 of itself toward `lock_time`.
    #[inline]
    fn sample_lock_time(&mut self, lock_time: Duration) {
        let estimate = self.median_lock_time.as_nanos() as u64;
        let step = estimate / 32 + 1;
        let estimate = if lock_time > self.median_lock_time {
            estimate + step
        } else {
            estimate.saturating_sub(step)
        };
        self.median_lock_time = Duration::from_nanos(estimate);
    }
}
