//! Stores bytes in an object. Each block takes one of three paths:
//!
//! - Whole blocks of a large write go *in place*, and the file is synced before the record.
//! - Other writes to holes go to the file at once, and to the journal.
//! - Other overwrites go to the journal, and to the file once that is durable.
//!
//! All paths are atomic except an overwrite in place.
//!
//! That applies above 256 KiB to a file's sole writer, which sends it again after a crash. Its first
//! record gives the units a stamp that equals no other, so a comparison of copies finds a torn unit.
//! Writes to a shared file carry an ID, which their record stores, so a repeated one cannot overwrite a
//! later write. A client needs one entry for each of its concurrent writes, and a server keeps the
//! latest 65,536.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use bytes::Bytes;
use varve_proto::{
    ClientId, DataError, DiskVersion, ObjectRange, ObjectStatus, STRIPE_UNIT_BYTES, Space,
    SpaceGrant, Timestamp, compute_payload_checksum,
};

use crate::checksum::{BLOCK_BYTES, Checksum, UNIT_BLOCK_COUNT, get_block_range};
use crate::database::Change;
use crate::disk::Disk;
use crate::failure::Failure;
use crate::object::LockedObject;
use crate::read::{copy_overlap, get_checksums, read_blocks};
use crate::record::FileOperation;
use crate::row::{ObjectHistory, UnitRows};
use crate::write_ids::WriteIdUpdate;

/// The bytes of a request.
pub(crate) struct Payload {
    /// The bytes to write, with their object offsets. They are sorted and disjoint.
    pub parts: Vec<(u64, Bytes)>,
    received_bytes: Bytes,
    checksum: u32,
}

impl Payload {
    /// `ranges` must be valid, and match `bytes`.
    pub(crate) fn new(ranges: &[ObjectRange], bytes: &Bytes, checksum: u32) -> Self {
        let mut remainder = bytes.clone();
        let split_part =
            |range: &ObjectRange| (range.offset, remainder.split_to(range.length as usize));
        Self {
            parts: ranges.iter().map(split_part).collect(),
            received_bytes: bytes.clone(),
            checksum,
        }
    }

    /// Keeps the bytes of the blocks whose index `is_retained` accepts.
    pub(crate) fn retain_blocks(&mut self, is_retained: impl Fn(u64) -> bool) {
        for (offset, data) in std::mem::take(&mut self.parts) {
            let end = offset + data.len() as u64;
            let blocks = get_block_range(offset..end).filter(|block| is_retained(*block));
            for run in Vec::from_iter(blocks).chunk_by(|left, right| left + 1 == *right) {
                let run_start = offset.max(run[0] * BLOCK_BYTES);
                let run_end = end.min((run[0] + run.len() as u64) * BLOCK_BYTES);
                let part = data.slice((run_start - offset) as usize..(run_end - offset) as usize);
                self.parts.push((run_start, part));
            }
        }
    }

    pub(crate) fn get_end(&self) -> u64 {
        self.parts.last().map_or(0, |(offset, data)| offset + data.len() as u64)
    }

    fn verify_checksum(&self) -> Result<(), DataError> {
        let actual = compute_payload_checksum(&[&self.received_bytes]);
        if actual != self.checksum {
            let message =
                format!("the payload has checksum {actual:08x}, expected {:08x}", self.checksum);
            return Err(DataError::Failed(message));
        }
        Ok(())
    }
}

