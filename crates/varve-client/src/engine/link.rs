//! The sequence of channels to one shard: opening on demand, failure detection and backoff.
//!
//! A shard is *confirmed* by any frame from it, and by any renewal in which its server states a valid
//! leader lease. A confirmed shard will answer its requests, however long they are queued, so the
//! link neither resends them nor replaces the channel. The watchdog bounds that wait.

use std::sync::Arc;
use std::time::Duration;

use varve_proto::{Attachment, ClientMessage, ConnectionGeneration, MonotonicTime, ShardId};

use super::channel::Channel;
use super::retry::Backoff;
use super::router::Router;
use super::session::Sessions;
use crate::{Cause, ClientOptions};

const RECONNECT_BACKOFF: Backoff =
    Backoff { minimum: Duration::from_millis(5), maximum: Duration::from_millis(200) };

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum LinkState {
    #[default]
    Idle,
    Backoff {
        end_time: MonotonicTime,
    },
    Opening,
    Open,
}

/// The wait for a confirmation. It outlasts channels.
#[derive(Clone, Copy)]
struct UnresponsivePeriod {
    start_time: MonotonicTime,
    /// When the server is probed or, with `is_probed`, when the shard becomes suspect.
    check_time: MonotonicTime,
    is_probed: bool,
}

/// Everything that the client holds for one shard.
#[derive(Default)]
pub(super) struct Link {
    shard: ShardId,
    options: ClientOptions,
    state: LinkState,
    /// The count of attempts to open a channel.
    generation: ConnectionGeneration,
    /// The latest that the shard has reported, possibly on an earlier channel.
    attachment: Option<Attachment>,
    pub(super) channel: Channel,
    pub(super) sessions: Sessions,
    unresponsive_period: Option<UnresponsivePeriod>,
    confirmation_time: MonotonicTime,
    /// The send time of the latest renewal request whose answer confirmed the shard.
    pub(super) renewal_time: MonotonicTime,
    /// A channel has failed or a probe has not confirmed the shard, and nothing has since.
    is_suspect: bool,
    /// The shard has been unconfirmed for `unreachable_timeout`.
    has_failed: bool,
    /// When the unconfirmed channel or attempt counts as failed.
    timeout_time: Option<MonotonicTime>,
    /// Until then the client keeps opening channels, even if it has nothing to send.
    watch_end_time: MonotonicTime,
    failure_count: u32,
    last_failure: Option<Arc<str>>,
}

impl Link {
    pub(super) fn new(shard: ShardId, options: ClientOptions) -> Self {
        let generation = ConnectionGeneration(options.get_first_sequence());
        Self { shard, options, generation, ..Self::default() }
    }

    #[inline]
    pub(super) fn get_state(&self) -> LinkState {
        self.state
    }

    pub(super) fn has_channel(&self) -> bool {
        matches!(self.state, LinkState::Opening | LinkState::Open)
    }

    #[inline]
    pub(super) fn is_suspect(&self) -> bool {
        self.is_suspect
    }

    #[inline]
    pub(super) fn has_failed(&self) -> bool {
        self.has_failed
    }

    pub(super) fn get_confirmation_time(&self) -> MonotonicTime {
        self.confirmation_time
    }

    pub(super) fn get_connection_failure(&self) -> Option<Cause> {
        self.last_failure.clone().filter(|_| self.is_suspect).map(Cause::Unreachable)
    }

    pub(super) fn send_message(
        &mut self,
        message: &ClientMessage<'_>,
        now: MonotonicTime,
        router: &mut Router,
    ) {
        self.channel.push_message(message);
        router.end_pause(self.shard);
        self.request_output(|| now, router);
    }

    /// Makes the driver take a frame, after opening a channel if necessary. `get_time` is lazy because
    /// a call on an open channel needs no clock reading.
    #[inline]
    pub(super) fn request_output(
        &mut self,
        get_time: impl Fn() -> MonotonicTime,
        router: &mut Router,
    ) {
        match self.state {
            LinkState::Open => router.wake_channel(self.shard),
            LinkState::Idle => self.open_channel(get_time(), router),
            _ => {}
        }
    }

    /// Requests a frame for one more queued call, now or within `max_frame_delay`.
    #[inline]
    pub(super) fn request_paced_output(
        &mut self,
        get_time: impl Fn() -> MonotonicTime,
        router: &mut Router,
    ) {
        match self.state {
            LinkState::Open => router.add_queued_call(self.shard, get_time),
            _ => self.request_output(get_time, router),
        }
    }

