//! Which peers are reachable, and the check that a shard passes before it serves.
//!
//! A shard detects no failure and sends nothing periodically. Its server's heartbeat carries its
//! [`ShardReport`], and its server tells it the [`Reachability`] of the others.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use varve_proto::limits::MAX_SHARD_COUNT;
use varve_proto::{LogPosition, MonotonicTime, ShardId, ShardSet};
use varve_txn::SendPolicy;
use varve_txn::coverage::record_mark;

use crate::incarnation::Incarnations;
use crate::outbox::Outbox;
use crate::{
    Config, CopySource, Destination, FatalError, LogRecord, LogVersion, PeerMessage, ProtocolError,
};

/// Period of logging a peer's log version, and of measuring the request rate.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// A shard is slow if a log write is pending, and the latency is at least this, at each of
/// `SLOW_SAMPLE_COUNT` consecutive reports.
const SLOW_LOG_LATENCY: Duration = Duration::from_millis(50);
const SLOW_SAMPLE_COUNT: u32 = 6;

/// What the placement of new directories considers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub request_rate: u64,
    pub free_bytes: u64,
    pub is_full: bool,
    /// An administrator has closed the shard to new directories.
    pub is_closed: bool,
    /// Its log writes have been slow for some time.
    pub is_slow: bool,
}

/// What a serving shard tells all others.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardReport {
    pub(crate) version: LogVersion,
    usage: Usage,
}

impl ShardReport {
    /// Returns the clients' requests per second.
    pub fn get_request_rate(&self) -> u64 {
        self.usage.request_rate
    }
}

/// The result of a server's failure detection.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Reachability {
    /// These count as down, until a frame arrives from them.
    pub unresponsive: ShardSet,
    /// These have been unresponsive for a shorter time. They get no new directory.
    pub suspect: ShardSet,
    /// Another server will lead a shard that is down.
    pub has_replicas: bool,
}

/// Sent when a link opens, and when one of its ends passes a check or begins to serve.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handshake {
    /// The latest version of the receiver's log that the sender has seen.
    pub last_seen_version: Option<LogVersion>,
    /// Above the receiver's sequence numbers that the sender had seen when the link opened.
    pub sequence_bound: u64,
    /// The sender's own version. It is sent only once the sender has checked the receiver's
    /// `last_seen_version`, so that an old disk cannot overwrite the version that exposes it.
    pub version: Option<LogVersion>,
    pub is_serving: bool,
    pub usage: Usage,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    /// Since when it has been unreachable, if it is.
    down_time: MonotonicTime,
    usage: Usage,
    /// May be newer than the logged version.
    version: Option<LogVersion>,
    version_log_time: MonotonicTime,
    sequence_bound: u64,
}

pub(crate) struct Membership {
    shard: ShardId,
    report_interval: Duration,
    request_timeout: Duration,
    start_timeout: Duration,
    incarnations: Incarnations,
    /// Shards 0 to the highest index that is configured or has ever connected. It only grows, and
    /// may lag behind a growing cluster, so a shard outside it counts as unreachable.
    all_shards: ShardSet,
    /// The shards with which this one exchanges work, itself included. Empty unless it is serving.
    reachable: ShardSet,
    reachability: Reachability,
    connected: ShardSet,
    /// Connected peers whose `Handshake::last_seen_version` has passed `check_version`.
    verified: ShardSet,
    /// Verified peers that are serving.
    serving: ShardSet,
    /// By shard index. This shard's own element holds its usage.
    peers: Vec<Peer>,
    total_bytes: u64,
    /// When a starting shard stops waiting for unresponsive peers.
    start_deadline: MonotonicTime,
    /// Peers for which a starting shard does not wait.
    absent: ShardSet,
    /// On a copied disk, a starting shard waits even for absent and unresponsive peers.
    copy_source: Option<CopySource>,
    next_usage_update: MonotonicTime,
    /// The time and the request count of the last rate sample.
    rate_sample: (MonotonicTime, u64),
    slow_sample_count: u32,
    /// The peers that have answered a stat or a rank request after its timeout.
    slow_callees: varve_txn::SlowPeers,
}

