//! The policies, with bounds on the pauses that clients see in simulated time.

use std::time::Duration;

use varve_proto::MetadataServerId;
use varve_replica::{GroupId, ReplicationRequest, ServerState};

use crate::cluster::Cluster;

pub(crate) const SECOND: Duration = Duration::from_secs(1);
pub(crate) const GROUP: GroupId = GroupId(0);

pub(crate) fn start_cluster(server_count: usize) -> Cluster {
    let mut cluster = Cluster::new(server_count, 3, 1);
    cluster.start_all();
    cluster.run_until("the new cluster is balanced", Cluster::is_balanced);
    cluster.run_for(5 * SECOND);
    take_longest_pause(&mut cluster);
    cluster
}

fn take_longest_pause(cluster: &mut Cluster) -> Duration {
    cluster.world.oracle.take_longest_pause(cluster.world.now)
}

#[track_caller]
pub(crate) fn assert_pause_below(cluster: &mut Cluster, limit_milliseconds: u128) {
    let pause = take_longest_pause(cluster);
    println!("{}: longest pause {pause:?}", std::panic::Location::caller());
    assert!(pause.as_millis() < limit_milliseconds, "a group paused for {pause:?}");
}

pub(crate) fn submit_request(
    cluster: &mut Cluster,
    request: ReplicationRequest,
) -> Result<(), String> {
    cluster.get_replicator(MetadataServerId(1)).unwrap().submit_request(request)
}

pub(crate) fn get_targets(cluster: &Cluster) -> [MetadataServerId; 3] {
    cluster.get_map().groups[0].targets.clone().try_into().unwrap()
}

fn is_served(cluster: &Cluster) -> bool {
    cluster.is_served(GROUP)
}

#[test]
fn one_failed_server_pauses_groups_for_less_than_two_seconds() {
    let faults: [fn(&mut Cluster, MetadataServerId); 4] = [
        Cluster::crash_server,
        Cluster::isolate_server,
        |cluster, server| cluster.get_server(server).is_paused = true,
        |cluster, server| cluster.get_server(server).is_disk_hung = true,
    ];
    for inject_fault in faults {
        // Server 0 is also the coordinator.
        for server in [MetadataServerId(0), MetadataServerId(3)] {
            let mut cluster = start_cluster(4);
            inject_fault(&mut cluster, server);
            cluster.run_for(30 * SECOND);
            assert_pause_below(&mut cluster, 1800);
            assert!(cluster.get_map().groups.iter().all(|entry| !entry.has_member(server)));
        }
    }
}

#[test]
fn group_with_one_copy_is_rebuilt_at_once_and_survives_a_third_failure() {
    let mut cluster = start_cluster(8);
    let [first, second, third] = get_targets(&cluster);
    cluster.crash_server(first);
    cluster.crash_server(second);
    cluster.run_for(4 * SECOND);
    assert_eq!(cluster.get_map().groups[0].members.len(), 3);
    cluster.crash_server(third);
    cluster.run_for(10 * SECOND);
    assert_pause_below(&mut cluster, 1500);
}

#[test]
fn group_with_two_copies_waits_for_a_reboot_and_needs_no_full_copy() {
    let mut cluster = start_cluster(6);
    let count_copies = |cluster: &Cluster| cluster.servers.iter().map(|it| it.copy_count).sum();
    let expected_count: usize = count_copies(&cluster);
    cluster.crash_server(MetadataServerId(0));
    cluster.run_for(120 * SECOND);
    cluster.start_server(MetadataServerId(0));
    cluster.run_until("the server leads again", Cluster::is_balanced);
    assert_eq!(count_copies(&cluster), expected_count);

    cluster.crash_server(MetadataServerId(0));
    cluster.run_for(cluster.settings.rebuild_delay);
    cluster.run_until("its replicas are rebuilt", Cluster::is_converged);
    assert!(!cluster.get_map().involves_server(MetadataServerId(0)));
    cluster.start_server(MetadataServerId(0));
    cluster.run_until("the server leads again", Cluster::is_balanced);
}

