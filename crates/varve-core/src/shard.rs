//! The driver's calls, and the dispatch of each event to the part that handles it.

mod administration;
mod prefetch;

use std::time::Duration;

use varve_namespace::{LoadedValue, OpenFileLeases};
use varve_proto::codec::{decode_next, decode_value, encode_value};
use varve_proto::{
    ChangeBody, ClientMessage, Credentials, Errno, LeaseRequest, LeaseScope, LogPosition,
    MAX_RENEWAL_INODE_COUNT, MetadataServerId, MonotonicTime, Query, QueryOutput, RequestId,
    ShardId, ShardIncarnation, ShardMessage, ShardSet, TransactionId,
};
use varve_txn::{EngineMessage, Outcome, SendPolicy, Topology, WaiterId};

use self::prefetch::{PeerBatch, Prefetcher, decode_peer_batch};
use crate::activity::ActivitySampler;
use crate::caller::CallerPolicy;
use crate::checkpoint::Checkpointer;
use crate::cluster_snapshot::ClusterSnapshots;
use crate::congestion::CongestionPause;
use crate::context::Context;
use crate::coordinator::{ChangeRequest, Coordinator, handle_lease_update, handle_refusal};
use crate::fair_queue::REQUEST_OVERHEAD_BYTES;
use crate::latency::RequestTimer;
use crate::listing::PAGE_RESERVATION_BYTES;
use crate::message::{AbortReason, ReadFailure};
use crate::participant::{ForwardedLeaseRequests, PrepareTask};
use crate::permission_fetch::{PermissionGrant, handle_permission_response};
use crate::query::{Origin, Reads};
use crate::query_queue::{ClientQuery, QueryQueue};
use crate::rank_update::RankCall;
use crate::session::check_request_id;
use crate::store::Completion;
use crate::stripe_read::grant_stripe;
use crate::stripe_read::{StripeResponse, send_stripe_response};
use crate::task::Task;
use crate::{
    ConnectionId, Destination, FatalError, Now, PeerMessage, ProtocolError, Reachability,
    RequestRecord, ShardReport, StoreRequest, StoreResult,
};

/// Period of the sweeps for expired sessions, grants and listings.
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);
/// Bytes of log that may await fsync before the shard starts no new change.
const MAX_UNSYNCED_BYTES: u64 = 32 << 20;
/// It also stops when the changes that await a checkpoint reach this multiple of their limit.
const CHANGE_BACKLOG_FACTOR: u64 = 2;
/// At this multiple it starts no query either, because the keys that queries load take memory too.
const QUERY_BACKLOG_FACTOR: u64 = 6;

/// The state machine of one shard. [`Replay`](crate::Replay) creates it.
///
/// # The driver's contract
///
/// Each iteration of the driver has three steps, in this order:
///
/// 1. Receive the inputs, then read the clocks and call [`set_time`](Self::set_time). With an
///    earlier reading, a lease could expire here before it expires on its client.
/// 2. Deliver the inputs:
///    - connections that have opened or closed;
///    - each connection's frames in order, and clients' frames only while
///      [`is_accepting_client_frames`](Self::is_accepting_client_frames) is true. A
///      [`ProtocolError`] means that the connection must be closed;
///    - [`handle_log_durable`](Self::handle_log_durable) and
///      [`handle_store_result`](Self::handle_store_result);
///    - [`handle_tick`](Self::handle_tick), once
///      [`get_next_deadline`](Self::get_next_deadline) has passed.
/// 3. Take the outputs:
///    - [`take_log_batch`](Self::take_log_batch) if
///      [`is_log_flush_due`](Self::is_log_flush_due). Batches become durable whole and in order;
///    - [`take_frame`](Self::take_frame) for each of
///      [`take_ready_destinations`](Self::take_ready_destinations). A frame may be sent at once,
///      because the shard withholds a message until the records that it depends on are durable;
///    - [`pop_store_request`](Self::pop_store_request) until it returns `None`. Requests start in
///      that order.
///
/// Once [`get_fatal_error`](Self::get_fatal_error) returns an error, the driver stops the shard.
pub struct ShardStateMachine {
    context: Context,
    coordinator: Coordinator,
    lease_requests: ForwardedLeaseRequests,
    reads: Reads,
    queries: QueryQueue,
    checkpointer: Checkpointer,
    cluster_snapshots: ClusterSnapshots,
    congestion_pause: CongestionPause,
    callers: CallerPolicy,
    activity: ActivitySampler,
    preferred_leaders: Vec<MetadataServerId>,
    prefetcher: Prefetcher,
    /// Empty between frames. It keeps its allocation.
    peer_batch: PeerBatch,
    start_time: MonotonicTime,
    fatal_error: Option<FatalError>,
    last_connection: u64,
    next_sweep: MonotonicTime,
    is_withholding_outcomes: bool,
}