/// A change to units that are locked exclusively.
pub(crate) struct Write {
    pub payload: Payload,
    /// The present rows of the units.
    pub old_units: UnitRows,
    /// Their next rows, except for the checksums of `payload`.
    pub new_units: UnitRows,
    /// Excludes overwrites in place.
    pub is_atomic: bool,
    /// See [`varve_proto::WriteHeader::is_punch`].
    pub is_punch: bool,
    /// The request's `committed_time`, if [`varve_proto::WriteHeader::is_overwrite`] applies.
    pub overwrite_time: Option<Timestamp>,
    pub write_ids: Option<WriteIdUpdate>,
    /// A client, and the part of its grant that the write may use.
    pub reservation: Option<(ClientId, Space)>,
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

impl Write {
    /// `report_start` is called once only the disk can fail the write. `update_status` gets the
    /// object's latest status and the version of the write's record.
    pub(crate) fn apply_to_object<D: Disk>(
        mut self,
        object: &mut LockedObject<D>,
        report_start: impl FnOnce(),
        update_status: impl FnOnce(&mut ObjectStatus, DiskVersion),
    ) -> Result<(ObjectStatus, SpaceGrant), Failure> {
        let LockedObject { database, id, .. } = *object;
        let disk = &database.disk;
        let file = disk.open_object(id)?;
        let is_new_file = file.is_none();
        let file_length = file.as_ref().map_or(Ok(0), |file| disk.get_length(file))?;
        let mut extents = self.plan_extents(object, file_length)?;
        let is_freed = |extent: &mut Extent| {
            self.is_punch
                && extent.offset + extent.data.len() as u64 <= file_length
                && extent.data.iter().all(|&byte| byte == 0)
        };
        let freed_blocks =
            Vec::from_iter(extents.extract_if(.., is_freed).map(|it| it.get_blocks()));
        for blocks in &freed_blocks {
            set_checksums(&mut self.new_units, blocks.clone(), std::iter::repeat(Checksum::HOLE));
        }
        for extent in &extents {
            let checksums = extent.data.chunks(BLOCK_BYTES as usize).map(Checksum::from_block);
            set_checksums(&mut self.new_units, extent.get_blocks(), checksums);
        }
        // The client's checksum is checked last, so that the bytes are covered by one at all times.
        self.payload.verify_checksum()?;

        let holes = extents.iter().filter(|extent| !extent.is_overwrite);
        let bytes = holes.map(|extent| (extent.data.len() as u64).next_multiple_of(BLOCK_BYTES));
        let cost = Space { bytes: bytes.sum(), object_count: is_new_file.into() };
        let (admission, grant) = database.admit_write(self.reservation, cost)?;
        report_start();
        let file = file.map_or_else(|| disk.open_or_create_object(id), Ok)?;
        let bypass_extents = extents.iter().filter(|extent| extent.may_bypass_journal);
        let is_large = bypass_extents.map(|extent| extent.data.len()).sum::<usize>()
            > database.settings.max_journaled_write_bytes;
        let in_place_extents =
            Vec::from_iter(extents.extract_if(.., |extent| is_large && extent.may_bypass_journal));
        let mut change =
            Change { units: self.new_units, write_ids: self.write_ids, ..Change::default() };
        for Extent { offset, data, is_overwrite, .. } in extents {
            if is_overwrite {
                change.deferred_operations.push(FileOperation::Write { offset, data });
            } else {
                disk.write_range(&file, offset, &data)?;
                change.applied_operations.push(FileOperation::Write { offset, data });
            }
        }
        if is_large {
            write_in_place(object, &file, &in_place_extents, self.old_units)?;
        }
        drop(admission);
        if is_large {
            let is_name_durable = object.row.is_name_durable && !is_new_file;
            change.synced_position = database.sync_object(id, &file, is_name_durable)?;
        }
        let row = database.append_change(id, change, |mut row, version| {
            update_status(&mut row.status, version);
            if let Some(time) = self.overwrite_time {
                let committed_time = time.max(row.get_committed_time());
                row.history = ObjectHistory::Overwritten { epoch: row.epoch, committed_time };
            }
            row.is_name_durable = is_large || (row.is_name_durable && !is_new_file);
            Some(row)
        })?;
        if !freed_blocks.is_empty() {
            let to_offsets =
                |blocks: Range<u64>| blocks.start * BLOCK_BYTES..blocks.end * BLOCK_BYTES;
            finalize_holes(object)?;
            discard_holes(object, &file, freed_blocks.into_iter().map(to_offsets))?;
        }
        Ok((row.expect("a write keeps its object").status, grant))
    }

    /// Returns the extents in offset order. Partial blocks are completed with their old contents.
    fn plan_extents<D: Disk>(
        &self,
        object: &mut LockedObject<D>,
        file_length: u64,
    ) -> Result<Vec<Extent>, Failure> {
        let mut extents = Vec::new();
        let mut partial_blocks = BTreeMap::new();
        for &(start, ref data) in &self.payload.parts {
            let end = start + data.len() as u64;
            let whole_blocks = start.div_ceil(BLOCK_BYTES)..end / BLOCK_BYTES;
            if !whole_blocks.is_empty() {
                let data = data.slice((whole_blocks.start * BLOCK_BYTES - start) as usize..);
                self.plan_whole_blocks(whole_blocks.clone(), data, &mut extents);
            }
            for block in get_block_range(start..end).filter(|block| !whole_blocks.contains(block)) {
                let offset = block * BLOCK_BYTES;
                let unit_index = block / UNIT_BLOCK_COUNT;
                let is_replaced =
                    start <= offset && end >= self.new_units[&unit_index].get_end(unit_index);
                let contents = match partial_blocks.entry(offset) {
                    Entry::Occupied(entry) => entry.into_mut(),
                    Entry::Vacant(entry) if is_replaced => {
                        entry.insert(vec![0; BLOCK_BYTES as usize])
                    }
                    Entry::Vacant(entry) => {
                        let blocks = read_blocks(object, &self.old_units, block..block + 1)?;
                        entry.insert(blocks.into_intact_bytes()?)
                    }
                };
                copy_overlap(data, start, contents, offset);
            }
        }
        // Zeros up to `file_length` replace what an interrupted write may have left in a hole.
        let new_length = file_length.max(object.row.length).max(self.payload.get_end());
        for (offset, mut contents) in partial_blocks {
            contents.truncate(BLOCK_BYTES.min(new_length - offset) as usize);
            let page = &self.old_units[&(offset / STRIPE_UNIT_BYTES)].checksums;
            let is_overwrite = page.get_checksum(offset / BLOCK_BYTES) != Checksum::HOLE;
            let data = contents.into();
            extents.push(Extent { offset, data, is_overwrite, may_bypass_journal: false });
        }
        extents.sort_unstable_by_key(|extent| extent.offset);
        Ok(extents)
    }

