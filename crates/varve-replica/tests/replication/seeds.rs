//! Random faults. `VARVE_REPLICA_SEEDS=FIRST..END` selects the seeds.

use std::panic::catch_unwind;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use varve_proto::MetadataServerId;
use varve_replica::{GroupId, ReplicationRequest, ServerState};

use crate::cluster::Cluster;
use crate::disk::Disk;

const THREAD_COUNT: usize = 6;
const FAULT_KIND_COUNT: usize = 16;
/// The first kinds, which lose no disk and change no setting.
pub(crate) const TEMPORARY_FAULT_KIND_COUNT: usize = 10;

pub(crate) struct Run {
    pub(crate) cluster: Cluster,
    old_disks: Vec<(MetadataServerId, Disk)>,
    /// The server whose disk was replaced, until the cluster has repaired that.
    unrepaired_server: Option<MetadataServerId>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut random = fastrand::Rng::with_seed(seed);
        let replica_count = [1, 2, 3, 3, 3, 3][random.usize(..6)];
        let cluster = Cluster::new(random.usize(4..=7), replica_count, random.u64(..));
        let mut run = Self::start_cluster(cluster, &mut random);
        run.submit_request(
            MetadataServerId(0),
            ReplicationRequest::SetReplicaCount(replica_count.max(2)),
        );
        run.cluster.run_until("a map is chosen", |it| it.world.oracle.get_latest_map().is_some());
        run
    }

    pub(crate) fn start_cluster(mut cluster: Cluster, random: &mut fastrand::Rng) -> Self {
        cluster.world.max_delay = Duration::from_millis([0, 20, 100, 400][random.usize(..4)]);
        cluster.world.append_probability = [0.01, 0.1, 0.5][random.usize(..3)];
        cluster.settings.rebuild_delay = Duration::from_secs(random.u64(1..30));
        cluster.settings.retained_bytes = [4 << 10, 1 << 30][random.usize(..2)];
        cluster.settings.window_bytes = [2 << 10, 1 << 20][random.usize(..2)];
        cluster.settings.archive_segment_bytes = 256;
        if cluster.settings.rebuild_delay.as_secs().is_multiple_of(2) {
            cluster.world.max_archived_bytes = 16 << 10;
        }
        if random.bool() {
            cluster.settings.stabilization_delay = Duration::from_millis(200);
            cluster.settings.voter_replacement_delay = Duration::from_millis(600);
        }
        cluster.start_all();
        Self { cluster, old_disks: Vec::new(), unrepaired_server: None }
    }

    /// A refusal is as valid an outcome as a change.
    pub(crate) fn submit_request(&mut self, server: MetadataServerId, request: ReplicationRequest) {
        if let Some(replicator) = self.cluster.get_replicator(server) {
            let _ = replicator.submit_request(request);
        }
    }

    pub(crate) fn inject_fault(&mut self, kind: usize) {
        let cluster = &mut self.cluster;
        let mut random = cluster.world.random.fork();
        let servers = cluster.list_servers();
        let [server, peer] = [(); 2].map(|()| servers[random.usize(..servers.len())]);
        match kind {
            0 => cluster.crash_server(server),
            1 => {
                cluster.crash_server(server);
                cluster.start_server(server);
            }
            2 => {
                servers.iter().for_each(|server| cluster.crash_server(*server));
                servers
                    .iter()
                    .filter(|it| **it != server)
                    .for_each(|server| cluster.start_server(*server));
            }
            3 => cluster.get_server(server).is_paused = true,
            4 => cluster.isolate_server(server),
            5 => cluster.world.network.set_blocked(server, peer, true),
            6 => cluster.reset_connection(server, peer),
            7 => cluster.get_server(server).is_disk_hung = true,
            8 => cluster.get_server(server).disk_latency = Duration::from_millis(random.u64(..400)),
            9 => cluster.get_server(server).begin_shutdown(),
            10 | 11 => self.replace_disk(server, &mut random),
            12 => {
                self.submit_request(server, ReplicationRequest::SetReplicaCount(random.usize(1..5)))
            }
            13 => {
                let state = [ServerState::Active, ServerState::Draining][random.usize(..2)];
                self.submit_request(server, ReplicationRequest::SetServerState(peer, state));
            }
            14 if servers.len() < 9 && random.u8(..4) == 0 => cluster.add_server(),
            _ => {
                if let Some(replicator) = cluster.get_replicator(server) {
                    replicator.resign_leadership(GroupId(peer.0.into()));
                }
            }
        }
    }

    /// Gives `server` an old, empty or damaged disk, unless another server's is unrepaired.
    fn replace_disk(&mut self, server: MetadataServerId, random: &mut fastrand::Rng) {
        if self.unrepaired_server.is_some() || self.is_sole_member(server, |_| true) {
            return;
        }
        self.unrepaired_server = Some(server);
        let cluster = &mut self.cluster;
        if let Some(replicator) = cluster.get_replicator(server).filter(|_| random.u8(..4) == 0) {
            return replicator.invalidate_replica(GroupId(server.0.into()));
        }
        let is_power_loss = random.bool();
        let mut servers = cluster.list_servers();
        servers.retain(|other| *other == server || is_power_loss);
        servers.iter().for_each(|server| cluster.crash_server(*server));
        let old_disk = self.old_disks.iter().rfind(|old| old.0 == server && random.u8(..3) > 0);
        cluster.get_server(server).disk =
            old_disk.map_or_else(|| Cluster::format_disk(server), |old| old.1.clone());
        servers.iter().for_each(|server| cluster.start_server(*server));
    }

    /// `accepts` receives whether the member is the replica's current incarnation.
    fn is_sole_member(&self, server: MetadataServerId, accepts: impl Fn(bool) -> bool) -> bool {
        self.cluster.get_map().iterate_groups().any(|(group, entry)| {
            matches!(entry.members[..], [member] if member.server == server
                && accepts(self.cluster.find_member(group, member).is_some()))
        })
    }

    pub(crate) fn repair_server(&mut self, server: MetadataServerId) {
        self.cluster.start_server(server);
        let machine = self.cluster.get_server(server);
        machine.is_paused = false;
        machine.is_disk_hung = false;
        machine.disk_latency = Duration::ZERO;
        for peer in self.cluster.list_servers() {
            self.cluster.world.network.set_blocked(server, peer, false);
            self.cluster.world.network.set_blocked(peer, server, false);
        }
    }

    /// Returns false if a proposal has made a lost disk a sole member. Nothing is promised then.
    pub(crate) fn run_within_fault_model(&mut self, duration: Duration) -> bool {
        let Some(server) = self.unrepaired_server else {
            self.cluster.run_for(duration);
            return true;
        };
        let end_time = self.cluster.world.now + duration;
        while self.cluster.world.now < end_time {
            self.cluster.run_for(Duration::from_millis(10));
            if self.is_sole_member(server, |is_current| !is_current) {
                return false;
            }
        }
        let replicator = self.cluster.get_replicator(server);
        if replicator.is_some_and(|it| it.get_status().is_voter_repaired)
            && self.cluster.is_converged()
        {
            self.unrepaired_server = None;
        }
        true
    }

    /// Returns whether the run stayed within the fault model.
    fn run_faults(&mut self) -> bool {
        let mut random = self.cluster.world.random.fork();
        let mut kinds: Vec<_> = (0..FAULT_KIND_COUNT).collect();
        random.shuffle(&mut kinds);
        kinds.truncate(random.usize(2..=FAULT_KIND_COUNT));
        let repair_probability = 0.1 + 0.5 * random.f32();
        for _ in 0..80 {
            self.inject_fault(kinds[random.usize(..kinds.len())]);
            if !self.run_within_fault_model(Duration::from_secs(3).mul_f32(random.f32().powi(3))) {
                return false;
            }
            for server in self.cluster.list_servers() {
                if random.f32() < repair_probability {
                    self.repair_server(server);
                    self.old_disks.push((server, self.cluster.get_server(server).disk.clone()));
                }
            }
        }
        self.run_until_converged()
    }

    pub(crate) fn run_until_converged(&mut self) -> bool {
        self.cluster.world.max_delay = Duration::ZERO;
        for _ in 0..90 {
            // If no server remembers the first request's outcome, the operator repeats it.
            if self.cluster.get_replicator(MetadataServerId(0)).is_some_and(|it| !it.is_active()) {
                self.submit_request(MetadataServerId(0), ReplicationRequest::SetReplicaCount(2));
            }
            self.cluster.list_servers().into_iter().for_each(|server| self.repair_server(server));
            if !self.run_within_fault_model(Duration::from_secs(1)) {
                return false;
            }
            if self.cluster.is_converged() {
                return true;
            }
        }
        let processes = self.cluster.servers.iter().filter_map(|server| server.process.as_ref());
        let replicas: Vec<_> = processes.map(|it| it.replicator.get_status().replicas).collect();
        let map = self.cluster.get_map();
        // A member that crashed just after it joined is a second empty disk.
        let has_only_empty_members = map.iterate_groups().any(|(group, entry)| {
            let mut statuses = entry.members.iter().flat_map(|it| &replicas[it.server.to_index()]);
            !statuses.any(|status| status.group == group && status.is_listed)
        });
        assert!(
            has_only_empty_members && self.unrepaired_server.is_some(),
            "no convergence without faults:\n{}",
            self.cluster.format_state()
        );
        false
    }
}

