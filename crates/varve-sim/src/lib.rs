//! A deterministic simulator of a Varve cluster.
//!
//! It runs the production server state machine, update log, data server and client engines on one thread, over a
//! simulated network, disks and clocks. [`run_seed`] derives a configuration, a workload and faults
//! from a seed; scripted tests drive a [`Cluster`] themselves. See `docs/testing.md`.

mod audit;
mod cache_audit;
mod campaign;
mod capacity;
mod checks;
mod client;
mod cluster;
mod config;
mod data_client;
mod data_server;
mod description;
mod disk;
mod environment;
mod event_queue;
mod fault;
mod files;
mod injector;
mod narrowing;
mod network;
mod online_fsck;
mod operator;
mod overload;
mod probe;
mod random;
mod replica_audit;
mod run;
mod scheduler;
mod server;
mod snapshot_load;
mod time;

pub use audit::{LogAudit, LoggedTransaction};
pub use campaign::{CampaignReport, run_campaign};
pub use cluster::{Cluster, PROGRESS_TIMEOUT, Task};
pub use config::{ClusterConfig, PREVIOUS_FORMAT_SEED_OFFSETS};
pub use data_server::DataFault;
pub use description::decode_all;
pub use disk::{Disk, DiskSpace, MemoryStore};
pub use fault::Fault;
pub use files::{
    DELAYED_WRITE_SEED_OFFSETS, EVICTION_SEED_OFFSETS, FIRST_FILE_SEED, FIRST_INLINE_SEED,
    FIRST_MIRROR_SEED, FIRST_SNAPSHOT_SEED, PUNCH_SEED_OFFSETS, QUOTA_RESTART_SEED_OFFSETS,
    STRICT_QUOTA_SEED_OFFSETS, SimulatedShardAccess,
};
pub use overload::{LoadShape, Scenario, Window};
pub use probe::Probe;
pub use run::{
    ACL_SEED_OFFSETS, FIRST_ADMINISTRATION_SEED, FIRST_LATE_VOTE_SEED, FIRST_ORPHAN_SEED,
    FIRST_REPLICATED_SEED, FIRST_STORAGE_SEED, QUOTA_AND_ACL_SEED_OFFSETS, QUOTA_SEED_OFFSETS,
    RunReport, SLOW_SERVER_SEEDS, TEMPORARY_FILE_SEED_OFFSETS, run_seed,
};
pub use scheduler::Machine;
pub use server::{ExitCause, Stalls};
pub use snapshot_load::SNAPSHOT_SEED_OFFSET;
pub use time::SimulatedTime;