    /// Expects a confirmation within `max_age` of the last one, and keeps a channel until `end_time`.
    pub(super) fn watch_shard(
        &mut self,
        max_age: Duration,
        end_time: MonotonicTime,
        now: MonotonicTime,
        router: &mut Router,
    ) {
        self.watch_end_time = self.watch_end_time.max(end_time);
        if self.state == LinkState::Idle {
            self.open_channel(now, router);
        } else if self.unresponsive_period.is_none() {
            let check_time = now.max(self.confirmation_time + max_age);
            self.unresponsive_period =
                Some(UnresponsivePeriod { start_time: check_time, check_time, is_probed: false });
            router.driver.schedule_tick(check_time);
        }
    }

    /// Starts to wait for a confirmation, unless the link already does.
    #[inline]
    fn expect_confirmation(&mut self, now: MonotonicTime, router: &mut Router) {
        if self.unresponsive_period.is_none() {
            let check_time = now + router.get_latency(self.shard, now).get_probe_delay();
            self.unresponsive_period =
                Some(UnresponsivePeriod { start_time: now, check_time, is_probed: false });
            router.driver.schedule_tick(check_time);
        }
    }

    fn open_channel(&mut self, now: MonotonicTime, router: &mut Router) {
        self.generation = self.generation.get_next();
        let is_open = router.open_channel(self.shard, self.generation.0 as u32, now);
        self.expect_confirmation(now, router);
        self.continue_opening(now, router);
        if is_open {
            self.handle_opened(now, router);
        }
    }

    /// Waits for the router's attempt. Repeating a slow one would add to the load that delays it.
    pub(super) fn continue_opening(&mut self, now: MonotonicTime, router: &mut Router) {
        self.state = LinkState::Opening;
        self.timeout_time = Some(now + self.options.silence_timeout);
        router.driver.schedule_tick(self.get_next_deadline());
    }

    pub(super) fn handle_opened(&mut self, now: MonotonicTime, router: &mut Router) {
        assert_eq!(self.state, LinkState::Opening, "the link to shard {}", self.shard);
        self.state = LinkState::Open;
        self.timeout_time = Some(self.compute_timeout_time(now, router));
        let (client, generation) = (router.client, self.generation);
        self.channel.start_output(&ClientMessage::Attach {
            client,
            generation,
            previous: self.attachment,
            name: &router.client_name,
        });
        self.expect_confirmation(now, router);
        self.request_output(|| now, router);
    }

    pub(super) fn set_attachment(&mut self, attachment: Attachment) {
        self.attachment = Some(attachment);
    }

    /// Starts the backoff, and returns the channel that has ended. Without a `failure`, the shard
    /// does not become suspect.
    pub(super) fn end_channel(
        &mut self,
        failure: Option<&Arc<str>>,
        random: &mut fastrand::Rng,
        now: MonotonicTime,
        router: &mut Router,
    ) -> Channel {
        let delay = RECONNECT_BACKOFF.draw_delay(self.failure_count, Duration::ZERO, random);
        self.state = LinkState::Backoff { end_time: now + delay };
        self.timeout_time = None;
        if failure.is_some() {
            self.is_suspect = true;
            self.failure_count = self.failure_count.saturating_add(1);
            self.last_failure = failure.cloned();
        }
        let channel = std::mem::take(&mut self.channel);
        router.driver.schedule_tick(self.get_next_deadline());
        channel
    }

    /// Queues the messages of a closing client. Returns false if the channel can end at once.
    pub(super) fn start_close(
        &mut self,
        has_leases: bool,
        now: MonotonicTime,
        router: &mut Router,
    ) -> bool {
        let session = self.sessions.take_closable_session();
        let has_messages = session.is_some() || has_leases || self.channel.has_queued_messages();
        if self.state != LinkState::Open || self.is_suspect || !has_messages {
            return false;
        }
        if let Some(session) = session {
            self.channel.push_message(&ClientMessage::CloseSession { session });
        }
        self.send_message(&ClientMessage::ReleaseLeases, now, router);
        true
    }

    #[inline]
    pub(super) fn finish_frame(&mut self, now: MonotonicTime, router: &mut Router) {
        router.set_unanswered_count(self.shard, self.channel.get_unanswered_count(), now);
        if self.channel.has_queued_calls() {
            router.wake_channel(self.shard);
        }
        if self.channel.expects_reply() {
            self.expect_confirmation(now, router);
        }
    }

