//! The scenarios in which servers are slow, but have not failed.

use varve_proto::{MetadataServerId, MetadataServerSet};

use super::{LoadedCluster, Window};
use crate::fault::Fault;
use crate::scheduler::Machine;
use crate::server::Stalls;

pub(super) const USUAL_STALLS: Stalls = Stalls::from_millis(30, 100);
const WINDOW_SECONDS: u64 = 5;

#[derive(Debug, Clone, Copy)]
pub(super) enum Slowness {
    Stalls(Stalls),
    /// Added to each packet that the server sends.
    Latency(std::time::Duration),
}

impl LoadedCluster<'_> {
    fn set_slowness(&mut self, servers: MetadataServerSet, slowness: Slowness, is_slow: bool) {
        let machines = Vec::from_iter(
            (self.cluster.get_all_servers().iter().map(Machine::Server))
                .chain((0..self.cluster.clients.len()).map(Machine::Client)),
        );
        for id in servers.iter() {
            match slowness {
                Slowness::Stalls(stalls) => {
                    self.cluster.apply_fault(Fault::SetStalls(id, is_slow.then_some(stalls)))
                }
                Slowness::Latency(latency) => machines.iter().for_each(|&destination| {
                    self.cluster.apply_fault(Fault::SetAddedLatency {
                        source: Machine::Server(id),
                        destination,
                        latency: latency * u32::from(is_slow),
                    })
                }),
            }
        }
    }

    /// Runs `window_count` windows of 5 s in which `servers` are slow, and then repairs them.
    pub(super) fn run_with_slow_servers(
        &mut self,
        servers: MetadataServerSet,
        slowness: Slowness,
        window_count: usize,
    ) -> Vec<Window> {
        self.set_slowness(servers, slowness, true);
        let windows = (0..window_count).map(|_| self.run_window("slow", 1.0, WINDOW_SECONDS));
        let windows = windows.collect();
        self.set_slowness(servers, slowness, false);
        windows
    }

    /// Another server stalls in each window.
    pub(super) fn run_with_rotating_stalls(&mut self, window_count: u8) -> Vec<Window> {
        let server_count = self.shape.server_count;
        let servers = (0..window_count).map(|index| MetadataServerId((index + 2) % server_count));
        servers
            .flat_map(|id| self.run_with_slow_servers(id.into(), Slowness::Stalls(USUAL_STALLS), 1))
            .collect()
    }
}
