//! What an overload run does to the cluster, and what it then expects.

use std::time::Duration;

use varve_proto::{MetadataServerId, MetadataServerSet};

use self::slow_servers::{Slowness, USUAL_STALLS};
use super::workload::flood_cluster;
use super::{LoadShape, LoadedCluster, PROCESSES_PER_SERVER, Window};
use crate::fault::Fault;
use crate::scheduler::Machine;
use crate::server::Stalls;

/// These two are multiples of the usual rate.
const OVERLOAD: f64 = 4.0;
const MIN_PEAK_LOAD: f64 = 5.0 / 3.0;
const FAULTY_SERVER: MetadataServerId = MetadataServerId(2);
const MAX_REQUESTS_PER_OPERATION: f64 = 2.2;
const MAX_FAILOVER_CALL_DURATION: Duration = Duration::from_secs(2);
const MAX_FAULTLESS_CALL_DURATION: Duration = Duration::from_secs(2);
const MAX_HANDOVER_CALL_DURATION: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// Four times the usual load, and then its backlog.
    Overload,
    /// A server loses power during that overload.
    OverloadWithLostServer,
    /// One client runs half as many processes as all others, without pauses.
    Flood,
    /// One server's link has a quarter of its capacity for 10 s, which is less than the load needs.
    SlowLink,
    /// The same, with an eighth of its capacity.
    VerySlowLink,
    /// All links have a quarter of their capacity for 10 s.
    SlowNetwork,
    KilledServer,
    PausedServer,
    /// A server loses its peers, but not its clients.
    IsolatedServer,
    HungDisk,
    /// A server runs for 10 ms in every 20 ms.
    SlowServer,
    /// A server stalls for 30 ms in every 100 ms, on fast hardware.
    StalledServer,
    /// The same for 10 ms in every 200 ms.
    BrieflyStalledServer,
    /// The same for 100 ms in every second.
    RarelyStalledServer,
    /// The same at random times and for random durations.
    RandomlyStalledServer,
    /// The packets that a server sends take at least 5 ms longer.
    DistantServer,
    TwoStalledServers,
    /// Every 5 s, another server is the one that stalls.
    RotatingStalls,
    /// All servers stall at random.
    StarvedServers,
    /// One server's link has a quarter of its capacity for 35 s.
    CongestedServer,
    /// Four times the usual load, for 25 s.
    LongOverload,
    /// Further processes load one server's shards without pauses.
    HotServer,
    /// The same with few such processes, near the peak rate.
    SlightlyHotServer,
    /// A server restarts with an empty disk.
    RebuiltServer,
    /// The clients' round trip is 50, 100, 200 and then 300 ms longer, at two thirds of the load.
    DistantClients,
    /// A tenth of the clients stall for 200 ms in every 300 ms, and then for longer than a lease term.
    StalledClients,
    /// All clients connect again, with empty caches.
    ColdStart,
    /// One server's link has an eighth of its capacity for 200 ms, and later for 400 and 800 ms.
    BriefCongestion,
    /// A server hands over its shards, restarts, and receives them back.
    RestartedServer,
    /// All servers lose power for 2 s, and one stays down.
    PowerLoss,
}

/// The expectations that a run has not met.
#[derive(Default)]
struct Violations(Vec<String>);

/// Records `$condition` unless it holds for `$window`.
macro_rules! expect {
    ($violations:expr, $window:expr, $($condition:expr),+) => {
        $(let holds: bool = $condition;
        if !holds {
            $violations.0.push(format!("not {} in {}", stringify!($condition), $window));
        })+
    };
}

mod slow_servers;

impl Violations {
    /// Expects that nothing in `window` was taken for a failure.
    fn expect_no_failure(&mut self, window: &Window) {
        expect!(self, window, window.errors.is_empty(), window.map_change_count == 0);
        expect!(self, window, window.recovery_count == 0, window.connection_count == 0);
    }

    fn expect_no_added_messages(&mut self, window: &Window, usual: &Window) {
        // Heartbeats and relayed renewals, at most a fifth of the usual bytes, do not fall with the rate.
        let periodic_bytes =
            usual.peer_bytes_per_operation / 5.0 * (usual.rate / window.rate - 1.0).max(0.0);
        expect!(self, window, window.requests_per_operation <= MAX_REQUESTS_PER_OPERATION);
        expect!(
            self,
            window,
            window.peer_bytes_per_operation
                <= usual.peer_bytes_per_operation * 1.1 + periodic_bytes
        );
    }