impl ShardStateMachine {
    /// Begins `incarnation` on replayed state, at the time `context.now`.
    pub(crate) fn start_incarnation(
        mut context: Context,
        coordinator: Coordinator,
        checkpointer: Checkpointer,
        incarnation: u64,
    ) -> Self {
        let now = context.now.monotonic;
        context.database.namespace.holds = OpenFileLeases::new(context.settings.hold_term, now);
        context.database.engine.start_incarnation(incarnation);
        context.tasks.start_incarnation(incarnation);
        context.leases.start_incarnation(context.id, ShardIncarnation(incarnation));
        if context.membership.get_incarnations().has_history() {
            context.leases.wait_for_earlier_leases(now);
        }
        context.membership.start_incarnation(incarnation, now, &mut context.outbox);
        Self {
            prefetcher: Prefetcher::new(context.id),
            peer_batch: PeerBatch::new(),
            congestion_pause: CongestionPause::new(context.settings.lease_term),
            callers: CallerPolicy::new(context.settings.root_squash),
            context,
            coordinator,
            lease_requests: ForwardedLeaseRequests::default(),
            reads: Reads::default(),
            queries: QueryQueue::default(),
            checkpointer,
            cluster_snapshots: ClusterSnapshots::default(),
            activity: ActivitySampler::new(),
            preferred_leaders: Vec::new(),
            start_time: now,
            fatal_error: None,
            last_connection: 0,
            next_sweep: MonotonicTime::default(),
            is_withholding_outcomes: false,
        }
    }

    /// Begins an iteration.
    pub fn set_time(&mut self, now: Now) {
        self.context.set_time(now);
        self.coordinator.admission.start_iteration(&self.context);
        self.queries.start_iteration();
    }

    /// Limits the renewals of clients' leases to `deadline`, the end of this leader's own lease.
    pub fn set_leader_lease(&mut self, deadline: MonotonicTime) {
        self.context.leases.set_leader_lease(deadline);
    }

    /// Reports a renewal of the leader lease until `lease_end`. New requests wait while one is overdue.
    pub fn record_lease_renewal(&mut self, lease_end: MonotonicTime) {
        self.congestion_pause.record_lease(lease_end, self.context.now.monotonic);
    }

    /// States that all leases of earlier incarnations have run out, as after a takeover's wait.
    /// Each later incarnation must start after such a wait too.
    pub fn skip_restart_wait(&mut self) {
        self.context.leases.registry.disable_registration();
    }

    /// Returns when `handle_tick` is due or, if that is earlier, when `is_log_flush_due` becomes true.
    pub fn get_next_deadline(&self) -> MonotonicTime {
        let Context { tasks, membership, database, outbox, .. } = &self.context;
        let mut deadline = tasks.get_next_deadline().min(membership.get_next_deadline());
        if self.is_serving() {
            deadline = deadline.min(database.engine.get_next_deadline());
        }
        if self.is_starting_changes() {
            deadline = deadline.min(self.coordinator.admission.get_next_deadline(&self.context));
        }
        if self.queries.get_count() > 0 && self.is_starting_queries() {
            deadline = MonotonicTime::default();
        }
        if self.is_log_flush_due() { deadline } else { deadline.min(outbox.get_flush_deadline()) }
    }

