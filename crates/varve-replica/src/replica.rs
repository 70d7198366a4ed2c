//! One server's replica of one group: its log, its incarnation, and its changes of role.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use varve_proto::{LeaderEpoch, LogPosition, MetadataServerId, MonotonicTime};

use crate::disk_monitor::WriteNumber;
use crate::effect::StateKey;
use crate::environment::Environment;
use crate::follower::Follower;
use crate::leader::Leader;
use crate::log::{LogSummary, ReplicaLog, Retention};
use crate::message::{FollowerMessage, LeaderMessage, SyncReport};
use crate::recovery::RejectedCopy;
use crate::storage::StoreCondition;
use crate::surplus::SurplusCheck;
use crate::takeover::{Candidate, LogReport, Takeover};
use crate::watermark::{MemberRemoval, Watermark, needs_watermark};
use crate::{
    Batch, Effect, GroupEntry, GroupId, LogPoint, Member, ReplicaRole, ReplicaStatus, SegmentId,
    Write,
};

/// What a disk records about one of its replicas.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum DiskState {
    /// No in-sync set is known to have listed it, so it counts as empty whatever it holds.
    #[default]
    Unlisted,
    /// Like `MembershipRecorded`, in disk format 3 or 4. Sets of two may have committed without
    /// watermarks since.
    ListedInEarlierFormat,
    /// It counts as empty, and only a full copy repairs it.
    Damaged,
    MembershipRecorded,
}

impl DiskState {
    fn is_listed(self) -> bool {
        matches!(self, Self::ListedInEarlierFormat | Self::MembershipRecorded)
    }
}

/// A full copy that the driver is fetching. The replica changes nothing until it ends.
struct Copy {
    /// `None` for an empty store.
    source: Option<MetadataServerId>,
    is_cancelled: bool,
}

pub(crate) struct Replica {
    group: GroupId,
    /// The incarnation also changes when the store is replaced, deleted or found damaged.
    member: Member,
    /// The latest version that this server knows.
    entry: GroupEntry,
    surplus_check: SurplusCheck,
    /// `None` without a store.
    log: Option<ReplicaLog>,
    disk_state: DiskState,
    disk_state_write: WriteNumber,
    is_damaged: bool,
    /// The log ends in epoch 0, which has no unique writer, so it cannot be matched with another.
    is_unreplicated: bool,
    copy: Option<Copy>,
    rejected_copy: RejectedCopy,
    follower: Follower,
    takeover: Takeover,
    leader: Option<Leader>,
}

impl Replica {
    pub(crate) fn new(
        group: GroupId,
        entry: GroupEntry,
        disk_state: DiskState,
        environment: &mut Environment,
    ) -> Self {
        let mut takeover = Takeover::default();
        takeover.set_version(entry.version);
        takeover.record_new_leader(environment.now);
        Self {
            group,
            member: Member { server: environment.server, incarnation: environment.random.u64(1..) },
            follower: Follower::new(group, entry.epoch, environment),
            entry,
            surplus_check: SurplusCheck::new(environment.now),
            log: None,
            disk_state,
            disk_state_write: WriteNumber::default(),
            is_damaged: disk_state == DiskState::Damaged,
            is_unreplicated: false,
            copy: None,
            rejected_copy: RejectedCopy::default(),
            takeover,
            leader: None,
        }
    }

    pub(crate) fn restore_log(&mut self, log: ReplicaLog, now: MonotonicTime) {
        assert!(self.log.is_none(), "group {} already has a log", self.group);
        self.is_unreplicated = log.get_end().epoch == LeaderEpoch(0);
        self.follower.raise_epoch(log.get_end().epoch);
        self.follower.extend_lease_wait(now);
        self.log = Some(log);
    }

    pub(crate) fn set_removal(&mut self, removal: MemberRemoval) {
        self.takeover.set_removal(removal);
    }

    pub(crate) fn prepend_batches(&mut self, base: LogPoint, batches: Vec<Batch>) {
        if let Some(log) = &mut self.log {
            log.prepend_batches(base, batches);
        }
    }

    pub(crate) fn get_log(&self) -> Option<&ReplicaLog> {
        self.log.as_ref()
    }

    pub(crate) fn is_copying(&self) -> bool {
        self.copy.is_some()
    }

    fn is_member(&self) -> bool {
        self.entry.members.contains(&self.member)
    }

