//! The latency of changes while a server stalls repeatedly, in simulated time.

use std::time::Duration;

use varve_proto::{DirectoryHandle, MetadataServerId};
use varve_sim::{Cluster, ClusterConfig, Fault, Stalls};

use crate::support::*;

const SERVER_COUNT: u8 = 8;
const SLOW_SERVER: MetadataServerId = MetadataServerId(5);
const STALLS: Stalls = Stalls::from_millis(30, 100);

/// Renames one file through directories on all shards.
struct Load {
    cluster: Cluster,
    directories: Vec<DirectoryHandle>,
    rename_count: usize,
}

impl Load {
    fn start_cluster(active_version: u32) -> Self {
        let mut config = ClusterConfig {
            replica_count: 3,
            shards_per_server: 2,
            active_version,
            ..ClusterConfig::new(SERVER_COUNT.into(), 1)
        };
        config.host_settings.replication.min_probed_request_rate = 20;
        let mut cluster = Cluster::start_cluster(config);
        cluster.wait_until_replicated();
        let shards = 0..2 * SERVER_COUNT;
        let directories =
            shards.map(|shard| cluster.create_directory(&format!("/{shard}"), &[shard])).collect();
        cluster.create_file("/0/file");
        Self { cluster, directories, rename_count: 0 }
    }

    /// Returns the p99 of the renames. After each, all shards must have all their copies.
    fn measure_p99(&mut self, seconds: u32) -> Duration {
        let end_time = self.cluster.get_time() + seconds * SECOND;
        let mut latencies = Vec::new();
        while self.cluster.get_time() < end_time {
            let [source, target] = [self.rename_count, self.rename_count + 1]
                .map(|count| (self.directories[count % self.directories.len()], "file"));
            latencies.push(self.cluster.time_change(build_rename(source, target)));
            self.rename_count += 1;
            self.cluster.run_for(17 * MILLISECOND);
            assert!(self.cluster.get_map().groups.iter().all(|entry| entry.members.len() >= 3));
        }
        latencies.sort_unstable();
        latencies[latencies.len() * 99 / 100]
    }
}

#[test]
fn p99_beside_a_stalling_server_is_below_twice_the_healthy_one_within_fifteen_seconds() {
    let mut load = Load::start_cluster(varve_proto::DISK_VERSION);
    let healthy_p99 = load.measure_p99(5);
    load.cluster.apply_fault(Fault::SetStalls(SLOW_SERVER, Some(STALLS)));
    let first_p99 = load.measure_p99(5);
    assert!(first_p99 > 2 * healthy_p99, "{first_p99:?} against {healthy_p99:?}");
    load.measure_p99(10);
    for _ in 0..2 {
        let p99 = load.measure_p99(10);
        assert!(p99 < 2 * healthy_p99, "{p99:?} against {healthy_p99:?}");
    }
    load.cluster.apply_fault(Fault::SetStalls(SLOW_SERVER, None));
    load.measure_p99(45);
    let map = load.cluster.get_map();
    assert_eq!(map.groups.iter().filter(|entry| entry.leader == SLOW_SERVER).count(), 2);
    load.cluster.wait_until_settled();
    load.cluster.check_stores();
}

#[test]
fn stalls_that_move_every_five_seconds_change_no_map() {
    let mut load = Load::start_cluster(varve_proto::DISK_VERSION);
    let expected_sequence = load.cluster.get_map().sequence;
    for server in (0..SERVER_COUNT).chain(0..SERVER_COUNT).map(MetadataServerId) {
        load.cluster.apply_fault(Fault::SetStalls(server, Some(STALLS)));
        load.measure_p99(5);
        load.cluster.apply_fault(Fault::SetStalls(server, None));
    }
    assert_eq!(load.cluster.get_map().sequence, expected_sequence);
}

#[test]
fn stalling_server_changes_no_map_before_finalize() {
    let mut load = Load::start_cluster(varve_proto::MIN_ACTIVE_VERSION);
    let expected_sequence = load.cluster.get_map().sequence;
    load.cluster.apply_fault(Fault::SetStalls(SLOW_SERVER, Some(STALLS)));
    load.measure_p99(20);
    assert_eq!(load.cluster.get_map().sequence, expected_sequence);
}
