//! The monotonic clock, and one timer per thread for any number of waiting tasks.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::os::fd::OwnedFd;
use std::task::{Poll, Waker};
use std::time::Duration;

use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use tokio::io::unix::AsyncFd;

/// A reading of `CLOCK_MONOTONIC`, or a difference of two.
pub(crate) type Nanoseconds = u64;

pub(crate) const MILLISECOND: Nanoseconds = 1_000_000;
pub(crate) const SECOND: Nanoseconds = 1_000_000_000;
pub(crate) const NEVER: Nanoseconds = u64::MAX;
/// Operations are scheduled on a grid of this period, so that one wake-up starts many.
const TICK: Nanoseconds = MILLISECOND;

#[inline]
pub(crate) fn read_clock() -> Nanoseconds {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * SECOND + time.tv_nsec as u64
}

pub(crate) fn to_nanoseconds(duration: Duration) -> Nanoseconds {
    duration.as_nanos() as u64
}

pub(crate) fn to_seconds(nanoseconds: Nanoseconds) -> f64 {
    nanoseconds as f64 / SECOND as f64
}

/// Wakes tasks at their deadlines. Tokio's timers round up by as much as 2 ms, which would count
/// as latency; this one expires exactly on the grid.
pub(crate) struct Timer {
    descriptor: AsyncFd<OwnedFd>,
    /// Offset of this thread's grid, so that threads do not send at the same instant.
    phase: Nanoseconds,
    waiters: RefCell<BTreeMap<Nanoseconds, Vec<Waker>>>,
    armed_deadline: Cell<Nanoseconds>,
    expired_deadline: Cell<Nanoseconds>,
}

impl Timer {
    pub(crate) fn new(thread_index: usize, thread_count: usize) -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        Ok(Self {
            // SAFETY: an `OwnedFd` keeps one descriptor open until it is dropped.
            descriptor: unsafe { AsyncFd::register(descriptor) }?,
            phase: TICK * thread_index as u64 / thread_count as u64,
            waiters: RefCell::default(),
            armed_deadline: Cell::new(NEVER),
            expired_deadline: Cell::new(0),
        })
    }

    /// Returns the first instant of the grid at or after `time`.
    #[inline]
    pub(crate) fn round_up(&self, time: Nanoseconds) -> Nanoseconds {
        time.saturating_sub(self.phase).next_multiple_of(TICK) + self.phase
    }

    /// Completes at `deadline`, provided that a task runs [`Timer::dispatch_wakeups`].
    pub(crate) async fn wait_until(&self, deadline: Nanoseconds) {
        let mut is_registered = false;
        poll_fn(|context| {
            if deadline <= self.expired_deadline.get() {
                return Poll::Ready(());
            }
            if !std::mem::replace(&mut is_registered, true) {
                self.waiters
                    .borrow_mut()
                    .entry(deadline)
                    .or_default()
                    .push(context.waker().clone());
                if deadline < self.armed_deadline.get() {
                    self.arm_descriptor(deadline);
                }
            }
            Poll::Pending
        })
        .await;
    }

    pub(crate) async fn dispatch_wakeups(&self) {
        while let Ok(mut readiness) = self.descriptor.readable().await {
            // Arming the descriptor resets it, so it needs no read.
            readiness.clear_ready();
            let now = read_clock();
            self.expired_deadline.set(now);
            self.armed_deadline.set(NEVER);
            let mut waiters = self.waiters.borrow_mut();
            while let Some(entry) = waiters.first_entry() {
                if *entry.key() > now {
                    self.arm_descriptor(*entry.key());
                    break;
                }
                entry.remove().into_iter().for_each(Waker::wake);
            }
        }
    }

    fn arm_descriptor(&self, deadline: Nanoseconds) {
        self.armed_deadline.set(deadline);
        let it_value =
            Timespec { tv_sec: (deadline / SECOND) as _, tv_nsec: (deadline % SECOND) as _ };
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(self.descriptor.get_ref(), TimerfdTimerFlags::ABSTIME, &setting)
            .expect("the descriptor and the deadline are valid");
    }
}
