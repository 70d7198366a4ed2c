//! Snapshots of the whole file system. `docs/snapshots.md` describes the protocol.

use serde::{Deserialize, Serialize};

/// Counts the cuts of a cluster. A snapshot holds the transactions up to the epoch that identifies it.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct SnapshotEpoch(pub u32);
