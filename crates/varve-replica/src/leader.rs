//! One epoch of a group's leader: log shipping, the durable position, the lease and the handover.

mod awaited_follower;
mod in_sync_set;
mod stream;
mod voter_lease;

use std::collections::BTreeMap;
use std::time::Duration;

use varve_proto::{LeaderEpoch, LogPosition, MetadataServerId, MonotonicTime};

use self::in_sync_set::InSyncSet;
use self::stream::Stream;
use self::voter_lease::VoterLease;
use crate::environment::Environment;
use crate::evacuation::EVACUATION_CAUSE;
use crate::log::ReplicaLog;
use crate::message::{FollowerMessage, LeaderMessage};
use crate::watermark::{Watermark, WatermarkSender, needs_watermark};
use crate::{Batch, Effect, GroupEntry, GroupId, LogPoint, Member, SegmentId, Settings};

pub(crate) struct Leader {
    group: GroupId,
    epoch: LeaderEpoch,
    /// When all leases of earlier epochs have ended.
    serve_time: MonotonicTime,
    /// End of the epoch's first batch. Only once that is on all members is the inherited log
    /// durable: until then a member with a different log could win a comparison.
    start_record_end: Option<LogPosition>,
    /// False while a sole member may be on an old disk. It then changes no other replica.
    is_confirmed: bool,
    streams: BTreeMap<MetadataServerId, Stream>,
    in_sync_set: InSyncSet,
    /// `Some` while the group has fewer members than the replica count.
    voter_lease: Option<VoterLease>,
    /// `Some` from the time at which the entry first needs watermarks, until its version changes.
    watermarks: Option<WatermarkSender>,
    /// A follower that has reached this position, the log's end at the previous tick, may join.
    join_position: LogPosition,
    tick_end_position: LogPosition,
    /// Before a handover, the latest end of any lease that clients were granted.
    grant_limit: Option<MonotonicTime>,
    is_handing_over: bool,
}

impl Leader {
    pub(crate) fn new(
        group: GroupId,
        entry: &GroupEntry,
        serve_time: MonotonicTime,
        log: &ReplicaLog,
        settings: &Settings,
    ) -> Self {
        Self {
            group,
            epoch: entry.epoch,
            serve_time,
            start_record_end: None,
            is_confirmed: entry.members.len() > 1 || !entry.is_established,
            streams: BTreeMap::new(),
            in_sync_set: InSyncSet::new(group, settings.lease_term),
            voter_lease: None,
            watermarks: None,
            join_position: log.get_end().position,
            tick_end_position: log.get_end().position,
            grant_limit: None,
            is_handing_over: false,
        }
    }

    pub(crate) fn get_epoch(&self) -> LeaderEpoch {
        self.epoch
    }

    pub(crate) fn iterate_awaited_followers(&self) -> impl Iterator<Item = Member> {
        self.in_sync_set.iterate_awaited()
    }

    pub(crate) fn confirm_disk(&mut self) {
        self.is_confirmed = true;
    }

    /// Adopts a new version of the entry, which names this leader.
    pub(crate) fn apply_entry(
        &mut self,
        entry: &GroupEntry,
        log: &mut ReplicaLog,
        environment: &mut Environment,
    ) {
        self.update_voter_lease(entry, log, environment);
        self.update_watermark_sender(entry, log, environment);
        self.in_sync_set.apply_entry(entry, environment);
        self.streams.retain(|server, _| entry.involves_server(*server));
        for server in entry.iterate_servers() {
            if server != environment.server && !self.streams.contains_key(&server) {
                let stream = Stream::new(self.group, self.epoch, server);
                stream.send_heartbeat(log, environment);
                self.streams.insert(server, stream);
            }
        }
        for (&server, stream) in &mut self.streams {
            stream.set_member(entry.members.iter().any(|member| member.server == server));
        }
        self.update_durable_position(log, environment);
    }

    pub(crate) fn update_watermark_sender(
        &mut self,
        entry: &GroupEntry,
        log: &ReplicaLog,
        environment: &mut Environment,
    ) {
        self.watermarks.take_if(|sender| sender.get_version() != entry.version);
        if self.watermarks.is_none() && needs_watermark(entry, &environment.map) {
            let log_end = log.get_end();
            self.watermarks = Some(WatermarkSender::new(self.group, entry, log_end, environment));
        }
    }

    pub(crate) fn awaits_watermarks(&self) -> bool {
        self.watermarks.is_some()
    }

