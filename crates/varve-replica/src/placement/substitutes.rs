//! Chooses the servers that replace evacuated members. See [`crate::evacuation`].
//!
//! The group has all its copies, so a substitute is optional, and must make nothing worse.

use varve_proto::MetadataServerId;

use super::Plan;
use crate::evacuation::Stage;
use crate::{GroupEntry, GroupId};

/// The free space that remains on a substitute: twice the reserve, below which its shards cannot grow.
const MIN_SPARE_BYTES: u64 = 1 << 30;
/// A copy counts as this multiple of its store's size, because it needs compactions and keeps growing.
const COPY_SPACE_FACTOR: u64 = 2;

impl Plan<'_> {
    /// Extends `targets` until `replica_count` of them are not evacuated.
    pub(super) fn add_substitutes(&self, index: usize, targets: &mut Vec<MetadataServerId>) {
        let is_evacuated = |server| self.environment.evacuations.is_evacuated(server);
        let entry = &self.map.groups[index];
        let replica_count = self.map.replica_count;
        // A copy starts from the leader, so it waits for a handover that is possible.
        let awaits_handover = is_evacuated(entry.leader)
            && entry.members.iter().any(|member| self.is_successor(index, member.server));
        if targets.len() < replica_count || awaits_handover {
            return;
        }
        let count_domain_pairs =
            |servers: &[_]| self.distribution.compute_cost(servers).domain_pair_count;
        let mut others = Vec::from_iter(targets.iter().copied().filter(|&it| !is_evacuated(it)));
        while others.len() < replica_count
            && let Some(server) = self.choose_target(index, &others, |server| {
                !is_evacuated(server)
                    && count_domain_pairs(&[&others[..], &[server]].concat())
                        <= count_domain_pairs(&targets[..replica_count])
                    && (entry.has_member(server) || self.has_space(index, server))
            })
        {
            others.push(server);
            targets.push(server);
        }
    }

    fn is_successor(&self, index: usize, server: MetadataServerId) -> bool {
        let (environment, group) = (self.environment, GroupId(index as u16));
        let get_penalty = |server| environment.storage.get_leader_penalty(server, group);
        environment.health.is_usable(server)
            && !environment.health.is_isolated_from_clients(server)
            && !environment.evacuations.is_evacuated(server)
            && get_penalty(server) <= get_penalty(self.map.groups[index].leader)
    }

    /// Returns whether `server` can store the group with `index` beside its other unfinished copies.
    fn has_space(&self, index: usize, server: MetadataServerId) -> bool {
        let storage = &self.environment.storage;
        let groups = self.map.iterate_groups().zip(&self.targets);
        let copied_groups = groups.filter(|((group, entry), targets)| {
            usize::from(group.0) == index
                || (targets.contains(&server) && !entry.has_member(server))
        });
        let usages = copied_groups.filter_map(|((group, _), _)| storage.find_usage(group));
        let required_bytes = usages.fold(MIN_SPARE_BYTES, |sum, usage| {
            sum.saturating_add(usage.store_bytes.saturating_mul(COPY_SPACE_FACTOR))
        });
        storage.get_free_bytes(server).is_none_or(|free_bytes| free_bytes >= required_bytes)
    }

    /// Returns whether `server` remains a target although the group has enough other members.
    pub(super) fn is_standby(&self, entry: &GroupEntry, server: MetadataServerId) -> bool {
        let keeps_store = match self.environment.evacuations.get_stage(server) {
            Some(Stage::Standby) => true,
            Some(Stage::Returning) => !entry.has_member(server),
            Some(Stage::Released) | None => false,
        };
        keeps_store && !self.has_failed(entry, server)
    }
}
