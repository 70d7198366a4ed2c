//! The lease under which the kernel has pages that may become dirty.
//!
//! The kernel writes back whole pages, and does not report a store. So no other client may use the
//! file between a page's READ and its invalidation, and no other kernel may have pages of it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Fuse, FusedFuture};
use tokio::sync::OwnedRwLockReadGuard;
use tokio::time::{Instant, sleep, sleep_until};
use varve_client::{Error, File, PageLease};
use varve_proto::{Errno, InodeId};

use super::cached_file::CachedFile;
use super::page_table::ALL_PAGES;
use super::size_refresh::RefreshOutcome;

const MIN_TIME_SLICE: Duration = Duration::from_millis(2);
const MAX_TIME_SLICE_DOUBLING_COUNT: u32 = 9;
/// A poll makes the kernel discard the reply to the running `statx`, so the interval doubles.
const MIN_SIZE_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_SIZE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Ends the deadlock of a `statx` that needs the root's lock with a write that its holder waits for.
const SIZE_REFRESH_TIMEOUT: Duration = Duration::from_secs(10);
/// After this many discarded replies without a notification, a truncation is taken to be the cause.
const MAX_DISCARDED_REPLY_COUNT: usize = 3;
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// How long this node and then others may use a contended file. Most time slices are short, and every
/// 2^n-th is 2^n times as long, so that slow calls finish too.
pub(super) fn get_time_slice(time_slice_count: u32) -> Duration {
    MIN_TIME_SLICE * (1 << time_slice_count.trailing_zeros().min(MAX_TIME_SLICE_DOUBLING_COUNT))
}

#[derive(Default)]
pub(super) struct LeaseState {
    /// Each running write-back has a clone.
    lease: Option<Arc<PageLease>>,
    /// When the other mounts had dropped their pages for `lease`. It is locked while they do.
    publication_time: Arc<tokio::sync::Mutex<Option<Instant>>>,
    /// `MountContext::mapping_token`, from the first READ on.
    pub(super) mapping_token: Option<Arc<()>>,
    /// Pages were read while the kernel had another size, so they must be dropped before it changes.
    has_unsized_pages: bool,
    lease_count: u32,
    /// Until then, the client that has recalled the previous lease may take the file.
    time_slice_end: Option<Instant>,
}

impl LeaseState {
    /// Returns the file's size, if the lease and its pages may be kept.
    pub(super) fn get_leased_size(&self) -> Option<u64> {
        let lease = self.lease.as_ref().filter(|it| it.is_valid() && !self.has_unsized_pages);
        lease.map(|lease| lease.get_size())
    }

    pub(super) fn has_unusable_lease(&self) -> bool {
        self.lease.is_some() && self.get_leased_size().is_none()
    }

    /// The kernel must have no pages.
    pub(super) fn release_lease(&mut self) {
        self.has_unsized_pages = false;
        if self.lease.take().is_some() {
            self.time_slice_end = Some(Instant::now() + get_time_slice(self.lease_count));
        }
    }
}

/// While it exists, only a truncation on this node changes the file's size.
struct SizeGuard {
    lease: Arc<PageLease>,
    _order: OwnedRwLockReadGuard<()>,
}

impl CachedFile {
    pub(super) fn find_lease(&self) -> Option<Arc<PageLease>> {
        self.state.lock().lease_state.as_ref()?.lease.clone()
    }

    /// Returns `None` if the file has no handle that needs a lease.
    async fn lock_leased_size(self: &Arc<Self>) -> Result<Option<SizeGuard>, Error> {
        let _acquisition = self.lease_acquisition.lock().await;
        self.release_unusable_lease().await?;
        let time_slice_end =
            self.state.lock().lease_state.as_ref().and_then(|state| state.time_slice_end);
        if let Some(time_slice_end) = time_slice_end.filter(|end| *end > Instant::now()) {
            sleep_until(time_slice_end).await;
        }
        let order = self.change_order.clone().read_owned().await;
        if let Some(lease) = self.find_lease() {
            return Ok(Some(SizeGuard { lease, _order: order }));
        }
        let file = {
            let state = self.state.lock();
            let files = state.lease_state.iter().flat_map(|_| &state.writable_files);
            files.rev().find_map(Weak::upgrade)
        };
        let Some(file) = file else { return Ok(None) };
        let lease = Arc::new(file.acquire_page_lease().await?);
        let mut state = self.state.lock();
        let Some(lease_state) = &mut state.lease_state else { return Ok(None) };
        lease_state.lease = Some(lease.clone());
        lease_state.lease_count = lease_state.lease_count.wrapping_add(1);
        lease_state.publication_time = Arc::default();
        let publication_time = lease_state.publication_time.clone();
        let time_slice = get_time_slice(lease_state.lease_count);
        let time_slice_end = Instant::now() + time_slice;
        let (file, recall, weak_lease) =
            (self.clone(), lease.wait_for_recall(), Arc::downgrade(&lease));
        tokio::spawn(async move {
            recall.await;
            sleep_until(time_slice_end).await;
            let publication_time = *publication_time.lock().await;
            if let Some(time) = publication_time {
                sleep_until(time + time_slice).await;
            }
            while let Err(error) = file.release_lease(&weak_lease).await {
                tracing::warn!(number = file.number.0, %error, "cannot drop a file's pages");
                sleep(RETRY_DELAY).await;
            }
        });
        Ok(Some(SizeGuard { lease, _order: order }))
    }

