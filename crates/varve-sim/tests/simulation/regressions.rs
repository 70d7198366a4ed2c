//! One test for each bug that the simulator or a review has found. See `journal/bugs-found.md`.

use varve_core::PeerMessage;
use varve_namespace::{StoreKey, WriteBatch};
use varve_proto::codec::encode_value;
use varve_proto::{
    Change, ChangeOutput, DirectoryHandle, Errno, LayoutRequest, LinkSource, MetadataServerId,
    Name, Node, ShardId,
};
use varve_sim::{Cluster, ClusterConfig, Fault};
use varve_txn::coverage::take_marks;
use varve_txn::{Ballot, EngineMessage};

use crate::support::*;

#[test]
fn transaction_that_settled_before_a_checkpoint_is_announced_after_a_restart() {
    let mut config = ClusterConfig::new(2, 1);
    config.settings.engine.tick_interval = SECOND;
    let mut cluster = Cluster::start_cluster(config);
    cluster.create_directory("/directory", &[1]);
    assert!(
        cluster.run_until(SECOND, |cluster| cluster.get_status(ShardId(0)).unsettled_count == 0)
    );
    cluster.write_checkpoint(ShardId(0));
    assert_eq!(cluster.get_status(ShardId(1)).unsettled_count, 1);

    cluster.apply_fault(Fault::KillServer(MetadataServerId(0)));
    cluster.finish_scenario();
}

const WINDOW_SIZE: u32 = 4;

fn start_with_small_window(server_count: usize) -> Cluster {
    let mut config = ClusterConfig::new(server_count, 1);
    config.settings.engine.window_size = WINDOW_SIZE;
    Cluster::start_cluster(config)
}

#[test]
fn slow_participant_does_not_fill_the_window_of_another() {
    let mut cluster = start_with_small_window(3);
    let parent = cluster.create_directory("/parent", &[0]);
    cluster.wait_until_settled();
    cluster.apply_fault(Fault::PauseServer(MetadataServerId(2)));
    for index in 0..WINDOW_SIZE * 2 {
        cluster.spawn_change(build_mkdir(parent, &format!("striped{index}"), &[0, 1, 2]));
    }
    cluster.run_for(MILLISECOND * 20);

    assert!(cluster.time_change(build_mkdir(parent, "healthy", &[1])) < MILLISECOND * 10);
}

#[test]
fn undecidable_transactions_do_not_fill_the_window_of_a_live_participant() {
    let mut cluster = start_with_small_window(3);
    let parent = cluster.create_directory("/parent", &[0]);
    cluster.wait_until_settled();
    cluster.apply_fault(Fault::PauseServer(MetadataServerId(2)));
    for index in 0..WINDOW_SIZE {
        cluster.spawn_change(build_mkdir(parent, &format!("striped{index}"), &[0, 1, 2]));
    }
    cluster.run_for(MILLISECOND * 20);
    // After its restart, the coordinator cannot know that it never acknowledged them.
    cluster.apply_fault(Fault::KillServer(MetadataServerId(2)));
    cluster.apply_fault(Fault::KillServer(MetadataServerId(0)));
    cluster.apply_fault(Fault::StartServer(MetadataServerId(0)));
    cluster.wait_until_connected(collect_servers(&[0, 1]));
    assert_eq!(cluster.wait_until_unlocked(collect_servers(&[0, 1]), SECOND), WINDOW_SIZE as usize);

    cluster.run_change(build_mkdir(parent, "healthy", &[1])).unwrap();
    cluster.finish_scenario();
}

