//! Makes the kernel write a file's mapped pages back without dropping them, which would lose the
//! bytes of a running `read` into them. For that, a thread of the mount opens and syncs the file.

use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use fuser::FileHandle as HandleNumber;
use rustix::fs::OFlags;
use varve_proto::Errno;

use super::cached_file::CachedFile;
use super::page_table::ALL_PAGES;

/// The handle of that open, which `HandleTable` never assigns.
pub(crate) const OWN_HANDLE: HandleNumber = HandleNumber(0);
const MAX_PROBE_BYTES: usize = 1 << 30;
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(20);
const MAX_PROBE_TIMEOUT: Duration = Duration::from_secs(10);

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

/// A direct read waits for the write-backs of its range before it uses its buffer.
fn probe_ranges(file: &OwnedFd, ranges: &[Range<u64>]) -> rustix::io::Result<()> {
    for offset in ranges.iter().flat_map(|range| range.clone().step_by(MAX_PROBE_BYTES)) {
        // SAFETY: the kernel gives `EFAULT` for the null buffer.
        unsafe {
            libc::pread(file.as_raw_fd(), std::ptr::null_mut(), MAX_PROBE_BYTES, offset as i64)
        };
        // It first reports an earlier write-back's failure, once.
        if std::io::Error::last_os_error().raw_os_error() != Some(libc::EFAULT) {
            return Err(rustix::io::Errno::IO);
        }
    }
    Ok(())
}

impl CachedFile {
    /// Follows an invalidation of `ranges`, which does not wait for the write-back of temporary copies.
    pub(super) async fn wait_for_page_copies(&self, ranges: &[Range<u64>]) -> Result<(), Errno> {
        if !self.context.uses_page_copies.load(Relaxed) || !self.state.lock().is_mapped() {
            return Ok(());
        }
        let (mut timeout, mut has_failed) = (MIN_PROBE_TIMEOUT, false);
        loop {
            let (ranges, flags) = (ranges.to_vec(), OFlags::RDONLY | OFlags::NONBLOCK);
            let probe = move |file: &OwnedFd| probe_ranges(file, &ranges);
            let probe = self.context.inode_directory.use_file(self.number, "", flags, probe);
            match tokio::time::timeout(timeout, probe).await {
                Ok(Err(_)) if !has_failed => has_failed = true,
                Ok(result) => return result.map(drop),
                // A read that finds a write-back also waits for the file's lock, whose holder may
                // wait for this call. The next one finds none.
                Err(_) => timeout = MAX_PROBE_TIMEOUT.min(timeout * 2),
            }
        }
    }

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
