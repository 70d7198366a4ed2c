//! Which servers count as much slower than their peers.

mod slow_links;

use std::ops::Range;
use std::time::Duration;

use varve_proto::{DirectoryHandle, MetadataServerId};
use varve_replica::DelayKind;
use varve_sim::{Cluster, ClusterConfig, Fault, SLOW_SERVER_SEEDS, Stalls, run_campaign};

use crate::support::*;

const SLOW_SERVER: u8 = 2;
const USUAL_STALLS: Stalls = Stalls::from_millis(30, 100);
const NO_SERVERS: [u8; 0] = [];
const STEP: Duration = Duration::from_millis(20);

/// Creates 50 files per second, in directories on some of the shards.
struct Load {
    cluster: Cluster,
    directories: Vec<DirectoryHandle>,
    file_count: usize,
}

impl Load {
    fn start_cluster(server_count: u8, replica_count: usize, loaded_shards: Range<u8>) -> Self {
        let mut config =
            ClusterConfig { replica_count, ..ClusterConfig::new(server_count.into(), 1) };
        config.host_settings.replication.min_probed_request_rate = 20;
        let mut cluster = Cluster::start_cluster(config);
        let directories =
            loaded_shards.map(|shard| cluster.create_directory(&format!("/{shard}"), &[shard]));
        let mut load = Self { directories: directories.collect(), cluster, file_count: 0 };
        assert_eq!(load.collect_outliers(6 * SECOND), NO_SERVERS);
        load
    }

    fn start_even_load(server_count: u8) -> Self {
        Self::start_cluster(server_count, 3, 0..server_count)
    }

    fn set_stalls(&mut self, server_index: u8, stalls: Option<Stalls>) {
        self.cluster.apply_fault(Fault::SetStalls(MetadataServerId(server_index), stalls));
    }

    fn delay_packets(&mut self, source_index: u8, latency: Duration) {
        for index in 0..self.cluster.get_config().server_count as u8 {
            let [source, destination] = [source_index, index].map(get_machine);
            self.cluster.apply_fault(Fault::SetAddedLatency { source, destination, latency });
        }
    }

    fn list_outliers(&self) -> Vec<(u8, DelayKind)> {
        let servers = self.cluster.get_all_servers().iter();
        let outliers = servers.filter_map(|server| {
            let replicator = self.cluster.get_host(server)?.get_replicator();
            Some((server.0, replicator.find_outlier(server)?.kind))
        });
        outliers.collect()
    }

    /// Returns the servers that were outliers at any time.
    fn collect_outliers(&mut self, duration: Duration) -> Vec<u8> {
        let (end_time, mut servers) = (self.cluster.get_time() + duration, Vec::new());
        while self.cluster.get_time() < end_time {
            if let Some(index) = self.file_count.checked_rem(self.directories.len()) {
                let name = create_name(&self.file_count.to_string());
                self.cluster.spawn_change(build_create(self.directories[index], name));
                self.file_count += 1;
            }
            self.cluster.run_for(STEP);
            servers.extend(self.list_outliers().into_iter().map(|(server, _)| server));
        }
        servers.sort_unstable();
        servers.dedup();
        servers
    }
}

#[test]
fn seeds_with_slow_servers_pass() {
    let report = run_campaign(SLOW_SERVER_SEEDS.start..SLOW_SERVER_SEEDS.start + 40, 2, 1);
    assert!(report.failures.is_empty(), "{:#?}", report.failures);
    assert_eq!(report.passed_count, 40);
}

#[test]
fn stalling_server_alone_is_an_outlier_until_its_stalls_end() {
    let patterns = [
        (USUAL_STALLS, 3),
        (Stalls::from_millis(10, 200), 5),
        (Stalls::from_millis(100, 1000), 5),
        (Stalls { is_random: true, ..Stalls::from_millis(30, 200) }, 5),
        (Stalls::from_millis(200, 2000), 16),
    ];
    for server_count in [4, 6, 16] {
        for (stalls, seconds) in patterns {
            let mut load = Load::start_even_load(server_count);
            load.set_stalls(SLOW_SERVER, Some(stalls));
            assert_eq!(
                load.collect_outliers(seconds * SECOND),
                [SLOW_SERVER],
                "{server_count}: {stalls:?}"
            );
            load.set_stalls(SLOW_SERVER, None);
            load.collect_outliers(5 * SECOND);
            assert_eq!(load.collect_outliers(2 * SECOND), NO_SERVERS, "{server_count}: {stalls:?}");
        }
    }
}

#[test]
fn server_with_a_slow_link_accuses_none_of_its_peers() {
    for (server_count, milliseconds, seconds) in [(4, 5, 3), (16, 5, 3), (4, 30, 10)] {
        let mut load = Load::start_even_load(server_count);
        load.delay_packets(SLOW_SERVER, milliseconds * MILLISECOND);
        assert_eq!(load.collect_outliers(seconds * SECOND), [SLOW_SERVER]);
        assert_eq!(load.list_outliers(), [(SLOW_SERVER, DelayKind::FastestRoundTrip)]);
    }
}

