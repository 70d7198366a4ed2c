//! The index: its stored rows, and the updates that no checkpoint has stored yet.
//!
//! Every lookup reads memory before the disk, because a checkpoint moves rows in that direction.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::Bound;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use varve_proto::codec::encode_value;
use varve_proto::{ClientId, ObjectId, Space, WriteId};

use crate::disk::{Disk, IndexWrite, get_bucket_index};
use crate::record::{IndexUpdate, ObjectUpdate};
use crate::row::{
    CheckpointRow, DAMAGE_TABLE, OBJECT_TABLE, ObjectRow, UnitRow, UnitRows, decode_key,
    decode_row, encode_bucket_key, encode_damage_row, encode_object_key, encode_unit_key,
    encode_unit_keys, read_row,
};
use crate::write_ids::{UnitId, WriteIds};

/// Rows that a listing of objects reads before it skips the remaining units of an object.
const OBJECT_LISTING_ROW_COUNT: usize = 256;

impl CheckpointRow {
    fn apply_update(&mut self, position: u64, update: &IndexUpdate) {
        assert!(position > self.position, "update at {position} follows {}", self.position);
        self.position = position;
        match update {
            IndexUpdate::Object { id, write_ids: Some(write_ids), .. } => {
                self.write_ids.apply_update(*id, write_ids, position);
            }
            IndexUpdate::Object { .. } => {}
            IndexUpdate::GrantBound(bound) => self.grant_bound = *bound,
        }
    }
}

/// The merged updates of each object, with the position of the last.
#[derive(Default)]
struct MergedUpdates(FxHashMap<ObjectId, (u64, ObjectUpdate)>);

impl MergedUpdates {
    fn from_updates<'a>(updates: impl IntoIterator<Item = &'a (u64, Arc<IndexUpdate>)>) -> Self {
        let mut merged = Self::default();
        updates.into_iter().for_each(|(position, update)| merged.add_update(*position, update));
        merged
    }

    fn add_update(&mut self, position: u64, update: &IndexUpdate) {
        if let IndexUpdate::Object { id, update, .. } = update {
            let (last_position, merged) = self.0.entry(*id).or_default();
            *last_position = position;
            merged.merge_update(update);
        }
    }

    fn get_update(&self, id: ObjectId) -> Option<&ObjectUpdate> {
        self.0.get(&id).map(|(_, update)| update)
    }
}

struct State {
    /// With all `updates`.
    checkpoint: CheckpointRow,
    damaged_objects: BTreeSet<ObjectId>,
    /// Since the last checkpoint, in journal order, each with the end position of its record.
    updates: VecDeque<(u64, Arc<IndexUpdate>)>,
    merged_updates: MergedUpdates,
}

/// What the disk holds after the latest attempt at a checkpoint, if that succeeds.
struct StoredState {
    checkpoint: CheckpointRow,
    /// Includes those of earlier attempts.
    damaged_objects: BTreeSet<ObjectId>,
}

pub(crate) struct Index {
    state: Mutex<State>,
    /// Locked before `state`.
    stored: Mutex<StoredState>,
}

impl Index {
    /// The updates after `checkpoint`, which is that of `disk`, must be added again.
    pub(crate) fn open_disk(disk: &impl Disk, checkpoint: CheckpointRow) -> io::Result<Self> {
        let rows = disk.list_index_rows(vec![DAMAGE_TABLE]..vec![DAMAGE_TABLE + 1], usize::MAX)?;
        let damaged_objects = BTreeSet::from_iter(rows.iter().map(|(key, _)| decode_key(key).0));
        let state = State {
            checkpoint: checkpoint.clone(),
            damaged_objects: damaged_objects.clone(),
            updates: VecDeque::new(),
            merged_updates: MergedUpdates::default(),
        };
        Ok(Self { state: state.into(), stored: StoredState { checkpoint, damaged_objects }.into() })
    }

    /// Updates must be added in journal order.
    pub(crate) fn add_update(&self, position: u64, update: IndexUpdate) {
        let mut state = self.state.lock();
        state.checkpoint.apply_update(position, &update);
        if let IndexUpdate::Object { id, update, .. } = &update {
            match update.row.and_then(|row| row.damage) {
                Some(_) => state.damaged_objects.insert(*id),
                None => state.damaged_objects.remove(id),
            };
        }
        state.merged_updates.add_update(position, &update);
        state.updates.push_back((position, Arc::new(update)));
    }

