//! Resends the calls that stay unanswered far longer than their server's queue delay.
//!
//! A link replaces only the channel of an unconfirmed shard, and a queued call starts no timer.
//! Without this check, a request that either side has lost would wait until its deadline.

use std::time::Duration;

use varve_proto::{MonotonicTime, ShardSet};

use super::call::Call;
use super::dispatcher::Dispatcher;
use super::receive::is_change;
use super::router::Router;

/// A call's age counts from the first check that finds it, so that dispatching reads no clock.
pub(super) const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// The age of a stalled call, in lease terms.
const STALL_TERM_COUNT: u32 = 10;
/// Longer, because a correct coordinator does not answer while a participant's vote is unknown.
const SENT_CHANGE_STALL_TERM_COUNT: u32 = 60;
const QUEUE_DELAY_FACTOR: u32 = 4;

fn is_stalled(call: &Call, router: &Router, now: MonotonicTime) -> bool {
    let is_sent = !call.sent_on.is_empty();
    // A resend would postpone the failure at `reply_deadline`.
    if is_sent && call.reply_deadline != MonotonicTime::NEVER {
        return false;
    }
    let term_count = if is_sent && is_change(&call.request) {
        SENT_CHANGE_STALL_TERM_COUNT
    } else {
        STALL_TERM_COUNT
    };
    let get_queue_delay = |shard| router.get_latency(shard, now).get_queue_delay();
    let queue_delay = call.shards.iter().map(get_queue_delay).max().unwrap_or_default();
    now - call.first_check_time >= router.lease_term * term_count + queue_delay * QUEUE_DELAY_FACTOR
}

/// Returns the time of the next check.
#[cold]
pub(super) fn resend_stalled_calls(
    dispatcher: &mut Dispatcher,
    now: MonotonicTime,
) -> MonotonicTime {
    let indexes = dispatcher.calls.find_waiting_calls(|_| true);
    let suspect_shards = dispatcher.links.get_suspect_shards();
    let mut stalled_shards = ShardSet::EMPTY;
    for &index in &indexes {
        let call = &mut dispatcher.calls[index];
        // The link to a suspect shard has its own timeout, so an outage does not count as a stall.
        let is_unreachable = suspect_shards.contains_all(call.shards);
        call.first_check_time = if is_unreachable { now } else { call.first_check_time.min(now) };
        if is_stalled(call, &dispatcher.router, now) {
            tracing::warn!(
                is_change = is_change(&call.request),
                shards = ?call.shards,
                queued_on = ?call.queued_on,
                sent_on = ?call.sent_on,
                "resending a stalled metadata call"
            );
            stalled_shards = stalled_shards | call.get_active_shards();
            dispatcher.dispatch_call(index, || now);
        }
    }
    stalled_shards.iter().for_each(|shard| dispatcher.reopen_channel(shard, now));
    if indexes.is_empty() { MonotonicTime::NEVER } else { now + STALL_CHECK_INTERVAL }
}
