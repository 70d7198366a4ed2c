//! Clones an object for a snapshot. No client reads the clone before it is complete, and none changes
//! the source's frozen bytes meanwhile. So each request can be repeated, and a crash needs no recovery.

use std::ops::Range;

use varve_proto::{CloneMethod, DataError, DataOutput, ObjectReference, STRIPE_UNIT_BYTES, Space};

use crate::checksum::{BLOCK_BYTES, Checksum, get_block_range, get_unit_range};
use crate::database::{Change, Database};
use crate::disk::{Disk, FileUsage};
use crate::failure::Failure;
use crate::object::LockedObject;
use crate::range_lock::{ALL_UNITS, Access};
use crate::read::read_unit;
use crate::row::{Damage, ObjectHistory, UnitRow, UnitRows};

/// Units whose rows one request reads.
const MAX_LISTED_UNIT_COUNT: usize = 128;
/// Units whose bytes one request copies.
const MAX_COPIED_UNIT_COUNT: usize = 16;

/// See [`varve_proto::DataRequest::Clone`].
pub(crate) fn clone_units<D: Disk>(
    database: &Database<D>,
    (source, target): (&ObjectReference, &ObjectReference),
    offsets: Range<u64>,
    method: CloneMethod,
) -> Result<DataOutput, Failure> {
    let Database { disk, index, .. } = database;
    let indexes = get_unit_range(offsets.clone());
    let mut source =
        LockedObject::lock_at_epoch(database, source, indexes.clone(), Access::Shared)?;
    let target = LockedObject::lock_at_epoch(database, target, ALL_UNITS, Access::Exclusive)
        .map_err(|failure| match failure {
            // The client would take the source for lost.
            Failure::Refused(error) if error.is_data_loss() => {
                DataError::Failed(format!("cannot use the clone {}: {error}", target.id)).into()
            }
            failure => failure,
        })?;
    // A crash must not take from the source what the clone has got.
    database.commit_records(index.get_object_position(source.id))?;
    let (listed_units, mut end_index) =
        index.list_units(disk, source.id, indexes.start, MAX_LISTED_UNIT_COUNT)?;
    let mut units = UnitRows::new();
    for (unit_index, unit) in listed_units.into_iter().filter(|it| indexes.contains(&it.0)) {
        if method == CloneMethod::Copy && units.len() == MAX_COPIED_UNIT_COUNT {
            end_index = unit_index;
            break;
        } else if target.read_unit_row(unit_index)? != unit {
            units.insert(unit_index, unit);
        }
    }
    let end_offset = offsets.end.min(end_index.saturating_mul(STRIPE_UNIT_BYTES));
    if units.is_empty() {
        return Ok(DataOutput::Cloned { status: target.row.status, end_offset });
    }
    match method {
        CloneMethod::Copy => copy_units(&mut source, &target, &mut units, offsets)?,
        CloneMethod::Link => link_file(&source, &target)?,
    }
    let file = disk.open_or_create_object(target.id)?;
    let synced_position = database.sync_object(target.id, &file, target.row.is_name_durable)?;
    let damage = units.values().any(|unit| unit.has_bad_blocks).then_some(Damage::BadBlocks);
    let change = Change { units, synced_position, ..Change::default() };
    let row = database.append_change(target.id, change, |mut row, version| {
        row.status.size = row.length.min(source.row.status.size);
        row.status.modify_time = source.row.status.modify_time;
        row.status.version = Some(version);
        (row.is_name_durable, row.damage) = (true, row.damage.or(damage));
        if method == CloneMethod::Link {
            row.history = ObjectHistory::LinkedClone;
        }
        Some(row)
    })?;
    Ok(DataOutput::Cloned { status: row.expect("a clone keeps its object").status, end_offset })
}

fn link_file<D: Disk>(source: &LockedObject<D>, target: &LockedObject<D>) -> Result<(), Failure> {
    let database = source.database;
    database.flush_deferred_operations(source.id)?;
    let Some(file) = database.disk.open_object(source.id)? else { return Ok(()) };
    // A replay of the source's operations would change the clone.
    source.finalize_file(&file)?;
    database.commit_records(database.index.get_object_position(source.id))?;
    Ok(database.disk.link_object(source.id, target.id)?)
}

/// Writes the bytes of `units` to `target`. Bad blocks stay bad, so that another copy can restore them.
fn copy_units<D: Disk>(
    source: &mut LockedObject<D>,
    target: &LockedObject<D>,
    units: &mut UnitRows,
    offsets: Range<u64>,
) -> Result<(), Failure> {
    let (database, disk) = (source.database, &source.database.disk);
    // All remaining bytes must fit, so that a clone that cannot succeed does not fill the disk.
    let target_usage = target.read_file_usage()?;
    let get_bytes = |usage: Option<FileUsage>| usage.map_or(0, |it| it.allocated_bytes);
    let missing_bytes =
        get_bytes(source.read_file_usage()?).saturating_sub(get_bytes(target_usage));
    let remaining_bytes = (offsets.end - offsets.start).next_multiple_of(STRIPE_UNIT_BYTES);
    let block_count: usize =
        units.iter().map(|(index, unit)| list_blocks(*index, unit).len()).sum();
    let bytes = missing_bytes.min(remaining_bytes).max(block_count as u64 * BLOCK_BYTES);
    let _admission =
        database.admit_write(None, Space { bytes, object_count: target_usage.is_none().into() })?;
    let file = disk.open_or_create_object(target.id)?;
    for (&unit_index, unit) in units {
        let blocks = read_unit(source, unit_index, unit)?;
        for run in list_blocks(unit_index, unit).chunk_by(|left, right| left + 1 == *right) {
            let offset = run[0] * BLOCK_BYTES;
            let bytes = &blocks.bytes[(offset % STRIPE_UNIT_BYTES) as usize..];
            disk.write_range(&file, offset, &bytes[..run.len() * BLOCK_BYTES as usize])?;
        }
        unit.has_bad_blocks = !blocks.bad_indexes.is_empty();
        // A torn block has no checksum that its bytes could fail.
        let is_torn = |block: &u64| unit.checksums.get_checksum(*block) == Checksum::TORN;
        let lost_blocks = Vec::from_iter(blocks.bad_indexes.into_iter().filter(is_torn));
        unit.checksums.set_checksums(lost_blocks.into_iter().map(|block| (block, Checksum::LOST)));
    }
    Ok(())
}

/// Returns the indexes of the blocks of `unit` that are not holes.
fn list_blocks(unit_index: u64, unit: &UnitRow) -> Vec<u64> {
    let offsets = unit_index * STRIPE_UNIT_BYTES..unit.get_end(unit_index);
    let blocks = get_block_range(offsets);
    blocks.filter(|block| unit.checksums.get_checksum(*block) != Checksum::HOLE).collect()
}