    pub fn handle_tick(&mut self) {
        self.start_serving_when_ready();
        let Context { membership, counters, outbox, now, .. } = &mut self.context;
        membership.update_usage(
            counters.change_count + counters.query_count,
            now.monotonic,
            outbox,
        );
        if !self.is_serving() {
            return;
        }
        let now = self.context.now.monotonic;
        self.activity.advance_window(now);
        self.context.database.engine.handle_tick(&mut self.context.outbox);
        self.context.tasks.wake_expired(now);
        self.run_ready_work();
        self.run_queued_requests();
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_INTERVAL;
            self.coordinator.sessions.expire_sessions(&mut self.context, self.start_time);
            self.context.leases.remove_expired(now, &mut self.context.outbox);
            self.reads.recalls.remove_expired(now);
            self.reads.listings.expire_listings(&mut self.context);
        }
        self.advance_checkpoint();
    }

    fn run_queued_requests(&mut self) {
        while self.is_starting_queries()
            && let Some(ClientQuery { origin, caller, query }) =
                self.queries.pop_query(&self.context)
        {
            self.reads.start_query(&mut self.context, origin, caller, query);
            self.run_ready_work();
        }
        while self.is_starting_changes() && self.coordinator.run_queued_change(&mut self.context) {
            self.run_ready_work();
        }
    }

    /// Returns how long a client's only request waits in this shard's queues.
    pub fn get_queue_delay(&self) -> Duration {
        let now = self.context.now.monotonic;
        self.coordinator.admission.get_queue_delay(now).max(self.queries.get_delay(now))
    }

    pub fn connect_client(&mut self) -> ConnectionId {
        self.last_connection += 1;
        let connection = ConnectionId(self.last_connection);
        self.context.outbox.set_connected(Destination::Client(connection), true);
        connection
    }

    /// Returns the timer of a connection that has attached, which the driver may renew.
    pub fn pop_lease_timer(&mut self) -> Option<(ConnectionId, crate::LeaseTimer)> {
        self.context.leases.pop_new_timer()
    }

    /// Counts requests that the driver has answered without this state machine.
    pub fn count_client_requests(&mut self, request_count: u64) {
        self.context.counters.client_request_count += request_count;
    }

    /// Exempts `connection` from root squash. It must have presented the server credentials.
    pub fn mark_administrator(&mut self, connection: ConnectionId) {
        self.callers.add_administrator(connection);
    }

    pub fn disconnect_client(&mut self, connection: ConnectionId) {
        self.context.outbox.set_connected(Destination::Client(connection), false);
        self.context.leases.mark_disconnected(connection);
        self.callers.remove_connection(connection);
    }

    pub fn handle_client_frame(
        &mut self,
        connection: ConnectionId,
        mut frame: &[u8],
    ) -> Result<(), ProtocolError> {
        if !self.is_serving() {
            return Err(ProtocolError::Invalid("a request arrived while the shard is not serving"));
        }
        while !frame.is_empty() {
            self.handle_client_message(connection, decode_next(&mut frame)?)?;
            self.run_ready_work();
        }
        Ok(())
    }

    #[inline]
    fn handle_client_message(
        &mut self,
        connection: ConnectionId,
        message: ClientMessage<'_>,
    ) -> Result<(), ProtocolError> {
        let context = &mut self.context;
        context.counters.client_request_count += 1;
        match message {
            ClientMessage::Change { tag, id, body, lease } => {
                self.receive_change(connection, tag, id, body, lease)?
            }
            ClientMessage::Query { tag, credentials, query, lease } => {
                self.prefetcher.keys.add_query(&query);
                self.start_request(lease.as_ref());
                let scope = lease.map(|lease| lease.scope);
                self.receive_query(
                    connection,
                    tag,
                    credentials.into_owned(),
                    query.into_owned(),
                    scope,
                )?
            }
            ClientMessage::OpenSession { tag } => {
                let session = self.coordinator.sessions.open_session(context);
                let reply = ShardMessage::SessionOpened { tag, session };
                context.outbox.send_to_client(connection, &reply, SendPolicy::AfterSync);
            }
            ClientMessage::CloseSession { session } => {
                self.coordinator.sessions.close_session(session, &mut context.outbox)
            }
            ClientMessage::Acknowledge { tag, id } => {
                self.coordinator.sessions.acknowledge_request(id, &mut context.outbox)?;
                let reply = ShardMessage::Acknowledged { tag };
                context.outbox.send_to_client(connection, &reply, SendPolicy::AfterSync);
            }
            ClientMessage::Attach { client, generation, previous } => {
                if let Some(previous) = previous {
                    context.leases.release_attachment(previous, &mut context.tasks.woken);
                }
                context.leases.attach_client(connection, client, generation, &mut context.outbox)?
            }
            ClientMessage::ConfirmRevocation { sequence } => {
                context.leases.confirm_revocation(connection, sequence, &mut context.tasks.woken)
            }
            ClientMessage::ReleaseLeases => {
                context.leases.release_all(connection, &mut context.tasks.woken);
                let reply = ShardMessage::LeasesReleased;
                context.outbox.send_to_client(connection, &reply, SendPolicy::Immediate);
            }
            ClientMessage::CloseListing { listing } => {
                self.reads.listings.close_listing(context, &listing, 1)
            }
        }
        Ok(())
    }

    /// Prefetches the request's state, and forgets the grants that it releases.
    #[inline]
    fn start_request(&mut self, lease: Option<&LeaseRequest>) {
        let grants = lease.map_or(&[][..], |lease| &lease.released_grants);
        self.prefetcher.lease_keys.extend(
            grants.iter().filter(|grant| grant.shard == self.context.id).map(|grant| grant.key),
        );
        self.prefetcher.prefetch_state(&self.context, &self.coordinator);
        self.context.leases.release_grants(grants);
    }

    #[inline]
    fn receive_change(
        &mut self,
        connection: ConnectionId,
        tag: u64,
        id: RequestId,
        encoded_body: &[u8],
        lease: Option<LeaseRequest>,
    ) -> Result<(), ProtocolError> {
        let mut body: ChangeBody = decode_value(encoded_body)?;
        self.prefetcher.keys.add_change(&body.change);
        self.prefetcher.requests.push(id);
        self.start_request(lease.as_ref());
        check_request_id(id)?;
        self.activity.count_change(&body.credentials, &body.change);
        self.callers.admit_caller(connection, &mut body.credentials)?;
        if body.change.get_coordinator() != self.context.id {
            return Err(ProtocolError::WrongShard(self.context.id));
        }
        let digest = RequestRecord::compute_digest(encoded_body);
        let byte_count = REQUEST_OVERHEAD_BYTES + encoded_body.len();
        let request = ChangeRequest { connection, tag, id, digest, body, lease, byte_count };
        let is_paused = !self.is_starting_changes();
        self.coordinator.receive_change(&mut self.context, request, is_paused);
        Ok(())
    }

    #[inline]
    fn receive_query(
        &mut self,
        connection: ConnectionId,
        tag: u64,
        mut caller: Credentials,
        query: Query,
        lease_scope: Option<LeaseScope>,
    ) -> Result<(), ProtocolError> {
        self.activity.count_query(&caller, &query);
        self.callers.admit_caller(connection, &mut caller)?;
        if !query.get_shards().contains(self.context.id) {
            return Err(ProtocolError::WrongShard(self.context.id));
        }
        if let Query::RenewOpenLeases { inodes, .. } = &query
            && inodes.len() > MAX_RENEWAL_INODE_COUNT
        {
            return Err(ProtocolError::LimitExceeded {
                name: "the inode count of a renewal",
                value: inodes.len(),
                limit: MAX_RENEWAL_INODE_COUNT,
            });
        }
        self.context.counters.query_count += 1;
        let now = self.context.now.monotonic;
        let origin = Origin::Client {
            connection,
            tag,
            timer: RequestTimer::from_query(&query, now),
            lease_scope,
        };
        let output = match query {
            Query::GetStatus { .. } => QueryOutput::Status(Box::new(self.get_status())),
            Query::GetPreferredLeaders { .. } => {
                QueryOutput::Bytes(self.preferred_leaders.iter().map(|server| server.0).collect())
            }
            Query::GetActivity { .. } => {
                QueryOutput::Activity(Box::new(self.activity.get_activity(now)))
            }
            _ => {
                let (query, is_paused) =
                    (ClientQuery { origin, caller, query }, !self.is_starting_queries());
                if let Some(ClientQuery { origin, caller, query }) =
                    self.queries.admit_query(&mut self.context, query, is_paused)
                {
                    self.reads.start_query(&mut self.context, origin, caller, query);
                }
                return Ok(());
            }
        };
        origin.send_response(&mut self.context, Ok(output), SendPolicy::Immediate);
        Ok(())
    }

    /// Records that the cluster has at least `shard_count` shards.
    pub fn raise_shard_count(&mut self, shard_count: usize) {
        self.context.membership.raise_shard_count(shard_count);
    }

    /// Sets the leading server of each shard, by shard index. Witnesses and stripes prefer distinct servers.
    pub fn set_shard_servers(&mut self, leaders: &[MetadataServerId]) {
        self.context.database.engine.set_topology(Topology::from_leaders(leaders));
    }

    /// Sets the answer to [`Query::GetPreferredLeaders`].
    pub fn set_preferred_leaders(&mut self, leaders: Vec<MetadataServerId>) {
        self.preferred_leaders = leaders;
    }

    /// Reports peers that were already unresponsive for the start timeout while the log was
    /// replayed. The start waits for such a peer only if it connects.
    pub fn set_absent_peers(&mut self, peers: ShardSet) {
        self.context.membership.set_absent_peers(peers);
    }

    /// Reports a new connection to `peer`, which replaces any earlier one. `peer` may be new.
    pub fn connect_peer(&mut self, peer: ShardId) {
        self.disconnect_peer(peer);
        self.context.membership.connect_peer(peer, &mut self.context.outbox);
        self.cluster_snapshots.send_marker(peer.into(), &mut self.context.outbox);
    }

    pub fn disconnect_peer(&mut self, peer: ShardId) {
        if self.context.membership.is_connected(peer) {
            self.context.membership.disconnect_peer(peer, &mut self.context.outbox);
            self.update_reachability(peer.into());
        }
    }

    pub fn handle_peer_frame(
        &mut self,
        peer: ShardId,
        mut frame: &[u8],
    ) -> Result<(), ProtocolError> {
        self.context.membership.record_frame(peer)?;
        if !self.context.membership.is_reachable(peer) {
            self.update_reachability(peer.into());
        }
        let mut batch = std::mem::take(&mut self.peer_batch);
        while !frame.is_empty() {
            let mut encoded = frame;
            let result = decode_peer_batch(&mut frame, &mut batch);
            for (message, _) in &batch {
                self.prefetcher.add_peer_message(self.context.id, message);
            }
            self.prefetcher.prefetch_state(&self.context, &self.coordinator);
            for (message, byte_count) in batch.drain(..) {
                self.handle_peer_message(peer, message, &encoded[..byte_count])?;
                encoded = &encoded[byte_count..];
                self.run_ready_work();
            }
            result?;
        }
        self.peer_batch = batch;
        Ok(())
    }

    #[inline]
    fn handle_peer_message(
        &mut self,
        peer: ShardId,
        message: PeerMessage,
        encoded_message: &[u8],
    ) -> Result<(), ProtocolError> {
        let context = &mut self.context;
        match message {
            PeerMessage::Handshake(handshake) => {
                let now = context.now.monotonic;
                let Context { membership, outbox, .. } = context;
                match membership.handle_handshake(peer, &handshake, now, outbox) {
                    Ok(()) => {
                        self.start_serving_when_ready();
                        self.update_reachability(peer.into());
                    }
                    Err(error) => self.stop_with_error(error),
                }
            }
            PeerMessage::SnapshotMarker { id } => self.take_cluster_snapshot(id),
            // `Engine::handle_peer_up` on the sender resends what recovery needs.
            _ if !context.membership.is_reachable(peer) => {}
            PeerMessage::Engine(_) | PeerMessage::Refusal { .. }
                if self.is_withholding_outcomes => {}
            PeerMessage::Prepare(record) => {
                let lease = self.lease_requests.take_request(record.header.id);
                let task = PrepareTask::new(context, peer, record, lease)?;
                task.attempt_prepare(context, &self.checkpointer, Some(encoded_message));
            }
            PeerMessage::Engine(message) => {
                match message {
                    EngineMessage::Prepared { sequence } => {
                        self.coordinator.record_vote(context, peer, sequence);
                    }
                    // A lost vote is not resent, and the outcome may wait for other servers. An
                    // answer in recovery therefore also frees the admission limit of `peer`.
                    EngineMessage::Promise { id, .. } | EngineMessage::Rejected { id, .. }
                        if id.coordinator == context.id =>
                    {
                        self.coordinator.record_vote(context, peer, id.sequence);
                    }
                    _ => {}
                }
                context.database.engine.handle_message(peer, message, &mut context.outbox);
                if let Some(id) = context.database.engine.get_conflicting_outcome() {
                    self.stop_with_error(FatalError::ConflictingOutcome { peer, id });
                }
            }
            PeerMessage::Refusal { sequence, cause } => {
                self.coordinator.record_vote(context, peer, sequence);
                let id = TransactionId { coordinator: context.id, sequence };
                handle_refusal(context, peer, id, cause);
            }
            PeerMessage::LeaseRequest(lease) => {
                self.lease_requests.receive_request(context, peer, lease)
            }
            PeerMessage::LeaseUpdate { sequence, update } => {
                let id = TransactionId { coordinator: context.id, sequence };
                handle_lease_update(context, id, update);
            }
            PeerMessage::PermissionRequest { tag, directory, client } => {
                PermissionGrant { peer, tag, directory, client }.send_grant(context)
            }
            PeerMessage::PermissionResponse { tag, update } => {
                handle_permission_response(context, WaiterId(tag), update)
            }
            PeerMessage::GrantStripe { directory, clients } => {
                grant_stripe(context, &directory, &clients)
            }
            PeerMessage::AttributesRequest { tag, node, lease_client } => {
                let origin = Origin::Peer { shard: peer, tag, lease_client };
                let query = Query::GetAttributes { node };
                self.reads.start_query(context, origin, Credentials::default(), query);
            }
            PeerMessage::AttributesResponse { tag, result } => {
                self.reads.handle_attributes_response(context, WaiterId(tag), result)
            }
            PeerMessage::StripeRequest { tag, request } => {
                let Reads { stripes, listings, .. } = &mut self.reads;
                stripes.receive_stripe_request(context, listings, peer, tag, request);
            }
            PeerMessage::StripeResponse { tag, response } => self
                .reads
                .directories
                .handle_stripe_response(context, peer, WaiterId(tag), response),
            PeerMessage::Thaw { directory } => self.reads.stripes.thaw_stripe(context, directory),
            PeerMessage::CloseListing { listing, reader_count } => {
                self.reads.listings.close_listing(context, &listing, reader_count)
            }
            PeerMessage::RankRequest { tag, request } => {
                RankCall::new(context, peer, tag, request).run_call(context)
            }
            PeerMessage::RankResponse { tag, response } => {
                let is_expected = |task: &Task| matches!(task, Task::RankUpdate(_));
                if let Some(Task::RankUpdate(task)) =
                    context.tasks.take_task(WaiterId(tag), is_expected)
                {
                    task.handle_response(context, &mut self.coordinator, response);
                }
            }
        }
        Ok(())
    }

    /// Runs what the last event made ready. Woken tasks precede new input, so that waiters for a
    /// lock are served in order.
    #[inline]
    fn run_ready_work(&mut self) {
        loop {
            self.apply_decisions();
            if let Some(waiter) = self.context.tasks.woken.pop_front() {
                self.resume_task(waiter);
            } else if let Some(frame) = self.context.outbox.take_loopback() {
                self.handle_loopback(&frame);
            } else {
                return;
            }
        }
    }

    /// Must follow each call of the engine before another task runs, because replay applies a
    /// transaction at the position of its outcome record.
    #[inline]
    fn apply_decisions(&mut self) {
        let context = &mut self.context;
        while let Some(decision) = context.database.engine.pop_decision() {
            context.database.unlock_prepared(&decision.payload, &mut context.tasks.woken);
            if decision.payload.record.header.id.coordinator == context.id {
                self.coordinator.handle_decision(context, decision);
            } else if decision.outcome == Outcome::Commit {
                context.database.apply_commit(&decision.payload);
            }
        }
    }

    #[inline(never)]
    fn handle_loopback(&mut self, mut frame: &[u8]) {
        while !frame.is_empty() {
            let start = frame;
            let message = decode_next(&mut frame).expect("the shard's own messages decode");
            self.handle_peer_message(self.context.id, message, &start[..start.len() - frame.len()])
                .expect("the shard's own messages are valid");
            self.apply_decisions();
        }
    }

    fn resume_task(&mut self, waiter: WaiterId) {
        let Self { context, coordinator, reads, checkpointer, .. } = self;
        let Some(task) = context.tasks.remove_task(waiter, &mut context.database.locks) else {
            return;
        };
        match task {
            Task::Change(task) => coordinator.resume_change(context, task),
            Task::Prepare(task) => task.attempt_prepare(context, checkpointer, None),
            Task::Query(task) => reads.run_query(context, *task),
            Task::PermissionFetch(fetch) => fetch.answer_lookup(context),
            Task::PermissionGrant(grant) => grant.send_grant(context),
            Task::RemoteStat(task) => reads.finish_remote_stat(context, *task, None),
            Task::RankUpdate(task) => task.cancel_update(context, coordinator),
            Task::RankCall(call) => call.run_call(context),
            Task::Stripe(task) => {
                reads.stripes.run_stripe_task(context, &mut reads.listings, *task)
            }
            Task::DirectoryRead(directory) => reads.directories.end_round(context, directory),
            Task::Recall(holder) => reads.recalls.handle_timeout(context, holder, waiter),
            Task::Thaw(directory) => reads.stripes.thaw_stripe(context, directory),
        }
    }

    /// Ends a task that needs a key which the store cannot read.
    #[cold]
    fn fail_task(&mut self, waiter: WaiterId) {
        let Self { context, coordinator, .. } = self;
        match context.tasks.remove_task(waiter, &mut context.database.locks) {
            Some(Task::Change(task)) => coordinator.fail_change(context, &task, Errno::EIO),
            Some(Task::Prepare(task)) => {
                task.refuse_record(context, AbortReason::Busy { shard: context.id });
            }
            Some(Task::Query(task)) => {
                let failure = ReadFailure::Errno(Errno::EIO);
                task.origin.send_response(context, Err(failure), SendPolicy::Immediate);
            }
            Some(Task::Stripe(task)) => {
                send_stripe_response(context, &task, StripeResponse::Failed(Errno::EIO));
            }
            // The caller of a rank request times out. No other task reads the store.
            _ => {}
        }
    }

    /// Returns what the server's heartbeat tells other shards, once this one serves.
    pub fn create_report(&self) -> Option<ShardReport> {
        self.context.membership.create_report(&self.context.outbox)
    }

    pub fn handle_peer_report(&mut self, peer: ShardId, report: ShardReport) {
        let Context { membership, outbox, now, .. } = &mut self.context;
        membership.handle_report(peer, report, now.monotonic, outbox);
    }

    pub fn set_reachability(&mut self, reachability: Reachability) {
        self.context.membership.set_reachability(reachability);
        self.update_reachability(self.context.membership.get_serving_peers());
    }

    fn start_serving_when_ready(&mut self) {
        let Context { membership, outbox, now, .. } = &mut self.context;
        if self.fatal_error.is_none() && membership.try_start_serving(now.monotonic, outbox) {
            self.update_reachability(self.context.membership.get_serving_peers());
        }
    }

    /// Tells the engine and the waiting tasks which of `peers` have come up or gone down.
    fn update_reachability(&mut self, peers: ShardSet) {
        for peer in peers.iter() {
            let Context { membership, database, tasks, outbox, now, .. } = &mut self.context;
            if !membership.update_reachability(peer, now.monotonic) {
                continue;
            }
            if membership.is_reachable(peer) {
                database.engine.handle_peer_up(peer, outbox);
                tasks.wake_failover_waiters(peer);
            } else {
                database.engine.handle_peer_down(peer, outbox);
                tasks.wake_callers(peer);
            }
            self.run_ready_work();
        }
    }

    fn stop_with_error(&mut self, error: FatalError) {
        self.fatal_error = Some(error);
        self.context.membership.stop_serving();
    }

    /// Reports that the log is durable through `position`, which `take_log_batch` returned.
    pub fn handle_log_durable(&mut self, position: LogPosition) {
        self.context.outbox.set_durable_position(position);
        self.coordinator.admission.handle_log_durable(position, self.context.now.monotonic);
        self.context.latencies.handle_log_durable(position, self.context.now.monotonic);
        self.start_serving_when_ready();
        self.run_ready_work();
        self.advance_checkpoint();
    }

    pub fn handle_store_result(&mut self, result: StoreResult) {
        let context = &mut self.context;
        match result.0 {
            Completion::Read { key, generation_number, value } => {
                if let LoadedValue::Entry(directory, _, None) = value
                    && let Some(scan) = context.database.namespace.count_empty_read(directory)
                {
                    self.reads.listings.start_filter_scan(context, scan);
                }
                context.database.namespace.insert_loaded(value, generation_number);
                context.tasks.finish_load(&key);
                self.run_ready_work();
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
                    self.fail_task(waiter);
                }
                self.run_ready_work();
            }
            Completion::DamagedPage { connection, tag } => {
                context.counters.damaged_read_count += 1;
                let reply = encode_value(&ShardMessage::Answered { tag, result: Err(Errno::EIO) });
                context.outbox.send_reserved_to_client(connection, PAGE_RESERVATION_BYTES, &reply);
            }
            Completion::NameFilter(filter) => context.database.namespace.finish_filter_scan(filter),
            Completion::Checkpoint => {
                self.checkpointer.finish_checkpoint(context);
                self.advance_checkpoint();
            }
        }
    }

    /// Causes a checkpoint that holds everything applied so far, after any that is in progress.
    pub fn request_checkpoint(&mut self) {
        self.checkpointer.request_checkpoint();
        self.advance_checkpoint();
    }

    fn advance_checkpoint(&mut self) {
        let Self { context, checkpointer, cluster_snapshots, .. } = self;
        if !checkpointer.is_in_progress() {
            cluster_snapshots.cancel_overdue(context, checkpointer);
            if !cluster_snapshots.is_active() && checkpointer.is_due(context) {
                checkpointer.start_checkpoint(context, &mut self.coordinator.sessions);
            }
        }
        checkpointer.submit_when_durable(context);
    }

    pub fn set_disk_space(&mut self, free_bytes: u64, total_bytes: u64) {
        let is_full = free_bytes < self.context.settings.reserve_bytes;
        self.context.membership.set_disk_space(free_bytes, total_bytes, is_full);
    }

    /// Returns whether the shard has passed the old-disk check and has found no fault since.
    #[inline]
    pub fn is_serving(&self) -> bool {
        self.context.membership.is_serving()
    }

    /// While this is false, the driver leaves clients' frames in their sockets.
    pub fn is_accepting_client_frames(&self) -> bool {
        self.is_serving()
    }

    #[inline]
    fn is_starting_queries(&self) -> bool {
        self.is_serving()
            && !self.congestion_pause.is_active(self.context.now.monotonic)
            && !self.checkpointer.is_behind(&self.context, QUERY_BACKLOG_FACTOR)
    }

    #[inline]
    fn is_starting_changes(&self) -> bool {
        let outbox = &self.context.outbox;
        let unsynced_bytes = outbox.get_end_position().0 - outbox.get_durable_position().0;
        self.is_serving()
            && !self.congestion_pause.is_active(self.context.now.monotonic)
            && unsynced_bytes < MAX_UNSYNCED_BYTES
            && !self.checkpointer.is_behind(&self.context, CHANGE_BACKLOG_FACTOR)
    }

    pub fn is_log_flush_due(&self) -> bool {
        self.context.outbox.get_flush_deadline() <= self.context.now.monotonic
    }

    /// Replaces the contents of `batch` with the pending records, and returns their end position.
    pub fn take_log_batch(&mut self, batch: &mut Vec<u8>) -> LogPosition {
        self.context.outbox.take_log_batch(batch)
    }

    /// Appends the connections that have frames. Each is reported again only once it is drained.
    pub fn take_ready_destinations(&mut self, destinations: &mut Vec<Destination>) {
        self.context.outbox.take_ready_destinations(destinations);
    }

    /// Appends the payload of the next frame for `destination`, and returns whether there was one.
    pub fn take_frame(&mut self, destination: Destination, output: &mut Vec<u8>) -> bool {
        self.fatal_error.is_none() && self.context.outbox.take_frame(destination, output)
    }

    pub fn pop_store_request(&mut self) -> Option<StoreRequest> {
        self.context.store_requests.pop_front()
    }

    pub fn get_fatal_error(&self) -> Option<&FatalError> {
        self.fatal_error.as_ref()
    }
}
