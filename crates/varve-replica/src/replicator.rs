//! One server's replication state, and the calls of its driver.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use varve_proto::codec::{DecodeError, decode_value, encode_value};
use varve_proto::{LeaderEpoch, LogPosition, MetadataServerId, MonotonicTime};

use crate::connectivity::Connectivity;
use crate::disk_monitor::DiskMonitor;
use crate::effect::StateKey;
use crate::environment::Environment;
use crate::evacuation::{Evacuations, Stage};
use crate::health::{Health, Outlier, ServerLoad, Slowness};
use crate::log::{ReplicaLog, Retention};
use crate::map::{MapChange, format_servers};
use crate::message::{Body, LeaderMessage, SyncReport};
use crate::placement::Placement;
use crate::register::{Acceptor, Proposals, Proposer, RegisterMessage};
use crate::replica::{DiskState, Replica};
use crate::server_list::ServerList;
use crate::storage::{StorageReport, StorageReports};
use crate::watermark::WatermarkRecorder;
use crate::{
    BALLOT_TIMEOUT, Batch, ClusterMap, Config, Effect, GroupId, LogPoint, Member, Message,
    ReplicaRole, ReplicationRequest, ReplicationStatus, SegmentId, migration,
};

/// Replicates all groups of one server. It has no I/O, clock or thread.
pub struct Replicator {
    environment: Environment,
    /// One for each group of the map, whether or not this server holds a copy.
    replicas: Vec<Replica>,
    /// The stored states of groups that the map does not list yet.
    disk_states: BTreeMap<GroupId, DiskState>,
    /// The restored logs of such groups.
    unlisted_logs: BTreeMap<GroupId, ReplicaLog>,
    watermarks: WatermarkRecorder,
    acceptor: Acceptor,
    proposer: Proposer,
    proposals: Proposals,
    server_list: ServerList,
    /// With the time at which it is withdrawn.
    operator_change: Option<(MapChange, MonotonicTime)>,
    /// The ID of the latest [`ReplicationRequest::VerifyStore`] for each group.
    verification_requests: BTreeMap<GroupId, u64>,
    placement: Placement,
    max_archived_bytes: u64,
    next_tick_time: MonotonicTime,
    is_heartbeat_due: bool,
    /// The end of this server's last pause.
    resume_time: Option<MonotonicTime>,
    heartbeat_time: MonotonicTime,
}

impl Replicator {
    /// `states` holds the latest durable bytes for each key of [`crate::Write::State`].
    pub fn new(
        config: Config,
        mut states: BTreeMap<u32, Bytes>,
        now: MonotonicTime,
    ) -> Result<Self, DecodeError> {
        let map = decode_stored_map(&mut states)?;
        let map = map.unwrap_or_else(|| ClusterMap::create_initial(&config));
        let mut disk_states = BTreeMap::new();
        let mut watermarks = WatermarkRecorder::default();
        for (key, bytes) in &states {
            match StateKey::parse_group_key(*key) {
                Some(StateKey::Replica(group)) => {
                    disk_states.insert(group, decode_value(bytes)?);
                }
                Some(StateKey::Watermark(group)) => {
                    watermarks.restore_watermark(group, decode_value(bytes)?)
                }
                _ => {}
            }
        }
        let Config { server, incarnation, settings, .. } = config;
        let mut replicator = Self {
            environment: Environment {
                server,
                settings,
                now,
                random: fastrand::Rng::with_seed(incarnation),
                evacuations: Evacuations::new(server, &map, now),
                map: Arc::new(map),
                connectivity: Connectivity::new(server),
                health: Health::new(server, now),
                disk: DiskMonitor::default(),
                storage: StorageReports::default(),
                segment_count: 0,
                effects: VecDeque::new(),
                loopback: VecDeque::new(),
            },
            replicas: Vec::new(),
            disk_states,
            unlisted_logs: BTreeMap::new(),
            watermarks,
            acceptor: decode_state(&states, StateKey::Acceptor)?.unwrap_or_default(),
            proposer: Proposer::new(incarnation, now),
            proposals: Proposals::default(),
            server_list: ServerList::new(config.server_count),
            operator_change: None,
            verification_requests: BTreeMap::new(),
            placement: Placement::default(),
            max_archived_bytes: 0,
            next_tick_time: now,
            is_heartbeat_due: true,
            resume_time: None,
            heartbeat_time: MonotonicTime::default(),
        };
        replicator.add_replicas();
        for (group, replica) in (0..).map(GroupId).zip(&mut replicator.replicas) {
            replica
                .set_removal(decode_state(&states, StateKey::Removal(group))?.unwrap_or_default());
        }
        Ok(replicator)
    }

