//! Failure detection: which servers are reachable, slow or stopping.
//!
//! Any server may be suspected at any time, so nothing here affects correctness.

mod latency;
mod pauses;
mod stability;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use varve_proto::{MetadataServerId, MonotonicTime};

pub(crate) use self::latency::LatencyMessage;
use self::latency::LatencyMonitor;
pub use self::latency::{DelayKind, Outlier, ServerLoad};
use self::pauses::PauseHistory;
use self::stability::Stability;
use crate::disk_monitor::DiskMonitor;
use crate::{ClusterMap, Settings};

/// A disk counts as slow or hung only at this multiple of the other servers' median latency.
/// Moving work does not help when all disks are slow.
const OUTLIER_FACTOR: u32 = 4;
/// Each tick at which the disk is no outlier cancels this many at which it was.
const OUTLIER_DECAY_FACTOR: u32 = 3;

/// Why a server counts as slow, and gives up its shards.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Slowness {
    Disk,
    Outlier(Outlier),
    /// It is no longer an outlier, but still evacuated.
    Recovered,
}

impl fmt::Display for Slowness {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Disk => {
                formatter.write_str("its shards move away, because its disk is slow or hangs")
            }
            Self::Outlier(outlier) => write!(formatter, "its shards move away, because {outlier}"),
            Self::Recovered => {
                formatter.write_str("it has recovered, and its shards return if that lasts")
            }
        }
    }
}

/// What a server reports about itself in each heartbeat.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct HealthReport {
    peak_disk_latency: Duration,
    sustained_disk_latency: Duration,
    /// The disk has recently been an outlier, which may not have lasted long enough for `is_slow`.
    is_disk_outlier: bool,
    is_slow: bool,
    is_stopping: bool,
    /// It has lost its link to another running server, and gives up its roles.
    is_yielding: bool,
    /// The server hears a quorum of voters.
    has_quorum: bool,
    /// Clients report that they cannot reach it. It gives up its leaderships, but keeps its copies.
    is_isolated_from_clients: bool,
}

#[derive(Default)]
struct ServerHealth {
    is_connected: bool,
    is_reachable: bool,
    receive_time: MonotonicTime,
    /// When the server was last reachable, not slow and stable.
    healthy_time: MonotonicTime,
    stability: Stability,
    report: HealthReport,
}

pub(crate) struct Health {
    server: MetadataServerId,
    /// Includes this server.
    servers: BTreeMap<MetadataServerId, ServerHealth>,
    /// When this server was last paused or without a quorum. An outage that began earlier may be its own.
    observation_start: MonotonicTime,
    /// When it last lacked a quorum for another reason than a pause. All timeouts restart from there.
    isolation_time: MonotonicTime,
    pauses: PauseHistory,
    slow_deadline: MonotonicTime,
    /// For how long the disk has been an outlier, less `OUTLIER_DECAY_FACTOR` times any pause in that.
    outlier_time: Duration,
    /// One recent write was slow.
    is_disk_suspect: bool,
    is_disk_hung: bool,
    /// The volume of the stores hangs, which the log's writes do not show if it is another one.
    is_store_hung: bool,
    pub(crate) latency: LatencyMonitor,
}

impl Health {
    pub(crate) fn new(server: MetadataServerId, now: MonotonicTime) -> Self {
        Self {
            server,
            servers: [(server, ServerHealth { is_reachable: true, ..ServerHealth::default() })]
                .into(),
            observation_start: now,
            isolation_time: now,
            pauses: PauseHistory::new(now),
            slow_deadline: now,
            outlier_time: Duration::ZERO,
            is_disk_suspect: false,
            is_disk_hung: false,
            is_store_hung: false,
            latency: LatencyMonitor::default(),
        }
    }

    pub(crate) fn set_connected(&mut self, peer: MetadataServerId, is_connected: bool) {
        self.servers.entry(peer).or_default().is_connected = is_connected;
    }

    pub(crate) fn record_message(&mut self, peer: MetadataServerId, now: MonotonicTime) {
        let health = self.servers.entry(peer).or_default();
        health.receive_time = now;
        health.is_reachable = true;
    }

    pub(crate) fn record_report(&mut self, peer: MetadataServerId, report: HealthReport) {
        self.servers.entry(peer).or_default().report = report;
    }

    pub(crate) fn record_pause(&mut self, start_time: MonotonicTime, now: MonotonicTime) {
        self.pauses.record_pause(start_time, now);
        self.observation_start = now;
    }

    pub(crate) fn set_store_hung(&mut self, is_hung: bool) {
        self.is_store_hung = is_hung;
    }

    /// Returns whether `server` has last reported that it hears a quorum of the voters.
    pub(crate) fn has_quorum(&self, server: MetadataServerId) -> bool {
        self.servers.get(&server).is_some_and(|health| health.report.has_quorum)
    }

