//! One object under a range lock: the checks of a reference, epochs, truncations and damage.

use std::io;
use std::ops::Range;

use varve_proto::{
    DataEpoch, DataError, DiskVersion, ObjectId, ObjectReference, ObjectSummary, STRIPE_UNIT_BYTES,
    get_size_after_truncations,
};

use crate::checksum::{BLOCK_BYTES, Checksum};
use crate::database::{Change, Database};
use crate::disk::{Disk, FileUsage};
use crate::failure::Failure;
use crate::range_lock::{ALL_UNITS, Access, RangeGuard};
use crate::read::{read_blocks, read_unit};
use crate::record::FileOperation;
use crate::row::{Damage, ObjectHistory, ObjectRow, UnitRow, UnitRows};

/// The epoch and the locked units do not change. Writes to other units may change the length.
pub(crate) struct LockedObject<'a, D: Disk> {
    pub database: &'a Database<D>,
    pub id: ObjectId,
    pub row: ObjectRow,
    pub is_indexed: bool,
    /// The holder checks all blocks of the object.
    pub is_being_scrubbed: bool,
    _guard: RangeGuard<'a>,
}

impl<'a, D: Disk> LockedObject<'a, D> {
    pub(crate) fn lock_units(
        database: &'a Database<D>,
        id: ObjectId,
        units: Range<u64>,
        access: Access,
    ) -> io::Result<Self> {
        let _guard = database.range_locks.lock_units(id, units, access);
        let row = database.index.read_object(&database.disk, id)?;
        Ok(Self {
            database,
            id,
            row: row.unwrap_or_default(),
            is_indexed: row.is_some(),
            is_being_scrubbed: false,
            _guard,
        })
    }

    /// Locks the object at exactly `reference.epoch`, and applies the truncations that this requires.
    pub(crate) fn lock_at_epoch(
        database: &'a Database<D>,
        reference: &ObjectReference,
        units: Range<u64>,
        access: Access,
    ) -> Result<Self, Failure> {
        let object = Self::lock_with_any_history(database, reference, units, access)?;
        match object.row.history {
            ObjectHistory::DiscardedWrites => Err(DataError::DiscardedWrites.into()),
            _ => Ok(object),
        }
    }

    /// See [`varve_proto::DataRequest::AcceptDiscardedWrites`].
    pub(crate) fn accept_discarded_writes(
        database: &'a Database<D>,
        reference: &ObjectReference,
    ) -> Result<(), Failure> {
        let object =
            Self::lock_with_any_history(database, reference, ALL_UNITS, Access::Exclusive)?;
        if object.row.history == ObjectHistory::DiscardedWrites {
            // Another restore may discard the acceptance too.
            let history = ObjectHistory::from_reference(reference);
            let update_row = |row, _| Some(ObjectRow { history, ..row });
            database.append_change(object.id, Change::default(), update_row)?;
        }
        Ok(())
    }

    fn lock_with_any_history(
        database: &'a Database<D>,
        reference: &ObjectReference,
        units: Range<u64>,
        access: Access,
    ) -> Result<Self, Failure> {
        loop {
            let mut object = Self::lock_units(database, reference.id, units.clone(), access)?;
            object.check_reference(reference)?;
            if object.row.epoch == reference.epoch {
                return Ok(object);
            }
            drop(object);
            Self::lock_units(database, reference.id, ALL_UNITS, Access::Exclusive)?
                .advance_epoch(reference)?;
        }
    }

    fn check_epoch(&self, reference: &ObjectReference) -> Result<(), DataError> {
        if self.row.epoch > reference.epoch {
            return Err(DataError::StaleEpoch { current: self.row.epoch });
        }
        Ok(())
    }

    /// A restart may have restored an old disk, which has forgotten epochs and reuses stamps.
    fn check_incarnation(&self, reference: &ObjectReference) -> Result<(), DataError> {
        let current = self.database.incarnations.current;
        if reference.incarnation.is_some_and(|expected| expected != current) {
            return Err(DataError::WrongIncarnation { current });
        }
        Ok(())
    }

