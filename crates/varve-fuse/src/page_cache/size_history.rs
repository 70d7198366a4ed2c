//! The sizes that the kernel may have given to the call that holds a file's lock.
//!
//! The offset of an append and the size of a rollback are the kernel's size at some time under that
//! lock. Any other value proves that a request is neither, whatever `/proc` shows.
//!
//! Times only order this process's own events. The kernel discards a reply if it has changed the
//! inode's attributes since the request, so each size has the time at which its request was read.

use std::collections::BTreeSet;
use std::time::Instant;

const MAX_SIZE_COUNT: usize = 256;

pub(super) struct SizeHistory {
    /// Each size once, with its latest time.
    entries: Vec<(u64, Instant)>,
    /// Present if a size from before this time may be missing.
    gap_time: Option<Instant>,
    /// The kernel applies no reply to a request from before this time.
    discard_time: Option<Instant>,
    /// The end and time of a write. It raises the sizes of earlier requests, or makes them void.
    extension: Option<(u64, Instant)>,
    /// The end of the latest write, unless a local truncation has followed it.
    write_end: Option<u64>,
    /// Sizes that the kernel may take after it has applied a lower one: from a write's reply that another
    /// node's truncation has overtaken, or from a short READ. They last until a local truncation, or a write beyond them.
    late_sizes: BTreeSet<u64>,
}

impl Default for SizeHistory {
    fn default() -> Self {
        Self::new(None)
    }
}

impl SizeHistory {
    pub(super) fn new(size: Option<u64>) -> Self {
        let time = Instant::now();
        let entries = size.map(|size| (size, time)).into_iter().collect();
        Self {
            entries,
            gap_time: size.is_none().then_some(time),
            discard_time: None,
            extension: None,
            write_end: None,
            late_sizes: BTreeSet::new(),
        }
    }

    pub(super) fn may_contain(&self, size: u64) -> bool {
        self.gap_time.is_some()
            || self.late_sizes.contains(&size)
            || self.entries.iter().any(|entry| entry.0 == size)
    }

    pub(super) fn has_one_size(&self) -> bool {
        self.gap_time.is_none() && self.entries.len() == 1
    }

    pub(super) fn insert_size(&mut self, size: u64, request_time: Instant) {
        if Some(request_time) < self.discard_time {
            return;
        }
        let extension = self.extension.filter(|(_, time)| request_time < *time);
        let size = extension.map_or(size, |(end, _)| end.max(size));
        self.late_sizes.extend(self.write_end.filter(|end| size < *end));
        if let Some((_, time)) = self.entries.iter_mut().find(|entry| entry.0 == size) {
            *time = request_time.max(*time);
            return;
        } else if self.entries.len() == MAX_SIZE_COUNT {
            self.entries.remove(0);
            self.record_gap();
        }
        self.entries.push((size, request_time));
    }

    /// Notes a READ that starts at `offset`, beyond the end of the file. If the kernel's size is larger,
    /// it lowers that size to `offset`.
    pub(super) fn record_read_beyond_end(&mut self, offset: u64) {
        if self.late_sizes.len() < MAX_SIZE_COUNT {
            self.late_sizes.insert(offset);
        } else {
            self.record_gap();
        }
    }

    /// Notes a request under the file's lock that replaces the kernel's size, or makes it unknown.
    pub(super) fn forget_late_sizes(&mut self) {
        self.write_end = None;
        self.late_sizes.clear();
    }

    /// Notes that the kernel may have any size.
    pub(super) fn record_gap(&mut self) {
        (self.gap_time, self.extension) = (Some(Instant::now()), None);
    }

    /// Notes a write that raises the kernel's size to at least `end`.
    pub(super) fn record_write(&mut self, end: u64) {
        let time = Instant::now();
        self.late_sizes.retain(|size| *size > end);
        self.write_end = Some(end);
        if self.entries.iter().all(|(size, _)| *size <= end) {
            self.extension = Some((end, time));
        }
        if self.gap_time.is_some() || self.entries.iter().any(|(size, _)| *size <= end) {
            self.entries.retain(|(size, _)| *size > end);
            self.entries.push((end, time));
        }
    }

    /// Notes that the kernel applies no further reply to a request from before `time`.
    pub(super) fn discard_replies(&mut self, time: Instant) {
        self.discard_time = self.discard_time.max(Some(time));
    }

    /// Notes that the kernel has had no other size since the running call took the lock.
    pub(super) fn keep_size(&mut self, size: u64) {
        self.gap_time = None;
        self.entries.clear();
        self.entries.push((size, Instant::now()));
    }

    /// Notes that the kernel had `kernel_size` after it had discarded the replies to requests from before
    /// `start_time`, and that the lock has been free since. A notification may still raise that size.
    pub(super) fn record_probe(&mut self, kernel_size: u64, start_time: Instant) {
        self.discard_replies(start_time);
        self.entries.retain(|(size, time)| *size >= kernel_size || *time >= start_time);
        if self.gap_time.take_if(|time| *time < start_time).is_some() {
            self.insert_size(kernel_size, Instant::now());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn end_of_a_write_stays_possible_after_another_nodes_truncation() {
        let mut history = SizeHistory::new(Some(9000));
        history.record_write(7000);
        history.insert_size(9000, Instant::now());
        assert!(!history.may_contain(7000));
        history.insert_size(5000, Instant::now());
        history.keep_size(5000);
        assert!(history.may_contain(7000));
        history.record_write(8000);
        assert!(!history.may_contain(7000));
    }
}
