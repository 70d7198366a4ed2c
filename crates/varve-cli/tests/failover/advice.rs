//! What the commands tell an administrator while servers are down or shards have no leader.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use varve_cluster::testing::{TestCluster, wait_until};
use varve_proto::MetadataServerId;

use crate::support::*;

#[test]
fn stopped_majority_is_to_be_started_before_any_format() {
    let cluster = start_cluster(5);
    let stopped_servers = [2, 3, 4].map(|index| MetadataServerId(index).into());
    cluster.kill_servers(&stopped_servers).unwrap();
    wait_for_redundancy(&cluster, "the quorum is lost", |it| {
        it.describe_missing_quorum().is_some()
    });
    let expected_texts = [
        "servers 2,3,4 are down: start or reconnect those whose disks are intact",
        "Format only a server whose disk is lost",
    ];
    cluster.run_command(["recover"]).expect_failure(1, &expected_texts);

    let directory = cluster.get_directory().join("empty");
    cluster
        .run_command(["replace-disk", "--server", "2", "--dir", directory.to_str().unwrap()])
        .expect_failure(1, &["If the disk of metadata server 2 is intact, start the server"]);
}

#[test]
fn shard_without_a_leader_is_reported_as_such_while_all_servers_are_up() {
    let cluster = start_cluster(7);
    wait_for_redundancy(&cluster, "all copies exist", varve_cluster::Redundancy::is_settled);
    // Shard 0 loses all its copies, and a majority of the voters keeps its disks.
    let erased_servers = get_first_targets(&cluster);
    let all_servers = cluster.list_metadata_servers().unwrap();
    cluster.kill_running_servers(all_servers).unwrap();
    erased_servers.iter().for_each(|&server| cluster.erase_disk(server).unwrap());

    let mut command = cluster.create_command();
    command.args(["cluster", "start", "--dir"]).arg(cluster.get_directory());
    let mut start = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(start.stderr.take().unwrap()).lines();
    let is_reported = lines.any(|line| line.unwrap().contains("Waiting for a leader of shards 0"));
    start.kill().and_then(|()| start.wait()).unwrap();
    assert!(is_reported);

    cluster.start_metadata_servers(all_servers).unwrap();
    wait_until("other shards serve, and no server is reported as cut off", || {
        let status = read_status(&cluster);
        let problems = status["problems"].to_string();
        println!("{problems}");
        // Only a shard that has answered reports an uptime.
        let mut servers = status["servers"].as_array().unwrap().iter();
        servers.any(|server| server["uptime_milliseconds"].as_u64() > Some(0))
            && problems.contains("shard 0 has no leader: its servers are up")
            && !problems.contains("cut off")
    });
}

#[test]
fn stopped_server_with_the_only_copy_is_to_be_started() {
    let cluster = TestCluster::start(PROGRAM, 3, 0);
    cluster.kill_servers(&[1, 2].map(|index| MetadataServerId(index).into())).unwrap();
    cluster.run_command(["recover"]).expect_failure(1, &["start the servers that `varve status`"]);
    let directory = cluster.get_scratch_path("empty");
    let arguments = ["replace-disk", "--server", "1", "--dir", directory.to_str().unwrap()];
    cluster
        .run_command(arguments)
        .expect_failure(75, &["start them, and name only those whose disks are lost too"]);
    cluster
        .run_command(arguments.iter().chain(&["--also-lost", "0"]))
        .expect_failure(1, &["metadata server 0 is running"]);
}

#[test]
fn majority_that_has_just_stopped_is_not_reported_as_new_disks() {
    let cluster = start_cluster(5);
    let mut redundancy = fetch_redundancy(&cluster);
    wait_until("server 0 has a quorum", || {
        redundancy = fetch_redundancy(&cluster);
        redundancy.find_status(MetadataServerId(0)).is_some_and(|status| status.has_quorum)
    });
    // Server 0 has not noticed yet that the others have stopped.
    redundancy.statuses[1..].fill_with(|| Err(anyhow::anyhow!("connection refused")));
    let cause = redundancy.describe_missing_quorum().unwrap();
    assert!(cause.starts_with("failover needs a majority"), "{cause}");
}