    pub(crate) fn begin_shutdown(&mut self) {
        self.record_report(
            self.server,
            HealthReport { is_stopping: true, ..self.get_own_report() },
        );
    }

    pub(crate) fn update_state(
        &mut self,
        now: MonotonicTime,
        disk: &DiskMonitor,
        map: &ClusterMap,
        settings: &Settings,
    ) {
        self.record_message(self.server, now);
        for health in self.servers.values_mut() {
            health.is_reachable &= now - health.receive_time < settings.failure_timeout;
        }
        let has_quorum = map.has_quorum(|voter| self.is_reachable(voter));
        if !has_quorum {
            self.observation_start = now;
            // After a pause, the voters' messages may still be unread.
            let may_be_reachable = |voter| {
                let receive_time = self.get_receive_time(voter);
                self.is_reachable(voter)
                    || (receive_time > self.isolation_time
                        && self.measure_wait(receive_time, now, settings)
                            < settings.failure_timeout)
            };
            if !map.has_quorum(may_be_reachable) {
                self.isolation_time = now;
            }
        }
        let outlier_latency = self.get_median_peer_latency().saturating_mul(OUTLIER_FACTOR);
        let slow_latency = settings.slow_disk_latency.max(outlier_latency);
        self.is_disk_suspect = disk.get_peak_latency(now) >= slow_latency;
        self.is_disk_hung =
            disk.get_stall_time(now) >= settings.hung_disk_latency.max(outlier_latency);
        self.update_outlier_time(disk.get_sustained_latency(), map, settings);
        if self.is_disk_hung
            || self.is_store_hung
            || disk.get_sustained_latency() >= slow_latency
            || self.outlier_time >= settings.stabilization_delay
        {
            self.slow_deadline = now + settings.stabilization_delay;
        }
        let report = HealthReport {
            peak_disk_latency: disk.get_peak_latency(now),
            sustained_disk_latency: disk.get_sustained_latency(),
            is_disk_outlier: self.outlier_time > Duration::ZERO,
            is_slow: now < self.slow_deadline,
            is_stopping: self.is_stopping(),
            is_yielding: self.is_yielding(),
            has_quorum,
            is_isolated_from_clients: self.is_isolated_from_clients(self.server),
        };
        self.record_report(self.server, report);
    }

    /// Tracks a disk that is not slow by `Settings::slow_disk_latency`, but delays all its groups.
    fn update_outlier_time(&mut self, latency: Duration, map: &ClusterMap, settings: &Settings) {
        let latencies = self.list_peer_latencies(|report| report.sustained_disk_latency);
        // A hot group keeps the disks of all its members busy, and would do so on other servers too.
        let index = latencies.len().saturating_sub(map.replica_count.max(3) - 1);
        let is_outlier = latency >= settings.outlier_disk_latency
            && (latencies.get(index.max(latencies.len() / 2)))
                .is_some_and(|reference| latency / OUTLIER_FACTOR >= *reference);
        self.outlier_time = match is_outlier {
            true => (self.outlier_time + settings.tick_interval).min(settings.stabilization_delay),
            false => {
                self.outlier_time.saturating_sub(settings.tick_interval * OUTLIER_DECAY_FACTOR)
            }
        };
    }

    /// Returns each peer whose backoff has grown, with that backoff.
    pub(crate) fn update_stability(
        &mut self,
        now: MonotonicTime,
        settings: &Settings,
    ) -> Vec<(MetadataServerId, Duration)> {
        let mut backoffs = Vec::new();
        for (&server, health) in &mut self.servers {
            let HealthReport { is_slow, is_yielding, is_stopping, .. } = health.report;
            let is_available = health.is_reachable && !is_slow && !is_yielding;
            if !is_available {
                health.stability.record_outage(is_stopping, now);
            } else if server != self.server {
                let backoff =
                    health.stability.record_availability(self.observation_start, now, settings);
                backoffs.extend(backoff.map(|backoff| (server, backoff)));
            }
            if is_available && health.stability.is_stable(now) {
                health.healthy_time = now;
            }
        }
        backoffs
    }

    fn get_median_peer_latency(&self) -> Duration {
        let latencies = self.list_peer_latencies(|report| report.peak_disk_latency);
        latencies.get(latencies.len() / 2).copied().unwrap_or(Duration::MAX)
    }

    /// Returns the latencies in ascending order.
    fn list_peer_latencies(&self, get_latency: fn(HealthReport) -> Duration) -> Vec<Duration> {
        let peers = self.iterate_reachable().filter(|(server, _)| *server != self.server);
        let mut latencies = Vec::from_iter(peers.map(|(_, report)| get_latency(report)));
        latencies.sort_unstable();
        latencies
    }

