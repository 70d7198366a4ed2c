//! The steps that correct the kernel's pages and size of one file.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::{FileAttr, INodeNo, Notifier};
use parking_lot::Mutex;
use tokio::sync::{OwnedRwLockWriteGuard, RwLock, watch};
use tokio::task::JoinHandle;
use varve_client::{Client, Error, File};
use varve_proto::{Attributes, ContentState, Errno, FileHandle, FileKind, InodeId, Node};

use super::deferred_stores::DeferredStores;
use super::file_state::FileState;
use super::inode_lock::{InodeGuard, InodeLock};
use super::kernel_size::CallerDescriptor;
use super::notifier::KernelNotifier;
use super::readers::Readers;
use super::size_reduction::SizeReduction;
use super::writer_search::WriterSearch;
use crate::attributes::{ReplyAttributes, read_attributes};
use crate::convert::convert_attributes;
use crate::errno::report_stale_inode;
use crate::own_thread::{is_own_thread, run_on_own_thread};

/// Bound on the wait of a `stat` for notifications, which may need a dead data server.
pub(super) const STAT_DELAY_TIMEOUT: Duration = Duration::from_secs(1);
/// After this long, a caller is taken to have applied its reply.
const CALLER_WAKEUP_TIMEOUT: Duration = Duration::from_secs(1);
/// Each attempt fails if a truncation overtakes it.
const MAX_RAISE_ATTEMPT_COUNT: usize = 32;

/// Exclusive access to `CachedFile::size_order`, which a notification in progress shares.
type SizeGuard = Arc<OwnedRwLockWriteGuard<()>>;

/// A request whose reply has attributes.
#[derive(Clone, Copy)]
pub(crate) struct AttributeRequest {
    pub(super) thread_id: u32,
    start_time: Instant,
    pub(super) kind: RequestType,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RequestType {
    Lookup,
    GetAttributes,
    /// The kernel always applies the attributes of a change, and no program sees them.
    Change,
}

impl AttributeRequest {
    pub(crate) fn new(request: &fuser::Request, kind: RequestType) -> Self {
        Self { thread_id: request.pid(), start_time: Instant::now(), kind }
    }
}

/// The thread that sent a request with a file handle.
#[derive(Clone, Copy)]
pub(crate) struct HandleCaller<'a> {
    pub(crate) thread_id: u32,
    /// The descriptor that a caller last had for this handle.
    pub(crate) descriptor_hint: &'a AtomicI32,
}

/// Counts in `FileState::direct_extension_count` until it is dropped.
pub(crate) struct DirectExtension<'a>(&'a CachedFile);

impl Drop for DirectExtension<'_> {
    fn drop(&mut self) {
        self.0.state.lock().direct_extension_count -= 1;
    }
}

/// Sets `FileState::change_start_time` until it is dropped.
pub(crate) struct RunningChange<'a>(&'a CachedFile);

impl Drop for RunningChange<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.change_start_time = None;
        state.is_truncating = false;
    }
}

pub(crate) struct CachedFile {
    pub(super) number: INodeNo,
    client: Client,
    pub(super) notifier: Arc<KernelNotifier>,
    pub(super) state: Mutex<FileState>,
    /// Acquired before `size_order`, as by `lseek`.
    pub(super) inode_lock: InodeLock,
    /// Held exclusively to correct the kernel's size, and shared to invalidate all pages.
    size_order: Arc<RwLock<()>>,
    /// Has a receiver per task of `start_lowering`. That cannot wait for `size_order`, whose holder
    /// may be waiting for the pages of its READ.
    running_lowerings: watch::Sender<()>,
    pub(crate) deferred_stores: DeferredStores,
    readers: Readers,
    /// Each READ into the page cache holds this shared.
    running_reads: RwLock<()>,
    is_refreshing: AtomicBool,
    /// For `HandleCaller`, if a request has no handle.
    pub(super) descriptor_hint: AtomicI32,
    pub(super) writer_search: WriterSearch,
}