/// A listing probes a stripe whose last change is not durable. The server crashes, and its next
/// change takes the same transaction ID. The listing must not take that stripe for unchanged.
#[test]
fn stripe_version_that_a_crash_undid_does_not_return() {
    let mut cluster = start_cluster(3);
    let directory = cluster.create_directory("/directory", &[0, 1, 2]);
    let [warm, lost, second] =
        ["warm", "lost", "second"].map(|prefix| find_name(directory, 1, prefix));
    let first = find_name(directory, 0, "first");
    cluster.run_change(build_create(directory, warm)).unwrap();
    cluster.wait_until_settled();

    cluster.apply_fault(Fault::SetDiskLatency(MetadataServerId(1), SECOND * 10));
    let lost_change = build_create(directory, lost);
    // A second change stays in memory behind the first write, which opens no session.
    let change = build_create(directory, find_name(directory, 1, "unused"));
    let request =
        cluster.run_task(0, async move |client| client.prepare_request(change).await).unwrap();
    cluster.spawn_task(0, async move |client| {
        client.acknowledge_request(&request).await.unwrap();
    });
    cluster.run_for(MILLISECOND * 20);
    cluster.spawn_task(0, async move |client| {
        client.with_timeout(MILLISECOND).change(lost_change).await
    });
    cluster.run_for(MILLISECOND * 20);
    cluster.set_blocked(get_machine(2), get_machine(0), true);
    let listing = cluster.spawn_task(1, async move |client| {
        client.read_directory_of(directory).await?.collect_entries().await
    });
    cluster.run_for(MILLISECOND * 5);

    cluster.apply_fault(Fault::KillServer(MetadataServerId(1)));
    cluster.apply_fault(Fault::SetDiskLatency(MetadataServerId(1), MILLISECOND));
    cluster.apply_fault(Fault::StartServer(MetadataServerId(1)));
    cluster.run_for(MILLISECOND * 50);
    // Stripes 0 and 2 are collected now, and stripe 1 after both changes.
    cluster.set_blocked(get_machine(0), get_machine(1), true);
    cluster.set_blocked(get_machine(2), get_machine(0), false);
    cluster.run_for(MILLISECOND * 5);
    cluster.run_change(build_create(directory, first.clone())).unwrap();
    cluster.run_change(build_create(directory, second.clone())).unwrap();
    cluster.set_blocked(get_machine(0), get_machine(1), false);

    let names: Vec<Name> =
        cluster.finish_task(&listing).unwrap().into_iter().map(|entry| entry.name).collect();
    assert!(names.contains(&first) || !names.contains(&second), "{names:?} never existed");
}

#[test]
fn foreign_disk_stops_its_own_server_and_no_other() {
    for id in [0, 1, 2].map(ShardId) {
        let mut other_cluster = Cluster::start_cluster(ClusterConfig::new(3, 2));
        other_cluster.run_for(SECOND);
        let mut cluster = start_cluster(3);
        cluster.check_disk_refusal(
            id.to_unreplicated_server(),
            other_cluster.get_disk(id.to_unreplicated_server()).copy_disk(),
        );
        cluster.finish_scenario();
    }
}

#[test]
fn rename_into_a_root_handle_without_servers_loses_no_file() {
    let mut cluster = start_cluster(3);
    let parent = cluster.create_directory("/parent", &[2]);
    cluster.create_file("/parent/file");
    let tree = cluster.read_tree();
    let forged = DirectoryHandle::create_root(0);
    assert_eq!(
        cluster.run_change(build_rename((parent, "file"), (forged, "file"))),
        Err(Errno::ESTALE.into())
    );
    assert_eq!(cluster.read_tree(), tree);
}

#[test]
fn chmod_of_a_directory_that_lacks_a_stripe_stops_no_server() {
    let mut cluster = start_cluster(3);
    let directory = cluster.create_directory("/directory", &[0, 2]);
    cluster.wait_until_settled();
    cluster.write_checkpoint(ShardId(2));
    cluster.apply_fault(Fault::KillServer(MetadataServerId(2)));
    let (mut disk, mut deletion) =
        (cluster.get_disk(MetadataServerId(2)).copy_disk(), WriteBatch::default());
    deletion.push_write::<()>(&StoreKey::Stripe(directory.inode), None);
    disk.store.apply_writes(&deletion);
    cluster.replace_disk(MetadataServerId(2), disk);
    cluster.apply_fault(Fault::StartServer(MetadataServerId(2)));

    let result = cluster.run_task(0, async |client| client.chmod("/directory", 0o700).await);
    assert_eq!(result, Err(Errno::EIO.into()));
    cluster.wait_until_settled();
}

#[test]
fn rename_that_needs_two_attempts_gets_through_a_nearly_full_window() {
    let mut config = ClusterConfig::new(3, 1);
    config.settings.engine.window_size = 1;
    let mut cluster = Cluster::start_cluster(config);
    let [source, target] =
        [1, 2].map(|index| cluster.create_directory(&format!("/d{index}"), &[index]));
    cluster.create_file("/d1/file");
    cluster.create_file("/d2/file");
    cluster.wait_until_settled();
    take_marks();
    cluster.run_change(build_rename((source, "file"), (target, "file"))).unwrap();
    assert!(take_marks().contains_key("replan_waited_for_window"));
    assert_eq!(Vec::from_iter(cluster.read_tree().into_keys()), ["/d1", "/d2", "/d2/file"]);
    cluster.finish_scenario();
}

#[test]
fn idle_server_writes_a_transaction_that_commits_after_a_checkpoint() {
    let mut cluster = start_cluster(3);
    let parent = cluster.create_directory("/parent", &[1]);
    cluster.set_blocked(get_machine(2), get_machine(1), true);
    let mkdir = cluster.spawn_change(build_mkdir(parent, "child", &[2]));
    assert!(
        cluster.run_until(SECOND, |cluster| cluster.get_status(ShardId(2)).undecided_count == 1)
    );
    cluster.write_checkpoint(ShardId(2));
    let initial_count = cluster.get_status(ShardId(2)).counters.checkpoint_count;
    cluster.set_blocked(get_machine(2), get_machine(1), false);
    cluster.finish_task(&mkdir).unwrap();
    cluster.run_for(cluster.get_config().settings.checkpoint_interval * 3);
    assert_eq!(cluster.get_status(ShardId(2)).counters.checkpoint_count, initial_count + 1);
}

