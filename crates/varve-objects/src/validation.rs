//! The checks of a request that need no object.

use std::fmt::Display;

use varve_proto::{
    DataError, DataRequest, MAX_DATA_PAYLOAD_BYTES, MAX_FILE_BYTES, MAX_LISTED_OBJECT_COUNT,
    MAX_WRITE_RANGE_COUNT, OBJECT_BUCKET_COUNT, ObjectRange, STRIPE_UNIT_BYTES, StampChange,
    UnitImage, UnitStamp, list_unit_indexes,
};

use crate::checksum::{BLOCK_BYTES, get_unit_range};
use crate::disk::get_bucket_index;

const MAX_UNIT_INDEX: u64 = MAX_FILE_BYTES / STRIPE_UNIT_BYTES - 1;

pub(crate) fn validate_request(
    request: &DataRequest,
    payload_bytes: usize,
) -> Result<(), DataError> {
    match request {
        DataRequest::Read { range, .. } => {
            check_limit("read length", range.length as usize, MAX_DATA_PAYLOAD_BYTES)?;
            check_limit("end offset", range.get_end(), MAX_FILE_BYTES)
        }
        DataRequest::Allocate { range, .. } => {
            check_limit("end offset", range.get_end(), MAX_FILE_BYTES)
        }
        DataRequest::Write { header, shared, .. } => {
            check_write(&header.ranges, payload_bytes, shared.is_some())
        }
        DataRequest::FencedWrite { header, .. } => check_write(&header.ranges, payload_bytes, true),
        DataRequest::MirrorWrite { payload_tag: Some(_), .. } if payload_bytes == 0 => {
            Err(DataError::PayloadNotStaged)
        }
        DataRequest::MirrorWrite { header, id, stamps, .. } => {
            check_write(&header.ranges, payload_bytes, id.is_some())?;
            check_stamp_changes(&header.ranges, stamps)
        }
        DataRequest::CheckSpace { header, .. } => {
            let byte_count = header.ranges.iter().map(|range| range.length as usize).sum();
            check_write(&header.ranges, byte_count, false)
        }
        DataRequest::ReadUnit { unit_index, .. }
        | DataRequest::ReadStaleUnit { unit_index, .. }
        | DataRequest::VerifyUnit { unit_index, .. } => {
            check_limit("unit index", *unit_index, MAX_UNIT_INDEX)
        }
        DataRequest::ReplaceUnit {
            unit: UnitImage { bad_block_offset: Some(offset), .. }, ..
        } => Err(DataError::Failed(format!("the replacement has a bad block at offset {offset}"))),
        DataRequest::ReplaceUnit { unit, .. }
        | DataRequest::RestoreUnit { unit, .. }
        | DataRequest::RestoreFromStaleUnit { unit, .. } => check_image(unit, payload_bytes),
        DataRequest::Clone { source, target, offsets, .. } => {
            if source.id == target.id {
                return Err(DataError::Failed(format!("object {} is its own clone", source.id)));
            }
            check_limit("start offset", offsets.start.saturating_add(1), offsets.end)?;
            check_limit("end offset", offsets.end, MAX_FILE_BYTES)
        }
        DataRequest::Delete { objects } => {
            check_limit("object count", objects.len(), MAX_LISTED_OBJECT_COUNT)
        }
        DataRequest::Inspect { objects } => {
            check_limit("object count", objects.len(), MAX_LISTED_OBJECT_COUNT)
        }
        DataRequest::List { bucket_index, after: Some(id) }
            if get_bucket_index(id.inode) != *bucket_index =>
        {
            Err(DataError::Failed(format!("object {id} is not in bucket {bucket_index}")))
        }
        DataRequest::List { bucket_index, .. } => {
            check_limit("bucket index", *bucket_index, OBJECT_BUCKET_COUNT - 1)
        }
        _ => Ok(()),
    }
}

fn check_limit<T: Ord + Display>(name: &str, value: T, limit: T) -> Result<(), DataError> {
    if value > limit {
        return Err(DataError::Failed(format!("{name} {value} exceeds the limit of {limit}")));
    }
    Ok(())
}

fn check_ranges(ranges: &[ObjectRange], payload_bytes: usize) -> Result<(), DataError> {
    check_limit("payload size", payload_bytes, MAX_DATA_PAYLOAD_BYTES)?;
    check_limit("range count", ranges.len(), MAX_WRITE_RANGE_COUNT)?;
    let mut previous_end = 0;
    for range in ranges {
        if range.length == 0 || range.offset < previous_end {
            return Err(DataError::Failed(format!(
                "{range:?} is empty or starts before offset {previous_end}"
            )));
        }
        previous_end = range.get_end();
    }
    check_limit("end offset", previous_end, MAX_FILE_BYTES)?;
    let total_bytes: usize = ranges.iter().map(|range| range.length as usize).sum();
    if total_bytes != payload_bytes {
        return Err(DataError::Failed(format!(
            "ranges of {total_bytes} bytes must match the payload of {payload_bytes} bytes"
        )));
    }
    Ok(())
}

fn check_write(
    ranges: &[ObjectRange],
    payload_bytes: usize,
    is_shared: bool,
) -> Result<(), DataError> {
    check_ranges(ranges, payload_bytes)?;
    let (Some(first), Some(last)) = (ranges.first(), ranges.last()) else {
        return Err(DataError::Failed("the write has no range".into()));
    };
    if is_shared {
        let units = get_unit_range(first.offset..last.get_end());
        check_limit("unit count of a shared write", units.end - units.start, 1)?;
    }
    Ok(())
}

fn check_stamp(stamp: UnitStamp) -> Result<(), DataError> {
    check_limit("unit length", stamp.length.into(), STRIPE_UNIT_BYTES)
}

fn check_stamp_changes(ranges: &[ObjectRange], stamps: &[StampChange]) -> Result<(), DataError> {
    let indexes = list_unit_indexes(ranges);
    if indexes.len() != stamps.len() {
        let message = format!("{} units have {} stamps", indexes.len(), stamps.len());
        return Err(DataError::Failed(message));
    }
    for (index, change) in indexes.iter().zip(stamps) {
        check_stamp(change.current)?;
        let start = index * STRIPE_UNIT_BYTES;
        let range_count = ranges.partition_point(|range| range.offset < start + STRIPE_UNIT_BYTES);
        let length = STRIPE_UNIT_BYTES.min(ranges[range_count - 1].get_end() - start) as u32;
        check_limit("written length", length.max(change.previous.length), change.current.length)?;
    }
    Ok(())
}

fn check_image(unit: &UnitImage, payload_bytes: usize) -> Result<(), DataError> {
    check_limit("unit index", unit.index, MAX_UNIT_INDEX)?;
    check_stamp(unit.stamp)?;
    check_ranges(&unit.ranges, payload_bytes)?;
    let start = unit.index * STRIPE_UNIT_BYTES;
    let end = start + u64::from(unit.stamp.length);
    let is_boundary = |offset: u64| {
        offset == end || ((start..end).contains(&offset) && offset.is_multiple_of(BLOCK_BYTES))
    };
    match unit.ranges.iter().find(|it| !is_boundary(it.offset) || !is_boundary(it.get_end())) {
        Some(range) => Err(DataError::Failed(format!(
            "{range:?} must consist of whole blocks between offsets {start} and {end}"
        ))),
        None => Ok(()),
    }
}
