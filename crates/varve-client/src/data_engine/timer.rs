//! Timers on the driver's clock.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use varve_proto::MonotonicTime;

use super::DataEngine;

#[derive(Default)]
pub(super) struct Timers {
    /// By deadline and timer ID.
    wakers: BTreeMap<(MonotonicTime, u64), Waker>,
    last_id: u64,
    /// A lower bound on the deadlines of all timers and links.
    next_deadline: Option<MonotonicTime>,
}

impl Timers {
    pub(super) fn get_next_deadline(&self) -> MonotonicTime {
        self.next_deadline.unwrap_or(MonotonicTime::NEVER)
    }

    /// Returns whether `deadline` precedes all others.
    pub(super) fn lower_next_deadline(&mut self, deadline: MonotonicTime) -> bool {
        let is_earliest = deadline < self.get_next_deadline();
        if is_earliest {
            self.next_deadline = Some(deadline);
        }
        is_earliest
    }

    /// Also forgets the deadlines of links, which the caller schedules again.
    pub(super) fn take_expired(&mut self, now: MonotonicTime) -> Vec<Waker> {
        let expired = self.wakers.extract_if(..=(now, u64::MAX), |_, _| true);
        let wakers = expired.map(|(_, waker)| waker).collect();
        self.next_deadline = self.wakers.first_key_value().map(|((deadline, _), _)| *deadline);
        wakers
    }
}

/// Completes at its deadline.
pub struct Sleep<'a> {
    engine: &'a DataEngine,
    deadline: MonotonicTime,
    timer_id: Option<u64>,
}

impl<'a> Sleep<'a> {
    pub(super) fn new(engine: &'a DataEngine, deadline: MonotonicTime) -> Self {
        Self { engine, deadline, timer_id: None }
    }
}

impl Future for Sleep<'_> {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let engine = self.engine;
        if self.deadline == MonotonicTime::NEVER {
            return Poll::Pending;
        } else if engine.get_time() >= self.deadline {
            return Poll::Ready(());
        }
        let mut timers = engine.timers.lock();
        let timer_id = *self.timer_id.get_or_insert_with(|| {
            timers.last_id += 1;
            timers.last_id
        });
        timers.wakers.insert((self.deadline, timer_id), context.waker().clone());
        drop(timers);
        engine.schedule_tick(self.deadline);
        Poll::Pending
    }
}

impl Drop for Sleep<'_> {
    fn drop(&mut self) {
        if let Some(timer_id) = self.timer_id {
            self.engine.timers.lock().wakers.remove(&(self.deadline, timer_id));
        }
    }
}
