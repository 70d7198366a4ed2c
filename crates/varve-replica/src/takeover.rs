//! Decides when a follower proposes itself as leader.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use varve_proto::{MetadataServerId, MonotonicTime};

use crate::environment::Environment;
use crate::message::Body;
use crate::watermark::{MemberRemoval, Watermark, list_recorders, needs_watermark};
use crate::{GroupEntry, GroupId, LogPoint, Member};

#[derive(Default)]
pub(crate) struct Takeover {
    /// When the leader was last heard from, or changed.
    contact_time: MonotonicTime,
    /// When the leader last changed.
    epoch_time: MonotonicTime,
    /// The leader has named this replica as its successor.
    is_successor: bool,
    /// The version of the entry that the reports, `watermarks` and `is_forced` apply to.
    version: u64,
    /// The responses of restarted members.
    reports: BTreeMap<MetadataServerId, LogReport>,
    /// The sealed watermark of each recorder that has responded.
    watermarks: BTreeMap<MetadataServerId, Watermark>,
    removal: MemberRemoval,
    /// The responses of the restarted members of `removal`.
    removed_reports: BTreeMap<MetadataServerId, LogReport>,
    /// An operator has accepted the loss of what this replica lacks.
    is_forced: bool,
}

/// The replica that considers a takeover.
pub(crate) struct Candidate {
    pub(crate) group: GroupId,
    pub(crate) member: Member,
    pub(crate) report: LogReport,
    /// The entry may be from a format whose sets of two committed without watermarks. Each entry
    /// from the first that lists the replica in this format on is not.
    pub(crate) may_predate_watermarks: bool,
    /// The whole log is on the disk.
    pub(crate) is_synced: bool,
}

/// What restarted members compare.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct LogReport {
    /// `None` without an intact store.
    pub(crate) end: Option<LogPoint>,
    /// The disk has recorded that an in-sync set listed it. Otherwise it counts as empty.
    pub(crate) is_listed: bool,
}

impl LogReport {
    /// Returns whether this log has all that both disks have acknowledged, if at most one is old.
    fn reaches_second_disk(&self, other: &Self) -> bool {
        self.is_listed && other.is_listed && self.end >= other.end
    }
}

impl Takeover {
    pub(crate) fn record_new_leader(&mut self, now: MonotonicTime) {
        self.epoch_time = now;
        self.record_leader_contact(now);
    }

    /// Logs why this server has replaced `previous` with `entry`, in which it leads.
    pub(crate) fn log_cause(
        &self,
        group: GroupId,
        previous: &GroupEntry,
        entry: &GroupEntry,
        environment: &mut Environment,
    ) {
        let GroupEntry { epoch, leader, .. } = *entry;
        let (is_warning, cause) = if entry.recovery_epoch == epoch {
            (true, "an operator has forced its recovery".into())
        } else if previous.epoch.0 == 0 {
            (false, "it is the first leader".into())
        } else if self.is_successor {
            (false, format!("server {} has handed it over", previous.leader))
        } else if previous.leader == leader {
            (false, "it has restarted as the leader".into())
        } else {
            (true, format!("its leader, server {}, is unresponsive or stuck", previous.leader))
        };
        let text =
            format!("server {leader} takes over shard {group} in epoch {epoch}, because {cause}");
        environment.log_event(is_warning, text);
    }

    pub(crate) fn record_leader_contact(&mut self, now: MonotonicTime) {
        self.contact_time = now;
        self.is_successor = false;
    }

    /// The heartbeat may be older than a handover, because it has another connection.
    pub(crate) fn record_leader_progress(&mut self, now: MonotonicTime) {
        self.contact_time = now;
    }

    pub(crate) fn accept_handover(&mut self) {
        self.is_successor = true;
    }

    pub(crate) fn force_takeover(&mut self) {
        self.is_forced = true;
    }

    pub(crate) fn is_forced(&self) -> bool {
        self.is_forced
    }

    pub(crate) fn is_leader_unresponsive(&self, environment: &Environment) -> bool {
        environment.now - self.contact_time >= environment.settings.failure_timeout
    }

    pub(crate) fn set_version(&mut self, version: u64) {
        if version != self.version {
            self.version = version;
            self.reports.clear();
            self.removed_reports.clear();
            self.watermarks.clear();
            self.is_forced = false;
        }
    }

    pub(crate) fn set_removal(&mut self, removal: MemberRemoval) {
        self.removal = removal;
    }

    fn iterate_removed_members(&self) -> impl Iterator<Item = &Member> {
        self.removal.members.iter().filter(|_| self.removal.version == self.version)
    }

    pub(crate) fn record_comparison(
        &mut self,
        entry: &GroupEntry,
        version: u64,
        responder: Member,
        report: LogReport,
    ) {
        // A member that has not restarted can acknowledge further batches after it has responded.
        let is_restarted = !entry.members.contains(&responder);
        if version == self.version && entry.has_member(responder.server) && is_restarted {
            self.reports.insert(responder.server, report);
        }
        let has_restarted =
            |member: &Member| member.server == responder.server && *member != responder;
        if version == self.version && self.iterate_removed_members().any(has_restarted) {
            self.removed_reports.insert(responder.server, report);
        }
    }

    pub(crate) fn record_watermark(&mut self, recorder: MetadataServerId, watermark: Watermark) {
        if watermark.version == self.version && watermark.is_sealed {
            self.watermarks.insert(recorder, watermark);
        }
    }

