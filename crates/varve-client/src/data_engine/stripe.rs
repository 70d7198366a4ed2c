//! Reads, writes and repairs of one stripe, which keep its copies equal.
//!
//! The primary orders the writes to each unit, and stamps them. Every operation that reveals a
//! stamp ends only when each other copy covers it: through the same write, or else through the
//! primary's whole unit. The caller then commits [`StripeAccess::get_summary`] in the same epoch.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, select_ok, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use varve_proto::{
    ClientId, DataError, DataOutput, DataRequest, DataState, InodeId, MonotonicTime, ObjectRange,
    ObjectReference, ObjectStatus, STRIPE_UNIT_BYTES, StampChange, Timestamp, UnitImage, UnitStamp,
    UnitSummary, WriteId, WriteSummary, list_unit_indexes,
};

use super::exchange::StampReceiver;
use super::space::compute_first_cost;
use super::stripe_copies::{PRIMARY, StripeCopies};
use super::{CopyError, CopyFailure, DataEngine, ObjectWrite, SpaceReservation};

/// A copy that differs most likely lacks a write that is on its way. These are the delays before
/// it is compared again.
const COMPARISON_DELAYS: [Duration; 3] =
    [Duration::ZERO, Duration::from_millis(2), Duration::from_millis(10)];
/// Whole units that one write transfers to one copy at a time.
const MAX_CONCURRENT_UNIT_COUNT: usize = 4;

/// One stripe of a file, in one data epoch. A *copy index* is a position in the stripe's list.
pub struct StripeAccess<'a>(pub(super) StripeCopies<'a>);

impl<'a> StripeAccess<'a> {
    pub fn new(
        engine: &'a DataEngine,
        inode: InodeId,
        data: &'a DataState,
        stripe_index: usize,
        deadline: MonotonicTime,
    ) -> Self {
        Self(StripeCopies {
            engine,
            inode,
            data,
            stripe_index,
            deadline,
            summary: Default::default(),
        })
    }

    /// Returns the file size, the time and the disk versions on which the results so far depend.
    pub fn get_summary(&self) -> WriteSummary {
        self.0.summary.lock().clone()
    }

    /// Runs `operation` on the copies from `first_index` on, concurrently and to its end.
    async fn run_on_copies<Operation: Future<Output = Result<(), CopyError>>>(
        &self,
        first_index: usize,
        operation: impl Fn(usize) -> Operation,
    ) -> Result<(), CopyError> {
        let operations = Vec::from_iter((first_index..self.0.list_copies().len()).map(operation));
        CopyError::merge_results(join_all(operations).await)
    }

    /// Makes the disjoint `writes` of an exclusive lease durable on all copies. None of them can
    /// take effect after a later request of this client, even if this call fails or is cancelled.
    pub(crate) async fn write_batch(
        &self,
        writes: &[ObjectWrite],
        reservation: &SpaceReservation,
    ) -> Result<(), CopyError> {
        if let Some(range) = ObjectWrite::find_contiguous_range(writes).filter(|_| writes.len() > 1)
        {
            let allocate_range = async |index| {
                let request = DataRequest::Allocate { object: self.0.locate_copy(index), range };
                self.0.execute_request(index, &request, &[]).await.map(drop)
            };
            self.run_on_copies(PRIMARY, &allocate_range).await?;
        }
        let copies = self.0.list_copies();
        if copies.len() > 1 && !copies.iter().any(|copy| reservation.covers_copy(copy.get_id())) {
            // A check costs less than reverting a write on the primary. It reserves nothing, so the
            // writes run one at a time.
            for write in writes {
                self.run_on_copies(PRIMARY + 1, |index| self.check_space(index, write)).await?;
                Box::pin(self.mirror_write(write, None, reservation)).await?;
            }
            return Ok(());
        }
        let writes =
            Vec::from_iter(writes.iter().map(|it| self.mirror_write(it, None, reservation)));
        CopyError::merge_results(join_all(writes).await)
    }

