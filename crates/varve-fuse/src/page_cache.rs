//! Keeps the kernel's cached pages and file sizes coherent with other nodes.
//!
//! The kernel sends a GETATTR before each cached read, and the mount drops stale pages before it
//! replies. Two rules of the kernel shape this:
//!
//! - It discards an attribute reply if a write, another reply or a notification has concerned the
//!   inode since the request. So the mount checks the kernel's size before it replies, and
//!   corrects it.
//! - It drops all pages if a reply changes the size or the modification time. The time in a reply
//!   before a read reaches no program, so it is chosen to cause or avoid that.

mod kernel_size;
mod readers;

use std::collections::hash_map::Entry;
use std::ops::Range;
use std::sync::atomic::AtomicI32;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use fuser::{FileAttr, INodeNo, Notifier};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{RwLock, Semaphore, watch};
use varve_client::{Error, File};
use varve_proto::{Attributes, ContentState, Errno, FileGeneration};

use self::kernel_size::CallerDescriptor;
use self::readers::Readers;
use crate::clean_pages::{CleanPages, PAGE_BYTES};
use crate::convert::convert_attributes;
use crate::file::OpenFile;

/// Bound on the copies of pages, over all files.
const MAX_CLEAN_PAGE_BYTES: usize = 256 << 20;
/// Bound on the wait of a `stat` for a truncation or a read, which may need a dead server.
const STAT_DELAY_TIMEOUT: Duration = Duration::from_secs(1);
/// Lets a truncation end after the reply to its SETATTR. The kernel does not report that.
const CALLER_WAKEUP_DELAY: Duration = Duration::from_millis(1);

/// What the kernel has of one file that was opened with the page cache.
#[derive(Default)]
struct CachedFile {
    /// The pages are valid in this `ContentState::Stable`.
    version: Option<FileGeneration>,
    /// The open handles that use the page cache, and the writable ones among them.
    handle_count: usize,
    writable_count: usize,
    /// As in the latest reply or write.
    size: u64,
    modify_time: Option<SystemTime>,
    /// The kernel's size is at least this, whichever replies it has discarded.
    confirmed_size: u64,
    /// Held exclusively to correct the kernel's size, and shared to invalidate all pages.
    size_order: Arc<RwLock<()>>,
    readers: Readers,
    /// Each running direct write that extends the file has a reference.
    direct_extensions: Arc<()>,
    /// That of the latest cached read.
    read_handle: Weak<OpenFile>,
    /// Each running `refresh_size` has a reference.
    size_refreshes: Arc<()>,
    /// Each READ into the page cache holds this shared.
    running_reads: Arc<RwLock<()>>,
    /// Empty unless `writable_count` is above 0.
    clean_pages: CleanPages,
}

impl CachedFile {
    fn has_direct_extension(&self) -> bool {
        Arc::strong_count(&self.direct_extensions) > 1
    }

    fn record_attributes(&mut self, attributes: &FileAttr) {
        self.size = attributes.size;
        self.confirmed_size = self.confirmed_size.min(attributes.size);
        self.modify_time = Some(attributes.mtime);
        self.clean_pages.limit_size(attributes.size);
    }
}

fn get_version(contents: ContentState) -> Option<FileGeneration> {
    match contents {
        ContentState::Stable(version) => Some(version),
        ContentState::Volatile | ContentState::Provisional => None,
    }
}

pub(crate) struct PageCache {
    files: Mutex<FxHashMap<INodeNo, CachedFile>>,
    clean_page_permits: Arc<Semaphore>,
    notifier: OnceLock<Notifier>,
    device: OnceLock<(u32, u32)>,
    /// The kernel runs one truncation of a file at a time. Its channel closes when it ends.
    truncations: Mutex<FxHashMap<INodeNo, watch::Sender<()>>>,
}

/// Counts as running until it is dropped.
pub(crate) struct RunningTruncation<'a> {
    cache: &'a PageCache,
    number: INodeNo,
}

impl Drop for RunningTruncation<'_> {
    fn drop(&mut self) {
        self.cache.truncations.lock().remove(&self.number);
    }
}

/// The GETATTR that precedes a read or a seek.
pub(crate) struct ValidationRequest<'a> {
    pub(crate) number: INodeNo,
    pub(crate) file: &'a File,
    pub(crate) thread_id: u32,
    /// The descriptor that a caller last had for this handle.
    pub(crate) descriptor_hint: &'a AtomicI32,
}

/// Counts one handle that uses the page cache, until it is dropped.
pub(crate) struct CachedHandle {
    cache: Arc<PageCache>,
    number: INodeNo,
    is_writable: bool,
    /// False if the kernel must drop the file's pages at this open.
    pub(crate) keeps_pages: bool,
}