    /// Registers a local store whose checkpoint is at `base`, with the durable log after it.
    pub fn restore_replica(&mut self, group: GroupId, base: LogPoint, batches: Vec<Batch>) {
        let log = ReplicaLog::new(base, batches);
        match self.replicas.get_mut(usize::from(group.0)) {
            Some(replica) => replica.restore_log(log, self.environment.now),
            None => {
                self.unlisted_logs.insert(group, log);
            }
        }
    }

    /// Extends a restored log below its checkpoint, with the durable `batches` from `base` on.
    pub fn prepend_batches(&mut self, group: GroupId, base: LogPoint, batches: Vec<Batch>) {
        self.update_replica(group, |replica, _| replica.prepend_batches(base, batches));
    }

    /// Reports the failure domain of each server that the driver knows of, added ones included.
    pub fn set_servers(&mut self, failure_domains: Vec<Option<String>>) {
        if self.environment.map.sequence == 0 {
            Arc::make_mut(&mut self.environment.map).extend_servers(&failure_domains);
            self.add_replicas();
        }
        self.server_list.set_failure_domains(failure_domains);
    }

    /// Makes the map record that `version` is active. All servers must support it.
    pub fn set_active_version(&mut self, version: u32) {
        self.server_list.active_version = version;
    }

    /// Returns false while the cluster has never had more than one replica. Nothing leads then.
    pub fn is_active(&self) -> bool {
        self.environment.map.is_active()
    }

    pub fn get_map(&self) -> &Arc<ClusterMap> {
        &self.environment.map
    }

    /// Sets the clock. Call it after receiving messages and before passing them in.
    pub fn set_time(&mut self, now: MonotonicTime) {
        let environment = &mut self.environment;
        if now - environment.now >= environment.settings.failure_timeout / 2 {
            environment.health.record_pause(environment.now, now);
            self.resume_time = Some(now);
        }
        environment.now = environment.now.max(now);
    }

    /// Returns when `handle_tick` is due.
    pub fn get_next_deadline(&self) -> MonotonicTime {
        self.next_tick_time
    }

    /// Returns when this server last sent heartbeats.
    pub fn get_heartbeat_time(&self) -> MonotonicTime {
        self.heartbeat_time
    }

    /// Reports a frame from `peer` that is not for the replicator.
    #[inline]
    pub fn record_contact(&mut self, peer: MetadataServerId) {
        self.environment.health.record_message(peer, self.environment.now);
    }

    /// Reports a heartbeat in which `peer` leads `group`. It counts like a batch, which may lag.
    pub fn record_leader_progress(
        &mut self,
        peer: MetadataServerId,
        group: GroupId,
        epoch: LeaderEpoch,
    ) {
        self.update_replica(group, |replica, environment| {
            replica.record_leader_progress(peer, epoch, environment.now)
        });
    }

    /// Returns whether a connection to a running peer has stalled since the last call.
    pub fn take_stalled_connection(&mut self) -> bool {
        self.environment.connectivity.take_stalled_connection()
    }

    /// Returns the time since the last frame from `peer`.
    pub fn get_unresponsive_time(&self, peer: MetadataServerId) -> std::time::Duration {
        self.environment.now - self.environment.health.get_receive_time(peer)
    }

    /// Returns when `handle_tick` has to send a probe, which may be before `get_next_deadline`.
    pub fn get_probe_time(&self) -> MonotonicTime {
        self.environment.health.latency.get_probe_time()
    }

    /// Reports the work since the previous call. Call it after each tick.
    pub fn record_load(&mut self, load: ServerLoad) {
        self.environment.health.latency.record_load(load);
    }

