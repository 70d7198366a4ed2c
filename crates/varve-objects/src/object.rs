//! One object under a range lock: epochs, verified reads, truncations and damage.

use std::io;
use std::ops::Range;

use varve_proto::{
    DataEpoch, DataError, DiskVersion, InodeId, ObjectReference, ObjectSummary,
    get_size_after_truncations,
};

use crate::checksum::{BLOCK_BYTES, Checksum, PAGE_BLOCK_COUNT};
use crate::database::{Change, Database};
use crate::disk::Disk;
use crate::failure::Failure;
use crate::range_lock::{ALL_BLOCKS, Access, RangeGuard};
use crate::record::{Damage, FileOperation, ObjectState};

/// The epoch and the locked blocks do not change. Writes to other blocks may raise the size.
pub(crate) struct LockedObject<'a, D: Disk> {
    pub database: &'a Database<D>,
    pub inode: InodeId,
    pub state: ObjectState,
    pub is_indexed: bool,
    _guard: RangeGuard<'a>,
}

impl<'a, D: Disk> LockedObject<'a, D> {
    pub(crate) fn lock_blocks(
        database: &'a Database<D>,
        inode: InodeId,
        blocks: Range<u64>,
        access: Access,
    ) -> io::Result<Self> {
        let _guard = database.range_locks.lock_blocks(inode, blocks, access);
        let state = database.index.read_state(&database.disk, inode)?;
        Ok(Self {
            database,
            inode,
            state: state.unwrap_or_default(),
            is_indexed: state.is_some(),
            _guard,
        })
    }

    /// Locks the object at exactly `reference.epoch`, and applies the truncations that this requires.
    pub(crate) fn lock_at_epoch(
        database: &'a Database<D>,
        reference: &ObjectReference,
        blocks: Range<u64>,
        access: Access,
    ) -> Result<Self, Failure> {
        loop {
            let mut object = Self::lock_blocks(database, reference.inode, blocks.clone(), access)?;
            object.check_reference(reference)?;
            if object.state.epoch == reference.epoch {
                return Ok(object);
            }
            drop(object);
            Self::lock_blocks(database, reference.inode, ALL_BLOCKS, Access::Exclusive)?
                .advance_epoch(reference)?;
        }
    }

    fn check_reference(&mut self, reference: &ObjectReference) -> Result<(), Failure> {
        if self.state.epoch > reference.epoch {
            return Err(DataError::StaleEpoch { current: self.state.epoch }.into());
        }
        let is_emptied =
            get_size_after_truncations(&reference.truncations, self.state.epoch) == Some(0);
        // Requests omit confirmed truncations, so such an object would keep bytes that were truncated.
        let lacks_truncation =
            self.state.epoch < reference.confirmed_epoch && self.state.get_end_offset() > 0;
        if !self.contains_version(reference.version) || (lacks_truncation && !is_emptied) {
            self.set_damage(Some(Damage::LostChange))?;
            return Err(DataError::OutdatedObject.into());
        }
        // A missing row is not recorded as damage, because the file may have been reclaimed.
        if (reference.version.is_some() && !self.is_indexed)
            || (self.state.damage == Some(Damage::LostChange) && !is_emptied)
        {
            return Err(DataError::MissingObject.into());
        }
        Ok(())
    }

    fn contains_version(&self, version: Option<DiskVersion>) -> bool {
        version.is_none_or(|version| self.database.incarnations.contains_version(version))
    }

