//! Messages between a client and a data server.
//!
//! A frame holds a tag, one message, and then that message's payload of file bytes. The reply
//! repeats the tag. Requests on a connection run concurrently. A reply reveals only durable state,
//! so a client resends just the requests that were unanswered when a connection ended.

use serde::{Deserialize, Serialize};

use crate::{
    ClientId, DataEpoch, DataSettings, DiskId, DiskVersion, InodeId, STRIPE_UNIT_BYTES, Space,
    SpaceGrant, StampChange, Timestamp, UnitImage, UnitStamp, UnitSummary, WriteId, WriteTicket,
};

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

/// The key of an object on its server. Part of the disk format.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId {
    pub inode: InodeId,
    /// See [`crate::DataCopy::object_index`].
    pub index: u8,
}

/// Writes the name of the object's file.
impl std::fmt::Display for ObjectId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.index {
            0 => write!(formatter, "{}", self.inode),
            index => write!(formatter, "{}.{index}", self.inode),
        }
    }
}

/// One copy of one stripe, as of one data epoch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectReference {
    pub id: ObjectId,
    /// The server's incarnation in `epoch`. Only a read of copies that cannot differ accepts any.
    pub incarnation: Option<u32>,
    /// The object may lack any earlier write or truncation.
    pub is_joining: bool,
    pub epoch: DataEpoch,
    /// The truncations that the server may not have applied yet, in object offsets.
    pub truncations: Vec<Truncation>,
    /// The server has applied the truncations up to this epoch, unless its disk is an old copy.
    pub confirmed_epoch: DataEpoch,
    /// That of the latest committed write. With one, a missing object is damage and not a hole.
    pub version: Option<DiskVersion>,
    /// The file has never had these epochs. An object with one is from a discarded history. It is
    /// emptied, or with a `version` counts as lost if it may have changed.
    pub foreign_epochs: Vec<std::ops::Range<DataEpoch>>,
    /// See [`crate::WriteLease::committed_time`].
    pub committed_time: Timestamp,
    /// A client has the exclusive lease. A `Read` of bytes then gives `StaleEpoch` if the object was
    /// overwritten with a later `committed_time`.
    pub is_leased: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectRange {
    pub offset: u64,
    pub length: u32,
}

impl ObjectRange {
    pub fn get_end(self) -> u64 {
        self.offset.saturating_add(self.length.into())
    }
}

/// Describes the payload of a write.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteHeader {
    /// Sorted and disjoint. The payload is the bytes of all.
    pub ranges: Vec<ObjectRange>,
    /// From [`compute_payload_checksum`].
    pub checksum: u32,
    /// The part of the client's [`SpaceGrant`] that the write may use.
    pub reserved: Space,
    /// The write may change bytes below the file's committed size. See [`DataError::DiscardedWrites`].
    pub is_overwrite: bool,
    /// Blocks that have only zeros afterwards may become holes.
    pub is_punch: bool,
}