    pub(crate) fn get_grant_bound(&self) -> Space {
        self.state.lock().checkpoint.grant_bound
    }

    pub(crate) fn get_damaged_object_count(&self) -> u64 {
        self.state.lock().damaged_objects.len() as u64
    }

    pub(crate) fn list_damaged_objects(
        &self,
        after: Option<ObjectId>,
        max_count: usize,
    ) -> Vec<ObjectId> {
        let range = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        self.state.lock().damaged_objects.range(range).take(max_count).copied().collect()
    }

    /// Returns the journal position at which the rows of `id` are durable.
    pub(crate) fn get_object_position(&self, id: ObjectId) -> u64 {
        self.state.lock().merged_updates.0.get(&id).map_or(0, |(position, _)| *position)
    }

    /// See [`WriteIds::is_duplicate`].
    pub(crate) fn is_duplicate(&self, unit: UnitId, holder: ClientId, id: WriteId) -> bool {
        WriteIds::is_duplicate(&self.state.lock().checkpoint.write_ids, unit, holder, id)
    }

    pub(crate) fn list_write_ids(&self, unit: UnitId) -> Vec<(ClientId, WriteId)> {
        self.state.lock().checkpoint.write_ids.list_ids(unit)
    }

    pub(crate) fn read_object(
        &self,
        disk: &impl Disk,
        id: ObjectId,
    ) -> io::Result<Option<ObjectRow>> {
        if let Some(update) = self.state.lock().merged_updates.get_update(id) {
            return Ok(update.row);
        }
        read_row(disk, &encode_object_key(id))
    }

    pub(crate) fn read_unit(
        &self,
        disk: &impl Disk,
        id: ObjectId,
        unit_index: u64,
    ) -> io::Result<UnitRow> {
        if let Some(update) = self.state.lock().merged_updates.get_update(id) {
            if let Some(unit) = update.units.get(&unit_index) {
                return Ok(unit.clone());
            } else if update.first_removed_unit.is_some_and(|first| first <= unit_index) {
                return Ok(UnitRow::default());
            }
        }
        Ok(read_row(disk, &encode_unit_key(id, unit_index))?.unwrap_or_default())
    }

    /// Returns the units that are not holes from `first_index` up to the returned index, which is
    /// `u64::MAX` at the end. They number at most twice `max_count`.
    pub(crate) fn list_units(
        &self,
        disk: &impl Disk,
        id: ObjectId,
        first_index: u64,
        max_count: usize,
    ) -> io::Result<(UnitRows, u64)> {
        let mut updated_units = UnitRows::new();
        let mut stored_end = u64::MAX;
        if let Some(update) = self.state.lock().merged_updates.get_update(id) {
            let units = update.units.range(first_index..).take(max_count);
            updated_units.extend(units.map(|(index, unit)| (*index, unit.clone())));
            stored_end = update.first_removed_unit.unwrap_or(u64::MAX).max(first_index);
        }
        let mut units = UnitRows::new();
        let keys = encode_unit_keys(id, first_index..stored_end);
        for (key, value) in disk.list_index_rows(keys, max_count)? {
            units.insert(decode_key(&key).1.expect("the key is a unit's"), decode_row(&value)?);
        }
        let get_end = |units: &UnitRows| units.keys().nth(max_count - 1).map(|index| index + 1);
        let end_index = get_end(&units).into_iter().chain(get_end(&updated_units)).min();
        let end_index = end_index.unwrap_or(u64::MAX);
        units.append(&mut updated_units);
        units.retain(|index, unit| *index < end_index && !unit.is_hole());
        Ok((units, end_index))
    }

    /// Returns the offset at which the units below `end_index` end.
    pub(crate) fn find_length(
        &self,
        disk: &impl Disk,
        id: ObjectId,
        mut end_index: u64,
    ) -> io::Result<u64> {
        while end_index > 0 {
            let mut updated_index = None;
            let mut stored_end = end_index;
            if let Some(update) = self.state.lock().merged_updates.get_update(id) {
                updated_index = update.units.range(..end_index).next_back().map(|entry| *entry.0);
                stored_end = stored_end.min(update.first_removed_unit.unwrap_or(u64::MAX));
            }
            let stored_key = disk.find_last_index_key(encode_unit_keys(id, 0..stored_end))?;
            let Some(index) = stored_key.and_then(|key| decode_key(&key).1).max(updated_index)
            else {
                break;
            };
            let unit = self.read_unit(disk, id, index)?;
            if !unit.is_hole() {
                return Ok(unit.get_end(index));
            }
            end_index = index;
        }
        Ok(0)
    }

