//! Partial partitions: which servers hear each other, and which of them yields.
//!
//! A transaction needs a link between the leaders of its groups, so two running servers that have
//! lost each other must not both lead. Neither can see the other's links, so a server that hears both
//! decides. The decision depends on the links alone, and thus stays the same once roles have moved,
//! unless it would leave a group without a possible leader. Where no choice is enough, the two servers
//! connect through a third one.

mod yielding;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use varve_proto::{MetadataServerId, MetadataServerSet, MonotonicTime};

use crate::health::Health;
use crate::{ClusterMap, GroupEntry, Settings};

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
    /// When that report arrived, or a later connection began.
    report_time: MonotonicTime,
    /// When it last reported that it hears this server, plus the delay of its next heartbeat.
    mutual_time: MonotonicTime,
    /// When it last had a link to this server.
    link_time: MonotonicTime,
    /// Since when this server has heard it without a new connection, and without more than short pauses.
    heard_start: Option<MonotonicTime>,
    /// Since when it has been chosen to yield without interruption.
    choice_start: Option<MonotonicTime>,
}

pub(crate) struct Connectivity {
    server: MetadataServerId,
    /// Includes this server.
    servers: BTreeMap<MetadataServerId, ServerLinks>,
    yield_deadline: MonotonicTime,
    /// A connection to some peer has stalled, although the peer runs.
    has_stalled_connection: bool,
}