/// How the clone of an object gets its bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CloneMethod {
    Copy,
    /// Both objects have one file, which takes no space. The clone is valid only if the next change of
    /// the source is a truncation to 0.
    Link,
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
    /// For the primary, which assigns the stamps. Returns `Written` once the payload is durable.
    Write {
        object: ObjectReference,
        header: WriteHeader,
        /// A shared write has an ID and a modification time. It lies within one unit, is atomic,
        /// and is applied at most once. Of any other write, a failure may leave a part.
        shared: Option<(WriteId, Timestamp)>,
        /// The server sends `Stamps` with this tag when it starts to write, so that other copies can
        /// write meanwhile.
        stamps_tag: Option<u64>,
    },
    /// Repeats a `Write` on another copy, in the units that have their `previous` stamp. `stamps`
    /// and `modify_time` are from the primary's reply. Returns `Written`.
    MirrorWrite {
        object: ObjectReference,
        header: WriteHeader,
        id: Option<WriteId>,
        stamps: Vec<StampChange>,
        modify_time: Timestamp,
        /// The tag of the `StagePayload` that carried the payload, if this request does not.
        payload_tag: Option<u64>,
    },
    /// Keeps the payload for a later `MirrorWrite` on this connection, if there is memory for it.
    /// An empty payload discards the one with the same tag. There is no reply.
    StagePayload,
    /// Returns `Done` if a shared write with `header` would have space now.
    CheckSpace { object: ObjectReference, header: WriteHeader },
    /// Returns `Unit` with a payload.
    ReadUnit { object: ObjectReference, unit_index: u64 },
    /// Reads a unit from the disk. Returns `Done` if it has no bad block.
    VerifyUnit { object: ObjectReference, unit_index: u64 },
    /// Atomically replaces a unit by the primary's, which has no bad block, unless its stamp covers
    /// that one. `source` is the primary's status. Returns `Written`.
    ReplaceUnit { object: ObjectReference, unit: UnitImage, source: ObjectStatus, reserved: Space },
    /// Like `ReadUnit`, for a joining or removed copy. It checks and changes no epoch.
    ReadStaleUnit { id: ObjectId, unit_index: u64 },
    /// Rewrites the bad blocks that `unit` contains, if the stamps are equal. Returns `Done` if the
    /// unit is intact afterwards.
    RestoreUnit { object: ObjectReference, unit: UnitImage },
    /// Like `RestoreUnit`, but also takes a block of another stamp that has the expected checksum, or
    /// that lacks only a truncation.
    RestoreFromStaleUnit { object: ObjectReference, unit: UnitImage },
    /// Returns `Units`.
    ListUnits { object: ObjectReference, first_unit_index: u64 },
    /// Removes the objects of reclaimed files durably. Returns `Done`.
    Delete { objects: Vec<ObjectId> },
    /// Removes a copy that the inode does not list in `object.epoch`, and keeps that epoch. Returns
    /// `Done`.
    DeleteCopy { object: ObjectReference },
    /// Returns `Objects`: the next objects of `bucket_index` in ID order, or none at the end.
    List { bucket_index: u16, after: Option<ObjectId> },
    /// Returns `Objects`: the next damaged objects in ID order, or none at the end.
    ListDamaged { after: Option<ObjectId> },
    /// Returns `Objects`: those of `objects` that exist, and whose version the disk contains.
    Inspect { objects: Vec<(ObjectId, Option<DiskVersion>)> },
    /// Lowers the client's grant to `retained`, raises it towards `desired` and the server's
    /// `idle_grant`, and keeps it for one open lease term. Without `desired`, it is not raised. Returns
    /// `Grant`.
    RenewGrant { retained: Space, desired: Option<Space> },
    /// Announces writes to `range`, so that the disk can run them concurrently. Returns `Done`.
    Allocate { object: ObjectReference, range: ObjectRange },
    /// Starts a pass over all checksums, without the rate limit. Returns `Status`.
    StartScrub,
    /// Stores the settings if they are later and the sender has the server credentials. Returns
    /// `Settings`: those that the server then has.
    ExchangeSettings(DataSettings),
    /// Ends an object's [`DataError::DiscardedWrites`], and keeps its bytes. Returns `Done`.
    AcceptDiscardedWrites { object: ObjectReference },
    /// Gives `target` the next units of `source` that start in `offsets`, with their stamps and
    /// checksums. It omits those that `target` has. Returns `Cloned`.
    Clone {
        source: ObjectReference,
        target: Box<ObjectReference>,
        offsets: std::ops::Range<u64>,
        method: CloneMethod,
    },
    /// Returns `Extents`, for up to `unit_count` units that have been written.
    ListExtents { object: ObjectReference, first_unit_index: u64, unit_count: u32 },
    /// Since version 6. Like a shared `Write`, but gives [`DataError::Overtaken`] instead of replacing
    /// a write that may have begun after the sender's call had ended. `ticket` is from that refusal.
    FencedWrite {
        object: ObjectReference,
        header: WriteHeader,
        /// The client that has assigned `id`, if the sender finishes its append.
        original_holder: Option<ClientId>,
        id: WriteId,
        time: Timestamp,
        stamps_tag: Option<u64>,
        ticket: Option<WriteTicket>,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum DataOutput {
    Done,
    Written {
        status: ObjectStatus,
        /// For each unit of the request, in order.
        stamps: Vec<StampChange>,
        grant: SpaceGrant,
    },
    Data {
        status: ObjectStatus,
        /// That of the unit in which the range starts.
        stamp: UnitStamp,
        /// From [`compute_payload_checksum`].
        checksum: u32,
    },
    Unit {
        status: ObjectStatus,
        unit: UnitImage,
    },
    /// The units below `end_unit_index` that are not holes. That index is `u64::MAX` at the end.
    Units {
        status: ObjectStatus,
        units: Vec<UnitSummary>,
        end_unit_index: u64,
    },
    /// What `Written` will state if the write succeeds. Unlike any other reply, it is not durable.
    Stamps {
        stamps: Vec<StampChange>,
        modify_time: Timestamp,
    },
    Grant(SpaceGrant),
    Status(DataServerStatus),
    Settings(DataSettings),
    Objects {
        disk: DiskId,
        objects: Vec<ObjectSummary>,
    },
    /// The target has the units before `end_offset`.
    Cloned {
        status: ObjectStatus,
        end_offset: u64,
    },
    /// The blocks below `end_unit_index` that are not holes, as for `Units`. No range spans two units.
    Extents {
        ranges: Vec<ObjectRange>,
        end_unit_index: u64,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum DataError {
    #[error("the object has data epoch {current}, which is newer than the request's")]
    StaleEpoch { current: DataEpoch },
    #[error("the server has restarted, and has incarnation {current:08x}")]
    WrongIncarnation { current: u32 },
    #[error("the file's object is missing from the disk")]
    MissingObject,
    #[error("the disk is new or an old copy, and lacks a committed change to the file")]
    OutdatedObject,
    #[error("the file's object is missing, truncated or has a wrong checksum at offset {offset}")]
    DamagedObject { offset: u64 },
    /// It was overwritten in one of the [`ObjectReference::foreign_epochs`], or after a discarded commit.
    #[error(
        "the file's object has writes that a recovery of its inode has discarded; run `varve fsck`"
    )]
    DiscardedWrites,
    #[error("the disk is full")]
    NoSpace,
    /// Clients hold much more than idle grants, and return that soon unless they use it.
    #[error("the disk's free space is granted to other clients")]
    SpaceGranted,
    #[error("the connection has no payload with the request's payload_tag")]
    PayloadNotStaged,
    #[error("{0}")]
    Failed(String),
    /// A client whose call is still running sends its `FencedWrite` again, with `ticket`.
    #[error("an overlapping write has arrived first")]
    Overtaken { ticket: WriteTicket },
}

impl DataError {
    /// Returns whether the server has lost committed bytes of the object.
    pub fn is_data_loss(&self) -> bool {
        matches!(
            self,
            Self::MissingObject
                | Self::OutdatedObject
                | Self::DamagedObject { .. }
                | Self::DiscardedWrites
        )
    }
}

pub type DataReply = Result<DataOutput, DataError>;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectStatus {
    /// The end of the highest write, lowered by truncations.
    pub size: u64,
    /// Each write with an ID raises it to its `time`, and by at least 1 ns.
    pub modify_time: Timestamp,
    /// That of the latest write.
    pub version: Option<DiskVersion>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectSummary {
    pub id: ObjectId,
    pub epoch: DataEpoch,
    pub size: u64,
    pub is_damaged: bool,
    /// The highest [`ObjectReference::committed_time`] of an overwrite.
    pub committed_time: Timestamp,
}

/// State of one data server. Totals of events are since its process started.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataServerStatus {
    pub disk: DiskId,
    /// Random, and new at each start.
    pub incarnation: u32,
    pub uptime_milliseconds: u64,
    /// Excludes the reserve, so writes are refused at 0.
    pub free_bytes: u64,
    pub total_bytes: u64,
    /// Excludes the reserve, so new objects are refused at 0.
    pub free_inode_count: u64,
    /// 0 if the file system has no limit.
    pub total_inode_count: u64,
    /// The part of the free space that only clients' buffered writes may use.
    pub granted_space: Space,
    /// The grant of a client that buffers little. Clients return what exceeds it and their need.
    pub idle_grant: Space,
    pub read_bytes: u64,
    pub written_bytes: u64,
    pub sync_count: u64,
    /// Objects that are known to lack committed bytes. It survives restarts.
    pub damaged_object_count: u64,
    /// Damage has destroyed journal records or index rows at some time. An object may therefore lack
    /// a version although another has a later one.
    pub has_lost_records: bool,
    /// The disk has stopped completing writes. Clients treat the server as unresponsive.
    pub is_stalled: bool,
    pub disk_error_count: u64,
    pub scrubbed_bytes: u64,
    pub scrub_pass_count: u64,
    /// The pass of the latest `StartScrub` has not ended.
    pub is_scrub_requested: bool,
    /// The `version` and the `copy_count` of its [`DataSettings`].
    pub settings_version: u64,
    pub default_copy_count: Option<u8>,
    /// The server takes no new copies, and its copies move to other servers.
    pub is_draining: bool,
    /// The server may be stopped at any time. It is also draining.
    pub is_removed: bool,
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
