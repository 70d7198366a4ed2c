//! Finds out when the kernel has sent the RELEASE that may follow a FLUSH.
//!
//! It sends that when the closing thread leaves the kernel. An exit or `execve` first flushes all its
//! other descriptors, which can take any time.

use std::sync::Weak;
use std::time::Duration;

use tokio::sync::oneshot;

use crate::file::OpenFile;
use crate::thread_state::ThreadState;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Returns a guard to drop at the end of the FLUSH, and a future that ends with the system call of `thread_id`.
pub(crate) fn track_close(
    file: Weak<OpenFile>,
    thread_id: u32,
) -> (oneshot::Sender<()>, impl Future<Output = ()>) {
    let (guard, flush_end) = oneshot::channel();
    let close_end = async move {
        _ = flush_end.await;
        let mut start_tick_count = None;
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            if file.strong_count() == 0 {
                return;
            }
            match tokio::task::spawn_blocking(move || ThreadState::read_state(thread_id)).await {
                Ok(ThreadState::Exiting) => {}
                Ok(state) if state.may_be_preempted(&mut start_tick_count) => {}
                _ => return,
            }
        }
    };
    (guard, close_end)
}
