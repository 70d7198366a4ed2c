//! The map proposer's policy: which servers should hold each group, lead it, and vote.
//!
//! It changes only targets. Each group's leader then moves the in-sync set towards them.
//!
//! Before a lower count, a drain or a move takes a copy from a shard, each remaining copy is read in
//! full, at the rate of a copy, and repaired if it is damaged. `set-replicas` does not lower the count
//! of a shard whose damage cannot be repaired. It fails after 10 s of failed repairs, and the servers
//! keep trying; set the previous count to cancel that. The verification reads the store's files from
//! the disk, and writes the needed part of the update log again. A draining server that fails meanwhile
//! keeps its store, but repairs no other copy until you cancel its drain.
//!
//! The copies of a failed, slow or flapping server are rebuilt on other servers after 10 minutes, which
//! allows for a reboot. A shard that is down to one copy is rebuilt at once, and before all others. A
//! server that returns rejoins if it is ready before its substitute, and after 3 s in sync receives its
//! shards back, one every 2 s. It fetches only the log that it missed, if the leader still has that:
//! each server keeps 1 GiB in memory, and 16 GiB on its disk.

mod distribution;
mod substitutes;
mod verification;
mod voters;

use std::cmp::Reverse;

use varve_proto::{MetadataServerId, MetadataServerSet};

use self::distribution::Distribution;
use self::verification::{is_verification_complete, plan_verification};
use crate::environment::Environment;
use crate::evacuation::Stage;
use crate::map::MapChange;
use crate::usage::GroupWeights;
use crate::watermark::needs_watermark;
use crate::{ClusterMap, GroupEntry, GroupId, ServerState};

/// Beside an evacuated or draining member, a failed server is replaced after this many stabilization delays.
const SUBSTITUTE_DELAY_FACTOR: u32 = 2;

#[derive(Default)]
pub(crate) struct Placement {
    /// The plan as of the latest heartbeat. It is empty unless this server is the map proposer.
    changes: Vec<MapChange>,
    /// The map's sequence number at that time, if this server is the map proposer.
    planned_sequence: Option<u64>,
    /// The map's sequence number, the candidates and the weights for which the search last found no move.
    balanced_state: Option<(u64, Vec<MetadataServerId>, GroupWeights)>,
    weights: GroupWeights,
    /// The search waits for the usage of some group. Without it, it might undo earlier moves.
    lacks_usage: bool,
}

impl Placement {
    pub(crate) fn get_changes(&self) -> &[MapChange] {
        &self.changes
    }

    /// Returns whether this server may be about to change the targets or voters of `map`.
    pub(crate) fn is_planning(&self, map: &ClusterMap) -> bool {
        !self.changes.is_empty()
            || self.lacks_usage
            || self.planned_sequence.is_some_and(|it| it != map.sequence)
    }

    pub(crate) fn plan_changes(&mut self, environment: &Environment) {
        let map = &*environment.map;
        self.changes.clear();
        self.planned_sequence = None;
        self.lacks_usage = false;
        if map.sequence == 0 || environment.health.get_map_proposer() != Some(environment.server) {
            return;
        }
        self.planned_sequence = Some(map.sequence);
        let usages: Option<Vec<_>> =
            map.iterate_groups().map(|(group, _)| environment.storage.find_usage(group)).collect();
        if let Some(usages) = &usages {
            self.weights.update_weights(usages);
        }
        let mut plan = Plan::new(map, self.weights.clone(), environment);
        for index in 0..map.groups.len() {
            plan.update_targets(index, |plan| Some(plan.repair_targets(index)));
        }
        plan.candidates.retain(|&server| environment.is_eligible(server));
        let state = Some((map.sequence, plan.candidates.clone(), self.weights.clone()));
        let is_settled = plan.is_settled();
        self.lacks_usage = is_settled && usages.is_none();
        if is_settled && !self.lacks_usage && self.balanced_state != state {
            plan.ignore_evacuations(self.weights.clone());
            let has_moved = plan.reorder_targets() || plan.replace_targets();
            self.balanced_state = state.filter(|_| !has_moved);
        }
        self.changes.extend(voters::plan_voters(map, environment));
        let is_running = |server| {
            environment.health.is_reachable(server) || plan.yielding_servers.contains(server)
        };
        for ((group, entry), targets) in map.iterate_groups().zip(plan.targets) {
            // A new version would void the watermarks with which the other member takes over.
            if needs_watermark(entry, map)
                && !entry.members.iter().all(|member| is_running(member.server))
            {
                continue;
            }
            let pending_verification = plan_verification(group, entry, &targets, environment);
            if targets != entry.targets || pending_verification != entry.pending_verification {
                let entry =
                    GroupEntry { targets, pending_verification, ..entry.create_successor() };
                self.changes.push(MapChange::Entry { group, entry });
            }
        }
    }
}

