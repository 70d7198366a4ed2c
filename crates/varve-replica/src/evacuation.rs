//! Moves a server that answers much later than its peers off the path of all commits, and back.
//!
//! The server itself decides, and repeats its [`Stage`] with each heartbeat, so that the map proposer
//! and all leaders act alike. Nothing here affects correctness. It needs active version 6 and replicas.
//!
//! | Step | Rule |
//! |---|---|
//! | Start | After 6 s as an outlier, where a pause cancels half as much time. At most a third of the servers are evacuated |
//! | Hand over | All its shards at once, each to the planned successor |
//! | Replace | Each of its groups gets a substitute, which copies from the other members. Without a server that has the space and keeps the spread over failure domains, it stays a member |
//! | Leave | Once the group has had its full count of other intact members for 1 s, in as many failure domains |
//! | Stand by | It keeps its stores and receives the logs, but no commit waits for it. It rejoins at once where a member fails or is damaged |
//! | Release | After 10 minutes, it gives up those stores |
//! | Return | After a restart, or after 30 s without being an outlier. That time doubles, up to 16 minutes, if it is evacuated again within 10 minutes. Its shards then return one at a time |
//!
//! An evacuation was futile if the server recovers within 12 s, or before it has left its groups.
//! For 10 minutes, all servers then wait twice as long before a start, up to 5 minutes. So slowness that
//! moves from server to server does not cause copies without end.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use varve_proto::{MetadataServerId, MetadataServerSet, MonotonicTime};

use crate::health::Health;
use crate::{ClusterMap, GroupEntry, Settings};

/// Why an evacuated server gives up a role.
pub(crate) const EVACUATION_CAUSE: &str = "it is much slower than its peers";

const MIN_ACTIVE_VERSION: u32 = 6;
/// At most one of this many active servers is evacuated.
const SERVERS_PER_EVACUATION: usize = 3;

/// These factors are in units of `Settings::stabilization_delay`.
const MIN_START_DELAY_FACTOR: u32 = 2;
const MAX_START_DELAY_FACTOR: u32 = 100;
const MIN_RETURN_DELAY_FACTOR: u32 = 10;
const MAX_RETURN_DELAY_FACTOR: u32 = 320;
/// An evacuation is futile if the server is no outlier this soon after its start.
const PAYOFF_TIME_FACTOR: u32 = 4;
/// A raised delay applies for this long.
const BACKOFF_TERM_FACTOR: u32 = 200;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// It leaves its groups, and remains their target.
    Standby,
    /// It leaves its groups and their targets.
    Released,
    /// It has recovered, and remains a target until it has rejoined and its substitutes have left.
    Returning,
}

/// Precedes each heartbeat of a server that has a [`Stage`].
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct EvacuationReport {
    stage: Stage,
    /// The start delay for all servers if this evacuation was futile, and otherwise zero.
    start_delay: Duration,
}

/// A delay that has been raised until `expiry`.
#[derive(Clone, Copy, Default)]
struct RaisedDelay {
    delay: Duration,
    expiry: MonotonicTime,
}

impl RaisedDelay {
    fn get_delay(self, now: MonotonicTime) -> Duration {
        if now < self.expiry { self.delay } else { Duration::ZERO }
    }

    fn raise_delay(&mut self, delay: Duration, now: MonotonicTime, settings: &Settings) {
        if delay > Duration::ZERO && delay >= self.get_delay(now) {
            let expiry = now + settings.stabilization_delay * BACKOFF_TERM_FACTOR;
            *self = Self { delay, expiry };
        }
    }
}

/// The evacuation of this server.
struct OwnEvacuation {
    report: EvacuationReport,
    /// Of the evacuation, and then of the return.
    start_time: MonotonicTime,
    /// When the server was last an outlier.
    outlier_time: MonotonicTime,
    return_delay: Duration,
    /// The server has been no outlier at some tick since the start.
    has_recovered: bool,
}

impl OwnEvacuation {
    fn new(stage: Stage, return_delay: Duration, now: MonotonicTime) -> Self {
        Self {
            report: EvacuationReport { stage, start_delay: Duration::ZERO },
            start_time: now,
            outlier_time: now,
            return_delay,
            has_recovered: false,
        }
    }
}

