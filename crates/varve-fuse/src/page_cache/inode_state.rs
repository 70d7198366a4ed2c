//! What the mount knows of one file in the kernel, and when each request on it may be answered.
//!
//! This is a state machine without I/O. Its caller reports requests and results, and performs the
//! [`Action`]s that [`InodeState::advance`] returns. Timers only delay, repeat or fail something.
//!
//! It keeps these invariants, which `model` checks against a model of the kernel:
//!
//! - The kernel's size is within known bounds. Only writes, truncations and the mount's own calls change
//!   it. Any other reply has that size, or is discarded.
//! - No page has zeros that stand for the end of the file below a size that the kernel may have.
//!   That includes a dropped page that a read has found: it reads the size afterwards, without a lock.
//! - A call that has lowered the size zeroes the pages beyond it at any time until it returns. So the
//!   size is not raised before then.
//! - Pages that may become dirty exist only under the exclusive lease, while the kernel has the file's size.

mod calls;
mod extension;
mod kernel_lock;
mod kernel_size;
mod lease;
#[cfg(test)]
mod model;
mod pages;
mod reads;
mod refresh;

use std::ops::Range;

use serde::{Deserialize, Serialize};
use varve_proto::{ContentState, Errno, Permissions};

use self::calls::Waiter;
pub(super) use self::calls::{Call, Purpose};
use self::kernel_lock::KernelLock;
pub(super) use self::kernel_lock::{Continuation, LockedRequest};
use self::kernel_size::KernelSize;
pub(super) use self::kernel_size::{KernelStatus, NewAttributes};
use self::lease::Lease;
pub(super) use self::pages::ALL_PAGES;
use self::pages::Pages;
use self::reads::Reads;
use self::refresh::Refresh;

/// Orders the events of one file, and identifies its calls and actions. It follows the time in nanoseconds.
pub(super) type Sequence = u64;
/// A monotonic time or a duration.
pub(super) type Milliseconds = u64;

/// Each names the method that takes its result.
#[derive(Debug, Clone, PartialEq)]
pub(super) enum Action {
    /// Reads the file's attributes from the cluster: `record_attributes`.
    FetchAttributes,
    /// Makes the kernel discard the replies to its running GETATTR and LOOKUP requests, at once.
    DiscardReplies,
    /// Invalidates pages, and with `is_verified` checks that they are gone: `record_invalidation`.
    InvalidatePages {
        id: Sequence,
        ranges: Vec<Range<u64>>,
        is_verified: bool,
    },
    /// Waits until each read that has found a page before now has read the size: `record_reader_wait`.
    WaitForReaders,
    /// Raises the kernel's size by a notification, without waiting for a READ: `record_raise`.
    RaiseSize {
        id: Sequence,
        size: u64,
    },
    /// Calls `statx`, whose request `answer_statx` answers, and reads the result back: `record_statx`.
    RequestAttributes {
        id: Sequence,
    },
    /// Waits until `writer` sleeps or has returned, if the reply to that request has been sent. Then reads
    /// the kernel's cached attributes: `record_status`.
    ReadStatus {
        id: Sequence,
        writer: Option<(u32, Sequence)>,
    },
    /// Takes and releases the file's lock without a request: `record_lock_wait`.
    WaitForLock {
        id: Sequence,
    },
    /// Sends a request under the file's lock: `record_lock_hold`.
    HoldLock,
    /// Takes the exclusive lease: `record_lease`.
    AcquireLease,
    /// Makes the other mounts drop their pages: `record_publication`.
    PublishLease {
        id: Sequence,
    },
    ReleaseLease,
}

impl Action {
    /// Returns whether the kernel's state may change until its end.
    pub(super) fn uses_kernel(&self) -> bool {
        !matches!(self, Self::FetchAttributes | Self::AcquireLease | Self::PublishLease { .. })
    }
}

/// Tells a waiting call how to continue.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Outcome {
    Proceed,
    /// A READ must fetch its bytes, also if it has done so before. A change must read its attributes again.
    Fetch,
    /// The reply to a GETATTR or LOOKUP must have `size`.
    Attributes {
        size: u64,
        is_discarded: bool,
    },
    /// The reply to a SETATTR or LINK must have these.
    Change(NewAttributes),
    Fail(Errno),
}

/// The result of a read of the file's attributes.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct FileStatus {
    pub(super) size: u64,
    pub(super) permissions: Permissions,
    pub(super) contents: ContentState,
}

/// What the kernel has of a file without a handle.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub(super) struct ClosedState {
    /// Its size and permissions, if they are known.
    pub(super) attributes: Option<(u64, Permissions)>,
    /// No size that it has or may still apply is larger.
    pub(super) max_size: Option<u64>,
    /// The contents and the lowest padding of its pages, if it may keep them.
    pub(super) pages: Option<(ContentState, u64)>,
    /// A thread that may not have applied the reply to a change.
    pub(super) changing_thread_id: Option<u32>,
}

