//! The keys and rows of the index. Part of the disk format.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use varve_log::LogHeader;
use varve_proto::codec::{decode_value, encode_value};
use varve_proto::{
    DataEpoch, InodeId, ObjectId, ObjectReference, ObjectStatus, ObjectSummary, STRIPE_UNIT_BYTES,
    Space, Timestamp, UnitStamp,
};

pub use crate::checksum::{Checksum, ChecksumPage, UNIT_BLOCK_COUNT};
use crate::disk::{Disk, IndexWrite, get_bucket_index};
use crate::write_ids::WriteIds;

/// Exists, with an empty value, once damage has destroyed records or rows of unknown objects.
pub const LOSS_KEY: &[u8] = b"A";
const CHECKPOINT_KEY: &[u8] = b"C";
/// An empty row for each damaged object.
pub(crate) const DAMAGE_TABLE: u8 = b'D';
/// Each object's [`ObjectRow`], followed by its [`UnitRow`]s.
pub(crate) const OBJECT_TABLE: u8 = b'R';
/// The rows from this key on belong to objects.
pub const FIRST_OBJECT_KEY: &[u8] = &[DAMAGE_TABLE];
/// Rows whose keys share a prefix of this length are valid only together.
pub const OBJECT_KEY_BYTES: usize = 12;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Damage {
    /// The file is missing, or some blocks fail their checksums. The others can be read.
    BadBlocks,
    /// The rows are from before a committed change. Only a joining copy can use them.
    Outdated,
    /// The rows lack a record that damage to the journal has destroyed, but include later ones.
    LostRecord,
}

/// What has happened to an object besides appends and truncations. Formats 3 and 4 have the first two.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ObjectHistory {
    #[default]
    NoOverwrite,
    /// The copy was deleted in this incarnation. The row only refuses earlier epochs.
    Deleted { incarnation: u32 },
    /// The latest write below the file's committed size had `epoch`. `committed_time` is the highest
    /// that such a write has presented.
    Overwritten { epoch: DataEpoch, committed_time: Timestamp },
    /// The inode has never had the epoch or the time of such a write. The object applies epochs, and refuses
    /// all else until an operator accepts its bytes.
    DiscardedWrites,
    /// A clone shares its source's file, and no snapshot has adopted it, which would start an epoch.
    /// A write to the source abandons it, and changes bytes that its checksums cover.
    LinkedClone,
}

impl ObjectHistory {
    /// Returns the history of an object whose bytes are those of the inode state in `reference`.
    pub(crate) fn from_reference(reference: &ObjectReference) -> Self {
        Self::Overwritten { epoch: reference.epoch, committed_time: reference.committed_time }
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectRow {
    pub epoch: DataEpoch,
    /// Its size is at most `length`.
    pub status: ObjectStatus,
    /// The end of the last unit, and so of reads.
    pub length: u64,
    /// Saves an `fsync` of the directory. It may be false although the entry is durable.
    pub is_name_durable: bool,
    pub damage: Option<Damage>,
    pub history: ObjectHistory,
    /// A journal position inside the object's latest record.
    pub record_position: u64,
}

impl ObjectRow {
    pub(crate) fn is_deleted(&self) -> bool {
        matches!(self.history, ObjectHistory::Deleted { .. })
    }

    /// Returns a lower bound on [`varve_proto::WriteLease::committed_time`] in every later epoch.
    pub(crate) fn get_committed_time(&self) -> Timestamp {
        match self.history {
            ObjectHistory::Overwritten { committed_time, .. } => committed_time,
            _ => Timestamp::default(),
        }
    }

    pub(crate) fn to_summary(self, id: ObjectId) -> ObjectSummary {
        ObjectSummary {
            id,
            epoch: self.epoch,
            size: self.length,
            is_damaged: self.damage.is_some(),
            committed_time: self.get_committed_time(),
        }
    }

    /// Returns the writes that add this row to an index that lacks the object.
    pub fn encode_rows(&self, id: ObjectId) -> impl Iterator<Item = IndexWrite> + use<> {
        let row = IndexWrite::Put { key: encode_object_key(id), value: encode_value(self) };
        [row].into_iter().chain(self.damage.map(|_| encode_damage_row(id, true)))
    }
}

/// One unit of an object. The default is a hole, which is not stored.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnitRow {
    /// The rest of the block in which its length ends is zeros.
    pub stamp: UnitStamp,
    pub has_bad_blocks: bool,
    pub checksums: ChecksumPage,
}

/// By unit index.
pub(crate) type UnitRows = BTreeMap<u64, UnitRow>;

impl UnitRow {
    pub(crate) fn is_hole(&self) -> bool {
        self.stamp.length == 0
    }

