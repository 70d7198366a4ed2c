//! The kernel's pages of one open file: filling them, and dropping them before a change.

use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use fuser::{FileAttr, INodeNo};
use parking_lot::Mutex;
use tokio::sync::{OwnedRwLockWriteGuard, RwLock};
use varve_client::{Error, File};
use varve_proto::{ContentState, Errno, Permissions};

use super::MountContext;
use super::append_lease::AppendState;
use super::change_reply::PendingChange;
use super::kernel_size::KernelSize;
use super::leased_pages::LeaseState;
use super::page_table::{ALL_PAGES, PageTable};
use super::running_reads::RunningReads;
use super::size_change::DeadlockDetector;

/// An invalidation that lasts this long may be waiting for the pages of a READ that it delays.
const MIN_ADMISSION_DELAY: Duration = Duration::from_millis(2);
/// The delay doubles with each repetition of an invalidation, up to this.
const MAX_ADMISSION_DELAY: Duration = Duration::from_millis(500);

/// What a handle lets the kernel do with the file's pages.
pub(crate) enum PageAccess {
    /// No page becomes dirty through the handle.
    Clean,
    /// The handle permits shared writable mappings.
    ReadWrite(Weak<File>),
}

pub(super) struct FileState {
    pub(super) pages: PageTable,
    pub(super) size: KernelSize,
    /// That of the latest reply.
    modify_time: Option<SystemTime>,
    /// Those of the `ReadWrite` handles.
    pub(super) writable_files: Vec<Weak<File>>,
    /// Present from the first `ReadWrite` handle's open to the release of the last.
    pub(super) lease_state: Option<LeaseState>,
    /// Counts the calls of `discard_pending_attributes`.
    pub(super) notification_count: u64,
    /// The count of failed write-backs, and the latest error.
    pub(super) write_back_failures: Option<(u64, Errno)>,
    /// The running calls of `apply_leased_size`.
    pub(super) leased_refresh_count: usize,
    has_barrier: bool,
    /// Those of the requests that may wait while the kernel holds the file's lock, oldest first. Each
    /// has true if it is certain to hold that lock.
    change_start_times: Vec<(Instant, bool)>,
    pub(super) is_truncating: bool,
    pub(super) truncation_lease: Option<Arc<varve_client::PageLease>>,
    /// That of the latest truncation's reply, until its caller is known to have released the file's lock.
    pub(super) truncation_reply_time: Option<Instant>,
    /// The latest that the kernel is known to have had.
    pub(super) applied_permissions: Option<Permissions>,
    /// From the read that has started last, with its start time.
    pub(super) read_permissions: Option<(Instant, Permissions)>,
    pub(super) has_had_write: bool,
    pub(super) has_had_open: bool,
    pub(super) has_had_writable_open: bool,
    /// The latest change of attributes or create, whose caller may not have applied its reply.
    pub(super) pending_change: Option<PendingChange>,
    pub(super) change_reply_count: u64,
    /// The size in that reply, unless it is a truncation's or create's.
    pub(super) change_reply_size: Option<u64>,
    /// The live results of `freeze_kernel_size`.
    pub(super) size_freeze_count: usize,
    /// Those of the running calls of `prepare_short_read`.
    pub(super) short_read_ends: Vec<u64>,
    /// Those of `delay_appends`, which continue when theirs is dropped.
    pub(super) excess_size_waiters: Vec<tokio::sync::oneshot::Sender<()>>,
    pub(super) append: AppendState,
    /// Those after the latest write, if the kernel then had the file's size.
    pub(super) sized_contents: Option<ContentState>,
}

impl FileState {
    /// Notes that the callers of all earlier writes and truncations have released the file's lock.
    pub(super) fn record_released_lock(&mut self) {
        (self.truncation_lease, self.truncation_reply_time) = (None, None);
        self.size.record_applied_write();
        self.pending_change.take_if(|change| change.marker.is_some());
    }

    /// Notes a request of `thread_id` that is no write or truncation.
    pub(super) fn record_request(&mut self, thread_id: u32) {
        self.size.record_request(thread_id);
        self.pending_change.take_if(|change| change.thread_id == thread_id);
    }

