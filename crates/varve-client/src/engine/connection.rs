//! The connection to each server: opening on demand, failure, backoff and closing.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use varve_proto::codec::append_encoded;
use varve_proto::{ClientMessage, MonotonicTime, ServerId};

use super::session::Sessions;
use super::{ConnectionId, Disconnection, DriverEvent, Phase, State, Work};
use crate::{Cause, Error};

const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(5);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(200);
/// Silence after which a server is suspect and gets a renewal request as a probe.
pub(super) const SUSPICION_DELAY: Duration = Duration::from_millis(250);
/// Bound on the wait for servers to confirm that the client has closed.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Link {
    #[default]
    Idle,
    Backoff {
        end_time: MonotonicTime,
    },
    Connecting,
    Connected,
}

/// Everything that the client holds for one server. Nothing here is shared between servers.
#[derive(Default)]
pub(super) struct Server {
    pub(super) id: ServerId,
    pub(super) link: Link,
    generation: u64,
    /// The server's machine has accepted the current attempt.
    pub(super) is_accepted: bool,
    send_waker: Option<Waker>,
    /// The send waker was woken, and the output has not been drained since.
    pub(super) has_output: bool,
    /// When the last frame was taken.
    pub(super) send_time: MonotonicTime,
    /// When queued calls that wait for a fuller frame are sent regardless.
    pub(super) flush_time: Option<MonotonicTime>,
    pub(super) reply_latency: super::pacing::ReplyLatency,
    pub(super) congestion: super::congestion::Congestion,
    /// Calls to transmit. They are encoded at transmission, so a queued call is surely not sent.
    pub(super) queue: VecDeque<usize>,
    /// Calls that wait for `SessionOpened`.
    pub(super) session_waiters: Vec<usize>,
    /// Encoded messages that belong to no call.
    pub(super) messages: Vec<u8>,
    pub(super) sessions: Sessions,
    pub(super) is_opening_session: bool,
    /// Messages on this connection whose reply is outstanding.
    pub(super) unanswered_count: usize,

    pub(super) lease_expiry: MonotonicTime,
    pub(super) needs_renewal: bool,
    /// The send time of the outstanding renewal request.
    pub(super) renewal_time: Option<MonotonicTime>,
    /// This connection has carried a lease request.
    pub(super) has_leases: bool,

    /// Since when the client has expected a frame and received none, across connections.
    pub(super) silence_start: Option<MonotonicTime>,
    /// A connection failed or a reply is overdue, and no frame has arrived since.
    pub(super) is_suspect: bool,
    /// When the silent connection or attempt is given up.
    pub(super) disconnect_time: Option<MonotonicTime>,
    /// Until then the client keeps connecting, because refusals name this server.
    pub(super) probe_end_time: MonotonicTime,
    pub(super) failure_count: u32,
    last_failure: Option<Arc<str>>,
}

impl State {
    #[inline]
    pub(super) fn get_server_mut(&mut self, server: ServerId) -> &mut Server {
        while self.servers.len() <= server.to_index() {
            let id = ServerId(self.servers.len() as u8);
            self.servers.push(Server { id, ..Server::default() });
        }
        &mut self.servers[server.to_index()]
    }

    pub(super) fn is_suspect(&self, server: ServerId) -> bool {
        self.servers.get(server.to_index()).is_some_and(|server| server.is_suspect)
    }

    pub(super) fn get_connection_failure(&self, server: ServerId) -> Option<Cause> {
        let server = self.servers.get(server.to_index()).filter(|server| server.is_suspect)?;
        server.last_failure.clone().map(Cause::Unreachable)
    }

    /// Returns `Idle` for a connection that has ended.
    #[inline]
    pub(super) fn get_link(&self, connection: ConnectionId) -> Link {
        let server = self.servers.get(connection.server.to_index());
        let server = server.filter(|server| server.generation == connection.generation);
        server.map_or(Link::Idle, |server| server.link)
    }

    pub(super) fn is_current_connection(&self, connection: ConnectionId) -> bool {
        matches!(self.get_link(connection), Link::Connecting | Link::Connected)
    }

    #[inline]
    pub(super) fn has_output(&self, connection: ConnectionId) -> bool {
        self.get_link(connection) == Link::Connected
            && self.servers[connection.server.to_index()].has_output
    }

