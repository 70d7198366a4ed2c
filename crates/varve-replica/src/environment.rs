//! What all parts of a replicator share: the clock, the health of servers and the effect queue.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use varve_proto::codec::encode_value;
use varve_proto::{MetadataServerId, MonotonicTime};

use crate::connectivity::Connectivity;
use crate::disk_monitor::{DiskMonitor, WriteNumber};
use crate::effect::StateKey;
use crate::evacuation::Evacuations;
use crate::health::Health;
use crate::message::Body;
use crate::storage::StorageReports;
use crate::{ClusterMap, Effect, Message, Settings, Write};

pub(crate) struct Environment {
    pub(crate) server: MetadataServerId,
    pub(crate) settings: Settings,
    pub(crate) now: MonotonicTime,
    pub(crate) random: fastrand::Rng,
    /// The latest map that this server knows.
    pub(crate) map: Arc<ClusterMap>,
    pub(crate) connectivity: Connectivity,
    pub(crate) health: Health,
    pub(crate) evacuations: Evacuations,
    pub(crate) disk: DiskMonitor,
    pub(crate) storage: StorageReports,
    /// Of all archives, deleted ones included.
    pub(crate) segment_count: u64,
    pub(crate) effects: VecDeque<Effect>,
    /// Messages from this server to itself.
    pub(crate) loopback: VecDeque<Body>,
}

impl Environment {
    /// Drops the message if `peer` is not connected.
    pub(crate) fn send_message(&mut self, peer: MetadataServerId, body: Body) {
        if peer == self.server {
            self.loopback.push_back(body);
        } else if self.health.is_connected(peer) {
            self.effects.push_back(Effect::Send { peer, message: Message(body) });
        }
    }

    pub(crate) fn broadcast_message(&mut self, body: &Body) {
        for peer in self.health.iterate_connected_peers() {
            self.effects.push_back(Effect::Send { peer, message: Message(body.clone()) });
        }
    }

    pub(crate) fn log_event(&mut self, is_warning: bool, text: String) {
        self.effects.push_back(Effect::LogEvent { is_warning, text });
    }

    pub(crate) fn start_write(&mut self, write: Write) -> WriteNumber {
        self.effects.push_back(Effect::Write(write));
        self.disk.start_write(self.now)
    }

    pub(crate) fn write_state(&mut self, key: StateKey, value: &impl Serialize) -> WriteNumber {
        self.start_write(Write::State { key: key.to_number(), bytes: encode_value(value).into() })
    }

    /// Returns whether `server` should be given replicas and leaderships.
    pub(crate) fn is_eligible(&self, server: MetadataServerId) -> bool {
        self.health.is_stable(server, self.now) && !self.evacuations.is_evacuated(server)
    }

    /// Returns whether `peer` can reach a quorum of the voters.
    pub(crate) fn can_change_map(&self, peer: MetadataServerId) -> bool {
        let Self { health, connectivity, .. } = self;
        // If the voters have failed, `peer` reports that before this server gives up its own quorum.
        if !health.has_quorum(self.server) {
            return self
                .map
                .has_quorum(|voter| connectivity.is_heard_by(voter, peer) == Some(true));
        }
        // This server's own connections show a failure earlier than any report does.
        health.has_quorum(peer)
            && connectivity.hears_quorum(&self.map)
            && self.map.has_quorum(|voter| {
                voter == self.server
                    || (health.is_connected(voter) && !health.is_server_stopping(voter))
            })
    }

    /// Returns the time since `start` during which this server could have noticed progress.
    pub(crate) fn measure_wait(&self, start: MonotonicTime) -> Duration {
        self.health.measure_wait(start, self.now, &self.settings)
    }
}
