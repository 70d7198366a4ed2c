//! The kernel's size and permissions, and the replies and own calls that may still change them.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use varve_proto::{Errno, Permissions};

use super::{Action, ClosedState, InodeState, Milliseconds, Sequence};

/// A marker has the range of a time's nanoseconds, and is not 0.
const MAX_MARKER: u32 = 999_999_999;
const MAX_EARLIER_SIZE_COUNT: usize = 64;
/// This many polls follow each other at once. The delay then doubles, up to `MAX_POLL_DELAY`.
const IMMEDIATE_POLL_COUNT: u32 = 2;
const MAX_POLL_DELAY: Milliseconds = 100;

/// The attributes in a reply that changes the kernel's.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(in crate::page_cache) struct NewAttributes {
    pub(in crate::page_cache) size: u64,
    pub(in crate::page_cache) permissions: Permissions,
    /// Goes into a field that no program sees. The reply has been applied if the kernel has it.
    pub(in crate::page_cache) marker: u32,
}

/// What the kernel has cached.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(in crate::page_cache) struct KernelStatus {
    pub(in crate::page_cache) size: u64,
    pub(in crate::page_cache) marker: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum ReplyKind {
    /// It raises the size, at the end of its system call. With `may_continue`, a request may precede that.
    Write { may_continue: bool },
    /// It replaces the size. If it `resizes`, its caller then zeroes the pages beyond that.
    Change { marker: u32, resizes: bool, is_truncation: bool, is_applied: bool },
    /// It replaces the size without the file's lock. Its caller continues with a permission check.
    Create,
}

/// A reply that its caller applies whenever it next runs, whatever has happened since.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct PendingReply {
    pub(super) kind: ReplyKind,
    pub(super) size: u64,
    /// False if the kernel may not end up with `size`.
    pub(super) is_certain: bool,
    pub(super) thread_id: u32,
    /// That of its request.
    pub(super) sequence: Sequence,
}

