//! A server that pauses repeatedly, each time too briefly for its peers to replace it.

use std::time::Duration;

use varve_proto::MetadataServerId;

use crate::cluster::Cluster;
use crate::scenarios::{SECOND, get_targets, start_cluster};

/// The duration and the period of the pauses, in milliseconds.
const PAUSE_PATTERNS: [(u64, u64); 4] = [(250, 400), (300, 600), (300, 700), (350, 500)];

fn run_with_pauses(
    cluster: &mut Cluster,
    server: MetadataServerId,
    (pause_millis, period_millis): (u64, u64),
    duration: Duration,
) {
    let end_time = cluster.world.now + duration;
    while cluster.world.now < end_time {
        cluster.get_server(server).is_paused = true;
        cluster.run_for(Duration::from_millis(pause_millis));
        cluster.get_server(server).is_paused = false;
        cluster.run_for(Duration::from_millis(period_millis - pause_millis));
    }
}

#[test]
fn repeatedly_paused_leader_removes_a_dead_follower() {
    for pattern in PAUSE_PATTERNS {
        let mut cluster = start_cluster(6);
        let [leader, follower, _] = get_targets(&cluster);
        cluster.crash_server(follower);
        run_with_pauses(&mut cluster, leader, pattern, 5 * SECOND);
        let map = cluster.get_map();
        assert!(!map.groups[0].has_member(follower), "{pattern:?}: {}", cluster.format_state());
    }
}

#[test]
fn repeatedly_paused_member_takes_over_from_dead_members() {
    for pattern in PAUSE_PATTERNS.into_iter().chain([(600, 900)]) {
        let mut cluster = start_cluster(6);
        let [leader, follower, survivor] = get_targets(&cluster);
        cluster.crash_server(leader);
        cluster.crash_server(follower);
        run_with_pauses(&mut cluster, survivor, pattern, 15 * SECOND);
        let entry = &cluster.get_map().groups[0];
        assert!(
            !entry.has_member(leader) && !entry.has_member(follower),
            "{pattern:?}: {}",
            cluster.format_state()
        );
    }
}

/// The threads that read a server's connections resume later than its first tick.
#[test]
fn member_that_runs_for_less_than_a_tick_interval_takes_over_from_dead_members() {
    const READ_DELAY: Duration = Duration::from_millis(5);
    for (pause_millis, running_millis) in [(330, 40), (330, 15), (600, 40)] {
        let mut cluster = start_cluster(6);
        let [leader, follower, survivor] = get_targets(&cluster);
        cluster.crash_server(leader);
        cluster.crash_server(follower);
        for _ in 0..100 {
            cluster.get_server(survivor).is_inbox_blocked = true;
            let pattern = (pause_millis, pause_millis + READ_DELAY.as_millis() as u64);
            run_with_pauses(&mut cluster, survivor, pattern, READ_DELAY);
            cluster.get_server(survivor).is_inbox_blocked = false;
            cluster.run_for(Duration::from_millis(running_millis) - READ_DELAY);
        }
        assert_eq!(
            cluster.get_map().groups[0].leader,
            survivor,
            "{pause_millis}, {running_millis}: {}",
            cluster.format_state()
        );
    }
}

#[test]
fn repeatedly_paused_server_removes_no_healthy_peer() {
    for pattern in PAUSE_PATTERNS.into_iter().chain([(600, 900), (2000, 2100)]) {
        let mut cluster = start_cluster(6);
        let [leader, ..] = get_targets(&cluster);
        run_with_pauses(&mut cluster, leader, pattern, 30 * SECOND);
        let own_removal = format!("server {leader} has left");
        for (_, server, text) in &cluster.world.events {
            let removes_peer = text.replace(&own_removal, "").contains("has left");
            let takes_over = *server == leader && text.contains("unresponsive");
            assert!(!removes_peer && !takes_over, "{pattern:?}: {text}");
        }
    }
}