    /// Returns whether the file is used through pages that may become dirty.
    pub(super) fn is_mapped(&self) -> bool {
        self.lease_state.as_ref().is_some_and(|state| state.mapping_token.is_some())
    }

    /// Returns whether a kernel with `size` could show zeros in an unleased page: its padding, or the
    /// bytes that it clears when the reply to a change lowers its size again.
    pub(super) fn would_show_padding(&self, size: u64) -> bool {
        self.lease_state.is_none()
            && (self.pages.has_padding_below(size)
                || self.would_overtake_change_reply(size)
                || self.short_read_ends.iter().any(|end| *end < size))
    }

    /// Returns whether the reply to a change of attributes could replace `size` with an earlier one.
    pub(super) fn would_overtake_change_reply(&self, size: u64) -> bool {
        let reply_size = self.pending_change.and(self.change_reply_size);
        self.size_freeze_count > 0
            || (self.pages.has_had_read() && reply_size.is_some_and(|it| it < size))
    }

    /// Notes a reply with `attributes`. With automatic invalidation, a new size or time makes its caller
    /// wait for all running READs and drop the pages. `keeps_pages` prevents that where it can, for a
    /// reply whose size and time no program sees.
    pub(super) fn record_attributes(&mut self, attributes: &mut FileAttr, keeps_pages: bool) {
        if keeps_pages && !self.pages.is_empty() {
            attributes.size = self.size.get_expected().unwrap_or(attributes.size);
            attributes.mtime = self.modify_time.unwrap_or(attributes.mtime);
        }
        self.modify_time = Some(attributes.mtime);
    }

    /// Admits the waiting READs if it can. At a write-back, the kernel zeroes the end of the page
    /// that has its size, so a page that may become dirty is read only if that size is right.
    pub(super) fn try_admit_reads(&mut self) {
        let has_size = |state: &LeaseState| {
            state.get_leased_size().is_some_and(|size| self.size.get_applied() == Some(size))
        };
        if !self.has_barrier && self.lease_state.as_ref().is_none_or(has_size) {
            self.pages.admit_reads(&[ALL_PAGES]);
        }
    }
}

pub(crate) struct CachedFile {
    pub(super) number: INodeNo,
    pub(super) context: Arc<MountContext>,
    pub(super) state: Mutex<FileState>,
    /// Held exclusively by a `Barrier`, and shared while a mapped file's size is refreshed.
    pub(super) change_order: Arc<RwLock<()>>,
    pub(super) lease_acquisition: tokio::sync::Mutex<()>,
    pub(super) is_refreshing: AtomicBool,
    pub(super) running_reads: RunningReads,
    /// Held from the read of a size until the kernel is given it, by a truncation and by
    /// `refresh_without_lease`.
    pub(super) size_order: tokio::sync::Mutex<()>,
    /// Held exclusively to delay new writes, whose replies make the kernel discard other attributes.
    pub(super) write_gate: RwLock<()>,
    /// Held by an append of several requests, and by a write that does not pass through the kernel.
    pub(super) append_order: Arc<tokio::sync::Mutex<()>>,
    pub(super) lock_probe_order: Arc<tokio::sync::Mutex<()>>,
}

/// Calls its function when it is dropped.
pub(super) struct DropGuard<F: FnMut()>(pub(super) F);

impl<F: FnMut()> Drop for DropGuard<F> {
    fn drop(&mut self) {
        self.0();
    }
}

/// Delays the READs that fill a file's pages, until it is dropped.
pub(crate) struct Barrier {
    file: Arc<CachedFile>,
    _order: OwnedRwLockWriteGuard<()>,
}

impl Drop for Barrier {
    fn drop(&mut self) {
        let mut state = self.file.state.lock();
        state.has_barrier = false;
        state.try_admit_reads();
    }
}

