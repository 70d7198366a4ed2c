//! What the mount knows of the size that the kernel has cached for a file.

use std::time::{Duration, Instant};

use super::size_history::SizeHistory;

/// Without a later request as proof, a caller is taken to apply the reply to its write within this time.
const WRITE_REPLY_TIMEOUT: Duration = Duration::from_secs(1);

/// The kernel raises its size to `end` after the reply, even if the file has been truncated since.
struct UnappliedWrite {
    end: u64,
    thread_id: u32,
    /// `None` while the request waits.
    reply_time: Option<Instant>,
}

#[derive(Default)]
pub(super) struct KernelSize {
    /// The size once the kernel has applied the replies to all writes and truncations.
    expected: Option<u64>,
    /// No size that the kernel has or may still apply is larger.
    upper_bound: Option<u64>,
    /// The caller of the latest such reply that changed the size, unless it has been applied.
    pending_thread_id: Option<u32>,
    /// Counts the replies that may have changed the size, and those to the mount's own `statx` once confirmed.
    change_count: u64,
    /// From the latest reply to that `statx`.
    own_reply_size: Option<u64>,
    /// A notification may raise the size to this at any time, so no lower size can be confirmed.
    pub(super) running_raise_size: Option<u64>,
    unapplied_write: Option<UnappliedWrite>,
    pub(super) history: SizeHistory,
}

impl KernelSize {
    pub(super) fn new(expected: Option<u64>, upper_bound: Option<u64>) -> Self {
        Self { expected, upper_bound, history: SizeHistory::new(expected), ..Self::default() }
    }

    pub(super) fn get_expected(&self) -> Option<u64> {
        self.expected
    }

    /// Returns the size that the kernel has now.
    pub(super) fn get_applied(&self) -> Option<u64> {
        self.expected.filter(|_| self.pending_thread_id.is_none())
    }

    /// Returns whether the kernel may not have applied the reply to a write or truncation yet.
    pub(super) fn is_pending(&self) -> bool {
        self.pending_thread_id.is_some()
    }

    pub(super) fn get_upper_bound(&self) -> Option<u64> {
        self.upper_bound
    }

    pub(super) fn get_change_count(&self) -> u64 {
        self.change_count
    }

    pub(super) fn get_own_reply_size(&self) -> Option<u64> {
        self.own_reply_size
    }

    /// Returns whether the reply to a write may still raise the kernel's size above `size`.
    pub(super) fn has_unapplied_write_beyond(&self, size: u64) -> bool {
        self.unapplied_write.as_ref().is_some_and(|write| {
            write.end > size && write.reply_time.is_none_or(|it| it.elapsed() < WRITE_REPLY_TIMEOUT)
        })
    }

    /// Notes whether the latest write's reply is delayed, or follows now.
    pub(super) fn set_write_waiting(&mut self, is_waiting: bool) {
        if let Some(write) = &mut self.unapplied_write {
            write.reply_time = (!is_waiting).then(Instant::now);
        }
    }

    /// Notes that the caller of the latest write has released the file's lock.
    pub(super) fn record_applied_write(&mut self) {
        self.unapplied_write = None;
    }

    /// Call this only while no call can use an earlier size, as during a request under the file's lock.
    pub(super) fn forget_earlier_sizes(&mut self) {
        self.expected.inspect(|size| self.history.keep_size(*size));
    }

    /// Call this only if the kernel has applied the replies to all truncations.
    pub(super) fn lower_upper_bound(&mut self) {
        self.upper_bound = self.expected.or(self.upper_bound);
    }

    fn raise_upper_bound(&mut self, size: u64) {
        self.upper_bound = self.upper_bound.map(|bound| bound.max(size));
    }

    fn log_size(&mut self, size: u64, request_time: Instant) {
        self.raise_upper_bound(size);
        self.history.insert_size(size, request_time);
    }

    /// A thread has applied its previous reply before its next request. The ID 0 is no thread.
    pub(super) fn record_request(&mut self, thread_id: u32) {
        self.unapplied_write.take_if(|write| write.thread_id == thread_id && thread_id != 0);
        if self.pending_thread_id.take_if(|it| *it == thread_id && thread_id != 0).is_some() {
            self.lower_upper_bound();
        }
    }

    /// Notes a reply or notification with `size`, which the kernel may apply or discard.
    pub(super) fn record_reply(&mut self, size: u64) {
        self.record_attribute_reply(size, Instant::now());
    }

    /// Like [`Self::record_reply`], for a GETATTR or LOOKUP that had been read by `request_time`.
    pub(super) fn record_attribute_reply(&mut self, size: u64, request_time: Instant) {
        self.log_size(size, request_time);
        if self.expected != Some(size) {
            self.expected = None;
            self.change_count += 1;
        }
    }

    pub(super) fn record_own_reply(&mut self, size: u64, request_time: Instant) {
        self.log_size(size, request_time);
        self.own_reply_size = Some(size);
        self.expected.take_if(|expected| *expected != size);
    }

    /// Notes that the kernel discards the reply to the mount's own `statx`.
    pub(super) fn forget_own_reply(&mut self) {
        self.own_reply_size = None;
    }

    /// Notes a write for which the kernel chose a range up to `end`.
    pub(super) fn record_write(&mut self, end: u64, thread_id: u32) {
        self.lower_upper_bound();
        self.raise_upper_bound(end);
        if self.expected.is_none_or(|expected| end > expected) {
            self.record_change(self.expected.map(|_| end), thread_id);
        }
        self.unapplied_write =
            Some(UnappliedWrite { end, thread_id, reply_time: Some(Instant::now()) });
        self.history.record_write(end);
        self.forget_earlier_sizes();
    }

    /// Notes a write that gives an error, whether or not [`Self::record_write`] has been called.
    pub(super) fn record_failed_write(&mut self, thread_id: u32) {
        self.history.record_gap();
        self.history.forget_late_sizes();
        self.unapplied_write = None;
        self.record_change(None, thread_id);
    }

    /// Notes a reply that the kernel always applies.
    pub(super) fn record_change(&mut self, size: Option<u64>, thread_id: u32) {
        self.expected = size;
        size.inspect(|size| self.raise_upper_bound(*size));
        self.forget_earlier_sizes();
        self.pending_thread_id = Some(thread_id);
        self.change_count += 1;
    }

    /// Notes that the kernel had the file's `size` at some time since `change_count` was read.
    /// Returns false if a reply may have changed it since.
    pub(super) fn confirm_size(&mut self, size: u64, change_count: u64) -> bool {
        if self.running_raise_size > Some(size) || self.has_unapplied_write_beyond(size) {
            return false;
        } else if self.change_count != change_count {
            return self.get_applied() == Some(size);
        }
        self.history.insert_size(size, Instant::now());
        self.change_count += u64::from(self.expected != Some(size));
        (self.expected, self.upper_bound, self.pending_thread_id) = (Some(size), Some(size), None);
        true
    }
}
