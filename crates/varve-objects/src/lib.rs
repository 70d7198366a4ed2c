//! The logic of a data server. It reaches storage only through [`Disk`], and has no clock or thread,
//! so the server and the simulator run the same code.
//!
//! An *object* is one copy of a file's stripe, kept as one sparse file. The *index* holds each
//! object's epoch, and the stamp and block checksums of each unit. It is authoritative: a block
//! without a checksum is a hole, whatever the file contains. Every change is one journal record.
//!
//! # Damage
//!
//! Every 4 KiB block has a 32-bit XXH3 checksum, which is checked at each read and partial overwrite.
//! Requests and replies carry a checksum too, so bytes are covered from the writing client to the
//! reading one. What one copy has lost is read from another and repaired. Bytes that no copy has give
//! `EIO`, never zeros or wrong bytes.
//!
//! | Damage | What the server loses | What finds it, besides a read |
//! |---|---|---|
//! | Changed or unreadable bytes in an object | Those blocks | The scrub |
//! | A truncated or missing object, or one whose inode is corrupt | The lost blocks | The scrub, and `varve fsck` |
//! | Any damage to one of the two copies of the index, or different blocks of both | Nothing. It rebuilds them while it serves | A pass at each start and every seven days |
//! | The same rows in both copies | The objects of those rows. Restart the server, which then rebuilds the rest | The same |
//! | Changed or unreadable bytes in the journal | Nothing. Each of its files holds its records twice, at least 2 MiB apart | The start |
//! | Both copies of a record, or a whole file of the journal, after a crash | The objects that the damaged commit changed. Only commits of the last 30 s are exposed, and none after a normal stop | The start |
//! | The journal's header, or `incarnations` | Nothing that was closed or synced last | The start |
//! | `settings.toml`, `access-list` | Nothing. It copies them from other servers | The start |
//! | An empty disk, or an old copy of the disk | Each object that lacks a committed write | `varve fsck`. Metadata servers also compare their files with each data server that starts |
//!
//! A server refuses to start only if `identity.toml` is damaged, a directory in `objects/` is missing,
//! neither copy of a journal block can be read, or neither copy of the index opens.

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
mod write_order;

pub use disk::{Disk, DiskSpace, FileUsage, IndexRow, IndexWrite, get_bucket_index};
pub use record::FileOperation;
pub use replay::{LogExtent, visit_records};
pub use scrub::Scrubber;
pub use session::Session;
#[cfg(feature = "test-support")]
pub use simulated::SimulatedDisk;
pub use stall::STALL_TIMEOUT;
pub use store::{Response, Store, StoreSettings};