impl Barrier {
    /// Returns when the kernel has written back and dropped the pages that `range` touches.
    pub(super) async fn drop_pages(&self, range: Range<u64>) -> Result<(), Errno> {
        let CachedFile { number, context, state, .. } = &*self.file;
        let mut admission_delay = MIN_ADMISSION_DELAY;
        loop {
            let ranges = state.lock().pages.take_pages(range.clone());
            if ranges.is_empty() {
                return Ok(());
            }
            let restoration = DropGuard(|| state.lock().pages.restore_pages(ranges.clone()));
            let mut invalidation = pin!(context.notifier.invalidate_pages(*number, ranges.clone()));
            loop {
                match tokio::time::timeout(admission_delay, &mut invalidation).await {
                    Ok(result) => break result?,
                    // The next iteration of the outer loop drops these pages.
                    Err(_) => state.lock().pages.admit_reads(&ranges),
                }
            }
            if !Box::pin(self.file.has_leased_pages(ranges.clone())).await? {
                std::mem::forget(restoration);
            } else if admission_delay > MIN_ADMISSION_DELAY {
                tokio::time::sleep(admission_delay).await;
            }
            admission_delay = MAX_ADMISSION_DELAY.min(admission_delay * 2);
        }
    }

    /// Drops all pages, and then lets other clients have the file.
    pub(super) async fn drop_all_pages(&self) -> Result<(), Errno> {
        self.drop_pages(ALL_PAGES).await?;
        self.file.state.lock().lease_state.iter_mut().for_each(LeaseState::release_lease);
        Ok(())
    }
}

impl CachedFile {
    pub(super) fn new(number: INodeNo, context: Arc<MountContext>, size: KernelSize) -> Self {
        let state = FileState {
            pages: PageTable::default(),
            size,
            modify_time: None,
            writable_files: Vec::new(),
            lease_state: None,
            notification_count: 0,
            write_back_failures: None,
            leased_refresh_count: 0,
            has_barrier: false,
            change_start_times: Vec::new(),
            is_truncating: false,
            truncation_lease: None,
            truncation_reply_time: None,
            applied_permissions: None,
            read_permissions: None,
            has_had_write: false,
            has_had_open: false,
            has_had_writable_open: false,
            pending_change: None,
            change_reply_count: 0,
            change_reply_size: None,
            size_freeze_count: 0,
            short_read_ends: Vec::new(),
            excess_size_waiters: Vec::new(),
            append: AppendState::default(),
            sized_contents: None,
        };
        Self {
            number,
            context,
            state: Mutex::new(state),
            change_order: Arc::default(),
            lease_acquisition: Default::default(),
            is_refreshing: AtomicBool::new(false),
            running_reads: RunningReads::default(),
            size_order: Default::default(),
            write_gate: RwLock::default(),
            append_order: Arc::default(),
            lock_probe_order: Arc::default(),
        }
    }

    pub(super) fn add_handle(&self, access: &PageAccess) {
        if let PageAccess::ReadWrite(file) = access {
            let mut state = self.state.lock();
            state.writable_files.push(file.clone());
        }
    }

    /// The kernel has written a handle's mappings back before it releases that handle.
    pub(super) fn remove_handle(&self, access: &PageAccess) {
        if let PageAccess::ReadWrite(file) = access {
            let mut state = self.state.lock();
            state.writable_files.retain(|other| !other.ptr_eq(file));
            if state.writable_files.is_empty() {
                state.lease_state = None;
                state.try_admit_reads();
            }
        }
    }