    /// Precedes the reply to a READ. Once for each lease, it makes the other mounts drop their pages,
    /// which would miss the stores to this READ's. Their next READs recall the lease.
    pub(super) async fn publish_lease(&self) -> Result<(), Error> {
        let publication_time = {
            let state = self.state.lock();
            let lease_state = state.lease_state.as_ref().filter(|it| it.lease.is_some());
            let Some(lease_state) = lease_state else { return Ok(()) };
            lease_state.publication_time.clone()
        };
        let mut publication_time = publication_time.lock().await;
        if publication_time.is_none() {
            Box::pin(self.context.client.publish_change(InodeId(self.number.0))).await?;
            *publication_time = Some(Instant::now());
        }
        Ok(())
    }

    /// Drops the pages and releases `lease`, unless that has been done.
    pub(super) async fn release_lease(
        self: &Arc<Self>,
        lease: &Weak<PageLease>,
    ) -> Result<(), Errno> {
        let is_current = || self.find_lease().is_some_and(|it| Arc::as_ptr(&it) == lease.as_ptr());
        if !is_current() {
            return Ok(());
        }
        let barrier = self.raise_barrier().await;
        if is_current() { barrier.drop_all_pages().await } else { Ok(()) }
    }

    /// Drops pages that must not be kept. If another client has taken their lease, their write-back fails.
    pub(super) async fn release_unusable_lease(self: &Arc<Self>) -> Result<(), Errno> {
        let lease = {
            let state = self.state.lock();
            let lease_state = state.lease_state.as_ref().filter(|it| it.has_unusable_lease());
            lease_state.and_then(|it| it.lease.as_ref().map(Arc::downgrade))
        };
        match lease {
            Some(lease) => self.release_lease(&lease).await,
            None => Ok(()),
        }
    }

    /// Makes one attempt to admit the waiting READs.
    pub(super) async fn prepare_reads(self: &Arc<Self>) -> Result<(), Error> {
        let guard = self.lock_leased_size().await?;
        let has_size = {
            let mut state = self.state.lock();
            state.try_admit_reads();
            guard.as_ref().is_some_and(|it| state.size.get_applied() == Some(it.lease.get_size()))
        };
        match guard {
            Some(guard) if !has_size => self.apply_leased_size(guard).await.map(drop),
            _ => {
                drop(guard);
                tokio::task::yield_now().await;
                Ok(())
            }
        }
    }

    /// Makes one attempt to give the kernel the current attributes of a mapped file.
    pub(super) async fn refresh_leased_size(self: &Arc<Self>) -> Result<RefreshOutcome, Error> {
        match self.lock_leased_size().await? {
            Some(guard) => self.apply_leased_size(guard).await,
            None => Ok(RefreshOutcome::Overtaken),
        }
    }

