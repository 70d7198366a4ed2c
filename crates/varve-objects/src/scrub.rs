//! Checks all blocks in the background, and computes the checksums of torn ones, and of those
//! from earlier formats.
//!
//! A pass reads from the device, at each start of the server and every seven days. It also reads all
//! blocks of an object in which a read has found a bad one.

use std::collections::{BTreeMap, BTreeSet};

use varve_proto::{OBJECT_BUCKET_COUNT, ObjectId};

use crate::checksum::{BLOCK_BYTES, Checksum};
use crate::database::{Change, Database};
use crate::disk::Disk;
use crate::failure::Failure;
use crate::object::LockedObject;
use crate::range_lock::{ALL_UNITS, Access};
use crate::read::read_uncached_unit;
use crate::row::{Damage, ObjectHistory, UnitRow};
use crate::store::Store;

const LISTING_OBJECT_COUNT: usize = 4096;
/// Further changed objects keep their damage until the next pass.
const MAX_RECHECK_COUNT: usize = 1 << 16;

/// What the scrubber shares with requests.
#[derive(Default)]
pub(crate) struct ScrubState {
    pub scrubbed_bytes: u64,
    pub pass_count: u64,
    pub request_count: u64,
    /// The `request_count` at the start of the last complete pass.
    finished_request_count: u64,
    /// Damaged objects to check next: with true, a read has found a new bad block, and otherwise a
    /// change may have repaired the object.
    recheck_objects: BTreeMap<ObjectId, bool>,
}

impl ScrubState {
    pub(crate) fn is_requested(&self) -> bool {
        self.finished_request_count < self.request_count
    }

    pub(crate) fn request_recheck(&mut self, id: ObjectId, has_new_damage: bool) {
        if self.recheck_objects.len() < MAX_RECHECK_COUNT {
            *self.recheck_objects.entry(id).or_default() |= has_new_damage;
        }
    }
}

#[derive(Default)]
struct Pass {
    request_count: u64,
    finished_bucket_count: u16,
    last_object: Option<ObjectId>,
    listed_objects: BTreeSet<ObjectId>,
}

/// The progress of a scrub. Its owner sets the pace.
pub struct Scrubber {
    first_bucket_index: u16,
    pass: Option<Pass>,
    object: Option<ObjectScrub>,
}

impl Scrubber {
    /// `random` selects where passes start, so that a server that restarts often covers all objects.
    pub fn new(random: u16) -> Self {
        Self { first_bucket_index: random % OBJECT_BUCKET_COUNT, pass: None, object: None }
    }

    /// Does nothing if a pass is running.
    pub fn start_pass(&mut self) {
        self.pass.get_or_insert_default();
    }

    /// Checks up to 1 MiB. Returns the bytes that were read, or `None` if there is no work.
    pub fn run_step<D: Disk>(&mut self, store: &Store<D>) -> Option<u64> {
        let Some(object) = &mut self.object else {
            return self.select_object(store).map(|()| 0);
        };
        let database = &store.database;
        let byte_count = object.check_next_unit(database).unwrap_or_else(|failure| {
            store.report_failure(failure);
            None
        });
        database.commit_records(database.index.get_object_position(object.id)).ok()?;
        if byte_count.is_none() {
            self.object = None;
        }
        let byte_count = byte_count.unwrap_or(0);
        store.database.scrub.lock().scrubbed_bytes += byte_count;
        Some(byte_count)
    }

