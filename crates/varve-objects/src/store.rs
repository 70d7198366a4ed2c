//! Executes data requests.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use varve_proto::limits::DEFAULT_OPEN_LEASE_TERM;
use varve_proto::{
    ClientId, DataError, DataOutput, DataReply, DataRequest, DataServerStatus, DiskVersion,
    MAX_LISTED_OBJECT_COUNT, ObjectId, ObjectRange, ObjectReference, ObjectSummary, Space,
    UnitSummary, compute_payload_checksum,
};

use crate::checksum::{BLOCK_BYTES, get_block_range, get_unit_range};
use crate::clone::clone_units;
use crate::database::Database;
use crate::disk::Disk;
use crate::extents::list_extents;
use crate::failure::Failure;
use crate::mirroring::{LockedUnit, WriteRequest};
use crate::object::LockedObject;
use crate::range_lock::{ALL_UNITS, Access};
use crate::read::read_blocks;
use crate::row::{LOSS_KEY, UnitRow};
use crate::session::{Session, Sessions};
use crate::stall::StallDetector;
use crate::validation::validate_request;
use crate::write_order::WriteProof;

/// Stored units in one reply.
const MAX_LISTED_UNIT_COUNT: usize = 1024;
/// Damaged objects in one reply.
const MAX_LISTED_DAMAGE_COUNT: usize = 4096;

#[derive(Debug, Clone, Copy)]
pub struct StoreSettings {
    /// Up to this size, writing the bytes twice costs less than an `fsync` of the object.
    pub max_journaled_write_bytes: usize,
    /// Journal space after which a checkpoint is due.
    pub checkpoint_bytes: u64,
    /// How long a client may rely on a grant.
    pub open_lease_term: Duration,
    /// How long a shared write waits for the write before it, which another client sends.
    pub max_reorder_delay: Duration,
}

impl Default for StoreSettings {
    fn default() -> Self {
        Self {
            max_journaled_write_bytes: 256 << 10,
            checkpoint_bytes: 16 << 20,
            open_lease_term: DEFAULT_OPEN_LEASE_TERM,
            max_reorder_delay: Duration::from_millis(50),
        }
    }
}

#[derive(Debug)]
pub struct Response {
    pub reply: DataReply,
    pub payload: Bytes,
    /// The response may be sent once the journal is durable up to here.
    pub position: u64,
}

/// The objects of one data server.
///
/// The driver calls [`Self::attach_client`] for each connection and [`Self::execute_request`] for
/// each request. It sends a response from [`Self::call_when_durable`], or after
/// [`Self::is_durable`]. Any number of threads may call any method. With one thread and no
/// `max_reorder_delay`, no method but [`Self::run_checkpoints`] waits, and all are deterministic.
pub struct Store<D: Disk> {
    pub(crate) database: Database<D>,
    sessions: Sessions,
    has_lost_records: bool,
    stall_detector: Mutex<StallDetector>,
    running_write_count: AtomicU64,
    read_bytes: AtomicU64,
    written_bytes: AtomicU64,
    sync_count: AtomicU64,
}

impl<D: Disk> Store<D> {
    /// Replays the journal of `disk`.
    pub fn open_disk(disk: D, settings: StoreSettings) -> anyhow::Result<Self> {
        let database = Database::recover_disk(disk, settings)?;
        Ok(Self {
            has_lost_records: database.disk.read_index_row(LOSS_KEY)?.is_some(),
            database,
            sessions: Sessions::default(),
            stall_detector: Mutex::default(),
            running_write_count: AtomicU64::new(0),
            read_bytes: AtomicU64::new(0),
            written_bytes: AtomicU64::new(0),
            sync_count: AtomicU64::new(0),
        })
    }

    /// Returns once no connection of `holder` with a lower generation can change anything.
    pub fn attach_client(&self, holder: ClientId, generation: u64) -> Session {
        self.sessions.attach_client(holder, generation)
    }

    /// Returns once `holders` can change nothing any more. Their granted space is free again.
    pub fn evict_clients(&self, holders: &[ClientId]) {
        self.sessions.evict_clients(holders);
        self.database.grants.lock().remove_grants(holders);
    }

