//! The kernel's lock of the file, which writes, changes of attributes, syncs and `lseek` take.
//!
//! Each call applies its replies before it releases the lock. So a request under the lock, or a moment at
//! which it is free, proves that the earlier ones have been applied.

use serde::{Deserialize, Serialize};
use varve_proto::Errno;

use super::calls::{Call, Purpose};
use super::kernel_size::{PendingReply, ReplyKind};
use super::{Action, InodeState, Milliseconds, Outcome, Sequence};

/// After these, another node's change returns without the file's lock. Its holder may be faulting on a file of
/// that node, or may wait for a READ that waits for that node. A write with unknown flags may then be refused.
const LOCK_TIMEOUT: Milliseconds = 5000;
const BLOCKED_LOCK_TIMEOUT: Milliseconds = 250;
/// A truncation waits this long for a lowering that may not depend on it.
const TRUNCATION_TIMEOUT: Milliseconds = 250;

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(in crate::page_cache) enum LockedRequest {
    Write {
        thread_id: u32,
        offset: u64,
    },
    Truncation,
    Other,
    /// A FALLOCATE without flags. Its reply raises the size like that of a write.
    Allocation,
}

/// The request that may follow in the same append.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(in crate::page_cache) struct Continuation {
    pub(in crate::page_cache) thread_id: u32,
    pub(in crate::page_cache) offset: u64,
    /// That of the append's first request.
    pub(in crate::page_cache) start_offset: u64,
    /// The request is refused unless the file has this size, and its call returns a short count.
    pub(in crate::page_cache) file_size: Option<u64>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct KernelLock {
    /// The request that holds the lock until its reply.
    request: Option<LockedRequest>,
    /// That of the latest such request.
    pub(super) request_sequence: Sequence,
    /// The call whose outcome is the pending reply.
    pub(super) reply_id: Sequence,
    pub(super) reply_time: Milliseconds,
    /// An earlier write of the running system call, which has not raised the size yet.
    earlier_write: Option<PendingReply>,
    /// The lowest size of the file that the kernel has been given during `request`.
    lowest_file_size: Option<u64>,
    continuation: Option<Continuation>,
    /// The exclusive lease stays until the lock's holder has released the lock.
    pub(super) keeps_lease: bool,
    /// The mount must take the lock by a request of its own.
    pub(super) needs_hold: bool,
    /// The lock must be waited for, although no call needs that.
    pub(super) needs_wait: bool,
    is_holding: bool,
    /// Later calls wait for that request.
    is_hold_queued: bool,
    pub(super) has_failed_hold: bool,
    is_waiting: bool,
    /// The kernel has got none of the writable handles yet, so no write has read a size.
    #[serde(default)]
    pub(super) awaits_writable_open: bool,
}

impl KernelLock {
    pub(super) fn is_truncating(&self) -> bool {
        self.request == Some(LockedRequest::Truncation)
    }

    pub(super) fn is_allocating(&self) -> bool {
        self.request == Some(LockedRequest::Allocation)
    }

    /// Returns whether the kernel accepts no attributes until the running request has been answered.
    pub(super) fn is_discarding_attributes(&self) -> bool {
        self.is_truncating() || self.is_allocating()
    }

    /// Returns whether the mount has the lock, or precedes all later calls in its queue.
    #[cfg(test)]
    pub(super) fn is_hold_queued(&self) -> bool {
        self.is_hold_queued
    }

    pub(super) fn has_request(&self) -> bool {
        self.request.is_some()
    }

    pub(super) fn is_changing_contents(&self) -> bool {
        self.request.is_some_and(|request| request != LockedRequest::Other)
    }

    /// Later notices no longer precede that reply.
    pub(super) fn record_change_reply(&mut self, id: Sequence) {
        (self.request, self.reply_id) = (self.request.and(Some(LockedRequest::Other)), id);
    }

    pub(super) fn record_file_size(&mut self, size: u64) {
        self.lowest_file_size = Some(self.lowest_file_size.map_or(size, |it| it.min(size)));
    }

    /// Returns whether the reply to a write up to `end` may raise the kernel's size beyond the file's.
    pub(super) fn may_be_overtaken(&self, end: u64) -> bool {
        self.lowest_file_size.is_some_and(|size| size < end)
    }
}

