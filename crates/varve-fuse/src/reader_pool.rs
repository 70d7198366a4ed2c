//! Schedules the session threads so that few requests have to wake an idle core, which can cost
//! more than the request itself. See journal/mount-speed.md.
//!
//! - The kernel gives each request to the reader that has waited longest, so surplus threads park
//!   here while there is one caller at a time.
//! - A backlog brings them back. One reader would spend most of its time in waking callers, and all
//!   of those would wait whenever it is preempted.
//! - While a core is idle, the last reader polls briefly, as long as that costs less than its wake-up.

mod idle_cores;
mod poll_budget;

use std::os::fd::OwnedFd;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::event::{PollFd, PollFlags, Timespec};

use self::idle_cores::IdleCoreMonitor;
use self::poll_budget::PollBudget;

/// Threads that read the kernel's requests. None of them waits for a server.
pub(crate) const SESSION_THREAD_COUNT: usize = 4;
/// A parked thread then reads again, and so also notices the end of the mount.
const MAX_PARK_DURATION: Duration = Duration::from_millis(100);
/// Exceeds the time in which a caller on an idle core wakes and sends its next request.
const POLL_DURATION: Duration = Duration::from_micros(100);
/// One in this many requests of concurrent callers checks for a backlog.
const BACKLOG_CHECK_INTERVAL: usize = 4;
/// This many consecutive checks must find one.
const MIN_BACKLOG_COUNT: usize = 2;
/// After readers have served several callers at once, none parks until replies have found another
/// idle this often.
const SURPLUS_TOLERANCE: usize = 64;

/// The state of a request when the thread that has read it is done with it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RequestEnd {
    /// It waits on the runtime.
    Pending,
    /// It has its reply, and its system call probably sends another request.
    WalkStep,
    Reply,
}

#[derive(Default)]
pub(crate) struct ReaderPool {
    /// A duplicate of the session's descriptor.
    device: OnceLock<OwnedFd>,
    state: Mutex<PoolState>,
    unpark_signal: Condvar,
}

#[derive(Default)]
struct PoolState {
    busy_count: usize,
    parked_count: usize,
    idle_cores: IdleCoreMonitor,
    /// The thread of the latest request.
    latest_caller_id: u32,
    is_bulk_transfer: bool,
    concurrent_request_count: usize,
    backlog_count: usize,
    remaining_surplus_count: usize,
    /// For the polls after a `RequestEnd::WalkStep`, and for the others.
    poll_budgets: [PollBudget; 2],
}

impl PoolState {
    fn has_idle_reader(&self) -> bool {
        self.busy_count + self.parked_count < SESSION_THREAD_COUNT
    }
}

impl ReaderPool {
    pub(crate) fn set_device(&self, device: OwnedFd) {
        self.device.get_or_init(|| device);
    }

    /// Precedes the `begin_request` of a large READ or WRITE, which gains from a second core.
    pub(crate) fn record_bulk_transfer(&self) {
        self.state.lock().is_bulk_transfer = true;
    }

    /// Marks this session thread as busy with a request of the thread `caller_id`, and unparks
    /// another if that would help.
    pub(crate) fn begin_request(&self, caller_id: u32) {
        let mut state = self.state.lock();
        state.busy_count += 1;
        // The queue is FIFO, so a second caller shows up between two requests of the first.
        let is_only_caller = caller_id != 0 && caller_id == state.latest_caller_id;
        state.latest_caller_id = caller_id;
        if !is_only_caller && state.busy_count > 1 {
            state.remaining_surplus_count = SURPLUS_TOLERANCE;
        }
        let is_bulk_transfer = std::mem::take(&mut state.is_bulk_transfer);
        if state.parked_count == 0 || state.has_idle_reader() {
            return;
        }
        let needs_reader = match is_bulk_transfer {
            true => self.has_queued_request(),
            false => !is_only_caller && self.has_lasting_backlog(&mut state),
        };
        drop(state);
        if needs_reader {
            self.unpark_signal.notify_one();
        }
    }

    fn has_lasting_backlog(&self, state: &mut PoolState) -> bool {
        state.concurrent_request_count += 1;
        if !state.concurrent_request_count.is_multiple_of(BACKLOG_CHECK_INTERVAL) {
            return false;
        }
        state.backlog_count = if self.has_queued_request() { state.backlog_count + 1 } else { 0 };
        let is_lasting = state.backlog_count == MIN_BACKLOG_COUNT;
        if is_lasting {
            (state.backlog_count, state.remaining_surplus_count) = (0, SURPLUS_TOLERANCE);
        }
        is_lasting
    }

    /// Like [`Self::begin_request`], for a request that no caller waits for.
    pub(crate) fn begin_background_request(&self) {
        self.state.lock().busy_count += 1;
    }

    /// Ends a request on this thread. After a reply, it may park or poll before it returns.
    pub(crate) fn end_request(&self, end: RequestEnd) {
        let mut state = self.state.lock();
        let is_surplus = state.has_idle_reader();
        state.busy_count -= 1;
        if end == RequestEnd::Pending {
            return;
        }
        let budget_index = usize::from(end == RequestEnd::Reply);
        if is_surplus && state.remaining_surplus_count > 0 {
            state.remaining_surplus_count -= 1;
        } else if is_surplus {
            state.parked_count += 1;
            assert!(state.parked_count < SESSION_THREAD_COUNT, "one thread must read");
            self.unpark_signal.wait_for(&mut state, MAX_PARK_DURATION);
            state.parked_count -= 1;
        } else if state.busy_count == 0
            && state.idle_cores.has_idle_core()
            && state.poll_budgets[budget_index].try_start_poll()
        {
            let duration = MutexGuard::unlocked(&mut state, || self.poll_for_request());
            state.poll_budgets[budget_index].record_poll(duration);
        }
    }

    /// Returns how long it has polled.
    fn poll_for_request(&self) -> Duration {
        let start_time = Instant::now();
        while !self.has_queued_request() && start_time.elapsed() < POLL_DURATION {
            // The scheduler may have woken the caller on this core.
            std::thread::yield_now();
        }
        start_time.elapsed()
    }

    fn has_queued_request(&self) -> bool {
        self.device.get().is_some_and(|device| {
            let mut descriptors = [PollFd::new(device, PollFlags::IN)];
            rustix::event::poll(&mut descriptors, Some(&Timespec::default())) == Ok(1)
        })
    }
}
