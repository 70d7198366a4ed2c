//! Lists the blocks of an object that are not holes, from the index alone.

use varve_proto::{DataOutput, ObjectRange, ObjectReference, STRIPE_UNIT_BYTES};

use crate::checksum::{BLOCK_BYTES, Checksum, get_block_range};
use crate::database::Database;
use crate::disk::Disk;
use crate::failure::Failure;
use crate::object::LockedObject;
use crate::range_lock::Access;

/// A unit has up to 128 extents.
const MAX_UNIT_COUNT: u32 = 1024;

/// See [`varve_proto::DataRequest::ListExtents`].
pub(crate) fn list_extents<D: Disk>(
    database: &Database<D>,
    reference: &ObjectReference,
    first_index: u64,
    unit_count: u32,
) -> Result<DataOutput, Failure> {
    let object = LockedObject::lock_at_epoch(database, reference, 0..0, Access::Shared)?;
    let unit_count = unit_count.clamp(1, MAX_UNIT_COUNT) as usize;
    let (units, end_unit_index) =
        database.index.list_units(&database.disk, object.id, first_index, unit_count)?;
    let mut ranges = Vec::new();
    for (index, unit) in units {
        let blocks = get_block_range(index * STRIPE_UNIT_BYTES..unit.get_end(index));
        let blocks = Vec::from_iter(
            blocks.filter(|&block| unit.checksums.get_checksum(block) != Checksum::HOLE),
        );
        ranges.extend(blocks.chunk_by(|left, right| left + 1 == *right).map(|run| ObjectRange {
            offset: run[0] * BLOCK_BYTES,
            length: (run.len() as u64 * BLOCK_BYTES) as u32,
        }));
    }
    Ok(DataOutput::Extents { ranges, end_unit_index })
}
