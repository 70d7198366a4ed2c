//! Reads of entries and inodes. A read of a locked key waits for the outcome.
//!
//! For a stat by name, the entry's shard fetches a remote inode, and then checks that the entry is
//! unlocked and has not changed.

use varve_namespace::{Namespace, ReadError, get_entry_lock, get_inode_lock, get_position_lock};
use varve_proto::{
    Attributes, ClientId, Credentials, DirectoryHandle, Errno, FileHandle, FileHold, FileKind,
    LeaseScope, MonotonicTime, Name, Node, Query, QueryOutput, Refusal, ShardId, ShardMessage,
};
use varve_txn::coverage::record_mark;
use varve_txn::{LockMode, LockSet, SendPolicy, WaiterId};

use crate::context::Context;
use crate::directory_read::DirectoryReads;
use crate::latency::RequestTimer;
use crate::lease::{EncodedLeaseUpdate, GrantBuilder};
use crate::listing::Listings;
use crate::message::ReadFailure;
use crate::path_walk::WalkPlan;
use crate::permission_fetch::{DirectoryLookup, FetchTimeout};
use crate::query_queue::ClientQuery;
use crate::recall::Recalls;
use crate::snapshot::{answer_catalog_request, start_snapshot_read};
use crate::stripe_read::StripeReads;
use crate::subscription::Subscriptions;
use crate::task::Task;
use crate::watch::Watch;
use crate::{ConnectionId, PeerMessage};

/// The sender of a query. A peer sends only `Query::GetAttributes`.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Origin {
    Client {
        connection: ConnectionId,
        tag: u64,
        timer: RequestTimer,
        lease_scope: Option<LeaseScope>,
    },
    Peer {
        shard: ShardId,
        tag: u64,
        lease_client: Option<ClientId>,
    },
}

impl Origin {
    /// Sends a retryable refusal and returns true, if the client has too many unsent bytes. A reply
    /// can be thousands of times as large as its query.
    #[inline]
    fn refuse_if_backlogged(self, context: &mut Context) -> bool {
        let Self::Client { connection, .. } = self else { return false };
        let is_backlogged = context.outbox.is_client_backlogged(connection);
        if is_backlogged {
            record_mark("query_refused_for_backlog");
            self.send_response(
                context,
                Err(ReadFailure::Unavailable(context.id)),
                SendPolicy::Immediate,
            );
        }
        is_backlogged
    }

    /// Returns the client that other shards grant their part of the result to.
    pub(crate) fn find_lease_client(self, context: &Context) -> Option<ClientId> {
        match self {
            Self::Client { connection, lease_scope: Some(LeaseScope::All), .. } => {
                context.leases.find_client(connection)
            }
            Self::Client { .. } => None,
            Self::Peer { lease_client, .. } => lease_client,
        }
    }

    /// Sends another shard's `update` to the client, ahead of the reply.
    #[inline]
    pub(crate) fn relay_update(self, context: &mut Context, update: &EncodedLeaseUpdate) {
        if let Self::Client { connection, tag, .. } = self {
            let append_message = |output: &mut _| update.append_message(tag, output);
            context.outbox.write_to_client(connection, append_message, SendPolicy::Immediate);
        }
    }

    #[inline]
    pub(crate) fn send_response(
        self,
        context: &mut Context,

        result: Result<QueryOutput, ReadFailure>,
        policy: SendPolicy,
    ) {
        match self {
            Self::Client { connection, tag, timer, .. } => {
                context.record_reply(timer, 1, policy);
                let message = match result {
                    Ok(output) => ShardMessage::Answered { tag, result: Ok(output) },
                    Err(ReadFailure::Errno(errno)) => {
                        ShardMessage::Answered { tag, result: Err(errno) }
                    }
                    Err(ReadFailure::Unavailable(shard)) => {
                        ShardMessage::Refused { tag, refusal: Refusal::Unavailable { shard } }
                    }
                };
                context.outbox.send_to_client(connection, &message, policy);
            }
            Self::Peer { shard, tag, .. } => {
                let result = result.map(|output| match output {
                    QueryOutput::Attributes(attributes) => attributes,
                    _ => unreachable!("a peer asks only for attributes"),
                });
                context.outbox.send_to_peers(
                    shard,
                    &PeerMessage::AttributesResponse { tag, result },
                    policy,
                );
            }
        }
    }
}

pub(crate) struct QueryTask {
    pub(crate) origin: Origin,
    pub(crate) caller: Credentials,
    pub(crate) query: Query,
    pub(crate) walk_plan: Option<Box<WalkPlan>>,
    pub(crate) deadline: MonotonicTime,
}

