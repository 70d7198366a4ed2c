//! Where the kernel has each cached directory.
//!
//! The kernel resolves `..`, `getcwd` and a rename's cycle check from its dentries. A directory inode
//! has one dentry, which a lookup under another name moves, unless a lock is busy. The mount does not
//! see whether it did, so a lookup by the mount's own thread, or the caller's next request, must confirm that.
//!
//! A directory can have several node numbers. Lookups from the root return the *primary* one.

use std::collections::BTreeMap;
use std::time::Instant;

use fuser::INodeNo;
use rustc_hash::FxHashMap;
use varve_proto::InodeId;

use crate::convert::convert_inode;
use crate::inode_table::DentryKey;

const MAX_PENDING_THREAD_COUNT: usize = 64;
/// A deeper directory's path exceeds `PATH_MAX`, so the C library builds it by resolving `..`.
const MAX_PATH_DEPTH: usize = libc::PATH_MAX as usize / 2;
/// The ancestors of such a directory that count nevertheless, for a bind mount or `chroot` near it.
const DEEP_ANCESTOR_COUNT: usize = 64;

type DentryIndex = (u64, u64);

#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) enum DentryState {
    Attached,
    /// The dentry has its parent, but may be unhashed, which makes `getcwd` fail.
    Detached,
    /// The dentry may still have an earlier parent.
    Moving,
    /// The directory no longer exists.
    Removed,
}

#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct Dentry {
    inode: InodeId,
    pub(crate) key: DentryKey,
    pub(crate) state: DentryState,
    /// The previous position. A late revalidation of it detaches the dentry from its new one.
    former_index: Option<DentryIndex>,
    /// Counts the replies that may move or detach the dentry.
    version: u64,
    /// The threads that may not yet have applied such a reply.
    pub(crate) pending_threads: Vec<u32>,
    /// `key` was the true position at some instant after this one.
    #[serde(skip)]
    pub(crate) confirmation_time: Option<Instant>,
}

impl Dentry {
    fn add_pending_thread(&mut self, thread_id: u32) {
        self.version += 1;
        self.pending_threads.retain(|&id| id != thread_id);
        if self.pending_threads.len() == MAX_PENDING_THREAD_COUNT {
            self.pending_threads.remove(0);
        }
        self.pending_threads.push(thread_id);
    }
}

/// A lookup of the mount's own thread that may move a dentry.
pub(crate) struct OwnMove {
    number: INodeNo,
    key: DentryKey,
    /// `None` if another thread may apply its reply later.
    version: Option<u64>,
}

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct DentryTable {
    /// All cached directories but the root.
    dentries: FxHashMap<INodeNo, Dentry>,
    /// The latest directory that the kernel had at each position.
    positions: BTreeMap<DentryIndex, INodeNo>,
    /// The numbers that lookups may return for each directory. The last is the primary one.
    shared_numbers: FxHashMap<InodeId, Vec<INodeNo>>,
}

fn get_index(key: &DentryKey) -> DentryIndex {
    (key.parent.0, key.name.get_hash())
}

impl DentryTable {
    pub(crate) fn find_dentry(&self, number: INodeNo) -> Option<&Dentry> {
        self.dentries.get(&number)
    }

    /// Returns the directory that the kernel has, or last had, at `key`.
    pub(crate) fn find_number(&self, key: &DentryKey) -> Option<INodeNo> {
        self.positions.get(&get_index(key)).copied()
    }

    /// Returns the number of `inode` that is at `key` without a move.
    pub(crate) fn find_unmoved_number(&self, key: &DentryKey, inode: InodeId) -> Option<INodeNo> {
        self.find_number(key).filter(|number| {
            let dentry = &self.dentries[number];
            dentry.inode == inode && dentry.key == *key && dentry.state != DentryState::Moving
        })
    }

