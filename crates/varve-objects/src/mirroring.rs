//! The requests that change or export units: writes on the primary and on other copies, and the
//! transfer of whole units. Stamps keep the copies equal.
//!
//! # Rules for the copies of a file
//!
//! The inode lists the copies, and the client writes to all of them. The data epoch orders the changes
//! of that list.
//!
//! 1. Each copy has a server, that server's incarnation and a disk version, and is *in sync* or
//!    *joining*. One in-sync copy is the *primary*. Adding or removing a copy, or recording an
//!    incarnation, compares and raises the epoch, and keeps an exclusive lease. Write-sharing and an
//!    aborted lease set the flag `may_differ`.
//! 2. A server refuses an older epoch, another incarnation, and a disk version or confirmed truncation
//!    that it lacks.
//! 3. Each unit has a *stamp*: an epoch, a counter and a length. One stamp *covers* another if they are
//!    equal, or if it is greater and of the request's epoch. A torn unit has a stamp that equals no
//!    other.
//! 4. The primary gives each write its stamp, and sends it before it writes. Every other copy applies
//!    the write only if it has the previous stamp. A shared write of 32 KiB or more sends its bytes to
//!    all copies at once. The others hold them in memory, up to 256 MiB per server, until the stamps
//!    follow.
//! 5. A copy that then does not cover the primary's stamp gets the primary's whole unit.
//! 6. The client commits the copies' disk versions at the inode, in the same epoch. Only then does a
//!    sync or a shared write return. After a refusal, it rereads the inode and repeats the write.
//! 7. Without `may_differ`, a read uses any in-sync copy. With it, or under another client's lease, the
//!    client reads the primary, and applies rules 5 and 6.
//! 8. A client removes a copy that is unresponsive or has lost data, but only after another in-sync
//!    copy has confirmed its disk version. An in-sync copy without space for an unfinished write
//!    becomes the primary, and the client then applies rule 5 to the write's units. It is never
//!    removed.
//! 9. The worker adds a joining copy, compares all stamps and applies rule 5, while writes continue.
//!    Units that the copy already had are verified. Its commit requires the same epoch. It makes the
//!    copy in sync, and clears `may_differ` unless the file is write-shared.
//! 10. A move is rule 9, a verification of the remaining copies, and then a removal. The deletion of
//!     the old object is subject to rule 2, and removes the file only after its record is durable.
//! 11. A file that lacks a copy or has `may_differ` is in its shard's durable queue.
//! 12. The primary refuses a shared write that an overlapping one has [overtaken](crate::write_order).

use bytes::Bytes;
use varve_proto::{
    ClientId, DataOutput, ObjectId, ObjectRange, ObjectReference, ObjectStatus, STRIPE_UNIT_BYTES,
    Space, SpaceGrant, StampChange, Timestamp, UnitImage, UnitStamp, WriteHeader, WriteId,
    WriteTicket, compute_payload_checksum, list_unit_indexes,
};

use crate::checksum::{BLOCK_BYTES, Checksum, UNIT_BLOCK_COUNT, get_block_range, get_unit_range};
use crate::database::Database;
use crate::disk::Disk;
use crate::failure::Failure;
use crate::object::LockedObject;
use crate::range_lock::Access;
use crate::read::{get_checksums, read_uncached_unit, read_unit};
use crate::row::{UnitRow, UnitRows};
use crate::write::{Payload, Write, discard_holes, finalize_holes};
use crate::write_ids::WriteIdUpdate;
use crate::write_order::{UnitRange, WriteProof};

/// What a `Write` and a `MirrorWrite` have in common. It has passed `validate_request`.
pub(crate) struct WriteRequest<'a, D: Disk> {
    pub database: &'a Database<D>,
    pub holder: ClientId,
    pub reference: &'a ObjectReference,
    pub header: &'a WriteHeader,
    pub payload: &'a Bytes,
    /// With the client that has assigned it.
    pub id: Option<(ClientId, WriteId)>,
    /// Gets [`DataOutput::Stamps`].
    pub send_stamps: Option<&'a dyn Fn(DataOutput)>,
}