impl QueryTask {
    /// Sends `result`, after the grants of this shard's keys that the query reads.
    #[inline]
    pub(crate) fn send_result(
        &self,
        context: &mut Context,
        result: Result<QueryOutput, ReadFailure>,
        policy: SendPolicy,
    ) {
        if self.origin.refuse_if_backlogged(context) {
            return;
        }
        match self.origin {
            Origin::Client { connection, tag, lease_scope: Some(scope), .. } => {
                if let Some(mut builder) = GrantBuilder::new(context, connection, scope) {
                    builder.add_query(&self.query);
                    builder.send_with_reply(tag, policy);
                }
            }
            Origin::Peer { shard, tag, lease_client: Some(client) } => {
                if let Some(mut builder) =
                    GrantBuilder::for_client(context, client, LeaseScope::All)
                {
                    builder.add_query(&self.query);
                    builder.send_through_peer(shard, tag, policy);
                }
            }
            _ => {}
        }
        self.origin.send_response(context, result, policy);
    }
}

/// A stat by name that waits for the inode's owner shard.
pub(crate) struct RemoteStat {
    task: QueryTask,
    pub(crate) owner_shard: ShardId,
    /// On the entry and on its directory's permissions.
    watch: Watch,
}

/// The result of `evaluate_query`. It is valid only if the keys that were read are unlocked.
enum QueryStep {
    Done(QueryOutput),
    /// The entry's inode must be read at its owner shard.
    FetchAttributes(Node),
    /// The stripes must be read at one instant.
    ReadDirectory(DirectoryHandle),
    /// A store thread or a waiting task sends the answer.
    Delegated,
}

/// Returns the keys that a read of one entry depends on.
pub(crate) fn get_lookup_locks(parent: &DirectoryHandle, name: &Name) -> LockSet {
    [
        (get_inode_lock(parent.inode), LockMode::Read),
        (get_entry_lock(parent.inode, name), LockMode::Read),
    ]
    .into()
}

/// An unlocked entry always has its inode, so a missing one is damage, not a missing name.
pub(crate) fn convert_inode_errno(errno: Errno) -> Errno {
    if errno == Errno::ENOENT { Errno::EIO } else { errno }
}

/// Answers a query that reads one inode or stripe and nothing else. Gives `EINVAL` for any other.
#[inline]
pub(crate) fn read_inode(
    namespace: &mut Namespace,
    caller: &Credentials,
    query: &Query,
) -> Result<QueryOutput, ReadError> {
    Ok(match query {
        Query::GetAttributes { node: Node::File(file) } => {
            QueryOutput::Attributes(namespace.get_inode(*file)?.get_attributes(file.inode))
        }
        Query::GetPermissions { node } => {
            QueryOutput::Permissions(namespace.get_permissions(node)?)
        }
        Query::CheckAccess { node, access } => {
            namespace.get_access_control(node)?.check_access(caller, *access)?;
            QueryOutput::Done
        }
        Query::ReadLink { file } => {
            let extension = namespace.get_inode(*file)?.extension.as_ref();
            let extension =
                extension.filter(|_| file.kind == FileKind::Symlink).ok_or(Errno::EINVAL)?;
            QueryOutput::Bytes(extension.symlink_target.clone())
        }
        Query::GetXattr { node, name } if varve_proto::is_field_xattr(name) => QueryOutput::Bytes(
            namespace.get_reserved_fields(node)?.get_number(name).to_string().into(),
        ),
        Query::GetXattr { node, name } if varve_proto::is_acl_xattr(name) => {
            let mode = namespace.get_permissions(node)?.mode;
            QueryOutput::Bytes(namespace.get_acls(node)?.get_xattr(node, mode, name)?)
        }
        Query::GetXattr { node, name } => {
            let control = namespace.get_access_control(node)?;
            let value = namespace.get_xattrs(node)?.get_value(caller, node, &control, name)?;
            QueryOutput::Bytes(value.to_vec())
        }
        Query::ListXattrs { node } => {
            let acls = namespace.get_acls(node)?.clone();
            QueryOutput::Bytes(namespace.get_xattrs(node)?.list_names(caller, &acls))
        }
        Query::GetFileState { inode, access } => {
            QueryOutput::FileState(namespace.get_file_state(caller, *inode, *access)?.into())
        }
        Query::LocateDirectory { inode } => {
            let parent = namespace.get_position(*inode)?.parent;
            QueryOutput::Location { directory: namespace.get_handle(*inode)?, parent }
        }
        _ => return Err(Errno::EINVAL.into()),
    })
}

