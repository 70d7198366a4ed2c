//! The sizes in recent replies for files that are not open, in constant memory.
//!
//! An open follows a lookup and a permission check of its file, so it finds the kernel's size here.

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

    pub(super) fn record_size(&mut self, number: INodeNo, size: Option<u64>) {
        *self.get_slot(number) = size.map(|size| (number, size));
    }
}