/// Gives each group of the first map its followers. No copy exists yet, so all moves are free.
pub(crate) fn place_first_followers(map: &mut ClusterMap) {
    let servers = Vec::from_iter(map.iterate_active_servers());
    let mut distribution =
        Distribution::new(map, GroupWeights::default(), MetadataServerSet::EMPTY);
    let mut has_changed = true;
    while std::mem::take(&mut has_changed) {
        for index in 0..map.groups.len() {
            let targets = &map.groups[index].targets;
            distribution.remove_targets(index, targets);
            let better_targets = if targets.len() < map.replica_count {
                let candidates = servers.iter().filter(|server| !targets.contains(server));
                candidates.map(|&server| [targets, &[server][..]].concat()).min_by_key(|longer| {
                    let distance = compute_distance(map, index, longer[targets.len()]);
                    (distribution.compute_cost(longer).domain_pair_count, distance)
                })
            } else {
                distribution.find_better_targets(targets, &servers, true)
            };
            if let Some(targets) = better_targets {
                map.groups[index].targets = targets;
                has_changed = true;
            }
            distribution.add_targets(index, &map.groups[index].targets);
        }
    }
}

/// Orders the servers for the group with `index`. Each of a leader's groups starts at another
/// server, and all leaders use the same offsets, so the nearest servers give an even placement.
fn compute_distance(map: &ClusterMap, index: usize, server: MetadataServerId) -> usize {
    let server_count = map.servers.len();
    let distance =
        (server.to_index() + server_count - map.groups[index].leader.to_index() - 1) % server_count;
    let follower_count = server_count.max(2) - 1;
    let offset = index / server_count * (map.replica_count - 1) % follower_count;
    (distance + follower_count - offset) % follower_count
}

struct Plan<'a> {
    map: &'a ClusterMap,
    environment: &'a Environment,
    /// The servers that can take further replicas.
    candidates: Vec<MetadataServerId>,
    yielding_servers: MetadataServerSet,
    /// Per group.
    targets: Vec<Vec<MetadataServerId>>,
    distribution: Distribution,
}

impl<'a> Plan<'a> {
    fn new(map: &'a ClusterMap, weights: GroupWeights, environment: &'a Environment) -> Self {
        let candidates = map.iterate_active_servers().filter(|&server| {
            environment.health.is_stable(server, environment.now)
                && !environment.storage.is_full(server)
        });
        Self {
            map,
            environment,
            candidates: candidates.collect(),
            yielding_servers: environment.connectivity.list_yielding_servers(),
            targets: map.groups.iter().map(|entry| entry.targets.clone()).collect(),
            distribution: Distribution::new(
                map,
                weights,
                environment.evacuations.list_evacuated_servers(),
            ),
        }
    }

    /// Calls `choose` while `distribution` lacks the group. Returns whether it chose targets.
    fn update_targets(
        &mut self,
        index: usize,
        choose: impl FnOnce(&Self) -> Option<Vec<MetadataServerId>>,
    ) -> bool {
        self.distribution.remove_targets(index, &self.targets[index]);
        let has_chosen = choose(self).map(|targets| self.targets[index] = targets).is_some();
        self.distribution.add_targets(index, &self.targets[index]);
        has_chosen
    }

    /// Returns at least `replica_count` targets, with substitutes for draining and failed servers.
    fn repair_targets(&self, index: usize) -> Vec<MetadataServerId> {
        let entry = &self.map.groups[index];
        let replica_count = self.map.replica_count;
        let (mut targets, replaceable): (Vec<_>, Vec<_>) =
            (entry.targets.iter()).partition(|server| {
                self.may_keep(entry, **server) && !self.has_failed(entry, **server)
            });
        while targets.len() < replica_count
            && let Some(server) = self.choose_target(index, &targets, |_| true)
        {
            targets.push(server);
        }
        self.add_substitutes(index, &mut targets);
        // A failed server remains a target beside its substitute, and rejoins if it is ready first.
        for server in replaceable {
            let may_rejoin = entry.is_established && self.may_keep(entry, server);
            if (may_rejoin || targets.len() < replica_count) && !targets.contains(&server) {
                targets.push(server);
            }
        }
        // It also keeps its rank, so that its return restores the previous balance.
        targets.sort_by_key(|&server| {
            let rank = entry.targets.iter().position(|other| *other == server);
            rank.filter(|_| self.may_keep(entry, server)).unwrap_or(usize::MAX)
        });
        let connectivity = &self.environment.connectivity;
        let target_set = targets.iter().copied().collect();
        if replica_count > 1 && connectivity.is_stranded(entry, target_set, self.yielding_servers) {
            targets.extend(self.choose_target(index, &targets, |server| {
                !self.yielding_servers.contains(server)
                    && connectivity.has_link(server, entry.leader)
            }));
        }
        // A surplus target may be the only intact one, so it must be able to rejoin after a failure.
        let is_verified = entry.pending_verification.is_none()
            || is_verification_complete(GroupId(index as u16), entry, self.environment);
        let Environment { evacuations, settings, .. } = self.environment;
        let mut members = targets.clone();
        members.retain(|&it| entry.has_member(it) && !evacuations.is_evacuated(it));
        members.retain(|&server| !self.yielding_servers.contains(server));
        let awaits_stage = targets.iter().any(|&it| evacuations.awaits_stage(it, settings));
        if is_verified && !awaits_stage && members.len() >= replica_count {
            if !evacuations.is_full_replacement(&members, &targets, self.map) {
                members = targets.iter().copied().filter(|&it| entry.has_member(it)).collect();
            }
            // The substitutes are last. Without them, the balance is that from before the evacuation.
            let is_returning =
                (members.iter()).any(|&it| evacuations.get_stage(it) == Some(Stage::Returning));
            while members.len() > replica_count {
                let subsets = (1..members.len()).rev();
                let subsets =
                    subsets.map(|index| [&members[..index], &members[index + 1..]].concat());
                let subset = subsets.min_by_key(|subset| {
                    let cost = self.distribution.compute_cost(subset);
                    (cost.domain_pair_count, (!is_returning).then_some(cost))
                });
                members = subset.expect("replica_count is at least 1");
            }
            targets.retain(|&server| members.contains(&server) || self.is_standby(entry, server));
        }
        targets
    }

