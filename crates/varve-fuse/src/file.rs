//! Open files and their data.

use std::sync::Arc;
use std::sync::atomic::AtomicI32;
use std::time::Duration;

use bytes::Bytes;
use fuser::{FileAttr, FileHandle as HandleNumber, FopenFlags, OpenAccMode, OpenFlags, WriteFlags};
use varve_client::{Client, Error, File, OpenOptions};
use varve_proto::{
    Attributes, CapabilitySet, Credentials, DirectoryHandle, Errno, FileHandle, FileKind,
    MonotonicTime, Name, Node,
};

use crate::attributes::read_attributes;
use crate::caller::Caller;
use crate::convert::convert_inode;
use crate::errno::{RequestKind, report_stale_inode};
use crate::handle_table::HandleTable;
use crate::page_cache::{
    FileReference, HandleCaller, PageAccess, PageCache, PageChanges, PageRead,
};
use crate::reply::Opened;

/// The kernel's `__FMODE_EXEC`, which marks the open of an `execve`.
const OPEN_FOR_EXECUTION: i32 = 0x20;
const RELEASE_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct OpenFile {
    pub(crate) file: Arc<File>,
    pub(crate) is_read_only: bool,
    pub(crate) reference: FileReference,
    /// The opener's writes leave the setuid and setgid bits in place.
    keeps_privilege_bits: bool,
    descriptor_hint: AtomicI32,
}

impl OpenFile {
    async fn write_deferred_stores(&self) -> Result<(), Error> {
        match self.reference.access {
            PageAccess::Writable => self.reference.file.deferred_stores.write_stores().await,
            _ => Ok(()),
        }
    }

    fn get_caller(&self, thread_id: u32) -> HandleCaller<'_> {
        HandleCaller { thread_id, descriptor_hint: &self.descriptor_hint }
    }

    fn is_direct(&self) -> bool {
        self.reference.access < PageAccess::Cached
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

    /// Notes a write for which the kernel chose `offset`. An append may have had another.
    fn record_write(&self, offset: u64, actual_offset: u64, data: &[u8], mode: WriteMode) {
        self.record_unprivileged_write(mode.unprivileged_writer);
        let cached_file = &self.reference.file;
        match self.is_direct() {
            true => cached_file.record_direct_write(offset..offset + data.len() as u64),
            false => cached_file.record_cached_write(offset, data),
        }
        if actual_offset != offset {
            cached_file.mark_stale();
        }
    }
}

/// How one write request is carried out.
#[derive(Clone, Copy)]
pub(crate) struct WriteMode {
    is_append: bool,
    is_synchronous: bool,
    is_writeback: bool,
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
            is_synchronous: has_flag(libc::O_DSYNC),
            is_writeback,
            unprivileged_writer: write_flags
                .contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID)
                .then_some(caller),
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct OpenRequest {
    pub(crate) flags: OpenFlags,
    pub(crate) thread_id: u32,
}

fn convert_open_flags(flags: OpenFlags) -> OpenOptions {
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
}

impl OpenFiles {
    pub(crate) fn new(client: Client) -> Self {
        Self {
            handles: HandleTable::new(),
            page_cache: Arc::new(PageCache::new(client.clone())),
            client,
            running_releases: Default::default(),
        }
    }

    async fn register_file(
        &self,
        client: &Client,
        file: File,
        request: OpenRequest,
    ) -> Result<Opened, Error> {
        let OpenRequest { flags, thread_id } = request;
        let access = match flags.acc_mode() {
            // The page cache would cost such a handle a third of its speed.
            OpenAccMode::O_WRONLY => PageAccess::None,
            _ if flags.0 & libc::O_DIRECT != 0 => PageAccess::Direct,
            OpenAccMode::O_RDONLY => PageAccess::Cached,
            // The page cache would put appended bytes at the kernel's idea of the end of the file.
            // Without it, the kernel refuses shared mappings, which only one node may have.
            _ if flags.0 & libc::O_APPEND == 0 && file.claim_mapping().await? => {
                PageAccess::Writable
            }
            OpenAccMode::O_RDWR => PageAccess::Direct,
        };
        let file = Arc::new(file);
        let number = convert_inode(file.get_handle().inode);
        let reader = (access != PageAccess::None).then_some(&file);
        let reference = self.page_cache.add_reference(number, access, reader, thread_id);
        if reader.is_some() {
            reference.file.prepare_open(&file).await?;
        }
        let open_flags = match access {
            PageAccess::None | PageAccess::Direct => FopenFlags::FOPEN_DIRECT_IO,
            _ if reference.keeps_pages => FopenFlags::FOPEN_KEEP_CACHE,
            _ => FopenFlags::empty(),
        };
        let handle = self.handles.insert_handle(OpenFile {
            file,
            is_read_only: flags.acc_mode() == OpenAccMode::O_RDONLY,
            reference,
            keeps_privilege_bits: client.get_effective_credentials().keeps_privilege_bits(),
            descriptor_hint: AtomicI32::new(-1),
        });
        Ok(Opened { handle, flags: open_flags })
    }

