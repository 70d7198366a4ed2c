//! Bloom filters of the names in large stripes, so that a new name needs no store read.
//!
//! A filter contains every name of its stripe, so a name that it lacks is absent. A stripe gets one
//! when its entries move out of its value, or from a scan once enough reads have found nothing.
//! Filters are volatile, and dropping one is always safe.

use std::io;

use rustc_hash::FxHashMap;
use varve_proto::{InodeId, ListingCursor, Name};
use varve_txn::coverage::record_mark;

use crate::action::mix_bits;
use crate::cache::StripeKey;
use crate::{Namespace, StoreReader, StripeSnapshot};

/// With four bits for each name, a full filter has about 1% false positives.
const NAMES_PER_WORD: usize = 5;
const MIN_CAPACITY: usize = 320;
/// Bounds the duration of a scan.
const MAX_SCANNED_ENTRY_COUNT: u64 = 2 << 20;
/// A store read costs about as much as scanning this many entries.
const ENTRIES_PER_READ: u64 = 16;
const SCAN_PAGE_ENTRY_COUNT: usize = 4096;
/// 32 MiB. Beyond it, all filters are dropped, and those still in use are built again.
const MAX_TOTAL_WORD_COUNT: usize = 4 << 20;
const MAX_COUNTED_STRIPE_COUNT: usize = 16_384;

#[derive(Debug, Clone)]
pub struct NameFilter {
    words: Vec<u64>,
    /// Includes names that were removed since.
    name_count: usize,
}

impl NameFilter {
    fn with_capacity(name_count: usize) -> Self {
        Self { words: vec![0; name_count.max(MIN_CAPACITY) / NAMES_PER_WORD], name_count: 0 }
    }

    /// Returns the index of the word of `name`, and its bits in that word.
    #[inline]
    fn locate_bits(&self, name: &Name) -> (usize, u64) {
        // The hash itself is not uniform within a stripe.
        let hash = mix_bits(name.get_hash());
        let index = ((hash >> 32) * self.words.len() as u64) >> 32;
        (index as usize, (0..4).fold(0, |bits, part| bits | 1 << (hash >> (6 * part) & 63)))
    }

    #[inline]
    fn insert_name(&mut self, name: &Name) {
        let (index, bits) = self.locate_bits(name);
        self.words[index] |= bits;
        self.name_count += 1;
    }
}

#[derive(Default)]
pub(crate) struct NameFilters {
    filters: FxHashMap<InodeId, NameFilter>,
    word_count: usize,
    /// For stripes without a filter, the store reads that found no entry.
    empty_read_counts: FxHashMap<InodeId, u64>,
    /// The stripe that is being scanned, and the names added since its snapshot.
    scanned: Option<(InodeId, NameFilter)>,
}

impl NameFilters {
    #[inline]
    pub(crate) fn is_absent(&self, directory: InodeId, name: &Name) -> bool {
        self.filters.get(&directory).is_some_and(|filter| {
            let (index, bits) = filter.locate_bits(name);
            filter.words[index] & bits != bits
        })
    }

    /// Starts the filter of a stripe that has no `StoreKey::Entry`.
    pub(crate) fn add_empty_filter(&mut self, directory: InodeId) {
        self.set_filter(directory, NameFilter::with_capacity(0));
    }

    #[inline]
    pub(crate) fn insert_name(&mut self, directory: InodeId, name: &Name) {
        if let Some((scanned_directory, added_names)) = &mut self.scanned
            && *scanned_directory == directory
        {
            added_names.insert_name(name);
        }
        let Some(filter) = self.filters.get_mut(&directory) else { return };
        filter.insert_name(name);
        if filter.name_count > filter.words.len() * NAMES_PER_WORD {
            self.remove_filter(directory);
        }
    }

    pub(crate) fn remove_filter(&mut self, directory: InodeId) {
        self.word_count -= self.filters.remove(&directory).map_or(0, |filter| filter.words.len());
    }

    fn set_filter(&mut self, directory: InodeId, filter: NameFilter) {
        self.remove_filter(directory);
        if self.word_count + filter.words.len() > MAX_TOTAL_WORD_COUNT {
            self.filters.clear();
            self.word_count = 0;
        }
        self.word_count += filter.words.len();
        self.filters.insert(directory, filter);
    }
}

/// Builds a stripe's filter on another thread.
pub struct FilterScan {
    stripe: StripeSnapshot,
    capacity: usize,
}

impl FilterScan {
    pub fn build_filter(&self, snapshot: &dyn StoreReader) -> io::Result<NameFilter> {
        let mut filter = NameFilter::with_capacity(self.capacity);
        let mut cursor = ListingCursor::AtHash(0);
        loop {
            let (mut entries, is_last) =
                self.stripe.read_page(snapshot, &cursor, SCAN_PAGE_ENTRY_COUNT)?;
            for entry in &entries {
                filter.insert_name(&entry.name);
            }
            match entries.pop() {
                Some(entry) if !is_last => cursor = ListingCursor::After(entry.name),
                _ => return Ok(filter),
            }
        }
    }
}

impl Namespace {
    /// Counts a store read that found no entry in `directory`. If that makes a scan due, the caller
    /// takes a store snapshot in the same step, and passes the result to `finish_filter_scan`.
    pub fn count_empty_read(&mut self, directory: InodeId) -> Option<FilterScan> {
        let NameFilters { filters, empty_read_counts, scanned, .. } = &mut self.name_filters;
        let stripe = self.cache.get_value(StripeKey(directory)).ok()??;
        if filters.contains_key(&directory) || stripe.entry_count > MAX_SCANNED_ENTRY_COUNT {
            return None;
        }
        if empty_read_counts.len() == MAX_COUNTED_STRIPE_COUNT {
            empty_read_counts.clear();
        }
        let read_count = empty_read_counts.entry(directory).or_default();
        *read_count += 1;
        if *read_count * ENTRIES_PER_READ < stripe.entry_count || scanned.is_some() {
            return None;
        }
        empty_read_counts.remove(&directory);
        let capacity = 4 * stripe.entry_count as usize;
        *scanned = Some((directory, NameFilter::with_capacity(capacity)));
        Some(FilterScan { stripe: self.create_stripe_snapshot(directory), capacity })
    }

    /// `filter` is `None` if the scan has failed.
    pub fn finish_filter_scan(&mut self, filter: Option<NameFilter>) {
        record_mark("name_filter_scanned");
        let (directory, added_names) =
            self.name_filters.scanned.take().expect("a scan has started");
        let Some(mut filter) = filter else { return };
        assert_eq!(filter.words.len(), added_names.words.len(), "the filter is of another scan");
        for (word, added_bits) in filter.words.iter_mut().zip(added_names.words) {
            *word |= added_bits;
        }
        filter.name_count += added_names.name_count;
        self.name_filters.set_filter(directory, filter);
    }
}