    /// Does nothing before `get_next_deadline` and `get_probe_time`.
    pub fn handle_tick(&mut self) {
        self.environment.send_due_probe();
        if self.environment.now < self.get_next_deadline() {
            return;
        }
        let mut statuses =
            self.replicas.iter().filter_map(|it| it.get_status(self.environment.now));
        let is_copying = statuses.any(|status| status.role == ReplicaRole::Copying);
        self.environment.update_latency_report(is_copying);
        let Environment { now, settings, health, disk, map, connectivity, evacuations, .. } =
            &mut self.environment;
        // The first tick after a pause precedes the queued heartbeats, and the next pause may begin
        // before a whole interval has passed. So the interval starts short, and doubles.
        let interval = self.resume_time.map_or(settings.tick_interval, |time| *now - time);
        self.next_tick_time =
            *now + interval.clamp(settings.tick_interval / 16, settings.tick_interval);
        health.update_state(*now, disk, map, settings);
        let evacuated_servers = evacuations.list_evacuated_servers();
        health.set_yielding(connectivity.update_report(
            *now,
            health,
            evacuated_servers,
            map,
            settings,
        ));
        let backoffs = health.update_stability(*now, settings);
        let new_stage = evacuations.update_own_stage(*now, health, map, settings);
        let log_count = self.replicas.iter().filter_map(Replica::get_log).count();
        let archive_count = self.replicas.iter().filter(|replica| replica.needs_archive()).count();
        let retention = Retention {
            memory_bytes: settings.retained_bytes / log_count.max(1) as u64,
            archive_bytes: self.max_archived_bytes / archive_count.max(1) as u64,
        };
        for (server, backoff) in backoffs {
            let text = format!(
                "server {server} keeps failing, and gets no shards until it has been stable for {backoff:?}"
            );
            self.environment.log_event(true, text);
        }
        if let Some(stage) = new_stage {
            let mut text = stage.describe_start(self.environment.server);
            text.extend(self.find_outlier(self.environment.server).map(|it| format!(": {it}")));
            self.environment.log_event(stage != Stage::Returning, text);
        }
        for replica in &mut self.replicas {
            replica.handle_tick(retention, &mut self.environment);
        }
        if self.is_heartbeat_due {
            self.heartbeat_time = self.environment.now;
            self.broadcast_heartbeat();
        }
        if self.is_heartbeat_due && self.is_active() {
            self.send_group_heartbeats();
            self.placement.plan_changes(&self.environment);
        }
        self.is_heartbeat_due = !self.is_heartbeat_due;
        self.update_proposals();
        self.handle_loopback();
    }

    fn send_group_heartbeats(&mut self) {
        let environment = &mut self.environment;
        for replica in &self.replicas {
            replica.send_heartbeats(environment);
        }
        if environment.disk.is_idle() && environment.health.needs_disk_probe(&environment.settings)
        {
            environment.write_state(StateKey::Probe, &0u8);
        }
    }

    fn broadcast_heartbeat(&mut self) {
        self.create_heartbeat().for_each(|body| self.environment.broadcast_message(&body));
    }

    fn create_heartbeat(&self) -> impl Iterator<Item = Body> + use<> {
        let report = self.environment.health.get_own_report();
        let links = self.environment.connectivity.get_own_report();
        let map_sequence = self.environment.map.sequence;
        let evacuation = self.environment.evacuations.get_own_report().map(Body::Evacuation);
        evacuation.into_iter().chain([Body::Heartbeat { map_sequence, report, links }])
    }

    /// Collects the changes that this server needs now, and forwards them or starts a ballot.
    fn update_proposals(&mut self) {
        let environment = &mut self.environment;
        let map = &environment.map.clone();
        self.operator_change.take_if(|(change, deadline)| {
            environment.now >= *deadline || !map.accepts_change(change)
        });
        let mut changes = Vec::from_iter(self.operator_change.clone().map(|(change, _)| change));
        // A server without a chosen map knows nothing about the entries.
        if map.sequence > 0 {
            for ((group, _), replica) in map.iterate_groups().zip(&mut self.replicas) {
                let proposal = replica.create_proposal(environment);
                changes.extend(proposal.map(|entry| MapChange::Entry { group, entry }));
            }
            let extension = self.server_list.plan_change(map, environment.server);
            let planned_changes = self.placement.get_changes().iter().chain(&extension);
            changes.extend(planned_changes.filter(|change| map.accepts_change(change)).cloned());
        }
        self.proposals.set_own_changes(changes, environment);
        // The first ballot needs all servers, so one proposer suffices.
        let is_founder = map.is_active() && map.sequence == 0 && environment.server.0 == 0;
        if self.proposals.needs_ballot(map, environment)
            || is_founder
            || (map.sequence > 0 && self.proposer.is_rewrite_due(environment.now))
        {
            self.proposer.start_ballot(map, &self.acceptor, environment);
        }
    }