    /// Returns `None` if the request must stay unanswered, because the client is evicted or has a newer
    /// connection, or the store has stopped. `uptime` is the time since the store was opened.
    /// `send_output` sends an additional output with the given tag at once.
    pub fn execute_request(
        &self,
        session: &Session,
        request: &DataRequest,
        payload: &Bytes,
        uptime: Duration,
        send_output: &dyn Fn(u64, DataOutput),
    ) -> Option<Response> {
        let _guard = session.begin_request()?;
        let is_write = !payload.is_empty()
            || matches!(request, DataRequest::Allocate { .. } | DataRequest::Clone { .. });
        self.running_write_count.fetch_add(is_write.into(), Relaxed);
        let result = self.dispatch_request(session.holder, request, payload, uptime, send_output);
        self.running_write_count.fetch_sub(is_write.into(), Relaxed);
        let (reply, payload) = match result {
            Ok((output, payload)) => (Ok(output), payload),
            Err(failure) => (Err(self.report_failure(failure)?), Bytes::new()),
        };
        let position = match request {
            // This reveals nothing of the object, and other writes wait for its repetition.
            _ if matches!(reply, Err(DataError::Overtaken { .. })) => 0,
            DataRequest::Read { object, .. }
            | DataRequest::Write { object, .. }
            | DataRequest::FencedWrite { object, .. }
            | DataRequest::MirrorWrite { object, .. }
            | DataRequest::CheckSpace { object, .. }
            | DataRequest::ReadUnit { object, .. }
            | DataRequest::VerifyUnit { object, .. }
            | DataRequest::ReplaceUnit { object, .. }
            | DataRequest::RestoreUnit { object, .. }
            | DataRequest::RestoreFromStaleUnit { object, .. }
            | DataRequest::ListUnits { object, .. }
            | DataRequest::ListExtents { object, .. }
            | DataRequest::AcceptDiscardedWrites { object }
            | DataRequest::DeleteCopy { object } => {
                self.database.index.get_object_position(object.id)
            }
            DataRequest::Clone { target, .. } => self.database.index.get_object_position(target.id),
            DataRequest::ReadStaleUnit { id, .. } => self.database.index.get_object_position(*id),
            DataRequest::Delete { .. }
            | DataRequest::List { .. }
            | DataRequest::ListDamaged { .. }
            | DataRequest::Inspect { .. }
            | DataRequest::RenewGrant { .. } => self.database.journal.get_end_position(),
            DataRequest::Attach { .. }
            | DataRequest::GetStatus
            | DataRequest::Allocate { .. }
            | DataRequest::ExchangeSettings(_)
            | DataRequest::StagePayload
            | DataRequest::StartScrub => 0,
        };
        Some(Response { reply, payload, position })
    }

    /// Returns whether the journal is durable up to `position`, and the store has not stopped.
    pub fn is_durable(&self, position: u64) -> bool {
        self.database.journal.get_durable_prefix().is_ok_and(|prefix| prefix.position >= position)
    }

    /// Returns whether a write to the disk has failed, after which nothing is acknowledged.
    pub fn is_stopped(&self) -> bool {
        self.database.journal.get_durable_prefix().is_err()
    }

    /// Calls `callback`, on this thread or another, once the journal is durable up to `position`.
    /// If the store stops, it is never called.
    pub fn call_when_durable(&self, position: u64, callback: impl FnOnce() + Send + 'static) {
        if self.is_durable(position) {
            callback();
        } else {
            self.database.call_when_durable(Box::new(callback));
        }
    }

    /// Releases the durable part of the journal.
    pub fn write_checkpoint(&self) {
        let position = self.database.journal.get_checkpoint_position();
        if self.is_durable(position + 1) {
            // `is_stopped` and `run_checkpoints` report a failure.
            let _ = self.database.advance_checkpoint(position);
        }
    }

    /// Writes each checkpoint that is due, until [`Self::stop_checkpoints`]. An error is the
    /// reason why the store has stopped.
    pub fn run_checkpoints(&self) -> anyhow::Result<()> {
        while self.database.journal.wait_until_checkpoint_is_due()? {
            self.write_checkpoint();
        }
        Ok(())
    }

    pub fn stop_checkpoints(&self) {
        self.database.journal.close_journal();
    }

    pub fn is_scrub_requested(&self) -> bool {
        self.database.scrub.lock().is_requested()
    }

    pub fn get_disk(&self) -> &D {
        &self.database.disk
    }