    fn check_reference(&mut self, reference: &ObjectReference) -> Result<(), Failure> {
        self.check_epoch(reference)?;
        let is_reset = self.is_reset_by(reference);
        // Requests omit confirmed truncations, so such an object would keep bytes that were truncated.
        let lacks_truncation = self.row.epoch < reference.confirmed_epoch && self.row.length > 0;
        // A discarded truncation may have removed committed bytes.
        let is_replaced = self.is_foreign(reference) && reference.version.is_some();
        if !self.contains_version(reference.version)
            || (lacks_truncation && !is_reset)
            || is_replaced
        {
            self.set_damage(self.row.damage.max(Some(Damage::Outdated)))?;
            return Err(DataError::OutdatedObject.into());
        }
        // A missing row is not recorded as damage, because the file may have been reclaimed.
        if (reference.version.is_some() && self.row.status.version.is_none())
            || (self.row.damage > Some(Damage::BadBlocks) && !is_reset)
        {
            return Err(DataError::MissingObject.into());
        }
        Ok(self.check_incarnation(reference)?)
    }

    /// Returns whether `reference` starts an epoch that relies on none of the object's bytes.
    fn is_reset_by(&self, reference: &ObjectReference) -> bool {
        get_size_after_truncations(&reference.truncations, self.row.epoch) == Some(0)
            || self.is_foreign(reference)
            || (reference.is_joining && self.row.epoch < reference.epoch)
    }

    /// See [`ObjectReference::foreign_epochs`].
    fn is_foreign(&self, reference: &ObjectReference) -> bool {
        let is_used = self.row.epoch > DataEpoch(0) || self.row.length > 0;
        let epochs = reference.foreign_epochs.iter().find(|it| it.contains(&self.row.epoch));
        let Some(epochs) = epochs.filter(|_| is_used) else { return false };
        if reference.version.is_none() || epochs.start == DataEpoch(0) {
            return true;
        }
        let was_reduced =
            !(self.row.epoch.0 - (epochs.start.0 - 1)).is_multiple_of(DataEpoch::STEP);
        let was_written = self.row.status.version != reference.version;
        let size = get_size_after_truncations(&reference.truncations, self.row.epoch);
        let is_short = size.map_or(was_reduced, |size| self.row.status.size < size);
        // A reduction may have spared this object, and a sparse file's objects can be short.
        // With discarded writes, an operator decides about the latter.
        (was_reduced && (was_written || is_short))
            || (was_written && is_short && !self.has_discarded_writes(reference))
    }

    /// The first overwrite of each lease, and each period of write-sharing, start an epoch. A writer
    /// that has crashed thus leaves only epochs and committed times that the inode has had.
    /// `reference` must have a later epoch than the object.
    fn has_discarded_writes(&self, reference: &ObjectReference) -> bool {
        match self.row.history {
            ObjectHistory::Overwritten { epoch, committed_time } => {
                committed_time > reference.committed_time
                    || reference.foreign_epochs.iter().any(|epochs| epochs.contains(&epoch))
            }
            history => history == ObjectHistory::DiscardedWrites,
        }
    }

    /// Returns whether the object was written in a foreign epoch, and no truncation bounds it. The
    /// inode is then write-shared, so a barrier would commit the size of the discarded writes.
    fn keeps_discarded_bytes(&self, reference: &ObjectReference) -> bool {
        reference.foreign_epochs.iter().any(|epochs| epochs.contains(&self.row.epoch))
            && self.row.status.version != reference.version
            && get_size_after_truncations(&reference.truncations, self.row.epoch).is_none()
    }

    /// Returns false if the disk or the row is from before `version`.
    fn contains_version(&self, version: Option<DiskVersion>) -> bool {
        let own_version = self.row.status.version;
        version.is_none_or(|version| {
            own_version == Some(version)
                || (self.database.incarnations.contains_version(version)
                    && own_version.is_none_or(|own_version| own_version > version))
        })
    }

