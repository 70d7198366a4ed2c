//! Makes the kernel write a file's mapped pages back without dropping them, which would lose the
//! bytes of a running `read` into them. For that, a thread of the mount opens and syncs the file.

use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;

use fuser::FileHandle as HandleNumber;
use rustix::fs::OFlags;
use varve_proto::Errno;

use super::cached_file::CachedFile;
use super::page_table::ALL_PAGES;

/// The handle of that open, which `HandleTable` never assigns.
pub(crate) const OWN_HANDLE: HandleNumber = HandleNumber(0);

#[derive(Clone, Copy)]
pub(crate) enum WriteBackMode {
    /// Takes the file's lock.
    Sync,
    /// For a request that holds that lock. Kernels that write back from temporary copies of the pages
    /// only start the write-back.
    SyncRange,
}

fn sync_pages(file: &OwnedFd, mode: WriteBackMode) -> rustix::io::Result<()> {
    if let WriteBackMode::Sync = mode {
        return rustix::fs::fdatasync(file);
    }
    let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
        | libc::SYNC_FILE_RANGE_WRITE
        | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the call takes no pointer.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) } {
        0 => Ok(()),
        _ => Err(rustix::io::Errno::IO),
    }
}

impl CachedFile {
    /// Makes the kernel send the stores to mappings. `close` and `fsync` report their failure.
    pub(crate) async fn write_back_mappings(
        self: &Arc<Self>,
        mode: WriteBackMode,
    ) -> Result<(), Errno> {
        if let state = self.state.lock()
            && (!state.is_mapped() || state.pages.is_empty())
        {
            return Ok(());
        }
        let sync = move |file: &OwnedFd| Ok(sync_pages(file, mode).is_ok());
        // `O_NONBLOCK` avoids a wait for a program's `F_SETLEASE`.
        let flags = OFlags::RDONLY | OFlags::NONBLOCK;
        let result = self.context.inode_directory.use_file(self.number, "", flags, sync).await;
        if !matches!(result, Ok(Some(_))) {
            self.raise_barrier().await.drop_pages(ALL_PAGES).await?;
        }
        Ok(())
    }

    pub(crate) fn get_failure_count(&self) -> u64 {
        self.state.lock().write_back_failures.map_or(0, |(count, _)| count)
    }

    /// Fails if more than `known_count` write-backs have. The kernel reports such a failure only to the
    /// file's next `read` or `close`, by any process.
    pub(crate) fn check_write_backs(&self, known_count: u64) -> Result<(), Errno> {
        let failures = self.state.lock().write_back_failures;
        failures.filter(|(count, _)| *count > known_count).map_or(Ok(()), |(_, errno)| Err(errno))
    }
}
