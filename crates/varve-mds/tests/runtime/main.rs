//! In-process servers on real sockets and disks, driven through the wire protocol.

mod connections;
mod directory;
mod faults;
mod full_disk;
mod harness;
mod metrics;
mod panics;
mod replication;
mod restart;
