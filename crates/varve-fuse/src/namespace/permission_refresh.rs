//! Gives the kernel a directory's changed permissions before it checks them.
//!
//! A permission check sends a GETATTR, and then uses the kernel's inode. The kernel discards that reply
//! if it has applied another since it queued the request, and the mount cannot see whether it has. That
//! is harmless while all replies have the same permissions. After a change, or a placeholder, the
//! GETATTR therefore waits until the mount's own requests have superseded all earlier replies.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use rustc_hash::FxHashMap;
use tokio::sync::Mutex;
use tokio::time::timeout;
use varve_client::Error;
use varve_proto::{Attributes, Errno};

use super::Namespace;
use crate::call_stack::KernelCall;
use crate::caller::Caller;

/// The mount's walk waits for a lock if the kernel has dropped a dentry unnoticed, and the caller of
/// the GETATTR may hold that lock.
const WALK_TIMEOUT: Duration = Duration::from_secs(5);

/// Replies with different permissions have been sent for one directory.
#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct PendingRefresh {
    /// Some were not read from the servers, so they may have overtaken requests of any later time.
    pub(crate) follows_outage: bool,
    #[serde(skip)]
    progress: Mutex<RefreshProgress>,
}

#[derive(Default)]
struct RefreshProgress {
    is_complete: bool,
    /// By thread ID, the GETATTR requests that were answered after the mount's walk had failed.
    reply_counts: FxHashMap<u32, u8>,
}

impl PendingRefresh {
    pub(crate) fn new(follows_outage: bool) -> Arc<Self> {
        Arc::new(Self { follows_outage, progress: Mutex::default() })
    }
}

impl Namespace {
    /// Runs `read` of the attributes of `number`, until no overlapping read contradicts the result.
    pub(super) async fn read_and_record<F: Future<Output = Result<Attributes, Error>>>(
        &self,
        number: INodeNo,
        read: impl Fn() -> F,
    ) -> Result<Attributes, Error> {
        loop {
            let read_time = Instant::now();
            let attributes = read().await?;
            if self.inodes.lock().update_attributes(number, attributes, read_time) {
                return Ok(attributes);
            }
        }
    }

    /// Returns false if the mount cannot reach the directory `number` to complete `refresh`.
    pub(super) async fn complete_refresh(
        &self,
        number: INodeNo,
        refresh: &Arc<PendingRefresh>,
    ) -> bool {
        let Some(relocator) = self.relocator.get() else { return false };
        let walk = async {
            let mut progress = refresh.progress.lock().await;
            progress.is_complete =
                progress.is_complete || relocator.send_recorded_attributes(number).await;
            progress.is_complete
        };
        let is_complete = timeout(WALK_TIMEOUT, walk).await.unwrap_or(false);
        if is_complete {
            self.inodes.lock().end_refresh(number, refresh);
        }
        is_complete
    }

    /// Precedes the reply to a GETATTR of `number`. If the mount cannot complete `refresh` after an
    /// outage, `ESTALE` makes the kernel repeat its path walk, and so the request.
    pub(super) async fn prepare_permission_check(
        &self,
        caller: Caller,
        number: INodeNo,
        refresh: &Arc<PendingRefresh>,
    ) -> Result<(), Errno> {
        if self.complete_refresh(number, refresh).await {
            return Ok(());
        } else if !refresh.follows_outage {
            self.inodes.lock().end_refresh(number, refresh);
            return Ok(());
        }
        let mut progress = refresh.progress.lock().await;
        if progress.reply_counts.is_empty() {
            // The kernel now discards the replies to all earlier requests.
            self.notifier.get().map(|notifier| notifier.inval_inode(number, -1, 0));
        }
        let reply_count = progress.reply_counts.entry(caller.thread_id).or_default();
        *reply_count = reply_count.saturating_add(1);
        match *reply_count {
            1 => drop(progress),
            // The kernel has queued this request after the notification.
            2 => return Ok(()),
            // It has also applied the reply to such a request.
            _ => {
                progress.is_complete = true;
                self.inodes.lock().end_refresh(number, refresh);
                return Ok(());
            }
        }
        // A `stat` takes its result from the reply, and one of a descriptor cannot be repeated.
        match self.classifier.wait_for_call(caller.thread_id).await {
            KernelCall::PathStat | KernelCall::Unknown => Ok(()),
            _ => Err(Errno::ESTALE),
        }
    }
}
