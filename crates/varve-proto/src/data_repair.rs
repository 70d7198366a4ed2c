//! What administrators ask of the repair workers, and what those report.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::codec::encode_value;
use crate::{DataServerId, DataServerStatus, FileState, InodeId};

/// The cluster's settings for file contents that can change while it runs. Every data server stores
/// them, and the repair workers carry the greatest value to those that lack it.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DataSettings {
    pub version: u64,
    /// Overrides the cluster file's `data_replica_count`, also for existing files.
    pub copy_count: Option<u8>,
    /// Their copies move to other servers. The set includes `removed_servers`.
    pub draining_servers: BTreeSet<DataServerId>,
    /// They are not expected to run, and their objects count as deleted.
    pub removed_servers: BTreeSet<DataServerId>,
    /// Copies move until the servers hold bytes in proportion to their capacity.
    pub is_rebalancing: bool,
}

impl DataSettings {
    /// Sets the fields by which clients learn these settings from the heartbeats of `server`.
    pub fn update_status(&self, server: DataServerId, status: &mut DataServerStatus) {
        status.settings_version = self.version;
        status.default_copy_count = self.copy_count;
        status.is_draining = self.draining_servers.contains(&server);
    }
}

/// The state of the files of one shard.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataRepairStatus {
    /// Files with a stripe that has too few in-sync copies on servers that are up.
    pub degraded_file_count: u64,
    /// Other files with a copy that is yet to be moved or removed.
    pub moving_file_count: u64,
    /// Since the worker started.
    pub repaired_file_count: u64,
    pub copied_bytes: u64,
    /// From [`compute_server_digest`], at the start of the latest finished scan of all inodes.
    /// While it is not the present digest, the counts may omit files.
    pub scanned_server_digest: u32,
}

impl DataRepairStatus {
    pub fn add_counts(&mut self, other: &Self) {
        self.degraded_file_count += other.degraded_file_count;
        self.moving_file_count += other.moving_file_count;
        self.repaired_file_count += other.repaired_file_count;
        self.copied_bytes += other.copied_bytes;
    }
}

/// The files with a data state among consecutive inodes of a shard.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilePage {
    pub files: Vec<(InodeId, FileState)>,
    /// `None` after the last inode.
    pub next_inode: Option<InodeId>,
}

/// Returns a hash of the incarnations and settings of the data servers that are up, in index order.
pub fn compute_server_digest<'a>(statuses: impl Iterator<Item = &'a DataServerStatus>) -> u32 {
    let states = Vec::from_iter(statuses.map(|it| (it.incarnation, it.settings_version)));
    xxhash_rust::xxh3::xxh3_64(&encode_value(&states)) as u32
}

/// Returns the value of [`DataServerStatus::failure_domain`] for the domain `name`.
pub fn hash_failure_domain(name: &str) -> u32 {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes()) as u32
}
