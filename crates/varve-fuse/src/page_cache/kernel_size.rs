//! What the mount knows of the size that the kernel has cached for a file.

use std::collections::VecDeque;

const MAX_LOGGED_SIZE_COUNT: usize = 64;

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
    /// The latest sizes in replies, without repetitions in a row.
    logged_sizes: VecDeque<u64>,
    logged_count: u64,
    /// `logged_count` at the latest write or truncation during which `expected` was known.
    locked_count: u64,
}

impl KernelSize {
    pub(super) fn new(expected: Option<u64>) -> Self {
        let mut size = Self { expected, upper_bound: expected, ..Self::default() };
        size.reset_recent_sizes();
        size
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

    pub(super) fn get_logged_count(&self) -> u64 {
        self.logged_count
    }

    /// Returns whether a reply may have had `size` since `logged_count` was read.
    pub(super) fn may_have_had(&self, size: u64, logged_count: u64) -> bool {
        // A later reply may have repeated the last size before that.
        let size_count = (self.logged_count - logged_count) as usize + 1;
        size_count > MAX_LOGGED_SIZE_COUNT
            || self.logged_sizes.iter().take(size_count).any(|it| *it == size)
    }

    /// Precedes a truncation. Returns whether the kernel may have had `size` since the previous write
    /// or truncation, which is before the caller took the file's lock.
    pub(super) fn take_recent_size(&mut self, size: u64) -> bool {
        let is_recent = self.may_have_had(size, self.locked_count);
        self.reset_recent_sizes();
        is_recent
    }

    fn reset_recent_sizes(&mut self) {
        if let Some(size) = self.expected {
            self.log_size(size);
            self.locked_count = self.logged_count;
        }
    }

    fn raise_upper_bound(&mut self, size: u64) {
        self.upper_bound = self.upper_bound.map(|bound| bound.max(size));
    }

    fn log_size(&mut self, size: u64) {
        self.raise_upper_bound(size);
        if self.logged_sizes.front() != Some(&size) {
            self.logged_sizes.truncate(MAX_LOGGED_SIZE_COUNT - 1);
            self.logged_sizes.push_front(size);
            self.logged_count += 1;
        }
    }

    /// A thread has applied its previous reply before its next request. The ID 0 is no thread.
    pub(super) fn record_request(&mut self, thread_id: u32) {
        self.pending_thread_id.take_if(|pending| *pending == thread_id && thread_id != 0);
    }

    /// Notes a reply with `size`, which the kernel may apply or discard.
    pub(super) fn record_reply(&mut self, size: u64) {
        self.log_size(size);
        if self.expected != Some(size) {
            self.expected = None;
            self.change_count += 1;
        }
    }

    pub(super) fn record_own_reply(&mut self, size: u64) {
        self.log_size(size);
        self.own_reply_size = Some(size);
        self.expected.take_if(|expected| *expected != size);
    }

    /// Notes a write for which the kernel chose a range up to `end`.
    pub(super) fn record_write(&mut self, end: u64, thread_id: u32) {
        self.raise_upper_bound(end);
        if self.expected.is_none_or(|expected| end > expected) {
            self.log_size(end);
            self.record_change(self.expected.map(|_| end), thread_id);
        }
        self.reset_recent_sizes();
    }

    /// Notes a reply that the kernel always applies.
    pub(super) fn record_change(&mut self, size: Option<u64>, thread_id: u32) {
        self.expected = size;
        self.reset_recent_sizes();
        self.pending_thread_id = Some(thread_id);
        self.change_count += 1;
    }

    /// Notes that the kernel had the file's `size` at some time since `change_count` was read.
    /// Returns false if a reply may have changed it since.
    pub(super) fn confirm_size(&mut self, size: u64, change_count: u64) -> bool {
        if self.change_count != change_count {
            return self.get_applied() == Some(size);
        }
        self.change_count += u64::from(self.expected != Some(size));
        (self.expected, self.upper_bound, self.pending_thread_id) = (Some(size), Some(size), None);
        true
    }
}