/// What a handle lets the kernel do.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct HandleKind {
    pub(crate) is_readable: bool,
    pub(crate) is_writable: bool,
    /// `read` uses the pages.
    pub(crate) is_cached: bool,
    /// It permits shared writable mappings.
    pub(crate) dirties_pages: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct HandleCounts {
    all: isize,
    readable: isize,
    writable: isize,
    cached: isize,
    dirtying: isize,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Timer {
    now: Milliseconds,
    deadline: Option<Milliseconds>,
}

impl Timer {
    /// If it has not, `advance` is due at that time.
    fn has_elapsed(&mut self, start_time: Milliseconds, duration: Milliseconds) -> bool {
        let end_time = start_time + duration;
        if self.now < end_time {
            self.deadline = Some(self.deadline.map_or(end_time, |it| it.min(end_time)));
        }
        self.now >= end_time
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct InodeState {
    sequence: Sequence,
    timer: Timer,
    handles: HandleCounts,
    size: KernelSize,
    lock: KernelLock,
    pages: Pages,
    reads: Reads,
    lease: Lease,
    refresh: Refresh,
    waiters: Vec<Waiter>,
    outcomes: Vec<(Sequence, Outcome)>,
    #[serde(skip)]
    actions: Vec<Action>,
    /// An outcome has been added since `advance` last returned.
    has_new_outcome: bool,
    /// Another instance may have replaced this one, so it starts no action.
    is_closed: bool,
}

/// The result of [`InodeState::advance`].
pub(super) struct Output {
    pub(super) actions: Vec<Action>,
    pub(super) has_new_outcome: bool,
    /// When `advance` must be called again.
    pub(super) deadline: Option<Milliseconds>,
}

impl InodeState {
    pub(super) fn new(closed: ClosedState) -> Self {
        Self {
            sequence: 1,
            timer: Timer::default(),
            handles: HandleCounts::default(),
            size: KernelSize::new(closed),
            lock: KernelLock::default(),
            pages: Pages::new(closed.pages),
            reads: Reads::default(),
            lease: Lease::default(),
            refresh: Refresh::default(),
            waiters: Vec::new(),
            outcomes: Vec::new(),
            actions: Vec::from_iter(closed.attributes.is_none().then_some(Action::DiscardReplies)),
            has_new_outcome: false,
            is_closed: false,
        }
    }

    /// Follows the release of the last handle, which has ended all writes.
    pub(super) fn close(&mut self) -> ClosedState {
        self.is_closed = true;
        let changing_thread_id = self.size.close();
        ClosedState {
            attributes: self.size.get_exact().zip(self.size.permissions),
            max_size: Some(self.size.get_upper_bound()).filter(|size| *size < u64::MAX),
            pages: self.pages.get_reusable(),
            changing_thread_id,
        }
    }

    /// Precedes each group of events.
    pub(super) fn set_time(&mut self, nanoseconds: Sequence) {
        (self.timer.now, self.sequence) = (nanoseconds / 1_000_000, self.sequence.max(nanoseconds));
    }

    fn allocate_sequence(&mut self) -> Sequence {
        self.sequence += 1;
        self.sequence
    }

    /// `count` is 1 before the reply to an open, and -1 at the release.
    pub(super) fn count_handle(&mut self, kind: HandleKind, count: isize) {
        let was_leased = self.needs_lease();
        self.lock.awaits_writable_open |= kind.is_writable && self.handles.writable == 0;
        self.handles.all += count;
        self.handles.readable += count * isize::from(kind.is_readable);
        self.handles.writable += count * isize::from(kind.is_writable);
        self.handles.cached += count * isize::from(kind.is_cached);
        self.handles.dirtying += count * isize::from(kind.dirties_pages);
        if kind.is_writable
            && self.handles.writable == 0
            && self.size.get_zeroing_start() == u64::MAX
        {
            self.end_writes();
        }
        if was_leased != self.needs_lease() {
            // A running READ is repeated under the lease, which must stay for its pages.
            self.lease.is_mapped = self.needs_lease() && !self.reads.is_empty();
            self.pages.forget_contents();
            // The next step drops them.
            self.pages.set_padding_start(0);
            self.reads.reset_fetches();
        }
    }

    /// Returns whether pages may become dirty.
    pub(super) fn needs_lease(&self) -> bool {
        self.handles.dirtying > 0
    }

    /// Returns whether pages may become dirty, and one has been requested.
    pub(super) fn is_mapped(&self) -> bool {
        self.lease.is_mapped
    }

    pub(super) fn has_handle(&self) -> bool {
        self.handles.all > 0
    }

    pub(super) fn is_discarding_attributes(&self) -> bool {
        self.lock.is_discarding_attributes()
    }

    pub(super) fn has_permissions(&self, permissions: Permissions) -> bool {
        self.size.permissions == Some(permissions)
    }

    pub(super) fn has_pages(&self) -> bool {
        !self.pages.is_empty()
    }

    /// Returns whether the mount knows which pages the kernel has. Otherwise an open must drop them.
    pub(super) fn has_had_read(&self) -> bool {
        self.pages.has_had_read
    }

    fn set_outcome(&mut self, id: Sequence, outcome: Outcome) {
        self.outcomes.retain(|(other_id, _)| *other_id != id);
        self.outcomes.push((id, outcome));
        self.has_new_outcome = true;
    }

    pub(super) fn take_outcome(&mut self, id: Sequence) -> Option<Outcome> {
        let index = self.outcomes.iter().position(|(other_id, _)| *other_id == id)?;
        Some(self.outcomes.swap_remove(index).1)
    }

    /// Follows each group of events.
    pub(super) fn advance(&mut self) -> Output {
        self.timer.deadline = None;
        if self.is_closed {
            self.fail_calls(Errno::ESTALE, |_| true);
            self.actions.push(Action::ReleaseLease);
        } else {
            self.take_steps();
        }
        Output {
            actions: std::mem::take(&mut self.actions),
            has_new_outcome: std::mem::take(&mut self.has_new_outcome),
            deadline: self.timer.deadline,
        }
    }

    fn take_steps(&mut self) {
        // Replies precede a new refresh, which could starve them.
        while self.advance_reads()
            || self.advance_refresh()
            || self.advance_calls()
            || self.advance_pages()
            || self.advance_lease()
            || self.start_refresh()
        {}
        self.advance_lock();
    }
}