    pub(super) fn queue_message(
        &mut self,
        server: ServerId,
        message: &ClientMessage<'_>,
        now: MonotonicTime,
    ) {
        append_encoded(message, &mut self.get_server_mut(server).messages);
        self.request_output(server, || now);
    }

    /// Makes the driver take a frame for `id`, after connecting if necessary.
    #[inline]
    pub(super) fn request_output(&mut self, id: ServerId, get_time: impl Fn() -> MonotonicTime) {
        let server = &mut self.servers[id.to_index()];
        match server.link {
            Link::Connected if !server.has_output => {
                (server.has_output, server.flush_time) = (true, None);
                self.due_wakers.extend(server.send_waker.clone());
            }
            Link::Idle => self.start_connection(id, get_time()),
            _ => {}
        }
    }

    /// Requests a frame from `id` as evidence that it is alive.
    pub(super) fn send_probe(&mut self, id: ServerId, now: MonotonicTime) {
        let server = self.get_server_mut(id);
        if server.renewal_time.is_none() {
            server.needs_renewal = true;
            self.request_output(id, || now);
        }
    }

    fn start_connection(&mut self, id: ServerId, now: MonotonicTime) {
        let server = &mut self.servers[id.to_index()];
        server.link = Link::Connecting;
        server.generation += 1;
        server.silence_start.get_or_insert(now);
        server.disconnect_time = Some(now + self.config.options.silence_timeout);
        let connection = ConnectionId { server: id, generation: server.generation };
        self.counters.connect_attempt_count += 1;
        self.push_event(DriverEvent::Connect(connection));
        self.schedule_server_tick(id);
    }

    pub(super) fn handle_accepted(&mut self, connection: ConnectionId) {
        if self.get_link(connection) == Link::Connecting {
            self.servers[connection.server.to_index()].is_accepted = true;
        }
    }

    /// Treats the calls for `id` as after a failed attempt, but lets its handshake continue: a new
    /// one would add to the load that delays it.
    pub(super) fn prolong_handshake(&mut self, id: ServerId, reason: &str, now: MonotonicTime) {
        self.end_connection(id, Disconnection::Failed(reason.into()), now);
        let server = &mut self.servers[id.to_index()];
        (server.link, server.is_accepted) = (Link::Connecting, true);
        server.disconnect_time = Some(now + self.config.options.silence_timeout);
    }

    pub(super) fn handle_connected(
        &mut self,
        connection: ConnectionId,
        send_waker: Waker,
        now: MonotonicTime,
    ) {
        if self.get_link(connection) != Link::Connecting {
            return;
        }
        let disconnect_time = self.get_disconnect_time(connection.server, now);
        let server = &mut self.servers[connection.server.to_index()];
        server.link = Link::Connected;
        server.send_waker = Some(send_waker);
        server.disconnect_time = Some(disconnect_time);
        // A handshake does not show that the server is serving; only a frame ends the silence.
        self.send_probe(connection.server, now);
    }

    /// Ends a connection on the engine's initiative.
    pub(super) fn abort_connection(&mut self, id: ServerId, reason: &str, now: MonotonicTime) {
        let generation = self.servers[id.to_index()].generation;
        self.push_event(DriverEvent::Disconnect(ConnectionId { server: id, generation }));
        self.end_connection(id, Disconnection::Failed(reason.into()), now);
    }