    /// Makes `write`, which lies in one unit, durable on all copies. It is applied once per `id`.
    pub(crate) async fn write_shared(
        &self,
        write: &ObjectWrite,
        id: WriteId,
        time: Timestamp,
    ) -> Result<(), CopyError> {
        // Reverting the primary's write would take a new epoch.
        self.run_on_copies(PRIMARY + 1, |index| self.check_space(index, write)).await?;
        self.mirror_write(write, Some((id, time)), &SpaceReservation::default()).await
    }

    /// Sends a request only if the grant is too small for `write`.
    async fn check_space(&self, index: usize, write: &ObjectWrite) -> Result<(), CopyError> {
        let StripeCopies { engine, data, .. } = self.0;
        let (copy, bytes) = (self.0.get_id(index), write.get_block_bytes());
        let (reserved, _reservation) =
            SpaceReservation::default().reserve_for_request(engine, data, copy, bytes);
        if reserved == compute_first_cost(data, copy, bytes) {
            return Ok(());
        }
        let header = write.create_header(0, reserved);
        let request = DataRequest::CheckSpace { object: self.0.locate_copy(index), header };
        Box::pin(self.0.execute_request(index, &request, &[])).await.map(drop)
    }

    async fn mirror_write(
        &self,
        write: &ObjectWrite,
        shared: Option<(WriteId, Timestamp)>,
        reservation: &SpaceReservation,
    ) -> Result<(), CopyError> {
        let checksum = self.0.engine.compute_checksum(&write.payload).await;
        let StripeCopies { engine, data, .. } = self.0;
        let create_header = |index| {
            let (reserved, own_reservation) = reservation.reserve_for_request(
                engine,
                data,
                self.0.get_id(index),
                write.get_block_bytes(),
            );
            (write.create_header(checksum, reserved), own_reservation)
        };
        let unit_indexes = list_unit_indexes(&write.ranges);
        // A `MirrorWrite` would record the ID as this client's.
        let original_holder = write.original_holder;
        let is_mirrored = original_holder.is_none();
        let other_indexes = PRIMARY + 1..if is_mirrored { self.0.list_copies().len() } else { 1 };
        // The concurrent requests of a batch already keep the network busy.
        let stage_payload = |index| {
            shared.and_then(|_| engine.stage_payload(self.0.get_id(index).server, &write.payload))
        };
        let staged_payloads = Vec::from_iter(other_indexes.clone().map(stage_payload));

        let write_primary = async |stamps_tag| {
            let (header, _own_reservation) = create_header(PRIMARY);
            let object = self.0.locate_copy(PRIMARY);
            let request = match shared.filter(|_| write.is_fenced) {
                Some((id, time)) => DataRequest::FencedWrite {
                    object,
                    header,
                    original_holder,
                    id,
                    time,
                    stamps_tag,
                    ticket: None,
                },
                None => DataRequest::Write { object, header, shared, stamps_tag },
            };
            let (output, _) = self.execute_on_primary(request, &write.payload).await?;
            self.decode_written(PRIMARY, output, unit_indexes.len())
        };
        // Returns the copy's stamps afterwards, unless the write has met a bad block.
        let write_copy = async |index, stamps, modify_time| {
            let (header, _own_reservation) = create_header(index);
            let (object, id) = (self.0.locate_copy(index), shared.map(|(id, _)| id));
            let payload_tag = staged_payloads[index - 1].as_ref().map(|it| it.take_tag());
            let request =
                DataRequest::MirrorWrite { object, header, id, stamps, modify_time, payload_tag };
            match self.0.send_mirror_write(index, request, &write.payload).await? {
                Err(DataError::DamagedObject { .. }) => Ok(None),
                reply => {
                    let (output, _) = self.0.check_reply(index, reply)?;
                    Ok::<_, CopyError>(Some(
                        self.decode_written(index, output, unit_indexes.len())?.1,
                    ))
                }
            }
        };
        let write_copies = |stamps: &Vec<StampChange>, time| {
            join_all(Vec::from_iter(
                other_indexes.clone().map(|it| write_copy(it, stamps.clone(), time)),
            ))
        };

        let receiver = (!other_indexes.is_empty())
            .then(|| StampReceiver::new(engine, self.0.get_id(PRIMARY).server));
        let mut primary_write = pin!(write_primary(receiver.as_ref().map(|it| it.tag)));
        let ((status, stamps), copy_results) = tokio::select! {
            biased;
            Some((stamps, time)) = async { receiver?.receive_stamps().await } => {
                let (result, copy_results) = futures::join!(primary_write, write_copies(&stamps, time));
                (result?, copy_results)
            }
            result = &mut primary_write => {
                let (status, stamps) = result?;
                let copy_results = match is_duplicate(&stamps) {
                    true => Vec::new(),
                    false => write_copies(&stamps, status.modify_time).await,
                };
                ((status, stamps), copy_results)
            }
        };

        // Only the durable `stamps` count. They differ from the early ones if the write was resent.
        let complete_copy = async |index: usize| {
            let own_stamps = copy_results[index - 1].as_ref().map_err(CopyError::clone)?;
            let is_covered = |position: usize| {
                let own_stamp = own_stamps.as_ref().map(|stamps| stamps[position].current);
                own_stamp.is_some_and(|it| {
                    it.covers_stamp(stamps[position].current, self.0.data.fencing.epoch)
                })
            };
            let positions = (0..stamps.len()).filter(|position| !is_covered(*position));
            let transfers = Vec::from_iter(
                positions.map(|it| self.transfer_unit(unit_indexes[it], index, reservation)),
            );
            let results = stream::iter(transfers).buffer_unordered(MAX_CONCURRENT_UNIT_COUNT);
            CopyError::merge_results(results.collect().await)
        };
        if is_duplicate(&stamps) || !is_mirrored {
            let compare_copy = |index| self.cover_stamp(index, unit_indexes[0], stamps[0].current);
            self.run_on_copies(PRIMARY + 1, compare_copy).await?;
        } else {
            self.run_on_copies(PRIMARY + 1, &complete_copy).await?;
        }
        self.record_unit(unit_indexes[stamps.len() - 1], stamps[stamps.len() - 1].current, status);
        Ok(())
    }

