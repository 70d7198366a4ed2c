//! Several failures at once, among them broken links between metadata servers.

mod sweep;

use std::time::Duration;

use varve_proto::{
    Change, DirectoryHandle, LayoutRequest, MetadataServerId, NewFile, ShardId, ShardSet,
};
use varve_sim::{Cluster, ClusterConfig, Fault, Stalls};

use self::Failure::*;
use self::Loss::*;
use crate::support::*;

const SERVICE_TIMEOUT: Duration = Duration::from_secs(10);

/// Which packets a link loses.
#[derive(Debug, Clone, Copy)]
enum Loss {
    All,
    Large,
}

#[derive(Debug, Clone, Copy)]
enum Failure {
    DeadServer(u8),
    /// It pauses four times, and then gets no copies for 24 s.
    FlappingServer(u8),
    /// It is evacuated, and remains a member until its substitutes have their copies.
    SlowServer(u8),
    /// Each of its pauses is too short to count as a failure.
    PausingServer(u8),
    /// From the first server to the second.
    OneWay(Loss, u8, u8),
    TwoWay(Loss, u8, u8),
    /// From all other servers.
    Inbound(Loss, u8),
    Outbound(Loss, u8),
}

impl Failure {
    fn inject_failure(self, cluster: &mut Cluster) {
        let servers = cluster.get_all_servers().iter().map(|server| server.0);
        let (loss, links) = match self {
            DeadServer(index) => {
                return cluster.apply_fault(Fault::CutPower(MetadataServerId(index)));
            }
            FlappingServer(index) => {
                for stable_seconds in [0, 5, 10, 16] {
                    cluster.run_for(SECOND * stable_seconds);
                    cluster.apply_fault(Fault::PauseServer(MetadataServerId(index)));
                    cluster.run_for(SECOND * 2);
                    cluster.apply_fault(Fault::ResumeServer(MetadataServerId(index)));
                }
                return;
            }
            PausingServer(index) => {
                let stalls = Some(Stalls::from_millis(350, 2000));
                return cluster.apply_fault(Fault::SetStalls(MetadataServerId(index), stalls));
            }
            SlowServer(index) => {
                cluster.apply_fault(Fault::SetOutlier(MetadataServerId(index), true));
                return cluster.run_for(SECOND * 7);
            }
            OneWay(loss, source, destination) => (loss, vec![(source, destination)]),
            TwoWay(loss, first, second) => (loss, vec![(first, second), (second, first)]),
            Inbound(loss, index) => (loss, servers.map(|peer| (peer, index)).collect()),
            Outbound(loss, index) => (loss, servers.map(|peer| (index, peer)).collect()),
        };
        for (source, destination) in links.into_iter().filter(|(first, second)| first != second) {
            let [source, destination] = [source, destination].map(get_machine);
            cluster.apply_fault(match loss {
                All => Fault::SetLinkBlocked { source, destination, is_blocked: true },
                Large => Fault::SetMaxFrameBytes { source, destination, byte_count: Some(1400) },
            });
        }
    }
}

#[derive(Debug, Clone)]
struct Case {
    server_count: u8,
    failures: Vec<Failure>,
    /// Between two failures.
    delay: Duration,
    /// Only one shard logs a large record, once, so that most connections carry only small frames.
    has_light_load: bool,
    /// Otherwise a full copy takes over a minute, as with real amounts of data.
    has_fast_copies: bool,
    /// Version 5 has no tunnels, which could hide a wrong choice of the servers that yield.
    active_versions: &'static [u32],
}

impl Case {
    fn new(failures: &[Failure]) -> Self {
        Self {
            server_count: 6,
            failures: failures.to_vec(),
            delay: Duration::ZERO,
            has_light_load: false,
            has_fast_copies: false,
            active_versions: &[5, 6],
        }
    }

    fn draw_timing(server_count: u8, failures: &[Failure], random: &mut fastrand::Rng) -> Self {
        Self {
            server_count,
            delay: MILLISECOND * [0, 0, 400, 10_000][random.usize(..4)],
            has_light_load: random.bool(),
            ..Self::new(failures)
        }
    }

    fn start_cluster(&self, active_version: u32) -> (Cluster, DirectoryHandle) {
        let mut config = ClusterConfig {
            replica_count: 3,
            active_version,
            shards_per_server: if self.server_count > 6 { 1 } else { 4 },
            is_tracing: std::env::var_os("VARVE_TRACE").is_some(),
            ..ClusterConfig::new(self.server_count.into(), 1)
        };
        if !self.has_fast_copies {
            config.host_settings.copy_bytes_per_second = 150;
        }
        let mut cluster = Cluster::start_cluster(config);
        cluster.wait_until_replicated();
        let shards = cluster.get_all_shards();
        let indexes = Vec::from_iter(shards.iter().map(|shard| shard.0));
        let parent = cluster.create_directory("/parent", &indexes);
        for _ in 0..4 {
            assert!(change_all_shards(&mut cluster, parent, shards));
        }
        cluster.run_for(SECOND * 7);
        (cluster, parent)
    }

