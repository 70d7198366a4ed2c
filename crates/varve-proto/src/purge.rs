//! The queries with which a purge proves that files are unused.
//! `varve-core/src/purge.rs` has the proof.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{DirectoryHandle, FileHandle, Node, Timestamp};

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
    /// Since version 6. Returns `ClockHistory`.
    GetClockHistory,
    /// Since version 6. Returns a `Selection` with one flag: whether only purges have changed this
    /// shard's stripe of `directory` from `since` on.
    SelectUnchanged { directory: DirectoryHandle, since: Timestamp },
}

/// A setting that a shard's wall clock has had.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastClock {
    /// A lower bound on the time since the setting ended.
    pub age: Duration,
    /// What the clock would read now with that setting.
    pub time: Timestamp,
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
    /// `past_clocks` has the present setting, and omits each that was ahead of a later one.
    ClockHistory {
        past_clocks: Vec<PastClock>,
        recording_start: Timestamp,
    },
}
