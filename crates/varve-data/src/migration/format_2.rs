//! Converts format 2, whose units had no stamps, and whose objects of format 1 could lack checksums.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use anyhow::Context;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use varve_log::{LogHeader, read_log_header};
use varve_objects::row::{
    CheckpointRow, Checksum, ChecksumPage, Damage, ObjectRow, UNIT_BLOCK_COUNT, UnitRow,
};
use varve_objects::{Disk, FileOperation, IndexWrite, get_bucket_index, visit_records};
use varve_proto::codec::{decode_next, decode_value, encode_value};
use varve_proto::{
    ClientId, DATA_BLOCK_BYTES, DataEpoch, DiskVersion, InodeId, OBJECT_BUCKET_COUNT, ObjectId,
    ObjectStatus, STRIPE_UNIT_BYTES, UnitStamp,
};

use crate::disk::LocalDisk;

const SERVER_KEY: &[u8] = b"S";
const OBJECT_TABLE: u8 = b'O';
const PAGE_TABLE: u8 = b'P';
const BATCH_ROW_COUNT: usize = 1 << 15;
const THREAD_COUNT: u16 = 8;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct ObjectState {
    epoch: DataEpoch,
    status: ObjectStatus,
    /// The file's length in format 1, lowered by truncations. Below it, a block without a checksum
    /// is not a hole. `status.size` omits it, because it may include uncommitted writes.
    legacy_size: u64,
    is_name_durable: bool,
    damage: Option<Damage>,
}

#[derive(Deserialize)]
enum Record {
    ChangeObject {
        inode: InodeId,
        state: Option<ObjectState>,
        first_removed_page: Option<u64>,
        pages: BTreeMap<u64, ChecksumPage>,
        _was_damaged: bool,
        /// No client of this format can send its write again.
        _write_id: Option<(ClientId, u64, u64)>,
        operations: Vec<FileOperation>,
        synced_position: u64,
    },
}

fn encode_bucket_key(table: u8, bucket_index: u16) -> Vec<u8> {
    [&[table, 0, 0][..], &bucket_index.to_be_bytes()].concat()
}

fn encode_key(table: u8, inode: InodeId) -> Vec<u8> {
    [encode_bucket_key(table, get_bucket_index(inode)), inode.0.to_be_bytes().into()].concat()
}

fn encode_page_key(inode: InodeId, page_index: u64) -> Vec<u8> {
    [encode_key(PAGE_TABLE, inode), page_index.to_be_bytes().into()].concat()
}

fn encode_page_keys(inode: InodeId, first_index: u64) -> Range<Vec<u8>> {
    encode_page_key(inode, first_index)..encode_page_key(inode, u64::MAX)
}

/// Returns the inode of an object's key, or the index of a page's.
fn decode_key(key: &[u8]) -> u64 {
    u64::from_be_bytes(*key.last_chunk().expect("the key ends with an integer"))
}

pub(super) fn create_server_row(position: u64) -> IndexWrite {
    let (damaged_object_count, writer_count) = (0u64, 0u64);
    let value = encode_value(&(position, damaged_object_count, writer_count));
    IndexWrite::Put { key: SERVER_KEY.into(), value }
}

/// Returns the row for a durable object file of format 1.
pub(super) fn create_object_row(inode: InodeId, epoch: DataEpoch, legacy_size: u64) -> IndexWrite {
    let state = ObjectState { epoch, legacy_size, is_name_durable: true, ..Default::default() };
    IndexWrite::Put { key: encode_key(OBJECT_TABLE, inode), value: encode_value(&state) }
}

pub(crate) fn convert_format_2(disk: &LocalDisk) -> anyhow::Result<()> {
    tracing::info!("converting the disk from format 2, which reads all blocks without checksums");
    if let Some(server_row) = disk.read_index_row(SERVER_KEY)? {
        replay_journal(disk, decode_next(&mut &server_row[..])?)?;
    }
    // An object of format 1 has no version, and gets one that follows those in its inode.
    let starts = disk.append_incarnation(CheckpointRow::read_from_disk(disk)?.position)?;
    let version = *starts.last().expect("a start was appended");
    let bucket_count = OBJECT_BUCKET_COUNT / THREAD_COUNT;
    std::thread::scope(|scope| {
        let start_thread = |index| {
            scope.spawn(move || {
                convert_buckets(disk, version, index * bucket_count..(index + 1) * bucket_count)
            })
        };
        let threads = Vec::from_iter((0..THREAD_COUNT).map(start_thread));
        threads.into_iter().try_for_each(|thread| thread.join().expect("the thread does not panic"))
    })
}

