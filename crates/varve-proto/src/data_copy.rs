//! The copies of a file's stripes, as its inode records them.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{DataServerId, DiskVersion, InodeId, ObjectId};

/// Copies of each stripe that a file can require.
pub const MAX_DATA_COPY_COUNT: u8 = 3;

/// Identifies a copy within its file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CopyId {
    pub server: DataServerId,
    pub object_index: u8,
}

impl CopyId {
    pub fn to_object_id(self, inode: InodeId) -> ObjectId {
        ObjectId { inode, index: self.object_index }
    }
}

/// One object that holds a stripe.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DataCopy {
    pub server: DataServerId,
    /// With the inode, the object's key on `server`: the stripe's index plus 1, or 0 for an object
    /// of disk format 1 or 2, whose server does not know that index.
    pub object_index: u8,
    /// The incarnation of `server` that accepts writes in the file's current epoch.
    pub incarnation: u32,
    /// A joining copy receives every write, but may lack earlier ones, and is never read.
    pub is_joining: bool,
}

impl DataCopy {
    /// Returns an in-sync copy of a stripe that has never been written.
    pub fn new(stripe_index: usize, server: DataServerId, incarnation: u32) -> Self {
        Self { server, object_index: (stripe_index + 1) as u8, incarnation, is_joining: false }
    }

    pub fn get_id(&self) -> CopyId {
        CopyId { server: self.server, object_index: self.object_index }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DataStripe {
    /// On distinct servers. The first is the primary, which is in sync.
    pub copies: SmallVec<[DataCopy; 2]>,
}

impl DataStripe {
    pub fn get_primary(&self) -> &DataCopy {
        &self.copies[0]
    }

    /// The primary comes first.
    pub fn list_in_sync_copies(&self) -> impl Iterator<Item = &DataCopy> + Clone {
        self.copies.iter().filter(|copy| !copy.is_joining)
    }

    pub fn has_server(&self, server: DataServerId) -> bool {
        self.copies.iter().any(|copy| copy.server == server)
    }
}

/// A former copy whose object may still exist.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RemovedCopy {
    pub stripe_index: u8,
    pub id: CopyId,
}

/// For each written copy of a file, the disk version of its latest write.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CopyVersions(Vec<(CopyId, DiskVersion)>);

impl CopyVersions {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn list_versions(&self) -> &[(CopyId, DiskVersion)] {
        &self.0
    }

    pub fn get_version(&self, copy: CopyId) -> Option<DiskVersion> {
        self.0.iter().find(|(id, _)| *id == copy).map(|entry| entry.1)
    }

    /// Keeps the later of `version` and the copy's present version.
    pub fn raise_version(&mut self, copy: CopyId, version: DiskVersion) {
        match self.0.iter_mut().find(|(id, _)| *id == copy) {
            Some((_, known)) => *known = version.max(*known),
            None => self.0.push((copy, version)),
        }
    }

    pub fn remove_version(&mut self, copy: CopyId) {
        self.0.retain(|(id, _)| *id != copy);
    }

    pub fn merge_versions(&mut self, other: &Self) {
        other.0.iter().for_each(|&(copy, version)| self.raise_version(copy, version));
    }
}

/// A part of [`crate::DataChange::ChangeCopies`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CopyChange {
    /// Applies to all copies on `server`, which keep their disk versions.
    RecordIncarnation { server: DataServerId, incarnation: u32 },
    /// For an in-sync copy, the sender has seen another one confirm its disk version. The first
    /// remaining in-sync copy is the primary.
    Remove(CopyId),
    /// Adds a joining copy. It reuses the object of a removed copy on `server`.
    Add { stripe_index: u8, server: DataServerId, incarnation: u32 },
    /// Makes an in-sync copy the primary, which it may be already. It has every committed write, so
    /// the comparison that follows reverts only unfinished ones.
    Promote(CopyId),
}
