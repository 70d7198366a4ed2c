//! Formatted servers that start before the intact ones.

use varve_cluster::testing::TestCluster;
use varve_proto::MetadataServerId;

use crate::support::*;

fn create_file(cluster: &TestCluster) {
    cluster.run_successfully(["mkdir", "--servers", "0", "/directory"]);
    cluster.run_successfully(["touch", "/directory/file"]);
}

/// After a power loss, the servers with `indexes` start on empty disks, and must answer nothing.
fn start_empty_servers(cluster: &TestCluster, indexes: &[u8]) {
    cluster.kill_running_servers(cluster.list_metadata_servers().unwrap()).unwrap();
    let servers = Vec::from_iter(indexes.iter().map(|&index| MetadataServerId(index).into()));
    servers.iter().for_each(|&server| cluster.erase_disk(server).unwrap());
    servers.iter().for_each(|&server| cluster.launch_server(server).unwrap());
    cluster.run_command(["ls", "--timeout", "2", "/"]).expect_failure(75, &[]);
    assert!(servers.iter().all(|&server| cluster.get_pid(server).is_some()));
}

#[test]
fn first_server_of_a_grown_cluster_is_refilled_whatever_its_cluster_file_says() {
    let cluster = TestCluster::start(PROGRAM, 1, 0);
    create_file(&cluster);
    run_cluster_command(&cluster, "grow --metadata-servers 4").expect_success();
    let unreplicated_config = cluster.load_config().unwrap();
    cluster.run_successfully(["set-replicas", "3"]);
    for config in [cluster.load_config().unwrap(), unreplicated_config] {
        config.save_file(&cluster.get_config_path()).unwrap();
        start_empty_servers(&cluster, &[0]);
        cluster.start_all().unwrap();
        wait_until_healthy(&cluster);
        assert_eq!(cluster.run_successfully(["ls", "/directory"]), "file\n");
    }
    cluster.run_successfully(["fsck"]);
}

#[test]
fn empty_majority_waits_and_only_the_shard_without_a_copy_is_lost() {
    let cluster = start_cluster(4);
    create_file(&cluster);
    cluster.run_successfully(["mkdir", "--servers", "1", "/lost"]);
    wait_until_healthy(&cluster);
    // Shard 1 has one of the root's two replicas.
    start_empty_servers(&cluster, &[1, 2, 3]);
    assert!(
        cluster.run_successfully(["status"]).contains("all must be up and connected, including 0")
    );
    cluster.start_server(MetadataServerId(0)).unwrap();

    cluster
        .run_command(["recover", "--accept-data-loss"])
        .expect_failure(1, &["--restart-empty 1"]);
    cluster.run_successfully(["recover", "--accept-data-loss", "--restart-empty", "1"]);
    cluster.run_command(["fsck", "--repair"]);
    cluster.run_successfully(["fsck"]);
    assert_eq!(cluster.run_successfully(["ls", "/directory"]), "file\n");
    cluster.run_successfully(["mkdir", "--servers", "1", "/new"]);
    wait_until_healthy(&cluster);
}

#[test]
fn empty_server_without_replicas_does_not_serve_while_its_peers_are_down() {
    let cluster = TestCluster::start(PROGRAM, 3, 0);
    create_file(&cluster);
    start_empty_servers(&cluster, &[0, 1]);
}
