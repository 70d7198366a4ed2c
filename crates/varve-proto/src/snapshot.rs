//! Snapshots of the whole file system. `varve-core/src/snapshot.rs` describes the protocol.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::limits::MAX_NAME_BYTES;
use crate::{DirectoryEntry, Name, ShardId, StripeHeader, Timestamp};

/// Snapshots in one cluster, pending ones included.
pub const MAX_SNAPSHOT_COUNT: usize = 1024;
/// The entry of the root in which mounts show the snapshots. No change may create it.
pub const SNAPSHOT_DIRECTORY_NAME: &str = ".snapshots";
/// The shard that names snapshots, and drives their cuts.
pub const CATALOG_SHARD: ShardId = ShardId(0);
/// The highest three bits of each `st_ino` that a mount shows in snapshots. No live inode, alias or
/// internal inode has them.
pub const SNAPSHOT_NUMBER_PREFIX: u64 = 0b110 << 61;
pub const SNAPSHOT_NUMBER_MASK: u64 = 0b111 << 61;

/// Returns whether `st_ino` is that of `.snapshots`, or of an inode in a snapshot.
pub fn is_snapshot_inode_number(st_ino: u64) -> bool {
    st_ino & SNAPSHOT_NUMBER_MASK == SNAPSHOT_NUMBER_PREFIX
}

/// Counts the cuts of a cluster. A snapshot holds the transactions up to the epoch that identifies it.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct SnapshotEpoch(pub u32);

impl SnapshotEpoch {
    pub fn get_next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    pub fn get_previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }
}

/// A name that can also be a directory's, and that prints on one line.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct SnapshotName(String);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "a snapshot name has 1 to {MAX_NAME_BYTES} bytes, contains no \"/\" or control character, and is not \".\" or \"..\""
)]
pub struct InvalidSnapshotName;

impl TryFrom<String> for SnapshotName {
    type Error = InvalidSnapshotName;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let is_valid = Name::new(&text).is_ok() && !text.contains(char::is_control);
        is_valid.then_some(Self(text)).ok_or(InvalidSnapshotName)
    }
}

impl std::str::FromStr for SnapshotName {
    type Err = InvalidSnapshotName;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.to_owned().try_into()
    }
}

impl SnapshotName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for SnapshotName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// Chosen by the creator, so that a retry finds its own snapshot.
    pub id: u64,
    pub name: SnapshotName,
    /// That of the cut, or of the request while the snapshot is pending.
    pub time: Timestamp,
    /// `None` while the snapshot is pending.
    pub cut: Option<SnapshotCut>,
}

/// Where the contents of a complete snapshot are.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotCut {
    pub epoch: SnapshotEpoch,
    /// Shards that were added later hold nothing of it.
    pub shard_count: usize,
}

/// What [`CATALOG_SHARD`] does. Each request may be repeated. Changes require root.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum CatalogRequest {
    /// Returns `Snapshots`, oldest first.
    List,
    /// Adds a pending snapshot, and returns `Done`. Gives `EEXIST` if another `id` has the name,
    /// `EMLINK` beyond [`MAX_SNAPSHOT_COUNT`], and `ENOSPC` while a metadata server is full.
    Create { id: u64, name: SnapshotName },
    /// Returns `Snapshots` with this one, once it is complete. Gives `ENOENT` if it was deleted.
    Await { id: u64 },
    /// Returns `Done`, also if the snapshot does not exist.
    Delete { id: u64 },
    /// Like `Create`, but permits one snapshot beyond [`MAX_SNAPSHOT_COUNT`], because the caller deletes
    /// another once this one is complete. Requires version 6.
    CreateReplacement { id: u64, name: SnapshotName },
}

/// One shard's part of a directory in a snapshot.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotStripe {
    pub shard: ShardId,
    pub header: StripeHeader,
    /// `None` if they must be read in pages, or were not asked for.
    pub entries: Option<Vec<DirectoryEntry>>,
}

/// The earlier versions of entries, inodes and stripes that a shard keeps for snapshots.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistorySize {
    pub row_count: u64,
    /// Of keys and values, before compression.
    pub byte_count: u64,
}