    fn set_disk_state(&mut self, state: DiskState, environment: &mut Environment) {
        if self.disk_state != state {
            self.disk_state = state;
            self.disk_state_write = environment.write_state(StateKey::Replica(self.group), &state);
        }
    }

    /// Has the effect of a restart on the protocol: no earlier acknowledgement counts as its own.
    fn renew_incarnation(&mut self, environment: &mut Environment) {
        self.stop_leading(environment);
        self.member.incarnation = environment.random.u64(1..);
        self.follower.reset_progress();
    }

    pub(crate) fn apply_entry(&mut self, entry: &GroupEntry, environment: &mut Environment) {
        if *entry == self.entry {
            return;
        }
        let is_new_epoch = entry.epoch > self.entry.epoch;
        if is_new_epoch
            && entry.leader == self.member.server
            && entry.members.contains(&self.member)
        {
            self.takeover.log_cause(self.group, &self.entry, entry, environment);
        }
        if needs_watermark(entry, &environment.map)
            && entry.has_member(self.member.server)
            && let Some(removal) = MemberRemoval::from_entries(&self.entry, entry)
        {
            environment.write_state(StateKey::Removal(self.group), &removal);
            self.set_removal(removal);
        }
        self.entry = entry.clone();
        self.surplus_check = SurplusCheck::new(environment.now);
        self.takeover.set_version(entry.version);
        if self.is_member() {
            self.set_disk_state(DiskState::MembershipRecorded, environment);
        }
        if is_new_epoch {
            self.stop_leading(environment);
            self.follower.raise_epoch(entry.epoch);
            self.takeover.record_new_leader(environment.now);
            // A later leader may already have changed the log.
            let is_latest_epoch = self.follower.get_epoch() == entry.epoch;
            if entry.leader == self.member.server && self.is_member() && is_latest_epoch {
                self.start_leading(environment);
            }
        }
        if let (Some(leader), Some(log)) = (&mut self.leader, &mut self.log) {
            leader.apply_entry(entry, log, environment);
        }
    }

    fn start_leading(&mut self, environment: &mut Environment) {
        let log = self.log.as_ref().expect("a member has a log");
        let epoch = self.entry.epoch;
        if self.entry.recovery_epoch == epoch {
            // The previous leader's lease did not depend on this replica.
            self.follower.extend_lease_wait(environment.now);
        }
        let has_never_served = epoch == LeaderEpoch(1) && log.get_end() == LogPoint::default();
        let serve_time =
            if has_never_served { environment.now } else { self.follower.get_lease_wait_end() };
        self.leader =
            Some(Leader::new(self.group, &self.entry, serve_time, log, &environment.settings));
        self.is_unreplicated = false;
        environment.effects.push_back(Effect::StartLeading { group: self.group, epoch });
    }

    pub(crate) fn stop_leading(&mut self, environment: &mut Environment) {
        if let Some(leader) = self.leader.take() {
            self.follower.set_lease_wait_end(leader.get_successor_serve_time(environment));
            self.takeover.record_leader_contact(environment.now);
            environment.effects.push_back(Effect::StopLeading { group: self.group });
        }
    }

    pub(crate) fn confirm_disk(&mut self) {
        if let Some(leader) = &mut self.leader {
            leader.confirm_disk();
        }
    }

    /// Hands over at once, if a member can take over.
    pub(crate) fn resign_leadership(&mut self, environment: &mut Environment) {
        if let Some(leader) = &self.leader
            && let Some(successor) = leader.find_successor(&self.entry, environment)
        {
            leader.send_handover(successor, "its copy has failed or is stuck", environment);
            self.stop_leading(environment);
        }
    }

    /// Returns whether there was such a member.
    pub(crate) fn resign_to_intact_member(&mut self, environment: &mut Environment) -> bool {
        let successor =
            self.leader.as_ref().and_then(|it| it.find_successor(&self.entry, environment));
        let condition = successor.map(|it| environment.storage.get_condition(it, self.group));
        let is_intact = condition == Some(StoreCondition::Intact);
        if is_intact {
            self.resign_leadership(environment);
        }
        is_intact
    }

    pub(crate) fn invalidate_store(&mut self, environment: &mut Environment) {
        self.resign_leadership(environment);
        self.renew_incarnation(environment);
        self.is_damaged = true;
        // A sole member is tried again after a restart, because its disk may have been put back.
        if self.entry.members.iter().any(|member| member.server != self.member.server) {
            self.set_disk_state(DiskState::Damaged, environment);
        }
    }

