//! Executes data requests. Every method blocks, and any number of threads may call them.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use anyhow::Context;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use varve_net::ClusterId;
use varve_proto::{
    DataError, DataOutput, DataReply, DataRequest, DataServerStatus, DiskId, DiskVersion, InodeId,
    MAX_DATA_PAYLOAD_BYTES, MAX_FILE_BYTES, ObjectRange, ObjectReference,
    get_size_after_truncations,
};

use crate::disk::Disk;
use crate::incarnations::Incarnations;
use crate::journal::{Journal, Record, Stopped};
use crate::objects::{
    LISTING_PAGE_COUNT, Objects, allocate_range, apply_truncation, hash_inode, read_epoch,
    read_range, write_range,
};

/// Up to this size, writing the bytes twice costs less than the `fsync` calls of a new object.
const MAX_JOURNALED_WRITE_BYTES: usize = 256 << 10;
const OBJECT_LOCK_COUNT: usize = 4096;
/// A connection's further objects are synced at each write.
const MAX_UNSYNCED_FILE_COUNT: usize = 32;

/// The objects that one connection has written and not synced. Each stays open, because the
/// kernel forgets a write-back error when it evicts the inode.
#[derive(Default)]
pub struct UnsyncedFiles(Mutex<FxHashMap<InodeId, File>>);

enum Failure {
    Refused(DataError),
    Stopped,
}

impl From<Stopped> for Failure {
    fn from(Stopped: Stopped) -> Self {
        Self::Stopped
    }
}

impl From<DataError> for Failure {
    fn from(refusal: DataError) -> Self {
        Self::Refused(refusal)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Refused(match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => DataError::NoSpace,
            _ => {
                tracing::error!(%error, "a disk operation failed");
                DataError::Failed(error.to_string())
            }
        })
    }
}

/// The objects of one data server.
pub struct Store {
    disk: Disk,
    objects: Objects,
    journal: Journal,
    /// Held exclusively to change an object and append its record, so replay has the same order.
    object_locks: Vec<RwLock<()>>,
    incarnations: Incarnations,
    start_time: Instant,
    read_bytes: AtomicU64,
    written_bytes: AtomicU64,
    sync_count: AtomicU64,
}

impl Store {
    /// Locks the formatted `directory` and replays its journal.
    pub fn open_directory(
        cluster_id: ClusterId,
        server: u16,
        directory: &Path,
    ) -> anyhow::Result<Self> {
        let recover_store = || {
            let disk = Disk::open_directory(cluster_id, server, directory)?;
            let objects = Objects::open_directory(disk.get_objects_directory())?;
            let journal = Journal::recover_objects(&disk, &objects)?;
            let incarnations = Incarnations::begin_incarnation(
                &disk.get_incarnations_path(),
                journal.get_end_position(),
            )
            .context("cannot record the incarnation")?;
            anyhow::Ok(Self {
                journal,
                disk,
                objects,
                object_locks: (0..OBJECT_LOCK_COUNT).map(|_| RwLock::new(())).collect(),
                incarnations,
                start_time: Instant::now(),
                read_bytes: AtomicU64::new(0),
                written_bytes: AtomicU64::new(0),
                sync_count: AtomicU64::new(0),
            })
        };
        recover_store().with_context(|| format!("data server {server} cannot use {directory:?}"))
    }

    /// Releases journal space until [`Self::stop_checkpoints`]. An error is the cause of a failed
    /// write or `fsync`, after which the store acknowledges no change.
    pub fn run_checkpoints(&self) -> anyhow::Result<()> {
        self.journal.run_checkpoints(&self.disk)
    }

    pub fn stop_checkpoints(&self) {
        self.journal.close_journal();
    }

    pub fn get_status(&self) -> DataServerStatus {
        let (free_bytes, total_bytes) = self.disk.get_space().unwrap_or_default();
        DataServerStatus {
            disk: self.disk.id,
            incarnation: self.incarnations.current.into(),
            uptime_milliseconds: self.start_time.elapsed().as_millis() as u64,
            free_bytes,
            total_bytes,
            read_bytes: self.read_bytes.load(Relaxed),
            written_bytes: self.written_bytes.load(Relaxed),
            sync_count: self.sync_count.load(Relaxed),
        }
    }

    /// Returns the reply and its payload, or `None` if the request must stay unanswered. If
    /// [`Self::is_commit_required`], a successful reply must wait for [`Self::call_when_durable`].
    pub fn execute_request(
        &self,
        request: &DataRequest,
        payload: &[u8],
        unsynced_files: &UnsyncedFiles,
    ) -> Option<(DataReply, Vec<u8>)> {
        match self.dispatch_request(request, payload, unsynced_files) {
            Ok((output, payload)) => Some((Ok(output), payload)),
            Err(Failure::Refused(refusal)) => Some((Err(refusal), Vec::new())),
            Err(Failure::Stopped) => None,
        }
    }

    pub fn is_commit_required(request: &DataRequest) -> bool {
        matches!(request, DataRequest::Write { sync: true, .. } | DataRequest::Delete { .. })
    }

