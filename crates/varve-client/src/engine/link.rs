//! The sequence of connections to one shard: opening on demand, failure detection and backoff.

use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use varve_proto::{
    Attachment, ClientId, ClientMessage, ConnectionGeneration, MonotonicTime, ShardId,
};

use super::congestion::Congestion;
use super::connection::Connection;
use super::driver::Driver;
use super::retry::Backoff;
use super::session::Sessions;
use super::{ConnectionId, DriverEvent};
use crate::{Cause, ClientOptions};

const RECONNECT_BACKOFF: Backoff =
    Backoff { minimum: Duration::from_millis(5), maximum: Duration::from_millis(200) };
/// Time without an expected frame after which a shard is suspect and gets a probe.
const SUSPICION_DELAY: Duration = Duration::from_millis(250);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum LinkState {
    #[default]
    Idle,
    Backoff {
        end_time: MonotonicTime,
    },
    /// With `is_accepted`, the shard's machine has accepted the attempt.
    Connecting {
        is_accepted: bool,
    },
    Connected,
}

/// Everything that the client holds for one shard. Nothing here is shared between shards.
#[derive(Default)]
pub(super) struct Link {
    shard: ShardId,
    options: ClientOptions,
    state: LinkState,
    /// The count of connection attempts.
    generation: ConnectionGeneration,
    /// The latest that the shard has reported, possibly on an earlier connection.
    attachment: Option<Attachment>,
    pub(super) connection: Connection,
    pub(super) sessions: Sessions,
    congestion: Congestion,
    /// Since when the client has expected a frame and received none, across connections.
    unresponsive_since: Option<MonotonicTime>,
    /// A connection failed or a reply is overdue, and no frame has arrived since.
    is_suspect: bool,
    /// The shard has been suspect for `unreachable_timeout`.
    has_failed: bool,
    /// When the unresponsive connection or attempt is given up.
    disconnect_time: Option<MonotonicTime>,
    /// Until then the client keeps connecting, because refusals name this shard.
    watch_end_time: MonotonicTime,
    /// The send time of the latest probe that was answered.
    answered_probe_time: MonotonicTime,
    failure_count: u32,
    last_failure: Option<Arc<str>>,
}

impl Link {
    pub(super) fn new(shard: ShardId, options: ClientOptions) -> Self {
        Self { shard, options, ..Self::default() }
    }

    #[inline]
    pub(super) fn get_connection_id(&self) -> ConnectionId {
        ConnectionId { shard: self.shard, generation: self.generation }
    }

    #[inline]
    pub(super) fn get_state(&self) -> LinkState {
        self.state
    }

    pub(super) fn is_open(&self) -> bool {
        matches!(self.state, LinkState::Connecting { .. } | LinkState::Connected)
    }

    #[inline]
    pub(super) fn is_suspect(&self) -> bool {
        self.is_suspect
    }

    #[inline]
    pub(super) fn has_failed(&self) -> bool {
        self.has_failed
    }

    pub(super) fn get_connection_failure(&self) -> Option<Cause> {
        self.last_failure.clone().filter(|_| self.is_suspect).map(Cause::Unreachable)
    }

    pub(super) fn get_answered_probe_time(&self) -> MonotonicTime {
        self.answered_probe_time
    }

    #[inline]
    pub(super) fn get_congestion_delay(&self, now: MonotonicTime) -> Duration {
        self.congestion.get_delay(self.options.unreachable_timeout, now)
    }

    pub(super) fn reset_congestion(&mut self) {
        self.congestion = Congestion::default();
    }

    pub(super) fn send_message(
        &mut self,
        message: &ClientMessage<'_>,
        now: MonotonicTime,
        driver: &mut Driver,
    ) {
        self.connection.push_message(message);
        self.request_output(|| now, driver);
    }

    /// Makes the driver take a frame, after connecting if necessary. `get_time` is lazy because a
    /// call to a connected shard needs no clock reading.
    #[inline]
    pub(super) fn request_output(
        &mut self,
        get_time: impl Fn() -> MonotonicTime,
        driver: &mut Driver,
    ) {
        match self.state {
            LinkState::Connected => self.connection.wake_sender(driver),
            LinkState::Idle => self.start_connection(get_time(), driver),
            _ => {}
        }
    }

