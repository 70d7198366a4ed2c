//! An open file, in this process or in a mount's process.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use varve_proto::{
    ContentState, Credentials, Errno, FileHandle, FileLock, LockClass, LockRequest, MAX_FILE_BYTES,
};

use crate::Error;
use crate::data_engine::split_into_units;
use crate::file::{CommitTime, ExtentKind, FileLocks, InProcessFile, PageLease};

/// Implements [`File`]. The defaults suit a backend without buffers, leases and locks of its own.
#[async_trait]
pub(crate) trait FileBackend: Send + Sync {
    fn get_handle(&self) -> FileHandle;
    fn get_size(&self) -> u64;
    async fn read_at(&self, offset: u64, length: usize) -> Result<Bytes, Error>;
    async fn write_at(&self, offset: u64, data: &[u8]) -> Result<(), Error>;
    async fn append(&self, data: &[u8]) -> Result<u64, Error>;
    async fn truncate(&self, size: u64) -> Result<(), Error>;
    async fn sync(&self) -> Result<(), Error>;
    async fn flush(&self) -> Result<(), Error>;
    async fn close(self: Box<Self>) -> Result<(), Error>;

    /// Writes `data`, which lies in one stripe unit, at `offset`, or appends any `data`. Returns the
    /// count of bytes that were written.
    async fn write_prefix(
        &self,
        offset: Option<u64>,
        data: &[u8],
        commit_time: CommitTime,
    ) -> Result<usize, Error> {
        let (Some(offset), CommitTime::Deferred) = (offset, commit_time) else {
            return Err(Errno::EOPNOTSUPP.into());
        };
        self.write_at(offset, data).await.map(|()| data.len())
    }

    fn find_in_process_file(&self) -> Option<&InProcessFile> {
        None
    }

    fn try_write_at(&self, _offset: u64, _data: &[u8]) -> Result<bool, Error> {
        Ok(false)
    }

    fn try_append(&self, _data: &[u8]) -> Result<Option<u64>, Error> {
        Ok(None)
    }

    fn try_append_without_offset(&self, _data: &[u8]) -> Result<bool, Error> {
        Ok(false)
    }

    fn record_unprivileged_write(&self, _writer: &Arc<Credentials>) {}

    fn check_discarded_writes(&self) -> Result<(), Error> {
        Ok(())
    }

    fn get_content_state(&self) -> ContentState {
        ContentState::Volatile
    }

    fn needs_publication(&self) -> bool {
        false
    }

    fn has_writer(&self) -> bool {
        true
    }

    fn has_seen_other_writer(&self) -> bool {
        true
    }

    fn may_wait_for_recall(&self) -> bool {
        true
    }

    async fn find_extent(&self, _offset: u64, _kind: ExtentKind) -> Result<Option<u64>, Error> {
        Err(Errno::EOPNOTSUPP.into())
    }

    async fn convert_range(&self, _range: Range<u64>, _new_kind: ExtentKind) -> Result<(), Error> {
        Err(Errno::EOPNOTSUPP.into())
    }

    async fn is_zeroed(&self, _range: Range<u64>) -> Result<bool, Error> {
        Err(Errno::EOPNOTSUPP.into())
    }

    async fn acquire_page_lease(&self) -> Result<PageLease, Error> {
        Err(Errno::EOPNOTSUPP.into())
    }

    async fn write_back_pages(&self, _offset: u64, _data: &[u8]) -> Result<(), Error> {
        Err(Errno::EOPNOTSUPP.into())
    }

    fn get_locks(&self) -> Result<FileLocks<'_>, Errno> {
        Err(Errno::EOPNOTSUPP)
    }
}

/// Returns the result of a write that has met `error` after `byte_count` bytes.
pub(crate) fn convert_short_write(byte_count: usize, error: Error) -> Result<usize, Error> {
    match byte_count {
        0 => Err(error),
        // A count would deny that the rest may still be applied.
        _ if error.is_retryable() => Err(error.into_outcome_unknown()),
        _ => Ok(byte_count),
    }
}

/// An open regular file. A client's `File`s of one inode share their buffers and size.
///
/// A read sees every write and truncation that returned before it started, on any client. Writes
/// are durable once [`File::sync`] or [`File::close`] has succeeded. Dropping a `File` flushes its
/// writes and releases its locks in the background, without reporting errors; [`crate::Client::close`]
/// waits for that flush.
///
/// On a client of a mount, locks and the calls on holes give `EOPNOTSUPP`, and an append of over 1 MiB gives `E2BIG`.
pub struct File(Box<dyn FileBackend>);

impl fmt::Debug for File {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("File")
            .field("inode", &self.get_handle().inode)
            .finish_non_exhaustive()
    }
}

impl File {
    pub(crate) fn new(backend: impl FileBackend + 'static) -> Self {
        Self(Box::new(backend))
    }

    pub(crate) fn find_in_process_file(&self) -> Option<&InProcessFile> {
        self.0.find_in_process_file()
    }

    pub fn get_handle(&self) -> FileHandle {
        self.0.get_handle()
    }

