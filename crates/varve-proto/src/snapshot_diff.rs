//! The requests with which a client compares two snapshots, one shard at a time.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{DirectoryHandle, InodeId, Name, Node, ShardId, SnapshotEpoch};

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
    /// Returns the `entries` of the later snapshot at this position.
    ReadEntries(EntryPosition),
    /// Returns the `entries` of the later snapshot that name one of the sorted `files`. It scans all
    /// large stripes, or all small ones.
    FindEntries { files: Vec<InodeId>, is_in_large_stripes: bool },
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiffPage {
    /// Those whose stripe on this shard may have other entries, or is gone.
    pub changed_directories: Vec<InodeId>,
    pub modified_nodes: Vec<ModifiedNode>,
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

/// A node with other contents or attributes, as the later snapshot has it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModifiedNode {
    pub node: Node,
    pub name_count: u32,
    pub positions: EntryPositions,
}

impl ModifiedNode {
    pub fn from_directory(directory: DirectoryHandle) -> Self {
        Self { node: Node::Directory(directory), name_count: 1, positions: EntryPositions::new() }
    }
}

/// Where an entry is, without its name. Part of the disk format.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryPosition {
    pub directory: InodeId,
    pub name_hash: u64,
}

impl EntryPosition {
    #[inline]
    pub fn new(directory: InodeId, name: &Name) -> Self {
        Self { directory, name_hash: name.get_hash() }
    }
}

/// The sorted positions of all entries that name a file, or none. A repair does not update them, so
/// their reader checks them.
pub type EntryPositions = SmallVec<[EntryPosition; 1]>;