impl CachedFile {
    pub(super) fn new(
        number: INodeNo,
        client: Client,
        notifier: Arc<KernelNotifier>,
        state: FileState,
    ) -> Self {
        Self {
            number,
            client,
            notifier,
            state: Mutex::new(state),
            inode_lock: InodeLock::default(),
            size_order: Arc::default(),
            running_lowerings: watch::Sender::new(()),
            deferred_stores: DeferredStores::default(),
            readers: Readers::default(),
            running_reads: RwLock::default(),
            is_refreshing: AtomicBool::new(false),
            descriptor_hint: AtomicI32::new(-1),
            writer_search: WriterSearch::default(),
        }
    }

    pub(super) async fn read_attributes(&self) -> Result<Attributes, Error> {
        let start_time = Instant::now();
        let file = FileHandle { inode: InodeId(self.number.0), kind: FileKind::Regular };
        let result = read_attributes(&self.client, Node::File(file)).await;
        let attributes = result.map_err(report_stale_inode)?;
        self.state.lock().record_size(attributes.size, start_time);
        Ok(attributes)
    }

    /// Completes an open for reading, which has returned `file`.
    pub(crate) async fn prepare_open(self: &Arc<Self>, file: &File) -> Result<(), Error> {
        if self.state.lock().is_storing_placeholder {
            drop(self.size_order.read().await);
        }
        if self.state.lock().may_have_dirty_pages() {
            self.running_lowerings.closed().await;
        }
        let needs_store = {
            let state = self.state.lock();
            state.may_have_dirty_pages() && file.get_size() > state.get_minimum_size()
        };
        // A later store of the last byte could replace that of a mapping.
        if needs_store {
            return Box::pin(self.refresh_pages()).await;
        }
        Ok(self.drop_stale_pages(file.get_content_state()).await?)
    }

    async fn drop_stale_pages(&self, contents: ContentState) -> Result<(), Errno> {
        let Some(invalidation) = self.state.lock().begin_invalidation(contents) else {
            return Ok(());
        };
        self.invalidate_all_pages().await?;
        self.state.lock().end_invalidation(invalidation);
        Ok(())
    }

    /// Answers the GETATTR before a read or a seek, with pages and a size that are no older than it.
    pub(crate) async fn validate_pages(
        self: &Arc<Self>,
        caller: HandleCaller<'_>,
    ) -> Result<FileAttr, Error> {
        self.readers.remove_reader(caller.thread_id);
        let attributes = self.read_attributes().await?;
        let mut reply = convert_attributes(&attributes);
        self.drop_stale_pages(attributes.contents).await?;
        let is_size_known = {
            let mut state = self.state.lock();
            // This time reaches no program, and another would make the kernel drop valid pages.
            reply.mtime = *state.modify_time.get_or_insert(reply.mtime);
            state.has_size(attributes.size, attributes.contents)
        };
        if !is_size_known {
            let correction = self.state.lock().begin_correction(attributes.contents);
            Box::pin(self.correct_size(caller, reply.size)).await?;
            self.state.lock().end_size_correction(correction);
        }
        self.readers.insert_reader(caller.thread_id);
        Ok(reply)
    }

    pub(super) fn find_descriptor(&self, caller: HandleCaller<'_>) -> Option<CallerDescriptor> {
        let device = self.notifier.get_device();
        CallerDescriptor::find(device, self.number, caller.thread_id, caller.descriptor_hint)
    }

    async fn correct_size(
        self: &Arc<Self>,
        caller: HandleCaller<'_>,
        size: u64,
    ) -> Result<(), Error> {
        let guard = self.lock_size().await;
        let Some((mut kernel_size, descriptor)) =
            self.find_descriptor(caller).and_then(|it| Some((it.read_cached_size()?, it)))
        else {
            return self.raise_size(size, &guard).await.map(drop);
        };
        let mut needs_refresh = kernel_size > size;
        // `raise_size` relies on a local write whose caller may not have applied its reply yet.
        while kernel_size < size && !needs_refresh {
            self.state.lock().limit_minimum_size(kernel_size);
            needs_refresh = !self.raise_size(size, &guard).await?;
            kernel_size = descriptor.read_cached_size().unwrap_or(size);
        }
        if needs_refresh {
            drop(guard);
            let reduction = SizeReduction { file: self, thread_id: caller.thread_id, size };
            return reduction.reduce_size(&descriptor).await;
        }
        self.state.lock().confirm_size(size);
        Ok(())
    }

