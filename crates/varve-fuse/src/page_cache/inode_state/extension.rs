//! Gives the kernel another node's writes without a read of the attributes, if it has no pages.

use super::calls::Call;
use super::kernel_size::Operation;
use super::{InodeState, Outcome, Sequence};

impl InodeState {
    fn has_contents(&self) -> bool {
        self.has_pages() || !self.reads.is_empty()
    }

    /// Precedes the confirmation of a notice. Returns whether an overwrite would outdate something.
    pub(in crate::page_cache) fn finish_notice(&mut self) -> bool {
        self.refresh.has_recent_target = false;
        self.has_contents()
    }

    /// Begins a [`Call::Extension`] to `size`, which the file has reached since this node's latest
    /// truncation. Returns `None` if the change needs a refresh instead.
    pub(in crate::page_cache) fn begin_extension(&mut self, size: u64) -> Option<Sequence> {
        let is_changing = self.size.operation.is_some()
            || self.size.has_unapplied_change()
            || self.size.get_zeroing_start() < u64::MAX
            || self.lock.is_discarding_attributes();
        if is_changing
            || (self.refresh.has_recent_target && self.size.min < size)
            || self.has_contents()
            || self.pages.has_dropped_padding_below(size)
            || self.is_mapped()
            || !self.refresh.is_idle()
            || self.refresh.has_excess_size
            || self.size.is_unreachable
        {
            return None;
        }
        if self.size.min < size {
            self.start_raise(size);
        }
        // An earlier read of the attributes would lower the size again.
        (self.refresh.applied_sequence, self.refresh.file_size) = (self.allocate_sequence(), None);
        Some(self.begin_call(Call::Extension { size }))
    }

    pub(super) fn find_extension_outcome(&mut self, index: usize, size: u64) -> Option<Outcome> {
        if self.waiters[index].ready_sequence.is_none() {
            if matches!(self.size.operation, Some(Operation::Raise { .. })) {
                return None;
            } else if self.size.min < size {
                return Some(Outcome::Fetch);
            }
            self.waiters[index].ready_sequence = Some(self.allocate_sequence());
        }
        let waiter = &self.waiters[index];
        let needs_lock = self.needs_lock_for_notice(waiter.ready_sequence?, waiter.start_time);
        (!needs_lock).then_some(Outcome::Proceed)
    }
}