    /// Completes the open of `file`. Returns false if the kernel must drop its pages, which may be
    /// from a time when the file was open before.
    pub(crate) async fn prepare_open(
        self: &Arc<Self>,
        file: &File,
        is_create: bool,
    ) -> Result<bool, Error> {
        self.context.inode_directory.hold_mount().await;
        // A marker from before the first open may have been replaced, and an `lseek` would keep the lock.
        if !self.state.lock().has_had_open {
            self.protect_marker().await;
        }
        let (has_stale_pages, is_first_writable) = {
            let mut state = self.state.lock();
            state.has_had_open = true;
            let is_writable = !state.writable_files.is_empty();
            if is_writable && state.pages.is_empty() && !state.has_barrier {
                state.lease_state.get_or_insert_default();
            }
            let is_unleased = state.lease_state.is_none();
            (
                is_unleased && state.pages.is_stale(file.get_content_state()),
                is_unleased && is_writable,
            )
        };
        if has_stale_pages || is_first_writable {
            let barrier = self.raise_barrier().await;
            if self.state.lock().lease_state.is_none() {
                Box::pin(barrier.drop_all_pages()).await?;
            }
            let mut state = self.state.lock();
            if !state.writable_files.is_empty() && state.pages.is_empty() {
                state.lease_state.get_or_insert_default();
            }
        }
        // This completes the subscription. The reply to a create has the size.
        if !is_create {
            Box::pin(self.refresh_pages()).await?;
        }
        Ok(self.state.lock().pages.has_had_read())
    }

    /// Returns whether a READ of the last page may fail, because the mount cannot reach itself.
    pub(crate) fn has_unknowable_size(&self) -> bool {
        self.context.inode_directory.is_unreachable()
            && self.state.lock().size.get_expected().is_none()
    }

    /// Notes a request of `thread_id`, which has therefore applied its earlier replies.
    pub(crate) fn record_request(&self, thread_id: u32) {
        self.state.lock().record_request(thread_id);
    }

    pub(super) async fn raise_barrier(self: &Arc<Self>) -> Barrier {
        let order = self.change_order.clone().write_owned().await;
        self.state.lock().has_barrier = true;
        Barrier { file: self.clone(), _order: order }
    }

    /// Serves a READ of `file` into the page cache.
    pub(crate) async fn read_pages(
        self: &Arc<Self>,
        file: &File,
        offset: u64,
        length: usize,
        thread_id: u32,
    ) -> Result<Bytes, Error> {
        let running_read = self.running_reads.begin_read(offset..offset + length as u64);
        let (id, mut admission) = {
            let mut state = self.state.lock();
            state.record_request(thread_id);
            if let Some(state) = &mut state.lease_state {
                state.mapping_token = Some(self.context.mapping_token.clone());
            }
            let read = state.pages.queue_read(offset..offset + length as u64);
            state.try_admit_reads();
            read
        };
        let _cancellation = DropGuard(|| self.state.lock().pages.cancel_read(id));
        loop {
            tokio::select! {
                biased;
                _ = &mut admission => break,
                result = Box::pin(self.prepare_reads()) => result?,
            }
        }
        let (mut size_timeout, mut detector) = (MIN_ADMISSION_DELAY, DeadlockDetector::default());
        loop {
            let attempt = async {
                self.state.lock().pages.record_contents(file.get_content_state());
                let data = file.read_at(offset, length).await?;
                self.publish_lease().await?;
                running_read.wait_for_pause_end().await;
                let end = offset + data.len() as u64;
                let is_usable = data.len() == length
                    || Box::pin(self.prepare_short_read(end, size_timeout, &mut detector)).await?;
                Ok(is_usable.then_some(data))
            };
            if let Some(data) = running_read.run_attempt(attempt).await? {
                return Ok(data);
            }
            size_timeout = MAX_ADMISSION_DELAY.min(size_timeout * 2);
        }
    }

    /// Follows a write to `file` that did not use [`Self::try_write`]. Without `is_complete`, the next
    /// request may continue an append, at an offset from an earlier size.
    pub(super) fn record_written_contents(&self, file: &File, is_complete: bool) {
        let (contents, size) = (file.get_content_state(), file.get_size());
        let mut state = self.state.lock();
        let has_size = is_complete && state.size.get_expected() == Some(size) && !state.has_barrier;
        state.sized_contents = (has_size && contents != ContentState::Volatile).then_some(contents);
    }

    /// Returns the size of `file`, if the kernel has had it ever since the previous write.
    pub(crate) fn find_settled_size(&self, file: &File) -> Option<u64> {
        let (contents, size) = (file.get_content_state(), file.get_size());
        let state = self.state.lock();
        state.size.get_expected().filter(|it| *it == size && state.sized_contents == Some(contents))
    }

