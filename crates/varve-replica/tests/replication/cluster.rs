//! A simulated cluster that advances in fixed steps. Group G is formatted on server G.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use varve_proto::MetadataServerId;
use varve_replica::{
    Batch, ClusterMap, Config, GroupId, GroupUsage, Member, RecoverySource, ReplicaRole,
    ReplicaStatus, ReplicationRequest, Replicator, Settings, StorageReport,
};

use crate::disk::{Disk, State, Store};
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
    pub(crate) max_archived_bytes: u64,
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
    /// As in the cluster file.
    pub(crate) replica_count: usize,
    pub(crate) failure_domains: Vec<Option<String>>,
    /// A group without an entry is empty and idle.
    pub(crate) usages: BTreeMap<GroupId, GroupUsage>,
    first_leaders: Vec<MetadataServerId>,
}

impl Cluster {
    /// Returns a formatted cluster whose servers are not running.
    pub(crate) fn new(server_count: usize, replica_count: usize, seed: u64) -> Self {
        Self::with_groups(server_count, server_count, replica_count, seed)
    }

    pub(crate) fn with_groups(
        server_count: usize,
        group_count: usize,
        replica_count: usize,
        seed: u64,
    ) -> Self {
        let world = World {
            now: Duration::from_secs(1),
            random: fastrand::Rng::with_seed(seed),
            network: Network::default(),
            oracle: Oracle::default(),
            events: Vec::new(),
            max_delay: Duration::ZERO,
            copy_time: Duration::from_millis(100),
            max_archived_bytes: 0,
            append_probability: 1.0,
        };
        let mut cluster = Self {
            world,
            servers: Vec::new(),
            settings: Settings::default(),
            replica_count,
            failure_domains: Vec::new(),
            usages: BTreeMap::new(),
            first_leaders: Vec::new(),
        };
        (0..server_count).for_each(|_| cluster.add_server());
        for index in server_count..group_count {
            let server = cluster.first_leaders[index % server_count];
            cluster.first_leaders.push(server);
            cluster.get_server(server).disk.stores.insert(GroupId(index as u16), Store::default());
        }
        cluster
    }

    pub(crate) fn list_servers(&self) -> Vec<MetadataServerId> {
        (0..).map(MetadataServerId).take(self.servers.len()).collect()
    }

    pub(crate) fn format_disk(server: MetadataServerId) -> Disk {
        Disk { stores: [(GroupId(server.0.into()), Store::default())].into(), ..Disk::default() }
    }

    /// Ends the server's process, if it has one.
    pub(crate) fn format_server(&mut self, server: MetadataServerId) {
        self.crash_server(server);
        self.get_server(server).disk = Self::format_disk(server);
        // The next process has new connections, also to the peers that are down now.
        self.list_servers()
            .into_iter()
            .for_each(|peer| self.world.network.drop_messages(server, peer));
    }

    /// Gives the server's own group a record that was acknowledged before the cluster had a map.
    pub(crate) fn write_unreplicated_log(&mut self, server: MetadataServerId) {
        let (group, record) = (GroupId(server.0.into()), self.world.random.u64(..).to_le_bytes());
        let (epoch, position) = Default::default();
        let state = State::default().apply_record(record);
        self.world.oracle.record_service(group, epoch, state, Duration::ZERO, self.world.now);
        let store = self.get_server(server).disk.stores.get_mut(&group).unwrap();
        store.batches.push(Batch { epoch, position, bytes: record.to_vec().into() });
    }

