//! The latest lookups of each thread. The kernel splits one system call into several requests, and
//! another node can change the entry between them.

use std::time::Instant;

use fuser::INodeNo;
use rustc_hash::FxHashMap;
use varve_proto::{Attributes, DirectoryHandle, MonotonicTime, Name, Node};

use crate::inode_table::DentryKey;

/// Records in one generation.
const GENERATION_CAPACITY: usize = 1 << 13;
/// A rename has two operands.
const MAX_ENTRY_COUNT: usize = 2;

/// An entry that a lookup found.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(crate) struct FoundEntry {
    pub(crate) parent: DirectoryHandle,
    pub(crate) key: DentryKey,
    pub(crate) node: Node,
    /// The node number in the reply.
    pub(crate) number: INodeNo,
    /// `None` if the reply had a placeholder.
    pub(crate) attributes: Option<Attributes>,
    /// The start of the lookup.
    #[serde(with = "varve_client::handover::SavedMonotonicTime")]
    pub(crate) link_time: MonotonicTime,
}

/// The inode in a thread's latest entry reply.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) struct RecentInode {
    pub(crate) attributes: Attributes,
    /// The inode had a link at some later instant.
    #[serde(with = "varve_client::handover::SavedMonotonicTime")]
    pub(crate) link_time: MonotonicTime,
    /// Set from a CREATE until the permission check that ends the same `open` call.
    pub(crate) awaits_creation_check: bool,
}

/// What a thread's requests imply for its later ones, until one that is no LOOKUP or GETATTR.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct WalkState {
    /// The thread has sent a GETATTR. Before its first, it holds no lock.
    pub(crate) has_started: bool,
    pub(crate) inode: Option<RecentInode>,
    /// The thread may repeat its walk after `ESTALE`, and must first wait for this dentry's move.
    pub(crate) awaited_move: Option<INodeNo>,
    /// The end of that wait. The kernel does not repeat an `open` a second time.
    #[serde(skip)]
    pub(crate) retry_time: Option<Instant>,
    /// The thread repeats a removal or rename, in which these entries need an alias.
    pub(crate) contended_entries: Vec<(DirectoryHandle, Name)>,
    /// The thread may follow a symbolic link that contains `..`.
    pub(crate) has_parent_link: bool,
}

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct ThreadRecord {
    pub(crate) walk: WalkState,
    /// The entry for which the thread's latest SETATTR has made the kernel repeat the call.
    pub(crate) stale_change: Option<(DentryKey, Node)>,
    /// The directory of the thread's latest LOOKUP for which the mount has found no path hint.
    #[serde(skip)]
    pub(crate) hintless_parent: Option<INodeNo>,
    /// The latest results for distinct keys, the oldest first.
    entries: Vec<FoundEntry>,
    /// How many of them were found after the thread's last other request.
    adjacent_count: usize,
}

impl ThreadRecord {
    /// Call this for each LOOKUP that has found `entry`.
    pub(crate) fn record_entry(&mut self, entry: FoundEntry) {
        self.walk.inode = entry.attributes.map(|attributes| RecentInode {
            attributes,
            link_time: entry.link_time,
            awaits_creation_check: false,
        });
        self.remove_entry(&entry.key);
        if self.entries.len() == MAX_ENTRY_COUNT {
            self.entries.remove(0);
        }
        self.entries.push(entry);
        self.adjacent_count = self.entries.len().min(self.adjacent_count + 1);
    }

    pub(crate) fn remove_entry(&mut self, key: &DentryKey) {
        if let Some(index) = self.entries.iter().position(|entry| entry.key == *key) {
            self.adjacent_count -= usize::from(index + self.adjacent_count >= self.entries.len());
            self.entries.remove(index);
        }
    }

    /// Returns what the kernel has at `key`, if that is an operand of the thread's current call.
    pub(crate) fn find_entry(&self, key: &DentryKey) -> Option<&FoundEntry> {
        self.entries.iter().find(|entry| entry.key == *key)
    }

    pub(crate) fn find_attributes(&self, node: Node) -> Option<Attributes> {
        self.find_node_entry(node)?.attributes
    }

    pub(crate) fn find_node_entry(&self, node: Node) -> Option<&FoundEntry> {
        self.entries.iter().rfind(|entry| entry.node == node)
    }

    /// Returns the entry of `node`, if its lookup was the thread's previous request.
    pub(crate) fn find_adjacent_entry(&self, node: Node) -> Option<&FoundEntry> {
        self.get_adjacent_entries().last().filter(|entry| entry.node == node)
    }

    pub(crate) fn get_adjacent_entries(&self) -> &[FoundEntry] {
        &self.entries[self.entries.len() - self.adjacent_count..]
    }

    /// Call this for each GETATTR. Returns the record of `node`, which stays for an OPEN.
    pub(crate) fn record_attribute_request(&mut self, node: Node) -> Option<RecentInode> {
        self.end_adjacency();
        let recent = self.walk.inode.filter(|recent| recent.attributes.node == node);
        self.walk.inode = recent.map(|it| RecentInode { awaits_creation_check: false, ..it });
        recent
    }

    /// Call this for each request that is no LOOKUP.
    pub(crate) fn end_adjacency(&mut self) {
        self.adjacent_count = 0;
    }
}

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct RecentLookups {
    current: FxHashMap<u32, ThreadRecord>,
    previous: FxHashMap<u32, ThreadRecord>,
}

impl RecentLookups {
    pub(crate) fn get_record(&mut self, thread_id: u32) -> &mut ThreadRecord {
        if self.current.len() >= GENERATION_CAPACITY {
            self.previous = std::mem::take(&mut self.current);
        }
        let take_previous = || self.previous.remove(&thread_id).unwrap_or_default();
        self.current.entry(thread_id).or_insert_with(take_previous)
    }
}
