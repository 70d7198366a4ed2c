//! Executes data requests.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use varve_proto::{
    ClientId, DataError, DataOutput, DataReply, DataRequest, DataServerStatus, DiskVersion,
    InodeId, MAX_DATA_PAYLOAD_BYTES, MAX_FILE_BYTES, MAX_LISTED_OBJECT_COUNT,
    MAX_WRITE_RANGE_COUNT, OBJECT_BUCKET_COUNT, ObjectRange, ObjectReference, ObjectStatus,
    ObjectSummary, compute_payload_checksum,
};

use crate::checksum::{BLOCK_BYTES, get_block_range};
use crate::database::Database;
use crate::disk::Disk;
use crate::failure::Failure;
use crate::object::LockedObject;
use crate::range_lock::{ALL_BLOCKS, Access};
use crate::scrub::ScrubState;
use crate::session::{Session, Sessions};
use crate::write::Write;

#[derive(Debug, Clone, Copy)]
pub struct StoreSettings {
    /// Up to this size, writing the bytes twice costs less than an `fsync` of the object.
    pub max_journaled_write_bytes: usize,
    /// Journal space after which a checkpoint is due.
    pub checkpoint_bytes: u64,
}

impl Default for StoreSettings {
    fn default() -> Self {
        Self { max_journaled_write_bytes: 256 << 10, checkpoint_bytes: 32 << 20 }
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
/// [`Self::is_durable`]. Any number of threads may call any method. With one thread, no method but
/// [`Self::run_checkpoints`] waits, and all are deterministic.
pub struct Store<D: Disk> {
    pub(crate) database: Database<D>,
    pub(crate) scrub: Mutex<ScrubState>,
    settings: StoreSettings,
    sessions: Sessions,
    read_bytes: AtomicU64,
    written_bytes: AtomicU64,
    sync_count: AtomicU64,
    disk_error_count: AtomicU64,
}

impl<D: Disk> Store<D> {
    /// Replays the journal of `disk`.
    pub fn open_disk(disk: D, settings: StoreSettings) -> anyhow::Result<Self> {
        Ok(Self {
            database: Database::recover_disk(disk, settings.checkpoint_bytes)?,
            scrub: Mutex::default(),
            settings,
            sessions: Sessions::default(),
            read_bytes: AtomicU64::new(0),
            written_bytes: AtomicU64::new(0),
            sync_count: AtomicU64::new(0),
            disk_error_count: AtomicU64::new(0),
        })
    }

    /// Returns once no connection of `holder` with a lower generation can change anything.
    pub fn attach_client(&self, holder: ClientId, generation: u64) -> Session {
        self.sessions.attach_client(holder, generation)
    }

    /// Returns `None` if the request must stay unanswered, because the client has a newer
    /// connection or the store has stopped. `uptime` is for a reply with the status.
    pub fn execute_request(
        &self,
        session: &Session,
        request: &DataRequest,
        payload: &Bytes,
        uptime: Duration,
    ) -> Option<Response> {
        let _guard = session.begin_request()?;
        let (reply, payload) = match self.dispatch_request(session.holder, request, payload, uptime)
        {
            Ok((output, payload)) => (Ok(output), payload),
            Err(failure) => (Err(self.report_failure(failure)?), Bytes::new()),
        };
        let position = match request {
            DataRequest::Read { object, .. } | DataRequest::Write { object, .. } => {
                self.database.index.get_object_position(object.inode)
            }
            DataRequest::Delete { .. } | DataRequest::List { .. } | DataRequest::Inspect { .. } => {
                self.database.journal.get_end_position()
            }
            DataRequest::Attach { .. }
            | DataRequest::GetStatus
            | DataRequest::Allocate { .. }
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
        self.scrub.lock().is_requested()
    }

    pub fn get_status(&self, uptime: Duration) -> DataServerStatus {
        let space = self.database.disk.get_space().unwrap_or_default();
        let damaged_object_count = self.database.index.get_damaged_object_count();
        let scrub = self.scrub.lock();
        DataServerStatus {
            disk: self.database.disk.get_id(),
            incarnation: self.database.incarnations.current.into(),
            uptime_milliseconds: uptime.as_millis() as u64,
            free_bytes: space.free_bytes,
            total_bytes: space.total_bytes,
            free_inode_count: space.free_inode_count,
            total_inode_count: space.total_inode_count,
            read_bytes: self.read_bytes.load(Relaxed),
            written_bytes: self.written_bytes.load(Relaxed),
            sync_count: self.sync_count.load(Relaxed),
            damaged_object_count,
            disk_error_count: self.disk_error_count.load(Relaxed),
            scrubbed_bytes: scrub.scrubbed_bytes,
            scrub_pass_count: scrub.pass_count,
            is_scrub_requested: scrub.is_requested(),
            is_draining: false,
            failure_domain: None,
        }
    }

    /// Logs and counts a disk error. Returns the error to send, if any.
    pub(crate) fn report_failure(&self, failure: Failure) -> Option<DataError> {
        match failure {
            Failure::Refused(error) => Some(error),
            Failure::Io(error) => {
                tracing::error!(%error, "a disk operation failed");
                self.disk_error_count.fetch_add(1, Relaxed);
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
    ) -> Result<(DataOutput, Bytes), Failure> {
        let disk = self.database.disk.get_id();
        let output = match *request {
            DataRequest::Attach { .. } | DataRequest::GetStatus => {
                DataOutput::Status(self.get_status(uptime))
            }
            DataRequest::StartScrub => {
                self.scrub.lock().request_count += 1;
                DataOutput::Status(self.get_status(uptime))
            }
            DataRequest::Read { ref object, range } => {
                let (status, bytes) = self.read_object(object, range)?;
                let checksum = compute_payload_checksum(&[&bytes]);
                return Ok((DataOutput::Data { status, checksum }, bytes));
            }
            DataRequest::Write { ref object, ref ranges, checksum, time, id } => {
                check_write_ranges(ranges, payload.len())?;
                let write =
                    Write { ranges, payload, checksum, time, id: id.map(|id| (holder, id)) };
                DataOutput::Written(self.write_object(object, &write)?)
            }
            DataRequest::Allocate { ref object, range } => {
                self.allocate_range(object, range)?;
                DataOutput::Done
            }
            DataRequest::Delete { ref inodes } => {
                check_limit("inode count", inodes.len(), MAX_LISTED_OBJECT_COUNT)?;
                for &inode in inodes {
                    LockedObject::lock_blocks(
                        &self.database,
                        inode,
                        ALL_BLOCKS,
                        Access::Exclusive,
                    )?
                    .delete_object()?;
                }
                DataOutput::Done
            }
            DataRequest::List { bucket_index, after } => {
                DataOutput::Objects { disk, objects: self.list_objects(bucket_index, after)? }
            }
            DataRequest::Inspect { ref objects } => {
                check_limit("object count", objects.len(), MAX_LISTED_OBJECT_COUNT)?;
                DataOutput::Objects { disk, objects: self.inspect_objects(objects)? }
            }
        };
        Ok((output, Bytes::new()))
    }

    fn read_object(
        &self,
        reference: &ObjectReference,
        range: ObjectRange,
    ) -> Result<(ObjectStatus, Bytes), Failure> {
        check_limit("read length", range.length as usize, MAX_DATA_PAYLOAD_BYTES)?;
        let end = check_range_end(range)?;
        let blocks = get_block_range(range.offset..end);
        let mut object =
            LockedObject::lock_at_epoch(&self.database, reference, blocks, Access::Shared)?;
        if object.state.damage.is_some() && !reference.truncations.is_empty() {
            self.scrub.lock().request_recheck(reference.inode);
        }
        let end = end.min(object.state.get_end_offset());
        if end <= range.offset {
            return Ok((object.state.status, Bytes::new()));
        }
        let bytes = Bytes::from(object.read_blocks(get_block_range(range.offset..end))?);
        let start = (range.offset % BLOCK_BYTES) as usize;
        self.read_bytes.fetch_add(end - range.offset, Relaxed);
        Ok((object.state.status, bytes.slice(start..start + (end - range.offset) as usize)))
    }

    fn write_object(
        &self,
        reference: &ObjectReference,
        write: &Write,
    ) -> Result<ObjectStatus, Failure> {
        let Database { disk, index, .. } = &self.database;
        let blocks = get_block_range(write.get_span());
        let object =
            LockedObject::lock_at_epoch(&self.database, reference, blocks, Access::Exclusive);
        // The lock, or else the newer epoch, excludes a concurrent copy of this write.
        if matches!(object, Ok(_) | Err(Failure::Refused(DataError::StaleEpoch { .. })))
            && let Some((holder, id)) = write.id
            && index.is_duplicate(holder, id)?
        {
            return Ok(index
                .read_state(disk, reference.inode)?
                .ok_or(DataError::MissingObject)?
                .status);
        }
        let object = object?;
        let was_damaged = object.state.damage.is_some();
        let status = write.apply_to_object(object, self.settings.max_journaled_write_bytes)?;
        if was_damaged {
            self.scrub.lock().request_recheck(reference.inode);
        }
        self.written_bytes.fetch_add(write.payload.len() as u64, Relaxed);
        self.sync_count.fetch_add(1, Relaxed);
        Ok(status)
    }

    fn allocate_range(
        &self,
        reference: &ObjectReference,
        range: ObjectRange,
    ) -> Result<(), Failure> {
        check_range_end(range)?;
        let disk = &self.database.disk;
        let object = LockedObject::lock_at_epoch(&self.database, reference, 0..0, Access::Shared)?;
        // The writes are admitted against the space that the allocation leaves.
        let space = disk.get_space()?;
        if 2 * u64::from(range.length) <= space.free_bytes
            && space.has_free_inode()
            && object.read_file_length()?.unwrap_or(0) >= object.state.legacy_size
        {
            disk.allocate_range(
                &disk.open_or_create_object(object.inode)?,
                range.offset,
                range.length.into(),
            );
        }
        Ok(())
    }

    /// Includes files without a row. The result is empty only at the end of the bucket.
    fn list_objects(
        &self,
        bucket_index: u16,
        mut after: Option<InodeId>,
    ) -> Result<Vec<ObjectSummary>, Failure> {
        check_limit("bucket_index", bucket_index, OBJECT_BUCKET_COUNT - 1)?;
        let Database { disk, index, .. } = &self.database;
        loop {
            let mut inodes =
                index.list_inodes(disk, bucket_index, after, MAX_LISTED_OBJECT_COUNT)?;
            inodes.extend(
                disk.list_objects(bucket_index)?.into_iter().filter(|inode| Some(*inode) > after),
            );
            let objects: Vec<_> = inodes
                .into_iter()
                .take(MAX_LISTED_OBJECT_COUNT)
                .map(|inode| (inode, None))
                .collect();
            let summaries = self.inspect_objects(&objects)?;
            after = objects.last().map(|(inode, _)| *inode);
            if after.is_none() || !summaries.is_empty() {
                return Ok(summaries);
            }
        }
    }

    fn inspect_objects(
        &self,
        objects: &[(InodeId, Option<DiskVersion>)],
    ) -> Result<Vec<ObjectSummary>, Failure> {
        let mut summaries = Vec::new();
        for &(inode, version) in objects {
            let object =
                LockedObject::lock_blocks(&self.database, inode, ALL_BLOCKS, Access::Shared)?;
            summaries.extend(object.inspect_object(version)?);
        }
        Ok(summaries)
    }
}

fn check_limit<T: Ord + std::fmt::Display>(name: &str, value: T, limit: T) -> Result<T, DataError> {
    if value > limit {
        return Err(DataError::Failed(format!("{name} {value} exceeds the limit of {limit}")));
    }
    Ok(value)
}

fn check_range_end(range: ObjectRange) -> Result<u64, DataError> {
    check_limit("end offset", range.offset.saturating_add(range.length.into()), MAX_FILE_BYTES)
}

fn check_write_ranges(ranges: &[ObjectRange], payload_bytes: usize) -> Result<(), DataError> {
    check_limit("payload size", payload_bytes, MAX_DATA_PAYLOAD_BYTES)?;
    check_limit("range count", ranges.len(), MAX_WRITE_RANGE_COUNT)?;
    let mut previous_end = 0;
    for range in ranges {
        if range.length == 0 || range.offset < previous_end {
            return Err(DataError::Failed(format!(
                "{range:?} is empty or starts before offset {previous_end}"
            )));
        }
        previous_end = check_range_end(*range)?;
    }
    let total_bytes: usize = ranges.iter().map(|range| range.length as usize).sum();
    if total_bytes == 0 || total_bytes != payload_bytes {
        return Err(DataError::Failed(format!(
            "ranges of {total_bytes} bytes must match the non-empty payload of {payload_bytes} bytes"
        )));
    }
    Ok(())
}
