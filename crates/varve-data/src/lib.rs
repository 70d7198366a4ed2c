//! The data server's process: sockets, threads and the real disk under `varve-objects`.

mod access;
mod connection;
mod directory;
mod disk;
mod disk_counters;
mod incarnations;
mod index_copy;
mod index_store;
mod maintenance;
mod metrics;
mod migration;
mod object_files;
mod server;
mod settings;
mod watchdog;

pub use directory::format_data_server;
pub use disk::LocalDisk;
pub use server::{DataArgs, run_data_server};
