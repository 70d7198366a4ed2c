//! Keeps other nodes from writing between the requests of one append.

use std::sync::{Arc, Weak};
use std::time::Duration;

use rustix::fs::{OFlags, SeekFrom};
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, sleep, sleep_until};
use varve_client::{Error, File, PageLease};
use varve_proto::Errno;

use super::cached_file::{CachedFile, DropGuard};
use super::leased_pages::get_time_slice;

/// How long a lease is kept by a mount that cannot reach itself, and so cannot see the call's end.
const DETACHED_LEASE_DURATION: Duration = Duration::from_secs(1);
/// Between two requests, the caller may fault on a file whose lease waits for this one in turn.
const MAX_REQUEST_INTERVAL: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct AppendState {
    /// With `CachedFile::append_order`.
    lease: Option<(Arc<PageLease>, OwnedMutexGuard<()>)>,
    /// Counts the starts and ends of requests.
    event_count: u64,
    /// The running call has lost its lease.
    is_interrupted: bool,
    recall_count: u32,
    /// Until then, the client that has recalled the previous lease may take the file.
    time_slice_end: Option<Instant>,
}

impl AppendState {
    pub(super) fn get_lease(&self) -> Option<&Arc<PageLease>> {
        self.lease.as_ref().map(|(lease, _)| lease)
    }

    fn release_lease(&mut self) {
        if self.lease.take().is_some_and(|(lease, _)| lease.is_recalled()) {
            self.recall_count = self.recall_count.wrapping_add(1);
            self.time_slice_end = Some(Instant::now() + get_time_slice(self.recall_count));
        }
    }
}

impl CachedFile {
    /// Precedes a WRITE, which runs until the result is dropped. The error makes its call return a
    /// short count.
    pub(crate) fn begin_write_request(&self) -> Result<impl Drop, Errno> {
        if std::mem::take(&mut self.state.lock().append.is_interrupted) {
            return Err(Errno::EIO);
        }
        let count_event = || self.state.lock().append.event_count += 1;
        count_event();
        Ok(DropGuard(count_event))
    }

    /// Releases `lease` if it is recalled while its caller sends no request. It never completes.
    async fn interrupt_idle_append(&self, lease: &Weak<PageLease>) {
        loop {
            let event_count = self.state.lock().append.event_count;
            sleep(MAX_REQUEST_INTERVAL).await;
            let append = &mut self.state.lock().append;
            if append.event_count == event_count
                && event_count.is_multiple_of(2)
                && lease.upgrade().is_some_and(|lease| lease.is_recalled())
            {
                append.release_lease();
                append.is_interrupted = true;
            }
        }
    }

    /// Keeps the exclusive lease of `file` until the running system call has released the file's lock.
    pub(crate) async fn acquire_append_lease(self: &Arc<Self>, file: &File) -> Result<(), Error> {
        let time_slice_end = {
            let append = &mut self.state.lock().append;
            if append.get_lease().is_some_and(|lease| lease.is_valid()) {
                return Ok(());
            }
            append.release_lease();
            append.time_slice_end.take()
        };
        if let Some(time_slice_end) = time_slice_end {
            sleep_until(time_slice_end).await;
        }
        let order = self.append_order.clone().lock_owned().await;
        let lease = Arc::new(file.acquire_page_lease().await?);
        let weak_lease = Arc::downgrade(&lease);
        self.state.lock().append.lease = Some((lease, order));
        tokio::spawn(self.clone().release_after_call(weak_lease));
        Ok(())
    }

    /// An `lseek` from the end sends its GETATTR under the file's lock, and so between two writes.
    /// That request calls [`Self::release_append_lease`].
    async fn release_after_call(self: Arc<Self>, lease: Weak<PageLease>) {
        let seek = |file: &_| rustix::fs::seek(file, SeekFrom::End(0));
        let flags = OFlags::RDONLY | OFlags::NONBLOCK;
        tokio::select! {
            _ = self.context.inode_directory.use_file(self.number, "", flags, seek) => {}
            () = self.interrupt_idle_append(&lease) => {}
        }
        if lease.strong_count() > 0 {
            sleep(DETACHED_LEASE_DURATION).await;
        }
        let append = &mut self.state.lock().append;
        if lease.strong_count() > 0 {
            append.release_lease();
        }
    }

    pub(crate) fn release_append_lease(&self) {
        let append = &mut self.state.lock().append;
        append.release_lease();
        append.is_interrupted = false;
    }
}
