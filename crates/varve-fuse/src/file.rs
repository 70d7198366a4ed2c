//! Open files and their data.

mod holes;
mod saved;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use fuser::{
    FileAttr, FileHandle as HandleNumber, FopenFlags, INodeNo, OpenAccMode, OpenFlags, WriteFlags,
};
use varve_client::{Client, Error, File, FileSubscription, OpenOptions};
use varve_proto::{
    AttributeChanges, Attributes, CapabilitySet, ContentState, Credentials, DirectoryHandle, Errno,
    FileHandle, FileKind, MonotonicTime, Name, Node, TimeChange,
};

pub(crate) use self::saved::SavedFiles;
use crate::attributes::read_attributes;
use crate::caller::Caller;
use crate::convert::convert_inode;
use crate::durability::Durability;
use crate::errno::{RequestKind, report_stale_inode};
use crate::handle_table::HandleTable;
use crate::lock::{ReleaseDelay, track_close};
use crate::page_cache::{
    FileReference, MappingMode, OWN_HANDLE, PageCache, TruncationEffect, WriteCall, WriteRequest,
    WrittenBytes,
};
use crate::reply::Opened;

/// The kernel's `__FMODE_EXEC`, which marks the open of an `execve`.
const OPEN_FOR_EXECUTION: i32 = 0x20;
const FINAL_SYNC_RETRY_DELAY: Duration = Duration::from_secs(5);

pub(crate) struct OpenFile {
    pub(crate) file: Arc<File>,
    pub(crate) is_read_only: bool,
    /// Its reads do not use the pages.
    is_direct: bool,
    pub(crate) reference: FileReference,
    _subscription: FileSubscription,
    /// The failed write-backs that precede the open or the latest sync.
    reported_failure_count: AtomicU64,
    /// The opener's writes leave the setuid and setgid bits in place.
    keeps_privilege_bits: bool,
    pub(crate) release_delay: ReleaseDelay,
}

impl OpenFile {
    /// Returns false, and changes nothing, if the write would have to wait.
    fn try_buffer_write(&self, offset: u64, data: &[u8], mode: WriteMode) -> Result<bool, Error> {
        if mode.is_synchronous {
            return Ok(false);
        }
        self.record_unprivileged_write(mode.unprivileged_writer);
        let is_buffered = match mode.is_append {
            true => self.file.try_append_without_offset(data)?,
            false => self.file.try_write_at(offset, data)?,
        };
        self.record_unprivileged_write(mode.unprivileged_writer);
        Ok(is_buffered)
    }

    /// Decides `mode.is_append`, and returns the count of bytes that were written.
    async fn write_data(
        &self,
        call: &mut WriteCall,
        offset: u64,
        data: &[u8],
        mode: &mut WriteMode,
    ) -> Result<u64, Error> {
        mode.is_append = call.choose_position(&self.file).await?;
        if self.try_buffer_write(offset, data, *mode)? {
            return Ok(data.len() as u64);
        }
        let _exclusion = call.exclude_all_pages().await?;
        self.record_unprivileged_write(mode.unprivileged_writer);
        let byte_count = match (mode.is_synchronous, (!mode.is_append).then_some(offset)) {
            (true, offset) => self.file.write_prefix_durably(offset, data).await?,
            (false, None) => self.file.append_prefix(data).await?,
            (false, Some(offset)) => self.file.write_prefix_at(offset, data).await?,
        };
        self.record_unprivileged_write(mode.unprivileged_writer);
        Ok(byte_count as u64)
    }

    /// Notes a change of the contents by `writer`, who lacks `CAP_FSETID` and may not be the opener.
    fn record_unprivileged_write(&self, writer: Option<Caller>) {
        if let Some(Caller { uid, gid, .. }) = writer.filter(|_| self.keeps_privilege_bits) {
            let credentials = Credentials::new(uid, gid, Vec::new());
            self.file.record_unprivileged_write(
                &credentials.with_capabilities(Default::default()).into(),
            );
        }
    }
}

