//! Adding servers to a running cluster, and closing one to new directories.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::runtime::Runtime;
use varve_client::proto::{Errno, LayoutRequest, ShardId, ShardSet};
use varve_client::{Client, Error, OpenOptions};
use varve_cluster::testing::{TestCluster, wait_until};
use varve_net::{ClusterConfig, ServerAddress};

const VARVE: &str = env!("CARGO_BIN_EXE_varve");
const ALL_STRIPES: LayoutRequest = LayoutRequest::StripeCount(-1);

fn create_client(runtime: &Runtime, config_path: &std::path::Path) -> Client {
    let _context = runtime.enter();
    Client::from_cluster_file(config_path).unwrap().with_timeout(Duration::from_secs(120))
}

/// Returns the servers that a new directory with `layout` gets.
async fn probe_placement(client: &Client, layout: LayoutRequest) -> Result<ShardSet, Error> {
    let servers = client.mkdir("/probe", 0o755, layout).await?.handle.shards;
    client.rmdir("/probe").await?;
    Ok(servers)
}

fn wait_for_placement(runtime: &Runtime, client: &Client, expected: ShardSet) {
    wait_until("new directories use the expected servers", || {
        runtime.block_on(probe_placement(client, ALL_STRIPES)).unwrap() == expected
    });
}

/// Runs jobs until `is_stopped`, and then until one has used `server_count` servers.
async fn run_jobs(
    client: Client,
    process: usize,
    is_stopped: Arc<AtomicBool>,
    server_count: usize,
) {
    for job in 0.. {
        let (run, archived) =
            (format!("/scratch/{process}-{job}"), format!("/archive/{process}-{job}"));
        let servers = client.mkdir(&run, 0o755, ALL_STRIPES).await.unwrap().handle.shards;
        for index in 0..6 {
            client.create(format!("{run}/{index}.tmp"), 0o644).await.unwrap();
            client.rename(format!("{run}/{index}.tmp"), format!("{run}/{index}")).await.unwrap();
        }
        client.rename(&run, &archived).await.unwrap();
        assert_eq!(client.stat(&archived).await.unwrap().size, 6);
        if is_stopped.load(Relaxed) && servers.len() == server_count {
            return;
        }
    }
}

#[test]
fn running_client_uses_added_metadata_servers_without_an_error() {
    let (cluster, runtime) = (TestCluster::start(VARVE, 1, 0), Runtime::new().unwrap());
    let client = create_client(&runtime, &cluster.get_config_path());
    cluster.run_successfully(["mkdir", "/scratch", "/archive"]);
    let is_stopped = Arc::new(AtomicBool::new(false));
    let start_process =
        |process| runtime.spawn(run_jobs(client.clone(), process, is_stopped.clone(), 5));
    let processes: Vec<_> = (0..8).map(start_process).collect();
    let directory = cluster.get_directory().to_str().unwrap();
    for count in ["2", "5"] {
        cluster.run_successfully([
            "cluster",
            "grow",
            "--dir",
            directory,
            "--metadata-servers",
            count,
        ]);
    }
    is_stopped.store(true, Relaxed);
    processes.into_iter().for_each(|process| runtime.block_on(process).unwrap());

    let statuses = runtime.block_on(client.get_cluster_status());
    assert_eq!(statuses.iter().flatten().count(), 5);
    cluster.run_successfully(["fsck"]);
    let output =
        cluster.run_command(["cluster", "grow", "--dir", directory, "--metadata-servers", "3"]);
    assert!(
        output.stderr.contains("cannot reduce the 5 metadata servers to 3"),
        "{}",
        output.stderr
    );
}

