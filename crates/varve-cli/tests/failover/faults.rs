//! Failed servers and disks.

use std::os::unix::fs::FileExt;
use std::time::Duration;

use varve_cluster::faults::Fault;
use varve_cluster::testing::TestCluster;
use varve_cluster::testing::expect_failure;
use varve_cluster::{ClusterSpecification, Redundancy};
use varve_net::AdminRequest;
use varve_proto::{MetadataServerId, MetadataServerSet};

use crate::support::*;

/// It holds a copy of the root, and coordinates changes of the map.
const VICTIM: MetadataServerId = MetadataServerId(0);
const FILE_COUNT: usize = 10_000;

/// Checks that all jobs continue while `VICTIM` is faulty, and that it rejoins once repaired.
fn check_failover(cluster: &TestCluster, fault: Fault) {
    let load = Load::start_jobs(cluster);
    fault.inject_into(cluster, VICTIM).unwrap();
    load.wait_for_progress();
    wait_for_redundancy(cluster, "the server has left all shards", |redundancy| {
        redundancy.map.groups.iter().all(|entry| !entry.has_member(VICTIM))
    });
    cluster.run_command(["status", "--check"]).expect_failure(1, &["not healthy"]);
    cluster.run_successfully(["fsck"]);
    fault.remove_from(cluster, VICTIM).unwrap();
    wait_for_redundancy(cluster, "the server leads again", |redundancy| {
        redundancy.is_settled() && redundancy.map.groups.iter().any(|entry| entry.leader == VICTIM)
    });
    load.verify_jobs(cluster);
}

fn kill_victim(cluster: &TestCluster) {
    cluster.kill_server(VICTIM).unwrap();
}

fn start_victim(cluster: &TestCluster) {
    cluster.start_server(VICTIM).unwrap();
}

#[test]
fn killed_server_fails_no_call() {
    check_failover(&start_cluster(4), Fault::Kill);
}

#[test]
fn killed_server_with_several_shards_fails_no_call() {
    let cluster = start_specified_cluster(ClusterSpecification {
        metadata_server_count: 4,
        replica_count: 3,
        shard_count: Some(12),
        ..Default::default()
    });
    check_failover(&cluster, Fault::Kill);
    let status = read_status(&cluster);
    assert_eq!(["servers", "shards"].map(|key| status[key].as_array().unwrap().len()), [4, 12]);
}

#[test]
fn paused_server_fails_no_call() {
    check_failover(&start_cluster(4), Fault::Pause);
}

#[test]
fn partitioned_server_fails_no_call() {
    check_failover(&start_cluster(4), Fault::Partition(MetadataServerSet::from_count(4)));
}

#[test]
fn slow_disk_fails_no_call() {
    check_failover(&start_cluster(4), Fault::SlowDisk(Duration::from_millis(200)));
}

#[test]
fn hung_disk_fails_no_call() {
    check_failover(&start_cluster(4), Fault::HungDisk);
}

#[test]
fn empty_disk_is_refilled() {
    check_failover(&start_cluster(4), Fault::LostDisk);
}

#[test]
fn power_loss_with_an_old_disk_and_a_lost_server_loses_nothing() {
    let cluster = start_cluster(6);
    let load = Load::start_jobs(&cluster);
    cluster.save_disk(VICTIM).unwrap();
    cluster.start_all().unwrap();
    wait_for_redundancy(&cluster, "the server leads again", Redundancy::is_settled);
    load.wait_for_progress();
    let [_, lost_server, _] = get_first_targets(&cluster);
    cluster.run_successfully(["touch", "/acknowledged"]);
    let mut servers = cluster.list_servers().unwrap();
    cluster.kill_servers(&servers).unwrap();

    cluster.restore_disk(VICTIM).unwrap();
    start_victim(&cluster);
    for command in ["stat", "touch"] {
        cluster.run_command([command, "--timeout", "2", "/acknowledged"]).expect_failure(75, &[]);
    }
    servers.retain(|server| *server != lost_server.into());
    cluster.start_servers(&servers).unwrap();
    cluster.run_successfully(["stat", "/acknowledged"]);
    load.verify_jobs(&cluster);
}