    fn decode_written(
        &self,
        index: usize,
        output: DataOutput,
        unit_count: usize,
    ) -> Result<(ObjectStatus, Vec<StampChange>), CopyError> {
        match output {
            DataOutput::Written { status, stamps, .. } if stamps.len() == unit_count => {
                self.0.record_status(index, status);
                Ok((status, stamps))
            }
            output => Err(self.0.reject_output(index, &output)),
        }
    }

    /// Raises the summary's size to the end of a unit that all copies have. The size in the
    /// primary's `status` may include other units that they lack.
    fn record_unit(&self, unit_index: u64, stamp: UnitStamp, status: ObjectStatus) {
        if stamp.length > 0 {
            let end = unit_index * STRIPE_UNIT_BYTES + u64::from(stamp.length);
            self.0.record_object_size(end.min(status.size));
        }
    }

    /// Sends `request`, and again with a ticket, or after rewriting the bad blocks that it has met.
    async fn execute_on_primary(
        &self,
        mut request: DataRequest,
        payload: &[Bytes],
    ) -> Result<(DataOutput, Bytes), CopyError> {
        let mut restored_offset = None;
        loop {
            match self.0.send_request(PRIMARY, &request, payload).await? {
                Err(DataError::Overtaken { ticket: new_ticket })
                    if let DataRequest::FencedWrite { ticket, original_holder: None, .. } =
                        &mut request =>
                {
                    *ticket = Some(new_ticket)
                }
                Err(DataError::DamagedObject { offset }) if Some(offset) > restored_offset => {
                    Box::pin(self.restore_unit(offset / STRIPE_UNIT_BYTES, PRIMARY)).await?;
                    restored_offset = Some(offset);
                }
                reply => return self.0.check_reply(PRIMARY, reply),
            }
        }
    }

