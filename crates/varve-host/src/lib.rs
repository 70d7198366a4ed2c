//! One metadata server as a deterministic state machine: the shards that it leads or follows, the
//! log that they share, and the routing of their frames.
//!
//! It has no I/O, clock, thread or unseeded randomness, so the real runtime and the simulator drive
//! the same code. [`Host`] states the driver's contract.

mod backoff;
mod client_contact;
mod client_router;
mod client_window;
mod config;
mod context;
mod copy;
mod direct_ack;
mod empty_disk;
mod frame_queue;
mod gaps;
mod host;
mod job;
mod led_shards;
mod log;
mod monitor;
mod obsolete_stores;
mod pacing;
mod path_probe;
mod peer_message;
mod peer_router;
mod rebuilds;
mod remote_contact;
mod scrub;
mod shard;
mod shard_logs;
mod space;
mod storage_monitor;
mod store;
mod store_set;
mod suspension;
mod usage_meter;

pub use client_router::RelayMessage;
pub use config::{Conditions, HostConfig, HostSettings};
pub use context::Notice;
pub use copy::{
    COPY_PROGRESS_KEY, ChunkRead, CopyId, CopyProgress, CopyRequest, CopyResponse, CopyWrites,
    KeyChunk,
};
pub use direct_ack::{DirectAckMessage, LogPrefix, Stamp};
pub use frame_queue::{Endpoint, SocketId};
pub use gaps::{Gap, LostRanges, scan_until_gap};
pub use host::{Host, HostError, RejectedCopy};
pub use job::{
    ArchiveJob, CheckpointSource, Job, JobResult, LogReplay, RetainedTable, StoreId, WriteFailure,
};
pub use log::{LogEntry, LogRestorer, ReplicaBase, RestoreError, RestoredLog, StoreSummary};
pub use pacing::Pacer;
pub use peer_message::{HostMessage, TransferMessage};
pub use scrub::ScrubRead;
pub use shard::{Leadership, ServerCall, Shard, ShardInput, ShardOutput};
pub use store::{ChunkLocation, TableFileJob, TableId};
