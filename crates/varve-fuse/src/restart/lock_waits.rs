//! Waits for a lock, which are the only requests that a restart does not wait for.

use std::os::fd::OwnedFd;
use std::pin::pin;
use std::time::Duration;

use fuser::FileHandle as HandleNumber;
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use varve_client::Error;
use varve_proto::{Errno, LockRequest};

use super::connection::send_empty_reply;
use super::gate::{Activity, suspend_lock_wait, wait_for_gate};
use crate::caller::read_status_text;
use crate::errno::RequestKind;
use crate::file::OpenFiles;

const SIGNAL_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LockWait {
    pub(crate) request_id: u64,
    pub(crate) handle: HandleNumber,
    pub(crate) thread_id: u32,
    pub(crate) lock: LockRequest,
}

impl LockWait {
    /// Returns when the lock is granted, or with `EINTR` after `signal`.
    pub(crate) async fn wait_for_lock(
        self,
        files: &OpenFiles,
        signal: impl Future<Output = ()> + Send,
    ) -> Result<(), Error> {
        let mut signal = pin!(signal.fuse());
        loop {
            let mut is_suspended = false;
            let cancel = async {
                tokio::select! {
                    biased;
                    () = &mut signal => {}
                    () = wait_for_gate(true) => is_suspended = true,
                }
            };
            match files.set_lock(self.handle, self.thread_id, self.lock, Some(cancel)).await {
                Err(error) if is_suspended && error == Errno::EINTR => {
                    suspend_lock_wait(self).await
                }
                result => return result,
            }
        }
    }

    /// Continues the previous program's wait, and replies on `device`.
    pub(super) fn resume_wait(self, files: &'static OpenFiles, device: &'static OwnedFd) {
        // fuser delivers no interrupt for a request that it has not read. But the kernel's sleep becomes
        // uninterruptible exactly when it sends one.
        let signal = async move {
            while !read_status_text(self.thread_id).is_ok_and(|it| it.contains("\nState:\tD")) {
                tokio::time::sleep(SIGNAL_POLL_INTERVAL).await;
            }
        };
        let activity = Activity::begin();
        tokio::spawn(async move {
            let error = self.wait_for_lock(files, signal).await.err();
            send_empty_reply(
                device,
                self.request_id,
                error.map(|it| RequestKind::Lock.convert_error(&it)),
            );
            drop(activity);
        });
    }
}
