//! The time during which the kernel may use a directory's dentry without a LOOKUP.
//!
//! The kernel starts a timeout when the caller applies the reply, which can be any time later. So it
//! counts as running until a full duration after the proof of that, normally the caller's next request.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::sleep;

use crate::call_stack::has_applied_entry_reply;

/// Another node's rename of a cached directory delays walks through its parent for about twice this.
const MIN_DURATION: Duration = Duration::from_millis(8);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A thread that stays on a CPU has no readable stack. Applying a reply takes microseconds of its time.
const MAX_APPLICATION_CPU_TIME: Duration = Duration::from_millis(500);
const MAX_PENDING_THREAD_COUNT: usize = 64;

/// The kernel counts timeouts in these units, and advances the coarse clock after each.
static TICK: LazyLock<Duration> = LazyLock::new(|| {
    let mut tick = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is valid. Tests replace this function of the C library, to lengthen timeouts.
    assert_eq!(unsafe { libc::clock_getres(libc::CLOCK_MONOTONIC_COARSE, &mut tick) }, 0);
    Duration::new(tick.tv_sec as u64, tick.tv_nsec as u32)
});

fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("it is positive")
}

fn get_tick_count() -> u32 {
    MIN_DURATION.as_nanos().div_ceil(TICK.as_nanos()) as u32
}

/// Returns the timeout for a reply, which the kernel rounds up to a tick.
pub(crate) fn get_reply_timeout() -> Duration {
    *TICK * get_tick_count() - *TICK / 2
}

struct PendingThread {
    id: u32,
    /// Distinguishes the thread's replies.
    time: Instant,
    /// When the mount first found the thread on a CPU.
    start_cpu_time: Option<Duration>,
}

impl PendingThread {
    fn new(id: u32) -> Self {
        Self { id, time: Instant::now(), start_cpu_time: None }
    }
}

#[derive(Default)]
struct State {
    pending_threads: Vec<PendingThread>,
    /// On the coarse clock.
    end_time: Duration,
}

impl State {
    fn is_running(&self) -> bool {
        !self.pending_threads.is_empty() || read_clock(ClockId::MonotonicCoarse) < self.end_time
    }
}

pub(crate) struct EntryTimeout {
    state: Mutex<State>,
    /// From the proof that the last reply was applied.
    duration: Duration,
}

impl EntryTimeout {
    /// The kernel also uses an entry in its last tick, and may be about to count the current one.
    pub(crate) fn new(thread_id: u32) -> Arc<Self> {
        Self::with_duration(thread_id, *TICK * (get_tick_count() + 2))
    }

    /// Returns a timeout that ends as soon as `thread_id` has applied its reply.
    pub(crate) fn for_reply(thread_id: u32) -> Arc<Self> {
        Self::with_duration(thread_id, Duration::ZERO)
    }

    fn with_duration(id: u32, duration: Duration) -> Arc<Self> {
        let pending_threads = vec![PendingThread::new(id)];
        Arc::new(Self { state: State { pending_threads, ..State::default() }.into(), duration })
    }

    pub(crate) fn is_running(&self) -> bool {
        self.state.lock().is_running()
    }

    /// Adds a reply to the thread `id`, unless too many are pending.
    pub(crate) fn add_reply(&self, id: u32) -> bool {
        let threads = &mut self.state.lock().pending_threads;
        let has_space = threads.len() < MAX_PENDING_THREAD_COUNT;
        threads.extend(has_space.then(|| PendingThread::new(id)));
        has_space
    }

    /// Notes that the reply to `thread_id` has no timeout after all.
    pub(crate) fn cancel_reply(&self, thread_id: u32) {
        self.state.lock().pending_threads.retain(|it| it.id != thread_id);
    }

    /// Notes that `thread_id` has applied its reply.
    pub(crate) fn confirm_reply(&self, thread_id: u32) {
        self.remove_thread(&mut self.state.lock(), thread_id);
    }

    fn remove_thread(&self, state: &mut State, thread_id: u32) {
        if state.pending_threads.extract_if(.., |it| it.id == thread_id).count() > 0
            && !self.duration.is_zero()
        {
            state.end_time = read_clock(ClockId::Monotonic) + self.duration;
        }
    }

    /// Confirms the replies that `/proc` shows as applied. It blocks while a thread is in `execve`.
    fn examine_threads(&self) {
        let replies =
            Vec::from_iter(self.state.lock().pending_threads.iter().map(|it| (it.id, it.time)));
        for (id, time) in replies {
            let result = has_applied_entry_reply(id);
            let state = &mut *self.state.lock();
            let find_thread = |it: &&mut PendingThread| (it.id, it.time) == (id, time);
            let Some(thread) = state.pending_threads.iter_mut().find(find_thread) else { continue };
            let exceeds_limit = |cpu_time| {
                cpu_time
                    >= *thread.start_cpu_time.get_or_insert(cpu_time) + MAX_APPLICATION_CPU_TIME
            };
            if result.unwrap_or_else(exceeds_limit) {
                self.remove_thread(state, id);
            }
        }
    }

    /// Repeat this to wait for the end.
    pub(crate) async fn poll_threads(self: Arc<Self>) {
        if !self.state.lock().pending_threads.is_empty() {
            let timeout = self.clone();
            _ = tokio::task::spawn_blocking(move || timeout.examine_threads()).await;
        }
        if self.is_running() {
            sleep(POLL_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_runs_from_the_last_confirmation() {
        let timeout = EntryTimeout::new(1);
        assert!(timeout.add_reply(2) && timeout.add_reply(3));
        timeout.confirm_reply(1);
        timeout.cancel_reply(3);
        std::thread::sleep(timeout.duration + 2 * *TICK);
        assert!(timeout.is_running());
        let start_time = Instant::now();
        timeout.confirm_reply(2);
        while timeout.is_running() {
            std::thread::sleep(POLL_INTERVAL);
        }
        assert!(start_time.elapsed() >= get_reply_timeout() + 2 * *TICK);
    }
}
