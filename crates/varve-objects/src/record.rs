//! Journal records. Part of the disk format.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use varve_proto::{ObjectId, Space};

use crate::disk::Disk;
use crate::row::{ObjectRow, UnitRows};
use crate::write_ids::WriteIdUpdate;

/// A change to the index rows of one object.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct ObjectUpdate {
    /// `None` removes the object.
    pub row: Option<ObjectRow>,
    /// The units from this index on are removed before `units` are stored.
    pub first_removed_unit: Option<u64>,
    pub units: UnitRows,
}

impl ObjectUpdate {
    pub(crate) fn merge_update(&mut self, later: &Self) {
        self.row = later.row;
        if let Some(first) = later.first_removed_unit {
            self.units.split_off(&first);
            self.first_removed_unit = Some(first.min(self.first_removed_unit.unwrap_or(first)));
        }
        self.units.extend(later.units.iter().map(|(index, unit)| (*index, unit.clone())));
    }
}

/// What one record changes in the index.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum IndexUpdate {
    Object { id: ObjectId, update: ObjectUpdate, write_ids: Option<WriteIdUpdate> },
    GrantBound(Space),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum FileOperation {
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
    pub fn apply_to_disk(&self, disk: &impl Disk, id: ObjectId) -> io::Result<()> {
        match self {
            Self::Write { offset, data } => {
                disk.write_range(&disk.open_or_create_object(id)?, *offset, data)
            }
            Self::Shrink { length } => match disk.open_object(id)? {
                // A clone owns the file now.
                Some(file) if *length == 0 && disk.get_usage(&file)?.is_linked => {
                    disk.remove_object(id)
                }
                Some(file) if disk.get_length(&file)? > *length => disk.set_length(&file, *length),
                _ => Ok(()),
            },
            Self::Remove => disk.remove_object(id),
        }
    }

    /// Returns the position up to which a replay omits an object's operations, because of its
    /// record with `operations` and `synced_position` that ends at `position`.
    pub fn get_obsolete_position(operations: &[Self], synced_position: u64, position: u64) -> u64 {
        match operations {
            // The earlier writes would need space that other objects may have taken since.
            [Self::Remove | Self::Shrink { length: 0 }] => position - 1,
            _ => synced_position,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    pub update: IndexUpdate,
    pub operations: Vec<FileOperation>,
    /// The object's file is durable with all operations up to this position. Replaying those would
    /// undo later writes in place.
    pub synced_position: u64,
    /// The `record_position` of the row that `update` replaces.
    pub previous_position: u64,
}
