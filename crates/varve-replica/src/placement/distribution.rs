//! How the groups' targets are spread over servers and failure domains, and the moves that improve it.
//!
//! Each part of a [`Cost`] counts pairs. A move is made only if it lowers the cost of one group
//! against all others, so it lowers the count of pairs in the whole cluster, and moves never cycle.

use varve_proto::MetadataServerId;

use crate::ClusterMap;

/// What one list of targets shares with itself and with the other groups, most important first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Cost {
    /// Pairs of its targets that are in one failure domain.
    pub(super) domain_pair_count: usize,
    /// Other groups with the same leader.
    leader_count: usize,
    /// Other groups with the same leader and the same successor, which is the second target.
    successor_count: usize,
    /// Other groups' replicas on its targets.
    replica_count: usize,
}

pub(super) struct Distribution {
    /// Per server.
    domain_indexes: Vec<usize>,
    leader_counts: Vec<usize>,
    replica_counts: Vec<usize>,
    /// Per leader, and then per successor.
    successor_counts: Vec<Vec<usize>>,
}

impl Distribution {
    pub(super) fn new(map: &ClusterMap) -> Self {
        let counts = vec![0; map.servers.len()];
        let servers = map.iterate_servers();
        let mut distribution = Self {
            domain_indexes: servers.map(|(server, _)| map.get_domain_index(server)).collect(),
            successor_counts: vec![counts.clone(); counts.len()],
            leader_counts: counts.clone(),
            replica_counts: counts,
        };
        map.groups.iter().for_each(|entry| distribution.add_targets(&entry.targets));
        distribution
    }

    pub(super) fn add_targets(&mut self, targets: &[MetadataServerId]) {
        self.update_counts(targets, |count| *count += 1);
    }

    pub(super) fn remove_targets(&mut self, targets: &[MetadataServerId]) {
        self.update_counts(targets, |count| *count -= 1);
    }

    fn update_counts(&mut self, targets: &[MetadataServerId], update: impl Fn(&mut usize)) {
        update(&mut self.leader_counts[targets[0].to_index()]);
        if let [leader, successor, ..] = targets {
            update(&mut self.successor_counts[leader.to_index()][successor.to_index()]);
        }
        targets.iter().for_each(|server| update(&mut self.replica_counts[server.to_index()]));
    }

    /// The group's own targets must have been removed.
    pub(super) fn compute_cost(&self, targets: &[MetadataServerId]) -> Cost {
        let leader_index = targets[0].to_index();
        let domains = targets.iter().map(|server| self.domain_indexes[server.to_index()]);
        let count_pairs =
            |(index, domain)| domains.clone().take(index).filter(|other| *other == domain).count();
        Cost {
            domain_pair_count: domains.clone().enumerate().map(count_pairs).sum(),
            leader_count: self.leader_counts[leader_index],
            successor_count: (targets.get(1))
                .map_or(0, |successor| self.successor_counts[leader_index][successor.to_index()]),
            replica_count: targets.iter().map(|it| self.replica_counts[it.to_index()]).sum(),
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