    pub(crate) fn append_batch(
        &mut self,
        epoch: LeaderEpoch,
        bytes: Bytes,
        environment: &mut Environment,
    ) {
        if let (Some(leader), Some(log)) = (&mut self.leader, &mut self.log)
            && leader.get_epoch() == epoch
            && !bytes.is_empty()
        {
            let batch = Batch { epoch, position: log.get_end().position, bytes };
            let write = Write::Append { group: self.group, batch: batch.clone() };
            log.append_batch(batch, environment.start_write(write));
            leader.handle_append(log, environment);
        }
    }

    pub(crate) fn handle_writes_durable(&mut self, environment: &mut Environment) {
        if let Some(log) = &mut self.log
            && log.update_synced_position(&environment.disk)
        {
            match &mut self.leader {
                Some(leader) => leader.update_durable_position(log, environment),
                None => self.follower.send_acknowledgement(self.member, log, environment),
            }
        }
    }

    pub(crate) fn iterate_awaited(&self, epoch: LeaderEpoch) -> impl Iterator<Item = Member> {
        let leader = self.leader.iter().filter(move |leader| leader.get_epoch() == epoch);
        leader.flat_map(|leader| leader.iterate_awaited_followers().chain([self.member]))
    }

    pub(crate) fn awaits_watermarks(&self) -> bool {
        self.leader.as_ref().is_some_and(Leader::awaits_watermarks)
    }

    pub(crate) fn record_watermark(
        &mut self,
        recorder: MetadataServerId,
        watermark: Watermark,
        environment: &mut Environment,
    ) {
        match (&mut self.leader, &mut self.log) {
            (Some(leader), Some(log)) => {
                leader.record_watermark(recorder, watermark, log, environment)
            }
            _ => self.takeover.record_watermark(recorder, watermark),
        }
    }

    pub(crate) fn create_sync_report(&self) -> Option<SyncReport> {
        let log = self.log.as_ref()?;
        let (epoch, position) = match &self.leader {
            Some(leader) => (leader.get_epoch(), log.get_synced_position()),
            None => (self.follower.get_epoch(), self.follower.get_acknowledged_position(log)?),
        };
        Some(SyncReport { incarnation: self.member.incarnation, epoch, position })
    }

    pub(crate) fn handle_connection(
        &mut self,
        peer: MetadataServerId,
        environment: &mut Environment,
    ) {
        if let (Some(leader), Some(log)) = (&mut self.leader, &self.log) {
            leader.handle_connection(peer, log, environment);
        }
    }

    /// `may_copy` states that the server can fetch a further full copy.
    pub(crate) fn handle_leader_message(
        &mut self,
        leader: MetadataServerId,
        epoch: LeaderEpoch,
        message: LeaderMessage,
        may_copy: bool,
        environment: &mut Environment,
    ) {
        if !self.entry.involves_server(self.member.server)
            || !self.follower.accept_leader(leader, epoch)
        {
            return;
        }
        self.stop_leading(environment);
        self.takeover.record_leader_contact(environment.now);
        if self.copy.is_some()
            || self.has_unsaved_rejected_copy()
            || environment.storage.is_stalled(self.member.server, self.group)
        {
            return;
        }
        match message {
            LeaderMessage::Probe { recovery_epoch }
                if recovery_epoch > self.entry.recovery_epoch => {}
            LeaderMessage::Probe { .. } => self.send_summary(environment),
            LeaderMessage::Append(append) => {
                let log = self.log.as_mut().filter(|_| !self.is_damaged && !self.is_unreplicated);
                self.follower.handle_append(append, self.member, log, environment);
            }
            LeaderMessage::FetchCopy { incarnation, summary } => {
                let is_current =
                    incarnation == self.member.incarnation && summary == self.create_summary();
                if is_current && may_copy {
                    self.start_copy(leader, environment);
                }
            }
            LeaderMessage::Handover { remaining_time } if self.is_member() => {
                self.follower.set_lease_wait_end(environment.now + remaining_time);
                self.takeover.accept_handover();
            }
            LeaderMessage::Handover { .. } => {}
        }
    }

    pub(crate) fn record_leader_progress(
        &mut self,
        leader: MetadataServerId,
        epoch: LeaderEpoch,
        now: MonotonicTime,
    ) {
        if (leader, epoch) == (self.entry.leader, self.entry.epoch) {
            self.takeover.record_leader_progress(now);
        }
    }