    fn plan_whole_blocks(&self, blocks: Range<u64>, mut data: Bytes, extents: &mut Vec<Extent>) {
        // A torn overwrite of a unit's partial last block would leave bytes after its length.
        let is_whole = |block: u64| {
            let unit_index = block / UNIT_BLOCK_COUNT;
            (block + 1) * BLOCK_BYTES <= self.old_units[&unit_index].get_end(unit_index)
        };
        let choose_path = |(block, checksum)| {
            let is_overwrite = checksum != Checksum::HOLE;
            (is_overwrite, !is_overwrite || (!self.is_atomic && is_whole(block)))
        };
        let mut offset = blocks.start * BLOCK_BYTES;
        let checksums = get_checksums(&self.old_units, blocks.clone());
        for run in Vec::from_iter(blocks.zip(checksums).map(choose_path)).chunk_by(PartialEq::eq) {
            let (is_overwrite, may_bypass_journal) = run[0];
            let length = run.len() as u64 * BLOCK_BYTES;
            let data = data.split_to(length as usize);
            extents.push(Extent { offset, data, is_overwrite, may_bypass_journal });
            offset += length;
        }
    }
}

/// Writes to the holes that the latest change has made precede their records, so it must be final first.
pub(crate) fn finalize_holes<D: Disk>(object: &LockedObject<D>) -> Result<(), Failure> {
    let LockedObject { database, id, .. } = *object;
    database.commit_records(database.index.get_object_position(id))?;
    Ok(database.flush_deferred_operations(id)?)
}

/// Frees the space of the locked `holes`.
pub(crate) fn discard_holes<D: Disk>(
    object: &mut LockedObject<D>,
    file: &D::File,
    holes: impl IntoIterator<Item = Range<u64>>,
) -> Result<(), Failure> {
    let LockedObject { database, id, .. } = *object;
    // A replay of earlier writes would need this space again.
    object.finalize_file(file)?;
    database.commit_records(database.index.get_object_position(id))?;
    holes.into_iter().for_each(|offsets| database.disk.discard_range(file, offsets));
    Ok(())
}

/// Sets the checksums of `blocks`, whose rows are in `units`.
fn set_checksums(
    units: &mut UnitRows,
    blocks: Range<u64>,
    checksums: impl Iterator<Item = Checksum>,
) {
    let entries = Vec::from_iter(blocks.zip(checksums));
    for run in entries.chunk_by(|_, (next_block, _)| !next_block.is_multiple_of(UNIT_BLOCK_COUNT)) {
        let unit = units.get_mut(&(run[0].0 / UNIT_BLOCK_COUNT)).expect("the unit has a row");
        unit.checksums.set_checksums(run.iter().copied());
    }
}

/// Writes `extents`, whose present rows are `units`, to `file`.
fn write_in_place<D: Disk>(
    object: &LockedObject<D>,
    file: &D::File,
    extents: &[Extent],
    mut units: UnitRows,
) -> Result<(), Failure> {
    let LockedObject { database, id, .. } = *object;
    database.flush_deferred_operations(id)?;
    let (overwrites, holes): (Vec<_>, Vec<_>) = extents.iter().partition(|it| it.is_overwrite);
    let write_extents = |extents: Vec<&Extent>| {
        let write_extent = |it: &Extent| database.disk.stream_range(file, it.offset, &it.data);
        database.sync_groups.run_write(id, || extents.into_iter().try_for_each(write_extent))
    };
    // The holes come first, so that a full disk tears no unit.
    if !holes.is_empty() {
        write_extents(holes)?;
    }
    if overwrites.is_empty() {
        return Ok(());
    }
    for extent in &overwrites {
        set_checksums(&mut units, extent.get_blocks(), std::iter::repeat(Checksum::TORN));
    }
    for unit in units.values_mut() {
        unit.stamp = database.incarnations.create_unique_stamp(unit.stamp.length);
    }
    database.append_change(id, Change { units, ..Change::default() }, |row, _| Some(row))?;
    database.commit_records(database.index.get_object_position(id))?;
    Ok(write_extents(overwrites)?)
}
