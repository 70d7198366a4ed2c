//! The state of a server, summed over the shards that it leads, for administrators and metrics.

use varve_core::{LatencyHistogram, Server};
use varve_proto::{ServerCounters, ServerStatus};
use varve_replica::{ReplicaRole, Replicator};

#[derive(Debug, Clone, Default)]
pub(crate) struct Report {
    pub status: ServerStatus,
    pub is_serving: bool,
    pub client_connection_count: usize,
    pub led_count: usize,
    pub latencies: Vec<LatencyHistogram>,
    pub redundancy: Redundancy,
}

/// What one server knows of the replicas. All values are zero in a cluster without them.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Redundancy {
    pub followed_count: usize,
    pub catching_up_count: usize,
    pub damaged_count: usize,
    /// Shards of the whole cluster with fewer in-sync replicas than they should have.
    pub degraded_count: usize,
    /// Those of them that have only one.
    pub single_copy_count: usize,
    pub lag_bytes: u64,
    pub lacks_quorum: bool,
    pub is_disk_slow: bool,
}

impl Redundancy {
    pub(crate) fn from_replicator(replicator: &Replicator) -> Self {
        if !replicator.is_active() {
            return Self::default();
        }
        let status = replicator.get_status();
        let count_role = |role| status.replicas.iter().filter(|it| it.role == role).count();
        let member_counts = status.map.groups.iter().map(|entry| entry.members.len());
        let degraded = member_counts.filter(|&count| count < status.map.replica_count);
        Self {
            followed_count: count_role(ReplicaRole::Follower),
            catching_up_count: count_role(ReplicaRole::OutOfSync)
                + count_role(ReplicaRole::Copying),
            damaged_count: count_role(ReplicaRole::Damaged),
            degraded_count: degraded.clone().count(),
            single_copy_count: degraded.filter(|&count| count == 1).count(),
            lag_bytes: status.replicas.iter().map(|it| it.lag_bytes).max().unwrap_or(0),
            lacks_quorum: !status.has_quorum,
            is_disk_slow: status.is_disk_slow,
        }
    }
}

impl Report {
    pub(crate) fn add_shard(&mut self, server: &Server) {
        self.led_count += 1;
        add_status(&mut self.status, &server.get_status());
        self.add_latencies(server);
    }

    /// Keeps the counts of a shard that stops, so that the server's counters never decrease.
    pub(crate) fn add_stopped_shard(&mut self, server: &Server) {
        add_counters(&mut self.status.counters, &server.get_status().counters);
        self.add_latencies(server);
    }

    fn add_latencies(&mut self, server: &Server) {
        for histogram in server.get_latency_histograms() {
            let labels = (histogram.operation, histogram.participants);
            match self.latencies.iter_mut().find(|sum| (sum.operation, sum.participants) == labels)
            {
                Some(sum) => sum.add_samples(&histogram),
                None => self.latencies.push(histogram),
            }
        }
    }
}

fn add_status(sum: &mut ServerStatus, shard: &ServerStatus) {
    sum.file_count += shard.file_count;
    sum.directory_count += shard.directory_count;
    sum.request_rate += shard.request_rate;
    sum.undecided_count += shard.undecided_count;
    sum.in_doubt_count += shard.in_doubt_count;
    sum.unsettled_count += shard.unsettled_count;
    sum.locked_key_count += shard.locked_key_count;
    sum.leased_key_count += shard.leased_key_count;
    sum.session_count += shard.session_count;
    sum.log_latency_microseconds = sum.log_latency_microseconds.max(shard.log_latency_microseconds);
    for (peers, others) in [
        (&mut sum.awaited_peers, &shard.awaited_peers),
        (&mut sum.unreachable_peers, &shard.unreachable_peers),
    ] {
        peers.extend(others);
        peers.sort_unstable();
        peers.dedup();
    }
    add_counters(&mut sum.counters, &shard.counters);
}

fn add_counters(sum: &mut ServerCounters, other: &ServerCounters) {
    *sum = ServerCounters {
        change_count: sum.change_count + other.change_count,
        cross_server_change_count: sum.cross_server_change_count + other.cross_server_change_count,
        query_count: sum.query_count + other.query_count,
        client_request_count: sum.client_request_count + other.client_request_count,
        prepare_count: sum.prepare_count + other.prepare_count,
        abort_count: sum.abort_count + other.abort_count,
        lock_wait_count: sum.lock_wait_count + other.lock_wait_count,
        store_read_count: sum.store_read_count + other.store_read_count,
        checkpoint_count: sum.checkpoint_count + other.checkpoint_count,
        revocation_count: sum.revocation_count + other.revocation_count,
        update_request_count: sum.update_request_count + other.update_request_count,
        shipped_record_count: sum.shipped_record_count + other.shipped_record_count,
        in_doubt_at_start_count: sum.in_doubt_at_start_count + other.in_doubt_at_start_count,
    };
}
