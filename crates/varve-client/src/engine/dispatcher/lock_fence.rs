//! Keeps the changes that a file lock may protect from taking effect after the end of that lock.
//!
//! None is sent while a lock of this client may have expired. Those that have ended without an answer
//! are recorded for the next unlock.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use varve_proto::{Change, Credentials, DataChange, MonotonicTime, RequestId, ShardId};

use super::Dispatcher;
use crate::Error;
use crate::engine::call::Call;
use crate::engine::{CallRequest, Engine};

const SUBMISSION_RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct LockFence {
    /// The earliest expiry of this client's locks, and the shard of those locks. `None` without locks.
    expiry: Option<(MonotonicTime, ShardId)>,
    abandoned_changes: BTreeMap<(ShardId, RequestId), AbandonedChange>,
}

/// A change that was sent, and that its caller no longer waits for.
#[derive(Clone)]
pub(crate) struct AbandonedChange {
    pub(crate) id: RequestId,
    pub(crate) change: Change,
    pub(crate) credentials: Arc<Credentials>,
}

/// Returns whether `change` writes or resizes its file, or prepares that.
pub(crate) fn is_content_change(change: &DataChange) -> bool {
    matches!(
        change,
        DataChange::CommitExclusive { writes: Some(_), .. }
            | DataChange::ResumeLease { .. }
            | DataChange::ReserveAppend { .. }
            | DataChange::ReserveStoredAppend { .. }
            | DataChange::ReserveWrite { .. }
            | DataChange::Truncate { .. }
            | DataChange::TruncateUnderLease { .. }
            | DataChange::UndoExtension { .. }
    )
}

/// The other data changes maintain leases, locks and copies, which reads and unlocks need too.
fn is_protected(call: &Call) -> bool {
    match &call.request {
        CallRequest::Change { change, .. } | CallRequest::Submit { change, .. } => match change {
            Change::Data { change, .. } => {
                is_content_change(change) || matches!(change, DataChange::SetAttributes { .. })
            }
            _ => true,
        },
        _ => false,
    }
}

impl Dispatcher {
    /// Returns true, and schedules a retry, if the waiting call `index` must not be sent yet.
    #[inline]
    pub(super) fn defer_protected_call(&mut self, index: usize, now: MonotonicTime) -> bool {
        let Some((expiry, shard)) = self.lock_fence.expiry else { return false };
        if now < expiry || !is_protected(&self.calls[index]) {
            return false;
        }
        match self.calls[index].request {
            // A refusal would prove that no earlier submission was applied.
            CallRequest::Submit { .. } => self.postpone_call(index, SUBMISSION_RETRY_DELAY, now),
            _ => self.retry_call(index, shard, now),
        }
        true
    }

    /// Call this when the call `index` ends without an answer.
    pub(super) fn record_abandoned_change(&mut self, index: usize) {
        let call = &self.calls[index];
        if self.lock_fence.expiry.is_some()
            && let CallRequest::Change { change, id: Some(id) } = &call.request
            && call.is_outcome_unknown()
            && is_protected(call)
        {
            let credentials = call.credentials.clone();
            let record = AbandonedChange { id: *id, change: change.clone(), credentials };
            self.lock_fence.abandoned_changes.insert((change.get_coordinator(), *id), record);
        }
    }

    /// Call this when the call `index` is answered after its end.
    pub(super) fn record_late_answer(&mut self, index: usize) {
        if let CallRequest::Change { change, id: Some(id) } = &self.calls[index].request {
            self.lock_fence.abandoned_changes.remove(&(change.get_coordinator(), *id));
        }
    }
}

impl Engine {
    /// Sets `LockFence::expiry`.
    pub(crate) fn set_lock_expiry(&self, expiry: Option<(MonotonicTime, ShardId)>) {
        let fence = &mut self.dispatcher.lock().lock_fence;
        fence.expiry = expiry;
        if expiry.is_none() {
            fence.abandoned_changes.clear();
        }
    }

    /// Ends all waiting changes that a lock may protect with `error`.
    pub(crate) fn fail_protected_calls(&self, error: &Error) {
        self.update_state(|state| {
            for index in state.calls.find_waiting_calls(is_protected) {
                state.record_abandoned_change(index);
                state.calls.set_result(index, Err(error.clone()), &mut state.router.driver);
            }
        });
    }

    /// Returns the changes that a lock may protect, that may have been sent, and whose callers still wait.
    pub(crate) fn list_running_changes(&self) -> BTreeSet<(ShardId, RequestId)> {
        let calls = &self.dispatcher.lock().calls;
        let indexes = calls.find_waiting_calls(|it| it.is_outcome_unknown() && is_protected(it));
        let get_key = |index: usize| match &calls[index].request {
            CallRequest::Change { change, id: Some(id) } => Some((change.get_coordinator(), *id)),
            _ => None,
        };
        indexes.into_iter().filter_map(get_key).collect()
    }

    pub(crate) fn list_abandoned_changes(&self) -> Vec<AbandonedChange> {
        self.dispatcher.lock().lock_fence.abandoned_changes.values().cloned().collect()
    }

    pub(crate) fn forget_abandoned_change(&self, shard: ShardId, id: RequestId) {
        self.dispatcher.lock().lock_fence.abandoned_changes.remove(&(shard, id));
    }
}
