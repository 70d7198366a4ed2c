//! Gives the kernel another node's change, whose call waits for that.
//!
//! That call may keep the file's exclusive lease until it returns, as a long append and the truncation
//! of a mapped file do. An ordinary refresh may wait for this lease: through a READ whose pages it drops,
//! through a truncation on this node, or because the file is mapped. So a refresh that takes long is
//! replaced by steps that need no lease and no data server.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::maybe_done;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, timeout};
use varve_client::Error;
use varve_proto::{Errno, MAX_FILE_BYTES};

use super::cached_file::{CachedFile, DropGuard};
use super::leased_pages::get_time_slice;

/// Bound on an ordinary refresh while no READ is running. Otherwise that bound is a time slice, by the
/// count of the READ's repetitions: a slow READ ends too, and one that waits for the lease costs little.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(20);
/// Only an ordinary refresh lowers the kernel's size. If that waits this long for the lease of a mapped
/// file, or for a READ, the size stays too large for now. That affects no read and no `stat`, and appends wait.
const MAPPED_SHRINK_TIMEOUT: Duration = Duration::from_millis(100);
const SHRINK_TIMEOUT: Duration = Duration::from_secs(1);
/// An invalidation that lasts this long may be waiting for a READ that has arrived since its start.
const INVALIDATION_POLL_INTERVAL: Duration = Duration::from_millis(2);

impl CachedFile {
    /// Returns once no read on this node can miss a change that precedes this call.
    pub(super) async fn apply_foreign_change(self: &Arc<Self>) -> Result<(), Error> {
        // The reply to a truncation may have a size from before the change.
        drop(self.size_order.lock().await);
        match self.refresh_changed_file().await {
            Err(error) if error == Errno::ESTALE => return Ok(()),
            result => result?,
        }
        self.retire_earlier_sizes().await;
        self.refresh_owner(None).await
    }

    async fn refresh_changed_file(self: &Arc<Self>) -> Result<(), Error> {
        let start_time = Instant::now();
        let mut refresh = pin!(maybe_done(self.refresh_pages()));
        loop {
            let repeat_count = self.running_reads.find_max_repeat_count();
            let delay =
                repeat_count.map_or(REFRESH_TIMEOUT, |it| 2 * get_time_slice(it.wrapping_add(1)));
            _ = timeout(delay, &mut refresh).await;
            if let Some(result) = refresh.as_mut().take_output() {
                return result;
            }
            // If it were cancelled, its raise of the size could follow a later truncation.
            let mut fallback = pin!(self.refresh_without_lease(start_time));
            let outcome = tokio::select! {
                result = &mut fallback => result?,
                () = &mut refresh => fallback.await?,
            };
            if let Some(has_excess_size) = outcome {
                if has_excess_size {
                    self.delay_appends().await;
                }
                self.clone().start_refresh();
                return Ok(());
            }
        }
    }

    fn accepts_larger_size(&self, start_time: Instant) -> bool {
        let has_reads = self.running_reads.find_max_repeat_count().is_some();
        let (state, duration) = (self.state.lock(), start_time.elapsed());
        state.is_truncating
            || (state.is_mapped() && duration >= MAPPED_SHRINK_TIMEOUT)
            || (has_reads && duration >= SHRINK_TIMEOUT)
    }

    /// Drops the unleased pages, makes the running READs repeat, and raises the kernel's size. Returns
    /// whether that size is too large, or `None` if the refresh must continue.
    async fn refresh_without_lease(
        self: &Arc<Self>,
        start_time: Instant,
    ) -> Result<Option<bool>, Error> {
        let _order = self.size_order.lock().await;
        let size = self.read_attributes().await?.size;
        let accepts_larger_size = self.accepts_larger_size(start_time);
        if !accepts_larger_size && self.state.lock().size.get_expected() > Some(size) {
            return Ok(None);
        }
        let _pause = self.running_reads.pause_reads();
        self.drop_pages_around_reads().await?;
        let kernel_size = self.raise_size_if_lower(size).await?;
        let kernel_size =
            kernel_size.filter(|it| *it == size || (*it > size && accepts_larger_size));
        Ok(kernel_size.map(|it| it > size))
    }

    /// Returns the kernel's size, or `None` if the reply to a change may have replaced it. Unlike
    /// `try_raise_size`, this works during a truncation, and leaves no raise running after its return.
    async fn raise_size_if_lower(self: &Arc<Self>, size: u64) -> Result<Option<u64>, Errno> {
        let reply_count = self.state.lock().change_reply_count;
        self.wait_for_change_reply().await?;
        let (mut change_count, is_settled) = {
            let state = self.state.lock();
            let has_change = state.is_truncating || state.pending_change.is_some();
            (state.size.get_change_count(), !has_change && state.size.get_expected() <= Some(size))
        };
        let mut kernel_size = self.context.inode_directory.read_size(self.number, false).await?;
        if kernel_size < Some(size) {
            {
                let state = &mut *self.state.lock();
                if state.lease_state.is_none() && state.would_overtake_change_reply(size) {
                    return Ok(None);
                }
                let known_size = &mut state.size;
                let is_current = known_size.get_change_count() == change_count;
                known_size.record_reply(size);
                known_size.running_raise_size = Some(size);
                if is_current {
                    change_count = known_size.get_change_count();
                }
            }
            let _end = DropGuard(|| self.state.lock().size.running_raise_size = None);
            kernel_size = self.raise_size(size).await?;
        }
        let state = &mut *self.state.lock();
        if is_settled && kernel_size == Some(size) {
            state.size.confirm_size(size, change_count);
        }
        Ok((state.change_reply_count == reply_count).then_some(kernel_size.unwrap_or(size)))
    }

    /// Drops the unleased pages that no READ has locked. `PageTable` keeps them, for the next refresh.
    async fn drop_pages_around_reads(&self) -> Result<(), Errno> {
        let (mut invalidations, mut latest_ranges) = (FuturesUnordered::new(), None);
        loop {
            {
                let state = self.state.lock();
                if state.lease_state.is_some() || state.pages.is_empty() {
                    return Ok(());
                }
            }
            let ranges = self.running_reads.list_unlocked_ranges(0..MAX_FILE_BYTES);
            if latest_ranges.replace(ranges.clone()).as_ref() != Some(&ranges) {
                invalidations.push(self.context.notifier.invalidate_pages(self.number, ranges));
            }
            if let Ok(Some(result)) =
                timeout(INVALIDATION_POLL_INTERVAL, invalidations.next()).await
            {
                return result;
            }
        }
    }
}
