//! Finds out when the kernel has sent the RELEASE that may follow a FLUSH.
//!
//! It sends that when the closing thread leaves the kernel. An exit or `execve` first flushes all its
//! other descriptors, which can take any time.

use std::sync::Weak;
use std::time::Duration;

use procfs::process::{Process, StatFlags};
use tokio::sync::oneshot;

use crate::file::OpenFile;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A thread that has used this much CPU time has returned from its `close`.
const MIN_TICK_COUNT: u64 = 2;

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
            match tokio::task::spawn_blocking(move || find_delay(thread_id)).await {
                Ok(Some(CloseDelay::Exiting)) => {}
                Ok(Some(CloseDelay::Runnable { tick_count }))
                    if tick_count
                        < *start_tick_count.get_or_insert(tick_count) + MIN_TICK_COUNT => {}
                _ => return,
            }
        }
    };
    (guard, close_end)
}

enum CloseDelay {
    Exiting,
    /// The thread may not have run since the reply.
    Runnable {
        tick_count: u64,
    },
}

/// Blocks during an `execve`.
fn find_delay(thread_id: u32) -> Option<CloseDelay> {
    let process = Process::new(thread_id.cast_signed()).ok()?;
    let status = process.task_from_tid(thread_id.cast_signed()).ok()?.stat().ok()?;
    match status.state {
        'Z' | 'X' => None,
        _ if status.flags & StatFlags::PF_EXITING.bits() != 0 => Some(CloseDelay::Exiting),
        'R' => Some(CloseDelay::Runnable { tick_count: status.utime + status.stime }),
        _ => None,
    }
}
