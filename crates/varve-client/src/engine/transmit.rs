//! Building frames.

use varve_proto::codec::append_encoded;
use varve_proto::{ClientMessage, Credentials, MonotonicTime, Query, ServerId};

use super::cache::PIGGYBACK_MARGIN;
use super::{Answer, State, Work};

/// A frame takes no further call once it has this size.
const FRAME_TARGET_BYTES: usize = 64 << 10;

pub(super) const RENEWAL_TAG: u64 = 0;
pub(super) const SESSION_TAG: u64 = 1;
/// A renewal whose reply shows that the server has handled the closing messages before it.
pub(super) const CLOSE_TAG: u64 = 2;
pub(super) const FIRST_CALL_TAG: u64 = 3;

/// Encodes `ClientMessage::Query` from borrowed fields.
#[inline]
fn append_query(tag: u64, credentials: &Credentials, query: &Query, output: &mut Vec<u8>) {
    const VARIANT_INDEX: u32 = 1;
    append_encoded(&(VARIANT_INDEX, tag, credentials, query), output);
}

impl State {
    pub(super) fn take_frame(
        &mut self,
        id: ServerId,
        output: &mut Vec<u8>,
        now: MonotonicTime,
    ) -> bool {
        let start = output.len();
        // Confirmations of revocations precede renewals, which they would otherwise block.
        output.append(&mut self.servers[id.to_index()].messages);
        self.append_renewal(id, output, now);
        while output.len() - start < FRAME_TARGET_BYTES
            && let Some(index) = self.servers[id.to_index()].queue.pop_front()
        {
            self.transmit_call(id, index, output, now);
        }
        let server = &mut self.servers[id.to_index()];
        server.has_output = !server.queue.is_empty();
        server.send_time = now;
        if server.unanswered_count > 0 && server.silence_start.is_none() {
            server.silence_start = Some(now);
            self.schedule_server_tick(id);
        }
        self.counters.sent_frame_count += u64::from(output.len() > start);
        output.len() > start
    }

    pub(super) fn queue_close_barrier(&mut self, id: ServerId, now: MonotonicTime) {
        self.queue_message(id, &ClientMessage::RenewLease { tag: CLOSE_TAG }, now);
        self.servers[id.to_index()].unanswered_count += 1;
    }

    #[inline]
    fn append_renewal(&mut self, id: ServerId, output: &mut Vec<u8>, now: MonotonicTime) {
        let server = &mut self.servers[id.to_index()];
        if std::mem::take(&mut server.needs_renewal) && server.renewal_time.is_none() {
            append_encoded(&ClientMessage::RenewLease { tag: RENEWAL_TAG }, output);
            server.renewal_time = Some(now);
            server.unanswered_count += 1;
        }
    }

    #[inline]
    fn transmit_call(
        &mut self,
        id: ServerId,
        index: usize,
        output: &mut Vec<u8>,
        now: MonotonicTime,
    ) {
        let (call, server) = (&mut self.calls[index], &mut self.servers[id.to_index()]);
        call.queued_on.remove(id);
        if !call.is_waiting() {
            return self.remove_if_unreferenced(index);
        }
        if call.requests_lease {
            if call.sent_on.is_empty() {
                call.grant_time = Some(now);
            }
            server.has_leases = true;
            server.needs_renewal |= now + PIGGYBACK_MARGIN > server.lease_expiry;
            self.append_renewal(id, output, now);
        }

        let (call, server) = (&mut self.calls[index], &mut self.servers[id.to_index()]);
        let tag = index as u64 + FIRST_CALL_TAG;
        if let Work::Change { id: request_id @ None, .. } = &mut call.work {
            *request_id = server.sessions.allocate_id(now);
        }
        let mut released_entry = None;
        match &call.work {
            Work::Change { id: None, .. } => return self.wait_for_session(id, index, output),
            Work::Change { change, id: Some(id) } | Work::Submit { change, id } => {
                self.body_buffer.clear();
                // The encoding of `ChangeBody`.
                append_encoded(&(&*call.credentials, change), &mut self.body_buffer);
                let (id, body) = (*id, &self.body_buffer[..]);
                let message = match call.requests_lease {
                    true => ClientMessage::ChangeWithLease { tag, id, body },
                    false => ClientMessage::Change { tag, id, body },
                };
                append_encoded(&message, output);
                released_entry = change
                    .get_released_entry()
                    .map(|(parent, name)| (parent.inode, name.get_hash()));
            }
            Work::Query(query) => append_query(tag, &call.credentials, query, output),
            &Work::Probe(server) => {
                append_query(tag, &call.credentials, &Query::GetStatus { server }, output);
            }
            Work::Prepare(_) => {
                return match server.sessions.allocate_prepared_id(now) {
                    Some(request_id) => self.set_result(index, Ok(Answer::Prepared(request_id))),
                    None => self.wait_for_session(id, index, output),
                };
            }
            &Work::Acknowledge { id, .. } => {
                append_encoded(&ClientMessage::Acknowledge { tag, id }, output);
            }
        }
        call.sent_on.insert(id);
        call.send_time = now;
        server.unanswered_count += 1;
        self.counters.sent_request_count += 1;
        self.set_reply_deadline(index, now);
        if let Some((directory, name_hash)) = released_entry {
            self.revoke_entries(directory, Some(name_hash));
        }
    }

    #[cold]
    fn wait_for_session(&mut self, id: ServerId, index: usize, output: &mut Vec<u8>) {
        self.calls[index].queued_on.insert(id);
        let server = &mut self.servers[id.to_index()];
        server.session_waiters.push(index);
        if !std::mem::replace(&mut server.is_opening_session, true) {
            append_encoded(&ClientMessage::OpenSession { tag: SESSION_TAG }, output);
            server.unanswered_count += 1;
        }
    }
}
