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
//! Page faults, `lseek`, appends and asynchronous I/O use the kernel's size. All decisions are made in
//! [`inode_state`]. The other modules report requests to it, and perform its actions.

mod actions;
mod attribute_replies;
mod cached_file;
mod closed_files;
mod inode_directory;
mod inode_state;
mod mapped_buffer;
mod mapping_mode;
mod notifier;
mod page_reads;
mod range_set;
mod read_pacing;
mod reading_threads;
mod remaining_pages;
mod request_limit;
mod saved;
mod truncation;
mod write_back;
mod write_call;

use std::sync::{Arc, Once, Weak};
use std::time::{Duration, Instant};

use fuser::{FileAttr, FileType, INodeNo};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use varve_client::{ChangeOutcome, Client, Error, File, FileChange};
use varve_proto::{Errno, InodeId};
use varve_proxy::{PageAction, WriteGuard};

use self::attribute_replies::get_permissions;
pub(crate) use self::attribute_replies::{AttributeRequest, RequestType};
pub(crate) use self::cached_file::CachedFile;
use self::closed_files::ClosedFiles;
pub(crate) use self::inode_directory::{InodeDirectory, OwnEntry};
pub(crate) use self::inode_state::HandleKind;
use self::inode_state::{ALL_PAGES, Call, Sequence};
pub(crate) use self::mapping_mode::MappingMode;
use self::notifier::KernelNotifier;
pub(crate) use self::request_limit::RequestLimit;
pub(crate) use self::saved::SavedPageCache;
pub(crate) use self::truncation::TruncationEffect;
pub(crate) use self::write_back::{OWN_HANDLE, WriteBackMode};
pub(crate) use self::write_call::{WriteCall, WriteRequest, WrittenBytes};
use crate::attributes::ReplyAttributes;
use crate::own_thread::CallPermit;
use crate::restart::gate::wait_for_gate;

const REFRESH_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
struct FileTable {
    /// Each with the count of its `FileReference`s. One without any stays until its actions have ended.
    open_files: FxHashMap<INodeNo, (Arc<CachedFile>, usize)>,
    closed_files: ClosedFiles,
}

impl FileTable {
    fn try_close_file(&mut self, number: INodeNo) {
        let Some((file, 0)) = self.open_files.get(&number) else { return };
        let mut state = file.state.lock();
        if state.running_action_count == 0 {
            state.lease = None;
            self.closed_files.record_close(
                number,
                state.inode.close(),
                state.attributes.map(|it| it.ctime),
            );
            drop(state);
            self.open_files.remove(&number);
        }
    }
}

/// What all files share.
pub(crate) struct MountContext {
    client: Client,
    runtime: Handle,
    start_time: Instant,
    pub(crate) mapping_mode: MappingMode,
    pub(crate) notifier: KernelNotifier,
    pub(crate) inode_directory: InodeDirectory,
    pub(crate) request_limit: RequestLimit,
    /// Each file whose pages may become dirty has a clone.
    mapping_token: Arc<()>,
}

impl MountContext {
    pub(crate) fn has_mapped_file(&self) -> bool {
        Arc::strong_count(&self.mapping_token) > 1
    }

    fn convert_time(&self, time: Instant) -> Sequence {
        time.duration_since(self.start_time).as_nanos() as u64
    }
}

pub(crate) struct PageCache {
    pub(crate) context: Arc<MountContext>,
    table: Mutex<FileTable>,
    /// Wakes the periodic refresh.
    work_signal: Notify,
    mapping_hint: Once,
}

/// Counts one handle or change of a file, until it is dropped.
pub(crate) struct FileReference {
    cache: Arc<PageCache>,
    pub(crate) file: Arc<CachedFile>,
    handle: Option<(HandleKind, Weak<File>)>,
}

impl Drop for FileReference {
    fn drop(&mut self) {
        // The kernel has written a handle's mappings back before it releases that handle.
        if let Some((kind, file)) = &self.handle {
            self.file.update(|state| {
                state.writable_files.retain(|other| !other.ptr_eq(file));
                state.inode.count_handle(*kind, -1);
            });
        }
        let table = &mut *self.cache.table.lock();
        table.open_files.get_mut(&self.file.number).expect("the file is open").1 -= 1;
        table.try_close_file(self.file.number);
    }
}

