//! The driver's calls, and the dispatch of each event to the part that handles it.

mod administration;
mod client_input;
mod eviction;
mod executor;
mod frame_reader;
mod peer_input;
mod prefetch;
mod repair;
mod stop;

use std::time::Duration;

use varve_namespace::OpenFileLeases;
use varve_proto::codec::decode_next;
use varve_proto::{
    LogPosition, MetadataServerId, MonotonicTime, QueryOutput, ShardId, ShardIncarnation, ShardSet,
};
use varve_txn::{SendPolicy, Topology};

use self::client_input::{ClientInput, ClientRequest, StatusRequest};
use self::executor::Executor;
use self::frame_reader::{Batch, FrameReader};
use self::peer_input::PeerInput;
use self::prefetch::Prefetcher;
use self::stop::StopExchange;
use crate::checkpoint::Checkpointer;
use crate::clock_history::record_reading;
use crate::cluster_snapshot::ClusterSnapshots;
use crate::context::Context;
use crate::coordinator::Coordinator;
use crate::query::Reads;
use crate::snapshot::{advance_snapshots, greet_peer};
use crate::store::Completion;
use crate::subscription::Subscriptions;
use crate::{
    ConnectionId, Destination, FatalError, Now, PeerMessage, ProtocolError, Reachability,
    ShardReport, StoreRequest, StoreResult,
};