/// The state of the queries that take more than one step.
#[derive(Default)]
pub(crate) struct Reads {
    pub(crate) directories: DirectoryReads,
    pub(crate) stripes: StripeReads,
    pub(crate) listings: Listings,
    pub(crate) recalls: Recalls,
    pub(crate) subscriptions: Subscriptions,
    pub(crate) fetch_timeout: FetchTimeout,
}

impl Reads {
    #[inline]
    pub(crate) fn start_query(
        &mut self,
        context: &mut Context,
        ClientQuery { origin, caller, query, walk_plan }: ClientQuery,
    ) {
        self.run_query(
            context,
            QueryTask {
                origin,
                caller,
                query,
                walk_plan,
                deadline: context.now.monotonic + context.settings.request_timeout,
            },
        );
    }

    pub(crate) fn run_query(&mut self, context: &mut Context, task: QueryTask) {
        if task.origin.refuse_if_backlogged(context) {
            return;
        }

        let mut locks = LockSet::default();
        let step = self.evaluate_query(context, &task, &mut locks);
        if let Some(conflict) = context.database.locks.find_conflict(&locks, context.now.monotonic)
        {
            let deadline = task.deadline;
            return match context.find_blocking_shard(&conflict, deadline) {
                Some(shard) => task.origin.send_response(
                    context,
                    Err(ReadFailure::Unavailable(shard)),
                    SendPolicy::Immediate,
                ),
                None => context.wait_for_lock(Task::Query(Box::new(task)), &conflict, deadline),
            };
        }
        let result = match step {
            Ok(_) if let Query::ProbeHolder { inode, holder, .. } = task.query => {
                return self.recalls.probe_holder(context, task.origin, inode, holder);
            }
            Ok(_) if let Query::Quota { query, .. } = &task.query => {
                let query = query.clone();
                return crate::quota::run_quota_query(context, task, &query);
            }
            Ok(_) if let Query::Purge { .. } = task.query => {
                return crate::purge::answer_purge_query(context, &mut self.listings, task);
            }
            Ok(_) if let Query::ReportUses { .. } = task.query => {
                return crate::purge::answer_report(context, task);
            }
            Ok(_) if let Query::ScanUsage { .. } = task.query => {
                return crate::usage_scan::start_page_scan(context, &mut self.listings, task);
            }
            Ok(QueryStep::Done(output))
                if let Query::GetFileState { inode, access: 1.. } = task.query =>
            {
                crate::purge::record_open(context, inode).map(|()| output)
            }
            Ok(_) if let Query::AtSnapshot { .. } = task.query => {
                return start_snapshot_read(context, &mut self.listings, task);
            }
            Ok(_) if let Query::Catalog(request) = &task.query => {
                let request = request.clone();
                return answer_catalog_request(context, task, request);
            }
            // The shard's next leader must have the subscriptions.
            Ok(QueryStep::Done(output))
                if let Query::SetSubscriptions { .. }
                | Query::HoldFile { hold: FileHold::Claim(..), .. } = task.query =>
            {
                return task.send_result(context, Ok(output), SendPolicy::AfterSync);
            }
            Ok(QueryStep::Done(QueryOutput::FileUse(file_use))) => {
                let policy = context.get_read_policy(&locks);
                return self.recalls.answer_query(
                    context,
                    &self.subscriptions,
                    task,
                    file_use,
                    policy,
                );
            }
            Ok(QueryStep::Done(QueryOutput::Entry {
                node: Node::Directory(directory), ..
            })) => {
                let policy = context.get_read_policy(&locks);
                let lookup = DirectoryLookup { task, directory, policy };
                return lookup.start_fetch(context, &self.fetch_timeout);
            }
            Ok(QueryStep::Done(output)) => Ok(output),
            Ok(QueryStep::FetchAttributes(node)) => {
                return start_remote_stat(context, task, node, locks);
            }
            Ok(QueryStep::ReadDirectory(directory)) => {
                return self.directories.read_directory(
                    context,
                    &mut self.listings,
                    task,
                    &directory,
                );
            }
            Ok(QueryStep::Delegated) => return,
            Err(ReadError::Miss(key)) => {
                return context.wait_for_load(Task::Query(Box::new(task)), key);
            }
            Err(ReadError::Errno(errno)) => Err(ReadFailure::Errno(errno)),
        };
        task.send_result(context, result, context.get_read_policy(&locks));
    }

