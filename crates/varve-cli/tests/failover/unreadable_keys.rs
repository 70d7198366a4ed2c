//! Keys that are damaged on every replica.

use std::collections::BTreeSet;

use varve_cluster::testing::TestCluster;
use varve_net::AdminRequest;
use varve_proto::MetadataServerId;

use crate::damaged_stores::{
    FILE_COUNT, create_files, find_table, flip_bit, get_file_path, is_healthy,
};
use crate::support::*;

const DISCARD: [&str; 3] = ["fsck", "--repair", "--discard-unreadable"];

/// Restarts the cluster with bits flipped in the table of `/files`. Each is a server, and an offset in percent.
fn damage_tables(cluster: &TestCluster, bits: impl IntoIterator<Item = (MetadataServerId, u64)>) {
    cluster.kill_running_servers(cluster.list_metadata_servers().unwrap()).unwrap();
    for (server, percent) in bits {
        flip_bit(&find_table(cluster, server).unwrap(), |size| size * percent / 100);
    }
    cluster.start_all().unwrap();
}

/// Returns the paths of the faults of `kind` that fsck lists.
fn list_fault_paths(cluster: &TestCluster, kind: &str) -> BTreeSet<String> {
    let output = cluster.run_command(["fsck", "--json"]);
    assert_eq!(output.exit_code, Some(1), "{}", output.stderr);
    let report: serde_json::Value = serde_json::from_str(&output.stdout).expect(&output.stderr);
    let faults = report["faults"].as_array().unwrap().iter().filter(|it| it["kind"] == kind);
    faults.map(|fault| fault["path"].as_str().unwrap_or_default().to_owned()).collect()
}

#[track_caller]
fn discard_unreadable_names(cluster: &TestCluster) {
    let output = cluster.run_command(DISCARD);
    let remaining_lines = output.stdout.split_once("updates applied\n").expect(&output.stderr).1;
    let is_expected = |line: &str| {
        ["unreadable_keys:", "repair:", "fsck:"].iter().any(|prefix| line.starts_with(prefix))
    };
    assert!(remaining_lines.lines().all(is_expected), "{}", output.stdout);
}

fn list_unreadable_files(cluster: &TestCluster) -> BTreeSet<String> {
    let paths = (0..FILE_COUNT).map(get_file_path);
    let errors = cluster.run_command(["stat".into()].into_iter().chain(paths.clone())).stderr;
    assert!(errors.lines().all(|line| line.contains("Input/output error")), "{errors}");
    paths.filter(|path| errors.contains(path)).collect()
}

#[test]
fn directory_with_entries_that_no_replica_can_read_is_named_and_removed() {
    let cluster = start_cluster(4);
    wait_for_redundancy(&cluster, "all copies exist", is_healthy);
    let servers = get_first_targets(&cluster);
    create_files(&cluster, &servers);
    damage_tables(&cluster, servers.map(|server| (server, 25)));
    let lost_count = list_unreadable_files(&cluster).len();
    assert!((1..FILE_COUNT / 10).contains(&lost_count), "{lost_count}");
    assert_eq!(list_fault_paths(&cluster, "unreadable_directory"), ["/files".into()].into());
    cluster.run_command(["fsck", "--repair"]).expect_failure(1, &["--discard-unreadable"]);

    let other_server = (0..4).map(MetadataServerId).find(|it| !servers.contains(it)).unwrap();
    cluster.stop_server(other_server).unwrap();
    cluster.run_command(DISCARD).expect_failure(1, &["nothing is discarded"]);
    cluster.start_server(other_server).unwrap();

    let output = cluster.run_command(DISCARD);
    assert_eq!(list_unreadable_files(&cluster).len(), lost_count, "{output:#?}");
    varve_cluster::testing::expect_failure("triage-7", || {
        let output = cluster.run_command(["rm", "-r", "/files"]);
        anyhow::ensure!(output.exit_code == Some(0), "{}", output.stderr);
        Ok(())
    });
}

#[test]
fn only_the_files_whose_inodes_are_unreadable_are_named_and_removed() {
    let (cluster, server) = (TestCluster::start(PROGRAM, 1, 1), MetadataServerId(0));
    create_files(&cluster, &[server]);
    // The new values are in a later table, so only scans of their range fail.
    let changed_paths = Vec::from_iter((0..FILE_COUNT).step_by(10).map(get_file_path));
    cluster
        .run_successfully(["chmod".into(), "600".into()].into_iter().chain(changed_paths.clone()));
    send_admin_request(&cluster, server, AdminRequest::WriteCheckpoint);
    damage_tables(&cluster, [(server, 80)]);
    let lost_paths = list_unreadable_files(&cluster);
    assert!(!lost_paths.is_empty() && changed_paths.iter().all(|it| !lost_paths.contains(it)));
    assert_eq!(list_fault_paths(&cluster, "unreadable_file"), lost_paths);

    discard_unreadable_names(&cluster);
    let names = cluster.run_successfully(["ls", "/files"]);
    assert_eq!(names.lines().count(), FILE_COUNT - lost_paths.len());
    cluster.run_successfully(["rm", "-r", "/files"]);
}

#[test]
fn no_name_is_discarded_while_another_replica_can_read_its_key() {
    let cluster = start_cluster(4);
    wait_for_redundancy(&cluster, "all copies exist", is_healthy);
    let servers = get_first_targets(&cluster);
    create_files(&cluster, &servers);
    // The common bad block prevents the repair of each replica's own.
    let common_bits = servers.map(|server| (server, 20));
    damage_tables(&cluster, servers.into_iter().zip([10, 30, 40]).chain(common_bits));
    cluster.run_command(DISCARD).expect_failure(1, &["can read some of the keys of shard 0"]);
    assert_eq!(cluster.run_successfully(["ls", "varve:/"]), "files\n");
}

#[test]
fn shard_whose_log_needs_inodes_that_no_replica_can_read_serves_the_other_files() {
    let cluster = start_cluster(4);
    wait_for_redundancy(&cluster, "all copies exist", is_healthy);
    let servers = get_first_targets(&cluster);
    create_files(&cluster, &servers);
    let paths = (0..FILE_COUNT).step_by(10).map(get_file_path);
    cluster.run_successfully(["chmod".into(), "600".into()].into_iter().chain(paths));
    damage_tables(&cluster, servers.map(|server| (server, 80)));
    let lost_paths = list_unreadable_files(&cluster);
    assert!((1..FILE_COUNT / 4).contains(&lost_paths.len()), "{}", lost_paths.len());
    let paths =
        (0..FILE_COUNT).step_by(10).map(get_file_path).filter(|it| !lost_paths.contains(it));
    let modes =
        cluster.run_successfully(["stat", "-c", "%a"].map(String::from).into_iter().chain(paths));
    assert!(modes.lines().all(|mode| mode == "600"), "{modes}");
    discard_unreadable_names(&cluster);
    cluster.run_successfully(["rm", "-r", "/files"]);
}

#[test]
fn fsck_is_clean_after_the_discard_of_all_unreadable_names() {
    let (cluster, server) = (TestCluster::start(PROGRAM, 1, 0), MetadataServerId(0));
    create_files(&cluster, &[server]);
    damage_tables(&cluster, [(server, 80)]);
    discard_unreadable_names(&cluster);
    varve_cluster::testing::expect_failure("triage-7", || {
        let output = cluster.run_command(["fsck"]);
        anyhow::ensure!(output.exit_code == Some(0), "{}", output.stdout);
        Ok(())
    });
}