impl PageCache {
    /// Its actions run on the current runtime.
    pub(crate) fn new(client: Client, mapping_mode: MappingMode) -> Self {
        Self {
            context: Arc::new(MountContext {
                client,
                runtime: Handle::current(),
                start_time: Instant::now(),
                mapping_mode,
                notifier: KernelNotifier::default(),
                inode_directory: InodeDirectory::new(),
                request_limit: RequestLimit::default(),
                mapping_token: Arc::default(),
            }),
            table: Mutex::default(),
            work_signal: Notify::new(),
            mapping_hint: Once::new(),
        }
    }

    /// Registers a change of the file `number`.
    pub(crate) fn add_reference(self: &Arc<Self>, number: INodeNo) -> FileReference {
        let table = &mut *self.table.lock();
        let (file, reference_count) = table.open_files.entry(number).or_insert_with(|| {
            let closed = table.closed_files.take_state(number);
            (Arc::new(CachedFile::new(number, self.context.clone(), closed)), 0)
        });
        *reference_count += 1;
        self.work_signal.notify_one();
        FileReference { cache: self.clone(), file: file.clone(), handle: None }
    }

    /// Registers a handle of `file` that is open for reading or writing, or both.
    pub(crate) async fn add_handle(
        self: &Arc<Self>,
        file: &Arc<File>,
        is_readable: bool,
        is_writable: bool,
    ) -> FileReference {
        let permits_stores = self.context.mapping_mode == MappingMode::Writable;
        if is_readable && is_writable && !permits_stores {
            // The kernel refuses such a mapping without a request, so the mount sees only the open.
            self.mapping_hint.call_once(|| {
                tracing::warn!(
                    "a file is open with O_RDWR: mapping such a descriptor with MAP_SHARED gives ENODEV, \
                     unless the mount has --writable-mappings"
                );
            });
        }
        let kind = HandleKind {
            is_readable,
            is_writable,
            is_cached: !is_writable && !permits_stores,
            dirties_pages: is_readable && is_writable && permits_stores,
        };
        let mut reference = self.add_reference(INodeNo(file.get_handle().inode.0));
        reference.file.update(|state| {
            state.writable_files.extend(is_writable.then(|| Arc::downgrade(file)));
            state.inode.count_handle(kind, 1);
        });
        reference.handle = Some((kind, Arc::downgrade(file)));
        if self.context.client.get_config().has_kernel_acls {
            self.discard_kernel_acl(reference.file.number);
        }
        self.context.inode_directory.hold_mount().await;
        reference
    }

    pub(crate) fn list_open_files(&self) -> Vec<Arc<CachedFile>> {
        self.table.lock().open_files.values().map(|(file, _)| file.clone()).collect()
    }

    pub(crate) fn find_open_file(&self, number: INodeNo) -> Option<Arc<CachedFile>> {
        Some(self.table.lock().open_files.get(&number)?.0.clone())
    }

    /// If the regular file `number` is open, makes the kernel drop its access control list, and not cache
    /// the reply to a pending GETXATTR of it. See `namespace/acl_cache.rs`.
    pub(crate) fn discard_kernel_acl(&self, number: INodeNo) {
        // `ClosedFiles` assumes that no notification discards a reply, so the table stays locked.
        let table = self.table.lock();
        if table.open_files.contains_key(&number) {
            self.context.notifier.discard_pending_attributes(number);
        }
    }

    /// Returns what the reply to `request` may carry, once the kernel is ready for it.
    pub(crate) async fn prepare_reply(
        self: &Arc<Self>,
        request: AttributeRequest,
        reply: ReplyAttributes,
    ) -> FileAttr {
        // The reply for an alias or a removed file reaches another inode of the kernel.
        let is_other_inode =
            matches!(request.kind, RequestType::GetAttributes(number) if number != reply.ino);
        if reply.kind != FileType::RegularFile || is_other_inode {
            return *reply;
        }
        let reference = {
            let table = &mut *self.table.lock();
            let Some((file, reference_count)) = table.open_files.get_mut(&reply.ino) else {
                let attributes = (reply.size, get_permissions(&reply));
                table.closed_files.record_reply(
                    reply.ino,
                    attributes,
                    reply.ctime,
                    request.thread_id,
                );
                if request.kind == RequestType::Change {
                    table.closed_files.record_change(reply.ino, request.thread_id);
                    self.work_signal.notify_one();
                }
                return *reply;
            };
            *reference_count += 1;
            FileReference { cache: self.clone(), file: file.clone(), handle: None }
        };
        Box::pin(reference.file.prepare_reply(request, reply)).await
    }