    /// Reports a new connection to `peer`, which replaces any earlier one.
    pub fn connect_peer(&mut self, peer: MetadataServerId) {
        self.environment.health.set_connected(peer, true);
        self.environment.connectivity.record_connection(peer, self.environment.now);
        self.create_heartbeat().for_each(|body| self.environment.send_message(peer, body));
        self.proposer.handle_connection(peer, &mut self.environment);
        for replica in &mut self.replicas {
            replica.handle_connection(peer, &mut self.environment);
        }
    }

    pub fn disconnect_peer(&mut self, peer: MetadataServerId) {
        self.environment.health.set_connected(peer, false);
    }

    pub fn handle_message(&mut self, peer: MetadataServerId, message: Message) {
        self.environment.health.record_message(peer, self.environment.now);
        self.handle_body(peer, message.0);
        self.handle_loopback();
    }

    fn handle_loopback(&mut self) {
        while let Some(body) = self.environment.loopback.pop_front() {
            self.handle_body(self.environment.server, body);
        }
    }

    fn handle_body(&mut self, peer: MetadataServerId, body: Body) {
        let mut affects_proposals = false;
        match body {
            Body::Heartbeat { map_sequence, report, links } => {
                self.environment.health.record_report(peer, report);
                self.environment.evacuations.record_heartbeat(peer);
                let Environment { connectivity, now, settings, .. } = &mut self.environment;
                connectivity.record_report(peer, links, *now, settings);
                self.send_later_map(peer, map_sequence);
            }
            Body::Evacuation(report) => {
                let Environment { evacuations, now, settings, .. } = &mut self.environment;
                evacuations.record_report(peer, report, *now, settings);
            }
            Body::Latency(message) => self.environment.handle_latency_message(peer, message),
            Body::Map(map) => self.adopt_map(map),
            Body::Propose(changes) => {
                self.proposals.set_forwarded_changes(peer, changes, self.environment.now);
                affects_proposals = true;
            }
            Body::Register(message) => self.handle_register_message(peer, message),
            Body::FromLeader { group, epoch, message } => {
                affects_proposals = matches!(message, LeaderMessage::Handover { .. });
                let may_copy =
                    matches!(message, LeaderMessage::FetchCopy { .. }) && self.has_copy_slot(group);
                self.update_replica(group, |replica, environment| {
                    replica.handle_leader_message(peer, epoch, message, may_copy, environment);
                });
            }
            Body::FromFollower { group, epoch, incarnation, message } => {
                let sender = Member { server: peer, incarnation };
                self.update_replica(group, |replica, environment| {
                    affects_proposals =
                        replica.handle_follower_message(sender, epoch, message, environment);
                });
            }
            Body::LeaseRequest { group, epoch, send_time } => {
                let maps = [self.acceptor.get_voted_map(), Some(&self.environment.map)];
                let is_recovered = maps.iter().flatten().any(|map| {
                    map.get_entry(group).is_some_and(|entry| entry.recovery_epoch > epoch)
                });
                if self.environment.map.sequence > 0 && !is_recovered {
                    self.environment
                        .send_message(peer, Body::LeaseGrant { group, epoch, send_time });
                }
            }
            Body::LeaseGrant { group, epoch, send_time } => {
                self.update_replica(group, |replica, environment| {
                    replica.record_lease_grant(peer, epoch, MonotonicTime(send_time), environment);
                });
            }
            Body::CompareRequest { group, version } => {
                self.update_replica(group, |replica, environment| {
                    let (incarnation, report) = replica.describe_for_comparison();
                    let response = Body::CompareResponse { group, version, incarnation, report };
                    environment.send_message(peer, response);
                });
            }
            Body::CompareResponse { group, version, incarnation, report } => {
                let sender = Member { server: peer, incarnation };
                self.update_replica(group, |replica, _| {
                    replica.record_comparison(version, sender, report);
                });
                affects_proposals = true;
            }
            Body::WatermarkRequest { group, watermark } => {
                self.watermarks.handle_request(peer, group, watermark, &mut self.environment);
            }
            Body::WatermarkResponse { group, watermark } => {
                self.update_replica(group, |replica, environment| {
                    replica.record_watermark(peer, watermark, environment);
                });
            }
        }
        if affects_proposals {
            self.update_proposals();
        }
    }

