//! The queue that orders all events and advances simulated time.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use slab::Slab;

use crate::time::SimulatedTime;

/// Events in order of time, and of insertion among equal times.
pub(crate) struct EventQueue<E> {
    now: SimulatedTime,
    inserted_count: u64,
    /// (time, insertion number, key in `events`). Events are large, so the heap holds only keys.
    heap: BinaryHeap<Reverse<(SimulatedTime, u64, usize)>>,
    events: Slab<E>,
}

impl<E> EventQueue<E> {
    pub(crate) fn new() -> Self {
        Self {
            now: SimulatedTime(0),
            inserted_count: 0,
            heap: BinaryHeap::new(),
            events: Slab::new(),
        }
    }

    pub(crate) fn get_time(&self) -> SimulatedTime {
        self.now
    }

    /// Schedules `event` at `time`, or now if `time` has passed.
    pub(crate) fn push_event(&mut self, time: SimulatedTime, event: E) {
        self.inserted_count += 1;
        let key = self.events.insert(event);
        self.heap.push(Reverse((time.max(self.now), self.inserted_count, key)));
    }

    /// Advances to the next event and returns it, or advances to `deadline` if that is earlier.
    pub(crate) fn pop_event(&mut self, deadline: SimulatedTime) -> Option<E> {
        match self.heap.peek() {
            Some(&Reverse((time, _, key))) if time <= deadline => {
                self.heap.pop();
                self.now = time;
                Some(self.events.remove(key))
            }
            _ => {
                self.now = self.now.max(deadline);
                None
            }
        }
    }
}
