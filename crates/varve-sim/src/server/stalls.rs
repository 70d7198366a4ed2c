//! Short pauses that repeat, as on a virtual machine whose host takes its CPUs.

use std::time::Duration;

use super::ServerMachine;
use crate::environment::Environment;
use crate::random::RandomExt;
use crate::scheduler::Event;

/// A server's process is paused for `duration` in every `period`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Stalls {
    pub duration: Duration,
    pub period: Duration,
    /// Each pause, and each time between two, is drawn from an eighth to four times its length.
    pub is_random: bool,
}

impl Stalls {
    pub const fn from_millis(duration: u64, period: u64) -> Self {
        let (duration, period) = (Duration::from_millis(duration), Duration::from_millis(period));
        Self { duration, period, is_random: false }
    }
}

#[derive(Default)]
pub(super) struct StallState {
    stalls: Option<Stalls>,
    /// Counts the changes of `stalls`, so that the events of an earlier value are ignored.
    generation: u64,
    /// The process is paused by a stall. A stall does not end any other pause.
    pub(super) is_stalled: bool,
}

impl ServerMachine {
    /// The stalls outlast the process.
    pub(crate) fn set_stalls(&mut self, stalls: Option<Stalls>, environment: &mut Environment) {
        if self.stall_state.is_stalled {
            self.resume_process(environment);
        }
        self.stall_state.stalls = stalls;
        self.stall_state.generation += 1;
        self.toggle_stall(self.stall_state.generation, false, environment);
    }

    /// Starts or ends a stall, and schedules the opposite.
    pub(crate) fn toggle_stall(
        &mut self,
        generation: u64,
        is_start: bool,
        environment: &mut Environment,
    ) {
        let state = &self.stall_state;
        let Some(stalls) = state.stalls.filter(|_| state.generation == generation) else { return };
        if is_start && self.deferred_events.is_none() {
            self.pause_process();
            self.stall_state.is_stalled = self.deferred_events.is_some();
        } else if !is_start && state.is_stalled {
            self.resume_process(environment);
        }
        let mut delay = if is_start { stalls.duration } else { stalls.period - stalls.duration };
        if stalls.is_random {
            delay = environment.scheduler.random.draw_duration(delay / 8, delay * 4);
        }
        let event = Event::ToggleStall { server: self.host.id, generation, is_start: !is_start };
        environment.scheduler.schedule_after(delay, event);
    }
}
