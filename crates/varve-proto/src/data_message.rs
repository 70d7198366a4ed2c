//! Messages between a client and a data server.
//!
//! A frame holds a tag, one message, and then that message's payload of file bytes. The reply
//! repeats the tag. Requests on a connection run concurrently. A reply reveals only durable state,
//! so a client resends just the requests that were unanswered when a connection ended.

use serde::{Deserialize, Serialize};

use crate::{ClientId, DataEpoch, DiskId, DiskVersion, InodeId, STRIPE_UNIT_BYTES, Timestamp};

/// Bytes in the payload of one read or write.
pub const MAX_DATA_PAYLOAD_BYTES: usize = 4 << 20;
/// Ranges in one write.
pub const MAX_WRITE_RANGE_COUNT: usize = 1024;
/// Objects in one request or reply.
pub const MAX_LISTED_OBJECT_COUNT: usize = 100_000;
/// The tag of the `Status` that a server sends each second, unasked.
pub const HEARTBEAT_TAG: u64 = 0;
/// A data server keeps and lists its objects in this many buckets. Part of the disk format.
pub const OBJECT_BUCKET_COUNT: u16 = 64;

/// A truncation: bytes from offset `size` on that were written before `epoch` are discarded.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Truncation {
    pub epoch: DataEpoch,
    pub size: u64,
}

/// Returns the size that the `truncations` after `epoch` leave, if there are any.
pub fn get_size_after_truncations(truncations: &[Truncation], epoch: DataEpoch) -> Option<u64> {
    truncations
        .iter()
        .filter(|truncation| truncation.epoch > epoch)
        .map(|truncation| truncation.size)
        .min()
}

/// Returns the CRC-32C of the concatenation of `parts`.
pub fn compute_payload_checksum(parts: &[impl AsRef<[u8]>]) -> u32 {
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
    parts.iter().for_each(|part| digest.update(part.as_ref()));
    digest.finalize() as u32
}

/// One file's bytes on one data server, as of one data epoch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectReference {
    pub inode: InodeId,
    pub epoch: DataEpoch,
    /// The truncations that the server may not have applied yet, in object offsets.
    pub truncations: Vec<Truncation>,
    /// The server has applied the truncations up to this epoch, unless its disk is an old copy.
    pub confirmed_epoch: DataEpoch,
    /// That of the latest committed write. With one, a missing object is damage and not a hole.
    pub version: Option<DiskVersion>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectRange {
    pub offset: u64,
    pub length: u32,
}

