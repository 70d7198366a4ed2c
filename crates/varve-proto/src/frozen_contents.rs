//! What a file's inode records for the snapshots that have its contents.
//!
//! A file's inode holds its *frozen size*: the bytes that snapshots share with it. Before a client
//! changes one of them, it creates an unlinked inode, has each data server clone those units to that,
//! and records it in the file. A reader of a snapshot checks that record after it has read, so it never
//! returns newer bytes. Clones and removed files wait in the reclaim queue until no snapshot has them,
//! and are repaired, moved and checked like other files. A worker beside each shard recalls the writers
//! of the old epoch before the shard seals it.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::codec::encode_value;
use crate::{
    CloneMethod, DataEpoch, DataState, FileState, InodeId, STRIPE_UNIT_BYTES, Sharing,
    SnapshotEpoch, Timestamp,
};

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SnapshotState {
    /// The snapshots from this epoch on have the present contents, or will get those at the end of the
    /// exclusive lease.
    pub epoch: SnapshotEpoch,
    /// If the file has no links, no snapshot from this epoch on has it.
    pub unlink_epoch: SnapshotEpoch,
    /// `None` stands for the default.
    pub frozen: Option<Box<FrozenContents>>,
}

/// The contents of the snapshots before [`SnapshotState::epoch`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FrozenContents {
    /// The snapshots from `first_epoch` on use the objects' bytes below this offset. A client clones
    /// the objects before it changes one.
    pub size: u64,
    /// Whole units that are excepted, because clones have taken them over since the latest freeze.
    pub thawed_ranges: Vec<Range<u64>>,
    pub first_epoch: SnapshotEpoch,
    pub fence: WriterFence,
    pub unfenced_writes: Option<UnfencedWrites>,
    /// The holder of the exclusive lease has committed writes since a cut.
    pub has_late_writes: bool,
    pub late_states: Vec<LateState>,
    /// The oldest first. A byte of a snapshot is in the first one that covers it.
    pub clones: Vec<ContentsClone>,
    pub pending_clone: Option<PendingClone>,
    pub role: InodeRole,
}

/// An inode that has taken over frozen bytes for the snapshots of `epochs`. It has them at the same offsets.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ContentsClone {
    pub epochs: Range<SnapshotEpoch>,
    /// Whole units, [`ALL_OFFSETS`] or [`PERMISSION_OFFSETS`].
    pub offsets: Range<u64>,
    pub inode: InodeId,
}

pub const ALL_OFFSETS: Range<u64> = 0..u64::MAX;
/// Such a clone has none of the file's bytes. Its inline contents are the `Permissions` and `Acls` that
/// the file got while its snapshots still waited for its writers. The last one of a snapshot counts.
pub const PERMISSION_OFFSETS: Range<u64> = 0..0;

/// Whether a writer can still use a data epoch in which [`FrozenContents::size`] was lower.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WriterFence {
    /// None can.
    #[default]
    Confirmed,
    /// The file is write-shared, and the epoch has not been raised yet.
    Required,
    /// None can once this epoch is confirmed.
    Raised(DataEpoch),
}

/// The shared writes that may be running at a cut. One can change frozen bytes and extend the file, so
/// the snapshots from `first_epoch` on get the size at the confirmation of the [`WriterFence`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UnfencedWrites {
    pub first_epoch: SnapshotEpoch,
    /// The fence waits for the pending appends that start below this offset.
    pub reserved_end: u64,
}

