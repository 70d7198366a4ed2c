//! Log replication and failover, without I/O. The crate does not interpret the bytes in a log.
//!
//! A *group* is one replicated log. Its entry in the [`ClusterMap`] names a leader and an in-sync
//! set, and a position is *durable* once every member of that set has synced it. The map is a Paxos
//! register, and its entries change only by compare-and-set. `docs/replication.md` has the rules.
//!
//! Each server process runs one [`Replicator`]. Its driver passes in the time, messages and disk
//! completions, and carries out the [`Effect`]s.

mod admin;
mod archive;
mod connectivity;
mod disk_monitor;
mod effect;
mod environment;
mod follower;
mod health;
mod leader;
mod log;
mod map;
mod message;
mod migration;
mod placement;
mod recovery;
mod register;
mod replica;
mod replicator;
mod server_list;
mod settings;
mod storage;
mod surplus;
mod takeover;
mod usage;
mod watermark;

pub use admin::*;
pub use archive::SegmentId;
pub use effect::{Effect, Write};
pub use log::{Batch, LogPoint};
pub use map::{ClusterMap, GroupEntry, GroupId, Member, ServerState};
pub use message::{Message, SyncReport};
pub use migration::check_stored_version;
pub use recovery::RecoverySource;
pub use replicator::{Replicator, decode_stored_map};
pub use settings::*;
pub use storage::{StorageReport, StorageReports, StoreCondition};
pub use usage::{GroupUsage, USAGE_SAMPLE_INTERVAL};
