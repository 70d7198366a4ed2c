//! The scenarios in which a server is slow but has not failed, and those in which it only seems so.

use std::time::Duration;

use varve_proto::{LayoutRequest, MetadataServerId, MetadataServerSet, ShardId};

use super::{Check, FAULTY_SERVER, OVERLOAD, PROCESSES_PER_SERVER, Window};
use crate::capacity::Capacity;
use crate::disk::Disk;
use crate::fault::Fault;
use crate::scheduler::Machine;
use crate::server::Stalls;

pub(super) const USUAL_STALLS: Stalls = Stalls::from_millis(30, 100);
const WINDOW_SECONDS: u64 = 5;
const FAST_NETWORK_LATENCY: Duration = Duration::from_micros(200);

#[derive(Debug, Clone, Copy)]
pub(super) enum Slowness {
    Stalls(Stalls),
    /// Added to each packet that the server sends.
    Latency(Duration),
}

/// What has happened at any time in some windows.
struct Observation {
    windows: Vec<Window>,
    evacuated_servers: MetadataServerSet,
    min_copy_count: usize,
}

impl Observation {
    fn get_last_window(&self) -> &Window {
        self.windows.last().expect("window_count is at least 1")
    }
}

impl Check<'_> {
    fn observe_windows(
        &mut self,
        name: &'static str,
        load: f64,
        window_count: usize,
    ) -> Observation {
        let (mut evacuated_servers, mut min_copy_count) = (MetadataServerSet::EMPTY, usize::MAX);
        let windows = Vec::from_iter((0..window_count).map(|_| {
            self.run.run_window_until(name, load, |run, elapsed_time| {
                for server in run.cluster.get_all_servers().iter() {
                    let replicator =
                        run.cluster.get_host(server).expect("all servers run").get_replicator();
                    if replicator.is_evacuated(server) {
                        evacuated_servers.insert(server);
                    }
                    let copy_counts = replicator.get_map().groups.iter().map(|it| it.members.len());
                    min_copy_count = copy_counts.fold(min_copy_count, usize::min);
                }
                elapsed_time.as_secs() >= WINDOW_SECONDS
            })
        }));
        for window in &windows {
            expect!(self.violations, window, window.errors.is_empty());
        }
        Observation { windows, evacuated_servers, min_copy_count }
    }

    /// Returns the window without a fault. On the usual hardware, the scale causes bursts that are as
    /// long as the stalls.
    fn use_fast_hardware(&mut self) -> Window {
        let environment = &mut self.run.cluster.environment;
        environment.network.capacity = Some(Capacity::new(self.run.shape.server_count.into(), 1));
        environment.network.latency = FAST_NETWORK_LATENCY;
        environment.config.network_latency = FAST_NETWORK_LATENCY;
        self.run.run_window("change of hardware", 1.0, 2);
        self.run.run_window("fast hardware", 1.0, 3)
    }

    fn set_slowness(&mut self, servers: MetadataServerSet, slowness: Slowness) {
        let cluster = &mut self.run.cluster;
        let machines = Vec::from_iter(
            (cluster.get_all_servers().iter().map(Machine::Server))
                .chain((0..cluster.clients.len()).map(Machine::Client)),
        );
        for id in servers.iter() {
            match slowness {
                Slowness::Stalls(stalls) => cluster.apply_fault(Fault::SetStalls(id, Some(stalls))),
                Slowness::Latency(latency) => machines.iter().for_each(|&destination| {
                    let source = Machine::Server(id);
                    cluster.apply_fault(Fault::SetAddedLatency { source, destination, latency })
                }),
            }
        }
    }

    pub(super) fn check_stalls(&mut self, stalls: Stalls) {
        self.check_slow_servers(FAULTY_SERVER.into(), Slowness::Stalls(stalls));
    }

    /// The window from the 20th second on counts.
    pub(super) fn check_slow_servers(&mut self, servers: MetadataServerSet, slowness: Slowness) {
        let healthy = self.use_fast_hardware();
        self.set_slowness(servers, slowness);
        let observation = self.observe_windows("slow", 1.0, 5);
        self.expect_full_rate(&observation.windows);
        let window = observation.get_last_window();
        expect!(
            self.violations,
            window,
            window.p99 <= healthy.p99 * 2,
            (observation.evacuated_servers - servers).is_empty(),
            observation.min_copy_count == 3
        );
    }

    pub(super) fn check_congested_server(&mut self) {
        self.slow_links(FAULTY_SERVER.into(), 4);
        let observation = self.observe_windows("slow link", 1.0, 7);
        let window = observation.get_last_window();
        expect!(self.violations, window, observation.evacuated_servers == FAULTY_SERVER.into());
        self.violations.expect_usual_service(window, &self.usual);
    }

    fn expect_no_evacuation(&mut self, observation: &Observation) {
        for window in &observation.windows {
            expect!(
                self.violations,
                window,
                observation.evacuated_servers.is_empty(),
                window.map_change_count == 0
            );
        }
    }

    pub(super) fn check_rotating_stalls(&mut self) {
        self.use_fast_hardware();
        for index in 0..8 {
            let server = MetadataServerId(index % self.run.shape.server_count);
            self.set_slowness(server.into(), Slowness::Stalls(USUAL_STALLS));
            let observation = self.observe_windows("slow", 1.0, 1);
            self.expect_no_evacuation(&observation);
            self.expect_full_rate(&observation.windows);
            self.run.cluster.apply_fault(Fault::SetStalls(server, None));
        }
    }

    pub(super) fn check_starved_servers(&mut self) {
        self.use_fast_hardware();
        let stalls = Stalls { is_random: true, ..Stalls::from_millis(20, 1000) };
        self.set_slowness(self.run.cluster.get_all_servers(), Slowness::Stalls(stalls));
        let observation = self.observe_windows("slow", 1.0, 8);
        self.expect_no_evacuation(&observation);
        self.expect_full_rate(&observation.windows);
    }

    pub(super) fn check_long_overload(&mut self) {
        let observation = self.observe_windows("overload", OVERLOAD, 5);
        self.expect_no_evacuation(&observation);
    }

    /// The hot shards get `process_factor` times a server's usual processes, without pauses.
    pub(super) fn check_hot_server(&mut self, load: f64, process_factor: f64) {
        let cluster = &mut self.run.cluster;
        let shards = cluster.get_all_shards().iter();
        let shards =
            shards.filter(|&shard: &ShardId| cluster.find_leader(shard) == Some(FAULTY_SERVER));
        let layout = LayoutRequest::Servers(shards.collect());
        let create_directory =
            async move |client: varve_client::Client| client.mkdir("/hot", 0o777, layout).await;
        cluster.run_task(0, create_directory).expect("the cluster is healthy");
        for index in 0..self.run.shape.scale_count(PROCESSES_PER_SERVER * process_factor)
            / usize::from(self.run.shape.server_count)
        {
            cluster.spawn_task(1 + index % (cluster.clients.len() - 1), async move |client| {
                let path = format!("/hot/{index}");
                while client.create(&path, 0o644).await.is_ok()
                    && client.unlink(&path).await.is_ok()
                {}
                panic!("a change of {path} has failed");
            });
        }
        let observation = self.observe_windows("hot server", load, 5);
        self.expect_no_evacuation(&observation);
    }

    pub(super) fn check_rebuild(&mut self) {
        let cluster = &mut self.run.cluster;
        cluster.apply_fault(Fault::KillServer(FAULTY_SERVER));
        let disk = Disk::format_disk(FAULTY_SERVER, cluster.get_config(), Default::default());
        cluster.replace_disk(FAULTY_SERVER, disk);
        cluster.apply_fault(Fault::StartServer(FAULTY_SERVER));
        let observation = self.observe_windows("rebuild", 1.0, 5);
        let window = observation.get_last_window();
        expect!(self.violations, window, observation.evacuated_servers.is_empty());
    }
}