    fn expect_usual_service(&mut self, window: &Window, usual: &Window) {
        expect!(self, window, window.errors.is_empty(), window.leader_change_count == 0);
        expect!(
            self,
            window,
            window.rate >= window.offered_rate * 0.98,
            window.p99 <= usual.p99 * 3 / 2
        );
    }
}

impl Scenario {
    /// Returns the unmet expectations. A wrong answer panics.
    pub fn run_scenario(
        self,
        shape: LoadShape,
        mut report_window: impl FnMut(&Window),
    ) -> Vec<String> {
        let mut violations = Violations::default();
        let mut run = LoadedCluster::start_load(shape, &mut report_window);
        run.run_window("warm-up", 1.0, 2);
        let usual = run.run_window("usual load", 1.0, 3);
        violations.expect_no_failure(&usual);
        violations.expect_no_added_messages(&usual, &usual);
        violations.expect_usual_service(&usual, &usual);
        let mut check = Check { run, usual, violations };
        match self {
            Self::Overload => check.check_overload(),
            Self::OverloadWithLostServer => check.check_overload_with_lost_server(),
            Self::SlowLink => check.check_slow_links(FAULTY_SERVER.into(), 4),
            Self::VerySlowLink => check.check_slow_links(FAULTY_SERVER.into(), 8),
            Self::SlowNetwork => check.check_slow_links(check.run.cluster.get_all_servers(), 4),
            Self::Flood => check.check_flood(),
            Self::KilledServer => check.check_failover([Fault::KillServer(FAULTY_SERVER)]),
            Self::PausedServer => check.check_failover([Fault::PauseServer(FAULTY_SERVER)]),
            Self::IsolatedServer => {
                check.check_failover((0..shape.server_count).flat_map(cut_off_peer))
            }
            Self::HungDisk => check
                .check_failover([Fault::SetDiskLatency(FAULTY_SERVER, Duration::from_secs(1000))]),
            Self::SlowServer => check.check_slow_server(),
            Self::StalledServer => check.check_stalls(USUAL_STALLS),
            Self::BrieflyStalledServer => check.check_stalls(Stalls::from_millis(10, 200)),
            Self::RarelyStalledServer => check.check_stalls(Stalls::from_millis(100, 1000)),
            Self::RandomlyStalledServer => {
                check.check_stalls(Stalls { is_random: true, ..Stalls::from_millis(30, 200) })
            }
            Self::DistantServer => check.check_slow_servers(
                FAULTY_SERVER.into(),
                Slowness::Latency(Duration::from_millis(5)),
            ),
            Self::TwoStalledServers => check.check_slow_servers(
                [MetadataServerId(0), FAULTY_SERVER].into_iter().collect(),
                Slowness::Stalls(USUAL_STALLS),
            ),
            Self::RotatingStalls => check.check_rotating_stalls(),
            Self::CongestedServer => check.check_congested_server(),
            Self::LongOverload => check.check_long_overload(),
            Self::HotServer => check.check_hot_server(1.0, 6.0),
            Self::SlightlyHotServer => check.check_hot_server(2.0, 0.7),
            Self::RebuiltServer => check.check_rebuild(),
            Self::StarvedServers => check.check_starved_servers(),
            Self::DistantClients => check.check_distant_clients(),
            Self::StalledClients => check.check_stalled_clients(),
            Self::ColdStart => {
                let window = check.run.run_cold_start();
                check.expect_short_calls(window)
            }
            Self::BriefCongestion => check.check_brief_congestion(),
            Self::RestartedServer => check.check_restart(),
            Self::PowerLoss => check.check_power_loss(),
        }
        check.violations.0
    }
}

fn cut_off_peer(index: u8) -> [Fault; 2] {
    let [server, peer] = [FAULTY_SERVER, MetadataServerId(index)].map(Machine::Server);
    [(server, peer), (peer, server)].map(|(source, destination)| Fault::SetLinkBlocked {
        source,
        destination,
        is_blocked: true,
    })
}

struct Check<'a> {
    run: LoadedCluster<'a>,
    usual: Window,
    violations: Violations,
}

