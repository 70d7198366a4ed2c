//! Timed work: retries, call deadlines and the detection of silent servers.

use std::cmp::Reverse;
use std::time::Duration;

use varve_proto::limits::LEASE_TERM;
use varve_proto::{MonotonicTime, ServerId, ServerSet};

use super::call::{Call, Refusals};
use super::connection::{Link, SUSPICION_DELAY};
use super::{Phase, State};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(1);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);
/// Applies while the blocking server is suspect. Its first frame cuts the delay short.
const MAX_BLOCKED_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The refusal count from which the client watches the blocking server itself.
const PROBE_REFUSAL_COUNT: u32 = 4;
/// Above the time for which a healthy server lets a request wait for locks, leases and recovery.
const MAX_SERVICE_TIME: Duration = Duration::from_secs(5);
/// Minimum interval between scans of all calls, and so the precision of timeouts.
const DEADLINE_SCAN_INTERVAL: Duration = Duration::from_millis(10);

impl State {
    #[inline]
    pub(super) fn schedule_tick(&mut self, time: MonotonicTime) {
        if time < self.next_deadline && self.phase != Phase::Closed {
            self.next_deadline = time;
            self.due_wakers.push(self.driver_waker.clone());
        }
    }

    #[inline]
    pub(super) fn schedule_server_tick(&mut self, id: ServerId) {
        let server = &self.servers[id.to_index()];
        let link_time = match server.link {
            Link::Backoff { end_time } => Some(end_time),
            _ => server.disconnect_time,
        };
        let times =
            [link_time, server.flush_time, self.get_suspicion_time(id), self.get_failure_time(id)];
        if let Some(time) = times.into_iter().flatten().min() {
            self.schedule_tick(time);
        }
    }

    #[inline]
    fn get_suspicion_time(&self, id: ServerId) -> Option<MonotonicTime> {
        let server = &self.servers[id.to_index()];
        let start = server.silence_start.filter(|_| !server.is_suspect)?;
        Some(start + SUSPICION_DELAY + self.get_congestion_delay(id, start))
    }

    /// Returns when calls that depend on `id` start to fail at once.
    #[inline]
    fn get_failure_time(&self, id: ServerId) -> Option<MonotonicTime> {
        let (timeout, server) =
            (self.config.options.unreachable_timeout?, &self.servers[id.to_index()]);
        let is_pending = server.is_suspect && !self.failed_servers.contains(id);
        server.silence_start.filter(|_| is_pending).map(|start| start + timeout)
    }

    #[inline]
    pub(super) fn schedule_call_deadline(&mut self, deadline: MonotonicTime) {
        if deadline < self.next_call_deadline {
            self.next_call_deadline = deadline;
            self.schedule_tick(deadline);
        }
    }

    /// Limits the wait for the reply to the call `index`, which was sent at `now`. A coordinator
    /// that cannot decide a transaction answers probes, but not the transaction's request.
    #[inline]
    pub(super) fn set_reply_deadline(&mut self, index: usize, now: MonotonicTime) {
        let Some(timeout) = self.config.options.unreachable_timeout else { return };
        let deadline = now + MAX_SERVICE_TIME + timeout;
        self.calls[index].reply_deadline = deadline;
        self.schedule_call_deadline(deadline);
    }

    /// Returns whether a server has passed over the call `index` for a probe that was sent after
    /// its `reply_deadline`. Time alone would not do: this process may have been paused.
    fn confirm_missing_reply(&mut self, index: usize, now: MonotonicTime) -> bool {
        let call = &self.calls[index];
        let (servers, lease_expiry) = (call.sent_on, call.reply_deadline + LEASE_TERM);
        servers.iter().for_each(|id| self.send_probe(id, now));
        servers.iter().any(|id| self.servers[id.to_index()].lease_expiry >= lease_expiry)
    }

    pub(super) fn set_retry_time(&mut self, index: usize, time: MonotonicTime) {
        self.calls[index].retry_time = time;
        self.retry_timers.push(Reverse((time, index)));
        self.schedule_tick(time);
    }

    /// Returns a random delay in the upper half of the sum of `congestion_delay` and `minimum`
    /// doubled `doubling_count` times.
    pub(super) fn compute_backoff(
        &mut self,
        minimum: Duration,
        doubling_count: u32,
        maximum: Duration,
        congestion_delay: Duration,
    ) -> Duration {
        let backoff = maximum.min(minimum * (1 << doubling_count.min(16)));
        let nanoseconds = (backoff + congestion_delay).as_nanos() as u64;
        Duration::from_nanos(self.random.u64(nanoseconds / 2..=nanoseconds))
    }

    /// Handles a refusal of the waiting call `index` that names `blocker`.
    pub(super) fn schedule_retry(&mut self, index: usize, blocker: ServerId, now: MonotonicTime) {
        let call = &mut self.calls[index];
        let (first_time, count) =
            call.refusals.map_or((now, 0), |refusals| (refusals.first_time, refusals.count));
        call.refusals = Some(Refusals { first_time, count: count.saturating_add(1), blocker });
        let timeout = self.config.options.unreachable_timeout;
        // The other replica of the root may still answer.
        let is_final = call.servers.len() == 1 || count > 0;
        if is_final && self.failed_servers.contains(blocker)
            || timeout.is_some_and(|timeout| now >= first_time + timeout)
        {
            return self.fail_call(index);
        }
        if count > 0 {
            // Refusals come at once, so no probe would measure congestion. This adds no frame.
            let servers = self.calls[index].servers;
            servers.iter().for_each(|id| self.get_server_mut(id).needs_renewal = true);
        }
        if count >= PROBE_REFUSAL_COUNT && !ServerSet::from(blocker).is_empty() {
            self.get_server_mut(blocker).probe_end_time = now + 2 * MAX_BLOCKED_RETRY_DELAY;
            self.send_probe(blocker, now);
        }
        let maximum =
            if self.is_suspect(blocker) { MAX_BLOCKED_RETRY_DELAY } else { MAX_RETRY_DELAY };
        let delay = self.compute_retry_delay(index, count, maximum, now);
        self.set_retry_time(index, now + delay);
    }

