//! Open files and their data.

use std::collections::hash_map::Entry;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use fuser::{
    FileHandle as HandleNumber, FopenFlags, INodeNo, Notifier, OpenAccMode, OpenFlags, WriteFlags,
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use varve_client::{Client, Error, File, OpenOptions};
use varve_proto::{
    Attributes, DirectoryHandle, Errno, FileHandle, FileKind, InodeId, LockClass, MonotonicTime,
    Name, Node,
};

use crate::attributes::read_attributes;
use crate::convert::convert_inode;
use crate::errno::{RequestKind, report_stale_inode};
use crate::handle_table::HandleTable;
use crate::reply::Opened;

/// The kernel's `__FMODE_EXEC`, which marks the open of an `execve`.
const OPEN_FOR_EXECUTION: i32 = 0x20;

pub(crate) struct OpenFile {
    pub(crate) file: File,
    is_writable: bool,
    uses_page_cache: bool,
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
        let (is_append, is_synchronous) = (has_flag(libc::O_APPEND), has_flag(libc::O_DSYNC));
        Self { is_append, is_synchronous, is_writeback }
    }

    /// Returns whether the write only fills a buffer, and may be repeated.
    pub(crate) fn is_buffered(self) -> bool {
        !self.is_append && !self.is_synchronous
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
    /// For each file that has them, the count of handles that use the page cache.
    cached_handle_counts: Mutex<FxHashMap<InodeId, usize>>,
    /// Each release holds this shared, so that the end of the mount can wait for all.
    running_releases: tokio::sync::RwLock<()>,
    /// Set before the first request.
    notifier: OnceLock<Notifier>,
}

impl OpenFiles {
    pub(crate) fn new(client: Client) -> Self {
        Self {
            client,
            handles: HandleTable::new(),
            cached_handle_counts: Mutex::default(),
            running_releases: Default::default(),
            notifier: OnceLock::new(),
        }
    }

    pub(crate) fn set_notifier(&self, notifier: Notifier) {
        self.notifier.get_or_init(|| notifier);
    }

    fn register_file(&self, file: File, flags: OpenFlags) -> Opened {
        let is_writable = flags.acc_mode() != OpenAccMode::O_RDONLY;
        // The page cache would put appended bytes at the kernel's idea of the end of the file, and
        // would cost a handle that cannot read a third of its speed.
        let uses_page_cache = flags.0 & (libc::O_APPEND | libc::O_DIRECT) == 0
            && flags.acc_mode() != OpenAccMode::O_WRONLY;
        if uses_page_cache {
            *self.cached_handle_counts.lock().entry(file.get_handle().inode).or_default() += 1;
        }
        Opened {
            handle: self.handles.insert_handle(OpenFile { file, is_writable, uses_page_cache }),
            flags: if uses_page_cache { FopenFlags::empty() } else { FopenFlags::FOPEN_DIRECT_IO },
        }
    }

    fn unregister_file(&self, handle: HandleNumber) -> Option<Arc<OpenFile>> {
        let open_file = self.handles.remove_handle(handle)?;
        let inode = open_file.file.get_handle().inode;
        if open_file.uses_page_cache
            && let Entry::Occupied(mut count) = self.cached_handle_counts.lock().entry(inode)
        {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        Some(open_file)
    }

    /// Drops the kernel's pages of `length` bytes at `offset`. A `length` of 0 means to the end.
    pub(crate) async fn invalidate_pages(
        &self,
        number: INodeNo,
        offset: u64,
        length: usize,
    ) -> Result<(), Error> {
        let notifier = self.notifier.get().expect("it is set before the first request").clone();
        // The kernel waits for reads in flight and writes dirty pages, which this process serves.
        let invalidate = move || notifier.inval_inode(number, offset as i64, length as i64);
        let result = tokio::task::spawn_blocking(invalidate).await;
        result.ok().and_then(Result::ok).ok_or(Errno::EIO.into())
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
        Ok(self.register_file(result.map_err(report_stale_inode)?, flags))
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
        Ok((attributes, self.register_file(file, flags)))
    }

    /// Serves the GETATTR that precedes a read, a write or a seek.
    pub(crate) async fn get_attributes(&self, handle: HandleNumber) -> Result<Attributes, Error> {
        let file = self.handles.get_handle(handle)?.file.get_handle();
        read_attributes(&self.client, Node::File(file)).await.map_err(report_stale_inode)
    }

    pub(crate) async fn truncate_file(&self, handle: HandleNumber, size: u64) -> Result<(), Error> {
        self.handles.get_handle(handle)?.file.truncate(size).await.map_err(report_stale_inode)
    }

    /// Serves `syncfs` and `sync`.
    pub(crate) async fn sync_all_files(&self) -> Result<(), Error> {
        let handles = self.handles.list_numbers().into_iter();
        let files = handles.filter_map(|handle| self.handles.get_handle(handle).ok());
        let syncs = files.map(|open_file| self.client.sync_file(open_file.file.get_handle().inode));
        futures::future::join_all(syncs).await.into_iter().collect()
    }

    pub(crate) async fn read_file(
        &self,
        handle: HandleNumber,
        offset: u64,
        length: u32,
    ) -> Result<Bytes, Error> {
        self.handles.get_handle(handle)?.file.read_at(offset, length as usize).await
    }

    pub(crate) async fn write_file(
        &self,
        handle: HandleNumber,
        offset: u64,
        data: &[u8],
        mode: WriteMode,
    ) -> Result<u32, Error> {
        let open_file = self.handles.get_handle(handle)?;
        let (file, inode) = (&open_file.file, open_file.file.get_handle().inode);
        let (start, length) = if mode.is_append {
            // The kernel extends its size from `offset`, which ignores other nodes' appends.
            (file.append(data).await?.min(offset), 0)
        } else {
            if !file.try_write_at(offset, data)? {
                // The adapter drops this future after its first poll, so that poll sends nothing.
                tokio::task::yield_now().await;
                file.write_at(offset, data).await?;
            }
            (offset, data.len())
        };
        // Not every kernel drops the pages that other handles have of a direct write's range.
        let is_direct = !open_file.uses_page_cache && !mode.is_writeback;
        if is_direct && self.cached_handle_counts.lock().contains_key(&inode) {
            self.invalidate_pages(convert_inode(inode), start, length).await?;
        }
        if mode.is_synchronous {
            file.sync().await?;
        }
        Ok(data.len() as u32)
    }

    pub(crate) async fn sync_file(&self, handle: HandleNumber) -> Result<(), Error> {
        self.handles.get_handle(handle)?.file.sync().await
    }

    /// Serves each `close`, which also ends the `fcntl` locks of the process `owner`.
    pub(crate) async fn flush_file(&self, handle: HandleNumber, owner: u64) -> Result<(), Error> {
        let open_file = self.handles.get_handle(handle)?;
        let sync_result = if open_file.is_writable { open_file.file.flush().await } else { Ok(()) };
        let unlock_result = open_file.file.release_locks(LockClass::Range, owner).await;
        sync_result.and(unlock_result)
    }

    /// Ends a handle after its last `close` and `munmap`: syncs the pages that were written since,
    /// and releases its `flock` and open file description locks. Nobody waits for the result.
    pub(crate) async fn release_file(&self, handle: HandleNumber) {
        let _running_release = self.running_releases.read().await;
        let open_file = self.unregister_file(handle).and_then(Arc::into_inner);
        // Otherwise a request still uses the file, whose drop does the same in the background.
        let Some(OpenFile { file, .. }) = open_file else { return };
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