    pub(crate) fn record_watermark(
        &mut self,
        recorder: MetadataServerId,
        watermark: Watermark,
        log: &mut ReplicaLog,
        environment: &mut Environment,
    ) {
        if let Some(sender) = &mut self.watermarks {
            sender.handle_response(recorder, watermark, environment);
            self.update_durable_position(log, environment);
        }
    }

    /// Starts or ends the lease from the voters. The in-sync set must not have shrunk yet.
    pub(crate) fn update_voter_lease(
        &mut self,
        entry: &GroupEntry,
        log: &ReplicaLog,
        environment: &mut Environment,
    ) {
        if entry.members.len() >= environment.map.replica_count {
            self.voter_lease = None;
        } else if self.voter_lease.is_none() {
            self.voter_lease = Some(VoterLease::new(self.get_lease_deadline(log, environment.now)));
            VoterLease::send_requests(self.group, self.epoch, environment);
        }
    }

    pub(crate) fn record_lease_grant(
        &mut self,
        voter: MetadataServerId,
        send_time: MonotonicTime,
        environment: &Environment,
    ) {
        if let Some(lease) = &mut self.voter_lease {
            lease.record_grant(voter, send_time, environment);
        }
    }

    /// Ships the batch that was just appended to `log`.
    pub(crate) fn handle_append(&mut self, log: &ReplicaLog, environment: &mut Environment) {
        self.start_record_end.get_or_insert(log.get_end().position);
        for stream in self.streams.values_mut() {
            stream.send_batches(log, environment);
        }
    }

    pub(crate) fn handle_segment(
        &mut self,
        id: SegmentId,
        batches: &[Batch],
        log: &ReplicaLog,
        environment: &mut Environment,
    ) {
        for stream in self.streams.values_mut() {
            stream.handle_segment(id, batches, log, environment);
        }
    }

    fn covers_start_record(&self, position: LogPosition) -> bool {
        self.start_record_end.is_some_and(|end| position >= end)
    }

    pub(crate) fn update_durable_position(
        &mut self,
        log: &mut ReplicaLog,
        environment: &mut Environment,
    ) {
        let common_position = self.in_sync_set.get_common_position(log);
        if self.covers_start_record(common_position) {
            let mut position = common_position;
            if let Some(sender) = &mut self.watermarks {
                sender.raise_watermark(LogPoint { epoch: self.epoch, position }, environment);
                position = position.min(sender.get_recorded_position());
            }
            log.raise_durable_position(position);
        }
    }

    pub(crate) fn get_lease_deadline(&self, log: &ReplicaLog, now: MonotonicTime) -> MonotonicTime {
        if now >= self.serve_time && self.covers_start_record(log.get_durable_position()) {
            let limit =
                self.voter_lease.as_ref().map_or(MonotonicTime::NEVER, VoterLease::get_deadline);
            self.in_sync_set.get_lease_deadline(now).min(limit)
        } else {
            MonotonicTime::default()
        }
    }

    pub(crate) fn get_grant_limit(&self) -> MonotonicTime {
        self.grant_limit.unwrap_or(MonotonicTime::NEVER)
    }

    /// Returns when all leases up to this epoch have ended, if the leader stops now.
    pub(crate) fn get_successor_serve_time(&self, environment: &Environment) -> MonotonicTime {
        let Environment { now, ref settings, .. } = *environment;
        if now < self.serve_time {
            return self.serve_time;
        }
        self.grant_limit.unwrap_or(now + settings.lease_term) + settings.get_lease_margin()
    }

    pub(crate) fn handle_connection(
        &mut self,
        peer: MetadataServerId,
        log: &ReplicaLog,
        environment: &mut Environment,
    ) {
        if let Some(sender) = &mut self.watermarks {
            sender.handle_connection(peer);
        }
        if let Some(stream) = self.streams.get_mut(&peer) {
            stream.restart_probing();
            stream.send_heartbeat(log, environment);
        }
    }

