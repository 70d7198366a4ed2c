//! The metadata server as a deterministic state machine: events in, effects out.
//!
//! It has no I/O, clock, thread or unseeded randomness, so the real runtime and the simulator
//! drive the same code. [`Replay`] restores a [`ShardStateMachine`], whose documentation states the contract.
//!
//! `ShardStateMachine` only dispatches events. Each part owns its state, and takes the shared `Context` and
//! any other part that it needs as arguments.

mod activity;
mod admission;
mod awaited_clients;
mod caller;
mod checkpoint;
mod clock_history;
mod cluster_snapshot;
mod congestion;
mod context;
mod coordinator;
mod database;
mod digest;
mod directory_read;
mod discarded_keys;
mod error;
mod fair_queue;
mod incarnation;
mod latency;
mod lease;
mod listing;
mod maintenance;
mod membership;
mod message;
mod migration;
mod outbox;
mod participant;
mod path_walk;
mod permission_fetch;
mod placement;
mod purge;
mod quarantine;
mod query;
mod query_queue;
mod quota;
mod rank_update;
mod recall;
mod record;
mod repair_fence;
mod replay;
mod rollback;
mod session;
mod settings;
mod shard;
mod snapshot;
mod store;
mod stripe_read;
mod subscription;
mod target_queue;
mod task;
mod time_fold;
mod usage_scan;
mod watch;

pub use admission::AdmissionSettings;
pub use checkpoint::{Checkpoint, ShardState, create_initial_writes, create_replacement_writes};
pub use clock_history::ClockHistory;
pub use cluster_snapshot::{CheckpointSummary, ClusterSnapshotState};
pub use context::Now;
pub use digest::compute_state_digest;
pub use discarded_keys::DiscardedKeys;
pub use error::{FatalError, ProtocolError, StartError};
pub use incarnation::{CopySource, LogVersion};
pub use latency::LatencyHistogram;
pub use lease::LeaseTimer;
pub use maintenance::{LostPeerStatus, RepairStatus, Replacement, RootCopy};
pub use membership::{Reachability, ShardReport};
pub use message::PeerMessage;
pub use outbox::{ConnectionId, Destination};
pub use quarantine::{QUARANTINE_TERM, Quarantine};
pub use record::{LogRecord, RequestRecord, TransactionRecord};
pub use repair_fence::ScanId;
pub use replay::Replay;
pub use rollback::{Evidence, Rollback, RollbackDecision, RollbackOutcomes};
pub use settings::{Config, Settings};
pub use shard::ShardStateMachine;
pub use snapshot::{
    Catalog, CutState, SnapshotMessage, SnapshotRecord, SnapshotView, StoredSnapshots,
};
pub use store::{KeyRead, PageRead, SnapshotId, StoreRequest, StoreResult};
pub use varve_namespace::{
    Action, CacheLimits, PlaceholderReader, ScanVisitor, StoreKey, StoreReader, ValueVisitor,
    WriteBatch, insert_range, scan_files, scan_queue,
};
pub use varve_txn::EngineSettings;
