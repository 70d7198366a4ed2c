//! Pacing: a packet costs both ends several times more CPU than a request, so busy connections send
//! fewer and fuller packets. See `journal/client-cost.md`.
//!
//! Calls are held until they are a fixed share of the requests that the server has yet to answer,
//! over all its shards.
//! The delay is therefore a fraction of the latency that those requests have anyway, and a
//! connection with few requests in progress has none.

use std::time::Duration;

use smallvec::SmallVec;
use varve_proto::{MonotonicTime, ShardId};

/// A packet is sent once it has one call for this many unanswered requests.
const UNANSWERED_PER_QUEUED_CALL: usize = 2;

/// Calls may wait this long, or for `LATENCY_FACTOR` times the server's reply latency if that is
/// longer. A saturated server replies once per iteration, and more packets only slow it further.
const BASE_FRAME_DELAY: Duration = Duration::from_millis(2);
const LATENCY_FACTOR: u32 = 2;

/// The latency of a server's fastest recent replies. It falls at once and rises by a quarter per
/// frame, so that requests which wait for a lock do not delay the others.
#[derive(Default)]
struct ReplyLatency {
    estimate: Duration,
    /// Of the calls that the current frame answers.
    latest_send_time: Option<MonotonicTime>,
}

impl ReplyLatency {
    #[inline]
    fn record_reply(&mut self, send_time: MonotonicTime) {
        self.latest_send_time = self.latest_send_time.max(Some(send_time));
    }

    fn end_frame(&mut self, now: MonotonicTime) {
        if let Some(send_time) = self.latest_send_time.take() {
            let limit = self.estimate.max(BASE_FRAME_DELAY / LATENCY_FACTOR) * 5 / 4;
            self.estimate = limit.min(now - send_time);
        }
    }

    fn get_frame_delay(&self) -> Duration {
        BASE_FRAME_DELAY.max(self.estimate * LATENCY_FACTOR)
    }
}

/// Decides when the queued calls of one connection are sent.
pub(super) struct Pacer {
    max_delay: Duration,
    /// Calls queued since the last packet.
    queued_count: usize,
    unanswered_counts: SmallVec<[(ShardId, usize); 4]>,
    /// Of the last packet.
    send_time: MonotonicTime,
    reply_latency: ReplyLatency,
}

impl Pacer {
    pub(super) fn new(max_delay: Duration) -> Self {
        Self {
            max_delay,
            queued_count: 0,
            unanswered_counts: SmallVec::new(),
            send_time: MonotonicTime::default(),
            reply_latency: ReplyLatency::default(),
        }
    }

    #[inline]
    pub(super) fn add_queued_call(&mut self) {
        self.queued_count += 1;
    }

    #[inline]
    pub(super) fn record_packet(&mut self, now: MonotonicTime) {
        (self.queued_count, self.send_time) = (0, now);
    }

    /// Call it only for replies that needed no other server: a slow peer must not delay the calls
    /// that avoid it.
    #[inline]
    pub(super) fn record_reply(&mut self, send_time: MonotonicTime) {
        self.reply_latency.record_reply(send_time);
    }

    /// Ends a frame to or from `shard`.
    #[inline]
    pub(super) fn set_unanswered_count(
        &mut self,
        shard: ShardId,
        count: usize,
        now: MonotonicTime,
    ) {
        self.reply_latency.end_frame(now);
        match self.unanswered_counts.iter_mut().find(|(known_shard, _)| *known_shard == shard) {
            Some((_, unanswered_count)) => *unanswered_count = count,
            None => self.unanswered_counts.push((shard, count)),
        }
    }

    pub(super) fn remove_shard(&mut self, shard: ShardId) {
        self.unanswered_counts.retain(|(known_shard, _)| *known_shard != shard);
    }

    #[inline]
    pub(super) fn is_packet_due(&self) -> bool {
        let unanswered_count: usize = self.unanswered_counts.iter().map(|(_, count)| count).sum();
        self.queued_count * UNANSWERED_PER_QUEUED_CALL >= unanswered_count
    }

    /// Returns when the queued calls are sent even if no packet is due.
    #[inline]
    pub(super) fn get_flush_time(&self) -> MonotonicTime {
        self.send_time + self.reply_latency.get_frame_delay().min(self.max_delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frame_delay_rises_only_while_every_reply_is_slow() {
        let mut latency = ReplyLatency::default();
        let mut receive_frame = |reply_milliseconds: &[u64]| {
            let get_time = |milliseconds| MonotonicTime(0) + Duration::from_millis(milliseconds);
            reply_milliseconds.iter().for_each(|age| latency.record_reply(get_time(5000 - age)));
            latency.end_frame(get_time(5000));
            latency.get_frame_delay().as_millis()
        };
        assert_eq!(receive_frame(&[2000]), 2);
        assert_eq!((0..20).map(|_| receive_frame(&[10, 2000])).last(), Some(20));
        assert_eq!(receive_frame(&[]), 20);
        assert_eq!(receive_frame(&[2000, 0]), 2);
    }
}
