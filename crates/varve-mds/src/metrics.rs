//! Prometheus metrics. The runtime records them once per batch; the rest is read at each scrape.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use prometheus_client::encoding::text::encode;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use varve_core::LatencyHistogram;
use varve_proto::{DataRepairStatus, MetadataServerId, Quota, ShardCounters};

use crate::report::Report;
use crate::store::Database;

pub(crate) struct Metrics {
    server: MetadataServerId,
    pub log_sync_seconds: Histogram,
    pub log_batch_bytes: Histogram,
    pub log_allocated_bytes: Gauge,
    pub checkpoint_seconds: Histogram,
    pub iteration_seconds: Histogram,
    pub refused_connections: Counter,
}

impl Metrics {
    pub(crate) fn new(server: MetadataServerId) -> Self {
        Self {
            server,
            log_sync_seconds: Histogram::new(exponential_buckets(125e-6, 2.0, 15)),
            log_batch_bytes: Histogram::new(exponential_buckets(256.0, 4.0, 9)),
            log_allocated_bytes: Gauge::default(),
            checkpoint_seconds: Histogram::new(exponential_buckets(0.01, 2.0, 11)),
            iteration_seconds: Histogram::new(exponential_buckets(125e-6, 2.0, 13)),
            refused_connections: Counter::default(),
        }
    }

    /// Returns all metrics in the OpenMetrics text format.
    pub(crate) fn encode_text(
        &self,
        report: Report,
        database: Option<&Arc<Database>>,
    ) -> Result<String, fmt::Error> {
        let labels = [("server".into(), self.server.to_string().into())];
        let mut registry = Registry::with_prefix_and_labels("varve_mds", labels.into_iter());
        self.register_runtime(&mut registry);
        register_gauges(&mut registry, &report, database);
        register_redundancy(&mut registry, &report);
        register_quotas(&mut registry, &report);
        register_data_repair(&mut registry, &report.status.data_repair);
        register_counters(&mut registry, &report.status.counters);
        let help = "Time from the arrival of a request until its reply may be sent";
        registry.register("operation_seconds", help, OperationLatencies(report.latencies));
        let mut text = String::new();
        encode(&mut text, &registry)?;
        Ok(text)
    }

    fn register_runtime(&self, registry: &mut Registry) {
        for (name, help, histogram) in [
            ("log_sync_seconds", "Time to write and fsync one log batch", &self.log_sync_seconds),
            ("log_batch_bytes", "Size of log batches", &self.log_batch_bytes),
            ("checkpoint_seconds", "Time to write one checkpoint", &self.checkpoint_seconds),
            ("iteration_seconds", "Busy time per event loop iteration", &self.iteration_seconds),
        ] {
            registry.register(name, help, histogram.clone());
        }
        let help = "Size of the update log's segments";
        registry.register("log_allocated_bytes", help, self.log_allocated_bytes.clone());
        let help = "Connections refused for their credentials, version or cluster ID, or at the open-file limit";
        registry.register("refused_connections", help, self.refused_connections.clone());
    }
}

#[derive(Debug)]
struct OperationLatencies(Vec<LatencyHistogram>);