pub(crate) struct Evacuations {
    server: MetadataServerId,
    /// As of each server's latest heartbeat. It includes this server.
    stages: BTreeMap<MetadataServerId, Stage>,
    /// These wait for the heartbeats that they precede.
    pending_stages: BTreeMap<MetadataServerId, Stage>,
    /// The servers whose stage is known. After a start, they include only this one.
    reported_servers: MetadataServerSet,
    process_start_time: MonotonicTime,
    own_evacuation: Option<OwnEvacuation>,
    /// For how long this server has been an outlier, less half of any pause in that.
    outlier_duration: Duration,
    update_time: MonotonicTime,
    start_delay: RaisedDelay,
    return_delay: RaisedDelay,
    /// For fault injection: this server counts as an outlier.
    pub(crate) simulates_outlier: bool,
}

impl Evacuations {
    /// `map` is the stored one. A restart ends an evacuation, because it may have removed the cause.
    pub(crate) fn new(server: MetadataServerId, map: &ClusterMap, now: MonotonicTime) -> Self {
        let is_standby = |entry: &GroupEntry| {
            !entry.has_member(server)
                && entry.targets.len() > map.replica_count
                && entry.members.len() >= map.replica_count
                && entry.targets[..map.replica_count].contains(&server)
        };
        let is_returning =
            map.active_version >= MIN_ACTIVE_VERSION && map.groups.iter().any(is_standby);
        Self {
            server,
            stages: BTreeMap::new(),
            pending_stages: BTreeMap::new(),
            reported_servers: server.into(),
            process_start_time: now,
            own_evacuation: is_returning
                .then(|| OwnEvacuation::new(Stage::Returning, Duration::ZERO, now)),
            outlier_duration: Duration::ZERO,
            update_time: now,
            start_delay: RaisedDelay::default(),
            return_delay: RaisedDelay::default(),
            simulates_outlier: false,
        }
    }

    pub(crate) fn get_stage(&self, server: MetadataServerId) -> Option<Stage> {
        self.stages.get(&server).copied()
    }

    /// Returns whether `server` should neither lead nor be a member.
    pub(crate) fn is_evacuated(&self, server: MetadataServerId) -> bool {
        matches!(self.get_stage(server), Some(Stage::Standby | Stage::Released))
    }

    /// Returns whether this server has just started, and has yet to learn the stage of `server`.
    pub(crate) fn awaits_stage(&self, server: MetadataServerId, settings: &Settings) -> bool {
        !self.reported_servers.contains(server)
            && self.update_time - self.process_start_time < settings.stabilization_delay
    }

    pub(crate) fn list_evacuated_servers(&self) -> MetadataServerSet {
        self.stages.keys().copied().filter(|&server| self.is_evacuated(server)).collect()
    }

    /// Returns whether `servers` have the count of copies and the spread over failure domains that a
    /// group could have with its evacuated `targets`.
    pub(crate) fn is_full_replacement(
        &self,
        servers: &[MetadataServerId],
        targets: &[MetadataServerId],
        map: &ClusterMap,
    ) -> bool {
        let get_domain = |server: &MetadataServerId| map.get_domain_index(*server);
        let domains = BTreeSet::from_iter(servers.iter().map(get_domain));
        let mut evacuated_targets = targets.iter().filter(|server| self.is_evacuated(**server));
        servers.len() >= map.replica_count
            && (domains.len() >= map.replica_count
                || evacuated_targets.all(|server| domains.contains(&get_domain(server))))
    }

    pub(crate) fn get_own_report(&self) -> Option<EvacuationReport> {
        self.own_evacuation.as_ref().map(|evacuation| evacuation.report)
    }

    pub(crate) fn record_report(
        &mut self,
        peer: MetadataServerId,
        report: EvacuationReport,
        now: MonotonicTime,
        settings: &Settings,
    ) {
        self.pending_stages.insert(peer, report.stage);
        self.start_delay.raise_delay(report.start_delay, now, settings);
    }

    pub(crate) fn record_heartbeat(&mut self, peer: MetadataServerId) {
        let stage = self.pending_stages.remove(&peer);
        self.reported_servers.insert(peer);
        self.set_stage(peer, stage);
    }

    fn set_stage(&mut self, server: MetadataServerId, stage: Option<Stage>) {
        match stage {
            Some(stage) => self.stages.insert(server, stage),
            None => self.stages.remove(&server),
        };
    }

