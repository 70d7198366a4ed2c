//! The state of the copies of all files, summed over the shards' repair workers.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use indicatif::{BinaryBytes, HumanCount};
use serde::Serialize;
use varve_client::{Client, Error};
use varve_maintenance::ObjectClient;
use varve_net::ClusterConfig;
use varve_proto::{
    DataRepairStatus, DataServerMode, DataServerStatus, DataSettings, InodeId, ShardStatus,
    compute_server_digest, hash_failure_domain,
};

/// After a data server's restart, a small cluster's scans end within this time.
const SCAN_TIMEOUT: Duration = Duration::from_secs(10);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Serialize)]
pub(crate) struct DataRedundancy {
    /// Copies of a file's contents, unless the file or its directory sets a count.
    pub data_replica_count: usize,
    pub degraded_file_count: u64,
    pub moving_file_count: u64,
    pub repaired_file_count: u64,
    pub repair_copied_bytes: u64,
    /// The size of the file contents that only snapshots have, counted once however many copies they have.
    pub snapshot_content_bytes: u64,
    /// Shards that are down, or have not checked all their files since a data server changed.
    pub unscanned_shard_count: usize,
    #[serde(skip)]
    pub settings: DataSettings,
    /// The highest copy count that a file of a scanned shard has of its own, with that file.
    #[serde(skip)]
    pub max_copy_count: Option<(u8, InodeId)>,
    /// Those of the data servers that are up and not draining.
    #[serde(skip)]
    failure_domain_count: usize,
    /// A data server that reports another failure domain than the cluster file, with the latter.
    #[serde(skip)]
    domain_mismatch: Option<(usize, String)>,
}

impl DataRedundancy {
    pub(crate) async fn fetch_state(client: &Client, config: &ClusterConfig) -> Self {
        let (shards, servers) =
            futures::join!(client.get_cluster_status(), client.get_data_server_statuses());
        Self::from_statuses(client, config, &shards, &servers).await
    }

    /// If all servers are up, waits briefly for the scans, without which the counts may be too low.
    pub(crate) async fn wait_for_scans(
        client: &Client,
        config: &ClusterConfig,
        shards: &[Result<ShardStatus, Error>],
        servers: &[Result<DataServerStatus, Error>],
    ) -> Self {
        let mut state = Self::from_statuses(client, config, shards, servers).await;
        let down_count = servers.iter().filter(|status| status.is_err()).count();
        let are_all_up = shards.iter().all(Result::is_ok)
            && down_count <= state.settings.count_servers(DataServerMode::Removed);
        let deadline = Instant::now() + SCAN_TIMEOUT;
        while are_all_up && state.unscanned_shard_count > 0 && Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
            state = Self::fetch_state(client, config).await;
        }
        state
    }

    async fn from_statuses(
        client: &Client,
        config: &ClusterConfig,
        shards: &[Result<ShardStatus, Error>],
        servers: &[Result<DataServerStatus, Error>],
    ) -> Self {
        let digest = compute_server_digest(servers.iter().flatten());
        let (mut sum, mut scanned_count) = (DataRepairStatus::default(), 0);
        for ShardStatus { data_repair, .. } in shards.iter().flatten() {
            sum.add_counts(data_repair);
            if data_repair.scanned_server_digest == digest {
                scanned_count += 1;
                sum.max_copy_count = sum.max_copy_count.max(data_repair.max_copy_count);
            }
        }
        let settings = ObjectClient::new(client).exchange_settings(&DataSettings::default()).await;
        let settings = settings.unwrap_or_default();
        let usable_servers = servers.iter().flatten().filter(|status| !status.is_draining);
        let domains =
            usable_servers.enumerate().map(|(index, status)| status.failure_domain.ok_or(index));
        let mut entries = config.data_servers.iter().zip(servers).enumerate();
        let domain_mismatch = entries.find_map(|(index, (entry, status))| {
            let (name, status) = (entry.failure_domain.clone()?, status.as_ref().ok()?);
            (status.failure_domain != Some(hash_failure_domain(&name))).then_some((index, name))
        });
        Self {
            domain_mismatch,
            data_replica_count: settings
                .copy_count
                .get_value()
                .map_or(config.data_replica_count, usize::from),
            degraded_file_count: sum.degraded_file_count,
            moving_file_count: sum.moving_file_count,
            repaired_file_count: sum.repaired_file_count,
            repair_copied_bytes: sum.copied_bytes,
            snapshot_content_bytes: sum.snapshot_bytes,
            unscanned_shard_count: if servers.is_empty() {
                0
            } else {
                shards.len() - scanned_count
            },
            settings,
            max_copy_count: sum.max_copy_count,
            failure_domain_count: BTreeSet::from_iter(domains).len(),
        }
    }

    pub(crate) fn is_settled(&self) -> bool {
        self.degraded_file_count + self.moving_file_count == 0 && self.unscanned_shard_count == 0
    }

    pub(crate) fn find_problem(&self) -> Option<String> {
        if let Some((index, name)) = &self.domain_mismatch {
            return Some(format!(
                "data server {index} is not in the failure domain {name:?}: give it this cluster file"
            ));
        }
        let count = HumanCount(self.degraded_file_count);
        if count.0 > 0 {
            return Some(format!("{count} files lack a copy of their contents"));
        }
        let count = self.unscanned_shard_count;
        (count > 0)
            .then(|| format!("{count} shards have not checked the copies of their files yet"))
    }

    pub(crate) fn format_progress(&self) -> String {
        format!(
            "Repair: {} files to repair, {} to move, {} shards to scan; {} files and {} copied.\n",
            HumanCount(self.degraded_file_count),
            HumanCount(self.moving_file_count),
            self.unscanned_shard_count,
            HumanCount(self.repaired_file_count),
            BinaryBytes(self.repair_copied_bytes),
        )
    }

    pub(crate) fn format_summary(&self) -> String {
        let Self { data_replica_count: copy_count, failure_domain_count: domain_count, .. } = *self;
        let mut text = String::new();
        if copy_count > 1 && domain_count >= copy_count {
            text += &format!("File contents are kept in {copy_count} copies.\n");
        } else if copy_count > 1 {
            text += &format!(
                "File contents are kept in {copy_count} copies, but the usable data servers span \
                 only {domain_count} of {copy_count} failure domains.\n"
            );
        }
        if self.snapshot_content_bytes > 0 {
            let bytes = BinaryBytes(self.snapshot_content_bytes);
            text += &format!("Snapshots hold {bytes} of removed or changed file contents.\n");
        }
        if !self.is_settled()
            && (copy_count > 1 || self.degraded_file_count + self.moving_file_count > 0)
        {
            text += &self.format_progress();
        }
        text
    }
}
