//! Empty disks and forced recovery.

use varve_proto::MetadataServerId;
use varve_replica::{GroupId, ReplicationRequest, ServerState};

use crate::cluster::Cluster;
use crate::scenarios::{GROUP, SECOND, get_targets, start_cluster, submit_request};

#[test]
fn empty_majority_founds_no_map() {
    let mut cluster = start_cluster(4);
    let expected_map = cluster.get_map();
    cluster.crash_all();
    for server in [0, 1, 3].map(MetadataServerId) {
        cluster.format_server(server);
        cluster.start_server(server);
    }
    cluster.run_for(30 * SECOND);
    assert_eq!(cluster.get_replicator(MetadataServerId(0)).unwrap().get_map().sequence, 0);
    assert_eq!(cluster.get_map(), expected_map);
    cluster.start_all();
    recover_unconfirmed_group(&mut cluster, GROUP);
}

/// The oracle checks that the recovered copy has every durable record.
#[track_caller]
fn recover_unconfirmed_group(cluster: &mut Cluster, group: GroupId) {
    cluster.run_for(30 * SECOND);
    assert!(!cluster.is_served(group), "{}", cluster.format_state());
    assert!(!cluster.recover_group(group).unwrap().is_complete);
}

#[test]
fn outdated_sole_survivor_waits_for_a_recovery() {
    let faults: [fn(&mut Cluster, MetadataServerId); 2] =
        [Cluster::crash_server, Cluster::isolate_server];
    for (inject_fault, rank) in faults.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let mut cluster = start_cluster(4);
        let survivor = get_targets(&cluster)[rank];
        let surviving_map = cluster.get_map();
        inject_fault(&mut cluster, survivor);
        cluster.run_for(5 * SECOND);
        cluster.world.oracle.forget_maps_after(&surviving_map);
        let others = cluster.list_servers().into_iter().filter(|it| *it != survivor);
        others.for_each(|server| cluster.format_server(server));
        cluster.world.network.unblock_all();
        cluster.start_all();
        cluster.run_for(30 * SECOND);
        cluster.world.oracle.accept_loss(GROUP);
        recover_unconfirmed_group(&mut cluster, GROUP);
    }
}

#[test]
fn group_with_all_its_members_intact_survives_the_loss_of_most_votes() {
    let mut cluster = start_cluster(8);
    let members = get_targets(&cluster);
    let others = cluster.list_servers().into_iter().filter(|it| !members.contains(it));
    others.for_each(|server| cluster.format_server(server));
    let epoch = cluster.get_map().groups[0].epoch;
    cluster.start_all();
    cluster.run_until("a member has taken over", |it| {
        it.get_map().groups[0].epoch > epoch && it.is_served(GROUP)
    });
}

#[test]
fn first_voters_with_empty_disks_found_no_map() {
    let mut cluster = start_cluster(5);
    cluster.crash_all();
    for server in cluster.get_map().voters.clone() {
        cluster.format_server(server);
        cluster.start_server(server);
    }
    cluster.run_for(30 * SECOND);
    assert_eq!(cluster.get_replicator(MetadataServerId(0)).unwrap().get_map().sequence, 0);
    cluster.start_all();
    recover_unconfirmed_group(&mut cluster, GroupId(4));
}

#[test]
fn recovery_prefers_an_intact_member_to_a_longer_damaged_copy() {
    let mut cluster = start_cluster(8);
    let [damaged, intact, lost] = get_targets(&cluster);
    [intact, lost].into_iter().for_each(|server| cluster.crash_server(server));
    cluster.run_for(SECOND / 4);
    cluster.get_replicator(damaged).unwrap().invalidate_replica(GROUP);
    cluster.start_server(intact);
    cluster.run_for(5 * SECOND);
    let damaged_end = cluster.get_server(damaged).disk.stores[&GROUP].get_end();
    let source = cluster.recover_group(GROUP).unwrap();
    assert!(damaged_end > source.log_end);
    assert_eq!((source.server, source.is_complete), (intact, true));
}

#[test]
fn recovery_prefers_a_former_member_that_is_ahead_of_a_members_old_disk() {
    let mut cluster = start_cluster(8);
    let [lost, member, former] = get_targets(&cluster);
    let old_disk = cluster.get_server(member).disk.clone();
    cluster.run_for(SECOND);
    cluster.crash_server(former);
    cluster.run_for(SECOND);
    [lost, member].into_iter().for_each(|server| cluster.crash_server(server));
    cluster.get_server(member).disk = old_disk;
    [member, former].into_iter().for_each(|server| cluster.start_server(server));
    cluster.run_for(5 * SECOND);
    cluster.world.oracle.accept_loss(GROUP);
    let source = cluster.recover_group(GROUP).unwrap();
    assert_eq!((source.server, source.is_complete), (former, false));
}

