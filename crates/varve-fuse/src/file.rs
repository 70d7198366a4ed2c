//! Open files and their data.

use std::sync::Arc;
use std::sync::atomic::AtomicI32;

use bytes::Bytes;
use fuser::{
    FileAttr, FileHandle as HandleNumber, FopenFlags, INodeNo, Notifier, OpenAccMode, OpenFlags,
    WriteFlags,
};
use futures::{StreamExt, TryStreamExt};
use varve_client::{Client, Error, File, OpenOptions};
use varve_proto::{
    Attributes, DirectoryHandle, Errno, FileHandle, FileKind, MonotonicTime, Name, Node,
};

use crate::attributes::read_attributes;
use crate::convert::convert_inode;
use crate::errno::{RequestKind, report_stale_inode};
use crate::handle_table::HandleTable;
use crate::page_cache::{CachedHandle, PageCache, ValidationRequest};
use crate::reply::Opened;

/// The kernel's `__FMODE_EXEC`, which marks the open of an `execve`.
const OPEN_FOR_EXECUTION: i32 = 0x20;
/// Changed ranges of one write-back that are written concurrently.
const MAX_CONCURRENT_CHANGE_COUNT: usize = 64;

pub(crate) struct OpenFile {
    pub(crate) file: File,
    pub(crate) is_read_only: bool,
    number: INodeNo,
    /// `None` if the handle bypasses the page cache.
    cached_handle: Option<CachedHandle>,
    descriptor_hint: AtomicI32,
}

/// How one write request is carried out.
#[derive(Clone, Copy)]
pub(crate) struct WriteMode {
    is_append: bool,
    is_synchronous: bool,
    is_writeback: bool,
}