    /// Calls `callback`, on this thread or another, once the journal records of all executed
    /// requests are durable. After a disk failure it is never called.
    pub fn call_when_durable(&self, callback: impl FnOnce() + Send + 'static) {
        self.journal.call_when_durable(Box::new(callback));
    }

    fn dispatch_request(
        &self,
        request: &DataRequest,
        payload: &[u8],
        unsynced_files: &UnsyncedFiles,
    ) -> Result<(DataOutput, Vec<u8>), Failure> {
        let report_objects =
            |objects| Ok((DataOutput::Objects { disk: self.disk.id, objects }, Vec::new()));
        match request {
            DataRequest::Attach { .. } | DataRequest::GetStatus => {
                return Ok((DataOutput::Status(self.get_status()), Vec::new()));
            }
            DataRequest::Read { object, range } => {
                return Ok((DataOutput::Done, self.read_object(object, *range)?));
            }
            DataRequest::List { shard, after } => {
                return report_objects(self.objects.list_objects(*shard, *after)?);
            }
            DataRequest::Inspect { objects, .. } if objects.len() > LISTING_PAGE_COUNT => {
                let message = format!("cannot inspect more than {LISTING_PAGE_COUNT} objects");
                return Err(DataError::Failed(message).into());
            }
            DataRequest::Inspect { disk, objects } => {
                self.check_disk(*disk)?;
                let current = objects.iter().filter(|(_, version)| self.contains_version(*version));
                let objects =
                    current.filter_map(|it| self.objects.inspect_object(it.0).transpose());
                return report_objects(objects.collect::<io::Result<_>>()?);
            }
            DataRequest::Write { object, ranges, sync } => {
                self.write_object(object, ranges, payload, *sync, unsynced_files)?;
                if *sync {
                    let version = DiskVersion {
                        position: self.journal.get_end_position(),
                        incarnation: self.incarnations.current,
                    };
                    return Ok((DataOutput::Synced(version), Vec::new()));
                }
            }
            DataRequest::Allocate { object, range } => self.allocate_object(object, *range)?,
            DataRequest::Delete { disk, inodes } => self.delete_objects(*disk, inodes)?,
        }
        Ok((DataOutput::Done, Vec::new()))
    }

    fn get_object_lock(&self, inode: InodeId) -> &RwLock<()> {
        &self.object_locks[hash_inode(inode) % OBJECT_LOCK_COUNT]
    }

    fn check_disk(&self, expected: DiskId) -> Result<(), DataError> {
        let actual = self.disk.id;
        if expected == actual { Ok(()) } else { Err(DataError::WrongDisk { expected, actual }) }
    }

    fn contains_version(&self, version: Option<DiskVersion>) -> bool {
        version.is_none_or(|version| self.incarnations.contains_version(version))
    }

    /// Locks the object with `lock_object`, and returns its file, if it exists, at exactly
    /// `object.epoch`. Applies the truncations that this requires.
    fn open_at_epoch<'a, Guard>(
        &'a self,
        object: &ObjectReference,
        creates_object: bool,
        lock_object: impl Fn(&'a RwLock<()>) -> Guard,
    ) -> Result<(Option<File>, Guard), Failure> {
        self.check_disk(object.disk)?;
        if !self.contains_version(object.version) {
            return Err(DataError::OutdatedObject.into());
        }
        let must_exist = object.version.is_some();
        loop {
            let guard = lock_object(self.get_object_lock(object.inode));
            let file = match creates_object && !must_exist {
                true => Some(self.objects.open_or_create_object(object.inode)?),
                false => self.objects.open_object(object.inode)?,
            };
            if must_exist && file.is_none() {
                return Err(DataError::MissingObject.into());
            }
            let current = file.as_ref().map_or(Ok(0), read_epoch)?;
            if current > object.epoch {
                return Err(DataError::StaleEpoch { current }.into());
            } else if current == object.epoch {
                return Ok((file, guard));
            }
            drop(guard);
            self.advance_epoch(object)?;
        }
    }

    /// Creates a missing object too: its epoch refuses delayed writes from before the cut.
    fn advance_epoch(&self, object: &ObjectReference) -> Result<(), Failure> {
        let ObjectReference { inode, epoch, .. } = *object;
        let _guard = self.get_object_lock(inode).write();
        let file = self.objects.open_or_create_object(inode)?;
        let current = read_epoch(&file)?;
        // Requests omit confirmed truncations, so this object would keep bytes that were truncated.
        if current < object.confirmed_epoch && file.metadata()?.len() > 0 {
            return Err(DataError::OutdatedObject.into());
        } else if current < epoch {
            let size = get_size_after_truncations(&object.truncations, current).unwrap_or(u64::MAX);
            let record = Record::Truncation { inode, epoch, size };
            self.journal.commit_then_apply(&record, || apply_truncation(&file, epoch, size))?;
        }
        Ok(())
    }

