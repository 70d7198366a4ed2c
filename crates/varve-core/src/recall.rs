//! `Query::UseFile` on a file that has an exclusive lease: the notice to the holder, and the wait
//! for its report. The lease itself is part of the inode.

use std::collections::BTreeMap;
use std::time::Duration;

use varve_proto::{
    ClientId, FileIntent, FileUse, MonotonicTime, Notice, Query, QueryOutput, Sharing, WriteReport,
};
use varve_txn::coverage::record_mark;
use varve_txn::{SendPolicy, WaiterId};

use crate::ConnectionId;
use crate::context::Context;
use crate::query::{Origin, QueryTask};
use crate::task::Task;

/// After this time, a stat returns the committed values, and a recall is repeated by its sender.
const REPORT_TIMEOUT: Duration = Duration::from_millis(1100);

struct WaitingQuery {
    origin: Origin,
    file_use: Box<FileUse>,
    notice: Notice,
    /// That of the inode's read. A notice must not name a lease that a crash could undo.
    policy: SendPolicy,
    /// The holder's connection that carried the notice.
    connection: Option<ConnectionId>,
}

/// A holder has not answered a notice in time.
struct Silence {
    /// The silence ends with a report, or when the holder's connection is another one.
    connection: Option<ConnectionId>,
    expiry: MonotonicTime,
}

#[derive(Default)]
pub(crate) struct Recalls {
    /// By holder and by the `Task::Recall` that is the query's timer.
    queries: BTreeMap<(ClientId, WaiterId), WaitingQuery>,
    silences: BTreeMap<ClientId, Silence>,
}

impl Recalls {
    /// Answers `task` with `file_use`, after the report of the lease's holder if it needs one.
    pub(crate) fn answer_query(
        &mut self,
        context: &mut Context,
        task: QueryTask,
        file_use: Box<FileUse>,
        policy: SendPolicy,
    ) {
        let QueryTask { origin, query, .. } = task;
        let Query::UseFile { inode, holder: client, intent } = query else {
            unreachable!("only `Query::UseFile` returns a `FileUse`")
        };
        let data = file_use.state.data.as_ref().expect("`use_file` requires a data state");
        let needs_report = |holder| match intent {
            FileIntent::Stat => !self.is_silent(context, holder),
            FileIntent::Read | FileIntent::Write => holder != client,
        };
        let holder = match data.sharing {
            Sharing::Exclusive(holder) if !file_use.can_end_writing && needs_report(holder) => {
                holder
            }
            _ => return origin.send_response(context, Ok(QueryOutput::FileUse(file_use)), policy),
        };
        let deadline = context.now.monotonic + REPORT_TIMEOUT;
        let waiter = context.tasks.suspend_task(Task::Recall(holder), deadline);
        let notice = match intent {
            FileIntent::Stat => Notice::RequestReport { inode, tag: waiter.0 },
            _ => Notice::RecallLease { inode, generation: data.generation, tag: waiter.0 },
        };
        let mut query = WaitingQuery { origin, file_use, notice, policy, connection: None };
        query.send_notice(context, holder);
        self.queries.insert((holder, waiter), query);
    }

    fn is_silent(&self, context: &Context, holder: ClientId) -> bool {
        let connection = context.leases.find_connection(holder);
        let silence = self.silences.get(&holder);
        silence.is_some_and(|silence| connection.is_none() || connection == silence.connection)
    }

    /// Sends the notices that `holder` may have missed while it was not connected.
    pub(crate) fn resend_notices(&mut self, context: &mut Context, holder: ClientId) {
        let keys = (holder, WaiterId(0))..=(holder, WaiterId(u64::MAX));
        for (_, query) in self.queries.range_mut(keys) {
            query.send_notice(context, holder);
        }
    }

    pub(crate) fn handle_report(
        &mut self,
        context: &mut Context,
        holder: ClientId,
        waiter: WaiterId,
        report: Option<WriteReport>,
    ) {
        self.silences.remove(&holder);
        if let Some(mut query) = self.queries.remove(&(holder, waiter)) {
            context.tasks.take_task(waiter, |_| true);
            query.file_use.report = report;
            query.send_answer(context);
        }
    }

    pub(crate) fn handle_timeout(
        &mut self,
        context: &mut Context,
        holder: ClientId,
        waiter: WaiterId,
    ) {
        let query = self.queries.remove(&(holder, waiter)).expect("each timer has its query");
        // A recall also takes long if the holder has much to flush.
        if let Notice::RequestReport { .. } = query.notice {
            record_mark("lease_holder_silent");
            let expiry = context.now.monotonic + 2 * context.settings.hold_term;
            self.silences.insert(holder, Silence { connection: query.connection, expiry });
        }
        query.send_answer(context);
    }

    pub(crate) fn remove_expired(&mut self, now: MonotonicTime) {
        self.silences.retain(|_, silence| now < silence.expiry);
    }
}

impl WaitingQuery {
    /// Does nothing if the holder's current connection has carried the notice.
    fn send_notice(&mut self, context: &mut Context, holder: ClientId) {
        if let Some(connection) = context.leases.find_connection(holder)
            && self.connection.replace(connection) != Some(connection)
        {
            let policy = match self.notice {
                Notice::RequestReport { .. } => SendPolicy::Immediate,
                _ => self.policy,
            };
            let message = varve_proto::ShardMessage::Notice(self.notice);
            context.outbox.send_to_client(connection, &message, policy);
        }
    }

    fn send_answer(self, context: &mut Context) {
        self.origin.send_response(context, Ok(QueryOutput::FileUse(self.file_use)), self.policy);
    }
}
