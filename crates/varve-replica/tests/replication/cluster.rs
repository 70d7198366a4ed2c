//! A simulated cluster that advances in fixed steps. Group G is formatted on server G.

use std::sync::Arc;
use std::time::Duration;

use varve_proto::MetadataServerId;
use varve_replica::{
    ClusterMap, Config, GroupId, Member, ReplicaRole, ReplicaStatus, Replicator, Settings,
};

use crate::disk::{Disk, Store};
use crate::network::Network;
use crate::oracle::Oracle;
use crate::server::Server;

const STEP: Duration = Duration::from_millis(5);
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(90);

/// What the servers share.
pub(crate) struct World {
    pub(crate) now: Duration,
    pub(crate) random: fastrand::Rng,
    pub(crate) network: Network,
    pub(crate) oracle: Oracle,
    /// What the servers have logged.
    pub(crate) events: Vec<(Duration, MetadataServerId, String)>,
    /// Bound on the delay of a message or a write.
    pub(crate) max_delay: Duration,
    pub(crate) copy_time: Duration,
    /// Per step and serving leader.
    pub(crate) append_probability: f32,
}

impl World {
    /// Most delays are short.
    pub(crate) fn draw_delay(&mut self) -> Duration {
        self.max_delay.mul_f32(self.random.f32().powi(6))
    }
}

pub(crate) struct Cluster {
    pub(crate) world: World,
    pub(crate) servers: Vec<Server>,
    pub(crate) settings: Settings,
    replica_count: usize,
}

impl Cluster {
    /// Returns a formatted cluster whose servers are not running.
    pub(crate) fn new(server_count: usize, replica_count: usize, seed: u64) -> Self {
        let world = World {
            now: Duration::from_secs(1),
            random: fastrand::Rng::with_seed(seed),
            network: Network::default(),
            oracle: Oracle::default(),
            events: Vec::new(),
            max_delay: Duration::ZERO,
            copy_time: Duration::from_millis(100),
            append_probability: 1.0,
        };
        let mut cluster =
            Self { world, servers: Vec::new(), settings: Settings::default(), replica_count };
        (0..server_count).for_each(|_| cluster.add_server());
        cluster
    }

    pub(crate) fn list_servers(&self) -> Vec<MetadataServerId> {
        (0..).map(MetadataServerId).take(self.servers.len()).collect()
    }

    pub(crate) fn format_disk(server: MetadataServerId) -> Disk {
        Disk { stores: [(GroupId(server.0.into()), Store::default())].into(), ..Disk::default() }
    }

    pub(crate) fn add_server(&mut self) {
        let server = MetadataServerId(self.servers.len() as u8);
        self.servers.push(Server::new(server, Self::format_disk(server), &mut self.world));
        let servers = self.list_servers();
        for process in self.servers.iter_mut().filter_map(|server| server.process.as_mut()) {
            process.replicator.set_servers(vec![None; servers.len()]);
        }
    }

    pub(crate) fn get_server(&mut self, server: MetadataServerId) -> &mut Server {
        &mut self.servers[server.to_index()]
    }

    pub(crate) fn get_replicator(&mut self, server: MetadataServerId) -> Option<&mut Replicator> {
        Some(&mut self.get_server(server).process.as_mut()?.replicator)
    }

    pub(crate) fn get_map(&self) -> Arc<ClusterMap> {
        self.world.oracle.get_latest_map().expect("a map has been chosen").clone()
    }

    /// Does nothing if the server is running.
    pub(crate) fn start_server(&mut self, server: MetadataServerId) {
        if self.get_replicator(server).is_some() {
            return;
        }
        let config = Config {
            server,
            incarnation: self.world.random.u64(..),
            server_count: self.servers.len(),
            first_leaders: self.list_servers(),
            replica_count: self.replica_count,
            settings: self.settings.clone(),
        };
        self.servers[server.to_index()].start_process(config, self.world.now);
        self.list_servers().into_iter().for_each(|peer| self.reset_connection(server, peer));
    }

    pub(crate) fn start_all(&mut self) {
        self.list_servers().into_iter().for_each(|server| self.start_server(server));
    }

    /// Messages that the server has already sent are still delivered.
    pub(crate) fn crash_server(&mut self, server: MetadataServerId) {
        self.servers[server.to_index()].crash_process(&mut self.world);
        for peer in self.list_servers() {
            if let Some(replicator) = self.get_replicator(peer) {
                replicator.disconnect_peer(server);
            }
        }
    }

    pub(crate) fn reset_connection(&mut self, first: MetadataServerId, second: MetadataServerId) {
        if first == second || [first, second].iter().any(|it| self.get_replicator(*it).is_none()) {
            return;
        }
        self.world.network.drop_messages(first, second);
        for (server, peer) in [(first, second), (second, first)] {
            let clock = self.servers[server.to_index()].read_clock(self.world.now);
            let replicator = self.get_replicator(server).expect("both servers run");
            replicator.set_time(clock);
            replicator.connect_peer(peer);
        }
    }