/// Period of the sweeps for expired sessions, grants and listings.
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);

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
    executor: Executor,
    clients: ClientInput,
    peers: PeerInput,
    cluster_snapshots: ClusterSnapshots,
    start_time: MonotonicTime,
    fatal_error: Option<FatalError>,
    last_connection: u64,
    next_sweep: MonotonicTime,
    /// `Some` after [`Self::begin_stop`].
    stop_exchange: Option<StopExchange>,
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
        context.database.namespace.holds = OpenFileLeases::new(
            context.settings.open_lease_term,
            context.settings.previous_open_lease_term,
            now,
        );
        if context.discarded_ranges.has_lost_locks() {
            context.database.namespace.holds.track_lost_locks();
        }
        context.database.engine.start_incarnation(incarnation, &mut context.outbox);
        context.tasks.start_incarnation(incarnation);
        context.leases.start_incarnation(context.id, ShardIncarnation(incarnation));
        if context.membership.get_incarnations().has_history() {
            context.leases.wait_for_earlier_leases(now);
        }
        context.membership.start_incarnation(incarnation, now, &mut context.outbox);
        record_reading(&mut context);
        Self {
            executor: Executor {
                coordinator,
                reads: Reads {
                    subscriptions: Subscriptions::restore_from_log(&context),
                    ..Reads::default()
                },
                checkpointer,
                prefetcher: Prefetcher::new(context.id),
            },
            clients: ClientInput::new(&context.settings),
            peers: PeerInput::default(),
            context,
            cluster_snapshots: ClusterSnapshots::default(),
            start_time: now,
            fatal_error: None,
            last_connection: 0,
            next_sweep: MonotonicTime::default(),
            stop_exchange: None,
        }
    }

    /// Begins an iteration.
    pub fn set_time(&mut self, now: Now) {
        self.context.set_time(now);
        record_reading(&mut self.context);
        self.executor.coordinator.admission.start_iteration(&self.context);
        self.clients.queries.start_iteration();
    }

    /// Limits the renewals of clients' leases to `deadline`, the end of this leader's own lease.
    pub fn set_leader_lease(&mut self, deadline: MonotonicTime) {
        self.context.leases.set_leader_lease(deadline);
    }

    /// Reports a renewal of the leader lease until `lease_end`. New requests wait while one is overdue.
    pub fn record_lease_renewal(&mut self, lease_end: MonotonicTime) {
        self.clients.congestion_pause.record_lease(lease_end, self.context.now.monotonic);
    }

    /// States that all leases of earlier incarnations have run out, as after a takeover's wait.
    /// Each later incarnation must start after such a wait too.
    pub fn skip_restart_wait(&mut self) {
        self.context.leases.registry.disable_registration();
    }

    /// Sets whether this shard ships records before they are durable. Their participants then depend
    /// on it for some outcomes, so it should have at least three copies, all in sync.
    pub fn set_shipping_tentative(&mut self, is_enabled: bool) {
        self.context.outbox.is_shipping_tentative = is_enabled;
    }

    /// Returns when `handle_tick` is due or, if that is earlier, when `is_log_flush_due` becomes true.
    pub fn get_next_deadline(&self) -> MonotonicTime {
        let Context { tasks, membership, database, outbox, .. } = &self.context;
        let mut deadline = tasks.get_next_deadline().min(membership.get_next_deadline());
        if self.is_serving() {
            deadline = deadline.min(database.engine.get_next_deadline());
            deadline = deadline.min(self.context.quotas.get_next_deadline());
            deadline = deadline.min(self.context.snapshots.get_next_deadline());
        }
        if self.clients.is_starting_changes(&self.context, &self.executor) {
            deadline =
                deadline.min(self.executor.coordinator.admission.get_next_deadline(&self.context));
        }
        if self.clients.queries.get_count() > 0
            && self.clients.is_starting_queries(&self.context, &self.executor)
        {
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
        self.clients.activity.advance_window(now);
        self.context.database.engine.handle_tick(&mut self.context.outbox);
        self.context.tasks.wake_expired(now);
        crate::time_fold::start_due_folds(&mut self.context);
        self.run_ready_work();
        let has_backlog = self.executor.checkpointer.has_backlog(&self.context, 1);
        advance_snapshots(&mut self.context, &mut self.executor.reads.listings, has_backlog);
        self.run_ready_work();
        self.run_queued_requests();
        crate::quota::handle_tick(&mut self.context);
        self.run_ready_work();
        crate::recall::request_contact(&mut self.context);
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_INTERVAL;
            if self.context.database.namespace.holds.expire_lost_locks() {
                self.context
                    .outbox
                    .append_record(&self.context.discarded_ranges.clear_lost_locks());
            }
            self.executor.coordinator.sessions.expire_sessions(&mut self.context, self.start_time);
            self.context.leases.remove_expired(now, &mut self.context.outbox);
            self.executor.reads.recalls.remove_expired(now);
            self.executor.reads.subscriptions.remove_expired(&mut self.context);
            crate::quota::run_sweep(&mut self.context);
            crate::purge::run_sweep(&mut self.context);
            self.context.remove_expired_clients();
            self.executor.reads.listings.expire_listings(&mut self.context);
        }
        self.advance_checkpoint();
    }

    fn run_queued_requests(&mut self) {
        while self.clients.is_starting_queries(&self.context, &self.executor)
            && let Some(query) = self.clients.queries.pop_query(&self.context)
        {
            self.executor.start_query(&mut self.context, query);
            self.run_ready_work();
        }
        while self.clients.is_starting_changes(&self.context, &self.executor)
            && self.executor.coordinator.run_queued_change(&mut self.context)
        {
            self.run_ready_work();
        }
    }

    /// Returns how long a client's only request waits in this shard's queues.
    pub fn get_queue_delay(&self) -> Duration {
        let now = self.context.now.monotonic;
        self.executor
            .coordinator
            .admission
            .get_queue_delay(now)
            .max(self.clients.queries.get_delay(now))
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
        self.clients.callers.add_administrator(connection);
    }

    pub fn disconnect_client(&mut self, connection: ConnectionId) {
        self.context.outbox.set_connected(Destination::Client(connection), false);
        crate::purge::record_disconnection(&mut self.context, connection);
        self.context.leases.mark_disconnected(connection);
        self.clients.callers.remove_connection(connection);
    }

    pub fn handle_client_frame(
        &mut self,
        connection: ConnectionId,
        frame: &[u8],
    ) -> Result<(), ProtocolError> {
        self.handle_client_frames(&[(connection, frame)])
            .pop()
            .map_or(Ok(()), |(_, error)| Err(error))
    }

    /// Handles `frames` in order, faster than one by one. Returns each connection's first error,
    /// after which its messages are skipped.
    #[must_use]
    pub fn handle_client_frames(
        &mut self,
        frames: &[(ConnectionId, &[u8])],
    ) -> Vec<(ConnectionId, ProtocolError)> {
        let mut reader = FrameReader::new(frames);
        let mut batch = Batch::new();
        while reader.decode_batch(&mut batch, ClientRequest::decode_next) {
            for request in batch.iter().flat_map(|message| &message.decoded) {
                self.executor.prefetcher.add_client_request(self.context.id, request);
            }
            self.executor.prefetcher.prefetch_state(&self.context, &self.executor.coordinator);
            reader.execute_batch(&mut batch, |connection, request, _| {
                self.handle_client_request(connection, request)
            });
        }
        reader.into_errors()
    }

    #[inline]
    fn handle_client_request(
        &mut self,
        connection: ConnectionId,
        request: ClientRequest<'_>,
    ) -> Result<(), ProtocolError> {
        if !self.is_serving() {
            return Err(ProtocolError::Invalid("a request arrived while the shard is not serving"));
        }
        let Self { context, executor, clients, .. } = self;
        if let Some(StatusRequest(origin)) =
            clients.handle_message(context, executor, connection, request)?
        {
            let output = QueryOutput::Status(Box::new(self.get_status()));
            origin.send_response(&mut self.context, Ok(output), SendPolicy::Immediate);
        }
        self.run_ready_work();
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
        self.clients.preferred_leaders = leaders;
    }

    /// Reports peers that were already unresponsive for the start timeout while the log was
    /// replayed. The start waits for such a peer only if it connects.
    pub fn set_absent_peers(&mut self, peers: ShardSet) {
        self.context.membership.set_absent_peers(peers);
    }

    /// Makes the start wait until every peer has checked this shard's log.
    pub fn mark_disk_copied(&mut self, source: crate::CopySource) {
        self.context.membership.mark_disk_copied(source);
    }

    /// Reports a new connection to `peer`, which replaces any earlier one. `peer` may be new.
    pub fn connect_peer(&mut self, peer: ShardId) {
        self.disconnect_peer(peer);
        let sequence_bound = self.context.database.engine.get_sequence_bound(peer);
        self.context.membership.connect_peer(peer, sequence_bound, &mut self.context.outbox);
        self.cluster_snapshots.send_marker(peer.into(), &mut self.context.outbox);
    }

    pub fn disconnect_peer(&mut self, peer: ShardId) {
        if self.context.membership.is_connected(peer) {
            self.context.membership.disconnect_peer(peer, &mut self.context.outbox);
            self.update_reachability(peer.into());
        }
    }

    pub fn handle_peer_frame(&mut self, peer: ShardId, frame: &[u8]) -> Result<(), ProtocolError> {
        self.handle_peer_frames(&[(peer, frame)]).pop().map_or(Ok(()), |(_, error)| Err(error))
    }

    /// Like [`Self::handle_client_frames`].
    #[must_use]
    pub fn handle_peer_frames(
        &mut self,
        frames: &[(ShardId, &[u8])],
    ) -> Vec<(ShardId, ProtocolError)> {
        let mut reader = FrameReader::new(frames);
        let mut batch = Batch::new();
        while reader.decode_batch(&mut batch, decode_next) {
            for message in batch.iter().flat_map(|message| &message.decoded) {
                self.executor.prefetcher.add_peer_message(self.context.id, message);
            }
            self.executor.prefetcher.prefetch_state(&self.context, &self.executor.coordinator);
            reader.execute_batch(&mut batch, |peer, message, encoded_message| {
                self.context.membership.record_frame(peer)?;
                if !self.context.membership.is_reachable(peer) {
                    self.update_reachability(peer.into());
                }
                self.handle_peer_message(peer, message, encoded_message)?;
                self.run_ready_work();
                Ok(())
            });
        }
        reader.into_errors()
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
                let next_sequence = context.database.engine.get_next_id().sequence;
                let Context { membership, outbox, .. } = context;
                match membership.handle_handshake(peer, &handshake, next_sequence, now, outbox) {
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
            PeerMessage::DurableVersion(version) => {
                let Context { membership, outbox, now, .. } = context;
                membership.handle_durable_version(peer, version, now.monotonic, outbox);
            }
            PeerMessage::StopNotice(report) => self.handle_stop_notice(peer, report),
            PeerMessage::StopConfirmation { version, report } => {
                self.handle_stop_confirmation(peer, version, report)
            }
            _ if self.stop_exchange.is_some() && peer != context.id => {}
            _ => {
                self.peers.handle_message(
                    context,
                    &mut self.executor,
                    peer,
                    message,
                    encoded_message,
                )?;
                if let Some(id) = context.database.engine.get_conflicting_outcome() {
                    self.stop_with_error(FatalError::ConflictingOutcome { peer, id });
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
            self.executor.apply_decisions(&mut self.context);
            let waiter = self.context.tasks.woken.pop_front();
            if let Some(waiter) = waiter.or_else(|| self.context.database.locks.pop_queued_waiter())
            {
                self.executor.resume_task(&mut self.context, waiter);
            } else if let Some(frame) = self.context.outbox.take_loopback() {
                self.handle_loopback(&frame);
            } else {
                return;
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
            self.executor.apply_decisions(&mut self.context);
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
        if self.fatal_error.is_some() {
            return;
        }
        match membership.try_start_serving(now.monotonic, outbox) {
            Ok(true) => self.update_reachability(self.context.membership.get_serving_peers()),
            Ok(false) => {}
            Err(error) => self.stop_with_error(error),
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
                greet_peer(&mut self.context, peer);
            } else {
                database.engine.handle_peer_down(peer, outbox);
                tasks.wake_callers(peer);
            }
            crate::quota::handle_reachability(&mut self.context, peer);
            self.run_ready_work();
        }
    }

    fn stop_with_error(&mut self, error: FatalError) {
        self.fatal_error = Some(error);
        self.context.membership.stop_serving();
    }

    /// Reports that the log is durable through `position`, which `take_log_batch` returned.
    pub fn handle_log_durable(&mut self, position: LogPosition) {
        self.context.membership.send_durable_version(position, &mut self.context.outbox);
        self.context.outbox.set_durable_position(position);
        self.executor
            .coordinator
            .admission
            .handle_log_durable(position, self.context.now.monotonic);
        self.context.latencies.handle_log_durable(position, self.context.now.monotonic);
        self.start_serving_when_ready();
        self.run_ready_work();
        self.advance_checkpoint();
        self.announce_final_version();
    }

    pub fn handle_store_result(&mut self, result: StoreResult) {
        let is_checkpoint = matches!(result.0, Completion::Checkpoint);
        self.executor.handle_completion(&mut self.context, result.0);
        if is_checkpoint { self.advance_checkpoint() } else { self.run_ready_work() }
    }

    /// Causes a checkpoint that holds everything applied so far, after any that is in progress.
    pub fn request_checkpoint(&mut self) {
        self.executor.checkpointer.request_checkpoint();
        self.advance_checkpoint();
    }

    fn advance_checkpoint(&mut self) {
        let Self {
            context,
            executor: Executor { checkpointer, coordinator, .. },
            cluster_snapshots,
            ..
        } = self;
        if !checkpointer.is_in_progress() {
            cluster_snapshots.cancel_overdue(context, checkpointer);
            if !cluster_snapshots.is_active() && checkpointer.is_due(context) {
                checkpointer.start_checkpoint(context, &mut coordinator.sessions);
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

    /// Passes `send_frame` each frame of records and votes that wait only for batches which the
    /// driver has taken, with its peer and a position. Without this call, `take_frame` returns them later.
    ///
    /// The peer must receive these frames in order, after the earlier ones of `take_frame`, only
    /// once the log is durable through the position, and before any frame that is taken after
    /// `handle_log_durable` has reported that.
    pub fn take_early_frames(&mut self, send_frame: impl FnMut(ShardId, LogPosition, &[u8])) {
        if self.fatal_error.is_none() {
            self.context.outbox.take_early_frames(send_frame);
        }
    }

    pub fn pop_store_request(&mut self) -> Option<StoreRequest> {
        self.context.store_requests.pop_front()
    }

    /// A driver reads it after a panic.
    pub fn get_quarantine(&self) -> &crate::Quarantine {
        &self.context.tasks.quarantine
    }

    pub fn set_quarantine(&mut self, quarantine: crate::Quarantine) {
        self.context.tasks.quarantine = quarantine;
    }

    pub fn get_fatal_error(&self) -> Option<&FatalError> {
        self.fatal_error.as_ref()
    }
}