impl Drop for CachedHandle {
    fn drop(&mut self) {
        self.cache.update_file(self.number, |file| {
            file.handle_count -= 1;
            file.writable_count -= usize::from(self.is_writable);
            if file.writable_count == 0 {
                file.clean_pages = CleanPages::default();
            }
        });
    }
}

impl PageCache {
    pub(crate) fn new() -> Self {
        Self {
            files: Mutex::default(),
            clean_page_permits: Arc::new(Semaphore::new(MAX_CLEAN_PAGE_BYTES / PAGE_BYTES)),
            notifier: OnceLock::new(),
            device: OnceLock::new(),
            truncations: Mutex::default(),
        }
    }

    pub(crate) fn set_notifier(&self, notifier: Notifier) {
        self.notifier.get_or_init(|| notifier);
    }

    pub(crate) fn set_device(&self, device: (u32, u32)) {
        self.device.get_or_init(|| device);
    }

    fn update_file<T>(
        &self,
        number: INodeNo,
        update: impl FnOnce(&mut CachedFile) -> T,
    ) -> Option<T> {
        self.files.lock().get_mut(&number).map(update)
    }

    /// Registers a new handle for `file`, which was just opened.
    pub(crate) async fn open_handle(
        self: &Arc<Self>,
        number: INodeNo,
        file: &File,
        is_writable: bool,
    ) -> Result<CachedHandle, Errno> {
        let version = get_version(file.get_content_state());
        let has_writer = file.has_writer();
        let size = file.get_size();
        let (handle, is_current) = {
            let mut files = self.files.lock();
            let keeps_pages = files.contains_key(&number);
            let file = files.entry(number).or_insert(CachedFile { version, ..Default::default() });
            file.handle_count += 1;
            file.writable_count += usize::from(is_writable);
            file.size = file.size.max(size);
            // With no write or notification to overtake it, the open's lookup has set the size.
            let is_size_set = !has_writer && file.handle_count == 1;
            file.confirmed_size = if is_size_set { size } else { file.confirmed_size.min(size) };
            let handle = CachedHandle { cache: self.clone(), number, is_writable, keeps_pages };
            (handle, version.is_some() && file.version == version)
        };
        if handle.keeps_pages && !is_current {
            self.invalidate_pages(number, 0, 0).await?;
            self.update_file(number, |file| file.version = version);
        }
        Ok(handle)
    }

    /// Answers `request` on a handle that uses the page cache. The kernel's pages and size are then
    /// no older than `attributes`.
    pub(crate) async fn validate_pages(
        &self,
        request: ValidationRequest<'_>,
        handle: &Arc<OpenFile>,
        attributes: Attributes,
    ) -> Result<FileAttr, Error> {
        let number = request.number;
        let size = attributes.size;
        let version = get_version(attributes.contents);
        let mut reply = convert_attributes(&attributes);
        let plan_notifications = |file: &mut CachedFile| {
            file.read_handle = Arc::downgrade(handle);
            let is_stale =
                version.is_none() || file.version != version || file.has_direct_extension();
            reply.mtime = file.modify_time.unwrap_or(reply.mtime);
            if is_stale {
                file.version = None;
            }
            file.record_attributes(&reply);
            let has_grown = size > file.confirmed_size;
            if !is_stale && !has_grown {
                file.readers.insert_reader(request.thread_id);
                return None;
            }
            file.readers.remove_reader(request.thread_id);
            Some((is_stale, has_grown, file.size_order.clone()))
        };
        let Some((is_stale, has_grown, size_order)) =
            self.update_file(number, plan_notifications).flatten()
        else {
            return Ok(reply);
        };
        if is_stale {
            let _order = size_order.read().await;
            self.invalidate_pages(number, 0, 0).await?;
        }
        let _order = size_order.write().await;
        match self.read_kernel_size(&request) {
            Some((descriptor, kernel_size)) if kernel_size != size => {
                let is_raised =
                    kernel_size < size && self.raise_size(number, request.file, size).await?;
                if !is_raised {
                    self.refresh_size(request.number, descriptor, size).await?;
                }
            }
            None if has_grown => {
                self.raise_size(number, request.file, size).await?;
            }
            _ => {}
        }
        self.update_file(number, |file| {
            file.confirmed_size = size.min(file.size);
            if is_stale {
                file.version = version;
            }
            file.readers.insert_reader(request.thread_id);
        });
        Ok(reply)
    }

    async fn refresh_size(
        &self,
        number: INodeNo,
        descriptor: CallerDescriptor,
        size: u64,
    ) -> Result<(), Errno> {
        let _refresh = self.update_file(number, |file| file.size_refreshes.clone());
        tokio::task::spawn_blocking(move || descriptor.refresh_size(size))
            .await
            .map_err(|_| Errno::EIO)
    }

