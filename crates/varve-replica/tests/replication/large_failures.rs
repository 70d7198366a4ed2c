//! Many servers that fail at once.

use std::time::Duration;

use varve_proto::MetadataServerId;
use varve_replica::ClusterMap;

use crate::cluster::Cluster;
use crate::scenarios::SECOND;

/// Starts 16 servers with four groups each.
pub(crate) fn start_large_cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::with_groups(16, 64, 3, seed);
    cluster.world.append_probability = 0.01;
    cluster.start_all();
    cluster.run_until("the new cluster has converged", Cluster::is_converged);
    cluster.run_for(5 * SECOND);
    cluster
}

#[test]
fn each_group_with_a_member_serves_within_three_seconds_after_seven_of_sixteen_fail() {
    for seed in 0..24 {
        let mut cluster = start_large_cluster(seed);
        cluster.world.max_delay = Duration::from_millis(20);
        let mut servers = cluster.list_servers();
        if seed > 0 {
            cluster.world.random.shuffle(&mut servers);
        }
        let failed_servers = &servers[..7];
        let map = cluster.get_map();
        for &server in failed_servers {
            match seed % 3 {
                0 => cluster.crash_server(server),
                1 => cluster.isolate_server(server),
                _ => cluster.get_server(server).is_paused = true,
            }
        }
        cluster.run_for(3 * SECOND);
        // The failed voters are replaced meanwhile.
        for _ in 0..10 {
            for (group, entry) in map.iterate_groups() {
                let leader = cluster.get_map().get_entry(group).unwrap().leader;
                assert_eq!(
                    cluster.is_served(group) && !failed_servers.contains(&leader),
                    entry.members.iter().any(|it| !failed_servers.contains(&it.server)),
                    "seed {seed}, group {group}:\n{}",
                    cluster.format_state()
                );
            }
            cluster.run_for(SECOND / 2);
        }
    }
}

#[test]
fn cluster_with_eight_voters_reaches_sixteen() {
    let mut cluster = Cluster::with_groups(9, 18, 3, 1);
    cluster.world.append_probability = 0.01;
    cluster.start_all();
    cluster.run_until_stable();
    assert_eq!(cluster.get_map().voters.len(), 8);
    for (server_count, expected_count) in [(15, 14), (16, 16), (19, 16)] {
        (cluster.servers.len()..server_count).for_each(|_| cluster.add_server());
        cluster.start_all();
        cluster.run_until_stable();
        assert_eq!(cluster.get_map().voters.len(), expected_count, "of {server_count} servers");
    }
    cluster.crash_server(MetadataServerId(0));
    cluster.run_for(8 * SECOND);
    let ClusterMap { voters, .. } = &*cluster.get_map();
    assert!(voters.len() == 16 && !voters.contains(&MetadataServerId(0)), "{voters:?}");
}
