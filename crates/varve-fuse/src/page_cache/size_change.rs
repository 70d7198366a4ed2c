//! Changes of the kernel's size that must not overtake a reply or a READ.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use varve_proto::Errno;

use super::OPTIONAL_REFRESH_TIMEOUT;
use super::cached_file::{CachedFile, DropGuard, FileState};

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A detached mount cannot read the kernel's size. A raise that lasts this long waits for a page.
const BLOCKED_RAISE_DURATION: Duration = Duration::from_millis(200);
const RAISE_TIMEOUT: Duration = Duration::from_secs(30);

/// A short READ that cannot lower the kernel's size for this long is taken to block a truncation.
const TRUNCATION_DEADLOCK_TIMEOUT: Duration = Duration::from_millis(500);

/// Detects that a truncation waits for a READ's pages. Its kernel accepts no lower size meanwhile.
#[derive(Default)]
pub(super) struct DeadlockDetector {
    /// The truncation's reply time and the kernel's size, and since when both are unchanged.
    observation: Option<((std::time::Instant, Option<u64>), Instant)>,
}

impl DeadlockDetector {
    /// Notes that `kernel_size` is still beyond the READ's end. Returns whether that READ must fail.
    fn record_excess_size(&mut self, state: &FileState, kernel_size: Option<u64>) -> bool {
        let Some(reply_time) = state.truncation_reply_time else { return false };
        let key = (reply_time, kernel_size);
        self.observation.take_if(|(earlier_key, _)| *earlier_key != key);
        let (_, start_time) = self.observation.get_or_insert((key, Instant::now()));
        start_time.elapsed() >= TRUNCATION_DEADLOCK_TIMEOUT
    }
}

impl CachedFile {
    /// Returns the kernel's size for the reply to a change of attributes, and a guard that keeps other
    /// replies from changing it. After a reply with any other size, the kernel zeroes the end of the last
    /// page in place, while cached reads copy it. Returns `None` if the size is known, or is unreadable,
    /// or if the file is not read through unleased pages.
    pub(super) async fn freeze_kernel_size(&self) -> Option<(u64, impl Drop)> {
        let raise_size = {
            let state = &mut *self.state.lock();
            if state.lease_state.is_some()
                || !state.pages.has_had_read()
                || state.size.get_expected().is_some()
            {
                return None;
            }
            state.size_freeze_count += 1;
            self.discard_pending_attributes(state);
            state.size.running_raise_size
        };
        let guard = DropGuard(|| self.state.lock().size_freeze_count -= 1);
        // The caller of a LINK may hold the root's lock, which this needs.
        let request = self.context.inode_directory.read_size(self.number, false);
        let size = timeout(OPTIONAL_REFRESH_TIMEOUT, request).await.ok()?.ok()??;
        Some((size.max(raise_size.unwrap_or(0)), guard))
    }

    /// Raises the kernel's size to at least `size`. Returns that size, or `None` if the mount cannot
    /// reach itself.
    pub(super) async fn raise_size(self: &Arc<Self>, size: u64) -> Result<Option<u64>, Errno> {
        let (file, start_time) = (self.clone(), Instant::now());
        let reply_count = self.state.lock().change_reply_count;
        let mut raise = pin!(tokio::spawn(async move {
            file.context.notifier.raise_size(file.number, size).await;
            // It may have overtaken a reply with a lower size.
            let mut state = file.state.lock();
            if state.change_reply_count != reply_count
                && state.size.get_expected().is_none_or(|expected| expected < size)
            {
                state.size.record_reply(size);
            }
        }));
        loop {
            let is_finished = timeout(POLL_INTERVAL, &mut raise).await.is_ok();
            let kernel_size = self.context.inode_directory.read_size(self.number, false).await?;
            let is_blocked = start_time.elapsed() >= BLOCKED_RAISE_DURATION;
            if is_finished || kernel_size >= Some(size) || (is_blocked && kernel_size.is_none()) {
                return Ok(kernel_size);
            } else if start_time.elapsed() >= RAISE_TIMEOUT {
                return Err(Errno::EIO);
            }
        }
    }

