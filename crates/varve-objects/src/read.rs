//! Reads that verify each block, and record the bad ones.

use std::io;
use std::ops::Range;

use varve_proto::{DataError, STRIPE_UNIT_BYTES};

use crate::checksum::{BLOCK_BYTES, Checksum, UNIT_BLOCK_COUNT, get_block_range};
use crate::database::Change;
use crate::disk::Disk;
use crate::failure::Failure;
use crate::object::LockedObject;
use crate::record::FileOperation;
use crate::row::{Damage, UnitRow, UnitRows};

/// The contents of consecutive whole blocks.
pub(crate) struct Blocks {
    pub indexes: Range<u64>,
    pub bytes: Vec<u8>,
    /// The indexes of those whose bytes are wrong, in order.
    pub bad_indexes: Vec<u64>,
}

impl Blocks {
    pub(crate) fn into_intact_bytes(self) -> Result<Vec<u8>, DataError> {
        match self.bad_indexes.first() {
            Some(block) => Err(DataError::DamagedObject { offset: block * BLOCK_BYTES }),
            None => Ok(self.bytes),
        }
    }

    pub(crate) fn is_bad(&self, block: u64) -> bool {
        self.bad_indexes.binary_search(&block).is_ok()
    }
}

/// Returns the checksums of `blocks`, whose rows are in `units`.
pub(crate) fn get_checksums(units: &UnitRows, blocks: Range<u64>) -> Vec<Checksum> {
    let mut checksums = Vec::with_capacity((blocks.end - blocks.start) as usize);
    for unit_index in blocks.start / UNIT_BLOCK_COUNT..blocks.end.div_ceil(UNIT_BLOCK_COUNT) {
        let page = &units[&unit_index].checksums;
        let start = blocks.start.max(unit_index * UNIT_BLOCK_COUNT);
        let end = blocks.end.min((unit_index + 1) * UNIT_BLOCK_COUNT);
        checksums.extend((start..end).map(|block| page.get_checksum(block)));
    }
    checksums
}

/// Reads the locked unit `unit_index`, whose row is `unit`, up to its length.
pub(crate) fn read_unit<D: Disk>(
    object: &mut LockedObject<D>,
    unit_index: u64,
    unit: &UnitRow,
) -> Result<Blocks, Failure> {
    let indexes = get_block_range(unit_index * STRIPE_UNIT_BYTES..unit.get_end(unit_index));
    read_blocks(object, &[(unit_index, unit.clone())].into(), indexes)
}

/// Like [`read_unit`], but from the device, whose damage a cached page would hide.
pub(crate) fn read_uncached_unit<D: Disk>(
    object: &mut LockedObject<D>,
    unit_index: u64,
    unit: &UnitRow,
) -> Result<Blocks, Failure> {
    let disk = &object.database.disk;
    if let Some(file) = disk.open_object(object.id)? {
        disk.drop_cached_range(
            &file,
            unit_index * STRIPE_UNIT_BYTES..(unit_index + 1) * STRIPE_UNIT_BYTES,
        )?;
    }
    read_unit(object, unit_index, unit)
}

/// Reads the locked blocks `indexes`, whose rows are in `units`.
pub(crate) fn read_blocks<D: Disk>(
    object: &mut LockedObject<D>,
    units: &UnitRows,
    indexes: Range<u64>,
) -> Result<Blocks, Failure> {
    let checksums = get_checksums(units, indexes.clone());
    let start = indexes.start * BLOCK_BYTES;
    let length = checksums.len() * BLOCK_BYTES as usize;
    if checksums.iter().all(|checksum| *checksum == Checksum::HOLE) {
        return Ok(Blocks { indexes, bytes: vec![0; length], bad_indexes: Vec::new() });
    }
    // These come first: an operation that leaves the queue later is in the file by then.
    let deferred_operations = object.database.get_deferred_operations(object.id);
    let mut bytes = Vec::new();
    if let Some(file) = object.database.disk.open_object(object.id)? {
        if checksums.contains(&Checksum::TORN) {
            // Otherwise a power loss or a replay could change the block after it was read.
            object.finalize_file(&file)?;
        }
        bytes = read_file(object, &file, start, &checksums);
    }
    let file_end = start + bytes.len() as u64;
    bytes.resize(length, 0);
    for (_, operation) in deferred_operations {
        if let FileOperation::Write { offset, data } = operation {
            copy_overlap(&data, offset, &mut bytes, start);
        }
    }
    let mut bad_indexes = Vec::new();
    for ((contents, checksum), block) in
        bytes.chunks_mut(BLOCK_BYTES as usize).zip(checksums).zip(indexes.clone())
    {
        let is_valid = match checksum {
            Checksum::HOLE => {
                contents.fill(0);
                true
            }
            Checksum::TORN => file_end > block * BLOCK_BYTES,
            _ => checksum.matches_block(contents),
        };
        if !is_valid {
            bad_indexes.push(block);
        }
    }
    if !bad_indexes.is_empty() {
        record_bad_blocks(object, units, &bad_indexes)?;
    }
    Ok(Blocks { indexes, bytes, bad_indexes })
}

/// Reads the blocks with `checksums` from offset `start` on. Those that the device cannot read are
/// zeros, which fail their checksum. The result ends before an unreadable one that has none.
fn read_file<D: Disk>(
    object: &LockedObject<D>,
    file: &D::File,
    start: u64,
    checksums: &[Checksum],
) -> Vec<u8> {
    let disk = &object.database.disk;
    let block_bytes = BLOCK_BYTES as usize;
    disk.read_range(file, start, checksums.len() * block_bytes).unwrap_or_else(|error| {
        object.database.report_disk_error(&error);
        let mut bytes = Vec::new();
        for (offset, checksum) in (0..).step_by(block_bytes).zip(checksums) {
            match disk.read_range(file, start + offset as u64, block_bytes) {
                Ok(contents) if !contents.is_empty() => {
                    bytes.resize(offset, 0);
                    bytes.extend(contents);
                }
                Err(_) if *checksum != Checksum::TORN => {}
                _ => break,
            }
        }
        bytes
    })
}

fn record_bad_blocks<D: Disk>(
    object: &mut LockedObject<D>,
    units: &UnitRows,
    bad_indexes: &[u64],
) -> io::Result<()> {
    object.set_damage(object.row.damage.or(Some(Damage::BadBlocks)))?;
    let mut change = Change::default();
    for unit_index in bad_indexes.iter().map(|block| block / UNIT_BLOCK_COUNT) {
        let unit = &units[&unit_index];
        if !unit.has_bad_blocks {
            change.units.insert(unit_index, UnitRow { has_bad_blocks: true, ..unit.clone() });
        }
    }
    if !change.units.is_empty() {
        object.database.append_change(object.id, change, |row, _| Some(row))?;
        // Damage is rarely confined to the blocks that a client has read.
        if !object.is_being_scrubbed {
            object.database.scrub.lock().request_recheck(object.id, true);
        }
    }
    Ok(())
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