/// Applies the records from `start` on, and replaces the checkpoint by one with an empty log.
fn replay_journal(disk: &LocalDisk, start: u64) -> anyhow::Result<()> {
    let storage = disk.get_journal_storage();
    // A killed process leaves its last records in the page cache only.
    disk.sync_all_objects()?;
    let mut obsolete_positions = FxHashMap::<InodeId, u64>::default();
    let extent = visit_records(&storage, 0, start, |record, position| {
        let Record::ChangeObject { inode, operations, synced_position, .. } = record;
        let known = obsolete_positions.entry(inode).or_default();
        *known = FileOperation::get_obsolete_position(&operations, synced_position, position)
            .max(*known);
        Ok(())
    })?;
    extent.check_integrity()?;
    let mut writes = Vec::new();
    visit_records(&storage, 0, start, |record, position| {
        let Record::ChangeObject { inode, state, first_removed_page, pages, operations, .. } =
            record;
        if position > obsolete_positions[&inode] {
            let id = ObjectId { inode, index: 0 };
            operations.iter().try_for_each(|operation| operation.apply_to_disk(disk, id))?;
        }
        let key = encode_key(OBJECT_TABLE, inode);
        writes.push(match state {
            Some(state) => IndexWrite::Put { key, value: encode_value(&state) },
            None => IndexWrite::Delete(key),
        });
        let removed_keys = first_removed_page.map(|index| encode_page_keys(inode, index));
        writes.extend(removed_keys.map(IndexWrite::DeleteRange));
        for (index, page) in pages {
            let key = encode_page_key(inode, index);
            writes.push(IndexWrite::Put { key, value: encode_value(&page) });
        }
        Ok(())
    })?;
    let header = LogHeader { log_id: fastrand::u64(..), ..read_log_header(&storage)? };
    writes.push(CheckpointRow::new(extent.end_position + 1, header).encode_row());
    writes.push(IndexWrite::Delete(SERVER_KEY.into()));
    disk.sync_all_objects()?;
    Ok(disk.write_index_rows(writes)?)
}

fn convert_buckets(
    disk: &LocalDisk,
    version: DiskVersion,
    bucket_indexes: Range<u16>,
) -> anyhow::Result<()> {
    let mut start = encode_bucket_key(OBJECT_TABLE, bucket_indexes.start);
    let end = encode_bucket_key(OBJECT_TABLE, bucket_indexes.end);
    loop {
        let rows = disk.list_index_rows(start..end.clone(), BATCH_ROW_COUNT)?;
        let Some((last_key, _)) = rows.last() else { return Ok(()) };
        let mut writes = Vec::new();
        for (key, value) in &rows {
            let inode = InodeId(decode_key(key));
            let mut state: ObjectState = decode_value(value)?;
            state.status.version.get_or_insert(version);
            convert_object(disk, inode, state, &mut writes)
                .with_context(|| format!("cannot convert object {inode}"))?;
        }
        disk.write_index_rows(writes)?;
        start = last_key.clone();
    }
}

/// Adds to `writes`, and stores them when they are many. The object's old rows go last.
fn convert_object(
    disk: &LocalDisk,
    inode: InodeId,
    state: ObjectState,
    writes: &mut Vec<IndexWrite>,
) -> anyhow::Result<()> {
    let id = ObjectId { inode, index: 0 };
    let ObjectState { epoch, status, legacy_size, is_name_durable, damage } = state;
    let mut row = ObjectRow { epoch, status, is_name_durable, damage, ..ObjectRow::default() };
    let end = status.size.max(legacy_size);
    for index in 0..end.div_ceil(STRIPE_UNIT_BYTES) {
        let start = index * STRIPE_UNIT_BYTES;
        let mut unit = UnitRow::default();
        match disk.read_index_row(&encode_page_key(inode, index))? {
            Some(page) => unit.checksums = decode_value(&page)?,
            None if start >= legacy_size => continue,
            None => {}
        }
        add_missing_checksums(
            disk,
            id,
            start..legacy_size.min(start + STRIPE_UNIT_BYTES),
            &mut unit,
        )?;
        let is_stored = |block: &u64| unit.checksums.get_checksum(*block) != Checksum::HOLE;
        let Some(last_block) = (0..UNIT_BLOCK_COUNT).rfind(is_stored) else { continue };
        let length = ((last_block + 1) * DATA_BLOCK_BYTES).min(end - start) as u32;
        unit.stamp = UnitStamp { epoch: None, counter: fastrand::u64(..), length };
        row.length = unit.get_end(index);
        row.damage = row.damage.or(unit.has_bad_blocks.then_some(Damage::BadBlocks));
        writes.push(unit.encode_row(id, index));
        if writes.len() >= BATCH_ROW_COUNT {
            disk.write_index_rows(std::mem::take(writes))?;
        }
    }
    row.status.size = row.status.size.min(row.length);
    writes.extend(row.encode_rows(id));
    writes.push(IndexWrite::Delete(encode_key(OBJECT_TABLE, inode)));
    writes.push(IndexWrite::DeleteRange(encode_page_keys(inode, 0)));
    Ok(())
}

/// Computes the checksums that `unit` lacks at `offsets`, which start with the unit.
fn add_missing_checksums(
    disk: &LocalDisk,
    id: ObjectId,
    offsets: Range<u64>,
    unit: &mut UnitRow,
) -> io::Result<()> {
    let length = offsets.end.saturating_sub(offsets.start);
    let is_missing = |block: &u64| unit.checksums.get_checksum(*block) == Checksum::HOLE;
    let blocks = Vec::from_iter((0..length.div_ceil(DATA_BLOCK_BYTES)).filter(is_missing));
    if blocks.is_empty() {
        return Ok(());
    }
    let mut bytes = Vec::new();
    if let Some(file) = disk.open_object(id)? {
        let data_offset = rustix::fs::seek(&file, rustix::fs::SeekFrom::Data(offsets.start));
        if data_offset.is_ok_and(|offset| offset >= offsets.end) {
            return Ok(());
        }
        bytes = disk.read_range(&file, offsets.start, length as usize)?;
    }
    for block in blocks {
        let range = block * DATA_BLOCK_BYTES..length.min((block + 1) * DATA_BLOCK_BYTES);
        let contents = bytes.get(range.start as usize..range.end as usize);
        unit.has_bad_blocks |= contents.is_none();
        unit.checksums
            .set_checksums([(block, contents.map_or(Checksum::LOST, Checksum::from_block))]);
    }
    Ok(())
}