    /// Gives the kernel the file's `size` without a `statx`, unless it has a larger one or a truncation
    /// is running. Returns whether it has `size`. The file must have no unleased page.
    pub(super) async fn try_raise_size(self: &Arc<Self>, size: u64) -> Result<bool, Errno> {
        let change_count = {
            let mut state = self.state.lock();
            if state.is_truncating
                || state.pending_change.is_some()
                || state.size.get_expected() > Some(size)
            {
                return Ok(false);
            }
            state.size.lower_upper_bound();
            state.size.record_own_reply(size, Instant::now().into_std());
            state.size.get_change_count()
        };
        let kernel_size = self.raise_size(size).await?;
        let state = &mut *self.state.lock();
        let has_size = kernel_size.or(state.size.get_upper_bound()) == Some(size);
        Ok(has_size && state.size.confirm_size(size, change_count))
    }

    /// Precedes the reply to a truncation. After it has applied a larger `size`, the kernel zeroes its
    /// pages from its old size on, although they may have other nodes' bytes or new stores by then.
    pub(crate) async fn prepare_truncation_reply(self: &Arc<Self>, size: u64) -> Result<(), Errno> {
        {
            let mut state = self.state.lock();
            if state.lease_state.is_none() || size == 0 || state.size.get_applied() >= Some(size) {
                return Ok(());
            }
            state.size.record_reply(size);
        }
        self.raise_size(size).await.map(drop)
    }

    /// Precedes the reply to a READ that meets the end of the file at `end`. The kernel pads its pages
    /// with zeros, which it shows up to its own size. Returns false if the READ must be repeated.
    pub(super) async fn prepare_short_read(
        self: &Arc<Self>,
        end: u64,
        size_timeout: Duration,
        detector: &mut DeadlockDetector,
    ) -> Result<bool, Errno> {
        {
            let mut state = self.state.lock();
            if let Some(size) = state.size.get_upper_bound().filter(|size| *size <= end) {
                if size < end {
                    state.size.history.record_read_beyond_end(end);
                }
                state.pages.record_padding(end);
                return Ok(true);
            }
        }
        if self.state.lock().size.has_unapplied_write_beyond(end) {
            sleep(size_timeout).await;
            return Ok(false);
        }
        let directory = &self.context.inode_directory;
        // With a lower size, the `statx` waits for this READ.
        _ = timeout(size_timeout, directory.read_size(self.number, true)).await;
        let reply_count = self.state.lock().change_reply_count;
        self.wait_for_change_reply().await?;
        // From here on, replies with a larger size are discarded, and so are the earlier ones.
        self.state.lock().short_read_ends.push(end);
        self.discard_pending_attributes(&mut self.state.lock());
        let _removal = DropGuard(|| {
            let ends = &mut self.state.lock().short_read_ends;
            ends.swap_remove(ends.iter().position(|it| *it == end).expect("`end` was added"));
        });
        let kernel_size = directory.read_size(self.number, false).await?;
        let mut state = self.state.lock();
        // Only a truncation shrinks a leased file, and no `statx` here changes its size.
        let is_leased = state.is_mapped() && !state.is_truncating;
        let has_excess_size = kernel_size > Some(end) && !is_leased;
        if has_excess_size && detector.record_excess_size(&state, kernel_size) {
            // This unlocks the pages. The kernel repeats a read-ahead, and a caller repeats its `read`.
            return Err(Errno::EINTR);
        } else if has_excess_size || state.change_reply_count != reply_count {
            return Ok(false);
        } else if kernel_size.is_none() && !is_leased {
            // A detached mount can neither read nor lower a size that would show the padding.
            return Err(Errno::EIO);
        } else if kernel_size.is_none_or(|size| size > end) {
            // The kernel may lower its size to `end`.
            state.size.record_reply(end);
        }
        state.pages.record_padding(end);
        Ok(true)
    }
}