#[test]
fn slow_disk_below_the_limits_of_the_disk_monitor_makes_an_outlier() {
    let mut load = Load::start_even_load(6);
    load.cluster.apply_fault(Fault::SetDiskLatency(MetadataServerId(SLOW_SERVER), 8 * MILLISECOND));
    load.collect_outliers(4 * SECOND);
    assert_eq!(load.list_outliers(), [(SLOW_SERVER, DelayKind::LogWrite)]);
}

#[test]
fn disks_of_the_only_busy_shard_are_not_compared_with_idle_ones() {
    let mut load = Load::start_cluster(16, 3, 2..3);
    for server in load.cluster.get_all_servers().iter() {
        load.cluster.apply_fault(Fault::SetDiskLatency(server, 8 * MILLISECOND));
    }
    assert_eq!(load.collect_outliers(20 * SECOND), NO_SERVERS);
}

#[test]
fn stalling_leader_of_the_only_busy_shard_is_an_outlier() {
    let mut load = Load::start_cluster(6, 3, SLOW_SERVER..SLOW_SERVER + 1);
    load.set_stalls(SLOW_SERVER, Some(USUAL_STALLS));
    assert_eq!(load.collect_outliers(3 * SECOND), [SLOW_SERVER]);
}

#[test]
fn at_most_a_quarter_of_the_servers_are_outliers() {
    for (server_count, slow_count, outlier_count) in
        [(4, 2, 0), (6, 2, 2), (6, 3, 0), (16, 4, 4), (16, 5, 0)]
    {
        let mut load = Load::start_even_load(server_count);
        (0..slow_count).for_each(|index| load.set_stalls(index, Some(USUAL_STALLS)));
        assert_eq!(
            load.collect_outliers(6 * SECOND),
            Vec::from_iter(0..outlier_count),
            "{slow_count} of {server_count}"
        );
    }
}

#[test]
fn uniformly_slow_network_and_one_slow_pair_make_no_outlier() {
    let mut load = Load::start_even_load(6);
    let (source, destination, latency) = (get_machine(1), get_machine(2), 20 * MILLISECOND);
    load.cluster.apply_fault(Fault::SetAddedLatency { source, destination, latency });
    assert_eq!(load.collect_outliers(12 * SECOND), NO_SERVERS);
    (0..6).for_each(|index| load.delay_packets(index, 10 * MILLISECOND));
    assert_eq!(load.collect_outliers(12 * SECOND), NO_SERVERS);
    (0..6).for_each(|index| load.delay_packets(index, Duration::ZERO));
    assert_eq!(load.collect_outliers(12 * SECOND), NO_SERVERS);
}

#[test]
fn outlier_is_not_evacuated_if_all_servers_become_as_slow() {
    let mut load = Load::start_even_load(6);
    load.set_stalls(SLOW_SERVER, Some(USUAL_STALLS));
    assert_eq!(load.collect_outliers(3 * SECOND), [SLOW_SERVER]);
    let expected_map = load.cluster.get_map();
    let stalls = Stalls { is_random: true, ..USUAL_STALLS };
    (0..6).for_each(|index| load.set_stalls(index, Some(stalls)));
    load.collect_outliers(12 * SECOND);
    assert_eq!(load.cluster.get_map(), expected_map);
}

#[test]
fn rare_short_stalls_and_a_single_pause_make_no_outlier() {
    let mut load = Load::start_even_load(6);
    load.set_stalls(SLOW_SERVER, Some(Stalls::from_millis(20, 1000)));
    assert_eq!(load.collect_outliers(20 * SECOND), NO_SERVERS);
    load.set_stalls(SLOW_SERVER, None);
    load.cluster.apply_fault(Fault::PauseServer(MetadataServerId(3)));
    assert_eq!(load.collect_outliers(2 * SECOND), NO_SERVERS);
    load.cluster.apply_fault(Fault::ResumeServer(MetadataServerId(3)));
    assert_eq!(load.collect_outliers(10 * SECOND), NO_SERVERS);
}

#[test]
fn idle_and_unreplicated_clusters_have_no_outlier() {
    for mut load in [Load::start_cluster(6, 3, 0..0), Load::start_cluster(6, 1, 0..6)] {
        load.set_stalls(SLOW_SERVER, Some(USUAL_STALLS));
        assert_eq!(load.collect_outliers(20 * SECOND), NO_SERVERS);
    }
}

#[test]
fn server_stays_an_outlier_without_shards_and_without_load() {
    let mut load = Load::start_even_load(6);
    load.set_stalls(SLOW_SERVER, Some(USUAL_STALLS));
    load.collect_outliers(15 * SECOND);
    let map = load.cluster.get_map();
    assert!(!map.groups.iter().any(|entry| entry.has_member(MetadataServerId(SLOW_SERVER))));
    load.directories.clear();
    load.collect_outliers(20 * SECOND);
    assert_eq!(load.list_outliers(), [(SLOW_SERVER, DelayKind::RoundTrip)]);
    load.set_stalls(SLOW_SERVER, None);
    load.collect_outliers(2 * SECOND);
    assert_eq!(load.list_outliers(), []);
}
