//! Copies of the pages that the kernel has read. It writes a mapped page back whole, and the copy
//! shows which bytes were stored to, so that another node's bytes in that page survive.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Divides every page size of Linux.
pub(super) const PAGE_BYTES: usize = 4096;

/// A file may have this many copies even if other files hold all permits.
const RESERVED_PAGE_COUNT: usize = 16;

/// One file's copies. Each equals the kernel's page without the stores since its last write-back.
///
/// A copy outlives a truncation or an invalidation, because the kernel writes a dirty page back after
/// those. Whatever gives the kernel the page again also replaces the copy.
pub(super) struct CleanPages {
    /// By offset. A copy is short if the file ended in its page, whose remainder is then zeros.
    pages: BTreeMap<u64, (Bytes, Option<OwnedSemaphorePermit>)>,
    permits: Arc<Semaphore>,
    is_outdated: bool,
}

impl CleanPages {
    pub(super) fn new(permits: Arc<Semaphore>) -> Self {
        Self { pages: BTreeMap::new(), permits, is_outdated: false }
    }

    pub(super) fn clear_pages(&mut self) {
        self.pages.clear();
        self.is_outdated = false;
    }

    /// Notes that the file may differ from the kernel's present pages.
    pub(super) fn mark_outdated(&mut self) {
        self.is_outdated |= !self.pages.is_empty();
    }

    pub(super) fn is_outdated(&self) -> bool {
        self.is_outdated
    }

    /// Records the pages of `data`, which starts at the page boundary `start`. Each takes a permit,
    /// or else replaces the file's first copy.
    pub(super) fn insert_pages(&mut self, start: u64, data: &Bytes) {
        assert!(start.is_multiple_of(PAGE_BYTES as u64), "offset {start} is inside a page");
        for (page, offset) in data.chunks(PAGE_BYTES).zip((start..).step_by(PAGE_BYTES)) {
            if let Some((copy, _)) = self.pages.get_mut(&offset) {
                *copy = data.slice_ref(page);
                continue;
            }
            let mut permit = self.permits.clone().try_acquire_owned().ok();
            if permit.is_none() && self.pages.len() >= RESERVED_PAGE_COUNT {
                permit = self.pages.pop_first().and_then(|(_, (_, permit))| permit);
            }
            self.pages.insert(offset, (data.slice_ref(page), permit));
        }
    }

    /// Follows a cached write, after which the kernel has each page that `data` covers entirely.
    pub(super) fn apply_write(&mut self, offset: u64, data: &[u8]) {
        let start = offset.next_multiple_of(PAGE_BYTES as u64);
        let (head, rest) = data.split_at(data.len().min((start - offset) as usize));
        let (pages, tail) = rest.split_at(rest.len() - rest.len() % PAGE_BYTES);
        self.patch_page(offset, head);
        self.insert_pages(start, &Bytes::copy_from_slice(pages));
        self.patch_page(start + pages.len() as u64, tail);
    }

    /// Follows the store of a file's last `byte`, which gives the kernel a page that it starts.
    pub(super) fn apply_store(&mut self, offset: u64, byte: &Bytes) {
        match offset.is_multiple_of(PAGE_BYTES as u64) {
            true => self.insert_pages(offset, byte),
            false => self.patch_page(offset, byte),
        }
    }

    /// `data` lies within one page.
    fn patch_page(&mut self, offset: u64, data: &[u8]) {
        let index = offset as usize % PAGE_BYTES;
        if !data.is_empty()
            && let Some((copy, _)) = self.pages.get_mut(&(offset - index as u64))
        {
            let mut bytes = copy.to_vec();
            bytes.resize(bytes.len().max(index + data.len()), 0);
            bytes[index..][..data.len()].copy_from_slice(data);
            *copy = bytes.into();
        }
    }

    /// Returns the ranges of `data`, which starts at the page boundary `start`, that differ from
    /// the copies or have none.
    pub(super) fn find_changes(&self, start: u64, data: &[u8]) -> Vec<Range<usize>> {
        let mut changes: Vec<Range<usize>> = Vec::new();
        let mut add_change = |range: Range<usize>| match changes.last_mut() {
            Some(last) if last.end == range.start => last.end = range.end,
            _ => changes.push(range),
        };
        for (page, page_start) in data.chunks(PAGE_BYTES).zip((0..).step_by(PAGE_BYTES)) {
            let Some((copy, _)) = self.pages.get(&(start + page_start as u64)) else {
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
        let mut pages = CleanPages::new(permits.clone());
        let end = RESERVED_PAGE_COUNT * PAGE_BYTES + 10;
        let mut data = vec![1; end];
        pages.insert_pages(0, &data.clone().into());
        data[5000..5002].fill(2);
        data.extend([0, 0, 3]);
        assert_eq!(pages.find_changes(0, &data), [0..4096, 5000..5002, end + 2..end + 3]);
        pages.clear_pages();
        assert_eq!(permits.available_permits(), 2);
    }

    #[test]
    fn cached_write_is_no_change() {
        let mut pages = CleanPages::new(Arc::new(Semaphore::new(9)));
        let mut data = vec![1; 3 * PAGE_BYTES];
        for offset in [0, 8192] {
            pages.insert_pages(offset, &Bytes::copy_from_slice(&data[..PAGE_BYTES]));
        }
        data[4000..9000].fill(2);
        pages.apply_write(4000, &data[4000..9000]);
        data[6000] = 3;
        data[9000] = 3;
        assert_eq!(pages.find_changes(0, &data), [6000..6001, 9000..9001]);
    }
}