    /// Also ends the grants that have expired, so the driver calls it at least each second while a
    /// client is connected.
    pub fn get_status(&self, uptime: Duration) -> DataServerStatus {
        let space = self.database.disk.get_space().unwrap_or_default();
        let mut grants = self.database.grants.lock();
        grants.expire_grants(uptime);
        let granted_space = grants.get_withheld_space();
        let idle_grant = grants.get_idle_grant(space.get_free_space());
        drop(grants);
        let damaged_object_count = self.database.index.get_damaged_object_count();
        let scrub = self.database.scrub.lock();
        DataServerStatus {
            disk: self.database.disk.get_id(),
            incarnation: self.database.incarnations.current,
            uptime_milliseconds: uptime.as_millis() as u64,
            free_bytes: space.free_bytes,
            total_bytes: space.total_bytes,
            free_inode_count: space.free_inode_count,
            total_inode_count: space.total_inode_count,
            granted_space,
            idle_grant,
            read_bytes: self.read_bytes.load(Relaxed),
            written_bytes: self.written_bytes.load(Relaxed),
            sync_count: self.sync_count.load(Relaxed),
            damaged_object_count,
            is_stalled: self.detect_stall(uptime),
            has_lost_records: self.has_lost_records,
            disk_error_count: self.database.disk_error_count.load(Relaxed),
            scrubbed_bytes: scrub.scrubbed_bytes,
            scrub_pass_count: scrub.pass_count,
            is_scrub_requested: scrub.is_requested(),
            is_draining: false,
            is_removed: false,
            settings_version: 0,
            default_copy_count: None,
            failure_domain: None,
        }
    }

    fn detect_stall(&self, uptime: Duration) -> bool {
        let journal = &self.database.journal;
        let position = journal.get_durable_prefix().map_or(0, |prefix| prefix.position);
        let is_waiting =
            self.running_write_count.load(Relaxed) > 0 || position < journal.get_end_position();
        self.stall_detector.lock().add_sample(is_waiting.then_some(position), uptime)
    }

    /// Logs and counts a disk error. Returns the error to send, if any.
    pub(crate) fn report_failure(&self, failure: Failure) -> Option<DataError> {
        match failure {
            Failure::Refused(error) => Some(error),
            Failure::Io(error) => {
                self.database.report_disk_error(&error);
                Some(DataError::Failed(error.to_string()))
            }
            Failure::Stopped => None,
        }
    }

