//! Journal records and index rows. Part of the disk format.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use varve_proto::{ClientId, DataEpoch, InodeId, ObjectStatus, WriteId};

use crate::checksum::ChecksumPage;
use crate::disk::Disk;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Damage {
    /// The file is missing, or some blocks fail their checksums. The others can be read.
    BadBlocks,
    /// The index lacks a committed change, so no block can be trusted.
    LostChange,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ObjectState {
    pub epoch: DataEpoch,
    pub status: ObjectStatus,
    /// The file's length in disk format 1, lowered by truncations. It may include uncommitted writes.
    pub legacy_size: u64,
    /// Saves an `fsync` of the directory. It may be false although the entry is durable.
    pub is_name_durable: bool,
    pub damage: Option<Damage>,
}

impl ObjectState {
    /// Returns the offset at which reads end. The rest of the last block is zeros.
    pub(crate) fn get_end_offset(&self) -> u64 {
        self.status.size.max(self.legacy_size)
    }
}

/// A change to the index rows of one object.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct ObjectUpdate {
    /// `None` removes the object.
    pub state: Option<ObjectState>,
    /// The pages from this index on are removed before `pages` are added.
    pub first_removed_page: Option<u64>,
    pub pages: BTreeMap<u64, ChecksumPage>,
}

impl ObjectUpdate {
    pub(crate) fn merge_update(&mut self, later: &Self) {
        self.state = later.state;
        if let Some(first) = later.first_removed_page {
            self.pages.split_off(&first);
            self.first_removed_page = Some(first.min(self.first_removed_page.unwrap_or(first)));
        }
        self.pages.extend(later.pages.iter().map(|(index, page)| (*index, page.clone())));
    }
}

/// What one record changes in the index.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct IndexUpdate {
    pub inode: InodeId,
    pub object: ObjectUpdate,
    pub was_damaged: bool,
    pub write_id: Option<(ClientId, WriteId)>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum FileOperation {
    /// `offset` is a multiple of the block size.
    Write {
        offset: u64,
        data: Bytes,
    },
    Shrink {
        length: u64,
    },
    Remove,
}

impl FileOperation {
    pub(crate) fn apply_to_disk(&self, disk: &impl Disk, inode: InodeId) -> io::Result<()> {
        match self {
            Self::Write { offset, data } => {
                disk.write_range(&disk.open_or_create_object(inode)?, *offset, data)
            }
            Self::Shrink { length } => match disk.open_object(inode)? {
                Some(file) if disk.get_length(&file)? > *length => disk.set_length(&file, *length),
                _ => Ok(()),
            },
            Self::Remove => disk.remove_object(inode),
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    ChangeObject {
        update: IndexUpdate,
        operations: Vec<FileOperation>,
        /// The object's file is durable with all operations up to this position. Replaying those
        /// would undo later writes in place.
        synced_position: u64,
    },
}
