//! One-machine clusters, in which each server is a background process of the `varve` binary.
//!
//! All state is in the cluster's directory, so any process can control the cluster. The functions
//! block, and may be called from within an async runtime.

mod admin;
mod creation;
pub mod faults;
mod growth;
mod local_cluster;
mod mounts;
mod ports;
mod probe;
mod process;
mod redundancy;
mod startup;
#[cfg(feature = "test-support")]
pub mod testing;

pub use creation::{ClusterSpecification, DEFAULT_BASE_PORT};
pub use local_cluster::LocalCluster;
pub use mounts::{MountEntry, list_mounts};
pub use ports::PortRange;
pub use redundancy::{Redundancy, ShardRedundancy};
pub use rustix::process::Signal;
pub use varve_net::{MountTableEntry, read_mount_table, read_visible_mounts};
