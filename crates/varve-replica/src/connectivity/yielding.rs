//! Chooses the servers that yield.

use std::collections::{BTreeMap, VecDeque};

use varve_proto::{MetadataServerId, MetadataServerSet};

use super::Connectivity;
use crate::{ClusterMap, GroupEntry};

/// Bounds the search of one tick. Two broken links need at most a few attempts.
const MAX_ATTEMPT_COUNT: usize = 32;

impl Connectivity {
    /// Returns a part of `servers` without which all of them hear each other, and which strands as few
    /// groups as possible.
    pub(super) fn choose_yielding_servers(
        &self,
        servers: MetadataServerSet,
        get_rank: &impl Fn(MetadataServerId) -> (bool, bool),
        map: &ClusterMap,
    ) -> MetadataServerSet {
        let first_choice = self.cover_broken_links(servers, MetadataServerSet::EMPTY, get_rank);
        let Some(first_choice) = first_choice.filter(|choice| !choice.is_empty()) else {
            return MetadataServerSet::EMPTY;
        };
        let mut best = (usize::MAX, first_choice);
        let mut attempts = VecDeque::from([(MetadataServerSet::EMPTY, first_choice)]);
        for _ in 0..MAX_ATTEMPT_COUNT {
            let Some((exempt_servers, choice)) = attempts.pop_front() else { break };
            let stranded_entries = Vec::from_iter(map.groups.iter().filter(|entry| {
                // The further targets are substitutes, whose copies can take minutes.
                let targets = entry.targets.iter().copied().take(map.replica_count).collect();
                self.is_stranded(entry, targets, choice)
            }));
            if stranded_entries.len() < best.0 {
                best = (stranded_entries.len(), choice);
            }
            if stranded_entries.is_empty() {
                break;
            }
            let can_lead = |server| map.has_quorum(|voter| self.has_link(voter, server));
            let candidates = choice.iter().filter(|&server| {
                stranded_entries.iter().any(|entry| entry.has_member(server)) && can_lead(server)
            });
            attempts.extend(candidates.filter_map(|server| {
                let exempt_servers = exempt_servers | server.into();
                Some((exempt_servers, self.cover_broken_links(servers, exempt_servers, get_rank)?))
            }));
        }
        best.1
    }

    /// Returns whether one of `servers` hears more servers than this one, and is heard wherever this
    /// one is. Choices from different views could together include both ends of a link.
    pub(super) fn has_better_observer(&self, servers: MetadataServerSet) -> bool {
        let heard_servers = self.get_own_report().heard_servers;
        servers.iter().any(|observer| {
            let other_heard_servers = self.get_heard_servers(observer);
            other_heard_servers != heard_servers
                && other_heard_servers.contains_all(heard_servers)
                && servers
                    .iter()
                    .map(|server| self.get_heard_servers(server))
                    .all(|senders| senders.contains(observer) || !senders.contains(self.server))
        })
    }

    fn get_heard_servers(&self, receiver: MetadataServerId) -> MetadataServerSet {
        self.servers[&receiver].report.heard_servers
    }

    /// Returns whether a member of `entry` is in `yielding_servers`, and no member has a link to a
    /// member or one of `targets` that is not. A running member has a link to itself.
    pub(crate) fn is_stranded(
        &self,
        entry: &GroupEntry,
        targets: MetadataServerSet,
        yielding_servers: MetadataServerSet,
    ) -> bool {
        let members: MetadataServerSet = entry.members.iter().map(|it| it.server).collect();
        let successors = (members | targets) - yielding_servers;
        !(members & yielding_servers).is_empty()
            && !members.iter().any(|member| self.has_link_to_any(member, successors))
    }

    /// Returns one end of each broken link between `servers`, or `None` if both ends of one are in
    /// `exempt_servers`. The server with the most broken links goes first, then the one with the
    /// highest rank, then the higher index.
    fn cover_broken_links(
        &self,
        servers: MetadataServerSet,
        exempt_servers: MetadataServerSet,
        get_rank: &impl Fn(MetadataServerId) -> (bool, bool),
    ) -> Option<MetadataServerSet> {
        let mut remaining: MetadataServerSet = (servers.iter())
            .filter(|&server| exempt_servers.iter().all(|other| self.has_link(other, server)))
            .collect();
        if !remaining.contains_all(exempt_servers) {
            return None;
        }
        loop {
            let mut broken_link_counts = BTreeMap::<_, usize>::new();
            for receiver in remaining.iter() {
                for sender in (remaining - self.get_heard_servers(receiver)).iter() {
                    *broken_link_counts.entry(sender).or_default() += 1;
                    *broken_link_counts.entry(receiver).or_default() += 1;
                }
            }
            match broken_link_counts
                .into_iter()
                .max_by_key(|&(server, count)| (count, get_rank(server), server))
            {
                Some((server, _)) => remaining.remove(server),
                None => return Some(servers - remaining),
            }
        }
    }
}
