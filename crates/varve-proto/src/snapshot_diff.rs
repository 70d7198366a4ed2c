//! The requests with which a client compares two snapshots, one shard at a time.

use serde::{Deserialize, Serialize};

use crate::{InodeId, Name, Node, ShardId, SnapshotEpoch};

/// Compares the snapshot of a [`crate::Query::AtSnapshot`] with an earlier one. It requires root.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiffRequest {
    pub shard: ShardId,
    /// `None` if the shard was added after the earlier snapshot.
    pub old: Option<SnapshotEpoch>,
    pub task: DiffTask,
    /// Empty, or the previous page's `next_cursor`.
    #[serde(with = "serde_bytes")]
    pub cursor: Vec<u8>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiffTask {
    /// Returns `changed_directories` and `modified_nodes`, from what the earlier snapshot has.
    ListChanges,
    /// Returns the `entries` of this directory's stripe that differ.
    CompareStripe(InodeId),
    /// Returns the `entries` of the later snapshot that name one of the sorted `files`. It scans all
    /// large stripes, or all small ones.
    FindEntries { files: Vec<InodeId>, is_in_large_stripes: bool },
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiffPage {
    /// Those whose stripe on this shard may have other entries, or is gone.
    pub changed_directories: Vec<InodeId>,
    /// Those with other contents or attributes, each with its later count of names.
    pub modified_nodes: Vec<(Node, u32)>,
    pub entries: Vec<ChangedEntry>,
    /// `None` in the last page.
    pub next_cursor: Option<Vec<u8>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangedEntry {
    pub directory: InodeId,
    pub name: Name,
    pub old: Option<Node>,
    pub new: Option<Node>,
}
