//! Handling the messages from a shard.

use std::time::Duration;

use varve_proto::codec::{DecodeError, decode_next};
use varve_proto::{
    ClientMessage, Errno, LeaseUpdate, MonotonicTime, Query, QueryOutput, Refusal, ShardId,
    ShardMessage,
};

use super::connection::{CLOSE_TAG, FIRST_CALL_TAG, PROBE_TAG, SESSION_TAG};
use super::dispatcher::Dispatcher;
use super::link::{Link, LinkState};
use super::{CallRequest, CallResponse, ConnectionId};
use crate::Error;
use crate::cache::GrantOrigin;

/// A frame that a correct shard does not send.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("the reply with tag {0} matches no outstanding request")]
    UnexpectedReply(u64),
}

pub(super) fn handle_frame(
    dispatcher: &mut Dispatcher,
    connection: ConnectionId,
    mut frame: &[u8],
    now: MonotonicTime,
) -> Result<(), ProtocolError> {
    let shard = connection.shard;
    dispatcher.counters.received_frame_count += 1;
    while let Some(link) = dispatcher.links.find_open_link(connection)
        && link.get_state() == LinkState::Connected
    {
        if frame.is_empty() {
            let was_suspect = link.is_suspect();
            link.record_received_frame(now, &mut dispatcher.driver);
            if was_suspect {
                dispatcher.shorten_backoffs(shard, now);
            }
            break;
        }
        let result = match decode_next(&mut frame) {
            Ok(message) => Receiver { dispatcher, shard, now }.handle_message(message),
            Err(error) => Err(error.into()),
        };
        result.inspect_err(|error| dispatcher.abort_connection(shard, &error.to_string(), now))?;
    }
    Ok(())
}

#[inline]
fn get_call_index(tag: u64) -> usize {
    tag.wrapping_sub(FIRST_CALL_TAG) as usize
}

fn is_change(request: &CallRequest) -> bool {
    matches!(request, CallRequest::Change { .. } | CallRequest::Submit { .. })
}

/// Handles one message from `shard`.
struct Receiver<'a> {
    dispatcher: &'a mut Dispatcher,
    shard: ShardId,
    now: MonotonicTime,
}