/// How one write request is carried out.
#[derive(Clone, Copy)]
pub(crate) struct WriteMode {
    is_append: bool,
    is_direct: bool,
    is_synchronous: bool,
    is_writeback: bool,
    thread_id: u32,
    /// Present if the writer lacks `CAP_FSETID`.
    unprivileged_writer: Option<Caller>,
}

impl WriteMode {
    pub(crate) fn new(caller: Caller, flags: OpenFlags, write_flags: WriteFlags) -> Self {
        // The kernel writes mapped pages back through any writable handle.
        let is_writeback = write_flags.contains(WriteFlags::FUSE_WRITE_CACHE);
        let has_flag = |flag| !is_writeback && flags.0 & flag != 0;
        Self {
            is_append: has_flag(libc::O_APPEND),
            is_direct: has_flag(libc::O_DIRECT),
            is_synchronous: has_flag(libc::O_DSYNC),
            is_writeback,
            thread_id: caller.thread_id,
            unprivileged_writer: write_flags
                .contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID)
                .then_some(caller),
        }
    }
}

pub(crate) fn convert_open_flags(flags: OpenFlags) -> OpenOptions {
    OpenOptions {
        read: flags.acc_mode() != OpenAccMode::O_WRONLY,
        write: flags.acc_mode() != OpenAccMode::O_RDONLY,
        truncate: flags.0 & libc::O_TRUNC != 0,
        execute: flags.0 & OPEN_FOR_EXECUTION != 0,
    }
}

/// The open files of a mount, and what it knows of their cached pages.
pub(crate) struct OpenFiles {
    client: Client,
    pub(crate) handles: HandleTable<OpenFile>,
    pub(crate) page_cache: Arc<PageCache>,
    /// Each release holds this shared, so that the end of the mount can wait for all.
    running_releases: tokio::sync::RwLock<()>,
    pub(crate) durability: Durability,
}

impl OpenFiles {
    pub(crate) fn new(client: Client, durability: Durability, mapping_mode: MappingMode) -> Self {
        Self {
            handles: HandleTable::new(),
            page_cache: Arc::new(PageCache::new(client.clone(), mapping_mode)),
            client,
            running_releases: Default::default(),
            durability,
        }
    }

    async fn register_file(
        &self,
        client: &Client,
        file: Arc<File>,
        flags: OpenFlags,
        is_create: bool,
        thread_id: u32,
    ) -> Result<Opened, Error> {
        let options = convert_open_flags(flags);
        let reference = self.page_cache.add_handle(&file, options.read, options.write).await;
        if is_create {
            reference.file.begin_create(thread_id);
        }
        let subscription = client.subscribe_to_file(file.get_handle().inode).await?;
        let is_read_only = flags.acc_mode() == OpenAccMode::O_RDONLY;
        let mut open_flags = self.page_cache.context.mapping_mode.get_open_flags(is_read_only);
        if is_read_only {
            reference.file.add_reading_thread(thread_id);
        }
        // The reply to a create has the attributes.
        if !is_create {
            let (keeps_pages, has_unknowable_size) =
                Box::pin(reference.file.prepare_open(thread_id)).await?;
            open_flags.set(FopenFlags::FOPEN_KEEP_CACHE, keeps_pages);
            if has_unknowable_size {
                open_flags.insert(FopenFlags::FOPEN_DIRECT_IO);
            }
        }
        if !is_read_only {
            reference.file.record_writable_open();
        }
        let handle = self.handles.insert_handle(OpenFile {
            file,
            is_read_only,
            is_direct: open_flags.contains(FopenFlags::FOPEN_DIRECT_IO),
            reported_failure_count: reference.file.get_failure_count().into(),
            reference,
            _subscription: subscription,
            keeps_privilege_bits: client.get_effective_credentials().keeps_privilege_bits(),
            release_delay: ReleaseDelay::default(),
        });
        Ok(Opened { handle, flags: open_flags })
    }

