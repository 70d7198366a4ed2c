//! The figures of one part of an overload run.

use std::fmt;
use std::time::Duration;

use varve_client::Error;

use super::generator::CallRecord;
use crate::cluster::Cluster;

/// Counts since the start of the cluster.
pub(super) struct Totals {
    request_count: u64,
    probe_count: u64,
    refusal_count: u64,
    connection_count: u64,
    peer_bytes: u64,
    epoch_sum: u64,
    map_sequence: u64,
    /// By shard. A new leader starts at 0.
    recovery_counts: Vec<u64>,
}

impl Totals {
    /// Leaves out client 0, which is the one that floods.
    pub(super) fn read_totals(cluster: &Cluster) -> Self {
        let counters = cluster.clients[1..].iter().map(|client| client.get_client().get_counters());
        let hosts = cluster.get_all_servers().iter().filter_map(|server| cluster.get_host(server));
        let map = hosts.map(|host| host.get_replicator().get_map()).max_by_key(|map| map.sequence);
        let map = map.expect("a server runs");
        let count_recoveries = |shard| {
            cluster.get_state_machine(shard).map_or(0, |it| it.get_status().counters.recovery_count)
        };
        Self {
            request_count: counters
                .clone()
                .map(|it| it.sent_request_count + it.probe_count + it.revocation_count)
                .sum(),
            probe_count: counters.clone().map(|it| it.probe_count).sum(),
            refusal_count: counters.clone().map(|it| it.refusal_count).sum(),
            connection_count: counters.map(|it| it.connect_attempt_count).sum(),
            peer_bytes: cluster.environment.network.capacity.as_ref().map_or(0, |it| it.peer_bytes),
            epoch_sum: map.groups.iter().map(|entry| entry.epoch.0).sum(),
            map_sequence: map.sequence,
            recovery_counts: cluster.get_all_shards().iter().map(count_recoveries).collect(),
        }
    }
}

/// Rates are of cross-server operations per second, multiplied by the scale.
#[derive(Debug, Clone)]
pub struct Window {
    pub name: &'static str,
    pub duration: Duration,
    pub offered_rate: f64,
    pub rate: f64,
    /// Of changes, from their send time.
    pub p50: Duration,
    pub p99: Duration,
    pub longest_call: Duration,
    pub errors: Vec<Error>,
    /// Changes, queries, probes and confirmations.
    pub requests_per_operation: f64,
    pub probes_per_operation: f64,
    pub peer_bytes_per_operation: f64,
    pub refusal_count: u64,
    pub connection_count: u64,
    pub recovery_count: u64,
    pub leader_change_count: u64,
    /// Includes each removal of a copy.
    pub map_change_count: u64,
}

impl Window {
    pub const TABLE_HEADER: &str = "| Window | Seconds | Offered | Completed | p50 / p99 / longest call, ms | Failed \
        | Requests / probes / peer bytes per operation | Refusals | Connections | Recoveries | Leader / map changes |\n\
        |---|---|---|---|---|---|---|---|---|---|---|";

    pub(super) fn new(
        name: &'static str,
        duration: Duration,
        offered_rate: f64,
        scale: u32,
        mut calls: CallRecord,
        [start, end]: [&Totals; 2],
    ) -> Self {
        let durations = &mut calls.change_durations;
        durations.sort_unstable();
        let [p50, p99] = [50, 99].map(|percent| {
            durations.get(durations.len() * percent / 100).copied().unwrap_or(duration)
        });
        let operation_count = calls.cross_server_count as f64;
        let recovery_counts = start.recovery_counts.iter().zip(&end.recovery_counts);
        Self {
            name,
            duration,
            offered_rate,
            rate: operation_count * f64::from(scale) / duration.as_secs_f64(),
            p50,
            p99,
            longest_call: calls.longest_call,
            errors: calls.errors,
            requests_per_operation: (end.request_count - start.request_count) as f64
                / operation_count,
            probes_per_operation: (end.probe_count - start.probe_count) as f64 / operation_count,
            peer_bytes_per_operation: (end.peer_bytes - start.peer_bytes) as f64 / operation_count,
            refusal_count: end.refusal_count - start.refusal_count,
            connection_count: end.connection_count - start.connection_count,
            recovery_count: recovery_counts.map(|(start, end)| end.saturating_sub(*start)).sum(),
            leader_change_count: end.epoch_sum - start.epoch_sum,
            map_change_count: end.map_sequence - start.map_sequence,
        }
    }
}

/// A row under [`Window::TABLE_HEADER`].
impl fmt::Display for Window {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            name,
            offered_rate,
            rate,
            refusal_count,
            connection_count,
            recovery_count,
            leader_change_count,
            map_change_count,
            ..
        } = self;
        let [p50, p99, longest] = [self.p50, self.p99, self.longest_call].map(|it| it.as_millis());
        write!(
            formatter,
            "| {name} | {:.1} | {offered_rate:.0} | {rate:.0} | {p50} / {p99} / {longest} | {} \
             | {:.2} / {:.2} / {:.0} | {refusal_count} | {connection_count} | {recovery_count} \
             | {leader_change_count} / {map_change_count} |",
            self.duration.as_secs_f64(),
            self.errors.len(),
            self.requests_per_operation,
            self.probes_per_operation,
            self.peer_bytes_per_operation,
        )
    }
}