    /// Returns whether `server` is active, and either has its copy or has space for one.
    fn may_keep(&self, entry: &GroupEntry, server: MetadataServerId) -> bool {
        self.map.servers[server.to_index()] == ServerState::Active
            && (entry.has_member(server) || !self.environment.storage.is_full(server))
    }

    fn has_failed(&self, entry: &GroupEntry, server: MetadataServerId) -> bool {
        let Environment { health, settings, evacuations, .. } = self.environment;
        let delay = match entry.members.len() {
            1 if entry.is_established => settings.failure_timeout,
            1 => settings.stabilization_delay,
            // The evacuated member delays each commit until the failed server has been replaced.
            // A draining one stays until then.
            _ if entry.members.iter().any(|member| {
                evacuations.is_evacuated(member.server) || !self.may_keep(entry, member.server)
            }) =>
            {
                settings.stabilization_delay * SUBSTITUTE_DELAY_FACTOR
            }
            _ => settings.rebuild_delay,
        };
        !entry.has_member(server)
            && self.environment.measure_wait(health.get_healthy_time(server)) >= delay
    }

    fn choose_target(
        &self,
        index: usize,
        targets: &[MetadataServerId],
        is_acceptable: impl Fn(MetadataServerId) -> bool,
    ) -> Option<MetadataServerId> {
        let entry = &self.map.groups[index];
        let candidates = self.candidates.iter().copied().filter(|server| !targets.contains(server));
        candidates.filter(|&server| is_acceptable(server)).min_by_key(|&server| {
            let cost = self.distribution.compute_cost(&[targets, &[server]].concat());
            let free_bytes = self.environment.storage.get_free_bytes(server);
            (
                !entry.has_member(server),
                cost.domain_pair_count,
                self.environment.evacuations.is_evacuated(server),
                cost,
                Reverse(free_bytes),
                compute_distance(self.map, index, server),
            )
        })
    }

    /// Returns whether every group's members are exactly its targets other than standbys, and are usable
    /// or evacuated followers.
    fn is_settled(&self) -> bool {
        let is_evacuated = |server| self.environment.evacuations.is_evacuated(server);
        self.map.groups.iter().zip(&self.targets).all(|(entry, targets)| {
            let is_ready = |&server: &MetadataServerId| match entry.has_member(server) {
                true if !self.may_keep(entry, server) => false,
                true if is_evacuated(server) => server != entry.leader,
                true => self.environment.is_eligible(server),
                false => is_evacuated(server),
            };
            entry.members.len() == targets.len().min(self.map.replica_count)
                && entry.members.iter().all(|member| targets.contains(&member.server))
                && targets.iter().all(is_ready)
        })
    }

    /// Makes the search balance the state after the return of all evacuated servers, whose substitutes
    /// are last. An evacuation alone then causes no move, and its end undoes none.
    fn ignore_evacuations(&mut self, weights: GroupWeights) {
        let targets = self.targets.iter().map(|it| &it[..it.len().min(self.map.replica_count)]);
        self.distribution =
            Distribution::from_targets(self.map, weights, MetadataServerSet::EMPTY, targets);
    }

    /// Returns the indexes of the groups without a standby, which would rejoin during a move.
    fn list_movable_groups(&self) -> Vec<usize> {
        let indexes = 0..self.targets.len();
        indexes.filter(|&index| self.targets[index].len() <= self.map.replica_count).collect()
    }

    /// Makes the moves that need no copy. Returns whether there was one.
    fn reorder_targets(&mut self) -> bool {
        let mut has_moved = false;
        for index in self.list_movable_groups() {
            has_moved |= self.update_targets(index, |plan| {
                plan.distribution.find_better_targets(&plan.targets[index], &[], false)
            });
        }
        has_moved
    }

    /// Moves at most one replica to each server, which bounds the copying. Returns whether it did.
    fn replace_targets(&mut self) -> bool {
        let mut candidates = self.candidates.clone();
        let mut has_moved = false;
        for index in self.list_movable_groups() {
            let previous = self.targets[index].clone();
            has_moved |= self.update_targets(index, |plan| {
                plan.distribution.find_better_targets(&previous, &candidates, false)
            });
            candidates.retain(|it| previous.contains(it) || !self.targets[index].contains(it));
        }
        has_moved
    }
}
