//! The server's state, and the calls of its driver.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use varve_namespace::Namespace;
use varve_proto::codec::decode_next;
use varve_proto::{
    ClientMessage, InodeId, LogPosition, MonotonicTime, RequestId, ServerCounters, ServerId,
    ServerMessage, ServerStatus, Timestamp, TransactionId,
};
use varve_txn::{Engine, LockTable, Release, WaiterId};

use crate::activity::ActivitySampler;
use crate::checkpoint::{Checkpointer, ServerState};
use crate::coordinator::RunningRequest;
use crate::cut::ClusterSnapshots;
use crate::decision::Prepared;
use crate::gather::Gather;
use crate::incarnation::Incarnations;
use crate::latency::{Latencies, RequestTimer};
use crate::lease::Leases;
use crate::listing::Listings;
use crate::membership::Membership;
use crate::outbox::Outbox;
use crate::query::Origin;
use crate::session::Sessions;
use crate::task::Tasks;
use crate::watch::{RecentWrites, Watches};
use crate::{
    Config, ConnectionId, Destination, FatalError, PeerMessage, ProtocolError, Settings,
    StoreRequest,
};

/// Period of the sweeps for expired sessions, grants and listings.
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);
/// Bytes of log that may await fsync before the server stops reading from clients.
const MAX_UNSYNCED_BYTES: u64 = 32 << 20;

/// The readings of both clocks.
#[derive(Debug, Clone, Copy, Default)]
pub struct Now {
    pub monotonic: MonotonicTime,
    pub wall: Timestamp,
}

/// One metadata server.
pub struct Server {
    pub(crate) id: ServerId,
    pub(crate) settings: Settings,
    pub(crate) now: Now,
    pub(crate) start_time: MonotonicTime,
    pub(crate) random: fastrand::Rng,

    pub(crate) namespace: Namespace,
    pub(crate) engine: Engine<Box<Prepared>>,
    pub(crate) locks: LockTable,
    pub(crate) sessions: Sessions,
    pub(crate) incarnations: Incarnations,

    pub(crate) outbox: Outbox,
    pub(crate) store_requests: VecDeque<StoreRequest>,
    pub(crate) checkpointer: Checkpointer,
    pub(crate) cluster_snapshots: ClusterSnapshots,
    pub(crate) membership: Membership,
    pub(crate) tasks: Tasks,
    pub(crate) running_requests: FxHashMap<RequestId, RunningRequest>,
    pub(crate) leases: Leases,
    pub(crate) listings: Listings,
    pub(crate) gathers: FxHashMap<InodeId, Gather>,
    /// The frozen stripes, each with the timer that thaws it.
    pub(crate) freezes: FxHashMap<InodeId, WaiterId>,
    pub(crate) watches: Watches,
    pub(crate) recent_writes: RecentWrites,
    /// Running median of the time for which a transaction holds its locks here.
    pub(crate) typical_lock_time: Duration,

    /// The clients that root squash does not apply to.
    pub(crate) administrators: FxHashSet<ConnectionId>,
    pub(crate) activity: ActivitySampler,
    pub(crate) counters: ServerCounters,
    pub(crate) latencies: Latencies,
    pub(crate) fatal_error: Option<FatalError>,
    next_connection: u64,
    next_sweep: MonotonicTime,
    is_withholding_outcomes: bool,
}

