//! Followers that have missed more log than the memory holds.

use varve_proto::MetadataServerId;

use crate::cluster::Cluster;
use crate::scenarios::{GROUP, SECOND, get_targets};

/// Returns a cluster in which the former leader of `GROUP` has been down for a minute.
fn start_degraded_cluster(max_archived_bytes: u64) -> (Cluster, MetadataServerId) {
    let mut cluster = Cluster::new(6, 3, 1);
    cluster.settings.retained_bytes = 4 << 10;
    cluster.settings.archive_segment_bytes = 4 << 10;
    cluster.world.max_archived_bytes = max_archived_bytes;
    cluster.start_all();
    cluster.run_until_stable();
    let [server, ..] = get_targets(&cluster);
    // Its log ends in batches that no other server has.
    cluster.isolate_server(server);
    cluster.run_for(SECOND);
    cluster.crash_server(server);
    cluster.world.network.unblock_all();
    cluster.run_for(60 * SECOND);
    (cluster, server)
}

fn count_copies_of_return(cluster: &mut Cluster, server: MetadataServerId) -> usize {
    let previous_count = cluster.get_server(server).copy_count;
    cluster.start_server(server);
    cluster.run_until("the server leads again", Cluster::is_balanced);
    let mut processes = cluster.servers.iter().flat_map(|server| &server.process);
    assert!(processes.all(|process| process.segments.is_empty()), "a segment was not deleted");
    cluster.get_server(server).copy_count - previous_count
}

#[test]
fn returning_follower_catches_up_from_the_archive_across_a_change_of_leader() {
    let (mut cluster, server) = start_degraded_cluster(1 << 30);
    let entry = cluster.get_map().groups[0].clone();
    cluster.get_replicator(entry.leader).unwrap().resign_leadership(GROUP);
    cluster.run_for(10 * SECOND);
    assert_ne!(cluster.get_map().groups[0].leader, entry.leader);
    assert_eq!(count_copies_of_return(&mut cluster, server), 0);
}

#[test]
fn archive_stays_within_its_bound_and_the_follower_is_then_copied() {
    let (mut cluster, server) = start_degraded_cluster(1 << 30);
    let measure_largest_archive = |cluster: &Cluster| {
        let processes = cluster.servers.iter().flat_map(|server| &server.process);
        let sizes =
            processes.map(|it| it.segments.values().flatten().map(|it| it.bytes.len()).sum());
        sizes.fold(0, usize::max)
    };
    assert!(measure_largest_archive(&cluster) > 150_000);
    cluster.world.max_archived_bytes = 50_000;
    cluster.run_for(SECOND / 10);
    assert!((40_000..=50_000).contains(&measure_largest_archive(&cluster)));
    assert_eq!(count_copies_of_return(&mut cluster, server), 3);
}

#[test]
fn unreadable_segment_costs_a_copy() {
    let (mut cluster, server) = start_degraded_cluster(1 << 30);
    let leader = cluster.get_map().groups[0].leader;
    let segments = &mut cluster.get_server(leader).process.as_mut().unwrap().segments;
    let id = *segments.keys().filter(|id| id.group == GROUP).nth(10).unwrap();
    segments.remove(&id);
    assert_eq!(count_copies_of_return(&mut cluster, server), 1);
}