    async fn refresh_copy_source(&self, request: OpenRequest) {
        if request.flags.acc_mode() != OpenAccMode::O_RDONLY {
            self.page_cache.refresh_latest_input(request.thread_id).await;
        }
    }

    /// Opens `file` as `client`. `link_time` is the start of the caller's lookup of it.
    pub(crate) async fn open_file(
        &self,
        client: Client,
        file: FileHandle,
        request: OpenRequest,
        link_time: Option<MonotonicTime>,
    ) -> Result<Opened, Error> {
        self.refresh_copy_source(request).await;
        let result =
            client.open_linked_file(file, convert_open_flags(request.flags), link_time).await;
        self.register_file(&client, result.map_err(report_stale_inode)?, request).await
    }

    /// Creates and opens a file that the kernel has just found absent.
    pub(crate) async fn create_file(
        &self,
        client: Client,
        parent: DirectoryHandle,
        name: Name,
        mode: u16,
        request: OpenRequest,
    ) -> Result<(Attributes, Opened), Error> {
        self.refresh_copy_source(request).await;
        let flags = request.flags;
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
                if attributes
                    .is_none_or(|found| found.permissions.uid != client.get_credentials().uid)
                {
                    return Ok(None);
                }
                let file = client.open_file(file, options).await?;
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
        // The file exists by now, so an error must not be `EAGAIN`.
        let opened = self
            .register_file(&client, file, request)
            .await
            .map_err(|error| error.to_data_errno())?;
        Ok((attributes, opened))
    }

    /// Serves the GETATTR that precedes a read, a write or a seek.
    pub(crate) async fn get_attributes(
        &self,
        handle: HandleNumber,
        thread_id: u32,
    ) -> Result<FileAttr, Error> {
        let open_file = self.handles.get_handle(handle)?;
        open_file.reference.file.validate_pages(open_file.get_caller(thread_id)).await
    }

    /// `unprivileged_writer` is the caller, if that lacks `CAP_FSETID`.
    pub(crate) async fn truncate_file(
        &self,
        handle: HandleNumber,
        size: u64,
        unprivileged_writer: Option<Caller>,
    ) -> Result<(), Error> {
        let open_file = self.handles.get_handle(handle)?;
        let result = match unprivileged_writer.filter(|_| open_file.keeps_privilege_bits) {
            Some(writer) => {
                // The descriptor permits the truncation, whatever the mode is.
                let client =
                    writer.create_capable_client(&self.client, CapabilitySet::DAC_OVERRIDE);
                client.truncate_file(open_file.file.get_handle(), size).await
            }
            None => open_file.file.truncate(size).await,
        };
        result.map_err(report_stale_inode)
    }

    /// Serves `syncfs` and `sync`. It reports discarded writes, and leaves them for `fsync` too.
    pub(crate) async fn sync_all_files(&self) -> Result<(), Error> {
        let handles = self.handles.list_numbers().into_iter();
        let files = handles.filter_map(|handle| self.handles.get_handle(handle).ok());
        let flushes = files.map(|open_file| async move {
            open_file.write_deferred_stores().await?;
            open_file.file.flush().await
        });
        let results = futures::future::join_all(flushes).await;
        self.client.sync_all_files().await?;
        results.into_iter().collect()
    }

    pub(crate) async fn read_file(
        &self,
        handle: HandleNumber,
        offset: u64,
        length: u32,
        fills_pages: bool,
        thread_id: u32,
    ) -> Result<Bytes, Error> {
        let open_file = self.handles.get_handle(handle)?;
        let OpenFile { file, reference, .. } = &*open_file;
        reference.file.deferred_stores.write_stores().await?;
        let (cached_file, caller) = (&reference.file, open_file.get_caller(thread_id));
        let length = length as usize;
        match fills_pages {
            true => PageRead { cached_file, file, caller, offset, length }.read_pages().await,
            false => file.read_at(offset, length).await,
        }
    }

    /// Like [`Self::write_file`], but returns false and changes nothing if that would have to wait.
    pub(crate) fn try_write_file(
        &self,
        handle: HandleNumber,
        offset: u64,
        data: &[u8],
        mode: WriteMode,
    ) -> Result<bool, Error> {
        let open_file = self.handles.get_handle(handle)?;
        let OpenFile { file, reference, .. } = &*open_file;
        if mode.is_synchronous
            || mode.is_writeback
            || !reference.file.deferred_stores.is_empty()
            || (open_file.is_direct() && reference.file.may_use_pages())
        {
            return Ok(false);
        }
        open_file.record_unprivileged_write(mode.unprivileged_writer);
        let actual_offset = match mode.is_append {
            true => file.try_append(data)?,
            false => file.try_write_at(offset, data)?.then_some(offset),
        };
        let Some(actual_offset) = actual_offset else { return Ok(false) };
        open_file.record_write(offset, actual_offset, data, mode);
        if open_file.is_direct() {
            reference.file.mark_stale();
        }
        Ok(true)
    }