impl Server {
    pub(crate) fn new(config: Config, state: ServerState) -> Self {
        let Config { server: id, server_count, settings } = config;
        Self {
            id,
            now: Now::default(),
            start_time: MonotonicTime::default(),
            random: fastrand::Rng::with_seed(0),
            namespace: Namespace::new(id, state.counts),
            engine: Engine::new(id, settings.engine.clone()),
            locks: LockTable::default(),
            sessions: state.sessions,
            incarnations: state.incarnations,
            outbox: Outbox::new(id, state.position, &settings),
            store_requests: VecDeque::new(),
            checkpointer: Checkpointer::new(state.position),
            cluster_snapshots: ClusterSnapshots::default(),
            membership: Membership::new(id, server_count),
            tasks: Tasks::default(),
            running_requests: FxHashMap::default(),
            leases: Leases::new(settings.grant_count),
            listings: Listings::default(),
            gathers: FxHashMap::default(),
            freezes: FxHashMap::default(),
            watches: Watches::default(),
            recent_writes: RecentWrites::default(),
            typical_lock_time: Duration::from_millis(1),
            administrators: FxHashSet::default(),
            activity: ActivitySampler::new(),
            counters: ServerCounters::default(),
            latencies: Latencies::new(),
            fatal_error: None,
            next_connection: 0,
            next_sweep: MonotonicTime::default(),
            is_withholding_outcomes: false,
            settings,
        }
    }

    /// Sets the clocks. Call it after reading the sockets and before handing over their frames:
    /// a lease must not start earlier here than its request was sent.
    pub fn set_time(&mut self, now: Now) {
        self.now = now;
        self.engine.set_time(now.monotonic);
        self.outbox.set_time(now.monotonic);
        self.namespace.holds.set_time(self.now.monotonic);
    }

    /// Returns when `handle_tick` is due or, if that is earlier, when `is_log_flush_due` becomes true.
    pub fn get_next_deadline(&self) -> MonotonicTime {
        let mut deadline = self.tasks.get_next_deadline().min(self.membership.get_next_deadline());
        if self.is_serving() {
            deadline = deadline.min(self.engine.get_next_deadline());
        }
        if self.is_log_flush_due() {
            deadline
        } else {
            deadline.min(self.outbox.get_flush_deadline())
        }
    }

    pub fn handle_tick(&mut self) {
        self.check_peers();
        if !self.is_serving() {
            return;
        }
        self.activity.advance_window(self.now.monotonic);
        self.engine.handle_tick(&mut self.outbox);
        self.tasks.wake_expired(self.now.monotonic);
        self.run_ready_work();
        if self.now.monotonic >= self.next_sweep {
            self.next_sweep = self.now.monotonic + SWEEP_INTERVAL;
            self.expire_sessions();
            self.leases.remove_expired(self.now.monotonic);
            self.expire_listings();
        }
        self.advance_checkpoint();
    }

    pub fn connect_client(&mut self) -> ConnectionId {
        self.next_connection += 1;
        let connection = ConnectionId(self.next_connection);
        self.outbox.set_connected(Destination::Client(connection), true);
        self.leases.add_holder(connection);
        connection
    }

    pub fn disconnect_client(&mut self, connection: ConnectionId) {
        self.outbox.set_connected(Destination::Client(connection), false);
        self.leases.mark_disconnected(connection);
        self.administrators.remove(&connection);
    }