impl Membership {
    pub(crate) fn new(config: &Config, incarnations: Incarnations) -> Self {
        Self {
            shard: config.shard,
            report_interval: config.settings.report_interval,
            request_timeout: config.settings.request_timeout,
            start_timeout: config.settings.start_timeout,
            incarnations,
            all_shards: ShardSet::from_count(config.shard_count.max(config.shard.to_index() + 1)),
            reachable: ShardSet::EMPTY,
            reachability: Reachability::default(),
            connected: ShardSet::EMPTY,
            verified: ShardSet::EMPTY,
            serving: ShardSet::EMPTY,
            peers: vec![Peer::default(); MAX_SHARD_COUNT],
            total_bytes: 0,
            start_deadline: MonotonicTime::NEVER,
            absent: ShardSet::EMPTY,
            copy_source: None,
            next_usage_update: MonotonicTime::default(),
            rate_sample: Default::default(),
            slow_sample_count: 0,
            slow_callees: Default::default(),
        }
    }

    #[inline]
    pub(crate) fn get_all_shards(&self) -> ShardSet {
        self.all_shards
    }

    #[inline]
    pub(crate) fn get_reachable(&self) -> ShardSet {
        self.reachable
    }

    #[inline]
    pub(crate) fn is_reachable(&self, shard: ShardId) -> bool {
        self.reachable.contains(shard)
    }

    #[inline]
    pub(crate) fn is_serving(&self) -> bool {
        self.is_reachable(self.shard)
    }

    pub(crate) fn get_serving_peers(&self) -> ShardSet {
        self.serving
    }

    pub(crate) fn is_connected(&self, peer: ShardId) -> bool {
        self.connected.contains(peer)
    }

    pub(crate) fn get_incarnations(&self) -> &Incarnations {
        &self.incarnations
    }

    /// For replay.
    pub(crate) fn get_incarnations_mut(&mut self) -> &mut Incarnations {
        &mut self.incarnations
    }

    pub(crate) fn set_reachability(&mut self, reachability: Reachability) {
        self.reachability = reachability;
    }

    pub(crate) fn has_replicas(&self) -> bool {
        self.reachability.has_replicas
    }

    pub(crate) fn is_suspect(&self, peer: ShardId) -> bool {
        self.reachability.suspect.contains(peer)
    }

    /// Returns until when requests wait for a successor of the unreachable `peer`. Refusing them
    /// would only make their clients repeat them.
    pub(crate) fn get_failover_deadline(&self, peer: ShardId) -> MonotonicTime {
        if self.reachability.has_replicas && self.all_shards.contains(peer) {
            self.peers[peer.to_index()].down_time + self.request_timeout
        } else {
            MonotonicTime::default()
        }
    }

    pub(crate) fn record_late_response(&mut self, peer: ShardId, now: MonotonicTime) {
        self.slow_callees.record_late_response(peer, self.request_timeout, now);
    }

    /// Returns the deadline of a call to `peer`. It is later than `timeout` after a late response.
    pub(crate) fn compute_call_deadline(
        &self,
        peer: ShardId,
        timeout: Duration,
        now: MonotonicTime,
    ) -> MonotonicTime {
        now + self.slow_callees.extend_timeout(timeout, peer.into(), now)
    }

    pub(crate) fn get_usage(&self, shard: ShardId) -> Usage {
        self.peers[shard.to_index()].usage
    }

    fn get_own_usage(&mut self) -> &mut Usage {
        &mut self.peers[self.shard.to_index()].usage
    }

    pub(crate) fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    #[inline]
    pub(crate) fn is_full(&self, shard: ShardId) -> bool {
        self.get_usage(shard).is_full
    }

    pub(crate) fn get_next_deadline(&self) -> MonotonicTime {
        self.next_usage_update.min(self.start_deadline)
    }

    pub(crate) fn set_disk_space(&mut self, free_bytes: u64, total_bytes: u64, is_full: bool) {
        let usage = self.get_own_usage();
        usage.free_bytes = free_bytes;
        usage.is_full = is_full;
        self.total_bytes = total_bytes;
    }

