//! Configuration of one shard.

use std::time::Duration;

use varve_namespace::CacheLimits;
use varve_proto::ShardId;
use varve_txn::EngineSettings;

use crate::AdmissionSettings;

#[derive(Debug, Clone)]
pub struct Config {
    pub shard: ShardId,
    pub shard_count: usize,
    pub settings: Settings,
}

/// Policy, timeouts and bounds. The last two affect speed and progress, never correctness.
#[derive(Debug, Clone)]
pub struct Settings {
    /// Treat the root user of clients other than administrators as `Credentials::NOBODY`.
    pub root_squash: bool,
    pub engine: EngineSettings,
    pub admission: AdmissionSettings,
    pub cache: CacheLimits,
    /// The longest term of a client's lease. Unlike the rest, it must be equal on all servers.
    pub lease_term: Duration,
    /// The longest time between two iterations, each of which updates the shard's report.
    pub report_interval: Duration,
    /// How long a starting shard waits for unresponsive peers to report an old disk.
    pub start_timeout: Duration,
    /// How long a request waits for locks, leases and peers before it is refused as retryable.
    pub request_timeout: Duration,
    /// How long a participant lets the older of two conflicting transactions wait.
    pub prepare_timeout: Duration,
    /// Least time for which a reader of a busy directory may keep its writers out.
    pub freeze_timeout: Duration,
    /// How long records that no reply waits for may stay unwritten.
    pub lazy_flush_delay: Duration,
    /// The changes of a stripe after which its time offsets are folded into its directory's times.
    pub time_fold_change_count: u32,
    /// Log bytes between checkpoints. Restart replays at most about twice this.
    pub checkpoint_log_bytes: u64,
    /// Applied updates between checkpoints. Each costs replay up to 1 µs, however small its record.
    pub checkpoint_update_count: u64,
    /// Estimated bytes of the active cache generation at which a checkpoint starts.
    pub checkpoint_cache_bytes: usize,
    /// Usual time between checkpoints while the log grows. Below peak load, it trades spare
    /// CPU time for a shorter replay.
    pub checkpoint_interval: Duration,
    /// A frame ends at the first message boundary after this many bytes.
    pub frame_bytes: usize,
    /// Entries in one page of a listing.
    pub page_entry_count: usize,
    /// Snapshots of large stripes that may be open.
    pub listing_count: usize,
    /// Idle time after which such a snapshot is dropped.
    pub listing_timeout: Duration,
    /// Sessions beyond this count expire, least recently used first.
    pub session_count: usize,
    /// Idle time, while the shard is serving, after which a session expires.
    pub session_timeout: Duration,
    /// Keys on which clients hold leases. Beyond it, the shard evicts some.
    pub grant_count: usize,
    /// Below this much free space, growth is refused with `ENOSPC`.
    pub reserve_bytes: u64,
    /// The cluster file's open lease term, which the server announces to its clients.
    pub open_lease_term: Duration,
    /// The open lease term with which clients may have renewed before this process started.
    pub previous_open_lease_term: Duration,
    /// For tests: each request with this `Credentials::job_id` panics.
    pub panicking_job_id: Option<u32>,
}

impl Default for Settings {
    fn default() -> Self {
        Self::from_lease_term(varve_proto::limits::LEASE_TERM)
    }
}

impl Settings {
    /// Returns the defaults, with every failure timeout in proportion to `lease_term`.
    pub fn from_lease_term(lease_term: Duration) -> Self {
        Self {
            root_squash: false,
            engine: EngineSettings {
                decision_timeout: lease_term,
                retry_interval: lease_term / 10,
                ..EngineSettings::default()
            },
            admission: AdmissionSettings::default(),
            cache: CacheLimits { frozen_bytes: 512 << 20, frozen_generation_count: 3 },
            lease_term,
            report_interval: lease_term / 10,
            start_timeout: lease_term / 4,
            request_timeout: lease_term * 2,
            prepare_timeout: lease_term / 2,
            freeze_timeout: Duration::from_millis(20),
            lazy_flush_delay: Duration::from_millis(5),
            time_fold_change_count: 1 << 16,
            checkpoint_log_bytes: 48 << 20,
            checkpoint_update_count: 500_000,
            checkpoint_cache_bytes: 160 << 20,
            checkpoint_interval: Duration::from_secs(4),
            frame_bytes: 256 << 10,
            page_entry_count: 1024,
            listing_count: 4096,
            listing_timeout: Duration::from_secs(60),
            session_count: 100_000,
            session_timeout: Duration::from_secs(3600),
            grant_count: 750_000,
            reserve_bytes: 512 << 20,
            open_lease_term: varve_proto::limits::DEFAULT_OPEN_LEASE_TERM,
            previous_open_lease_term: Duration::ZERO,
            panicking_job_id: None,
        }
    }
}
