//! What the repair workers read and report.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::codec::encode_value;
use crate::{DataServerStatus, FileState, InodeId};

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
    /// The highest copy count that a file had of its own in that scan, with one such file.
    pub max_copy_count: Option<(u8, InodeId)>,
    /// The sizes of the clones and the removed files that only snapshots use, up to `u64::MAX`.
    pub snapshot_bytes: u64,
}

impl DataRepairStatus {
    pub fn add_counts(&mut self, other: &Self) {
        self.degraded_file_count += other.degraded_file_count;
        self.moving_file_count += other.moving_file_count;
        self.repaired_file_count += other.repaired_file_count;
        self.copied_bytes += other.copied_bytes;
        self.snapshot_bytes = self.snapshot_bytes.saturating_add(other.snapshot_bytes);
    }
}

/// Selects ranges of snapshot epochs.
pub type EpochFilter = Box<dyn Fn(std::ops::Range<crate::SnapshotEpoch>) -> bool + Send>;

/// The clock of a shard's open leases.
#[derive(Debug, Clone, Copy, Default)]
pub struct HoldClock {
    /// For how long clients could renew since the shard's start.
    pub serving_time: Duration,
    /// The serving time for which a lease lasts.
    pub term: Duration,
}

/// The files with a data state among consecutive inodes of a shard.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilePage {
    pub files: Vec<(InodeId, FileState)>,
    /// `None` after the last inode.
    pub next_inode: Option<InodeId>,
}

/// Returns a hash of the incarnations and settings of the data servers that are up and not stalled, in
/// index order.
pub fn compute_server_digest<'a>(statuses: impl Iterator<Item = &'a DataServerStatus>) -> u32 {
    let statuses = statuses.filter(|status| !status.is_stalled);
    let states =
        Vec::from_iter(statuses.map(|it| (it.incarnation, it.settings_version, it.failure_domain)));
    xxhash_rust::xxh3::xxh3_64(&encode_value(&states)) as u32
}

/// Returns the value of [`DataServerStatus::failure_domain`] for the domain `name`.
pub fn hash_failure_domain(name: &str) -> u32 {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes()) as u32
}
