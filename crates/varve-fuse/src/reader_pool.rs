//! Keeps no more session threads active than the load needs.
//!
//! The kernel gives each request to the reader that has waited longest. With several idle readers,
//! every request would wake a core that has gone to sleep, which costs more than the request. So
//! surplus threads wait here instead, until requests queue up. See journal/mount-speed.md.

use std::os::fd::OwnedFd;
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use rustix::event::{PollFd, PollFlags, Timespec};

/// Threads that read the kernel's requests. None of them waits for a server.
pub(crate) const SESSION_THREAD_COUNT: usize = 4;
/// A parked thread then reads again, and so also notices the end of the mount.
const MAX_PARK_DURATION: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct ReaderPool {
    /// A duplicate of the session's descriptor.
    device: OnceLock<OwnedFd>,
    counts: Mutex<ThreadCounts>,
    unpark_signal: Condvar,
}

#[derive(Default)]
struct ThreadCounts {
    busy_count: usize,
    parked_count: usize,
}

impl ThreadCounts {
    fn has_idle_reader(&self) -> bool {
        self.busy_count + self.parked_count < SESSION_THREAD_COUNT
    }
}

impl ReaderPool {
    pub(crate) fn set_device(&self, device: OwnedFd) {
        self.device.get_or_init(|| device);
    }

    /// Marks this session thread as busy, and unparks another if a request is waiting.
    pub(crate) fn begin_request(&self) {
        let mut counts = self.counts.lock();
        counts.busy_count += 1;
        let can_unpark = counts.parked_count > 0 && !counts.has_idle_reader();
        drop(counts);
        if can_unpark && self.has_queued_request() {
            self.unpark_signal.notify_one();
        }
    }

    /// Follows `begin_request`. With `may_park`, it blocks if another thread is ready to read.
    pub(crate) fn end_request(&self, may_park: bool) {
        let mut counts = self.counts.lock();
        let is_surplus = counts.has_idle_reader();
        counts.busy_count -= 1;
        if may_park && is_surplus {
            counts.parked_count += 1;
            assert!(counts.parked_count < SESSION_THREAD_COUNT, "one thread must read");
            self.unpark_signal.wait_for(&mut counts, MAX_PARK_DURATION);
            counts.parked_count -= 1;
        }
    }

    fn has_queued_request(&self) -> bool {
        self.device.get().is_some_and(|device| {
            let mut descriptors = [PollFd::new(device, PollFlags::IN)];
            rustix::event::poll(&mut descriptors, Some(&Timespec::default())) == Ok(1)
        })
    }
}