    /// After it has changed its size, the kernel zeroes and drops what its pages have beyond that,
    /// even if the file has grown meanwhile. So `guard` is held until the `statx` has returned.
    async fn apply_leased_size(
        self: &Arc<Self>,
        guard: SizeGuard,
    ) -> Result<RefreshOutcome, Error> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let file = self.clone();
        file.state.lock().leased_refresh_count += 1;
        tokio::spawn(async move {
            let refresh = async {
                let mut request = Fuse::terminated();
                _ = sender.send(file.poll_kernel_size(&guard.lease, &mut request).await);
                if !request.is_terminated() {
                    _ = request.await;
                }
            };
            _ = tokio::time::timeout(SIZE_REFRESH_TIMEOUT, refresh).await;
            file.state.lock().leased_refresh_count -= 1;
            drop(guard);
            file.release_unusable_lease().await
        });
        Ok(receiver.await.unwrap_or(Ok(RefreshOutcome::Overtaken))?)
    }

    /// Repeats a `statx`, which it keeps in `request`, until the kernel has the size of `lease`.
    async fn poll_kernel_size<'a>(
        self: &'a Arc<Self>,
        lease: &PageLease,
        request: &mut Fuse<BoxFuture<'a, Result<Option<u64>, Errno>>>,
    ) -> Result<RefreshOutcome, Errno> {
        let directory = &self.context.inode_directory;
        let (mut notification_count, mut discarded_count) = (0, 0);
        let mut poll_interval = MIN_SIZE_POLL_INTERVAL;
        loop {
            let reply_count = self.state.lock().change_reply_count;
            self.wait_for_change_reply().await?;
            // Before a reply or a write raises its size, a kernel may wait for the READ of its last page.
            let has_size = self.state.lock().size.get_applied() == Some(lease.get_size());
            let is_usable =
                self.state.lock().lease_state.as_ref().is_some_and(|it| !it.has_unusable_lease());
            if !has_size && is_usable && self.try_raise_size(lease.get_size()).await? {
                self.state.lock().try_admit_reads();
                return Ok(RefreshOutcome::Applied);
            }
            let change_count = {
                let state = self.state.lock();
                if state.lease_state.as_ref().is_none_or(LeaseState::has_unusable_lease) {
                    return Ok(RefreshOutcome::Overtaken);
                } else if request.is_terminated() {
                    *request = directory.read_size(self.number, true).boxed().fuse();
                    notification_count = state.notification_count;
                }
                state.size.get_change_count()
            };
            let size = lease.get_size();
            // The `statx` may wait for a READ, which in turn waits for this loop.
            let kernel_size = tokio::select! {
                result = &mut *request => result?,
                () = sleep(poll_interval) => {
                    poll_interval = MAX_SIZE_POLL_INTERVAL.min(poll_interval * 2);
                    directory.read_size(self.number, false).await?
                }
            };
            let state = &mut *self.state.lock();
            if state.size.get_change_count() != change_count
                || state.change_reply_count != reply_count
            {
                discarded_count = 0;
            } else if kernel_size.map_or(state.size.get_expected() >= Some(size), |it| it == size) {
                state.size.confirm_size(size, change_count);
                state.try_admit_reads();
                return Ok(
                    kernel_size.map_or(RefreshOutcome::Detached, |_| RefreshOutcome::Applied)
                );
            } else if request.is_terminated()
                && state.notification_count == notification_count
                && !state.is_truncating
            {
                discarded_count += 1;
            }
            // The kernel discards all attributes until it has dropped the pages after a truncation,
            // and for that it waits for their READs.
            // If no raise was possible, the `statx` may wait for a READ before it changes the size.
            let is_blocked = !request.is_terminated() && poll_interval == MAX_SIZE_POLL_INTERVAL;
            if (is_blocked || discarded_count >= MAX_DISCARDED_REPLY_COUNT)
                && state.pages.has_waiting_read()
            {
                state.lease_state.iter_mut().for_each(|it| it.has_unsized_pages = true);
                self.discard_pending_attributes(state);
                state.pages.admit_reads(&[ALL_PAGES]);
            }
        }
    }

    /// Serves the kernel's write-back of `data` through `file`. The kernel marks the pages clean even
    /// after an error, so this has no timeout.
    pub(crate) async fn write_back_pages(
        self: &Arc<Self>,
        file: &File,
        offset: u64,
        data: &[u8],
    ) -> Result<(), Error> {
        let lease = self.find_lease();
        let error: Error = loop {
            if lease.is_none() {
                break Errno::ESTALE.into();
            }
            match file.write_back_pages(offset, data).await {
                Ok(()) => return Ok(()),
                Err(error) if error.is_retryable() => sleep(RETRY_DELAY).await,
                Err(error) => break error,
            }
        };
        let failures = &mut self.state.lock().write_back_failures;
        *failures = Some((failures.map_or(0, |(count, _)| count) + 1, error.to_data_errno()));
        // The mappings must not keep bytes that the file lacks.
        let (file, range) = (self.clone(), offset..offset + data.len() as u64);
        tokio::spawn(async move { file.raise_barrier().await.drop_pages(range).await });
        Err(error)
    }
}