    fn dispatch_request(
        &self,
        holder: ClientId,
        request: &DataRequest,
        payload: &Bytes,
        uptime: Duration,
        send_output: &dyn Fn(u64, DataOutput),
    ) -> Result<(DataOutput, Bytes), Failure> {
        validate_request(request, payload.len())?;
        let database = &self.database;
        let disk = database.disk.get_id();
        let lock_unit = |reference, index, access| {
            LockedUnit::lock_at_epoch(database, reference, index, access)
        };
        let lock_object = |id| LockedObject::lock_units(database, id, ALL_UNITS, Access::Exclusive);
        let write_as_primary =
            |reference, header, shared: Option<_>, stamps_tag: Option<_>, proof| {
                let send_stamps = stamps_tag.map(|tag| move |output| send_output(tag, output));
                let send_stamps = send_stamps.as_ref().map(|send| send as &dyn Fn(_));
                let (id, time) = shared.unzip();
                WriteRequest { database, holder, reference, header, payload, id, send_stamps }
                    .apply_as_primary(time, proof)
            };
        let mut read_payload = Bytes::new();
        let output = match *request {
            DataRequest::Attach { .. } | DataRequest::GetStatus => {
                DataOutput::Status(self.get_status(uptime))
            }
            DataRequest::ExchangeSettings(_) => unreachable!("the driver keeps the settings"),
            DataRequest::StagePayload => unreachable!("`Session::resolve_payload` consumes it"),
            DataRequest::StartScrub => {
                database.scrub.lock().request_count += 1;
                DataOutput::Status(self.get_status(uptime))
            }
            DataRequest::RenewGrant { retained, desired } => {
                DataOutput::Grant(database.renew_grant(holder, retained, desired, uptime)?)
            }
            DataRequest::Read { ref object, range } => {
                let output;
                (output, read_payload) = self.read_object(object, range)?;
                output
            }
            DataRequest::ReadUnit { ref object, unit_index } => {
                let output;
                (output, read_payload) =
                    lock_unit(object, unit_index, Access::Shared)?.export_image()?;
                output
            }
            DataRequest::ReadStaleUnit { id, unit_index } => {
                let output;
                (output, read_payload) =
                    LockedUnit::lock_in_any_epoch(database, id, unit_index)?.export_image()?;
                output
            }
            DataRequest::VerifyUnit { ref object, unit_index } => {
                lock_unit(object, unit_index, Access::Shared)?.verify_blocks()?;
                DataOutput::Done
            }
            DataRequest::Write { ref object, ref header, shared, stamps_tag } => {
                let shared = shared.map(|(id, time)| ((holder, id), time));
                write_as_primary(object, header, shared, stamps_tag, None)?
            }
            DataRequest::FencedWrite {
                ref object,
                ref header,
                original_holder,
                id,
                time,
                stamps_tag,
                ticket,
            } => {
                let id = (original_holder.unwrap_or(holder), id);
                let proof = WriteProof::new(ticket, uptime);
                write_as_primary(object, header, Some((id, time)), stamps_tag, Some(proof))?
            }
            DataRequest::MirrorWrite {
                object: ref reference,
                ref header,
                id,
                ref stamps,
                modify_time,
                ..
            } => {
                let id = id.map(|id| (holder, id));
                WriteRequest { database, holder, reference, header, payload, id, send_stamps: None }
                    .apply_as_mirror(stamps, modify_time)?
            }
            DataRequest::CheckSpace { object: ref reference, ref header } => {
                WriteRequest {
                    database,
                    holder,
                    reference,
                    header,
                    payload,
                    id: None,
                    send_stamps: None,
                }
                .check_space()?;
                DataOutput::Done
            }
            DataRequest::ReplaceUnit { ref object, ref unit, source, reserved } => {
                let target = lock_unit(object, unit.index, Access::Exclusive)?;
                target.replace_contents(
                    unit,
                    payload,
                    source,
                    object.committed_time,
                    Some((holder, reserved)),
                )?
            }
            DataRequest::RestoreUnit { ref object, ref unit }
            | DataRequest::RestoreFromStaleUnit { ref object, ref unit } => {
                let is_stale = matches!(request, DataRequest::RestoreFromStaleUnit { .. });
                lock_unit(object, unit.index, Access::Exclusive)?
                    .restore_blocks(unit, payload, is_stale)?;
                DataOutput::Done
            }
            DataRequest::ListUnits { ref object, first_unit_index } => {
                self.list_units(object, first_unit_index)?
            }
            DataRequest::ListExtents { ref object, first_unit_index, unit_count } => {
                list_extents(database, object, first_unit_index, unit_count)?
            }
            DataRequest::Allocate { ref object, range } => {
                self.allocate_range(object, range)?;
                DataOutput::Done
            }
            DataRequest::Delete { ref objects } => {
                objects.iter().try_for_each(|id| lock_object(*id)?.reclaim_object())?;
                DataOutput::Done
            }
            DataRequest::DeleteCopy { ref object } => {
                lock_object(object.id)?.delete_copy(object)?;
                DataOutput::Done
            }
            DataRequest::AcceptDiscardedWrites { ref object } => {
                LockedObject::accept_discarded_writes(database, object)?;
                DataOutput::Done
            }
            DataRequest::Clone { ref source, ref target, ref offsets, method } => {
                clone_units(database, (source, target), offsets.clone(), method)?
            }
            DataRequest::List { bucket_index, after } => {
                DataOutput::Objects { disk, objects: self.list_objects(bucket_index, after)? }
            }
            DataRequest::ListDamaged { after } => {
                DataOutput::Objects { disk, objects: self.list_damaged_objects(after)? }
            }
            DataRequest::Inspect { ref objects } => {
                DataOutput::Objects { disk, objects: self.inspect_objects(objects)? }
            }
        };
        self.read_bytes.fetch_add(read_payload.len() as u64, Relaxed);
        if let DataOutput::Written { stamps, .. } = &output
            && stamps.iter().any(|change| change.previous != change.current)
        {
            self.written_bytes.fetch_add(payload.len() as u64, Relaxed);
            self.sync_count.fetch_add(1, Relaxed);
        }
        Ok((output, read_payload))
    }

