//! The pages that the kernel may have, and their invalidation.
//!
//! An invalidation waits for each page that a READ has locked. But that READ proves that its pages have
//! no old contents. So the invalidation is repeated without them, and no READ has to be answered for it.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use varve_proto::ContentState;

use super::calls::{Call, Waiter};
use super::kernel_size::Operation;
use super::{Action, InodeState, Milliseconds, Sequence};
use crate::page_cache::range_set::RangeSet;

pub(in crate::page_cache) const ALL_PAGES: Range<u64> = 0..u64::MAX;
const RETRY_DELAY: Milliseconds = 2;

/// When bytes were fetched.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Version {
    /// From before the fetch, as is `contents`.
    pub(super) sequence: Sequence,
    pub(super) contents: ContentState,
}

impl Version {
    pub(super) fn is_stale_for(self, waiter: &Waiter) -> bool {
        waiter.find_required_contents().is_some_and(|contents| {
            let is_equal = matches!(contents, ContentState::Stable(_)) && contents == self.contents;
            self.sequence < waiter.id && !is_equal
        })
    }
}

#[derive(Debug, Serialize, Deserialize)]
struct PageSet {
    ranges: RangeSet,
    /// The oldest of them, which is `Volatile` if they differ.
    version: Version,
    /// The lowest offset from which a page has zeros instead of the file's bytes.
    padding_start: u64,
}

#[derive(Debug, Serialize, Deserialize)]
struct Invalidation {
    pages: PageSet,
    /// That of its first action. Each later one covers what is left.
    first_id: Sequence,
    latest_id: Sequence,
    /// When the next action is due.
    retry_time: Option<Milliseconds>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Pages {
    cached: Option<PageSet>,
    invalidation: Option<Invalidation>,
    /// The lowest `padding_start` of the dropped pages that reads may still have.
    dropped_padding_start: Option<u64>,
    /// The same, for those that `Action::WaitForReaders` covers.
    awaited_padding_start: Option<u64>,
    pub(super) has_had_read: bool,
}

impl Pages {
    pub(super) fn new(kept_pages: Option<(ContentState, u64)>) -> Self {
        let mut pages = Self { has_had_read: kept_pages.is_some(), ..Self::default() };
        if let Some((contents, padding_start)) = kept_pages {
            pages.insert_pages(ALL_PAGES, Version { sequence: 0, contents }, padding_start);
        }
        pages
    }

    pub(super) fn get_reusable(&self) -> Option<(ContentState, u64)> {
        let pages = self.cached.as_ref().filter(|_| self.invalidation.is_none())?;
        let is_stable = matches!(pages.version.contents, ContentState::Stable(_));
        is_stable.then_some((pages.version.contents, pages.padding_start))
    }

    fn list_sets(&self) -> impl Iterator<Item = &PageSet> {
        self.cached.iter().chain(self.invalidation.iter().map(|it| &it.pages))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.cached.is_none() && self.invalidation.is_none()
    }

    pub(super) fn is_invalidating(&self) -> bool {
        self.invalidation.is_some()
    }

    pub(super) fn overlaps(&self, range: &Range<u64>) -> bool {
        self.list_sets().any(|pages| pages.ranges.overlaps(range))
    }

    pub(super) fn has_padding_below(&self, size: u64) -> bool {
        self.list_sets().any(|pages| pages.padding_start < size)
    }

    pub(super) fn forget_contents(&mut self) {
        let sets =
            self.cached.iter_mut().chain(self.invalidation.iter_mut().map(|it| &mut it.pages));
        sets.for_each(|pages| pages.version.contents = ContentState::Volatile);
    }

    pub(super) fn set_padding_start(&mut self, offset: u64) {
        self.cached.iter_mut().for_each(|pages| pages.padding_start = offset);
    }

    pub(super) fn insert_pages(&mut self, range: Range<u64>, version: Version, padding_start: u64) {
        let pages = self.cached.get_or_insert(PageSet {
            ranges: RangeSet::default(),
            version,
            padding_start,
        });
        pages.ranges.insert_range(range);
        pages.padding_start = pages.padding_start.min(padding_start);
        pages.version.sequence = pages.version.sequence.min(version.sequence);
        if pages.version.contents != version.contents {
            pages.version.contents = ContentState::Volatile;
        }
    }

    /// Notes a READ of `range`.
    pub(super) fn remove_pages(&mut self, range: &Range<u64>, now: Milliseconds) {
        self.has_had_read = true;
        let cached = self.cached.take_if(|pages| {
            pages.ranges.take_range(range.clone());
            pages.ranges.is_empty()
        });
        self.record_drop(cached);
        let invalidation = self.invalidation.take_if(|invalidation| {
            if !invalidation.pages.ranges.take_range(range.clone()).is_empty() {
                invalidation.retry_time = Some(now);
            }
            invalidation.pages.ranges.is_empty()
        });
        self.record_drop(invalidation.map(|it| it.pages));
    }

    fn record_drop(&mut self, pages: Option<PageSet>) {
        let starts = pages.map(|it| it.padding_start).into_iter().chain(self.dropped_padding_start);
        self.dropped_padding_start = starts.min();
    }

