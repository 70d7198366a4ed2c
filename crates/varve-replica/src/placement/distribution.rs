//! How the groups' targets are spread over servers and failure domains, and the moves that improve it.
//!
//! Each part of a [`Cost`] counts pairs, some by the product of their weights. A move is made only if
//! it lowers the cost of one group against all others, so it lowers that sum in the whole cluster, and
//! moves never cycle while the weights stay.

use varve_proto::{MetadataServerId, MetadataServerSet};

use crate::ClusterMap;
use crate::usage::GroupWeights;

/// A group's leader counts as this many followers.
const LEADER_LOAD_FACTOR: usize = 3;

/// Returns each of `targets` with its share of a group's load.
fn iterate_loads(targets: &[MetadataServerId]) -> impl Iterator<Item = (usize, usize)> {
    let loads = [LEADER_LOAD_FACTOR].into_iter().chain(std::iter::repeat(1));
    targets.iter().map(|server| server.to_index()).zip(loads)
}

/// What one list of targets shares with itself and with the other groups, most important first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Cost {
    /// Pairs of its targets that are in one failure domain.
    pub(super) domain_pair_count: usize,
    /// The weight of the other groups with the same leader.
    leader_weight: usize,
    /// Other groups with the same leader and the same successor, which is the second target.
    successor_count: usize,
    /// The load of the other groups' replicas on its targets. A server that leads more gets fewer.
    replica_load: usize,
}

pub(super) struct Distribution {
    /// Per server.
    domain_indexes: Vec<usize>,
    leader_weights: Vec<usize>,
    replica_loads: Vec<usize>,
    /// Per leader, and then per successor.
    successor_counts: Vec<Vec<usize>>,
    weights: GroupWeights,
    /// These carry no load, and the next target leads in their place.
    evacuated_servers: MetadataServerSet,
}

impl Distribution {
    pub(super) fn new(
        map: &ClusterMap,
        weights: GroupWeights,
        evacuated_servers: MetadataServerSet,
    ) -> Self {
        let targets = map.groups.iter().map(|entry| &entry.targets[..]);
        Self::from_targets(map, weights, evacuated_servers, targets)
    }

    /// Like [`Self::new`], with one list of `targets` for each group in place of those in `map`.
    pub(super) fn from_targets<'a>(
        map: &ClusterMap,
        weights: GroupWeights,
        evacuated_servers: MetadataServerSet,
        targets: impl Iterator<Item = &'a [MetadataServerId]>,
    ) -> Self {
        let counts = vec![0; map.servers.len()];
        let servers = map.iterate_servers();
        let mut distribution = Self {
            domain_indexes: servers.map(|(server, _)| map.get_domain_index(server)).collect(),
            successor_counts: vec![counts.clone(); counts.len()],
            leader_weights: counts.clone(),
            replica_loads: counts,
            weights,
            evacuated_servers,
        };
        for (index, group_targets) in targets.enumerate() {
            distribution.add_targets(index, group_targets);
        }
        distribution
    }

    pub(super) fn add_targets(&mut self, index: usize, targets: &[MetadataServerId]) {
        self.update_sums(index, targets, |sum, value| *sum += value);
    }

    pub(super) fn remove_targets(&mut self, index: usize, targets: &[MetadataServerId]) {
        self.update_sums(index, targets, |sum, value| *sum -= value);
    }

    fn update_sums(
        &mut self,
        index: usize,
        targets: &[MetadataServerId],
        update: impl Fn(&mut usize, usize),
    ) {
        let weight = self.weights.get_weight(index);
        let mut targets = targets.to_vec();
        targets.retain(|&server| !self.evacuated_servers.contains(server));
        if let Some(leader) = targets.first() {
            update(&mut self.leader_weights[leader.to_index()], weight);
        }
        if let [leader, successor, ..] = targets[..] {
            update(&mut self.successor_counts[leader.to_index()][successor.to_index()], 1);
        }
        for (server_index, load) in iterate_loads(&targets) {
            update(&mut self.replica_loads[server_index], load * weight);
        }
    }

    /// The group's own targets must have been removed.
    pub(super) fn compute_cost(&self, targets: &[MetadataServerId]) -> Cost {
        let leader_index = targets[0].to_index();
        let domains = targets.iter().map(|server| self.domain_indexes[server.to_index()]);
        let count_pairs =
            |(index, domain)| domains.clone().take(index).filter(|other| *other == domain).count();
        Cost {
            domain_pair_count: domains.clone().enumerate().map(count_pairs).sum(),
            leader_weight: self.leader_weights[leader_index],
            successor_count: (targets.get(1))
                .map_or(0, |successor| self.successor_counts[leader_index][successor.to_index()]),
            replica_load: iterate_loads(targets)
                .map(|(index, load)| load * self.replica_loads[index])
                .sum(),
        }
    }

    /// Returns the best targets that differ from `targets` in their order, and by at most one of
    /// `candidates` in place of another server. Returns `None` if none are better than `targets`,
    /// which must have been removed.
    pub(super) fn find_better_targets(
        &self,
        targets: &[MetadataServerId],
        candidates: &[MetadataServerId],
        keeps_leader: bool,
    ) -> Option<Vec<MetadataServerId>> {
        let mut best = (self.compute_cost(targets), None);
        let mut order = targets.to_vec();
        let mut try_orders = |servers: &[MetadataServerId]| {
            for leader_index in 0..servers.len() {
                for successor_index in 1..servers.len().max(2) {
                    order.copy_from_slice(servers);
                    order.swap(0, leader_index);
                    if successor_index < order.len() {
                        order.swap(1, successor_index);
                    }
                    let cost = self.compute_cost(&order);
                    if cost < best.0 && (order[0] == targets[0] || !keeps_leader) {
                        best = (cost, Some(order.clone()));
                    }
                }
            }
        };
        // The first of equally good moves wins, so the least disruptive ones are tried first.
        try_orders(targets);
        for index in (0..targets.len()).rev() {
            let mut servers = targets.to_vec();
            for &candidate in candidates.iter().filter(|server| !targets.contains(server)) {
                servers[index] = candidate;
                try_orders(&servers);
            }
        }
        best.1
    }
}
