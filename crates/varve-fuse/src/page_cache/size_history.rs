//! The sizes that the kernel may have given to the call that holds a file's lock.
//!
//! The offset of an append and the size of a rollback are the kernel's size at some time under that
//! lock. Any other value proves that a request is neither, whatever `/proc` shows.

use std::sync::Arc;
use std::time::Duration;

use rustix::fs::{OFlags, SeekFrom};
use tokio::time::{sleep, timeout};

use super::OPTIONAL_REFRESH_TIMEOUT;
use super::cached_file::CachedFile;

const MAX_SIZE_COUNT: usize = 256;
const CHANGE_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// `None` stands for any size.
#[derive(Default)]
pub(super) struct SizeHistory(Option<Vec<u64>>);

impl SizeHistory {
    pub(super) fn new(size: Option<u64>) -> Self {
        Self(size.map(|size| vec![size]))
    }

    pub(super) fn may_contain(&self, size: u64) -> bool {
        self.0.as_ref().is_none_or(|sizes| sizes.contains(&size))
    }

    pub(super) fn has_one_size(&self) -> bool {
        self.0.as_ref().is_some_and(|sizes| sizes.len() == 1)
    }

    pub(super) fn insert_size(&mut self, size: u64) {
        self.0.iter_mut().filter(|sizes| !sizes.contains(&size)).for_each(|sizes| sizes.push(size));
        self.0.take_if(|sizes| sizes.len() > MAX_SIZE_COUNT);
    }

    /// Replaces the sizes that are less than `end` with it, as a write up to `end` does.
    pub(super) fn raise_sizes(&mut self, end: u64) {
        let Some(sizes) = self.0.as_mut().filter(|it| it.iter().any(|size| *size < end)) else {
            return;
        };
        sizes.retain(|size| *size > end);
        sizes.push(end);
    }

    pub(super) fn keep_size(&mut self, size: u64) {
        let sizes = self.0.get_or_insert_default();
        sizes.clear();
        sizes.push(size);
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

    /// Makes an `lseek` from the end, which sends its GETATTR under the file's lock, and so between two
    /// writes. That request calls [`Self::record_idle_lock`]. A detached mount returns at once.
    pub(super) async fn probe_file_lock(&self) {
        let seek = |file: &_| rustix::fs::seek(file, SeekFrom::End(0));
        let flags = OFlags::RDONLY | OFlags::NONBLOCK;
        _ = self.context.inode_directory.use_file(self.number, "", flags, seek).await;
    }

    /// Notes that no write or truncation is running in the kernel.
    pub(crate) fn record_idle_lock(&self) {
        let mut state = self.state.lock();
        state.append.end_call();
        state.size.forget_earlier_sizes();
    }

    /// Follows a refresh of the kernel's size, so that later calls are not refused for an earlier size.
    /// It does not wait for a request that holds the file's lock, which may wait for this in turn.
    pub(super) async fn retire_earlier_sizes(self: &Arc<Self>) {
        let needs_probe = || {
            let state = self.state.lock();
            state.has_had_writable_open && state.size.has_earlier_sizes()
        };
        let run_probe = async {
            let order = self.lock_probe_order.clone().lock_owned().await;
            if needs_probe() {
                let file = self.clone();
                _ = tokio::spawn(async move { (file.probe_file_lock().await, drop(order)) }).await;
            }
        };
        let wait_for_change = async {
            while needs_probe() && self.get_change_start_time().is_none() {
                sleep(CHANGE_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_change => {}
            _ = timeout(OPTIONAL_REFRESH_TIMEOUT, run_probe) => {}
        }
    }
}