    /// Reads `range`, which lies in one unit, from copies that may differ. The result is short if
    /// the unit ends inside it. An empty range only applies the epoch on all copies, and adds the
    /// primary's size to the summary.
    pub(crate) async fn read_mirrored(&self, range: ObjectRange) -> Result<Bytes, CopyError> {
        let unit_index = range.offset / STRIPE_UNIT_BYTES;
        let request = DataRequest::Read { object: self.0.locate_copy(PRIMARY), range };
        // Within an epoch, a stamp that covers another keeps doing so. It may thus be read first.
        let other_indexes = PRIMARY + 1..self.0.list_copies().len();
        let stamp_reads = Vec::from_iter(other_indexes.map(|it| self.read_stamp(it, unit_index)));
        let (reply, own_stamps) =
            futures::join!(self.execute_on_primary(request, &[]), join_all(stamp_reads));
        let (output, bytes) = reply?;
        let own_stamps = own_stamps.into_iter().collect::<Result<Vec<_>, _>>()?;
        let (status, stamp) = self.decode_data(PRIMARY, output)?;
        if range.length == 0 {
            self.0.record_object_size(status.size);
            return Ok(Bytes::new());
        }
        let compare_copy = async |index: usize| match own_stamps[index - 1]
            .covers_stamp(stamp, self.0.data.fencing.epoch)
        {
            true => Ok(()),
            false => Box::pin(self.cover_stamp(index, unit_index, stamp)).await,
        };
        self.run_on_copies(PRIMARY + 1, &compare_copy).await?;
        self.record_unit(unit_index, stamp, status);
        let length = stamp.length.saturating_sub((range.offset % STRIPE_UNIT_BYTES) as u32);
        Ok(limit_length(bytes, range.length.min(length)))
    }

    /// Reads `ranges` as [`Self::read_mirrored`] does, which makes the copies of their units equal.
    pub(crate) async fn equalize_units(&self, ranges: &[ObjectRange]) -> Result<(), CopyError> {
        let reads = Vec::from_iter(ranges.iter().map(|range| self.read_mirrored(*range)));
        let results = stream::iter(reads).buffer_unordered(MAX_CONCURRENT_UNIT_COUNT);
        CopyError::merge_results(results.map(|result| result.map(drop)).collect().await)
    }

    /// Returns those of `unit_indexes` in which the copies have different stamps.
    pub(crate) async fn list_differing_units(
        &self,
        unit_indexes: impl Iterator<Item = u64>,
    ) -> Result<Vec<u64>, CopyError> {
        let compare_unit = async |unit_index| {
            let indexes = 0..self.0.list_copies().len();
            let reads = Vec::from_iter(indexes.map(|index| self.read_stamp(index, unit_index)));
            let stamps = try_join_all(reads).await?;
            Ok(stamps.iter().any(|stamp| *stamp != stamps[0]).then_some(unit_index))
        };
        let results = try_join_all(Vec::from_iter(unit_indexes.map(&compare_unit))).await?;
        Ok(results.into_iter().flatten().collect())
    }

    fn decode_data(
        &self,
        index: usize,
        output: DataOutput,
    ) -> Result<(ObjectStatus, UnitStamp), CopyError> {
        let DataOutput::Data { status, stamp, .. } = output else {
            return Err(self.0.reject_output(index, &output));
        };
        // An empty object needs no version, and so stays usable on a new disk.
        let version = status.version.filter(|_| status.size > 0);
        self.0.record_status(index, ObjectStatus { version, ..status });
        Ok((status, stamp))
    }

    async fn read_stamp(&self, index: usize, unit_index: u64) -> Result<UnitStamp, CopyError> {
        let range = ObjectRange { offset: unit_index * STRIPE_UNIT_BYTES, length: 0 };
        let request = DataRequest::Read { object: self.0.locate_copy(index), range };
        let (output, _) = self.0.execute_request(index, &request, &[]).await?;
        Ok(self.decode_data(index, output)?.1)
    }

    /// Makes copy `index` cover `stamp`, which the primary has had.
    async fn cover_stamp(
        &self,
        index: usize,
        unit_index: u64,
        stamp: UnitStamp,
    ) -> Result<(), CopyError> {
        for delay in COMPARISON_DELAYS {
            self.0.engine.sleep(delay).await;
            if self
                .read_stamp(index, unit_index)
                .await?
                .covers_stamp(stamp, self.0.data.fencing.epoch)
            {
                return Ok(());
            }
        }
        self.copy_unit(unit_index, index).await
    }

