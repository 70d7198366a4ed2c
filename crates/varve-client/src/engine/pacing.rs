//! Pacing: a frame costs both ends several times more CPU than a request, so busy connections send
//! fewer and fuller frames. See `journal/client-cost.md`.
//!
//! Calls are held until they are a fixed share of the requests that the shard has yet to answer.
//! The delay is therefore a fraction of the latency that those requests have anyway, and a
//! connection with few requests in progress has none.

use std::time::Duration;

use varve_proto::MonotonicTime;

/// A frame is sent once it has one call for this many unanswered requests.
const UNANSWERED_PER_QUEUED_CALL: usize = 2;

/// Calls may wait this long, or for `LATENCY_FACTOR` times the shard's reply latency if that is
/// longer. A saturated shard replies once per iteration, and more frames only slow it further.
const BASE_FRAME_DELAY: Duration = Duration::from_millis(2);
const LATENCY_FACTOR: u32 = 2;

/// The latency of a shard's fastest recent replies. It falls at once and rises by a quarter per
/// frame, so that requests which wait for a lock do not delay the others.
#[derive(Default)]
pub(super) struct ReplyLatency {
    estimate: Duration,
    /// Of the calls that the current frame answers.
    latest_send_time: Option<MonotonicTime>,
}

impl ReplyLatency {
    /// Call it only for replies that needed no other shard: a slow peer must not delay the calls
    /// that avoid it.
    #[inline]
    pub(super) fn record_reply(&mut self, send_time: MonotonicTime) {
        self.latest_send_time = self.latest_send_time.max(Some(send_time));
    }

    pub(super) fn end_frame(&mut self, now: MonotonicTime) {
        if let Some(send_time) = self.latest_send_time.take() {
            let limit = self.estimate.max(BASE_FRAME_DELAY / LATENCY_FACTOR) * 5 / 4;
            self.estimate = limit.min(now - send_time);
        }
    }

    pub(super) fn get_frame_delay(&self) -> Duration {
        BASE_FRAME_DELAY.max(self.estimate * LATENCY_FACTOR)
    }
}

#[inline]
pub(super) fn is_frame_due(queued_count: usize, unanswered_count: usize) -> bool {
    queued_count * UNANSWERED_PER_QUEUED_CALL >= unanswered_count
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
