//! The latest lookups of each thread. The kernel splits one system call into several requests, and
//! another node can change the entry between them.

use fuser::INodeNo;
use rustc_hash::FxHashMap;
use varve_proto::{DirectoryHandle, MonotonicTime, Name, Node};

/// Records in one generation. Only threads that end after a lookup leave theirs behind.
const GENERATION_CAPACITY: usize = 1 << 14;

#[derive(Clone)]
pub(crate) struct RecentLookup {
    pub(crate) parent: DirectoryHandle,
    pub(crate) parent_number: INodeNo,
    pub(crate) name: Name,
    /// `None` if the lookup failed.
    pub(crate) node: Option<Node>,
    /// The count of entries that name `node`.
    pub(crate) link_count: u32,
    /// The entry named `node` at some later instant.
    pub(crate) start_time: MonotonicTime,
}

/// A thread's lookups of its last two names. The kernel looks one name up twice if its cached entry
/// fails to revalidate, whatever the first answer was.
pub(crate) struct ThreadLookups {
    pub(crate) latest: RecentLookup,
    predecessor: Option<RecentLookup>,
    /// An earlier lookup of the latest name, which found the other of file and directory.
    replaced: Option<RecentLookup>,
    refusal_count: u8,
}

impl ThreadLookups {
    pub(crate) fn add_lookup(previous: Option<Self>, latest: RecentLookup) -> Self {
        match previous {
            Some(it) if it.latest.parent == latest.parent && it.latest.name == latest.name => {
                let is_directory = |lookup: &RecentLookup| lookup.node.map(|it| it.is_directory());
                let candidates = [Some(it.latest), it.replaced].into_iter().flatten();
                let replaced = candidates
                    .filter(|lookup| lookup.node.is_some())
                    .find(|lookup| is_directory(lookup) != is_directory(&latest));
                Self { latest, replaced, ..it }
            }
            _ => Self {
                latest,
                predecessor: previous.map(|it| it.latest),
                replaced: None,
                refusal_count: 0,
            },
        }
    }

    /// Returns the lookups that may be of a rename's source, if `latest` is of its target. The two
    /// names may be the same. A lookup after two refusals belongs to another walk.
    pub(crate) fn list_possible_sources(&self) -> impl Iterator<Item = &RecentLookup> {
        self.predecessor.iter().chain(&self.replaced).filter(|_| self.refusal_count < 2)
    }

    pub(crate) fn record_refusal(&mut self) {
        self.refusal_count += 1;
    }
}

/// Holds a record while the lookup is its thread's latest request.
#[derive(Default)]
pub(crate) struct RecentLookups {
    current: FxHashMap<u32, ThreadLookups>,
    previous: FxHashMap<u32, ThreadLookups>,
}

impl RecentLookups {
    pub(crate) fn insert_lookups(&mut self, thread_id: u32, lookups: ThreadLookups) {
        if self.current.len() >= GENERATION_CAPACITY {
            self.previous = std::mem::take(&mut self.current);
        }
        // All threads outside the mount's PID namespace have the ID 0.
        if thread_id != 0 {
            self.current.insert(thread_id, lookups);
        }
    }

    pub(crate) fn take_lookups(&mut self, thread_id: u32) -> Option<ThreadLookups> {
        self.current.remove(&thread_id).or_else(|| self.previous.remove(&thread_id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_name(previous: Option<ThreadLookups>, name: &str, is_found: bool) -> ThreadLookups {
        let (parent, name) = (DirectoryHandle::create_root(1), Name::new(name).unwrap());
        let (node, start_time) =
            (is_found.then_some(Node::Directory(parent)), MonotonicTime::NEVER);
        let lookup = RecentLookup {
            parent,
            parent_number: INodeNo::ROOT,
            name,
            node,
            link_count: 1,
            start_time,
        };
        ThreadLookups::add_lookup(previous, lookup)
    }

    #[test]
    fn name_that_changes_its_type_may_be_renamed_onto_itself() {
        let mut lookups = add_name(None, "name", true);
        let file = varve_proto::FileHandle {
            inode: varve_proto::InodeId(7),
            kind: varve_proto::FileKind::Regular,
        };
        lookups.latest.node = Some(Node::File(file));
        let lookups = add_name(Some(add_name(Some(lookups), "name", true)), "name", true);
        let nodes: Vec<_> = lookups.list_possible_sources().map(|source| source.node).collect();
        assert_eq!(nodes, [Some(Node::File(file))]);
    }

    #[test]
    fn source_outlives_a_failed_revalidation_of_the_target_but_not_two_refusals() {
        let revalidation = add_name(Some(add_name(None, "source", true)), "target", false);
        let mut lookups = add_name(Some(revalidation), "target", true);
        for _ in 0..2 {
            assert_eq!(lookups.list_possible_sources().next().unwrap().name.as_bytes(), b"source");
            lookups.record_refusal();
            lookups = add_name(Some(lookups), "target", true);
        }
        assert!(lookups.list_possible_sources().next().is_none());
    }
}