    pub(super) fn end_connection(
        &mut self,
        id: ServerId,
        cause: Disconnection,
        now: MonotonicTime,
    ) {
        let congestion_delay = self.get_congestion_delay(id, now);
        let old = std::mem::take(&mut self.servers[id.to_index()]);
        let (Disconnection::Failed(reason) | Disconnection::Rejected(reason)) = &cause;
        let delay = self.compute_backoff(
            MIN_RECONNECT_DELAY,
            old.failure_count,
            MAX_RECONNECT_DELAY,
            congestion_delay,
        );
        self.servers[id.to_index()] = Server {
            id,
            link: Link::Backoff { end_time: now + delay },
            generation: old.generation,
            sessions: old.sessions,
            congestion: old.congestion,
            silence_start: old.silence_start,
            is_suspect: true,
            probe_end_time: old.probe_end_time,
            failure_count: old.failure_count.saturating_add(1),
            last_failure: Some(reason.clone()),
            ..Server::default()
        };
        if old.has_leases {
            self.cache.remove_server_entries(id);
        }

        let mut indexes = Vec::new();
        if old.unanswered_count > 0 {
            for (index, call) in self.calls.iter_mut().filter(|(_, call)| call.sent_on.contains(id))
            {
                call.sent_on.remove(id);
                call.has_lost_copy = true;
                indexes.push(index);
            }
        }
        for index in indexes.into_iter().chain(old.session_waiters).chain(old.queue) {
            let call = &mut self.calls[index];
            call.queued_on.remove(id);
            let has_alternative = !(call.queued_on | call.sent_on).is_empty();
            match (&cause, &call.work) {
                _ if !call.is_waiting() => self.remove_if_unreferenced(index),
                (Disconnection::Rejected(_), _) if has_alternative => {}
                (Disconnection::Rejected(reason), _) => self.reject_call(index, id, reason),
                (_, Work::Probe(_)) if old.link == Link::Connecting => self.fail_call(index),
                _ => self.resend_call(index, now),
            }
        }
        self.schedule_server_tick(id);
        self.finish_close_if_disconnected();
    }

    fn reject_call(&mut self, index: usize, server: ServerId, reason: &str) {
        if self.calls[index].is_outcome_unknown() {
            return self.fail_call(index);
        }
        let message = format!("cannot connect to metadata server {server}: {reason}");
        self.set_result(index, Err(Error::Rejected(message.into())));
    }

    /// Connects again if anything depends on the server; otherwise forgets that it failed.
    pub(super) fn end_backoff(&mut self, id: ServerId, now: MonotonicTime) {
        let server = &mut self.servers[id.to_index()];
        // Calls may fail at once only while the server's state is being observed.
        let is_observed =
            self.config.options.unreachable_timeout.is_some() && server.silence_start.is_some();
        let has_work = !server.queue.is_empty() || !server.messages.is_empty();
        if has_work || is_observed || now < server.probe_end_time {
            self.start_connection(id, now);
        } else {
            (server.link, server.silence_start) = (Link::Idle, None);
            (server.is_suspect, server.failure_count) = (false, 0);
        }
    }

    /// Records that a suspect server has sent a frame.
    #[cold]
    pub(super) fn handle_recovery(&mut self, id: ServerId, now: MonotonicTime) {
        let server = &mut self.servers[id.to_index()];
        (server.is_suspect, server.failure_count, server.last_failure) = (false, 0, None);
        self.failed_servers.remove(id);
        self.shorten_backoffs(id, now);
    }

    pub(super) fn start_close(&mut self, now: MonotonicTime) {
        if self.phase != Phase::Running {
            return;
        }
        let deadline = now + CLOSE_TIMEOUT;
        self.phase = Phase::Closing { deadline };
        self.schedule_tick(deadline);
        for index in self.find_waiting_calls(|_| true) {
            self.fail_call(index);
        }
        for index in 0..self.servers.len() {
            self.close_server(ServerId(index as u8), now);
        }
        self.finish_close_if_disconnected();
    }

    fn close_server(&mut self, id: ServerId, now: MonotonicTime) {
        let server = &mut self.servers[id.to_index()];
        let (session, has_leases) = (server.sessions.take_closable_session(), server.has_leases);
        // Stops all use of the cache: no renewal is accepted from now on.
        server.lease_expiry = MonotonicTime(0);
        let has_messages = session.is_some() || has_leases || !server.messages.is_empty();
        match server.link {
            Link::Idle | Link::Backoff { .. } => {}
            Link::Connected if has_messages && !server.is_suspect => {
                if let Some(session) = session {
                    self.queue_message(id, &ClientMessage::CloseSession { session }, now);
                }
                self.queue_message(id, &ClientMessage::ReleaseLeases, now);
                self.queue_close_barrier(id, now);
            }
            Link::Connecting | Link::Connected => self.abort_connection(id, "closed", now),
        }
    }

    fn finish_close_if_disconnected(&mut self) {
        let is_open = |server: &Server| matches!(server.link, Link::Connecting | Link::Connected);
        if matches!(self.phase, Phase::Closing { .. }) && !self.servers.iter().any(is_open) {
            self.phase = Phase::Closed;
            self.next_deadline = MonotonicTime::NEVER;
            self.push_event(DriverEvent::Stop);
            self.due_wakers.extend(self.close_wakers.drain(..));
        }
    }
}
