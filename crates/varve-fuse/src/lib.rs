//! The mount: an adapter between the kernel's FUSE requests and [`varve_client`].
//!
//! The kernel caches no entry and no attribute, so each system call reaches this process, and
//! through it either a lease or a server. The kernel checks permissions, and so do the servers.
//!
//! `adapter`, `dispatch`, `reply` and `session` exchange messages with the kernel. [`Namespace`],
//! `OpenDirectories` and `OpenFiles` hold the state and the logic. [`Namespace`] is public so that
//! tests can replay the kernel's requests in a chosen order.

mod adapter;
mod attributes;
mod background;
mod block_mount;
mod call_stack;
mod caller;
mod caller_memory;
mod command;
mod convert;
mod crashed_mount;
mod dentry_table;
mod directory;
mod dispatch;
mod durability;
mod errno;
mod exit_watchdog;
mod file;
mod file_flags;
mod file_system;
mod handle_table;
mod inode_table;
mod job_id;
mod lock;
mod lookup;
mod metrics;
mod mount_point;
mod namespace;
mod outage;
mod own_thread;
mod page_cache;
mod path_hint;
mod prefetch;
mod reader_pool;
mod recent_lookup;
mod relocation;
mod reply;
mod restart;
mod session;
mod snapshots;
mod socket;
mod supervisor;
mod system_call;
mod thread_files;
mod thread_state;
mod usage;
mod xattr;

pub use attributes::ReplyAttributes;
pub use call_stack::{CallClassifier, KernelCall};
pub use caller::Caller;
pub use command::{MountArgs, run_mount, run_state_check, run_supervisor};
pub use fuser::INodeNo;
pub use inode_table::DentryKey;
pub use namespace::Namespace;
pub use system_call::RenameKind;