    /// Creates a missing row too: its epoch refuses delayed writes.
    fn advance_epoch(mut self, reference: &ObjectReference) -> Result<(), Failure> {
        self.check_reference(reference)?;
        if self.state.epoch == reference.epoch {
            return Ok(());
        }
        let size = get_size_after_truncations(&reference.truncations, self.state.epoch)
            .unwrap_or(u64::MAX);
        let mut change = Change::default();
        if size < self.state.get_end_offset() {
            change.checksums.extend(self.compute_truncated_checksum(size)?);
            // The later pages are removed as a whole.
            let block_count = size.div_ceil(BLOCK_BYTES);
            let removed_blocks = block_count..block_count.next_multiple_of(PAGE_BLOCK_COUNT);
            change.checksums.extend(removed_blocks.map(|block| (block, Checksum::HOLE)));
        }
        if size < self.state.get_end_offset() || size < self.read_file_length()?.unwrap_or(0) {
            change.deferred_operations.push(FileOperation::Shrink { length: size });
        }
        self.database.append_change(self.inode, change, |mut state, _| {
            state.epoch = reference.epoch;
            state.status.size = state.status.size.min(size);
            state.legacy_size = state.legacy_size.min(size);
            state.damage = state.damage.filter(|_| size > 0);
            Some(state)
        })?;
        // Writes to the new holes precede their records, so the file must shrink first.
        Ok(self.database.flush_deferred_operations(self.inode)?)
    }

    /// Returns the new checksum of the block that a truncation at `size` divides, if it changes.
    fn compute_truncated_checksum(
        &mut self,
        size: u64,
    ) -> Result<Option<(u64, Checksum)>, Failure> {
        let block = size / BLOCK_BYTES;
        if size.is_multiple_of(BLOCK_BYTES)
            || self.read_checksums(block..block + 1)? == [Checksum::HOLE]
        {
            return Ok(None);
        }
        match self.read_blocks(block..block + 1) {
            Ok(bytes) => {
                Ok(Some((block, Checksum::from_block(&bytes[..(size % BLOCK_BYTES) as usize]))))
            }
            // The block stays unreadable, which must not prevent the truncation.
            Err(Failure::Refused(error)) if error.is_data_loss() => Ok(None),
            Err(failure) => Err(failure),
        }
    }

    pub(crate) fn read_file_length(&self) -> io::Result<Option<u64>> {
        let disk = &self.database.disk;
        disk.open_object(self.inode)?.map(|file| disk.get_length(&file)).transpose()
    }

    pub(crate) fn read_checksums(&self, blocks: Range<u64>) -> io::Result<Vec<Checksum>> {
        let Database { disk, index, .. } = self.database;
        let mut checksums = vec![Checksum::HOLE; (blocks.end - blocks.start) as usize];
        let block_count = self.state.get_end_offset().div_ceil(BLOCK_BYTES);
        let mut page = Default::default();
        for (block, checksum) in (blocks.start..block_count).zip(&mut checksums) {
            if block == blocks.start || block.is_multiple_of(PAGE_BLOCK_COUNT) {
                page = index.read_page(disk, self.inode, block / PAGE_BLOCK_COUNT)?;
            }
            *checksum = page.get_checksum(block);
            if *checksum == Checksum::HOLE && block * BLOCK_BYTES < self.state.legacy_size {
                *checksum = Checksum::LEGACY;
            }
        }
        Ok(checksums)
    }

    /// Returns the whole of the locked `blocks`, after checking them. Records any damage.
    pub(crate) fn read_blocks(&mut self, blocks: Range<u64>) -> Result<Vec<u8>, Failure> {
        let checksums = self.read_checksums(blocks.clone())?;
        let result = self.read_and_verify_blocks(blocks.start * BLOCK_BYTES, &checksums);
        if matches!(result, Err(Failure::Refused(_) | Failure::Io(_))) {
            self.set_damage(self.state.damage.or(Some(Damage::BadBlocks)))?;
        }
        result
    }

