//! One epoch of a group's leader: log shipping, the durable position, the lease and the handover.

mod in_sync_set;
mod stream;

use std::collections::BTreeMap;
use std::time::Duration;

use varve_proto::{LeaderEpoch, LogPosition, MetadataServerId, MonotonicTime};

use self::in_sync_set::InSyncSet;
use self::stream::Stream;
use crate::environment::Environment;
use crate::log::ReplicaLog;
use crate::message::{FollowerMessage, LeaderMessage};
use crate::{Effect, GroupEntry, GroupId, Member, Settings};

/// A suspect disk alone never shortens clients' leases below this.
const MIN_GRANT_TERM: Duration = Duration::from_millis(400);
/// A leader with a hung disk stops this long before its leases end, while its successor replays.
const TAKEOVER_TIME: Duration = Duration::from_millis(400);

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
            is_confirmed: entry.members.len() > 1,
            streams: BTreeMap::new(),
            in_sync_set: InSyncSet::new(settings.lease_term),
            join_position: log.get_end().position,
            tick_end_position: log.get_end().position,
            grant_limit: None,
            is_handing_over: false,
        }
    }

    pub(crate) fn get_epoch(&self) -> LeaderEpoch {
        self.epoch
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
        self.update_durable_position(log);
    }

    /// Ships the batch that was just appended to `log`.
    pub(crate) fn handle_append(&mut self, log: &ReplicaLog, environment: &mut Environment) {
        if self.start_record_end.is_none() {
            self.start_record_end = Some(log.get_end().position);
            self.in_sync_set.set_start_record_time(environment.now);
        }
        for stream in self.streams.values_mut() {
            stream.send_batches(log, environment);
        }
    }

    fn covers_start_record(&self, position: LogPosition) -> bool {
        self.start_record_end.is_some_and(|end| position >= end)
    }

    pub(crate) fn update_durable_position(&self, log: &mut ReplicaLog) {
        let common_position = self.in_sync_set.get_common_position(log);
        if self.covers_start_record(common_position) {
            log.raise_durable_position(common_position);
        }
    }

    pub(crate) fn get_lease_deadline(&self, log: &ReplicaLog, now: MonotonicTime) -> MonotonicTime {
        if now >= self.serve_time && self.covers_start_record(log.get_durable_position()) {
            self.in_sync_set.get_lease_deadline(now)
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
        self.update_durable_position(log);
        is_ready
    }

    pub(crate) fn send_heartbeats(&self, log: &ReplicaLog, environment: &mut Environment) {
        for stream in self.streams.values() {
            stream.send_heartbeat(log, environment);
        }
    }

    pub(crate) fn check_followers(&mut self, log: &mut ReplicaLog, environment: &Environment) {
        self.join_position = self.tick_end_position.min(log.get_synced_position());
        self.tick_end_position = log.get_end().position;
        self.in_sync_set.check_followers(log, environment);
        self.update_durable_position(log);
    }

    /// `is_listed` states that this disk would not count as empty after a crash.
    pub(crate) fn create_proposal(
        &mut self,
        entry: &GroupEntry,
        is_listed: bool,
        environment: &Environment,
    ) -> Option<GroupEntry> {
        // When all servers stop, each keeps the full set, so that any two can restart the group.
        let may_remove = is_listed && !environment.health.is_stopping();
        self.in_sync_set.create_proposal(entry, may_remove, environment)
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
        entry
            .iterate_servers()
            .filter(|server| self.in_sync_set.get_membership_time(*server, environment).is_some())
            .filter(|server| !environment.storage.is_suspended(*server, self.group))
            .min_by_key(|server| environment.storage.get_leader_penalty(*server, self.group))
    }

    /// Starts, continues or cancels a handover. Returns the successor once the leader should stop.
    pub(crate) fn advance_handover(
        &mut self,
        entry: &GroupEntry,
        environment: &mut Environment,
    ) -> Option<MetadataServerId> {
        let successor = self.find_successor(entry, environment).filter(|&successor| {
            let is_stable = self.in_sync_set.get_membership_time(successor, environment)
                >= Some(environment.settings.stabilization_delay);
            let [penalty, own_penalty] = [successor, environment.server]
                .map(|server| environment.storage.get_leader_penalty(server, self.group));
            !environment.health.is_usable(environment.server)
                || penalty < own_penalty
                || (is_stable
                    && penalty == own_penalty
                    && entry.targets.first() == Some(&successor))
                || (entry.targets.contains(&successor)
                    && !entry.targets.contains(&environment.server))
        });
        let now = environment.now;
        // Leases start to run out while it is still open whether the disk recovers.
        self.grant_limit = (successor.is_some() || environment.health.is_disk_suspect())
            .then(|| self.grant_limit.unwrap_or(now + environment.settings.lease_term))
            .filter(|limit| successor.is_some() || *limit - now > MIN_GRANT_TERM);
        if successor.is_some() && !self.is_handing_over {
            environment.effects.push_back(Effect::PrepareHandover { group: self.group });
        }
        self.is_handing_over = successor.is_some();
        let lead_time =
            if environment.health.is_disk_hung() { TAKEOVER_TIME } else { Duration::ZERO };
        successor.filter(|_| now + lead_time >= self.get_successor_serve_time(environment))
    }

    /// Tells `successor` to take over. The caller must discard this leader.
    pub(crate) fn send_handover(&self, successor: MetadataServerId, environment: &mut Environment) {
        let remaining_time = self.get_successor_serve_time(environment) - environment.now;
        let message = LeaderMessage::Handover { remaining_time };
        self.streams[&successor].send_message(message, environment);
    }
}