    /// Advances this server's stage. Returns the stage if it is a new one.
    pub(crate) fn update_own_stage(
        &mut self,
        now: MonotonicTime,
        health: &Health,
        map: &ClusterMap,
        settings: &Settings,
    ) -> Option<Stage> {
        let is_outlier = (self.simulates_outlier || health.is_outlier(self.server))
            && map.active_version >= MIN_ACTIVE_VERSION
            && map.replica_count > 1;
        let elapsed_time =
            (now - std::mem::replace(&mut self.update_time, now)).min(settings.failure_timeout);
        if self.is_evacuated(self.server) {
            self.advance_evacuation(is_outlier, now, map, settings);
        } else {
            let unit = settings.stabilization_delay;
            let start_delay = self.start_delay.get_delay(now).max(unit * MIN_START_DELAY_FACTOR);
            self.outlier_duration = match is_outlier {
                true => (self.outlier_duration + elapsed_time).min(start_delay),
                false => self.outlier_duration.saturating_sub(elapsed_time / 2),
            };
            if self.outlier_duration >= start_delay && self.has_capacity(health, map) {
                self.start_evacuation(now, settings);
            } else {
                self.finish_return(now, map, settings);
            }
        }
        let previous_stage = self.get_stage(self.server);
        let stage = self.get_own_report().map(|report| report.stage);
        self.set_stage(self.server, stage);
        stage.filter(|_| stage != previous_stage)
    }

    fn has_capacity(&self, health: &Health, map: &ClusterMap) -> bool {
        let evacuated_servers = self.list_evacuated_servers().iter();
        evacuated_servers.filter(|&server| health.is_reachable(server)).count()
            < map.iterate_active_servers().count() / SERVERS_PER_EVACUATION
    }

    fn start_evacuation(&mut self, now: MonotonicTime, settings: &Settings) {
        let unit = settings.stabilization_delay;
        let return_delay = (self.return_delay.get_delay(now) * 2)
            .clamp(unit * MIN_RETURN_DELAY_FACTOR, unit * MAX_RETURN_DELAY_FACTOR);
        self.own_evacuation = Some(OwnEvacuation::new(Stage::Standby, return_delay, now));
    }

    fn advance_evacuation(
        &mut self,
        is_outlier: bool,
        now: MonotonicTime,
        map: &ClusterMap,
        settings: &Settings,
    ) {
        let Some(evacuation) = &mut self.own_evacuation else { return };
        let (unit, duration) = (settings.stabilization_delay, now - evacuation.start_time);
        if is_outlier {
            evacuation.outlier_time = now;
        } else if !std::mem::replace(&mut evacuation.has_recovered, true)
            && (duration < unit * PAYOFF_TIME_FACTOR || is_being_replaced(self.server, map))
        {
            evacuation.report.start_delay =
                (self.outlier_duration * 2).min(unit * MAX_START_DELAY_FACTOR);
        }
        self.start_delay.raise_delay(evacuation.report.start_delay, now, settings);
        if now - evacuation.outlier_time >= evacuation.return_delay {
            evacuation.report.stage = Stage::Returning;
            evacuation.start_time = now;
            self.outlier_duration = Duration::ZERO;
            self.return_delay.raise_delay(evacuation.return_delay, now, settings);
        } else if duration >= settings.rebuild_delay {
            evacuation.report.stage = Stage::Released;
        }
    }

    fn finish_return(&mut self, now: MonotonicTime, map: &ClusterMap, settings: &Settings) {
        let server = self.server;
        self.own_evacuation.take_if(|evacuation| {
            now - evacuation.start_time >= settings.rebuild_delay
                || (map.groups.iter().filter(|entry| entry.targets.contains(&server))).all(
                    |entry| entry.has_member(server) && entry.targets.len() <= map.replica_count,
                )
        });
    }
}

/// Returns whether `server` is a member of a group that has a substitute among its targets.
fn is_being_replaced(server: MetadataServerId, map: &ClusterMap) -> bool {
    map.groups.iter().any(|it| it.has_member(server) && it.targets.len() > map.replica_count)
}

impl Stage {
    /// Returns the line that `server` logs when it enters this stage.
    pub(crate) fn describe_start(self, server: MetadataServerId) -> String {
        let text = match self {
            Self::Standby => "answers much later than its peers, so its shards move away",
            Self::Released => "is still evacuated, and gives up the copies that have been replaced",
            Self::Returning => "is as fast as its peers again, so its shards return",
        };
        format!("server {server} {text}")
    }
}