    /// Gives the kernel a size that is no older than `size`. Returns false if it discards each one.
    pub(super) async fn refresh_size(
        &self,
        descriptor: &CallerDescriptor,
        size: u64,
        inode_guard: Option<InodeGuard>,
    ) -> Result<bool, Errno> {
        let guard = self.lock_size().await;
        // A write may be waiting for the pages of a running READ. See `start_lowering`.
        if self.state.lock().may_have_dirty_pages() {
            drop(self.running_reads.write().await);
        }
        let is_refreshed =
            descriptor.clone().refresh_size(size, (guard.clone(), inode_guard)).await?;
        if is_refreshed {
            self.state.lock().confirm_size(size);
        }
        Ok(is_refreshed)
    }

    pub(super) fn discard_pending_attributes(&self) {
        self.notifier.discard_pending_attributes(self.number);
    }

    /// Drops stale pages and raises the kernel's size. A short READ then lowers one that is too high.
    pub(crate) async fn refresh_pages(self: &Arc<Self>) -> Result<(), Error> {
        if !self.state.lock().is_readable() {
            return Ok(());
        }
        let attributes = self.read_attributes().await?;
        self.drop_stale_pages(attributes.contents).await?;
        if attributes.size > self.state.lock().get_minimum_size() {
            self.raise_to_current_size(convert_attributes(&attributes)).await?;
        }
        Ok(())
    }

    pub(super) fn is_refreshing(&self) -> bool {
        self.is_refreshing.load(Relaxed)
    }

    /// Runs [`Self::refresh_pages`] in the background, unless it is running there.
    pub(super) fn start_refresh(self: Arc<Self>) {
        if !self.is_refreshing.swap(true, Relaxed) {
            tokio::spawn(async move {
                let write_result = self.deferred_stores.write_stores().await;
                if let Err(error) = self.refresh_pages().await.and(write_result) {
                    tracing::debug!(number = self.number.0, %error, "cannot refresh an open file");
                }
                self.is_refreshing.store(false, Relaxed);
            });
        }
    }

    /// Returns the attributes for the reply to `request`, or `None` if they need `prepare_growth`.
    pub(super) fn try_prepare_reply(
        &self,
        request: AttributeRequest,
        reply: ReplyAttributes,
    ) -> Option<FileAttr> {
        let attributes = self.record_reply(request, reply);
        let state = self.state.lock();
        if let Some(descriptor) = state.lowering_threads.get(&request.thread_id).cloned() {
            drop(state);
            // The file has grown again, and a higher size would show the padding of cached pages.
            if descriptor.read_cached_size() <= Some(attributes.size) {
                self.discard_pending_attributes();
            }
            return Some(attributes);
        }
        // A write may be waiting for the pages of a running READ. See `start_lowering`.
        if state.may_have_dirty_pages()
            && !is_own_thread(request.thread_id)
            && self.running_reads.try_write().is_err()
        {
            self.discard_pending_attributes();
        }
        let may_grow = reply.size > state.get_minimum_size()
            || state.direct_extension_count > 0 && state.may_use_pages();
        (!may_grow || !reply.is_exact).then_some(attributes)
    }

    /// Returns attributes with which the kernel drops no page that the file still has.
    pub(crate) fn record_reply(
        &self,
        request: AttributeRequest,
        reply: ReplyAttributes,
    ) -> FileAttr {
        let mut state = self.state.lock();
        let mut attributes = *reply;
        let is_change = request.kind == RequestType::Change;
        if reply.is_exact || !state.is_readable() {
            state.record_size(reply.size, request.start_time);
            state.modify_time = Some(reply.mtime);
        }
        if state.is_readable() && (is_change || !reply.is_exact) {
            attributes.size = state.get_latest_size();
            attributes.mtime = state.modify_time.unwrap_or(reply.mtime);
            if !is_change
                && (attributes.size != reply.size || state.modify_time != Some(reply.mtime))
            {
                self.discard_pending_attributes();
            }
        }
        attributes
    }

