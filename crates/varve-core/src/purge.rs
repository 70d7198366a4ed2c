//! A shard's part in a purge: the record of files' uses, and the proof that none is unreported.
//!
//! A client opens a leased file without a request, and reports that later. So a purge first *marks* a
//! file, which revokes its leases and prevents new ones. A *collection* then asks every client for its
//! open files and unreported uses. A file that keeps its mark through both has no unknown use.
//!
//! | Step | What happens |
//! |---|---|
//! | 1. Select | The command lists the tree, and sends its inode numbers to their owner shards in batches. Those read them from their stores |
//! | 2. Mark | A shard revokes the leases of each match and grants no new one. So each open reaches it, and drops the mark |
//! | 3. Collect | Each shard asks every client for its open files and unreported opens. For one that does not answer, and after a failover, it waits the open lease term |
//! | 4. Remove | A second walk removes up to 64 files per transaction. That checks their marks and times, their whole path, and that no directory of the path was moved. An emptied directory must have had no other change |
//!
//! The cutoff of the times comes from the shards' [`crate::ClockHistory`], and is read again after step 3.
//!
//! A shard holds up to 1.8 million marks, in 34 MiB, and loses them in a failover. The steps repeat
//! until no match remains. A dry run performs steps 3 and 1. A server scans on at most four threads of
//! low priority, outside the shards' caches.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use varve_namespace::{Action, ReadError, Step, StoreKey};
use varve_proto::limits::{get_renewal_check_period, get_renewal_period};
use varve_proto::{
    ClientId, Errno, InodeId, LeaseKey, MAX_PURGE_NODE_COUNT, MAX_RENEWAL_INODE_COUNT,
    MonotonicTime, Notice, PurgeOutput, PurgeQuery, Query, QueryOutput, ShardMessage, Timestamp,
};
use varve_txn::coverage::record_mark;
use varve_txn::{LockSet, SendPolicy};

use crate::ConnectionId;
use crate::context::Context;
use crate::listing::Listings;
use crate::message::ReadFailure;
use crate::query::QueryTask;
use crate::store::StoreQuery;
use crate::task::Task;

/// The time without a query of any purge after which the marks are dropped.
const MARK_TIMEOUT: Duration = Duration::from_secs(3600);
/// Concurrent purges find their collection among this many completed ones.
const COMPLETED_ID_COUNT: usize = 64;

/// Its times, like those of `Purges::lost_clients`, are in the serving time of the open leases.
struct Collection {
    id: u64,
    tag: u64,
    /// A client that has not answered by then has been unresponsive for the open lease term.
    deadline: MonotonicTime,
    /// The clients that have answered, or that closed without an answer.
    finished_clients: BTreeSet<ClientId>,
}

#[derive(Default)]
pub(crate) struct Purges {
    collection: Option<Collection>,
    completed_ids: VecDeque<u64>,
    /// The clients that had leases on files when a connection ended, each until its reports are due.
    lost_clients: BTreeMap<ClientId, MonotonicTime>,
    last_query_time: MonotonicTime,
    /// Clients of an earlier incarnation may have opened files.
    pub(crate) had_files_at_start: bool,
}

/// Logs the `uses` that the inodes lack, and starts to load the uncached inodes. Returns one of those.
/// No reader waits for the record, and no lease is revoked.
fn record_uses(
    context: &mut Context,
    uses: impl IntoIterator<Item = (InodeId, Timestamp)>,
) -> Option<StoreKey> {
    let (mut actions, mut missing_key) = (Vec::<Action>::new(), None);
    for (inode, time) in uses {
        match context.database.namespace.plan_use(inode, time) {
            Ok(action) => actions.extend(action),
            Err(key) => context.start_load(missing_key.insert(key).clone(), None),
        }
    }
    if let Some(action) = actions.pop() {
        record_mark("use_recorded");
        let mut record = context.database.create_internal_record(action, context.now.wall);
        let create_step = |action| Step { shards: context.id.into(), action, expected_errno: None };
        record.steps.extend(actions.into_iter().map(create_step));
        context.database.commit_local(&record, &LockSet::default(), &mut context.outbox);
    }
    missing_key
}

