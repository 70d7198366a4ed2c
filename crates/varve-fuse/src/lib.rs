//! The mount: an adapter between the kernel's FUSE requests and [`varve_client`].
//!
//! The kernel caches no entry and no attribute, so each system call reaches this process, and
//! through it either a server or a lease. The servers and this crate check permissions.

mod adapter;
mod caller;
mod command;
mod convert;
mod directory;
mod dispatch;
mod event_loop;
mod file;
mod inode_table;
mod job_id;
mod lock;
mod lookup;
mod mount;
mod namespace;
mod recent_lookup;
mod rename_race;
mod reply;
mod system_call;
mod watch_access;
mod xattr;

pub use command::{MountArgs, run_mount};