impl<'a, D: Disk> WriteRequest<'a, D> {
    /// Applies the write with new stamps, unless it is a duplicate. A shared write has a `time`.
    pub(crate) fn apply_as_primary(
        &self,
        time: Option<Timestamp>,
        mut proof: Option<WriteProof>,
    ) -> Result<DataOutput, Failure> {
        let (order, range) = (&self.database.write_order, self.get_written_range());
        proof.iter_mut().for_each(|proof| order.wait_for_earlier_tickets(&range, proof));
        let (object, old_units) = self.lock_units()?;
        let first_unit = range.unit;
        if self
            .id
            .is_some_and(|(holder, id)| self.database.index.is_duplicate(first_unit, holder, id))
        {
            return Ok(create_unchanged_output(object.row.status, &old_units));
        }
        if let Some(proof) = proof {
            let (unit_index, known_version) = (first_unit.1, self.reference.version);
            let may_be_overwritten = object.row.status.version != known_version
                && range.offsets.start < old_units[&unit_index].get_end(unit_index);
            order.admit_write(&range, proof, known_version, may_be_overwritten)?;
        }
        // No counter is reused, even after a failed write, which another copy may have applied.
        let counter = self.database.incarnations.create_unique_stamp(0).counter;
        let epoch = Some(self.reference.epoch);
        let mut new_units = old_units.clone();
        for range in &self.header.ranges {
            for (index, unit) in new_units.range_mut(get_unit_range(range.offset..range.get_end()))
            {
                let end = STRIPE_UNIT_BYTES.min(range.get_end() - index * STRIPE_UNIT_BYTES);
                unit.stamp =
                    UnitStamp { epoch, counter, length: unit.stamp.length.max(end as u32) };
            }
        }
        self.write_units(
            object,
            (old_units, new_units),
            proof.and_then(|it| it.ticket),
            |old_time| {
                time.map_or(old_time, |time| time.max(Timestamp(old_time.0.saturating_add(1))))
            },
        )
    }

    /// Applies the write to the units that have their previous stamp in `stamps`.
    pub(crate) fn apply_as_mirror(
        &self,
        stamps: &[StampChange],
        modify_time: Timestamp,
    ) -> Result<DataOutput, Failure> {
        let (mut object, mut old_units) = self.lock_units()?;
        let unit_index = self.get_first_unit_index();
        let previous = stamps[0].previous;
        if self.id.is_some()
            && previous.epoch == Some(self.reference.epoch)
            && old_units[&unit_index].stamp < previous
        {
            // Another client's write is most likely on its way, and cheaper than the whole unit.
            let waiter = self.database.stamp_waiters.add_waiter((object.id, unit_index), previous);
            drop(object);
            waiter.wait_for_stamp(self.database.settings.max_reorder_delay);
            (object, old_units) = self.lock_units()?;
        }
        let mut new_units = UnitRows::new();
        for ((index, unit), change) in old_units.iter().zip(stamps) {
            if unit.stamp == change.previous {
                new_units.insert(*index, UnitRow { stamp: change.current, ..unit.clone() });
            }
        }
        if new_units.is_empty() {
            return Ok(create_unchanged_output(object.row.status, &old_units));
        }
        self.write_units(object, (old_units, new_units), None, |old_time| old_time.max(modify_time))
    }

    /// See [`varve_proto::DataRequest::CheckSpace`].
    pub(crate) fn check_space(&self) -> Result<(), Failure> {
        let (object, units) = self.lock_units()?;
        let blocks = self.header.ranges.iter().map(|it| get_block_range(it.offset..it.get_end()));
        let holes =
            blocks.flat_map(|it| get_checksums(&units, it)).filter(|it| *it == Checksum::HOLE);
        let object_count = object.read_file_length()?.is_none().into();
        let cost = Space { bytes: holes.count() as u64 * BLOCK_BYTES, object_count };
        let grants = self.database.grants.lock();
        let free = self.database.disk.get_space()?.get_free_space();
        grants.check_space(Some((self.holder, self.header.reserved)), cost, free)?;
        Ok(())
    }

