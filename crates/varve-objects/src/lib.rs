//! The logic of a data server. It reaches storage only through [`Disk`], and has no clock or thread,
//! so the server and the simulator run the same code.
//!
//! An *object* is one copy of a file's stripe, kept as one sparse file. The *index* holds each
//! object's epoch, and the stamp and block checksums of each unit. It is authoritative: a block
//! without a checksum is a hole, whatever the file contains. Every change is one journal record.

mod checksum;
mod clone;
mod database;
mod disk;
mod extents;
mod failure;
mod grants;
mod incarnations;
mod index;
mod journal;
mod mirroring;
mod object;
mod range_lock;
mod read;
mod record;
mod replay;
pub mod row;
mod scrub;
mod session;
#[cfg(feature = "test-support")]
mod simulated;
mod staging;
mod stall;
mod stamp_waiters;
mod store;
mod sync_group;
mod validation;
mod write;
mod write_ids;

pub use disk::{Disk, DiskSpace, FileUsage, IndexRow, IndexWrite, get_bucket_index};
pub use record::FileOperation;
pub use replay::{LogExtent, visit_records};
pub use scrub::Scrubber;
pub use session::Session;
#[cfg(feature = "test-support")]
pub use simulated::SimulatedDisk;
pub use stall::STALL_TIMEOUT;
pub use store::{Response, Store, StoreSettings};
