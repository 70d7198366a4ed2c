//! A mount follows each lookup of a directory with a read of its permissions. The entry's shard
//! saves that request: it gets the grant from one of the stripes, in a frame that peers share.
//! A lookup with a hint gets the grants of [its whole path](crate::path_walk) in the same way.

use std::collections::VecDeque;
use std::time::Duration;

use varve_namespace::ReadError;
use varve_proto::{
    ClientId, DirectoryHandle, LeaseScope, MonotonicTime, Node, Query, QueryOutput, ShardId,
};
use varve_txn::coverage::record_mark;
use varve_txn::{SendPolicy, WaiterId};

use crate::PeerMessage;
use crate::context::Context;
use crate::lease::{EncodedLeaseUpdate, GrantBuilder};
use crate::path_walk::{WalkPlan, WalkStep};
use crate::query::{Origin, QueryTask};
use crate::task::Task;

const MIN_FETCH_TIMEOUT: Duration = Duration::from_millis(20);
const ROUND_TRIP_FACTOR: u32 = 4;
const MAX_SAMPLE_COUNT: usize = 7;

/// How long a lookup waits for the next response. It depends on no other shard, so it then goes on
/// without the remaining grants.
#[derive(Default)]
pub(crate) struct FetchTimeout {
    /// The latest round trips, one for each peer, so that one slow peer does not raise their median.
    samples: VecDeque<(ShardId, Duration)>,
    median_round_trip: Duration,
}

impl FetchTimeout {
    fn record_round_trip(&mut self, peer: ShardId, round_trip: Duration) {
        self.samples.retain(|sample| sample.0 != peer);
        self.samples.truncate(MAX_SAMPLE_COUNT - 1);
        self.samples.push_front((peer, round_trip));
        let mut round_trips = Vec::from_iter(self.samples.iter().map(|sample| sample.1));
        self.median_round_trip = *round_trips.select_nth_unstable((self.samples.len() - 1) / 2).1;
    }

    fn compute_deadline(&self, context: &Context) -> MonotonicTime {
        let timeout = MIN_FETCH_TIMEOUT.max(self.median_round_trip * ROUND_TRIP_FACTOR);
        context.now.monotonic + timeout.min(context.settings.lease_term / 4)
    }
}

/// A lookup that has found `directory`.
pub(crate) struct DirectoryLookup {
    pub(crate) task: QueryTask,
    pub(crate) directory: DirectoryHandle,
    /// That of the entry's read.
    pub(crate) policy: SendPolicy,
}

impl DirectoryLookup {
    /// Answers the lookup, at once if no peer has to grant anything.
    pub(crate) fn start_fetch(mut self, context: &mut Context, timeout: &FetchTimeout) {
        let (directory, node) = (self.directory, Node::Directory(self.directory));
        let (walk_shard, plan) = self.take_walk_plan(context).unzip();
        let peer = walk_shard.or_else(|| self.find_permission_shard(context));
        let Some((peer, client)) = peer.and_then(|peer| Some((peer, self.find_client(context)?)))
        else {
            return self.answer_lookup(context);
        };
        let tag = context.tasks.allocate_id().0;
        let request = match plan {
            Some(plan) => {
                let (origin, caller) = (context.id, self.task.caller.clone());
                let step = WalkStep { origin, tag, number: 1, client, caller, node, plan };
                PeerMessage::WalkRequest(Box::new(step))
            }
            None => PeerMessage::PermissionRequest { tag, directory, client },
        };
        context.outbox.send_to_peers(peer, &request, SendPolicy::Immediate);
        let fetch = Box::new(PermissionFetch {
            lookup: self,
            peer,
            start_time: context.now.monotonic,
            deadline: timeout.compute_deadline(context),
            updates: Vec::new(),
            response_count: 0,
            step_count: None,
        });
        fetch.wait_for_response(context, WaiterId(tag));
    }

    /// Also returns the shard of the first step. A name that gets no grant is looked up again and
    /// again, while the client keeps the leases below it, so it starts no walk.
    fn take_walk_plan(&mut self, context: &mut Context) -> Option<(ShardId, WalkPlan)> {
        let plan = *self.task.walk_plan.take().filter(|_| context.active_version >= 6)?;
        let shard = plan.find_shard(context, Node::Directory(self.directory))?;
        let mut builder =
            GrantBuilder::for_client(context, self.find_client(context)?, plan.scope)?;
        builder.add_query(&self.task.query);
        builder.has_lookup_grants(&self.task.query).then_some((shard, plan))
    }