    /// Makes copy `index` cover the primary's present stamp of a unit, which may be a hole.
    pub async fn copy_unit(&self, unit_index: u64, index: usize) -> Result<(), CopyError> {
        self.transfer_unit(unit_index, index, &SpaceReservation::default()).await
    }

    async fn transfer_unit(
        &self,
        unit_index: u64,
        index: usize,
        reservation: &SpaceReservation,
    ) -> Result<(), CopyError> {
        let read_primary = || self.read_unit(PRIMARY, self.0.locate_copy(PRIMARY), unit_index);
        let (mut source, mut unit, mut payload) = read_primary().await?;
        if unit.bad_block_offset.is_some() {
            Box::pin(self.restore_unit(unit_index, PRIMARY)).await?;
            (source, unit, payload) = read_primary().await?;
        }
        self.0.record_status(PRIMARY, source);
        let StripeCopies { engine, data, .. } = self.0;
        let (reserved, _own_reservation) =
            reservation.reserve_for_request(engine, data, self.0.get_id(index), STRIPE_UNIT_BYTES);
        let object = self.0.locate_copy(index);
        let request = DataRequest::ReplaceUnit { object, unit, source, reserved };
        let (output, _) = self.0.execute_request(index, &request, &[payload]).await?;
        self.decode_written(index, output, 1).map(drop)
    }

    /// Returns the shared writes that the primary has in a unit.
    pub(crate) async fn list_write_ids(
        &self,
        unit_index: u64,
    ) -> Result<Vec<(ClientId, WriteId)>, CopyError> {
        let (_, unit, _) = self.read_unit(PRIMARY, self.0.locate_copy(PRIMARY), unit_index).await?;
        Ok(unit.write_ids)
    }

    async fn read_unit(
        &self,
        index: usize,
        object: ObjectReference,
        unit_index: u64,
    ) -> Result<(ObjectStatus, UnitImage, Bytes), CopyError> {
        match self
            .0
            .execute_request(index, &DataRequest::ReadUnit { object, unit_index }, &[])
            .await?
        {
            (DataOutput::Unit { status, unit }, payload) => Ok((status, unit, payload)),
            (output, _) => Err(self.0.reject_output(index, &output)),
        }
    }

    /// Makes the server of copy `index` read a unit, and rewrites the bad blocks that it finds. The
    /// inner error reports blocks that are bad on all copies.
    pub async fn verify_unit(
        &self,
        unit_index: u64,
        index: usize,
    ) -> Result<Result<(), CopyError>, CopyError> {
        let request = DataRequest::VerifyUnit { object: self.0.locate_copy(index), unit_index };
        match self.0.send_request(index, &request, &[]).await? {
            Err(DataError::DamagedObject { .. }) => {
                self.rewrite_bad_blocks(unit_index, index).await
            }
            reply => self.0.check_reply(index, reply).map(|_| Ok(())),
        }
    }

    /// Rewrites the bad blocks in a unit of copy `index` from the other in-sync copies. Gives `Lost`
    /// only if one of them has the whole unit with another stamp, and so can replace this copy.
    pub async fn restore_unit(&self, unit_index: u64, index: usize) -> Result<(), CopyError> {
        self.rewrite_bad_blocks(unit_index, index).await?
    }

