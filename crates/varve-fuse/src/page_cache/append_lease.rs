//! Keeps other nodes from writing between the requests of one append.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, sleep, sleep_until};
use varve_client::{Error, File, PageLease};

use super::cached_file::{CachedFile, DropGuard};
use super::leased_pages::get_time_slice;

/// How long a lease is kept by a mount that cannot reach itself, and so cannot see the call's end.
const DETACHED_LEASE_DURATION: Duration = Duration::from_secs(1);
/// Between two requests, the caller may fault on a file whose lease waits for this one in turn.
const MAX_REQUEST_INTERVAL: Duration = Duration::from_secs(4);

/// The request that may follow in the same append. If the lease has ended by then, it is refused unless
/// the file has `file_size`, and its call returns a short count.
#[derive(Clone, Copy)]
pub(super) struct Continuation {
    pub(super) thread_id: u32,
    pub(super) offset: u64,
    /// `None` after a write with unknown flags at the end of the file. Its next request compares its own
    /// offset with the size, and a later append must not be taken for that request.
    pub(super) file_size: Option<u64>,
}

#[derive(Default)]
pub(super) struct AppendState {
    /// With `CachedFile::append_order`.
    lease: Option<(Arc<PageLease>, OwnedMutexGuard<()>)>,
    /// Counts the starts and ends of requests.
    event_count: u64,
    pub(super) continuation: Option<Continuation>,
    /// The lease ends with the running request.
    is_expired: bool,
    recall_count: u32,
    /// Until then, the client that has recalled the previous lease may take the file.
    time_slice_end: Option<Instant>,
}

impl AppendState {
    pub(super) fn get_lease(&self) -> Option<&Arc<PageLease>> {
        self.lease.as_ref().map(|(lease, _)| lease)
    }

    pub(super) fn end_write(&mut self, keeps_lease: bool) {
        if !keeps_lease || self.is_expired {
            self.release_lease();
        }
    }

    pub(super) fn end_call(&mut self) {
        self.release_lease();
        self.continuation = None;
    }

    fn has_running_request(&self) -> bool {
        !self.event_count.is_multiple_of(2)
    }

    fn release_lease(&mut self) {
        self.is_expired = false;
        if self.lease.take().is_some_and(|(lease, _)| lease.is_recalled()) {
            self.recall_count = self.recall_count.wrapping_add(1);
            self.time_slice_end = Some(Instant::now() + get_time_slice(self.recall_count));
        }
    }
}

impl CachedFile {
    /// Precedes a WRITE, which runs until the result is dropped.
    pub(crate) fn begin_write_request(&self) -> impl Drop {
        self.state.lock().append.event_count += 1;
        DropGuard(|| {
            let mut state = self.state.lock();
            state.append.event_count += 1;
            state.size.set_write_waiting(false);
        })
    }

    /// Releases `lease` if it is recalled while its caller sends no request. It never completes.
    async fn interrupt_idle_append(&self, lease: &Weak<PageLease>) {
        loop {
            let event_count = self.state.lock().append.event_count;
            sleep(MAX_REQUEST_INTERVAL).await;
            let append = &mut self.state.lock().append;
            if append.event_count == event_count
                && !append.has_running_request()
                && lease.upgrade().is_some_and(|lease| lease.is_recalled())
            {
                append.release_lease();
            }
        }
    }

    /// Takes the exclusive lease of `file`, and returns its size. With `spans_requests`, the lease may be
    /// kept until the running system call has released the file's lock.
    pub(super) async fn acquire_append_lease(
        self: &Arc<Self>,
        file: &File,
        spans_requests: bool,
    ) -> Result<u64, Error> {
        let time_slice_end = {
            let append = &mut self.state.lock().append;
            if let Some(lease) = append.get_lease().filter(|lease| lease.is_valid()) {
                return Ok(lease.get_size());
            }
            append.release_lease();
            append.time_slice_end.take()
        };
        if let Some(time_slice_end) = time_slice_end {
            sleep_until(time_slice_end).await;
        }
        let order = self.append_order.clone().lock_owned().await;
        let lease = Arc::new(file.acquire_page_lease().await?);
        let (weak_lease, size) = (Arc::downgrade(&lease), lease.get_size());
        self.state.lock().append.lease = Some((lease, order));
        if spans_requests {
            tokio::spawn(self.clone().release_after_call(weak_lease));
        }
        Ok(size)
    }

    async fn release_after_call(self: Arc<Self>, lease: Weak<PageLease>) {
        tokio::select! {
            () = self.probe_file_lock() => {}
            () = self.interrupt_idle_append(&lease) => {}
        }
        if lease.strong_count() > 0 {
            sleep(DETACHED_LEASE_DURATION).await;
        }
        while lease.strong_count() > 0 {
            {
                let append = &mut self.state.lock().append;
                match (lease.strong_count(), append.has_running_request()) {
                    (0, _) => return,
                    (_, true) => append.is_expired = true,
                    (_, false) => return append.release_lease(),
                }
            }
            sleep(DETACHED_LEASE_DURATION).await;
        }
    }
}
