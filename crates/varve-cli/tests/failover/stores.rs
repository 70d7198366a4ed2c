//! Slow copies, full followers, failing shards, and fsck while leaders change.

use std::cell::Cell;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use varve_cluster::testing::{TestCluster, wait_until};
use varve_cluster::{ClusterSpecification, Redundancy};
use varve_fsck::Cluster;
use varve_net::{AdminRequest, ClusterConfig, Faults};
use varve_proto::{MetadataServerId, ShardSet};

use crate::damaged_stores::{assert_files_exist, count_log_lines, create_files};
use crate::faulty_disk::FaultyDisk;
use crate::support::*;

#[test]
fn copy_that_outlasts_the_retained_log_finishes_at_its_first_attempt() {
    let specification =
        ClusterSpecification { metadata_server_count: 4, replica_count: 3, ..Default::default() };
    let mut cluster = TestCluster::create(PROGRAM, specification);
    let arguments = ["--copy-kib-per-second=64", "--retained-log-mib=0"];
    cluster.metadata_server_arguments.extend(arguments.map(Into::into));
    cluster.start_all().unwrap();
    wait_for_redundancy(&cluster, "all copies exist", Redundancy::is_settled);
    let [leader, follower, _] = get_first_targets(&cluster);
    create_files(&cluster, &[leader]);
    let load = Load::start_jobs(&cluster);
    cluster.erase_disk(follower).unwrap();
    let count_lines = || {
        ["copying shard 0 ", "installed a copy of shard 0\n"]
            .map(|text| count_log_lines(&cluster, follower, text))
    };
    let counts = count_lines();
    let count_retained_tables = || {
        let entries = cluster.get_server_directory(leader).join("store").read_dir().unwrap();
        entries.flatten().filter(|it| it.path().extension() == Some("retained".as_ref())).count()
    };
    cluster.start_server(follower).unwrap();
    let mut max_table_count = 0;
    wait_until("the copy is installed", || {
        send_admin_request(&cluster, leader, AdminRequest::WriteCheckpoint);
        max_table_count = max_table_count.max(count_retained_tables());
        count_lines()[1] > counts[1]
    });
    assert!(max_table_count > 3, "the copy spanned only {max_table_count} checkpoints");
    wait_for_redundancy(&cluster, "the copy is in sync", Redundancy::is_settled);
    assert_eq!(count_lines(), counts.map(|count| count + 1));
    wait_until("the retained tables are deleted", || count_retained_tables() == 0);
    cluster.stop_server(leader).unwrap();
    assert_files_exist(&cluster);
    load.verify_jobs(&cluster);
}

#[test]
fn follower_that_has_missed_more_than_the_retained_log_catches_up_from_the_disk() {
    let specification =
        ClusterSpecification { metadata_server_count: 4, replica_count: 3, ..Default::default() };
    let mut cluster = TestCluster::create(PROGRAM, specification);
    cluster.metadata_server_arguments.push("--retained-log-mib=0".into());
    cluster.start_all().unwrap();
    wait_for_redundancy(&cluster, "all copies exist", Redundancy::is_settled);
    let [leader, follower, other_follower] = get_first_targets(&cluster);
    cluster.run_successfully(["mkdir", "--servers", "0", "/files"]);
    cluster.kill_server(follower).unwrap();
    let names = Vec::from_iter((0..40_000).map(|index| format!("{index:0250}\n")));
    let lines =
        (0..500).cycle().zip(&names).map(|(it, name)| format!("{it}\tok\tcreate\t/files/{name}"));
    let trace_path = cluster.get_scratch_path("trace");
    std::fs::write(&trace_path, String::from_iter(lines)).unwrap();
    cluster.run_successfully(["replay".as_ref(), trace_path.as_os_str()]);
    let count_segments = || {
        let directory = cluster.get_server_directory(leader).join("store/archived-log");
        directory.read_dir().map_or(0, Iterator::count)
    };
    // The first copies pin the log in memory, until a checkpoint some seconds after their end.
    wait_until("the log is archived", || {
        send_admin_request(&cluster, leader, AdminRequest::WriteCheckpoint);
        count_segments() >= 2
    });
    let copy_count = count_log_lines(&cluster, follower, "copying shard 0 ");
    cluster.start_server(follower).unwrap();
    wait_for_redundancy(&cluster, "the follower is in sync", Redundancy::is_settled);
    assert_eq!(count_log_lines(&cluster, follower, "copying shard 0 "), copy_count);
    wait_until("the archive is deleted", || count_segments() == 0);
    for server in [leader, other_follower] {
        cluster.stop_server(server).unwrap();
        assert!(cluster.run_successfully(["ls", "/files"]) == names.concat());
        cluster.start_server(server).unwrap();
        wait_for_redundancy(&cluster, "all copies are in sync", Redundancy::is_settled);
    }
}

