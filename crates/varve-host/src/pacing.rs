//! Pacing: under load, the packets to one endpoint are spaced, so that each carries more frames.
//!
//! Input is never delayed, and neither is a packet to an endpoint that has had none for a while.
//! `journal/event-loop.md` has the measurements behind the constants.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use varve_proto::{MonotonicTime, PeerTraffic};

use crate::Endpoint;

/// The interval between two packets to one peer at full load, per `SERVERS_PER_BASE_INTERVAL`
/// servers. With a fixed interval, a server's packet rate would grow with the cluster.
const BASE_INTERVAL: Duration = Duration::from_millis(1);
const SERVERS_PER_BASE_INTERVAL: usize = 16;
/// A client that has sent nothing since its last packet has several requests in progress, so a longer
/// interval joins their replies. It would only slow a client that makes one call at a time.
const CLIENT_INTERVAL_FACTOR: u32 = 3;
const MAX_EXTRA_CLIENT_INTERVAL: Duration = Duration::from_millis(2);

/// The interval grows from zero to its maximum between these counts of endpoints that get a packet per
/// maximum interval. That is 50 µs per endpoint, or several times the cost of a packet.
const UNPACED_ENDPOINT_COUNT: f64 = 4.0;
const FULLY_PACED_ENDPOINT_COUNT: f64 = 24.0;
/// The count of maximum intervals over which the packet rate is measured.
const WINDOW_INTERVAL_COUNT: u32 = 8;

/// A long round trip shows a network that is limited by packets, and makes an interval cheap in
/// comparison. The interval then grows to half of it, by at most this factor.
const MAX_ROUND_TRIP_FACTOR: u32 = 4;
/// At a lower rate, delayed acknowledgements dominate the measured round trip, and packets take
/// little CPU time.
const MIN_LOADED_PACKETS_PER_SECOND: f64 = 2000.0;
/// Beyond `SERVERS_PER_BASE_INTERVAL` servers, a saturated server stretches the interval by at most
/// this much per further server. Its requests are queueing anyway, and fewer packets free the CPU of
/// the slowest server, which sets the rate of all.
const STRETCH_PER_SERVER: Duration = Duration::from_micros(500);
const SATURATED_UTILIZATION: f64 = 0.8;
/// The factor by which one sample changes the stretched interval.
const STRETCH_STEP: f64 = 1.25;

/// What a driver measures for [`Host::report_load`](crate::Host::report_load).
#[derive(Debug, Clone, Copy)]
pub struct LoadSample {
    /// To the median peer.
    pub round_trip: Duration,
    /// The event loop's busy fraction since the previous sample.
    pub utilization: f64,
}

impl LoadSample {
    pub const INTERVAL: Duration = Duration::from_millis(100);
}

#[derive(Default)]
struct EndpointState {
    send_time: MonotonicTime,
    /// A client's frame has arrived since `send_time`.
    has_new_request: bool,
}

/// The packets since `start_time`.
#[derive(Default)]
struct Window {
    start_time: MonotonicTime,
    packet_count: u32,
    /// Counts at most one packet per endpoint and maximum interval, so one fast caller is no load.
    endpoint_count: f64,
}

pub(crate) struct Pacer {
    base_interval: Duration,
    round_trip_interval: Duration,
    stretched_interval: Duration,
    /// The current minimum time between two packets to one peer.
    interval: Duration,
    max_interval: Duration,
    window: Window,
    endpoints: FxHashMap<Endpoint, EndpointState>,
    /// Endpoints that have frames, by the time at which they may send.
    held_endpoints: BinaryHeap<Reverse<(MonotonicTime, Endpoint)>>,
    due_endpoints: Vec<Endpoint>,
    client_weight: u32,
    is_enabled: bool,
}

impl Pacer {
    pub(crate) fn new(client_weight: u32, now: MonotonicTime) -> Self {
        Self {
            base_interval: BASE_INTERVAL,
            round_trip_interval: BASE_INTERVAL,
            stretched_interval: BASE_INTERVAL,
            interval: Duration::ZERO,
            max_interval: BASE_INTERVAL,
            window: Window { start_time: now, ..Window::default() },
            endpoints: FxHashMap::default(),
            held_endpoints: BinaryHeap::new(),
            due_endpoints: Vec::new(),
            client_weight,
            is_enabled: true,
        }
    }

