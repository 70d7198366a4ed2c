//! Keeps the kernel's cached pages and file sizes coherent with other nodes.
//!
//! The kernel sends a GETATTR before each cached read, and the mount drops stale pages before it
//! replies. Mappings and `splice` send none, so open files are also refreshed periodically. These
//! rules of the kernel shape the code, and journal/mapped-pages.md has the cases behind them:
//!
//! - It discards the attributes in a GETATTR or LOOKUP reply if a write, another reply or a
//!   notification has concerned the inode since the request. It applies those of any other reply.
//! - It drops all pages if a reply changes the size or the modification time. Pages beyond the new
//!   size are not written back first.
//! - During a truncation, it may limit the result of a `stat` to its cached size.

mod cached_file;
mod clean_pages;
mod deferred_stores;
mod file_state;
mod inode_lock;
mod kernel_size;
mod notifier;
mod page_read;
mod readers;
mod recent_sizes;
mod size_reduction;
mod writer_search;

use std::sync::Arc;
use std::time::Duration;

use fuser::{FileAttr, FileType, INodeNo};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, Semaphore};
use varve_client::{Client, File};

pub(crate) use self::cached_file::{AttributeRequest, CachedFile, HandleCaller, RequestType};
use self::clean_pages::{CleanPages, PAGE_BYTES};
pub(crate) use self::deferred_stores::PageChanges;
use self::file_state::FileState;
pub(crate) use self::file_state::PageAccess;
use self::notifier::KernelNotifier;
pub(crate) use self::page_read::PageRead;
use self::recent_sizes::RecentSizes;
use self::size_reduction::SizeReduction;
use crate::attributes::ReplyAttributes;
use crate::own_thread::is_own_thread;

/// Bound on the copies of pages, over all files.
const MAX_CLEAN_PAGE_BYTES: usize = 256 << 20;
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
struct FileTable {
    /// Each with the count of its `FileReference`s.
    open_files: FxHashMap<INodeNo, (Arc<CachedFile>, usize)>,
    /// Those of which the kernel may still have pages.
    closed_files: FxHashMap<INodeNo, Arc<CachedFile>>,
    /// For all other files.
    recent_sizes: RecentSizes,
    /// By thread ID, the file that the thread has last opened for reading, while that is open.
    latest_inputs: FxHashMap<u32, INodeNo>,
}

impl FileTable {
    fn find_file(&self, number: INodeNo) -> Option<Arc<CachedFile>> {
        let open_file = self.open_files.get(&number).map(|(file, _)| file);
        open_file.or_else(|| self.closed_files.get(&number)).cloned()
    }
}

pub(crate) struct PageCache {
    client: Client,
    pub(crate) notifier: Arc<KernelNotifier>,
    table: Mutex<FileTable>,
    clean_page_permits: Arc<Semaphore>,
    open_signal: Notify,
}

/// Counts one handle or truncation of a file, until it is dropped.
pub(crate) struct FileReference {
    cache: Arc<PageCache>,
    pub(crate) file: Arc<CachedFile>,
    pub(crate) access: PageAccess,
    thread_id: u32,
    /// False if the kernel must drop the file's pages at this open.
    pub(crate) keeps_pages: bool,
}

impl Drop for FileReference {
    fn drop(&mut self) {
        let number = self.file.number;
        let table = &mut *self.cache.table.lock();
        let mut state = self.file.state.lock();
        state.remove_handle(self.access);
        if self.access != PageAccess::None
            && table.latest_inputs.get(&self.thread_id) == Some(&number)
        {
            table.latest_inputs.remove(&self.thread_id);
        }
        let (_, reference_count) = table.open_files.get_mut(&number).expect("the file is open");
        *reference_count -= 1;
        if *reference_count == 0 {
            table.open_files.remove(&number);
            if state.may_have_pages() {
                table.closed_files.insert(number, self.file.clone());
            } else {
                table.recent_sizes.record_size(number, state.get_minimum_size());
            }
        }
    }
}

impl PageCache {
    pub(crate) fn new(client: Client) -> Self {
        Self {
            client,
            notifier: Arc::default(),
            table: Mutex::default(),
            clean_page_permits: Arc::new(Semaphore::new(MAX_CLEAN_PAGE_BYTES / PAGE_BYTES)),
            open_signal: Notify::new(),
        }
    }