    /// Returns whether the leader has a new proposal.
    pub(crate) fn handle_message(
        &mut self,
        sender: Member,
        message: FollowerMessage,
        log: &mut ReplicaLog,
        environment: &mut Environment,
    ) -> bool {
        let Some(stream) = self.streams.get_mut(&sender.server) else { return false };
        self.in_sync_set.record_incarnation(sender);
        match message {
            FollowerMessage::Summary(summary) if self.is_confirmed => {
                stream.handle_summary(sender.incarnation, summary, log, environment);
                if stream.get_acknowledged_position().is_none() {
                    self.in_sync_set.record_copy_request(sender.server);
                }
            }
            FollowerMessage::Summary(_) => {}
            FollowerMessage::Reject => stream.restart_probing(),
            FollowerMessage::Acknowledge { position, send_time } => {
                let send_time = MonotonicTime(send_time);
                stream.handle_acknowledgement(
                    position,
                    environment.now - send_time,
                    log,
                    environment,
                );
                return self.handle_acknowledgement(sender, position, send_time, log, environment);
            }
        }
        false
    }

    fn handle_acknowledgement(
        &mut self,
        sender: Member,
        position: LogPosition,
        send_time: MonotonicTime,
        log: &mut ReplicaLog,
        environment: &mut Environment,
    ) -> bool {
        if position >= self.join_position
            && self.covers_start_record(position)
            && self.in_sync_set.start_join(sender, position, log, environment)
        {
            self.streams[&sender.server].send_heartbeat(log, environment);
        }
        let is_ready =
            self.in_sync_set.record_acknowledgement(sender, position, send_time, environment.now);
        self.update_durable_position(log, environment);
        is_ready
    }

    pub(crate) fn send_heartbeats(&self, log: &ReplicaLog, environment: &mut Environment) {
        for stream in self.streams.values() {
            stream.send_heartbeat(log, environment);
        }
        if let Some(sender) = &self.watermarks {
            sender.send_to_outdated_recorders(environment);
        }
        if self.voter_lease.is_some() {
            VoterLease::send_requests(self.group, self.epoch, environment);
        }
    }

    pub(crate) fn check_followers(&mut self, log: &mut ReplicaLog, environment: &mut Environment) {
        self.join_position = self.tick_end_position.min(log.get_synced_position());
        self.tick_end_position = log.get_end().position;
        self.in_sync_set.check_followers(log, self.start_record_end.is_some(), environment);
        if self.in_sync_set.has_stalled_connection(environment) {
            environment.connectivity.record_stalled_connection();
        }
        self.update_durable_position(log, environment);
    }

    /// `is_listed` states that this disk would not count as empty after a crash.
    pub(crate) fn create_proposal(
        &mut self,
        entry: &GroupEntry,
        is_listed: bool,
        log: &ReplicaLog,
        environment: &Environment,
    ) -> Option<GroupEntry> {
        // A second member establishes the group, which from then on needs a listed disk to restart.
        if !entry.is_established && !is_listed {
            return None;
        }
        // When all servers stop, each keeps the full set, so that any two can restart the group.
        let may_remove = is_listed && !environment.health.is_stopping();
        let proposal = self.in_sync_set.create_proposal(entry, may_remove, environment);
        // A group that has served without replicas continues while its second copy is made.
        let serves_alone = environment.map.replica_count == 1 || log.has_unreplicated_records();
        if !entry.is_established && serves_alone {
            let proposal = proposal.unwrap_or_else(|| entry.create_successor());
            return Some(GroupEntry { is_established: true, ..proposal });
        }
        proposal
    }

    /// Returns the log bytes that the slowest follower lacks, among those that receive the log.
    pub(crate) fn get_lag_bytes(&self, log: &ReplicaLog) -> u64 {
        let positions = self.streams.values().filter_map(Stream::get_acknowledged_position);
        positions.min().map_or(0, |position| log.get_end().position.0.saturating_sub(position.0))
    }

    /// Returns the most preferred member that can take over.
    pub(crate) fn find_successor(
        &self,
        entry: &GroupEntry,
        environment: &Environment,
    ) -> Option<MetadataServerId> {
        // The successor must change the map, and a leader that has stopped cannot resume.
        entry
            .iterate_servers()
            .filter(|server| environment.can_change_map(*server))
            .filter(|&server| {
                self.in_sync_set.get_membership_time(server, environment).is_some()
                    || self.in_sync_set.is_intermediate_leader(server, entry, environment)
            })
            .filter(|server| !environment.storage.is_suspended(*server, self.group))
            .min_by_key(|&server| {
                (
                    environment.health.is_isolated_from_clients(server),
                    environment.storage.get_leader_penalty(server, self.group),
                    environment.evacuations.is_evacuated(server),
                )
            })
    }