    /// The copies of groups with more members than `group` do not count against it.
    fn has_copy_slot(&self, group: GroupId) -> bool {
        let Environment { map, settings, .. } = &self.environment;
        let member_count = map.get_entry(group).map_or(0, |entry| entry.members.len());
        let copies = (self.replicas.iter().zip(&map.groups))
            .filter(|(replica, entry)| replica.is_copying() && entry.members.len() <= member_count);
        copies.count() < settings.copy_count
    }

    fn send_later_map(&mut self, peer: MetadataServerId, known_sequence: u64) {
        if known_sequence < self.environment.map.sequence {
            self.environment.send_message(peer, Body::Map(self.environment.map.clone()));
        }
    }

    fn handle_register_message(&mut self, peer: MetadataServerId, message: RegisterMessage) {
        if let RegisterMessage::Request { map_sequence, .. } = message {
            self.send_later_map(peer, map_sequence);
        }
        let Self { environment, proposer, proposals, .. } = self;
        match message {
            RegisterMessage::Request { ballot, map, known_ballot, .. } => {
                self.acceptor.handle_request(peer, ballot, map, known_ballot, environment);
            }
            RegisterMessage::Response { ballot, response } => {
                let chosen =
                    proposer.handle_response(peer, ballot, response, proposals, environment);
                if let Some(map) = chosen.filter(|map| map.sequence > environment.map.sequence) {
                    environment.broadcast_message(&Body::Map(map.clone()));
                    self.adopt_map(map);
                }
            }
        }
    }

    fn adopt_map(&mut self, map: Arc<ClusterMap>) {
        if map.sequence <= self.environment.map.sequence {
            return;
        }
        if map.voters != self.environment.map.voters {
            let voters = format_servers(map.voters.iter().copied());
            self.environment.log_event(false, format!("the voters are now servers {voters}"));
        }
        self.environment.map = map.clone();
        self.environment.write_state(StateKey::Map, &map);
        self.proposer.handle_chosen_map(&map);
        self.proposals.record_progress(self.environment.now);
        for (replica, entry) in self.replicas.iter_mut().zip(&map.groups) {
            replica.apply_entry(entry, &mut self.environment);
        }
        self.add_replicas();
        self.update_proposals();
    }

    fn add_replicas(&mut self) {
        for (group, entry) in
            self.environment.map.clone().iterate_groups().skip(self.replicas.len())
        {
            let disk_state = self.disk_states.remove(&group).unwrap_or_default();
            let mut replica = Replica::new(group, entry.clone(), disk_state, &mut self.environment);
            if let Some(log) = self.unlisted_logs.remove(&group) {
                replica.restore_log(log, self.environment.now);
            }
            self.replicas.push(replica);
        }
    }

    fn get_replica(&self, group: GroupId) -> Option<&Replica> {
        self.replicas.get(usize::from(group.0))
    }

    fn get_log(&self, group: GroupId) -> Option<&ReplicaLog> {
        self.get_replica(group).map_or_else(|| self.unlisted_logs.get(&group), Replica::get_log)
    }

    /// Ignores a group that this server's map does not list yet.
    fn update_replica(
        &mut self,
        group: GroupId,
        update: impl FnOnce(&mut Replica, &mut Environment),
    ) {
        if let Some(replica) = self.replicas.get_mut(usize::from(group.0)) {
            update(replica, &mut self.environment);
        }
    }

    pub fn pop_effect(&mut self) -> Option<Effect> {
        self.environment.effects.pop_front()
    }

    /// Reports that the next `write_count` writes have become durable. `sync_duration` excludes
    /// their wait for the driver, so that a busy CPU does not count as a slow disk.
    pub fn handle_writes_durable(&mut self, write_count: usize, sync_duration: Duration) {
        let environment = &mut self.environment;
        environment.disk.complete_writes(write_count, sync_duration);
        self.acceptor.send_durable_responses(environment);
        self.watermarks.send_durable_responses(environment);
        for replica in &mut self.replicas {
            replica.handle_writes_durable(environment);
        }
        self.handle_loopback();
    }

