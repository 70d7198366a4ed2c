//! `Query::UseFile` on a file that has an exclusive lease: the notices to the holder, and the wait
//! for its report. The lease itself is part of the inode.
//!
//! Every query sends `Notice::RequestReport`, which a running holder answers at once. A recall also
//! sends `Notice::RecallLease`, whose answer follows the flush. Only a holder that misses the first
//! answer, and sends nothing else meanwhile, is unresponsive. Its file may be read without its report
//! once its open lease has expired too. A query waits for a running holder's flush, unless servers
//! have refused that for the open lease term.

use std::collections::BTreeMap;
use std::time::Duration;

use varve_proto::limits::add_drift_margin;
use varve_proto::{
    ClientId, Errno, FileGeneration, FileIntent, FileUse, Holdings, InodeId, MonotonicTime, Notice,
    Query, QueryOutput, ShardMessage, Sharing, WriteReport,
};
use varve_txn::coverage::record_mark;
use varve_txn::{SendPolicy, WaiterId};

use crate::ConnectionId;
use crate::context::Context;
use crate::message::ReadFailure;
use crate::query::{Origin, QueryTask};
use crate::subscription::Subscriptions;
use crate::task::Task;

/// For this long after a start or takeover, a holder without a connection is not unresponsive: it may
/// still be looking for this shard.
const RECONNECTION_TIME: Duration = Duration::from_secs(5);
/// Bounds the rate at which a timer is set again while the serving time stands still.
pub(crate) const MIN_TIMER_DELAY: Duration = Duration::from_millis(10);
/// Distinguishes the tag of a query's `RecallLease` from that of its `RequestReport`.
const RECALL_TAG_BIT: u64 = 1;

/// The fields of a `Notice::RecallLease`.
#[derive(Clone, Copy)]
struct Recall {
    generation: FileGeneration,
    read_end: Option<u64>,
}

struct WaitingQuery {
    origin: Origin,
    inode: InodeId,
    /// `None` for `Query::ProbeHolder`.
    file_use: Option<Box<FileUse>>,
    /// `None` for a stat.
    recall: Option<Recall>,
    may_have_subscribers: bool,
    /// `SendPolicy` of the query that read the inode.
    policy: SendPolicy,
    /// The holder's connection that carried the notices.
    connection: Option<ConnectionId>,
    /// In serving time, which stops while this shard cannot read the holder's answer.
    deadline: Duration,
    timer: Option<WaiterId>,
    is_acknowledged: bool,
    /// A request of the holder has arrived since this query, so a timeout starts no `UnresponsivePeriod`.
    has_holder_contact: bool,
    /// The holder has reported that it has no buffered writes.
    is_flushed: bool,
}

/// A holder has not answered a notice in time. That lasts until `record_contact` or a reconnection.
struct UnresponsivePeriod {
    connection: Option<ConnectionId>,
    /// A renewal or a new lease changes it.
    holder_expiry: Option<MonotonicTime>,
    removal_time: MonotonicTime,
}

/// The repeated recalls of one lease, whose holder answers but has not finished its flush.
struct FlushWait {
    /// In serving time.
    start_time: Duration,
    removal_time: MonotonicTime,
}

#[derive(Default)]
pub(crate) struct Recalls {
    /// By holder and by tag, which lacks `RECALL_TAG_BIT`.
    queries: BTreeMap<(ClientId, u64), WaitingQuery>,
    /// The tag of the query of each `Task::Recall`.
    timer_tags: BTreeMap<WaiterId, u64>,
    last_tag: u64,
    unresponsive_periods: BTreeMap<ClientId, UnresponsivePeriod>,
    flush_waits: BTreeMap<(InodeId, FileGeneration), FlushWait>,
}

pub(crate) fn get_serving_time(context: &Context) -> Duration {
    context.database.namespace.holds.get_serving_time()
}

