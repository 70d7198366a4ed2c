//! What the mount knows of the kernel's pages and size of one file.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::{Instant, SystemTime};

use varve_client::File;
use varve_proto::{ContentState, FileGeneration};

use super::clean_pages::CleanPages;
use super::kernel_size::CallerDescriptor;

/// How a handle can use the page cache. Each variant permits more than the one before.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PageAccess {
    /// The handle cannot read.
    None,
    /// Reads and writes bypass the cache, but private mappings use it, and `splice` before Linux 6.5.
    Direct,
    Cached,
    /// Shared mappings may store to the pages.
    Writable,
}

/// The start of a correction of the pages or the size.
#[derive(Clone, Copy)]
pub(super) struct Correction {
    version: Option<FileGeneration>,
    stale_count: u64,
}

/// A size that the kernel applies when `thread_id` next runs, which it does not report.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct PendingSize {
    pub(super) size: u64,
    pub(super) thread_id: u32,
    pub(super) time: Instant,
}

fn get_version(contents: ContentState) -> Option<FileGeneration> {
    match contents {
        ContentState::Stable(version) => Some(version),
        ContentState::Volatile | ContentState::Provisional => None,
    }
}

pub(super) struct FileState {
    /// Indexed by `PageAccess`.
    handle_counts: [u32; 4],
    /// The handles from which the last byte can be read. Closed ones are removed lazily.
    readable_files: Vec<Weak<File>>,
    may_have_pages: bool,
    /// The pages are valid in this `ContentState::Stable`.
    version: Option<FileGeneration>,
    /// Calls of `mark_stale`.
    stale_count: u64,
    /// In this `ContentState::Stable`, the kernel's size is not above the file's.
    size_version: Option<FileGeneration>,
    /// The end of the latest local write, or the size of the latest local truncation. The kernel
    /// applies it when the caller next runs, which may be after a correction to a lower size.
    latest_change_end: u64,
    /// A store without the real last byte may be running, so a new handle must wait for it.
    pub(super) is_storing_placeholder: bool,
    /// The size that a running store gives the kernel, or 0.
    pub(super) stored_size: u64,
    /// The lowest offset from which a cached page may have the zeros that pad a short READ.
    pub(super) padding_start: Option<u64>,
    /// The kernel's size is at least this, whichever replies it has discarded.
    minimum_size: u64,
    /// The kernel's size is at most this, whichever replies it has applied.
    maximum_size: u64,
    /// The thread that last opened a `PageAccess::Writable` handle.
    pub(super) writer_thread_id: Option<u32>,
    pub(super) pending_size: Option<PendingSize>,
    /// The latest size that the kernel was given, and when.
    latest_size: u64,
    size_time: Option<Instant>,
    /// As in the latest reply.
    pub(super) modify_time: Option<SystemTime>,
    /// Running direct writes that extend the file. Replies have the new size before such a write
    /// has invalidated the pages.
    pub(super) direct_extension_count: u32,
    /// Of the request for which the kernel holds the file's lock.
    pub(super) change_start_time: Option<Instant>,
    pub(super) is_truncating: bool,
    /// By ID, the mount's threads whose `statx` may lower the kernel's size but not raise it.
    pub(super) lowering_threads: BTreeMap<u32, CallerDescriptor>,
    /// Empty without a `PageAccess::Writable` handle.
    pub(super) clean_pages: CleanPages,
}

impl FileState {
    pub(super) fn new(minimum_size: u64, clean_pages: CleanPages) -> Self {
        Self {
            handle_counts: [0; 4],
            readable_files: Vec::new(),
            may_have_pages: false,
            version: None,
            stale_count: 0,
            size_version: None,
            latest_change_end: 0,
            is_storing_placeholder: false,
            stored_size: 0,
            padding_start: None,
            minimum_size,
            maximum_size: minimum_size,
            writer_thread_id: None,
            pending_size: None,
            latest_size: minimum_size,
            size_time: None,
            modify_time: None,
            direct_extension_count: 0,
            change_start_time: None,
            is_truncating: false,
            lowering_threads: BTreeMap::new(),
            clean_pages,
        }
    }

    pub(super) fn add_handle(&mut self, access: PageAccess, reader: Option<&Arc<File>>) {
        assert_eq!(access != PageAccess::None, reader.is_some());
        self.handle_counts[access as usize] += 1;
        let Some(reader) = reader else { return };
        if self.readable_files.len() == self.readable_files.capacity() {
            self.readable_files.retain(|file| file.strong_count() > 0);
        }
        self.readable_files.push(Arc::downgrade(reader));
        self.maximum_size = self.maximum_size.max(reader.get_size());
        if !self.may_have_pages {
            self.version = get_version(reader.get_content_state());
            // With no write or notification to overtake it, the open's lookup has set the size.
            self.size_version = self.version.filter(|_| self.size_time.is_none());
        }
        self.may_have_pages |= access >= PageAccess::Cached;
    }

    pub(super) fn remove_handle(&mut self, access: PageAccess) {
        self.handle_counts[access as usize] -= 1;
        if !self.may_have_dirty_pages() {
            self.clean_pages.clear_pages();
        }
        if !self.is_readable() {
            self.readable_files = Vec::new();
        }
    }

    fn has_handle(&self, minimum_access: PageAccess) -> bool {
        self.handle_counts[minimum_access as usize..].iter().any(|&count| count > 0)
    }

    pub(super) fn is_readable(&self) -> bool {
        self.has_handle(PageAccess::Direct)
    }