#[test]
fn servers_and_clients_with_the_old_cluster_file_learn_of_an_added_server() {
    let (cluster, runtime) = (TestCluster::start(VARVE, 3, 0), Runtime::new().unwrap());
    let (path, old_config) = (cluster.get_config_path(), cluster.load_config().unwrap());
    let (absent, added) = (ShardId(2), ShardId(3));
    cluster.kill_server(absent.to_unreplicated_server()).unwrap();
    let address = format!("127.0.0.1:{}", cluster.get_spare_port(0));
    cluster.run_successfully(["grow", "--metadata-servers", &address]);
    cluster.format_server(added.to_unreplicated_server()).unwrap();
    cluster.start_server(added.to_unreplicated_server()).unwrap();
    cluster.run_successfully(["mkdir", "--servers", "3", "/on-added"]);

    let new_config = ClusterConfig::load_file(&path).unwrap();
    old_config.save_file(&path).unwrap();
    cluster.start_server(absent.to_unreplicated_server()).unwrap();
    cluster.run_successfully(["mkdir", "--servers", "2", "/on-absent"]);
    let client = create_client(&runtime, &path);
    runtime.block_on(async {
        client.create("/on-absent/file", 0o644).await.unwrap();
        let changed = client.rename("/on-absent/file", "/on-added/file").await.unwrap();
        assert_eq!(changed.participant_count, 2);
        client.stat("/on-added/file").await.unwrap();
    });
    let output = cluster.run_command(["fsck"]);
    assert!(output.stderr.contains("lists 3 metadata servers"), "{}", output.stderr);
    let output = cluster.run_command(["grow", "--metadata-servers", "127.0.0.1:1"]);
    assert!(output.stderr.contains("is outdated"), "{}", output.stderr);

    // No running process has the added server's address, but its peers remember that it exists.
    cluster.stop_all().unwrap();
    cluster.start_all().unwrap();
    let client = create_client(&runtime, &path);
    let statistics = runtime.block_on(client.statfs()).unwrap();
    assert_eq!(statistics.unreachable_shards, added.into());
    new_config.save_file(&path).unwrap();
    cluster.start_server(added.to_unreplicated_server()).unwrap();
    runtime.block_on(client.stat("/on-added/file")).unwrap();
    cluster.run_successfully(["fsck"]);
}

#[test]
fn grow_refuses_an_outdated_file_when_no_server_has_the_added_address() {
    let cluster = TestCluster::start(VARVE, 2, 0);
    let old_config = cluster.load_config().unwrap();
    cluster.grow_cluster(3, 0).unwrap();
    cluster.run_successfully(["mkdir", "--servers", "0,1,2", "/striped"]);
    cluster.stop_all().unwrap();
    old_config.save_file(&cluster.get_config_path()).unwrap();
    cluster.start_servers(&cluster.list_servers().unwrap()).unwrap();
    let address = format!("127.0.0.1:{}", cluster.get_spare_port(0));
    (cluster.run_command(["grow", "--metadata-servers", &address]))
        .expect_failure(1, &["is outdated", "3 metadata servers"]);
}

#[test]
fn grow_refuses_an_outdated_file_after_the_revocation_of_the_shared_credentials() {
    let cluster = TestCluster::start(VARVE, 1, 1);
    let old_path = cluster.get_directory().join("old.toml");
    std::fs::copy(cluster.get_config_path(), &old_path).unwrap();
    cluster.grow_cluster(2, 1).unwrap();
    cluster.run_successfully(["credentials", "revoke", "client"]);
    let arguments =
        ["grow", "--data-servers", "127.0.0.1:1", "--config", old_path.to_str().unwrap()];
    cluster.run_command(arguments).expect_failure(1, &["is outdated"]);
}

#[test]
fn grow_refuses_an_outdated_file_while_the_cluster_is_stopped() {
    let cluster = TestCluster::start(VARVE, 1, 1);
    let old_config = cluster.load_config().unwrap();
    cluster.grow_cluster(1, 2).unwrap();
    cluster.stop_all().unwrap();
    old_config.save_file(&cluster.get_config_path()).unwrap();
    (cluster.run_command(["grow", "--data-servers", "127.0.0.1:1"]))
        .expect_failure(1, &["start the cluster first"]);
    assert_eq!(cluster.load_config().unwrap(), old_config);
}