/// Returns false once `holder` has sent no renewal for the open lease term.
pub(crate) fn is_holder_alive(context: &Context, holder: ClientId) -> bool {
    context.database.namespace.holds.is_holder_alive(holder)
}

pub(crate) fn compute_report_deadline(context: &Context) -> Duration {
    get_serving_time(context) + add_drift_margin(context.settings.lease_term)
}

/// Makes idle holders send a report that no query waits for, which shows that they reach the shard.
pub(crate) fn request_contact(context: &mut Context) {
    let notice = ShardMessage::Notice(Notice::RequestReport {
        inode: InodeId::ROOT,
        tag: 0,
        may_have_subscribers: false,
    });
    /// All holders may be dead, so this many other clients are asked too.
    const MAX_OTHER_CLIENT_COUNT: usize = 16;
    let holders = context.database.namespace.holds.take_holders_to_probe();
    if holders.is_empty() {
        return;
    }
    let others = context.leases.list_clients().take(MAX_OTHER_CLIENT_COUNT);
    for holder in std::collections::BTreeSet::from_iter(holders.into_iter().chain(others)) {
        if let Some(connection) = context.leases.find_connection(holder) {
            context.outbox.send_to_client(connection, &notice, SendPolicy::Immediate);
        }
    }
}

impl Recalls {
    /// Answers `task` with `file_use`, after the report of the lease's holder if it needs one.
    pub(crate) fn answer_query(
        &mut self,
        context: &mut Context,
        subscriptions: &Subscriptions,
        task: QueryTask,
        mut file_use: Box<FileUse>,
        policy: SendPolicy,
    ) {
        let QueryTask { origin, query, .. } = task;
        let Query::UseFile { inode, holder: client, intent, awaits_unresponsive_holder } = query
        else {
            unreachable!("only `Query::UseFile` returns a `FileUse`")
        };
        self.record_contact(context, client);
        let data = file_use.state.data.as_ref().expect("`use_file` requires a data state");
        let read_end = if let FileIntent::ReadBelow { end } = intent { Some(end) } else { None };
        let recall = (intent != FileIntent::Stat)
            .then_some(Recall { generation: data.lease.generation, read_end });
        let holder = match data.lease.sharing {
            Sharing::Exclusive(holder) if holder != client || intent == FileIntent::Stat => holder,
            _ => return origin.send_response(context, Ok(QueryOutput::FileUse(file_use)), policy),
        };
        if let Some(delay) = context.database.namespace.holds.find_release_delay(holder) {
            return self.answer_for_evicted(
                context,
                (origin, policy),
                (inode, holder),
                (file_use, intent),
                delay,
            );
        }
        // A writer waits here even for an unresponsive holder, which limits the rate of its queries.
        let is_unresponsive = !intent.is_write() && self.is_unresponsive(context, holder);
        let is_expired = is_unresponsive && !is_holder_alive(context, holder);
        if file_use.can_end_writing
            || is_expired
            || (is_unresponsive && !awaits_unresponsive_holder)
        {
            file_use.is_holder_unresponsive = is_unresponsive;
            file_use.is_holder_expired = is_expired;
            return origin.send_response(context, Ok(QueryOutput::FileUse(file_use)), policy);
        }
        let subject = (inode, Some(file_use), recall, subscriptions.has_subscribers(inode, holder));
        self.start_wait(context, origin, holder, subject, policy);
    }

    /// The lease of the evicted `holder` can be taken after `delay`. A stat need not wait, because the
    /// committed state is final.
    #[cold]
    fn answer_for_evicted(
        &mut self,
        context: &mut Context,
        (origin, policy): (Origin, SendPolicy),
        (inode, holder): (InodeId, ClientId),
        (file_use, intent): (Box<FileUse>, FileIntent),
        delay: Duration,
    ) {
        if intent == FileIntent::Stat || file_use.can_end_writing {
            return origin.send_response(context, Ok(QueryOutput::FileUse(file_use)), policy);
        }
        // As after an acknowledgement, the timeout makes the sender ask again.
        let query = WaitingQuery {
            deadline: get_serving_time(context) + delay,
            is_acknowledged: true,
            has_holder_contact: true,
            ..WaitingQuery::new(origin, inode, Some(file_use), policy)
        };
        let key = self.allocate_key(holder);
        self.suspend_query(context, key, query);
    }