    pub(crate) fn set_closed(&mut self, is_closed: bool, outbox: &mut Outbox) {
        self.get_own_usage().is_closed = is_closed;
        self.send_handshakes(self.connected, outbox);
    }

    pub(crate) fn raise_shard_count(&mut self, shard_count: usize) {
        self.all_shards = self.all_shards | ShardSet::from_count(shard_count);
    }

    pub(crate) fn set_absent_peers(&mut self, peers: ShardSet) {
        self.absent = peers - self.connected;
    }

    pub(crate) fn mark_disk_copied(&mut self, source: CopySource) {
        self.copy_source = Some(source);
    }

    pub(crate) fn connect_peer(&mut self, peer: ShardId, sequence_bound: u64, outbox: &mut Outbox) {
        assert!(
            peer != self.shard && peer.to_index() < MAX_SHARD_COUNT,
            "shard {peer} is not a peer"
        );
        self.raise_shard_count(peer.to_index() + 1);
        self.connected.insert(peer);
        self.peers[peer.to_index()].sequence_bound = sequence_bound;
        self.absent.remove(peer);
        outbox.set_connected(Destination::Peer(peer), true);
        self.send_handshakes(peer.into(), outbox);
    }

    pub(crate) fn disconnect_peer(&mut self, peer: ShardId, outbox: &mut Outbox) {
        // No further report would cause that.
        self.log_latest_version(peer, outbox);
        self.connected.remove(peer);
        self.verified.remove(peer);
        self.serving.remove(peer);
        outbox.set_connected(Destination::Peer(peer), false);
    }

    #[inline]
    pub(crate) fn record_frame(&mut self, peer: ShardId) -> Result<(), ProtocolError> {
        if !self.connected.contains(peer) {
            return Err(ProtocolError::Invalid("a frame came from a peer that is not connected"));
        }
        self.reachability.unresponsive.remove(peer);
        Ok(())
    }

    /// Recomputes whether `peer` is reachable, and returns whether that has changed.
    pub(crate) fn update_reachability(&mut self, peer: ShardId, now: MonotonicTime) -> bool {
        let was_reachable = self.is_reachable(peer);
        let is_reachable = self.is_serving()
            && self.serving.contains(peer)
            && !self.reachability.unresponsive.contains(peer);
        if is_reachable {
            self.reachable.insert(peer);
        } else if was_reachable {
            self.peers[peer.to_index()].down_time = now;
            self.reachable.remove(peer);
        }
        is_reachable != was_reachable
    }

    fn get_own_version(&self, outbox: &Outbox) -> Option<LogVersion> {
        self.incarnations
            .get_own_version(outbox.get_durable_position(), outbox.get_last_transaction_end())
    }

    fn send_handshakes(&self, peers: ShardSet, outbox: &mut Outbox) {
        let own_version = self.get_own_version(outbox);
        for peer in peers.iter() {
            let logged_version = self.incarnations.get_peer_version(peer);
            let handshake = Handshake {
                last_seen_version: self.peers[peer.to_index()].version.or(logged_version),
                sequence_bound: self.peers[peer.to_index()].sequence_bound,
                version: own_version.filter(|_| self.is_serving() && self.verified.contains(peer)),
                is_serving: self.is_serving(),
                usage: self.get_usage(self.shard),
            };
            outbox.send_to_peers(peer, &PeerMessage::Handshake(handshake), SendPolicy::Immediate);
        }
    }

    /// Does nothing more than once per `report_interval`. `request_count` is the total since the start.
    pub(crate) fn update_usage(&mut self, request_count: u64, now: MonotonicTime, outbox: &Outbox) {
        if now < self.next_usage_update {
            return;
        }
        self.next_usage_update = now + self.report_interval;
        let (sample_time, sample_count) = self.rate_sample;
        if now - sample_time >= SAMPLE_INTERVAL {
            self.get_own_usage().request_rate =
                ((request_count - sample_count) as f64 / (now - sample_time).as_secs_f64()) as u64;
            self.rate_sample = (now, request_count);
        }
        let is_slow = outbox.get_durable_position() < outbox.get_end_position()
            && outbox.get_log_latency() >= SLOW_LOG_LATENCY;
        self.slow_sample_count = if is_slow { self.slow_sample_count.saturating_add(1) } else { 0 };
        self.get_own_usage().is_slow = self.slow_sample_count >= SLOW_SAMPLE_COUNT;
    }

