//! What the kernel has of the files that are not open, in bounded memory.
//!
//! An open follows a lookup and a permission check of its file, so it finds the kernel's attributes here.

use std::hash::BuildHasher;
use std::time::SystemTime;

use fuser::INodeNo;
use rustc_hash::{FxBuildHasher, FxHashMap};
use varve_proto::Permissions;

use super::inode_state::ClosedState;

const SLOT_COUNT: usize = 4096;
/// The kernel discards a reply if it has applied another since the request. Replies with earlier
/// attributes can do that to two consecutive ones of a thread, and are then all applied or discarded.
const CONFIRMING_REPLY_COUNT: u8 = 3;

#[derive(Clone, Copy)]
struct Slot {
    number: INodeNo,
    state: ClosedState,
    /// That of `state.pages`. After a recovery with losses, a generation alone may stand for other bytes.
    change_time: Option<SystemTime>,
    /// The count of further replies to `thread_id` after which the kernel has `state.attributes`.
    missing_reply_count: u8,
    thread_id: u32,
}

/// A SETATTR or LINK whose caller may not have applied its reply.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct PendingChange {
    pub(super) thread_id: u32,
    serial: u64,
}

pub(super) struct ClosedFiles {
    slots: Vec<Option<Slot>>,
    changes: FxHashMap<INodeNo, PendingChange>,
    /// The keys of `changes`, by thread ID.
    changed_files: FxHashMap<u32, INodeNo>,
    change_count: u64,
}

impl Default for ClosedFiles {
    fn default() -> Self {
        let (changes, changed_files) = Default::default();
        Self { slots: vec![None; SLOT_COUNT], changes, changed_files, change_count: 0 }
    }
}

impl ClosedFiles {
    fn get_slot(&mut self, number: INodeNo) -> &mut Option<Slot> {
        &mut self.slots[FxBuildHasher.hash_one(number) as usize % SLOT_COUNT]
    }

    pub(super) fn take_state(&mut self, number: INodeNo) -> ClosedState {
        let slot = self.get_slot(number).take_if(|slot| slot.number == number);
        let mut state = slot.map(|slot| slot.state).unwrap_or_default();
        state.attributes.take_if(|_| slot.is_some_and(|slot| slot.missing_reply_count > 0));
        ClosedState { changing_thread_id: self.remove_change(number, |_| true), ..state }
    }

    pub(super) fn record_close(
        &mut self,
        number: INodeNo,
        state: ClosedState,
        change_time: Option<SystemTime>,
    ) {
        *self.get_slot(number) =
            Some(Slot { number, state, change_time, missing_reply_count: 0, thread_id: 0 });
        state.changing_thread_id.inspect(|thread_id| self.record_change(number, *thread_id));
    }

    pub(super) fn record_reply(
        &mut self,
        number: INodeNo,
        attributes: (u64, Permissions),
        change_time: SystemTime,
        thread_id: u32,
    ) {
        self.record_request(thread_id);
        let has_change = self.changes.contains_key(&number);
        let slot = self.get_slot(number);
        slot.take_if(|slot| slot.number != number);
        let (size, attributes) = (attributes.0, Some(attributes));
        let max_size = (!has_change).then_some(size);
        let state = ClosedState { attributes, max_size, ..ClosedState::default() };
        let slot = slot.get_or_insert(Slot {
            number,
            state,
            change_time: None,
            missing_reply_count: 0,
            thread_id,
        });
        if slot.change_time != Some(change_time) || slot.state.attributes != attributes {
            slot.state.pages = None;
        }
        if slot.state.attributes != attributes
            || (slot.missing_reply_count > 0 && (slot.thread_id != thread_id || has_change))
        {
            slot.missing_reply_count = CONFIRMING_REPLY_COUNT;
        }
        (slot.state.attributes, slot.thread_id) = (attributes, thread_id);
        slot.missing_reply_count = slot.missing_reply_count.saturating_sub(1);
        slot.state.max_size = match slot.missing_reply_count {
            0 => max_size.or(slot.state.max_size),
            _ => slot.state.max_size.map(|bound| bound.max(size)),
        };
    }

    pub(super) fn record_change(&mut self, number: INodeNo, thread_id: u32) {
        // This change has held the file's lock.
        self.remove_change(number, |_| true);
        self.record_request(thread_id);
        self.change_count += 1;
        self.changes.insert(number, PendingChange { thread_id, serial: self.change_count });
        self.changed_files.insert(thread_id, number);
    }

    /// Notes a request of `thread_id`, which has therefore applied the reply to its previous change.
    pub(super) fn record_request(&mut self, thread_id: u32) {
        if let Some(number) = self.changed_files.remove(&thread_id) {
            self.changes.remove(&number);
        }
    }

    /// Returns the change's thread.
    pub(super) fn remove_change(
        &mut self,
        number: INodeNo,
        filter: impl FnOnce(&PendingChange) -> bool,
    ) -> Option<u32> {
        let thread_id = self.changes.get(&number).copied().filter(filter)?.thread_id;
        self.record_request(thread_id);
        Some(thread_id)
    }

    pub(super) fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    pub(super) fn list_changes(&self) -> Vec<(INodeNo, PendingChange)> {
        self.changes.iter().map(|(number, change)| (*number, *change)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERMISSIONS: Permissions = Permissions { mode: 0o644, uid: 0, gid: 0 };

    #[test]
    fn changed_size_is_known_after_three_replies_to_one_thread() {
        let cases: [(&[(u64, u32)], _); 4] = [
            (&[(9, 1), (9, 2)], (Some(9), Some(9))),
            (&[(9, 1), (5, 2), (5, 2)], (None, Some(9))),
            (&[(9, 1), (5, 2), (5, 2), (5, 3)], (None, Some(9))),
            (&[(9, 1), (5, 2), (5, 2), (5, 2)], (Some(5), Some(5))),
        ];
        for (replies, expected_bounds) in cases {
            let (mut files, number) = (ClosedFiles::default(), INodeNo(2));
            for &(size, thread_id) in replies {
                files.record_reply(number, (size, PERMISSIONS), SystemTime::UNIX_EPOCH, thread_id);
            }
            let state = files.take_state(number);
            assert_eq!(
                (state.attributes.map(|it| it.0), state.max_size),
                expected_bounds,
                "{replies:?}"
            );
        }
    }

    #[test]
    fn change_stays_pending_until_its_thread_sends_a_request() {
        for (thread_id, expected_thread_id) in [(1, None), (2, Some(1))] {
            let mut files = ClosedFiles::default();
            files.record_change(INodeNo(2), 1);
            for number in 3..3 * SLOT_COUNT as u64 {
                files.record_reply(
                    INodeNo(number),
                    (0, PERMISSIONS),
                    SystemTime::UNIX_EPOCH,
                    thread_id,
                );
            }
            assert_eq!(files.take_state(INodeNo(2)).changing_thread_id, expected_thread_id);
        }
    }
}