impl Receiver<'_> {
    #[inline]
    fn get_link(&mut self) -> &mut Link {
        self.dispatcher.links.get_or_create_link(self.shard)
    }

    #[inline]
    fn handle_message(mut self, message: ShardMessage) -> Result<(), ProtocolError> {
        let Self { shard, now, .. } = self;
        match message {
            ShardMessage::Changed { tag, reply } => {
                let index = self.accept_reply(tag, is_change)?;
                if reply.participant_count == 1 {
                    self.record_reply_latency(index);
                }
                self.dispatcher.finish_call(index, Ok(CallResponse::Changed(reply)), now);
            }
            ShardMessage::Answered { tag, result } => self.handle_query_reply(tag, result)?,
            ShardMessage::Acknowledged { tag } => {
                let index = self.accept_reply(tag, |request| {
                    matches!(request, CallRequest::Acknowledge { .. })
                })?;
                if let CallRequest::Acknowledge { id, .. } = self.dispatcher.calls[index].request {
                    self.get_link().sessions.release_prepared_id(id);
                }
                self.dispatcher.finish_call(index, Ok(CallResponse::Acknowledged), now);
            }
            ShardMessage::Refused { tag, refusal } => {
                let index = self.accept_reply(tag, |_| true)?;
                self.handle_refusal(index, refusal);
            }
            ShardMessage::SessionOpened { tag, session } => {
                let link = self.dispatcher.links.get_or_create_link(shard);
                if tag != SESSION_TAG || !link.connection.accept_session_reply() {
                    return Err(ProtocolError::UnexpectedReply(tag));
                }
                link.sessions.start_session(session, now);
                link.request_output(|| now, &mut self.dispatcher.driver);
            }
            ShardMessage::LeaseRenewed { tag: CLOSE_TAG } if self.dispatcher.is_closing() => {
                self.dispatcher.abort_connection(shard, "closed", now);
            }
            ShardMessage::LeaseRenewed { tag } => {
                if tag != PROBE_TAG || !self.get_link().accept_probe_reply(now) {
                    return Err(ProtocolError::UnexpectedReply(tag));
                }
            }
            ShardMessage::Attached(attachment) => {
                self.get_link().set_attachment(attachment);
                self.dispatcher.cache.attach_shard(shard, attachment);
            }
            ShardMessage::Leased { tag, update } => self.handle_lease_update(tag, update)?,
            ShardMessage::Notice(notice) => (self.dispatcher.notice_handler)(shard, Some(notice)),
            ShardMessage::Revoke(revocation) => {
                self.dispatcher.counters.revocation_count += 1;
                self.dispatcher.cache.apply_revocation(shard, &revocation);
                if revocation.needs_confirmation {
                    let message =
                        ClientMessage::ConfirmRevocation { sequence: revocation.sequence };
                    self.dispatcher.send_message(shard, &message, now);
                }
            }
        }
        Ok(())
    }

    /// Returns the index of the call that `tag` answers, and records that it was answered.
    #[inline]
    fn accept_reply(
        &mut self,
        tag: u64,
        is_expected: impl FnOnce(&CallRequest) -> bool,
    ) -> Result<usize, ProtocolError> {
        let index = get_call_index(tag);
        let call = self.dispatcher.calls.find_sent_call(index, self.shard);
        let call = call.filter(|call| is_expected(&call.request));
        call.ok_or(ProtocolError::UnexpectedReply(tag))?.sent_on.remove(self.shard);
        self.get_link().connection.count_reply();
        Ok(index)
    }

    #[inline]
    fn record_reply_latency(&mut self, index: usize) {
        let send_time = self.dispatcher.calls[index].send_time;
        self.get_link().connection.reply_latency.record_reply(send_time);
    }

    #[inline]
    fn handle_query_reply(
        &mut self,
        tag: u64,
        result: Result<QueryOutput, Errno>,
    ) -> Result<(), ProtocolError> {
        let is_query =
            |request: &_| matches!(request, CallRequest::Query(_) | CallRequest::Probe(_));
        let index = self.accept_reply(tag, is_query)?;
        if matches!(result, Ok(QueryOutput::Entry { .. }) | Err(Errno::ENOENT)) {
            self.record_reply_latency(index);
        }
        let Dispatcher { calls, links, cache, .. } = self.dispatcher;
        let call = &calls[index];
        if call.shards.len() > 1 && call.is_waiting() {
            links.set_preferred_shard(self.shard);
        }
        if let Ok(QueryOutput::Page { entries, .. }) = &result
            && let CallRequest::Query(Query::ReadListing { listing, .. }) = &call.request
        {
            cache.add_page(listing, entries);
        }
        let result = result.map(CallResponse::Output).map_err(Error::Errno);
        self.dispatcher.finish_call(index, result, self.now);
        Ok(())
    }

    /// An update with a tag precedes the reply to that request, so the tag is not reused yet.
    #[inline]
    fn handle_lease_update(
        &mut self,
        tag: Option<u64>,
        update: LeaseUpdate,
    ) -> Result<(), ProtocolError> {
        let mut origin = GrantOrigin::Query;
        let send_time = match tag {
            None | Some(CLOSE_TAG) => None,
            Some(PROBE_TAG) => self.get_link().connection.get_probe_time(),
            Some(tag) => {
                let call = self.dispatcher.calls.find_sent_call(get_call_index(tag), self.shard);
                let call = call.ok_or(ProtocolError::UnexpectedReply(tag))?;
                if is_change(&call.request) {
                    origin = GrantOrigin::Change;
                }
                Some(call.send_time)
            }
        };
        self.dispatcher.cache.apply_update(update, origin, send_time);
        Ok(())
    }

    fn handle_refusal(self, index: usize, refusal: Refusal) {
        let Self { dispatcher, shard, now } = self;
        dispatcher.counters.refusal_count += 1;
        let call = &mut dispatcher.calls[index];
        if refusal == Refusal::Expired
            && let CallRequest::Change { id, .. } = &mut call.request
            && let Some(expired) = id.take()
        {
            dispatcher.links.get_or_create_link(shard).sessions.forget_session(expired.session);
            // Every transmission was refused, so the change was not applied and may take a new ID.
            if !call.has_unacknowledged_send && call.is_waiting() {
                return dispatcher.retry_call(index, shard, now);
            }
        }
        let error = match refusal {
            _ if !call.is_waiting() => return dispatcher.remove_call_if_unreferenced(index),
            Refusal::Unavailable { shard } => return dispatcher.retry_call(index, shard, now),
            Refusal::QueueFull { retry_delay_milliseconds } => {
                let delay = Duration::from_millis(retry_delay_milliseconds.into());
                return dispatcher.postpone_call(index, delay, now);
            }
            Refusal::Expired => Error::Expired { shard },
            Refusal::ArgumentMismatch => {
                let text =
                    format!("metadata server {shard} has this request ID with other arguments");
                Error::Rejected(text.into())
            }
        };
        dispatcher.finish_call(index, Err(error), now);
    }
}
