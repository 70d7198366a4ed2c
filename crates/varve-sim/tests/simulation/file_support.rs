//! Clusters with data servers, and a file that two clients have open.

use std::rc::Rc;
use std::time::Duration;

use varve_client::{Error, File, OpenOptions};
use varve_proto::{Change, DataChange, DataState};
use varve_sim::{Cluster, ClusterConfig, SimulatedShardAccess, run_campaign};

pub(crate) const OPEN_LEASE_TERM: Duration = Duration::from_secs(3);

/// Panics unless `seed_count` seeds from `first_seed` on pass, and reach all `expected_marks`.
pub(crate) fn check_seeds(first_seed: u64, seed_count: u64, expected_marks: &[&str]) {
    let report = run_campaign(first_seed..first_seed + seed_count, 6, 1);
    assert!(report.failures.is_empty(), "{:#?}", report.failures);
    assert_eq!(report.passed_count, seed_count);
    for name in expected_marks {
        assert!(report.marks.contains_key(name), "no seed reached {name}");
    }
}

/// The cluster has no repair workers.
pub(crate) fn create_config(
    seed: u64,
    data_server_count: u16,
    data_replica_count: u8,
) -> ClusterConfig {
    let is_tracing = std::env::var_os("VARVE_TRACE").is_some();
    ClusterConfig {
        data_server_count,
        data_replica_count,
        is_tracing,
        ..ClusterConfig::new(2, seed)
    }
}

/// Starts a cluster whose open lease term is [`OPEN_LEASE_TERM`].
pub(crate) fn start_with_short_open_lease_term(
    data_server_count: u16,
    data_replica_count: u8,
) -> Cluster {
    let mut config = create_config(1, data_server_count, data_replica_count);
    config.settings.open_lease_term = OPEN_LEASE_TERM;
    Cluster::start_cluster(config)
}

/// Opens `/file` on clients 0 and 1.
pub(crate) fn open_on_both_clients(cluster: &mut Cluster) -> [Rc<File>; 2] {
    [0, 1].map(|index| {
        cluster.run_task(index, async |client| {
            Rc::new(client.open("/file", OpenOptions::READ_WRITE).await.unwrap())
        })
    })
}

/// Returns a cluster with one data server, and a file of five bytes that both clients have open.
pub(crate) fn open_shared_file() -> (Cluster, [Rc<File>; 2]) {
    create_shared_file(start_with_short_open_lease_term(1, 1))
}

/// Writes `first` to a new `/file`, and opens it on both clients.
pub(crate) fn create_shared_file(mut cluster: Cluster) -> (Cluster, [Rc<File>; 2]) {
    cluster.run_task(0, async |client| {
        let file = client.create_and_open("/file", 0o666).await.unwrap();
        file.write_at(0, b"first").await.unwrap();
        file.close().await.unwrap();
    });
    let files = open_on_both_clients(&mut cluster);
    (cluster, files)
}

/// Reads the first 10 bytes on `client`.
pub(crate) fn read_bytes(cluster: &mut Cluster, files: &[Rc<File>], client: usize) -> Vec<u8> {
    let file = files[client].clone();
    cluster.run_task(client, async move |_| file.read_at(0, 10).await.unwrap().into())
}

/// Reads the inode of `file` on client 1.
pub(crate) fn read_data_state(cluster: &mut Cluster, file: &File) -> DataState {
    let inode = file.get_handle().inode;
    cluster.run_task(1, async move |client| {
        client.get_file_state(inode, 0).await.unwrap().data.unwrap()
    })
}

/// Sends `change` from client 1.
pub(crate) fn try_change_data(
    cluster: &mut Cluster,
    file: &File,
    change: DataChange,
) -> Result<(), Error> {
    let inode = file.get_handle().inode;
    cluster.run_task(1, async move |client| {
        client.change(Change::Data { inode, change }).await.map(drop)
    })
}

pub(crate) fn change_data(cluster: &mut Cluster, file: &File, change: DataChange) {
    try_change_data(cluster, file, change).unwrap();
}

/// Runs `cluster` for `duration`, and serves the calls of the workers of `shard`.
pub(crate) fn run_with_workers(
    cluster: &mut Cluster,
    shard: &SimulatedShardAccess,
    duration: Duration,
) {
    let start_time = cluster.get_time();
    while cluster.get_time() - start_time < duration {
        shard.serve_calls(cluster);
        cluster.run_for(Duration::from_millis(10));
    }
}