    /// The inner error reports blocks that are bad on all copies.
    async fn rewrite_bad_blocks(
        &self,
        unit_index: u64,
        index: usize,
    ) -> Result<Result<(), CopyError>, CopyError> {
        let mut sources = self.0.list_readable_indexes();
        sources.retain(|source| *source != index);
        let mut error = DataError::DamagedObject { offset: unit_index * STRIPE_UNIT_BYTES };
        let mut has_intact_source = false;
        for delay in COMPARISON_DELAYS {
            self.0.engine.sleep(delay).await;
            for &source in &sources {
                // An unresponsive source must stay in the stripe: it may have the only intact blocks.
                let object = self.0.locate_in_any_incarnation(source);
                let request = DataRequest::ReadUnit { object, unit_index };
                let (unit, payload) =
                    match self.0.send_until_deadline(source, &request, &[]).await? {
                        Ok((DataOutput::Unit { unit, .. }, payload)) => (unit, payload),
                        Ok((output, _)) => return Err(self.0.reject_output(source, &output)),
                        Err(error) if error.is_data_loss() => continue,
                        Err(error) => {
                            return Err(CopyError::from_refusal(self.0.get_id(source), error));
                        }
                    };
                has_intact_source |= unit.bad_block_offset.is_none();
                let object = self.0.locate_in_any_incarnation(index);
                let request = DataRequest::RestoreUnit { object, unit };
                match self.0.send_request(index, &request, &[payload]).await? {
                    Err(damage @ DataError::DamagedObject { .. }) => error = damage,
                    reply => return self.0.check_reply(index, reply).map(|_| Ok(())),
                }
            }
            if !has_intact_source {
                break;
            }
        }
        if !has_intact_source && self.restore_from_stale_copies(unit_index, index).await? {
            return Ok(Ok(()));
        }
        let error = CopyError::from_refusal(self.0.get_id(index), error);
        match has_intact_source {
            true => Err(error),
            false => Ok(Err(CopyError {
                copy: error.copy,
                failure: CopyFailure::Failed(error.into_error()),
            })),
        }
    }

    /// Rewrites bad blocks of copy `index` from the joining and the removed copies, where those have
    /// not changed since. Returns whether the unit is intact afterwards.
    async fn restore_from_stale_copies(
        &self,
        unit_index: u64,
        index: usize,
    ) -> Result<bool, CopyError> {
        let StripeCopies { engine, inode, deadline, .. } = self.0;
        let copy = self.0.get_id(index);
        for source in self.0.list_stale_copies().filter(|source| *source != copy) {
            let request = DataRequest::ReadStaleUnit { id: source.to_object_id(inode), unit_index };
            let (unit, payload) = match engine.send_request(source.server, deadline, &request).await
            {
                Ok(Ok((DataOutput::Unit { unit, .. }, payload))) => (unit, payload),
                Err(error) if error.is_retryable() => {
                    return Err(CopyError { copy, failure: CopyFailure::Failed(error) });
                }
                _ => continue,
            };
            let object = self.0.locate_in_any_incarnation(index);
            let request = DataRequest::RestoreFromStaleUnit { object, unit };
            match self.0.send_request(index, &request, &[payload]).await? {
                Err(DataError::DamagedObject { .. }) => {}
                reply => return self.0.check_reply(index, reply).map(|_| true),
            }
        }
        Ok(false)
    }

    /// Reads `range`, which lies in one unit, from the first in-sync copy that can serve it. They
    /// must be equal there. The result is short if the object ends inside it.
    pub(crate) async fn read_any_copy(&self, range: ObjectRange) -> Result<Bytes, CopyError> {
        let mut unresponsive_indexes = Vec::new();
        let mut last_error = None;
        let mut indexes = self.0.list_readable_indexes().into_iter();
        let mut reads = FuturesUnordered::new();
        let read_copy = |index| async move { (index, self.read_copy(index, range, false).await) };
        loop {
            reads.extend(indexes.next().map(read_copy));
            let outcome = tokio::select! {
                biased;
                outcome = reads.next() => outcome,
                () = self.0.engine.wait_for_slow_read(), if indexes.len() > 0 => continue,
            };
            match outcome {
                None => break,
                Some((index, Err(CopyError { failure: CopyFailure::Unresponsive(_), .. }))) => {
                    unresponsive_indexes.push(index)
                }
                Some((_, Err(error))) if error.failure != CopyFailure::StaleEpoch => {
                    last_error = Some(error)
                }
                Some((_, result)) => return result,
            }
        }
        if unresponsive_indexes.is_empty() {
            return Err(last_error.expect("a stripe has an in-sync copy"));
        }
        let reads =
            unresponsive_indexes.into_iter().map(|it| Box::pin(self.read_copy(it, range, true)));
        Ok(select_ok(Vec::from_iter(reads)).await?.0)
    }

