//! A set of file offsets.

use std::collections::BTreeMap;
use std::ops::Range;

/// Ends by start. The ranges neither overlap nor touch.
#[derive(Default)]
pub(super) struct RangeSet(BTreeMap<u64, u64>);

impl RangeSet {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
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