    /// Call this after dropping the pages at the end of a file, before its size grows.
    pub(crate) async fn wait_for_readers(&self, number: INodeNo) {
        if let Some(readers) = self.update_file(number, |file| file.readers.clone()) {
            readers.wait_for_readers().await;
        }
    }

    /// Answers `request` on a handle that bypasses the page cache, for which the kernel uses its
    /// size only to seek.
    pub(crate) async fn validate_size(
        &self,
        request: ValidationRequest<'_>,
        attributes: Attributes,
    ) -> Result<FileAttr, Error> {
        let size_order =
            self.update_file(request.number, |file| file.size_order.clone()).unwrap_or_default();
        let order = size_order.write().await;
        if let Some((descriptor, kernel_size)) = self.read_kernel_size(&request)
            && kernel_size != attributes.size
        {
            self.refresh_size(request.number, descriptor, attributes.size).await?;
        }
        drop(order);
        self.prepare_reply(convert_attributes(&attributes)).await
    }

    fn read_kernel_size(&self, request: &ValidationRequest) -> Option<(CallerDescriptor, u64)> {
        let ValidationRequest { number, thread_id, descriptor_hint, .. } = *request;
        let descriptor =
            CallerDescriptor::find(*self.device.get()?, number, thread_id, descriptor_hint)?;
        Some((descriptor, descriptor.read_cached_size()?))
    }

    /// Raises the kernel's size to at least `size`, by storing the last byte in its page. Returns
    /// false if the file has been truncated since it had that size.
    async fn raise_size(&self, number: INodeNo, file: &File, size: u64) -> Result<bool, Error> {
        let Some(offset) = size.checked_sub(1) else { return Ok(true) };
        // A mapping may have changed that byte.
        self.invalidate_pages(number, offset, 1).await?;
        let last_byte = file.read_at(offset, 1).await?;
        if last_byte.is_empty() {
            return Ok(false);
        }
        self.wait_for_readers(number).await;
        let store_byte = move |notifier: Notifier| {
            notifier.store(number, offset, &last_byte)?;
            notifier.inval_inode(number, offset as i64, 1)
        };
        self.send_notifications(store_byte).await?;
        Ok(true)
    }

    /// Drops the kernel's pages of `length` bytes at `offset`. A `length` of 0 means to the end.
    pub(crate) async fn invalidate_pages(
        &self,
        number: INodeNo,
        offset: u64,
        length: usize,
    ) -> Result<(), Errno> {
        self.send_notifications(move |notifier| {
            notifier.inval_inode(number, offset as i64, length as i64)
        })
        .await
    }

    async fn send_notifications(
        &self,
        send: impl FnOnce(Notifier) -> std::io::Result<()> + Send + 'static,
    ) -> Result<(), Errno> {
        let notifier = self.notifier.get().expect("it is set before the first request").clone();
        // The kernel waits for reads in flight and writes dirty pages, which this process serves.
        let result = tokio::task::spawn_blocking(move || send(notifier)).await;
        result.ok().and_then(Result::ok).ok_or(Errno::EIO)
    }

    /// Precedes each reply with `attributes`, other than that of [`Self::validate_pages`].
    pub(crate) async fn prepare_reply(&self, attributes: FileAttr) -> Result<FileAttr, Error> {
        if attributes.kind != fuser::FileType::RegularFile {
            return Ok(attributes);
        }
        let truncation = self.truncations.lock().get(&attributes.ino).map(watch::Sender::subscribe);
        if let Some(mut truncation) = truncation {
            // Until it has ended, the kernel would give a `stat` its cached size.
            _ = tokio::time::timeout(STAT_DELAY_TIMEOUT, truncation.changed()).await;
            tokio::time::sleep(CALLER_WAKEUP_DELAY).await;
        }
        let find_growth = |file: &mut CachedFile| {
            file.record_attributes(&attributes);
            let may_grow = attributes.size > file.confirmed_size || file.has_direct_extension();
            (file.handle_count > 0 && may_grow).then(|| {
                file.version = None;
                // The kernel must apply the reply to a refresh, which holds `size_order`.
                let is_refreshing = Arc::strong_count(&file.size_refreshes) > 1;
                let handle = if is_refreshing { Weak::new() } else { file.read_handle.clone() };
                (handle, file.size_order.clone(), file.running_reads.clone())
            })
        };
        let number = attributes.ino;
        let Some((handle, size_order, running_reads)) =
            self.update_file(number, find_growth).flatten()
        else {
            return Ok(attributes);
        };
        // The kernel would raise its size first and drop its pages afterwards, which shows readers
        // the zeros that pad a short read.
        if let Some(handle) = handle.upgrade() {
            let raise_size = async {
                let _order = size_order.write().await;
                self.invalidate_pages(number, 0, 0).await?;
                if self.raise_size(number, &handle.file, attributes.size).await? {
                    self.update_file(number, |file| {
                        file.confirmed_size = attributes.size.min(file.size);
                        file.version = None;
                    });
                }
                Ok::<_, Error>(())
            };
            _ = tokio::time::timeout(STAT_DELAY_TIMEOUT, raise_size).await;
        } else {
            drop(running_reads.write().await);
            self.wait_for_readers(number).await;
        }
        Ok(attributes)
    }