    /// Raises the kernel's size before a reply does. The kernel would drop its pages only afterwards,
    /// which shows readers the zeros that pad a short read.
    pub(super) async fn prepare_growth(
        self: &Arc<Self>,
        request: AttributeRequest,
        reply: ReplyAttributes,
    ) -> FileAttr {
        self.state.lock().mark_stale();
        let raise_size = async {
            // The kernel must apply the reply to `refresh_size`, whose caller holds `size_order`.
            if is_own_thread(request.thread_id) {
                drop(self.running_reads.write().await);
                self.drop_padded_pages(reply.size).await?;
                self.readers.clone().wait_for_readers().await;
                return Ok(*reply);
            }
            self.invalidate_all_pages().await?;
            self.raise_to_current_size(*reply).await
        };
        let timeout = async {
            tokio::time::sleep(STAT_DELAY_TIMEOUT).await;
            // Without the store, a `stat` during a truncation would give an old size.
            while request.kind == RequestType::GetAttributes && self.state.lock().is_truncating {
                tokio::time::sleep(STAT_DELAY_TIMEOUT).await;
            }
        };
        let attributes = tokio::select! {
            result = raise_size => result.unwrap_or(*reply),
            () = timeout => *reply,
        };
        self.state.lock().mark_stale();
        self.record_reply(request, ReplyAttributes { attributes, ..reply })
    }

    async fn lock_size(&self) -> SizeGuard {
        let guard = self.size_order.clone().write_owned().await;
        self.running_lowerings.closed().await;
        Arc::new(guard)
    }

    /// Makes one attempt to give the kernel the file's size, if that is lower. Returns `None` if a
    /// handle writes through the pages: the kernel would zero the end of the last page after a write
    /// that waits for that page has filled it, and before the mount has received its bytes.
    pub(super) fn start_lowering(
        self: Arc<Self>,
        descriptor: CallerDescriptor,
    ) -> Option<JoinHandle<std::io::Result<()>>> {
        // A handle that is added after the check waits for this receiver in `prepare_open`.
        let receiver = self.running_lowerings.subscribe();
        if self.state.lock().may_have_dirty_pages() {
            return None;
        }
        Some(tokio::task::spawn_blocking(move || {
            let _receiver = receiver;
            run_on_own_thread(|thread_id| {
                self.state.lock().lowering_threads.insert(thread_id, descriptor.clone());
                descriptor.request_size();
                self.state.lock().lowering_threads.remove(&thread_id);
            })
        }))
    }

    /// Drops the padding that `size` would show. A READ may have met a truncation since the caller
    /// dropped all pages.
    async fn drop_padded_pages(&self, size: u64) -> Result<(), Errno> {
        let Some(start) = self.state.lock().padding_start.take_if(|start| *start < size) else {
            return Ok(());
        };
        self.invalidate_pages(start, 0).await
    }

    /// Returns `attributes` or later ones, whose size the kernel has reached.
    async fn raise_to_current_size(
        self: &Arc<Self>,
        mut attributes: FileAttr,
    ) -> Result<FileAttr, Error> {
        let guard = self.lock_size().await;
        // Without a handle, no read shows whether the file has shrunk during the wait for the lock.
        let mut is_current = self.state.lock().is_readable();
        for _ in 0..MAX_RAISE_ATTEMPT_COUNT {
            if is_current && self.raise_size(attributes.size, &guard).await? {
                break;
            }
            let current = convert_attributes(&self.read_attributes().await?);
            // A path `stat` must not show that its file has been removed since the lookup.
            attributes = FileAttr { nlink: attributes.nlink, ..current };
            is_current = true;
        }
        Ok(attributes)
    }