impl InodeState {
    /// Notes that the latest system call with a request under the lock has ended.
    fn end_system_call(&mut self) {
        if self.size.pending.is_some_and(|reply| reply.kind != ReplyKind::Create) {
            self.size.settle_reply(self.sequence);
        }
        (self.lock.continuation, self.lock.keeps_lease) = (None, false);
    }

    /// Precedes the reply that gives the kernel a writable handle.
    pub(in crate::page_cache) fn record_writable_open(&mut self) {
        self.lock.awaits_writable_open = false;
    }

    /// Follows the release of the last writable handle.
    pub(super) fn end_writes(&mut self) {
        if !self.lock.has_request() && !self.size.has_unapplied_change() {
            self.end_system_call();
        }
    }

    /// Returns the request's sequence. A WRITE also gets the append that it may continue.
    pub(in crate::page_cache) fn begin_locked_request(
        &mut self,
        request: LockedRequest,
    ) -> (Sequence, Option<Continuation>) {
        let position = match request {
            LockedRequest::Write { thread_id, offset } => Some((thread_id, offset)),
            _ => None,
        };
        let may_continue = |it: &mut PendingReply| {
            it.kind == ReplyKind::Write { may_continue: true }
                && position == Some((it.thread_id, it.size))
        };
        self.lock.earlier_write = self.size.pending.take_if(may_continue);
        if let Some(write) = self.lock.earlier_write {
            self.size.max = self.size.max.max(write.size);
        }
        let continuation = self.lock.continuation.take();
        let continuation = continuation.filter(|it| position == Some((it.thread_id, it.offset)));
        if continuation.is_none() {
            self.end_system_call();
        } else if self.size.find_pending_write().is_some() {
            self.size.settle_reply(self.sequence);
        }
        let sequence = self.allocate_sequence();
        self.size.record_change(sequence);
        (self.lock.request, self.lock.request_sequence) = (Some(request), sequence);
        (self.lock.lowest_file_size, self.lock.reply_id, self.lease.has_failed) = (None, 0, false);
        if self.lock.is_changing_contents() {
            self.pages.forget_contents();
            self.reads.forget_contents();
        }
        (sequence, continuation)
    }

    /// Precedes the reply to that request.
    pub(in crate::page_cache) fn end_locked_request(&mut self) {
        let is_replied =
            self.size.pending.is_some_and(|it| it.sequence == self.lock.request_sequence);
        if let Some(write) = self.lock.earlier_write.take() {
            let reply =
                self.size.pending.get_or_insert(PendingReply { is_certain: false, ..write });
            reply.sequence = self.lock.request_sequence;
        }
        if !is_replied && self.lock.is_changing_contents() {
            // It has failed, but may have changed the file.
            self.refresh.is_requested = true;
            (self.lock.continuation, self.lock.keeps_lease) = (None, false);
        }
        (self.lock.request, self.lock.reply_time) = (None, self.timer.now);
        // No other call can have read the size since this one took the lock.
        if self.size.operation.is_none() {
            self.size.earlier.clear();
        }
    }

    /// Follows a WRITE. Without `keeps_lease`, it ends the effect of `Call::Lease`.
    pub(in crate::page_cache) fn set_continuation(
        &mut self,
        continuation: Option<Continuation>,
        keeps_lease: bool,
    ) {
        self.lock.continuation = continuation;
        self.lock.keeps_lease &= keeps_lease;
    }

    /// Notes a request of `thread_id` that no write, truncation or create sends before it has applied its reply.
    pub(in crate::page_cache) fn record_thread_request(&mut self, thread_id: u32) {
        if self.size.pending.is_some_and(|reply| reply.thread_id == thread_id) {
            self.size.settle_reply(self.sequence);
        }
        if self.lock.continuation.is_some_and(|it| it.thread_id == thread_id) {
            self.end_system_call();
        }
    }

    /// Makes an idle writer release the lease that it keeps, and forgets earlier sizes.
    pub(in crate::page_cache) fn request_lock_wait(&mut self) {
        self.lock.needs_wait |= self.lock.keeps_lease || !self.size.earlier.is_empty();
    }

