//! Servers that are much slower than their peers. The tests set that verdict themselves.

use std::time::Duration;

use varve_proto::{DISK_VERSION, MetadataServerId};
use varve_replica::{
    ClusterMap, GroupId, GroupUsage, ReplicationRequest, ServerState, StorageReport, StoreCondition,
};

use crate::cluster::Cluster;
use crate::scenarios::{SECOND, assert_pause_below, submit_request};
use crate::seeds::{Run, TEMPORARY_FAULT_KIND_COUNT, run_seeds};

const SERVER: MetadataServerId = MetadataServerId(2);

fn finalize_upgrade(cluster: &mut Cluster) {
    cluster.get_replicator(MetadataServerId(0)).unwrap().set_active_version(DISK_VERSION);
    cluster.run_until("the upgrade is finalized", |cluster| {
        cluster.world.oracle.get_latest_map().is_some_and(|it| it.active_version == DISK_VERSION)
    });
}

fn start_servers(mut cluster: Cluster) -> Cluster {
    cluster.world.append_probability = 0.2;
    cluster.start_all();
    finalize_upgrade(&mut cluster);
    cluster.run_until_stable();
    cluster
}

/// Starts three shards per server, with three copies.
fn start_cluster(server_count: usize) -> Cluster {
    start_servers(Cluster::with_groups(server_count, 3 * server_count, 3, 1))
}

fn set_outlier(cluster: &mut Cluster, server: MetadataServerId, is_outlier: bool) {
    if let Some(replicator) = cluster.get_replicator(server) {
        replicator.set_simulated_outlier(is_outlier);
    }
}

fn is_member(cluster: &Cluster, server: MetadataServerId) -> bool {
    cluster.get_map().groups.iter().any(|entry| entry.has_member(server))
}

fn count_led_groups(cluster: &Cluster, server: MetadataServerId) -> usize {
    cluster.get_map().groups.iter().filter(|entry| entry.leader == server).count()
}

fn count_copies(cluster: &Cluster) -> usize {
    cluster.servers.iter().map(|server| server.copy_count).sum()
}

fn count_stores(cluster: &Cluster) -> usize {
    cluster.servers.iter().map(|server| server.disk.stores.len()).sum()
}

fn list_targets(map: &ClusterMap) -> Vec<Vec<MetadataServerId>> {
    map.groups.iter().map(|entry| entry.targets.clone()).collect()
}

/// Asserts after each step that no group has lost a member.
fn run_with_all_copies(cluster: &mut Cluster, duration: Duration) {
    let end_time = cluster.world.now + duration;
    while cluster.world.now < end_time {
        cluster.run_for(Duration::from_millis(1));
        let map = cluster.get_map();
        let is_complete = map.groups.iter().all(|entry| entry.members.len() >= map.replica_count);
        assert!(is_complete, "{}", cluster.format_state());
    }
}

fn evacuate_server(cluster: &mut Cluster) {
    set_outlier(cluster, SERVER, true);
    run_with_all_copies(cluster, 10 * SECOND);
    assert!(!is_member(cluster, SERVER), "{}", cluster.format_state());
}

fn assert_no_surplus_stores(cluster: &mut Cluster) {
    cluster.run_until_stable();
    let map = cluster.get_map();
    assert!(map.groups.iter().all(|entry| entry.targets.len() == map.replica_count));
    assert_eq!(count_stores(cluster), map.groups.len() * map.replica_count);
}

