//! A client's frame for a shard whose queue is full.
//!
//! Leaving it in the socket would stall the client's other shards, and closing the channel would
//! void the client's leases. So its requests are refused, and only its other messages are queued.

use std::time::Duration;

use varve_core::ProtocolError;
use varve_proto::codec::{append_encoded, decode_next};
use varve_proto::{ClientMessage, Query, Refusal, ShardMessage};

use crate::led_shards::LedShard;
use crate::shard::{ChannelId, ClientEvent};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
/// A full queue takes at least this long per byte to drain.
const DRAIN_TIME_PER_BYTE: Duration = Duration::from_nanos(25);

/// Queues the messages of `frame` that cannot be refused, and returns the refusals of the others.
#[cold]
pub(super) fn refuse_requests(
    channel: ChannelId,
    mut frame: &[u8],
    led: &mut LedShard,
) -> Result<Vec<u8>, ProtocolError> {
    let drain_time = DRAIN_TIME_PER_BYTE * led.queued_client_bytes as u32;
    let retry_delay_milliseconds = MIN_RETRY_DELAY.max(drain_time).as_millis() as u16;
    let refusal = Refusal::QueueFull { retry_delay_milliseconds };
    let (mut kept_messages, mut refusals) = (Vec::new(), Vec::new());
    while !frame.is_empty() {
        let start = frame;
        match find_refusable_tag(&decode_next(&mut frame)?) {
            Some(tag) => {
                led.uncounted_request_count += 1;
                append_encoded(&ShardMessage::Refused { tag, refusal }, &mut refusals);
            }
            None => kept_messages.extend_from_slice(&start[..start.len() - frame.len()]),
        }
    }
    if !kept_messages.is_empty() {
        led.push_client_event(channel, ClientEvent::Frame, &kept_messages);
    }
    Ok(refusals)
}

fn find_refusable_tag(message: &ClientMessage<'_>) -> Option<u64> {
    match message {
        // The shard would take a holder whose report is refused for an unresponsive one.
        ClientMessage::Query { query, .. } if matches!(**query, Query::ReportWrites { .. }) => None,
        ClientMessage::Change { tag, .. }
        | ClientMessage::Query { tag, .. }
        | ClientMessage::HintedQuery { tag, .. }
        | ClientMessage::Acknowledge { tag, .. } => Some(*tag),
        _ => None,
    }
}
