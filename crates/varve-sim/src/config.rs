//! The parameters of a simulated cluster, and their randomization.

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use varve_client::ClientOptions;
use varve_core::{AdmissionSettings, CacheLimits, EngineSettings, Settings};
use varve_host::HostSettings;
use varve_proto::MetadataServerId;

use crate::random::RandomExt;
use crate::snapshot_load::SNAPSHOT_SEED_OFFSET;

/// The seeds at these offsets from each kind's first one run in the format that an upgraded cluster keeps
/// until `varve upgrade finalize`.
pub const PREVIOUS_FORMAT_SEED_OFFSETS: Range<u64> = 30_000_000_000..40_000_000_000;

const MILLISECOND: Duration = Duration::from_millis(1);

#[derive(Debug, Clone)]
pub struct ClusterConfig {
    pub seed: u64,
    pub server_count: usize,
    pub shards_per_server: usize,
    /// Servers that can still be added.
    pub spare_server_count: usize,
    /// The part of `server_count` that has been added, each with one shard.
    pub added_server_count: usize,
    /// Shards that have been added without a server.
    pub added_shard_count: usize,
    /// The default is the latest. The previous one is that of a cluster before `varve upgrade finalize`.
    pub active_version: u32,
    pub replica_count: usize,
    pub data_server_count: u16,
    pub data_replica_count: u8,
    /// The default is 0, so that small writes reach the data servers.
    pub inline_file_bytes: u64,
    /// See `DataEngineConfig`.
    pub min_append_streak: u32,
    /// Replaces the random `StoreSettings::checkpoint_bytes` of each start of a data server.
    pub data_checkpoint_bytes: Option<u64>,
    pub settings: Settings,
    pub host_settings: HostSettings,
    /// One for each client.
    pub client_options: Vec<ClientOptions>,
    /// A client that runs on the machine of a metadata server.
    pub colocated_client: Option<(usize, varve_proto::MetadataServerId)>,
    /// The least one-way latency. The actual one is up to twice this, as for the next two.
    pub network_latency: Duration,
    pub disk_latency: Duration,
    /// How long a server collects output before it sends frames and starts a log write.
    pub pacing_delay: Duration,
    /// Bound on the error of each machine's clock rate, in parts per million.
    pub max_drift_ppm: i32,
    pub segment_bytes: u32,
    /// Shards without replicas ship tentative records too. No client may have a cache.
    pub forces_late_votes: bool,
    /// Whether logs are checked against each other, which a test that forges messages turns off.
    pub is_auditing: bool,
    pub is_tracing: bool,
}

impl ClusterConfig {
    /// Returns a cluster with the production settings, fast hardware and two clients.
    pub fn new(server_count: usize, seed: u64) -> Self {
        Self {
            seed,
            server_count,
            shards_per_server: 1,
            spare_server_count: 0,
            added_server_count: 0,
            added_shard_count: 0,
            active_version: varve_proto::DISK_VERSION,
            replica_count: 1,
            data_server_count: 0,
            data_replica_count: 1,
            inline_file_bytes: 0,
            min_append_streak: 32,
            data_checkpoint_bytes: None,
            settings: Settings::default(),
            host_settings: HostSettings::default(),
            client_options: vec![ClientOptions::default(); 2],
            network_latency: Duration::from_micros(100),
            disk_latency: Duration::from_micros(500),
            pacing_delay: Duration::ZERO,
            max_drift_ppm: 0,
            segment_bytes: 16 << 10,
            forces_late_votes: false,
            colocated_client: None,
            is_auditing: true,
            is_tracing: false,
        }
    }

    pub fn get_shard_count(&self) -> usize {
        self.get_formatted_shard_count() + self.added_shard_count
    }

    pub(crate) fn get_formatted_shard_count(&self) -> usize {
        self.server_count * self.shards_per_server
    }

