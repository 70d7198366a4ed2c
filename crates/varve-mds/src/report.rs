//! The state of a server, summed over the shards that it leads, for administrators and metrics.

use std::collections::BTreeMap;

use varve_core::{LatencyHistogram, ShardStateMachine};
use varve_proto::{Quota, QuotaId, ShardId, ShardSet, ShardStatus};
use varve_replica::{Outlier, ReplicaRole, Replicator, Slowness};

#[derive(Debug, Clone, Default)]
pub(crate) struct Report {
    pub status: ShardStatus,
    pub is_serving: bool,
    pub client_connection_count: usize,
    pub led_count: usize,
    pub latencies: Vec<LatencyHistogram>,
    pub redundancy: Redundancy,
    /// The IDs that have a limit.
    pub quotas: BTreeMap<QuotaId, Quota>,
}

/// What one server knows of the replicas. Without them, only `damaged_count` applies.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Redundancy {
    /// The shards that it leads without a lease. Another server may have taken them over.
    pub waiting_shards: ShardSet,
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
    pub is_evacuated: bool,
    pub outlier: Option<Outlier>,
}

impl Redundancy {
    pub(crate) fn from_replicator(replicator: &Replicator) -> Self {
        let status = replicator.get_status();
        let damaged_count = status.storage.conditions.len();
        if !replicator.is_active() {
            return Self { damaged_count, ..Self::default() };
        }
        let count_role = |role| status.replicas.iter().filter(|it| it.role == role).count();
        let member_counts = status.map.groups.iter().map(|entry| entry.members.len());
        let degraded = member_counts.filter(|&count| count < status.map.replica_count);
        let waiting_replicas =
            status.replicas.iter().filter(|it| it.role == ReplicaRole::WaitingLeader);
        Self {
            waiting_shards: waiting_replicas
                .map(|replica| ShardId(replica.group.0 as u8))
                .collect(),
            followed_count: count_role(ReplicaRole::Follower),
            catching_up_count: count_role(ReplicaRole::OutOfSync)
                + count_role(ReplicaRole::Copying),
            damaged_count: damaged_count.max(count_role(ReplicaRole::Damaged)),
            degraded_count: degraded.clone().count(),
            single_copy_count: degraded.filter(|&count| count == 1).count(),
            lag_bytes: status.replicas.iter().map(|it| it.lag_bytes).max().unwrap_or(0),
            lacks_quorum: !status.has_quorum,
            is_disk_slow: replicator.find_slowness() == Some(Slowness::Disk),
            is_evacuated: replicator.is_evacuated(status.server),
            outlier: replicator.find_outlier(status.server),
        }
    }
}

impl Report {
    pub(crate) fn add_shard(&mut self, server: &ShardStateMachine) {
        self.led_count += 1;
        self.status.add_shard(&server.get_status());
        self.add_latencies(server);
    }

    pub(crate) fn add_shard_with_quotas(&mut self, server: &ShardStateMachine) {
        self.add_shard(server);
        for (id, quota) in server.list_limited_quotas() {
            self.quotas.entry(id).or_default().add_shard(quota);
        }
    }

    /// Keeps the counts of a shard that stops, so that the server's counters never decrease.
    pub(crate) fn add_stopped_shard(&mut self, server: &ShardStateMachine) {
        let ShardStatus { counters, data_repair, .. } = server.get_status();
        self.status.counters.add_counts(&counters);
        self.status.data_repair.repaired_file_count += data_repair.repaired_file_count;
        self.status.data_repair.copied_bytes += data_repair.copied_bytes;
        self.add_latencies(server);
    }

    fn add_latencies(&mut self, server: &ShardStateMachine) {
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
