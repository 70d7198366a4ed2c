//! The connections between two metadata servers.

use serde::{Deserialize, Serialize};

/// What a connection between two metadata servers carries, most urgent first. Each kind has its own
/// connection, so that it waits behind no other. They open and close independently.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum PeerTraffic {
    /// Heartbeats and the cluster map.
    Control,
    /// Shards' messages, log batches and their acknowledgements.
    Commit,
    /// Tables and full copies.
    Bulk,
}

impl PeerTraffic {
    pub const ALL: [Self; 3] = [Self::Control, Self::Commit, Self::Bulk];
}