    pub(crate) fn report_load(&mut self, sample: LoadSample, server_count: usize) {
        let base_interval = BASE_INTERVAL * server_count.div_ceil(SERVERS_PER_BASE_INTERVAL) as u32;
        let max_stretch =
            STRETCH_PER_SERVER * server_count.saturating_sub(SERVERS_PER_BASE_INTERVAL) as u32;
        let is_saturated = sample.utilization >= SATURATED_UTILIZATION;
        let step = if is_saturated { STRETCH_STEP } else { STRETCH_STEP.recip() };
        self.base_interval = base_interval;
        self.round_trip_interval =
            (sample.round_trip / 2).clamp(base_interval, base_interval * MAX_ROUND_TRIP_FACTOR);
        self.stretched_interval =
            self.stretched_interval.mul_f64(step).min(max_stretch).max(base_interval);
    }

    pub(crate) fn disable_pacing(&mut self) {
        self.is_enabled = false;
    }

    pub(crate) fn remove_endpoint(&mut self, endpoint: Endpoint) {
        self.endpoints.remove(&endpoint);
        self.held_endpoints.retain(|&Reverse((_, held))| held != endpoint);
    }

    #[inline]
    pub(crate) fn record_request(&mut self, client: Endpoint) {
        self.endpoints.entry(client).or_default().has_new_request = true;
    }

    pub(crate) fn get_next_deadline(&self) -> MonotonicTime {
        self.held_endpoints.peek().map_or(MonotonicTime::NEVER, |&Reverse((time, _))| time)
    }

    /// Adds `ready_endpoints`, which must be connected, and returns those that may send now.
    #[inline]
    pub(crate) fn take_due_endpoints(
        &mut self,
        ready_endpoints: impl Iterator<Item = Endpoint>,
        now: MonotonicTime,
    ) -> impl Iterator<Item = Endpoint> {
        self.update_interval(now);
        while let Some(&Reverse((due_time, endpoint))) = self.held_endpoints.peek()
            && (due_time <= now || !self.is_enabled)
        {
            self.held_endpoints.pop();
            self.release_endpoint(endpoint, now);
        }
        for endpoint in ready_endpoints {
            // Heartbeats are rare, and chunks fill their packets.
            if let Endpoint::Peer(_, PeerTraffic::Control | PeerTraffic::Bulk) = endpoint {
                self.due_endpoints.push(endpoint);
            } else if let due_time = self.get_due_time(endpoint)
                && now < due_time
                && self.is_enabled
            {
                self.held_endpoints.push(Reverse((due_time, endpoint)));
            } else {
                self.release_endpoint(endpoint, now);
            }
        }
        self.due_endpoints.drain(..)
    }

    #[inline]
    fn get_due_time(&self, endpoint: Endpoint) -> MonotonicTime {
        let Some(state) = self.endpoints.get(&endpoint) else { return MonotonicTime::default() };
        let mut interval = self.interval;
        if matches!(endpoint, Endpoint::Client(_)) && !state.has_new_request {
            interval =
                (interval * CLIENT_INTERVAL_FACTOR).min(interval + MAX_EXTRA_CLIENT_INTERVAL);
        }
        state.send_time + interval
    }

    #[inline]
    fn release_endpoint(&mut self, endpoint: Endpoint, now: MonotonicTime) {
        let state = EndpointState { send_time: now, has_new_request: false };
        let gap = now - self.endpoints.insert(endpoint, state).unwrap_or_default().send_time;
        let weight = if matches!(endpoint, Endpoint::Client(_)) { self.client_weight } else { 1 };
        self.window.packet_count += weight;
        self.window.endpoint_count +=
            f64::from(weight) * gap.div_duration_f64(self.max_interval).min(1.0);
        self.due_endpoints.push(endpoint);
    }

    fn update_interval(&mut self, now: MonotonicTime) {
        let elapsed_time = now - self.window.start_time;
        if elapsed_time < self.max_interval * WINDOW_INTERVAL_COUNT {
            return;
        }
        let window =
            std::mem::replace(&mut self.window, Window { start_time: now, ..Window::default() });
        let endpoint_count =
            window.endpoint_count * self.max_interval.div_duration_f64(elapsed_time);
        let packet_rate = f64::from(window.packet_count) / elapsed_time.as_secs_f64();
        self.max_interval = match packet_rate >= MIN_LOADED_PACKETS_PER_SECOND {
            true => self.round_trip_interval.max(self.stretched_interval),
            false => self.base_interval,
        };
        let fraction = (endpoint_count - UNPACED_ENDPOINT_COUNT)
            / (FULLY_PACED_ENDPOINT_COUNT - UNPACED_ENDPOINT_COUNT);
        // Where packets are scarce, fewer endpoints suffice for the maximum.
        let factor = self.max_interval.div_duration_f64(self.base_interval);
        self.interval = self.max_interval.mul_f64((fraction * factor).clamp(0.0, 1.0));
    }
}

#[cfg(test)]
mod tests;
