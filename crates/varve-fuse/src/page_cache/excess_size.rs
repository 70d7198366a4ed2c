//! Delays appends while the kernel has a size from before another node's truncation.
//!
//! That truncation may hold the lease which this node needs to lower its size, and so cannot wait for
//! that. An append takes its offset from the size under the file's lock. So the mount holds the lock,
//! by delaying the reply to its own `lseek`, until the size is right.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::timeout;

use super::cached_file::CachedFile;

/// Ends the deadlock with a holder of the lock that the mount does not track, such as an `unlink`.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);

impl CachedFile {
    /// Returns once the mount holds the file's lock, or waits for it behind a request that may in turn
    /// wait for the truncating node.
    pub(super) async fn delay_appends(self: &Arc<Self>) {
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.state.lock();
            if !state.has_had_writable_open {
                return;
            }
            state.excess_size_waiters.push(sender);
        }
        let file = self.clone();
        let probe = tokio::spawn(async move { file.probe_file_lock().await });
        tokio::select! {
            _ = timeout(LOCK_TIMEOUT, receiver) => {}
            _ = probe => {}
            () = self.wait_for_running_change() => {}
        }
    }

    /// Precedes the reply to the mount's own `lseek`, which holds the file's lock.
    pub(crate) async fn lower_excess_size(self: &Arc<Self>) {
        let _request = self.begin_locked_request(true);
        loop {
            let waiters = std::mem::take(&mut self.state.lock().excess_size_waiters);
            if waiters.is_empty() {
                return;
            }
            drop(waiters);
            if let Err(error) = self.refresh_pages().await {
                tracing::warn!(number = self.number.0, %error, "cannot lower a file's size");
            }
        }
    }
}