    /// Requests a frame for the queued calls, now or within `max_frame_delay`.
    #[inline]
    pub(super) fn request_paced_output(
        &mut self,
        get_time: impl Fn() -> MonotonicTime,
        driver: &mut Driver,
    ) {
        match self.connection.delay_frame(self.options.max_frame_delay, &get_time) {
            Some(flush_time) => driver.schedule_tick(flush_time),
            None => self.request_output(get_time, driver),
        }
    }

    /// Requests a frame as evidence that the shard is alive. The reply also renews the lease timer.
    pub(super) fn send_probe(&mut self, now: MonotonicTime, driver: &mut Driver) {
        if self.connection.request_probe() {
            self.request_output(|| now, driver);
        }
    }

    /// Probes the shard, and keeps connecting to it until `end_time`.
    pub(super) fn watch_shard(
        &mut self,
        end_time: MonotonicTime,
        now: MonotonicTime,
        driver: &mut Driver,
    ) {
        self.watch_end_time = end_time;
        self.send_probe(now, driver);
    }

    /// Sends nothing if a reply is expected, because that carries a renewal.
    pub(super) fn renew_lease(&mut self, now: MonotonicTime, driver: &mut Driver) {
        if !self.connection.expects_reply() {
            self.send_probe(now, driver);
        }
    }

    fn start_connection(&mut self, now: MonotonicTime, driver: &mut Driver) {
        self.state = LinkState::Connecting { is_accepted: false };
        self.generation = self.generation.get_next();
        self.unresponsive_since.get_or_insert(now);
        self.disconnect_time = Some(now + self.options.silence_timeout);
        driver.push_event(DriverEvent::Connect(self.get_connection_id()));
        driver.schedule_tick(self.get_next_deadline());
    }

    pub(super) fn handle_accepted(&mut self) {
        if let LinkState::Connecting { is_accepted } = &mut self.state {
            *is_accepted = true;
        }
    }

    pub(super) fn handle_connected(
        &mut self,
        client: ClientId,
        send_waker: Waker,
        now: MonotonicTime,
        driver: &mut Driver,
    ) {
        let LinkState::Connecting { .. } = self.state else { return };
        self.state = LinkState::Connected;
        self.disconnect_time = Some(self.compute_disconnect_time(now));
        let attach = ClientMessage::Attach {
            client,
            generation: self.generation,
            previous: self.attachment,
        };
        self.connection.start_output(send_waker, &attach);
        // A handshake does not show that the shard is serving; only a frame does.
        self.send_probe(now, driver);
    }

    pub(super) fn set_attachment(&mut self, attachment: Attachment) {
        self.attachment = Some(attachment);
    }

    /// Starts the backoff, and returns the connection that has ended.
    pub(super) fn end_connection(
        &mut self,
        reason: &Arc<str>,
        random: &mut fastrand::Rng,
        now: MonotonicTime,
        driver: &mut Driver,
    ) -> Connection {
        let congestion_delay = self.get_congestion_delay(now);
        let delay = RECONNECT_BACKOFF.draw_delay(self.failure_count, congestion_delay, random);
        self.state = LinkState::Backoff { end_time: now + delay };
        self.is_suspect = true;
        self.disconnect_time = None;
        self.failure_count = self.failure_count.saturating_add(1);
        self.last_failure = Some(reason.clone());
        let connection = std::mem::take(&mut self.connection);
        driver.schedule_tick(self.get_next_deadline());
        connection
    }

    /// After `end_connection` for a timeout, lets the accepted attempt continue: a new handshake
    /// would add to the load that delays this one.
    pub(super) fn extend_handshake_deadline(&mut self, now: MonotonicTime) {
        self.state = LinkState::Connecting { is_accepted: true };
        self.disconnect_time = Some(now + self.options.silence_timeout);
    }

    /// Queues the messages of a closing client. Returns false if the connection can end at once.
    pub(super) fn start_close(&mut self, has_leases: bool, driver: &mut Driver) -> bool {
        let session = self.sessions.take_closable_session();
        let has_messages = session.is_some() || has_leases || self.connection.has_queued_messages();
        if self.state != LinkState::Connected || self.is_suspect || !has_messages {
            return false;
        }
        if let Some(session) = session {
            self.connection.push_message(&ClientMessage::CloseSession { session });
        }
        self.connection.push_message(&ClientMessage::ReleaseLeases);
        self.connection.push_close_probe();
        self.connection.wake_sender(driver);
        true
    }

    #[inline]
    pub(super) fn start_frame(&mut self, output: &mut Vec<u8>, now: MonotonicTime) {
        if self.congestion.is_probe_due(now) {
            self.connection.request_probe();
        }
        self.connection.start_frame(output, now);
    }

