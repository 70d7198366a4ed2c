//! The sizes in recent replies for files that are not open, in constant memory.
//!
//! An open follows a lookup and a permission check of its file, so it finds the kernel's size here.

use std::hash::BuildHasher;

use fuser::INodeNo;
use rustc_hash::FxBuildHasher;

use super::change_reply::PendingChange;
use super::kernel_size::KernelSize;

const SLOT_COUNT: usize = 4096;
/// The kernel discards a reply if it has applied another since the request. Replies with an earlier
/// size can do that to two consecutive ones of a thread, and are then all applied or discarded.
const CONFIRMING_REPLY_COUNT: u8 = 3;

#[derive(Clone, Copy)]
struct Slot {
    number: INodeNo,
    size: Option<u64>,
    upper_bound: Option<u64>,
    /// The count of further replies with `size` to `thread_id` after which the kernel has that size.
    missing_reply_count: u8,
    thread_id: u32,
    change: Option<PendingChange>,
}

pub(super) struct RecentSizes(Vec<Option<Slot>>);

impl Default for RecentSizes {
    fn default() -> Self {
        Self(vec![None; SLOT_COUNT])
    }
}

impl Slot {
    fn new(number: INodeNo, size: Option<u64>, upper_bound: Option<u64>) -> Self {
        Self { number, size, upper_bound, missing_reply_count: 0, thread_id: 0, change: None }
    }
}

impl RecentSizes {
    fn get_slot(&mut self, number: INodeNo) -> &mut Option<Slot> {
        &mut self.0[FxBuildHasher.hash_one(number) as usize % SLOT_COUNT]
    }

    pub(super) fn take_size(&mut self, number: INodeNo) -> KernelSize {
        match self.get_slot(number).take_if(|slot| slot.number == number) {
            Some(Slot { size: size @ Some(_), missing_reply_count: 0, .. }) => {
                KernelSize::new(size, size)
            }
            slot => KernelSize::new(None, slot.and_then(|slot| slot.upper_bound)),
        }
    }

    pub(super) fn find_change(&mut self, number: INodeNo) -> Option<&mut Option<PendingChange>> {
        self.get_slot(number).as_mut().filter(|slot| slot.number == number).map(|it| &mut it.change)
    }

    pub(super) fn record_close(
        &mut self,
        number: INodeNo,
        size: &KernelSize,
        change: Option<PendingChange>,
    ) {
        let slot = Slot::new(number, size.get_expected(), size.get_upper_bound());
        *self.get_slot(number) = Some(Slot { change, ..slot });
    }

    pub(super) fn record_reply(&mut self, number: INodeNo, size: u64, thread_id: u32) {
        let slot = self.get_slot(number);
        slot.take_if(|slot| slot.number != number);
        let slot = slot.get_or_insert(Slot::new(number, Some(size), Some(size)));
        if slot.size != Some(size) || (slot.missing_reply_count > 0 && slot.thread_id != thread_id)
        {
            slot.missing_reply_count = CONFIRMING_REPLY_COUNT;
        }
        (slot.size, slot.thread_id) = (Some(size), thread_id);
        slot.missing_reply_count = slot.missing_reply_count.saturating_sub(1);
        slot.upper_bound = match slot.missing_reply_count {
            0 => Some(size),
            _ => slot.upper_bound.map(|bound| bound.max(size)),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changed_size_is_known_after_three_replies_to_one_thread() {
        let cases: [(&[(u64, u32)], _); 4] = [
            (&[(9, 1), (9, 2)], (Some(9), Some(9))),
            (&[(9, 1), (5, 2), (5, 2)], (None, Some(9))),
            (&[(9, 1), (5, 2), (5, 2), (5, 3)], (None, Some(9))),
            (&[(9, 1), (5, 2), (5, 2), (5, 2)], (Some(5), Some(5))),
        ];
        for (replies, expected_bounds) in cases {
            let (mut sizes, number) = (RecentSizes::default(), INodeNo(2));
            for &(size, thread_id) in replies {
                sizes.record_reply(number, size, thread_id);
            }
            let size = sizes.take_size(number);
            assert_eq!(
                (size.get_expected(), size.get_upper_bound()),
                expected_bounds,
                "{replies:?}"
            );
        }
    }
}