    pub(crate) fn list_numbers(&self, inode: InodeId) -> &[INodeNo] {
        self.shared_numbers.get(&inode).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn is_shared(&self, number: INodeNo) -> bool {
        self.find_dentry(number).is_some_and(|it| self.list_numbers(it.inode).contains(&number))
    }

    pub(crate) fn is_primary(&self, number: INodeNo) -> bool {
        self.find_dentry(number)
            .is_none_or(|it| self.list_numbers(it.inode).last() == Some(&number))
    }

    /// Returns whether a lookup of `key` that returns `number` leaves this table as it is.
    pub(crate) fn is_attached_primary(&self, number: INodeNo, key: &DentryKey) -> bool {
        self.find_dentry(number)
            .is_some_and(|dentry| dentry.key == *key && dentry.state == DentryState::Attached)
            && self.find_number(key) == Some(number)
            && self.is_primary(number)
    }

    /// Returns whether the dentry of `number` needs a lookup by the mount's own thread, even if its
    /// entry is unchanged. Only one dentry can be attached under a name.
    pub(crate) fn needs_confirmation(&self, number: INodeNo) -> bool {
        self.find_dentry(number).is_some_and(|dentry| match dentry.state {
            DentryState::Moving => true,
            DentryState::Detached => self.is_primary(number),
            DentryState::Attached | DentryState::Removed => false,
        })
    }

    /// Returns `number` and its ancestors below the root. Unconfirmed moves can make them a cycle.
    pub(crate) fn list_ancestors(&self, number: INodeNo) -> impl Iterator<Item = INodeNo> {
        let find_link = |number| Some((number, self.find_dentry(number)?.key.parent));
        std::iter::successors(find_link(number), move |&(_, parent)| find_link(parent))
            .map(|(number, _)| number)
            .take(self.dentries.len())
    }

    /// Returns those of [`Self::list_ancestors`] whose names the kernel's `getcwd` can return.
    pub(crate) fn list_path_ancestors(&self, number: INodeNo) -> Vec<INodeNo> {
        let mut numbers: Vec<_> = self.list_ancestors(number).take(MAX_PATH_DEPTH + 1).collect();
        if numbers.len() > MAX_PATH_DEPTH {
            numbers.truncate(DEEP_ANCESTOR_COUNT);
        }
        numbers
    }

    /// Returns whether the kernel may have a subdirectory of `parent`, with `name_hash` if set.
    pub(crate) fn has_subdirectory(&self, parent: InodeId, name_hash: Option<u64>) -> bool {
        let own_number = convert_inode(parent);
        self.list_numbers(parent).iter().chain([&own_number]).any(|&INodeNo(parent)| {
            let range = (parent, name_hash.unwrap_or(0))..=(parent, name_hash.unwrap_or(u64::MAX));
            self.positions.range(range).next().is_some()
        })
    }

    /// Adds the new `number` of `inode`. No other lookup returns it until `share_number` is called.
    pub(crate) fn insert_dentry(&mut self, number: INodeNo, inode: InodeId, key: DentryKey) {
        let dentry = Dentry {
            inode,
            key,
            state: DentryState::Attached,
            former_index: None,
            version: 0,
            pending_threads: Vec::new(),
            confirmation_time: None,
        };
        self.dentries.insert(number, dentry);
    }

    /// Makes `number` the result of lookups at its position, and primary if its parent is.
    pub(crate) fn share_number(&mut self, number: INodeNo) {
        let dentry = &self.dentries[&number];
        self.positions.insert(get_index(&dentry.key), number);
        if self.is_primary(dentry.key.parent) {
            self.make_primary(number);
        } else if !self.is_shared(number) {
            self.shared_numbers.entry(dentry.inode).or_default().insert(0, number);
        }
    }

    pub(crate) fn make_primary(&mut self, number: INodeNo) {
        let numbers = self.shared_numbers.entry(self.dentries[&number].inode).or_default();
        numbers.retain(|&it| it != number);
        numbers.push(number);
    }

    fn remove_position(&mut self, index: Option<DentryIndex>, number: INodeNo) {
        if let Some(index) = index.filter(|index| self.positions.get(index) == Some(&number)) {
            self.positions.remove(&index);
        }
    }

    /// Sets the key of `number`, which must be in the table.
    fn set_key(&mut self, number: INodeNo, key: DentryKey) -> &mut Dentry {
        let dentry = self.dentries.get_mut(&number).expect("the directory is cached");
        if dentry.key != key {
            dentry.version += 1;
            let index = get_index(&std::mem::replace(&mut dentry.key, key));
            let former_index = dentry.former_index.replace(index);
            self.remove_position(former_index.filter(|&former| former != index), number);
        }
        self.dentries.get_mut(&number).expect("the directory is cached")
    }

    /// Ends the record of the former position of `number`.
    pub(crate) fn remove_former_position(&mut self, number: INodeNo, key: &DentryKey) {
        if self.find_dentry(number).is_some_and(|dentry| dentry.key != *key) {
            self.remove_position(Some(get_index(key)), number);
        }
    }

    /// Follows the kernel, which moves `number` to `key` after a rename by `thread_id`.
    pub(crate) fn record_rename(&mut self, number: INodeNo, key: DentryKey, thread_id: u32) {
        if self.dentries.contains_key(&number) {
            let index = get_index(&key);
            self.set_key(number, key).add_pending_thread(thread_id);
            if self.is_shared(number) {
                self.positions.insert(index, number);
            }
        }
    }

    /// Notes a reply to `thread_id` after which the kernel unhashes the dentry of `number`.
    pub(crate) fn record_detachment(&mut self, number: INodeNo, thread_id: u32) {
        if let Some(dentry) = self.dentries.get_mut(&number) {
            dentry.add_pending_thread(thread_id);
            if dentry.state == DentryState::Attached {
                dentry.state = DentryState::Detached;
            }
        }
    }

    /// Notes that a lookup of `key` returns `number`, whose dentry is elsewhere or unconfirmed.
    /// `thread_id` is `None` for the mount's own thread, which passes the result to `end_move`.
    pub(crate) fn begin_move(
        &mut self,
        number: INodeNo,
        key: DentryKey,
        thread_id: Option<u32>,
    ) -> OwnMove {
        let has_new_parent = self.dentries[&number].key.parent != key.parent;
        let dentry = self.set_key(number, key);
        if has_new_parent {
            dentry.state = DentryState::Moving;
        } else if dentry.state == DentryState::Attached {
            dentry.state = DentryState::Detached;
        }
        if let Some(thread_id) = thread_id {
            dentry.add_pending_thread(thread_id);
        }
        self.observe_position(number)
    }

    /// Like [`Self::begin_move`], for a lookup that returns `number` where it is attached.
    pub(crate) fn observe_position(&self, number: INodeNo) -> OwnMove {
        let dentry = &self.dentries[&number];
        let version = dentry.pending_threads.is_empty().then_some(dentry.version);
        OwnMove { number, key: dentry.key.clone(), version }
    }

    /// Notes that the kernel has applied `own_move`, whose position was read after `read_time`.
    pub(crate) fn end_move(&mut self, own_move: OwnMove, state: DentryState, read_time: Instant) {
        let OwnMove { number, key, version } = own_move;
        let Some(dentry) = self.dentries.get_mut(&number) else { return };
        if dentry.state == DentryState::Removed {
            return;
        }
        if version == Some(dentry.version) {
            dentry.state = state;
            dentry.confirmation_time = Some(read_time);
            if state == DentryState::Attached {
                self.share_number(number);
            } else {
                self.remove_position(Some(get_index(&key)), number);
            }
        } else if dentry.key != key {
            dentry.version += 1;
            dentry.state = DentryState::Moving;
        }
    }

    /// Notes a request on `number` that directly follows a lookup of it at `key`. After a failed move,
    /// the kernel would have restarted that walk instead.
    pub(crate) fn record_arrival(&mut self, number: INodeNo, key: &DentryKey) {
        if let Some(dentry) = self.dentries.get_mut(&number)
            && dentry.state == DentryState::Moving
            && dentry.key == *key
        {
            dentry.state = DentryState::Detached;
        }
    }

    /// Returns the threads that may still move or detach `number`, and the version of that list.
    pub(crate) fn list_pending_threads(&self, number: INodeNo) -> (Vec<u32>, u64) {
        let dentry = self.find_dentry(number);
        dentry.map_or((Vec::new(), 0), |it| (it.pending_threads.clone(), it.version))
    }

    pub(crate) fn clear_pending_threads(&mut self, number: INodeNo, version: u64) {
        if let Some(dentry) = self.dentries.get_mut(&number).filter(|it| it.version == version) {
            dentry.pending_threads = Vec::new();
        }
    }

    /// No later lookup returns `number`, whose inode the kernel may have marked as dead.
    pub(crate) fn record_removal(&mut self, number: INodeNo) {
        let Some(dentry) = self.dentries.get_mut(&number) else { return };
        dentry.state = DentryState::Removed;
        let (inode, indexes) = (dentry.inode, [Some(get_index(&dentry.key)), dentry.former_index]);
        indexes.into_iter().for_each(|index| self.remove_position(index, number));
        if let Some(numbers) = self.shared_numbers.get_mut(&inode) {
            numbers.retain(|&it| it != number);
            if numbers.is_empty() {
                self.shared_numbers.remove(&inode);
            }
        }
    }

    pub(crate) fn remove_dentry(&mut self, number: INodeNo) {
        self.record_removal(number);
        self.dentries.remove(&number);
        if self.dentries.len() * 8 < self.dentries.capacity() {
            self.dentries.shrink_to(self.dentries.len() * 2);
            self.shared_numbers.shrink_to(self.dentries.len() * 2);
        }
    }

    #[cfg(test)]
    pub(crate) fn is_empty(&self) -> bool {
        self.dentries.is_empty() && self.positions.is_empty() && self.shared_numbers.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use varve_proto::Name;

    use super::*;

    #[test]
    fn ancestor_checks_are_bounded_and_cover_every_path_within_path_max() {
        let mut table = DentryTable::default();
        for parent in 1..=66_000 {
            let key = DentryKey { parent: INodeNo(parent), name: Name::new("d").unwrap() };
            table.insert_dentry(INodeNo(parent + 1), InodeId(parent + 1), key);
        }
        for (depth, expected_count) in [(0, 0), (3, 3), (2048, 2048), (2049, 64), (66_000, 64)] {
            let expected = (2..=depth + 1).rev().take(expected_count).map(INodeNo);
            assert!(expected.eq(table.list_path_ancestors(INodeNo(depth + 1))), "depth {depth}");
        }
    }
}