#[test]
fn directory_rename_into_a_removed_newer_directory_gives_enoent() {
    let mut cluster = start_cluster(3);
    let source = cluster.create_directory("/source", &[1]);
    cluster.create_directory("/source/moved", &[1]);
    let target = cluster.create_directory("/target", &[2]);
    cluster.run_task(0, async |client| client.rmdir("/target").await).unwrap();
    assert_eq!(
        cluster.run_change(build_rename((source, "moved"), (target, "moved"))),
        Err(Errno::ENOENT.into())
    );
}

#[test]
fn record_that_waits_while_its_coordinator_dies_takes_no_lock() {
    let mut cluster = start_cluster(4);
    let [first, second, _] =
        [0, 1, 3].map(|index| cluster.create_directory(&format!("/d{index}"), &[index]));
    let file = cluster.create_file("/d3/file");
    let build_link =
        |parent| Change::create_link(LinkSource::File(file), parent, create_name("link"));
    // The first link holds the file's lock, and the second waits for it.
    cluster.set_blocked(get_machine(3), get_machine(0), true);
    cluster.spawn_change(build_link(first));
    cluster.run_for(MILLISECOND * 5);
    cluster.spawn_change(build_link(second));
    assert!(
        cluster.run_until(SECOND, |cluster| cluster
            .get_status(ShardId(3))
            .counters
            .lock_wait_count
            > 0)
    );
    cluster.apply_fault(Fault::KillServer(MetadataServerId(1)));
    cluster.run_for(MILLISECOND);
    cluster.set_blocked(get_machine(3), get_machine(0), false);

    cluster.run_for(MILLISECOND * 50);
    assert_eq!(cluster.get_status(ShardId(3)).locked_key_count, 0);
    cluster.finish_scenario();
}

#[test]
fn outcome_that_one_participant_reports_reaches_all_while_the_coordinator_is_dead() {
    let mut cluster = start_cluster(16);
    let parent = cluster.create_directory("/parent", &[0]);
    cluster.set_blocked(get_machine(0), get_machine(15), true);
    cluster.spawn_change(build_mkdir(parent, "striped", &Vec::from_iter(0..16)));
    cluster.run_for(MILLISECOND * 10);
    cluster.apply_fault(Fault::KillServer(MetadataServerId(0)));

    let live_servers = cluster.get_all_shards() - ShardId(0).into();
    assert_eq!(cluster.wait_until_unlocked(live_servers, MILLISECOND * 100), 0);
}

#[test]
fn participants_stop_deferring_to_a_proposer_that_dies() {
    let mut cluster = start_cluster(5);
    let parent = cluster.create_directory("/parent", &[4]);
    cluster.wait_until_settled();
    // The coordinator misses one vote, and server 0 hears no promise for its ballot.
    cluster.set_blocked(get_machine(0), get_machine(4), true);
    cluster.spawn_change(build_mkdir(parent, "striped", &[0, 1, 2, 3]));
    cluster.run_for(MILLISECOND * 10);
    (1..4).for_each(|index| cluster.set_blocked(get_machine(index), get_machine(0), true));
    cluster.apply_fault(Fault::KillServer(MetadataServerId(4)));
    cluster.run_for(MILLISECOND * 10);
    let ballot_count = take_marks()["participant_ballot"];
    cluster.apply_fault(Fault::KillServer(MetadataServerId(0)));

    cluster.run_for(MILLISECOND * 2);
    assert_eq!((ballot_count, take_marks().get("participant_ballot")), (1, Some(&1)));
}

#[test]
fn participant_without_the_record_ends_a_ballot_that_has_lost_its_quorum() {
    let mut cluster = start_cluster(4);
    let parent = cluster.create_directory("/parent", &[0]);
    cluster.wait_until_settled();
    cluster.apply_fault(Fault::PauseServer(MetadataServerId(3)));
    cluster.spawn_change(build_mkdir(parent, "striped", &[1, 2, 3]));
    cluster.run_for(MILLISECOND * 10);
    take_marks();
    cluster.apply_fault(Fault::KillServer(MetadataServerId(3)));
    assert!(cluster.run_until(SECOND, |_| take_marks().contains_key("chose_abort")));
    cluster.apply_fault(Fault::KillServer(MetadataServerId(1)));
    cluster.apply_fault(Fault::KillServer(MetadataServerId(2)));
    cluster.apply_fault(Fault::StartServer(MetadataServerId(3)));

    assert_eq!(cluster.wait_until_unlocked(collect_servers(&[0, 3]), SECOND * 2), 0);
}

