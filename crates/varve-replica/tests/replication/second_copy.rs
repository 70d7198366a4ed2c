//! When members leave and return, and partial partitions.

use std::ops::Range;
use std::time::Duration;

use varve_proto::MetadataServerId;
use varve_replica::GroupId;

use crate::cluster::Cluster;
use crate::disk::Disk;
use crate::scenarios::{SECOND, assert_pause_below, get_targets, start_cluster};

fn count_members(cluster: &Cluster) -> usize {
    cluster.get_map().groups[0].members.len()
}

/// Returns the least count of members during `duration`.
fn find_smallest_set(cluster: &mut Cluster, duration: Duration) -> usize {
    let counts = (0..duration.as_millis() / 10).map(|_| {
        cluster.run_for(Duration::from_millis(10));
        count_members(cluster)
    });
    counts.min().unwrap()
}

#[track_caller]
fn assert_logged(cluster: &Cluster, server: MetadataServerId, expected: &str) {
    let mut events = cluster.world.events.iter();
    let is_logged = events.any(|(_, author, text)| *author == server && text.contains(expected));
    assert!(is_logged, "{expected:?} is missing:\n{}", cluster.format_state());
}

#[test]
fn outage_of_both_followers_for_one_second_removes_neither() {
    let mut cluster = start_cluster(8);
    let expected_map = cluster.get_map();
    get_targets(&cluster)[1..].iter().for_each(|server| cluster.isolate_server(*server));
    cluster.run_for(SECOND);
    cluster.world.network.unblock_all();
    cluster.run_until_stable();
    assert_eq!(cluster.get_map().groups[0], expected_map.groups[0], "{}", cluster.format_state());
}

#[test]
fn lag_of_several_seconds_never_leaves_one_member() {
    let mut cluster = start_cluster(8);
    let [leader, second, third] = get_targets(&cluster);
    cluster.crash_server(third);
    cluster.run_for(SECOND);
    assert_logged(
        &cluster,
        leader,
        "2 of 3 copies, on servers 0, 1: server 2 has left, because it sends no",
    );
    for milliseconds in (200..4000).step_by(200) {
        cluster.get_server(second).disk_latency = Duration::from_millis(milliseconds);
        assert_eq!(find_smallest_set(&mut cluster, SECOND), 2);
    }
    cluster.get_server(second).is_disk_hung = true;
    assert_eq!(find_smallest_set(&mut cluster, Duration::from_millis(1400)), 1);
    assert_logged(
        &cluster,
        leader,
        "shard 0 has 1 of 3 copies, on servers 0: server 1 has left, because its disk",
    );
}

#[test]
fn former_members_rejoin_from_the_log_before_their_substitutes() {
    let mut cluster = start_cluster(8);
    let [leader, second, third] = get_targets(&cluster);
    cluster.world.copy_time = 1000 * SECOND;
    [second, third].into_iter().for_each(|server| cluster.crash_server(server));
    cluster.run_for(20 * SECOND);
    assert_eq!((count_members(&cluster), cluster.get_map().groups[0].targets.len()), (1, 5));
    for (server, expected_count) in [(third, 2), (second, 3)] {
        cluster.start_server(server);
        cluster.run_for(SECOND);
        assert_eq!(count_members(&cluster), expected_count);
    }
    cluster.run_until_stable();
    assert!(cluster.servers.iter().flat_map(|it| &it.process).all(|it| it.copies.is_empty()));
    assert_logged(
        &cluster,
        leader,
        "shard 0 has 2 of 3 copies, on servers 0, 2: server 2 has caught up",
    );
}

#[test]
fn added_group_serves_only_with_two_members() {
    let mut cluster = start_cluster(4);
    cluster.world.copy_time = 5 * SECOND;
    cluster.add_server();
    cluster.start_all();
    cluster.run_for(4 * SECOND);
    assert!(!cluster.is_served(GroupId(4)));
    cluster.run_until("the added group is served", |it| it.is_served(GroupId(4)));
    assert!(cluster.get_map().groups[4].members.len() >= 2);
}

#[test]
fn added_group_is_not_established_before_a_disk_records_its_membership() {
    let mut cluster = start_cluster(4);
    let (group, leader) = (GroupId(4), MetadataServerId(4));
    cluster.world.copy_time = Duration::from_millis(1);
    cluster.add_server();
    cluster.start_all();
    cluster.get_server(leader).disk_latency = Duration::from_millis(20);
    let deadline = cluster.world.now + 10 * SECOND;
    while cluster.get_map().get_entry(group).is_none_or(|entry| entry.epoch.0 == 0) {
        assert!(cluster.world.now < deadline, "{}", cluster.format_state());
        cluster.run_for(Duration::from_millis(1));
    }
    cluster.get_server(leader).is_disk_hung = true;
    cluster.run_for(SECOND);
    assert!(!cluster.get_map().groups[4].is_established, "{}", cluster.format_state());
    cluster.get_server(leader).is_disk_hung = false;
    cluster.crash_all();
    cluster.start_all();
    cluster.run_until("the added group is served", |it| it.is_served(group));
}