    /// Answers the queries that wait for the evicted `holder`. Their senders ask again.
    pub(crate) fn end_waits(&mut self, context: &mut Context, holder: ClientId) {
        let queries = self.queries.extract_if((holder, 0)..=(holder, u64::MAX), |_, _| true);
        for (_, query) in Vec::from_iter(queries) {
            self.answer_before_timeout(context, query);
        }
    }

    pub(crate) fn add_waiters(&self, context: &Context, holdings: &mut Holdings) {
        for (&(holder, _), query) in &self.queries {
            if let Origin::Client { connection, .. } = query.origin
                && let Some(waiter) = context.leases.find_client(connection)
            {
                holdings.get_or_insert_client(holder).add_waiter(waiter, query.inode);
            }
        }
    }

    /// Answers `Query::ProbeHolder`.
    pub(crate) fn probe_holder(
        &mut self,
        context: &mut Context,
        origin: Origin,
        inode: InodeId,
        holder: ClientId,
    ) {
        let policy = SendPolicy::Immediate;
        if context.leases.find_connection(holder).is_none() || self.is_unresponsive(context, holder)
        {
            return origin.send_response(context, Err(ReadFailure::Errno(Errno::ESTALE)), policy);
        }
        self.start_wait(context, origin, holder, (inode, None, None, true), policy);
    }

    fn start_wait(
        &mut self,
        context: &mut Context,
        origin: Origin,
        holder: ClientId,
        (inode, file_use, recall, may_have_subscribers): (
            InodeId,
            Option<Box<FileUse>>,
            Option<Recall>,
            bool,
        ),
        policy: SendPolicy,
    ) {
        let key = self.allocate_key(holder);
        let mut query = WaitingQuery {
            recall,
            may_have_subscribers,
            deadline: compute_report_deadline(context).max(RECONNECTION_TIME),
            ..WaitingQuery::new(origin, inode, file_use, policy)
        };
        query.send_notices(context, key);
        self.suspend_query(context, key, query);
    }

    fn allocate_key(&mut self, holder: ClientId) -> (ClientId, u64) {
        self.last_tag += 2 * RECALL_TAG_BIT;
        (holder, self.last_tag)
    }

    fn suspend_query(&mut self, context: &mut Context, key: (ClientId, u64), query: WaitingQuery) {
        let delay = (query.deadline - get_serving_time(context)).max(MIN_TIMER_DELAY);
        let wake_time = context.now.monotonic + delay;
        let timer = context.tasks.suspend_task(Task::Recall(key.0), wake_time);
        self.timer_tags.insert(timer, key.1);
        self.queries.insert(key, WaitingQuery { timer: Some(timer), ..query });
    }

    fn is_unresponsive(&self, context: &Context, holder: ClientId) -> bool {
        let holds = &context.database.namespace.holds;
        let connection = context.leases.find_connection(holder);
        let is_current = |unresponsive_period: &UnresponsivePeriod| {
            unresponsive_period.holder_expiry == holds.get_holder_expiry(holder)
                && (connection.is_none() || connection == unresponsive_period.connection)
        };
        self.unresponsive_periods.get(&holder).is_some_and(is_current)
            || (connection.is_none() && !holds.is_holder_alive(holder))
    }

    /// Ends the unresponsive period of the client on `connection`. Whoever sees its change then waits for its
    /// earlier writes.
    #[inline]
    pub(crate) fn record_change(&mut self, context: &Context, connection: ConnectionId) {
        if !(self.unresponsive_periods.is_empty() && self.queries.is_empty())
            && let Some(client) = context.leases.find_client(connection)
        {
            self.record_contact(context, client);
        }
    }

