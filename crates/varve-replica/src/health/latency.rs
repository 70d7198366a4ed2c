//! Finds the servers that run, but answer much later than their peers.
//!
//! While the cluster has load, each server probes its peers in turn, at random times, and tells each
//! the round trip of its previous probe. A server so learns how the others see it, also if it has no
//! shard. It sends a summary of that, and of its local delays, to all. It is an outlier while its own
//! delays exceed twice those of the reference peer, which is the slowest of the faster three quarters.
//! Load explains delays, so a server discounts its own if it has more of it than its peers.

mod history;
mod prober;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use varve_proto::{MetadataServerId, MonotonicTime};

use self::history::{History, Slot, Summary};
use self::prober::Prober;
use crate::Settings;
use crate::environment::Environment;
use crate::message::Body;

/// The first format with [`LatencyMessage`].
const MIN_ACTIVE_VERSION: u32 = 6;
/// With the default lease term, a slot has 200 ms and about 40 probes.
const TICKS_PER_SLOT: u32 = 4;
/// Probes go on for this long without load, so that a load with pauses is measured.
const MAX_IDLE_SLOT_COUNT: u32 = 25;
const REPORT_LIFETIME_SLOT_COUNT: u32 = 5;
/// At most a quarter of the servers are outliers at once, and at most this many.
const MAX_OUTLIER_COUNT: usize = 4;
/// A single peer cannot tell which of two servers is slow.
const MIN_PEER_COUNT: usize = 2;
/// The copies that replace an evacuated server slow its peers for a while. So its reference grows by at most this
/// part per slot.
const REFERENCE_GROWTH_DIVISOR: u32 = 64;
/// The count of slots over which the load is averaged.
const LOAD_SLOT_COUNT: u64 = 5;
/// This much traffic counts as much as a client's request.
const BYTES_PER_REQUEST: u64 = 1000;
/// A load below this multiple of `Settings::min_probed_request_rate` hardly lengthens round trips.
const BASE_LOAD_FACTOR: u64 = 10;

/// What the driver has measured since its previous report.
#[derive(Debug, Clone, Copy, Default)]
pub struct ServerLoad {
    /// Clients' requests per second to the shards that the server leads.
    pub request_rate: u64,
    /// Sent and received, on all connections.
    pub byte_count: u64,
    /// The most CPU time that one iteration of the event loop has used.
    pub iteration_cpu_time: Duration,
    /// The longest time for which a shard's thread had work, but did not run. Zero if none had work.
    pub thread_delay: Duration,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum DelayKind {
    FastestRoundTrip,
    RoundTrip,
    LogWrite,
    ShardThread,
}

/// The delay in which a server differs from its peers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outlier {
    pub kind: DelayKind,
    pub delay: Duration,
    pub peer_delay: Duration,
}

impl DelayKind {
    /// Returns the value of its label in metrics.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::FastestRoundTrip => "fastest_round_trip",
            Self::RoundTrip => "round_trip",
            Self::LogWrite => "log_write",
            Self::ShardThread => "shard_thread",
        }
    }

    /// Returns whether the server measures it itself.
    fn is_local(self) -> bool {
        matches!(self, Self::LogWrite | Self::ShardThread)
    }
}

