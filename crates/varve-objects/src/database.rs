//! Keeps the journal, the index and the object files consistent across crashes.
//!
//! An operation that changes readable bytes of a file is *deferred* until its record is durable.
//! Any other may precede its record, because the index hides it.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use varve_proto::{ClientId, DiskVersion, ObjectId, STRIPE_UNIT_BYTES, Space, SpaceGrant};

use crate::disk::{Disk, hash_inode};
use crate::failure::{Failure, Stopped};
use crate::grants::Grants;
use crate::incarnations::Incarnations;
use crate::index::Index;
use crate::journal::{CommitError, Journal};
use crate::range_lock::RangeLocks;
use crate::record::{FileOperation, IndexUpdate, ObjectUpdate, Record};
use crate::replay::replay_journal;
use crate::row::{Damage, ObjectRow, UnitRows};
use crate::scrub::ScrubState;
use crate::stamp_waiters::StampWaiters;
use crate::store::StoreSettings;
use crate::sync_group::SyncGroups;
use crate::write_ids::WriteIdUpdate;
use crate::write_order::WriteOrder;

/// With less space that no client was granted, the journal reuses its segments instead of growing.
const MIN_JOURNAL_GROWTH_BYTES: u64 = 64 << 20;
const OBJECT_MUTEX_COUNT: usize = 4096;

type Callback = Box<dyn FnOnce() + Send>;

/// An atomic change to one object, apart from its [`ObjectRow`].
#[derive(Default)]
pub(crate) struct Change {
    /// The units from this index on are removed. It exceeds the indexes in `units`.
    pub first_removed_unit: Option<u64>,
    pub units: UnitRows,
    pub applied_operations: Vec<FileOperation>,
    pub deferred_operations: Vec<FileOperation>,
    /// From [`Database::sync_object`].
    pub synced_position: u64,
    pub write_ids: Option<WriteIdUpdate>,
}

/// Keeps the space of a running write from all others.
pub(crate) struct Admission<'a> {
    grants: &'a Mutex<Grants>,
    cost: Space,
}

impl Drop for Admission<'_> {
    fn drop(&mut self) {
        self.grants.lock().finish_write(self.cost);
    }
}

#[derive(Default)]
struct Waiters {
    callbacks: Vec<Callback>,
    has_committer: bool,
}

pub(crate) struct Database<D: Disk> {
    pub disk: D,
    pub index: Index,
    pub journal: Journal<D::JournalStorage>,
    pub incarnations: Incarnations,
    pub range_locks: RangeLocks,
    pub sync_groups: SyncGroups,
    pub stamp_waiters: StampWaiters,
    pub write_order: WriteOrder,
    pub settings: StoreSettings,
    /// Locked before `deferred_operations`. The free space is measured under this lock, so that no
    /// write ends in between.
    pub grants: Mutex<Grants>,
    pub scrub: Mutex<ScrubState>,
    pub disk_error_count: AtomicU64,
    /// Held to change an object's rows, and to apply its deferred operations.
    object_mutexes: Vec<Mutex<()>>,
    /// With the end positions of their records. Records are appended under this lock, so that its
    /// holder sees the same ones here, in the journal and in the index.
    deferred_operations: Mutex<FxHashMap<ObjectId, VecDeque<(u64, FileOperation)>>>,
    waiters: Mutex<Waiters>,
    checkpoint_mutex: Mutex<()>,
}

impl<D: Disk> Database<D> {
    /// Replays the records after the checkpoint, and starts an incarnation.
    pub(crate) fn recover_disk(disk: D, settings: StoreSettings) -> anyhow::Result<Self> {
        let (index, journal) = replay_journal(&disk, settings.checkpoint_bytes)?;
        let grants = Grants::new(settings.open_lease_term, index.get_grant_bound());
        let starts = disk
            .append_incarnation(journal.get_end_position())
            .context("cannot record the incarnation")?;
        Ok(Self {
            disk,
            index,
            journal,
            incarnations: Incarnations::from_starts(&starts),
            range_locks: RangeLocks::default(),
            sync_groups: SyncGroups::default(),
            stamp_waiters: StampWaiters::default(),
            write_order: WriteOrder::new(settings.max_reorder_delay),
            settings,
            grants: Mutex::new(grants),
            scrub: Mutex::default(),
            disk_error_count: AtomicU64::new(0),
            object_mutexes: (0..OBJECT_MUTEX_COUNT).map(|_| Mutex::default()).collect(),
            deferred_operations: Mutex::default(),
            waiters: Mutex::default(),
            checkpoint_mutex: Mutex::default(),
        })
    }

