//! The map proposer's policy: which servers should hold each group, lead it, and vote.
//!
//! It changes only targets. Each group's leader then moves the in-sync set towards them.

use std::cmp::Reverse;

use varve_proto::{MIN_REPLICATED_SERVER_COUNT, MetadataServerId};

use crate::environment::Environment;
use crate::map::{MapChange, get_voter_count};
use crate::{ClusterMap, GroupEntry, ServerState};

pub(crate) fn plan_changes(map: &ClusterMap, environment: &Environment) -> Vec<MapChange> {
    let mut plan = Plan::new(map, environment);
    for index in 0..map.groups.len() {
        plan.repair_targets(index);
    }
    if plan.is_settled() {
        // One round moves at most one replica per server, which bounds the copying.
        for _ in 0..plan.usable_servers.len() {
            if plan.move_leader().or_else(|| plan.move_follower()).is_none() {
                break;
            }
        }
    }
    let mut changes = Vec::from_iter(plan_voters(map, environment));
    for ((group, entry), targets) in map.iterate_groups().zip(plan.targets) {
        if targets != entry.targets {
            let entry = GroupEntry { targets, ..entry.create_successor() };
            changes.push(MapChange::Entry { group, entry });
        }
    }
    changes
}

fn plan_voters(map: &ClusterMap, environment: &Environment) -> Option<MapChange> {
    let Environment { health, settings, .. } = environment;
    let version = map.voter_version + 1;
    if map.next_voters.is_some() {
        // `map` is a chosen value, so the joint configuration has been chosen.
        return Some(MapChange::Voters { version, next_voters: None });
    }
    let is_eligible = |server: &MetadataServerId| {
        let silence = environment.measure_wait(health.get_receive_time(*server));
        health.is_usable(*server)
            || (map.voters.contains(server) && silence < settings.voter_replacement_delay)
    };
    let mut voters: Vec<_> = map.iterate_active_servers().filter(is_eligible).collect();
    voters.sort_by_key(|server| !map.voters.contains(server));
    voters.truncate(get_voter_count(voters.len()));
    voters.sort_unstable();
    let is_improvement = voters != map.voters
        && voters.len() >= MIN_REPLICATED_SERVER_COUNT
        && voters.iter().all(|voter| health.is_reachable(*voter));
    is_improvement.then_some(MapChange::Voters { version, next_voters: Some(voters) })
}

struct Plan<'a> {
    map: &'a ClusterMap,
    environment: &'a Environment,
    /// The servers that can take further replicas.
    usable_servers: Vec<MetadataServerId>,
    /// Per group.
    targets: Vec<Vec<MetadataServerId>>,
    /// Per server, the groups whose targets include it, and those whose targets start with it.
    replica_counts: Vec<usize>,
    leader_counts: Vec<usize>,
}

impl<'a> Plan<'a> {
    fn new(map: &'a ClusterMap, environment: &'a Environment) -> Self {
        let active_servers = map.iterate_active_servers();
        let mut plan = Self {
            map,
            environment,
            usable_servers: active_servers
                .filter(|server| environment.health.is_usable(*server))
                .collect(),
            targets: vec![Vec::new(); map.groups.len()],
            replica_counts: vec![0; map.servers.len()],
            leader_counts: vec![0; map.servers.len()],
        };
        for (index, entry) in map.groups.iter().enumerate() {
            plan.set_targets(index, entry.targets.clone());
        }
        plan
    }

    fn set_targets(&mut self, index: usize, targets: Vec<MetadataServerId>) {
        for (rank, server) in self.targets[index].iter().enumerate() {
            self.replica_counts[server.to_index()] -= 1;
            self.leader_counts[server.to_index()] -= usize::from(rank == 0);
        }
        for (rank, server) in targets.iter().enumerate() {
            self.replica_counts[server.to_index()] += 1;
            self.leader_counts[server.to_index()] += usize::from(rank == 0);
        }
        self.targets[index] = targets;
    }

