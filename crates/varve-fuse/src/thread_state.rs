//! What `/proc` shows of the scheduling of a program's thread.

use std::time::Duration;

use procfs::process::{Process, StatFlags};
use rustix::process::{Pid, test_kill_process};

use crate::caller::read_status_text;

/// A thread whose CPU time has risen by this many clock ticks has run for at least one.
const MIN_TICK_COUNT: u64 = 2;
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// An `execve` blocks the read of a state, and may itself wait for the file.
const STATE_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ThreadState {
    /// It is running or preempted.
    Runnable {
        tick_count: u64,
    },
    Asleep,
    /// It is closing its descriptors.
    Exiting,
    Exited,
    /// `/proc` does not show it.
    Hidden,
}

impl ThreadState {
    /// Blocks during an `execve` of the thread's process.
    pub(crate) fn read_state(thread_id: u32) -> Self {
        let id = thread_id.cast_signed();
        let Ok(status) = Process::new(id).and_then(|it| it.task_from_tid(id)?.stat()) else {
            return if Self::has_exited(thread_id) { Self::Exited } else { Self::Hidden };
        };
        match status.state {
            'Z' | 'X' => Self::Exited,
            _ if status.flags & StatFlags::PF_EXITING.bits() != 0 => Self::Exiting,
            'R' => Self::Runnable { tick_count: status.utime + status.stime },
            _ => Self::Asleep,
        }
    }

    /// Does not block.
    pub(crate) fn is_runnable(thread_id: u32) -> std::io::Result<bool> {
        Ok(read_status_text(thread_id)?.contains("\nState:\tR"))
    }

    /// Returns true once `thread_id` has slept or has run since this call, and false if `/proc` hides it.
    pub(crate) async fn wait_for_progress(thread_id: u32) -> bool {
        let mut start_tick_count = None;
        loop {
            match Self::is_runnable(thread_id) {
                Ok(true) => tokio::time::sleep(POLL_INTERVAL).await,
                Ok(false) => return true,
                Err(_) => return Self::has_exited(thread_id),
            }
            let read = tokio::task::spawn_blocking(move || Self::read_state(thread_id));
            if let Ok(Ok(state)) = tokio::time::timeout(STATE_TIMEOUT, read).await
                && !state.may_be_preempted(&mut start_tick_count)
            {
                return state != Self::Hidden;
            }
        }
    }

    /// Does not block, and is false for a zombie.
    pub(crate) fn has_exited(thread_id: u32) -> bool {
        Pid::from_raw(thread_id.cast_signed())
            .is_some_and(|id| test_kill_process(id) == Err(rustix::io::Errno::SRCH))
    }

    /// Returns whether the thread may have been preempted since the first call with `start_tick_count`.
    pub(crate) fn may_be_preempted(self, start_tick_count: &mut Option<u64>) -> bool {
        matches!(self, Self::Runnable { tick_count }
            if tick_count < *start_tick_count.get_or_insert(tick_count) + MIN_TICK_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;
    use std::sync::atomic::Ordering::{Acquire, Release};

    use super::*;
    use crate::own_thread::get_thread_id;

    #[tokio::test]
    async fn wait_for_progress_ends_although_the_thread_never_sleeps() {
        static IS_FINISHED: AtomicBool = AtomicBool::new(false);
        let (sender, thread_id) = tokio::sync::oneshot::channel();
        std::thread::spawn(|| {
            sender.send(get_thread_id()).unwrap();
            while !IS_FINISHED.load(Acquire) {
                std::hint::spin_loop();
            }
        });
        assert!(ThreadState::wait_for_progress(thread_id.await.unwrap()).await);
        IS_FINISHED.store(true, Release);
    }
}