#[test]
fn one_end_of_a_broken_link_yields_and_the_map_stays_stable() {
    // Each link is blocked from its first server to its second.
    let cases: [(_, &[_], _); 8] = [
        (4, &[(0, 1), (1, 0)], 1),
        (6, &[(2, 3), (3, 2)], 3),
        (6, &[(0, 1)], 1),
        (6, &[(1, 0)], 1),
        (4, &[(0, 1), (1, 0), (0, 2), (2, 0)], 0),
        (4, &[(0, 2), (2, 0), (0, 3), (3, 0)], 0),
        (8, &[(1, 4), (4, 1), (1, 5), (5, 1)], 1),
        (4, &[(1, 0), (2, 0), (3, 0)], 0),
    ];
    for (server_count, links, yielding_index) in cases {
        println!("{server_count} servers, blocked links {links:?}");
        let mut cluster = start_cluster(server_count);
        for &(sender, receiver) in links {
            cluster.world.network.set_blocked(
                MetadataServerId(sender),
                MetadataServerId(receiver),
                true,
            );
        }
        cluster.run_for(Duration::from_millis(2500));
        let yielding = MetadataServerId(yielding_index);
        let map = cluster.get_map();
        assert!(
            map.groups.iter().all(|entry| entry.leader != yielding),
            "{}",
            cluster.format_state()
        );
        cluster.run_for(8 * SECOND);
        assert_pause_below(&mut cluster, 2200);
        let expected_map = cluster.get_map();
        assert!(expected_map.groups.iter().all(|entry| entry.members.len() >= 2));
        cluster.run_for(30 * SECOND);
        assert_eq!(cluster.get_map(), expected_map);
        assert_pause_below(&mut cluster, 20);
        cluster.world.network.unblock_all();
        cluster.run_until("the server leads again", Cluster::is_balanced);
    }
}

#[test]
fn links_that_return_one_at_a_time_make_no_second_server_yield() {
    let mut cluster = start_cluster(6);
    let [server, first, second] = [0, 2, 4].map(MetadataServerId);
    cluster.split_network(&[server], &[first, second]);
    cluster.run_for(10 * SECOND);
    let expected_map = cluster.get_map();
    cluster.world.network.unblock_all();
    cluster.split_network(&[server], &[second]);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_map(), expected_map);
}

/// Returns a cluster whose group 0 has lost its third member, with the two others.
fn start_set_of_two(server_count: usize) -> (Cluster, [MetadataServerId; 2]) {
    let mut cluster = start_cluster(server_count);
    let [leader, second, third] = get_targets(&cluster);
    cluster.crash_server(third);
    cluster.run_for(SECOND);
    assert_eq!(count_members(&cluster), 2);
    (cluster, [leader, second])
}

fn start_all_except(cluster: &mut Cluster, absent: &[MetadataServerId]) {
    let servers = cluster.list_servers().into_iter().filter(|it| !absent.contains(it));
    servers.for_each(|server| cluster.start_server(server));
}

#[test]
fn set_of_two_survives_a_power_loss_after_which_one_member_never_returns() {
    for (server_count, absent_index) in [(4, 0), (4, 1), (6, 0), (6, 1)] {
        let (mut cluster, members) = start_set_of_two(server_count);
        cluster.crash_all();
        start_all_except(&mut cluster, &[members[absent_index]]);
        cluster.run_until("the group is served", |it| it.is_served(GroupId(0)));
    }
}

#[test]
fn member_of_a_set_of_two_does_not_take_over_alone_on_an_old_disk() {
    for (age_milliseconds, blocked_count) in [(30, 0), (90, 0), (1000, 0), (300, 3), (300, 4)] {
        let (mut cluster, members @ [leader, second]) = start_set_of_two(6);
        let mut recorders = cluster.list_servers();
        recorders.retain(|server| !members.contains(server));
        cluster.split_network(&[leader], &recorders[..blocked_count]);
        cluster.run_for(Duration::from_millis(20));
        let old_disk = cluster.get_server(second).disk.clone();
        cluster.run_for(Duration::from_millis(age_milliseconds));
        cluster.crash_all();
        recorders.iter().for_each(|&it| cluster.world.network.drop_messages(leader, it));
        cluster.world.network.unblock_all();
        cluster.get_server(second).disk = old_disk;
        // The only recorder with the latest watermark may be the last to return.
        start_all_except(&mut cluster, &[leader, recorders[3]]);
        cluster.run_for(5 * SECOND);
        cluster.start_server(recorders[3]);
        cluster.run_for(5 * SECOND);
        // Without any recorder, no later record has become durable.
        assert_eq!(cluster.is_served(GroupId(0)), blocked_count == 4, "{}", cluster.format_state());
        cluster.start_all();
        cluster.run_until("all have rejoined", Cluster::is_balanced);
    }
}

