//! Makes the kernel write a file's mapped pages back without dropping them, which would lose the
//! bytes of a running `read` into them. For that, a thread of the mount opens and syncs the file.

use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use fuser::FileHandle as HandleNumber;
use varve_client::{Error, File};
use varve_proto::Errno;

use super::cached_file::CachedFile;
use super::inode_directory::OPEN_FLAGS;
use super::inode_state::{ALL_PAGES, Call};
use super::page_reads::align_to_pages;

const RETRY_DELAY: Duration = Duration::from_millis(100);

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
            && !(state.inode.is_mapped() && state.inode.has_pages())
        {
            return Ok(());
        }
        let sync = move |file: &OwnedFd| Ok(sync_pages(file, mode).is_ok());
        let result = self.context.inode_directory.use_file(self.number, OPEN_FLAGS, sync).await;
        if !matches!(result, Ok(Some(_))) {
            self.drop_dirty_pages(ALL_PAGES).await?;
        }
        Ok(())
    }

    async fn drop_dirty_pages(self: &Arc<Self>, range: std::ops::Range<u64>) -> Result<(), Errno> {
        let exclusion = self.begin_call(Call::Exclusion { range, is_outside_kernel: false });
        exclusion.wait_for_outcome().await.map(drop)
    }

    /// Serves the kernel's write-back of `data` through `file`. The kernel marks the pages clean even
    /// after an error, so this has no timeout.
    pub(crate) async fn write_back_pages(
        self: &Arc<Self>,
        file: &File,
        offset: u64,
        data: &[u8],
    ) -> Result<(), Error> {
        let lease = self.state.lock().lease.clone();
        let error: Error = loop {
            if lease.is_none() {
                break Errno::ESTALE.into();
            }
            match file.write_back_pages(offset, data).await {
                Ok(()) => return Ok(()),
                Err(error) if error.is_retryable() => tokio::time::sleep(RETRY_DELAY).await,
                Err(error) => break error,
            }
        };
        let failures = &mut self.state.lock().write_back_failures;
        *failures = Some((failures.map_or(0, |(count, _)| count) + 1, error.to_data_errno()));
        // The mappings must not keep bytes that the file lacks.
        let (file, range) = (self.clone(), align_to_pages(offset..offset + data.len() as u64));
        tokio::spawn(async move { file.drop_dirty_pages(range).await });
        Err(error)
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