#[test]
fn random_faults_lose_nothing_and_end_in_full_redundancy() {
    run_seeds("0..600", |seed| Run::new(seed).run_faults());
}

/// `run_seed` returns whether the run stayed within the fault model.
pub(crate) fn run_seeds(default_seeds: &str, run_seed: fn(u64) -> bool) {
    let seeds = std::env::var("VARVE_REPLICA_SEEDS").unwrap_or(default_seeds.into());
    let (first_seed, end_seed) = seeds.split_once("..").expect("the format is FIRST..END");
    let seeds = first_seed.parse::<u64>().unwrap()..end_seed.parse().unwrap();
    let next_seed = AtomicU64::new(seeds.start);
    let failed_seed = AtomicU64::new(u64::MAX);
    let complete_count = AtomicU64::new(0);
    let run_seeds = || loop {
        let seed = next_seed.fetch_add(1, Ordering::Relaxed);
        if seed >= seeds.end.min(failed_seed.load(Ordering::Relaxed)) {
            return;
        }
        match catch_unwind(|| run_seed(seed)) {
            Ok(is_complete) => complete_count.fetch_add(is_complete.into(), Ordering::Relaxed),
            Err(_) => failed_seed.fetch_min(seed, Ordering::Relaxed),
        };
    };
    std::thread::scope(|scope| {
        for _ in 0..THREAD_COUNT {
            scope.spawn(run_seeds);
        }
    });
    let failed_seed = failed_seed.into_inner();
    assert!(failed_seed == u64::MAX, "seed {failed_seed} failed");
    let complete_count = complete_count.into_inner();
    println!("{complete_count} of the seeds {seeds:?} stayed within the fault model");
    assert!(complete_count >= (seeds.end - seeds.start) * 3 / 4, "too few runs reach their end");
}