    /// Returns whether a running read may have a dropped page whose padding `size` would show.
    pub(super) fn has_dropped_padding_below(&self, size: u64) -> bool {
        let starts = [self.dropped_padding_start, self.awaited_padding_start];
        starts.into_iter().flatten().any(|start| start < size)
    }
}

impl InodeState {
    fn is_stale(&self, pages: &PageSet, waiter: &Waiter) -> bool {
        match self.needs_lease() {
            true => waiter.find_required_contents().is_some() && self.lacks_lease(pages),
            false => pages.version.is_stale_for(waiter),
        }
    }

    fn lacks_lease(&self, pages: &PageSet) -> bool {
        self.lease.find_valid().is_none_or(|sequence| pages.version.sequence < sequence)
    }

    /// The kernel writes no page back until the reply to a truncation, and then drops all.
    fn can_drop_pages(&self) -> bool {
        !(self.is_mapped() && self.lock.is_truncating())
    }

    /// Returns whether `waiter` must wait for pages or for a READ.
    pub(super) fn has_stale_pages(&self, waiter: &Waiter) -> bool {
        (self.can_drop_pages() && self.pages.list_sets().any(|pages| self.is_stale(pages, waiter)))
            || self.reads.has_stale_fetch(waiter)
    }

    /// Returns the largest size that the kernel may have or is about to get.
    pub(super) fn get_planned_size(&self) -> u64 {
        self.size
            .get_upper_bound()
            .max(self.refresh.planned_raise)
            .max(self.get_planned_write_end())
    }

    /// Returns whether the planned size would show padding, or would zero bytes that a reader is copying.
    fn is_unsafe(&self, pages: &PageSet) -> bool {
        let is_cut = |size| pages.ranges.overlaps(&(size..u64::MAX));
        pages.padding_start < self.get_planned_size()
            || match self.needs_lease() {
                true => self.lacks_lease(pages),
                false => self.refresh.planned_lowering.is_some_and(is_cut),
            }
    }

    pub(super) fn has_unsafe_pages(&self) -> bool {
        (self.can_drop_pages() && self.pages.list_sets().any(|pages| self.is_unsafe(pages)))
            || self.pages.has_dropped_padding_below(self.get_planned_size())
    }

    fn find_unwanted_range(&self) -> Option<Range<u64>> {
        let pages = self.pages.cached.as_ref()?;
        if self.is_unsafe(pages)
            || self.reads.is_inspecting()
            || (self.needs_lease() && self.lease.is_ending())
            || self.waiters.iter().any(|waiter| self.is_stale(pages, waiter))
        {
            return Some(ALL_PAGES);
        }
        self.waiters.iter().find_map(|waiter| match &waiter.call {
            Call::Exclusion { range, .. } if self.needs_lease() => {
                Some(self.widen_exclusion(range)).filter(|range| pages.ranges.overlaps(range))
            }
            _ => None,
        })
    }

    pub(super) fn advance_pages(&mut self) -> bool {
        // An invalidation would make the kernel discard the reply to the `statx`.
        let is_disturbing = matches!(self.size.operation, Some(Operation::Statx { .. }));
        if self.pages.invalidation.is_none()
            && !is_disturbing
            && let Some(range) = self.find_unwanted_range()
            && let Some(cached) = &mut self.pages.cached
        {
            let ranges = RangeSet::from_iter(cached.ranges.take_range(range));
            let pages = PageSet { ranges, ..*cached };
            self.pages.cached.take_if(|pages| pages.ranges.is_empty());
            let (first_id, retry_time) = (self.sequence, Some(self.timer.now));
            self.pages.invalidation =
                Some(Invalidation { pages, first_id, latest_id: 0, retry_time });
        }
        let is_verified = self.is_mapped();
        if let Some(invalidation) = &mut self.pages.invalidation
            && invalidation.retry_time.take_if(|time| self.timer.has_elapsed(*time, 0)).is_some()
        {
            self.sequence += 1;
            let (id, ranges) = (self.sequence, invalidation.pages.ranges.list_ranges());
            invalidation.latest_id = id;
            self.actions.push(Action::InvalidatePages { id, ranges, is_verified });
        }
        if self.pages.awaited_padding_start.is_none()
            && self.pages.has_dropped_padding_below(self.get_planned_size())
        {
            self.pages.awaited_padding_start = self.pages.dropped_padding_start.take();
            self.actions.push(Action::WaitForReaders);
        }
        false
    }

    pub(in crate::page_cache) fn record_reader_wait(&mut self) {
        self.pages.awaited_padding_start = None;
    }

    pub(in crate::page_cache) fn record_invalidation(&mut self, id: Sequence, is_complete: bool) {
        let invalidation = self.pages.invalidation.take_if(|it| is_complete && id > it.first_id);
        self.pages.record_drop(invalidation.map(|it| it.pages));
        if let Some(invalidation) = self.pages.invalidation.as_mut().filter(|it| it.latest_id == id)
        {
            invalidation.retry_time.get_or_insert(self.timer.now + RETRY_DELAY);
        }
    }
}
