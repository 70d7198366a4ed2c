//! Clusters, clients and test data.

use std::path::PathBuf;
use std::time::Duration;

use varve_client::{Client, ClientOptions, Connector, Error, File, OpenOptions};
use varve_cluster::ClusterSpecification;
use varve_cluster::testing::TestCluster;
use varve_net::ServerAddress;

pub(crate) const MIB: usize = 1 << 20;
/// Long enough for a loaded machine. Calls that are expected to fail use `SHORT_TIMEOUT`.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(120);
pub(crate) const SHORT_TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const SHORT_OPEN_LEASE_TERM_SECONDS: u16 = 3;

/// Creates a cluster of two metadata servers, with a short open lease term, without starting it.
fn create_inline_cluster(data_server_count: usize) -> TestCluster {
    let specification =
        ClusterSpecification { metadata_server_count: 2, data_server_count, ..Default::default() };
    let cluster = TestCluster::create(env!("CARGO_BIN_EXE_varve"), specification);
    let mut config = cluster.load_config().unwrap();
    config.hold_term_seconds = SHORT_OPEN_LEASE_TERM_SECONDS.try_into().ok();
    config.save_file(&cluster.get_config_path()).unwrap();
    cluster
}

/// Starts a cluster with the default `inline_file_bytes`.
pub(crate) fn start_inline_cluster(data_server_count: usize) -> TestCluster {
    let cluster = create_inline_cluster(data_server_count);
    cluster.start_all().unwrap();
    cluster
}

/// Like [`create_inline_cluster`], but files of all sizes use the data servers.
pub(crate) fn create_cluster(data_server_count: usize) -> TestCluster {
    let cluster = create_inline_cluster(data_server_count);
    cluster.disable_inline_files();
    cluster
}

/// Like [`create_cluster`], with two copies of file contents.
pub(crate) fn create_mirrored_cluster(data_server_count: usize) -> TestCluster {
    let cluster = create_cluster(data_server_count);
    let mut config = cluster.load_config().unwrap();
    config.data_replica_count = 2;
    config.save_file(&cluster.get_config_path()).unwrap();
    cluster
}

pub(crate) fn start_cluster(data_server_count: usize) -> TestCluster {
    let cluster = create_cluster(data_server_count);
    cluster.start_all().unwrap();
    cluster
}

pub(crate) fn create_client(cluster: &TestCluster) -> Client {
    let options = ClientOptions { timeout: Some(TIMEOUT), ..ClientOptions::default() };
    Connector::from_cluster_file(cluster.get_config_path()).unwrap().create_client(options)
}

/// Returns a client that is connected to every data server, so its files use them all.
pub(crate) async fn connect_client(cluster: &TestCluster) -> Client {
    let client = create_client(cluster);
    let is_connected = async || client.get_data_server_statuses().await.iter().all(Result::is_ok);
    wait_until("all data servers are connected", is_connected).await;
    client
}

pub(crate) async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = std::time::Instant::now() + TIMEOUT;
    while !condition().await {
        assert!(std::time::Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

pub(crate) fn get_data_server(index: u16) -> ServerAddress {
    ServerAddress::from_data_index(index)
}

/// Returns the data servers of `file`, in stripe order.
pub(crate) async fn get_stripe_servers(client: &Client, file: &File) -> Vec<ServerAddress> {
    let state = client.get_file_state(file.get_handle().inode, 0).await.unwrap();
    state
        .data
        .unwrap()
        .layout
        .stripes
        .iter()
        .map(|stripe| get_data_server(stripe.get_primary().server.0))
        .collect()
}

/// Returns bytes that depend on `seed`, none of which is zero.
pub(crate) fn generate_bytes(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes.iter_mut().for_each(|byte| *byte |= 1);
    bytes
}

pub(crate) async fn write_file(client: &Client, path: &str, contents: &[u8]) -> Result<(), Error> {
    let file = client.create_and_open(path, 0o644).await?;
    file.write_at(0, contents).await?;
    file.close().await
}

/// Reads in pieces that straddle stripe units, and sequentially, so that read-ahead runs.
pub(crate) async fn read_contents(file: &File) -> Result<Vec<u8>, Error> {
    let mut contents = Vec::new();
    loop {
        let piece = file.read_at(contents.len() as u64, 300_000).await?;
        if piece.is_empty() {
            return Ok(contents);
        }
        contents.extend_from_slice(&piece);
    }
}

pub(crate) async fn read_file(client: &Client, path: &str) -> Result<Vec<u8>, Error> {
    read_contents(&client.open(path, OpenOptions::READ).await?).await
}

/// Unlike `assert_eq!`, prints one offset and not megabytes.
#[track_caller]
pub(crate) fn assert_same_bytes(actual: &[u8], expected: &[u8], context: impl std::fmt::Debug) {
    if actual != expected {
        let offset = actual.iter().zip(expected).position(|(left, right)| left != right);
        let (length, expected_length) = (actual.len(), expected.len());
        panic!("{context:?}: {length} bytes, expected {expected_length}; difference at {offset:?}");
    }
}

/// Returns the object files in all data servers' directories.
pub(crate) fn list_object_paths(cluster: &TestCluster) -> Vec<PathBuf> {
    let list_paths = |path: PathBuf| std::fs::read_dir(path).unwrap().map(|it| it.unwrap().path());
    let server_count = cluster.load_config().unwrap().data_servers.len() as u16;
    let directories = (0..server_count).map(|i| cluster.get_server_directory(get_data_server(i)));
    directories.flat_map(|path| list_paths(path.join("objects"))).flat_map(list_paths).collect()
}