/// An own call that changes the kernel's attributes, until its effect is known.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Operation {
    Raise {
        id: Sequence,
        size: u64,
    },
    /// `write_end` is that of a write that was pending at the answer.
    Statx {
        id: Sequence,
        attributes: NewAttributes,
        start_time: Milliseconds,
        is_answered: bool,
        write_end: u64,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct KernelSize {
    /// Bounds on the size, apart from the effect of a pending write.
    pub(super) min: u64,
    pub(super) max: u64,
    /// The start of the latest read of the size that the bounds have not changed since.
    pub(super) observation_sequence: Sequence,
    /// That of the latest event that makes earlier reads of the size useless.
    change_sequence: Sequence,
    pub(super) permissions: Option<Permissions>,
    pub(super) permission_sequence: Sequence,
    pub(super) pending: Option<PendingReply>,
    pub(super) operation: Option<Operation>,
    /// The own calls that may have lowered the size and have not returned, with that size.
    running_lowerings: Vec<(Sequence, u64)>,
    /// Bounds on the sizes to which programs' replies may have lowered it. Their callers may zero a page at any time.
    pub(super) unverified_lowering: Option<(u64, u64)>,
    /// Sizes that the holder of the file's lock may have read, each with the time of its replacement.
    pub(super) earlier: Vec<(RangeInclusive<u64>, Sequence)>,
    /// The mount's latest call on itself has failed.
    pub(super) is_unreachable: bool,
    is_reading_status: bool,
    latest_marker: Option<u32>,
    poll_count: u32,
    poll_time: Milliseconds,
}

impl KernelSize {
    pub(super) fn new(closed: ClosedState) -> Self {
        let attributes = closed.attributes.filter(|_| closed.changing_thread_id.is_none());
        let kind =
            ReplyKind::Change { marker: 0, resizes: true, is_truncation: false, is_applied: false };
        let create_reply =
            |thread_id| PendingReply { kind, size: 0, is_certain: false, thread_id, sequence: 0 };
        Self {
            min: attributes.map_or(0, |(size, _)| size),
            max: closed.max_size.unwrap_or(u64::MAX),
            observation_sequence: 0,
            change_sequence: 0,
            permissions: attributes.map(|(_, permissions)| permissions),
            permission_sequence: 0,
            pending: closed.changing_thread_id.map(create_reply),
            operation: None,
            running_lowerings: Vec::new(),
            unverified_lowering: None,
            earlier: Vec::new(),
            is_unreachable: false,
            is_reading_status: false,
            latest_marker: None,
            poll_count: 0,
            poll_time: 0,
        }
    }

    /// Returns the caller of a change that may still be running.
    pub(super) fn close(&mut self) -> Option<u32> {
        let reply = self.pending?;
        let is_change = matches!(reply.kind, ReplyKind::Change { .. });
        if !is_change {
            self.settle_reply(Sequence::MAX);
        }
        is_change.then_some(reply.thread_id)
    }

    pub(super) fn find_pending_write(&self) -> Option<PendingReply> {
        self.pending.filter(|reply| matches!(reply.kind, ReplyKind::Write { .. }))
    }

    /// Returns whether a reply may still replace the size.
    pub(super) fn has_unapplied_change(&self) -> bool {
        self.pending.is_some_and(|reply| {
            matches!(reply.kind, ReplyKind::Create | ReplyKind::Change { is_applied: false, .. })
        })
    }

    pub(super) fn has_pending_truncation(&self) -> bool {
        self.pending
            .is_some_and(|it| matches!(it.kind, ReplyKind::Change { is_truncation: true, .. }))
    }

    pub(super) fn get_upper_bound(&self) -> u64 {
        self.max.max(self.find_pending_write().map_or(0, |write| write.size))
    }

    pub(super) fn get_exact(&self) -> Option<u64> {
        (self.min == self.get_upper_bound()).then_some(self.min)
    }

    /// Returns the lowest offset from which a running call may zero the pages.
    pub(super) fn get_zeroing_start(&self) -> u64 {
        let resizes =
            |it: &PendingReply| matches!(it.kind, ReplyKind::Change { resizes: true, .. });
        let sizes = self.running_lowerings.iter().map(|(_, size)| *size);
        sizes.chain(self.pending.filter(resizes).map(|it| it.size)).min().unwrap_or(u64::MAX)
    }

    pub(super) fn has_running_lowering(&self) -> bool {
        !self.running_lowerings.is_empty()
    }

    /// Notes that the caller of the pending reply has returned before `sequence`.
    pub(super) fn settle_reply(&mut self, sequence: Sequence) {
        let Some(reply) = self.pending.take() else { return };
        self.record_change(sequence);
        match reply.kind {
            ReplyKind::Write { .. } => {
                self.max = self.max.max(reply.size);
                self.min = self.min.max(if reply.is_certain { reply.size } else { 0 });
            }
            ReplyKind::Change { is_applied: true, .. } => {}
            _ if reply.is_certain => (self.min, self.max) = (reply.size, reply.size),
            _ => {}
        }
    }

    /// Notes that the kernel may take `size` at any time from `sequence` on.
    pub(super) fn include_size(&mut self, size: u64, sequence: Sequence) {
        if self.min != size || self.max != size {
            // A later call reads the size after the pending write has raised it.
            let write = self.find_pending_write().filter(|write| write.is_certain);
            let min = self.min.max(write.map_or(0, |write| write.size));
            self.earlier.push((min..=self.get_upper_bound(), sequence));
        }
        if self.earlier.len() > MAX_EARLIER_SIZE_COUNT {
            self.earlier = vec![(0..=u64::MAX, sequence)];
        }
        if let Some(write) = self.find_pending_write().filter(|write| size < write.size) {
            self.pending = Some(PendingReply { is_certain: false, ..write });
        }
        (self.min, self.max) = (self.min.min(size), self.max.max(size));
        self.record_change(sequence);
    }

    pub(super) fn record_change(&mut self, sequence: Sequence) {
        (self.change_sequence, self.observation_sequence) = (sequence, 0);
        self.reset_polls();
    }

    pub(super) fn set_permissions(&mut self, permissions: Permissions, sequence: Sequence) {
        (self.permissions, self.permission_sequence) = (Some(permissions), sequence);
    }

    pub(super) fn reset_polls(&mut self) {
        self.poll_count = 0;
    }
}

impl InodeState {
    /// Returns whether the holder of the file's lock may have taken `size` from the kernel. Any other
    /// value proves that a write is no append, and that a truncation is no rollback.
    pub(in crate::page_cache) fn may_be_kernel_size(&self, size: u64) -> bool {
        (self.size.min..=self.size.max).contains(&size)
            || self.size.earlier.iter().any(|(sizes, _)| sizes.contains(&size))
    }

    /// Returns whether a READ of the last page would fail, because the mount cannot reach itself.
    pub(in crate::page_cache) fn has_unknowable_size(&self) -> bool {
        self.size.unverified_lowering.is_some()
            || (self.size.is_unreachable && self.size.get_exact().is_none())
    }

    pub(super) fn allocate_marker(&mut self) -> u32 {
        let marker = self.size.latest_marker.unwrap_or(self.sequence as u32) % MAX_MARKER + 1;
        *self.size.latest_marker.insert(marker)
    }

    /// Returns false if the previous poll is too recent.
    pub(super) fn try_start_poll(&mut self) -> bool {
        let size = &mut self.size;
        let exponent = size.poll_count.checked_sub(IMMEDIATE_POLL_COUNT);
        let delay = exponent.map_or(0, |it| MAX_POLL_DELAY.min(1 << it.min(16)));
        let is_due = self.timer.has_elapsed(size.poll_time, delay);
        if is_due {
            (size.poll_count, size.poll_time) = (size.poll_count + 1, self.timer.now);
        }
        is_due
    }

    /// Returns the ID of the read of the kernel's attributes, unless one is running or is too recent.
    pub(super) fn poll_status(&mut self, writer: Option<(u32, Sequence)>) -> Option<Sequence> {
        if self.size.is_reading_status || !self.try_start_poll() {
            return None;
        }
        let id = self.allocate_sequence();
        self.size.is_reading_status = true;
        self.actions.push(Action::ReadStatus { id, writer });
        Some(id)
    }

    /// `result` has `None` if the mount cannot reach itself.
    pub(in crate::page_cache) fn record_status(
        &mut self,
        id: Sequence,
        result: Result<Option<KernelStatus>, Errno>,
        has_writer_progressed: bool,
    ) {
        (self.size.is_reading_status, self.size.poll_time) = (false, self.timer.now);
        let status = self.check_own_call(result).filter(|_| id > self.size.change_sequence);
        status.inspect(|status| self.apply_status(id, *status));
        self.finish_inspection(id, status.is_some() && has_writer_progressed);
    }

    fn check_own_call(
        &mut self,
        result: Result<Option<KernelStatus>, Errno>,
    ) -> Option<KernelStatus> {
        let status = result.inspect_err(|errno| self.fail_refresh(*errno)).ok()?;
        self.size.is_unreachable = status.is_none();
        status
    }

    fn apply_status(&mut self, id: Sequence, status: KernelStatus) {
        let size = &mut self.size;
        match (size.operation, &mut size.pending) {
            (Some(Operation::Raise { .. }), _) => {}
            (Some(Operation::Statx { .. }), _) => self.check_statx(status),
            (None, Some(PendingReply { kind: ReplyKind::Create, .. })) => {}
            (
                None,
                Some(PendingReply {
                    kind: ReplyKind::Change { marker, resizes, is_applied, .. },
                    size: new_size,
                    ..
                }),
            ) => {
                if *marker != 0 && status == (KernelStatus { size: *new_size, marker: *marker }) {
                    (*is_applied, size.min, size.max) = (true, status.size, status.size);
                    if !*resizes {
                        size.pending = None;
                    }
                }
            }
            (None, write) => {
                write.take_if(|write| size.max < write.size && write.size <= status.size);
                (size.min, size.max, size.observation_sequence) = (status.size, status.size, id);
            }
        }
    }

    pub(super) fn start_raise(&mut self, size: u64) {
        let id = self.allocate_sequence();
        self.size.include_size(size, id);
        self.size.operation = Some(Operation::Raise { id, size });
        self.actions.extend(self.size.unverified_lowering.map(|_| Action::DiscardReplies));
        self.actions.push(Action::RaiseSize { id, size });
    }

    pub(in crate::page_cache) fn record_raise(
        &mut self,
        raise_id: Sequence,
        result: Result<(), Errno>,
    ) {
        if let Some(Operation::Raise { id, size, .. }) = self.size.operation
            && id == raise_id
        {
            self.size.operation = None;
            match result {
                Ok(()) => self.size.min = self.size.min.max(size),
                Err(errno) => self.fail_refresh(errno),
            }
            let sequence = self.allocate_sequence();
            self.size.record_change(sequence);
            self.size.earlier.iter_mut().filter(|it| it.1 == id).for_each(|it| it.1 = sequence);
        }
    }

    pub(super) fn start_statx(&mut self, size: u64, permissions: Permissions) {
        let (id, start_time) = (self.allocate_sequence(), self.timer.now);
        let attributes = NewAttributes { size, permissions, marker: self.allocate_marker() };
        self.size.operation =
            Some(Operation::Statx { id, attributes, start_time, is_answered: false, write_end: 0 });
        self.actions.push(Action::RequestAttributes { id });
    }

    /// Returns the reply to the GETATTR of the action `id`, or `None` if the kernel must discard it.
    pub(in crate::page_cache) fn answer_statx(&mut self, id: Sequence) -> Option<NewAttributes> {
        let write = self.size.find_pending_write();
        let Some(Operation::Statx { id: statx_id, attributes, is_answered, write_end, .. }) =
            &mut self.size.operation
        else {
            return None;
        };
        if *statx_id != id || std::mem::replace(is_answered, true) {
            return None;
        }
        *write_end = write.map_or(0, |write| write.size);
        let (attributes, poll_count) = (*attributes, self.size.poll_count);
        if self.size.get_exact() != Some(attributes.size) {
            self.size.running_lowerings.push((id, attributes.size));
        }
        let sequence = self.allocate_sequence();
        self.size.include_size(attributes.size, sequence);
        self.size.poll_count = poll_count;
        Some(attributes)
    }

    /// Ends the running `statx` operation if `status` shows its reply.
    fn check_statx(&mut self, status: KernelStatus) {
        let Some(Operation::Statx { id, attributes, write_end, .. }) = self.size.operation else {
            return;
        };
        let NewAttributes { size: new_size, permissions, marker } = attributes;
        // That write may have raised the size again.
        if status.marker != marker || ![new_size, write_end.max(new_size)].contains(&status.size) {
            return;
        }
        let sequence = self.allocate_sequence();
        let size = &mut self.size;
        // The kernel discards all attributes until a truncation has returned.
        if size.has_pending_truncation() {
            size.pending = None;
        }
        let settled_end = if size.find_pending_write().is_some() { 0 } else { write_end };
        (size.min, size.max, size.operation) = (new_size, new_size.max(settled_end), None);
        size.earlier.iter_mut().filter(|it| it.1 > id).for_each(|it| it.1 = sequence);
        size.set_permissions(permissions, sequence);
        size.record_change(sequence);
        size.observation_sequence = if status.size == size.max { id } else { 0 };
    }

    /// `result` has `None` if the mount cannot reach itself.
    pub(in crate::page_cache) fn record_statx(
        &mut self,
        id: Sequence,
        result: Result<Option<KernelStatus>, Errno>,
    ) {
        self.size.running_lowerings.retain(|(other_id, _)| *other_id != id);
        if matches!(self.size.operation, Some(Operation::Statx { id: statx_id, .. }) if statx_id == id)
        {
            self.check_own_call(result).inspect(|status| self.check_statx(*status));
            (self.size.operation, self.size.poll_time) = (None, self.timer.now);
        }
    }

    /// Precedes a reply with `size` that the kernel must discard. It cannot if it has evicted the inode.
    pub(in crate::page_cache) fn discard_reply(&mut self, size: u64) {
        if !self.has_handle() && !self.lock.has_request() {
            let sequence = self.allocate_sequence();
            self.size.include_size(size, sequence);
            self.size.permissions = None;
        }
        self.actions.push(Action::DiscardReplies);
    }
}