#[test]
fn outlier_is_replaced_within_ten_seconds_and_returns_through_the_log() {
    for (server_count, replica_count) in [(4, 2), (4, 3), (6, 2), (6, 3), (16, 3)] {
        let mut cluster =
            start_servers(Cluster::with_groups(server_count, 4 * server_count, replica_count, 1));
        let expected_targets = list_targets(&cluster.get_map());
        let copy_counts = Vec::from_iter(cluster.servers.iter().map(|server| server.copy_count));
        let store_count = cluster.get_server(SERVER).disk.stores.len();
        let expected_copy_count = count_copies(&cluster) + store_count;
        cluster.world.oracle.take_longest_pause(cluster.world.now);
        evacuate_server(&mut cluster);
        for (server, copy_count) in cluster.list_servers().into_iter().zip(&copy_counts) {
            let [max_led_count, max_copy_count] =
                [4, store_count].map(|count| count.div_ceil(server_count - 1));
            assert!(count_led_groups(&cluster, server) <= 4 + max_led_count);
            assert!(cluster.get_server(server).copy_count <= copy_count + max_copy_count + 1);
        }

        let expected_map = cluster.get_map();
        run_with_all_copies(&mut cluster, 20 * SECOND);
        set_outlier(&mut cluster, SERVER, false);
        run_with_all_copies(&mut cluster, 28 * SECOND);
        assert_eq!(cluster.get_map(), expected_map);
        run_with_all_copies(&mut cluster, 7 * SECOND);
        assert_eq!(count_led_groups(&cluster, SERVER), 1);
        assert_no_surplus_stores(&mut cluster);
        assert_pause_below(&mut cluster, 400);
        assert_eq!(count_copies(&cluster), expected_copy_count, "{server_count} servers");
        assert_eq!(list_targets(&cluster.get_map()), expected_targets);
    }
}

#[test]
fn outlier_keeps_its_roles_before_finalize_and_with_one_replica() {
    let mut unreplicated_cluster = start_servers(Cluster::new(6, 3, 1));
    submit_request(&mut unreplicated_cluster, ReplicationRequest::SetReplicaCount(1)).unwrap();
    for mut cluster in [crate::scenarios::start_cluster(6), unreplicated_cluster] {
        cluster.run_until_stable();
        let expected_map = cluster.get_map();
        set_outlier(&mut cluster, SERVER, true);
        cluster.run_for(20 * SECOND);
        assert_eq!(cluster.get_map(), expected_map);
    }
}

#[test]
fn rotating_outliers_cause_no_evacuation_once_the_delay_exceeds_their_period() {
    for (server_count, period_seconds, max_evacuation_count) in
        [(8, 5, 0), (4, 5, 0), (8, 8, 1), (8, 15, 2)]
    {
        let mut cluster = start_servers(Cluster::new(server_count, 3, 1));
        let max_copy_count = count_copies(&cluster) + 3 * max_evacuation_count;
        for server in cluster.list_servers().into_iter().cycle().take(12) {
            set_outlier(&mut cluster, server, true);
            run_with_all_copies(&mut cluster, period_seconds * SECOND);
            set_outlier(&mut cluster, server, false);
        }
        assert!(count_copies(&cluster) <= max_copy_count, "{}", cluster.format_state());
    }
}

#[test]
fn intermittent_outlier_stays_evacuated_and_returns_later_each_time() {
    let mut cluster = start_servers(Cluster::new(6, 3, 1));
    for return_delay in [30 * SECOND, 60 * SECOND] {
        evacuate_server(&mut cluster);
        for is_outlier in [true, false, true] {
            set_outlier(&mut cluster, SERVER, is_outlier);
            cluster.run_for(20 * SECOND);
            assert!(!is_member(&cluster, SERVER));
        }
        set_outlier(&mut cluster, SERVER, false);
        cluster.run_for(return_delay.mul_f32(0.9));
        assert!(!is_member(&cluster, SERVER));
        assert_no_surplus_stores(&mut cluster);
    }
}

#[test]
fn two_outliers_exchange_no_shards() {
    for (server_count, expected_member_count) in [(4, 1), (6, 0), (8, 0)] {
        let mut cluster = start_cluster(server_count);
        let outliers = [MetadataServerId(0), SERVER];
        for server in outliers {
            set_outlier(&mut cluster, server, true);
            run_with_all_copies(&mut cluster, SECOND);
        }
        run_with_all_copies(&mut cluster, 10 * SECOND);
        let expected_map = cluster.get_map();
        let members = outliers.into_iter().filter(|&server| is_member(&cluster, server));
        assert_eq!(members.count(), expected_member_count);
        cluster.run_for(60 * SECOND);
        assert_eq!(cluster.get_map(), expected_map);
    }
}

#[test]
fn recovery_during_the_copies_cancels_them() {
    let mut cluster = start_cluster(6);
    let expected_targets = list_targets(&cluster.get_map());
    cluster.world.copy_time = 1000 * SECOND;
    set_outlier(&mut cluster, SERVER, true);
    run_with_all_copies(&mut cluster, 20 * SECOND);
    assert_eq!(count_led_groups(&cluster, SERVER), 0);
    assert!(is_member(&cluster, SERVER));
    set_outlier(&mut cluster, SERVER, false);
    run_with_all_copies(&mut cluster, 35 * SECOND);
    assert_no_surplus_stores(&mut cluster);
    assert_eq!(list_targets(&cluster.get_map()), expected_targets);
}