impl EncodeMetric for OperationLatencies {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        for histogram in &self.0 {
            let labels =
                [("operation", histogram.operation), ("participants", histogram.participants)];
            let buckets: Vec<_> = (histogram.iterate_buckets())
                .map(|(bound, count)| {
                    (bound.map_or(f64::INFINITY, |bound| bound.as_secs_f64()), count)
                })
                .collect();
            let sum = histogram.total_nanoseconds as f64 / 1e9;
            let mut family = encoder.encode_family(&labels)?;
            family.encode_histogram::<NoLabelSet>(sum, histogram.get_count(), &buckets, None)?;
        }
        Ok(())
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

fn register_gauges(registry: &mut Registry, report: &Report, database: Option<&Arc<Database>>) {
    let status = &report.status;
    for (name, help, value) in [
        ("serving", "1 once the server answers requests", u64::from(report.is_serving)),
        ("uptime_seconds", "Time since the server started", status.uptime_milliseconds / 1000),
        ("files", "Files whose owner shard is this server", status.file_count),
        ("directories", "Directories whose owner shard is this server", status.directory_count),
        ("free_bytes", "Free space of the fuller volume", status.free_bytes),
        ("capacity_bytes", "Size of the fuller volume", status.total_bytes),
        ("queued_requests", "Requests that wait for admission", status.queued_request_count),
        ("admission_limit", "Changes that may run at once", status.admission_limit),
        ("undecided_transactions", "Prepared, without an outcome", status.undecided_count),
        ("in_doubt_transactions", "Undecided, and in recovery", status.in_doubt_count),
        ("unsettled_transactions", "Not yet durable on all participants", status.unsettled_count),
        ("locked_keys", "Keys that transactions have locked", status.locked_key_count),
        ("sessions", "Client sessions", status.session_count),
        ("leased_keys", "Keys on which clients hold leases", status.leased_key_count),
        (
            "snapshot_history_bytes",
            "Size of the old versions that snapshots hold",
            status.snapshot_history.byte_count,
        ),
        ("client_connections", "Open client connections", report.client_connection_count as u64),
        ("store_bytes", "Size of the store's files", database.map_or(0, Database::get_file_bytes)),
        (
            "store_cache_bytes",
            "Memory of the store's cache",
            database.map_or(0, |database| database.get_cache_bytes()),
        ),
        (
            "store_unmerged_files",
            "Checkpoint files that await compaction, in the store that has the most",
            database.map_or(0, Database::get_max_unmerged_file_count),
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, microseconds) in [
        (
            "log_latency_seconds",
            "Duration of the latest log write within 10 s, or the age of the current one if longer",
            status.log_latency_microseconds,
        ),
        ("queue_delay_seconds", "Wait of a request for admission", status.queue_delay_microseconds),
        (
            "commit_latency_seconds",
            "Median time from admission to commit",
            status.commit_latency_microseconds,
        ),
    ] {
        registry.register(name, help, ConstGauge::new(microseconds as f64 / 1e6));
    }
    for (name, help, peers) in [
        (
            "unreachable_peer",
            "1 for each peer that is down or unresponsive",
            &status.unreachable_peers,
        ),
        (
            "awaited_peer",
            "1 for each peer that in-doubt transactions wait for",
            &status.awaited_peers,
        ),
    ] {
        let family = Family::<[(&str, String); 1], Gauge>::default();
        for peer in peers {
            family.get_or_create(&[("peer", peer.to_string())]).set(1);
        }
        registry.register(name, help, family);
    }
}

fn register_redundancy(registry: &mut Registry, report: &Report) {
    let replicas = &report.redundancy;
    for (name, help, value) in [
        ("led_shards", "Shards that this server leads", report.led_count),
        ("followed_shards", "In-sync replicas that it does not lead", replicas.followed_count),
        ("catching_up_replicas", "Its replicas that are not in sync", replicas.catching_up_count),
        ("damaged_replicas", "Its replicas that are unusable", replicas.damaged_count),
        ("degraded_shards", "Shards of the cluster that lack a replica", replicas.degraded_count),
        ("single_copy_shards", "Degraded shards with one replica", replicas.single_copy_count),
        ("replication_lag_bytes", "Log that a follower lacks", replicas.lag_bytes as usize),
        ("quorum_lost", "1 while it hears too few voters", replicas.lacks_quorum.into()),
        ("disk_slow", "1 while its disk is much slower than others", replicas.is_disk_slow.into()),
        ("evacuated", "1 while it gives up its shards as an outlier", replicas.is_evacuated.into()),
    ] {
        registry.register(name, help, ConstGauge::new(value as u64));
    }
    let family = Family::<[(&str, &str); 1], Gauge<f64, AtomicU64>>::default();
    if let Some(outlier) = replicas.outlier {
        family.get_or_create(&[("kind", outlier.kind.get_name())]).set(outlier.delay.as_secs_f64());
    }
    registry.register(
        "outlier_delay_seconds",
        "A delay that is much longer than its peers'",
        family,
    );
}

fn register_quotas(registry: &mut Registry, report: &Report) {
    type GetValue = fn(&Quota) -> f64;
    let gauges: [(_, _, GetValue); 4] = [
        ("quota_used_bytes", "This server's part of an ID's bytes", |it| it.usage.bytes as f64),
        ("quota_used_inodes", "This server's part of an ID's inodes", |it| {
            it.usage.inode_count as f64
        }),
        ("quota_byte_limit", "An ID's byte limit, or 0", |it| it.byte_limit.value as f64),
        ("quota_inode_limit", "An ID's inode limit, or 0", |it| it.inode_limit.value as f64),
    ];
    for (name, help, get_value) in gauges {
        let family = Family::<[(&str, String); 2], Gauge<f64, AtomicU64>>::default();
        for (id, quota) in &report.quotas {
            let (kind, number) = id.get_kind_and_number();
            let labels = [("kind", kind.into()), ("id", number.to_string())];
            family.get_or_create(&labels).set(get_value(quota));
        }
        registry.register(name, help, family);
    }
}

fn register_data_repair(registry: &mut Registry, status: &DataRepairStatus) {
    for (name, help, value) in [
        ("degraded_files", "Files that lack a copy of their contents", status.degraded_file_count),
        ("moving_files", "Files with a copy that is to be moved", status.moving_file_count),
        (
            "snapshot_content_bytes",
            "Size of the contents that only snapshots have",
            status.snapshot_bytes,
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, value) in [
        ("repaired_files", "Files that have gained a copy", status.repaired_file_count),
        ("repair_copied_bytes", "Bytes copied between data servers", status.copied_bytes),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
}

fn register_counters(registry: &mut Registry, counters: &ShardCounters) {
    for (name, help, value) in [
        ("changes", "Changes that this server coordinated and answered", counters.change_count),
        (
            "cross_server_changes",
            "Successful changes with two or more participants",
            counters.cross_server_change_count,
        ),
        ("queries", "Reads", counters.query_count),
        ("client_requests", "All messages from clients", counters.client_request_count),
        ("prepares", "Records prepared for other coordinators", counters.prepare_count),
        ("aborts", "Aborted transactions", counters.abort_count),
        ("recoveries", "Transactions whose recovery it started", counters.recovery_count),
        ("queue_refusals", "Requests refused by a full queue", counters.queue_refusal_count),
        ("lock_waits", "Waits for a locked key", counters.lock_wait_count),
        ("store_reads", "Cache misses", counters.store_read_count),
        (
            "damaged_reads",
            "Reads of led shards that failed because of damage",
            counters.damaged_read_count,
        ),
        ("revocations", "Lease revocations", counters.revocation_count),
        (
            "update_requests",
            "Frames that carried prepares to a peer",
            counters.update_request_count,
        ),
        ("quota_messages", "Messages to peers about quotas", counters.quota_message_count),
        ("shipped_records", "Prepares in those frames", counters.shipped_record_count),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
}
