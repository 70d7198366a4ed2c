//! The transaction that folds a stripe's time offsets into the times of its directory.
//!
//! No client waits for it. If it fails, the directory's times are a little further ahead of the
//! clock until the next one.

use varve_proto::{Credentials, InodeId, MonotonicTime, ShardSet};
use varve_txn::LockSet;
use varve_txn::coverage::record_mark;

use crate::TransactionRecord;
use crate::context::Context;
use crate::task::Task;

pub(crate) struct TimeFoldTask {
    directory: InodeId,
    deadline: MonotonicTime,
}

pub(crate) fn start_due_folds(context: &mut Context) {
    let deadline = context.now.monotonic + context.settings.request_timeout;
    while let Some(directory) = context.database.namespace.time_folds.due_directories.pop_first() {
        TimeFoldTask { directory, deadline }.attempt_fold(context);
    }
}

impl TimeFoldTask {
    pub(crate) fn attempt_fold(self, context: &mut Context) {
        let steps = match context.database.namespace.plan_time_fold(self.directory) {
            Ok(steps) if steps.is_empty() || context.now.monotonic >= self.deadline => return,
            Ok(steps) => steps,
            Err(key) => return context.wait_for_load(Task::TimeFold(self), key),
        };
        let participants = steps.iter().fold(ShardSet::EMPTY, |shards, step| shards | step.shards);
        let Ok(header) = context.database.engine.create_header(participants) else { return };
        let mut locks = LockSet::default();
        steps[0].action.add_locks(&mut locks);
        if let Some(conflict) = context.database.locks.find_conflict(&locks, context.now.monotonic)
        {
            let deadline = self.deadline;
            return context.wait_for_lock(Task::TimeFold(self), &conflict, deadline);
        }
        let mut record = TransactionRecord {
            header,
            time: context.now.wall,
            // A participant lets only an older transaction wait for the changes of a busy stripe.
            age: context.settings.request_timeout.as_nanos() as i64,
            request: None,
            caller: Credentials::default(),
            steps,
        };
        if let Some(wait) = context.revoke_leases(&record) {
            return context.wait_for_revocation(Task::TimeFold(self), &wait);
        }
        record_mark("time_fold_started");
        record.set_epoch(context.database.namespace.get_snapshot_epoch());
        context.outbox.ship_transaction(&record, false, std::iter::empty());
        context.database.add_prepared(record, locks, None, &mut context.outbox);
    }
}