    /// Takes one step towards the next object. Returns `None` if there is no work.
    fn select_object<D: Disk>(&mut self, store: &Store<D>) -> Option<()> {
        let mut state = store.database.scrub.lock();
        let request_count = state.request_count;
        if state.is_requested()
            && self.pass.as_ref().is_none_or(|pass| pass.request_count < request_count)
        {
            self.pass = Some(Pass { request_count, ..Pass::default() });
        }
        let next_object = state
            .recheck_objects
            .pop_first()
            .map(|(id, _)| id)
            .or_else(|| self.pass.as_mut()?.listed_objects.pop_first());
        if let Some(id) = next_object {
            self.object = Some(ObjectScrub { id, next_unit_index: 0, is_intact: true });
            return Some(());
        }
        let pass = self.pass.as_mut()?;
        if pass.finished_bucket_count == OBJECT_BUCKET_COUNT {
            state.pass_count += 1;
            state.finished_request_count = state.finished_request_count.max(pass.request_count);
            self.pass = None;
            return None;
        }
        drop(state);
        let Database { disk, index, .. } = &store.database;
        let bucket_index =
            (self.first_bucket_index + pass.finished_bucket_count) % OBJECT_BUCKET_COUNT;
        pass.listed_objects =
            match index.list_objects(disk, bucket_index, pass.last_object, LISTING_OBJECT_COUNT) {
                Ok(ids) => ids,
                Err(error) => {
                    // The owner pauses before the retry.
                    store.report_failure(error.into());
                    return None;
                }
            };
        pass.last_object = pass.listed_objects.last().copied();
        pass.finished_bucket_count += u16::from(pass.last_object.is_none());
        Some(())
    }
}

struct ObjectScrub {
    id: ObjectId,
    next_unit_index: u64,
    is_intact: bool,
}

impl ObjectScrub {
    /// Returns the bytes that were read, or `None` at the end of the object.
    fn check_next_unit<D: Disk>(&mut self, database: &Database<D>) -> Result<Option<u64>, Failure> {
        let (units, end_index) =
            database.index.list_units(&database.disk, self.id, self.next_unit_index, 1)?;
        self.next_unit_index = end_index;
        let Some(&index) = units.keys().next() else {
            return if end_index == u64::MAX {
                self.finish_object(database).map(|()| None)
            } else {
                Ok(Some(0))
            };
        };
        // A shared lock suffices to change the row, because it keeps the contents unchanged.
        let mut object =
            LockedObject::lock_units(database, self.id, index..index + 1, Access::Shared)?;
        if object.row.damage > Some(Damage::BadBlocks)
            || object.row.history == ObjectHistory::LinkedClone
        {
            return Ok(None);
        }
        object.is_being_scrubbed = true;
        let old_unit = object.read_unit_row(index)?;
        let blocks = read_uncached_unit(&mut object, index, &old_unit)?;
        let has_bad_blocks = !blocks.bad_indexes.is_empty();
        self.is_intact &= !has_bad_blocks;
        let mut unit = UnitRow { has_bad_blocks, ..old_unit.clone() };
        let contents = blocks.indexes.clone().zip(blocks.bytes.chunks(BLOCK_BYTES as usize));
        let stored_blocks =
            contents.filter(|(block, _)| old_unit.checksums.get_checksum(*block) != Checksum::HOLE);
        unit.checksums.set_checksums(
            stored_blocks.map(|(block, bytes)| (block, Checksum::from_block(bytes))),
        );
        if !has_bad_blocks && unit != old_unit {
            let change = Change { units: [(index, unit)].into(), ..Change::default() };
            database.append_change(self.id, change, |row, _| Some(row))?;
        }
        Ok(Some(blocks.bytes.len() as u64))
    }

    fn finish_object<D: Disk>(&self, database: &Database<D>) -> Result<(), Failure> {
        let row = database.index.read_object(&database.disk, self.id)?.unwrap_or_default();
        if row.damage.is_none() && !row.is_deleted() {
            return Ok(());
        }
        let mut object = LockedObject::lock_units(database, self.id, ALL_UNITS, Access::Exclusive)?;
        // The requests that the row of a deleted copy refuses name an incarnation up to its own.
        if let ObjectHistory::Deleted { incarnation } = object.row.history
            && incarnation != database.incarnations.current
        {
            return object.delete_object(None);
        }
        // A read may have found a bad block behind the scrub.
        let is_intact =
            self.is_intact && database.scrub.lock().recheck_objects.get(&self.id) != Some(&true);
        if is_intact && object.row.damage == Some(Damage::BadBlocks) {
            object.set_damage(None)?;
        }
        Ok(())
    }
}
