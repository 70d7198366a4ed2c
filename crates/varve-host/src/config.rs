//! Configuration of one server.

use std::time::Duration;

use varve_core::{Settings, ShardStateMachine};
use varve_proto::MetadataServerId;

#[derive(Debug, Clone)]
pub struct HostConfig {
    pub server: MetadataServerId,
    /// A random number, new at each start.
    pub incarnation: u64,
    pub server_count: usize,
    /// For each shard, the server on which it is formatted.
    pub first_leaders: Vec<MetadataServerId>,
    /// Applies until the cluster map is first written.
    pub replica_count: usize,
    pub settings: HostSettings,
    pub shard_settings: Settings,
}

impl HostConfig {
    /// Panics unless each reaction to a failure has time to work before a costlier one starts.
    pub(crate) fn assert_timeout_order(&self) {
        let (server, shard) = (&self.settings.replication, &self.shard_settings);
        assert_eq!(server.lease_term, shard.lease_term, "leaders and clients have one lease term");
        for (lower, higher, rule) in [
            (server.tick_interval * 2, server.failure_timeout, "heartbeats prevent a failover"),
            (shard.report_interval, server.failure_timeout, "an idle shard is not stuck"),
            (server.slow_disk_latency, server.hung_disk_latency, "a disk is slow before it hangs"),
            (server.failure_timeout, server.lag_timeout, "missing heartbeats count before lag"),
            (server.lag_timeout, server.lease_term, "a lost follower costs no leader lease"),
            (server.get_lease_wait(), server.last_follower_timeout, "a second copy goes last"),
            (server.last_follower_timeout, server.stalled_follower_timeout, "lag is no failure"),
            (server.get_lease_wait(), server.stabilization_delay, "a failover precedes a return"),
        ] {
            assert!(lower < higher, "{lower:?} must be below {higher:?}, so that {rule}");
        }
    }
}

/// Bounds that affect speed and progress, never correctness.
#[derive(Debug, Clone)]
pub struct HostSettings {
    /// Bytes of clients' frames that may wait for one shard.
    pub client_queue_bytes: usize,
    /// Packets to clients that may be queued on the server's link.
    pub client_window_packet_count: usize,
    /// Padding that shows whether a link carries packets of full size. It exceeds a jumbo frame.
    pub path_probe_bytes: usize,
    /// Segment space of the log that one shard may keep from being reused.
    pub pinned_log_bytes: u64,
    /// Bytes of a table file or a full copy in one frame.
    pub chunk_bytes: usize,
    /// Bytes of a full copy's keys and values in one table file.
    pub copy_write_bytes: usize,
    /// Bytes of keys and values that a server reads for all copies together.
    pub copy_bytes_per_second: u64,
    pub scrub_bytes_per_second: u64,
    /// The least time before each pass of the scrub.
    pub min_scrub_pause: Duration,
    /// Durable log after its checkpoint, and so in memory, at which a follower accepts no more.
    pub backlog_bytes: u64,
    /// Log for absent replicas that a server keeps on its disk, if that has the space.
    pub archived_bytes: u64,
    /// Whether followers get the leader's checkpoints. Otherwise each replays its own log, which costs
    /// about a tenth more CPU time (`journal/host-layer.md`).
    pub ships_tables: bool,
    pub replication: varve_replica::Settings,
}

impl Default for HostSettings {
    fn default() -> Self {
        Self::from_lease_term(varve_proto::limits::LEASE_TERM)
    }
}

impl HostSettings {
    pub fn from_lease_term(lease_term: std::time::Duration) -> Self {
        Self {
            client_queue_bytes: 16 << 20,
            client_window_packet_count: 512,
            path_probe_bytes: 9216,
            pinned_log_bytes: 64 << 20,
            chunk_bytes: 256 << 10,
            copy_write_bytes: 32 << 20,
            copy_bytes_per_second: 32 << 20,
            scrub_bytes_per_second: 4 << 20,
            min_scrub_pause: Duration::from_secs(30),
            backlog_bytes: 256 << 20,
            archived_bytes: 16 << 30,
            ships_tables: true,
            replication: varve_replica::Settings::from_lease_term(lease_term),
        }
    }
}

/// State of the server that applies to every shard that it leads.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Conditions {
    /// Free and total bytes of the fuller volume.
    pub disk_space: Option<(u64, u64)>,
    /// The server takes no new directory. The driver stores the setting.
    pub is_closed: bool,
    /// For fault injection: see [`ShardStateMachine::set_withholding_outcomes`].
    pub is_withholding_outcomes: bool,
    pub(crate) shard_count: usize,
    /// No other machine reaches the server.
    pub(crate) is_cut_off: bool,
}

impl Conditions {
    /// Brings `server` from the `previous` conditions to these.
    pub(crate) fn apply_changes(self, previous: Self, server: &mut ShardStateMachine) {
        // This sends heartbeats.
        if self.is_closed != previous.is_closed {
            server.set_closed(self.is_closed);
        }
        server.set_withholding_outcomes(self.is_withholding_outcomes);
        server.set_cut_off(self.is_cut_off);
        server.raise_shard_count(self.shard_count);
    }
}
