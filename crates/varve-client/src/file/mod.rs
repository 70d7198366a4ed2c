//! File data: reads and writes go directly to the data servers, in parallel.
//!
//! This logic has no I/O of its own. It reaches metadata servers through [`crate::engine`], and
//! data servers, timers and tasks through [`crate::data_engine`].
//! `varve-proto/src/data_state.rs` describes the protocol.
//!
//! It has three layers. [`protocol`] and [`state`] use neither each other nor the modules beside them.
//! Those combine the two: `service` has the client's open files, and `open_file` one of them.

mod allowance;
pub(crate) mod attributes;
pub mod crash_record;
mod flush;
mod flush_wait;
mod foreign_writes;
pub mod handover;
mod hold;
mod holes;
pub mod internal;
mod lock;
mod open;
mod open_file;
mod page_lease;
mod protocol;
mod publication;
mod read;
mod recall;
mod resumption;
mod service;
pub(crate) mod set_id_bits;
mod shared_write;
pub(crate) mod snapshot_reader;
mod state;
mod subscription;
mod truncate;
mod use_report;
mod write;

use std::future::poll_fn;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::Poll;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use varve_proto::{
    ContentState, Credentials, Errno, FileHandle, FileIntent, FileKind, MAX_FILE_BYTES,
    STRIPE_UNIT_BYTES, Sharing,
};

pub(crate) use self::attributes::{
    change_attributes, fetch_uncommitted_writes, finish_attribute_change, may_lack_writes,
    overlay_own_writes, try_complete_attributes,
};
pub use self::holes::ExtentKind;
pub(crate) use self::holes::find_dense_extent;
pub(crate) use self::lock::FileLocks;
use self::lock::convert_loss_error;
pub use self::open::OpenOptions;
pub(crate) use self::open::{Linkage, create_file, open_file, truncate_file};
use self::open_file::OpenFile;
pub use self::page_lease::PageLease;
pub(crate) use self::publication::ChangeKind;
pub(crate) use self::service::DataService;
use self::state::read_ahead::ReadPattern;
pub use self::subscription::{ChangeListener, ChangeOutcome, FileChange, FileSubscription};
pub(crate) use self::write::CommitTime;
use crate::file_backend::{FileBackend, convert_short_write};
use crate::{Client, Error};

/// A longer write is done in parts, so that the buffers stay bounded.
const MAX_WRITE_PART_BYTES: usize = 4 << 20;

pub(crate) struct InProcessFile {
    client: Client,
    shared: Arc<OpenFile>,
    options: OpenOptions,
    /// Unique within the client.
    number: u64,
    /// This `File` has called `State::add_writer`, but not `remove_writer`.
    is_writer: bool,
    /// The losses of buffered writes that preceded the open. They do not fail writes.
    initial_loss_count: u64,
    /// The losses that a sync has reported: through this `File`, or before its open.
    reported_loss_count: AtomicU64,
    read_pattern: Mutex<ReadPattern>,
    open_time: varve_proto::MonotonicTime,
    claim: Option<subscription::ClaimGuard>,
}

impl Drop for InProcessFile {
    fn drop(&mut self) {
        self.stop_writing();
        let shared = &self.shared;
        if shared.get_time() - self.open_time >= use_report::REPORT_PERIOD {
            shared.service.record_use(shared.inode);
        }
        shared.state.lock().read_ahead.clear();
        drop(self.get_file_locks().release_file_locks());
    }
}

impl InProcessFile {
    fn new(client: Client, shared: Arc<OpenFile>, options: OpenOptions) -> Self {
        let mut state = shared.state.lock();
        if options.write {
            state.add_writer();
        }
        let initial_loss_count = state.losses.get_errors().get_count();
        let reported_loss_count = AtomicU64::new(state.losses.get_reported_count());
        drop(state);
        Self {
            client,
            number: shared.service.allocate_sequence(),
            open_time: shared.get_time(),
            shared,
            options,
            is_writer: options.write,
            initial_loss_count,
            reported_loss_count,
            read_pattern: Mutex::default(),
            claim: None,
        }
    }

    fn check_writable(&self) -> Result<(), Error> {
        if !self.options.write {
            return Err(Errno::EBADF.into());
        }
        let known_count = self.initial_loss_count.max(self.reported_loss_count.load(Relaxed));
        self.shared.state.lock().losses.get_errors().check_since(known_count)
    }

    /// Like [`Self::write_part`], for a call that returns no count of bytes.
    async fn write_whole_part(
        &self,
        offset: Option<u64>,
        data: &[u8],
        has_earlier_part: bool,
    ) -> Result<u64, Error> {
        let mut prefix_bytes = 0;
        match self.write_part(offset, data, CommitTime::Deferred, &mut prefix_bytes).await {
            Err(error) if has_earlier_part || prefix_bytes > 0 => {
                // Subscribers must not keep the old bytes of the part that stays.
                self.shared.finish_change(&self.client).await?;
                Err(self.client.convert_partial_write(self.get_handle(), error))
            }
            result => result,
        }
    }

