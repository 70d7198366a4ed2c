//! Writes. Each block takes one of three paths:
//!
//! - Whole blocks of a large write go *in place*, and the file is synced before the record.
//! - Other writes to holes go to the file at once, and to the journal.
//! - Other overwrites go to the journal, and to the file once that is durable.
//!
//! All paths are atomic except an overwrite in place, which writes with an ID therefore avoid.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use bytes::Bytes;
use varve_proto::{
    ClientId, DataError, ObjectRange, ObjectStatus, Timestamp, WriteId, compute_payload_checksum,
};

use crate::checksum::{BLOCK_BYTES, Checksum, get_block_range};
use crate::database::Change;
use crate::disk::Disk;
use crate::failure::Failure;
use crate::object::{LockedObject, copy_overlap};
use crate::record::FileOperation;

/// A write whose ranges are valid and match its payload.
pub(crate) struct Write<'a> {
    pub ranges: &'a [ObjectRange],
    pub payload: &'a Bytes,
    pub checksum: u32,
    pub time: Timestamp,
    pub id: Option<(ClientId, WriteId)>,
}

/// The new contents of consecutive blocks that take the same path.
struct Extent {
    offset: u64,
    data: Bytes,
    is_overwrite: bool,
    may_bypass_journal: bool,
}

impl Extent {
    fn get_blocks(&self) -> Range<u64> {
        get_block_range(self.offset..self.offset + self.data.len() as u64)
    }
}