#[test]
fn power_loss_with_one_dead_and_one_old_disk_loses_nothing() {
    let mut cluster = start_cluster(6);
    let [first, second, _] = get_targets(&cluster);
    let old_disk = cluster.get_server(first).disk.clone();
    cluster.run_for(SECOND);
    cluster.list_servers().into_iter().for_each(|server| cluster.crash_server(server));
    cluster.get_server(first).disk = old_disk;
    cluster.start_all();
    cluster.crash_server(second);
    cluster.run_for(10 * SECOND);
    assert_pause_below(&mut cluster, 2500);
}

#[test]
fn slow_disk_leaves_all_groups_within_two_seconds_and_returns_when_fast() {
    let mut cluster = start_cluster(4);
    cluster.get_server(MetadataServerId(2)).disk_latency = Duration::from_millis(200);
    cluster.run_for(2 * SECOND);
    take_longest_pause(&mut cluster);
    cluster.run_for(30 * SECOND);
    assert_pause_below(&mut cluster, 20);
    assert!(cluster.get_map().groups.iter().all(|entry| !entry.has_member(MetadataServerId(2))));
    cluster.get_server(MetadataServerId(2)).disk_latency = Duration::ZERO;
    cluster.run_until("the server leads again", Cluster::is_balanced);
}

#[test]
fn equally_slow_disks_change_nothing() {
    let mut cluster = start_cluster(4);
    let expected_map = cluster.get_map();
    cluster.servers.iter_mut().for_each(|server| server.disk_latency = Duration::from_millis(700));
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.get_map(), expected_map);
}

#[test]
fn slowness_leaves_two_members() {
    let mut cluster = start_cluster(8);
    let [_, second, third] = get_targets(&cluster);
    for server in [second, third] {
        cluster.get_server(server).disk_latency = Duration::from_millis(300);
    }
    for _ in 0..1000 {
        cluster.run_for(Duration::from_millis(10));
        assert!(cluster.get_map().groups[0].members.len() >= 2);
    }
}

#[test]
fn rolling_restart_pauses_groups_briefly() {
    let mut cluster = start_cluster(4);
    for server in cluster.list_servers() {
        cluster.get_server(server).begin_shutdown();
        cluster.run_until("the server exits", |it| it.servers[server.to_index()].process.is_none());
        cluster.run_for(2 * SECOND);
        cluster.start_server(server);
        cluster.run_until("the server leads again", Cluster::is_balanced);
    }
    assert_pause_below(&mut cluster, 150);
}

#[test]
fn drained_server_can_be_removed_and_added_server_takes_its_share() {
    let mut cluster = start_cluster(5);
    let server = MetadataServerId(0);
    let removal = ReplicationRequest::SetServerState(server, ServerState::Removed);
    assert!(
        submit_request(&mut cluster, removal.clone()).unwrap_err().contains("not been drained")
    );
    submit_request(&mut cluster, ReplicationRequest::SetServerState(server, ServerState::Draining))
        .unwrap();
    cluster.run_until("the server is drained", |it| !it.get_map().involves_server(server));
    cluster.run_until("its stores are deleted", |it| it.servers[0].disk.stores.is_empty());
    submit_request(&mut cluster, removal).unwrap();
    cluster.run_for(SECOND);
    cluster.crash_server(server);
    cluster.run_for(SECOND);
    assert_pause_below(&mut cluster, 150);
    let second_drain =
        ReplicationRequest::SetServerState(MetadataServerId(2), ServerState::Draining);
    assert!(submit_request(&mut cluster, second_drain).unwrap_err().contains("needs 4 active"));

    cluster.add_server();
    cluster.start_server(MetadataServerId(5));
    // Six groups on five servers. A leader counts as three followers.
    cluster.run_until("the added server has a fifth of the load", |cluster| {
        let map = cluster.get_map();
        let entries = map.groups.iter().filter(|entry| entry.has_member(MetadataServerId(5)));
        let loads = entries.map(|entry| if entry.leader == MetadataServerId(5) { 3 } else { 1 });
        cluster.is_converged() && loads.sum::<usize>() == 6
    });
}