    fn read_and_verify_blocks(
        &self,
        start: u64,
        checksums: &[Checksum],
    ) -> Result<Vec<u8>, Failure> {
        let length = checksums.len() * BLOCK_BYTES as usize;
        if checksums.iter().all(|checksum| *checksum == Checksum::HOLE) {
            return Ok(vec![0; length]);
        }
        // These come first: an operation that leaves the queue later is in the file by then.
        let deferred_operations = self.database.get_deferred_operations(self.inode);
        let file = self.database.disk.open_object(self.inode)?.ok_or(DataError::MissingObject)?;
        if checksums.contains(&Checksum::TORN) {
            // Otherwise a power loss or a replay could change the block after it was read.
            let synced_position =
                self.database.sync_object(self.inode, &file, self.state.is_name_durable)?;
            let change = Change { synced_position, ..Change::default() };
            self.database.append_change(self.inode, change, |state, _| Some(state))?;
        }
        let mut bytes = self.database.disk.read_range(&file, start, length)?;
        let file_end = start + bytes.len() as u64;
        bytes.resize(length, 0);
        for (_, operation) in deferred_operations {
            if let FileOperation::Write { offset, data } = operation {
                copy_overlap(&data, offset, &mut bytes, start);
            }
        }
        let offsets = (start..).step_by(BLOCK_BYTES as usize);
        for ((block, &checksum), offset) in
            bytes.chunks_mut(BLOCK_BYTES as usize).zip(checksums).zip(offsets)
        {
            let is_valid = if checksum == Checksum::HOLE {
                block.fill(0);
                true
            } else if checksum == Checksum::LEGACY {
                file_end >= self.state.legacy_size.min(offset + BLOCK_BYTES)
            } else if checksum == Checksum::TORN {
                file_end > offset
            } else {
                checksum == Checksum::from_block(block)
            };
            if !is_valid {
                return Err(DataError::DamagedObject { offset }.into());
            }
        }
        Ok(bytes)
    }

    pub(crate) fn set_damage(&mut self, damage: Option<Damage>) -> io::Result<()> {
        if self.state.damage != damage {
            match damage {
                Some(damage) => {
                    tracing::error!(inode = %self.inode, ?damage, "an object is damaged")
                }
                None => tracing::info!(inode = %self.inode, "an object is no longer damaged"),
            }
            let update_state = |state, _| Some(ObjectState { damage, ..state });
            self.database.append_change(self.inode, Change::default(), update_state)?;
            self.state.damage = damage;
        }
        Ok(())
    }

    /// Returns the summary if the object exists and the disk contains `version`. Checks the
    /// blocks after the end of the file, which finds one that is missing or truncated.
    pub(crate) fn inspect_object(
        mut self,
        version: Option<DiskVersion>,
    ) -> Result<Option<ObjectSummary>, Failure> {
        if !self.contains_version(version) {
            return Ok(None);
        }
        let length = self.read_file_length()?;
        if !self.is_indexed {
            let create_summary = |size| ObjectSummary {
                inode: self.inode,
                epoch: DataEpoch(0),
                size,
                is_damaged: false,
            };
            return Ok(length.filter(|_| version.is_none()).map(create_summary));
        }
        let size = self.state.get_end_offset();
        let length = length.unwrap_or(0);
        let block_count = size.div_ceil(BLOCK_BYTES);
        let mut block = length / BLOCK_BYTES;
        while length < size && block < block_count && self.state.damage.is_none() {
            let end_block = block_count.min(block + PAGE_BLOCK_COUNT);
            match self.read_blocks(block..end_block) {
                Ok(_) | Err(Failure::Refused(_)) => block = end_block,
                Err(failure) => return Err(failure),
            }
        }
        let is_damaged = self.state.damage.is_some();
        Ok(Some(ObjectSummary { inode: self.inode, epoch: self.state.epoch, size, is_damaged }))
    }

    /// The file goes before the record, so that a deletion frees space for a full journal.
    pub(crate) fn delete_object(self) -> Result<(), Failure> {
        self.database.flush_deferred_operations(self.inode)?;
        self.database.disk.remove_object(self.inode)?;
        let change =
            Change { applied_operations: vec![FileOperation::Remove], ..Change::default() };
        self.database.append_change(self.inode, change, |_, _| None)?;
        Ok(())
    }
}

/// Copies the bytes that `source` and `target` share. Each starts at the given object offset.
pub(crate) fn copy_overlap(
    source: &[u8],
    source_offset: u64,
    target: &mut [u8],
    target_offset: u64,
) {
    let start = source_offset.max(target_offset);
    let end = (source_offset + source.len() as u64).min(target_offset + target.len() as u64);
    if start < end {
        let length = (end - start) as usize;
        let source = &source[(start - source_offset) as usize..][..length];
        target[(start - target_offset) as usize..][..length].copy_from_slice(source);
    }
}
