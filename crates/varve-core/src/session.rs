//! Sessions and the reply table, which make a retry apply at most once.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use varve_proto::limits::MAX_SLOT_COUNT;
use varve_proto::{ChangeReply, MonotonicTime, Refusal, RequestId, SessionId};
use varve_txn::coverage::record_mark;

use crate::context::Context;
use crate::outbox::Outbox;
use crate::{LogRecord, ProtocolError};

/// The latest request that was answered or acknowledged in a slot.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Slot {
    sequence: u64,
    /// The digest of the arguments and the reply, until they are acknowledged.
    stored: Option<(u64, ChangeReply)>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Session {
    /// A map, so that memory follows the slots in use and not the highest index.
    slots: FxHashMap<u32, Slot>,
    /// A restart resets it, so sessions age only while the server is serving.
    #[serde(skip)]
    last_use: MonotonicTime,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Sessions {
    last_id: u64,
    sessions: FxHashMap<SessionId, Session>,
}

impl Sessions {
    /// Returns an empty table whose session numbers are above `last_id`.
    pub(crate) fn start_after(last_id: u64) -> Self {
        Self { last_id, ..Self::default() }
    }

    pub(crate) fn get_count(&self) -> usize {
        self.sessions.len()
    }

    /// Returns the stored reply or the refusal for `id`, or `None` if the request must be executed.
    #[inline]
    pub(crate) fn find_result(
        &mut self,
        id: RequestId,
        digest: u64,
        now: MonotonicTime,
    ) -> Option<Result<ChangeReply, Refusal>> {
        let Some(session) = self.sessions.get_mut(&id.session) else {
            return Some(Err(Refusal::Expired));
        };
        session.last_use = now;
        let slot = session.slots.get(&id.slot).filter(|slot| slot.sequence >= id.sequence)?;
        Some(match slot.stored.filter(|_| slot.sequence == id.sequence) {
            Some((stored_digest, reply)) if stored_digest == digest => Ok(reply),
            Some(_) => Err(Refusal::ArgumentMismatch),
            None => Err(Refusal::Expired),
        })
    }

    /// Sets the slot of `id`, unless it holds a later request. `None` acknowledges the request.
    #[inline]
    pub(crate) fn store_reply(&mut self, id: RequestId, stored: Option<(u64, ChangeReply)>) {
        let Some(session) = self.sessions.get_mut(&id.session) else { return };
        let slot = session.slots.entry(id.slot).or_default();
        if id.sequence > slot.sequence || (id.sequence == slot.sequence && stored.is_none()) {
            *slot = Slot { sequence: id.sequence, stored };
        }
    }

    pub(crate) fn insert_session(&mut self, id: SessionId, now: MonotonicTime) {
        self.last_id = id.0;
        self.sessions.insert(id, Session { slots: FxHashMap::default(), last_use: now });
    }

    pub(crate) fn remove_session(&mut self, id: SessionId) {
        self.sessions.remove(&id);
    }

    /// Logs a new session. At `session_count`, it first closes the least recently used ones.
    pub(crate) fn open_session(&mut self, context: &mut Context) -> SessionId {
        if self.sessions.len() >= context.settings.session_count {
            let mut sessions: Vec<_> =
                self.sessions.iter().map(|(&id, session)| (session.last_use, id)).collect();
            sessions.sort_unstable();
            // Closing 1/16 of them amortizes the sort.
            for &(_, id) in &sessions[..sessions.len().div_ceil(16)] {
                record_mark("session_evicted");
                self.close_session(id, &mut context.outbox);
            }
        }
        let id = SessionId(self.last_id + 1);
        self.insert_session(id, context.now.monotonic);
        context.outbox.append_record(&LogRecord::SessionOpened(id));
        id
    }

    pub(crate) fn close_session(&mut self, id: SessionId, outbox: &mut Outbox) {
        if self.sessions.contains_key(&id) {
            self.remove_session(id);
            outbox.append_record(&LogRecord::SessionExpired(id));
        }
    }

    pub(crate) fn acknowledge_request(
        &mut self,
        id: RequestId,
        outbox: &mut Outbox,
    ) -> Result<(), ProtocolError> {
        check_request_id(id)?;
        self.store_reply(id, None);
        outbox.append_record(&LogRecord::Acknowledged(id));
        Ok(())
    }

    /// Closes the sessions that have been idle for `session_timeout` since `start_time`.
    pub(crate) fn expire_sessions(&mut self, context: &mut Context, start_time: MonotonicTime) {
        let idle = self.sessions.iter().filter(|(_, session)| {
            context.now.monotonic - session.last_use.max(start_time)
                > context.settings.session_timeout
        });
        let mut expired: Vec<_> = idle.map(|(&id, _)| id).collect();
        expired.sort_unstable();
        for id in expired {
            record_mark("session_expired");
            self.close_session(id, &mut context.outbox);
        }
    }
}

#[inline]
pub(crate) fn check_request_id(id: RequestId) -> Result<(), ProtocolError> {
    if id.slot >= MAX_SLOT_COUNT {
        return Err(ProtocolError::LimitExceeded {
            name: "the slot of a request ID",
            value: id.slot as usize,
            limit: MAX_SLOT_COUNT as usize - 1,
        });
    }
    if id.sequence == 0 {
        return Err(ProtocolError::Invalid("the sequence number of a request ID is 0"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use varve_proto::codec::encode_value;

    use super::*;

    #[test]
    fn highest_slot_takes_no_more_space_than_the_first() {
        let (session, now) = (SessionId(1), MonotonicTime::default());
        let id = RequestId { session, slot: MAX_SLOT_COUNT - 1, sequence: 1 };
        let mut sessions = Sessions::default();
        sessions.insert_session(session, now);
        sessions.store_reply(id, None);
        assert!(encode_value(&sessions).len() < 32);
        assert_eq!(sessions.find_result(id, 0, now), Some(Err(Refusal::Expired)));
        assert_eq!(sessions.find_result(RequestId { slot: 0, ..id }, 0, now), None);
    }
}