/// Records an open that has reached the shard. The inode is cached.
#[inline]
pub(crate) fn record_open(context: &mut Context, inode: InodeId) -> Result<(), ReadFailure> {
    // An open may otherwise succeed as of its earlier lookup, and would then precede the purge.
    if context.database.namespace.get_inode_by_id(inode).is_ok_and(|it| it.is_purged()) {
        return Err(ReadFailure::Errno(Errno::ENOENT));
    }
    record_uses(context, [(inode, context.now.wall)]);
    Ok(())
}

/// Records that `inodes` are open until their next renewal is due, because their client may crash
/// before it. The renewal waits for no load: the next one records an inode that was not cached.
pub(crate) fn record_renewal(context: &mut Context, inodes: &[InodeId]) {
    let term = context.settings.open_lease_term;
    let period = get_renewal_period(term) + get_renewal_check_period(term);
    let time = context.now.wall.add_nanoseconds(period.as_nanos() as i64);
    record_uses(context, inodes.iter().map(|&inode| (inode, time)));
}

/// `task` has a `Query::ReportUses`.
pub(crate) fn answer_report(context: &mut Context, task: QueryTask) {
    let Query::ReportUses { holder, uses, tag, .. } = &task.query else {
        unreachable!("the caller has matched the query")
    };
    if uses.len() > MAX_RENEWAL_INODE_COUNT {
        return task.send_result(
            context,
            Err(ReadFailure::Errno(Errno::EINVAL)),
            SendPolicy::Immediate,
        );
    }
    let now = context.now.wall;
    let times =
        uses.iter().map(|&(inode, age)| (inode, now.add_nanoseconds(-1_000_000 * i64::from(age))));
    if let Some(key) = record_uses(context, times) {
        return context.wait_for_load(Task::Query(Box::new(task)), key);
    }
    if let Some(collection) = context.purges.collection.as_mut().filter(|it| Some(it.tag) == *tag) {
        collection.finished_clients.insert(*holder);
    }
    task.send_result(context, Ok(QueryOutput::Done), SendPolicy::AfterSync);
}

/// `task` has a `Query::Purge`.
pub(crate) fn answer_purge_query(context: &mut Context, listings: &mut Listings, task: QueryTask) {
    let Query::Purge { query, .. } = &task.query else {
        unreachable!("the caller has matched the query")
    };
    let Context { clock_recorder, database, leases, outbox, now, purges, .. } = context;
    let namespace = &mut database.namespace;
    purges.last_query_time = now.monotonic;
    let result = match &**query {
        PurgeQuery::GetClock => Ok(PurgeOutput::Clock {
            time: now.wall,
            recording_start: namespace.get_recording_start(),
        }),
        PurgeQuery::GetClockHistory => Ok(PurgeOutput::ClockHistory {
            past_clocks: clock_recorder.history.list_past_clocks(),
            recording_start: namespace.get_recording_start(),
        }),
        PurgeQuery::SelectUnchanged { directory, since } => {
            match namespace.validate_unchanged(directory.inode, *since) {
                Err(ReadError::Miss(key)) => {
                    return context.wait_for_load(Task::Query(Box::new(task)), key);
                }
                result => Ok(PurgeOutput::Selection(vec![result.is_ok()])),
            }
        }
        PurgeQuery::SelectUnused { nodes, since } if nodes.len() <= MAX_PURGE_NODE_COUNT => {
            namespace.purge_marks.record_cutoff(*since);
            let query = StoreQuery::Unused(namespace.start_selection(nodes, *since));
            return listings.start_query(context, task.origin, query);
        }
        PurgeQuery::MarkFiles(files) if files.len() <= MAX_PURGE_NODE_COUNT => {
            let marks = &mut namespace.purge_marks;
            for file in files.iter().filter(|file| marks.try_add_mark(file.inode)) {
                leases.revoke_key(LeaseKey::Inode(file.inode), now.monotonic, outbox);
            }
            Ok(PurgeOutput::Marks(files.iter().map(|it| marks.is_confirmed(it.inode)).collect()))
        }
        &PurgeQuery::CollectUses { id } => {
            Ok(PurgeOutput::Collection { is_complete: advance_collection(context, id) })
        }
        _ => Err(ReadFailure::Errno(Errno::EINVAL)),
    };
    task.send_result(
        context,
        result.map(|it| QueryOutput::Purge(it.into())),
        SendPolicy::Immediate,
    );
}