    /// Returns whether all shards serve within `SERVICE_TIMEOUT` of the last failure, and keep serving.
    fn keeps_serving(&self) -> bool {
        self.active_versions.iter().all(|&version| self.run_failures(version).is_some())
    }

    /// Returns the cluster if it has kept serving.
    fn run_failures(&self, active_version: u32) -> Option<Cluster> {
        let (mut cluster, parent) = self.start_cluster(active_version);
        for (index, failure) in self.failures.iter().enumerate() {
            cluster.run_for(self.delay * u32::from(index > 0));
            failure.inject_failure(&mut cluster);
        }
        // The later rounds follow the replacement of voters, and the end of the first backoffs.
        let has_served = (0..6).all(|round| {
            let large_shards = match (self.has_light_load, round) {
                (false, _) => cluster.get_all_shards(),
                (true, 0) => ShardId(1).into(),
                (true, _) => ShardSet::EMPTY,
            };
            let has_served = change_all_shards(&mut cluster, parent, large_shards);
            cluster.run_for(SECOND * 2);
            has_served
        });
        has_served.then_some(cluster)
    }
}

/// Makes each shard coordinate a change with others, and each of `large_shards` log a large record.
/// Returns whether all that succeeds within `SERVICE_TIMEOUT`.
fn change_all_shards(
    cluster: &mut Cluster,
    parent: DirectoryHandle,
    large_shards: ShardSet,
) -> bool {
    let (start_time, shards) = (cluster.get_time(), cluster.get_all_shards());
    let changes = shards.iter().flat_map(|shard| {
        let [link_name, name] = ["link", "directory"]
            .map(|kind| find_name(parent, shard.0, &format!("{kind}-{start_time:?}-")));
        let target = vec![b'a'; if large_shards.contains(shard) { 3000 } else { 1 }];
        // The first shards have one leader on each server. More participants would make a large frame.
        let partners = shards.iter().skip(usize::from(shard.0) % 5).take(2).collect();
        let layout = LayoutRequest::Servers(if large_shards == shards { shards } else { partners });
        [
            Change::Create { parent, name: link_name, file: NewFile::Symlink { target }, mode: 0 },
            Change::Mkdir { parent, name, mode: 0o755, layout },
        ]
    });
    let tasks = Vec::from_iter(changes.map(|change| cluster.spawn_change(change)));
    cluster.run_until(SERVICE_TIMEOUT, |_| tasks.iter().all(|task| task.is_finished()))
        && tasks.iter().all(|task| cluster.finish_task(task).is_ok())
}

fn has_two_copies(cluster: &Cluster) -> bool {
    cluster.get_map().groups.iter().all(|entry| entry.members.len() >= 2)
}

fn list_link_failures(server_count: u8) -> Vec<Failure> {
    let links = (0..server_count).flat_map(|second| (0..second).map(move |first| (first, second)));
    let failures = links.flat_map(|(first, second)| {
        [All, Large].map(|loss| {
            [TwoWay(loss, first, second), OneWay(loss, first, second), OneWay(loss, second, first)]
        })
    });
    failures.flatten().collect()
}

fn list_server_failures(server_count: u8) -> Vec<Failure> {
    let failures = (0..server_count).flat_map(|index| {
        let losses = [All, Large].map(|loss| [Inbound(loss, index), Outbound(loss, index)]);
        losses.into_iter().flatten().chain([DeadServer(index)])
    });
    failures.collect()
}

/// With four servers, only links fail, because two servers that reach each other are no majority.
fn draw_case(server_count: u8, seed: u64) -> Case {
    let mut random = fastrand::Rng::with_seed(seed);
    let failures = [(); 2].map(|()| {
        let candidates = match server_count > 4 && random.u8(..3) == 0 {
            true => list_server_failures(server_count),
            false => list_link_failures(server_count),
        };
        candidates[random.usize(..candidates.len())]
    });
    Case::draw_timing(server_count, &failures, &mut random)
}

#[test]
fn leader_hands_over_through_a_yielding_member() {
    let case = Case::new(&[TwoWay(All, 1, 2), OneWay(All, 0, 3)]);
    assert!(Case { delay: MILLISECOND * 400, ..case }.keeps_serving());
}

