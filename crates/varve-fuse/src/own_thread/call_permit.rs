//! Bounds the threads of the mount's calls on the kernel, whatever the count of open files.
//!
//! A call that blocks may be waiting for a queued one. So it returns its permit, and keeps only its thread.
//! Each such call waits for a running request or system call of a program.

use std::convert::Infallible;
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};

use crate::thread_state::ThreadState;

pub(super) const PERMIT_COUNT: usize = 16;
/// A call counts as blocked if its thread is asleep after a multiple of this.
const BLOCK_CHECK_INTERVAL: Duration = Duration::from_millis(5);

static PERMITS: Semaphore = Semaphore::const_new(PERMIT_COUNT);

pub(crate) struct CallPermit(Option<SemaphorePermit<'static>>);

impl CallPermit {
    /// Callers get their permits in the order of their calls.
    pub(crate) async fn acquire_permit() -> Self {
        Self(Some(PERMITS.acquire().await.expect("the semaphore is never closed")))
    }

    /// Runs beside the call. `find_thread_id` returns `None` until that has started.
    pub(crate) async fn release_if_blocked(
        &mut self,
        find_thread_id: impl Fn() -> Option<u32>,
    ) -> Infallible {
        while self.0.is_some() {
            tokio::time::sleep(BLOCK_CHECK_INTERVAL).await;
            let is_blocked = |thread_id| !ThreadState::is_runnable(thread_id).unwrap_or(false);
            self.0.take_if(|_| find_thread_id().is_some_and(is_blocked));
        }
        std::future::pending().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn blocked_calls_return_their_permits() {
        let (sender, thread_id) = tokio::sync::oneshot::channel();
        std::thread::spawn(|| {
            sender.send(crate::own_thread::get_thread_id()).unwrap();
            std::thread::sleep(Duration::MAX);
        });
        let thread_id = thread_id.await.unwrap();
        for _ in 0..3 * PERMIT_COUNT {
            let mut permit = CallPermit::acquire_permit().await;
            tokio::spawn(async move { permit.release_if_blocked(|| Some(thread_id)).await });
        }
        drop(PERMITS.acquire_many(PERMIT_COUNT as u32).await);
    }
}