    pub(crate) async fn write_file(
        &self,
        handle: HandleNumber,
        offset: u64,
        data: Bytes,
        mode: WriteMode,
    ) -> Result<(), Error> {
        let open_file = self.handles.get_handle(handle)?;
        if mode.is_writeback {
            return self.write_back_pages(&open_file, offset, data).await;
        }
        let (file, cached_file) = (&open_file.file, &open_file.reference.file);
        let end = if mode.is_append { u64::MAX } else { offset + data.len() as u64 };
        let _change = cached_file.begin_change();
        cached_file.deferred_stores.write_stores().await?;
        let _extension = open_file.is_direct().then(|| cached_file.begin_direct_write(end));
        open_file.record_unprivileged_write(mode.unprivileged_writer);
        let (actual_offset, length) = match mode.is_append {
            // The kernel extends its size from `offset`, which ignores other nodes' appends.
            true => (file.append(&data).await?, 0),
            false => file.write_at(offset, &data).await.map(|()| (offset, data.len()))?,
        };
        open_file.record_write(offset, actual_offset, &data, mode);
        if open_file.is_direct() && cached_file.may_use_pages() {
            cached_file.drop_written_pages(actual_offset.min(offset), length).await?;
        } else if open_file.is_direct() {
            cached_file.mark_stale();
        }
        if mode.is_synchronous {
            file.sync().await?;
        }
        Ok(())
    }

    /// Writes the bytes of the mapped pages `data` that were stored to.
    async fn write_back_pages(
        &self,
        open_file: &OpenFile,
        offset: u64,
        data: Bytes,
    ) -> Result<(), Error> {
        let (file, cached_file) = (&open_file.file, &open_file.reference.file);
        let deferred_stores = &cached_file.deferred_stores;
        // Whole pages are cheaper than their changed ranges.
        let write_whole_pages = || cached_file.try_write_whole_pages(file, offset, &data);
        if !deferred_stores.is_empty() || !write_whole_pages()? {
            let ranges = cached_file.find_changes(offset, &data);
            let changes = PageChanges { file: file.clone(), offset, data: data.clone(), ranges };
            let write_changes = async {
                deferred_stores.write_stores().await?;
                // The first write acquires the lease, and learns of other writers.
                let (first, others) = changes.ranges.split_at(changes.ranges.len().min(1));
                changes.write_ranges(first).await?;
                if !others.is_empty() && !write_whole_pages()? {
                    changes.write_ranges(others).await?;
                }
                Ok::<_, Error>(())
            };
            if let Err(error) = write_changes.await
                && !(error.is_retryable() && deferred_stores.try_defer(changes))
            {
                return Err(error);
            }
        }
        cached_file.record_pages(offset, &data);
        Ok(())
    }

    pub(crate) async fn sync_file(&self, handle: HandleNumber) -> Result<(), Error> {
        let open_file = self.handles.get_handle(handle)?;
        let _change = open_file.reference.file.begin_change();
        open_file.reference.file.deferred_stores.write_or_discard_stores().await?;
        open_file.file.sync().await
    }

    /// Serves each `close`, which also ends the `fcntl` locks of the process `owner`.
    pub(crate) async fn flush_file(&self, handle: HandleNumber, owner: u64) -> Result<(), Error> {
        let open_file = self.handles.get_handle(handle)?;
        let store_result = open_file.write_deferred_stores().await;
        let unlock = open_file.file.release_descriptor_locks(owner);
        let sync_result = open_file.file.flush().await;
        store_result.and(sync_result).and(unlock.await)
    }

    /// Ends a handle after its last `close` and `munmap`: syncs the pages that were written since,
    /// and releases its `flock` and open file description locks. Nobody waits for the result.
    pub(crate) async fn release_file(&self, handle: HandleNumber) {
        let _running_release = self.running_releases.read().await;
        let Some(open_file) = self.handles.remove_handle(handle) else { return };
        while open_file.reference.access == PageAccess::Writable
            && let Err(error) =
                open_file.reference.file.deferred_stores.write_or_discard_stores().await
        {
            tracing::warn!(%error, "cannot write a closed file's mapped pages");
            tokio::time::sleep(RELEASE_RETRY_DELAY).await;
        }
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

    /// Ends the handles whose release the unmount discarded, and waits for all releases.
    pub(crate) async fn release_all_files(&self) {
        let handles = self.handles.list_numbers().into_iter();
        futures::future::join_all(handles.map(|handle| self.release_file(handle))).await;
        drop(self.running_releases.write().await);
    }
}
