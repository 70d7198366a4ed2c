//! The parts that execute requests, and the continuation of their suspended tasks.

use varve_namespace::LoadedValue;
use varve_proto::codec::encode_value;
use varve_proto::{Errno, ShardMessage};
use varve_txn::{Outcome, SendPolicy, WaiterId};

use super::prefetch::Prefetcher;
use crate::checkpoint::Checkpointer;
use crate::context::Context;
use crate::coordinator::Coordinator;
use crate::listing::PAGE_RESERVATION_BYTES;
use crate::message::ReadFailure;
use crate::quarantine::{begin_query, end_request};
use crate::query::{Origin, Reads};
use crate::query_queue::ClientQuery;
use crate::store::{Completion, Scan};
use crate::stripe_read::{StripeResponse, send_stripe_response};
use crate::task::Task;

pub(super) struct Executor {
    pub(super) coordinator: Coordinator,
    pub(super) reads: Reads,
    pub(super) checkpointer: Checkpointer,
    pub(super) prefetcher: Prefetcher,
}

impl Executor {
    /// Must follow each call of the engine before another task runs, because replay applies a
    /// transaction at the position of its outcome record.
    #[inline]
    pub(super) fn apply_decisions(&mut self, context: &mut Context) {
        while let Some(decision) = context.database.engine.pop_decision() {
            context.database.unlock_prepared(&decision.payload, &mut context.tasks.woken);
            if decision.payload.record.header.id.coordinator == context.id {
                self.coordinator.handle_decision(context, decision);
            } else if decision.outcome == Outcome::Commit {
                context.database.apply_commit(&decision.payload);
            }
        }
    }

    #[inline]
    pub(super) fn start_query(&mut self, context: &mut Context, query: ClientQuery) {
        if !begin_query(context, &query.caller, &query.query) {
            return fail_query(context, query.origin);
        }
        self.reads.start_query(context, query);
        end_request(context);
    }

    pub(super) fn resume_task(&mut self, context: &mut Context, waiter: WaiterId) {
        let Self { coordinator, reads, checkpointer, .. } = self;
        let Some(task) = context.tasks.remove_task(waiter, &mut context.database.locks) else {
            return;
        };
        match task {
            Task::Change(task) => coordinator.resume_change(context, task),
            Task::Prepare(task) => task.attempt_prepare(context, checkpointer, None),
            Task::Query(task) if begin_query(context, &task.caller, &task.query) => {
                reads.run_query(context, *task);
                end_request(context);
            }
            Task::Query(task) => fail_query(context, task.origin),
            Task::PermissionFetch(fetch) => {
                fetch.handle_timeout(context, &mut reads.fetch_timeout, waiter)
            }
            Task::WalkStep(step) => step.run_step(context),
            Task::PermissionGrant(grant) => grant.send_grant(context),
            Task::Restore(task) => task.send_grants(context),
            Task::RemoteStat(task) => reads.finish_remote_stat(context, *task, None),
            Task::RankUpdate(task) => task.cancel_update(context, coordinator),
            Task::RankCall(call) => call.run_call(context),
            Task::TimeFold(task) => task.attempt_fold(context),
            Task::Stripe(task) => {
                reads.stripes.run_stripe_task(context, &mut reads.listings, *task)
            }
            Task::DirectoryRead(directory) => reads.directories.end_round(context, directory),
            Task::Recall(holder) => reads.recalls.handle_timeout(context, holder, waiter),
            Task::Publication(inode, tag) => {
                reads.subscriptions.resume_publication(context, (inode, tag))
            }
            Task::Thaw(directory) => reads.stripes.thaw_stripe(context, directory),
        }
    }

    /// Ends a task that needs a key which the store cannot read.
    #[cold]
    fn fail_task(&mut self, context: &mut Context, waiter: WaiterId) {
        match context.tasks.remove_task(waiter, &mut context.database.locks) {
            Some(Task::Change(task)) => self.coordinator.fail_change(context, &task, Errno::EIO),
            Some(Task::Prepare(task)) => task.fail_record(context),
            Some(Task::Query(task)) => fail_query(context, task.origin),
            Some(Task::Stripe(task)) => {
                send_stripe_response(context, &task, StripeResponse::Failed(Errno::EIO));
            }
            // The caller of a rank request times out. Grants are optional.
            _ => {}
        }
    }

    pub(super) fn handle_completion(&mut self, context: &mut Context, completion: Completion) {
        match completion {
            Completion::Read { key, generation_number, value } => {
                if let LoadedValue::Entry(directory, _, None) = value
                    && let Some(scan) = context.database.namespace.count_empty_read(directory)
                {
                    self.reads.listings.start_scan(context, Scan::NameFilter(scan));
                }
                context.database.namespace.insert_loaded(value, generation_number);
                context.tasks.finish_load(&key);
            }
            Completion::Page { connection, timer, message } => {
                context.record_reply(timer, 1, SendPolicy::Immediate);
                context.outbox.send_reserved_to_client(
                    connection,
                    PAGE_RESERVATION_BYTES,
                    &message,
                );
            }
            Completion::DamagedKey(key) => {
                context.counters.damaged_read_count += 1;
                for waiter in context.tasks.cancel_load(&key) {
                    self.fail_task(context, waiter);
                }
            }
            Completion::DamagedPage { connection, tag } => {
                context.counters.damaged_read_count += 1;
                let reply = encode_value(&ShardMessage::Answered { tag, result: Err(Errno::EIO) });
                context.outbox.send_reserved_to_client(connection, PAGE_RESERVATION_BYTES, &reply);
            }
            Completion::Cleanup(batch) => crate::snapshot::finish_cleanup_scan(context, batch),
            Completion::Usage(scan) => crate::quota::handle_scan_step(context, scan),
            Completion::NameFilter(filter) => context.database.namespace.finish_filter_scan(filter),
            Completion::Checkpoint => self.checkpointer.finish_checkpoint(context),
        }
    }
}

#[cold]
fn fail_query(context: &mut Context, origin: Origin) {
    origin.send_response(context, Err(ReadFailure::Errno(Errno::EIO)), SendPolicy::Immediate);
}