    #[inline]
    pub(super) fn finish_frame(&mut self, now: MonotonicTime, driver: &mut Driver) {
        self.connection.finish_frame(now);
        if self.connection.expects_reply() && self.unresponsive_since.is_none() {
            self.unresponsive_since = Some(now);
            driver.schedule_tick(self.get_next_deadline());
        }
    }

    /// Returns false if no probe is unanswered.
    pub(super) fn accept_probe_reply(&mut self, now: MonotonicTime) -> bool {
        let Some(send_time) = self.connection.accept_probe_reply() else { return false };
        self.congestion.record_round_trip(send_time, now);
        self.answered_probe_time = send_time;
        true
    }

    /// Call it after the messages of a frame have been handled.
    #[inline]
    pub(super) fn record_received_frame(&mut self, now: MonotonicTime, driver: &mut Driver) {
        if std::mem::take(&mut self.is_suspect) {
            self.failure_count = 0;
            self.last_failure = None;
        }
        self.has_failed = false;
        self.unresponsive_since = self.connection.expects_reply().then_some(now);
        self.disconnect_time = None;
        self.connection.reply_latency.end_frame(now);
        if self.connection.get_flush_time().is_some() {
            self.request_paced_output(|| now, driver);
        }
        driver.schedule_tick(self.get_next_deadline());
    }

    #[inline]
    pub(super) fn get_next_deadline(&self) -> MonotonicTime {
        let state_time = match self.state {
            LinkState::Backoff { end_time } => Some(end_time),
            _ => self.disconnect_time,
        };
        let flush_time = self.connection.get_flush_time();
        let times = [state_time, flush_time, self.get_suspicion_time(), self.get_failure_time()];
        times.into_iter().flatten().min().unwrap_or(MonotonicTime::NEVER)
    }

    #[inline]
    fn get_suspicion_time(&self) -> Option<MonotonicTime> {
        let start = self.unresponsive_since.filter(|_| !self.is_suspect)?;
        Some(start + SUSPICION_DELAY + self.get_congestion_delay(start))
    }

    /// Returns when calls that depend on this shard start to fail at once.
    #[inline]
    fn get_failure_time(&self) -> Option<MonotonicTime> {
        let timeout = self.options.unreachable_timeout?;
        Some(self.unresponsive_since.filter(|_| self.is_suspect && !self.has_failed)? + timeout)
    }

    /// Returns when the connection is replaced if a probe sent `now` has no answer.
    fn compute_disconnect_time(&self, now: MonotonicTime) -> MonotonicTime {
        now + self.options.silence_timeout + 2 * self.get_congestion_delay(now)
    }

    /// Returns whether the connection, or the attempt at one, has timed out.
    pub(super) fn handle_tick(&mut self, now: MonotonicTime, driver: &mut Driver) -> bool {
        let is_due = |time: Option<MonotonicTime>| time.is_some_and(|time| now >= time);
        if is_due(self.connection.get_flush_time()) {
            self.request_output(|| now, driver);
        }
        self.has_failed |= is_due(self.get_failure_time());
        if is_due(self.get_suspicion_time()) {
            self.is_suspect = true;
            // If this tick is late, this process was paused, which does not count against the shard.
            let delay = SUSPICION_DELAY + self.get_congestion_delay(now);
            let start = MonotonicTime(now.0.saturating_sub(delay.as_nanos() as u64));
            self.unresponsive_since = Some(start);
            self.disconnect_time = self.disconnect_time.or(Some(self.compute_disconnect_time(now)));
            self.send_probe(now, driver);
        }
        match self.state {
            LinkState::Backoff { end_time } if now >= end_time => {
                self.end_backoff(now, driver);
                false
            }
            _ => self.is_open() && is_due(self.disconnect_time),
        }
    }

    /// Connects again if anything depends on the shard; otherwise forgets that it failed.
    fn end_backoff(&mut self, now: MonotonicTime, driver: &mut Driver) {
        // Calls may fail at once only while the shard's state is being observed.
        let is_observed =
            self.options.unreachable_timeout.is_some() && self.unresponsive_since.is_some();
        if self.connection.has_queued_work() || is_observed || now < self.watch_end_time {
            return self.start_connection(now, driver);
        }
        self.state = LinkState::Idle;
        self.unresponsive_since = None;
        self.is_suspect = false;
        self.failure_count = 0;
    }
}
