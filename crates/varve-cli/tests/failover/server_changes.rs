//! Commands beside servers that were added, drained or replaced.

use std::process::Stdio;

use varve_cluster::testing::{TestCluster, wait_until};
use varve_cluster::{ClusterSpecification, Redundancy};
use varve_net::{ServerAddress, ServerKind};
use varve_proto::MetadataServerId;
use varve_replica::ServerState;

use crate::support::*;

fn add_metadata_servers(cluster: &TestCluster, count: usize) {
    let addresses = (0..count).map(|index| format!("127.0.0.1:{}", cluster.get_spare_port(index)));
    cluster.run_successfully(["grow", "--metadata-servers", &Vec::from_iter(addresses).join(",")]);
}

#[test]
fn server_that_has_never_run_is_removed() {
    let cluster = start_cluster(4);
    add_metadata_servers(&cluster, 2);
    cluster.format_server(MetadataServerId(4)).unwrap();
    cluster.launch_server(MetadataServerId(4).into()).unwrap();
    wait_for_redundancy(&cluster, "only the last shard lacks a leader", |redundancy| {
        let shards = redundancy.list_shards();
        redundancy.map.servers.len() == 6
            && shards.iter().rev().skip(1).all(|it| it.leader.is_some())
    });
    cluster.run_successfully(["remove-server", "5"]);
    cluster.run_successfully(["drain-server", "5"]);
    assert_eq!(fetch_redundancy(&cluster).map.servers[5], ServerState::Removed);
    cluster.run_successfully(["mkdir", "--stripe-count=-1", "/striped"]);
    cluster.run_successfully(["fsck"]);
}

#[test]
fn cancelled_removal_fails_and_removes_nothing() {
    let cluster = start_cluster(5);
    wait_for_redundancy(&cluster, "all copies exist", Redundancy::is_settled);
    // Without it, the removal has no server for its vote.
    cluster.kill_server(MetadataServerId(1)).unwrap();
    let mut command = cluster.create_command();
    command.args(["remove-server", "0", "--config"]).arg(cluster.get_config_path());
    let mut process = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut removal = std::io::BufReader::new(process.stderr.take().unwrap());
    let mut text = String::new();
    std::io::BufRead::read_line(&mut removal, &mut text).unwrap();
    assert!(text.starts_with("Waiting for"), "{text}");
    cluster.run_successfully(["drain-server", "0", "--cancel"]);
    cluster.start_server(MetadataServerId(1)).unwrap();
    std::io::Read::read_to_string(&mut removal, &mut text).unwrap();
    assert_eq!(process.wait().unwrap().code(), Some(1), "{text}");
    assert!(text.contains("has cancelled the drain"), "{text}");
    assert_eq!(fetch_redundancy(&cluster).map.servers[0], ServerState::Active);
}

#[test]
fn status_names_a_server_that_only_the_map_has() {
    let cluster = start_cluster(4);
    let old_config = cluster.load_config().unwrap();
    run_cluster_command(&cluster, "grow --metadata-servers 5").expect_success();
    cluster.run_successfully(["drain-server", "4"]);
    cluster.stop_all().unwrap();
    old_config.save_file(&cluster.get_config_path()).unwrap();
    cluster.start_servers(&cluster.list_servers().unwrap()).unwrap();
    let output = cluster.run_command(["status", "--check"]);
    assert!(output.stdout.contains("metadata server 4 is down"), "{output:?}");
    assert_eq!(output.exit_code, Some(1));
}

#[test]
fn status_of_an_administrator_names_a_data_server_that_serves_no_node() {
    let specification = ClusterSpecification {
        metadata_server_count: 1,
        data_server_count: 1,
        ..Default::default()
    };
    let (cluster, server) = (
        start_specified_cluster(specification),
        ServerAddress { kind: ServerKind::Data, index: 0 },
    );
    let mut config = cluster.load_config().unwrap();
    config.metadata_servers[0].address = format!("127.0.0.1:{}", cluster.get_spare_port(0));
    let wrong_path = cluster.get_directory().join("wrong.toml");
    config.save_file(&wrong_path).unwrap();
    cluster.kill_server(server).unwrap();
    let mut command = cluster.create_command();
    command.args(["data", "--server", "0", "--config"]).arg(wrong_path);
    let mut process =
        command.arg("--dir").arg(cluster.get_server_directory(server)).spawn().unwrap();
    let check_status = || {
        wait_until("the status names the data server", || {
            let output = cluster.run_command(["status", "--check", "--admin"]);
            output.exit_code == Some(1) && output.stdout.contains("data server 0 is cut off")
        })
    };
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(check_status));
    process.kill().and_then(|()| process.wait()).unwrap();
    result.unwrap();
}

#[test]
fn replace_disk_refers_to_recover_after_the_count_was_lowered_to_one() {
    let specification =
        ClusterSpecification { metadata_server_count: 4, replica_count: 1, ..Default::default() };
    let cluster = start_specified_cluster(specification);
    for count in ["2", "1"] {
        cluster.run_successfully(["set-replicas", count]);
    }
    cluster.kill_server(MetadataServerId(2)).unwrap();
    let directory = cluster.get_directory().join("empty");
    cluster
        .run_command(["replace-disk", "--server", "2", "--dir", directory.to_str().unwrap()])
        .expect_failure(1, &["`varve recover`"]);
}

#[test]
fn running_servers_find_lost_ones_at_new_addresses() {
    let cluster = start_cluster(4);
    cluster.run_successfully(["mkdir", "/directory"]);
    wait_for_redundancy(&cluster, "all copies exist", Redundancy::is_settled);
    let server = MetadataServerId(0);
    cluster.kill_server(server).unwrap();
    let mut config = cluster.load_config().unwrap();
    config.metadata_servers[0].address = format!("127.0.0.1:{}", cluster.get_spare_port(0));
    config.save_file(&cluster.get_config_path()).unwrap();
    cluster.erase_disk(server).unwrap();
    cluster.launch_server(server.into()).unwrap();
    wait_until_healthy(&cluster);
    assert_eq!(cluster.run_successfully(["ls", "/"]), "directory\n");
}
