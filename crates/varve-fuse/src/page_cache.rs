//! Keeps the kernel's pages and size of each open file coherent with other nodes.
//!
//! Pages serve mappings, `splice` and the reads of cached handles (see [`MappingMode`]). Neither
//! `write` nor the mount stores bytes in them:
//!
//! - With writable mappings, the pages of a file that has an `O_RDWR` handle may become dirty. They are
//!   read only under the exclusive lease, and are written back and dropped before that is returned.
//! - Other files' pages are dropped before another node's write returns. In case this node was
//!   unresponsive then, they are also checked periodically, and at a read, open or lock.
//!
//! Page faults, `lseek`, appends and asynchronous I/O use the kernel's size. The kernel discards the
//! attributes of a GETATTR or LOOKUP reply if a write, another reply or a notification has concerned
//! the inode since the request, so only a `statx` by the mount can tell which size it has.

mod append_lease;
mod cached_file;
mod change_reply;
mod excess_size;
mod failed_write;
mod foreign_change;
mod inode_directory;
mod kernel_size;
mod leased_pages;
mod lock_probe;
mod mapped_buffer;
mod mapping_mode;
mod notifier;
mod page_table;
mod permission_refresh;
mod publication;
mod range_set;
mod recent_sizes;
mod remaining_pages;
mod request_limit;
mod running_reads;
mod size_change;
mod size_history;
mod size_refresh;
mod truncation_lease;
mod write_back;
mod write_position;

use std::sync::{Arc, Once};
use std::time::Duration;

use fuser::{FileAttr, FileType, INodeNo};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use varve_client::{Client, Error, File};
use varve_proto::Errno;
use varve_proxy::{PageAction, WriteGuard};

pub(crate) use self::cached_file::{CachedFile, PageAccess};
use self::change_reply::PendingChange;
pub(crate) use self::failed_write::TruncationEffect;
pub(crate) use self::inode_directory::{InodeDirectory, OwnEntry};
pub(crate) use self::mapping_mode::MappingMode;
use self::notifier::KernelNotifier;
use self::recent_sizes::RecentSizes;
pub(crate) use self::request_limit::RequestLimit;
pub(crate) use self::size_refresh::{AttributeRequest, RequestType};
pub(crate) use self::write_back::{OWN_HANDLE, WriteBackMode};
pub(crate) use self::write_position::WriteRequest;
use crate::attributes::ReplyAttributes;

const REFRESH_INTERVAL: Duration = Duration::from_millis(500);
/// Bound on the wait of a call that does not need the file's servers for the file's refresh.
const OPTIONAL_REFRESH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
struct FileTable {
    /// Each with the count of its `FileReference`s.
    open_files: FxHashMap<INodeNo, (Arc<CachedFile>, usize)>,
    /// For all other files.
    recent_sizes: RecentSizes,
}

/// What all files share.
pub(crate) struct MountContext {
    client: Client,
    pub(crate) mapping_mode: MappingMode,
    pub(crate) notifier: KernelNotifier,
    pub(crate) inode_directory: InodeDirectory,
    pub(crate) request_limit: RequestLimit,
    /// Each file whose pages may become dirty has a clone.
    mapping_token: Arc<()>,
    /// By thread ID, the file of the thread's latest `record_change_reply`.
    changed_files: Mutex<FxHashMap<u32, INodeNo>>,
}

impl MountContext {
    pub(crate) fn has_mapped_file(&self) -> bool {
        Arc::strong_count(&self.mapping_token) > 1
    }
}

pub(crate) struct PageCache {
    pub(crate) context: Arc<MountContext>,
    table: Mutex<FileTable>,
    open_signal: Notify,
    mapping_hint: Once,
}

/// Counts one handle or change of a file, until it is dropped.
pub(crate) struct FileReference {
    cache: Arc<PageCache>,
    pub(crate) file: Arc<CachedFile>,
    access: PageAccess,
}

impl Drop for FileReference {
    fn drop(&mut self) {
        let number = self.file.number;
        let table = &mut *self.cache.table.lock();
        self.file.remove_handle(&self.access);
        let (_, reference_count) = table.open_files.get_mut(&number).expect("the file is open");
        *reference_count -= 1;
        if *reference_count == 0 {
            table.open_files.remove(&number);
            let state = self.file.state.lock();
            table.recent_sizes.record_close(number, &state.size, state.pending_change);
        }
    }
}

impl PageCache {
    pub(crate) fn new(client: Client, mapping_mode: MappingMode) -> Self {
        let (notifier, inode_directory) = (KernelNotifier::default(), InodeDirectory::new());
        Self {
            context: Arc::new(MountContext {
                client,
                mapping_mode,
                notifier,
                inode_directory,
                request_limit: RequestLimit::default(),
                mapping_token: Arc::default(),
                changed_files: Mutex::default(),
            }),
            table: Mutex::default(),
            open_signal: Notify::new(),
            mapping_hint: Once::new(),
        }
    }

    /// Registers a handle or a change of the file `number`.
    pub(crate) fn add_reference(
        self: &Arc<Self>,
        number: INodeNo,
        access: PageAccess,
    ) -> FileReference {
        let table = &mut *self.table.lock();
        let (file, reference_count) = table.open_files.entry(number).or_insert_with(|| {
            let change = table.recent_sizes.find_change(number).and_then(|change| *change);
            let size = table.recent_sizes.take_size(number);
            let file = CachedFile::new(number, self.context.clone(), size);
            file.state.lock().pending_change = change;
            (Arc::new(file), 0)
        });
        *reference_count += 1;
        file.add_handle(&access);
        self.open_signal.notify_one();
        FileReference { cache: self.clone(), file: file.clone(), access }
    }