#[test]
fn empty_voters_do_not_revive_the_map_of_an_outdated_one() {
    let mut cluster = start_cluster(4);
    let [current, outdated, ..] = get_targets(&cluster);
    cluster.get_server(outdated).is_paused = true;
    cluster.run_for(5 * SECOND);
    cluster.crash_server(current);
    cluster.world.network.drop_messages(current, outdated);
    for server in [2, 3].map(MetadataServerId) {
        cluster.format_server(server);
    }
    [2, 3].map(MetadataServerId).into_iter().for_each(|server| cluster.start_server(server));
    cluster.get_server(outdated).is_paused = false;
    cluster.run_for(30 * SECOND);
    cluster.start_all();
    cluster.run_until("the current copy serves", |it| it.is_served(GROUP));
}

#[test]
fn empty_voters_wait_for_the_server_that_has_the_latest_map() {
    let mut cluster = start_cluster(18);
    let [outdated, current] = [16, 17].map(MetadataServerId);
    cluster.crash_server(outdated);
    cluster.run_for(5 * SECOND);
    cluster.crash_all();
    let expected_map = cluster.get_map();
    expected_map.voters.iter().for_each(|server| cluster.format_server(*server));
    expected_map.voters.iter().chain([&outdated]).for_each(|server| cluster.start_server(*server));
    cluster.run_for(30 * SECOND);
    assert_eq!(cluster.get_map(), expected_map);
    cluster.start_server(current);
    recover_unconfirmed_group(&mut cluster, GroupId(16));
}

#[test]
fn empty_sole_member_does_not_serve() {
    let mut cluster = start_cluster(4);
    submit_request(&mut cluster, ReplicationRequest::SetReplicaCount(1)).unwrap();
    cluster.run_until_stable();
    // This group never has a second member.
    cluster.add_server();
    cluster.start_all();
    cluster.run_until_stable();
    cluster.format_server(MetadataServerId(4));
    cluster.start_all();
    cluster.run_for(20 * SECOND);
    assert!(!cluster.is_served(GroupId(4)));
}

#[test]
fn former_member_keeps_its_copy_while_the_members_are_empty() {
    let mut cluster = start_cluster(8);
    let [_, former, _] = get_targets(&cluster);
    cluster.crash_server(former);
    let request = ReplicationRequest::SetServerState(former, ServerState::Draining);
    cluster.get_replicator(MetadataServerId(0)).unwrap().submit_request(request).unwrap();
    cluster.run_until_stable();
    get_targets(&cluster).into_iter().for_each(|server| cluster.format_server(server));
    cluster.start_all();
    cluster.run_for(30 * SECOND);
    cluster.world.oracle.accept_loss(GROUP);
    let source = cluster.recover_group(GROUP).unwrap();
    assert_eq!((source.server, source.is_complete), (former, false));
}

#[test]
fn recovery_prefers_the_complete_copy_and_saves_the_longer_one() {
    let mut cluster = start_cluster(8);
    let [deposed, survivor, lost] = get_targets(&cluster);
    cluster.isolate_server(deposed);
    cluster.run_for(SECOND / 2);
    cluster.world.append_probability = 0.02;
    cluster.run_for(3 * SECOND);
    cluster.crash_all();
    cluster.world.network.unblock_all();
    cluster.start_all();
    // Without the watermarks of one server, the survivor cannot take over by itself.
    [lost, MetadataServerId(7)].into_iter().for_each(|server| cluster.crash_server(server));
    cluster.run_for(5 * SECOND);
    let deposed_end = cluster.get_server(deposed).disk.stores[&GROUP].get_end();
    let source = cluster.recover_group(GROUP).unwrap();
    assert!(deposed_end.position > source.log_end.position);
    assert_eq!((source.server, source.is_complete), (survivor, true));
    cluster.start_all();
    cluster.run_until_stable();
    assert_eq!(
        Vec::from_iter(cluster.get_server(deposed).disk.rejected_ends.values()),
        [&deposed_end]
    );
}

#[test]
fn members_that_are_cut_off_stop_serving_before_a_recovered_leader_starts() {
    for member_count in [1, 2] {
        let mut cluster = start_cluster(8);
        let targets = get_targets(&cluster);
        let (members, former_members) = targets.split_at(member_count);
        cluster.world.copy_time = 1000 * SECOND;
        former_members.iter().for_each(|server| cluster.crash_server(*server));
        cluster.run_for(3 * SECOND);
        // The leader keeps its other links until the moment of the recovery.
        cluster.split_network(members, former_members);
        cluster.start_all();
        cluster.run_for(SECOND);
        let others =
            Vec::from_iter(cluster.list_servers().into_iter().filter(|it| !members.contains(it)));
        cluster.split_network(members, &others);
        cluster.world.oracle.accept_loss(GROUP);
        cluster.recover_group(GROUP);
        cluster.run_for(5 * SECOND);
        cluster.world.network.unblock_all();
        cluster.run_for(SECOND);
        assert_eq!(cluster.get_server(members[0]).disk.rejected_ends.len(), 1);
    }
}
