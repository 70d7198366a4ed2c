//! Placement by the size and the load of groups.

use varve_proto::MetadataServerId;
use varve_replica::GroupId;

use crate::cluster::Cluster;
use crate::large_failures::start_large_cluster;
use crate::scenarios::SECOND;

const GIB: u64 = 1 << 30;
const HOUR_SAMPLE_COUNT: usize = 360;

fn add_samples(
    cluster: &mut Cluster,
    group: u16,
    store_bytes: u64,
    request_rate: u64,
    sample_count: usize,
) {
    let usage = cluster.usages.entry(GroupId(group)).or_default();
    usage.store_bytes = store_bytes;
    (0..sample_count).for_each(|_| usage.add_sample(request_rate));
}

/// Starts 16 servers whose groups have 2 GiB and 3,000 requests per second, within 25%.
fn start_used_cluster(seed: u64) -> Cluster {
    let mut cluster = start_large_cluster(seed);
    for group in 0..64 {
        let [size, load] = [(); 2].map(|()| cluster.world.random.u64(75..=125));
        add_samples(&mut cluster, group, GIB * size / 50, 30 * load, 3 * HOUR_SAMPLE_COUNT);
    }
    cluster
}

/// Returns how many of the first 64 groups `server` leads, and how many it has.
fn count_groups(cluster: &Cluster, server: MetadataServerId) -> (usize, usize) {
    let groups = &cluster.get_map().groups[..64];
    let led_count = groups.iter().filter(|entry| entry.leader == server).count();
    (led_count, groups.iter().filter(|entry| entry.has_member(server)).count())
}

#[test]
fn growth_from_sixteen_to_twenty_servers_relieves_each_of_them() {
    for seed in 0..3 {
        let mut cluster = start_used_cluster(seed);
        (0..4).for_each(|_| cluster.add_server());
        cluster.start_all();
        // The moves take longer than one wait allows.
        cluster.run_for(60 * SECOND);
        cluster.run_until_stable();
        let counts =
            Vec::from_iter(cluster.list_servers().into_iter().map(|it| count_groups(&cluster, it)));
        // Each had (4, 12). Four servers must still lead four, because 64 exceeds 3 * 20.
        assert_eq!(counts.iter().filter(|(led_count, _)| *led_count == 4).count(), 4, "{counts:?}");
        assert!(counts.iter().all(|it| matches!(it, (3, 10) | (4, 8))), "{counts:?}");
    }
}

#[test]
fn server_of_a_group_that_stays_hot_leads_no_other() {
    let mut cluster = start_large_cluster(1);
    let expected_map = cluster.get_map();
    add_samples(&mut cluster, 0, 0, 100_000, HOUR_SAMPLE_COUNT / 12);
    cluster.run_for(15 * SECOND);
    assert_eq!(cluster.get_map(), expected_map, "a burst of five minutes has moved a group");
    add_samples(&mut cluster, 0, 0, 100_000, HOUR_SAMPLE_COUNT);
    cluster.run_for(60 * SECOND);
    cluster.run_until_stable();
    assert_eq!(count_groups(&cluster, cluster.get_map().groups[0].leader).0, 1);
}

#[test]
fn similar_groups_and_a_restart_of_all_servers_move_no_copy() {
    let mut cluster = start_used_cluster(1);
    let list_targets = |cluster: &Cluster| {
        Vec::from_iter(cluster.get_map().groups.iter().map(|it| it.targets.clone()))
    };
    let initial_targets = list_targets(&cluster);
    cluster.run_until_stable();
    assert_eq!(list_targets(&cluster), initial_targets);
    add_samples(&mut cluster, 0, 16 * GIB, 3000, 1);
    cluster.run_for(60 * SECOND);
    cluster.run_until_stable();
    let expected_targets = list_targets(&cluster);
    assert_ne!(expected_targets, initial_targets);
    cluster.crash_all();
    cluster.start_all();
    cluster.run_until_stable();
    assert_eq!(list_targets(&cluster), expected_targets);
}