    /// Returns what a cluster file says about the shard with `index`, which may be added later.
    pub(crate) fn get_first_leader(&self, index: usize) -> MetadataServerId {
        let added_index = index.checked_sub(self.get_shard_count());
        MetadataServerId(
            added_index.map_or(index % self.server_count, |it| self.server_count + it) as u8
        )
    }

    pub(crate) fn get_initial_server_count(&self) -> usize {
        self.server_count - self.added_server_count
    }

    /// Returns whether the cluster has replicas, or will grow to have them.
    pub(crate) fn may_have_replicas(&self) -> bool {
        self.replica_count > 1 || self.spare_server_count + self.added_server_count > 0
    }

    pub fn get_client_count(&self) -> usize {
        self.client_options.len()
    }

    pub(crate) fn select_format(&mut self, seed: u64) {
        if PREVIOUS_FORMAT_SEED_OFFSETS.contains(&(seed % SNAPSHOT_SEED_OFFSET)) {
            self.active_version = varve_proto::MIN_ACTIVE_VERSION;
        }
    }

    /// Returns a random configuration in which a healthy cluster can still make progress.
    pub fn draw_config(random: &mut Rng) -> Self {
        let server_count = match random.u32(..1000) {
            ..100 => 2,
            100..370 => 3,
            370..660 => 4,
            660..850 => 5,
            850..975 => random.u32(6..=8),
            975..998 => random.u32(9..=16),
            _ => random.u32(17..=64),
        };
        let mut config = Self::new(server_count as usize, random.u64(..));
        config.client_options =
            (0..random.u32(2..=4)).map(|_| draw_client_options(random)).collect();
        // Client 0 makes the calls that must succeed, so it never fails them early.
        config.client_options[0].unreachable_timeout = None;
        config.network_latency = random.draw_duration(MILLISECOND / 50, MILLISECOND);
        config.disk_latency = random.draw_duration(MILLISECOND / 20, MILLISECOND * 4);
        config.pacing_delay = random.draw_from(&[0, 0, 1, 10]) * Duration::from_micros(50);
        // Two clocks then differ by up to the 5% that leases allow.
        config.max_drift_ppm = random.draw_from(&[0, 100, 24_000]);
        config.segment_bytes = random.draw_from(&[256, 1024, 4096, 4096]);
        let round_trip = (config.network_latency + config.disk_latency + config.pacing_delay) * 4;
        if random.draw_one_in(2) {
            draw_timeouts(&mut config.settings, round_trip, random);
        }
        if !random.draw_one_in(4) {
            draw_bounds(&mut config.settings, random);
            config.host_settings = HostSettings {
                client_queue_bytes: random.draw_from(&[300, 16 << 20]),
                pinned_log_bytes: random.draw_from(&[4096, 64 << 20]),
                ..HostSettings::default()
            };
        }
        if random.draw_one_in(4) {
            // Shards then often count healthy peers as down.
            config.host_settings.replication.failure_timeout = config.settings.report_interval * 2;
        }
        config.settings.engine.reserved_id_count = [2, 16, 16_384][(config.seed % 3) as usize];
        config
    }

    /// Runs late votes without replicas, where a shard can stay dead and each restart may lose records.
    pub fn force_late_votes(&mut self) {
        self.forces_late_votes = true;
        self.client_options.iter_mut().for_each(|options| options.cache_capacity = 0);
    }

    /// Gives a configuration from [`Self::draw_config`] replicas, and perhaps several shards per server.
    pub(crate) fn draw_replication(&mut self, random: &mut Rng) {
        self.server_count = random.draw_from(&[4, 4, 4, 5, 6, 7]);
        self.shards_per_server = random.draw_from(&[1, 1, 2]);
        self.replica_count = random.draw_from(&[2, 3, 3, 3]);
        let settings = &mut self.host_settings;
        settings.replication.failure_timeout = HostSettings::default().replication.failure_timeout;
        settings.chunk_bytes = random.draw_from(&[200, 1 << 18]);
        settings.copy_write_bytes = random.draw_from(&[1, 1000, 1 << 20]);
        settings.ships_tables = !random.draw_one_in(8);
        settings.replication.retained_bytes = random.draw_from(&[10_000, 1 << 30]);
        settings.replication.archive_segment_bytes = 1000;
        settings.archived_bytes = settings.replication.retained_bytes;
        settings.replication.rebuild_delay = Duration::from_secs(random.draw_from(&[2, 600]));
    }
}