#[test]
fn drain_does_not_wait_for_the_rebuild_delay_of_a_dead_or_yielding_server() {
    for (is_dead, drained_index) in [(true, 2), (true, 0), (false, 0), (false, 2), (false, 5)] {
        let mut cluster = start_cluster(6);
        let [peer, failed, drained] = [0, 5, drained_index].map(MetadataServerId);
        if is_dead {
            cluster.crash_server(failed);
        } else {
            cluster.world.network.set_blocked(peer, failed, true);
            cluster.world.network.set_blocked(failed, peer, true);
        }
        cluster.run_for(SECOND * 3);
        let request = ReplicationRequest::SetServerState(drained, ServerState::Draining);
        submit_request(&mut cluster, request).unwrap();
        cluster.run_for(SECOND * 20);
        assert!(
            !cluster.get_map().involves_server(drained),
            "{is_dead}, {drained}: {}",
            cluster.format_state()
        );
    }
}

#[test]
fn replica_count_changes_under_load() {
    let mut cluster = start_cluster(5);
    for replica_count in [1, 4, 2] {
        submit_request(&mut cluster, ReplicationRequest::SetReplicaCount(replica_count)).unwrap();
        cluster.run_until("all groups have the new count", |cluster| {
            cluster.get_map().replica_count == replica_count && cluster.is_converged()
        });
    }
    assert_pause_below(&mut cluster, 150);
}

#[test]
fn group_that_lost_two_disks_waits_for_forced_recovery() {
    let mut cluster = start_cluster(8);
    let [first, second, survivor] = get_targets(&cluster);
    let force_recovery = |cluster: &mut Cluster| {
        let version = cluster.get_map().groups[0].version;
        let request =
            ReplicationRequest::ForceRecovery { group: GROUP, version, starts_empty: false };
        cluster.get_replicator(survivor).unwrap().submit_request(request)
    };
    assert!(force_recovery(&mut cluster).unwrap_err().contains("it has a leader"));
    let old_disk = cluster.get_server(survivor).disk.clone();
    cluster.run_for(SECOND);
    [first, second, survivor].into_iter().for_each(|server| cluster.crash_server(server));
    cluster.get_server(survivor).disk = old_disk;
    cluster.start_server(survivor);
    cluster.run_for(20 * SECOND);
    assert!(!is_served(&cluster));

    cluster.world.oracle.accept_loss(GROUP);
    force_recovery(&mut cluster).unwrap();
    cluster.run_until("the group is served", is_served);
    // The other replicas hold records that the recovery has discarded.
    cluster.start_all();
    cluster.run_until("they have rejoined", Cluster::is_balanced);
    cluster.world.append_probability = 0.0;
    cluster.run_for(30 * SECOND);
    let stores = cluster.servers.iter().filter_map(|server| server.disk.stores.get(&GROUP));
    let states: Vec<_> = stores.map(|store| store.checkpoint.state).collect();
    assert_eq!(states, [states[0]; 3]);
}

#[test]
fn sole_member_on_an_old_disk_neither_serves_nor_overwrites_former_members() {
    let mut cluster = start_cluster(8);
    let [leader, second, third] = get_targets(&cluster);
    let old_disk = cluster.get_server(leader).disk.clone();
    cluster.run_for(5 * SECOND);
    cluster.world.copy_time = 1000 * SECOND;
    [second, third].into_iter().for_each(|server| cluster.isolate_server(server));
    cluster.run_until("one member remains", |it| it.get_map().groups[0].members.len() == 1);
    cluster.crash_server(leader);
    cluster.world.network.unblock_all();
    let current_disk = std::mem::replace(&mut cluster.get_server(leader).disk, old_disk);
    cluster.start_server(leader);
    cluster.world.oracle.accept_divergence(GROUP);
    cluster.run_for(10 * SECOND);
    assert!(!is_served(&cluster));

    cluster.crash_server(leader);
    cluster.get_server(leader).disk = current_disk;
    cluster.start_server(leader);
    cluster.run_until("the current disk serves", is_served);
}

