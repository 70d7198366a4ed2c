//! The logic of a data server. It reaches storage only through [`Disk`], and has no clock or thread,
//! so the server and the simulator run the same code.
//!
//! An *object* is one file's share of stripe units, kept as one sparse file. The *index* holds each
//! object's epoch, size and block checksums, and is authoritative: a block without a checksum is a
//! hole, whatever the file contains. Every change is one journal record.

mod checksum;
mod database;
mod disk;
mod failure;
mod incarnations;
mod index;
mod journal;
mod object;
mod range_lock;
mod record;
mod scrub;
mod session;
mod simulated;
mod store;
mod sync_group;
mod write;

pub use checksum::BLOCK_BYTES;
pub use disk::{Disk, DiskSpace, IndexWrite, get_bucket_index};
pub use index::{create_initial_row, create_legacy_row};
pub use journal::visit_records;
pub use scrub::Scrubber;
pub use session::Session;
pub use simulated::SimulatedDisk;
pub use store::{Response, Store, StoreSettings};