    /// Answers a LOOKUP or GETATTR of the open file `number` by the mount's own `thread_id`.
    pub(crate) fn answer_own_request(
        &self,
        number: INodeNo,
        thread_id: Option<u32>,
    ) -> Result<FileAttr, Errno> {
        if let Some(attributes) = InodeDirectory::find_internal_attributes(number) {
            return Ok(attributes);
        }
        let statx_id = thread_id.and_then(|it| self.context.inode_directory.find_statx_id(it));
        Ok(self.find_open_file(number).ok_or(Errno::ESTALE)?.answer_own_request(statx_id))
    }

    /// Precedes a call that does not pass through the kernel. After `PageAction::Invalidate`, no page of
    /// the file can become dirty until the result is dropped, or is awaited to give all kernels the change.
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
        let reference = self.add_reference(number);
        let exclusion = reference
            .file
            .begin_call(Call::Exclusion { range: ALL_PAGES, is_outside_kernel: true });
        exclusion.wait_for_outcome().await?;
        Ok(Box::pin(async move {
            drop(exclusion);
            let file = &reference.file;
            if file.state.lock().inode.has_handle() {
                file.apply_foreign_change(true).await?;
            }
            file.context.client.publish_change(InodeId(number.0)).await
        }))
    }

    /// Gives the kernel another node's change of the file `number`, if that is open.
    pub(crate) async fn apply_foreign_change(
        self: Arc<Self>,
        change: &FileChange,
    ) -> ChangeOutcome {
        let number = crate::convert::convert_inode(change.inode);
        self.find_open_file(number).inspect(|file| file.state.lock().read_pacing.begin_notice());
        while let Some(file) = self.find_open_file(number)
            && !file.try_apply_extension(change).await
            && let Err(error) = file.apply_foreign_change(false).await
        {
            tracing::warn!(number = number.0, %error, "cannot refresh a changed file");
            tokio::time::sleep(REFRESH_INTERVAL).await;
        }
        let finish_notice = |file: Arc<CachedFile>| {
            file.update(|state| {
                state.read_pacing.end_notice();
                state.inode.finish_notice()
            })
        };
        match self.find_open_file(number).is_none_or(finish_notice) {
            true => ChangeOutcome::SizeAndContents,
            false => ChangeOutcome::SizeOnly,
        }
    }

    /// Forgets the changes of closed files once their callers have released the files' locks.
    async fn settle_changes(self: Arc<Self>) {
        let changes = self.table.lock().closed_files.list_changes();
        for (number, change) in changes {
            if self.context.notifier.wait_for_inode_lock(number).await.is_ok() {
                self.table.lock().closed_files.remove_change(number, |it| *it == change);
            }
        }
    }

    /// Refreshes the open files, forever. Leases answer for unchanged ones.
    pub(crate) async fn refresh_open_files(self: Arc<Self>) {
        let mut settlement = tokio::spawn(async {});
        loop {
            tokio::time::sleep(REFRESH_INTERVAL).await;
            wait_for_gate(false).await;
            let (files, has_changes) = {
                let table = &mut *self.table.lock();
                let closed = table
                    .open_files
                    .iter()
                    .filter(|(_, (_, reference_count))| *reference_count == 0);
                Vec::from_iter(closed.map(|(number, _)| *number))
                    .into_iter()
                    .for_each(|it| table.try_close_file(it));
                if table.open_files.is_empty() {
                    self.context.inode_directory.release_mount();
                }
                (
                    Vec::from_iter(table.open_files.values().map(|(file, _)| Arc::downgrade(file))),
                    table.closed_files.has_changes(),
                )
            };
            if has_changes && settlement.is_finished() {
                settlement = tokio::spawn(self.clone().settle_changes());
            } else if files.is_empty() && !has_changes {
                self.work_signal.notified().await;
            }
            for file in files {
                // The calls that programs wait for must not queue behind those for all files.
                drop(CallPermit::acquire_permit().await);
                wait_for_gate(false).await;
                file.upgrade().into_iter().for_each(CachedFile::start_refresh);
            }
        }
    }
}
