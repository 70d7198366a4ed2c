//! The session and the slots on one shard.

use std::collections::BTreeSet;
use std::time::Duration;

use varve_proto::limits::MAX_SLOT_COUNT;
use varve_proto::{MonotonicTime, RequestId, SessionId};

/// Far below the shard's session timeout. After an unnoticed expiry, a prepared request or a
/// resent change would get `Expired`, so an idle session is replaced before it is used.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(600);

struct Session {
    id: SessionId,
    /// The next ID of each free slot.
    free_ids: Vec<RequestId>,
    slot_count: u32,
    /// IDs that callers own. They are released only by an explicit acknowledgement.
    prepared_ids: BTreeSet<RequestId>,
    /// When a change was last sent.
    use_time: MonotonicTime,
}

/// Issues request IDs. Calls keep the IDs of a replaced session, which expires on the shard.
#[derive(Default)]
pub(super) struct Sessions {
    current: Option<Session>,
}

impl Sessions {
    pub(super) fn start_session(&mut self, id: SessionId, now: MonotonicTime) {
        let (free_ids, prepared_ids) = Default::default();
        self.current = Some(Session { id, free_ids, slot_count: 0, prepared_ids, use_time: now });
    }

    /// Returns `None` if a new session is needed. That includes a full one, so calls that wait
    /// for a dead participant never take the last slot from others.
    #[inline]
    pub(super) fn allocate_id(&mut self, now: MonotonicTime) -> Option<RequestId> {
        let session = self.get_usable_session(now)?;
        session.use_time = now;
        session.take_id()
    }

    pub(super) fn allocate_prepared_id(&mut self, now: MonotonicTime) -> Option<RequestId> {
        let session = self.get_usable_session(now)?;
        session.take_id().inspect(|&id| _ = session.prepared_ids.insert(id))
    }

    #[inline]
    pub(super) fn release_id(&mut self, id: RequestId) {
        if let Some(session) = self.current.as_mut().filter(|session| session.id == id.session) {
            session.free_ids.push(RequestId { sequence: id.sequence + 1, ..id });
        }
    }

    pub(super) fn release_prepared_id(&mut self, id: RequestId) {
        if self.current.as_mut().is_some_and(|session| session.prepared_ids.remove(&id)) {
            self.release_id(id);
        }
    }

    pub(super) fn forget_session(&mut self, id: SessionId) {
        self.current.take_if(|session| session.id == id);
    }

    /// Ends the use of the session. Returns it unless a prepared request may be submitted again.
    pub(super) fn take_closable_session(&mut self) -> Option<SessionId> {
        let session = self.current.take()?;
        session.prepared_ids.is_empty().then_some(session.id)
    }

    #[inline]
    fn get_usable_session(&mut self, now: MonotonicTime) -> Option<&mut Session> {
        self.current.as_mut().filter(|session| now < session.use_time + MAX_IDLE_DURATION)
    }
}

impl Session {
    #[inline]
    fn take_id(&mut self) -> Option<RequestId> {
        self.free_ids.pop().or_else(|| {
            let slot = self.slot_count;
            self.slot_count = MAX_SLOT_COUNT.min(slot + 1);
            (slot < MAX_SLOT_COUNT).then_some(RequestId { session: self.id, slot, sequence: 1 })
        })
    }
}
