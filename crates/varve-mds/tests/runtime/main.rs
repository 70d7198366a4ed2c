//! In-process servers on real sockets and disks, driven through the wire protocol.

mod connections;
mod directory;
mod faults;
mod harness;
mod metrics;
mod restart;
