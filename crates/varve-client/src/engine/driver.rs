//! What the engine asks of its driver and of the executor: events, ticks and wake-ups.

use std::collections::VecDeque;
use std::task::{Poll, Waker};

use smallvec::SmallVec;
use varve_proto::MonotonicTime;

use super::DriverEvent;

type Wakers = SmallVec<[Waker; 2]>;

pub(super) struct Driver {
    events: VecDeque<DriverEvent>,
    waker: Waker,
    /// A lower bound on the time of all timed work.
    next_deadline: MonotonicTime,
    due_wakers: Wakers,
    is_stopped: bool,
    /// The tasks that wait for `is_stopped`.
    stop_wakers: Vec<Waker>,
}

impl Driver {
    pub(super) fn new() -> Self {
        Self {
            events: VecDeque::new(),
            waker: Waker::noop().clone(),
            next_deadline: MonotonicTime::NEVER,
            due_wakers: Wakers::new(),
            is_stopped: false,
            stop_wakers: Vec::new(),
        }
    }

    pub(super) fn set_waker(&mut self, waker: Waker) {
        self.waker = waker;
    }

    pub(super) fn push_event(&mut self, event: DriverEvent) {
        self.events.push_back(event);
        self.due_wakers.push(self.waker.clone());
    }

    pub(super) fn pop_event(&mut self) -> Option<DriverEvent> {
        self.events.pop_front()
    }

    pub(super) fn get_next_deadline(&self) -> MonotonicTime {
        self.next_deadline
    }

    #[inline]
    pub(super) fn schedule_tick(&mut self, time: MonotonicTime) {
        if time < self.next_deadline && !self.is_stopped {
            self.next_deadline = time;
            self.due_wakers.push(self.waker.clone());
        }
    }

    /// The driver reads the deadline after a tick, so this needs no wake-up.
    pub(super) fn finish_tick(&mut self, next_deadline: MonotonicTime) {
        if !self.is_stopped {
            self.next_deadline = next_deadline;
        }
    }

    #[inline]
    pub(super) fn add_due_wakers(&mut self, wakers: impl IntoIterator<Item = Waker>) {
        self.due_wakers.extend(wakers);
    }

    #[inline]
    pub(super) fn take_due_wakers(&mut self) -> Option<Wakers> {
        (!self.due_wakers.is_empty()).then(|| std::mem::take(&mut self.due_wakers))
    }

    pub(super) fn stop_driver(&mut self) {
        if !std::mem::replace(&mut self.is_stopped, true) {
            self.next_deadline = MonotonicTime::NEVER;
            self.push_event(DriverEvent::Stop);
            self.due_wakers.extend(self.stop_wakers.drain(..));
        }
    }

    pub(super) fn poll_stopped(&mut self, waker: &Waker) -> Poll<()> {
        if self.is_stopped {
            return Poll::Ready(());
        }
        if !self.stop_wakers.iter().any(|known| known.will_wake(waker)) {
            self.stop_wakers.push(waker.clone());
        }
        Poll::Pending
    }
}
