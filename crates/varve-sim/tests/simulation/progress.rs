//! Calls on healthy servers succeed after pauses, late records and the death of other servers.

use std::rc::Rc;

use varve_proto::{MetadataServerId, ShardId};
use varve_sim::{Cluster, Fault, Machine};

use crate::file_support::create_config;
use crate::support::*;

#[test]
fn participant_gets_the_outcome_of_a_dead_coordinator_from_another_without_a_delay() {
    let mut cluster = start_cluster(5);
    let parent = cluster.create_directory("/parent", &[2]);
    cluster.wait_until_settled();
    cluster.spawn_change(build_mkdir(parent, "child", &[2, 3, 4]));
    let count_undecided =
        |cluster: &Cluster, index| cluster.get_status(ShardId(index)).undecided_count;
    assert!(cluster.run_until(SECOND, |cluster| count_undecided(cluster, 4) == 1));
    cluster.set_blocked(get_machine(2), get_machine(4), true);
    cluster.run_for(MILLISECOND * 20);
    assert_eq!([3, 4].map(|index| count_undecided(&cluster, index)), [0, 1]);
    cluster.apply_fault(Fault::KillServer(MetadataServerId(2)));
    assert!(
        cluster.run_until(SECOND, |it| it.get_status(ShardId(4)).unreachable_peers == [ShardId(2)])
    );
    assert!(cluster.run_until(MILLISECOND * 20, |cluster| count_undecided(cluster, 4) == 0));
    cluster.set_blocked(get_machine(2), get_machine(4), false);
    cluster.finish_scenario();
}

#[test]
fn resumed_server_counts_no_live_peer_as_down() {
    let mut cluster = start_cluster(3);
    for pause_milliseconds in (600..900).step_by(20) {
        cluster.apply_fault(Fault::PauseServer(MetadataServerId(1)));
        cluster.run_for(MILLISECOND * pause_milliseconds);
        cluster.apply_fault(Fault::ResumeServer(MetadataServerId(1)));
        let has_down_peer =
            |cluster: &Cluster| !cluster.get_status(ShardId(1)).unreachable_peers.is_empty();
        assert!(!cluster.run_until(SECOND, has_down_peer), "after {pause_milliseconds} ms");
    }
}

#[test]
fn coordinator_learns_of_an_abort_that_preceded_its_record() {
    let mut cluster = start_cluster(3);
    let parent = cluster.create_directory("/parent", &[0]);
    cluster.wait_until_settled();
    cluster.set_blocked(get_machine(0), get_machine(1), true);
    let _mkdir = cluster.spawn_change(build_mkdir(parent, "striped", &[0, 1, 2]));
    cluster.run_for(MILLISECOND * 20);
    // The coordinator still hears both participants, which abort the mkdir without it.
    cluster.set_blocked(get_machine(0), get_machine(2), true);
    cluster.run_for(MILLISECOND * 800);
    for index in [1, 2] {
        cluster.set_blocked(get_machine(0), get_machine(index), false);
    }
    cluster.wait_until_unlocked(collect_servers(&[0, 1, 2]), MILLISECOND * 150);
    cluster.finish_scenario();
}

/// Moves a directory into a newer one on its own server, whose parent's owner shard is dead. Returns
/// whether that has succeeded.
fn move_below_dead_ancestor(is_ancestor_newer: bool) -> bool {
    let mut cluster = start_cluster(5);
    let scratch = cluster.create_directory("/scratch", &[2]);
    let mut paths = [("/archive", 3), ("/scratch/run", 2)];
    paths.rotate_left(is_ancestor_newer.into());
    for (path, server) in paths {
        cluster.create_directory(path, &[server]);
    }
    let year = cluster.create_directory("/archive/year", &[2]);
    cluster.apply_fault(Fault::KillServer(MetadataServerId(3)));
    cluster.wait_until_down(collect_servers(&[3]));
    let is_moved = cluster.run_change(build_rename((scratch, "run"), (year, "run"))).is_ok();
    cluster.finish_scenario();
    is_moved
}

#[test]
fn move_into_a_newer_directory_does_not_need_the_owner_shard_of_an_older_ancestor() {
    assert!(move_below_dead_ancestor(false));
}

#[test]
fn move_into_a_newer_directory_does_not_need_the_owner_shard_of_a_newer_ancestor() {
    varve_cluster::testing::expect_failure("shards-4", || {
        anyhow::ensure!(move_below_dead_ancestor(true), "the rename needs the dead server");
        Ok(())
    });
}

#[test]
fn writer_whose_requests_keep_arriving_is_not_unresponsive() {
    let mut cluster = Cluster::start_cluster(create_config(1, 1, 1));
    let file = cluster
        .run_task(0, async |client| Rc::new(client.create_and_open("/file", 0o666).await.unwrap()));
    let owner_shard = file.get_handle().inode.get_owner_shard();
    let parent = cluster.create_directory("/other", &[owner_shard.0]);
    cluster.run_task(0, async move |client| {
        client.create("/other/first", 0o644).await.unwrap();
    });
    let writer = file.clone();
    cluster.run_task(0, async move |_| writer.write_at(0, b"returned").await.unwrap());
    // The notice takes 1.5 s, during which the writer makes another change.
    let (source, destination) = (get_machine(owner_shard.0), Machine::Client(0));
    let latency = MILLISECOND * 1500;
    cluster.apply_fault(Fault::SetAddedLatency { source, destination, latency });
    let stat = cluster.spawn_task(1, async |client| client.stat("/file").await.unwrap().size);
    cluster.run_for(MILLISECOND * 700);
    cluster.spawn_change(build_create(parent, create_name("second")));
    assert_eq!(cluster.finish_task(&stat), 8);
}

#[test]
fn root_changes_while_server_1_is_down() {
    let mut cluster = start_cluster(3);
    cluster.create_file("/first");
    cluster.apply_fault(Fault::KillServer(MetadataServerId(1)));
    cluster.wait_until_down(collect_servers(&[1]));
    let result = cluster.run_task(0, async |client| client.create("/file", 0o644).await.map(drop));
    varve_cluster::testing::expect_failure("shards-40", || Ok(result?));
}

#[test]
fn two_failed_servers_lock_no_key_on_others() {
    let mut cluster = start_cluster(4);
    let parent = cluster.create_directory("/parent", &[2]);
    cluster.create_file("/parent/first");
    for server in [0, 1, 3] {
        cluster.set_blocked(get_machine(server), get_machine(2), true);
    }
    let _task = cluster.spawn_change(build_mkdir(parent, "striped", &[0, 1, 2]));
    cluster.run_for(MILLISECOND * 50);
    for server in [0, 1] {
        cluster.apply_fault(Fault::CutPower(MetadataServerId(server)));
    }
    cluster.set_blocked(get_machine(3), get_machine(2), false);
    cluster.run_for(SECOND * 30);
    let in_doubt_count = cluster.get_status(ShardId(2)).in_doubt_count;
    varve_cluster::testing::expect_failure("shards-41", || {
        anyhow::ensure!(in_doubt_count == 0, "{in_doubt_count} transactions are undecided");
        Ok(())
    });
}