/// Fills `/damaged`, kills `VICTIM`, and overwrites some of the directory's entries on its disk.
fn damage_directory(cluster: &TestCluster) {
    cluster.run_successfully(["mkdir", "--servers", "0", "/damaged"]);
    let trace: String =
        (0..FILE_COUNT).map(|it| format!("{}\tok\tcreate\t/damaged/{it}\n", it % 200)).collect();
    let trace_path = cluster.get_scratch_path("trace");
    std::fs::write(&trace_path, trace).unwrap();
    cluster.run_successfully(["replay".as_ref(), trace_path.as_os_str()]);
    send_admin_request(cluster, VICTIM, AdminRequest::WriteCheckpoint);
    kill_victim(cluster);

    let entries = cluster.get_server_directory(VICTIM).join("store").read_dir().unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    let tables = paths.filter(|path| path.extension().is_some_and(|extension| extension == "sst"));
    let path = tables.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let table = std::fs::File::options().write(true).open(path).unwrap();
    table.write_all_at(b"damage", table.metadata().unwrap().len() / 10).unwrap();
}

#[test]
fn damage_in_the_only_copy_fails_only_the_calls_that_read_it() {
    let cluster = TestCluster::start(PROGRAM, 2, 0);
    damage_directory(&cluster);
    for _ in 0..2 {
        cluster.start_all().unwrap();
        let pid = cluster.get_pid(VICTIM);
        cluster.run_command(["ls", "/damaged"]).expect_failure(1, &["Input/output error"]);
        let paths = (0..FILE_COUNT).map(|index| format!("/damaged/{index}"));
        let output = cluster.run_command(["stat".into()].into_iter().chain(paths));
        let error_count = output.stderr.matches("Input/output error").count();
        assert!((1..FILE_COUNT / 10).contains(&error_count), "{}", output.stderr);
        let damaged_path = output.stderr.split('\'').nth(1).unwrap();
        cluster.run_command(["mkdir", damaged_path]).expect_failure(1, &["Input/output error"]);
        assert_eq!(
            read_status(&cluster)["servers"][0]["conditions"].as_array().unwrap().last().unwrap(),
            "damaged"
        );
        // This many table files would start a compaction.
        for _ in 0..30 {
            cluster.run_successfully(["touch", "/intact"]);
            send_admin_request(&cluster, VICTIM, AdminRequest::WriteCheckpoint);
        }
        assert_eq!(cluster.get_pid(VICTIM), pid);
        kill_victim(&cluster);
    }
}

#[test]
fn damaged_table_file_is_replaced_from_another_replica() {
    let cluster = start_cluster(4);
    damage_directory(&cluster);
    start_victim(&cluster);
    let pid = cluster.get_pid(VICTIM);
    for _ in 0..2 {
        wait_for_redundancy(&cluster, "the server leads again", Redundancy::is_settled);
        assert_eq!(cluster.run_successfully(["ls", "/damaged"]).lines().count(), FILE_COUNT);
    }
    assert_eq!(cluster.get_pid(VICTIM), pid);
    let log = std::fs::read_to_string(cluster.get_log_path(VICTIM)).unwrap();
    assert!(log.contains("checksum mismatch"), "the server did not read the damage: {log}");
    cluster.run_successfully(["fsck"]);
}

#[test]
fn two_failures_at_once_and_a_third_after_the_rebuild_lose_nothing() {
    let cluster = start_cluster(8);
    let load = Load::start_jobs(&cluster);
    let [first, second, third] = get_first_targets(&cluster);
    cluster.kill_servers(&[first.into(), second.into()]).unwrap();
    load.wait_for_progress();
    wait_for_redundancy(&cluster, "no shard has only one copy", |redundancy| {
        redundancy.list_shards().iter().all(|shard| shard.in_sync.len() >= 2)
    });
    cluster.kill_server(third).unwrap();
    load.verify_jobs(&cluster);
}

