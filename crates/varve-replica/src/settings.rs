//! Configuration, and the durations that safety depends on.

use std::time::Duration;

use varve_proto::MetadataServerId;
use varve_proto::limits::{LEASE_TERM, add_drift_margin};

/// A proposer abandons a ballot of this age, so that the replies of a lost disk stop counting.
pub(crate) const BALLOT_TIMEOUT: Duration = Duration::from_secs(10);
/// Uptime at which a server rewrites the register. No ballot from before its start is active then.
pub(crate) const REWRITE_DELAY: Duration = Duration::from_secs(11);

/// Any seven of this many voters may fail at once. Each ballot sends the whole map to each of them.
pub(crate) const MAX_VOTER_COUNT: usize = 16;

#[derive(Debug, Clone)]
pub struct Config {
    pub server: MetadataServerId,
    /// A random number, new at each start.
    pub incarnation: u64,
    pub server_count: usize,
    /// For each group, the server on which it is formatted.
    pub first_leaders: Vec<MetadataServerId>,
    /// Applies until the map is first written. From then on the map's value does.
    pub replica_count: usize,
    pub settings: Settings,
}

/// Policy. Except for `lease_term`, these values affect speed and progress, never correctness.
#[derive(Debug, Clone)]
pub struct Settings {
    /// A leader lease ends this long after the send time of the message that was acknowledged. All
    /// servers must have the same value.
    pub lease_term: Duration,
    /// Period of the checks for timeouts. Heartbeats are sent at every second check.
    pub tick_interval: Duration,
    /// Unresponsive time after which a server or a leader counts as failed.
    pub failure_timeout: Duration,
    /// Lag after which a leader gives up one of several followers, which reports no fault.
    pub lag_timeout: Duration,
    /// Unresponsive time, or a hung disk, for which a leader gives up even its last follower.
    pub last_follower_timeout: Duration,
    /// The same for a follower that reports no fault, but acknowledges nothing at all.
    pub stalled_follower_timeout: Duration,
    /// A disk is slow if its writes take this long, and much longer than those of other servers.
    pub slow_disk_latency: Duration,
    /// The same for writes that stay much longer than those of other servers for `stabilization_delay`.
    pub outlier_disk_latency: Duration,
    /// A disk is hung if one write takes this long, and much longer than those of other servers.
    pub hung_disk_latency: Duration,
    /// Clients' requests per second to the whole cluster, from which on servers compare their delays.
    pub min_probed_request_rate: u64,
    /// How long a server must stay healthy before it rejoins after slowness, or leads again.
    pub stabilization_delay: Duration,
    /// How long a failed server keeps the replicas of groups that have two other copies.
    pub rebuild_delay: Duration,
    /// How long a failed server remains a voter.
    pub voter_replacement_delay: Duration,
    pub forwarding_interval: Duration,
    /// Age at which the map proposer drops forwarded changes that were not repeated.
    pub forwarded_lifetime: Duration,
    /// How long the map may stay unchanged before a server stops relying on the map proposer.
    pub map_proposer_timeout: Duration,
    /// Unacknowledged log bytes per group and follower.
    pub window_bytes: u64,
    /// Log bytes below checkpoints that a server keeps in memory for absent replicas, in total.
    pub retained_bytes: u64,
    /// The size at which a segment of the archive, which has the log before that, goes to the disk.
    pub archive_segment_bytes: u64,
    /// Full copies that a server fetches at once. Those of groups with fewer members start beside them.
    pub copy_count: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self::from_lease_term(LEASE_TERM)
    }
}

impl Settings {
    /// Returns how long to wait for a whole lease to end on another machine's clock.
    pub fn get_lease_wait(&self) -> Duration {
        add_drift_margin(self.lease_term)
    }

    /// Returns what is added to every wait for a lease's end.
    pub fn get_lease_margin(&self) -> Duration {
        self.get_lease_wait() - self.lease_term
    }

    /// Returns the defaults, with every failure timeout in proportion to `lease_term`.
    pub fn from_lease_term(lease_term: Duration) -> Self {
        Self {
            lease_term,
            tick_interval: lease_term / 20,
            failure_timeout: lease_term / 2,
            lag_timeout: lease_term * 4 / 5,
            last_follower_timeout: lease_term * 6 / 5,
            stalled_follower_timeout: lease_term * 5,
            slow_disk_latency: lease_term / 10,
            outlier_disk_latency: lease_term / 50,
            hung_disk_latency: lease_term / 2,
            min_probed_request_rate: 100,
            stabilization_delay: lease_term * 3,
            rebuild_delay: Duration::from_secs(600),
            voter_replacement_delay: lease_term * 5,
            forwarding_interval: lease_term / 10,
            forwarded_lifetime: lease_term * 3 / 10,
            map_proposer_timeout: lease_term * 4 / 5,
            window_bytes: 8 << 20,
            retained_bytes: 1 << 30,
            archive_segment_bytes: 4 << 20,
            copy_count: 4,
        }
    }
}