    /// Returns how long `preferred_leader` must be a member before it receives this group.
    ///
    /// Its first `MAX_STAGGERED_RETURNS` groups return one at a time, because a handover ends all
    /// leases of a group, and every client then refills its cache from the new leader.
    fn compute_return_delay(
        &self,
        preferred_leader: MetadataServerId,
        environment: &Environment,
    ) -> Duration {
        const MAX_STAGGERED_RETURNS: usize = 4;
        let earlier_group_count = environment
            .map
            .iterate_groups()
            .take_while(|(group, _)| *group != self.group)
            .filter(|(_, entry)| entry.targets.first() == Some(&preferred_leader))
            .count();
        let slot_index = (earlier_group_count % MAX_STAGGERED_RETURNS) as u32;
        environment.settings.stabilization_delay + environment.settings.lease_term * 2 * slot_index
    }

    fn find_handover_cause(
        &self,
        successor: MetadataServerId,
        entry: &GroupEntry,
        environment: &Environment,
    ) -> Option<&'static str> {
        let is_return_due = entry.targets.first() == Some(&successor)
            && environment.is_eligible(successor)
            && self.in_sync_set.get_membership_time(successor, environment)
                >= Some(self.compute_return_delay(successor, environment));
        let [penalty, own_penalty] = [successor, environment.server]
            .map(|server| environment.storage.get_leader_penalty(server, self.group));
        if let Some(cause) = environment.health.describe_impairment(environment.server) {
            Some(cause)
        } else if !environment.health.has_quorum(environment.server) {
            Some("it hears no quorum of the voters")
        } else if environment.health.is_isolated_from_clients(successor) {
            None
        } else if environment.health.is_isolated_from_clients(environment.server) {
            Some("no client reaches it")
        } else if penalty < own_penalty {
            Some("its store is damaged or its disk is full")
        } else if penalty == own_penalty
            && environment.evacuations.is_evacuated(environment.server)
            && !environment.evacuations.is_evacuated(successor)
        {
            Some(EVACUATION_CAUSE)
        } else if is_return_due && penalty == own_penalty {
            Some("it is not the preferred leader")
        } else if penalty > own_penalty && entry.pending_verification.is_some() {
            // Only a follower can repair its store.
            None
        } else if entry.targets.contains(&successor) && !entry.targets.contains(&environment.server)
        {
            Some("it is no longer a target")
        } else {
            None
        }
    }

    /// Starts, continues or cancels a handover. Returns the successor and the cause once the
    /// leader should stop.
    pub(crate) fn advance_handover(
        &mut self,
        entry: &GroupEntry,
        environment: &mut Environment,
    ) -> Option<(MetadataServerId, &'static str)> {
        let successor = self.find_successor(entry, environment);
        let cause = successor.and_then(|it| self.find_handover_cause(it, entry, environment));
        let successor = successor.filter(|_| cause.is_some());
        let lease_term = environment.settings.lease_term;
        let now = environment.now;
        // Fix `grant_limit` at the first slow write, so that a later handover waits less. A suspect
        // disk alone never shortens clients' leases below 40% of their term.
        self.grant_limit = (successor.is_some() || environment.health.is_disk_suspect())
            .then(|| self.grant_limit.unwrap_or(now + lease_term))
            .filter(|limit| successor.is_some() || *limit - now > lease_term * 2 / 5);
        if successor.is_some() && !self.is_handing_over {
            environment.effects.push_back(Effect::PrepareHandover { group: self.group });
        }
        self.is_handing_over = successor.is_some();
        // The successor replays during the margin. Serving without leases would turn all clients' hits
        // into requests, on the link that the handover needs. With a hung disk, the leader stops earlier.
        let lead_time = if environment.health.is_disk_hung() {
            lease_term * 2 / 5
        } else {
            environment.settings.get_lease_margin()
        };
        successor
            .zip(cause)
            .filter(|_| now + lead_time >= self.get_successor_serve_time(environment))
    }

    /// Tells `successor` to take over. The caller must discard this leader.
    pub(crate) fn send_handover(
        &self,
        successor: MetadataServerId,
        cause: &str,
        environment: &mut Environment,
    ) {
        let (server, group) = (environment.server, self.group);
        let text =
            format!("server {server} hands shard {group} to server {successor}, because {cause}");
        environment.log_event(false, text);
        let remaining_time = self.get_successor_serve_time(environment) - environment.now;
        let message = LeaderMessage::Handover { remaining_time };
        self.streams[&successor].send_message(message, environment);
    }
}