    fn create_summary(&self) -> Option<LogSummary> {
        let log = self.log.as_ref().filter(|_| !self.is_damaged && !self.is_unreplicated);
        log.map(ReplicaLog::create_summary)
    }

    fn send_summary(&self, environment: &mut Environment) {
        let message = FollowerMessage::Summary(self.create_summary());
        self.follower.send_message(self.member, message, environment);
    }

    /// Returns whether the replica has a new proposal.
    pub(crate) fn handle_follower_message(
        &mut self,
        sender: Member,
        epoch: LeaderEpoch,
        message: FollowerMessage,
        environment: &mut Environment,
    ) -> bool {
        let (Some(leader), Some(log)) = (&mut self.leader, &mut self.log) else { return false };
        if leader.get_epoch() != epoch {
            return false;
        }
        if let FollowerMessage::Summary(Some(LogSummary { durable, .. })) = message
            && self.entry.members.len() == 1
            && durable.epoch >= self.entry.recovery_epoch
            && log.lacks_point(durable)
        {
            // A former member proves that this sole member is on an old disk.
            self.invalidate_store(environment);
            return false;
        }
        leader.handle_message(sender, message, log, environment)
    }

    pub(crate) fn record_lease_grant(
        &mut self,
        voter: MetadataServerId,
        epoch: LeaderEpoch,
        send_time: MonotonicTime,
        environment: &Environment,
    ) {
        if let Some(leader) = self.leader.as_mut().filter(|leader| leader.get_epoch() == epoch) {
            leader.record_lease_grant(voter, send_time, environment);
        }
    }

    /// Returns the incarnation, and what its disk holds.
    pub(crate) fn describe_for_comparison(&self) -> (u64, LogReport) {
        let report = self.create_candidate().map(|candidate| candidate.report);
        (self.member.incarnation, report.unwrap_or_default())
    }

    pub(crate) fn record_comparison(&mut self, version: u64, sender: Member, report: LogReport) {
        self.surplus_check.record_response(&self.entry, version, sender);
        self.takeover.record_comparison(&self.entry, version, sender, report);
    }

    fn create_candidate(&self) -> Option<Candidate> {
        let log = self.log.as_ref().filter(|_| !self.is_damaged)?;
        Some(Candidate {
            group: self.group,
            member: self.member,
            report: LogReport { end: Some(log.get_end()), is_listed: self.disk_state.is_listed() },
            may_predate_watermarks: self.disk_state == DiskState::ListedInEarlierFormat,
            is_synced: log.get_synced_position() == log.get_end().position,
        })
    }

    fn start_copy(&mut self, source: MetadataServerId, environment: &mut Environment) {
        if self.is_damaged || (self.log.is_none() && self.disk_state.is_listed()) {
            // The copy may lack batches that the lost store had, so it must not count as listed.
            self.set_disk_state(DiskState::Damaged, environment);
        }
        if environment.disk.is_durable(self.disk_state_write) {
            self.renew_incarnation(environment);
            self.rejected_copy.skip_recovery(&self.entry);
            self.copy = Some(Copy { source: Some(source), is_cancelled: false });
            environment.effects.push_back(Effect::FetchCopy { group: self.group, source });
        }
    }

    fn create_store(&mut self, environment: &mut Environment) {
        self.renew_incarnation(environment);
        self.copy = Some(Copy { source: None, is_cancelled: false });
        environment.effects.push_back(Effect::CreateStore { group: self.group });
    }

    fn has_unsaved_rejected_copy(&self) -> bool {
        let precedes_recovery =
            |end: LogPoint| end.epoch < self.entry.recovery_epoch && end.position > LogPosition(0);
        !self.rejected_copy.is_saved(&self.entry)
            && !self.entry.has_member(self.member.server)
            && self.log.as_ref().map_or(self.is_damaged, |log| precedes_recovery(log.get_end()))
    }

    pub(crate) fn finish_rejected_copy(&mut self, is_saved: bool, environment: &Environment) {
        self.rejected_copy.finish_save(is_saved, environment);
    }