#[test]
fn restarted_outlier_returns_through_the_log() {
    let mut cluster = start_cluster(6);
    let expected_targets = list_targets(&cluster.get_map());
    evacuate_server(&mut cluster);
    let expected_copy_count = count_copies(&cluster);
    cluster.crash_server(SERVER);
    run_with_all_copies(&mut cluster, 5 * SECOND);
    cluster.start_server(SERVER);
    assert_no_surplus_stores(&mut cluster);
    assert_eq!(count_copies(&cluster), expected_copy_count);
    assert_eq!(list_targets(&cluster.get_map()), expected_targets);
}

#[test]
fn restarted_map_proposer_keeps_a_standby_that_it_has_not_heard_yet() {
    let mut cluster = start_cluster(6);
    evacuate_server(&mut cluster);
    let count_targets = |cluster: &Cluster| {
        cluster.get_map().groups.iter().filter(|entry| entry.involves_server(SERVER)).count()
    };
    let (expected_count, proposer) = (count_targets(&cluster), MetadataServerId(0));
    cluster.crash_server(proposer);
    cluster.world.network.set_blocked(SERVER, proposer, true);
    cluster.start_server(proposer);
    cluster.run_for(SECOND);
    cluster.world.network.set_blocked(SERVER, proposer, false);
    cluster.run_for(10 * SECOND);
    assert_eq!(count_targets(&cluster), expected_count);
}

#[test]
fn lasting_outlier_gives_up_its_stores_after_a_verification() {
    let mut cluster = Cluster::new(6, 3, 1);
    cluster.settings.rebuild_delay = 20 * SECOND;
    let mut cluster = start_servers(cluster);
    evacuate_server(&mut cluster);
    let mut has_verified = false;
    while cluster.get_map().groups.iter().any(|entry| entry.involves_server(SERVER)) {
        run_with_all_copies(&mut cluster, Duration::from_millis(5));
        has_verified = cluster.get_map().groups.iter().any(|it| it.pending_verification.is_some());
        assert!(cluster.world.now < 100 * SECOND, "{}", cluster.format_state());
    }
    assert!(has_verified);
    assert_no_surplus_stores(&mut cluster);
    assert!(cluster.get_server(SERVER).disk.stores.is_empty());
    set_outlier(&mut cluster, SERVER, false);
    cluster.run_until("the server leads again", Cluster::is_balanced);
}

#[test]
fn standby_replaces_a_failed_member_at_once_until_there_is_another_substitute() {
    let mut cluster = start_servers(Cluster::new(8, 3, 1));
    evacuate_server(&mut cluster);
    let get_entry = |cluster: &Cluster| cluster.get_map().groups[SERVER.to_index()].clone();
    let failed_server = get_entry(&cluster).targets[2];
    cluster.crash_server(failed_server);
    cluster.run_for(SECOND);
    let entry = get_entry(&cluster);
    assert!(entry.members.len() == 3 && entry.has_member(SERVER), "{entry:?}");
    cluster.run_for(8 * SECOND);
    let entry = get_entry(&cluster);
    assert!(entry.members.len() == 3 && !entry.has_member(SERVER), "{entry:?}");
}

#[test]
fn failure_at_any_step_of_an_evacuation_ends_with_all_copies() {
    for delay_milliseconds in (5500..9500).step_by(500) {
        for failed_index in 0..6 {
            let mut cluster = start_servers(Cluster::new(6, 3, 1));
            cluster.world.copy_time = SECOND;
            set_outlier(&mut cluster, SERVER, true);
            cluster.run_for(Duration::from_millis(delay_milliseconds));
            let failed_server = MetadataServerId(failed_index);
            cluster.crash_server(failed_server);
            cluster.run_for(15 * SECOND);
            assert!(!is_member(&cluster, SERVER), "{}", cluster.format_state());
            assert_pause_below(&mut cluster, 2000);
            cluster.start_server(failed_server);
            set_outlier(&mut cluster, SERVER, false);
            assert_no_surplus_stores(&mut cluster);
        }
    }
}