impl Write<'_> {
    /// Returns the offsets from the first written byte to the last.
    pub(crate) fn get_span(&self) -> Range<u64> {
        let start = self.ranges.first().map_or(0, |range| range.offset);
        start..self.ranges.last().map_or(0, |range| range.offset + u64::from(range.length))
    }

    /// `object` must be locked exclusively over the span.
    pub(crate) fn apply_to_object<D: Disk>(
        &self,
        mut object: LockedObject<D>,
        max_journaled_bytes: usize,
    ) -> Result<ObjectStatus, Failure> {
        let LockedObject { database, inode, .. } = object;
        let disk = &database.disk;
        let file = disk.open_object(inode)?;
        let space = disk.get_space()?;
        let lacks_inode = file.is_none() && !space.has_free_inode();
        if lacks_inode || space.free_bytes < self.payload.len() as u64 {
            return Err(DataError::NoSpace.into());
        }
        let file_length = file.as_ref().map_or(Ok(0), |file| disk.get_length(file))?;
        if file_length < object.state.legacy_size {
            // Extending the file would turn missing blocks without checksums into zeros.
            return Err(DataError::DamagedObject { offset: file_length }.into());
        }
        let mut extents = self.plan_extents(&mut object, file_length)?;
        let mut change = Change {
            checksums: self.compute_checksums(&extents)?,
            write_id: self.id,
            ..Change::default()
        };

        let is_new_file = file.is_none();
        let file = file.map_or_else(|| disk.open_or_create_object(inode), Ok)?;
        let bypass_bytes: usize = extents
            .iter()
            .filter(|extent| extent.may_bypass_journal)
            .map(|extent| extent.data.len())
            .sum();
        let is_large = bypass_bytes > max_journaled_bytes;
        if is_large {
            let extents: Vec<_> =
                extents.extract_if(.., |extent| extent.may_bypass_journal).collect();
            object.state.is_name_durable &= !is_new_file;
            change.synced_position = write_in_place(&object, &file, &extents)?;
        }
        for Extent { offset, data, is_overwrite, .. } in extents {
            if is_overwrite {
                change.deferred_operations.push(FileOperation::Write { offset, data });
            } else {
                disk.write_range(&file, offset, &data)?;
                change.applied_operations.push(FileOperation::Write { offset, data });
            }
        }
        let state = database.append_change(inode, change, |mut state, version| {
            let status = &mut state.status;
            status.size = status.size.max(self.get_span().end);
            status.version = Some(version);
            if self.id.is_some() {
                status.modify_time =
                    self.time.max(Timestamp(status.modify_time.0.saturating_add(1)));
            }
            state.is_name_durable = is_large || (state.is_name_durable && !is_new_file);
            Some(state)
        })?;
        Ok(state.expect("a write keeps its object").status)
    }

    /// Returns the extents in offset order. Partial blocks are completed with their old contents.
    fn plan_extents<D: Disk>(
        &self,
        object: &mut LockedObject<D>,
        file_length: u64,
    ) -> Result<Vec<Extent>, Failure> {
        let old_end = object.state.get_end_offset();
        let mut extents = Vec::new();
        let mut partial_blocks = BTreeMap::new();
        let mut remainder = self.payload.clone();
        for range in self.ranges {
            let data = remainder.split_to(range.length as usize);
            let end = range.offset + data.len() as u64;
            let whole_blocks = range.offset.div_ceil(BLOCK_BYTES)..end / BLOCK_BYTES;
            if !whole_blocks.is_empty() {
                let data = data.slice((whole_blocks.start * BLOCK_BYTES - range.offset) as usize..);
                self.plan_whole_blocks(object, whole_blocks.clone(), data, &mut extents)?;
            }
            for block in
                get_block_range(range.offset..end).filter(|block| !whole_blocks.contains(block))
            {
                let offset = block * BLOCK_BYTES;
                let contents = match partial_blocks.entry(offset) {
                    Entry::Occupied(entry) => entry.into_mut(),
                    Entry::Vacant(entry) if range.offset <= offset && end >= old_end => {
                        entry.insert(vec![0; BLOCK_BYTES as usize])
                    }
                    Entry::Vacant(entry) => entry.insert(object.read_blocks(block..block + 1)?),
                };
                copy_overlap(&data, range.offset, contents, offset);
            }
        }
        // Zeros up to `file_length` replace what an interrupted write may have left in a hole.
        let new_length = file_length.max(old_end).max(self.get_span().end);
        for (offset, mut contents) in partial_blocks {
            contents.truncate(BLOCK_BYTES.min(new_length - offset) as usize);
            let is_overwrite =
                object.read_checksums(get_block_range(offset..offset + 1))? != [Checksum::HOLE];
            extents.push(Extent {
                offset,
                data: contents.into(),
                is_overwrite,
                may_bypass_journal: false,
            });
        }
        extents.sort_unstable_by_key(|extent| extent.offset);
        Ok(extents)
    }

    fn plan_whole_blocks<D: Disk>(
        &self,
        object: &LockedObject<D>,
        blocks: Range<u64>,
        mut data: Bytes,
        extents: &mut Vec<Extent>,
    ) -> Result<(), Failure> {
        // A torn overwrite of the last block would leave bytes after the object's end.
        let inner_block_count = object.state.get_end_offset() / BLOCK_BYTES;
        let choose_path = |(block, checksum)| {
            let is_overwrite = checksum != Checksum::HOLE;
            (is_overwrite, !is_overwrite || (self.id.is_none() && block < inner_block_count))
        };
        let mut offset = blocks.start * BLOCK_BYTES;
        let paths: Vec<_> =
            blocks.clone().zip(object.read_checksums(blocks)?).map(choose_path).collect();
        for run in paths.chunk_by(PartialEq::eq) {
            let (is_overwrite, may_bypass_journal) = run[0];
            let length = run.len() as u64 * BLOCK_BYTES;
            extents.push(Extent {
                offset,
                data: data.split_to(length as usize),
                is_overwrite,
                may_bypass_journal,
            });
            offset += length;
        }
        Ok(())
    }

    /// Checks the client's checksum last, so that the bytes are covered by one at all times.
    fn compute_checksums(&self, extents: &[Extent]) -> Result<Vec<(u64, Checksum)>, DataError> {
        let mut checksums = Vec::new();
        for extent in extents {
            let blocks = extent.data.chunks(BLOCK_BYTES as usize);
            checksums.extend(extent.get_blocks().zip(blocks.map(Checksum::from_block)));
        }
        let actual = compute_payload_checksum(&[self.payload]);
        if actual != self.checksum {
            let message =
                format!("the payload has checksum {actual:08x}, expected {:08x}", self.checksum);
            return Err(DataError::Failed(message));
        }
        Ok(checksums)
    }
}

/// Writes and syncs `extents`. Returns the `synced_position` for their record.
fn write_in_place<D: Disk>(
    object: &LockedObject<D>,
    file: &D::File,
    extents: &[Extent],
) -> Result<u64, Failure> {
    let LockedObject { database, inode, state, .. } = *object;
    database.flush_deferred_operations(inode)?;
    let overwritten_blocks =
        extents.iter().filter(|extent| extent.is_overwrite).flat_map(Extent::get_blocks);
    let checksums: Vec<_> = overwritten_blocks.map(|block| (block, Checksum::TORN)).collect();
    if !checksums.is_empty() {
        database.append_change(inode, Change { checksums, ..Change::default() }, |state, _| {
            Some(state)
        })?;
        database.commit_records(database.index.get_object_position(inode))?;
    }
    let write_extent =
        |extent: &Extent| database.disk.stream_range(file, extent.offset, &extent.data);
    database.sync_groups.run_write(inode, || extents.iter().try_for_each(write_extent))?;
    Ok(database.sync_object(inode, file, state.is_name_durable)?)
}