#[test]
fn leader_takes_over_after_a_power_loss_although_its_last_follower_had_failed_unnoticed() {
    let mut cluster = start_cluster(6);
    let [_, second, third] = get_targets(&cluster);
    cluster.crash_server(third);
    cluster.run_for(Duration::from_millis(400));
    cluster.crash_server(second);
    cluster.run_for(Duration::from_millis(500));
    assert_eq!(count_members(&cluster), 2);
    cluster.crash_all();
    start_all_except(&mut cluster, &[second]);
    cluster.run_until("the group is served", |it| it.is_served(GroupId(0)));
}

#[test]
fn leader_of_a_set_of_two_that_reaches_no_recorder_hands_over() {
    let (mut cluster, [leader, second]) = start_set_of_two(4);
    let mut recorders = cluster.list_servers();
    recorders.retain(|server| ![leader, second].contains(server));
    recorders.iter().for_each(|&server| cluster.start_server(server));
    cluster.split_network(&[leader], &recorders);
    cluster.run_for(5 * SECOND);
    assert_ne!(cluster.get_map().groups[0].leader, leader, "{}", cluster.format_state());
    cluster.run_for(10 * SECOND);
    cluster.world.oracle.take_longest_pause(cluster.world.now);
    cluster.run_for(5 * SECOND);
    assert_pause_below(&mut cluster, 200);
}

#[test]
fn set_of_two_that_has_lasted_a_minute_needs_one_member_after_a_power_loss() {
    let (mut cluster, [leader, _]) = start_set_of_two(4);
    cluster.run_for(60 * SECOND);
    cluster.crash_all();
    start_all_except(&mut cluster, &[leader]);
    cluster.run_until("the group is served", |it| it.is_served(GroupId(0)));
}

/// Gives `disk` the states of format 3, which has neither watermarks nor removals.
fn convert_to_format_3(disk: &mut Disk) {
    const REPLICA_KEYS: Range<u32> = 1 << 16..2 << 16;
    const FIRST_WATERMARK_KEY: u32 = 3 << 16;
    disk.states.split_off(&FIRST_WATERMARK_KEY);
    // The variant indexes of `MembershipRecorded` and `ListedInEarlierFormat`.
    let listed_states = disk.states.range_mut(REPLICA_KEYS).filter(|(_, state)| state[..] == [3]);
    listed_states.for_each(|(_, state)| *state = vec![1].into());
}

#[test]
fn set_of_two_from_before_the_watermarks_needs_both_members() {
    let mut cluster = start_cluster(6);
    let [leader, second, third] = get_targets(&cluster);
    cluster.crash_server(third);
    // This copy reaches the removed member's log, and lacks the commits of the set of two.
    cluster.run_for(Duration::from_millis(100));
    let old_disk = cluster.get_server(second).disk.clone();
    cluster.run_for(2 * SECOND);
    assert_eq!(count_members(&cluster), 2);
    cluster.crash_all();
    cluster.get_server(second).disk = old_disk;
    cluster
        .list_servers()
        .into_iter()
        .for_each(|it| convert_to_format_3(&mut cluster.get_server(it).disk));
    start_all_except(&mut cluster, &[leader]);
    cluster.run_for(10 * SECOND);
    assert!(!cluster.is_served(GroupId(0)), "{}", cluster.format_state());
    cluster.start_all();
    cluster.run_until("all have rejoined", Cluster::is_balanced);
}

/// Stops the member with `first_rank`, then the one with `second_rank` after `delays[0]`, and all
/// servers after `delays[1]`. Restarts all but the third member, and returns the set's size.
fn run_staggered_power_loss(
    cluster: &mut Cluster,
    [first_rank, second_rank]: [usize; 2],
    delays: [u64; 2],
    has_old_disk: bool,
) -> usize {
    let targets = get_targets(cluster);
    let old_disk = cluster.get_server(targets[second_rank]).disk.clone();
    cluster.run_for(Duration::from_millis(50));
    for (rank, delay) in [(first_rank, delays[0]), (second_rank, delays[1] - delays[0])] {
        cluster.crash_server(targets[rank]);
        cluster.run_for(Duration::from_millis(delay));
    }
    cluster.crash_all();
    if has_old_disk {
        cluster.get_server(targets[second_rank]).disk = old_disk;
    }
    start_all_except(cluster, &[targets[3 - first_rank - second_rank]]);
    count_members(cluster)
}

#[test]
fn power_loss_at_any_moment_of_a_removal_needs_one_current_member() {
    for ranks in [[0, 1], [0, 2], [2, 0], [2, 1]] {
        for delay in (480..=640).step_by(5) {
            for (delays, has_old_disk) in
                [[400, delay], [delay, delay]].into_iter().flat_map(|it| [(it, false), (it, true)])
            {
                println!("ranks {ranks:?}, delays {delays:?}, old disk {has_old_disk}");
                let mut cluster = start_cluster(6);
                assert!(run_staggered_power_loss(&mut cluster, ranks, delays, has_old_disk) > 1);
                // The oracle checks that an old disk does not serve.
                cluster.run_for(4 * SECOND);
                assert!(
                    has_old_disk || cluster.is_served(GroupId(0)),
                    "{}",
                    cluster.format_state()
                );
            }
        }
    }
}