    fn get_first_unit_index(&self) -> u64 {
        self.header.ranges[0].offset / STRIPE_UNIT_BYTES
    }

    /// Meaningful only for a shared write, which lies in one unit.
    fn get_written_range(&self) -> UnitRange {
        let ranges = &self.header.ranges;
        let offsets = ranges[0].offset..ranges[ranges.len() - 1].get_end();
        UnitRange { unit: (self.reference.id, self.get_first_unit_index()), offsets }
    }

    fn lock_units(&self) -> Result<(LockedObject<'a, D>, UnitRows), Failure> {
        let indexes = list_unit_indexes(&self.header.ranges);
        let span = indexes[0]..indexes[indexes.len() - 1] + 1;
        let object =
            LockedObject::lock_at_epoch(self.database, self.reference, span, Access::Exclusive)?;
        let units = object.read_unit_rows(indexes)?;
        Ok((object, units))
    }

    /// Writes the part of the payload that lies in `new_units`, a subset of `old_units`.
    fn write_units(
        &self,
        mut object: LockedObject<D>,
        (mut old_units, new_units): (UnitRows, UnitRows),
        ticket: Option<WriteTicket>,
        update_time: impl Fn(Timestamp) -> Timestamp,
    ) -> Result<DataOutput, Failure> {
        let get_change = |(index, old): (&u64, &UnitRow)| StampChange {
            previous: old.stamp,
            current: new_units.get(index).unwrap_or(old).stamp,
        };
        let stamps = Vec::from_iter(old_units.iter().map(get_change));
        let mut payload = Payload::new(&self.header.ranges, self.payload, self.header.checksum);
        if new_units.len() < old_units.len() {
            payload.retain_blocks(|block| new_units.contains_key(&(block / UNIT_BLOCK_COUNT)));
            old_units.retain(|index, _| new_units.contains_key(index));
        }
        let end = payload.get_end();
        let unit_index = self.get_first_unit_index();
        let write_ids =
            self.id.map(|id| WriteIdUpdate { unit_index, is_replacement: false, ids: vec![id] });
        let is_atomic = self.id.is_some();
        let reservation = Some((self.holder, self.header.reserved));
        let overwrite_time = self.header.is_overwrite.then_some(self.reference.committed_time);
        let write = Write {
            payload,
            old_units,
            new_units,
            is_atomic,
            is_punch: self.header.is_punch,
            overwrite_time,
            write_ids,
            reservation,
        };
        let modify_time = update_time(object.row.status.modify_time);
        let send_stamps = || {
            if let Some(send_stamps) = self.send_stamps {
                send_stamps(DataOutput::Stamps { stamps: stamps.clone(), modify_time });
            }
        };
        let (status, grant) =
            write.apply_to_object(&mut object, send_stamps, |status, version| {
                status.size = status.size.max(end);
                status.modify_time = update_time(status.modify_time);
                status.version = Some(version);
            })?;
        if self.id.is_some() {
            self.database.write_order.record_write(
                &self.get_written_range(),
                ticket,
                status.version,
            );
        }
        self.database.stamp_waiters.wake_waiters((object.id, unit_index), stamps[0].current);
        Ok(DataOutput::Written { status, stamps, grant })
    }
}

fn create_unchanged_output(status: ObjectStatus, units: &UnitRows) -> DataOutput {
    let stamps = units.values().map(|it| StampChange { previous: it.stamp, current: it.stamp });
    DataOutput::Written { status, stamps: stamps.collect(), grant: SpaceGrant::default() }
}

/// One locked unit.
pub(crate) struct LockedUnit<'a, D: Disk> {
    object: LockedObject<'a, D>,
    index: u64,
    row: UnitRow,
}

impl<'a, D: Disk> LockedUnit<'a, D> {
    pub(crate) fn lock_at_epoch(
        database: &'a Database<D>,
        reference: &ObjectReference,
        index: u64,
        access: Access,
    ) -> Result<Self, Failure> {
        let object = LockedObject::lock_at_epoch(database, reference, index..index + 1, access)?;
        Ok(Self { row: object.read_unit_row(index)?, object, index })
    }