#[test]
fn old_and_empty_disks_wait_for_the_third_member() {
    let mut cluster = start_cluster(8);
    let [first, second, third] = get_targets(&cluster);
    let old_disk = cluster.get_server(first).disk.clone();
    cluster.run_for(SECOND);
    [first, second, third].into_iter().for_each(|server| cluster.crash_server(server));
    cluster.get_server(first).disk = old_disk;
    cluster.get_server(second).disk = Cluster::format_disk(second);
    [first, second].into_iter().for_each(|server| cluster.start_server(server));
    cluster.run_for(10 * SECOND);
    assert!(!is_served(&cluster));
    cluster.start_server(third);
    cluster.run_until("all have rejoined", Cluster::is_balanced);
}

#[test]
fn longer_log_of_an_earlier_epoch_loses_the_comparison() {
    let mut cluster = start_cluster(8);
    let [first, second, third] = get_targets(&cluster);
    cluster.isolate_server(first);
    cluster.run_for(SECOND / 2);
    cluster.world.append_probability = 0.0;
    cluster.run_for(2 * SECOND);
    let old_disk = cluster.get_server(first).disk.clone();
    cluster.world.network.unblock_all();
    cluster.run_until("the server has rejoined", Cluster::is_balanced);
    let current_end = cluster.get_server(second).disk.stores[&GROUP].get_end();
    assert!(old_disk.stores[&GROUP].get_end().position > current_end.position);

    [first, second, third].into_iter().for_each(|server| cluster.crash_server(server));
    cluster.get_server(first).disk = old_disk;
    [first, second].into_iter().for_each(|server| cluster.start_server(server));
    cluster.run_until("the group is served", is_served);
    assert_eq!(cluster.get_map().groups[0].leader, second);
}

#[test]
fn old_disk_does_not_compare_with_a_member_that_can_still_acknowledge() {
    let mut cluster = start_cluster(8);
    let [leader, restarted, lagging] = get_targets(&cluster);
    let unblock_leader = |cluster: &mut Cluster, follower| {
        cluster.world.network.set_blocked(leader, follower, false);
        cluster.world.network.set_blocked(follower, leader, false);
    };
    cluster.isolate_server(leader);
    unblock_leader(&mut cluster, restarted);
    cluster.run_for(Duration::from_millis(20));
    let old_disk = cluster.get_server(restarted).disk.clone();
    cluster.run_for(Duration::from_millis(30));
    cluster.isolate_server(leader);
    cluster.crash_server(restarted);
    cluster.get_server(restarted).disk = old_disk;
    cluster.start_server(restarted);
    // Any proposal succeeds only after the leader has counted the lost acknowledgements.
    cluster.servers[3..].iter_mut().for_each(|server| server.is_disk_hung = true);
    cluster.run_for(Duration::from_millis(640));
    unblock_leader(&mut cluster, lagging);
    cluster.run_for(Duration::from_millis(50));
    cluster.servers[3..].iter_mut().for_each(|server| server.is_disk_hung = false);
    cluster.run_for(SECOND);
    cluster.world.network.unblock_all();
    cluster.run_until("all have rejoined", Cluster::is_balanced);
}

#[test]
fn joint_configuration_needs_both_majorities() {
    let mut map = varve_replica::ClusterMap::clone(&start_cluster(4).get_map());
    map.next_voters = Some([2, 3, 4, 5].map(MetadataServerId).into());
    for (servers, expected) in [(0..4, false), (2..6, false), (1..5, true)] {
        assert_eq!(map.has_quorum(|server| servers.contains(&server.0)), expected, "{servers:?}");
    }
}

#[test]
fn leader_without_a_quorum_of_voters_does_not_hand_over() {
    for delay_milliseconds in (0..3800).step_by(200) {
        let mut cluster = start_cluster(6);
        let members = get_targets(&cluster);
        cluster.crash_server(members[0]);
        cluster.run_for(2 * SECOND);
        cluster.start_server(members[0]);
        cluster.run_until("it has rejoined", |it| it.get_map().groups[0].members.len() == 3);
        cluster.run_for(Duration::from_millis(delay_milliseconds));
        let others = cluster.list_servers().into_iter().filter(|it| !members.contains(it));
        others.for_each(|server| cluster.crash_server(server));
        cluster.run_for(10 * SECOND);
        assert!(is_served(&cluster), "after {delay_milliseconds} ms:\n{}", cluster.format_state());
    }
}