    fn record_contact(&mut self, context: &Context, holder: ClientId) {
        self.unresponsive_periods.remove(&holder);
        for (_, query) in self.queries.range_mut((holder, 0)..=(holder, u64::MAX)) {
            query.has_holder_contact = true;
            // The answer may be queued behind the holder's other requests.
            if !query.is_acknowledged {
                query.deadline = query.deadline.max(compute_report_deadline(context));
            }
        }
    }

    /// Sends the notices that `holder` may have missed while it was not connected.
    pub(crate) fn resend_notices(&mut self, context: &mut Context, holder: ClientId) {
        self.record_contact(context, holder);
        for (&key, query) in self.queries.range_mut((holder, 0)..=(holder, u64::MAX)) {
            query.send_notices(context, key);
        }
    }

    pub(crate) fn handle_report(
        &mut self,
        context: &mut Context,
        holder: ClientId,
        tag: u64,
        report: Option<WriteReport>,
    ) {
        self.record_contact(context, holder);
        let key = (holder, tag & !RECALL_TAG_BIT);
        let Some(query) = self.queries.get_mut(&key) else { return };
        query.is_acknowledged = true;
        if query.recall.is_some() && tag & RECALL_TAG_BIT == 0 {
            return;
        }
        let mut query = self.queries.remove(&key).expect("the query was found above");
        query.file_use.iter_mut().for_each(|it| it.report = report);
        query.is_flushed = !report.is_some_and(|it| it.has_buffered_writes);
        if let Some(recall) = query.recall {
            self.flush_waits.remove(&(query.inode, recall.generation));
        } else if query.file_use.is_none() && !query.is_flushed {
            // The owner shard records no wait for an expired holder.
            context.record_client_wait(query.inode, holder);
        }
        self.answer_before_timeout(context, query);
    }

    /// Handles `Query::ReportRefusedFlush`.
    pub(crate) fn handle_refused_flush(
        &mut self,
        context: &mut Context,
        holder: ClientId,
        inode: InodeId,
    ) {
        let is_recall =
            |_: &_, query: &mut WaitingQuery| query.inode == inode && query.recall.is_some();
        let queries = self.queries.extract_if((holder, 0)..=(holder, u64::MAX), is_recall);
        for (_, query) in Vec::from_iter(queries) {
            context.record_long_client_wait(inode, holder, context.settings.open_lease_term);
            self.cancel_timer(context, &query);
            query.origin.send_response(
                context,
                Err(ReadFailure::Errno(Errno::ENOSPC)),
                query.policy,
            );
        }
    }

    fn cancel_timer(&mut self, context: &mut Context, query: &WaitingQuery) {
        let timer = query.timer.expect("`suspend_query` sets the timer");
        self.timer_tags.remove(&timer);
        context.tasks.take_task(timer, |_| true);
    }

    fn answer_before_timeout(&mut self, context: &mut Context, query: WaitingQuery) {
        self.cancel_timer(context, &query);
        query.send_answer(context);
    }

    /// Lists `holder` in the status once its flush has delayed recalls for the open lease term.
    fn record_flush_wait(
        &mut self,
        context: &mut Context,
        holder: ClientId,
        key: (InodeId, FileGeneration),
    ) {
        let (time, term) = (get_serving_time(context), context.settings.open_lease_term);
        let removal_time = context.now.monotonic + term;
        let wait =
            self.flush_waits.entry(key).or_insert(FlushWait { start_time: time, removal_time });
        wait.removal_time = removal_time;
        if time - wait.start_time >= term {
            context.record_long_client_wait(key.0, holder, time - wait.start_time);
        }
    }