    pub(crate) fn lock_in_any_epoch(
        database: &'a Database<D>,
        id: ObjectId,
        index: u64,
    ) -> Result<Self, Failure> {
        let object = LockedObject::lock_units(database, id, index..index + 1, Access::Shared)?;
        Ok(Self { row: object.read_unit_row(index)?, object, index })
    }

    /// See [`varve_proto::DataRequest::ReadUnit`].
    pub(crate) fn export_image(mut self) -> Result<(DataOutput, Bytes), Failure> {
        let blocks = read_unit(&mut self.object, self.index, &self.row)?;
        let is_exported = |block: &u64| {
            self.row.checksums.get_checksum(*block) != Checksum::HOLE && !blocks.is_bad(*block)
        };
        let exported_blocks = Vec::from_iter(blocks.indexes.clone().filter(is_exported));
        let bytes = Bytes::from(blocks.bytes);
        let mut ranges = Vec::new();
        let mut parts = Vec::new();
        for run in exported_blocks.chunk_by(|left, right| left + 1 == *right) {
            let offset = run[0] * BLOCK_BYTES;
            let length =
                (run.len() as u64 * BLOCK_BYTES).min(self.row.get_end(self.index) - offset);
            ranges.push(ObjectRange { offset, length: length as u32 });
            parts.push(
                bytes.slice((offset % STRIPE_UNIT_BYTES) as usize..).slice(..length as usize),
            );
        }
        let payload = if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() };
        let unit = UnitImage {
            index: self.index,
            stamp: self.row.stamp,
            write_ids: self.object.database.index.list_write_ids((self.object.id, self.index)),
            ranges,
            bad_block_offset: blocks.bad_indexes.first().map(|block| block * BLOCK_BYTES),
            checksum: compute_payload_checksum(&[&payload]),
        };
        Ok((DataOutput::Unit { status: self.object.row.status, unit }, payload))
    }

    /// See [`varve_proto::DataRequest::VerifyUnit`].
    pub(crate) fn verify_blocks(mut self) -> Result<(), Failure> {
        Ok(read_uncached_unit(&mut self.object, self.index, &self.row)?
            .into_intact_bytes()
            .map(drop)?)
    }

    /// See [`varve_proto::DataRequest::ReplaceUnit`].
    pub(crate) fn replace_contents(
        self,
        image: &UnitImage,
        payload: &Bytes,
        source: ObjectStatus,
        committed_time: Timestamp,
        reservation: Option<(ClientId, Space)>,
    ) -> Result<DataOutput, Failure> {
        let Self { mut object, index, row } = self;
        let LockedObject { database, id, .. } = object;
        let previous = row.stamp;
        let is_punched = |block: &u64| {
            let offset = block * BLOCK_BYTES;
            row.checksums.get_checksum(*block) != Checksum::HOLE
                && !image
                    .ranges
                    .iter()
                    .any(|it| it.offset < offset + BLOCK_BYTES && offset < it.get_end())
        };
        let start = index * STRIPE_UNIT_BYTES;
        let blocks = get_block_range(start..start + u64::from(image.stamp.length));
        let punched_blocks = Vec::from_iter(blocks.filter(is_punched));
        let old_units = UnitRows::from([(index, row)]);
        if previous.covers_stamp(image.stamp, object.row.epoch) {
            return Ok(create_unchanged_output(object.row.status, &old_units));
        }
        let new_row = UnitRow { stamp: image.stamp, ..UnitRow::default() };
        let end = new_row.get_end(index);
        let size = if new_row.is_hole() { 0 } else { end.min(source.size) };
        let ids = image.write_ids.clone();
        let write = Write {
            payload: Payload::new(&image.ranges, payload, image.checksum),
            old_units,
            new_units: [(index, new_row)].into(),
            is_atomic: true,
            is_punch: false,
            overwrite_time: Some(committed_time),
            write_ids: Some(WriteIdUpdate { unit_index: index, is_replacement: true, ids }),
            reservation,
        };
        let (status, grant) = write.apply_to_object(
            &mut object,
            || {},
            |status, version| {
                status.size = status.size.max(size);
                status.modify_time = status.modify_time.max(source.modify_time);
                status.version = Some(version);
            },
        )?;
        if !image.write_ids.is_empty() {
            let range = UnitRange { unit: (id, index), offsets: start..end };
            database.write_order.record_write(&range, None, status.version);
        }
        if previous.length > 0 {
            finalize_holes(&object)?;
        }
        let runs = punched_blocks.chunk_by(|left, right| left + 1 == *right);
        let mut holes = Vec::from_iter(
            runs.map(|run| run[0] * BLOCK_BYTES..(run[0] + run.len() as u64) * BLOCK_BYTES),
        );
        if previous.length > image.stamp.length {
            holes.push(end.next_multiple_of(BLOCK_BYTES)..start + STRIPE_UNIT_BYTES);
        }
        if !holes.is_empty()
            && let Some(file) = database.disk.open_object(id)?
        {
            discard_holes(&mut object, &file, holes)?;
        }
        database.stamp_waiters.wake_waiters((id, index), image.stamp);
        let stamps = vec![StampChange { previous, current: image.stamp }];
        Ok(DataOutput::Written { status, stamps, grant })
    }

    /// See [`varve_proto::DataRequest::RestoreUnit`], or with `is_stale` `RestoreFromStaleUnit`.
    pub(crate) fn restore_blocks(
        self,
        image: &UnitImage,
        payload: &Bytes,
        is_stale: bool,
    ) -> Result<(), Failure> {
        let Self { mut object, index, row } = self;
        let mut blocks = read_unit(&mut object, index, &row)?;
        let mut payload = Payload::new(&image.ranges, payload, image.checksum);
        // A truncation changes only the length in a stamp.
        let is_longer_version = is_stale
            && image.stamp.length > row.stamp.length
            && row.stamp == UnitStamp { length: row.stamp.length, ..image.stamp };
        if is_longer_version {
            for (offset, bytes) in &mut payload.parts {
                bytes.truncate(row.get_end(index).saturating_sub(*offset) as usize);
            }
            payload.parts.retain(|(_, bytes)| !bytes.is_empty());
        }
        let mut restored_blocks = Vec::new();
        for (offset, bytes) in &payload.parts {
            for (block, bytes) in (offset / BLOCK_BYTES..).zip(bytes.chunks(BLOCK_BYTES as usize)) {
                if blocks.is_bad(block)
                    && (image.stamp == row.stamp
                        || is_longer_version
                        || (is_stale
                            && Checksum::from_block(bytes) == row.checksums.get_checksum(block)))
                {
                    restored_blocks.push(block);
                }
            }
        }
        payload.retain_blocks(|block| restored_blocks.contains(&block));
        if !payload.parts.is_empty() {
            let is_restored = |block: &mut u64| restored_blocks.contains(block);
            // As holes, the blocks are written at once, and need space: the file may lack them.
            object.database.flush_deferred_operations(object.id)?;
            let mut old_row = row.clone();
            let restored_blocks = blocks.bad_indexes.extract_if(.., is_restored);
            old_row.checksums.set_checksums(restored_blocks.map(|block| (block, Checksum::HOLE)));
            let has_bad_blocks = !blocks.bad_indexes.is_empty();
            let write = Write {
                payload,
                old_units: [(index, old_row)].into(),
                new_units: [(index, UnitRow { has_bad_blocks, ..row })].into(),
                is_atomic: true,
                is_punch: false,
                overwrite_time: None,
                write_ids: None,
                reservation: None,
            };
            write.apply_to_object(&mut object, || {}, |_, _| {})?;
            tracing::info!(object = %object.id, unit_index = index, "rewrote bad blocks");
        }
        Ok(blocks.into_intact_bytes().map(drop)?)
    }
}