    pub(crate) fn create_report(&self, outbox: &Outbox) -> Option<ShardReport> {
        let version = self.get_own_version(outbox).filter(|_| self.is_serving())?;
        Some(ShardReport { version, usage: self.get_usage(self.shard) })
    }

    /// Without replicas, sends the version at `position`, which is becoming durable, ahead of the
    /// messages that wait for it. A peer's log thus depends on no position that it has not recorded.
    pub(crate) fn send_durable_version(&self, position: LogPosition, outbox: &mut Outbox) {
        if self.has_replicas() || !self.is_serving() {
            return;
        }
        let peers = outbox.list_awaiting_peers(position) - self.shard.into();
        let version =
            self.incarnations.get_own_version(position, outbox.get_last_transaction_end());
        if let Some(version) = version {
            let message = PeerMessage::DurableVersion(version);
            outbox.send_to_peers(peers, &message, SendPolicy::Immediate);
        }
    }

    pub(crate) fn handle_durable_version(
        &mut self,
        peer: ShardId,
        version: LogVersion,
        now: MonotonicTime,
        outbox: &mut Outbox,
    ) {
        self.handle_report(peer, ShardReport { version, usage: self.get_usage(peer) }, now, outbox);
        self.log_latest_version(peer, outbox);
    }

    /// Only a handshake introduces an incarnation, so that an old disk cannot overwrite the version
    /// that exposes it. A report may be older than that handshake.
    pub(crate) fn handle_report(
        &mut self,
        peer: ShardId,
        report: ShardReport,
        now: MonotonicTime,
        outbox: &mut Outbox,
    ) {
        if self.verified.contains(peer)
            && let Some(known) = self.peers[peer.to_index()].version
            && known.incarnation == report.version.incarnation
            && known.position <= report.version.position
        {
            self.peers[peer.to_index()].usage = report.usage;
            self.record_peer_version(peer, report.version, now, outbox);
        }
    }

    /// Fails if `handshake` proves that this shard's disk is old. `next_sequence` is its own.
    pub(crate) fn handle_handshake(
        &mut self,
        peer: ShardId,
        handshake: &Handshake,
        next_sequence: u64,
        now: MonotonicTime,
        outbox: &mut Outbox,
    ) -> Result<(), FatalError> {
        // Such a peer is itself on an old copy, and remembers a history that was given up on purpose.
        let predates_replacement = next_sequence.saturating_sub(handshake.sequence_bound)
            >= crate::Replacement::SEQUENCE_GAP;
        if let Some(version) = handshake.last_seen_version.filter(|_| !predates_replacement)
            && let Err(error) = self.incarnations.check_version(peer, version)
        {
            // A starting peer may itself be on a wrong disk, and must not stop every serving one.
            // If it passes its own check, it sends the version again before any transaction.
            if self.is_serving() && !handshake.is_serving {
                record_mark("evidence_of_starting_peer_deferred");
                return Ok(());
            }
            record_mark("old_disk_refused");
            return Err(error);
        }
        self.peers[peer.to_index()].usage = handshake.usage;
        if let Some(version) = handshake.version {
            self.record_peer_version(peer, version, now, outbox);
        }
        if !self.verified.contains(peer) {
            self.verified.insert(peer);
            self.send_handshakes(peer.into(), outbox);
        }
        if handshake.is_serving {
            self.serving.insert(peer);
        }
        Ok(())
    }

    /// Logs a new incarnation at once, and a new position at most once per `SAMPLE_INTERVAL`.
    fn record_peer_version(
        &mut self,
        peer: ShardId,
        version: LogVersion,
        now: MonotonicTime,
        outbox: &mut Outbox,
    ) {
        let logged = self.incarnations.get_peer_version(peer);
        let state = &mut self.peers[peer.to_index()];
        state.version = Some(version);
        let is_new_incarnation =
            logged.is_none_or(|logged| logged.incarnation != version.incarnation);
        if is_new_incarnation
            || (logged != Some(version) && now - state.version_log_time >= SAMPLE_INTERVAL)
        {
            state.version_log_time = now;
            self.log_peer_version(peer, version, outbox);
        }
    }