    pub(crate) fn handle_timeout(
        &mut self,
        context: &mut Context,
        holder: ClientId,
        timer: WaiterId,
    ) {
        let key = (holder, self.timer_tags.remove(&timer).expect("each timer has a tag"));
        let mut query = self.queries.remove(&key).expect("each timer has its query");
        if get_serving_time(context) < query.deadline {
            return self.suspend_query(context, key, query);
        }
        // After an acknowledgement, the holder is still flushing, and the sender asks again.
        if let Some(file_use) = query.file_use.as_mut().filter(|_| !query.is_acknowledged) {
            file_use.is_holder_unresponsive = true;
            file_use.is_holder_expired =
                !query.has_holder_contact && !is_holder_alive(context, holder);
            context.record_client_wait(query.inode, holder);
        } else if let Some(recall) = query.recall {
            self.record_flush_wait(context, holder, (query.inode, recall.generation));
        }
        if !query.has_holder_contact {
            record_mark("lease_holder_unresponsive");
            let unresponsive_period = UnresponsivePeriod {
                connection: query.connection,
                holder_expiry: context.database.namespace.holds.get_holder_expiry(holder),
                removal_time: context.now.monotonic + 2 * context.settings.open_lease_term,
            };
            self.unresponsive_periods.insert(holder, unresponsive_period);
            if let Some(connection) = query.connection {
                let notice = ShardMessage::Notice(Notice::DeclaredUnresponsive);
                context.outbox.send_to_client(connection, &notice, SendPolicy::Immediate);
            }
            let keys = (holder, 0)..=(holder, u64::MAX);
            let probes = self.queries.extract_if(keys, |_, query| query.file_use.is_none());
            for (_, probe) in Vec::from_iter(probes) {
                self.answer_before_timeout(context, probe);
            }
        }
        query.send_answer(context);
    }

    pub(crate) fn remove_expired(&mut self, now: MonotonicTime) {
        self.flush_waits.retain(|_, wait| now < wait.removal_time);
        self.unresponsive_periods
            .retain(|_, unresponsive_period| now < unresponsive_period.removal_time);
    }
}

impl WaitingQuery {
    fn new(
        origin: Origin,
        inode: InodeId,
        file_use: Option<Box<FileUse>>,
        policy: SendPolicy,
    ) -> Self {
        Self {
            origin,
            inode,
            file_use,
            recall: None,
            may_have_subscribers: false,
            policy,
            connection: None,
            deadline: Duration::ZERO,
            timer: None,
            is_acknowledged: false,
            has_holder_contact: false,
            is_flushed: false,
        }
    }

    /// Does nothing if the holder's current connection has carried the notices.
    fn send_notices(&mut self, context: &mut Context, (holder, tag): (ClientId, u64)) {
        let Some(connection) = context.leases.find_connection(holder) else { return };
        if self.connection.replace(connection) == Some(connection) {
            return;
        }
        self.deadline = compute_report_deadline(context);
        let Self { inode, may_have_subscribers, .. } = *self;
        let mut send_notice = |notice, policy| {
            context.outbox.send_to_client(connection, &ShardMessage::Notice(notice), policy);
        };
        send_notice(
            Notice::RequestReport { inode, tag, may_have_subscribers },
            SendPolicy::Immediate,
        );
        if let Some(Recall { generation, read_end }) = self.recall {
            // This notice must not name a lease that a crash could undo.
            let tag = tag | RECALL_TAG_BIT;
            send_notice(Notice::RecallLease { inode, generation, tag, read_end }, self.policy);
        }
    }

    fn send_answer(self, context: &mut Context) {
        let result = match self.file_use {
            Some(file_use) => Ok(QueryOutput::FileUse(file_use)),
            None if self.has_holder_contact => {
                Ok(QueryOutput::HolderProbed { may_have_buffered_writes: !self.is_flushed })
            }
            None => Err(ReadFailure::Errno(Errno::ESTALE)),
        };
        self.origin.send_response(context, result, self.policy);
    }
}