    fn read_object(
        &self,
        reference: &ObjectReference,
        range: ObjectRange,
    ) -> Result<(DataOutput, Bytes), Failure> {
        let indexes = get_unit_range(range.offset..range.get_end().max(range.offset + 1));
        let mut object = LockedObject::lock_at_epoch(
            &self.database,
            reference,
            indexes.clone(),
            Access::Shared,
        )?;
        let is_ahead = reference.committed_time < object.row.get_committed_time();
        if is_ahead && reference.is_leased && range.length > 0 {
            return Err(DataError::StaleEpoch { current: reference.epoch }.into());
        }
        let units = object.read_unit_rows(indexes.clone())?;
        let end = range.get_end().min(object.row.length);
        let mut bytes = Bytes::new();
        if end > range.offset {
            let blocks = read_blocks(&mut object, &units, get_block_range(range.offset..end))?;
            let start = (range.offset % BLOCK_BYTES) as usize;
            bytes = Bytes::from(blocks.into_intact_bytes()?)
                .slice(start..start + (end - range.offset) as usize);
        }
        let checksum = compute_payload_checksum(&[&bytes]);
        let stamp = units[&indexes.start].stamp;
        Ok((DataOutput::Data { status: object.row.status, stamp, checksum }, bytes))
    }

    fn list_units(
        &self,
        reference: &ObjectReference,
        first_index: u64,
    ) -> Result<DataOutput, Failure> {
        let Database { disk, index, .. } = &self.database;
        let object = LockedObject::lock_at_epoch(&self.database, reference, 0..0, Access::Shared)?;
        let (units, end_unit_index) =
            index.list_units(disk, object.id, first_index, MAX_LISTED_UNIT_COUNT)?;
        // Read last, so that its version includes every listed stamp.
        let status = index.read_object(disk, object.id)?.unwrap_or_default().status;
        let create_summary = |(index, UnitRow { stamp, has_bad_blocks, .. })| UnitSummary {
            index,
            stamp,
            has_bad_blocks,
        };
        let units = units.into_iter().map(create_summary).collect();
        Ok(DataOutput::Units { status, units, end_unit_index })
    }

    fn allocate_range(
        &self,
        reference: &ObjectReference,
        range: ObjectRange,
    ) -> Result<(), Failure> {
        let Database { disk, grants, .. } = &self.database;
        let object = LockedObject::lock_at_epoch(&self.database, reference, 0..0, Access::Shared)?;
        // The writes are admitted against the space that the allocation leaves.
        let cost = Space { bytes: range.length.into(), object_count: 1 };
        let available = disk.get_space()?.get_free_space() - grants.lock().get_withheld_space();
        if cost.multiply_by(4).fits_in(available)
            && let Ok(_admission) = self.database.admit_write(None, cost)
        {
            disk.allocate_range(&disk.open_or_create_object(object.id)?, range.offset, cost.bytes);
        }
        Ok(())
    }

    /// Includes files without a row. The result is empty only at the end of the bucket.
    fn list_objects(
        &self,
        bucket_index: u16,
        mut after: Option<ObjectId>,
    ) -> Result<Vec<ObjectSummary>, Failure> {
        let Database { disk, index, .. } = &self.database;
        loop {
            let mut ids = index.list_objects(disk, bucket_index, after, MAX_LISTED_OBJECT_COUNT)?;
            ids.extend(disk.list_objects(bucket_index)?.into_iter().filter(|id| Some(*id) > after));
            let objects =
                Vec::from_iter(ids.into_iter().take(MAX_LISTED_OBJECT_COUNT).map(|id| (id, None)));
            let summaries = self.inspect_objects(&objects)?;
            after = objects.last().map(|(id, _)| *id);
            if after.is_none() || !summaries.is_empty() {
                return Ok(summaries);
            }
        }
    }

    fn list_damaged_objects(&self, after: Option<ObjectId>) -> Result<Vec<ObjectSummary>, Failure> {
        let Database { disk, index, .. } = &self.database;
        let create_summary = |id| {
            let row = index.read_object(disk, id)?.unwrap_or_default();
            Ok(ObjectSummary { is_damaged: true, ..row.to_summary(id) })
        };
        let ids = index.list_damaged_objects(after, MAX_LISTED_DAMAGE_COUNT);
        ids.into_iter().map(create_summary).collect()
    }

    fn inspect_objects(
        &self,
        objects: &[(ObjectId, Option<DiskVersion>)],
    ) -> Result<Vec<ObjectSummary>, Failure> {
        let mut summaries = Vec::new();
        for &(id, version) in objects {
            let object = LockedObject::lock_units(&self.database, id, ALL_UNITS, Access::Shared)?;
            summaries.extend(object.inspect_object(version)?);
        }
        Ok(summaries)
    }
}