    /// Makes the next open or read drop the pages.
    pub(crate) fn mark_stale(&self, number: INodeNo) {
        self.update_file(number, |file| file.version = None);
    }

    pub(crate) fn has_handles(&self, number: INodeNo) -> bool {
        self.update_file(number, |file| file.handle_count > 0) == Some(true)
    }

    /// Serves a READ of `file` into the page cache.
    pub(crate) async fn read_pages(
        &self,
        number: INodeNo,
        file: &File,
        offset: u64,
        length: usize,
    ) -> Result<Bytes, Error> {
        let running_reads =
            self.update_file(number, |file| file.running_reads.clone()).unwrap_or_default();
        let _running_read = running_reads.read().await;
        let data = file.read_at(offset, length).await?;
        self.record_pages(number, offset, &data);
        if data.len() < length {
            self.record_end_of_file(number, offset + data.len() as u64);
        }
        Ok(data)
    }

    /// Notes a short read or a truncating open, which lowers the kernel's size to `size`.
    pub(crate) fn record_end_of_file(&self, number: INodeNo, size: u64) {
        self.update_file(number, |file| {
            file.confirmed_size = file.confirmed_size.min(size);
            file.clean_pages.limit_size(size);
        });
    }

    /// Notes that the kernel has the clean pages `data` at `offset`.
    pub(crate) fn record_pages(&self, number: INodeNo, offset: u64, data: &Bytes) {
        self.update_file(number, |file| {
            if file.writable_count > 0 && offset.is_multiple_of(PAGE_BYTES as u64) {
                file.clean_pages.insert_pages(offset, data, &self.clean_page_permits);
            }
        });
    }

    /// Notes a write of `range` that is not from a mapping. Returns whether the caller must
    /// invalidate that range, because the write has bypassed pages that are in use.
    pub(crate) fn record_write(&self, number: INodeNo, range: Range<u64>, is_direct: bool) -> bool {
        let update = |file: &mut CachedFile| {
            file.size = file.size.max(range.end);
            file.confirmed_size = file.confirmed_size.max(range.end);
            file.clean_pages.remove_pages(range);
            if is_direct && file.handle_count == 0 {
                file.version = None;
            }
            is_direct && file.handle_count > 0
        };
        self.update_file(number, update) == Some(true)
    }

    /// If a direct write up to `end` extends the file, its pages count as stale until the result is
    /// dropped: replies have the new size before the write has invalidated them.
    pub(crate) fn begin_direct_write(&self, number: INodeNo, end: u64) -> Option<Arc<()>> {
        self.update_file(number, |file| {
            (end > file.confirmed_size).then(|| file.direct_extensions.clone())
        })?
    }

    pub(crate) fn begin_truncation(&self, number: INodeNo) -> RunningTruncation<'_> {
        self.truncations.lock().insert(number, watch::Sender::new(()));
        RunningTruncation { cache: self, number }
    }

    /// Notes the reply to this mount's truncation, which the kernel always applies.
    pub(crate) fn record_truncation(&self, attributes: &FileAttr) {
        self.update_file(attributes.ino, |file| {
            file.record_attributes(attributes);
            file.confirmed_size = attributes.size;
            file.clean_pages = CleanPages::default();
        });
    }

    /// Returns the ranges of the written-back `data` that a mapping may have changed.
    pub(crate) fn find_changes(
        &self,
        number: INodeNo,
        offset: u64,
        data: &[u8],
    ) -> Vec<Range<usize>> {
        let changes = self.update_file(number, |file| file.clean_pages.find_changes(offset, data));
        changes.unwrap_or_else(|| CleanPages::default().find_changes(offset, data))
    }

    /// Handles a FORGET, with which the kernel usually drops the inode and its pages.
    pub(crate) fn forget_file(&self, number: INodeNo) {
        if let Entry::Occupied(file) = self.files.lock().entry(number)
            && file.get().handle_count == 0
        {
            file.remove();
        }
    }
}