    /// Raises the kernel's size to at least `size`, by storing the last byte in its page. Returns
    /// false if the file has been truncated since it had that size.
    async fn raise_size(self: &Arc<Self>, size: u64, guard: &SizeGuard) -> Result<bool, Error> {
        self.confirm_pending_size();
        let reader = {
            let mut state = self.state.lock();
            if size <= state.get_minimum_size() {
                return Ok(true);
            }
            let reader = state.find_readable_file();
            state.is_storing_placeholder = reader.is_none();
            reader
        };
        let offset = size - 1;
        // A mapping may have changed that byte.
        self.invalidate_pages(offset, 1).await?;
        self.drop_padded_pages(size).await?;
        let last_byte = match reader {
            Some(reader) => reader.read_at(offset, 1).await?,
            None => Bytes::from_static(&[0]),
        };
        if last_byte.is_empty() {
            return Ok(false);
        }
        self.readers.clone().wait_for_readers().await;
        let (file, guard) = (self.clone(), guard.clone());
        let store_byte = move |notifier: Notifier| {
            let _guard = guard;
            file.store_last_byte(&notifier, offset, last_byte)
        };
        Ok(self.notifier.send_notifications(store_byte).await?)
    }

    /// Avoids a store once the kernel has applied the size, since a mapping may then use that byte.
    fn confirm_pending_size(&self) {
        let Some(pending) = self.state.lock().pending_size else { return };
        let descriptor_hint = &self.descriptor_hint;
        let caller = HandleCaller { thread_id: pending.thread_id, descriptor_hint };
        let read_kernel_size = || self.find_descriptor(caller)?.read_cached_size();
        if pending.time.elapsed() > CALLER_WAKEUP_TIMEOUT
            || read_kernel_size() == Some(pending.size)
        {
            let mut state = self.state.lock();
            if state.pending_size.take_if(|current| *current == pending).is_some() {
                state.confirm_size(pending.size);
            }
        }
    }

    fn store_last_byte(
        &self,
        notifier: &Notifier,
        offset: u64,
        byte: Bytes,
    ) -> std::io::Result<bool> {
        self.confirm_pending_size();
        let mut state = self.state.lock();
        // After a local write or truncation, `byte` could replace a newer one.
        if offset < state.get_minimum_size() || offset >= state.get_latest_size() {
            return Ok(offset < state.get_minimum_size());
        }
        if state.padding_start.is_some_and(|start| start <= offset) {
            return Ok(false);
        }
        state.stored_size = offset + 1;
        drop(state);
        let result = notifier.store(self.number, offset, &byte);
        self.state.lock().stored_size = 0;
        result?;
        if let mut state = self.state.lock()
            && state.may_have_dirty_pages()
        {
            state.clean_pages.apply_store(offset, &byte);
        }
        notifier.inval_inode(self.number, offset as i64, 1)?;
        let mut state = self.state.lock();
        state.is_storing_placeholder = false;
        state.confirm_size(offset + 1);
        Ok(true)
    }

    async fn invalidate_all_pages(&self) -> Result<(), Errno> {
        if !self.state.lock().may_have_pages() {
            return Ok(());
        }
        let _order = self.size_order.read().await;
        self.state.lock().padding_start = None;
        self.invalidate_pages(0, 0).await
    }

    /// Drops the kernel's pages of `length` bytes at `offset`. A `length` of 0 means to the end.
    async fn invalidate_pages(&self, offset: u64, length: usize) -> Result<(), Errno> {
        let number = self.number;
        let send = move |it: Notifier| it.inval_inode(number, offset as i64, length as i64);
        self.notifier.send_notifications(send).await
    }

    /// Reads the bytes of `file` for a READ into the page cache.
    pub(super) async fn read_pages(
        &self,
        file: &File,
        offset: u64,
        length: usize,
    ) -> Result<Bytes, Error> {
        self.state.lock().begin_page_read();
        let _running_read = self.running_reads.read().await;
        let data = file.read_at(offset, length).await?;
        self.record_pages(offset, &data);
        if data.len() < length {
            let end = offset + data.len() as u64;
            let mut state = self.state.lock();
            state.record_short_read(end);
            if state.get_latest_size() > end {
                self.discard_pending_attributes();
            }
        }
        Ok(data)
    }