impl fmt::Display for Outlier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let subject = match self.kind {
            DelayKind::FastestRoundTrip => "its fastest round trips take",
            DelayKind::RoundTrip => "its slowest round trips take",
            DelayKind::LogWrite => "its slowest log writes take",
            DelayKind::ShardThread => "its shards' threads wait for a CPU for up to",
        };
        let [delay, peer_delay] = [self.delay, self.peer_delay].map(|it| it.as_secs_f64() * 1e3);
        write!(formatter, "{subject} {delay:.1} ms, against {peer_delay:.1} ms on other servers")
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum LatencyMessage {
    /// Times are microseconds on the sender's clock. `send_time` wraps.
    Probe {
        send_time: u32,
        previous_round_trip: Option<u32>,
    },
    ProbeResponse {
        send_time: u32,
    },
    Report(Box<LatencyReport>),
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct LatencyReport {
    request_rate: u64,
    /// In requests per second, including the traffic.
    load: u64,
    /// `None` while the server is not probed.
    summary: Option<Summary>,
    outlier: Option<Outlier>,
}

#[derive(Default)]
pub(crate) struct LatencyMonitor {
    /// Includes this server. Each has the count of slots since it was made.
    reports: BTreeMap<MetadataServerId, (LatencyReport, u32)>,
    history: History,
    slot: Slot,
    tick_count: u32,
    byte_count: u64,
    request_rate: u64,
    /// The slots for which probes go on without further load.
    probed_slot_count: u32,
    /// The reference peer's delays, as they apply to this server.
    reference: Summary,
    /// `Some` while `probed_slot_count` is above zero.
    prober: Option<Prober>,
}

impl LatencyMonitor {
    pub(crate) fn find_outlier(&self, server: MetadataServerId) -> Option<Outlier> {
        self.reports.get(&server)?.0.outlier
    }

    pub(crate) fn get_probe_time(&self) -> MonotonicTime {
        self.prober.as_ref().map_or(MonotonicTime::NEVER, |prober| prober.probe_time)
    }

    pub(crate) fn record_load(&mut self, load: ServerLoad) {
        self.request_rate = load.request_rate;
        self.byte_count += load.byte_count;
        self.slot.record_load(load);
    }

    /// Returns this server's report for the slot, unless nothing needs one.
    fn finish_slot(
        &mut self,
        server: MetadataServerId,
        now: MonotonicTime,
        is_evacuated: bool,
        settings: &Settings,
    ) -> Option<LatencyReport> {
        let previous = self.reports.remove(&server).unwrap_or_default().0;
        self.reports.retain(|_, (_, age)| {
            *age += 1;
            *age <= REPORT_LIFETIME_SLOT_COUNT
        });
        let peers = Vec::from_iter(self.reports.values().map(|(report, _)| report));
        let request_rate = self.request_rate + peers.iter().map(|it| it.request_rate).sum::<u64>();
        let has_load = request_rate >= settings.min_probed_request_rate;
        let has_outlier = previous.outlier.is_some() || peers.iter().any(|it| it.outlier.is_some());
        self.probed_slot_count = match has_load || has_outlier {
            true => MAX_IDLE_SLOT_COUNT,
            false => self.probed_slot_count.saturating_sub(1),
        };
        let slot_seconds = (settings.tick_interval * TICKS_PER_SLOT).as_secs_f64();
        let byte_rate = (std::mem::take(&mut self.byte_count) as f64 / slot_seconds) as u64;
        let load = self.request_rate + byte_rate / BYTES_PER_REQUEST;
        let load = (previous.load * (LOAD_SLOT_COUNT - 1) + load) / LOAD_SLOT_COUNT;
        let mut report =
            LatencyReport { request_rate: self.request_rate, load, ..Default::default() };
        let mut slot = std::mem::take(&mut self.slot);
        if self.probed_slot_count == 0 {
            (self.history, self.prober) = Default::default();
            return (self.request_rate > 0).then_some(report);
        }

        let summaries = Vec::from_iter(peers.iter().filter_map(|peer| peer.summary));
        let outlier_count = (summaries.len() + 1).div_ceil(4).min(MAX_OUTLIER_COUNT);
        slot.load = load;
        slot.peer_load = select_largest(peers.iter().map(|peer| peer.load), outlier_count);
        slot.base_load = settings.min_probed_request_rate * BASE_LOAD_FACTOR;
        slot.is_exempt |= !has_load;
        self.history.push_slot(slot);
        let prober = self.prober.get_or_insert_with(|| Prober::new(server, now, settings));
        let ignored_observers =
            prober.finish_slot(self.reports.keys().copied().collect(), outlier_count);
        let delays = self.history.measure_delays(ignored_observers);
        report.summary = Some(delays.summarize_delays());
        if summaries.len() >= MIN_PEER_COUNT {
            let mut reference =
                Summary::combine_values(&summaries, |it| select_largest(it, outlier_count));
            if is_evacuated {
                reference = Summary::combine_values(&[reference, self.reference], |it| {
                    limit_growth(it[0], it[1])
                });
            }
            self.reference = reference;
            report.outlier = delays.find_outlier(&reference, is_evacuated);
        }
        Some(report)
    }
}

fn limit_growth(delay: u32, previous_delay: u32) -> u32 {
    match previous_delay {
        0 => delay,
        _ => delay
            .min(previous_delay.saturating_add(previous_delay.div_ceil(REFERENCE_GROWTH_DIVISOR))),
    }
}

/// Returns the value with the 1-based `rank` in descending order, or the default if there is none.
fn select_largest<T: Copy + Ord + Default>(values: impl IntoIterator<Item = T>, rank: usize) -> T {
    let mut values = Vec::from_iter(values);
    values.sort_unstable_by(|first, second| second.cmp(first));
    values.get(rank - 1).copied().unwrap_or_default()
}

impl Environment {
    /// `is_copying` tells whether the server fetches a full copy, which may fill its link and its disk.
    pub(crate) fn update_latency_report(&mut self, is_copying: bool) {
        // An impaired server gives up its roles in any case.
        let is_impaired = !self.health.is_usable(self.server);
        let monitor = &mut self.health.latency;
        if is_impaired && let Some((report, _)) = monitor.reports.get_mut(&self.server) {
            report.outlier = None;
        }
        monitor.slot.record_write(self.disk.take_longest_write_time(self.now));
        monitor.slot.is_exempt |= is_copying || is_impaired;
        monitor.tick_count = (monitor.tick_count + 1) % TICKS_PER_SLOT;
        // The first tick sends heartbeats, so the reports share their packets.
        if monitor.tick_count != 1 {
            return;
        }
        if self.map.active_version < MIN_ACTIVE_VERSION {
            (monitor.slot, monitor.byte_count) = Default::default();
            return;
        }
        let is_evacuated = self.evacuations.is_evacuated(self.server);
        let report = monitor.finish_slot(self.server, self.now, is_evacuated, &self.settings);
        if let Some(report) = report {
            monitor.reports.insert(self.server, (report.clone(), 0));
            self.broadcast_message(&Body::Latency(LatencyMessage::Report(report.into())));
        }
    }

    pub(crate) fn send_due_probe(&mut self) {
        if self.now < self.health.latency.get_probe_time() {
            return;
        }
        let peers = self
            .health
            .iterate_connected_peers()
            .filter(|peer| self.health.is_reachable(*peer))
            .collect();
        if let Some(prober) = &mut self.health.latency.prober
            && let Some((peer, probe)) = prober.create_probe(peers, self.now, &mut self.random)
        {
            self.send_message(peer, Body::Latency(probe));
        }
    }

    pub(crate) fn handle_latency_message(
        &mut self,
        peer: MetadataServerId,
        message: LatencyMessage,
    ) {
        let monitor = &mut self.health.latency;
        match message {
            LatencyMessage::Probe { send_time, previous_round_trip } => {
                monitor.slot.round_trips.extend(previous_round_trip.map(|it| (peer, it)));
                self.send_message(peer, Body::Latency(LatencyMessage::ProbeResponse { send_time }));
            }
            LatencyMessage::ProbeResponse { send_time } => {
                if let Some(prober) = &mut monitor.prober {
                    prober.record_response(peer, send_time, self.now);
                }
            }
            LatencyMessage::Report(report) => drop(monitor.reports.insert(peer, (*report, 0))),
        }
    }
}
