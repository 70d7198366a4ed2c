//! Copies of the pages that the kernel has read. It writes a mapped page back whole, and the copy
//! shows which bytes were stored to, so that another node's bytes in that page survive.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Divides every page size of Linux.
pub(crate) const PAGE_BYTES: usize = 4096;

/// One file's copies, by offset. Each equals the kernel's page before any store through a mapping.
/// A copy is short if the file ended in its page, whose remainder is then zeros.
#[derive(Default)]
pub(crate) struct CleanPages(BTreeMap<u64, (Bytes, OwnedSemaphorePermit)>);

impl CleanPages {
    /// Records the pages of `data`, which starts at the page boundary `start`. Each takes one of
    /// `permits`, or else replaces the file's first copy.
    pub(crate) fn insert_pages(&mut self, start: u64, data: &Bytes, permits: &Arc<Semaphore>) {
        for (page, offset) in data.chunks(PAGE_BYTES).zip((start..).step_by(PAGE_BYTES)) {
            self.0.remove(&offset);
            let permit = permits.clone().try_acquire_owned().ok();
            if let Some(permit) = permit.or_else(|| Some(self.0.pop_first()?.1.1)) {
                self.0.insert(offset, (data.slice_ref(page), permit));
            }
        }
    }

    /// Removes the copies that overlap `range`.
    pub(crate) fn remove_pages(&mut self, range: Range<u64>) {
        let start = range.start - range.start % PAGE_BYTES as u64;
        self.0.extract_if(start..range.end, |_, _| true).for_each(drop);
    }

    /// Removes the copies that have bytes beyond `size`, which the kernel may replace with zeros.
    pub(crate) fn limit_size(&mut self, size: u64) {
        while let Some(last) = self.0.last_entry()
            && last.key() + last.get().0.len() as u64 > size
        {
            drop(last.remove());
        }
    }

    /// Returns the ranges of `data`, which starts at the page boundary `start`, that differ from
    /// the copies or have none.
    pub(crate) fn find_changes(&self, start: u64, data: &[u8]) -> Vec<Range<usize>> {
        let mut changes: Vec<Range<usize>> = Vec::new();
        let mut add_change = |range: Range<usize>| match changes.last_mut() {
            Some(last) if last.end == range.start => last.end = range.end,
            _ => changes.push(range),
        };
        for (page, page_start) in data.chunks(PAGE_BYTES).zip((0..).step_by(PAGE_BYTES)) {
            let Some((copy, _)) = self.0.get(&(start + page_start as u64)) else {
                add_change(page_start..page_start + page.len());
                continue;
            };
            let old_bytes = copy.iter().chain(std::iter::repeat(&0));
            for (index, (new_byte, old_byte)) in (page_start..).zip(page.iter().zip(old_bytes)) {
                if new_byte != old_byte {
                    add_change(index..index + 1);
                }
            }
        }
        changes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_are_exact_where_a_copy_exists_and_whole_pages_elsewhere() {
        let permits = Arc::new(Semaphore::new(2));
        let mut pages = CleanPages::default();
        let mut data = vec![1; 2 * PAGE_BYTES + 10];
        pages.insert_pages(0, &data.clone().into(), &permits);
        data[5000..5002].fill(2);
        data.extend([0, 0, 3]);
        assert_eq!(pages.find_changes(0, &data), [0..4096, 5000..5002, 8204..8205]);
        pages.limit_size(8200);
        assert_eq!(pages.find_changes(0, &data), [0..4096, 5000..5002, 8192..8205]);
        pages.remove_pages(8191..8192);
        assert_eq!(permits.available_permits(), 2);
    }
}