    /// Appends `bytes` to the group's log. Does nothing unless this server leads it in `epoch`.
    pub fn append_batch(&mut self, group: GroupId, epoch: LeaderEpoch, bytes: Bytes) {
        self.update_replica(group, |replica, environment| {
            replica.append_batch(epoch, bytes, environment);
        });
    }

    /// Returns the position through which the log is on this server's disk, and known to be on all
    /// members. A checkpoint must not go beyond it.
    pub fn get_durable_position(&self, group: GroupId) -> LogPosition {
        self.get_log(group).map(ReplicaLog::get_durable_position).unwrap_or_default()
    }

    /// Returns the replicas that must sync the group's present log for it to be durable, this one and
    /// joining ones included. Returns none unless this server leads the group in `epoch`.
    pub fn iterate_awaited(
        &self,
        group: GroupId,
        epoch: LeaderEpoch,
    ) -> impl Iterator<Item = Member> {
        self.get_replica(group).into_iter().flat_map(move |replica| replica.iterate_awaited(epoch))
    }

    /// Returns whether the group's log is durable only once a server outside its set has recorded
    /// that, so that the replicas' own reports prove nothing.
    pub fn awaits_watermarks(&self, group: GroupId) -> bool {
        self.get_replica(group).is_some_and(Replica::awaits_watermarks)
    }

    /// Returns `None` unless this server leads the group, or its log is matched with a leader's.
    pub fn create_sync_report(&self, group: GroupId) -> Option<SyncReport> {
        self.get_replica(group)?.create_sync_report()
    }

    /// Returns the time before which the group's state machine may send output.
    pub fn get_lease_deadline(&self, group: GroupId) -> MonotonicTime {
        let replica = self.get_replica(group);
        replica.map(|replica| replica.get_lease_deadline(self.environment.now)).unwrap_or_default()
    }

    /// Returns the latest end of a lease that the state machine may grant to a client now.
    pub fn get_grant_deadline(&self, group: GroupId) -> MonotonicTime {
        let replica = self.get_replica(group);
        replica.map(|replica| replica.get_grant_deadline(self.environment.now)).unwrap_or_default()
    }

    /// Returns the log from `start` on, which must not be below the latest checkpoint.
    pub fn get_batches(&self, group: GroupId, start: LogPosition) -> Vec<Batch> {
        self.get_log(group).into_iter().flat_map(|log| log.iterate_batches(start)).collect()
    }

    /// Returns `position` with its epoch, if the log in memory contains it.
    pub fn get_log_point(&self, group: GroupId, position: LogPosition) -> Option<LogPoint> {
        self.get_log(group)?.get_point(position)
    }

    /// Returns the start of the group's log in memory, if this server has one.
    pub fn get_log_base(&self, group: GroupId) -> Option<LogPoint> {
        self.get_log(group).map(ReplicaLog::get_base)
    }

    /// Returns the end of the group's log, if this server has one.
    pub fn get_log_end(&self, group: GroupId) -> Option<LogPoint> {
        self.get_log(group).map(ReplicaLog::get_end)
    }

    /// Reports another replica's checkpoint, which shows that the log is durable through `point`. A
    /// restarted replica without a leader has no other evidence.
    pub fn record_peer_checkpoint(&mut self, group: GroupId, point: LogPoint) {
        self.update_replica(group, |replica, _| replica.record_peer_checkpoint(point));
    }

    /// Reports that the group's store durably contains the log below `position`.
    pub fn trim_log(&mut self, group: GroupId, position: LogPosition) {
        self.update_replica(group, |replica, _| replica.set_checkpoint_position(position));
    }

    /// Returns the log bytes that this server has archived for absent replicas.
    pub fn count_archived_bytes(&self) -> u64 {
        self.replicas.iter().filter_map(Replica::get_log).map(|log| log.archive.count_bytes()).sum()
    }

    /// Bounds [`Self::count_archived_bytes`] from the next tick on. The bound starts at 0.
    pub fn set_max_archived_bytes(&mut self, max_bytes: u64) {
        self.max_archived_bytes = max_bytes;
    }

    /// Ends an [`Effect::ReadSegment`]. `batches` is `None` if the segment is unreadable.
    pub fn handle_segment(&mut self, id: SegmentId, batches: Option<Vec<Batch>>) {
        self.update_replica(id.group, |replica, environment| {
            replica.handle_segment(id, batches, environment);
        });
    }

