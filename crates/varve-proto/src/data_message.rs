//! Messages between a client and a data server.
//!
//! A frame holds a tag, one message, and then that message's payload of file bytes. The reply
//! repeats the tag. Requests on a connection run concurrently. A connection belongs to one
//! incarnation of the server, so a client resends whatever was unsynced when it ended.

use serde::{Deserialize, Serialize};

use crate::{ClientId, DiskId, DiskVersion, InodeId};

/// Bytes in the payload of one read or write.
pub const MAX_DATA_PAYLOAD_BYTES: usize = 4 << 20;
/// The tag of the `Status` that a server sends each second, unasked.
pub const HEARTBEAT_TAG: u64 = 0;
/// A data server keeps and lists its objects in this many groups. Part of the disk format.
pub const OBJECT_SHARD_COUNT: u16 = 64;

/// A truncation: bytes from offset `size` on that were written before `epoch` are discarded.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Truncation {
    pub epoch: u64,
    pub size: u64,
}

/// Returns the size that the `truncations` after `epoch` leave, if there are any.
pub fn get_size_after_truncations(truncations: &[Truncation], epoch: u64) -> Option<u64> {
    truncations.iter().filter(|cut| cut.epoch > epoch).map(|cut| cut.size).min()
}

/// One file's bytes on one data server, as of one data epoch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectReference {
    pub disk: DiskId,
    pub inode: InodeId,
    pub epoch: u64,
    /// The truncations that the server may not have applied yet, in object offsets.
    pub truncations: Vec<Truncation>,
    /// The server has applied the truncations up to this epoch, unless its disk is an old copy.
    pub confirmed_epoch: u64,
    /// That of the latest committed write. With one, a missing object is damage and not a hole.
    pub version: Option<DiskVersion>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectRange {
    pub offset: u64,
    pub length: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum DataRequest {
    /// The first request of a connection. After the reply, `Status`, no write from one of
    /// `holder`'s connections with a lower `generation` takes effect.
    Attach { holder: ClientId, generation: u64 },
    /// Returns `Status`.
    GetStatus,
    /// Returns `Done` with a payload, which is short if the object ends inside `range`.
    Read { object: ObjectReference, range: ObjectRange },
    /// The payload is the bytes of all `ranges`. With `sync`, the reply means that this write
    /// and this connection's answered writes to the object are durable, and is `Synced`.
    Write { object: ObjectReference, ranges: Vec<ObjectRange>, sync: bool },
    /// Removes objects durably. Returns `Done`.
    Delete { disk: DiskId, inodes: Vec<InodeId> },
    /// Returns `Objects`: the next objects of `shard` in inode order, or none at the end.
    List { shard: u16, after: Option<InodeId> },
    /// Returns `Objects`: those of `objects` that exist, and whose version the disk contains.
    Inspect { disk: DiskId, objects: Vec<(InodeId, Option<DiskVersion>)> },
    /// Announces writes to `range`, so that the disk can run them concurrently. Returns `Done`.
    Allocate { object: ObjectReference, range: ObjectRange },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum DataOutput {
    Done,
    Synced(DiskVersion),
    Status(DataServerStatus),
    Objects { disk: DiskId, objects: Vec<ObjectSummary> },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum DataError {
    #[error("the file's data is on disk {expected}, but the server now has disk {actual}")]
    WrongDisk { expected: DiskId, actual: DiskId },
    #[error("the object has data epoch {current}, which is newer than the request's")]
    StaleEpoch { current: u64 },
    #[error("the file's object is missing from the disk")]
    MissingObject,
    #[error("the disk is an old copy that lacks a committed change to the file")]
    OutdatedObject,
    #[error("the disk is full")]
    NoSpace,
    #[error("{0}")]
    Failed(String),
}

pub type DataReply = Result<DataOutput, DataError>;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectSummary {
    pub inode: InodeId,
    pub epoch: u64,
    pub size: u64,
}

/// State of one data server. Counts are since its process started.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataServerStatus {
    pub disk: DiskId,
    /// Random, and new at each start.
    pub incarnation: u64,
    pub uptime_milliseconds: u64,
    /// Excludes the reserve, so writes are refused at 0.
    pub free_bytes: u64,
    pub total_bytes: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
    pub sync_count: u64,
}