#[test]
fn shard_refuses_growth_and_accepts_removals_while_a_follower_is_full() {
    let cluster = start_cluster(4);
    wait_for_redundancy(&cluster, "all copies exist", Redundancy::is_settled);
    let follower = get_first_targets(&cluster)[2];
    cluster.run_successfully(["mkdir", "--servers", "0", "/directory"]);
    cluster.run_successfully(["touch", "/directory/old"]);
    let mut paths = (0..).map(|index| format!("/directory/{index}"));
    let mut create_file = || cluster.run_command(["touch", &paths.next().unwrap()]).stderr;
    cluster
        .set_faults(follower, Faults { free_bytes: Some(400 << 20), ..Faults::default() })
        .unwrap();
    wait_until("the shard is full", || create_file().contains("No space left"));
    cluster.run_successfully(["rm", "/directory/old"]);
    cluster.set_faults(follower, Faults::default()).unwrap();
    wait_until("the shard has space", || create_file().is_empty());
}

#[test]
fn server_whose_store_volume_hangs_beside_a_working_log_gives_up_its_shards() {
    let Some(disk) = FaultyDisk::create_volume() else { return };
    let specification =
        ClusterSpecification { metadata_server_count: 4, replica_count: 3, ..Default::default() };
    let (cluster, server) = (TestCluster::create(PROGRAM, specification), MetadataServerId(0));
    disk.move_directory(&cluster.get_server_directory(server).join("store"));
    cluster.start_all().unwrap();
    wait_for_redundancy(&cluster, "all copies exist", Redundancy::is_settled);
    let frozen_volume = disk.freeze_volume();
    wait_for_redundancy(&cluster, "the server has no role", |redundancy| {
        redundancy.is_serving() && redundancy.map.groups.iter().all(|it| !it.has_member(server))
    });
    cluster.run_successfully(["mkdir", "--stripe-count=-1", "/directory"]);
    drop(frozen_volume);
    wait_for_redundancy(&cluster, "the server has rejoined", Redundancy::has_all_copies);
}

#[test]
fn panic_on_every_leader_of_a_shard_stops_no_server_and_marks_no_copy() {
    let cluster = start_cluster(4);
    wait_for_redundancy(&cluster, "all copies exist", Redundancy::is_settled);
    let servers = get_first_targets(&cluster);
    let load = Load::start_jobs(&cluster);
    let describe_servers =
        || servers.map(|it| (cluster.get_pid(it), count_log_lines(&cluster, it, "copying shard")));
    let initial_servers = describe_servers();
    let faults = Faults { panicking_shards: varve_proto::ShardId(0).into(), ..Faults::default() };
    for server in servers {
        wait_until("the shard has panicked on the server", || {
            servers.iter().for_each(|&server| cluster.set_faults(server, faults).unwrap());
            count_log_lines(&cluster, server, "shard 0 has failed") > 0
        });
    }
    load.verify_jobs(&cluster);
    wait_for_redundancy(&cluster, "all copies are in sync", Redundancy::has_all_copies);
    assert_eq!(describe_servers(), initial_servers);
}

#[test]
fn fsck_succeeds_while_leaders_hand_over_and_die() {
    let cluster = start_cluster(5);
    wait_for_redundancy(&cluster, "all copies exist", Redundancy::is_settled);
    create_files(&cluster, &get_first_targets(&cluster));
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let operator = scope.spawn(|| {
            cluster.run_successfully(["drain-server", "0"]);
            cluster.kill_server(MetadataServerId(2)).unwrap();
            wait_for_redundancy(&cluster, "all shards serve", Redundancy::is_serving);
        });
        let check_repeatedly = || {
            while !is_finished.load(Relaxed) {
                assert!(cluster.run_successfully(["fsck"]).contains("clean (3000 files"));
            }
        };
        scope.spawn(check_repeatedly);
        let result = operator.join();
        is_finished.store(true, Relaxed);
        result.unwrap();
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn fsck_connects_to_all_shards_while_a_leader_dies() {
    let cluster = start_cluster(5);
    tokio::task::block_in_place(|| {
        wait_for_redundancy(&cluster, "all copies exist", Redundancy::is_settled)
    });
    let config = ClusterConfig::load_file(&cluster.get_config_path()).unwrap();
    let connection_count = Cell::new(0);
    // At the kill, the other tasks are at different steps of their connections.
    let connect_repeatedly = async |_| {
        for _ in 0..6 {
            let timeout = Duration::from_secs(30);
            Cluster::connect_shards(&config, ShardSet::EMPTY, timeout).await.unwrap();
            if connection_count.replace(connection_count.get() + 1) == 16 {
                cluster.kill_server(MetadataServerId(2)).unwrap();
            }
        }
    };
    futures::future::join_all((0..16).map(connect_repeatedly)).await;
}
