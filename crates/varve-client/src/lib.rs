//! The asynchronous client library of Varve.
//!
//! ```no_run
//! use varve_client::{Client, proto::LayoutRequest};
//!
//! # async fn run_example() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::from_cluster_file("/etc/varve/cluster.toml")?;
//! client.mkdir("/scratch/run-1", 0o755, LayoutRequest::StripeCount(-1)).await?;
//! client.create("/scratch/run-1/output.tmp", 0o644).await?;
//! client.rename("/scratch/run-1/output.tmp", "/scratch/run-1/output.nc").await?;
//!
//! let mut reader = client.read_directory("/scratch/run-1").await?;
//! while let Some(entry) = reader.read_entry().await? {
//!     println!("{}", entry.name);
//! }
//! client.close().await;
//! # Ok(())
//! # }
//! ```
//!
//! Methods named after a system call take paths. Methods that end in `_at` take a directory handle
//! and a name, and those that end in `_of` take the handle of the inode itself.
//!
//! Paths are bytes. They start at the file system's root, with or without a leading slash, as do
//! absolute symbolic links. They resolve as in Linux, except that `..` returns to the directory that
//! the walk came from, even if a concurrent rename has moved the child. The timeout covers the walk
//! too; in `mkdir_all` and in a listing it applies to each step.
//!
//! The client caches names, absent names, attributes, link targets, extended attributes and listings.
//! Servers revoke these leases before a change, so the cache returns no outdated answer. A program
//! that blocks the client's runtime delays other clients' changes to them by up to one lease term.
//! Queues and sessions are per shard, so calls that wait for one shard delay no others.
//!
//! All protocol logic is in [`engine`], which has no I/O and no clock of its own. [`Connector`]
//! drives it with tokio and TLS; a simulator can drive the same code deterministically.

mod backend;
mod cache;
mod client;
pub mod data_engine;
mod data_transport;
pub mod engine;
mod error;
mod file;
mod file_backend;
mod file_calls;
mod handle;
mod inode_fields;
mod listing;
mod listing_spool;
mod path;
mod path_change;
mod protected_link;
pub mod proxy;
mod purge;
mod quota;
mod relative_path;
mod request;
mod snapshot;
mod status;
mod transport;
mod walk;

pub use cache::{EntryRevocationListener, InodeLease, PermissionPin};
pub use client::{Changed, Client, ClientOptions, Created};
pub use error::{Cause, Error};
pub use file::{
    ChangeListener, ChangeOutcome, ExtentKind, FileChange, FileSubscription, OpenOptions, PageLease,
};
#[doc(hidden)]
pub use file::{crash_record, handover, internal};
pub use file_backend::File;
pub use file_calls::DataSpace;
pub use listing::DirectoryReader;
pub use listing_spool::{ListingSpool, SpoolSize};
pub use path_change::PathChange;
pub use proxy::SOCKET_XATTR_NAME;
pub use proxy::connector::MountConnector;
pub use purge::UseClock;
pub use relative_path::RelativePath;
pub use request::Request;
pub use snapshot::{DiffError, DiffPaths, SnapshotChange, SnapshotChangeKind};
pub use status::FileSystemStatistics;
pub use transport::{BootClock, Connector};
pub use varve_proto as proto;
pub use walk::Symlinks;
