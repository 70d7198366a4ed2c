//! The latest lookup of each thread. The kernel splits one system call into several requests, and
//! another node can change the entry between them.

use rustc_hash::FxHashMap;
use varve_proto::{DirectoryHandle, InodeId, MonotonicTime, Name};

/// Records in one generation. Only threads that end after a lookup leave theirs behind.
const GENERATION_CAPACITY: usize = 1 << 14;

pub(crate) struct RecentLookup {
    pub(crate) parent: DirectoryHandle,
    pub(crate) name: Name,
    pub(crate) inode: InodeId,
    /// The entry named `inode` at some later instant.
    pub(crate) start_time: MonotonicTime,
}

/// Holds a record while the lookup is its thread's latest request.
#[derive(Default)]
pub(crate) struct RecentLookups {
    current: FxHashMap<u32, RecentLookup>,
    previous: FxHashMap<u32, RecentLookup>,
}

impl RecentLookups {
    pub(crate) fn insert_lookup(&mut self, thread_id: u32, lookup: RecentLookup) {
        if self.current.len() >= GENERATION_CAPACITY {
            self.previous = std::mem::take(&mut self.current);
        }
        // All threads outside the mount's PID namespace have the ID 0.
        if thread_id != 0 {
            self.current.insert(thread_id, lookup);
        }
    }

    pub(crate) fn take_lookup(&mut self, thread_id: u32) -> Option<RecentLookup> {
        self.current.remove(&thread_id).or_else(|| self.previous.remove(&thread_id))
    }
}