    /// Creates a missing row too: its epoch refuses delayed writes.
    fn advance_epoch(mut self, reference: &ObjectReference) -> Result<(), Failure> {
        self.check_reference(reference)?;
        if self.row.epoch == reference.epoch {
            return Ok(());
        }
        let usage = self.read_file_usage()?;
        let file_length = usage.map(|usage| usage.length);
        // Such stamps do not describe the file, so the repair must not compare them.
        let has_invalid_stamps =
            self.row.damage == Some(Damage::LostRecord) || file_length.is_none();
        // A clone may own the file. A joining copy may have missed the truncation that gave it away.
        let is_linked = usage.is_some_and(|usage| usage.is_linked);
        let is_unusable = reference.is_joining && (has_invalid_stamps || is_linked);
        let size = match is_unusable || self.is_foreign(reference) {
            true => Some(0),
            false => get_size_after_truncations(&reference.truncations, self.row.epoch),
        };
        let size = size.unwrap_or(u64::MAX);
        let mut change = Change::default();
        if size < self.row.length {
            change.first_removed_unit = Some(size.div_ceil(STRIPE_UNIT_BYTES));
            change.units = self.truncate_unit(size)?;
        }
        let removes_file = is_linked && size == 0;
        if removes_file || size < self.row.length || size < file_length.unwrap_or(0) {
            change.deferred_operations.push(FileOperation::Shrink { length: size });
        }
        let history = match self.row.history {
            _ if size == 0 || self.row.is_deleted() => ObjectHistory::NoOverwrite,
            // The repair replaces each unit that differs from the primary's.
            _ if reference.is_joining => ObjectHistory::from_reference(reference),
            _ if self.has_discarded_writes(reference) || self.keeps_discarded_bytes(reference) => {
                tracing::error!(object = %self.id, "an object has discarded writes");
                ObjectHistory::DiscardedWrites
            }
            ObjectHistory::LinkedClone => ObjectHistory::NoOverwrite,
            history => history,
        };
        self.database.append_change(self.id, change, |row, _| {
            let damage = row.damage.filter(|damage| *damage == Damage::BadBlocks && size > 0);
            let is_name_durable = row.is_name_durable && !removes_file;
            Some(ObjectRow { epoch: reference.epoch, damage, history, is_name_durable, ..row })
        })?;
        // Writes to the new holes precede their records, so the file must shrink first.
        Ok(self.database.flush_deferred_operations(self.id)?)
    }

    /// Returns the new row of the unit that a truncation at `size` divides, if it changes.
    fn truncate_unit(&mut self, size: u64) -> Result<UnitRows, Failure> {
        let unit_index = size / STRIPE_UNIT_BYTES;
        let length = size % STRIPE_UNIT_BYTES;
        let mut unit = self.read_unit_row(unit_index)?;
        if length == 0 || length >= unit.stamp.length.into() {
            return Ok(UnitRows::new());
        }
        let block = size / BLOCK_BYTES;
        if !size.is_multiple_of(BLOCK_BYTES) && unit.checksums.get_checksum(block) != Checksum::HOLE
        {
            let blocks = read_blocks(self, &[(unit_index, unit.clone())].into(), block..block + 1)?;
            // A bad block stays unreadable, which must not prevent the truncation.
            let checksum = blocks.into_intact_bytes().map_or(Checksum::LOST, |bytes| {
                Checksum::from_block(&bytes[..(size % BLOCK_BYTES) as usize])
            });
            unit.has_bad_blocks |= checksum == Checksum::LOST;
            unit.checksums.set_checksums([(block, checksum)]);
        }
        unit.checksums.truncate_blocks(length.div_ceil(BLOCK_BYTES));
        unit.stamp.length = length as u32;
        Ok([(unit_index, unit)].into())
    }

    /// Syncs `file`, and appends a record after which no replay repeats the operations that it has.
    pub(crate) fn finalize_file(&self, file: &D::File) -> Result<(), Failure> {
        let synced_position = self.database.sync_object(self.id, file, self.row.is_name_durable)?;
        let change = Change { synced_position, ..Change::default() };
        self.database.append_change(self.id, change, |row, _| Some(row))?;
        Ok(())
    }

    pub(crate) fn read_file_length(&self) -> io::Result<Option<u64>> {
        let disk = &self.database.disk;
        disk.open_object(self.id)?.map(|file| disk.get_length(&file)).transpose()
    }

