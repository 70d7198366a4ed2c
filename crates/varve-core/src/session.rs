//! Sessions and the reply table, which make a retry apply at most once.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use varve_proto::limits::MAX_SLOT_COUNT;
use varve_proto::{ChangeReply, MonotonicTime, Refusal, RequestId, SessionId};
use varve_txn::coverage::record_mark;

use crate::{LogRecord, ProtocolError, Server};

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

    /// Returns the answer to a request that must not be executed.
    #[inline]
    pub(crate) fn find_answer(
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

    /// Sets the slot of `id`, unless it has moved on. `None` acknowledges the request.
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
}

#[inline]
pub(crate) fn check_request_id(id: RequestId) -> Result<(), ProtocolError> {
    if id.slot >= MAX_SLOT_COUNT {
        let (value, limit) = (id.slot as usize, MAX_SLOT_COUNT as usize - 1);
        return Err(ProtocolError::LimitExceeded {
            name: "the slot of a request ID",
            value,
            limit,
        });
    }
    if id.sequence == 0 {
        return Err(ProtocolError::Invalid("the sequence number of a request ID is 0"));
    }
    Ok(())
}

impl Server {
    pub(crate) fn open_session(&mut self) -> SessionId {
        if self.sessions.get_count() >= self.settings.session_count {
            let mut sessions: Vec<_> = self
                .sessions
                .sessions
                .iter()
                .map(|(&id, session)| (session.last_use, id))
                .collect();
            sessions.sort_unstable();
            // A share at once, so that the sort is rare.
            for &(_, id) in &sessions[..sessions.len().div_ceil(16)] {
                record_mark("session_evicted");
                self.close_session(id);
            }
        }
        let id = SessionId(self.sessions.last_id + 1);
        self.log_record(LogRecord::SessionOpened(id));
        id
    }

    pub(crate) fn close_session(&mut self, id: SessionId) {
        if self.sessions.sessions.contains_key(&id) {
            self.log_record(LogRecord::SessionExpired(id));
        }
    }

    pub(crate) fn acknowledge_request(&mut self, id: RequestId) -> Result<(), ProtocolError> {
        check_request_id(id)?;
        self.log_record(LogRecord::Acknowledged(id));
        Ok(())
    }

    pub(crate) fn expire_sessions(&mut self) {
        let is_idle = |session: &Session| {
            self.now.monotonic - session.last_use.max(self.start_time)
                > self.settings.session_timeout
        };
        let mut expired: Vec<_> = self
            .sessions
            .sessions
            .iter()
            .filter(|(_, session)| is_idle(session))
            .map(|(&id, _)| id)
            .collect();
        expired.sort_unstable();
        for id in expired {
            record_mark("session_expired");
            self.close_session(id);
        }
    }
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
        assert_eq!(sessions.find_answer(id, 0, now), Some(Err(Refusal::Expired)));
        assert_eq!(sessions.find_answer(RequestId { slot: 0, ..id }, 0, now), None);
    }
}
