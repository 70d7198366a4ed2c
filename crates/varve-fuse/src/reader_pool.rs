//! Schedules the session threads so that few requests have to wake an idle core, which costs ten
//! times as much as the request itself. See journal/mount-speed.md.
//!
//! - The kernel gives each request to the reader that has waited longest, so surplus threads park
//!   here until requests queue up.
//! - While the machine has an idle core, the last reader polls briefly before it blocks.
//! - If one thread sends all requests, that reader runs on the caller's core instead.

mod colocation;
mod idle_cores;
mod scheduling;

use std::os::fd::OwnedFd;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::event::{PollFd, PollFlags, Timespec};

use self::colocation::{CHECK_INTERVAL, ColocationPolicy};
use self::idle_cores::IdleCoreMonitor;
pub(crate) use self::scheduling::reset_inherited_scheduling;
use self::scheduling::{PinnedThread, can_pin_threads, get_own_thread_id, read_core_index};

/// Threads that read the kernel's requests. None of them waits for a server.
pub(crate) const SESSION_THREAD_COUNT: usize = 4;
/// A parked thread then reads again, and so also notices the end of the mount.
const MAX_PARK_DURATION: Duration = Duration::from_millis(100);
/// Exceeds the time in which a caller on an idle core wakes and sends its next request.
const POLL_DURATION: Duration = Duration::from_micros(100);

#[derive(Default)]
pub(crate) struct ReaderPool {
    /// A duplicate of the session's descriptor.
    device: OnceLock<OwnedFd>,
    state: Mutex<PoolState>,
    unpark_signal: Condvar,
    colocation_signal: Condvar,
}

#[derive(Default)]
struct PoolState {
    busy_count: usize,
    parked_count: usize,
    idle_cores: IdleCoreMonitor,
    colocation: ColocationPolicy<PinnedThread>,
}

impl PoolState {
    fn has_idle_reader(&self) -> bool {
        self.busy_count + self.parked_count < SESSION_THREAD_COUNT
    }
}

impl ReaderPool {
    /// Call this before the first request. It starts a thread that lasts as long as the process.
    pub(crate) fn attach_device(self: Arc<Self>, device: OwnedFd) -> std::io::Result<()> {
        self.device.get_or_init(|| device);
        let builder = std::thread::Builder::new().name("colocation".into());
        builder.spawn(move || self.supervise_colocation()).map(drop)
    }

    /// Precedes the `begin_request` of a large READ or WRITE, which gains from a second core.
    pub(crate) fn record_bulk_transfer(&self) {
        self.state.lock().colocation.end_sequence();
    }

    /// Marks this session thread as busy with a request of the thread `caller_id`, and unparks
    /// another if a request is waiting.
    pub(crate) fn begin_request(&self, caller_id: u32) {
        let mut state = self.state.lock();
        state.busy_count += 1;
        // The queue is FIFO, so a second caller shows up between two requests of the first.
        let is_only_caller = state.colocation.record_request(caller_id);
        let can_unpark = !is_only_caller && state.parked_count > 0 && !state.has_idle_reader();
        drop(state);
        if can_unpark && self.has_queued_request() {
            self.unpark_signal.notify_one();
        }
    }

    /// Like [`Self::begin_request`], for a request that no caller waits for.
    pub(crate) fn begin_background_request(&self) {
        self.state.lock().busy_count += 1;
    }

    /// Ends a request on this thread. With `has_replied`, it may park or poll before it returns.
    pub(crate) fn end_request(&self, has_replied: bool) {
        let mut state = self.state.lock();
        let is_surplus = state.has_idle_reader();
        state.busy_count -= 1;
        let pinned_id = state.colocation.get_reader().map(|reader| reader.thread_id);
        if !has_replied || pinned_id == Some(get_own_thread_id()) {
            return;
        }
        if is_surplus {
            state.parked_count += 1;
            assert!(state.parked_count < SESSION_THREAD_COUNT, "one thread must read");
            self.unpark_signal.wait_for(&mut state, MAX_PARK_DURATION);
            state.parked_count -= 1;
        } else if state.idle_cores.has_idle_core() {
            if state.colocation.should_start() && can_pin_threads() {
                state.colocation.start_colocation(PinnedThread::from_current_thread());
                self.colocation_signal.notify_one();
            } else if state.busy_count == 0 {
                drop(state);
                self.poll_for_request();
            }
        }
    }

    fn poll_for_request(&self) {
        let deadline = Instant::now() + POLL_DURATION;
        while !self.has_queued_request() && Instant::now() < deadline {
            // The scheduler may have woken the caller on this core.
            std::thread::yield_now();
        }
    }

    fn has_queued_request(&self) -> bool {
        self.device.get().is_some_and(|device| {
            let mut descriptors = [PollFd::new(device, PollFlags::IN)];
            rustix::event::poll(&mut descriptors, Some(&Timespec::default())) == Ok(1)
        })
    }

    /// Keeps the colocated reader on its caller's core, and unpins it if it gets no CPU time there.
    fn supervise_colocation(&self) -> ! {
        let mut state = self.state.lock();
        loop {
            let Some(reader_id) = state.colocation.get_reader().map(|it| it.thread_id) else {
                self.colocation_signal.wait(&mut state);
                continue;
            };
            let caller_id = state.colocation.get_caller_id();
            drop(state);
            let core_index = read_core_index(caller_id);
            state = self.lock_state_against(reader_id);
            let Some(reader) = state.colocation.get_reader() else { continue };
            let reader_id = reader.thread_id;
            if core_index.is_none_or(|index| reader.move_to_core(index).is_err()) {
                state.colocation.end_sequence();
                continue;
            }
            drop(state);
            std::thread::sleep(CHECK_INTERVAL);
            let has_queued_request = self.has_queued_request();
            state = self.lock_state_against(reader_id);
            let has_pending_request = has_queued_request || state.busy_count > 0;
            state.colocation.check_progress(has_pending_request);
        }
    }

    /// Locks the state, which the pinned thread `reader_id` may hold while it gets no CPU time.
    fn lock_state_against(&self, reader_id: rustix::process::Pid) -> MutexGuard<'_, PoolState> {
        self.state.try_lock_for(CHECK_INTERVAL).unwrap_or_else(|| {
            scheduling::reset_scheduling(reader_id);
            let mut state = self.state.lock();
            state.colocation.end_sequence();
            state
        })
    }
}
