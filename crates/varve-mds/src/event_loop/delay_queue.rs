//! Frames that an injected link delay holds back.

use std::collections::VecDeque;
use std::time::Duration;

use varve_host::Endpoint;
use varve_net::LinkDelay;
use varve_proto::MonotonicTime;

#[derive(Default)]
pub(super) struct DelayQueue {
    delay: Duration,
    /// With their arrival times.
    frames: VecDeque<(MonotonicTime, Vec<u8>)>,
}

impl DelayQueue {
    pub(super) fn set_delay(&mut self, link: LinkDelay, endpoint: Endpoint) {
        let is_affected = matches!(endpoint, Endpoint::Peer(peer, _) if link.peers.contains(peer));
        self.delay = if is_affected { link.delay } else { Duration::ZERO };
    }

    /// Returns whether frames must pass through this queue.
    #[inline]
    pub(super) fn is_active(&self) -> bool {
        !self.delay.is_zero() || !self.frames.is_empty()
    }

    pub(super) fn push_frame(&mut self, now: MonotonicTime, frame: &[u8]) {
        self.frames.push_back((now, frame.to_vec()));
    }

    pub(super) fn get_next_deadline(&self) -> MonotonicTime {
        self.frames.front().map_or(MonotonicTime::NEVER, |(arrival, _)| *arrival + self.delay)
    }

    pub(super) fn pop_due_frame(&mut self, now: MonotonicTime) -> Option<Vec<u8>> {
        let is_due = self.get_next_deadline() <= now;
        self.frames.pop_front_if(|_| is_due).map(|(_, frame)| frame)
    }
}
