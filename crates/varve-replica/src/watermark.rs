//! Lets one restarted member of a set of two prove that its disk is not old.
//!
//! A restarted member normally compares its log with a second one. A set that has shrunk to two has
//! none to spare, so its leader counts a position as durable only once a *recorder*, a server outside
//! the set, has stored it as the group's *watermark*. A log that reaches the watermarks of all
//! recorders then has every durable record.
//!
//! Until the first commit of the set, a [`MemberRemoval`] lets the removed member's log take that role.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use varve_proto::{LogPosition, MetadataServerId};

use crate::disk_monitor::WriteNumber;
use crate::effect::StateKey;
use crate::environment::Environment;
use crate::message::Body;
use crate::{ClusterMap, GroupEntry, GroupId, LogPoint, Member};

/// Ordered by age.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Watermark {
    /// The version of the group's entry. The watermark says nothing about another.
    pub(crate) version: u64,
    /// A restarted member has read it, so it no longer rises in this version.
    pub(crate) is_sealed: bool,
    /// Positions may have become durable in this version. The leader's first watermark permits none.
    pub(crate) has_commits: bool,
    /// Nothing after this point is durable.
    pub(crate) point: Option<LogPoint>,
}

/// Returns whether the leader of `entry` must record watermarks.
pub(crate) fn needs_watermark(entry: &GroupEntry, map: &ClusterMap) -> bool {
    entry.members.len() == 2 && map.replica_count > 2
}

pub(crate) fn list_recorders(entry: &GroupEntry, map: &ClusterMap) -> Vec<MetadataServerId> {
    map.iterate_used_servers().filter(|&server| !entry.has_member(server)).collect()
}

/// The members that left when an entry began to need watermarks. They had acknowledged all that
/// became durable before `version`.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct MemberRemoval {
    pub(crate) version: u64,
    pub(crate) members: Vec<Member>,
}

impl MemberRemoval {
    /// Returns `None` unless the last change up to `entry` is known to have removed members.
    pub(crate) fn from_entries(previous: &GroupEntry, entry: &GroupEntry) -> Option<Self> {
        // A leader is removed only after a takeover, which keeps the servers of the set.
        let change_count = if entry.has_member(previous.leader) { 1 } else { 2 };
        let members = previous.members.iter().filter(|member| !entry.has_member(member.server));
        let members = Vec::from_iter(members.copied());
        let is_known = entry.version == previous.version + change_count
            && entry.recovery_epoch == previous.recovery_epoch;
        (is_known && !members.is_empty()).then_some(Self { version: entry.version, members })
    }
}

/// The watermarks on this server's disk.
#[derive(Default)]
pub(crate) struct WatermarkRecorder {
    watermarks: BTreeMap<GroupId, Watermark>,
    latest_write: WriteNumber,
    /// Each waits for its write.
    responses: VecDeque<(WriteNumber, MetadataServerId, Body)>,
}

impl WatermarkRecorder {
    pub(crate) fn restore_watermark(&mut self, group: GroupId, watermark: Watermark) {
        self.watermarks.insert(group, watermark);
    }

    /// Responds with the stored watermark, once that is durable.
    pub(crate) fn handle_request(
        &mut self,
        peer: MetadataServerId,
        group: GroupId,
        mut request: Watermark,
        environment: &mut Environment,
    ) {
        let stored = self.watermarks.entry(group).or_default();
        if request.is_sealed && request.version == stored.version {
            request = Watermark { is_sealed: true, ..*stored };
        }
        if request > *stored {
            *stored = request;
            self.latest_write = environment.write_state(StateKey::Watermark(group), stored);
        }
        let response = Body::WatermarkResponse { group, watermark: *stored };
        self.responses.push_back((self.latest_write, peer, response));
        self.send_durable_responses(environment);
    }

    pub(crate) fn send_durable_responses(&mut self, environment: &mut Environment) {
        while let Some((_, peer, response)) =
            self.responses.pop_front_if(|(write, ..)| environment.disk.is_durable(*write))
        {
            environment.send_message(peer, response);
        }
    }
}

/// A leader's watermarks for one version of its entry.
pub(crate) struct WatermarkSender {
    group: GroupId,
    latest: Watermark,
    /// What each recorder has stored.
    recorded_watermarks: BTreeMap<MetadataServerId, Option<Watermark>>,
    recorded_position: LogPosition,
    /// It gets each watermark at once, and the others get one with each heartbeat.
    fastest_recorder: Option<MetadataServerId>,
}

impl WatermarkSender {
    /// The first watermark is `log_end`. It covers all that was durable before this version, and
    /// does not wait for the follower, which may have failed too.
    pub(crate) fn new(
        group: GroupId,
        entry: &GroupEntry,
        log_end: LogPoint,
        environment: &mut Environment,
    ) -> Self {
        let recorders = list_recorders(entry, &environment.map);
        let sender = Self {
            group,
            latest: Watermark {
                version: entry.version,
                point: Some(log_end),
                ..Watermark::default()
            },
            recorded_watermarks: recorders.into_iter().map(|server| (server, None)).collect(),
            recorded_position: LogPosition::default(),
            fastest_recorder: None,
        };
        sender.send_to_outdated_recorders(environment);
        sender
    }

    pub(crate) fn get_version(&self) -> u64 {
        self.latest.version
    }

    pub(crate) fn get_recorded_position(&self) -> LogPosition {
        self.recorded_position
    }

    /// Reports that both members have synced the log through `point`.
    pub(crate) fn raise_watermark(&mut self, point: LogPoint, environment: &mut Environment) {
        let watermark = Watermark { has_commits: true, point: Some(point), ..self.latest };
        if watermark.point < self.latest.point || watermark == self.latest {
            return;
        }
        let previous = std::mem::replace(&mut self.latest, watermark);
        match self.fastest_recorder {
            Some(server) => self.send_request(server, environment),
            None if !previous.has_commits => self.send_to_outdated_recorders(environment),
            None => {}
        }
    }

    pub(crate) fn send_to_outdated_recorders(&self, environment: &mut Environment) {
        for (&server, _) in
            self.recorded_watermarks.iter().filter(|(_, it)| **it < Some(self.latest))
        {
            self.send_request(server, environment);
        }
    }

    fn send_request(&self, server: MetadataServerId, environment: &mut Environment) {
        let request = Body::WatermarkRequest { group: self.group, watermark: self.latest };
        environment.send_message(server, request);
    }

    /// `peer` may have returned with another disk.
    pub(crate) fn handle_connection(&mut self, peer: MetadataServerId) {
        self.recorded_watermarks.entry(peer).and_modify(|watermark| *watermark = None);
    }

    pub(crate) fn handle_response(
        &mut self,
        sender: MetadataServerId,
        watermark: Watermark,
        environment: &mut Environment,
    ) {
        let Some(recorded) = self.recorded_watermarks.get_mut(&sender) else { return };
        let Some(point) = watermark.point.filter(|_| watermark.version == self.latest.version)
        else {
            return;
        };
        *recorded = Some(watermark);
        if watermark.has_commits && point.position > self.recorded_position {
            self.recorded_position = point.position;
            if self.fastest_recorder.replace(sender) != Some(sender) && watermark < self.latest {
                self.send_request(sender, environment);
            }
        }
    }
}
