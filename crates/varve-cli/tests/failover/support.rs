//! A replicated cluster, and a load in which no call may fail.

pub(crate) mod tls_proxy;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use serde_json::Value;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;
use varve_client::proto::LayoutRequest;
use varve_client::{Client, Error};
use varve_cluster::testing::{TestCluster, wait_until};
use varve_cluster::{ClusterSpecification, Redundancy};
use varve_net::AdminRequest;
use varve_proto::MetadataServerId;

pub(crate) const PROGRAM: &str = env!("CARGO_BIN_EXE_varve");
const PROCESS_COUNT: usize = 4;
const FILES_PER_JOB: usize = 4;

pub(crate) fn start_cluster(metadata_server_count: usize) -> TestCluster {
    start_specified_cluster(ClusterSpecification {
        metadata_server_count,
        replica_count: 3,
        ..Default::default()
    })
}

pub(crate) fn start_specified_cluster(specification: ClusterSpecification) -> TestCluster {
    let mut cluster = TestCluster::create(PROGRAM, specification);
    cluster.metadata_server_arguments.push("--enable-fault-injection".into());
    cluster.start_all().unwrap();
    cluster
}

pub(crate) fn send_admin_request(
    cluster: &TestCluster,
    server: MetadataServerId,
    request: AdminRequest,
) {
    cluster.send_admin_request(server.into(), &request).unwrap();
}

pub(crate) fn read_status(cluster: &TestCluster) -> Value {
    cluster.run_command(["status", "--json"]).expect_json()
}

pub(crate) fn run_cluster_command(
    cluster: &TestCluster,
    line: &str,
) -> varve_cluster::testing::CommandOutput {
    let directory = cluster.get_directory().to_str().unwrap();
    cluster.run_command(["cluster"].into_iter().chain(line.split(' ')).chain(["--dir", directory]))
}

#[track_caller]
pub(crate) fn wait_until_healthy(cluster: &TestCluster) {
    wait_until("the cluster is healthy", || read_status(cluster)["healthy"] == true);
}

pub(crate) fn fetch_redundancy(cluster: &TestCluster) -> Redundancy {
    cluster.fetch_redundancy().unwrap().expect("a running server replicates")
}

#[track_caller]
pub(crate) fn wait_for_redundancy(
    cluster: &TestCluster,
    description: &str,
    condition: impl Fn(&Redundancy) -> bool,
) {
    wait_until(description, || {
        std::thread::sleep(Duration::from_millis(100));
        cluster.fetch_redundancy().unwrap().as_ref().is_some_and(&condition)
    });
}

/// Returns the servers that should hold shard 0, the preferred leader first.
pub(crate) fn get_first_targets(cluster: &TestCluster) -> [MetadataServerId; 3] {
    fetch_redundancy(cluster).map.groups[0].targets.clone().try_into().unwrap()
}

#[derive(Default)]
struct LoadState {
    is_stopped: AtomicBool,
    job_counts: [AtomicUsize; PROCESS_COUNT],
    longest_call_milliseconds: AtomicU64,
}

impl LoadState {
    async fn run_call<T>(&self, call: impl Future<Output = Result<T, Error>>) -> T {
        let start_time = Instant::now();
        let output = call.await.unwrap();
        self.longest_call_milliseconds.fetch_max(start_time.elapsed().as_millis() as u64, Relaxed);
        output
    }

    /// Each job changes and reads a directory that is striped over all servers.
    async fn run_jobs(self: Arc<Self>, client: Client, process: usize) {
        while !self.is_stopped.load(Relaxed) {
            let job = self.job_counts[process].load(Relaxed);
            let run = format!("/scratch/{process}-{job}");
            let archived = format!("/archive/{process}-{job}");
            self.run_call(client.mkdir(&run, 0o755, LayoutRequest::StripeCount(-1))).await;
            for index in 0..FILES_PER_JOB {
                let temporary = format!("{run}/{index}.tmp");
                self.run_call(client.create(&temporary, 0o644)).await;
                self.run_call(client.rename(&temporary, format!("{run}/{index}"))).await;
            }
            self.run_call(client.rename(&run, &archived)).await;
            assert_eq!(self.run_call(client.stat(&archived)).await.size, FILES_PER_JOB as u64);
            self.job_counts[process].fetch_add(1, Relaxed);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}

pub(crate) struct Load {
    runtime: Runtime,
    state: Arc<LoadState>,
    processes: Vec<JoinHandle<()>>,
}

impl Load {
    pub(crate) fn start_jobs(cluster: &TestCluster) -> Self {
        cluster.run_successfully(["mkdir", "--stripe-count=-1", "/scratch", "/archive"]);
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).enable_all().build().unwrap();
        let state = Arc::<LoadState>::default();
        let start_process = |process| {
            let _context = runtime.enter();
            let client = Client::from_cluster_file(cluster.get_config_path()).unwrap();
            runtime.spawn(state.clone().run_jobs(client, process))
        };
        let processes = (0..PROCESS_COUNT).map(start_process).collect();
        let load = Self { runtime, state, processes };
        load.wait_for_progress();
        load
    }

    fn get_job_counts(&self) -> [usize; PROCESS_COUNT] {
        self.state.job_counts.each_ref().map(|count| count.load(Relaxed))
    }

    #[track_caller]
    pub(crate) fn wait_for_progress(&self) {
        let expected_counts = self.get_job_counts().map(|count| count + 10);
        wait_until("every process has completed 10 further jobs", || {
            assert!(!self.processes.iter().any(JoinHandle::is_finished), "a call has failed");
            self.get_job_counts().iter().zip(expected_counts).all(|(count, least)| *count >= least)
        });
    }

    /// Stops the load, and checks that the namespace holds exactly the acknowledged jobs.
    #[track_caller]
    pub(crate) fn verify_jobs(mut self, cluster: &TestCluster) {
        self.wait_for_progress();
        self.state.is_stopped.store(true, Relaxed);
        self.processes.drain(..).for_each(|process| self.runtime.block_on(process).unwrap());
        let mut expected_lines = BTreeSet::new();
        for (process, job_count) in self.get_job_counts().into_iter().enumerate() {
            for path in (0..job_count).map(|job| format!("/archive/{process}-{job}")) {
                expected_lines.extend((0..FILES_PER_JOB).map(|it| format!("{path}/{it}\tf\t1")));
                expected_lines.insert(format!("{path}\td\t-"));
            }
        }
        let listing = cluster.run_successfully(["find", "/archive", "--tsv"]);
        assert_eq!(listing.lines().map(str::to_owned).collect::<BTreeSet<_>>(), expected_lines);
        assert_eq!(cluster.run_successfully(["ls", "/scratch"]), "");
        cluster.run_successfully(["fsck"]);
        let milliseconds = self.state.longest_call_milliseconds.load(Relaxed);
        println!("the longest call took {milliseconds} ms");
    }
}