    /// Ends an [`Effect::FetchCopy`]: the store is now the source's checkpoint at `base`.
    pub fn install_copy(&mut self, group: GroupId, base: LogPoint) {
        self.update_replica(group, |replica, environment| {
            replica.finish_copy(Some(base), environment);
        });
    }

    /// Ends an [`Effect::FetchCopy`] that has changed nothing.
    pub fn abort_copy(&mut self, group: GroupId) {
        self.update_replica(group, |replica, environment| replica.finish_copy(None, environment));
    }

    /// Ends an [`Effect::SaveRejectedCopy`]. After a failure, the effect is repeated later.
    pub fn finish_rejected_copy(&mut self, group: GroupId, is_saved: bool) {
        self.update_replica(group, |replica, environment| {
            replica.finish_rejected_copy(is_saved, environment)
        });
    }

    /// Reports that the leader's state machine has passed its own check for an old disk.
    pub fn confirm_serving(&mut self, group: GroupId) {
        self.update_replica(group, |replica, _| replica.confirm_disk());
    }

    /// Reports that the group's store is damaged or old. It counts as empty until it is replaced.
    pub fn invalidate_replica(&mut self, group: GroupId) {
        self.update_replica(group, Replica::invalidate_store);
    }

    /// Reports whether the volume of the stores hangs. The server gives up its roles while it does.
    pub fn set_store_hung(&mut self, is_hung: bool) {
        self.environment.health.set_store_hung(is_hung);
    }

    /// Reports whether no client reaches this server. It then leads only what no other server can.
    pub fn set_isolated_from_clients(&mut self, is_isolated: bool) {
        self.environment.health.set_isolated_from_clients(is_isolated);
    }

    /// Returns whether `server` gives up its roles, because it is much slower than its peers.
    pub fn is_evacuated(&self, server: MetadataServerId) -> bool {
        self.environment.evacuations.is_evacuated(server)
    }

    /// Returns why `server` is much slower than its peers, if it is now. An evacuation lags behind that.
    pub fn find_outlier(&self, server: MetadataServerId) -> Option<Outlier> {
        self.environment.health.latency.find_outlier(server)
    }

    /// Returns why this server gives up its shards, if it does so because it is slow.
    pub fn find_slowness(&self) -> Option<Slowness> {
        let Environment { server, health, .. } = &self.environment;
        if health.is_disk_slow() {
            return Some(Slowness::Disk);
        }
        let slowness = self.find_outlier(*server).map_or(Slowness::Recovered, Slowness::Outlier);
        self.is_evacuated(*server).then_some(slowness)
    }

    /// Returns the servers through one of which this one should connect to `peer`. It is usually empty.
    pub fn list_relays(&self, peer: MetadataServerId) -> varve_proto::MetadataServerSet {
        let Environment { connectivity, now, map, settings, .. } = &self.environment;
        connectivity.list_relays(peer, *now, map, settings)
    }

    /// For fault injection: makes this server count as much slower than its peers.
    pub fn set_simulated_outlier(&mut self, is_outlier: bool) {
        self.environment.evacuations.simulates_outlier = is_outlier;
    }

    /// Replaces the report of `server`, which may be this one.
    pub fn set_storage_report(&mut self, server: MetadataServerId, report: StorageReport) {
        self.environment.storage.set_report(server, report);
    }

    /// Returns the ID of the latest [`ReplicationRequest::VerifyStore`] for `group`.
    pub fn find_verification_request(&self, group: GroupId) -> Option<u64> {
        self.verification_requests.get(&group).copied()
    }

    pub fn get_storage_reports(&self) -> &StorageReports {
        &self.environment.storage
    }

    /// Hands the group over at once if a member can take it, because its state machine is stalled.
    pub fn resign_leadership(&mut self, group: GroupId) {
        self.update_replica(group, Replica::resign_leadership);
    }

    /// Hands the group over at once if a member with an intact store can take it, and returns
    /// whether it did.
    pub fn resign_to_intact_member(&mut self, group: GroupId) -> bool {
        let mut has_resigned = false;
        self.update_replica(group, |replica, environment| {
            has_resigned = replica.resign_to_intact_member(environment);
        });
        has_resigned
    }

    /// Stops leading the group even without a successor, because its state machine has failed.
    pub fn stop_leading(&mut self, group: GroupId) {
        self.update_replica(group, Replica::resign_leadership);
        self.update_replica(group, Replica::stop_leading);
    }