    pub(crate) fn add_server(&mut self) {
        let server = MetadataServerId(self.servers.len() as u8);
        self.servers.push(Server::new(server, Self::format_disk(server), &mut self.world));
        self.failure_domains.push(None);
        self.first_leaders.push(server);
        for process in self.servers.iter_mut().filter_map(|server| server.process.as_mut()) {
            process.replicator.set_servers(self.failure_domains.clone());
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
            first_leaders: self.first_leaders.clone(),
            replica_count: self.replica_count,
            settings: self.settings.clone(),
        };
        self.servers[server.to_index()].start_process(config, self.world.now);
        let failure_domains = self.failure_domains.clone();
        self.get_replicator(server).unwrap().set_servers(failure_domains);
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

    pub(crate) fn crash_all(&mut self) {
        self.list_servers().into_iter().for_each(|server| self.crash_server(server));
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
        self.split_network(&[server], &self.list_servers());
    }

    pub(crate) fn split_network(
        &mut self,
        side: &[MetadataServerId],
        other_side: &[MetadataServerId],
    ) {
        for &server in side {
            for &peer in other_side {
                self.world.network.set_blocked(server, peer, true);
                self.world.network.set_blocked(peer, server, true);
            }
        }
    }

    fn run_step(&mut self) {
        self.world.now += STEP;
        let server_count = self.servers.len();
        for index in 0..server_count {
            self.servers[index].run_step(server_count, &mut self.world);
            self.read_copy_sources(index);
            self.report_storage(index);
        }
    }

    /// These stores have no bad blocks, so each verification succeeds at once.
    fn report_storage(&mut self, index: usize) {
        let Some(process) = &mut self.servers[index].process else { return };
        let map = process.replicator.get_map().clone();
        let versions =
            map.iterate_groups().filter_map(|(group, it)| Some(group).zip(it.pending_verification));
        let mut report =
            StorageReport { verified_versions: versions.collect(), ..Default::default() };
        let reports = process.replicator.get_storage_reports();
        let usages = map
            .iterate_groups()
            .map(|(it, _)| (it, self.usages.get(&it).copied().unwrap_or_default()));
        report
            .usages
            .extend(usages.filter(|(group, usage)| reports.find_usage(*group) != Some(*usage)));
        if report != StorageReport::default() {
            for (server, _) in map.iterate_servers() {
                process.replicator.set_storage_report(server, report.clone());
            }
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

    /// Runs until the cluster has converged, and the map has not changed for longer than a ballot.
    #[track_caller]
    pub(crate) fn run_until_stable(&mut self) {
        let last_change = std::cell::Cell::new((0, self.world.now));
        self.run_until("the map is stable", |cluster| {
            let sequence = cluster.world.oracle.get_latest_map().map_or(0, |map| map.sequence);
            if sequence != last_change.get().0 {
                last_change.set((sequence, cluster.world.now));
            }
            cluster.world.now - last_change.get().1 > Duration::from_secs(11)
                && cluster.is_converged()
        });
    }

    pub(crate) fn is_served(&self, group: GroupId) -> bool {
        let map = self.get_map();
        let members = map.get_entry(group).into_iter().flat_map(|entry| &entry.members);
        let mut replicas = members.filter_map(|member| self.find_member(group, *member));
        replicas.any(|replica| replica.role == ReplicaRole::Leader)
    }

    /// Acts like `varve recover` on the side of the quorum, and returns the copy that it has used.
    pub(crate) fn recover_group(&mut self, group: GroupId) -> Option<RecoverySource> {
        let entry = self.get_map().get_entry(group).unwrap().clone();
        let processes = self.servers.iter().flat_map(|server| &server.process);
        let statuses = Vec::from_iter(processes.map(|process| process.replicator.get_status()));
        let last_server = statuses.last().unwrap().server;
        let network = &mut self.world.network;
        let statuses = statuses.iter().filter(|it| !network.is_blocked(it.server, last_server));
        let source = entry.choose_recovery_source(group, statuses);
        let (version, starts_empty) = (entry.version, source.is_none());
        let replicator = self.get_replicator(source.map_or(last_server, |it| it.server)).unwrap();
        replicator
            .submit_request(ReplicationRequest::ForceRecovery { group, version, starts_empty })
            .unwrap();
        self.run_until("the recovered group is served", |cluster| {
            cluster.get_map().get_entry(group).unwrap().epoch > entry.epoch
                && cluster.is_served(group)
        });
        source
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
        map.servers.len() == self.servers.len()
            && map.groups.len() >= self.first_leaders.len()
            && map.next_voters.is_none()
            && map.iterate_groups().all(is_group_converged)
    }

    /// Returns whether the cluster has converged, and each server leads one group.
    pub(crate) fn is_balanced(&self) -> bool {
        let is_leader = |server| self.get_map().groups.iter().any(|entry| entry.leader == server);
        self.is_converged() && self.list_servers().into_iter().all(is_leader)
    }
}