#[test]
fn shards_serve_beside_two_broken_links() {
    assert!(Case::new(&[TwoWay(All, 0, 4), TwoWay(All, 1, 5)]).keeps_serving());
}

#[test]
fn shards_serve_beside_a_chain_of_broken_links() {
    assert!(Case::new(&[TwoWay(All, 0, 1), TwoWay(All, 1, 2), TwoWay(All, 2, 3)]).keeps_serving());
}

#[test]
fn four_servers_serve_beside_two_broken_links() {
    let case = Case::new(&[TwoWay(All, 0, 2), OneWay(All, 1, 3)]);
    assert!(Case { server_count: 4, ..case }.keeps_serving());
}

#[test]
fn sole_member_of_a_shard_does_not_yield() {
    let case = Case::new(&[OneWay(All, 1, 5), Inbound(All, 0)]);
    assert!(Case { has_light_load: true, ..case }.keeps_serving());
}

#[test]
fn yielding_leader_hands_over_to_a_flapping_server() {
    let case = Case::new(&[FlappingServer(0), TwoWay(All, 1, 4), TwoWay(All, 2, 5)]);
    assert!(Case { delay: SECOND * 2, ..case }.keeps_serving());
}

#[test]
fn sole_members_at_both_ends_of_a_link_need_no_copy() {
    let case = Case::new(&[TwoWay(All, 0, 5), Inbound(All, 1)]);
    let case = Case { delay: MILLISECOND * 400, has_light_load: true, ..case };
    assert!(Case { has_fast_copies: true, ..case.clone() }.keeps_serving());
    assert!(Case { active_versions: &[6], ..case }.keeps_serving());
}

#[test]
fn four_servers_serve_beside_a_broken_link_and_a_dead_server() {
    let case = Case { server_count: 4, active_versions: &[6], ..Case::new(&[]) };
    assert!(
        Case { failures: vec![TwoWay(All, 0, 2), DeadServer(1)], ..case.clone() }.keeps_serving()
    );
    // Only the end with the lower index lacks a quorum.
    let failures = vec![OneWay(All, 2, 1), DeadServer(3)];
    assert!(Case { failures, delay: SECOND * 10, has_light_load: true, ..case }.keeps_serving());
}

#[test]
fn broken_link_beside_a_dead_server_leaves_no_shard_with_one_copy() {
    let cluster = Case::new(&[TwoWay(All, 0, 1), DeadServer(2)]).run_failures(6).unwrap();
    assert!(has_two_copies(&cluster));
}

#[test]
fn end_of_a_broken_link_yields_although_one_end_keeps_pausing() {
    for index in [0, 5] {
        let case = Case::new(&[PausingServer(index), TwoWay(All, 0, 5)]);
        assert!(Case { delay: SECOND * 4, ..case }.keeps_serving(), "server {index}");
    }
}

#[test]
fn shard_whose_members_must_all_yield_gets_a_substitute() {
    let case = Case::new(&[Inbound(All, 2), OneWay(All, 5, 1), OneWay(All, 0, 3)]);
    assert!(Case { delay: SECOND * 10, has_fast_copies: true, ..case }.keeps_serving());
}

#[test]
fn server_that_loses_large_packets_beside_a_dead_one_is_replaced() {
    for failure in [Inbound(Large, 1), Outbound(Large, 1)] {
        let case = Case::new(&[DeadServer(0), failure]);
        assert!(Case { delay: SECOND * 10, has_light_load: true, ..case }.keeps_serving());
    }
}

#[test]
fn server_that_loses_large_packets_removes_no_healthy_follower() {
    for (failures, delay) in [
        ([Outbound(Large, 0), Inbound(Large, 3)], Duration::ZERO),
        ([Inbound(All, 2), Outbound(Large, 0)], SECOND * 10),
    ] {
        let case = Case { delay, has_light_load: true, ..Case::new(&failures) };
        assert!(case.keeps_serving(), "{case:?}");
    }
}

fn check_random_cases(server_count: u8, case_count: u64) {
    let cases = (0..case_count).map(|seed| draw_case(server_count, seed));
    // In version 5, a few cases need a copy: see `sole_members_at_both_ends_of_a_link_need_no_copy`.
    let cases = cases.map(|case| Case { has_fast_copies: true, ..case });
    let failed_cases = Vec::from_iter(cases.filter(|case| !case.keeps_serving()));
    assert!(failed_cases.is_empty(), "{failed_cases:?}");
}

#[test]
fn shards_serve_after_two_random_failures() {
    for (server_count, case_count) in [(4, 4), (6, 6), (16, 2)] {
        check_random_cases(server_count, case_count);
    }
}
