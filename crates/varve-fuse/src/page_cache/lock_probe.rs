//! Finds a moment at which no write or truncation of a file is running in the kernel.
//!
//! An `lseek` from the end sends its GETATTR under the file's lock, and so between two such calls.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, OFlags, SeekFrom, StatxFlags};
use tokio::time::{sleep, timeout};

use super::OPTIONAL_REFRESH_TIMEOUT;
use super::cached_file::CachedFile;
use super::inode_directory::CACHED_SUFFIX;

const CHANGE_POLL_INTERVAL: Duration = Duration::from_millis(1);
pub(super) const OPEN_FLAGS: OFlags = OFlags::RDONLY.union(OFlags::NONBLOCK);

/// Its request calls [`CachedFile::record_idle_lock`], and gives `EBADF`.
fn wait_for_lock(file: &OwnedFd) -> rustix::io::Result<()> {
    match rustix::fs::seek(file, SeekFrom::End(0)) {
        Err(rustix::io::Errno::BADF) => Ok(()),
        result => result.and(Err(rustix::io::Errno::IO)),
    }
}

impl CachedFile {
    /// Precedes the reply to an open for writing. No write or rollback runs before the first.
    pub(crate) fn record_writable_open(&self) {
        let mut state = self.state.lock();
        if !std::mem::replace(&mut state.has_had_writable_open, true) {
            state.size.forget_earlier_sizes();
        }
    }

    /// Returns when the running call has released the file's lock, or at once if the mount is detached.
    pub(super) async fn probe_file_lock(&self) {
        _ = self
            .context
            .inode_directory
            .use_file(self.number, CACHED_SUFFIX, OPEN_FLAGS, wait_for_lock)
            .await;
    }

    /// Notes that no write or truncation is running in the kernel.
    pub(crate) fn record_idle_lock(&self) {
        let mut state = self.state.lock();
        state.append.end_call();
        state.record_released_lock();
        state.size.forget_earlier_sizes();
    }

    pub(super) async fn wait_for_running_change(&self) {
        while !self.has_running_change() {
            sleep(CHANGE_POLL_INTERVAL).await;
        }
    }

    async fn probe_kernel_size(&self) {
        let start_time = Instant::now();
        self.discard_pending_attributes(&mut self.state.lock());
        // The first wait ends the call that may still apply a size, and the second those that used one.
        let read_size = |file: &OwnedFd| {
            wait_for_lock(file)?;
            let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
            let size = rustix::fs::statx(file, "", flags, StatxFlags::SIZE)?.stx_size;
            wait_for_lock(file).map(|()| size)
        };
        let directory = &self.context.inode_directory;
        let result = directory.use_file(self.number, CACHED_SUFFIX, OPEN_FLAGS, read_size).await;
        if let Ok(Some(size)) = result {
            self.state.lock().size.history.record_probe(size, start_time);
        }
    }

    /// Follows a refresh of the kernel's size, so that later calls are not refused for an earlier size.
    /// It does not wait for a request that holds the file's lock, which may wait for this in turn.
    pub(super) async fn retire_earlier_sizes(self: &Arc<Self>) {
        let needs_probe = || {
            let state = self.state.lock();
            state.has_had_writable_open && !state.size.history.has_one_size()
        };
        if !needs_probe() {
            return;
        }
        let run_probe = async {
            let (file, order) = (self.clone(), self.lock_probe_order.clone().lock_owned().await);
            if needs_probe() {
                _ = tokio::spawn(async move { (file.probe_kernel_size().await, drop(order)) })
                    .await;
            }
        };
        tokio::select! {
            biased;
            () = self.wait_for_running_change() => {}
            _ = timeout(OPTIONAL_REFRESH_TIMEOUT, run_probe) => {}
        }
    }
}