    /// Ends the copy. `base` is the checkpoint that was installed, if any.
    pub(crate) fn finish_copy(&mut self, base: Option<LogPoint>, environment: &mut Environment) {
        assert!(self.copy.take().is_some(), "group {} is not fetching a copy", self.group);
        let Some(base) = base else { return };
        environment.start_write(Write::Reset { group: self.group, base });
        if self.disk_state == DiskState::Damaged {
            self.set_disk_state(DiskState::Unlisted, environment);
        }
        self.replace_log(Some(ReplicaLog::new(base, Vec::new())), environment);
        self.is_damaged = false;
        self.is_unreplicated = false;
        self.follower.raise_epoch(base.epoch);
        self.send_summary(environment);
    }

    pub(crate) fn record_peer_checkpoint(&mut self, point: LogPoint) {
        if let (None, Some(log)) = (&self.leader, &mut self.log)
            && log.contains_point(point)
        {
            log.raise_durable_position(point.position.min(log.get_synced_position()));
        }
    }

    pub(crate) fn set_checkpoint_position(&mut self, position: LogPosition) {
        if let Some(log) = &mut self.log {
            log.set_checkpoint_position(position);
        }
    }

    fn replace_log(&mut self, log: Option<ReplicaLog>, environment: &mut Environment) {
        if let Some(mut previous) = std::mem::replace(&mut self.log, log) {
            previous.archive.limit_bytes(0, environment);
        }
    }

    pub(crate) fn handle_segment(
        &mut self,
        id: SegmentId,
        batches: Option<Vec<Batch>>,
        environment: &mut Environment,
    ) {
        let Some(log) = &mut self.log else { return };
        if batches.is_none() {
            log.archive.delete_through_segment(id, environment);
        }
        if let Some(leader) = &mut self.leader {
            leader.handle_segment(id, &batches.unwrap_or_default(), log, environment);
        }
    }

    fn has_absent_target(&self) -> bool {
        !self.entry.targets.iter().all(|server| self.entry.has_member(*server))
    }

    /// Returns whether this replica may have to supply the log to an absent one.
    pub(crate) fn needs_archive(&self) -> bool {
        self.has_absent_target() && self.entry.has_member(self.member.server)
    }

    /// `retention` is this replica's share of the server's.
    pub(crate) fn handle_tick(&mut self, retention: Retention, environment: &mut Environment) {
        if let (Some(leader), Some(log)) = (&mut self.leader, &mut self.log) {
            leader.update_watermark_sender(&self.entry, log, environment);
            leader.check_followers(log, environment);
            leader.update_voter_lease(&self.entry, log, environment);
            if let Some((successor, cause)) = leader.advance_handover(&self.entry, environment) {
                leader.send_handover(successor, cause, environment);
                self.stop_leading(environment);
            }
        }
        let retention = Retention {
            memory_bytes: if self.has_absent_target() { retention.memory_bytes } else { 0 },
            archive_bytes: if self.needs_archive() { retention.archive_bytes } else { 0 },
        };
        if let Some(log) = &mut self.log {
            log.free_batches(self.group, retention, environment);
        }
        let is_needed = self.entry.involves_server(self.member.server);
        let is_rejected = self.has_unsaved_rejected_copy();
        let lacks_first_store = !self.entry.is_established
            && self.entry.leader == self.member.server
            && self.log.is_none()
            && !self.is_damaged
            && environment.map.sequence > 0
            && environment.map.get_entry(self.group).is_some();
        match &mut self.copy {
            Some(Copy { source: Some(source), is_cancelled: is_cancelled @ false }) => {
                let receive_time = environment.health.get_receive_time(*source);
                let is_source_unresponsive =
                    environment.measure_wait(receive_time) >= environment.settings.failure_timeout;
                if !is_needed || (is_source_unresponsive && self.entry.leader != *source) {
                    *is_cancelled = true;
                    environment.effects.push_back(Effect::CancelCopy { group: self.group });
                }
            }
            Some(_) => {}
            None if is_rejected => {
                self.rejected_copy.start_due_save(self.group, &self.entry, environment)
            }
            None if !is_needed => self.drop_surplus_store(environment),
            None if lacks_first_store => self.create_store(environment),
            None => {}
        }
    }

    fn drop_surplus_store(&mut self, environment: &mut Environment) {
        if (self.log.is_some() || self.is_damaged)
            && self.surplus_check.confirm_replacement(self.group, &self.entry, environment)
        {
            self.renew_incarnation(environment);
            self.replace_log(None, environment);
            self.is_damaged = false;
            environment.start_write(Write::Drop { group: self.group });
            // Written in any case, so that the next copy starts only after the deletion.
            self.disk_state = DiskState::Unlisted;
            self.disk_state_write =
                environment.write_state(StateKey::Replica(self.group), &self.disk_state);
        }
    }

