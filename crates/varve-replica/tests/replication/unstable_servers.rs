//! Servers that are slower than their peers, or that fail repeatedly.

use std::time::Duration;

use varve_proto::MetadataServerId;

use crate::cluster::Cluster;
use crate::scenarios::{SECOND, assert_pause_below, get_targets, start_cluster};

const SERVER: MetadataServerId = MetadataServerId(2);
const SLOW_LATENCY: Duration = Duration::from_millis(70);

fn is_member(cluster: &Cluster, server: MetadataServerId) -> bool {
    cluster.get_map().groups.iter().any(|entry| entry.has_member(server))
}

fn pause_server(cluster: &mut Cluster) {
    cluster.get_server(SERVER).is_paused = true;
    cluster.run_for(2 * SECOND);
    cluster.get_server(SERVER).is_paused = false;
}

fn restart_server(cluster: &mut Cluster) {
    cluster.crash_server(SERVER);
    cluster.run_for(2 * SECOND);
    cluster.start_server(SERVER);
}

fn measure_rejoin_time(cluster: &mut Cluster) -> Duration {
    let start_time = cluster.world.now;
    cluster.run_until("the server has rejoined", |it| is_member(it, SERVER));
    cluster.world.now - start_time
}

#[test]
fn moderately_slow_disks_leave_all_groups_within_six_seconds_and_return_when_fast() {
    for slow_servers in [&[SERVER][..], &[SERVER, MetadataServerId(6)]] {
        let mut cluster = start_cluster(8);
        for &server in slow_servers {
            cluster.get_server(server).disk_latency = SLOW_LATENCY;
        }
        cluster.run_for(6 * SECOND);
        assert_pause_below(&mut cluster, 400);
        cluster.run_for(60 * SECOND);
        assert_pause_below(&mut cluster, 20);
        assert!(!slow_servers.iter().any(|server| is_member(&cluster, *server)));
        cluster.servers.iter_mut().for_each(|server| server.disk_latency = Duration::ZERO);
        cluster.run_until("the servers lead again", Cluster::is_balanced);
    }
}

#[test]
fn busy_disks_of_one_groups_members_change_nothing() {
    let mut cluster = start_cluster(12);
    let expected_map = cluster.get_map();
    for server in get_targets(&cluster) {
        cluster.get_server(server).disk_latency = SLOW_LATENCY;
    }
    cluster.run_for(30 * SECOND);
    assert_eq!(cluster.get_map(), expected_map);
}

#[test]
fn disks_that_are_slow_in_short_bursts_change_nothing() {
    let mut cluster = start_cluster(6);
    let expected_map = cluster.get_map();
    for _ in 0..2000 {
        for server in &mut cluster.servers {
            let is_slow = cluster.world.random.u8(..3) == 0;
            server.disk_latency = if is_slow { SLOW_LATENCY } else { Duration::ZERO };
        }
        cluster.run_for(Duration::from_millis(300));
    }
    assert_eq!(cluster.get_map(), expected_map);
}

#[test]
fn flapping_server_gets_no_groups_until_it_is_stable() {
    for inject_fault in [pause_server, restart_server] {
        let mut cluster = start_cluster(6);
        for index in 0..20 {
            inject_fault(&mut cluster);
            cluster.run_for(8 * SECOND);
            assert_pause_below(&mut cluster, if index < 3 { 1800 } else { 20 });
        }
        assert!(!is_member(&cluster, SERVER));
        assert!(measure_rejoin_time(&mut cluster) < 5 * SECOND);
        cluster.run_until("the server leads again", Cluster::is_balanced);
    }
}

#[test]
fn backoff_doubles_with_each_failure_and_ends_after_a_stable_minute() {
    let mut cluster = start_cluster(6);
    for (stable_seconds, expected_seconds) in [(0, 0), (20, 6), (20, 12), (20, 24), (70, 0)] {
        cluster.run_for(stable_seconds * SECOND);
        restart_server(&mut cluster);
        let time = measure_rejoin_time(&mut cluster);
        assert!(time.abs_diff(expected_seconds * SECOND) < 3 * SECOND / 2, "{time:?}");
    }
}

#[test]
fn planned_restarts_cause_no_backoff() {
    let mut cluster = start_cluster(6);
    for _ in 0..4 {
        cluster.get_server(SERVER).begin_shutdown();
        cluster.run_for(4 * SECOND);
        cluster.start_server(SERVER);
        assert!(measure_rejoin_time(&mut cluster) < SECOND);
        cluster.run_until("the server leads again", Cluster::is_balanced);
    }
}

#[test]
fn server_that_was_cut_off_does_not_count_its_peers_as_flapping() {
    let mut cluster = start_cluster(6);
    for _ in 0..4 {
        cluster.isolate_server(SERVER);
        cluster.run_for(2 * SECOND);
        cluster.world.network.unblock_all();
        cluster.run_until("the server leads again", Cluster::is_balanced);
    }
    let events = cluster.world.events.iter().filter(|(.., text)| text.contains("keeps failing"));
    let texts = Vec::from_iter(events.map(|(.., text)| text));
    assert!(!texts.is_empty() && texts.iter().all(|it| it.starts_with("server 2 ")), "{texts:?}");
}

#[test]
fn flapping_server_is_replaced_like_a_dead_one() {
    let mut cluster = start_cluster(6);
    cluster.world.append_probability = 0.01;
    let end_time = cluster.world.now + cluster.settings.rebuild_delay + 90 * SECOND;
    while cluster.world.now < end_time {
        restart_server(&mut cluster);
        cluster.run_for(8 * SECOND);
    }
    assert!(cluster.is_converged() && !is_member(&cluster, SERVER), "{}", cluster.format_state());
}

#[test]
fn no_server_yields_while_a_quickly_restarted_one_reconnects() {
    let mut cluster = start_cluster(4);
    cluster.run_for(5 * SECOND);
    let late_peer = MetadataServerId(3);
    cluster.crash_server(SERVER);
    cluster.split_network(&[SERVER], &[late_peer]);
    cluster.start_server(SERVER);
    let is_yielding = |cluster: &mut Cluster, server| {
        cluster.get_replicator(server).unwrap().get_status().is_yielding
    };
    cluster.run_for(2 * SECOND);
    assert!(!is_yielding(&mut cluster, late_peer));
    // A link that stays broken is a partition.
    cluster.run_for(3 * SECOND);
    assert!(is_yielding(&mut cluster, late_peer));
}
