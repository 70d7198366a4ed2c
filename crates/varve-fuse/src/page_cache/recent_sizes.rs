//! The sizes in recent replies for files that are not open, in constant memory.
//!
//! A truncation by path follows a lookup and a permission check of its file. So any `stat` that
//! overlaps it finds a size here, and can tell whether it has to raise the kernel's.

use std::hash::BuildHasher;

use fuser::INodeNo;
use rustc_hash::FxBuildHasher;

const SLOT_COUNT: usize = 4096;

pub(super) struct RecentSizes(Vec<Option<(INodeNo, u64)>>);

impl Default for RecentSizes {
    fn default() -> Self {
        Self(vec![None; SLOT_COUNT])
    }
}

impl RecentSizes {
    fn get_slot(&mut self, number: INodeNo) -> &mut Option<(INodeNo, u64)> {
        &mut self.0[FxBuildHasher.hash_one(number) as usize % SLOT_COUNT]
    }

    pub(super) fn take_size(&mut self, number: INodeNo) -> Option<u64> {
        Some(self.get_slot(number).take_if(|(owner, _)| *owner == number)?.1)
    }

    /// Keeps and returns the lowest size, because the kernel may discard any reply.
    pub(super) fn record_size(&mut self, number: INodeNo, size: u64) -> u64 {
        let size = self.take_size(number).unwrap_or(size).min(size);
        *self.get_slot(number) = Some((number, size));
        size
    }
}
