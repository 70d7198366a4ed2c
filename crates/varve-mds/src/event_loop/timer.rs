//! Interrupts `poll` at a deadline. Its own timeout is in milliseconds, which is too coarse for
//! pacing, and is armed and cancelled in every call.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use varve_proto::MonotonicTime;

/// No connection has it, and neither has the inbox.
const TOKEN: Token = Token(usize::MAX - 1);
/// Deadlines are rounded up to it, so that close ones share an iteration.
const RESOLUTION_NANOSECONDS: u64 = 100_000;
const NANOSECONDS_PER_SECOND: u64 = 1_000_000_000;

pub(super) struct Timer {
    descriptor: OwnedFd,
    expiry_time: MonotonicTime,
}

impl Timer {
    pub(super) fn new(registry: &Registry) -> io::Result<Self> {
        let descriptor = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        registry.register(&mut SourceFd(&descriptor.as_raw_fd()), TOKEN, Interest::READABLE)?;
        Ok(Self { descriptor, expiry_time: MonotonicTime::default() })
    }

    /// Ensures an event at `deadline`, which is after `now`, or earlier.
    pub(super) fn schedule_event(
        &mut self,
        deadline: MonotonicTime,
        now: MonotonicTime,
    ) -> io::Result<()> {
        let time = deadline.0.checked_next_multiple_of(RESOLUTION_NANOSECONDS).unwrap_or(u64::MAX);
        if now < self.expiry_time && self.expiry_time.0 <= time {
            return Ok(());
        }
        self.expiry_time = MonotonicTime(time);
        let it_value = Timespec {
            tv_sec: (time / NANOSECONDS_PER_SECOND) as _,
            tv_nsec: (time % NANOSECONDS_PER_SECOND) as _,
        };
        // Events are edge-triggered, and this call resets the count, so the timer is never read.
        let setting = Itimerspec { it_value, it_interval: Timespec::default() };
        timerfd_settime(&self.descriptor, TimerfdTimerFlags::ABSTIME, &setting)?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::system::read_monotonic_time;

    #[test]
    fn earliest_deadline_interrupts_poll_each_time() {
        let (mut poll, mut events) = (mio::Poll::new().unwrap(), mio::Events::with_capacity(1));
        let mut timer = Timer::new(poll.registry()).unwrap();
        for _ in 0..3 {
            let now = read_monotonic_time();
            let deadline = now + Duration::from_micros(300);
            for time in [MonotonicTime::NEVER, deadline, MonotonicTime::NEVER] {
                timer.schedule_event(time, now).unwrap();
            }
            poll.poll(&mut events, Some(Duration::from_secs(60))).unwrap();
            assert_eq!(Vec::from_iter(events.iter().map(|event| event.token())), [TOKEN]);
            assert!(read_monotonic_time() >= deadline);
        }
    }
}
