//! Handling the messages from a server.

use varve_proto::codec::{DecodeError, decode_next};
use varve_proto::limits::LEASE_TERM;
use varve_proto::{
    ChangeOutput, ClientMessage, Errno, MonotonicTime, Node, QueryOutput, Refusal, ServerId,
    ServerMessage, SessionId,
};

use super::connection::Link;
use super::transmit::{CLOSE_TAG, FIRST_CALL_TAG, RENEWAL_TAG, SESSION_TAG};
use super::{Answer, ConnectionId, Phase, State, Work};
use crate::Error;

/// A frame that a correct server does not send.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("the reply with tag {0} matches no outstanding request")]
    UnexpectedReply(u64),
}

impl State {
    pub(super) fn handle_frame(
        &mut self,
        connection: ConnectionId,
        mut frame: &[u8],
        now: MonotonicTime,
    ) -> Result<(), ProtocolError> {
        let id = connection.server;
        self.counters.received_frame_count += 1;
        while !frame.is_empty() && self.get_link(connection) == Link::Connected {
            let result = match decode_next(&mut frame) {
                Ok(message) => self.handle_message(id, message, now),
                Err(error) => Err(error.into()),
            };
            result.inspect_err(|error| self.abort_connection(id, &error.to_string(), now))?;
        }
        if self.get_link(connection) == Link::Connected {
            if self.is_suspect(id) {
                self.handle_recovery(id, now);
            }
            let server = &mut self.servers[id.to_index()];
            server.silence_start = (server.unanswered_count > 0).then_some(now);
            server.disconnect_time = None;
            server.reply_latency.end_frame(now);
            if server.flush_time.is_some() {
                self.request_paced_output(id, || now);
            }
            self.schedule_server_tick(id);
        }
        Ok(())
    }

    #[inline]
    fn handle_message(
        &mut self,
        id: ServerId,
        message: ServerMessage,
        now: MonotonicTime,
    ) -> Result<(), ProtocolError> {
        match message {
            ServerMessage::Changed { tag, reply }
            | ServerMessage::ChangedWithLease { tag, reply, .. } => {
                let is_change =
                    |work: &_| matches!(work, Work::Change { .. } | Work::Submit { .. });
                let index = self.accept_reply(id, tag, is_change)?;
                if let ServerMessage::ChangedWithLease { parent_permissions, .. } = message
                    && let Ok(ChangeOutput::Created { node: Node::Directory(created), .. }) =
                        reply.result
                {
                    self.accept_grant(index, id, (created, parent_permissions), now);
                }
                if reply.participant_count == 1 {
                    self.record_reply_latency(id, index);
                }
                self.finish_call(index, Ok(Answer::Changed(reply)), now);
            }
            ServerMessage::Acknowledged { tag } => {
                let index =
                    self.accept_reply(id, tag, |work| matches!(work, Work::Acknowledge { .. }))?;
                if let Work::Acknowledge { id: request_id, .. } = self.calls[index].work {
                    self.servers[id.to_index()].sessions.release_prepared_id(request_id);
                }
                self.finish_call(index, Ok(Answer::Acknowledged), now);
            }
            ServerMessage::Answered { tag, result } => {
                let is_query = |work: &_| matches!(work, Work::Query(_) | Work::Probe(_));
                let index = self.accept_reply(id, tag, is_query)?;
                if let Ok(QueryOutput::Entry { node: Node::Directory(found), lease: Some(lease) }) =
                    result
                {
                    self.accept_grant(index, id, (found, lease), now);
                }
                if self.calls[index].servers.len() > 1 && self.calls[index].is_waiting() {
                    self.preferred_replica = id;
                }
                if matches!(result, Ok(QueryOutput::Entry { .. }) | Err(Errno::ENOENT)) {
                    self.record_reply_latency(id, index);
                }
                self.finish_call(index, result.map(Answer::Output).map_err(Error::Errno), now);
            }
            ServerMessage::Refused { tag, refusal } => {
                let index = self.accept_reply(id, tag, |_| true)?;
                self.handle_refusal(id, index, refusal, now);
            }
            ServerMessage::SessionOpened { tag, session } => {
                self.handle_session_opened(id, tag, session, now)?;
            }
            ServerMessage::LeaseRenewed { tag } => self.handle_lease_renewed(id, tag, now)?,
            ServerMessage::Revoke { directory, name_hash } => {
                self.counters.revocation_count += 1;
                self.revoke_entries(directory, name_hash);
                self.queue_message(id, &ClientMessage::ConfirmRevocation, now);
            }
        }
        Ok(())
    }