    pub(crate) fn isolate_server(&mut self, server: MetadataServerId) {
        for peer in self.list_servers() {
            self.world.network.set_blocked(server, peer, true);
            self.world.network.set_blocked(peer, server, true);
        }
    }

    fn run_step(&mut self) {
        self.world.now += STEP;
        let server_count = self.servers.len();
        for index in 0..server_count {
            self.servers[index].run_step(server_count, &mut self.world);
            self.read_copy_sources(index);
        }
    }

    fn read_copy_sources(&mut self, index: usize) {
        let Some(mut process) = self.servers[index].process.take_if(|it| !it.copies.is_empty())
        else {
            return;
        };
        for (group, copy) in &mut process.copies {
            let source = &self.servers[copy.source.to_index()];
            if copy.checkpoint.is_none() && source.process.is_some() {
                copy.checkpoint = source.disk.stores.get(group).map(|store| store.checkpoint);
            }
        }
        self.servers[index].process = Some(process);
    }

    pub(crate) fn run_for(&mut self, duration: Duration) {
        let end_time = self.world.now + duration;
        while self.world.now < end_time {
            let sequence = self.world.oracle.get_latest_map().map(|map| map.sequence);
            self.run_step();
            if sequence != self.world.oracle.get_latest_map().map(|map| map.sequence) {
                self.check_members();
            }
        }
        self.check_members();
    }

    /// Returns the replica's status if `member` is its current incarnation.
    pub(crate) fn find_member(&self, group: GroupId, member: Member) -> Option<ReplicaStatus> {
        let process = self.servers[member.server.to_index()].process.as_ref()?;
        let mut replicas = process.replicator.get_status().replicas.into_iter();
        replicas.find(|replica| replica.group == group && replica.incarnation == member.incarnation)
    }

    /// Checks that each member that has not restarted has all durable records on its disk.
    fn check_members(&mut self) {
        let Some(map) = self.world.oracle.get_latest_map().cloned() else { return };
        for (group, entry) in map.iterate_groups() {
            let durable_position = self.world.oracle.get_durable_state(group).position;
            for &member in &entry.members {
                let store = self.servers[member.server.to_index()].disk.stores.get(&group);
                assert!(
                    store.is_some_and(|store| store.get_end().position >= durable_position)
                        || self.find_member(group, member).is_none(),
                    "group {group}: member {} lacks durable records: {entry:?}",
                    member.server
                );
            }
        }
    }

    /// Returns the latest events, the map, and each server's replicas.
    pub(crate) fn format_state(&self) -> String {
        let events = self.world.events.iter().rev().take(30).rev();
        let mut lines =
            Vec::from_iter(events.map(|(time, server, text)| format!("{time:?} {server}: {text}")));
        if let Some(map) = self.world.oracle.get_latest_map() {
            lines.push(format!(
                "{:?}",
                (&map.voters, &map.next_voters, map.replica_count, &map.servers)
            ));
            lines.extend(map.iterate_groups().map(|(group, entry)| format!("{group}: {entry:?}")));
        }
        for process in self.servers.iter().filter_map(|server| server.process.as_ref()) {
            let status = process.replicator.get_status();
            let replicas = status.replicas.iter().map(|replica| {
                let end = replica.log_end.map(|end| (end.epoch.0, end.position.0));
                (replica.group.0, replica.role, replica.is_listed, end)
            });
            lines.push(format!(
                "server {}, map {}: {:?}",
                status.server,
                status.map.sequence,
                Vec::from_iter(replicas)
            ));
        }
        lines.join("\n").replace("MetadataServerId", "").replace("Member ", "")
    }

    #[track_caller]
    pub(crate) fn run_until(&mut self, description: &str, condition: impl Fn(&Self) -> bool) {
        let deadline = self.world.now + CONVERGENCE_TIMEOUT;
        while !condition(self) {
            assert!(
                self.world.now < deadline,
                "timed out waiting until {description}:\n{}",
                self.format_state()
            );
            self.run_for(Duration::from_millis(100));
        }
    }

    /// Returns whether each group is served by its first target, and all its targets are in sync.
    pub(crate) fn is_converged(&self) -> bool {
        let Some(map) = self.world.oracle.get_latest_map() else { return false };
        let is_group_converged = |(group, entry): (_, &varve_replica::GroupEntry)| {
            let has_expected_role = |member: &Member| {
                let expected_role = match entry.targets.iter().position(|it| *it == member.server) {
                    Some(0) => ReplicaRole::Leader,
                    Some(_) => ReplicaRole::Follower,
                    None => return false,
                };
                self.find_member(group, *member).is_some_and(|it| it.role == expected_role)
            };
            entry.members.len() == map.replica_count && entry.members.iter().all(has_expected_role)
        };
        map.groups.len() == self.servers.len()
            && map.next_voters.is_none()
            && map.iterate_groups().all(is_group_converged)
    }

    /// Returns whether the cluster has converged, and each server leads one group.
    pub(crate) fn is_balanced(&self) -> bool {
        let is_leader = |server| self.get_map().groups.iter().any(|entry| entry.leader == server);
        self.is_converged() && self.list_servers().into_iter().all(is_leader)
    }
}