    pub(crate) fn read_file_usage(&self) -> io::Result<Option<FileUsage>> {
        let disk = &self.database.disk;
        disk.open_object(self.id)?.map(|file| disk.get_usage(&file)).transpose()
    }

    pub(crate) fn read_unit_row(&self, unit_index: u64) -> io::Result<UnitRow> {
        if unit_index * STRIPE_UNIT_BYTES >= self.row.length {
            return Ok(UnitRow::default());
        }
        self.database.index.read_unit(&self.database.disk, self.id, unit_index)
    }

    pub(crate) fn read_unit_rows(
        &self,
        unit_indexes: impl IntoIterator<Item = u64>,
    ) -> io::Result<UnitRows> {
        unit_indexes.into_iter().map(|index| Ok((index, self.read_unit_row(index)?))).collect()
    }

    pub(crate) fn set_damage(&mut self, damage: Option<Damage>) -> io::Result<()> {
        if self.row.damage != damage {
            match damage {
                Some(damage) => tracing::error!(object = %self.id, ?damage, "an object is damaged"),
                None => tracing::info!(object = %self.id, "an object is no longer damaged"),
            }
            let update_row = |row, _| Some(ObjectRow { damage, ..row });
            self.database.append_change(self.id, Change::default(), update_row)?;
            self.row.damage = damage;
        }
        Ok(())
    }

    /// Returns the summary if the object exists and the disk contains `version`. Checks the
    /// first unit after the end of the file, which finds one that is missing or truncated.
    pub(crate) fn inspect_object(
        mut self,
        version: Option<DiskVersion>,
    ) -> Result<Option<ObjectSummary>, Failure> {
        let id = self.id;
        let is_missing = version.is_some() && self.row.status.version.is_none();
        if is_missing || !self.contains_version(version) || self.row.is_deleted() {
            return Ok(None);
        }
        let file_length = self.read_file_length()?;
        if !self.is_indexed {
            return Ok(file_length.map(|length| ObjectRow { length, ..self.row }.to_summary(id)));
        }
        let size = self.row.length;
        let file_length = file_length.unwrap_or(0);
        let mut first_index = file_length / STRIPE_UNIT_BYTES;
        while file_length < size && first_index != u64::MAX && self.row.damage.is_none() {
            let units;
            (units, first_index) =
                self.database.index.list_units(&self.database.disk, id, first_index, 1)?;
            for (unit_index, unit) in units {
                read_unit(&mut self, unit_index, &unit)?;
            }
        }
        Ok(Some(self.row.to_summary(id)))
    }

    /// See [`varve_proto::DataRequest::DeleteCopy`].
    pub(crate) fn delete_copy(self, reference: &ObjectReference) -> Result<(), Failure> {
        self.check_epoch(reference)?;
        self.check_incarnation(reference)?;
        let history = ObjectHistory::Deleted { incarnation: self.database.incarnations.current };
        let row = ObjectRow { epoch: reference.epoch, history, ..Default::default() };
        self.delete_object(Some(row))
    }

    /// Deletes an object that no inode will list again. Its file is removed before the record, which
    /// frees space for a full journal. A crash may thus leave rows whose bytes are missing.
    pub(crate) fn reclaim_object(self) -> Result<(), Failure> {
        self.database.flush_deferred_operations(self.id)?;
        self.database.disk.remove_object(self.id)?;
        let change =
            Change { applied_operations: vec![FileOperation::Remove], ..self.plan_deletion() };
        self.database.append_change(self.id, change, |_, _| None)?;
        Ok(())
    }

    /// Removes the file once the record is durable, because the object may rejoin its stripe.
    pub(crate) fn delete_object(self, remaining_row: Option<ObjectRow>) -> Result<(), Failure> {
        let change =
            Change { deferred_operations: vec![FileOperation::Remove], ..self.plan_deletion() };
        self.database.append_change(self.id, change, |_, _| remaining_row)?;
        // Writes to the new holes precede their records, so the file must be removed first.
        Ok(self.database.flush_deferred_operations(self.id)?)
    }

    fn plan_deletion(&self) -> Change {
        Change { first_removed_unit: (self.row.length > 0).then_some(0), ..Change::default() }
    }
}
