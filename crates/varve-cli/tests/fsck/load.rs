//! Checks while clients change the namespace.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::task::JoinSet;
use varve_check::history::Recorder;
use varve_check::linearizability::{CheckOptions, check_history};
use varve_check::workload::{GeneratorOptions, Workload, read_initial_state};
use varve_client::Client;
use varve_cluster::testing::{TestCluster, wait_until};
use varve_proto::{MetadataServerId, Name};

use crate::fixture::*;

/// Contended callers in `/load0` to `/load3`.
pub(crate) struct Load {
    tasks: JoinSet<()>,
    is_stopping: Arc<AtomicBool>,
    recorder: Recorder,
}

impl Load {
    pub(crate) async fn start(client: &Client) -> Self {
        let recorder = Recorder::new(read_initial_state(client).await.unwrap(), || 0);
        let (mut tasks, is_stopping) = (JoinSet::new(), Arc::new(AtomicBool::new(false)));
        for seed in 0..4 {
            let (name, options) =
                (Name::new(format!("load{seed}")).ok(), GeneratorOptions::default());
            let workload =
                Workload::create_directories(client, recorder.clone(), name, options, seed);
            let workload = Arc::new(workload.await.unwrap());
            for _ in 0..8 {
                let (workload, client, is_stopping) =
                    (workload.clone(), client.clone(), is_stopping.clone());
                tasks.spawn(async move {
                    while !is_stopping.load(Ordering::Relaxed) {
                        workload.run_operation(&client).await;
                    }
                });
            }
        }
        Self { tasks, is_stopping, recorder }
    }

    async fn finish_and_check_history(self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.tasks.join_all().await;
        check_history(&self.recorder.get_history(), &CheckOptions::default()).unwrap();
    }
}

/// Repeats the check until ten snapshots have caught half-applied transactions.
fn assert_faults_under_load(cluster: &TestCluster, expected_faults: &[&str]) {
    let mut caught_count = 0;
    wait_until("snapshots have caught half-applied transactions", || {
        let report = run_fsck(cluster, &[]);
        assert_eq!(list_faults(&report), expected_faults);
        caught_count += usize::from(report["half_applied_count"] != 0);
        caught_count == 10
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_checks_under_load_report_nothing() {
    let cluster = start_cluster(5);
    let load = Load::start(&create_client(&cluster)).await;
    delay_peer_input(&cluster, 2).await;
    std::thread::scope(|scope| {
        scope.spawn(|| assert_faults_under_load(&cluster, &[]));
        assert_faults_under_load(&cluster, &[]);
    });
    load.finish_and_check_history().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damage_is_found_and_repaired_under_load() {
    let fixture = Fixture::start().await;
    fixture.change_stores(|stores| stores.set_entry(1, "/one", "link", None));
    let load = Load::start(&create_client(&fixture.cluster)).await;
    delay_peer_input(&fixture.cluster, 2).await;
    assert_faults_under_load(&fixture.cluster, &["wrong_link_count /two/linked"]);
    let report = run_fsck(&fixture.cluster, &["--repair"]);
    assert_eq!((&report["clean"], &report["repair"]["update_count"]), (&true.into(), &1.into()));
    load.finish_and_check_history().await;
}

#[test]
fn unreachable_server_is_a_retryable_failure() {
    let cluster = start_cluster(3);
    cluster.kill_server(MetadataServerId(2)).unwrap();
    cluster.run_command(["fsck"]).expect_failure(75, &["metadata server 2 is unreachable"]);
}

#[test]
fn check_waits_for_a_server_until_its_timeout() {
    let cluster = start_cluster(3);
    cluster.kill_server(MetadataServerId(2)).unwrap();
    let start_time = std::time::Instant::now();
    cluster.run_command(["fsck", "--timeout", "5"]).expect_failure(75, &["metadata server 2"]);
    assert!(start_time.elapsed().as_secs() >= 4, "{:?}", start_time.elapsed());
}

#[test]
fn graceful_restart_gives_no_fault_status() {
    let cluster = start_cluster(2);
    std::thread::scope(|scope| {
        let restarts = scope.spawn(|| {
            for _ in 0..10 {
                cluster.stop_server(MetadataServerId(1)).unwrap();
                cluster.start_all().unwrap();
            }
        });
        while !restarts.is_finished() {
            let output = cluster.run_command(["fsck", "--timeout", "60"]);
            assert!(matches!(output.exit_code, Some(0 | 75)), "{output:#?}");
        }
    });
}