    /// Like [`OpenFile::write_data`], without an allocation if the write can be buffered at once.
    async fn write_part(
        &self,
        offset: Option<u64>,
        data: &[u8],
        commit_time: CommitTime,
        prefix_bytes: &mut usize,
    ) -> Result<u64, Error> {
        if (commit_time == CommitTime::Deferred || data.is_empty())
            && let Some(offset) = self.shared.try_buffer_write(&self.client, offset, data)?
        {
            return Ok(offset);
        }
        Box::pin(self.shared.write_data(&self.client, offset, data, commit_time, prefix_bytes))
            .await
            .map_err(convert_loss_error)
    }

    fn stop_writing(&mut self) {
        if std::mem::take(&mut self.is_writer) {
            let mut state = self.shared.state.lock();
            state.remove_writer();
            self.shared.request_flush(&mut state);
        }
    }

    fn get_file_locks(&self) -> FileLocks<'_> {
        FileLocks { client: &self.client, shared: &self.shared, number: self.number }
    }
}

#[async_trait]
impl FileBackend for InProcessFile {
    fn find_in_process_file(&self) -> Option<&InProcessFile> {
        Some(self)
    }

    fn get_locks(&self) -> Result<FileLocks<'_>, Errno> {
        Ok(self.get_file_locks())
    }

    fn get_handle(&self) -> FileHandle {
        FileHandle { inode: self.shared.inode, kind: FileKind::Regular }
    }

    fn get_size(&self) -> u64 {
        self.shared.state.lock().get_size()
    }

    fn check_discarded_writes(&self) -> Result<(), Error> {
        if self.options.write { self.check_writable() } else { Ok(()) }
    }

    fn get_content_state(&self) -> ContentState {
        attributes::get_content_state(
            &self.shared.get_data(),
            self.shared.get_owner_shard(&self.client),
        )
    }

    fn needs_publication(&self) -> bool {
        self.shared.state.lock().needs_publication()
    }

    fn has_writer(&self) -> bool {
        self.shared.get_data().lease.sharing != Sharing::None
    }

    fn has_seen_other_writer(&self) -> bool {
        self.shared.state.lock().has_seen_other_writer()
    }

    fn may_wait_for_recall(&self) -> bool {
        let state = self.shared.state.lock();
        state.get_access_mode(FileIntent::Read, self.shared.get_time()).is_none()
            && self.shared.find_unreachable_server(state.get_data()).is_none()
    }

    async fn read_at(&self, offset: u64, length: usize) -> Result<Bytes, Error> {
        if !self.options.read && !self.options.execute {
            return Err(Errno::EBADF.into());
        }
        let start = offset.min(MAX_FILE_BYTES);
        let end = offset.saturating_add(length as u64).min(MAX_FILE_BYTES);
        let window_bytes = self.read_pattern.lock().record_read(start, end - start);
        let bytes = self.shared.read_range(&self.client, start..end, Some(window_bytes)).await?;
        if bytes.is_empty() {
            // Under a lease, a caller that polls the end of the file would never let a recall run.
            yield_once().await;
        }
        Ok(bytes)
    }

    async fn write_at(&self, start: u64, data: &[u8]) -> Result<(), Error> {
        self.check_writable()?;
        check_range(start, data.len())?;
        for (offset, part) in split_write(start, data, MAX_WRITE_PART_BYTES) {
            self.write_whole_part(Some(offset), part, offset > start).await?;
        }
        self.shared.finish_change(&self.client).await
    }

    fn try_write_at(&self, offset: u64, data: &[u8]) -> Result<bool, Error> {
        self.check_writable()?;
        Ok(data.len() <= MAX_WRITE_PART_BYTES
            && self.shared.try_buffer_write(&self.client, Some(offset), data)?.is_some())
    }

    async fn append(&self, data: &[u8]) -> Result<u64, Error> {
        self.check_writable()?;
        // The offset tells the caller the file's size, like a read.
        if self.shared.state.lock().get_lease().is_some() {
            self.shared.confirm_exclusive_lease(&self.client, self.shared.get_time()).await?;
        }
        let offset = self.write_whole_part(None, data, false).await?;
        self.shared.finish_change(&self.client).await.map(|()| offset)
    }

    async fn write_prefix(
        &self,
        offset: Option<u64>,
        data: &[u8],
        commit_time: CommitTime,
    ) -> Result<usize, Error> {
        self.check_writable()?;
        let mut prefix_bytes = 0;
        let byte_count = match self.write_part(offset, data, commit_time, &mut prefix_bytes).await {
            Ok(_) => data.len(),
            Err(error) => convert_short_write(prefix_bytes, error)?,
        };
        self.shared.finish_change(&self.client).await.map(|()| byte_count)
    }

    fn try_append(&self, data: &[u8]) -> Result<Option<u64>, Error> {
        self.check_writable()?;
        if self.shared.is_contact_due(self.shared.get_time()) {
            return Ok(None);
        }
        self.shared.try_buffer_write(&self.client, None, data)
    }

    fn try_append_without_offset(&self, data: &[u8]) -> Result<bool, Error> {
        self.check_writable()?;
        Ok(self.shared.try_buffer_write(&self.client, None, data)?.is_some())
    }

    fn record_unprivileged_write(&self, writer: &Arc<Credentials>) {
        self.shared.state.lock().flush_queue.record_writer(writer);
    }

    async fn truncate(&self, size: u64) -> Result<(), Error> {
        if !self.options.write {
            return Err(Errno::EINVAL.into());
        }
        Box::pin(self.shared.truncate_file(&self.client, size))
            .await
            .map_err(convert_loss_error)?;
        self.shared.finish_change(&self.client).await
    }

    async fn sync(&self) -> Result<(), Error> {
        self.shared.wait_for_flush(&self.client).await?;
        Box::pin(self.shared.flush_foreign_writes(&self.client)).await?;
        let mut state = self.shared.state.lock();
        let loss_count = state.losses.mark_reported();
        self.shared.forget_crash_loss();
        self.shared.try_remove_mark(&mut state);
        let foreign_result = state.losses.foreign.check_for_sync(self.number);
        let reported_count = self.reported_loss_count.swap(loss_count, Relaxed);
        state.losses.check_for_sync(reported_count).and(foreign_result)
    }

    async fn flush(&self) -> Result<(), Error> {
        if !self.options.write {
            return Ok(());
        }
        self.shared.state.lock().release_before_close();
        self.shared.wait_for_flush(&self.client).await?;
        self.check_writable()
    }

    async fn close(mut self: Box<Self>) -> Result<(), Error> {
        self.stop_writing();
        self.claim = None;
        let lock_release = self.get_file_locks().release_file_locks();
        self.flush().await?;
        lock_release.await?;
        if self.options.write {
            // The writes are durable, and the release continues in the background after an error.
            let _ = self.shared.wait_for_release(&self.client).await;
        }
        Ok(())
    }

    async fn find_extent(&self, offset: u64, kind: ExtentKind) -> Result<Option<u64>, Error> {
        Box::pin(self.shared.find_extent(&self.client, offset, kind)).await
    }

    async fn convert_range(&self, range: Range<u64>, new_kind: ExtentKind) -> Result<(), Error> {
        self.check_writable()?;
        let result = Box::pin(self.shared.convert_range(&self.client, range, new_kind)).await;
        // A part may have changed before an error.
        let publication_result = self.shared.finish_change(&self.client).await;
        result
            .map_err(convert_loss_error)
            .map_err(Error::into_outcome_unknown)
            .and(publication_result)
    }

    async fn is_zeroed(&self, range: Range<u64>) -> Result<bool, Error> {
        let bytes = Box::pin(self.shared.read_range(&self.client, range, None)).await?;
        Ok(bytes.iter().all(|&byte| byte == 0))
    }

    async fn acquire_page_lease(&self) -> Result<PageLease, Error> {
        Box::pin(self.shared.acquire_page_lease(&self.client)).await
    }

    async fn write_back_pages(&self, offset: u64, data: &[u8]) -> Result<(), Error> {
        self.check_writable()?;
        Box::pin(self.shared.write_back_pages(&self.client, offset, data)).await
    }
}

/// Returns `data` in parts of at most `max_bytes` with their offsets. No stripe unit is divided.
pub(crate) fn split_write(
    mut offset: u64,
    mut data: &[u8],
    max_bytes: usize,
) -> impl Iterator<Item = (u64, &[u8])> {
    assert!(max_bytes.is_multiple_of(STRIPE_UNIT_BYTES as usize), "{max_bytes} divides a unit");
    std::iter::from_fn(move || {
        let length = match data.len() {
            0 => return None,
            length if length <= max_bytes => length,
            _ => max_bytes - (offset % STRIPE_UNIT_BYTES) as usize,
        };
        let part = (offset, data.split_off(..length)?);
        offset = offset.saturating_add(length as u64);
        Some(part)
    })
}

async fn yield_once() {
    let mut has_yielded = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

pub(crate) fn check_range(offset: u64, length: usize) -> Result<(), Errno> {
    if offset.saturating_add(length as u64) <= MAX_FILE_BYTES { Ok(()) } else { Err(Errno::EFBIG) }
}
