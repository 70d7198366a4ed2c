//! Which peers are reachable, and the check that a server passes before it serves.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use varve_proto::limits::MAX_SERVER_COUNT;
use varve_proto::{MonotonicTime, ServerId, ServerSet};
use varve_txn::Release;
use varve_txn::coverage::record_mark;

use crate::{Destination, LogRecord, LogVersion, PeerMessage, ProtocolError, Server};

/// Period of logging a peer's advancing mark, and of measuring the request rate.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// A server is slow if a log write is pending, and the latency is at least this, at each of
/// `SLOW_SAMPLE_COUNT` consecutive heartbeats.
const SLOW_LOG_LATENCY: Duration = Duration::from_millis(50);
const SLOW_SAMPLE_COUNT: u32 = 6;

/// What the placement of new directories considers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub request_rate: u64,
    pub free_bytes: u64,
    pub is_full: bool,
    /// An administrator has closed the server to new directories.
    pub is_closed: bool,
    /// Its log writes have been slow for some time.
    pub is_slow: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The latest mark of the receiver that the sender has seen.
    pub remembered: Option<LogVersion>,
    /// Sent only once the sender has passed the receiver's `remembered`, so that an old disk
    /// cannot overwrite the evidence against it.
    pub mark: Option<LogVersion>,
    pub is_serving: bool,
    pub usage: Usage,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    last_frame_time: MonotonicTime,
    usage: Usage,
    /// May be newer than the logged mark.
    mark: Option<LogVersion>,
    mark_log_time: MonotonicTime,
}

pub(crate) struct Membership {
    /// Servers 0 to the highest index that is configured or has ever connected. It only grows, and
    /// may lag behind a growing cluster, so a server outside it counts as unreachable.
    pub(crate) all_servers: ServerSet,
    /// The servers with which this one exchanges work, itself included. Empty unless it is serving.
    pub(crate) reachable: ServerSet,
    connected: ServerSet,
    /// Connected peers whose memory of this server matches the disk.
    verified: ServerSet,
    /// Verified peers that are serving.
    serving: ServerSet,
    /// By server index. This server's own element holds its usage.
    peers: Vec<Peer>,
    pub(crate) total_bytes: u64,
    /// When a starting server stops waiting for silent peers.
    start_deadline: MonotonicTime,
    /// Peers for which a starting server does not wait.
    absent: ServerSet,
    next_heartbeat: MonotonicTime,
    /// The time and the request count of the last rate sample.
    rate_sample: (MonotonicTime, u64),
    slow_sample_count: u32,
}

impl Membership {
    pub(crate) fn new(server: ServerId, server_count: usize) -> Self {
        Self {
            all_servers: ServerSet::from_count(server_count.max(server.to_index() + 1)),
            reachable: ServerSet::EMPTY,
            connected: ServerSet::EMPTY,
            verified: ServerSet::EMPTY,
            serving: ServerSet::EMPTY,
            peers: vec![Peer::default(); MAX_SERVER_COUNT],
            total_bytes: 0,
            start_deadline: MonotonicTime::NEVER,
            absent: ServerSet::EMPTY,
            next_heartbeat: MonotonicTime::default(),
            rate_sample: Default::default(),
            slow_sample_count: 0,
        }
    }

    pub(crate) fn is_connected(&self, peer: ServerId) -> bool {
        self.connected.contains(peer)
    }

    /// Makes the logged mark of `peer` the one that heartbeats present.
    pub(crate) fn forget_mark(&mut self, peer: ServerId) {
        self.peers.get_mut(peer.to_index()).and_then(|peer| peer.mark.take());
    }

    pub(crate) fn get_last_frame_time(&self, peer: ServerId) -> MonotonicTime {
        self.peers[peer.to_index()].last_frame_time
    }

    pub(crate) fn get_usage(&self, server: ServerId) -> Usage {
        self.peers[server.to_index()].usage
    }

    #[inline]
    pub(crate) fn is_full(&self, server: ServerId) -> bool {
        self.get_usage(server).is_full
    }

    pub(crate) fn get_next_deadline(&self) -> MonotonicTime {
        self.next_heartbeat.min(self.start_deadline)
    }
}

impl Server {
    pub fn set_disk_space(&mut self, free_bytes: u64, total_bytes: u64) {
        let usage = &mut self.membership.peers[self.id.to_index()].usage;
        usage.free_bytes = free_bytes;
        usage.is_full = free_bytes < self.settings.reserve_bytes;
        self.membership.total_bytes = total_bytes;
    }