impl Check<'_> {
    fn run_overload(&mut self, seconds: u64) -> Window {
        let Self { run, usual, violations } = self;
        let window = run.run_window("overload", OVERLOAD, seconds);
        violations.expect_no_failure(&window);
        violations.expect_no_added_messages(&window, usual);
        expect!(violations, window, window.rate >= usual.offered_rate * MIN_PEAK_LOAD);
        window
    }

    /// Shortens the backlog, which only makes the run cheaper, and waits for its end.
    fn end_overload(&mut self) {
        let Self { run, usual, violations } = self;
        run.generator.borrow_mut().backlog /= 8.0;
        let window = run.run_window_until("backlog", 1.0, |run, elapsed_time| {
            run.generator.borrow().backlog < 2.0 || elapsed_time.as_secs() >= 10
        });
        expect!(violations, window, window.errors.is_empty(), window.leader_change_count == 0);
        expect!(violations, window, window.duration.as_secs() < 10);
        run.run_window("after the backlog", 1.0, 2);
        violations.expect_usual_service(&run.run_window("usual load", 1.0, 2), usual);
    }

    fn check_overload(&mut self) {
        self.run_overload(6);
        self.end_overload();
    }

    fn check_overload_with_lost_server(&mut self) {
        let peak = self.run_overload(3);
        let Self { run, violations, .. } = self;
        run.cluster.apply_fault(Fault::CutPower(FAULTY_SERVER));
        let window = run.run_window("failover", OVERLOAD, 3);
        let lost_shard_count = u64::from(run.shape.shards_per_server);
        expect!(
            violations,
            window,
            window.errors.is_empty(),
            window.leader_change_count == lost_shard_count
        );
        let window = run.run_window("without the server", OVERLOAD, 3);
        expect!(violations, window, window.errors.is_empty(), window.leader_change_count == 0);
        // A successor has five shards instead of four, so about 80% remain.
        expect!(violations, window, window.rate >= peak.rate * 0.75);
        self.end_overload();
    }

    fn slow_links(&mut self, servers: MetadataServerSet, divisor: u32) {
        let capacity =
            self.run.cluster.environment.network.capacity.as_mut().expect("it is limited");
        servers.iter().for_each(|server| capacity.slow_link(server.to_index(), divisor));
    }

    fn check_slow_links(&mut self, servers: MetadataServerSet, divisor: u32) {
        self.slow_links(servers, divisor);
        let Self { run, usual, violations } = self;
        let windows = ["slow links, first half", "slow links, second half"]
            .map(|name| run.run_window(name, 1.0, 5));
        windows.iter().for_each(|window| violations.expect_no_failure(window));
        let [_, window] = windows;
        violations.expect_no_added_messages(&window, usual);
        expect!(
            violations,
            window,
            window.rate * f64::from(divisor) >= usual.offered_rate * MIN_PEAK_LOAD
        );
        self.slow_links(servers, 1);
        self.end_overload();
    }

    fn check_flood(&mut self) {
        let Self { run, violations, .. } = self;
        let tasks =
            Vec::from_iter((0..run.shape.scale_count(PROCESSES_PER_SERVER / 2.0)).map(|index| {
                run.cluster.spawn_task(0, async move |client| flood_cluster(client, index).await)
            }));
        let window = run.run_window("flood", 1.0, 5);
        violations.expect_no_failure(&window);
        expect!(
            violations,
            window,
            window.rate >= window.offered_rate * 0.95,
            window.p99.as_millis() < 300
        );
        expect!(violations, window, tasks.iter().all(|task| !task.is_finished()));
    }

    fn check_failover(&mut self, faults: impl IntoIterator<Item = Fault>) {
        let Self { run, usual, violations } = self;
        faults.into_iter().for_each(|fault| run.cluster.apply_fault(fault));
        let failover = run.run_window("failover", 1.0, 2);
        let lost_shard_count = u64::from(run.shape.shards_per_server);
        expect!(violations, failover, failover.leader_change_count == lost_shard_count);
        let third_second = run.run_window("third second", 1.0, 1);
        expect!(violations, third_second, third_second.rate >= third_second.offered_rate * 0.9);
        for window in [failover, third_second, run.run_window("after the failover", 1.0, 4)] {
            expect!(
                violations,
                window,
                window.errors.is_empty(),
                window.longest_call <= MAX_FAILOVER_CALL_DURATION
            );
        }
        let window = run.run_window("usual load", 1.0, 2);
        violations.expect_usual_service(&window, usual);
        expect!(violations, window, window.longest_call <= MAX_FAILOVER_CALL_DURATION);
    }

    fn check_restart(&mut self) {
        let Self { run, usual, violations } = self;
        run.cluster.begin_shutdown(FAULTY_SERVER);
        let handover = run.run_window_until("handover", 1.0, |run, elapsed_time| {
            let host = run.cluster.get_host(FAULTY_SERVER).expect("the server runs");
            host.get_replicator().is_ready_to_stop() || elapsed_time.as_secs() >= 10
        });
        expect!(violations, handover, handover.duration.as_secs() < 10);
        run.cluster.apply_fault(Fault::KillServer(FAULTY_SERVER));
        let absence = run.run_window("without the server", 1.0, 1);
        run.cluster.apply_fault(Fault::StartServer(FAULTY_SERVER));
        let recovery = run.run_window("return of the shards", 1.0, 12);
        let shard_count = u64::from(run.shape.shards_per_server);
        for (window, leader_change_count) in
            [(handover, shard_count), (absence, 0), (recovery, shard_count)]
        {
            expect!(
                violations,
                window,
                window.errors.is_empty(),
                window.leader_change_count == leader_change_count,
                window.longest_call <= MAX_HANDOVER_CALL_DURATION
            );
        }
        violations.expect_usual_service(&run.run_window("usual load", 1.0, 2), usual);
    }

    fn check_power_loss(&mut self) {
        let Self { run, violations, .. } = self;
        let servers = run.cluster.get_all_servers();
        servers.iter().for_each(|server| run.cluster.apply_fault(Fault::CutPower(server)));
        run.cluster.run_for(Duration::from_secs(2));
        for server in (servers - FAULTY_SERVER.into()).iter() {
            run.cluster.apply_fault(Fault::StartServer(server));
        }
        let windows = [(); 5].map(|()| run.run_window("after the start", 1.0, 1));
        for window in &windows {
            expect!(violations, window, window.errors.is_empty());
        }
        let [.., window] = windows;
        expect!(violations, window, window.rate >= window.offered_rate * 0.9);
    }

    fn expect_full_rate(&mut self, windows: &[Window]) {
        for window in windows {
            expect!(
                self.violations,
                window,
                window.errors.is_empty(),
                window.rate >= window.offered_rate * 0.95
            );
        }
    }

    fn expect_short_calls(&mut self, window: Window) {
        expect!(self.violations, window, window.longest_call <= MAX_FAULTLESS_CALL_DURATION);
        self.expect_full_rate(&[window]);
    }

    fn check_distant_clients(&mut self) {
        for round_trip in [50, 100, 200, 300].map(Duration::from_millis) {
            // At 300 ms, the processes could not make the calls of the usual load.
            let window = self.run.run_with_distant_clients(round_trip, 2.0 / 3.0);
            self.expect_short_calls(window);
        }
    }

    fn check_stalled_clients(&mut self) {
        for (stall_milliseconds, period_milliseconds) in [(200, 300), (1200, 3000)] {
            let window = self.run.run_with_stalled_clients(stall_milliseconds, period_milliseconds);
            self.expect_short_calls(window);
        }
    }

    fn check_brief_congestion(&mut self) {
        for milliseconds in [200, 400, 800] {
            self.slow_links(FAULTY_SERVER.into(), 8);
            self.run.run_window_until("congestion", 1.0, |_, elapsed_time| {
                elapsed_time.as_millis() >= milliseconds
            });
            self.slow_links(FAULTY_SERVER.into(), 1);
            let window = self.run.run_window("after the congestion", 1.0, 4);
            self.expect_short_calls(window);
        }
    }

    fn check_slow_server(&mut self) {
        let window = self.run.run_window_until("slow server", 1.0, |run, elapsed_time| {
            match elapsed_time.as_millis() % 20 {
                0 => run.cluster.apply_fault(Fault::ResumeServer(FAULTY_SERVER)),
                10 => run.cluster.apply_fault(Fault::PauseServer(FAULTY_SERVER)),
                _ => {}
            }
            elapsed_time.as_secs() >= 5
        });
        self.violations.expect_no_failure(&window);
        expect!(self.violations, window, window.rate >= window.offered_rate * 0.98);
    }
}
