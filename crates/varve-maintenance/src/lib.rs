//! What servers and administrators do to file contents: the reclaim, repair and seal workers of each
//! shard, and fsck's access to data servers.
//!
//! Like the client's file logic, it has no I/O or clock of its own, so the simulator runs it too.

mod copy_check;
mod objects;
mod reclaim;
mod repair;
mod seal;
mod shard_access;

pub use copy_check::{CopyChecker, CopyReport, Readability};
pub use objects::ObjectClient;
pub use reclaim::run_reclaim_worker;
pub use repair::run_repair_worker;
pub use seal::run_seal_worker;
pub use shard_access::ShardAccess;
