//! The peers whose responses arrive, but late. A fixed timeout would fail every attempt with them.

use std::time::Duration;

use varve_proto::limits::MAX_SHARD_COUNT;
use varve_proto::{MonotonicTime, ShardId, ShardSet};

/// A wait for a peer that is slow, but known to respond, lasts up to this multiple of its timeout.
/// With longer round trips, the connection itself times out.
pub(crate) const SLOW_PEER_FACTOR: u32 = 5;

/// A peer is slow from a response that took half of the timeout, until a faster one or for twice the
/// extended timeout. A peer that does not respond at all is not slow, so a failure costs no more time.
pub struct SlowPeers {
    shards: ShardSet,
    /// By shard index. Only the entries of `shards` apply.
    expiry_times: [MonotonicTime; MAX_SHARD_COUNT],
}

impl Default for SlowPeers {
    fn default() -> Self {
        Self { shards: ShardSet::EMPTY, expiry_times: [MonotonicTime::default(); MAX_SHARD_COUNT] }
    }
}

impl SlowPeers {
    #[inline]
    pub fn record_response(
        &mut self,
        peer: ShardId,
        latency: Duration,
        timeout: Duration,
        now: MonotonicTime,
    ) {
        if latency + latency < timeout {
            self.shards.remove(peer);
        } else {
            self.record_late_response(peer, timeout, now);
        }
    }

    pub fn record_late_response(&mut self, peer: ShardId, timeout: Duration, now: MonotonicTime) {
        self.shards.insert(peer);
        self.expiry_times[peer.to_index()] = now + timeout * (2 * SLOW_PEER_FACTOR);
    }

    pub fn list_shards(&self, now: MonotonicTime) -> ShardSet {
        self.shards.iter().filter(|peer| now < self.expiry_times[peer.to_index()]).collect()
    }

    /// Returns the time to wait for `peers`, which is `timeout` if none of them is slow.
    pub fn extend_timeout(
        &self,
        timeout: Duration,
        peers: ShardSet,
        now: MonotonicTime,
    ) -> Duration {
        timeout * if (self.list_shards(now) & peers).is_empty() { 1 } else { SLOW_PEER_FACTOR }
    }
}
