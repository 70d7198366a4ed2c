//! A set of file offsets.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Ends by start. The ranges neither overlap nor touch.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct RangeSet(BTreeMap<u64, u64>);

impl RangeSet {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn overlaps(&self, range: &Range<u64>) -> bool {
        self.0.range(..range.end).next_back().is_some_and(|(_, end)| *end > range.start)
    }

    pub(super) fn list_ranges(&self) -> Vec<Range<u64>> {
        self.0.iter().map(|(start, end)| *start..*end).collect()
    }

    pub(super) fn insert_range(&mut self, mut range: Range<u64>) {
        while let Some((&start, &end)) = self.0.range(..=range.end).next_back()
            && end >= range.start
        {
            self.0.remove(&start);
            range = start.min(range.start)..end.max(range.end);
        }
        if !range.is_empty() {
            self.0.insert(range.start, range.end);
        }
    }

    /// Removes the offsets in `range`, and returns those that were present.
    pub(super) fn take_range(&mut self, range: Range<u64>) -> Vec<Range<u64>> {
        let mut taken_ranges = Vec::new();
        while let Some((&start, &end)) = self.0.range(..range.end).next_back()
            && end.min(range.end) > start.max(range.start)
        {
            self.0.remove(&start);
            let remainders = [(start, range.start), (range.end, end)];
            self.0.extend(remainders.into_iter().filter(|(start, end)| start < end));
            taken_ranges.push(start.max(range.start)..end.min(range.end));
        }
        taken_ranges
    }
}

impl FromIterator<Range<u64>> for RangeSet {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        let mut set = Self::default();
        ranges.into_iter().for_each(|range| set.insert_range(range));
        set
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_merge_and_split() {
        let mut set = RangeSet::default();
        [0..2, 8..9, 4..6, 2..4, 12..20, 7..7].into_iter().for_each(|it| set.insert_range(it));
        assert_eq!(set.take_range(3..3), []);
        assert_eq!(set.take_range(5..14), [12..14, 8..9, 5..6]);
        assert_eq!(set.take_range(0..u64::MAX), [14..20, 0..5]);
        assert!(set.is_empty());
    }
}