    fn lock_object(&self, id: ObjectId) -> MutexGuard<'_, ()> {
        self.object_mutexes[usize::from(hash_inode(id.inode)) % OBJECT_MUTEX_COUNT].lock()
    }

    pub(crate) fn report_disk_error(&self, error: &io::Error) {
        tracing::error!(%error, "a disk operation failed");
        self.disk_error_count.fetch_add(1, Relaxed);
    }

    /// See [`Grants::admit_write`].
    pub(crate) fn admit_write(
        &self,
        reservation: Option<(ClientId, Space)>,
        cost: Space,
    ) -> Result<(Option<Admission<'_>>, SpaceGrant), Failure> {
        if cost == Space::ZERO {
            return Ok((None, SpaceGrant::default()));
        }
        let mut grants = self.grants.lock();
        let free = self.disk.get_space()?.get_free_space();
        let available = free - grants.get_withheld_space() - cost;
        self.journal.allow_growth(available.bytes >= MIN_JOURNAL_GROWTH_BYTES);
        let grant = grants.admit_write(reservation, cost, free)?;
        Ok((Some(Admission { grants: &self.grants, cost }), grant))
    }

    /// See [`Grants::renew_grant`]. The result is valid once all records so far are durable.
    pub(crate) fn renew_grant(
        &self,
        holder: ClientId,
        retained: Space,
        desired: Option<Space>,
        uptime: Duration,
    ) -> io::Result<SpaceGrant> {
        let mut grants = self.grants.lock();
        let free = self.disk.get_space()?.get_free_space();
        let grant = grants.renew_grant(holder, retained, desired, free, uptime);
        if let Some(bound) = grants.take_new_bound() {
            let _order = self.deferred_operations.lock();
            let update = IndexUpdate::GrantBound(bound);
            let record =
                Record { update, operations: Vec::new(), synced_position: 0, previous_position: 0 };
            self.index.add_update(self.journal.append_record(&record), record.update);
        }
        Ok(grant)
    }

    /// Appends a record, and returns the new row. `update_row` gets the latest row with its new
    /// length, and the record's version. It returns `None` to remove the object.
    pub(crate) fn append_change(
        &self,
        id: ObjectId,
        change: Change,
        update_row: impl FnOnce(ObjectRow, DiskVersion) -> Option<ObjectRow>,
    ) -> io::Result<Option<ObjectRow>> {
        let _guard = self.lock_object(id);
        let mut row = self.index.read_object(&self.disk, id)?.unwrap_or_default();
        row.length = self.compute_length(id, row.length, &change)?;
        row.status.size = row.status.size.min(row.length);
        let previous_position = row.record_position;
        let Change { first_removed_unit, units, synced_position, write_ids, .. } = change;
        let operations = [&change.applied_operations[..], &change.deferred_operations].concat();
        let is_write_in_place = synced_position > 0 && !units.is_empty();
        let may_be_repaired =
            row.damage == Some(Damage::BadBlocks) && (is_write_in_place || !operations.is_empty());

        let mut deferred_operations = self.deferred_operations.lock();
        // A journal that contains the first byte of a record contains all of it.
        let position = self.journal.get_end_position() + 1;
        let row = update_row(row, DiskVersion { position, incarnation: self.incarnations.current })
            .map(|row| ObjectRow { record_position: position, ..row });
        let update = ObjectUpdate { row, first_removed_unit, units };
        let update = IndexUpdate::Object { id, update, write_ids };
        let record = Record { update, operations, synced_position, previous_position };
        let position = self.journal.append_record(&record);
        self.index.add_update(position, record.update);
        for operation in change.deferred_operations {
            deferred_operations.entry(id).or_default().push_back((position, operation));
        }
        drop(deferred_operations);
        if may_be_repaired {
            self.scrub.lock().request_recheck(id, false);
        }
        Ok(row)
    }

    /// Returns the end of the last unit after `change`. Copies with equal stamps therefore have
    /// equal lengths, whatever truncations they have missed.
    fn compute_length(&self, id: ObjectId, old_length: u64, change: &Change) -> io::Result<u64> {
        let mut length = old_length;
        if let Some(first_index) = change.first_removed_unit {
            length = self.index.find_length(&self.disk, id, first_index)?;
        }
        while length > 0
            && let last_index = (length - 1) / STRIPE_UNIT_BYTES
            && let Some(unit) = change.units.get(&last_index)
        {
            if !unit.is_hole() {
                length = unit.get_end(last_index);
                break;
            }
            length = self.index.find_length(&self.disk, id, last_index)?;
        }
        let last_unit = change.units.iter().rfind(|(_, unit)| !unit.is_hole());
        Ok(length.max(last_unit.map_or(0, |(index, unit)| unit.get_end(*index))))
    }

    /// Returns the operations that the file of `id` may lack, in order.
    pub(crate) fn get_deferred_operations(&self, id: ObjectId) -> VecDeque<(u64, FileOperation)> {
        self.deferred_operations.lock().get(&id).cloned().unwrap_or_default()
    }

    /// Commits and applies all deferred operations of `id`.
    pub(crate) fn flush_deferred_operations(&self, id: ObjectId) -> Result<(), Stopped> {
        let Some((position, _)) = self.get_deferred_operations(id).pop_back() else {
            return Ok(());
        };
        self.commit_records(position)?;
        self.apply_object_operations(id, position)
    }

    fn apply_object_operations(&self, id: ObjectId, durable_position: u64) -> Result<(), Stopped> {
        let _guard = self.lock_object(id);
        let mut operations = self.get_deferred_operations(id);
        operations.retain(|(position, _)| *position <= durable_position);
        for (_, operation) in &operations {
            operation.apply_to_disk(&self.disk, id).map_err(|error| {
                self.journal.stop_on_failure(format!(
                    "cannot apply a journal record to object {id}: {error}"
                ))
            })?;
        }
        let mut queues = self.deferred_operations.lock();
        if let Some(queue) = queues.get_mut(&id) {
            queue.drain(..operations.len());
            if queue.is_empty() {
                queues.remove(&id);
            }
        }
        Ok(())
    }

    /// Applies the deferred operations of all objects up to `durable_position`.
    pub(crate) fn apply_operations(&self, durable_position: u64) -> Result<(), Stopped> {
        let ids: Vec<_> = self.deferred_operations.lock().keys().copied().collect();
        ids.into_iter().try_for_each(|id| self.apply_object_operations(id, durable_position))
    }

    /// Makes `file` durable. Returns the position up to which it has all operations on `id`.
    pub(crate) fn sync_object(
        &self,
        id: ObjectId,
        file: &D::File,
        is_name_durable: bool,
    ) -> Result<u64, Stopped> {
        let queues = self.deferred_operations.lock();
        let position = match queues.get(&id) {
            Some(queue) => queue[0].0 - 1,
            None => self.journal.get_end_position(),
        };
        drop(queues);
        let mut result = self.disk.sync_object(file);
        if !is_name_durable {
            result = result.and_then(|()| self.disk.sync_object_name(id));
        }
        result.map_err(|error| {
            self.journal.stop_on_failure(format!("fsync of object {id} failed: {error}"))
        })?;
        Ok(position)
    }

    /// Returns once the journal is durable up to `position`.
    pub(crate) fn commit_records(&self, position: u64) -> Result<(), Stopped> {
        loop {
            let checkpoint_position = self.journal.get_checkpoint_position();
            match self.journal.commit_records(position) {
                Ok(()) => return Ok(()),
                Err(CommitError::Stopped) => return Err(Stopped),
                Err(CommitError::CheckpointRequired) => {
                    self.advance_checkpoint(checkpoint_position)?
                }
            }
        }
    }

    /// Calls `callback` once all records so far are durable, and never after a failure. One thread
    /// commits for all callers; the others return at once.
    pub(crate) fn call_when_durable(&self, callback: Callback) {
        let mut waiters = self.waiters.lock();
        waiters.callbacks.push(callback);
        if std::mem::replace(&mut waiters.has_committer, true) {
            return;
        }
        while !waiters.callbacks.is_empty() {
            let callbacks = std::mem::take(&mut waiters.callbacks);
            // `run_checkpoints` reports a failure.
            let _ = MutexGuard::unlocked(&mut waiters, || {
                let position = self.journal.get_end_position();
                self.commit_records(position)?;
                callbacks.into_iter().for_each(|callback| callback());
                self.apply_operations(position)
            });
        }
        waiters.has_committer = false;
    }

    /// Makes one attempt to move the checkpoint past `old_position`, and pauses if there is no
    /// space for that or nothing to release.
    pub(crate) fn advance_checkpoint(&self, old_position: u64) -> Result<(), Stopped> {
        let _guard = self.checkpoint_mutex.lock();
        if self.journal.get_checkpoint_position() > old_position {
            return Ok(());
        }
        let stop_server =
            |error| self.journal.stop_on_failure(format!("cannot write a checkpoint: {error}"));
        let prefix = self.journal.get_durable_prefix()?;
        if prefix.position == old_position {
            return self.disk.wait_for_space().map_err(stop_server);
        }
        self.apply_operations(prefix.position)?;
        self.disk.sync_all_objects().map_err(stop_server)?;
        match self.index.write_checkpoint(&self.disk, prefix.position, None) {
            Ok(()) => self.journal.release_prefix(prefix),
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                self.disk.wait_for_space().map_err(stop_server)?;
            }
            Err(error) => return Err(stop_server(error)),
        }
        Ok(())
    }
}