    pub(crate) fn request_comparisons(
        &self,
        entry: &GroupEntry,
        candidate: &Candidate,
        environment: &mut Environment,
    ) {
        if entry.members.contains(&candidate.member) || !self.is_due(entry, candidate, environment)
        {
            return;
        }
        let members = entry.members.iter().chain(self.iterate_removed_members());
        for member in members.filter(|member| member.server != candidate.member.server) {
            let request = Body::CompareRequest { group: candidate.group, version: entry.version };
            environment.send_message(member.server, request);
        }
        if needs_watermark(entry, &environment.map) {
            let watermark =
                Watermark { version: entry.version, is_sealed: true, ..Watermark::default() };
            let recorders = list_recorders(entry, &environment.map);
            for server in recorders.into_iter().filter(|it| !self.watermarks.contains_key(it)) {
                environment.send_message(
                    server,
                    Body::WatermarkRequest { group: candidate.group, watermark },
                );
            }
        }
    }

    pub(crate) fn create_proposal(
        &self,
        entry: &GroupEntry,
        candidate: &Candidate,
        environment: &Environment,
    ) -> Option<GroupEntry> {
        let is_permitted = self.is_forced
            || (self.is_due(entry, candidate, environment)
                && (self.holds_durable_log(entry, candidate)
                    || self.reaches_watermarks(entry, candidate, environment)));
        if !is_permitted {
            return None;
        }
        let mut proposal = entry.create_successor();
        proposal.epoch = proposal.epoch.get_next();
        proposal.leader = candidate.member.server;
        if self.is_forced {
            proposal.members.clear();
            proposal.recovery_epoch = proposal.epoch;
        }
        proposal.insert_member(candidate.member);
        Some(proposal)
    }

    fn is_due(&self, entry: &GroupEntry, candidate: &Candidate, environment: &Environment) -> bool {
        let server = candidate.member.server;
        if !entry.has_member(server) {
            return false;
        }
        let is_restarted_leader =
            entry.leader == server && !entry.members.contains(&candidate.member);
        if self.is_successor || is_restarted_leader {
            return true;
        }
        let unresponsive_time = self.measure_leader_unresponsive_time(entry, environment);
        if unresponsive_time < environment.settings.failure_timeout {
            return false;
        }
        let mut preferred_servers = entry.iterate_servers().filter(|&other| {
            other != entry.leader
                && entry.has_member(other)
                && environment.health.is_usable(other)
                && !environment.evacuations.is_evacuated(other)
        });
        let rank =
            preferred_servers.position(|other| other == server).unwrap_or(entry.members.len());
        let Environment { connectivity, settings, map, .. } = environment;
        // The planned successor gets twice the interval, because another one would unbalance the load.
        let interval_count = (rank + rank.min(1)) as u32;
        let mut timeout = settings.failure_timeout + settings.lease_term / 5 * interval_count;
        if connectivity.can_lead_without_link(entry.leader, map) {
            // The leader is not unresponsive, and is about to remove this member.
            timeout += settings.last_follower_timeout;
        }
        // A proposal from a server that is itself cut off could succeed after its return.
        unresponsive_time >= timeout && connectivity.hears_quorum(map)
    }

    /// A leader that does not hear this server counts as unresponsive, because it cannot commit.
    fn measure_leader_unresponsive_time(
        &self,
        entry: &GroupEntry,
        environment: &Environment,
    ) -> Duration {
        let mutual_time = environment.connectivity.get_mutual_time(entry.leader);
        environment.measure_wait(self.contact_time.min(mutual_time.max(self.epoch_time)))
    }

    /// Like [`Self::holds_durable_log`], for a set of two whose other member is absent.
    fn reaches_watermarks(
        &self,
        entry: &GroupEntry,
        candidate: &Candidate,
        environment: &Environment,
    ) -> bool {
        let Some(highest) = self.watermarks.values().max() else { return false };
        let own = candidate.report;
        let reaches_removed_member = !highest.has_commits
            && !candidate.may_predate_watermarks
            && self.removed_reports.values().any(|other| own.reaches_second_disk(other));
        let recorders = list_recorders(entry, &environment.map);
        candidate.is_synced
            && (reaches_removed_member || (highest.point.is_some() && own.end >= highest.point))
            && recorders.iter().all(|server| self.watermarks.contains_key(server))
    }

    /// Returns whether the candidate has every durable batch, given at most one old disk.
    fn holds_durable_log(&self, entry: &GroupEntry, candidate: &Candidate) -> bool {
        if entry.members.contains(&candidate.member) {
            return true;
        }
        let own = candidate.report;
        let is_at_least = |other: &LogReport| own.end >= other.end;
        let has_all_reports = self.reports.len() == entry.members.len() - 1;
        if entry.is_unconfirmed() {
            // The first leader after this version was a member, and stored its map before any record.
            return candidate.is_synced
                && has_all_reports
                && self.reports.values().chain([&own]).all(|it| it.is_listed && is_at_least(it));
        }
        let exceeds_second_disk = self.reports.values().any(|other| own.reaches_second_disk(other));
        // A member that crashed just after it joined is unlisted, but may have the only full log.
        let is_greatest_of_all = has_all_reports
            && self.reports.values().all(is_at_least)
            && (!entry.is_established
                || self.reports.values().chain([&own]).any(|it| it.is_listed));
        candidate.is_synced && (exceeds_second_disk || is_greatest_of_all)
    }
}