    /// Starts to hand over all groups and to leave all in-sync sets.
    pub fn begin_shutdown(&mut self) {
        self.environment.health.begin_shutdown();
        self.broadcast_heartbeat();
    }

    /// Returns whether the shutdown has moved everything that the other servers can take.
    pub fn is_ready_to_stop(&self) -> bool {
        let environment = &self.environment;
        let can_vote = |voter| voter == environment.server || environment.health.is_usable(voter);
        !self.environment.map.has_quorum(can_vote)
            || self.replicas.iter().all(|replica| replica.is_ready_to_stop(environment))
    }

    pub fn get_status(&self) -> ReplicationStatus {
        let Environment { server, now, health, .. } = &self.environment;
        ReplicationStatus {
            server: *server,
            map: ClusterMap::clone(&self.environment.map),
            replicas: self.replicas.iter().filter_map(|replica| replica.get_status(*now)).collect(),
            has_quorum: self.environment.map.has_quorum(|voter| health.is_reachable(voter)),
            is_disk_slow: self.find_slowness().is_some(),
            storage: self.environment.storage.find_report(*server).cloned().unwrap_or_default(),
            is_yielding: health.is_yielding(),
            is_isolated_from_clients: health.is_isolated_from_clients(*server),
            flapping_servers: health
                .iterate_connected_peers()
                .filter(|&peer| health.is_usable(peer) && !health.is_stable(peer, *now))
                .collect(),
            is_planning: self.placement.is_planning(&self.environment.map),
            has_vote: self.acceptor.get_voted_map().is_some(),
            is_voter_repaired: self.proposer.is_repaired(*now),
        }
    }

    /// Starts what `request` asks for, or returns why it is refused.
    pub fn submit_request(&mut self, request: ReplicationRequest) -> Result<(), String> {
        let map = &self.environment.map;
        let change = match request {
            ReplicationRequest::GetStatus => return Ok(()),
            ReplicationRequest::SetReplicaCount(count) if count == map.replica_count => {
                return Ok(());
            }
            ReplicationRequest::SetReplicaCount(count) => map.plan_replica_count(count)?,
            ReplicationRequest::SetServerState(server, state) => {
                if map.servers.get(server.to_index()) == Some(&state) {
                    return Ok(());
                }
                map.plan_server_state(server, state)?
            }
            ReplicationRequest::SetFailureDomain(servers, name) => {
                map.plan_failure_domain(servers, name)?
            }
            ReplicationRequest::SetGroupCount(count) if count == map.groups.len() => return Ok(()),
            ReplicationRequest::SetGroupCount(count) => {
                map.plan_group_count(count, |server| self.environment.health.is_reachable(server))?
            }
            ReplicationRequest::VerifyStore { group, id } => {
                self.verification_requests.insert(group, id);
                return Ok(());
            }
            ReplicationRequest::ForceRecovery { group, version, starts_empty } => {
                let replica = self.replicas.get_mut(usize::from(group.0));
                return replica
                    .ok_or("it does not exist")
                    .and_then(|replica| {
                        replica.force_recovery(version, starts_empty, &mut self.environment)
                    })
                    .map_err(|cause| format!("cannot recover shard {group}: {cause}"));
            }
        };
        self.operator_change = Some((change, self.environment.now + BALLOT_TIMEOUT));
        Ok(())
    }

    /// Answers an encoded [`ReplicationRequest`] with an encoded [`ReplicationStatus`].
    pub fn handle_admin_request(&mut self, request: &[u8]) -> Result<Vec<u8>, String> {
        self.submit_request(decode_value(request).map_err(|error| error.to_string())?)?;
        Ok(encode_value(&self.get_status()))
    }
}

/// Converts `states`, as for [`Replicator::new`], to the current format, and returns their map.
pub fn decode_stored_map(
    states: &mut BTreeMap<u32, Bytes>,
) -> Result<Option<ClusterMap>, DecodeError> {
    migration::convert_states(states)?;
    decode_state(states, StateKey::Map)
}

fn decode_state<T: DeserializeOwned>(
    states: &BTreeMap<u32, Bytes>,
    key: StateKey,
) -> Result<Option<T>, DecodeError> {
    states.get(&key.to_number()).map(|bytes| decode_value(bytes)).transpose()
}
