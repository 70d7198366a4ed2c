//! The open loop that all simulated processes share, and the record of their calls.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::time::Duration;

use futures::channel::oneshot;
use varve_client::Error;

use crate::time::SimulatedTime;

/// The calls that have returned in one window.
#[derive(Default)]
pub(super) struct CallRecord {
    pub(super) change_durations: Vec<Duration>,
    pub(super) longest_call: Duration,
    pub(super) cross_server_count: u64,
    pub(super) errors: Vec<Error>,
}

#[derive(Default)]
pub(super) struct Generator {
    pub(super) now: SimulatedTime,
    /// Cross-server operations that are due and have not started. A change takes one, and returns it
    /// if it turns out to be local.
    pub(super) backlog: f64,
    pub(super) calls: CallRecord,
    idle_processes: VecDeque<IdleProcess>,
}

struct IdleProcess {
    client_index: usize,
    is_change: bool,
    start: oneshot::Sender<()>,
}

impl Generator {
    pub(super) fn get_idle_count(&self) -> usize {
        self.idle_processes.len()
    }

    /// Waits until the process may make its next call. Reads take turns too, which spreads them
    /// between the changes.
    pub(super) async fn wait_for_call_slot(
        generator: &RefCell<Self>,
        client_index: usize,
        is_change: bool,
    ) {
        let (start, started) = oneshot::channel();
        generator.borrow_mut().idle_processes.push_back(IdleProcess {
            client_index,
            is_change,
            start,
        });
        if generator.borrow().get_idle_count() == 1 {
            generator.borrow_mut().start_due_process();
        }
        started.await.expect("the generator outlives its processes");
    }

    /// Returns the index of the client whose process it has started.
    pub(super) fn start_due_process(&mut self) -> Option<usize> {
        let process = self.idle_processes.pop_front_if(|_| self.backlog >= 1.0)?;
        self.backlog -= f64::from(u8::from(process.is_change));
        process.start.send(()).expect("no client restarts");
        Some(process.client_index)
    }

    pub(super) fn record_call(&mut self, start_time: SimulatedTime) {
        self.calls.longest_call = self.calls.longest_call.max(self.now - start_time);
    }

    pub(super) fn record_change(&mut self, start_time: SimulatedTime, is_cross_server: bool) {
        self.calls.change_durations.push(self.now - start_time);
        self.calls.cross_server_count += u64::from(is_cross_server);
        self.backlog += f64::from(u8::from(!is_cross_server));
    }
}