    /// Calls `write` unless it would have to wait for pages. The kernel's range ends at `end`.
    pub(crate) fn try_write(
        &self,
        end: u64,
        thread_id: u32,
        write: impl FnOnce() -> Result<bool, Error>,
    ) -> Result<bool, Error> {
        let mut state = self.state.lock();
        state.has_had_write = true;
        if self.write_gate.try_read().is_err()
            || !state.pages.is_empty()
            || state.has_barrier
            || state.is_mapped()
            || !write()?
        {
            return Ok(false);
        }
        state.record_released_lock();
        state.size.record_write(end, thread_id);
        Ok(true)
    }

    /// Runs `try_buffer`, or else `write`, while the kernel has no page that they change. `range` is
    /// the kernel's, which is not that of an append.
    pub(crate) async fn run_write(
        self: &Arc<Self>,
        (range, is_append): (Range<u64>, bool),
        thread_id: u32,
        try_buffer: impl FnOnce() -> Result<bool, Error>,
        write: impl Future<Output = Result<u64, Error>>,
    ) -> Result<u64, Error> {
        self.state.lock().has_had_write = true;
        drop(self.write_gate.read().await);
        let barrier = self.raise_barrier().await;
        let leased_size =
            self.state.lock().lease_state.as_ref().and_then(LeaseState::get_leased_size);
        if let Some(size) = leased_size {
            let pages = if is_append { size..u64::MAX } else { range.start.min(size)..range.end };
            barrier.drop_pages(pages).await?;
        }
        let mut byte_count = range.end - range.start;
        // The failure of a write that is not buffered ends the lease, which dirty pages need.
        if leased_size.is_none() || !try_buffer()? {
            barrier.drop_all_pages().await?;
            byte_count = write.await?;
        }
        let size = &mut self.state.lock().size;
        size.record_write(range.start + byte_count, thread_id);
        size.set_write_waiting(true);
        Ok(byte_count)
    }

    pub(crate) fn get_change_start_time(&self) -> Option<Instant> {
        self.state.lock().change_start_times.first().map(|(start_time, _)| *start_time)
    }

    pub(super) fn has_running_change(&self) -> bool {
        self.state.lock().change_start_times.iter().any(|(_, is_certain)| *is_certain)
    }

    /// Precedes a request that may wait while the kernel holds the file's lock.
    pub(crate) fn begin_change(&self) -> impl Drop {
        self.state.lock().record_released_lock();
        self.begin_locked_request(true)
    }

    /// Like [`Self::begin_change`]. Without `is_certain`, the kernel may hold no lock.
    pub(super) fn begin_locked_request(&self, is_certain: bool) -> impl Drop {
        let entry = (Instant::now(), is_certain);
        self.state.lock().change_start_times.push(entry);
        DropGuard(move || {
            let times = &mut self.state.lock().change_start_times;
            times.remove(times.iter().position(|it| *it == entry).expect("`entry` was added"));
        })
    }

    /// The kernel drops the pages after a truncation. Until the reply, it writes none back, so the
    /// mount cannot drop them and keeps their lease.
    pub(crate) fn begin_truncation(&self) -> impl Sized {
        let change = self.begin_change();
        self.state.lock().is_truncating = true;
        (change, DropGuard(|| self.state.lock().is_truncating = false))
    }

    /// Notes the `attributes` in the reply to a truncation or create by `thread_id`.
    pub(crate) fn record_new_size(&self, attributes: &mut FileAttr, thread_id: u32) {
        let mut state = self.state.lock();
        state.size.record_change(Some(attributes.size), thread_id);
        state.truncation_reply_time = state.is_truncating.then(Instant::now);
        state.size.history.discard_replies(Instant::now());
        state.size.history.forget_late_sizes();
        if !state.is_truncating && state.size.get_upper_bound().is_none() {
            state.size.lower_upper_bound();
        }
        let change = match state.is_truncating {
            true => PendingChange::mark_reply(thread_id, attributes),
            false => PendingChange { thread_id, marker: None },
        };
        self.record_change_reply(&mut state, change);
    }
}
