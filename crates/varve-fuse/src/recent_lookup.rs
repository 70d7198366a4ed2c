//! The latest lookups of each thread. The kernel splits one system call into several requests, and
//! another node can change the entry between them.

use rustc_hash::FxHashMap;
use varve_proto::{Attributes, DirectoryHandle, MonotonicTime, Name, Node};

/// Records in one generation. Only threads that end after a lookup or a `stat` leave theirs behind.
const GENERATION_CAPACITY: usize = 1 << 13;

/// An entry that a lookup found.
#[derive(Clone)]
pub(crate) struct FoundEntry {
    pub(crate) parent: DirectoryHandle,
    pub(crate) name: Name,
    pub(crate) node: Node,
}

/// The inode in a thread's latest entry reply.
#[derive(Clone, Copy)]
pub(crate) struct RecentInode {
    pub(crate) attributes: Attributes,
    /// The inode had a link at some later instant.
    pub(crate) link_time: MonotonicTime,
    /// Set from a CREATE until the permission check that ends the same `open` call.
    pub(crate) awaits_creation_check: bool,
}

#[derive(Default)]
struct ThreadRecord {
    inode: Option<RecentInode>,
    /// What the lookups since the thread's last other request found, the oldest first.
    adjacent_entries: Vec<FoundEntry>,
}

#[derive(Default)]
pub(crate) struct RecentLookups {
    current: FxHashMap<u32, ThreadRecord>,
    previous: FxHashMap<u32, ThreadRecord>,
}

impl RecentLookups {
    /// Records a successful lookup. The kernel looks a name up twice if its dentry fails to
    /// revalidate, so a rename's source is among the last two entries.
    pub(crate) fn record_lookup(&mut self, thread_id: u32, entry: FoundEntry, inode: RecentInode) {
        let mut adjacent_entries = self.take_record(thread_id).adjacent_entries;
        if adjacent_entries.len() == 2 {
            adjacent_entries.remove(0);
        }
        adjacent_entries.push(entry);
        self.insert_record(thread_id, ThreadRecord { inode: Some(inode), adjacent_entries });
    }

    pub(crate) fn record_inode(&mut self, thread_id: u32, inode: RecentInode) {
        self.take_record(thread_id);
        self.insert_record(thread_id, ThreadRecord { inode: Some(inode), ..Default::default() });
    }

    pub(crate) fn get_adjacent_entries(&self, thread_id: u32) -> &[FoundEntry] {
        let record = self.current.get(&thread_id).or_else(|| self.previous.get(&thread_id));
        record.map_or(&[], |record| &record.adjacent_entries)
    }

    /// Ends the thread's record at a request that is not a lookup.
    pub(crate) fn take_inode(&mut self, thread_id: u32) -> Option<RecentInode> {
        self.take_record(thread_id).inode
    }

    fn insert_record(&mut self, thread_id: u32, record: ThreadRecord) {
        if self.current.len() >= GENERATION_CAPACITY {
            self.previous = std::mem::take(&mut self.current);
        }
        // All threads outside the mount's PID namespace have the ID 0.
        if thread_id != 0 {
            self.current.insert(thread_id, record);
        }
    }

    fn take_record(&mut self, thread_id: u32) -> ThreadRecord {
        let record = self.current.remove(&thread_id).or_else(|| self.previous.remove(&thread_id));
        record.unwrap_or_default()
    }
}