    /// Registers a handle that `thread_id` opens. `reader` is present unless `access` is `None`.
    pub(crate) fn add_reference(
        self: &Arc<Self>,
        number: INodeNo,
        access: PageAccess,
        reader: Option<&Arc<File>>,
        thread_id: u32,
    ) -> FileReference {
        let table = &mut *self.table.lock();
        let (file, reference_count) = table.open_files.entry(number).or_insert_with(|| {
            let create_file = || {
                let minimum_size = table.recent_sizes.take_size(number).unwrap_or(0);
                let clean_pages = CleanPages::new(self.clean_page_permits.clone());
                let state = FileState::new(minimum_size, clean_pages);
                Arc::new(CachedFile::new(number, self.client.clone(), self.notifier.clone(), state))
            };
            (table.closed_files.remove(&number).unwrap_or_else(create_file), 0)
        });
        *reference_count += 1;
        let mut state = file.state.lock();
        let keeps_pages = state.may_have_pages();
        state.add_handle(access, reader);
        if access == PageAccess::Writable {
            state.writer_thread_id = Some(thread_id);
        }
        if reader.is_some() {
            table.latest_inputs.insert(thread_id, number);
            self.open_signal.notify_one();
        }
        FileReference { cache: self.clone(), file: file.clone(), access, thread_id, keeps_pages }
    }

    /// Returns what the reply to `request` may carry, once the kernel is ready for it.
    pub(crate) async fn prepare_reply(
        self: &Arc<Self>,
        request: AttributeRequest,
        reply: ReplyAttributes,
    ) -> FileAttr {
        if reply.kind != FileType::RegularFile {
            return *reply;
        }
        let file = {
            let mut table = self.table.lock();
            match table.find_file(reply.ino) {
                Some(file) => Some(file),
                None if table.recent_sizes.record_size(reply.ino, reply.size) == reply.size => {
                    return *reply;
                }
                None => None,
            }
        };
        let thread_id = request.thread_id;
        let (attributes, file) = match file
            .and_then(|file| Some((file.try_prepare_reply(request, reply)?, file)))
        {
            Some(prepared) => prepared,
            None => {
                // The reference makes an open wait for the notifications.
                let reference = self.add_reference(reply.ino, PageAccess::None, None, thread_id);
                (
                    Box::pin(reference.file.prepare_growth(request, reply)).await,
                    reference.file.clone(),
                )
            }
        };
        // The kernel applies the reply to a change under the inode's lock.
        if request.kind != RequestType::Change
            && file.state.lock().may_zero_write(attributes.size)
            && !is_own_thread(thread_id)
        {
            let reduction = SizeReduction { file: &file, thread_id, size: attributes.size };
            Box::pin(reduction.prepare_reply()).await;
        }
        attributes
    }

    /// Serves the REMOVEXATTR with which the mount's thread `thread_id` locks an inode.
    pub(crate) async fn serve_lock_request(&self, number: INodeNo, thread_id: u32) {
        let file = self.table.lock().find_file(number);
        if let Some(file) = file {
            file.inode_lock.serve_request(thread_id).await;
        }
    }

    /// Notes a write that has not passed through the kernel.
    pub(crate) fn record_socket_write(&self, number: INodeNo) {
        if let Some(file) = self.table.lock().find_file(number) {
            let mut state = file.state.lock();
            state.mark_stale();
            state.clean_pages.mark_outdated();
        }
    }

    pub(crate) fn find_open_file(&self, number: INodeNo) -> Option<Arc<CachedFile>> {
        Some(self.table.lock().open_files.get(&number)?.0.clone())
    }

    /// Precedes an open for writing. `copy_file_range` limits a copy to the kernel's size of its
    /// source without a request, so the open of its destination is the last chance to correct that.
    pub(crate) async fn refresh_latest_input(&self, thread_id: u32) {
        let file = {
            let table = self.table.lock();
            table.latest_inputs.get(&thread_id).and_then(|&number| table.find_file(number))
        };
        // The open does not need that file's servers, and a running refresh may be waiting for them.
        if let Some(file) = file.filter(|file| !file.is_refreshing()) {
            _ = tokio::time::timeout(REFRESH_INTERVAL, Box::pin(file.refresh_pages())).await;
        }
    }

    /// Refreshes the files that are open for reading, forever. Leases answer for unchanged ones.
    pub(crate) async fn refresh_open_files(self: Arc<Self>) {
        loop {
            tokio::time::sleep(REFRESH_INTERVAL).await;
            let mut files: Vec<_> =
                self.table.lock().open_files.values().map(|(file, _)| file.clone()).collect();
            files.retain(|file| file.state.lock().is_readable());
            if files.is_empty() {
                self.open_signal.notified().await;
            }
            files.into_iter().for_each(CachedFile::start_refresh);
        }
    }

    /// Handles a FORGET, with which the kernel usually drops the inode and its pages.
    pub(crate) fn forget_file(&self, number: INodeNo) {
        let table = &mut *self.table.lock();
        if let Some(file) = table.closed_files.remove(&number) {
            table.recent_sizes.record_size(number, file.state.lock().get_minimum_size());
        }
    }
}
