//! Successors, failure domains and added groups.

use std::collections::BTreeSet;
use std::time::Duration;

use varve_proto::MetadataServerId;
use varve_replica::{ClusterMap, ReplicationRequest};

use crate::cluster::Cluster;
use crate::scenarios::{assert_pause_below, start_cluster, submit_request};

fn count_leaderships(map: &ClusterMap, server: MetadataServerId) -> usize {
    map.groups.iter().filter(|entry| entry.leader == server).count()
}

/// Each server leads four groups, and no other gains more than one when it fails.
fn check_successors(cluster: &mut Cluster) {
    cluster.world.append_probability = 0.01;
    cluster.run_until_stable();
    let map = cluster.get_map();
    for server in cluster.list_servers() {
        let led_groups = map.groups.iter().filter(|entry| entry.leader == server);
        assert_eq!(BTreeSet::from_iter(led_groups.map(|entry| entry.targets[1])).len(), 4);
        assert_eq!(map.groups.iter().filter(|entry| entry.has_member(server)).count(), 12);
    }
    cluster.crash_server(MetadataServerId(0));
    cluster.run_for(Duration::from_secs(6));
    let map = cluster.get_map();
    let counts = cluster.list_servers().into_iter().map(|it| count_leaderships(&map, it));
    assert_eq!(
        (count_leaderships(&map, MetadataServerId(0)), counts.max()),
        (0, Some(5)),
        "{}",
        cluster.format_state()
    );
}

fn parse_domains(names: &str) -> Vec<Option<String>> {
    names.chars().map(|name| (name != '.').then(|| name.into())).collect()
}

fn count_domains(map: &ClusterMap, servers: &[MetadataServerId]) -> usize {
    BTreeSet::from_iter(servers.iter().map(|server| map.get_domain_index(*server))).len()
}

#[test]
fn failed_servers_groups_go_to_different_successors() {
    for names in [".....", "................", "aaaabbbbccccdddd", "aaaaaaaabbbbbbbb"] {
        let mut cluster = Cluster::with_groups(names.len(), 4 * names.len(), 3, 1);
        cluster.failure_domains = parse_domains(names);
        cluster.start_all();
        check_successors(&mut cluster);
        let copy_count: usize = cluster.servers.iter().map(|server| server.copy_count).sum();
        assert_eq!(copy_count, 8 * names.len(), "the first placement was not final for {names}");
    }
}

#[test]
fn added_groups_are_spread_like_those_of_a_new_cluster() {
    let mut cluster = start_cluster(6);
    let error = submit_request(&mut cluster, ReplicationRequest::SetGroupCount(5)).unwrap_err();
    assert!(error.contains("expected 6 to 128"), "{error}");
    submit_request(&mut cluster, ReplicationRequest::SetGroupCount(24)).unwrap();
    check_successors(&mut cluster);
    let error = submit_request(&mut cluster, ReplicationRequest::SetGroupCount(25)).unwrap_err();
    assert!(error.contains("metadata server 0 is down"), "{error}");
}

#[test]
fn cluster_that_gains_domains_survives_the_loss_of_any_one() {
    for names in ["aabbcc", "aaaabbcc", "aaaaaabbbbbccccc"] {
        let mut cluster = start_cluster(names.len());
        // One server with the new cluster file suffices.
        cluster.get_replicator(MetadataServerId(3)).unwrap().set_servers(parse_domains(names));
        for lost_name in ['a', 'b', 'c'] {
            cluster.run_until_stable();
            assert_pause_below(&mut cluster, 150);
            let map = cluster.get_map();
            assert!(map.groups.iter().all(|entry| count_domains(&map, &entry.targets) == 3));
            for (index, _) in names.match_indices(lost_name) {
                cluster.crash_server(MetadataServerId(index as u8));
            }
            cluster.run_for(Duration::from_secs(8));
            assert_pause_below(&mut cluster, 1500);
            cluster.start_all();
        }
    }
}

#[test]
fn servers_with_different_cluster_files_agree_on_the_domains() {
    let mut cluster = start_cluster(4);
    for (server, names) in [(0, "aabb"), (3, "xyzc")] {
        cluster.get_replicator(MetadataServerId(server)).unwrap().set_servers(parse_domains(names));
        cluster.run_until_stable();
    }
    let request = ReplicationRequest::SetFailureDomain(MetadataServerId(0).into(), "d".into());
    submit_request(&mut cluster, request).unwrap();
    cluster.run_until_stable();
    assert_eq!(cluster.get_map().failure_domains, parse_domains("dabc"));
}
