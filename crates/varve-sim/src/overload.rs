//! Runs with thousands of processes on links and CPUs of limited capacity. They check that too
//! much load costs only waiting.
//!
//! These runs give each server a link and a CPU of limited capacity, and 2,500 processes that offer it
//! 3,750 cross-server operations per second of the `climate` workload. Routing, pacing and admission
//! are the production code, and every answer is checked. A run prints rates, latencies and messages per
//! operation, and exits 1 if an expectation is not met. No call may fail in any scenario.
//!
//! | Scenario | Expected |
//! |---|---|
//! | `overload`, `slow-link`, `very-slow-link`, `slow-network` | A minimum rate, at most 2.2 requests per operation, no recovery and no change of the map. The usual p99 returns after the backlog |
//! | `overload-with-lost-server` | Only that server's shards move, and 75% of the rate remains |
//! | `flood` | The other clients keep 95% of their rate and a p99 below 300 ms, with no recovery and no change of the map |
//! | `slow-server` | 98% of the rate, with no recovery and no change of the map |
//! | `stalled-server`, `briefly-stalled-server`, `rarely-stalled-server`, `randomly-stalled-server`, `distant-server`, `two-stalled-servers` | After 20 s, at most twice the healthy p99. Three copies and 95% of the rate throughout, and no other server is evacuated |
//! | `congested-server` | It alone is evacuated, and the usual rate and p99 return |
//! | `rotating-stalls`, `starved-servers`, `long-overload`, `hot-server`, `slightly-hot-server`, `rebuilt-server` | No server is evacuated |
//! | `distant-clients`, `stalled-clients`, `cold-start`, `brief-congestion` | 95% of the rate, and no call over 2 s |
//! | `killed-server`, `paused-server`, `isolated-server`, `hung-disk` | 90% of the rate in the third second, and no call over 2 s |
//! | `power-loss` | 90% of the rate in the fifth second after the start |
//! | `restarted-server` | No call over 500 ms. The longest calls miss that limit, which is a known issue |

mod generator;
mod scenario;
mod slow_clients;
mod window;
mod workload;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use varve_client::ClientOptions;

use self::generator::Generator;
pub use self::scenario::Scenario;
use self::window::Totals;
pub use self::window::Window;
use self::workload::{Process, create_projects};
use crate::capacity::Capacity;
use crate::cluster::Cluster;
use crate::config::ClusterConfig;
use crate::scheduler::Event;

/// 3,000 clients with 40,000 processes offer 16 servers 60,000 cross-server operations per second.
const CLIENTS_PER_SERVER: f64 = 187.5;
const PROCESSES_PER_SERVER: f64 = 2500.0;
const RATE_PER_SERVER: f64 = 3750.0;
/// The resolution of the schedule and of the calls' durations.
const STEP: Duration = Duration::from_millis(1);

/// The size of a run. The load per server is the same for all sizes.
#[derive(Debug, Clone, Copy, clap::Args)]
pub struct LoadShape {
    /// The count of metadata servers.
    #[arg(long = "servers", default_value_t = 8, value_parser = clap::value_parser!(u8).range(4..=32))]
    pub server_count: u8,
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..=4))]
    pub shards_per_server: u8,
    /// The count of real clients that each simulated one stands for.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..=100))]
    pub scale: u32,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

impl LoadShape {
    fn scale_count(self, count_per_server: f64) -> usize {
        (count_per_server * f64::from(self.server_count) / f64::from(self.scale)) as usize
    }

    fn create_config(self) -> ClusterConfig {
        let mut config = ClusterConfig {
            shards_per_server: self.shards_per_server.into(),
            replica_count: 3,
            client_options: vec![
                ClientOptions::default();
                1 + self.scale_count(CLIENTS_PER_SERVER)
            ],
            network_latency: Duration::from_millis(2),
            segment_bytes: 256 << 10,
            is_auditing: false,
            ..ClusterConfig::new(self.server_count.into(), self.seed)
        };
        let admission = &mut config.settings.admission;
        for count in [
            &mut admission.initial_limit,
            &mut admission.min_limit,
            &mut admission.queue_bytes,
            &mut admission.iteration_request_count,
            &mut config.host_settings.client_window_packet_count,
            &mut config.host_settings.path_probe_bytes,
        ] {
            *count = count.div_ceil(self.scale as usize);
        }
        config.host_settings.replication.min_probed_request_rate /= u64::from(self.scale);
        config
    }
}

/// A cluster under load. Client 0 has no process.
struct LoadedCluster<'a> {
    cluster: Cluster,
    shape: LoadShape,
    generator: Rc<RefCell<Generator>>,
    report_window: &'a mut dyn FnMut(&Window),
}

impl<'a> LoadedCluster<'a> {
    /// Runs the set-up on unlimited hardware.
    fn start_load(shape: LoadShape, report_window: &'a mut dyn FnMut(&Window)) -> Self {
        let mut cluster = Cluster::start_cluster(shape.create_config());
        cluster.run_task(0, create_projects).expect("the cluster is healthy");
        let generator = Rc::<RefCell<Generator>>::default();
        let process_count = shape.scale_count(PROCESSES_PER_SERVER);
        for client_index in (1..cluster.clients.len()).cycle().take(process_count) {
            let (generator, random) =
                (generator.clone(), cluster.environment.scheduler.random.fork());
            cluster.spawn_task(client_index, async move |client| {
                Process::new(client, client_index, generator, random).run_jobs().await;
            });
        }
        cluster.wait_until(Duration::from_secs(600), |_| {
            match generator.borrow().get_idle_count() {
                count if count == process_count => Ok(()),
                count => Err(format!(
                    "only {count} of {process_count} processes have finished their set-up"
                )),
            }
        });
        cluster.environment.network.capacity =
            Some(Capacity::new(shape.server_count.into(), shape.scale));
        Self { cluster, shape, generator, report_window }
    }

    /// Offers `load` times the usual rate for `seconds`.
    fn run_window(&mut self, name: &'static str, load: f64, seconds: u64) -> Window {
        self.run_window_until(name, load, |_, elapsed_time| elapsed_time.as_secs() >= seconds)
    }

    /// `is_done` is called before each step, with the time since the start of the window.
    fn run_window_until(
        &mut self,
        name: &'static str,
        load: f64,
        mut is_done: impl FnMut(&mut Self, Duration) -> bool,
    ) -> Window {
        let (start_time, start) = (self.cluster.get_time(), Totals::read_totals(&self.cluster));
        let LoadShape { server_count, scale, .. } = self.shape;
        let rate = load * RATE_PER_SERVER * f64::from(server_count);
        while !is_done(self, self.cluster.get_time() - start_time) {
            self.start_due_calls(rate / f64::from(scale) * STEP.as_secs_f64());
            self.cluster.run_for(STEP);
        }
        let (duration, end) =
            (self.cluster.get_time() - start_time, Totals::read_totals(&self.cluster));
        let calls = std::mem::take(&mut self.generator.borrow_mut().calls);
        let window = Window::new(name, duration, rate, scale, calls, [&start, &end]);
        (self.report_window)(&window);
        window
    }

    fn start_due_calls(&mut self, due_count: f64) {
        let mut generator = self.generator.borrow_mut();
        generator.now = self.cluster.get_time();
        generator.backlog += due_count;
        while let Some(index) = generator.start_due_process() {
            self.cluster
                .environment
                .scheduler
                .schedule_after(Duration::ZERO, Event::WakeClient(index));
        }
    }
}
