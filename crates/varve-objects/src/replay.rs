//! The replay of the journal at a start. Damage to both copies of a record costs only the objects of
//! its batch.

use std::io;
use std::ops::Range;

use anyhow::Context;
use rustc_hash::{FxHashMap, FxHashSet};
use varve_log::{
    LogHeader, LogReader, Storage, read_log_header, restore_duplicates, write_log_header,
};
use varve_proto::codec::decode_next;
use varve_proto::{LogPosition, ObjectId};

use crate::disk::{Disk, IndexWrite};
use crate::index::Index;
use crate::journal::Journal;
use crate::record::{FileOperation, IndexUpdate, ObjectUpdate, Record};
use crate::row::{CheckpointRow, Damage, LOSS_KEY};

/// What [`visit_records`] has found, in journal positions.
pub struct LogExtent {
    pub end_position: u64,
    pub damaged_ranges: Vec<Range<u64>>,
}

impl LogExtent {
    pub fn check_integrity(&self) -> anyhow::Result<()> {
        let ranges = &self.damaged_ranges;
        anyhow::ensure!(ranges.is_empty(), "the journal is damaged at positions {ranges:?}");
        Ok(())
    }
}

/// Calls `visit_record` with each intact record from `start` on, and its end position. The log's
/// first byte has the journal position `log_offset`.
pub fn visit_records<R: serde::de::DeserializeOwned>(
    storage: &impl Storage,
    log_offset: u64,
    start: u64,
    mut visit_record: impl FnMut(R, u64) -> io::Result<()>,
) -> anyhow::Result<LogExtent> {
    let mut reader = LogReader::open_damaged(storage, LogPosition(start - log_offset))?;
    let mut extent = LogExtent { end_position: start, damaged_ranges: Vec::new() };
    loop {
        let batch = reader.read_intact_batch()?;
        if let Some(batch) = batch {
            let batch_end = log_offset + batch.position.0 + batch.records.len() as u64;
            let mut records = batch.records;
            while !records.is_empty() {
                let record = decode_next(&mut records)?;
                let position = batch_end - records.len() as u64;
                visit_record(record, position)
                    .with_context(|| format!("cannot replay journal position {position}"))?;
            }
        }
        let batch_bytes = batch.map_or(0, |batch| batch.records.len() as u64);
        let end_position = log_offset + reader.get_position().0;
        let skipped_range = extent.end_position..end_position - batch_bytes;
        extent.damaged_ranges.extend(Some(skipped_range).filter(|range| !range.is_empty()));
        extent.end_position = end_position;
        if batch_bytes == 0 {
            return Ok(extent);
        }
    }
}

/// Applies the records after the checkpoint to the objects' files and to the returned index.
pub(crate) fn replay_journal<D: Disk>(
    disk: &D,
    checkpoint_bytes: u64,
) -> anyhow::Result<(Index, Journal<D::JournalStorage>)> {
    let checkpoint = CheckpointRow::read_from_disk(disk)?;
    let CheckpointRow { position: start, log_offset, log_header, .. } = checkpoint;
    let index = Index::open_disk(disk, checkpoint)?;
    let storage = disk.get_journal_storage();
    if read_log_header(&storage).ok() != Some(log_header) {
        write_log_header(&storage, &log_header)?;
    }
    restore_duplicates(&storage, disk.get_space()?.free_bytes / 2)?;
    // This comes first, because it makes the records durable.
    let journal = Journal::open_storage(storage.clone(), log_offset, start, checkpoint_bytes)?;
    let mut obsolete_positions = FxHashMap::<ObjectId, u64>::default();
    // The positions and lengths of the truncations that no later one makes irrelevant.
    let mut truncations = FxHashMap::<ObjectId, Vec<(u64, u64)>>::default();
    let extent = visit_records(&storage, log_offset, start, |record: Record, position| {
        let Record { update, operations, synced_position, .. } = record;
        if let IndexUpdate::Object { id, .. } = update {
            let known = obsolete_positions.entry(id).or_default();
            *known = FileOperation::get_obsolete_position(&operations, synced_position, position)
                .max(*known);
            if let [FileOperation::Shrink { length }] = operations[..] {
                let truncations = truncations.entry(id).or_default();
                truncations.retain(|(_, earlier_length)| *earlier_length < length);
                truncations.push((position, length));
            }
        }
        Ok(())
    })?;
    let mut incomplete_objects = FxHashSet::default();
    visit_records(&storage, log_offset, start, |record: Record, position| {
        let Record { mut update, operations, previous_position, .. } = record;
        if let IndexUpdate::Object { id, ref mut update, .. } = update {
            if position > obsolete_positions[&id] {
                // Bytes that are truncated later would need space that other objects may have taken.
                let mut truncations = truncations.get(&id).into_iter().flatten();
                let end = truncations.find(|it| it.0 > position).map_or(u64::MAX, |it| it.1);
                for mut operation in operations {
                    if let FileOperation::Write { offset, data } = &mut operation {
                        data.truncate(end.saturating_sub(*offset) as usize);
                    }
                    operation.apply_to_disk(disk, id)?;
                }
            }
            // The loss of an object's last records is found by their disk version instead.
            let is_destroyed = |range: &Range<u64>| range.contains(&(previous_position - 1));
            if previous_position > 0
                && (extent.damaged_ranges.iter().any(is_destroyed)
                    || index.read_object(disk, id)?.is_none())
                && incomplete_objects.insert(id)
            {
                tracing::error!(object = %id, "an object has lost a record");
            }
            if incomplete_objects.contains(&id) && !mark_incomplete(update) {
                incomplete_objects.remove(&id);
            }
        }
        index.add_update(position, update);
        Ok(())
    })?;
    if let Some(journal) = journal {
        return Ok((index, journal));
    }

    let LogExtent { end_position, damaged_ranges } = extent;
    tracing::error!(?damaged_ranges, "the journal is damaged, and its other records were replayed");
    // A new ID invalidates all fragments of the old log. With a similar ID, a damaged one could pass.
    let log_id = fastrand::Rng::with_seed(log_header.log_id).u64(..);
    let log_header = LogHeader { log_id, ..log_header };
    disk.sync_all_objects()?;
    disk.write_index_rows(vec![IndexWrite::Put { key: LOSS_KEY.into(), value: Vec::new() }])?;
    index.write_checkpoint(disk, end_position, Some(log_header.log_id))?;
    write_log_header(&storage, &log_header)?;
    let journal = Journal::open_storage(storage, end_position, end_position, checkpoint_bytes)?;
    Ok((index, journal.context("the new journal is damaged")?))
}

/// Adapts an `update` of an object that lacks an earlier one. Returns whether it stays damaged.
fn mark_incomplete(update: &mut ObjectUpdate) -> bool {
    match &mut update.row {
        Some(row) if row.length > 0 => {
            row.damage = Some(Damage::LostRecord);
            true
        }
        _ => {
            update.first_removed_unit = Some(0);
            false
        }
    }
}