#[test]
fn power_loss_after_one_failure_and_a_server_that_never_returns_loses_nothing() {
    assert!((0..4).any(|_| check_staggered_power_loss()), "the sets changed in each attempt");
}

/// Returns false if a set has shrunk to one member, or has changed at the power loss.
fn check_staggered_power_loss() -> bool {
    let cluster = start_cluster(6);
    cluster.run_successfully(["mkdir", "--servers", "0", "/directory"]);
    wait_for_redundancy(&cluster, "all copies exist", varve_cluster::Redundancy::is_settled);
    let [absent, _, first_failed] = get_first_targets(&cluster);
    cluster.kill_server(first_failed).unwrap();
    wait_for_redundancy(&cluster, "the sets have shrunk", |redundancy| {
        redundancy.is_serving()
            && redundancy.map.groups.iter().all(|it| !it.has_member(first_failed))
    });
    let earlier_entries = fetch_redundancy(&cluster).map.groups.clone();
    cluster.run_successfully(["touch", "/directory/file"]);
    let all_servers = cluster.list_metadata_servers().unwrap();
    cluster.kill_running_servers(all_servers - first_failed.into()).unwrap();
    cluster.start_metadata_servers(all_servers - absent.into()).unwrap();
    let output = cluster.run_command(["stat", "--timeout", "120", "/directory/file"]);
    if output.exit_code == Some(75) {
        let redundancy = fetch_redundancy(&cluster);
        let entries = redundancy.map.groups.iter().zip(earlier_entries);
        let mut shards = redundancy.list_shards().into_iter().zip(entries);
        if shards.any(|(shard, (entry, earlier))| {
            shard.leader.is_none() && (entry.version != earlier.version || entry.members.len() == 1)
        }) {
            return false;
        }
    }
    output.expect_success();
    true
}

#[test]
#[ignore = "it takes minutes, and fails if a power loss meets the window of the open bug shards-5"]
fn power_loss_during_the_removal_of_a_member_needs_no_recovery() {
    for delay_milliseconds in (0..1000).step_by(10) {
        let cluster = start_cluster(6);
        wait_for_redundancy(&cluster, "all copies exist", varve_cluster::Redundancy::is_settled);
        let [absent, _, first_failed] = get_first_targets(&cluster);
        let all_servers = cluster.list_metadata_servers().unwrap();
        cluster.kill_server(first_failed).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(delay_milliseconds));
        cluster.kill_running_servers(all_servers - first_failed.into()).unwrap();
        cluster.start_metadata_servers(all_servers - absent.into()).unwrap();
        let output =
            cluster.run_command(["mkdir", "--timeout=10", "--stripe-count=-1", "/directory"]);
        assert_eq!(output.exit_code, Some(0), "{delay_milliseconds} ms: {}", output.stderr);
    }
}

#[test]
fn set_of_two_commits_while_all_other_servers_are_down() {
    expect_failure("shards-22", || {
        let cluster = start_cluster(4);
        cluster.run_successfully(["mkdir", "--servers", "0", "/directory"]);
        wait_for_redundancy(&cluster, "all copies exist", varve_cluster::Redundancy::is_settled);
        let [leader, second, third] = get_first_targets(&cluster);
        cluster.kill_server(third).unwrap();
        cluster.run_successfully(["touch", "/directory/first"]);
        let others = cluster.list_metadata_servers().unwrap() - leader.into() - second.into();
        others.iter().for_each(|server| cluster.kill_server(server).unwrap());
        let output = cluster.run_command(["touch", "--timeout=3", "/directory/second"]);
        anyhow::ensure!(output.exit_code == Some(0), "{}", output.stderr);
        Ok(())
    });
}