    /// Opens `file` as `client`. `link_time` is the start of the lookup of it by `thread_id`.
    pub(crate) async fn open_file(
        &self,
        client: Client,
        file: FileHandle,
        flags: OpenFlags,
        thread_id: u32,
        link_time: Option<MonotonicTime>,
    ) -> Result<Opened, Error> {
        // A new subscription waits for the shard's log, so it starts at once. `register_file` checks it.
        let (result, _subscription) = tokio::join!(
            biased;
            client.open_linked_file(file, convert_open_flags(flags), link_time),
            client.subscribe_to_file(file.inode),
        );
        let file = result.map_err(report_stale_inode)?.into();
        self.register_file(&client, file, flags, false, thread_id).await
    }

    /// Creates and opens a file that the kernel has just found absent.
    pub(crate) async fn create_file(
        &self,
        client: Client,
        parent: DirectoryHandle,
        name: Name,
        mode: u16,
        flags: OpenFlags,
        thread_id: u32,
    ) -> Result<(Attributes, Opened), Error> {
        let options = convert_open_flags(flags);
        let (file, attributes) = loop {
            match client.create_open_file(parent, name.clone(), mode, options).await {
                Err(error) if error == Errno::EEXIST && flags.0 & libc::O_EXCL == 0 => {}
                result => break result?,
            }
            // Another node created the name in between.
            let open_existing = async {
                let (node, attributes) =
                    client.lookup_with_attributes_at(parent, name.clone()).await?;
                let Node::File(file @ FileHandle { kind: FileKind::Regular, .. }) = node else {
                    return Ok(None);
                };
                // After a CREATE, the kernel skips its access check and `fs.protected_regular`.
                // It also holds the directory's lock, so the open must not wait for an unresponsive writer.
                // Its reply would replace the size of a file that is in use.
                if self.page_cache.find_open_file(convert_inode(file.inode)).is_some()
                    || attributes.is_none_or(|found| {
                        found.permissions.uid != client.get_credentials().uid
                            || found.contents == ContentState::Provisional
                    })
                {
                    return Ok(None);
                }
                let file = client.open_file(file, options).await?;
                if options.truncate {
                    client.publish_change(node.get_inode()).await?;
                }
                Ok::<_, Error>(Some((file, read_attributes(&client, node).await?)))
            };
            match open_existing.await {
                Ok(Some(opened)) => break opened,
                // The kernel repeats its lookup, and handles other types and owners itself.
                Ok(None) => return Err(Errno::ESTALE.into()),
                Err(error) if error == Errno::ENOENT => {}
                Err(error) if options.truncate => {
                    return Err(RequestKind::DataChange.convert_error(&error).into());
                }
                Err(error) => return Err(error),
            }
        };
        self.register_new_file(client, (file, attributes), flags, thread_id).await
    }

    pub(crate) async fn create_temporary_file(
        &self,
        client: Client,
        parent: DirectoryHandle,
        mode: u16,
        flags: OpenFlags,
        thread_id: u32,
    ) -> Result<(Attributes, Opened), Error> {
        let options = OpenOptions { truncate: false, ..convert_open_flags(flags) };
        let is_linkable = flags.0 & libc::O_EXCL == 0;
        let created = client.create_temporary_file(parent, mode, options, is_linkable).await?;
        self.register_new_file(client, created, flags, thread_id).await
    }

    async fn register_new_file(
        &self,
        client: Client,
        (file, attributes): (File, Attributes),
        flags: OpenFlags,
        thread_id: u32,
    ) -> Result<(Attributes, Opened), Error> {
        // The file exists by now, so an error must not be `EAGAIN`.
        let file = Arc::new(file);
        let result = self.register_file(&client, file.clone(), flags, true, thread_id).await;
        let opened = result.map_err(|error| error.to_data_errno())?;
        // Without the lease of the create, another node may have written before the subscription.
        if file.needs_publication()
            && let Ok(attributes) = read_attributes(&client, attributes.node).await
        {
            return Ok((attributes, opened));
        }
        Ok((attributes, opened))
    }