/// The file at the end of an exclusive lease or at a fence, for the snapshots that were cut before it.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LateState {
    pub epochs: Range<SnapshotEpoch>,
    pub size: u64,
    pub modify_time: Timestamp,
    /// The writes may have cleared its setuid and setgid bits.
    pub mode: u16,
    /// The inode with the inline contents, if there were any.
    pub inline_clone: Option<InodeId>,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PendingClone {
    pub inode: InodeId,
    /// As in [`ContentsClone`].
    pub offsets: Range<u64>,
    pub method: CloneMethod,
    /// From [`DataState::compute_clone_digest`], when the clone was begun.
    pub source_digest: u64,
    /// It is linked to all objects, and takes effect with the next truncation to 0.
    pub is_linked: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum InodeRole {
    #[default]
    File,
    /// It is reclaimed like any file without links, once no client renews its open lease.
    UnfinishedClone,
    /// A clone or an unlinked file, which only the snapshots of these epochs use.
    Retained(Range<SnapshotEpoch>),
}

impl FileState {
    /// Returns whether neither an entry nor a snapshot keeps the file.
    pub fn is_temporary(&self) -> bool {
        self.link_count == 0 && !self.data.as_ref().is_some_and(DataState::is_retained)
    }
}

impl DataState {
    /// See [`FrozenContents::size`].
    #[inline]
    pub fn get_frozen_size(&self) -> u64 {
        self.snapshots.frozen.as_ref().map_or(0, |frozen| frozen.size)
    }

    /// Returns the units from the first through the last in which a write to `offsets` changes a
    /// frozen byte.
    #[inline]
    pub fn find_frozen_units(&self, offsets: Range<u64>) -> Option<Range<u64>> {
        let frozen = self.snapshots.frozen.as_ref().filter(|frozen| offsets.start < frozen.size)?;
        let end_index = offsets.end.min(frozen.size).div_ceil(STRIPE_UNIT_BYTES);
        let mut starts = (offsets.start / STRIPE_UNIT_BYTES..end_index)
            .map(|index| index * STRIPE_UNIT_BYTES)
            .filter(|start| !frozen.thawed_ranges.iter().any(|range| range.contains(start)));
        let first_start = starts.next()?;
        Some(first_start..starts.next_back().unwrap_or(first_start) + STRIPE_UNIT_BYTES)
    }

    pub fn get_pending_clone(&self) -> Option<PendingClone> {
        self.snapshots.frozen.as_ref()?.pending_clone.clone()
    }

    pub fn get_writer_fence(&self) -> WriterFence {
        self.snapshots.frozen.as_ref().map_or(WriterFence::Confirmed, |frozen| frozen.fence)
    }

    pub fn get_unfenced_writes(&self) -> Option<UnfencedWrites> {
        self.snapshots.frozen.as_ref()?.unfenced_writes
    }

    pub fn get_role(&self) -> &InodeRole {
        self.snapshots.frozen.as_ref().map_or(&InodeRole::File, |frozen| &frozen.role)
    }

    pub fn is_retained(&self) -> bool {
        matches!(self.get_role(), InodeRole::Retained(_)) && !self.is_reclaiming
    }

    /// Returns the first epoch whose snapshot would have to wait for this file's writers.
    #[inline]
    pub fn get_unsealed_epoch(&self) -> Option<SnapshotEpoch> {
        match self.snapshots.frozen.as_deref() {
            _ if self.is_reclaiming => None,
            Some(frozen) if frozen.fence != WriterFence::Confirmed => Some(SnapshotEpoch(0)),
            Some(frozen) if frozen.has_late_writes => Some(self.snapshots.epoch),
            _ => (self.lease.sharing != Sharing::None).then_some(self.snapshots.epoch),
        }
    }

    /// Returns the inode whose objects have the unit at `offset` of the file `inode`, of `size`, in `snapshot`.
    /// Returns `None` only if that snapshot has been deleted. The inode is wrong for some that were
    /// deleted before this state was read, unless `snapshot` is at least [`SnapshotState::epoch`].
    pub fn find_snapshot_objects(
        &self,
        inode: InodeId,
        snapshot: SnapshotEpoch,
        size: u64,
        offset: u64,
    ) -> Option<InodeId> {
        if snapshot >= self.snapshots.epoch {
            return (!self.is_retained()).then_some(inode);
        }
        let frozen = self.snapshots.frozen.as_ref()?;
        let clone = frozen
            .clones
            .iter()
            .find(|it| it.epochs.contains(&snapshot) && it.offsets.contains(&offset));
        let is_frozen = snapshot >= frozen.first_epoch && size <= frozen.size;
        clone.map(|clone| clone.inode).or(is_frozen.then_some(inode))
    }

    /// Returns the offsets at which the result of [`Self::find_snapshot_objects`] can change.
    pub fn list_clone_boundaries(&self, snapshot: SnapshotEpoch) -> impl Iterator<Item = u64> {
        let clones = self.snapshots.frozen.iter().flat_map(|frozen| &frozen.clones);
        let clones = clones.filter(move |clone| clone.epochs.contains(&snapshot));
        clones.flat_map(|clone| [clone.offsets.start, clone.offsets.end])
    }

    /// Returns a hash of what must stay the same while a file of `size` is cloned with `method`.
    pub fn compute_clone_digest(&self, size: u64, method: CloneMethod) -> u64 {
        let contents =
            (self.compute_content_digest(size), self.lease.generation, self.fencing.epoch);
        let state = (&self.layout, (method == CloneMethod::Link).then_some(contents));
        xxhash_rust::xxh3::xxh3_64(&encode_value(&state))
    }
}