    pub(crate) fn list_open_files(&self) -> Vec<Arc<CachedFile>> {
        self.table.lock().open_files.values().map(|(file, _)| file.clone()).collect()
    }

    pub(crate) fn find_open_file(&self, number: INodeNo) -> Option<Arc<CachedFile>> {
        Some(self.table.lock().open_files.get(&number)?.0.clone())
    }

    /// Notes a SETATTR, LINK or CREATE of `thread_id`, which has therefore applied its previous one.
    pub(crate) fn record_change_request(&self, thread_id: u32) {
        let Some(number) = self.context.changed_files.lock().remove(&thread_id) else { return };
        let is_own_change = |change: &mut PendingChange| change.thread_id == thread_id;
        let table = &mut *self.table.lock();
        match table.open_files.get(&number) {
            Some((file, _)) => file.state.lock().pending_change.take_if(is_own_change),
            None => table.recent_sizes.find_change(number).and_then(|it| it.take_if(is_own_change)),
        };
    }

    /// Returns what the reply to `request` may carry, once the kernel is ready for it.
    pub(crate) async fn prepare_reply(
        &self,
        request: AttributeRequest,
        reply: ReplyAttributes,
    ) -> FileAttr {
        if reply.kind != FileType::RegularFile {
            return *reply;
        }
        let file = {
            let mut table = self.table.lock();
            let Some((file, _)) = table.open_files.get(&reply.ino) else {
                table.recent_sizes.record_reply(reply.ino, reply.size, request.thread_id);
                let change = table.recent_sizes.find_change(reply.ino).expect("it has a slot");
                let mut attributes = *reply;
                change.take_if(|change| change.thread_id == request.thread_id);
                if request.kind == RequestType::Change {
                    *change = Some(PendingChange::mark_reply(request.thread_id, &mut attributes));
                    self.context.record_changed_file(request.thread_id, reply.ino);
                }
                return attributes;
            };
            file.clone()
        };
        Box::pin(file.prepare_reply(request, reply)).await
    }

    /// Answers a request of the mount's own `statx` for the open file `number`.
    pub(crate) async fn read_own_attributes(
        &self,
        number: INodeNo,
        is_discarded: bool,
    ) -> Result<FileAttr, Error> {
        if number == RequestLimit::PROBE_NUMBER {
            return Ok(RequestLimit::get_probe_attributes());
        }
        self.find_open_file(number).ok_or(Errno::ESTALE)?.read_own_attributes(is_discarded).await
    }

    /// Precedes a call that does not pass through the kernel. After `PageAction::Invalidate`, the file
    /// has no pages until the result is dropped, or is awaited to give all kernels the change.
    pub(crate) async fn begin_socket_call(
        self: Arc<Self>,
        number: INodeNo,
        action: PageAction,
    ) -> Result<WriteGuard, Error> {
        if action == PageAction::WriteBack {
            if let Some(file) = self.find_open_file(number) {
                file.write_back_mappings(WriteBackMode::Sync).await?;
            }
            return Ok(Box::pin(std::future::ready(Ok(()))));
        }
        let reference = self.add_reference(number, PageAccess::Clean);
        let append_order = reference.file.append_order.clone().lock_owned().await;
        let barrier = reference.file.raise_barrier().await;
        reference.file.state.lock().sized_contents = None;
        barrier.drop_all_pages().await?;
        Ok(Box::pin(async move {
            drop((barrier, append_order));
            let file = &reference.file;
            if file.state.lock().has_had_open {
                file.apply_foreign_change().await?;
            }
            file.publish_change().await
        }))
    }

    /// Gives the kernel another node's change of the file `number`, if that is open.
    pub(crate) async fn apply_foreign_change(self: Arc<Self>, number: INodeNo) {
        while let Some(file) = self.find_open_file(number)
            && let Err(error) = file.apply_foreign_change().await
        {
            tracing::warn!(number = number.0, %error, "cannot refresh a changed file");
            tokio::time::sleep(REFRESH_INTERVAL).await;
        }
    }

    /// Refreshes the open files, forever. Leases answer for unchanged ones.
    pub(crate) async fn refresh_open_files(self: Arc<Self>) {
        loop {
            tokio::time::sleep(REFRESH_INTERVAL).await;
            let files: Vec<_> = {
                let table = self.table.lock();
                if table.open_files.is_empty() {
                    self.context.inode_directory.release_mount();
                }
                table.open_files.values().map(|(file, _)| file.clone()).collect()
            };
            if files.is_empty() {
                self.open_signal.notified().await;
            }
            files.into_iter().for_each(CachedFile::start_refresh);
        }
    }

    /// Returns the access of a handle of `file` that is open for reading or writing, or both.
    pub(crate) fn get_access(
        &self,
        file: &Arc<File>,
        is_readable: bool,
        is_writable: bool,
    ) -> PageAccess {
        if !is_readable || !is_writable {
            return PageAccess::Clean;
        } else if self.context.mapping_mode == MappingMode::Writable {
            return PageAccess::ReadWrite(Arc::downgrade(file));
        }
        // The kernel refuses such a mapping without a request, so the mount sees only the open.
        self.mapping_hint.call_once(|| {
            tracing::warn!(
                "a file is open with O_RDWR: mapping such a descriptor with MAP_SHARED gives ENODEV, \
                 unless the mount has --writable-mappings"
            );
        });
        PageAccess::Clean
    }
}