    /// Serves the GETATTR that precedes a seek, or a read of a cached handle.
    pub(crate) async fn prepare_cached_call(
        &self,
        number: INodeNo,
        handle: HandleNumber,
        thread_id: u32,
    ) -> Result<FileAttr, Error> {
        if handle == OWN_HANDLE {
            if let Some(file) = self.page_cache.find_open_file(number) {
                Box::pin(file.hold_lock()).await;
            }
            return Err(Errno::EBADF.into());
        }
        let open_file = self.handles.get_handle(handle)?;
        open_file.reference.file.prepare_cached_call(thread_id, open_file.is_direct).await
    }

    /// `is_unprivileged` says that `caller` lacks `CAP_FSETID`.
    pub(crate) async fn truncate_file(
        &self,
        handle: HandleNumber,
        size: u64,
        caller: Caller,
        is_unprivileged: bool,
    ) -> Result<(), Error> {
        let open_file = self.handles.get_handle(handle)?;
        let file = open_file.file.get_handle();
        // The descriptor permits the truncation, whatever the mode is.
        let create_client =
            || caller.create_capable_client(&self.client, CapabilitySet::DAC_OVERRIDE);
        let result = match open_file.reference.file.check_truncation(caller.thread_id, size).await?
        {
            TruncationEffect::Nothing => Ok(()),
            TruncationEffect::Times => {
                // Only the owner may set one time alone.
                let time = Some(TimeChange::Now);
                let changes =
                    AttributeChanges { access_time: time, modify_time: time, ..Default::default() };
                create_client().set_attributes_of(Node::File(file), changes).await.map(drop)
            }
            TruncationEffect::Size if is_unprivileged && open_file.keeps_privilege_bits => {
                create_client().truncate_file(file, size).await
            }
            TruncationEffect::Size => open_file.file.truncate(size).await,
        };
        result.map_err(report_stale_inode)
    }

    pub(crate) async fn read_file(
        &self,
        handle: HandleNumber,
        offset: u64,
        length: u32,
        fills_pages: bool,
        thread_id: u32,
    ) -> Result<Bytes, Error> {
        if handle == OWN_HANDLE {
            self.page_cache.context.request_limit.record_probe(length);
            return Ok(Bytes::new());
        }
        let open_file = self.handles.get_handle(handle)?;
        let OpenFile { file, reference, .. } = &*open_file;
        let length = length as usize;
        match fills_pages {
            true => {
                let _read = open_file.release_delay.begin_page_read();
                reference.file.add_reading_thread(thread_id);
                let data = reference.file.read_pages(file, offset, length).await?;
                if self.page_cache.context.has_mapped_file() {
                    self.durability.require_sync()?;
                }
                Ok(data)
            }
            false => {
                let data = file.read_at(offset, length).await?;
                let number = convert_inode(file.get_handle().inode);
                self.page_cache.fill_mapped_buffer(thread_id, number, offset, &data).await?;
                Ok(data)
            }
        }
    }