    /// Returns the size as last seen, with this client's uncommitted writes.
    pub fn get_size(&self) -> u64 {
        self.0.get_size()
    }

    /// Returns the state of the contents as last seen, which is no earlier than the open.
    pub fn get_content_state(&self) -> ContentState {
        self.0.get_content_state()
    }

    /// Returns whether any client had a lease or shared access to write the file, as last seen.
    pub fn has_writer(&self) -> bool {
        self.0.has_writer()
    }

    /// Returns whether this client has learned that another may have written the file while it was
    /// open here. Writes that precede this client's latest truncation may be missed.
    pub fn has_seen_other_writer(&self) -> bool {
        self.0.has_seen_other_writer()
    }

    /// Returns false if a slow read is waiting for a server, and not for another client.
    #[doc(hidden)]
    pub fn may_wait_for_recall(&self) -> bool {
        self.0.may_wait_for_recall()
    }

    /// Returns whether [`crate::Client::publish_change`] has to follow a write that has just returned
    /// from [`Self::try_write_at`] or [`Self::try_append`].
    pub fn needs_publication(&self) -> bool {
        self.0.needs_publication()
    }

    /// Reads `length` bytes, or fewer at the end of the file.
    pub async fn read_at(&self, offset: u64, length: usize) -> Result<Bytes, Error> {
        self.0.read_at(offset, length).await
    }

    /// Buffers `data` if no other client uses the file. Otherwise writes it to the data servers;
    /// after an error, it may then have been applied in part or in full.
    pub async fn write_at(&self, offset: u64, data: &[u8]) -> Result<(), Error> {
        self.0.write_at(offset, data).await
    }

    /// Like `pwrite`: returns the count of bytes that were written, which is short if the rest was
    /// refused. A refusal such as `ENOSPC` is returned only if it has left the file unchanged.
    pub async fn write_prefix_at(&self, offset: u64, data: &[u8]) -> Result<usize, Error> {
        self.write_prefix(Some(offset), data, CommitTime::Deferred).await
    }

    /// Like [`Self::write_prefix_at`], or [`Self::append_prefix`] without `offset`, but the bytes are
    /// durable on return. Unlike after a write and a sync, no refused byte stays buffered. On a client
    /// of a mount, it gives `EOPNOTSUPP`.
    pub async fn write_prefix_durably(
        &self,
        offset: Option<u64>,
        data: &[u8],
    ) -> Result<usize, Error> {
        self.write_prefix(offset, data, CommitTime::Immediate).await
    }

    async fn write_prefix(
        &self,
        offset: Option<u64>,
        data: &[u8],
        commit_time: CommitTime,
    ) -> Result<usize, Error> {
        let Some(offset) = offset else {
            return self.0.write_prefix(None, data, commit_time).await;
        };
        crate::file::check_range(offset, data.len())?;
        let mut byte_count = 0;
        for (start, length) in split_into_units(offset, offset + data.len() as u64) {
            match self.0.write_prefix(Some(start), &data[byte_count..][..length], commit_time).await
            {
                Ok(_) => byte_count += length,
                Err(error) => return convert_short_write(byte_count, error),
            }
        }
        Ok(byte_count)
    }

    /// Like [`Self::append`], with the result of [`Self::write_prefix_at`]. On a client of a mount,
    /// it gives `EOPNOTSUPP`.
    pub async fn append_prefix(&self, data: &[u8]) -> Result<usize, Error> {
        self.write_prefix(None, data, CommitTime::Deferred).await
    }

    /// Like [`Self::write_at`], but returns false and changes nothing if that would have to wait.
    pub fn try_write_at(&self, offset: u64, data: &[u8]) -> Result<bool, Error> {
        self.0.try_write_at(offset, data)
    }

    /// Writes `data` at the end of the file, and returns its offset. Appends from all clients get
    /// disjoint ranges, and their readers wait until the ranges are written.
    pub async fn append(&self, data: &[u8]) -> Result<u64, Error> {
        self.0.append(data).await
    }

    /// Like [`Self::append`], but returns `None` and changes nothing if that would have to wait.
    pub fn try_append(&self, data: &[u8]) -> Result<Option<u64>, Error> {
        self.0.try_append(data)
    }

    /// Like [`Self::try_append`]. It also succeeds while the offset would need the shard's confirmation.
    pub fn try_append_without_offset(&self, data: &[u8]) -> Result<bool, Error> {
        self.0.try_append_without_offset(data)
    }

    /// Makes the next commit clear setuid and setgid as a write by `writer` would. It serves a
    /// descriptor that a process with fewer privileges than its opener writes to.
    pub fn record_unprivileged_write(&self, writer: &Arc<Credentials>) {
        self.0.record_unprivileged_write(writer)
    }

    /// Like `SEEK_DATA` or `SEEK_HOLE`, with `None` for `ENXIO`. It may take a hole for data, but never
    /// the reverse.
    pub async fn find_extent(&self, offset: u64, kind: ExtentKind) -> Result<Option<u64>, Error> {
        self.0.find_extent(offset, kind).await
    }