    /// Returns the next `max_count` objects of `bucket_index`. Some may have been removed.
    pub(crate) fn list_objects(
        &self,
        disk: &impl Disk,
        bucket_index: u16,
        mut after: Option<ObjectId>,
        max_count: usize,
    ) -> io::Result<BTreeSet<ObjectId>> {
        let is_listed =
            |id: &ObjectId| get_bucket_index(id.inode) == bucket_index && Some(*id) > after;
        let mut ids: BTreeSet<_> =
            self.state.lock().merged_updates.0.keys().copied().filter(is_listed).collect();
        let mut stored_ids = BTreeSet::new();
        while stored_ids.len() < max_count {
            let start = match after {
                Some(id) => encode_unit_key(id, u64::MAX),
                None => encode_bucket_key(OBJECT_TABLE, bucket_index),
            };
            let end = encode_bucket_key(OBJECT_TABLE, bucket_index + 1);
            let rows = disk.list_index_rows(start..end, OBJECT_LISTING_ROW_COUNT)?;
            stored_ids.extend(rows.iter().map(|(key, _)| decode_key(key).0));
            after = stored_ids.last().copied();
            if rows.len() < OBJECT_LISTING_ROW_COUNT {
                break;
            }
        }
        ids.append(&mut stored_ids);
        Ok(ids.into_iter().take(max_count).collect())
    }

    /// Stores the updates up to `position`, all of which have been added. With `new_log_id`, the
    /// journal continues in an empty log.
    pub(crate) fn write_checkpoint(
        &self,
        disk: &impl Disk,
        position: u64,
        new_log_id: Option<u64>,
    ) -> io::Result<()> {
        let StoredState { checkpoint, damaged_objects } = &mut *self.stored.lock();
        let state = self.state.lock();
        let updates =
            Vec::from_iter(state.updates.iter().take_while(|it| it.0 <= position).cloned());
        drop(state);
        // An attempt that failed has applied some.
        let applied_count = updates.partition_point(|(end, _)| *end <= checkpoint.position);
        for (position, update) in &updates[applied_count..] {
            checkpoint.apply_update(*position, update);
        }
        if let Some(log_id) = new_log_id {
            checkpoint.position = position;
            checkpoint.log_offset = position;
            checkpoint.log_header.log_id = log_id;
        }
        assert_eq!(checkpoint.position, position, "the checkpoint must end at a record");
        let mut writes = vec![checkpoint.encode_row()];
        let mut damage_changes = BTreeMap::new();
        for (id, (_, update)) in MergedUpdates::from_updates(&updates).0 {
            encode_rows(id, &update, &mut writes);
            let is_damaged = update.row.is_some_and(|row| row.damage.is_some());
            if is_damaged || damaged_objects.contains(&id) {
                damaged_objects.insert(id);
                damage_changes.insert(id, is_damaged);
                writes.push(encode_damage_row(id, is_damaged));
            }
        }
        disk.write_index_rows(writes)?;
        for (id, _) in damage_changes.iter().filter(|(_, is_damaged)| !**is_damaged) {
            damaged_objects.remove(id);
        }

        let mut state = self.state.lock();
        state.updates.drain(..updates.len());
        let remaining_updates = MergedUpdates::from_updates(&state.updates);
        let stored_updates = std::mem::replace(&mut state.merged_updates, remaining_updates);
        // Freeing the updates is slow, so the lock goes first.
        drop(state);
        drop(stored_updates);
        Ok(())
    }
}

fn encode_rows(id: ObjectId, update: &ObjectUpdate, writes: &mut Vec<IndexWrite>) {
    let key = encode_object_key(id);
    writes.push(match &update.row {
        Some(row) => IndexWrite::Put { key, value: encode_value(row) },
        None => IndexWrite::Delete(key),
    });
    if let Some(first) = update.first_removed_unit {
        writes.push(IndexWrite::DeleteRange(encode_unit_keys(id, first..u64::MAX)));
    }
    writes.extend(update.units.iter().map(|(index, unit)| unit.encode_row(id, *index)));
}
