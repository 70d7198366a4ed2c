//! The pages of one file that the kernel may have, and the READs that wait to fill others.

use std::collections::BTreeMap;
use std::ops::Range;

use tokio::sync::oneshot;
use varve_proto::ContentState;

use super::range_set::RangeSet;

pub(super) const ALL_PAGES: Range<u64> = 0..u64::MAX;

/// Returns the offsets of the pages that `range` touches.
pub(super) fn align_to_pages(range: Range<u64>) -> Range<u64> {
    let page_bytes = rustix::param::page_size() as u64;
    let end = range.end.checked_next_multiple_of(page_bytes).unwrap_or(u64::MAX);
    range.start - range.start % page_bytes..end
}

#[derive(Default)]
pub(super) struct PageTable {
    /// Includes the pages of admitted READs. The kernel has those locked until the reply.
    cached: RangeSet,
    waiting_reads: BTreeMap<u64, (Range<u64>, oneshot::Sender<()>)>,
    last_read_id: u64,
    /// That of the file before each READ of `cached`, or `Volatile` if they differ.
    contents: Option<ContentState>,
    /// The lowest offset from which the kernel has filled a page with zeros.
    padding_start: Option<u64>,
    /// The kernel may still have the result of `take_pages`.
    is_invalidating: bool,
}

impl PageTable {
    pub(super) fn is_empty(&self) -> bool {
        self.cached.is_empty() && !self.is_invalidating
    }

    pub(super) fn record_padding(&mut self, start: u64) {
        self.padding_start = Some(self.padding_start.map_or(start, |it| it.min(start)));
    }

    pub(super) fn has_padding_below(&self, size: u64) -> bool {
        self.padding_start.is_some_and(|start| start < size)
    }

    pub(super) fn has_had_read(&self) -> bool {
        self.last_read_id > 0
    }

    pub(super) fn has_waiting_read(&self) -> bool {
        !self.waiting_reads.is_empty()
    }

    /// Returns the READ's ID, and a receiver that completes when the READ is admitted.
    pub(super) fn queue_read(&mut self, range: Range<u64>) -> (u64, oneshot::Receiver<()>) {
        let (sender, receiver) = oneshot::channel();
        self.last_read_id += 1;
        self.waiting_reads.insert(self.last_read_id, (align_to_pages(range), sender));
        (self.last_read_id, receiver)
    }

    pub(super) fn cancel_read(&mut self, id: u64) {
        self.waiting_reads.remove(&id);
    }

    /// Admits the waiting READs that overlap one of `ranges`.
    pub(super) fn admit_reads(&mut self, ranges: &[Range<u64>]) {
        let overlaps = |read: &Range<u64>| {
            ranges.iter().any(|range| range.start < read.end && read.start < range.end)
        };
        for (_, (range, sender)) in self.waiting_reads.extract_if(.., |_, (it, _)| overlaps(it)) {
            self.cached.insert_range(range);
            _ = sender.send(());
        }
    }

    pub(super) fn record_contents(&mut self, contents: ContentState) {
        if *self.contents.get_or_insert(contents) != contents {
            self.contents = Some(ContentState::Volatile);
        }
    }

    /// Returns whether a file with `contents` may differ from its pages.
    pub(super) fn is_stale(&self, contents: ContentState) -> bool {
        let is_current =
            matches!(contents, ContentState::Stable(_)) && self.contents == Some(contents);
        !self.is_empty() && !is_current
    }

    /// Forgets the pages in `range`, and returns those that the caller has to invalidate before it
    /// calls this again. The pages of a waiting READ have no contents, and their invalidation would
    /// wait for that READ.
    pub(super) fn take_pages(&mut self, range: Range<u64>) -> Vec<Range<u64>> {
        for (range, _) in self.waiting_reads.values() {
            self.cached.take_range(range.clone());
        }
        let ranges = self.cached.take_range(align_to_pages(range));
        self.is_invalidating = !ranges.is_empty();
        if self.is_empty() {
            (self.contents, self.padding_start) = (None, None);
        }
        ranges
    }

    /// Returns the parts of `ranges` that no waiting READ has locked.
    pub(super) fn exclude_waiting_reads(&self, ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
        let mut offsets = RangeSet::default();
        ranges.into_iter().for_each(|range| offsets.insert_range(range));
        for (range, _) in self.waiting_reads.values() {
            offsets.take_range(range.clone());
        }
        offsets.take_range(ALL_PAGES)
    }

    /// Undoes [`Self::take_pages`].
    pub(super) fn restore_pages(&mut self, ranges: Vec<Range<u64>>) {
        self.is_invalidating = false;
        ranges.into_iter().for_each(|range| self.cached.insert_range(range));
    }
}