/// Identifies one write request among those of one client to one server.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteId {
    pub sequence: u64,
    /// The lowest sequence that the client may still send to this server.
    pub oldest_pending: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum DataRequest {
    /// The first request of a connection. After the reply, `Status`, no write from one of
    /// `holder`'s connections with a lower `generation` takes effect.
    Attach { holder: ClientId, generation: u64 },
    /// Returns `Status`.
    GetStatus,
    /// Returns `Data` with a payload, which is short if the object ends inside `range`. An empty
    /// range only applies the epoch and returns the status.
    Read { object: ObjectReference, range: ObjectRange },
    /// Returns `Written` once the payload is durable.
    Write {
        object: ObjectReference,
        /// Sorted and disjoint. The payload is the bytes of all.
        ranges: Vec<ObjectRange>,
        /// From [`compute_payload_checksum`].
        checksum: u32,
        time: Timestamp,
        /// With an ID, the write is atomic and applied at most once, and a duplicate gives
        /// `Written` in any epoch. Without one, a failure may leave part of it.
        id: Option<WriteId>,
    },
    /// Removes objects durably. Returns `Done`.
    Delete { inodes: Vec<InodeId> },
    /// Returns `Objects`: the next objects of `bucket_index` in inode order, or none at the end.
    List { bucket_index: u16, after: Option<InodeId> },
    /// Returns `Objects`: those of `objects` that exist, and whose version the disk contains.
    Inspect { objects: Vec<(InodeId, Option<DiskVersion>)> },
    /// Announces writes to `range`, so that the disk can run them concurrently. Returns `Done`.
    Allocate { object: ObjectReference, range: ObjectRange },
    /// Starts a pass over all checksums, without the rate limit. Returns `Status`.
    StartScrub,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum DataOutput {
    Done,
    Written(ObjectStatus),
    /// `checksum` is from [`compute_payload_checksum`].
    Data {
        status: ObjectStatus,
        checksum: u32,
    },
    Status(DataServerStatus),
    Objects {
        disk: DiskId,
        objects: Vec<ObjectSummary>,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum DataError {
    #[error("the object has data epoch {current}, which is newer than the request's")]
    StaleEpoch { current: DataEpoch },
    #[error("the file's object is missing from the disk")]
    MissingObject,
    #[error("the disk is new or an old copy, and lacks a committed change to the file")]
    OutdatedObject,
    #[error("the file's object is truncated or has a wrong checksum at offset {offset}")]
    DamagedObject { offset: u64 },
    #[error("the disk is full")]
    NoSpace,
    #[error("{0}")]
    Failed(String),
}

impl DataError {
    /// Returns whether the server has lost committed bytes of the object.
    pub fn is_data_loss(&self) -> bool {
        matches!(self, Self::MissingObject | Self::OutdatedObject | Self::DamagedObject { .. })
    }
}

pub type DataReply = Result<DataOutput, DataError>;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectStatus {
    /// The end of the highest write, lowered by truncations. Writes from disk format 1 do not count.
    pub size: u64,
    /// Each write with an ID raises it to its `time`, and by at least 1 ns.
    pub modify_time: Timestamp,
    /// That of the latest write.
    pub version: Option<DiskVersion>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectSummary {
    pub inode: InodeId,
    pub epoch: DataEpoch,
    pub size: u64,
    pub is_damaged: bool,
}

/// State of one data server. Totals of events are since its process started.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataServerStatus {
    pub disk: DiskId,
    /// Random, and new at each start.
    pub incarnation: u64,
    pub uptime_milliseconds: u64,
    /// Excludes the reserve, so writes are refused at 0.
    pub free_bytes: u64,
    pub total_bytes: u64,
    /// Excludes the reserve, so new objects are refused at 0.
    pub free_inode_count: u64,
    /// 0 if the file system has no limit.
    pub total_inode_count: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
    pub sync_count: u64,
    /// Objects that are known to lack committed bytes. It survives restarts.
    pub damaged_object_count: u64,
    pub disk_error_count: u64,
    pub scrubbed_bytes: u64,
    pub scrub_pass_count: u64,
    /// The pass of the latest `StartScrub` has not ended.
    pub is_scrub_requested: bool,
    /// The server takes no new copies, and its copies move to other servers.
    pub is_draining: bool,
    /// A hash of the name in the server's cluster file.
    pub failure_domain: Option<u32>,
}

impl DataServerStatus {
    /// A server without a named failure domain shares it with no other.
    pub fn shares_failure_domain(&self, other: &Self) -> bool {
        self.failure_domain.is_some() && self.failure_domain == other.failure_domain
    }

    /// Returns whether the server refuses a new object of one stripe unit.
    pub fn is_full(&self) -> bool {
        self.free_bytes < STRIPE_UNIT_BYTES
            || (self.total_inode_count > 0 && self.free_inode_count == 0)
    }

    /// Returns whether under 2% of the bytes or inodes are free, or under both 1 GiB and 1/8.
    pub fn is_nearly_full(&self) -> bool {
        let min_free_bytes = (self.total_bytes / 8).min(1 << 30).max(self.total_bytes / 50);
        self.is_full()
            || self.free_bytes < min_free_bytes
            || self.free_inode_count < self.total_inode_count / 50
    }
}
