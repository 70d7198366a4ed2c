//! File contents: the quick seeded set, and a scenario for each bug that the seeds have found.

use std::time::Duration;

use varve_client::{File, OpenOptions};
use varve_proto::{Errno, STRIPE_UNIT_BYTES};
use varve_sim::{Cluster, ClusterConfig, DataFault, FIRST_FILE_SEED, Fault, Machine, run_campaign};

use crate::support::{MILLISECOND, SECOND};

const SEED_COUNT: u64 = 1000;
const HOLD_TERM: Duration = Duration::from_secs(3);

const EXPECTED_MARKS: &[&str] = &[
    "data_server_crashed_inside_an_operation",
    "lease_holder_silent",
    "lock_taken_from_silent_node",
    "silent_node_got_estale",
    "write_got_enospc",
];

#[test]
fn quick_file_seeds_pass() {
    let report = run_campaign(FIRST_FILE_SEED..FIRST_FILE_SEED + SEED_COUNT, 6, 1);
    assert!(report.failures.is_empty(), "{:#?}", report.failures);
    assert_eq!(report.passed_count, SEED_COUNT);
    for name in EXPECTED_MARKS {
        assert!(report.marks.contains_key(name), "no seed reached {name}");
    }
}

/// Returns a cluster with one data server, and a file of five bytes that both clients have open.
fn open_shared_file() -> (Cluster, [File; 2]) {
    let mut config = ClusterConfig { data_server_count: 1, ..ClusterConfig::new(2, 1) };
    config.settings.hold_term = HOLD_TERM;
    config.is_tracing = std::env::var_os("VARVE_TRACE").is_some();
    let mut cluster = Cluster::start_cluster(config);
    cluster.run_task(0, async |client| {
        let file = client.create_and_open("/file", 0o666).await.unwrap();
        file.write_at(0, b"first").await.unwrap();
        file.close().await.unwrap();
    });
    let files = [0, 1].map(|index| {
        cluster.run_task(index, async |client| {
            client.open("/file", OpenOptions::READ_WRITE).await.unwrap()
        })
    });
    (cluster, files)
}

fn block_data_link(cluster: &mut Cluster, client: usize, is_blocked: bool) {
    let source = Machine::Client(client);
    cluster.apply_fault(Fault::SetLinkBlocked {
        source,
        destination: Machine::DataServer(0),
        is_blocked,
    });
}

#[test]
fn expired_append_does_not_take_an_aborted_lease_for_a_truncation() {
    let (mut cluster, mut files) = open_shared_file();
    for _ in 0..2 {
        let mut clients = 0..;
        files = files.map(|file| {
            cluster.run_task(clients.next().unwrap(), async |_| {
                file.append(b"line").await.unwrap();
                file
            })
        });
    }
    let [slow_file, other_file] = files;
    block_data_link(&mut cluster, 0, true);
    let append = cluster.spawn_task(0, async move |_| slow_file.append(b"late").await);
    cluster.run_for(HOLD_TERM + SECOND);
    cluster.apply_fault(Fault::DataServer(0, DataFault::SetFull(true)));
    cluster.run_task(1, async move |_| {
        other_file.write_at(STRIPE_UNIT_BYTES, b"discarded").await.unwrap();
        assert_eq!(other_file.close().await.unwrap_err(), Errno::ENOSPC);
    });
    cluster.apply_fault(Fault::DataServer(0, DataFault::SetFull(false)));
    cluster.run_for(100 * MILLISECOND);
    block_data_link(&mut cluster, 0, false);
    let error = cluster.finish_task(&append).unwrap_err();
    assert!(error.is_retryable(), "{error}");
}