    async fn read_copy(
        &self,
        index: usize,
        range: ObjectRange,
        ignores_response_timeout: bool,
    ) -> Result<Bytes, CopyError> {
        let request = DataRequest::Read { object: self.0.locate_in_any_incarnation(index), range };
        let mut reply = match ignores_response_timeout {
            true => self.0.send_until_deadline(index, &request, &[]).await?,
            false => self.0.send_request(index, &request, &[]).await?,
        };
        if let Err(DataError::DamagedObject { offset }) = reply
            && (self.0.list_copies().len() > 1 || self.0.list_stale_copies().next().is_some())
        {
            Box::pin(self.restore_unit(offset / STRIPE_UNIT_BYTES, index)).await?;
            reply = self.0.send_request(index, &request, &[]).await?;
        }
        Ok(limit_length(self.0.check_reply(index, reply)?.1, range.length))
    }

    /// Sends [`DataRequest::ListExtents`] to one in-sync copy after another, and returns the first reply's fields.
    pub(crate) async fn list_extents(
        &self,
        first_unit_index: u64,
        unit_count: u32,
    ) -> Result<(Vec<ObjectRange>, u64), CopyError> {
        let mut last_error = None;
        for index in self.0.list_readable_indexes() {
            match self.list_copy_extents(index, first_unit_index, unit_count).await {
                Err(error) if error.failure != CopyFailure::StaleEpoch => last_error = Some(error),
                result => return result,
            }
        }
        Err(last_error.expect("a stripe has an in-sync copy"))
    }

    async fn list_copy_extents(
        &self,
        index: usize,
        first_unit_index: u64,
        unit_count: u32,
    ) -> Result<(Vec<ObjectRange>, u64), CopyError> {
        let object = self.0.locate_in_any_incarnation(index);
        let request = DataRequest::ListExtents { object, first_unit_index, unit_count };
        match self.0.execute_request(index, &request, &[]).await?.0 {
            DataOutput::Extents { ranges, end_unit_index } => Ok((ranges, end_unit_index)),
            output => Err(self.0.reject_output(index, &output)),
        }
    }

    /// Returns an index below which the units from `first_unit_index` on are holes. That is `u64::MAX`
    /// if all are. With `may_differ`, they are holes in each in-sync copy.
    pub(crate) async fn find_first_unit(
        &self,
        first_unit_index: u64,
        may_differ: bool,
    ) -> Result<u64, CopyError> {
        /// Punched units are listed too, and have no extents.
        const UNIT_COUNT: u32 = 16;
        let get_first_index = |(ranges, end_index): (Vec<ObjectRange>, u64)| {
            ranges.first().map_or(end_index, |range| range.offset / STRIPE_UNIT_BYTES)
        };
        if !may_differ {
            return self.list_extents(first_unit_index, UNIT_COUNT).await.map(get_first_index);
        }
        let mut first_index = u64::MAX;
        for index in self.0.list_readable_indexes() {
            let extents = self.list_copy_extents(index, first_unit_index, UNIT_COUNT).await?;
            first_index = first_index.min(get_first_index(extents));
        }
        Ok(first_index)
    }

    /// Returns the units of copy `index` that are not holes, from `first_unit_index` up to the
    /// returned index. That is `u64::MAX` at the end.
    pub async fn list_units(
        &self,
        index: usize,
        first_unit_index: u64,
    ) -> Result<(Vec<UnitSummary>, u64), CopyError> {
        let request =
            DataRequest::ListUnits { object: self.0.locate_copy(index), first_unit_index };
        match self.0.execute_request(index, &request, &[]).await?.0 {
            DataOutput::Units { status, units, end_unit_index } => {
                self.0.record_status(index, status);
                Ok((units, end_unit_index))
            }
            output => Err(self.0.reject_output(index, &output)),
        }
    }
}

/// Returns whether the primary, which has replied with `stamps`, had applied an earlier attempt.
fn is_duplicate(stamps: &[StampChange]) -> bool {
    stamps[0].previous == stamps[0].current
}

fn limit_length(mut bytes: Bytes, length: u32) -> Bytes {
    bytes.truncate(length as usize);
    bytes
}
