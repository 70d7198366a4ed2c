//! One metadata server as a deterministic state machine: the shards that it leads or follows, the
//! log that they share, and the routing of their frames.
//!
//! It has no I/O, clock, thread or unseeded randomness, so the real runtime and the simulator drive
//! the same code. [`Host`] states the driver's contract.

mod client_router;
mod config;
mod context;
mod copy;
mod empty_disk;
mod frame_queue;
mod host;
mod job;
mod led_shards;
mod log;
mod pacing;
mod peer_message;
mod peer_router;
mod shard;
mod shard_logs;
mod store;
mod store_set;

pub use config::{Conditions, HostConfig, HostSettings};
pub use context::Notice;
pub use copy::{ChunkRead, CopyChunk, CopyId, CopyWrites};
pub use frame_queue::{Endpoint, SocketId};
pub use host::{Host, HostError};
pub use job::{CheckpointSource, Job, JobResult, LogReplay, StoreId};
pub use log::{LogEntry, LogRestorer, ReplicaBase, RestoreError, RestoredLog};
pub use pacing::Pacer;
pub use peer_message::{HostMessage, TransferMessage};
pub use shard::{Leadership, ServerCall, Shard, ShardInput, ShardOutput};
pub use store::TableId;