    /// Durably zeroes `range` and frees its whole blocks. The size stays.
    pub async fn punch_hole(&self, range: Range<u64>) -> Result<(), Error> {
        self.0.convert_range(range.start..range.end.min(MAX_FILE_BYTES), ExtentKind::Hole).await
    }

    /// Like `posix_fallocate`: durably writes zeros to the holes in `range`, which may extend the file.
    pub async fn allocate(&self, range: Range<u64>) -> Result<(), Error> {
        crate::file::check_range(range.end, 0)?;
        self.0.convert_range(range, ExtentKind::Data).await
    }

    /// Returns whether `range` has no byte other than 0. It needs no read access.
    #[doc(hidden)]
    pub async fn is_zeroed(&self, range: Range<u64>) -> Result<bool, Error> {
        self.0.is_zeroed(range.start.min(MAX_FILE_BYTES)..range.end.min(MAX_FILE_BYTES)).await
    }

    /// Sets the size, after all earlier writes.
    pub async fn truncate(&self, size: u64) -> Result<(), Error> {
        self.0.truncate(size).await
    }

    /// Makes this client's earlier writes to the file durable.
    ///
    /// After a retryable error the writes stay buffered. Any other error means that they were
    /// discarded. Each `File` of the inode reports that once, and its writes fail until then.
    pub async fn sync(&self) -> Result<(), Error> {
        self.0.sync().await
    }

    /// Serves the `close` of a descriptor, which may have duplicates and whose result may be
    /// ignored. It is like [`Self::sync`], but discarded writes remain to be reported.
    pub async fn flush(&self) -> Result<(), Error> {
        self.0.flush().await
    }

    /// Fails if writes were discarded since the open or the latest [`Self::sync`], which reports that too.
    pub fn check_discarded_writes(&self) -> Result<(), Error> {
        self.0.check_discarded_writes()
    }

    /// Syncs, and releases the locks that were taken through this `File`.
    pub async fn close(self) -> Result<(), Error> {
        self.0.close().await
    }

    /// Takes the exclusive lease, also from clients that are using the file, and keeps it for pages
    /// that a kernel may change. The file must be open for writing. This waits until the file's
    /// invalid [`PageLease`]s are dropped.
    pub async fn acquire_page_lease(&self) -> Result<PageLease, Error> {
        self.0.acquire_page_lease().await
    }

    /// Like [`Self::write_at`], for pages that were read under the current [`PageLease`]. It does
    /// not extend the file, and gives `ESTALE` if that lease is no longer valid.
    pub async fn write_back_pages(&self, offset: u64, data: &[u8]) -> Result<(), Error> {
        self.0.write_back_pages(offset, data).await
    }

    /// Locks, converts or unlocks, after syncing this client's writes. A conflict gives `EAGAIN`.
    ///
    /// An unlock that times out or is dropped continues in the background. A lock that does so is
    /// released again, unless its owner has other locks on the file.
    pub async fn set_lock(&self, request: LockRequest) -> Result<(), Error> {
        self.0.get_locks()?.set_lock(request).await
    }

    /// Waits for the lock. If `cancel` completes first, fails with `EINTR` and holds no new lock.
    /// Waiters poll, so they are served in no particular order.
    ///
    /// If owners of `LockClass::Range` wait for each other, on any files, the last one to start
    /// waiting fails with `EDEADLK`.
    pub async fn wait_for_lock(
        &self,
        request: LockRequest,
        cancel: impl Future<Output = ()> + Send,
    ) -> Result<(), Error> {
        self.0.get_locks()?.wait_for_lock(request, cancel, true).await
    }

    /// Like [`Self::wait_for_lock`], for an owner that can unlock while it waits, such as an open
    /// file description. The wait is part of no deadlock.
    pub async fn wait_for_lock_without_detection(
        &self,
        request: LockRequest,
        cancel: impl Future<Output = ()> + Send,
    ) -> Result<(), Error> {
        self.0.get_locks()?.wait_for_lock(request, cancel, false).await
    }

    /// Returns a lock that prevents `request`, like `F_GETLK`.
    pub async fn find_lock_conflict(
        &self,
        request: LockRequest,
    ) -> Result<Option<FileLock>, Error> {
        self.0.get_locks()?.find_lock_conflict(request).await
    }

    /// Releases all locks of `owner`. Sends nothing if it has none.
    pub async fn release_locks(&self, class: LockClass, owner: u64) -> Result<(), Error> {
        self.0.get_locks()?.release_locks(class, owner).await
    }

    /// Serves the `close` of a descriptor by the process `owner`, whose range locks it releases.
    /// That release continues if the returned future is dropped.
    ///
    /// The kernel tells only after `close` has returned whether the descriptor was the last one.
    /// Until then, requests that conflict with this `File`'s other locks wait instead of failing.
    /// `close_end` must end once the kernel has sent that report, if it sends one.
    pub fn release_descriptor_locks(
        &self,
        owner: u64,
        close_end: impl Future<Output = ()> + Send + 'static,
    ) -> impl Future<Output = Result<(), Error>> {
        let release =
            self.0.get_locks().map(|locks| locks.release_descriptor_locks(owner, close_end));
        async { release?.await }
    }
}