    /// Notes that the kernel has read or written back the pages `data` at `offset`.
    pub(crate) fn record_pages(&self, offset: u64, data: &Bytes) {
        let mut state = self.state.lock();
        if state.may_have_dirty_pages() {
            state.clean_pages.insert_pages(offset, data);
        }
    }

    /// Notes a write that the kernel has also copied into its pages.
    pub(crate) fn record_cached_write(&self, offset: u64, data: &[u8]) {
        let mut state = self.state.lock();
        state.record_write(offset..offset + data.len() as u64);
        state.clean_pages.apply_write(offset, data);
    }

    /// Returns whether a write that bypasses the pages has to invalidate them.
    pub(crate) fn may_use_pages(&self) -> bool {
        self.state.lock().may_use_pages()
    }

    /// Precedes a write up to `end` that bypasses the pages.
    pub(crate) fn begin_direct_write(&self, end: u64) -> Option<DirectExtension<'_>> {
        let mut state = self.state.lock();
        state.clean_pages.mark_outdated();
        (end > state.get_minimum_size()).then(|| {
            state.direct_extension_count += 1;
            DirectExtension(self)
        })
    }

    /// Notes a write of `range` that has bypassed the pages.
    pub(crate) fn record_direct_write(&self, range: Range<u64>) {
        let mut state = self.state.lock();
        state.record_write(range);
        state.clean_pages.mark_outdated();
    }

    /// Makes the next open, read or refresh drop the pages.
    pub(crate) fn mark_stale(&self) {
        self.state.lock().mark_stale();
    }

    /// Drops the pages that a direct write has bypassed, which not every kernel does itself.
    pub(crate) async fn drop_written_pages(&self, offset: u64, length: usize) -> Result<(), Errno> {
        self.invalidate_pages(offset, length).await?;
        self.readers.clone().wait_for_readers().await;
        Ok(())
    }

    /// Makes the kernel send the stores to mappings.
    pub(crate) async fn write_back_mappings(&self) -> Result<(), Error> {
        if !self.state.lock().may_have_dirty_pages() {
            return Ok(());
        }
        self.invalidate_all_pages().await?;
        self.deferred_stores.write_stores().await
    }

    pub(crate) fn get_change_start_time(&self) -> Option<Instant> {
        self.state.lock().change_start_time
    }

    /// Precedes a request that may wait while the kernel holds the file's lock.
    pub(crate) fn begin_change(&self) -> RunningChange<'_> {
        self.state.lock().change_start_time = Some(Instant::now());
        RunningChange(self)
    }

    pub(crate) fn begin_truncation(&self) -> RunningChange<'_> {
        let change = self.begin_change();
        let mut state = self.state.lock();
        state.is_truncating = true;
        // The kernel may have applied the previous truncation's reply after a store.
        state.limit_minimum_size(0);
        // After a truncation, the client may not know of other nodes' earlier writes.
        state.clean_pages.mark_outdated();
        change
    }

    pub(crate) fn record_truncation(&self, attributes: &FileAttr, thread_id: u32) {
        let mut state = self.state.lock();
        state.record_truncation(attributes.size, thread_id);
        state.modify_time = Some(attributes.mtime);
    }

    /// Buffers the written-back `data` in `file` and returns true, if that replaces no later write.
    pub(crate) fn try_write_whole_pages(
        &self,
        file: &File,
        offset: u64,
        data: &[u8],
    ) -> Result<bool, Error> {
        let state = self.state.lock();
        let is_current = !state.clean_pages.is_outdated() && !file.has_seen_other_writer();
        Ok(is_current && file.try_write_at(offset, data)?)
    }

    /// Returns the ranges of the written-back `data` that a mapping may have changed.
    pub(crate) fn find_changes(&self, offset: u64, data: &[u8]) -> Vec<Range<usize>> {
        self.state.lock().clean_pages.find_changes(offset, data)
    }
}
