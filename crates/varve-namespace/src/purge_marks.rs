//! The files that a purge is about to remove. No client may lease one, so each open reaches the shard.
//!
//! Marks are not durable. Their loss only delays a removal.

use rustc_hash::FxHashMap;
use varve_proto::{InodeId, Timestamp};

/// Their table then has 34 MiB.
const MAX_MARK_COUNT: usize = 7 << 18;
/// A mark that has outlasted this many collections is of a purge that has ended, or has failed.
const MAX_COLLECTION_COUNT: u64 = 4;
/// A transaction may be applied this long after its time, without any step of a clock.
const MAX_DELAY_NANOSECONDS: i64 = 2_000_000_000;

/// The cutoffs of purges that were running when a clock fell from above `end` to `start`.
#[derive(Clone, Copy)]
struct InvalidCutoffs {
    start: Timestamp,
    end: Timestamp,
    /// `started_count` at that time.
    collection_count: u64,
}

#[derive(Default)]
pub struct PurgeMarks {
    /// For each file, `started_count` at the time of its mark.
    marks: FxHashMap<InodeId, u64>,
    /// Counts of the collections of the clients' uses. One runs at a time.
    started_count: u64,
    completed_count: u64,
    highest_cutoff: Option<Timestamp>,
    invalid_cutoffs: Option<InvalidCutoffs>,
    /// The lowest that [`Self::record_time`] has got since its reader took it.
    pub lowest_time: Option<Timestamp>,
}

impl PurgeMarks {
    #[inline]
    pub fn is_marked(&self, inode: InodeId) -> bool {
        self.marks.contains_key(&inode)
    }

    /// Returns whether all uses from before the mark of `inode` have been reported.
    pub fn is_confirmed(&self, inode: InodeId) -> bool {
        self.marks.get(&inode).is_some_and(|&count| count < self.completed_count)
    }

    /// Returns true if the mark is new. The caller then revokes the file's leases.
    pub fn try_add_mark(&mut self, inode: InodeId) -> bool {
        let is_added = self.marks.len() < MAX_MARK_COUNT && !self.is_marked(inode);
        self.marks.extend(is_added.then_some((inode, self.started_count)));
        is_added
    }

    #[inline]
    pub fn remove_mark(&mut self, inode: InodeId) {
        if !self.marks.is_empty() {
            self.marks.remove(&inode);
        }
    }

    pub fn clear_marks(&mut self) {
        (self.marks, self.highest_cutoff, self.invalid_cutoffs) = Default::default();
    }

    /// Records that a running purge takes each time before `cutoff` for old.
    pub fn record_cutoff(&mut self, cutoff: Timestamp) {
        self.highest_cutoff = self.highest_cutoff.max(Some(cutoff));
    }

    /// Records that a present use or change gets `time`.
    #[inline]
    pub fn record_time(&mut self, time: Timestamp) {
        self.lowest_time = Some(self.lowest_time.map_or(time, |it| it.min(time)));
        let is_passed = |it: &mut Timestamp| time.add_nanoseconds(MAX_DELAY_NANOSECONDS) < *it;
        if let Some(cutoff) = self.highest_cutoff.take_if(is_passed) {
            let (start, end) = (self.invalid_cutoffs)
                .map_or((time, cutoff), |it| (it.start.min(time), it.end.max(cutoff)));
            self.invalid_cutoffs =
                Some(InvalidCutoffs { start, end, collection_count: self.started_count });
        }
    }

    /// Returns false if a use or change has got a time before `cutoff` while its purge was running.
    pub fn is_cutoff_valid(&self, cutoff: Timestamp) -> bool {
        self.invalid_cutoffs.is_none_or(|it| cutoff <= it.start || it.end < cutoff)
    }

    pub fn start_collection(&mut self) {
        self.started_count += 1;
        self.invalid_cutoffs
            .take_if(|it| self.started_count - it.collection_count > MAX_COLLECTION_COUNT);
        if self.marks.len() > MAX_MARK_COUNT / 2 {
            self.marks.retain(|_, count| self.started_count - *count < MAX_COLLECTION_COUNT);
        }
    }

    pub fn complete_collection(&mut self) {
        self.completed_count = self.started_count;
    }
}