    fn iterate_reachable(&self) -> impl Iterator<Item = (MetadataServerId, HealthReport)> {
        let reachable = self.servers.iter().filter(|(_, health)| health.is_reachable);
        reachable.map(|(server, health)| (*server, health.report))
    }

    /// Returns whether some disk is suspect. Idle servers then write too, to provide a comparison.
    pub(crate) fn needs_disk_probe(&self, settings: &Settings) -> bool {
        self.iterate_reachable().any(|(_, report)| {
            report.is_slow
                || report.is_disk_outlier
                || report.peak_disk_latency >= settings.slow_disk_latency
        })
    }

    pub(crate) fn get_own_report(&self) -> HealthReport {
        self.servers[&self.server].report
    }

    /// Returns the time since `start` during which this server has run and has not been isolated.
    pub(crate) fn measure_wait(
        &self,
        start: MonotonicTime,
        now: MonotonicTime,
        settings: &Settings,
    ) -> Duration {
        self.pauses.measure_wait(start.max(self.isolation_time), now, settings.failure_timeout / 2)
    }

    /// Returns the server that batches proposals and plans placement. Servers may disagree on it.
    pub(crate) fn get_map_proposer(&self) -> Option<MetadataServerId> {
        let candidates = self.iterate_reachable().filter(|(_, report)| report.has_quorum);
        candidates.min_by_key(|(_, report)| report.is_yielding).map(|(server, _)| server)
    }

    pub(crate) fn iterate_connected_peers(&self) -> impl Iterator<Item = MetadataServerId> {
        self.servers.iter().filter(|(_, health)| health.is_connected).map(|(server, _)| *server)
    }

    pub(crate) fn is_connected(&self, peer: MetadataServerId) -> bool {
        self.servers.get(&peer).is_some_and(|health| health.is_connected)
    }

    pub(crate) fn is_reachable(&self, server: MetadataServerId) -> bool {
        self.servers.get(&server).is_some_and(|health| health.is_reachable)
    }

    /// Returns why `server` gives up its roles, if it has reported that it does.
    pub(crate) fn describe_impairment(&self, server: MetadataServerId) -> Option<&'static str> {
        match self.servers.get(&server)?.report {
            HealthReport { is_stopping: true, .. } => Some("it is stopping"),
            HealthReport { is_slow: true, .. } => Some("its disk is slow or hangs"),
            HealthReport { is_yielding: true, .. } => Some("it is cut off from another server"),
            _ => None,
        }
    }

    /// Returns whether `server` has recently answered much later than its peers.
    pub(crate) fn is_outlier(&self, server: MetadataServerId) -> bool {
        self.latency.find_outlier(server).is_some()
    }

    pub(crate) fn is_server_stopping(&self, server: MetadataServerId) -> bool {
        self.servers.get(&server).is_some_and(|health| health.report.is_stopping)
    }

    pub(crate) fn set_isolated_from_clients(&mut self, is_isolated_from_clients: bool) {
        self.record_report(
            self.server,
            HealthReport { is_isolated_from_clients, ..self.get_own_report() },
        );
    }

    pub(crate) fn is_isolated_from_clients(&self, server: MetadataServerId) -> bool {
        self.servers.get(&server).is_some_and(|health| health.report.is_isolated_from_clients)
    }

    pub(crate) fn set_yielding(&mut self, is_yielding: bool) {
        self.record_report(self.server, HealthReport { is_yielding, ..self.get_own_report() });
    }

    pub(crate) fn is_yielding(&self) -> bool {
        self.is_server_yielding(self.server)
    }

    pub(crate) fn is_server_yielding(&self, server: MetadataServerId) -> bool {
        self.servers.get(&server).is_some_and(|health| health.report.is_yielding)
    }

    pub(crate) fn is_usable(&self, server: MetadataServerId) -> bool {
        self.is_reachable(server) && self.describe_impairment(server).is_none()
    }

    /// Returns whether `server` should be given replicas and leaderships.
    pub(crate) fn is_stable(&self, server: MetadataServerId, now: MonotonicTime) -> bool {
        self.is_usable(server) && self.servers[&server].stability.is_stable(now)
    }

    pub(crate) fn get_receive_time(&self, server: MetadataServerId) -> MonotonicTime {
        self.servers.get(&server).map(|health| health.receive_time).unwrap_or_default()
    }

    pub(crate) fn get_healthy_time(&self, server: MetadataServerId) -> MonotonicTime {
        self.servers.get(&server).map(|health| health.healthy_time).unwrap_or_default()
    }

    pub(crate) fn is_disk_suspect(&self) -> bool {
        self.is_disk_suspect
    }

    pub(crate) fn is_disk_hung(&self) -> bool {
        self.is_disk_hung
    }

    pub(crate) fn is_disk_slow(&self) -> bool {
        self.get_own_report().is_slow
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.get_own_report().is_stopping
    }
}
