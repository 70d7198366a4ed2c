//! Schedules the session threads so that few requests have to wake an idle core, which can cost
//! more than the request itself. See journal/mount-speed.md.
//!
//! - The kernel gives each request to the reader that has waited longest, so surplus threads park
//!   here until requests queue up.
//! - While the machine has an idle core, the last reader polls briefly before it blocks.

mod idle_cores;

use std::os::fd::OwnedFd;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::event::{PollFd, PollFlags, Timespec};

use self::idle_cores::IdleCoreMonitor;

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
}

#[derive(Default)]
struct PoolState {
    busy_count: usize,
    parked_count: usize,
    idle_cores: IdleCoreMonitor,
    /// The thread of the latest request, or 0 if it is unknown or the next request is a bulk transfer.
    latest_caller_id: u32,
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
        self.state.lock().latest_caller_id = 0;
    }

    /// Marks this session thread as busy with a request of the thread `caller_id`, and unparks
    /// another if a request is waiting.
    pub(crate) fn begin_request(&self, caller_id: u32) {
        let mut state = self.state.lock();
        state.busy_count += 1;
        // The queue is FIFO, so a second caller shows up between two requests of the first.
        let is_only_caller = caller_id != 0 && caller_id == state.latest_caller_id;
        state.latest_caller_id = caller_id;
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
        if !has_replied {
            return;
        }
        if is_surplus {
            state.parked_count += 1;
            assert!(state.parked_count < SESSION_THREAD_COUNT, "one thread must read");
            self.unpark_signal.wait_for(&mut state, MAX_PARK_DURATION);
            state.parked_count -= 1;
        } else if state.busy_count == 0 && state.idle_cores.has_idle_core() {
            drop(state);
            self.poll_for_request();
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
}