impl Connectivity {
    pub(crate) fn new(server: MetadataServerId) -> Self {
        let servers = [(server, ServerLinks::default())].into();
        Self {
            server,
            servers,
            yield_deadline: MonotonicTime::default(),
            has_stalled_connection: false,
        }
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
        links.report_time = now;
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
    pub(crate) fn record_connection(&mut self, peer: MetadataServerId, now: MonotonicTime) {
        if let Some(links) = self.servers.get_mut(&peer) {
            (links.heard_start, links.report_time) = (None, now);
        }
    }

    pub(crate) fn record_stalled_connection(&mut self) {
        self.has_stalled_connection = true;
    }

    pub(crate) fn take_stalled_connection(&mut self) -> bool {
        std::mem::take(&mut self.has_stalled_connection)
    }

    /// Computes this server's report, and returns whether this server yields.
    pub(crate) fn update_report(
        &mut self,
        now: MonotonicTime,
        health: &Health,
        evacuated_servers: MetadataServerSet,
        map: &ClusterMap,
        settings: &Settings,
    ) -> bool {
        let mut report = LinkReport::default();
        let mut stable_servers = MetadataServerSet::EMPTY;
        for (&server, links) in &mut self.servers {
            // Less than `failure_timeout`, so that all reports omit a dead leader before a takeover.
            let silent_time = now - health.get_receive_time(server);
            // A server keeps its roles through such pauses, so its broken links must still count.
            links.heard_start.take_if(|_| silent_time >= settings.last_follower_timeout);
            if silent_time < settings.failure_timeout * 3 / 5 {
                let start = *links.heard_start.get_or_insert(now);
                if links.report.heard_servers.contains(self.server) {
                    links.link_time = now;
                }
                report.heard_servers.insert(server);
                // A server that has just returned is still connecting to the others.
                if now - start >= settings.stabilization_delay {
                    stable_servers.insert(server);
                }
            }
        }
        self.record_report(self.server, report, now, settings);
        self.has_stalled_connection |=
            self.servers.keys().any(|&peer| self.is_link_suspect(peer, now, health, settings));
        // A server that already yields goes first, and then one that leads nothing anyway.
        let get_rank =
            |server| (health.is_server_yielding(server), evacuated_servers.contains(server));
        let chosen_servers = self.choose_yielding_servers(stable_servers, &get_rank, map);
        for (&server, links) in &mut self.servers {
            links.choice_start =
                chosen_servers.contains(server).then(|| links.choice_start.unwrap_or(now));
            if links.choice_start.is_some_and(|start| now - start >= settings.failure_timeout) {
                report.yielding_servers.insert(server);
            }
        }
        if !chosen_servers.is_empty() && self.has_better_observer(stable_servers) {
            report.yielding_servers = MetadataServerSet::EMPTY;
        }
        self.record_report(self.server, report, now, settings);
        if self.should_yield(self.server) {
            self.yield_deadline = now + settings.stabilization_delay;
        }
        now < self.yield_deadline
    }

    /// Returns whether `peer` sends frames but no heartbeats, or has just become unresponsive
    /// although another server hears it.
    fn is_link_suspect(
        &self,
        peer: MetadataServerId,
        now: MonotonicTime,
        health: &Health,
        settings: &Settings,
    ) -> bool {
        let (receive_time, timeout) = (health.get_receive_time(peer), settings.failure_timeout);
        let mut observers = self.get_own_report().heard_servers.iter();
        (receive_time - self.servers[&peer].report_time >= timeout)
            || ((timeout..timeout * 2).contains(&(now - receive_time))
                && observers.any(|observer| self.is_heard_by(peer, observer) == Some(true)))
    }

    /// Returns the servers that some server has chosen to yield, which they may not have heard.
    pub(crate) fn list_yielding_servers(&self) -> MetadataServerSet {
        let observers = self.get_own_report().heard_servers.iter();
        let choices = observers.map(|observer| self.servers[&observer].report.yielding_servers);
        choices.fold(MetadataServerSet::EMPTY, |union, servers| union | servers)
    }

    pub(crate) fn should_yield(&self, server: MetadataServerId) -> bool {
        self.list_yielding_servers().contains(server)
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

    /// Returns whether one of the two reports that it hears the other, and neither reports otherwise.
    pub(crate) fn has_link(&self, first: MetadataServerId, second: MetadataServerId) -> bool {
        let reports = [self.is_heard_by(first, second), self.is_heard_by(second, first)];
        reports.contains(&Some(true)) && !reports.contains(&Some(false))
    }

    /// Returns the servers that can relay a tunnel to `peer`, if their link is broken and yielding has
    /// not helped: both still lead, or one has a group's only copy or lacks a quorum.
    pub(crate) fn list_relays(
        &self,
        peer: MetadataServerId,
        now: MonotonicTime,
        map: &ClusterMap,
        settings: &Settings,
    ) -> MetadataServerSet {
        let link_time = self.servers.get(&peer).map(|links| links.link_time).unwrap_or_default();
        let ends = [self.server, peer];
        let is_leader = |&server: &_| map.groups.iter().any(|entry| entry.leader == server);
        let lacks_copy = |entry: &GroupEntry| {
            entry.members.len() == 1
                && ends.contains(&entry.leader)
                && ends.iter().all(|&server| entry.involves_server(server))
        };
        let is_required = now - link_time >= 2 * settings.last_follower_timeout
            && map.active_version >= 6
            && map.replica_count > 1
            && (ends.iter().all(is_leader)
                || map.groups.iter().any(lacks_copy)
                || ends
                    .iter()
                    .any(|&server| !map.has_quorum(|voter| self.has_link(voter, server))));
        if !is_required {
            return MetadataServerSet::EMPTY;
        }
        let relays = self.get_own_report().heard_servers.iter();
        relays
            .filter(|&relay| !ends.contains(&relay))
            .filter(|&relay| ends.iter().all(|&server| self.has_link(server, relay)))
            .collect()
    }

    pub(crate) fn has_link_to_any(
        &self,
        server: MetadataServerId,
        peers: MetadataServerSet,
    ) -> bool {
        peers.iter().any(|peer| self.has_link(server, peer))
    }

    /// Returns whether `peer` has lost its link to this server, but has links to a quorum and
    /// need not yield.
    pub(crate) fn can_lead_without_link(&self, peer: MetadataServerId, map: &ClusterMap) -> bool {
        !self.has_link(self.server, peer)
            && !self.should_yield(peer)
            && map.has_quorum(|voter| voter == peer || self.has_link(voter, peer))
    }
}