    pub(super) fn may_have_pages(&self) -> bool {
        self.may_have_pages
    }

    pub(super) fn may_use_pages(&self) -> bool {
        self.may_have_pages && self.is_readable()
    }

    pub(super) fn may_have_dirty_pages(&self) -> bool {
        self.has_handle(PageAccess::Writable)
    }

    pub(super) fn find_readable_file(&self) -> Option<Arc<File>> {
        self.readable_files.iter().rev().find_map(Weak::upgrade)
    }

    pub(super) fn begin_page_read(&mut self) {
        self.may_have_pages = true;
    }

    /// Notes a READ that has found no byte at `end`.
    pub(super) fn record_short_read(&mut self, end: u64) {
        self.limit_minimum_size(end);
        self.padding_start = Some(self.padding_start.map_or(end, |start| start.min(end)));
    }

    /// Makes the next open, read or refresh drop the pages.
    pub(super) fn mark_stale(&mut self) {
        self.version = None;
        self.size_version = None;
        self.stale_count += 1;
    }

    pub(super) fn begin_correction(&self, contents: ContentState) -> Correction {
        Correction { version: get_version(contents), stale_count: self.stale_count }
    }

    /// Returns `None` if the pages are valid for `contents`.
    pub(super) fn begin_invalidation(&mut self, contents: ContentState) -> Option<Correction> {
        let version = get_version(contents);
        if version.is_some() && self.version == version && self.direct_extension_count == 0 {
            return None;
        }
        self.version = None;
        Some(self.begin_correction(contents))
    }

    pub(super) fn end_invalidation(&mut self, correction: Correction) {
        self.version = correction.version.filter(|_| correction.stale_count == self.stale_count);
    }

    /// Returns whether the kernel has `size`, which is that of `contents`.
    pub(super) fn has_size(&self, size: u64, contents: ContentState) -> bool {
        let version = get_version(contents);
        version.is_some()
            && self.size_version == version
            && (self.latest_change_end..=self.minimum_size).contains(&size)
    }

    pub(super) fn end_size_correction(&mut self, correction: Correction) {
        self.size_version =
            correction.version.filter(|_| correction.stale_count == self.stale_count);
    }

    pub(super) fn get_minimum_size(&self) -> u64 {
        self.minimum_size
    }

    /// Returns whether a reply with `size` may make the kernel zero the bytes of a cached write.
    pub(super) fn may_zero_write(&self, size: u64) -> bool {
        size < self.maximum_size && self.may_have_dirty_pages()
    }

    pub(super) fn reset_maximum_size(&mut self, kernel_size: u64) {
        self.maximum_size = kernel_size.max(self.latest_size).max(self.latest_change_end);
    }

    pub(super) fn get_latest_size(&self) -> u64 {
        self.latest_size
    }

    /// Notes a `size` that was read after `start_time`, and that the kernel may apply.
    pub(super) fn record_size(&mut self, size: u64, start_time: Instant) {
        self.limit_minimum_size(size);
        self.maximum_size = self.maximum_size.max(size);
        // A slow request may have read its size before the file grew.
        if size >= self.latest_size || Some(start_time) > self.size_time {
            self.latest_size = size;
            self.size_time = Some(Instant::now());
        }
    }

    /// Notes that the kernel may lower its size to `size`.
    pub(super) fn limit_minimum_size(&mut self, size: u64) {
        self.minimum_size = self.minimum_size.min(size);
        self.pending_size.take_if(|pending| pending.size > size);
    }

    /// Notes that the kernel has had at least `size` since it was recorded.
    pub(super) fn confirm_size(&mut self, size: u64) {
        self.maximum_size = self.maximum_size.max(size);
        self.minimum_size = self.minimum_size.max(size.min(self.latest_size));
    }

    /// The inode's lock serializes changes of the size, so the kernel has applied the previous one.
    fn record_change_end(&mut self, end: u64) {
        if std::mem::replace(&mut self.latest_change_end, end) > self.minimum_size {
            self.size_version = None;
        }
    }

    /// Notes a write that the kernel believes to cover `range`.
    pub(super) fn record_write(&mut self, range: Range<u64>) {
        self.record_change_end(range.end);
        self.latest_size = self.latest_size.max(range.end);
        self.size_time = Some(Instant::now());
        self.confirm_size(range.end);
    }

    /// Notes the reply to a truncation by `thread_id`.
    pub(super) fn record_truncation(&mut self, size: u64, thread_id: u32) {
        let time = Instant::now();
        self.record_change_end(size);
        self.maximum_size = size;
        self.limit_minimum_size(size);
        self.latest_size = size;
        self.size_time = Some(time);
        self.pending_size = Some(PendingSize { size, thread_id, time });
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::Semaphore;

    use super::*;

    #[test]
    fn size_below_the_latest_local_change_is_unknown_after_a_correction() {
        let changes: [fn(&mut FileState); 2] =
            [|state| state.record_write(100..200), |state| state.record_truncation(200, 1)];
        let contents = ContentState::Stable(FileGeneration::default());
        for record_change in changes {
            for (size, expected) in [(199, false), (200, true), (201, true)] {
                let mut state = FileState::new(0, CleanPages::new(Arc::new(Semaphore::new(0))));
                record_change(&mut state);
                state.record_size(size, Instant::now());
                state.confirm_size(size);
                state.end_size_correction(state.begin_correction(contents));
                assert_eq!(state.has_size(size, contents), expected, "size {size}");
            }
        }
    }
}