#[test]
fn participant_that_defers_to_a_late_ballot_still_asks_for_the_outcome() {
    let mut cluster = start_cluster(4);
    let parent = cluster.create_directory("/parent", &[0]);
    cluster.wait_until_settled();
    cluster.set_blocked(get_machine(1), get_machine(0), true);
    cluster.spawn_change(build_mkdir(parent, "striped", &[1, 2, 3]));
    cluster.run_for(MILLISECOND * 10);
    // Server 3 has seen the queries of a long duel, and then misses the outcome.
    let id = cluster.get_audit().iterate_transactions().last().unwrap().record.header.id;
    for round in 20..30 {
        let ballot = Ballot { round, shard: ShardId(2), incarnation: 1 };
        let frame = encode_value(&PeerMessage::Engine(EngineMessage::Query {
            id,
            ballot,
            is_witness: false,
        }));
        cluster.update_state_machine(ShardId(3), |server| {
            server.handle_peer_frame(ShardId(2), &frame).unwrap()
        });
    }
    cluster.set_blocked(get_machine(0), get_machine(3), true);
    cluster.set_blocked(get_machine(1), get_machine(0), false);
    cluster.run_for(MILLISECOND * 10);
    cluster.apply_fault(Fault::PauseServer(MetadataServerId(0)));
    // Only the other participants can tell it, and no change of reachability prompts it to ask.
    let frame = encode_value(&PeerMessage::Thaw { directory: parent.inode });
    for _ in 0..15 {
        cluster.update_state_machine(ShardId(3), |server| {
            server.handle_peer_frame(ShardId(0), &frame).unwrap()
        });
        cluster.run_for(MILLISECOND * 100);
    }
    assert_eq!(cluster.get_status(ShardId(3)).locked_key_count, 0);
}

#[test]
fn read_of_a_directory_with_an_undecidable_transaction_names_the_dead_server() {
    for stripe_servers in [&[1][..], &[0, 1]] {
        let mut cluster = start_cluster(4);
        let parent = cluster.create_directory("/parent", stripe_servers);
        let name = find_name(parent, 1, "stuck").to_string();
        cluster.wait_until_settled();
        let dead_servers = collect_servers(&[2, 3]);
        dead_servers
            .iter()
            .for_each(|id| cluster.apply_fault(Fault::PauseServer(id.to_unreplicated_server())));
        cluster.spawn_change(build_mkdir(parent, &name, &[2, 3]));
        cluster.run_for(MILLISECOND * 20);
        dead_servers
            .iter()
            .for_each(|id| cluster.apply_fault(Fault::KillServer(id.to_unreplicated_server())));

        let result = cluster.run_task(1, async move |client| {
            client.with_timeout(Some(SECOND * 5)).read_directory_of(parent).await.map(drop)
        });
        assert_eq!(result.unwrap_err().get_shard(), Some(ShardId(2)));
        cluster.finish_scenario();
    }
}

#[test]
fn many_small_updates_start_a_checkpoint() {
    let mut config = ClusterConfig::new(2, 1);
    config.settings.checkpoint_update_count = 20;
    let mut cluster = Cluster::start_cluster(config);
    cluster.create_directory("/directory", &[1]);
    for (first_index, expected_count) in [(0, 0), (5, 1)] {
        for index in first_index..first_index + 5 {
            cluster.create_file(&format!("/directory/{index}"));
        }
        cluster.run_for(MILLISECOND * 200);
        assert_eq!(cluster.get_status(ShardId(1)).counters.checkpoint_count, expected_count);
    }
}

#[test]
fn single_directories_in_a_striped_parent_use_all_servers_equally() {
    let mut cluster = start_cluster(6);
    let parent = cluster.create_directory("/parent", &[0, 1]);
    let mut directory_counts = [0; 6];
    for index in 0..600 {
        let (name, layout) =
            (create_name(&format!("single{index}")), LayoutRequest::StripeCount(1));
        let output = cluster.run_task(0, async move |client| {
            let mkdir = Change::Mkdir { parent, name, mode: 0o755, layout };
            client.change(mkdir).await.map(|changed| changed.output)
        });
        let Ok(ChangeOutput::Created { node: Node::Directory(directory), .. }) = output else {
            panic!("mkdir {index} gave {output:?}");
        };
        directory.shards.iter().for_each(|server| directory_counts[server.to_index()] += 1);
    }
    assert!(directory_counts.iter().all(|count| (60..140).contains(count)), "{directory_counts:?}");
}