    pub(crate) fn send_heartbeats(&self, environment: &mut Environment) {
        if let (Some(leader), Some(log)) = (&self.leader, &self.log) {
            leader.send_heartbeats(log, environment);
        } else if let Some(candidate) = self.create_candidate() {
            self.takeover.request_comparisons(&self.entry, &candidate, environment);
        }
    }

    pub(crate) fn create_proposal(&mut self, environment: &Environment) -> Option<GroupEntry> {
        if let (Some(leader), Some(log)) = (&mut self.leader, &self.log) {
            let is_listed = environment.disk.is_durable(self.disk_state_write);
            return leader.create_proposal(&self.entry, is_listed, log, environment);
        }
        let is_suspended = environment.storage.is_suspended(self.member.server, self.group)
            && !self.takeover.is_forced();
        let candidate = self.create_candidate().filter(|_| self.copy.is_none() && !is_suspended)?;
        self.takeover.create_proposal(&self.entry, &candidate, environment)
    }

    /// Proposes this replica as the sole member of the entry with `version`, whatever it lacks.
    pub(crate) fn force_recovery(
        &mut self,
        version: u64,
        starts_empty: bool,
        environment: &mut Environment,
    ) -> Result<(), &'static str> {
        if self.copy.is_some() {
            return Err("this server is replacing its copy");
        }
        let has_records =
            self.log.as_ref().is_some_and(|log| log.get_end().position > LogPosition(0));
        if starts_empty && (has_records || self.is_damaged) {
            return Err("this server has a copy of it");
        }
        if !starts_empty && self.log.is_none() {
            return Err("this server has no copy of it");
        }
        if self.leader.is_some() || !self.takeover.is_leader_unresponsive(environment) {
            return Err("it has a leader");
        }
        if version != self.entry.version {
            return Err("its entry in the cluster map has changed");
        }
        self.is_damaged = false;
        self.takeover.force_takeover();
        if starts_empty {
            self.create_store(environment);
        }
        Ok(())
    }

    pub(crate) fn get_lease_deadline(&self, now: MonotonicTime) -> MonotonicTime {
        match (&self.leader, &self.log) {
            (Some(leader), Some(log)) if self.entry.is_established => {
                leader.get_lease_deadline(log, now)
            }
            _ => MonotonicTime::default(),
        }
    }

    pub(crate) fn get_grant_deadline(&self, now: MonotonicTime) -> MonotonicTime {
        let limit = self.leader.as_ref().map(Leader::get_grant_limit).unwrap_or_default();
        limit.min(self.get_lease_deadline(now))
    }

    /// Returns whether waiting longer would not make this server's exit any less disruptive.
    pub(crate) fn is_ready_to_stop(&self, environment: &Environment) -> bool {
        if let Some(leader) = &self.leader {
            return leader.find_successor(&self.entry, environment).is_none();
        }
        let members = self.entry.members.iter();
        let usable_count =
            members.filter(|other| environment.health.is_usable(other.server)).count();
        let required_count = if self.entry.leader == self.member.server { 1 } else { 2 };
        !self.is_member() || usable_count < required_count
    }

    pub(crate) fn get_status(&self, now: MonotonicTime) -> Option<ReplicaStatus> {
        let role = match &self.leader {
            Some(_) if self.get_lease_deadline(now) > now => ReplicaRole::Leader,
            Some(_) => ReplicaRole::WaitingLeader,
            None if self.copy.is_some() => ReplicaRole::Copying,
            None if self.is_damaged => ReplicaRole::Damaged,
            None if self.log.is_none() => return None,
            None if self.is_member() => ReplicaRole::Follower,
            None => ReplicaRole::OutOfSync,
        };
        let leader_and_log = self.leader.as_ref().zip(self.log.as_ref());
        Some(ReplicaStatus {
            group: self.group,
            role,
            incarnation: self.member.incarnation,
            is_listed: self.disk_state.is_listed(),
            log_end: self.log.as_ref().map(ReplicaLog::get_end),
            lag_bytes: leader_and_log.map_or(0, |(leader, log)| leader.get_lag_bytes(log)),
        })
    }
}
