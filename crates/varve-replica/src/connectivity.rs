//! Partial partitions: which servers hear each other, and which of them yields.
//!
//! A transaction needs a link between the leaders of its groups, so two running servers that have
//! lost each other must not both lead. Neither can see the other's links, so a server that hears both
//! decides. The decision depends on the links alone, and thus stays the same once roles have moved.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use varve_proto::{MetadataServerId, MetadataServerSet, MonotonicTime};

use crate::health::Health;
use crate::{ClusterMap, Settings};

/// Part of each heartbeat.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct LinkReport {
    /// Includes the sender.
    heard_servers: MetadataServerSet,
    /// The servers that should yield, in the sender's view.
    yielding_servers: MetadataServerSet,
}

#[derive(Default)]
struct ServerLinks {
    report: LinkReport,
    /// When it last reported that it hears this server, plus the delay of its next heartbeat.
    mutual_time: MonotonicTime,
    /// Since when this server has heard it without interruption.
    heard_start: Option<MonotonicTime>,
    /// Since when it has been chosen to yield without interruption.
    choice_start: Option<MonotonicTime>,
}

pub(crate) struct Connectivity {
    server: MetadataServerId,
    /// Includes this server.
    servers: BTreeMap<MetadataServerId, ServerLinks>,
    yield_deadline: MonotonicTime,
}

impl Connectivity {
    pub(crate) fn new(server: MetadataServerId) -> Self {
        let servers = [(server, ServerLinks::default())].into();
        Self { server, servers, yield_deadline: MonotonicTime::default() }
    }

    pub(crate) fn get_own_report(&self) -> LinkReport {
        self.servers[&self.server].report
    }

    pub(crate) fn record_report(
        &mut self,
        peer: MetadataServerId,
        report: LinkReport,
        now: MonotonicTime,
        settings: &Settings,
    ) {
        let links = self.servers.entry(peer).or_default();
        let previous = std::mem::replace(&mut links.report, report);
        if report.heard_servers.contains(self.server) {
            links.mutual_time = now;
        } else if previous.heard_servers.contains(self.server) {
            // After a pause, `peer` can report before it has read its frames. Only the latest
            // heartbeat interval of that pause counts as a broken link.
            let delay = (now - links.mutual_time).saturating_sub(2 * settings.tick_interval);
            links.mutual_time = links.mutual_time + delay;
        }
    }

    /// `peer` may have restarted too quickly to be missed, and still be connecting to the others.
    pub(crate) fn record_connection(&mut self, peer: MetadataServerId) {
        self.servers.entry(peer).and_modify(|links| links.heard_start = None);
    }

    /// Computes this server's report, and returns whether this server yields.
    pub(crate) fn update_report(
        &mut self,
        now: MonotonicTime,
        health: &Health,
        settings: &Settings,
    ) -> bool {
        let mut report = LinkReport::default();
        let mut stable_servers = MetadataServerSet::EMPTY;
        for (&server, links) in &mut self.servers {
            // Less than `failure_timeout`, so that all reports omit a dead leader before a takeover.
            let is_heard = now - health.get_receive_time(server) < settings.failure_timeout * 3 / 5;
            links.heard_start = is_heard.then(|| links.heard_start.unwrap_or(now));
            if let Some(start) = links.heard_start {
                report.heard_servers.insert(server);
                // A server that has just returned is still connecting to the others.
                if now - start >= settings.stabilization_delay {
                    stable_servers.insert(server);
                }
            }
        }
        self.record_report(self.server, report, now, settings);
        let chosen_servers = self.choose_yielding_servers(stable_servers, health);
        for (&server, links) in &mut self.servers {
            links.choice_start =
                chosen_servers.contains(server).then(|| links.choice_start.unwrap_or(now));
            if links.choice_start.is_some_and(|start| now - start >= settings.failure_timeout) {
                report.yielding_servers.insert(server);
            }
        }
        self.record_report(self.server, report, now, settings);
        if self.should_yield(self.server) {
            self.yield_deadline = now + settings.stabilization_delay;
        }
        now < self.yield_deadline
    }

    fn should_yield(&self, server: MetadataServerId) -> bool {
        let mut observers = self.get_own_report().heard_servers.iter();
        observers.any(|observer| self.servers[&observer].report.yielding_servers.contains(server))
    }

    /// Returns a part of `servers` without which all of them hear each other. The server with the
    /// most broken links goes first, then one that already yields, then the higher index.
    fn choose_yielding_servers(
        &self,
        servers: MetadataServerSet,
        health: &Health,
    ) -> MetadataServerSet {
        let mut remaining = servers;
        loop {
            let mut broken_link_counts = BTreeMap::<_, usize>::new();
            for receiver in remaining.iter() {
                for sender in (remaining - self.servers[&receiver].report.heard_servers).iter() {
                    *broken_link_counts.entry(sender).or_default() += 1;
                    *broken_link_counts.entry(receiver).or_default() += 1;
                }
            }
            match broken_link_counts
                .into_iter()
                .max_by_key(|&(server, count)| (count, health.is_server_yielding(server), server))
            {
                Some((server, _)) => remaining.remove(server),
                None => return servers - remaining,
            }
        }
    }

    pub(crate) fn hears_quorum(&self, map: &ClusterMap) -> bool {
        map.has_quorum(|voter| self.get_own_report().heard_servers.contains(voter))
    }

    /// Returns when `peer` last reported that it hears this server, or `NEVER` if that is its latest
    /// report. A delayed heartbeat is no evidence of a broken link.
    pub(crate) fn get_mutual_time(&self, peer: MetadataServerId) -> MonotonicTime {
        match self.servers.get(&peer) {
            Some(links) if links.report.heard_servers.contains(self.server) => MonotonicTime::NEVER,
            links => links.map(|links| links.mutual_time).unwrap_or_default(),
        }
    }

    /// Returns `None` if this server has no recent report of `receiver`.
    pub(crate) fn is_heard_by(
        &self,
        sender: MetadataServerId,
        receiver: MetadataServerId,
    ) -> Option<bool> {
        let has_report = self.get_own_report().heard_servers.contains(receiver);
        has_report.then(|| self.servers[&receiver].report.heard_servers.contains(sender))
    }

    /// Returns whether `peer` has lost its link to this server, but has links to a quorum and
    /// need not yield.
    pub(crate) fn can_lead_without_link(&self, peer: MetadataServerId, map: &ClusterMap) -> bool {
        let has_link = |server| {
            self.is_heard_by(peer, server) == Some(true)
                && self.is_heard_by(server, peer) != Some(false)
        };
        !has_link(self.server)
            && !self.should_yield(peer)
            && map.has_quorum(|voter| voter == peer || has_link(voter))
    }
}