    /// Reads without regard to locks, and adds the keys that it read to `locks`.
    #[inline]
    fn evaluate_query(
        &mut self,
        context: &mut Context,
        task: &QueryTask,
        locks: &mut LockSet,
    ) -> Result<QueryStep, ReadError> {
        let caller = &task.caller;
        let mut add_read = |inode| locks.insert(get_inode_lock(inode), LockMode::Read);
        let output = match &task.query {
            Query::Lookup { parent, name, stats_file, .. } => {
                *locks = get_lookup_locks(parent, name);
                let (node, _) = context.database.namespace.find_entry(caller, parent, name)?;
                let node = node.ok_or(Errno::ENOENT)?;
                if *stats_file && !node.is_directory() {
                    return evaluate_stat(context, node, locks);
                }
                QueryOutput::Entry { node, lease: None }
            }
            Query::Stat { parent, name } => {
                *locks = get_lookup_locks(parent, name);
                let node = context
                    .database
                    .namespace
                    .find_entry(caller, parent, name)?
                    .0
                    .ok_or(Errno::ENOENT)?;
                return evaluate_stat(context, node, locks);
            }
            Query::GetAttributes { node: Node::Directory(directory) }
            | Query::OpenListing { directory } => {
                add_read(directory.inode);
                task.check_directory_access(
                    &context.database.namespace.get_stripe(directory)?.get_access_control(),
                )?;
                return Ok(QueryStep::ReadDirectory(*directory));
            }
            Query::GetAttributes { node }
            | Query::GetPermissions { node }
            | Query::CheckAccess { node, .. }
            | Query::GetXattr { node, .. }
            | Query::ListXattrs { node } => {
                add_read(node.get_inode());
                read_inode(&mut context.database.namespace, caller, &task.query)?
            }
            Query::ReadLink { file: FileHandle { inode, .. } }
            | Query::GetFileState { inode, .. } => {
                add_read(*inode);
                read_inode(&mut context.database.namespace, caller, &task.query)?
            }
            Query::ReadListing { listing, cursor, allows_newer } => {
                self.listings.start_page_read(context, task, listing, cursor, *allows_newer)?;
                return Ok(QueryStep::Delegated);
            }
            Query::RenewOpenLeases { holder, inodes, .. } => {
                context.database.namespace.holds.renew_open_leases(*holder, inodes);
                crate::purge::record_renewal(context, inodes);
                self.recalls.resend_notices(context, *holder);
                QueryOutput::Done
            }
            &Query::HoldFile { inode, holder, hold: FileHold::Claim(claim, action) } => {
                let (origin, key) = (task.origin, (inode, holder));
                let output =
                    self.subscriptions.run_claim_action(context, origin, key, claim, action);
                return Ok(output?.map_or(QueryStep::Delegated, QueryStep::Done));
            }
            Query::HoldFile { inode, holder, hold } => {
                context.database.namespace.hold_file(*inode, *holder, *hold)?
            }
            Query::SetSubscriptions { holder, sequence, inodes, is_subscribed: true, .. } => {
                self.subscriptions.add_subscriptions(context, *holder, *sequence, inodes);
                QueryOutput::Done
            }
            Query::SetSubscriptions { holder, sequence, inodes, .. } => {
                self.subscriptions.remove_subscriptions(context, *holder, *sequence, inodes);
                QueryOutput::Done
            }
            &Query::PublishChange { inode, holder, min_size, pending_tag } => {
                let change = (inode, holder, min_size);
                self.subscriptions.publish_change(context, task.origin, change, pending_tag)?;
                return Ok(QueryStep::Delegated);
            }
            &Query::ConfirmChange { inode, holder, tag, size_only_sequence } => {
                self.subscriptions.confirm_change(
                    context,
                    (inode, holder),
                    tag,
                    size_only_sequence,
                );
                QueryOutput::Done
            }
            Query::UseFile { inode, holder, intent, .. } => {
                add_read(*inode);
                let file_use = context.database.namespace.use_file(*inode, *holder, *intent)?;
                QueryOutput::FileUse(file_use.into())
            }
            Query::FileLocks { inode, query } => {
                add_read(*inode);
                context.database.namespace.query_file_locks(*inode, query)?
            }
            Query::ProbeHolder { .. } => QueryOutput::Done,
            Query::ReportWrites { holder, tag, report, .. } => {
                self.recalls.handle_report(context, *holder, *tag, *report);
                QueryOutput::Done
            }
            Query::ReportRefusedFlush { inode, holder } => {
                self.recalls.handle_refused_flush(context, *holder, *inode);
                QueryOutput::Done
            }
            Query::LocateDirectory { inode } => {
                add_read(*inode);
                locks.insert(get_position_lock(*inode), LockMode::Read);
                read_inode(&mut context.database.namespace, caller, &task.query)?
            }
            Query::Diff(_) => return Err(Errno::EINVAL.into()),
            Query::Catalog(_)
            | Query::AtSnapshot { .. }
            | Query::Quota { .. }
            | Query::Purge { .. }
            | Query::ReportUses { .. }
            | Query::ScanUsage { .. } => QueryOutput::Done,
            Query::GetStatus { .. }
            | Query::GetActivity { .. }
            | Query::GetPreferredLeaders { .. } => {
                unreachable!("`ShardStateMachine::receive_query` answers monitoring queries")
            }
        };
        Ok(QueryStep::Done(output))
    }