/// Returns whether the collection `id` is complete, and otherwise starts it once no other one runs.
fn advance_collection(context: &mut Context, id: u64) -> bool {
    if context.purges.collection.as_ref().is_some_and(|it| is_complete(context, it)) {
        let Purges { collection, completed_ids, .. } = &mut context.purges;
        completed_ids.truncate(COMPLETED_ID_COUNT - 1);
        completed_ids.push_front(collection.take().expect("it was checked").id);
        context.database.namespace.purge_marks.complete_collection();
    }
    let is_complete = context.purges.completed_ids.contains(&id);
    if !is_complete && context.purges.collection.is_none() {
        context.database.namespace.purge_marks.start_collection();
        context.purges.collection = Some(Collection {
            id,
            // An answer to an earlier incarnation's collection `id` must not count.
            tag: id ^ context.now.wall.0.cast_unsigned(),
            deadline: context.database.namespace.holds.compute_expiry(),
            finished_clients: BTreeSet::new(),
        });
        for client in BTreeSet::from_iter(context.leases.list_clients()) {
            context
                .leases
                .find_connection(client)
                .into_iter()
                .for_each(|it| request_report(context, it));
        }
    }
    is_complete
}

fn is_complete(context: &Context, collection: &Collection) -> bool {
    let (holds, purges) = (&context.database.namespace.holds, &context.purges);
    if holds.is_reclaim_paused() || purges.had_files_at_start && holds.may_lack_holders() {
        return false;
    }
    let connected = context.leases.list_clients().map(|client| (client, collection.deadline));
    let lost = purges.lost_clients.iter().map(|(client, expiry)| (*client, *expiry));
    connected.chain(lost).chain(holds.list_holders()).all(|(client, expiry)| {
        collection.finished_clients.contains(&client)
            || holds.has_expired(expiry.min(collection.deadline))
            || holds.is_released(client)
    })
}

/// Asks the client of `connection` for its uses, if a collection runs. The client applies the
/// revocations that precede the notice before it answers.
pub(crate) fn request_report(context: &mut Context, connection: ConnectionId) {
    if let Some(Collection { tag, .. }) = context.purges.collection {
        let message = ShardMessage::Notice(Notice::ReportUses { tag });
        context.outbox.send_to_client(connection, &message, SendPolicy::Immediate);
    }
}

/// Call it before the leases learn that `connection` has ended.
pub(crate) fn record_disconnection(context: &mut Context, connection: ConnectionId) {
    if let Some(client) = context.leases.find_file_lease_holder(connection) {
        context
            .purges
            .lost_clients
            .insert(client, context.database.namespace.holds.compute_expiry());
    }
}

/// A client reports its uses before it closes.
pub(crate) fn record_close(context: &mut Context, client: ClientId) {
    context.purges.lost_clients.remove(&client);
    context.purges.collection.iter_mut().for_each(|it| _ = it.finished_clients.insert(client));
}

pub(crate) fn run_sweep(context: &mut Context) {
    let Context { database, purges, now, .. } = context;
    purges.lost_clients.retain(|_, expiry| !database.namespace.holds.has_expired(*expiry));
    if now.monotonic - purges.last_query_time > MARK_TIMEOUT {
        purges.collection = None;
        database.namespace.purge_marks.clear_marks();
    }
}
