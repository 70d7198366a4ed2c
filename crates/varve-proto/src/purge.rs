//! The queries with which a purge proves that files are unused.
//! `varve-core/src/purge.rs` has the proof.

use serde::{Deserialize, Serialize};

use crate::{FileHandle, Node, Timestamp};

/// The nodes or files in one [`PurgeQuery`].
pub const MAX_PURGE_NODE_COUNT: usize = 1024;

/// A step of a purge on one shard. Each returns `QueryOutput::Purge`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PurgeQuery {
    /// Returns `Clock`.
    GetClock,
    /// Returns `Selection`: for each of `nodes`, whether it is a regular file without a recorded use
    /// from `since` on, or a directory without a rename.
    SelectUnused { nodes: Vec<Node>, since: Timestamp },
    /// Makes every later open of these files ask the shard, which then drops the mark. Returns `Marks`.
    MarkFiles(Vec<FileHandle>),
    /// Asks all clients for their open files and unreported uses. Returns `Collection`. The sender
    /// repeats it with the same random `id` until the collection is complete.
    CollectUses { id: u64 },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PurgeOutput {
    /// The shard has recorded uses and renames from `recording_start` on.
    Clock {
        time: Timestamp,
        recording_start: Timestamp,
    },
    Selection(Vec<bool>),
    /// For each file, whether a collection that began after its mark is complete. Only then can it
    /// be removed.
    Marks(Vec<bool>),
    Collection {
        is_complete: bool,
    },
}