    /// Handles a frame. Call it only once `is_serving` is true.
    pub fn handle_client_frame(
        &mut self,
        connection: ConnectionId,
        mut frame: &[u8],
    ) -> Result<(), ProtocolError> {
        if !self.is_serving() {
            return Err(ProtocolError::Invalid(
                "a request arrived while the server is not serving",
            ));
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
        match message {
            ClientMessage::Change { tag, id, body } => {
                self.receive_change(connection, tag, id, body, false)?
            }
            ClientMessage::ChangeWithLease { tag, id, body } => {
                self.receive_change(connection, tag, id, body, true)?
            }
            ClientMessage::Query { tag, mut credentials, query } => {
                self.activity.count_query(&credentials, &query);
                self.admit_caller(connection, &mut credentials)?;
                if !query.get_servers().contains(self.id) {
                    return Err(ProtocolError::WrongServer(self.id));
                }
                self.counters.query_count += 1;
                let timer = RequestTimer::from_query(&query, self.now.monotonic);
                self.start_query(Origin::Client { connection, tag, timer }, credentials, query);
            }
            ClientMessage::OpenSession { tag } => {
                let session = self.open_session();
                self.outbox.send_to_client(
                    connection,
                    &ServerMessage::SessionOpened { tag, session },
                    Release::Durable,
                );
            }
            ClientMessage::CloseSession { session } => self.close_session(session),
            ClientMessage::Acknowledge { tag, id } => {
                self.acknowledge_request(id)?;
                let reply = ServerMessage::Acknowledged { tag };
                self.outbox.send_to_client(connection, &reply, Release::Durable);
            }
            ClientMessage::RenewLease { tag } => {
                self.leases.renew_lease(connection, self.now.monotonic);
                self.outbox.send_to_client(
                    connection,
                    &ServerMessage::LeaseRenewed { tag },
                    Release::Now,
                );
            }
            ClientMessage::ConfirmRevocation => {
                self.leases.confirm_revocation(connection, &mut self.tasks.woken)
            }
            ClientMessage::ReleaseLeases => {
                self.leases.release_all(connection, &mut self.tasks.woken)
            }
            ClientMessage::CloseListing { listing } => self.close_listing(&listing, 1),
        }
        Ok(())
    }

    pub fn handle_peer_frame(
        &mut self,
        peer: ServerId,
        mut frame: &[u8],
    ) -> Result<(), ProtocolError> {
        self.record_peer_frame(peer)?;
        while !frame.is_empty() {
            self.handle_peer_message(peer, &mut frame)?;
            self.run_ready_work();
        }
        Ok(())
    }

    /// Handles the first message of `frame` and advances past it.
    #[inline]
    fn handle_peer_message(
        &mut self,
        peer: ServerId,
        frame: &mut &[u8],
    ) -> Result<(), ProtocolError> {
        let start = *frame;
        match decode_next(frame)? {
            PeerMessage::Heartbeat(heartbeat) => self.handle_heartbeat(peer, &heartbeat),
            PeerMessage::SnapshotMarker { id } => self.take_cluster_snapshot(id),
            // The sender repeats what matters once it sees this server come up.
            _ if !self.membership.reachable.contains(peer) => {}
            PeerMessage::Engine(_) | PeerMessage::Refusal { .. }
                if self.is_withholding_outcomes => {}
            PeerMessage::Prepare(record) => {
                self.receive_prepare(peer, record, &start[..start.len() - frame.len()])?
            }
            PeerMessage::Engine(message) => {
                self.engine.handle_message(peer, message, &mut self.outbox)
            }
            PeerMessage::Refusal { sequence, cause } => {
                self.handle_refusal(peer, TransactionId { coordinator: self.id, sequence }, cause);
            }
            PeerMessage::AttributesRequest { tag, node } => {
                self.receive_attributes_request(peer, tag, node)
            }
            PeerMessage::AttributesResponse { tag, result } => {
                self.handle_attributes_response(WaiterId(tag), result)
            }
            PeerMessage::StripeRequest { tag, request } => {
                self.receive_stripe_request(peer, tag, request)
            }
            PeerMessage::StripeResponse { tag, response } => {
                self.handle_stripe_response(peer, WaiterId(tag), response)
            }
            PeerMessage::Thaw { directory } => self.thaw_stripe(directory),
            PeerMessage::CloseListing { listing, reader_count } => {
                self.close_listing(&listing, reader_count)
            }
            PeerMessage::RankRequest { tag, request } => {
                self.receive_rank_request(peer, tag, request)
            }
            PeerMessage::RankResponse { tag, position, is_removed } => {
                self.handle_rank_response(WaiterId(tag), position, is_removed)
            }
        }
        Ok(())
    }

    /// Runs what the last event made possible. Decisions come first, as the engine requires, and
    /// woken tasks precede new input, so that waiters are served in order.
    #[inline]
    pub(crate) fn run_ready_work(&mut self) {
        loop {
            if let Some(decision) = self.engine.pop_decision() {
                self.handle_decision(decision);
            } else if let Some(waiter) = self.tasks.woken.pop_front() {
                self.resume_task(waiter);
            } else if let Some(frame) = self.outbox.take_loopback() {
                self.handle_loopback(&frame);
            } else {
                return;
            }
        }
    }

    #[inline(never)]
    fn handle_loopback(&mut self, mut frame: &[u8]) {
        while !frame.is_empty() {
            self.handle_peer_message(self.id, &mut frame)
                .expect("the server's own messages are valid");
            while let Some(decision) = self.engine.pop_decision() {
                self.handle_decision(decision);
            }
        }
    }

    /// Reports that the log is durable through `position`, which `take_log_batch` returned.
    pub fn handle_log_durable(&mut self, position: LogPosition) {
        self.outbox.set_durable_position(position);
        self.latencies.handle_log_durable(position, self.now.monotonic);
        self.start_serving_when_ready();
        self.run_ready_work();
        self.advance_checkpoint();
    }

    /// Returns whether the server has passed the old-disk check and has found no fault since.
    #[inline]
    pub fn is_serving(&self) -> bool {
        self.membership.reachable.contains(self.id)
    }

    /// While this is false, the driver leaves clients' frames in their sockets.
    pub fn is_accepting_client_frames(&self) -> bool {
        let unsynced_bytes =
            self.outbox.get_end_position().0 - self.outbox.get_durable_position().0;
        self.is_serving() && unsynced_bytes < MAX_UNSYNCED_BYTES && !self.is_checkpoint_behind(2)
    }

    pub fn is_log_flush_due(&self) -> bool {
        self.outbox.get_flush_deadline() <= self.now.monotonic
    }

    /// Replaces the contents of `batch` with the pending records, and returns their end position.
    pub fn take_log_batch(&mut self, batch: &mut Vec<u8>) -> LogPosition {
        self.outbox.take_log_batch(batch)
    }

    /// Appends the connections that have frames. Each is reported again only once it is drained.
    pub fn take_ready_destinations(&mut self, destinations: &mut Vec<Destination>) {
        self.outbox.take_ready_destinations(destinations);
    }

    /// Appends the payload of the next frame for `destination`, and returns whether there was one.
    pub fn take_frame(&mut self, destination: Destination, output: &mut Vec<u8>) -> bool {
        self.fatal_error.is_none() && self.outbox.take_frame(destination, output)
    }

    pub fn pop_store_request(&mut self) -> Option<StoreRequest> {
        self.store_requests.pop_front()
    }

    pub fn get_fatal_error(&self) -> Option<&FatalError> {
        self.fatal_error.as_ref()
    }

    /// For fault injection: drops incoming votes, outcomes and recovery messages.
    pub fn set_withholding_outcomes(&mut self, is_withholding: bool) {
        self.is_withholding_outcomes = is_withholding;
    }

    pub fn get_status(&self) -> ServerStatus {
        let (engine, counts, membership) =
            (self.engine.get_status(), self.namespace.get_counts(), &self.membership);
        ServerStatus {
            server: self.id,
            server_count: membership.all_servers.len(),
            is_closed: membership.get_usage(self.id).is_closed,
            uptime_milliseconds: (self.now.monotonic - self.start_time).as_millis() as u64,
            file_count: counts.file_count,
            directory_count: counts.directory_count,
            free_bytes: membership.get_usage(self.id).free_bytes,
            total_bytes: membership.total_bytes,
            is_full: membership.is_full(self.id),
            log_latency_microseconds: self.outbox.get_log_latency().as_micros() as u64,
            request_rate: membership.get_usage(self.id).request_rate,
            undecided_count: engine.undecided_count,
            in_doubt_count: engine.in_doubt_count,
            awaited_peers: engine.awaited_peers.iter().collect(),
            unsettled_count: engine.unsettled_count,
            locked_key_count: self.locks.get_locked_key_count() as u64,
            unreachable_peers: (membership.all_servers - membership.reachable - self.id.into())
                .iter()
                .collect(),
            session_count: self.sessions.get_count() as u64,
            counters: ServerCounters {
                update_request_count: self.outbox.update_request_count,
                shipped_record_count: self.outbox.shipped_record_count,
                revocation_count: self.leases.revocation_count,
                ..self.counters.clone()
            },
        }
    }
}
