//! Orders a change on one node before the next use of other nodes' kernel sizes and pages.
//!
//! The changing call waits for those nodes' refreshes, which may run during their own such waits. So
//! a wait holds nothing that a refresh needs, or else it ends when another node asks for that.

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, TryFutureExt};
use tokio::time::{sleep, timeout};
use varve_client::Error;
use varve_proto::InodeId;

use super::cached_file::{CachedFile, DropGuard};

/// After this long, a node whose refresh waits for a server counts as unresponsive until that refresh ends.
/// Two of these must end before the writer repeats its request, after 15 s.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(6);
const RECALL_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A recall that a truncation has delayed for this long waits for the write-back of dirty pages.
const BLOCKED_RECALL_DURATION: Duration = Duration::from_millis(100);

impl CachedFile {
    /// Gives the kernel the change for whose confirmation another node waits.
    pub(super) async fn apply_foreign_change(self: Arc<Self>) {
        if self.state.lock().stalled_refresh_count > 0 {
            return;
        }
        let mut refresh = tokio::spawn(self.clone().refresh_changed_file());
        let result = timeout(REFRESH_TIMEOUT, &mut refresh).await;
        if !matches!(result, Ok(Ok(Ok(())))) {
            tracing::warn!(number = self.number.0, ?result, "cannot refresh a changed file");
        }
        if result.is_err() {
            self.state.lock().stalled_refresh_count += 1;
            tokio::spawn(async move {
                _ = refresh.await;
                self.state.lock().stalled_refresh_count -= 1;
                self.start_refresh();
            });
        }
    }

    async fn refresh_changed_file(self: Arc<Self>) -> Result<(), Error> {
        let mut truncation = self.is_publishing_truncation.subscribe();
        tokio::select! {
                   biased;
                   // The kernel accepts only the size in the truncation's reply, which is read later.
                   _ = truncation.wait_for(|is_publishing| *is_publishing) => {}
                   result = self.refresh_pages().and_then(|()| self.retire_earlier_sizes().map(Ok)) => {
        return result;}
               }
        // A short READ waits for that reply too.
        let invalidation = timeout(BLOCKED_RECALL_DURATION, self.drop_unleased_pages());
        Ok(invalidation.await.unwrap_or(Ok(()))?)
    }

    /// Waits until the other nodes that have the file open have this node's earlier changes.
    pub(crate) async fn publish_change(self: &Arc<Self>) -> Result<(), Error> {
        let (client, inode) = (self.context.client.clone(), InodeId(self.number.0));
        let mut publication = Box::pin(async move { client.publish_change(inode).await });
        tokio::select! {
            biased;
            result = &mut publication => return result,
            () = self.wait_for_blocked_recall() => {}
        }
        tokio::spawn(publication);
        Ok(())
    }

    /// Precedes the read of the attributes for a truncation's reply.
    pub(crate) async fn publish_truncation(self: &Arc<Self>) -> Result<(), Error> {
        self.is_publishing_truncation.send_replace(true);
        let _end = DropGuard(|| _ = self.is_publishing_truncation.send_replace(false));
        self.publish_change().await
    }

    /// Publishes the stores to mappings that the kernel has written back.
    pub(crate) async fn publish_write_backs(self: &Arc<Self>) -> Result<(), Error> {
        let counts = self.state.lock().unpublished_write_backs.clone();
        if !counts.is_empty() {
            Box::pin(self.publish_change()).await?;
            self.state.lock().unpublished_write_backs.start = counts.end;
        }
        Ok(())
    }

    /// Completes if another node needs a lease that this node keeps until its running call ends.
    async fn wait_for_blocked_recall(self: &Arc<Self>) {
        loop {
            sleep(RECALL_POLL_INTERVAL).await;
            if self.state.lock().append.get_lease().is_some_and(|lease| lease.is_recalled()) {
                return;
            }
            let lease =
                self.find_lease().filter(|lease| lease.is_recalled()).map(|it| Arc::downgrade(&it));
            if let Some(lease) = lease.filter(|_| *self.is_publishing_truncation.borrow())
                && timeout(BLOCKED_RECALL_DURATION, self.release_lease(&lease)).await.is_err()
            {
                return;
            }
        }
    }
}
