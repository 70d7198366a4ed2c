//! Sessions and the reply table, which make a retry apply at most once.
//!
//! A request ID is (session, slot, sequence number). A slot carries one change at a time, and its next
//! change acknowledges the last. The ID and the reply commit with the transaction, and final errors are
//! logged too. A duplicate gets the stored reply or joins the running attempt. The same ID with other
//! arguments is refused. A session expires after an hour without use, counted only while the shard is
//! serving; beyond 100,000 sessions on a shard, the least recently used expire.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use serde::{Deserialize, Serialize};
use varve_namespace::{StoreKey, StoreReader, create_decode_error};
use varve_proto::codec::decode_value;
use varve_proto::limits::MAX_SLOT_COUNT;
use varve_proto::{ChangeReply, MonotonicTime, Refusal, RequestId, SessionId};
use varve_txn::coverage::record_mark;
use varve_txn::{PrefetchStage, SlabMap, prefetch_value};

use crate::context::Context;
use crate::outbox::Outbox;
use crate::{LogRecord, ProtocolError, StartError};

/// The latest request that was answered or acknowledged in a slot.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Slot {
    sequence: u64,
    /// The digest of the arguments and the reply, until they are acknowledged.
    stored: Option<(u64, ChangeReply)>,
}

/// The slots in use, sorted by index.
pub(crate) type Slots = Vec<(u32, Slot)>;

/// Like `binary_search`. A client uses the lowest indexes, so a slot is usually at its own index.
#[inline]
fn find_slot(slots: &Slots, index: u32) -> Result<usize, usize> {
    match slots.get(index as usize) {
        Some(slot) if slot.0 == index => Ok(index as usize),
        _ => slots.binary_search_by_key(&index, |slot| slot.0),
    }
}

#[derive(Debug, Default)]
struct Session {
    slots: Slots,
    /// A restart resets it, so sessions age only while the shard is serving.
    last_use: MonotonicTime,
    /// The session is in `Sessions::dirty_ids`.
    is_dirty: bool,
}

/// The sessions that a checkpoint writes, sorted by ID. `None` removes one.
pub(crate) type SessionChanges = Vec<(SessionId, Option<Slots>)>;

#[derive(Debug, Default)]
pub(crate) struct Sessions {
    last_id: u64,
    sessions: SlabMap<SessionId, Session>,
    /// The sessions that were opened, changed or closed since the last checkpoint, each once.
    dirty_ids: Vec<SessionId>,
}

impl Sessions {
    pub(crate) fn read_from_store(
        store: &dyn StoreReader,
        last_id: u64,
    ) -> Result<Self, StartError> {
        let mut table = Self { last_id, ..Self::default() };
        let mut result = Ok(());
        let [start, end] = [0, u64::MAX].map(|id| StoreKey::Session(SessionId(id)).encode());
        store.scan_range(&start, &end, &mut |key, value| {
            let (Some(StoreKey::Session(id)), Ok(slots)) =
                (StoreKey::decode(key), decode_value(value))
            else {
                result = Err(create_decode_error(key, "not a session"));
                return ControlFlow::Break(());
            };
            table.sessions.insert_new(id, Session { slots, ..Session::default() });
            ControlFlow::Continue(())
        })?;
        result?;
        Ok(table)
    }

    pub(crate) fn get_last_id(&self) -> u64 {
        self.last_id
    }

    pub(crate) fn list_sorted_slots(&self) -> BTreeMap<SessionId, &Slots> {
        self.sessions.iter().map(|(&id, session)| (id, &session.slots)).collect()
    }

    pub(crate) fn take_changes(&mut self) -> SessionChanges {
        self.dirty_ids.sort_unstable();
        let changes = self.dirty_ids.drain(..).map(|id| {
            let slots = self.sessions.get_mut(&id).map(|session| {
                session.is_dirty = false;
                session.slots.clone()
            });
            (id, slots)
        });
        changes.collect()
    }

    #[inline]
    pub(crate) fn prefetch_slot(&self, id: RequestId, stage: PrefetchStage) {
        if let Some(session) = self.sessions.prefetch_key(&id.session, stage)
            && let Some(slot) = session.slots.get(id.slot as usize)
        {
            prefetch_value(slot);
        }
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
        let slot = &session.slots[find_slot(&session.slots, id.slot).ok()?].1;
        if slot.sequence < id.sequence {
            return None;
        }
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
        let position = find_slot(&session.slots, id.slot).unwrap_or_else(|position| {
            session.slots.insert(position, (id.slot, Slot::default()));
            position
        });
        let slot = &mut session.slots[position].1;
        if id.sequence > slot.sequence || (id.sequence == slot.sequence && stored.is_none()) {
            *slot = Slot { sequence: id.sequence, stored };
            if !std::mem::replace(&mut session.is_dirty, true) {
                self.dirty_ids.push(id.session);
            }
        }
    }

    pub(crate) fn insert_session(&mut self, id: SessionId, now: MonotonicTime) {
        self.last_id = id.0;
        self.insert_unwritten(id, Slots::default(), now);
    }

    /// Adds a session that has no key in the store yet.
    pub(crate) fn insert_unwritten(&mut self, id: SessionId, mut slots: Slots, now: MonotonicTime) {
        slots.sort_unstable_by_key(|slot| slot.0);
        let replaced = self.sessions.remove(&id);
        self.sessions.insert_new(id, Session { slots, last_use: now, is_dirty: true });
        if replaced.is_none_or(|session| !session.is_dirty) {
            self.dirty_ids.push(id);
        }
    }

    pub(crate) fn remove_session(&mut self, id: SessionId) {
        if self.sessions.remove(&id).is_some_and(|session| !session.is_dirty) {
            self.dirty_ids.push(id);
        }
    }

    /// Removes the sessions whose store keys are in `keys`.
    pub(crate) fn remove_sessions(&mut self, keys: &Range<Vec<u8>>) {
        let ids = self.sessions.iter().map(|(&id, _)| id);
        for id in Vec::from_iter(ids.filter(|&id| keys.contains(&StoreKey::Session(id).encode()))) {
            self.remove_session(id);
        }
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
        assert!(encode_value(&sessions.take_changes()).len() < 32);
        assert_eq!(sessions.find_result(id, 0, now), Some(Err(Refusal::Expired)));
        assert_eq!(sessions.find_result(RequestId { slot: 0, ..id }, 0, now), None);
    }

    #[test]
    fn checkpoint_takes_each_changed_session_once() {
        let mut sessions = Sessions::default();
        let take_ids = |sessions: &mut Sessions| -> Vec<_> {
            sessions.take_changes().iter().map(|(id, slots)| (id.0, slots.is_some())).collect()
        };
        for id in 1..=3 {
            sessions.insert_session(SessionId(id), MonotonicTime::default());
        }
        assert_eq!(take_ids(&mut sessions), [(1, true), (2, true), (3, true)]);
        for slot in 0..2 {
            sessions.store_reply(RequestId { session: SessionId(3), slot, sequence: 1 }, None);
        }
        sessions.remove_session(SessionId(1));
        assert_eq!(take_ids(&mut sessions), [(1, false), (3, true)]);
        assert_eq!(take_ids(&mut sessions), []);
    }
}
