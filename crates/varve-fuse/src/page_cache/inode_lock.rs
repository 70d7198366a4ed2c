//! Lets the mount hold the kernel's lock of one inode, which excludes writes and truncations.
//!
//! A thread of the mount calls `removexattr`. The kernel holds the lock until the mount replies.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use super::kernel_size::CallerDescriptor;
use crate::own_thread::run_on_own_thread;

/// The kernel holds the lock until all clones are dropped.
#[derive(Clone)]
pub(super) struct InodeGuard {
    _receiver: watch::Receiver<()>,
}

struct LockWaiter {
    thread_id: u32,
    guard_sender: oneshot::Sender<InodeGuard>,
}

#[derive(Default)]
pub(super) struct InodeLock {
    /// The kernel's wait cannot be cancelled, so at most one thread per file enters it.
    thread_permit: Arc<tokio::sync::Mutex<()>>,
    waiter: Arc<Mutex<Option<LockWaiter>>>,
}

impl InodeLock {
    /// Returns `None` if the kernel refuses the call, as it does below a read-only mount.
    pub(super) async fn acquire_guard(&self, descriptor: CallerDescriptor) -> Option<InodeGuard> {
        let permit = self.thread_permit.clone().lock_owned().await;
        let (guard_sender, guard_receiver) = oneshot::channel();
        let waiter = self.waiter.clone();
        tokio::task::spawn_blocking(move || {
            let _permit = permit;
            _ = run_on_own_thread(|thread_id| {
                *waiter.lock() = Some(LockWaiter { thread_id, guard_sender });
                descriptor.request_xattr_removal();
            });
            *waiter.lock() = None;
        });
        guard_receiver.await.ok()
    }

    /// Serves the REMOVEXATTR of `thread_id`, and returns when its guard has been dropped.
    pub(super) async fn serve_request(&self, thread_id: u32) {
        let waiter = self.waiter.lock().take_if(|waiter| waiter.thread_id == thread_id);
        if let Some(waiter) = waiter {
            let (sender, _receiver) = watch::channel(());
            _ = waiter.guard_sender.send(InodeGuard { _receiver });
            sender.closed().await;
        }
    }
}