#[test]
fn running_client_stores_new_files_on_an_added_data_server() {
    let (cluster, runtime) = (TestCluster::start(VARVE, 1, 1), Runtime::new().unwrap());
    let [writer, reader] = [(); 2].map(|()| create_client(&runtime, &cluster.get_config_path()));
    runtime.block_on(writer.get_data_server_statuses());
    cluster.grow_cluster(1, 2).unwrap();
    wait_until("the writer knows the added data server", || {
        runtime.block_on(writer.get_data_server_statuses()).iter().flatten().count() == 2
    });

    // Only the added server can hold the file.
    cluster.kill_server(ServerAddress::from_data_index(0)).unwrap();
    wait_until("the writer sees the failure", || {
        runtime.block_on(writer.get_data_server_statuses())[0].is_err()
    });
    runtime.block_on(async {
        let handle = writer.create("/file", 0o644).await.unwrap().handle;
        let file = writer.open_file(handle, OpenOptions::WRITE).await.unwrap();
        file.write_at(0, b"contents").await.unwrap();
        file.close().await.unwrap();
        let file = reader.open_file(handle, OpenOptions::READ).await.unwrap();
        assert_eq!(file.read_at(0, 100).await.unwrap(), &b"contents"[..]);
    });
}

#[test]
fn closed_server_takes_no_new_directory_even_after_a_restart() {
    let (cluster, runtime) = (TestCluster::start(VARVE, 3, 0), Runtime::new().unwrap());
    let client = create_client(&runtime, &cluster.get_config_path());
    let (closed, open_servers) = (ShardId(2), ShardSet::from_count(2));
    cluster.run_successfully(["mkdir", "--servers", "2", "/existing"]);
    cluster.run_successfully(["close-server", "2"]);
    wait_for_placement(&runtime, &client, open_servers);
    cluster.kill_server(closed.to_unreplicated_server()).unwrap();
    cluster.start_server(closed.to_unreplicated_server()).unwrap();

    runtime.block_on(async {
        assert!(client.get_server_status(closed).await.unwrap().is_closed);
        client.create("/existing/file", 0o644).await.unwrap();
        for index in 0..20 {
            let created = client.mkdir(format!("/existing/{index}"), 0o755, LayoutRequest::Default);
            assert!(open_servers.contains_all(created.await.unwrap().handle.shards));
        }
        for layout in [LayoutRequest::Servers(closed.into()), LayoutRequest::StripeCount(3)] {
            assert_eq!(probe_placement(&client, layout).await.unwrap_err(), Errno::ENOSPC);
        }
    });
    cluster.run_successfully(["open-server", "2"]);
    wait_for_placement(&runtime, &client, ShardSet::from_count(3));
}

#[test]
fn concurrent_commands_keep_each_others_changes_of_the_cluster_file() {
    let cluster = TestCluster::start(VARVE, 1, 8);
    std::thread::scope(|scope| {
        for index in 0..8 {
            let (cluster, index) = (&cluster, index.to_string());
            scope.spawn(move || {
                cluster.run_successfully(["set-domain", "rack", "--data-servers", &index])
            });
        }
    });
    let data_servers = cluster.load_config().unwrap().data_servers;
    assert!(data_servers.iter().all(|entry| entry.failure_domain.is_some()), "{data_servers:?}");
}

#[test]
fn shards_are_not_added_while_an_added_server_has_never_run() {
    let specification = varve_cluster::ClusterSpecification {
        metadata_server_count: 4,
        data_server_count: 0,
        replica_count: 3,
        ..Default::default()
    };
    let cluster = TestCluster::create(VARVE, specification);
    cluster.start_all().unwrap();
    let address = format!("127.0.0.1:{}", cluster.get_spare_port(0));
    cluster.run_successfully(["grow", "--metadata-servers", &address]);
    cluster.run_command(["set-shards", "20"]).expect_failure(1, &["server 4 has never run"]);
}
