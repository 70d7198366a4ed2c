//! The runtime of a metadata server: it gives `varve-host`'s state machine a disk and a network.
//!
//! | Thread | Job |
//! |---|---|
//! | `event-loop` | The host, all established peer and client sockets, and shards with little input |
//! | `shard-N` | The state machine of one shard, while the server leads several |
//! | `socket` | Reads and writes of clients' sockets, while many are ready |
//! | `log` | Group commit of the update log; `log-prepare` pre-writes its segments |
//! | `checkpoint`, `follow` | Checkpoints of the shards that the server leads, and follows |
//! | `read`, `page`, `history` | Point reads, directory scans, and reads of snapshots |
//! | `start` | Log replay, at a start or a takeover |
//! | `copy-read`, `copy-write`, `delete` | Full copies of stores, and their removal |
//! | `scrub`, `compact` | The search for damage, and compactions that free space on a full disk |
//! | `compaction` | RocksDB's background work |
//! | `release` | Frees caches |
//! | `control` | Peers' handshakes, reconnection, metrics and free space |
//! | `handshake` | Clients' handshakes, and administration |
//!
//! Threads exchange batches, never single operations: one wake-up costs more than one operation.

mod command;
mod control;
mod directory;
mod disk_space;
mod event_loop;
mod inbox;
mod lease_term;
mod log_fingerprint;
mod log_thread;
mod metrics;
mod open_lease_term;
mod panic_record;
mod panics;
mod recovery;
mod rejected_copy;
mod report;
mod server;
mod store;
mod system;

pub use command::{MdsArgs, run_server};
pub use control::ShardHandle;
pub use directory::{format_replacement, format_server, get_log_directory, read_server_id};
pub use panics::{abort_on_uncontained_panic, restart_after_panics};
pub use server::{ServerHandle, ServerOptions, ShardTask, StoreHook};