    /// Closes this server to new directories, or opens it. The driver stores the setting.
    pub fn set_closed(&mut self, is_closed: bool) {
        self.membership.peers[self.id.to_index()].usage.is_closed = is_closed;
        self.send_heartbeats(self.membership.connected);
    }

    /// Records that the cluster has at least `server_count` servers.
    pub fn raise_server_count(&mut self, server_count: usize) {
        self.membership.all_servers =
            self.membership.all_servers | ServerSet::from_count(server_count);
    }

    /// Reports peers that were already silent for the start timeout while the log was replayed.
    /// The start waits for such a peer only if it connects.
    pub fn set_absent_peers(&mut self, peers: ServerSet) {
        self.membership.absent = peers - self.membership.connected;
    }

    /// Reports a new connection to `peer`, another server of the cluster, which may be new.
    pub fn connect_peer(&mut self, peer: ServerId) {
        assert!(
            peer != self.id && peer.to_index() < MAX_SERVER_COUNT,
            "server {peer} is not a peer"
        );
        self.raise_server_count(peer.to_index() + 1);
        self.disconnect_peer(peer);
        self.membership.connected.insert(peer);
        self.membership.absent.remove(peer);
        self.outbox.set_connected(Destination::Peer(peer), true);
        self.send_heartbeats(peer.into());
        self.send_snapshot_marker(peer.into());
    }

    pub fn disconnect_peer(&mut self, peer: ServerId) {
        let membership = &mut self.membership;
        if !membership.connected.contains(peer) {
            return;
        }
        for servers in
            [&mut membership.connected, &mut membership.verified, &mut membership.serving]
        {
            servers.remove(peer);
        }
        self.outbox.set_connected(Destination::Peer(peer), false);
        self.update_reachability(peer);
    }

    #[inline]
    pub(crate) fn record_peer_frame(&mut self, peer: ServerId) -> Result<(), ProtocolError> {
        if !self.membership.connected.contains(peer) {
            return Err(ProtocolError::Invalid("a frame came from a peer that is not connected"));
        }
        self.membership.peers[peer.to_index()].last_frame_time = self.now.monotonic;
        if !self.membership.reachable.contains(peer) {
            self.update_reachability(peer);
        }
        Ok(())
    }

    fn update_reachability(&mut self, peer: ServerId) {
        let silence = self.now.monotonic - self.membership.peers[peer.to_index()].last_frame_time;
        let is_reachable = self.is_serving()
            && self.membership.serving.contains(peer)
            && silence < self.settings.peer_timeout;
        if is_reachable == self.membership.reachable.contains(peer) {
            return;
        }
        if is_reachable {
            self.membership.reachable.insert(peer);
            self.engine.handle_peer_up(peer, &mut self.outbox);
        } else {
            self.membership.reachable.remove(peer);
            self.engine.handle_peer_down(peer, &mut self.outbox);
            self.tasks.wake_callers(peer);
        }
        self.run_ready_work();
    }

    fn send_heartbeats(&mut self, peers: ServerSet) {
        let own_mark = self.incarnations.get_own_mark(self.outbox.get_durable_position());
        for peer in peers.iter() {
            let heartbeat = Heartbeat {
                remembered: self.membership.peers[peer.to_index()]
                    .mark
                    .or(self.incarnations.get_peer_mark(peer)),
                mark: own_mark
                    .filter(|_| self.is_serving() && self.membership.verified.contains(peer)),
                is_serving: self.is_serving(),
                usage: self.membership.get_usage(self.id),
            };
            self.outbox.send_to_peers(peer, &PeerMessage::Heartbeat(heartbeat), Release::Now);
        }
    }

    pub(crate) fn handle_heartbeat(&mut self, peer: ServerId, heartbeat: &Heartbeat) {
        if let Some(Err(error)) =
            heartbeat.remembered.map(|mark| self.incarnations.check_mark(peer, mark))
        {
            // A starting peer may itself be on a wrong disk, and must not stop every serving one.
            // If it passes its own check, it repeats the evidence before it sends any work.
            if self.is_serving() && !heartbeat.is_serving {
                return record_mark("evidence_of_starting_peer_deferred");
            }
            record_mark("old_disk_refused");
            self.fatal_error = Some(error);
            self.membership.reachable = ServerSet::EMPTY;
            return;
        }
        self.membership.peers[peer.to_index()].usage = heartbeat.usage;
        if let Some(mark) = heartbeat.mark {
            self.remember_mark(peer, mark);
        }
        if !self.membership.verified.contains(peer) {
            self.membership.verified.insert(peer);
            self.send_heartbeats(peer.into());
        }
        if heartbeat.is_serving {
            self.membership.serving.insert(peer);
        }
        self.start_serving_when_ready();
        self.update_reachability(peer);
    }