    /// Buffers `data` if that needs no wait, and otherwise copies it for the result.
    pub(crate) fn write_file(
        &'static self,
        handle: HandleNumber,
        offset: u64,
        data: &[u8],
        mut mode: WriteMode,
    ) -> impl Future<Output = Result<WrittenBytes, Error>> + use<> {
        let buffering = self.durability.try_begin_buffering();
        mode.is_synchronous |= buffering.is_none();
        let byte_count = data.len() as u64;
        let start = self.handles.get_handle(handle).map(|open_file| {
            let WriteMode { thread_id, is_append: has_append_flag, is_direct, .. } = mode;
            let request =
                WriteRequest { thread_id, offset, byte_count, has_append_flag, is_direct };
            let mut call =
                (!mode.is_writeback).then(|| open_file.reference.file.begin_write(request));
            let position = call.as_mut().and_then(|call| call.try_choose_position(&open_file.file));
            // The second attempt reports a failure.
            let is_buffered = position.is_some_and(|is_append| {
                mode.is_append = is_append;
                open_file.try_buffer_write(offset, data, mode).unwrap_or(false)
            });
            (open_file, call, (!is_buffered).then(|| Bytes::copy_from_slice(data)))
        });
        async move {
            let (open_file, call, data) = start?;
            let Some(mut call) = call else {
                let (file, data) = (&open_file.reference.file, data.unwrap_or_default());
                Box::pin(file.write_back_pages(&open_file.file, offset, &data)).await?;
                return Ok((byte_count as u32).into());
            };
            let byte_count = match data {
                Some(data) => {
                    match Box::pin(open_file.write_data(&mut call, offset, &data, &mut mode)).await
                    {
                        Ok(byte_count) => byte_count,
                        Err(error) => return Box::pin(call.abandon()).await.and(Err(error)),
                    }
                }
                None => byte_count,
            };
            if !mode.is_synchronous {
                self.durability.require_sync()?;
            }
            drop(buffering);
            call.finish(&open_file.file, byte_count, mode.is_append).await
        }
    }

    pub(crate) async fn sync_file(&self, handle: HandleNumber) -> Result<(), Error> {
        if handle == OWN_HANDLE {
            return Ok(());
        }
        let open_file = self.handles.get_handle(handle)?;
        let _change = open_file.reference.file.begin_change();
        // The kernel sends no FSYNC until it has reported failed write-backs on this descriptor.
        open_file
            .reported_failure_count
            .store(open_file.reference.file.get_failure_count(), Relaxed);
        open_file.file.sync().await
    }

    /// Serves each `close`, which also ends the `fcntl` locks of the process `owner`.
    pub(crate) async fn flush_file(
        &self,
        handle: HandleNumber,
        owner: u64,
        thread_id: u32,
    ) -> Result<(), Error> {
        let open_file = self.handles.get_handle(handle)?;
        open_file.reference.file.record_request(thread_id);
        let (_running_flush, close_end) = track_close(Arc::downgrade(&open_file), thread_id);
        let unlock = open_file.file.release_descriptor_locks(owner, close_end);
        let (unlock_result, sync_result) = tokio::join!(unlock, open_file.file.flush());
        open_file.release_delay.wait_for_page_reads().await;
        let write_back_result = match open_file.is_read_only {
            true => Ok(()),
            false => open_file
                .reference
                .file
                .check_write_backs(open_file.reported_failure_count.load(Relaxed)),
        };
        sync_result.and(unlock_result).and(write_back_result.map_err(Into::into))
    }

    /// Ends a handle after its last `close` and `munmap`: syncs the pages that were written since,
    /// and releases its `flock` and open file description locks. Nobody waits for the result.
    pub(crate) async fn release_file(&self, handle: HandleNumber) {
        let _running_release = self.running_releases.read().await;
        let Some(open_file) = self.handles.remove_handle(handle) else { return };
        let open_file = Arc::into_inner(open_file);
        // Otherwise a request still uses the file, whose drop does the same in the background.
        let Some(file) = open_file.and_then(|open_file| Arc::into_inner(open_file.file)) else {
            return;
        };
        let inode = file.get_handle().inode.0;
        if let Err(error) = file.close().await {
            tracing::warn!(inode, %error, "cannot sync or unlock a closed file");
        }
    }

    /// Ends the handles whose release the unmount discarded, and waits for all releases. It then
    /// waits without a timeout until the buffered writes are durable, or lost with their lease.
    pub(crate) async fn release_all_files(&self) {
        let handles = self.handles.list_numbers().into_iter();
        futures::future::join_all(handles.map(|handle| self.release_file(handle))).await;
        drop(self.running_releases.write().await);
        while let Err(error) = self.client.sync_all_files().await {
            tracing::warn!(%error, "the unmounted file system still has unsynced writes");
            tokio::time::sleep(FINAL_SYNC_RETRY_DELAY).await;
        }
    }
}
