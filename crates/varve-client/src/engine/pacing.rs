//! Pacing: a frame costs both ends several times more CPU than a request, so busy connections send
//! fewer and fuller frames. See `journal/client-cost.md`.
//!
//! Calls are held until they are a fixed share of the requests that the server has yet to answer.
//! The delay is therefore a fraction of the latency that those requests have anyway, and a
//! connection with few requests in progress has none.

use varve_proto::{MonotonicTime, ServerId};

use super::State;

/// A frame is sent once it has one call for this many unanswered requests.
const UNANSWERED_PER_QUEUED_CALL: usize = 2;

impl State {
    /// Requests a frame for the queued calls of `id`, now or within `max_frame_delay`.
    #[inline]
    pub(super) fn request_paced_output(
        &mut self,
        id: ServerId,
        get_time: impl Fn() -> MonotonicTime,
    ) {
        let server = &mut self.servers[id.to_index()];
        if server.has_output
            || server.queue.len() * UNANSWERED_PER_QUEUED_CALL >= server.unanswered_count
        {
            return self.request_output(id, get_time);
        }
        if server.flush_time.is_none() {
            let (now, flush_time) =
                (get_time(), server.send_time + self.config.options.max_frame_delay);
            if now >= flush_time {
                return self.request_output(id, || now);
            }
            server.flush_time = Some(flush_time);
            self.schedule_tick(flush_time);
        }
    }
}