    fn remember_mark(&mut self, peer: ServerId, mark: LogVersion) {
        let (state, logged) =
            (&mut self.membership.peers[peer.to_index()], self.incarnations.get_peer_mark(peer));
        state.mark = Some(mark);
        let is_new_incarnation = logged.is_none_or(|logged| logged.incarnation != mark.incarnation);
        if is_new_incarnation
            || (logged != Some(mark) && self.now.monotonic - state.mark_log_time >= SAMPLE_INTERVAL)
        {
            state.mark_log_time = self.now.monotonic;
            self.log_record(LogRecord::PeerSeen { peer, mark });
        }
    }

    pub(crate) fn begin_start_check(&mut self) {
        self.raise_server_count(self.incarnations.get_seen_server_count());
        self.membership.start_deadline = self.now.monotonic + self.settings.start_timeout;
        self.membership.rate_sample.0 = self.now.monotonic;
    }

    pub(crate) fn start_serving_when_ready(&mut self) {
        if self.is_serving() || self.fatal_error.is_some() {
            return;
        }
        let membership = &mut self.membership;
        if self.now.monotonic >= membership.start_deadline
            || (membership.verified | membership.absent | self.id.into())
                .contains_all(membership.all_servers)
        {
            membership.start_deadline = MonotonicTime::NEVER;
        }
        if membership.start_deadline != MonotonicTime::NEVER
            || self.incarnations.get_own_mark(self.outbox.get_durable_position()).is_none()
        {
            return;
        }
        membership.reachable.insert(self.id);
        self.send_heartbeats(self.membership.connected);
        for peer in self.membership.serving.iter() {
            self.update_reachability(peer);
        }
    }

    fn sample_log_latency(&mut self) {
        let is_slow = self.outbox.get_durable_position() < self.outbox.get_end_position()
            && self.outbox.get_log_latency() >= SLOW_LOG_LATENCY;
        let count = &mut self.membership.slow_sample_count;
        *count = if is_slow { count.saturating_add(1) } else { 0 };
        self.membership.peers[self.id.to_index()].usage.is_slow = *count >= SLOW_SAMPLE_COUNT;
    }

    /// Sends heartbeats when they are due, and finds silent peers.
    pub(crate) fn check_peers(&mut self) {
        self.start_serving_when_ready();
        let now = self.now.monotonic;
        if now < self.membership.next_heartbeat {
            return;
        }
        self.membership.next_heartbeat = now + self.settings.heartbeat_interval;
        let (sample_time, sample_count) = self.membership.rate_sample;
        if now - sample_time >= SAMPLE_INTERVAL {
            let count = self.counters.change_count + self.counters.query_count;
            self.membership.peers[self.id.to_index()].usage.request_rate =
                ((count - sample_count) as f64 / (now - sample_time).as_secs_f64()) as u64;
            self.membership.rate_sample = (now, count);
        }
        self.sample_log_latency();
        self.send_heartbeats(self.membership.connected);
        for peer in self.membership.serving.iter() {
            self.update_reachability(peer);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, ServerState, Settings};

    #[test]
    fn start_waits_for_every_peer_that_is_not_absent() {
        let is_waiting = |absent: &[u8], connected: &[u8]| {
            let config =
                Config { server: ServerId(0), server_count: 3, settings: Settings::default() };
            let mut server = Server::new(config, ServerState::create_empty());
            server.begin_start_check();
            server.set_absent_peers(absent.iter().copied().map(ServerId).collect());
            connected.iter().for_each(|&peer| server.connect_peer(ServerId(peer)));
            server.start_serving_when_ready();
            server.membership.start_deadline != MonotonicTime::NEVER
        };
        assert!(!is_waiting(&[1, 2], &[]));
        assert!(is_waiting(&[1], &[]));
        assert!(is_waiting(&[1, 2], &[2]));
    }
}