    fn read_object(
        &self,
        object: &ObjectReference,
        range: ObjectRange,
    ) -> Result<Vec<u8>, Failure> {
        check_ranges(&[range], range.length as usize)?;
        let (Some(file), _guard) = self.open_at_epoch(object, false, RwLock::read)? else {
            return Ok(Vec::new());
        };
        let bytes = read_range(&file, range.offset, range.length as usize)?;
        self.read_bytes.fetch_add(bytes.len() as u64, Relaxed);
        Ok(bytes)
    }

    fn write_object(
        &self,
        object: &ObjectReference,
        ranges: &[ObjectRange],
        payload: &[u8],
        sync: bool,
        unsynced_files: &UnsyncedFiles,
    ) -> Result<(), Failure> {
        check_ranges(ranges, payload.len())?;
        let inode = object.inode;
        let earlier_file = sync.then(|| unsynced_files.0.lock().remove(&inode)).flatten();
        let result = if !payload.is_empty() && self.disk.get_space()?.0 < payload.len() as u64 {
            Err(DataError::NoSpace.into())
        } else if sync && earlier_file.is_none() && payload.len() <= MAX_JOURNALED_WRITE_BYTES {
            self.write_through_journal(object, ranges, payload)
        } else {
            self.write_in_place(object, ranges, payload).and_then(|file| {
                let mut files = unsynced_files.0.lock();
                if !sync && (files.len() < MAX_UNSYNCED_FILE_COUNT || files.contains_key(&inode)) {
                    files.entry(inode).or_insert(file);
                    return Ok(());
                }
                drop(files);
                Ok(self.sync_object(inode, earlier_file.as_ref().unwrap_or(&file))?)
            })
        };
        if result.is_ok() {
            self.written_bytes.fetch_add(payload.len() as u64, Relaxed);
            self.sync_count.fetch_add(sync.into(), Relaxed);
        }
        result
    }

    fn write_through_journal(
        &self,
        object: &ObjectReference,
        ranges: &[ObjectRange],
        payload: &[u8],
    ) -> Result<(), Failure> {
        let (file, _guard) = self.open_at_epoch(object, !ranges.is_empty(), RwLock::write)?;
        if let Some(file) = file {
            for (offset, data) in split_payload(ranges, payload) {
                file.write_all_at(data, offset)?;
                let record = Record::Write { inode: object.inode, offset, data };
                self.journal.append_record(&record);
            }
        }
        Ok(())
    }

    fn write_in_place(
        &self,
        object: &ObjectReference,
        ranges: &[ObjectRange],
        payload: &[u8],
    ) -> Result<File, Failure> {
        let (file, _guard) = self.open_at_epoch(object, true, RwLock::read)?;
        let file = file.expect("the object was created");
        split_payload(ranges, payload)
            .try_for_each(|(offset, data)| write_range(&file, offset, data))?;
        Ok(file)
    }

    fn allocate_object(&self, object: &ObjectReference, range: ObjectRange) -> Result<(), Failure> {
        if u64::from(range.length) <= self.disk.get_space()?.0
            && let (Some(file), _guard) = self.open_at_epoch(object, true, RwLock::read)?
        {
            allocate_range(&file, range.offset, range.length.into());
        }
        Ok(())
    }

    fn sync_object(&self, inode: InodeId, file: &File) -> Result<(), Stopped> {
        // Under the lock, all of the object's records up to this position are applied.
        let guard = self.get_object_lock(inode).read();
        let position = self.journal.get_end_position();
        drop(guard);
        file.sync_all().and_then(|()| self.objects.get_shard(inode).sync_all()).map_err(
            |error| {
                self.journal.stop_on_failure(format!("fsync of object {inode} failed: {error}"))
            },
        )?;
        self.journal.append_record(&Record::Synced { inode, position });
        Ok(())
    }

    fn delete_objects(&self, disk: DiskId, inodes: &[InodeId]) -> Result<(), Failure> {
        self.check_disk(disk)?;
        for &inode in inodes {
            let _guard = self.get_object_lock(inode).write();
            self.objects.remove_object(inode)?;
            self.journal.append_record(&Record::Delete { inode });
        }
        Ok(())
    }
}

fn check_ranges(ranges: &[ObjectRange], payload_bytes: usize) -> Result<(), DataError> {
    let total_bytes: u64 = ranges.iter().map(|range| u64::from(range.length)).sum();
    if total_bytes != payload_bytes as u64 || payload_bytes > MAX_DATA_PAYLOAD_BYTES {
        return Err(DataError::Failed(format!(
            "ranges of {total_bytes} bytes must match the payload of {payload_bytes} bytes, and \
             not exceed {MAX_DATA_PAYLOAD_BYTES}"
        )));
    }
    match ranges.iter().find(|range| range.offset > MAX_FILE_BYTES - u64::from(range.length)) {
        Some(range) => Err(DataError::Failed(format!("{range:?} ends after {MAX_FILE_BYTES}"))),
        None => Ok(()),
    }
}

/// Returns each range's offset and bytes.
fn split_payload<'a>(
    ranges: &'a [ObjectRange],
    mut payload: &'a [u8],
) -> impl Iterator<Item = (u64, &'a [u8])> {
    ranges.iter().map(move |range| {
        let data;
        (data, payload) = payload.split_at(range.length as usize);
        (range.offset, data)
    })
}
