//! What a metadata server reports about itself.

use serde::{Deserialize, Serialize};

use crate::ServerId;

/// Counts since the server process started.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerCounters {
    /// Changes that this server coordinated and answered finally, errors included.
    pub change_count: u64,
    /// Those of them that succeeded with two or more participants.
    pub cross_server_change_count: u64,
    pub query_count: u64,
    /// All messages from clients, including renewals and confirmations.
    pub client_request_count: u64,
    /// Records that this server prepared for other coordinators.
    pub prepare_count: u64,
    pub abort_count: u64,
    pub lock_wait_count: u64,
    pub store_read_count: u64,
    pub checkpoint_count: u64,
    pub revocation_count: u64,
    /// Frames that carried at least one prepare to a peer, and the prepares in them.
    pub update_request_count: u64,
    pub shipped_record_count: u64,
    /// Transactions that had no outcome after log replay.
    pub in_doubt_at_start_count: u64,
}

/// State of one metadata server.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerStatus {
    pub server: ServerId,
    /// Metadata servers that this one knows of.
    pub server_count: usize,
    /// The server takes no new directory.
    pub is_closed: bool,
    pub uptime_milliseconds: u64,
    /// Inodes whose home is this server.
    pub file_count: u64,
    pub directory_count: u64,
    pub free_bytes: u64,
    pub total_bytes: u64,
    /// Free space is below the reserve, so growth is refused.
    pub is_full: bool,
    /// Duration of the latest write of the update log, or of the current one if that is longer.
    pub log_latency_microseconds: u64,
    /// Client requests per second, over the last second.
    pub request_rate: u64,
    /// Prepared transactions without an outcome.
    pub undecided_count: u64,
    /// Those of them that are in recovery.
    pub in_doubt_count: u64,
    /// The peers whose answers the in-doubt transactions wait for.
    pub awaited_peers: Vec<ServerId>,
    /// Transactions that the server cannot forget yet.
    pub unsettled_count: u64,
    pub locked_key_count: u64,
    pub unreachable_peers: Vec<ServerId>,
    pub session_count: u64,
    /// Entries, inodes and stripes on which clients hold leases.
    pub leased_key_count: u64,
    pub counters: ServerCounters,
}