    /// The blocker's congestion does not count: a retried mkdir may be placed on other servers.
    fn compute_retry_delay(
        &mut self,
        index: usize,
        doubling_count: u32,
        maximum: Duration,
        now: MonotonicTime,
    ) -> Duration {
        let servers = self.calls[index].servers.iter();
        let congestion_delay = servers.map(|id| self.get_congestion_delay(id, now)).min();
        let congestion_delay = congestion_delay.unwrap_or_default();
        self.compute_backoff(MIN_RETRY_DELAY, doubling_count, maximum, congestion_delay)
    }

    /// Brings forward the retries of the calls that `blocker` has blocked.
    pub(super) fn shorten_backoffs(&mut self, blocker: ServerId, now: MonotonicTime) {
        for index in self.find_waiting_calls(|call| {
            call.retry_time != MonotonicTime::NEVER
                && call.refusals.is_some_and(|refusals| refusals.blocker == blocker)
        }) {
            let delay = self.compute_retry_delay(index, PROBE_REFUSAL_COUNT, MAX_RETRY_DELAY, now);
            let call = &mut self.calls[index];
            if let Some(refusals) = &mut call.refusals {
                refusals.count = refusals.count.min(PROBE_REFUSAL_COUNT);
            }
            let time = call.retry_time.min(now + delay);
            self.set_retry_time(index, time);
        }
    }

    pub(super) fn handle_tick(&mut self, now: MonotonicTime) {
        if now < self.next_deadline {
            return;
        }
        if let Phase::Closing { deadline } = self.phase {
            self.next_deadline = deadline;
            for id in ServerSet::from_count(self.servers.len()).iter() {
                if now >= deadline && self.servers[id.to_index()].link == Link::Connected {
                    self.abort_connection(id, "closed", now);
                }
            }
            return;
        }
        let ids = ServerSet::from_count(self.servers.len());
        ids.iter().for_each(|id| self.tick_server(id, now));
        if now >= self.next_call_deadline {
            self.fail_overdue_calls(now);
        }
        self.resend_due_calls(now);

        let retry_time = self.retry_timers.peek().map_or(MonotonicTime::NEVER, |timer| timer.0.0);
        self.next_deadline = self.next_call_deadline.min(retry_time);
        // The driver reads the deadline after a tick, so it needs no wake-up for it.
        let waker_count = self.due_wakers.len();
        ids.iter().for_each(|id| self.schedule_server_tick(id));
        self.due_wakers.truncate(waker_count);
    }

    fn tick_server(&mut self, id: ServerId, now: MonotonicTime) {
        let is_due = |time: Option<MonotonicTime>| time.is_some_and(|time| now >= time);
        if is_due(self.servers[id.to_index()].flush_time) {
            self.request_output(id, || now);
        }
        if is_due(self.get_failure_time(id)) {
            self.failed_servers.insert(id);
            self.next_call_deadline = now;
        }
        if is_due(self.get_suspicion_time(id)) {
            let silence = SUSPICION_DELAY + self.get_congestion_delay(id, now);
            let disconnect_time = self.get_disconnect_time(id, now);
            let server = &mut self.servers[id.to_index()];
            server.is_suspect = true;
            // If this tick is late, this process was paused, which is not the server's silence.
            let start = MonotonicTime(now.0.saturating_sub(silence.as_nanos() as u64));
            server.silence_start = Some(start);
            server.disconnect_time.get_or_insert(disconnect_time);
            self.send_probe(id, now);
        }
        let server = &self.servers[id.to_index()];
        match server.link {
            Link::Backoff { end_time } if now >= end_time => self.end_backoff(id, now),
            Link::Connecting | Link::Connected if is_due(server.disconnect_time) => {
                let reason = format!("no reply within {:?}", self.config.options.silence_timeout);
                if server.link == Link::Connecting && server.is_accepted {
                    self.prolong_handshake(id, &reason, now);
                } else {
                    self.abort_connection(id, &reason, now);
                }
            }
            _ => {}
        }
    }

    fn fail_overdue_calls(&mut self, now: MonotonicTime) {
        let failed_servers = self.failed_servers;
        let is_final =
            |call: &Call| now >= call.deadline || failed_servers.contains_all(call.servers);
        for index in
            self.find_waiting_calls(|call| is_final(call) || now >= call.get_next_deadline())
        {
            if is_final(&self.calls[index]) || self.confirm_missing_reply(index, now) {
                self.fail_call(index);
            }
        }
        let waiting = self.calls.iter().filter(|(_, call)| call.is_waiting());
        let earliest =
            waiting.map(|(_, call)| call.get_next_deadline()).min().unwrap_or(MonotonicTime::NEVER);
        self.next_call_deadline = earliest.max(now + DEADLINE_SCAN_INTERVAL);
    }

    fn resend_due_calls(&mut self, now: MonotonicTime) {
        while let Some(&Reverse((time, index))) = self.retry_timers.peek() {
            let is_valid = self
                .calls
                .get(index)
                .is_some_and(|call| call.is_waiting() && call.retry_time == time);
            if is_valid && time > now {
                break;
            }
            self.retry_timers.pop();
            if is_valid {
                self.resend_call(index, now);
            }
        }
    }
}