fn draw_client_options(random: &mut Rng) -> ClientOptions {
    ClientOptions {
        cache_capacity: random.draw_from(&[0, 2, 1000, 1000, 1000, 1000]),
        unreachable_timeout: random.draw_one_in(4).then_some(MILLISECOND * 500),
        ..ClientOptions::default()
    }
}

/// Short timeouts make recovery race with the normal path.
fn draw_timeouts(settings: &mut Settings, round_trip: Duration, random: &mut Rng) {
    let decision_timeout =
        random.draw_duration(round_trip.max(MILLISECOND * 4) * 2, MILLISECOND * 1000);
    settings.engine = EngineSettings {
        tick_interval: (decision_timeout / 2).min(MILLISECOND * 40),
        decision_timeout,
        retry_interval: decision_timeout / random.draw_from(&[2, 10]),
        window_size: random.draw_from(&[1, 4, 16_384, 16_384]),
        ..EngineSettings::default()
    };
    if settings.engine.window_size == 4 {
        settings.engine.recovery_message_count = 8;
    }
    settings.start_timeout = random.draw_duration(round_trip, MILLISECOND * 250);
    settings.request_timeout = random.draw_duration(MILLISECOND * 200, MILLISECOND * 2000);
    settings.prepare_timeout = settings.request_timeout / 4;
    settings.freeze_timeout = random.draw_duration(MILLISECOND / 4, MILLISECOND * 20);
    settings.lazy_flush_delay = random.draw_duration(MILLISECOND / 10, MILLISECOND * 50);
}

/// Small bounds bring checkpoints, evictions and expiry into a short run.
fn draw_bounds(settings: &mut Settings, random: &mut Rng) {
    settings.cache = CacheLimits {
        frozen_bytes: random.draw_from(&[0, 0, 10_000, 1 << 20]),
        frozen_generation_count: random.draw_from(&[1, 2, 3]),
    };
    settings.checkpoint_log_bytes = random.draw_log_uniform(100, 30_000);
    settings.checkpoint_cache_bytes = random.draw_log_uniform(2000, 1 << 20) as usize;
    settings.checkpoint_interval = random.draw_duration(MILLISECOND * 100, MILLISECOND * 20_000);
    settings.frame_bytes = random.draw_from(&[1, 200, 1 << 18]);
    settings.page_entry_count = random.draw_from(&[3, 16, 1024]);
    if settings.frame_bytes == 200 {
        settings.time_fold_change_count = 3;
    }
    // Only one seed in 8, because a limit of 1 leaves few concurrent changes on a shard.
    if settings.page_entry_count < 1024 && settings.cache.frozen_bytes == 10_000 {
        settings.admission = AdmissionSettings {
            initial_limit: 1,
            min_limit: 1,
            target_latency: settings.freeze_timeout,
            queue_bytes: settings.page_entry_count << 9,
            iteration_request_count: settings.cache.frozen_generation_count,
        };
    }
    settings.listing_count = random.draw_from(&[1, 4096]);
    settings.listing_timeout = random.draw_from(&[1, 60]) * Duration::from_secs(1);
    settings.session_count = random.draw_from(&[3, 100_000, 100_000]);
    settings.session_timeout = random.draw_from(&[1, 3600, 3600]) * Duration::from_secs(1);
    settings.grant_count = random.draw_from(&[2, 250_000, 250_000]);
}
