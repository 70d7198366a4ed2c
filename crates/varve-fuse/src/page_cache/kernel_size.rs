//! What the mount knows of the size that the kernel has cached for a file.

pub(super) struct KernelSize {
    /// The size once the kernel has applied the replies to all writes and truncations.
    expected: Option<u64>,
    /// The caller of the latest such reply that changed the size, unless it has been applied.
    pending_thread_id: Option<u32>,
    /// Counts the replies that may have changed the size, other than to the mount's own `statx`.
    change_count: u64,
    /// From the latest reply to that `statx`.
    own_reply_size: Option<u64>,
}

impl KernelSize {
    pub(super) fn new(expected: Option<u64>) -> Self {
        Self { expected, pending_thread_id: None, change_count: 0, own_reply_size: None }
    }

    pub(super) fn get_expected(&self) -> Option<u64> {
        self.expected
    }

    /// Returns the size that the kernel has now.
    pub(super) fn get_applied(&self) -> Option<u64> {
        self.expected.filter(|_| self.pending_thread_id.is_none())
    }

    pub(super) fn get_change_count(&self) -> u64 {
        self.change_count
    }

    pub(super) fn get_own_reply_size(&self) -> Option<u64> {
        self.own_reply_size
    }

    /// A thread has applied its previous reply before its next request. The ID 0 is no thread.
    pub(super) fn record_request(&mut self, thread_id: u32) {
        self.pending_thread_id.take_if(|pending| *pending == thread_id && thread_id != 0);
    }

    /// Notes a reply with `size`, which the kernel may apply or discard.
    pub(super) fn record_reply(&mut self, size: u64) {
        if self.expected != Some(size) {
            self.expected = None;
            self.change_count += 1;
        }
    }

    pub(super) fn record_own_reply(&mut self, size: u64) {
        self.own_reply_size = Some(size);
        self.expected.take_if(|expected| *expected != size);
    }

    /// Notes a write for which the kernel chose a range up to `end`.
    pub(super) fn record_write(&mut self, end: u64, thread_id: u32) {
        if self.expected.is_none_or(|expected| end > expected) {
            self.record_change(self.expected.map(|_| end), thread_id);
        }
    }

    /// Notes a reply that the kernel always applies.
    pub(super) fn record_change(&mut self, size: Option<u64>, thread_id: u32) {
        self.expected = size;
        self.pending_thread_id = Some(thread_id);
        self.change_count += 1;
    }

    /// Notes that the kernel had the file's `size` at some time since `change_count` was read.
    pub(super) fn confirm_size(&mut self, size: u64, change_count: u64) {
        if self.change_count == change_count {
            self.expected = Some(size);
            self.pending_thread_id = None;
        }
    }
}