    fn find_permission_shard(&self, context: &Context) -> Option<ShardId> {
        let Query::Lookup { stats_file: true, .. } = self.task.query else { return None };
        let stripes = self.directory.shards & context.membership.get_reachable();
        stripes.get_first().filter(|_| !stripes.contains(context.id))
    }

    fn find_client(&self, context: &Context) -> Option<ClientId> {
        let Origin::Client { connection, lease_scope: Some(_), .. } = self.task.origin else {
            return None;
        };
        context.leases.find_client(connection)
    }

    fn answer_lookup(self, context: &mut Context) {
        let output = QueryOutput::Entry { node: Node::Directory(self.directory), lease: None };
        self.task.send_result(context, Ok(output), self.policy);
    }
}

/// A lookup that waits for other shards' grants.
pub(crate) struct PermissionFetch {
    lookup: DirectoryLookup,
    /// The receiver of the request at `start_time`.
    peer: ShardId,
    start_time: MonotonicTime,
    /// Each response extends it.
    deadline: MonotonicTime,
    /// They share the reply's packet.
    updates: Vec<EncodedLeaseUpdate>,
    response_count: u8,
    /// Known from the last step's response, which can overtake the others.
    step_count: Option<u8>,
}

impl PermissionFetch {
    fn wait_for_response(self: Box<Self>, context: &mut Context, waiter: WaiterId) {
        let deadline = self.deadline;
        context.tasks.suspend_task_as(waiter, Task::PermissionFetch(self), deadline);
    }

    pub(crate) fn handle_timeout(
        self: Box<Self>,
        context: &mut Context,
        timeout: &mut FetchTimeout,
        waiter: WaiterId,
    ) {
        if context.now.monotonic < self.deadline {
            return self.wait_for_response(context, waiter);
        }
        record_mark("fetch_timed_out");
        self.record_first_round_trip(context, timeout);
        self.relay_grants(context);
    }

    /// At a timeout, this is a lower bound, from which the timeout grows until responses are in time.
    fn record_first_round_trip(&self, context: &Context, timeout: &mut FetchTimeout) {
        if self.response_count == 0 && self.peer != context.id {
            timeout.record_round_trip(self.peer, context.now.monotonic - self.start_time);
        }
    }

    fn relay_grants(self, context: &mut Context) {
        for update in &self.updates {
            record_mark("permissions_relayed");
            self.lookup.task.origin.relay_update(context, update);
        }
        self.lookup.answer_lookup(context);
    }
}

/// `PeerMessage::PermissionRequest` from `peer`, on the shard of a stripe.
pub(crate) struct PermissionGrant {
    pub(crate) peer: ShardId,
    pub(crate) tag: u64,
    pub(crate) directory: DirectoryHandle,
    pub(crate) client: ClientId,
}

impl PermissionGrant {
    pub(crate) fn send_grant(self, context: &mut Context) {
        let Self { peer, tag, directory, client } = self;
        if let Err(ReadError::Miss(key)) = context.database.namespace.get_stripe(&directory) {
            return context.wait_for_load(Task::PermissionGrant(Box::new(self)), key);
        }
        let builder = GrantBuilder::for_client(context, client, LeaseScope::Directories);
        let grant = builder.map(|mut builder| {
            builder.add_query(&Query::GetPermissions { node: Node::Directory(directory) });
            builder.into_update()
        });
        let (update, policy) = grant.unzip();
        let response = PeerMessage::PermissionResponse { tag, update };
        context.outbox.send_to_peers(peer, &response, policy.unwrap_or(SendPolicy::Immediate));
    }
}

/// See `PeerMessage::WalkResponse`.
pub(crate) fn handle_permission_response(
    context: &mut Context,
    timeout: &mut FetchTimeout,
    waiter: WaiterId,
    step_count: Option<u8>,
    update: Option<EncodedLeaseUpdate>,
) {
    let task = context.tasks.take_task(waiter, |task| matches!(task, Task::PermissionFetch(_)));
    let Some(Task::PermissionFetch(mut fetch)) = task else { return };
    fetch.record_first_round_trip(context, timeout);
    fetch.updates.extend(update);
    fetch.response_count += 1;
    fetch.step_count = fetch.step_count.or(step_count);
    if fetch.step_count == Some(fetch.response_count) {
        return fetch.relay_grants(context);
    }
    // The grants' timers have run since the request was sent.
    let last_deadline = fetch.start_time + context.settings.lease_term / 2;
    fetch.deadline = timeout.compute_deadline(context).min(last_deadline);
    fetch.wait_for_response(context, waiter);
}