    /// Returns the index of the call that `tag` answers, and records that its copy was answered.
    #[inline]
    fn accept_reply(
        &mut self,
        id: ServerId,
        tag: u64,
        is_expected: impl FnOnce(&Work) -> bool,
    ) -> Result<usize, ProtocolError> {
        let index = tag.wrapping_sub(FIRST_CALL_TAG) as usize;
        match self.calls.get_mut(index) {
            Some(call) if call.sent_on.contains(id) && is_expected(&call.work) => {
                call.sent_on.remove(id);
                self.servers[id.to_index()].unanswered_count -= 1;
                Ok(index)
            }
            _ => Err(ProtocolError::UnexpectedReply(tag)),
        }
    }

    fn handle_refusal(&mut self, id: ServerId, index: usize, refusal: Refusal, now: MonotonicTime) {
        self.counters.refusal_count += 1;
        let call = &mut self.calls[index];
        if refusal == Refusal::Expired
            && let Work::Change { id: request_id, .. } = &mut call.work
            && let Some(expired) = request_id.take()
        {
            self.servers[id.to_index()].sessions.forget_session(expired.session);
            // Every copy was refused, so the change was not applied and may take a new ID.
            if !call.has_lost_copy && call.is_waiting() {
                return self.schedule_retry(index, id, now);
            }
        }
        match refusal {
            _ if !call.is_waiting() => self.remove_if_unreferenced(index),
            Refusal::Unavailable { server } => self.schedule_retry(index, server, now),
            Refusal::Expired => self.set_result(index, Err(Error::Expired { server: id })),
            Refusal::ArgumentMismatch => {
                let text = format!("metadata server {id} has this request ID with other arguments");
                self.set_result(index, Err(Error::Rejected(text.into())));
            }
        }
    }

    fn handle_session_opened(
        &mut self,
        id: ServerId,
        tag: u64,
        session: SessionId,
        now: MonotonicTime,
    ) -> Result<(), ProtocolError> {
        let server = &mut self.servers[id.to_index()];
        if tag != SESSION_TAG || !std::mem::take(&mut server.is_opening_session) {
            return Err(ProtocolError::UnexpectedReply(tag));
        }
        server.unanswered_count -= 1;
        server.sessions.start_session(session, now);
        for index in std::mem::take(&mut server.session_waiters).into_iter().rev() {
            server.queue.push_front(index);
        }
        self.request_output(id, || now);
        Ok(())
    }

    fn handle_lease_renewed(
        &mut self,
        id: ServerId,
        tag: u64,
        now: MonotonicTime,
    ) -> Result<(), ProtocolError> {
        let server = &mut self.servers[id.to_index()];
        if tag == RENEWAL_TAG
            && let Some(send_time) = server.renewal_time.take()
        {
            server.unanswered_count -= 1;
            server.congestion.record_round_trip(send_time, now);
            if self.phase == Phase::Running {
                server.lease_expiry = send_time + LEASE_TERM;
            }
        } else if tag == CLOSE_TAG && self.phase != Phase::Running {
            self.abort_connection(id, "closed", now);
        } else {
            return Err(ProtocolError::UnexpectedReply(tag));
        }
        Ok(())
    }
}
