//! The files that a purge is about to remove. No client may lease one, so each open reaches the shard.
//!
//! Marks are not durable. Their loss only delays a removal.

use rustc_hash::FxHashMap;
use varve_proto::InodeId;

/// Their table then has 34 MiB.
const MAX_MARK_COUNT: usize = 7 << 18;
/// A mark that has outlasted this many collections is of a purge that has ended, or has failed.
const MAX_COLLECTION_COUNT: u64 = 4;

#[derive(Default)]
pub struct PurgeMarks {
    /// For each file, `started_count` at the time of its mark.
    marks: FxHashMap<InodeId, u64>,
    /// Counts of the collections of the clients' uses. One runs at a time.
    started_count: u64,
    completed_count: u64,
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
        self.marks = FxHashMap::default();
    }

    pub fn start_collection(&mut self) {
        self.started_count += 1;
        if self.marks.len() > MAX_MARK_COUNT / 2 {
            self.marks.retain(|_, count| self.started_count - *count < MAX_COLLECTION_COUNT);
        }
    }

    pub fn complete_collection(&mut self) {
        self.completed_count = self.started_count;
    }
}