fn report_storage(cluster: &mut Cluster, server: MetadataServerId, report: &StorageReport) {
    for receiver in cluster.list_servers() {
        cluster.get_replicator(receiver).unwrap().set_storage_report(server, report.clone());
    }
}

#[test]
fn standby_rejoins_beside_a_damaged_member() {
    let mut cluster = start_servers(Cluster::new(6, 3, 1));
    evacuate_server(&mut cluster);
    let group = GroupId(SERVER.0.into());
    let damaged_server = cluster.get_map().groups[SERVER.to_index()].targets[2];
    let conditions = [(group, StoreCondition::Damaged)].into();
    report_storage(
        &mut cluster,
        damaged_server,
        &StorageReport { conditions, ..Default::default() },
    );
    cluster.run_for(SECOND);
    assert!(cluster.get_map().groups[SERVER.to_index()].has_member(SERVER));
    report_storage(&mut cluster, damaged_server, &StorageReport::default());
    cluster.run_for(2 * SECOND);
    assert!(!is_member(&cluster, SERVER));
}

#[test]
fn no_substitute_fills_its_disk() {
    let mut cluster = Cluster::new(6, 3, 1);
    let mut usage = GroupUsage::default();
    (usage.sample_count, usage.store_bytes) = (1, 1 << 30);
    cluster.usages = (0..6).map(|index| (GroupId(index), usage)).collect();
    let mut cluster = start_servers(cluster);
    let expected_copy_count = count_copies(&cluster);
    let set_free_bytes = |cluster: &mut Cluster, free_bytes: u64| {
        let disk_space = Some((free_bytes, 1 << 40));
        for server in cluster.list_servers() {
            report_storage(cluster, server, &StorageReport { disk_space, ..Default::default() });
        }
    };
    set_free_bytes(&mut cluster, 2 << 30);
    set_outlier(&mut cluster, SERVER, true);
    run_with_all_copies(&mut cluster, 20 * SECOND);
    assert_eq!(count_led_groups(&cluster, SERVER), 0);
    assert_eq!(count_copies(&cluster), expected_copy_count);
    set_free_bytes(&mut cluster, 3 << 30);
    run_with_all_copies(&mut cluster, 5 * SECOND);
    assert!(!is_member(&cluster, SERVER));
}

#[test]
fn substitutes_keep_the_spread_over_failure_domains() {
    // The outlier shares its domain with another server, or is the only server of its domain.
    for (domains, is_replaced) in [("abcabc", true), ("abcaba", false)] {
        let mut cluster = Cluster::new(6, 3, 1);
        cluster.failure_domains = domains.chars().map(|name| Some(name.into())).collect();
        let mut cluster = start_servers(cluster);
        set_outlier(&mut cluster, SERVER, true);
        run_with_all_copies(&mut cluster, 15 * SECOND);
        assert_eq!(count_led_groups(&cluster, SERVER), 0);
        assert_eq!(is_member(&cluster, SERVER), !is_replaced);
        let map = cluster.get_map();
        for entry in &map.groups {
            let mut indexes =
                Vec::from_iter(entry.members.iter().map(|it| map.get_domain_index(it.server)));
            indexes.sort_unstable();
            assert_eq!(indexes, [0, 1, 2], "{entry:?}");
        }
    }
}

#[test]
fn substitute_of_a_restarted_server_does_not_displace_the_only_server_of_a_domain() {
    let mut cluster = Cluster::new(5, 3, 1);
    cluster.failure_domains = "aacbb".chars().map(|name| Some(name.into())).collect();
    let mut cluster = start_servers(cluster);
    set_outlier(&mut cluster, SERVER, true);
    cluster.run_for(10 * SECOND);
    for restarted_server in [0, 3].map(MetadataServerId) {
        cluster.crash_server(restarted_server);
        cluster.run_for(12 * SECOND);
        cluster.start_server(restarted_server);
        cluster.run_for(10 * SECOND);
        for entry in &cluster.get_map().groups {
            assert!(entry.members.len() == 3 && entry.has_member(SERVER), "{entry:?}");
        }
    }
}

