//! Gives the kernel the file's size and permissions, for one read of them at a time.
//!
//! Reads of the attributes that overlap have no order. So a read may change the kernel only if it has
//! started after the previous one was applied.

use serde::{Deserialize, Serialize};
use varve_proto::{ContentState, Errno};

use super::calls::{Call, Purpose};
use super::kernel_size::{Operation, ReplyKind};
use super::{Action, FileStatus, InodeState, Milliseconds, Sequence};

/// A call that keeps the file's lock for this long may be waiting for a request.
pub(super) const LOCK_DELAY: Milliseconds = 2;
/// Another node's change waits this long for the lease under which a mapped file's size is lowered.
const MAPPED_LOWERING_DELAY: Milliseconds = 100;
/// If only the file's lock can prove a reply, the calls that may be holding it fail after this.
const LOCK_PROOF_TIMEOUT: Milliseconds = 3000;

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Target {
    pub(super) status: FileStatus,
    /// From before the read of `status`.
    pub(super) sequence: Sequence,
    start_time: Milliseconds,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Phase {
    #[default]
    Idle,
    Fetching(Sequence),
    Applying(Target),
}

#[derive(PartialEq)]
enum Progress {
    Finished,
    /// It waits for the mount's own calls.
    Busy,
    /// It waits for something that may in turn need a later target.
    Blocked,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Refresh {
    phase: Phase,
    is_blocked: bool,
    /// The replies to writes wait, since each would outdate the target.
    delays_writes: bool,
    /// Reads from before this may be older than what the kernel has.
    pub(super) applied_sequence: Sequence,
    /// That of the latest reply to a write.
    pub(super) write_sequence: Sequence,
    /// That of the latest target that has ended a wait.
    pub(super) file_size: Option<u64>,
    /// A target since the end of the previous notice may have shown a truncation that follows the next one.
    pub(super) has_recent_target: bool,
    /// A refresh is due, although no call waits for it.
    pub(super) is_requested: bool,
    /// The next step raises the size to this.
    pub(super) planned_raise: u64,
    /// The next step lowers the size to this.
    pub(super) planned_lowering: Option<u64>,
    pub(super) needs_lease: bool,
    pub(super) needs_lock: bool,
    /// Another node's change has returned although the kernel has a larger size, or has discarded the owner.
    pub(super) has_excess_size: bool,
    /// That, or an overtaken write, may have occurred since the first open.
    pub(super) has_had_excess_size: bool,
}

impl Refresh {
    pub(super) fn delays_writes(&self) -> bool {
        self.delays_writes && self.is_busy()
    }

    pub(super) fn is_idle(&self) -> bool {
        self.phase == Phase::Idle
    }

    pub(super) fn is_busy(&self) -> bool {
        self.phase != Phase::Idle && !self.is_blocked
    }

    /// Returns whether no later size than `size` is known or being applied.
    pub(super) fn is_latest_size(&self, size: u64) -> bool {
        self.phase == Phase::Idle
            && self.file_size == Some(size)
            && self.write_sequence < self.applied_sequence
    }

    pub(super) fn is_fetching(&self) -> bool {
        matches!(self.phase, Phase::Fetching(_))
    }

    /// Returns since when a target has waited to raise the size above `size`, while another node may write.
    pub(super) fn find_blocked_raise(&self, size: u64) -> Option<Milliseconds> {
        let Phase::Applying(Target { status, start_time, .. }) = self.phase else { return None };
        (status.size > size && status.contents == ContentState::Volatile).then_some(start_time)
    }

    fn clear_plans(&mut self) {
        (self.planned_raise, self.planned_lowering) = (0, None);
        (self.needs_lease, self.needs_lock) = (false, false);
    }
}

impl InodeState {
    /// Returns whether appends must wait for a refresh.
    pub(in crate::page_cache) fn has_excess_size(&self) -> bool {
        self.refresh.has_excess_size
    }

    pub(in crate::page_cache) fn has_had_excess_size(&self) -> bool {
        self.refresh.has_had_excess_size
    }

    /// Makes a call's own read of the attributes the target, if that is safe.
    pub(super) fn offer_target(&mut self, status: FileStatus, sequence: Sequence) {
        let is_applied = self.size.get_exact() == Some(status.size)
            && self.size.permissions == Some(status.permissions);
        if self.refresh.phase == Phase::Idle
            && (is_applied || sequence > self.refresh.applied_sequence)
        {
            self.refresh.delays_writes = false;
            self.set_target(status, sequence);
        }
    }

    fn set_target(&mut self, status: FileStatus, sequence: Sequence) {
        self.refresh.phase =
            Phase::Applying(Target { status, sequence, start_time: self.timer.now });
        (self.refresh.is_blocked, self.refresh.has_recent_target) = (false, true);
        // The next own call shows whether that is still so.
        self.size.is_unreachable &= self.size.get_exact() == Some(status.size);
        self.size.reset_polls();
        self.repeat_outdated_reads(status.size, sequence);
    }

    pub(in crate::page_cache) fn record_attributes(&mut self, result: Result<FileStatus, Errno>) {
        let Phase::Fetching(sequence) = self.refresh.phase else { return };
        match result {
            Ok(status) => self.set_target(status, sequence),
            Err(errno) => {
                self.refresh.phase = Phase::Idle;
                self.fail_refresh(errno);
            }
        }
    }

    pub(super) fn fail_refresh(&mut self, errno: Errno) {
        if !self.refresh.is_fetching() {
            self.refresh.phase = Phase::Idle;
            self.refresh.applied_sequence = self.allocate_sequence();
            self.refresh.clear_plans();
            self.fail_unsized_calls(errno, |_| true);
            self.fail_unsized_reads(errno);
        }
    }

    pub(super) fn start_refresh(&mut self) -> bool {
        let target = match self.refresh.phase {
            Phase::Idle => None,
            Phase::Applying(target) if self.refresh.is_blocked && self.size.operation.is_none() => {
                Some(target)
            }
            _ => return false,
        };
        let is_needed = self.refresh.is_requested
            || self.waiters.iter().any(|waiter| waiter.needs_other_target(target))
            || self.has_unsized_read(target.map_or(0, |target| target.sequence));
        if is_needed {
            let needed_lease = self.refresh.needs_lease;
            self.refresh.clear_plans();
            self.refresh.phase = Phase::Fetching(self.allocate_sequence());
            self.refresh.needs_lease = needed_lease;
            (self.refresh.is_blocked, self.refresh.is_requested) = (false, false);
            self.refresh.delays_writes = true;
            self.actions.push(Action::FetchAttributes);
        }
        is_needed
    }

    pub(super) fn advance_refresh(&mut self) -> bool {
        if let Some(operation) = self.size.operation {
            // It has lowered the size before it waits for a READ, which may be waiting for that size.
            if matches!(operation, Operation::Statx { is_answered: true, .. })
                && !self.reads.is_empty()
            {
                self.poll_status(None);
            }
            return false;
        }
        let Phase::Applying(target) = self.refresh.phase else { return false };
        self.refresh.clear_plans();
        let progress = self.apply_target(target);
        self.refresh.is_blocked = progress == Progress::Blocked;
        if progress == Progress::Finished {
            self.refresh.phase = Phase::Idle;
            self.refresh.clear_plans();
        }
        progress == Progress::Finished
    }

    fn apply_target(&mut self, target: Target) -> Progress {
        let FileStatus { size, permissions, .. } = target.status;
        let has_other_permissions = self.size.permissions.is_some_and(|it| it != permissions);
        if has_other_permissions && target.sequence < self.size.permission_sequence {
            self.refresh.is_requested = true;
            return Progress::Blocked;
        } else if let Some(progress) = self.prepare_truncation(target) {
            return progress;
        }
        let has_permissions = self.size.permissions == Some(permissions);
        let has_lower_bound = self.size.min >= size && self.size.get_zeroing_start() >= size;
        // The reply to a truncation will have later permissions, and the kernel accepts none before it.
        let can_apply = !self.lock.is_truncating() && !self.size.is_unreachable;
        if has_lower_bound && self.size.get_exact() == Some(size) && (has_permissions || !can_apply)
        {
            self.mark_sized(target, |_| true);
            self.refresh.applied_sequence = self.allocate_sequence();
            self.refresh.has_excess_size = false;
            return Progress::Finished;
        } else if self.size.has_unapplied_change() {
            return self.wait_for_reply(target);
        } else if !has_lower_bound {
            return self.approach_size(target);
        } else if self.refresh.write_sequence > target.sequence {
            // A write that is concurrent with a call may have given the kernel a later size.
            let write_sequence = self.refresh.write_sequence;
            self.refresh.is_requested |= self.refresh.delays_writes;
            self.mark_sized(target, |it| {
                has_permissions && it.purpose != Purpose::Notice && it.sequence < write_sequence
            });
            self.refresh.applied_sequence = self.allocate_sequence();
            return Progress::Finished;
        } else if self.lock.is_truncating() {
            // It may be waiting for the other node. Appends wait for it, and so do short READs.
            self.mark_sized(target, |it| it.purpose == Purpose::Notice);
            return self.wait_for_truncation();
        } else if self.lock.is_allocating() {
            return self.wait_for_allocation(target);
        } else if self.size.is_unreachable {
            self.mark_sized(target, |_| true);
            self.fail_unsized_reads(Errno::EIO);
            self.refresh.applied_sequence = self.allocate_sequence();
            return Progress::Finished;
        }
        self.lower_size(target, size)
    }

    /// Returns `None` if no truncation is ready for its reply.
    fn prepare_truncation(&mut self, target: Target) -> Option<Progress> {
        let index = self.find_truncation(target)?;
        let size = target.status.size;
        // The kernel would zero its pages from its old size on.
        if self.size.get_zeroing_start() < size
            || (self.size.min < size && self.handles.readable > 0)
        {
            return None;
        }
        if self.size.max > size {
            // Until its caller has waited for all READs, the kernel accepts no lower size. A READ that
            // another node's truncation has made short would wait for one.
            let may_read = self.handles.cached > 0 || self.pages.has_had_read;
            if (size > 0 || self.needs_lease()) && may_read && !self.lease.has_failed {
                match self.pin_lease_for_truncation() {
                    None => {
                        self.refresh.needs_lease = true;
                        return None;
                    }
                    Some(sequence) if sequence > target.sequence => {
                        self.refresh.is_requested = true;
                        return Some(Progress::Blocked);
                    }
                    Some(_) => {}
                }
            }
            self.refresh.planned_lowering = Some(size);
        }
        self.refresh.planned_raise = size;
        if self.has_unsafe_pages() || self.has_stale_pages(&self.waiters[index]) {
            return Some(Progress::Busy);
        }
        self.refresh.clear_plans();
        self.reply_to_truncation(index, target.status);
        self.refresh.file_size = Some(size);
        self.refresh.applied_sequence = self.allocate_sequence();
        Some(Progress::Finished)
    }

    /// The size cannot be lowered now, but it may be below its upper bound.
    fn wait_for_truncation(&mut self) -> Progress {
        if self.size.get_exact().is_none() && !self.size.is_unreachable && !self.reads.is_empty() {
            self.poll_status(None);
        }
        Progress::Blocked
    }

    /// The allocation may be waiting for the node of a notice, which therefore ends without `target`. Unlike
    /// the reply to a truncation, its reply corrects nothing, so the mount takes the lock next.
    fn wait_for_allocation(&mut self, target: Target) -> Progress {
        if self.size.get_exact().is_none() && !self.size.is_unreachable {
            self.poll_status(None);
        }
        if self.has_unsized_call(|purpose| purpose == Purpose::Notice) {
            self.mark_sized(target, |it| it.purpose == Purpose::Notice);
            (self.refresh.has_excess_size, self.lock.needs_hold) = (true, true);
        }
        Progress::Blocked
    }

    /// Seeks proof that the pending reply has been applied. The lock may be held by an `lseek` that waits.
    fn wait_for_reply(&mut self, target: Target) -> Progress {
        let kind = self.size.pending.map(|reply| reply.kind);
        self.refresh.needs_lock = kind != Some(ReplyKind::Create);
        let has_marker =
            matches!(kind, Some(ReplyKind::Change { marker: 1.., is_applied: false, .. }));
        if has_marker && !self.size.is_unreachable {
            self.poll_status(None);
        } else if self.refresh.needs_lock
            && self.timer.has_elapsed(target.start_time, LOCK_PROOF_TIMEOUT)
        {
            self.fail_unsized_calls(Errno::EIO, |purpose| purpose == Purpose::Use);
        }
        Progress::Blocked
    }

    /// Raises the size towards that of `target`, as far as the running calls permit.
    fn approach_size(&mut self, target: Target) -> Progress {
        let zeroing_start = self.size.get_zeroing_start();
        let size = target.status.size.min(zeroing_start);
        let upper_bound = self.size.get_upper_bound();
        if self.size.min >= size {
            if self.lock.is_discarding_attributes() {
                return self.wait_for_truncation();
            } else if upper_bound > size {
                return self.lower_size(target, size);
            } else if self.size.pending.is_none() || self.size.has_running_lowering() {
                return Progress::Blocked;
            } else if self.size.is_unreachable || !self.size.has_pending_truncation() {
                return self.wait_for_reply(target);
            }
            // The success of a `statx` proves the end of the truncation, even behind an `lseek`.
            self.refresh.needs_lock = true;
            if self.timer.has_elapsed(target.start_time, LOCK_DELAY) && self.try_start_poll() {
                self.start_statx(size, target.status.permissions);
            }
            return Progress::Blocked;
        }
        let is_outdated = self.refresh.write_sequence > target.sequence;
        let can_reach = !self.size.is_unreachable;
        if upper_bound > size
            && !self.pages.has_had_read
            && can_reach
            && !is_outdated
            && self.size.pending.is_none()
            && !self.lock.is_discarding_attributes()
        {
            return self.lower_size(target, size);
        }
        self.refresh.planned_raise = size;
        if !self.has_unsafe_pages() {
            self.start_raise(size);
        }
        Progress::Busy
    }

    /// Gives the kernel `size` and the permissions of `target` by a `statx`.
    fn lower_size(&mut self, target: Target, size: u64) -> Progress {
        if self.size.find_pending_write().is_some_and(|write| write.size > size) {
            self.refresh.needs_lock = true;
            let is_waiting = |purpose| purpose != Purpose::Notice;
            if !(self.has_unsized_call(is_waiting) || self.has_unsized_read(0))
                || !self.timer.has_elapsed(target.start_time, LOCK_DELAY)
            {
                return Progress::Blocked;
            } else if self.size.max <= size {
                // If an `lseek` holds the lock, the write has returned before this observation.
                let observation_sequence = self.size.observation_sequence;
                if size == target.status.size {
                    self.mark_sized(target, |it| {
                        is_waiting(it.purpose) && it.id < observation_sequence
                    });
                }
                if self.has_unsized_call(is_waiting) {
                    self.poll_status(None);
                }
                return Progress::Blocked;
            }
        }
        if self.size.max > size {
            if self.is_mapped()
                && let Some(progress) = self.wait_for_lease(target)
            {
                return progress;
            }
            self.refresh.planned_lowering = Some(size);
        }
        self.refresh.planned_raise = size;
        // A truncation that waits for a READ makes the kernel discard the reply.
        self.refresh.needs_lock |= self.size.pending.is_some();
        let progress = if self.size.pending.is_some() { Progress::Blocked } else { Progress::Busy };
        if !self.has_unsafe_pages() && !self.pages.is_invalidating() && self.try_start_poll() {
            self.start_statx(size, target.status.permissions);
        }
        progress
    }

    /// Returns `None` if `target` is from under the lease. The zeroing that follows a `statx` would
    /// otherwise wait for a READ that waits for another node, which may need a raise.
    fn wait_for_lease(&mut self, target: Target) -> Option<Progress> {
        let is_writing = self
            .waiters
            .iter()
            .any(|it| matches!(it.call, Call::Exclusion { .. }) && it.ready_sequence.is_some());
        match self.lease.find_usable().filter(|_| !is_writing) {
            Some(sequence) if sequence.max(self.lease.change_sequence) < target.sequence => None,
            Some(_) => {
                self.refresh.is_requested = true;
                Some(Progress::Blocked)
            }
            None => {
                self.refresh.needs_lease = true;
                // A notice may be that of a `chown`, so it accepts only an excess size.
                if self.size.permissions != Some(target.status.permissions) {
                    match self.size.get_exact() {
                        Some(size) if self.try_start_poll() => {
                            self.start_statx(size, target.status.permissions)
                        }
                        Some(_) => {}
                        None => _ = self.poll_status(None),
                    }
                    return Some(Progress::Blocked);
                }
                let (timer, mut has_excess_size) = (&mut self.timer, false);
                for waiter in &mut self.waiters {
                    has_excess_size |= waiter.accept_excess_size(target, |start_time| {
                        timer.has_elapsed(start_time, MAPPED_LOWERING_DELAY)
                    });
                }
                self.refresh.has_excess_size |= has_excess_size;
                self.refresh.has_had_excess_size |= has_excess_size;
                self.lock.needs_hold |= has_excess_size && self.handles.writable > 0;
                Some(Progress::Blocked)
            }
        }
    }
}
