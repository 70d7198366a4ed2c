//! The data server: keeps each file's share of stripe units as one sparse file, an *object*.
//!
//! Large writes go to their object and become durable with its `fsync`. Small writes, truncations and
//! deletions become durable through a journal, where concurrent requests share one `fdatasync`.

mod connection;
mod disk;
mod incarnations;
mod journal;
mod metrics;
mod objects;
mod server;
mod store;

pub use disk::format_data_server;
pub use server::{DataArgs, run_data_server};
pub use store::{Store, UnsyncedFiles};