#[test]
fn added_server_gets_its_share_during_an_evacuation() {
    // The outlier has no substitute, or stands by.
    for domains in ["aacbb", "abcdef"] {
        let mut cluster = Cluster::with_groups(domains.len(), 4 * domains.len(), 3, 1);
        cluster.failure_domains = domains.chars().map(|name| Some(name.into())).collect();
        let mut cluster = start_servers(cluster);
        set_outlier(&mut cluster, SERVER, true);
        run_with_all_copies(&mut cluster, 15 * SECOND);
        let was_member = is_member(&cluster, SERVER);
        let added_server = MetadataServerId(domains.len() as u8);
        cluster.add_server();
        cluster.failure_domains[domains.len()] = Some("a".into());
        cluster.start_server(added_server);
        for _ in 0..4000 {
            cluster.run_for(SECOND / 100);
            assert_eq!(is_member(&cluster, SERVER), was_member, "{domains}");
            assert_eq!(count_led_groups(&cluster, SERVER), 0, "{domains}");
        }
        let map = cluster.get_map();
        let copy_count = map.groups.iter().filter(|it| it.has_member(added_server)).count();
        assert!(copy_count >= 5, "{domains}: {}", cluster.format_state());
        assert!(count_led_groups(&cluster, added_server) >= 2, "{domains}");
        set_outlier(&mut cluster, SERVER, false);
        run_with_all_copies(&mut cluster, 40 * SECOND);
        assert_no_surplus_stores(&mut cluster);
    }
}

#[test]
fn evacuated_end_of_a_broken_link_yields() {
    let mut cluster = start_cluster(6);
    evacuate_server(&mut cluster);
    let expected_groups = cluster.get_map().groups.clone();
    cluster.split_network(&[SERVER], &[MetadataServerId(4)]);
    run_with_all_copies(&mut cluster, 20 * SECOND);
    for (entry, expected_entry) in cluster.get_map().groups.iter().zip(&expected_groups) {
        assert_eq!(
            (entry.leader, &entry.members),
            (expected_entry.leader, &expected_entry.members)
        );
    }
}

#[test]
fn any_server_can_be_drained_during_an_evacuation() {
    for drained_server in (0..6).map(MetadataServerId) {
        let mut cluster = start_servers(Cluster::new(6, 3, 1));
        evacuate_server(&mut cluster);
        let request = ReplicationRequest::SetServerState(drained_server, ServerState::Draining);
        submit_request(&mut cluster, request).unwrap();
        run_with_all_copies(&mut cluster, 10 * SECOND);
        assert!(!cluster.get_map().involves_server(drained_server), "{}", cluster.format_state());
        assert!(!is_member(&cluster, SERVER));
    }
}

#[test]
fn random_outliers_and_faults_lose_nothing_and_leak_no_store() {
    run_seeds("0..60", |seed| {
        let mut random = fastrand::Rng::with_seed(seed);
        let server_count = random.usize(4..=8);
        let cluster = Cluster::new(server_count, random.usize(2..=3), random.u64(..));
        let mut run = Run::start_cluster(cluster, &mut random);
        finalize_upgrade(&mut run.cluster);
        let servers = run.cluster.list_servers();
        for _ in 0..60 {
            let [server, other] = [(); 2].map(|()| servers[random.usize(..server_count)]);
            set_outlier(&mut run.cluster, server, random.bool());
            match random.usize(..2 * TEMPORARY_FAULT_KIND_COUNT) {
                kind @ ..TEMPORARY_FAULT_KIND_COUNT => run.inject_fault(kind),
                // A change of the replica count, and a drain or its cancellation.
                kind @ (12 | 13) => run.inject_fault(kind),
                _ => {}
            }
            run.cluster.run_for(Duration::from_secs(4).mul_f32(random.f32().powi(2)));
            servers.iter().filter(|&&it| it != other).for_each(|&it| run.repair_server(it));
        }
        for &server in &servers {
            run.repair_server(server);
            set_outlier(&mut run.cluster, server, false);
        }
        while servers.iter().any(|&it| {
            run.cluster.get_replicator(it).is_some_and(|replicator| replicator.is_evacuated(it))
        }) {
            run.cluster.run_for(SECOND);
        }
        assert!(run.run_until_converged());
        assert_no_surplus_stores(&mut run.cluster);
        true
    });
}
