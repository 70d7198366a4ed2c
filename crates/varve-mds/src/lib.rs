//! The runtime of a metadata server: it gives `varve-core`'s state machine a disk and a network.
//!
//! | Thread | Job |
//! |---|---|
//! | `event-loop` | The state machine and all established peer and client sockets |
//! | `write` | Encryption and sending of replies, while many clients have one |
//! | `log` | Group commit of the update log; `log-prepare` pre-writes its segments |
//! | `checkpoint`, `read`, `page` | Store writes, point reads and directory scans |
//! | `release` | Frees evicted cache generations |
//! | `control` | Peers' handshakes, reconnection, metrics and free space |
//! | `handshake` | Clients' handshakes, and administration |
//!
//! Threads exchange batches, never single operations: one wake-up costs more than one operation.

mod command;
mod control;
mod directory;
mod event_loop;
mod inbox;
mod log_thread;
mod metrics;
mod reclaim;
mod recovery;
mod report;
mod server;
mod store;
mod system;

pub use command::{MdsArgs, run_server};
pub use directory::{format_replacement, format_server, get_log_directory, read_server_id};
pub use server::{ServerHandle, ServerOptions};