    /// Returns whether a later write could use a size from before `sequence`, and the notice that has begun
    /// at `start_time` should wait for that to end.
    pub(super) fn needs_lock_for_notice(
        &mut self,
        sequence: Sequence,
        start_time: Milliseconds,
    ) -> bool {
        let is_allocating = self.lock.is_allocating();
        if self.handles.writable == 0 || (self.lock.has_request() && !is_allocating) {
            return false;
        }
        let has_earlier_size =
            !is_allocating && self.size.earlier.iter().any(|(_, time)| *time < sequence);
        let awaits_hold =
            (self.lock.needs_hold || self.lock.is_holding) && !self.lock.is_hold_queued;
        let timeout =
            if self.reads.has_running_fetch() { BLOCKED_LOCK_TIMEOUT } else { LOCK_TIMEOUT };
        (awaits_hold
            && self.refresh.has_excess_size
            && !self.timer.has_elapsed(start_time, LOCK_TIMEOUT))
            || (has_earlier_size && !self.timer.has_elapsed(start_time, timeout))
    }

    /// An overtaken write can raise the size while a lowering waits for a READ. That READ then needs another
    /// lowering, which the kernel discards during a truncation. So the truncation gives way before it is made,
    /// and the mount takes the lock before its repetition.
    pub(super) fn admit_truncation(&mut self, start_time: Milliseconds) -> Option<Outcome> {
        let zeroing_start = self.size.get_zeroing_start();
        let may_be_raised = self.size.get_upper_bound() > zeroing_start;
        // The reply to an allocation has a fixed size, so it cannot avoid a running lowering later.
        let awaits_lowering = self.lock.is_allocating() && zeroing_start < u64::MAX;
        let has_blocked_read =
            if may_be_raised { !self.reads.is_empty() } else { self.has_unsized_read(0) };
        if !(may_be_raised || awaits_lowering) || self.size.is_unreachable {
            return Some(Outcome::Proceed);
        } else if may_be_raised && self.size.min <= zeroing_start {
            self.poll_status(None);
        } else if has_blocked_read && self.timer.has_elapsed(start_time, TRUNCATION_TIMEOUT) {
            self.refresh.has_excess_size = true;
            if self.lock.is_hold_queued || self.lock.has_failed_hold {
                return Some(Outcome::Fail(Errno::EINTR));
            }
            self.lock.needs_hold |= !self.lock.is_holding;
        }
        None
    }

    pub(super) fn advance_lock(&mut self) {
        let has_writer = self.handles.writable > 0 && !self.lock.awaits_writable_open;
        if !has_writer && self.size.operation.is_none() {
            self.size.earlier.clear();
        }
        if self.lock.needs_hold && !self.lock.is_holding {
            (self.lock.needs_hold, self.lock.is_holding) = (false, true);
            self.actions.push(Action::HoldLock);
        }
        if self.lock.is_waiting || self.lock.has_request() {
            return;
        }
        let is_zeroing = self.size.pending.is_some() && !self.size.has_running_lowering();
        let needs_wait =
            self.waiters.iter().any(|waiter| match (&waiter.call, waiter.ready_sequence) {
                (
                    Call::Refresh { purpose: Purpose::Notice, .. } | Call::Extension { .. },
                    Some(sequence),
                ) => self.size.earlier.iter().any(|(_, time)| *time < sequence),
                (Call::Refresh { purpose: Purpose::Open, .. }, Some(_)) => is_zeroing,
                (Call::Exclusion { is_outside_kernel, .. }, None) => {
                    *is_outside_kernel && self.lock.keeps_lease
                }
                _ => false,
            });
        let needs_proof = self.refresh.needs_lock && self.size.pending.is_some();
        if std::mem::take(&mut self.lock.needs_wait) || needs_wait || needs_proof {
            self.lock.is_waiting = true;
            let id = self.allocate_sequence();
            self.actions.push(Action::WaitForLock { id });
        }
    }

    /// Notes that the lock has been free since the start of the action `id`.
    pub(in crate::page_cache) fn record_lock_wait(&mut self, id: Sequence) {
        self.lock.is_waiting = false;
        self.size.earlier.retain(|(_, sequence)| *sequence > id || self.size.operation.is_some());
        if self.lock.request_sequence < id {
            self.end_system_call();
        }
    }

    /// Notes that `Action::HoldLock` has the lock or waits for it.
    pub(in crate::page_cache) fn record_queued_hold(&mut self) {
        self.lock.is_hold_queued = true;
    }

    pub(in crate::page_cache) fn record_lock_hold(&mut self, is_successful: bool) {
        self.lock.is_hold_queued = false;
        (self.lock.is_holding, self.lock.has_failed_hold) = (false, !is_successful);
    }
}