impl WriteMode {
    pub(crate) fn new(flags: OpenFlags, write_flags: WriteFlags) -> Self {
        // The kernel writes mapped pages back through any writable handle.
        let is_writeback = write_flags.contains(WriteFlags::FUSE_WRITE_CACHE);
        let has_flag = |flag| !is_writeback && flags.0 & flag != 0;
        Self {
            is_append: has_flag(libc::O_APPEND),
            is_synchronous: has_flag(libc::O_DSYNC),
            is_writeback,
        }
    }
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
            client,
            handles: HandleTable::new(),
            page_cache: Arc::new(PageCache::new()),
            running_releases: Default::default(),
        }
    }

    pub(crate) fn set_notifier(&self, notifier: Notifier) {
        self.page_cache.set_notifier(notifier);
    }

    async fn register_file(&self, file: File, flags: OpenFlags) -> Result<Opened, Error> {
        let uses_page_cache = match flags.acc_mode() {
            _ if flags.0 & libc::O_DIRECT != 0 => false,
            OpenAccMode::O_RDONLY => true,
            // The page cache would cost such a handle a third of its speed.
            OpenAccMode::O_WRONLY => false,
            // The page cache would put appended bytes at the kernel's idea of the end of the file.
            // Without it, the kernel refuses shared mappings, which only one node may have.
            OpenAccMode::O_RDWR => flags.0 & libc::O_APPEND == 0 && file.claim_mapping().await?,
        };
        let number = convert_inode(file.get_handle().inode);
        if flags.0 & libc::O_TRUNC != 0 {
            self.page_cache.record_end_of_file(number, 0);
        }
        let mut cached_handle = None;
        if uses_page_cache {
            let is_writable = flags.acc_mode() == OpenAccMode::O_RDWR;
            cached_handle = Some(self.page_cache.open_handle(number, &file, is_writable).await?);
        }
        let is_read_only = flags.acc_mode() == OpenAccMode::O_RDONLY;
        let flags = match &cached_handle {
            None => FopenFlags::FOPEN_DIRECT_IO,
            Some(handle) if handle.keeps_pages => FopenFlags::FOPEN_KEEP_CACHE,
            Some(_) => FopenFlags::empty(),
        };
        Ok(Opened {
            handle: self.handles.insert_handle(OpenFile {
                file,
                is_read_only,
                number,
                cached_handle,
                descriptor_hint: AtomicI32::new(-1),
            }),
            flags,
        })
    }

    /// Opens `file` as `client`. `link_time` is the start of the caller's lookup of it.
    pub(crate) async fn open_file(
        &self,
        client: Client,
        file: FileHandle,
        flags: OpenFlags,
        link_time: Option<MonotonicTime>,
    ) -> Result<Opened, Error> {
        let result = client.open_linked_file(file, convert_open_flags(flags), link_time).await;
        self.register_file(result.map_err(report_stale_inode)?, flags).await
    }

    /// Creates and opens a file that the kernel has just found absent.
    pub(crate) async fn create_file(
        &self,
        client: Client,
        parent: DirectoryHandle,
        name: Name,
        mode: u16,
        flags: OpenFlags,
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
        let opened =
            self.register_file(file, flags).await.map_err(|error| error.to_data_errno())?;
        Ok((attributes, opened))
    }

    /// Serves the GETATTR that precedes a read, a write or a seek.
    pub(crate) async fn get_attributes(
        &self,
        handle: HandleNumber,
        thread_id: u32,
    ) -> Result<FileAttr, Error> {
        let open_file = self.handles.get_handle(handle)?;
        let OpenFile { file, number, cached_handle, descriptor_hint, .. } = &*open_file;
        let node = Node::File(file.get_handle());
        let attributes = read_attributes(&self.client, node).await.map_err(report_stale_inode)?;
        let request = ValidationRequest { number: *number, file, thread_id, descriptor_hint };
        match cached_handle {
            Some(_) => self.page_cache.validate_pages(request, &open_file, attributes).await,
            None => self.page_cache.validate_size(request, attributes).await,
        }
    }

    pub(crate) async fn truncate_file(&self, handle: HandleNumber, size: u64) -> Result<(), Error> {
        self.handles.get_handle(handle)?.file.truncate(size).await.map_err(report_stale_inode)
    }

    /// Serves `syncfs` and `sync`. It reports discarded writes, and leaves them for `fsync` too.
    pub(crate) async fn sync_all_files(&self) -> Result<(), Error> {
        let handles = self.handles.list_numbers().into_iter();
        let files = handles.filter_map(|handle| self.handles.get_handle(handle).ok());
        let flushes = files.map(|open_file| async move { open_file.file.flush().await });
        let results = futures::future::join_all(flushes).await;
        self.client.sync_all_files().await?;
        results.into_iter().collect()
    }

    pub(crate) async fn read_file(
        &self,
        handle: HandleNumber,
        offset: u64,
        length: u32,
        flags: OpenFlags,
    ) -> Result<Bytes, Error> {
        let open_file = self.handles.get_handle(handle)?;
        let OpenFile { file, number, cached_handle, .. } = &*open_file;
        if cached_handle.is_none() || flags.0 & libc::O_DIRECT != 0 {
            return file.read_at(offset, length as usize).await;
        }
        self.page_cache.read_pages(*number, file, offset, length as usize).await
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
        let OpenFile { file, number, cached_handle, .. } = &*open_file;
        let is_direct = cached_handle.is_none();
        if mode.is_synchronous
            || mode.is_writeback
            || (is_direct && self.page_cache.has_handles(*number))
        {
            return Ok(false);
        }
        let actual_offset = match mode.is_append {
            true => file.try_append(data)?,
            false => file.try_write_at(offset, data)?.then_some(offset),
        };
        let Some(actual_offset) = actual_offset else { return Ok(false) };
        if self.page_cache.record_write(*number, offset..offset + data.len() as u64, is_direct)
            || actual_offset != offset
        {
            // A handle was opened during the write, or the kernel had another end of file.
            self.page_cache.mark_stale(*number);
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
        let OpenFile { file, number, cached_handle, .. } = &*open_file;
        let end = if mode.is_append { u64::MAX } else { offset + data.len() as u64 };
        let _extension =
            cached_handle.is_none().then(|| self.page_cache.begin_direct_write(*number, end));
        let (start, length) = if mode.is_writeback {
            return self.write_back_pages(&open_file, offset, data).await;
        } else if mode.is_append {
            // The kernel extends its size from `offset`, which ignores other nodes' appends.
            let actual_offset = file.append(&data).await?;
            if actual_offset != offset {
                self.page_cache.mark_stale(*number);
            }
            (actual_offset.min(offset), 0)
        } else {
            file.write_at(offset, &data).await?;
            (offset, data.len())
        };
        let range = offset..offset + data.len() as u64;
        // Not every kernel drops the pages that other handles have of a direct write's range.
        if self.page_cache.record_write(*number, range, cached_handle.is_none()) {
            self.page_cache.invalidate_pages(*number, start, length).await?;
            self.page_cache.wait_for_readers(*number).await;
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
        let OpenFile { file, number, .. } = open_file;
        // Whole pages are cheaper, and they are right unless another node has written.
        let write_whole_pages =
            || Ok::<_, Error>(!file.has_seen_other_writer() && file.try_write_at(offset, &data)?);
        if !write_whole_pages()? {
            let write_change = |range: std::ops::Range<usize>| {
                file.write_at(offset + range.start as u64, &data[range])
            };
            let mut changes = self.page_cache.find_changes(*number, offset, &data);
            // This write acquires the lease, and learns of other writers.
            if let Some(range) = changes.pop() {
                write_change(range).await?;
            }
            if !changes.is_empty() && !write_whole_pages()? {
                let changes = futures::stream::iter(changes).map(Ok);
                changes.try_for_each_concurrent(MAX_CONCURRENT_CHANGE_COUNT, write_change).await?;
            }
        }
        self.page_cache.record_pages(*number, offset, &data);
        Ok(())
    }

    pub(crate) async fn sync_file(&self, handle: HandleNumber) -> Result<(), Error> {
        self.handles.get_handle(handle)?.file.sync().await
    }

    /// Serves each `close`, which also ends the `fcntl` locks of the process `owner`.
    pub(crate) async fn flush_file(&self, handle: HandleNumber, owner: u64) -> Result<(), Error> {
        let open_file = self.handles.get_handle(handle)?;
        let unlock = open_file.file.release_descriptor_locks(owner);
        let sync_result = open_file.file.flush().await;
        sync_result.and(unlock.await)
    }

    /// Ends a handle after its last `close` and `munmap`: syncs the pages that were written since,
    /// and releases its `flock` and open file description locks. Nobody waits for the result.
    pub(crate) async fn release_file(&self, handle: HandleNumber) {
        let _running_release = self.running_releases.read().await;
        let open_file = self.handles.remove_handle(handle).and_then(Arc::into_inner);
        // Otherwise a request still uses the file, whose drop does the same in the background.
        let Some(file) = open_file.map(|open_file| open_file.file) else { return };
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
