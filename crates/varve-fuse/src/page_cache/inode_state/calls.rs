//! The calls that wait for the kernel's state, and the replies that end them.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use varve_proto::{ContentState, Errno, Permissions};

use super::kernel_size::{NewAttributes, Operation, PendingReply, ReplyKind};
use super::refresh::Target;
use super::{FileStatus, InodeState, Milliseconds, Outcome, Sequence};

/// How long a reply waits for a refresh that it would disturb.
const REPLY_DELAY: Milliseconds = 50;
/// The path of the mount's own call may need a directory's lock, whose holder waits for this file.
const OWN_CALL_TIMEOUT: Milliseconds = 1000;

/// Why the kernel must have a file's state.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(in crate::page_cache) enum Purpose {
    /// Another node's change waits, and may be keeping the exclusive lease.
    Notice,
    /// The caller will use the kernel's size and pages.
    Use,
    /// Like `Use`, and no call may be zeroing pages.
    Open,
    /// The caller needs the size and the permissions.
    Status,
    /// A truncation by this thread needs the attributes for its reply.
    Truncation(u32),
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(in crate::page_cache) enum Call {
    /// Ends once the kernel has `status` or a later state. `sequence` precedes the read of `status`.
    Refresh { purpose: Purpose, status: FileStatus, sequence: Sequence },
    /// Another node's writes. Ends once the kernel has at least `size`, or with `Fetch` if that has failed.
    Extension { size: u64 },
    /// The reply to a GETATTR or LOOKUP. No program sees its size unless it `is_shown`.
    Attributes { size: u64, is_shown: bool, permissions: Permissions, sequence: Sequence },
    /// The reply to a SETATTR without a size, or to a LINK. Without `may_repeat`, old permissions are
    /// corrected afterwards.
    Change {
        size: u64,
        permissions: Permissions,
        sequence: Sequence,
        thread_id: u32,
        may_repeat: bool,
    },
    /// The reply to a write whose range in the kernel ends at `end`.
    Write { end: u64, thread_id: u32, may_continue: bool },
    /// Precedes a truncation or allocation. Gives `EINTR` if the kernel must first accept a lower size.
    Truncation,
    /// Ends with the exclusive lease, which stays until the holder of the file's lock releases that.
    Lease,
    /// Ends once no page in `range` may become dirty, which holds until the call is dropped. If it is
    /// `outside_kernel`, it also excludes the appends that keep the lease.
    Exclusion { range: Range<u64>, is_outside_kernel: bool },
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Waiter {
    pub(super) id: Sequence,
    pub(super) start_time: Milliseconds,
    pub(super) call: Call,
    /// When the kernel had a refresh's size, or an exclusion began.
    pub(super) ready_sequence: Option<Sequence>,
}

/// A refresh that waits for a size.
pub(super) struct UnsizedCall {
    pub(super) id: Sequence,
    pub(super) purpose: Purpose,
    pub(super) sequence: Sequence,
}

impl Waiter {
    /// Returns `None` unless this waits for a size that `target` would give it.
    fn find_covered_call(&self, target: Target) -> Option<UnsizedCall> {
        let Call::Refresh { purpose, status, sequence } = self.call else { return None };
        let is_equal =
            (status.size, status.permissions) == (target.status.size, target.status.permissions);
        (self.ready_sequence.is_none() && (is_equal || target.sequence > self.id))
            .then_some(UnsizedCall { id: self.id, purpose, sequence })
    }

    fn find_unsized_purpose(&self) -> Option<Purpose> {
        let Call::Refresh { purpose, .. } = self.call else { return None };
        self.ready_sequence.is_none().then_some(purpose)
    }

    pub(super) fn needs_other_target(&self, target: Option<Target>) -> bool {
        self.find_unsized_purpose().is_some()
            && target.is_none_or(|target| self.find_covered_call(target).is_none())
    }

    /// Lets a notice continue with a size above that of `target`, if it `has_waited` since its start.
    pub(super) fn accept_excess_size(
        &mut self,
        target: Target,
        has_waited: impl FnOnce(Milliseconds) -> bool,
    ) -> bool {
        let is_notice =
            self.find_covered_call(target).is_some_and(|it| it.purpose == Purpose::Notice);
        let is_accepted = is_notice && has_waited(self.start_time);
        if is_accepted {
            self.ready_sequence = Some(self.id);
        }
        is_accepted
    }

    /// Returns the file's contents, if this waits until the kernel has no earlier pages with others.
    pub(super) fn find_required_contents(&self) -> Option<ContentState> {
        match self.call {
            Call::Refresh { purpose: Purpose::Status, .. } => None,
            Call::Refresh { purpose: Purpose::Truncation(_), .. } | Call::Write { .. } => {
                Some(ContentState::Volatile)
            }
            Call::Refresh { status, .. } => Some(status.contents),
            _ => None,
        }
    }
}

impl InodeState {
    pub(in crate::page_cache) fn begin_call(&mut self, call: Call) -> Sequence {
        let (id, start_time) = (self.allocate_sequence(), self.timer.now);
        if let Call::Refresh { status, sequence, .. } = call {
            self.offer_target(status, sequence);
        }
        if matches!(call, Call::Exclusion { .. }) {
            self.pages.forget_contents();
            self.reads.forget_contents();
        }
        self.waiters.push(Waiter { id, start_time, call, ready_sequence: None });
        id
    }

    /// Ends a call or READ whose last outcome has not been taken, or an exclusion.
    pub(in crate::page_cache) fn drop_call(&mut self, id: Sequence) {
        self.reads.remove_read(id);
        if let Some(index) = self.waiters.iter().position(|waiter| waiter.id == id) {
            match self.waiters.remove(index).call {
                Call::Exclusion { .. } if self.needs_lease() => {
                    // The write has dropped each page whose padding it has replaced.
                    self.pages.set_padding_start(u64::MAX);
                    self.lease.change_sequence = self.allocate_sequence();
                    self.reads.reset_fetches();
                }
                Call::Refresh { .. } => self.refresh.is_requested = true,
                _ => {}
            }
        }
        if self.take_outcome(id).is_some() && self.lock.reply_id == id {
            self.size.pending.iter_mut().for_each(|reply| reply.is_certain = false);
            (self.size.permissions, self.refresh.is_requested) = (None, true);
        }
    }

    pub(super) fn has_unsized_call(&self, filter: impl Fn(Purpose) -> bool) -> bool {
        self.waiters.iter().filter_map(Waiter::find_unsized_purpose).any(filter)
    }

    pub(super) fn fail_calls(&mut self, errno: Errno, filter: impl Fn(&Waiter) -> bool) {
        while let Some(index) = self.waiters.iter().position(&filter) {
            let id = self.waiters.remove(index).id;
            self.set_outcome(id, Outcome::Fail(errno));
        }
    }

    pub(super) fn fail_unsized_calls(&mut self, errno: Errno, filter: impl Fn(Purpose) -> bool) {
        self.fail_calls(errno, |waiter| waiter.find_unsized_purpose().is_some_and(&filter));
    }

    /// Notes that the kernel's size suffices for those calls that `target` covers and `filter` selects.
    pub(super) fn mark_sized(&mut self, target: Target, filter: impl Fn(&UnsizedCall) -> bool) {
        let sequence = self.allocate_sequence();
        for waiter in &mut self.waiters {
            let call = waiter.find_covered_call(target).filter(&filter);
            if call.is_some_and(|call| !matches!(call.purpose, Purpose::Truncation(_))) {
                waiter.ready_sequence = Some(sequence);
            }
        }
        // A write that waits for its reply may precede the truncation that `target` shows.
        self.lock.record_file_size(target.status.size);
        self.refresh.file_size = Some(target.status.size);
        self.refresh.has_had_excess_size |= self.size.get_upper_bound() > target.status.size;
        self.size.permissions.take_if(|it| *it != target.status.permissions);
    }

    pub(super) fn find_truncation(&self, target: Target) -> Option<usize> {
        self.waiters.iter().position(|waiter| {
            let call = waiter.find_covered_call(target);
            call.is_some_and(|call| matches!(call.purpose, Purpose::Truncation(_)))
        })
    }

    pub(super) fn reply_to_truncation(&mut self, index: usize, status: FileStatus) {
        let Waiter { id, call, .. } = self.waiters.remove(index);
        let Call::Refresh { purpose: Purpose::Truncation(thread_id), .. } = call else { return };
        let outcome = self.record_change_reply(id, thread_id, status.size, status.permissions);
        self.set_outcome(id, outcome);
    }

    fn record_change_reply(
        &mut self,
        id: Sequence,
        thread_id: u32,
        size: u64,
        permissions: Permissions,
    ) -> Outcome {
        let (marker, resizes) = (self.allocate_marker(), self.size.get_exact() != Some(size));
        let reply_sequence = self.allocate_sequence();
        let kind = ReplyKind::Change {
            marker,
            resizes,
            is_truncation: self.lock.is_truncating(),
            is_applied: false,
        };
        let sequence = self.lock.request_sequence;
        self.size.include_size(size, reply_sequence);
        self.size.set_permissions(permissions, reply_sequence);
        self.size.pending =
            Some(PendingReply { kind, size, is_certain: true, thread_id, sequence });
        self.lock.record_change_reply(id);
        Outcome::Change(NewAttributes { size, permissions, marker })
    }

    /// Precedes the first notice for a file that `thread_id` creates.
    pub(in crate::page_cache) fn begin_create(&mut self, thread_id: u32) {
        let (kind, sequence) = (ReplyKind::Create, self.allocate_sequence());
        (self.size.min, self.size.max, self.size.permissions) = (0, u64::MAX, None);
        self.size.pending =
            Some(PendingReply { kind, size: 0, is_certain: false, thread_id, sequence });
    }

    pub(in crate::page_cache) fn record_create_reply(
        &mut self,
        size: u64,
        permissions: Permissions,
    ) {
        let sequence = self.allocate_sequence();
        if let Some(reply) = self.size.pending.as_mut().filter(|it| it.kind == ReplyKind::Create) {
            (reply.size, reply.is_certain) = (size, true);
            self.size.set_permissions(permissions, sequence);
        }
    }

    /// Returns the size to which the reply to a waiting write will raise the kernel's.
    pub(super) fn get_planned_write_end(&self) -> u64 {
        let ends = self.waiters.iter().filter_map(|waiter| match waiter.call {
            Call::Write { end, .. } => Some(end),
            _ => None,
        });
        ends.max().filter(|end| *end <= self.size.get_zeroing_start()).unwrap_or(0)
    }

    pub(super) fn advance_calls(&mut self) -> bool {
        let mut has_changed = false;
        let mut index = 0;
        while index < self.waiters.len() {
            let Some(outcome) = self.find_outcome(index) else {
                index += 1;
                continue;
            };
            self.set_outcome(self.waiters[index].id, outcome);
            match self.waiters[index].call {
                Call::Exclusion { .. } => self.waiters[index].ready_sequence = Some(self.sequence),
                _ => _ = self.waiters.remove(index),
            }
            has_changed = true;
        }
        has_changed
    }

    fn find_outcome(&mut self, index: usize) -> Option<Outcome> {
        let Waiter { id, start_time, ready_sequence, ref call } = self.waiters[index];
        match *call {
            Call::Refresh { purpose, .. } => {
                let sized_sequence =
                    ready_sequence.filter(|_| !self.has_stale_pages(&self.waiters[index]))?;
                let is_waiting = match purpose {
                    Purpose::Notice => self.needs_lock_for_notice(sized_sequence, start_time),
                    Purpose::Open => self.size.get_zeroing_start() < u64::MAX,
                    _ => false,
                };
                (!is_waiting).then_some(Outcome::Proceed)
            }
            Call::Extension { size } => self.find_extension_outcome(index, size),
            Call::Attributes { size, is_shown, permissions, sequence } => {
                let disturbs = matches!(self.size.operation, Some(Operation::Statx { .. }));
                (!disturbs || self.timer.has_elapsed(start_time, REPLY_DELAY))
                    .then(|| self.record_attribute_reply(size, is_shown, permissions, sequence))
            }
            Call::Change { size, permissions, sequence, thread_id, may_repeat } => {
                if (self.refresh.is_busy() && !self.timer.has_elapsed(start_time, REPLY_DELAY))
                    || !self.try_end_operation()
                {
                    return None;
                }
                // The kernel may have been given later permissions, which this reply would replace.
                let is_outdated =
                    sequence < self.refresh.applied_sequence.max(self.size.permission_sequence);
                if is_outdated && may_repeat && self.size.permissions != Some(permissions) {
                    return Some(Outcome::Fetch);
                }
                let exact_size = self.size.get_exact();
                if exact_size.is_none()
                    && !self.size.is_unreachable
                    && !self.timer.has_elapsed(start_time, OWN_CALL_TIMEOUT)
                {
                    self.poll_status(None);
                    return None;
                }
                // Any size within the bounds shows no padding.
                let size = exact_size.unwrap_or(size.clamp(self.size.min, self.size.max));
                self.refresh.is_requested |= exact_size.is_none()
                    || (is_outdated && self.size.permissions != Some(permissions));
                self.refresh.applied_sequence = self.allocate_sequence();
                Some(self.record_change_reply(id, thread_id, size, permissions))
            }
            Call::Write { end, thread_id, may_continue } => {
                let is_delayed = self.refresh.delays_writes()
                    && (self.refresh.is_fetching()
                        || !self.timer.has_elapsed(start_time, OWN_CALL_TIMEOUT));
                if is_delayed
                    || end > self.size.get_zeroing_start()
                    || self.has_stale_pages(&self.waiters[index])
                    || self.has_unsafe_pages()
                    || !self.try_end_operation()
                {
                    return None;
                }
                let (kind, sequence) =
                    (ReplyKind::Write { may_continue }, self.lock.request_sequence);
                self.size.pending =
                    Some(PendingReply { kind, size: end, is_certain: true, thread_id, sequence });
                self.refresh.write_sequence = self.allocate_sequence();
                self.size.record_change(self.refresh.write_sequence);
                self.refresh.is_requested |= self.lock.may_be_overtaken(end);
                self.refresh.has_had_excess_size |= self.lock.may_be_overtaken(end);
                self.lock.reply_id = id;
                Some(Outcome::Proceed)
            }
            Call::Truncation => self.admit_truncation(start_time),
            Call::Lease => self.try_pin_lease().then_some(Outcome::Proceed),
            Call::Exclusion { ref range, is_outside_kernel } => {
                let range = &self.widen_exclusion(range);
                let has_pages = self.needs_lease()
                    && (self.pages.overlaps(range)
                        || self.size.has_running_lowering()
                        || matches!(self.size.operation, Some(Operation::Statx { .. })));
                let is_waiting = has_pages || (is_outside_kernel && self.lock.keeps_lease);
                (ready_sequence.is_none() && !is_waiting).then_some(Outcome::Proceed)
            }
        }
    }

    /// A write beyond the end of the file, or an append at any offset, also changes the last page.
    pub(super) fn widen_exclusion(&self, range: &Range<u64>) -> Range<u64> {
        range.start.min(self.size.min)..range.end
    }

    /// Returns whether no own call may change the kernel's attributes. It cancels one that is stuck.
    fn try_end_operation(&mut self) -> bool {
        let timer = &mut self.timer;
        self.size.operation.take_if(|operation| {
            matches!(*operation, Operation::Statx { start_time, is_answered: false, .. } if timer.has_elapsed(start_time, OWN_CALL_TIMEOUT))
        });
        self.size.operation.is_none()
    }

    fn record_attribute_reply(
        &mut self,
        size: u64,
        is_shown: bool,
        permissions: Permissions,
        sequence: Sequence,
    ) -> Outcome {
        let exact_size = self.size.get_exact();
        let size = exact_size.filter(|_| !is_shown).unwrap_or(size);
        let is_changing = self.size.operation.is_some() || self.size.has_unapplied_change();
        let has_new_permissions = self.size.permissions != Some(permissions);
        // A mount that cannot reach itself has no other way to lower the size.
        let may_lower = self.size.is_unreachable
            && is_shown
            && self.refresh.is_latest_size(size)
            && !self.has_pages();
        let is_discarded = is_changing
            || (exact_size != Some(size) && !may_lower)
            || (has_new_permissions && sequence < self.size.permission_sequence);
        if is_discarded {
            self.discard_reply(size);
        } else {
            if exact_size != Some(size) {
                let sequence = self.allocate_sequence();
                self.size.include_size(size, sequence);
                let (lowest, highest) = self.size.unverified_lowering.unwrap_or((size, size));
                self.size.unverified_lowering = Some((lowest.min(size), highest.max(size)));
            }
            self.size.permissions.take_if(|_| has_new_permissions);
        }
        Outcome::Attributes { size, is_discarded }
    }
}
