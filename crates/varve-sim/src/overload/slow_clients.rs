//! The scenarios in which the clients' machines or their connections are slow, and no server is.

use std::time::Duration;

use super::{LoadedCluster, Window};
use crate::fault::Fault;
use crate::scheduler::Machine;

/// One in this many clients stalls.
const STALLED_CLIENT_INTERVAL: usize = 10;

impl LoadedCluster<'_> {
    /// Applies the faults that `create_faults` returns for each pair of a client and a server.
    fn apply_client_faults<const COUNT: usize>(
        &mut self,
        create_faults: impl Fn(Machine, Machine) -> [Fault; COUNT],
    ) {
        for client in (0..self.cluster.clients.len()).map(Machine::Client) {
            for server in self.cluster.get_all_servers().iter().map(Machine::Server) {
                for fault in create_faults(client, server) {
                    self.cluster.apply_fault(fault);
                }
            }
        }
    }

    /// Adds `round_trip` to all connections of clients, and returns the window after the change's effects.
    pub(super) fn run_with_distant_clients(&mut self, round_trip: Duration, load: f64) -> Window {
        self.apply_client_faults(|client, server| {
            [(client, server), (server, client)].map(|(source, destination)| {
                Fault::SetAddedLatency { source, destination, latency: round_trip / 2 }
            })
        });
        self.run_window("longer round trip", load, 1);
        self.run_window("distant clients", load, 3)
    }

    /// Some clients stall for `stall_milliseconds` in every `period_milliseconds`, at different times.
    pub(super) fn run_with_stalled_clients(
        &mut self,
        stall_milliseconds: u128,
        period_milliseconds: u128,
    ) -> Window {
        self.run_window_until("stalled clients", 1.0, |run, elapsed_time| {
            let is_done = elapsed_time.as_secs() >= 6;
            for index in (1..run.cluster.clients.len()).step_by(STALLED_CLIENT_INTERVAL) {
                let phase = (elapsed_time.as_millis() + index as u128 * 37) % period_milliseconds;
                if is_done || phase == stall_milliseconds {
                    run.cluster.apply_fault(Fault::ResumeClient(index));
                } else if phase == 0 {
                    run.cluster.apply_fault(Fault::PauseClient(index));
                }
            }
            is_done
        })
    }

    /// All clients lose their connections, and with them their caches.
    pub(super) fn run_cold_start(&mut self) -> Window {
        self.apply_client_faults(|client, server| [Fault::BreakConnections(client, server)]);
        self.run_window("cold start", 1.0, 4)
    }
}