    /// Records a confirmation, and returns whether the shard was suspect.
    #[inline]
    pub(super) fn confirm_shard(&mut self, now: MonotonicTime, router: &mut Router) -> bool {
        let was_suspect = std::mem::take(&mut self.is_suspect);
        if was_suspect {
            self.failure_count = 0;
            self.last_failure = None;
        }
        self.has_failed = false;
        self.confirmation_time = now;
        self.timeout_time = None;
        self.unresponsive_period = None;
        if self.channel.expects_reply() || self.state == LinkState::Opening {
            self.expect_confirmation(now, router);
        }
        was_suspect
    }

    #[inline]
    pub(super) fn get_next_deadline(&self) -> MonotonicTime {
        let state_time = match self.state {
            LinkState::Backoff { end_time } => Some(end_time),
            _ => self.timeout_time,
        };
        let check_time =
            self.unresponsive_period.map(|unresponsive_period| unresponsive_period.check_time);
        let times = [state_time, check_time, self.get_failure_time()];
        times.into_iter().flatten().min().unwrap_or(MonotonicTime::NEVER)
    }

    /// Returns when calls that depend on this shard start to fail at once.
    #[inline]
    fn get_failure_time(&self) -> Option<MonotonicTime> {
        let timeout = self.options.unreachable_timeout?;
        Some(
            self.unresponsive_period.filter(|_| self.is_suspect && !self.has_failed)?.start_time
                + timeout,
        )
    }

    fn compute_timeout_time(&self, now: MonotonicTime, router: &Router) -> MonotonicTime {
        now + router
            .get_latency(self.shard, now)
            .extend_response_timeout(self.options.silence_timeout)
    }

    /// Returns whether the channel, or the attempt at one, has timed out.
    pub(super) fn handle_tick(&mut self, now: MonotonicTime, router: &mut Router) -> bool {
        let is_due = |time: Option<MonotonicTime>| time.is_some_and(|time| now >= time);
        self.has_failed |= is_due(self.get_failure_time());
        if let Some(unresponsive_period) = self
            .unresponsive_period
            .filter(|unresponsive_period| now >= unresponsive_period.check_time)
        {
            self.probe_server(unresponsive_period, now, router);
        }
        if matches!(self.state, LinkState::Backoff { end_time } if now >= end_time) {
            self.end_backoff(now, router);
        }
        self.has_channel() && is_due(self.timeout_time)
    }

    fn probe_server(
        &mut self,
        unresponsive_period: UnresponsivePeriod,
        now: MonotonicTime,
        router: &mut Router,
    ) {
        let UnresponsivePeriod { mut start_time, check_time, is_probed } = unresponsive_period;
        if !self.is_suspect {
            // If this tick is late, this process was paused, which does not count against the shard.
            start_time = start_time + (now - check_time);
        }
        let latency = router.get_latency(self.shard, now);
        let mut probe_time = router.get_takeover_end(self.shard);
        if !is_probed {
            let max_delay = self.options.unreachable_timeout.unwrap_or(Duration::MAX) / 2;
            let latest_time = start_time + latency.get_max_probe_delay().min(max_delay);
            probe_time = probe_time.max(router.get_map_expiry(self.shard).min(latest_time));
        }
        if now < probe_time {
            self.unresponsive_period =
                Some(UnresponsivePeriod { start_time, check_time: probe_time, is_probed });
            return;
        }
        let delay = if is_probed { latency.get_probe_delay() } else { latency.get_probe_timeout() };
        self.unresponsive_period =
            Some(UnresponsivePeriod { start_time, check_time: now + delay, is_probed: true });
        self.is_suspect |= is_probed;
        if self.is_suspect && self.timeout_time.is_none() {
            self.timeout_time = Some(self.compute_timeout_time(now, router));
        }
        router.send_probe(self.shard, now);
    }

    /// Opens a channel again if anything depends on the shard; otherwise forgets that it failed.
    pub(super) fn end_backoff(&mut self, now: MonotonicTime, router: &mut Router) {
        let LinkState::Backoff { .. } = self.state else { return };
        // Calls may fail at once only while the shard's state is being observed.
        let is_observed =
            self.options.unreachable_timeout.is_some() && self.unresponsive_period.is_some();
        if self.channel.has_queued_work() || is_observed || now < self.watch_end_time {
            return self.open_channel(now, router);
        }
        self.state = LinkState::Idle;
        self.unresponsive_period = None;
        self.timeout_time = None;
        self.is_suspect = false;
        self.failure_count = 0;
    }
}