    /// Returns the object offset at which this row ends, as the unit `unit_index`.
    pub fn get_end(&self, unit_index: u64) -> u64 {
        unit_index * STRIPE_UNIT_BYTES + u64::from(self.stamp.length)
    }

    pub fn encode_row(&self, id: ObjectId, unit_index: u64) -> IndexWrite {
        let key = encode_unit_key(id, unit_index);
        match self.is_hole() {
            true => IndexWrite::Delete(key),
            false => IndexWrite::Put { key, value: encode_value(self) },
        }
    }
}

/// What belongs to no single object, as of the journal position `position`.
#[derive(Clone, Serialize, Deserialize)]
pub struct CheckpointRow {
    pub position: u64,
    /// The journal position of the log's first byte. Damage ends a log, and a new one continues.
    pub(crate) log_offset: u64,
    #[serde(with = "LogHeaderFields")]
    pub(crate) log_header: LogHeader,
    /// At least the sum of all grants.
    pub(crate) grant_bound: Space,
    pub(crate) write_ids: WriteIds,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "LogHeader")]
struct LogHeaderFields {
    log_id: u64,
    segment_bytes: u32,
    block_bytes: u32,
}

impl CheckpointRow {
    /// Returns the row of an index whose journal continues at `position`, with an empty log.
    pub fn new(position: u64, log_header: LogHeader) -> Self {
        let write_ids = WriteIds::default();
        Self { position, log_offset: position, log_header, grant_bound: Space::ZERO, write_ids }
    }

    pub fn read_from_disk(disk: &impl Disk) -> io::Result<Self> {
        read_row(disk, CHECKPOINT_KEY)?
            .ok_or_else(|| io::Error::other("the index has no checkpoint"))
    }

    pub fn encode_row(&self) -> IndexWrite {
        IndexWrite::Put { key: CHECKPOINT_KEY.into(), value: encode_value(self) }
    }
}

pub(crate) fn encode_bucket_key(table: u8, bucket_index: u16) -> Vec<u8> {
    let mut key = Vec::with_capacity(OBJECT_KEY_BYTES + size_of::<u64>());
    key.push(table);
    key.extend(bucket_index.to_be_bytes());
    key
}

fn encode_key(table: u8, id: ObjectId) -> Vec<u8> {
    let mut key = encode_bucket_key(table, get_bucket_index(id.inode));
    key.extend(id.inode.0.to_be_bytes());
    key.push(id.index);
    key
}

pub(crate) fn encode_object_key(id: ObjectId) -> Vec<u8> {
    encode_key(OBJECT_TABLE, id)
}

pub(crate) fn encode_unit_key(id: ObjectId, unit_index: u64) -> Vec<u8> {
    let mut key = encode_object_key(id);
    key.extend(unit_index.to_be_bytes());
    key
}

pub(crate) fn encode_unit_keys(id: ObjectId, unit_indexes: Range<u64>) -> Range<Vec<u8>> {
    encode_unit_key(id, unit_indexes.start)..encode_unit_key(id, unit_indexes.end)
}

pub(crate) fn encode_damage_row(id: ObjectId, is_damaged: bool) -> IndexWrite {
    let key = encode_key(DAMAGE_TABLE, id);
    if is_damaged { IndexWrite::Put { key, value: Vec::new() } } else { IndexWrite::Delete(key) }
}

/// Returns the object of `key`, and the unit index if it is the key of a [`UnitRow`].
pub(crate) fn decode_key(key: &[u8]) -> (ObjectId, Option<u64>) {
    let ([_, _, _, inode @ .., index], unit_index) =
        key.split_first_chunk::<OBJECT_KEY_BYTES>().expect("the key names an object");
    let id = ObjectId { inode: InodeId(u64::from_be_bytes(*inode)), index: *index };
    (id, unit_index.try_into().ok().map(u64::from_be_bytes))
}

pub(crate) fn decode_row<T: DeserializeOwned>(value: &[u8]) -> io::Result<T> {
    decode_value(value).map_err(io::Error::other)
}

pub(crate) fn read_row<T: DeserializeOwned>(disk: &impl Disk, key: &[u8]) -> io::Result<Option<T>> {
    disk.read_index_row(key)?.map(|value| decode_row(&value)).transpose()
}
