//! The commands that set the count of copies, and that move copies between data servers.

use varve_client::{Client, Connector, Error};
use varve_maintenance::ObjectClient;
use varve_net::Role;
use varve_proto::MetadataServerId;
use varve_proto::{
    Change, DataServerId, DataSettings, Errno, LayoutProposal, Name, NewFile, ProposedServer,
};

use super::*;

const FILE_COUNT: usize = 24;

fn generate_file(index: usize) -> (String, Vec<u8>) {
    (format!("/file-{index}"), generate_bytes(index as u64, index * index * 6000))
}

async fn write_files(client: &Client) {
    for (path, contents) in (0..FILE_COUNT).map(generate_file) {
        write_file(client, &path, &contents).await.unwrap();
    }
}

async fn check_files(cluster: &TestCluster) {
    let client = create_client(cluster);
    for (path, contents) in (0..FILE_COUNT).map(generate_file) {
        assert_same_bytes(&read_file(&client, &path).await.unwrap(), &contents, path);
    }
}

/// Returns the count of in-sync copies of each stripe.
fn count_copies(cluster: &TestCluster, path: &str) -> Vec<usize> {
    let layout = cluster.run_command(["layout", "--json", path]).expect_json();
    layout["data_servers"]
        .as_array()
        .unwrap()
        .iter()
        .map(|it| it.as_array().unwrap().len())
        .collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn one_command_gives_existing_and_new_files_a_second_copy() {
    let cluster = start_cluster(3);
    let client = connect_client(&cluster).await;
    write_files(&client).await;
    cluster.run_successfully(["mkdir", "--stripe-count", "2", "varve:/scratch"]);
    cluster.run_successfully([
        "layout",
        "varve:/scratch",
        "--set-data-replicas",
        "1",
        "--set-data-stripe-count",
        "2",
    ]);
    cluster.run_successfully(["mkdir", "varve:/scratch/run"]);
    let scratch_paths =
        Vec::from_iter((0..8).map(|it| format!("/scratch/{it}")).chain(["/scratch/run/0".into()]));
    for path in &scratch_paths {
        write_file(&client, path, b"temporary").await.unwrap();
    }

    cluster.run_successfully(["set-data-replicas", "2", "--wait"]);
    assert_eq!(cluster.load_config().unwrap().data_replica_count, 2);
    write_file(&client, "/from-old-client", b"new").await.unwrap();
    assert_eq!(count_copies(&cluster, "/from-old-client"), [2, 2, 2]);
    for path in &scratch_paths {
        assert_eq!(count_copies(&cluster, path), [1, 1], "{path}");
    }
    cluster.run_successfully(["layout", "varve:/scratch/0", "--set-data-replicas", "3"]);
    wait_for_repair(&cluster).await;
    assert_eq!(count_copies(&cluster, "/scratch/0"), [3, 3]);
    erase_disk(&cluster, 0);
    check_files(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn servers_are_drained_refilled_and_removed() {
    let cluster = start_mirrored_cluster(3, 600);
    let client = connect_client(&cluster).await;
    write_files(&client).await;
    cluster.run_command(["drain-data-server", "3"]).expect_failure(1, &["no data server 3"]);
    cluster.run_successfully(["drain-data-server", "2"]);
    write_file(&client, "/later", &generate_bytes(0, 3 * MIB)).await.unwrap();
    wait_until("the objects are deleted", async || sum_object_bytes(&cluster, 2) == 0).await;
    cluster.run_command(["drain-data-server", "1"]).expect_failure(1, &["need 2 data servers"]);

    cluster.run_successfully(["drain-data-server", "2", "--cancel"]);
    cluster.run_successfully(["rebalance-data"]);
    let byte_counts = [0, 1, 2].map(|index| sum_object_bytes(&cluster, index));
    let mean_bytes = byte_counts.iter().sum::<u64>() / 3;
    assert!(
        byte_counts.iter().all(|it| it.abs_diff(mean_bytes) < mean_bytes / 5),
        "{byte_counts:?}"
    );

    erase_disk(&cluster, 0);
    cluster.run_successfully(["remove-data-server", "0"]);
    cluster.run_successfully(["status", "--check"]);
    assert_eq!(get_status(&cluster)["data_servers"][0]["state"], "removed");
    wait_for_repair(&cluster).await;
    erase_disk(&cluster, 1);
    check_files(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_commands_keep_each_others_changes() {
    let cluster = start_cluster(4);
    write_files(&connect_client(&cluster).await).await;
    let commands =
        [["remove-data-server", "2"], ["remove-data-server", "3"], ["set-data-replicas", "2"]];
    std::thread::scope(|scope| {
        for command in commands {
            let cluster = &cluster;
            scope.spawn(move || cluster.run_successfully(command));
        }
    });
    let (status, config) = (get_status(&cluster), cluster.load_config().unwrap());
    assert_eq!(status["data_replica_count"], 2);
    assert_eq!(config.data_replica_count, 2);
    for index in 0..4 {
        assert_eq!(status["data_servers"][index]["state"] == "removed", index >= 2, "{status}");
        assert_eq!(config.data_servers[index].is_removed, index >= 2);
    }
    wait_for_repair(&cluster).await;
    cluster.kill_servers(&[1, 2, 3].map(get_data_server)).unwrap();
    check_files(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn draining_server_takes_the_second_copy_while_another_is_down() {
    let cluster = start_mirrored_cluster(3, 600);
    cluster.run_successfully(["drain-data-server", "2"]);
    cluster.kill_server(get_data_server(1)).unwrap();
    write_files(&create_client(&cluster)).await;
    cluster.kill_server(get_data_server(0)).unwrap();
    check_files(&cluster).await;

    cluster.start_all().unwrap();
    cluster.run_successfully(["drain-data-server", "2"]);
    wait_until("the objects are deleted", async || sum_object_bytes(&cluster, 2) == 0).await;
    wait_for_repair(&cluster).await;
    check_files(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rebalanced_and_new_files_survive_the_loss_of_a_failure_domain() {
    let cluster = start_mirrored_cluster(4, 600);
    write_files(&connect_client(&cluster).await).await;
    let mut config = cluster.load_config().unwrap();
    for (index, entry) in config.data_servers.iter_mut().enumerate() {
        entry.failure_domain = Some(format!("rack-{}", index / 2));
    }
    config.save_file(&cluster.get_config_path()).unwrap();
    cluster.kill_servers(&[0, 1, 2, 3].map(get_data_server)).unwrap();
    cluster.start_all().unwrap();
    cluster.run_successfully(["rebalance-data"]);
    let client = connect_client(&cluster).await;
    let contents = generate_bytes(0, 4 * MIB);
    write_file(&client, "/later", &contents).await.unwrap();

    cluster.kill_servers(&[0, 1].map(get_data_server)).unwrap();
    check_files(&cluster).await;
    assert_same_bytes(&read_file(&client, "/later").await.unwrap(), &contents, "/later");
}

/// Starts a drain of data server 2, which is down with the only copies, so that the drain waits.
async fn start_blocked_drain(cluster: &TestCluster) -> std::process::Child {
    write_files(&connect_client(cluster).await).await;
    cluster.kill_server(get_data_server(2)).unwrap();
    let mut command = cluster.create_command();
    command.args(["remove-data-server", "2"]).stderr(std::process::Stdio::piped());
    let (drain, client) = (command.spawn().unwrap(), create_admin_client(cluster));
    let is_draining = async || fetch_settings(&client).await.is_draining(DataServerId(2));
    wait_until("the drain has started", is_draining).await;
    drain
}

fn create_admin_client(cluster: &TestCluster) -> Client {
    let connector = Connector::with_role(cluster.load_config().unwrap(), Role::Server);
    connector.unwrap().create_client(Default::default())
}

async fn fetch_settings(client: &Client) -> DataSettings {
    ObjectClient::new(client).exchange_settings(&DataSettings::default()).await.unwrap()
}

async fn check_failed_drain(
    cluster: &TestCluster,
    mut drain: std::process::Child,
    expected_message: &str,
) {
    wait_until("the command has exited", async || drain.try_wait().unwrap().is_some()).await;
    let output = drain.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains(expected_message), "{output:?}");
    assert!(!cluster.load_config().unwrap().data_servers[2].is_removed);
    cluster.start_all().unwrap();
    check_files(cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn removal_fails_if_another_command_cancels_its_drain() {
    let cluster = start_cluster(3);
    let drain = start_blocked_drain(&cluster).await;
    cluster.run_successfully(["drain-data-server", "2", "--cancel"]);
    check_failed_drain(&cluster, drain, "has cancelled the drain of data server 2").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn removal_fails_if_a_concurrent_command_needs_its_server() {
    let cluster = start_cluster(3);
    let drain = start_blocked_drain(&cluster).await;
    // This is what a `set-data-replicas 3` publishes that has read the settings before the drain.
    let mut settings = DataSettings::default();
    settings.copy_count.set_value(Some(3), 0);
    let client = create_admin_client(&cluster);
    ObjectClient::new(&client).exchange_settings(&settings).await.unwrap();
    check_failed_drain(&cluster, drain, "the settings conflict; cancel a drain").await;
    cluster.run_successfully(["drain-data-server", "2", "--cancel"]);
    cluster.run_successfully(["set-data-replicas", "3", "--wait"]);
    assert_eq!(count_copies(&cluster, &generate_file(FILE_COUNT - 1).0), [3, 3, 3]);
}

/// Submits the create of a client that chose `servers` before any change of the settings.
async fn create_with_layout(client: &Client, servers: &[u16], copy_count: u8) -> Result<(), Error> {
    let propose_server = |&index: &u16| ProposedServer {
        server: DataServerId(index),
        incarnation: 0,
        domain_index: index as u8,
        is_draining: false,
    };
    let servers = servers.iter().map(propose_server).collect();
    let layout = LayoutProposal { servers, default_copy_count: copy_count, settings_version: 0 };
    let (parent, name) = (client.get_root(), Name::new("late").unwrap());
    let file = NewFile::OpenRegular { layout };
    client.change(Change::Create { parent, name, file, mode: 0o644 }).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn layouts_from_before_a_removal_or_a_new_copy_count_are_refused() {
    let cluster = start_cluster(3);
    let client = connect_client(&cluster).await;
    cluster.run_successfully(["remove-data-server", "0"]);
    assert_eq!(create_with_layout(&client, &[0, 1, 2], 1).await, Err(Errno::ESTALE.into()));
    cluster.run_successfully(["set-data-replicas", "2", "--wait"]);
    assert_eq!(create_with_layout(&client, &[1, 2], 1).await, Err(Errno::ESTALE.into()));
    assert_eq!(create_with_layout(&client, &[1, 0], 2).await, Err(Errno::ESTALE.into()));
    assert_eq!(create_with_layout(&client, &[1, 2], 2).await, Ok(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn drain_names_a_file_whose_own_count_needs_the_server() {
    let cluster = start_mirrored_cluster(3, 600);
    let client = connect_client(&cluster).await;
    write_file(&client, "/file", b"contents").await.unwrap();
    cluster.run_successfully(["layout", "/file", "--set-data-replicas", "3"]);
    wait_until("the file has its copies", async || count_copies(&cluster, "/file") == [3; 3]).await;
    let inode = client.stat("/file").await.unwrap().node.get_inode();
    let mut command = std::process::Command::new("timeout");
    command.args(["100", env!("CARGO_BIN_EXE_varve"), "remove-data-server", "2", "--config"]);
    let output =
        varve_cluster::testing::CommandOutput::capture(command.arg(cluster.get_config_path()));
    output.expect_failure(1, &[&format!("inode {inode} requires 3 copies")]);
    cluster.run_successfully(["layout", "/file", "--set-data-replicas", "2"]);
    cluster.run_successfully(["remove-data-server", "2"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn shard_that_has_reached_no_data_server_refuses_a_removed_one() {
    let cluster = start_cluster(2);
    cluster.run_successfully(["remove-data-server", "0"]);
    cluster.kill_server(get_data_server(0)).unwrap();
    cluster.kill_servers(&cluster.list_servers().unwrap()).unwrap();
    for index in 0..2 {
        cluster.start_server(MetadataServerId(index)).unwrap();
    }
    let result = create_with_layout(&create_client(&cluster), &[0], 1).await;
    assert_eq!(result.unwrap_err(), Errno::ESTALE);
}

#[tokio::test(flavor = "multi_thread")]
async fn count_of_a_snapshots_clone_does_not_prevent_a_removal() {
    let cluster = start_mirrored_cluster(3, 600);
    let (client, name) = (connect_client(&cluster).await, "old".parse().unwrap());
    write_file(&client, "/file", b"contents").await.unwrap();
    cluster.run_successfully(["layout", "/file", "--set-data-replicas", "3"]);
    wait_until("the file has its copies", async || count_copies(&cluster, "/file") == [3; 3]).await;
    client.create_snapshot(&name).await.unwrap();
    let file = client.open("/file", varve_client::OpenOptions::WRITE).await.unwrap();
    file.write_at(0, b"new").await.unwrap();
    file.close().await.unwrap();
    cluster.run_successfully(["layout", "/file", "--set-data-replicas", "2"]);
    cluster.run_successfully(["remove-data-server", "2"]);
    cluster.kill_server(get_data_server(2)).unwrap();
    let snapshot = client.open_snapshot(&name).await.unwrap();
    assert_eq!(read_file(&snapshot, "/file").await.unwrap(), b"contents");
}

#[tokio::test(flavor = "multi_thread")]
async fn count_above_the_data_servers_leaves_no_file_without_a_copy() {
    let cluster = start_mirrored_cluster(2, 600);
    let client = connect_client(&cluster).await;
    let change = varve_proto::XattrChange::Set("3".into());
    let root = varve_proto::Node::Directory(client.get_root());
    client.change_xattr_of(root, varve_proto::COPY_COUNT_XATTR, change).await.unwrap();
    write_file(&client, "/file", b"contents").await.unwrap();
    let inode = client.stat("/file").await.unwrap().node.get_inode();
    wait_until("the count is lowered, and the cluster is healthy", async || {
        let layout = client.get_file_state(inode, 0).await.unwrap().data.unwrap().layout;
        layout.get_copy_count() == 2
            && cluster.run_command(["status", "--check"]).exit_code == Some(0)
    })
    .await;
}