    /// Logs the latest version of `peer` that this shard has received, unless it is logged.
    pub(crate) fn log_latest_version(&mut self, peer: ShardId, outbox: &mut Outbox) {
        if let Some(version) = self.peers[peer.to_index()].version
            && self.incarnations.get_peer_version(peer) != Some(version)
        {
            self.log_peer_version(peer, version, outbox);
        }
    }

    fn log_peer_version(&mut self, peer: ShardId, version: LogVersion, outbox: &mut Outbox) {
        self.incarnations.set_peer_version(peer, version);
        outbox.append_record(&LogRecord::PeerSeen { peer, mark: version });
    }

    /// Makes `version` the `last_seen_version` for `peer`. Returns false if `peer` is connected.
    pub(crate) fn fence_peer(
        &mut self,
        peer: ShardId,
        version: LogVersion,
        outbox: &mut Outbox,
    ) -> bool {
        if peer == self.shard || self.is_connected(peer) {
            return false;
        }
        if let Some(state) = self.peers.get_mut(peer.to_index()) {
            state.version = None;
        }
        self.log_peer_version(peer, version, outbox);
        true
    }

    /// Logs the start of `incarnation`, and begins to wait for the peers' handshakes.
    pub(crate) fn start_incarnation(
        &mut self,
        incarnation: u64,
        now: MonotonicTime,
        outbox: &mut Outbox,
    ) {
        self.incarnations.begin_incarnation(incarnation, outbox.get_end_position());
        outbox.append_record(&LogRecord::Started { incarnation });
        outbox.mark_transaction_end();
        outbox.request_flush();
        self.raise_shard_count(self.incarnations.get_seen_shard_count());
        self.start_deadline = now + self.start_timeout;
        self.rate_sample.0 = now;
        self.peers.iter_mut().for_each(|peer| peer.down_time = now);
    }

    /// Starts serving once the `Started` record is durable and every peer is verified, absent or
    /// timed out. Returns whether this call started it.
    pub(crate) fn try_start_serving(
        &mut self,
        now: MonotonicTime,
        outbox: &mut Outbox,
    ) -> Result<bool, FatalError> {
        if self.is_serving() {
            return Ok(false);
        }
        let unverified = self.all_shards - self.verified - self.shard.into();
        if now >= self.start_deadline || self.absent.contains_all(unverified) {
            self.start_deadline = MonotonicTime::NEVER;
        }
        if self.start_deadline != MonotonicTime::NEVER
            || (self.copy_source.is_some() && !unverified.is_empty())
            || self.get_own_version(outbox).is_none()
        {
            return Ok(false);
        } else if self.copy_source == Some(CopySource::RunningServer) && !self.has_replicas() {
            return Err(FatalError::UnprovenCopy);
        }
        self.reachable.insert(self.shard);
        self.send_handshakes(self.connected, outbox);
        Ok(true)
    }

    pub(crate) fn stop_serving(&mut self) {
        self.reachable = ShardSet::EMPTY;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Settings;

    #[test]
    fn start_waits_for_every_peer_that_is_not_absent() {
        let is_waiting = |absent: &[u8], connected: &[u8]| {
            let config =
                Config { shard: ShardId(0), shard_count: 3, settings: Settings::default() };
            let now = MonotonicTime::default();
            let mut outbox = Outbox::new(config.shard, Default::default(), &config.settings);
            let mut membership = Membership::new(&config, Incarnations::default());
            membership.start_incarnation(1, now, &mut outbox);
            let position = outbox.take_log_batch(&mut Vec::new());
            outbox.set_durable_position(position);
            membership.set_absent_peers(absent.iter().copied().map(ShardId).collect());
            for &peer in connected {
                membership.connect_peer(ShardId(peer), 0, &mut outbox);
            }
            !membership.try_start_serving(now, &mut outbox).unwrap()
        };
        assert!(!is_waiting(&[1, 2], &[]));
        assert!(is_waiting(&[1], &[]));
        assert!(is_waiting(&[1, 2], &[2]));
    }
}