    /// Gives the group `replica_count` targets, and replaces those that are draining or have failed.
    fn repair_targets(&mut self, index: usize) {
        let entry = &self.map.groups[index];
        let replica_count = self.map.replica_count;
        let (mut targets, replaceable): (Vec<_>, Vec<_>) =
            entry.targets.iter().partition(|server| !self.should_replace(entry, **server));
        while targets.len() < replica_count
            && let Some(server) = self.choose_target(index, &targets)
        {
            targets.push(server);
        }
        // Without a substitute, a server remains a target, so that it rejoins when it returns.
        for server in replaceable {
            if targets.len() < replica_count && !targets.contains(&server) {
                targets.push(server);
            }
        }
        if targets.len() > replica_count {
            targets.sort_by_key(|server| !entry.has_member(*server));
            targets.truncate(replica_count);
        }
        self.set_targets(index, targets);
    }

    fn should_replace(&self, entry: &GroupEntry, server: MetadataServerId) -> bool {
        let Environment { health, settings, .. } = self.environment;
        let delay = match entry.members.len() {
            1 if entry.was_replicated => settings.failure_timeout,
            // The servers of a new cluster do not start at the same moment.
            1 => settings.stabilization_delay,
            _ => settings.rebuild_delay,
        };
        let has_failed = !entry.has_member(server)
            && self.environment.measure_wait(health.get_healthy_time(server)) >= delay;
        has_failed || self.map.servers[server.to_index()] != ServerState::Active
    }

    fn choose_target(
        &self,
        index: usize,
        targets: &[MetadataServerId],
    ) -> Option<MetadataServerId> {
        let entry = &self.map.groups[index];
        let server_count = self.map.servers.len();
        // Each of a server's groups starts its search at another distance, which spreads the load
        // of that server's failure.
        let get_distance = |server: MetadataServerId| {
            let distance =
                (server.to_index() + server_count - entry.leader.to_index() - 1) % server_count;
            let follower_count = server_count.max(2) - 1;
            let offset = index / server_count * (self.map.replica_count - 1) % follower_count;
            (distance + follower_count - offset) % follower_count
        };
        if self.map.groups.iter().all(|entry| entry.targets.len() == 1 && !entry.was_replicated) {
            // The first placement is even over all servers, including those that start later.
            let servers =
                self.map.iterate_active_servers().filter(|server| !targets.contains(server));
            return servers.min_by_key(|server| get_distance(*server));
        }
        let servers =
            self.usable_servers.iter().copied().filter(|server| !targets.contains(server));
        servers.min_by_key(|&server| {
            (
                !entry.has_member(server),
                self.replica_counts[server.to_index()],
                get_distance(server),
            )
        })
    }

    /// Returns whether every group's members are exactly its targets.
    fn is_settled(&self) -> bool {
        self.map.groups.iter().zip(&self.targets).all(|(entry, targets)| {
            entry.members.len() == targets.len()
                && targets
                    .iter()
                    .all(|server| entry.has_member(*server) && self.usable_servers.contains(server))
        })
    }

    /// Returns the usable servers with the highest and the lowest count, if these differ by two.
    fn find_imbalance(&self, counts: &[usize]) -> Option<(MetadataServerId, MetadataServerId)> {
        let get_count = |server: &MetadataServerId| counts[server.to_index()];
        let source = self.usable_servers.iter().copied().max_by_key(get_count)?;
        let destination = self.usable_servers.iter().copied().min_by_key(get_count)?;
        (get_count(&source) >= get_count(&destination) + 2).then_some((source, destination))
    }

    fn move_leader(&mut self) -> Option<()> {
        let (source, destination) = self.find_imbalance(&self.leader_counts)?;
        let indices = (0..self.targets.len()).filter(|index| self.targets[*index][0] == source);
        let index = indices.max_by_key(|index| self.targets[*index].contains(&destination))?;
        let mut targets = self.targets[index].clone();
        // The first element is replaced: the destination itself, or else the fullest server.
        targets.sort_by_key(|server| {
            (*server != destination, Reverse(self.replica_counts[server.to_index()]))
        });
        targets[0] = destination;
        self.set_targets(index, targets);
        Some(())
    }

    fn move_follower(&mut self) -> Option<()> {
        let (source, destination) = self.find_imbalance(&self.replica_counts)?;
        let index = self.targets.iter().position(|targets| {
            targets[1..].contains(&source) && !targets.contains(&destination)
        })?;
        let replace_source =
            |&server: &MetadataServerId| if server == source { destination } else { server };
        self.set_targets(index, self.targets[index].iter().map(replace_source).collect());
        Some(())
    }
}