    pub(crate) fn handle_attributes_response(
        &mut self,
        context: &mut Context,
        peer: ShardId,
        waiter: WaiterId,
        result: Result<Attributes, ReadFailure>,
    ) {
        if let Some(Task::RemoteStat(stat)) =
            context.tasks.take_task(waiter, |task| matches!(task, Task::RemoteStat(_)))
        {
            self.finish_remote_stat(context, *stat, Some(result));
        } else {
            context.membership.record_late_response(peer, context.now.monotonic);
        }
    }

    /// The inode was read between two reads of the entry. If the entry is unlocked and unchanged,
    /// both held at the instant of that read.
    pub(crate) fn finish_remote_stat(
        &mut self,
        context: &mut Context,
        stat: RemoteStat,
        result: Option<Result<Attributes, ReadFailure>>,
    ) {
        let RemoteStat { task, owner_shard, watch } = stat;
        let is_entry_stable = context.database.end_watch(&watch);
        let result = match result.unwrap_or(Err(ReadFailure::Unavailable(owner_shard))) {
            Err(ReadFailure::Unavailable(shard)) => Err(ReadFailure::Unavailable(shard)),
            _ if !is_entry_stable && context.now.monotonic >= task.deadline => {
                Err(ReadFailure::Unavailable(context.id))
            }
            _ if !is_entry_stable => {
                record_mark("stat_entry_changed");
                return self.run_query(context, task);
            }
            Ok(attributes) => Ok(QueryOutput::Attributes(attributes)),
            Err(ReadFailure::Errno(errno)) => Err(ReadFailure::Errno(convert_inode_errno(errno))),
        };
        task.send_result(context, result, context.get_read_policy(&watch.locks));
    }
}

/// Passes on the grant of the owner shard for which the stat `waiter` waits.
pub(crate) fn relay_attributes_grant(
    context: &mut Context,
    waiter: WaiterId,
    update: &EncodedLeaseUpdate,
) {
    if let Some(Task::RemoteStat(stat)) = context.tasks.get_task(waiter) {
        stat.task.origin.relay_update(context, update);
    }
}

#[inline]
fn evaluate_stat(
    context: &mut Context,
    node: Node,
    locks: &mut LockSet,
) -> Result<QueryStep, ReadError> {
    match node {
        Node::File(file) if file.inode.get_owner_shard() == context.id => {
            locks.insert(get_inode_lock(file.inode), LockMode::Read);
            match context.database.namespace.get_inode(file) {
                Ok(inode) => {
                    Ok(QueryStep::Done(QueryOutput::Attributes(inode.get_attributes(file.inode))))
                }
                Err(ReadError::Errno(errno)) => Err(convert_inode_errno(errno).into()),
                Err(miss) => Err(miss),
            }
        }
        _ => Ok(QueryStep::FetchAttributes(node)),
    }
}

fn start_remote_stat(context: &mut Context, task: QueryTask, node: Node, locks: LockSet) {
    let owner_shard = node.get_inode().get_owner_shard();
    if !context.membership.is_reachable(owner_shard) {
        let deadline = task.deadline.min(context.membership.get_failover_deadline(owner_shard));
        if context.now.monotonic < deadline {
            let waiter = context.tasks.suspend_task(Task::Query(Box::new(task)), deadline);
            return context.tasks.add_failover_waiter(owner_shard, waiter);
        }
        return task.origin.send_response(
            context,
            Err(ReadFailure::Unavailable(owner_shard)),
            SendPolicy::Immediate,
        );
    }
    // The owner shard times out first, because it knows better which shard blocks the read.
    let timeout = context.settings.request_timeout * 5 / 4;
    let deadline =
        context.membership.compute_call_deadline(owner_shard, timeout, context.now.monotonic);
    let lease_client = task.origin.find_lease_client(context);
    let stat = RemoteStat { task, owner_shard, watch: context.database.start_watch(locks) };
    let tag = context.tasks.suspend_task(Task::RemoteStat(Box::new(stat)), deadline).0;
    context.outbox.send_to_peers(
        owner_shard,
        &PeerMessage::AttributesRequest { tag, node, lease_client },
        SendPolicy::Immediate,
    );
}
