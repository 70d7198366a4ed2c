//! Handles of the inodes that the kernel has cached, by the kernel's node numbers.
//!
//! A node number is normally the inode number. An alias is a second number, which the kernel takes
//! for another inode. `stat` and listings show the inode number.

use std::collections::hash_map::Entry;
use std::time::Instant;

use bytes::Bytes;
use fuser::INodeNo;
use rustc_hash::FxHashMap;
use varve_proto::{
    Attributes, DirectoryHandle, FileHandle, FileKind, InodeId, Name, Node, Permissions,
};

use crate::convert::convert_inode;
use crate::dentry_table::DentryTable;
use crate::lookup::EntryContents;

/// No inode number reaches this: it would take 2^49 transactions on one server.
const FIRST_ALIAS: u64 = 1 << 63;

/// A name in a directory that the kernel has cached.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct DentryKey {
    /// The directory's node number.
    pub parent: INodeNo,
    pub name: Name,
}

/// A reply that repeated old permissions, because the inode's servers were unreachable.
struct UnverifiedReply {
    permissions: Permissions,
    /// When the servers first answered again.
    recovery_time: Option<Instant>,
}

struct CachedInode {
    node: Node,
    /// Entry replies that the kernel has not yet forgotten.
    lookup_count: u64,
    /// From the latest reply that had true permissions.
    attributes: Option<Attributes>,
    link_target: Option<Bytes>,
    unverified_reply: Option<Box<UnverifiedReply>>,
}

impl CachedInode {
    fn new(node: Node) -> Box<Self> {
        Box::new(Self {
            node,
            lookup_count: 0,
            attributes: None,
            link_target: None,
            unverified_reply: None,
        })
    }

    fn set_attributes(&mut self, attributes: Attributes) {
        self.attributes = Some(attributes);
        if let Some(reply) = &mut self.unverified_reply {
            reply.recovery_time.get_or_insert_with(Instant::now);
        }
    }
}

/// A regular file's handle is its inode number, so regular files take no memory here. The kernel
/// never names an inode that it has forgotten, so each absent number is a regular file.
pub(crate) struct InodeTable {
    inodes: FxHashMap<INodeNo, Box<CachedInode>>,
    pub(crate) dentries: DentryTable,
    last_alias: u64,
}

impl InodeTable {
    pub(crate) fn new(root: DirectoryHandle) -> Self {
        Self {
            inodes: FxHashMap::from_iter([(
                INodeNo::ROOT,
                CachedInode::new(Node::Directory(root)),
            )]),
            dentries: DentryTable::default(),
            last_alias: FIRST_ALIAS,
        }
    }

    /// Returns the node number for a reply that gives the kernel an entry, and counts that reply. A
    /// directory that the kernel has at another position gets an alias, which later lookups return.
    pub(crate) fn add_lookup(&mut self, key: DentryKey, contents: &mut EntryContents) -> INodeNo {
        let node = contents.attributes.node;
        let own_number = convert_inode(node.get_inode());
        if !node.is_directory() {
            return self.count_lookup(own_number, contents);
        }
        let number = match self.dentries.find_unmoved_number(&key, node.get_inode()) {
            Some(number) => self.count_lookup(number, contents),
            None if self.inodes.contains_key(&own_number) => self.add_alias(key, contents),
            None => {
                self.dentries.insert_dentry(own_number, node.get_inode(), key);
                self.count_lookup(own_number, contents)
            }
        };
        self.dentries.share_number(number);
        number
    }

    /// Like [`Self::add_lookup`], with a new alias that no other lookup returns.
    pub(crate) fn add_alias(&mut self, key: DentryKey, contents: &mut EntryContents) -> INodeNo {
        self.last_alias += 1;
        let (number, node) = (INodeNo(self.last_alias), contents.attributes.node);
        if node.is_directory() {
            self.dentries.insert_dentry(number, node.get_inode(), key);
        }
        self.count_lookup(number, contents)
    }

    /// Counts an entry reply with `number`. The last known attributes replace a placeholder.
    pub(crate) fn count_lookup(
        &mut self,
        number: INodeNo,
        contents: &mut EntryContents,
    ) -> INodeNo {
        let node = contents.attributes.node;
        if node == create_regular_file(number) {
            return number;
        }
        let inode = self.inodes.entry(number).or_insert_with(|| CachedInode::new(node));
        if !contents.is_placeholder {
            inode.set_attributes(contents.attributes);
            inode.link_target = contents.link_target.take();
        } else if inode.lookup_count > 0 {
            contents.attributes = inode.attributes.unwrap_or(contents.attributes);
            let permissions = contents.attributes.permissions;
            inode.unverified_reply =
                Some(UnverifiedReply { permissions, recovery_time: None }.into());
        }
        inode.lookup_count += 1;
        number
    }

    pub(crate) fn forget_lookups(&mut self, number: INodeNo, lookup_count: u64) {
        let Entry::Occupied(mut inode) = self.inodes.entry(number) else { return };
        if inode.get().lookup_count > lookup_count {
            inode.get_mut().lookup_count -= lookup_count;
        } else if number != INodeNo::ROOT {
            inode.remove();
            self.dentries.remove_dentry(number);
            if self.inodes.len() * 8 < self.inodes.capacity() {
                self.inodes.shrink_to(self.inodes.len() * 2);
            }
        }
    }

    pub(crate) fn get_node(&self, number: INodeNo) -> Node {
        self.inodes.get(&number).map_or(create_regular_file(number), |inode| inode.node)
    }

    /// Returns the last known attributes, unless `number` is a regular file.
    pub(crate) fn find_attributes(&self, number: INodeNo) -> Option<Attributes> {
        self.inodes.get(&number)?.attributes
    }

    /// Records the true `attributes` of `number`. Returns false if the kernel may discard them for
    /// other permissions, in a reply that has overtaken the request of `start_time`.
    pub(crate) fn update_attributes(
        &mut self,
        number: INodeNo,
        attributes: Attributes,
        start_time: Instant,
    ) -> bool {
        let Some(inode) = self.inodes.get_mut(&number) else { return true };
        inode.set_attributes(attributes);
        inode.unverified_reply.as_ref().is_none_or(|reply| {
            reply.permissions == attributes.permissions || reply.recovery_time < Some(start_time)
        })
    }

    pub(crate) fn find_link_target(&self, number: INodeNo) -> Option<Bytes> {
        self.inodes.get(&number)?.link_target.clone()
    }

    /// Returns the inode number for the `..` entry of a listing.
    pub(crate) fn get_parent(&self, number: INodeNo) -> INodeNo {
        let parent = self.dentries.find_dentry(number).map_or(number, |dentry| dentry.key.parent);
        convert_inode(self.get_node(parent).get_inode())
    }
}

fn create_regular_file(number: INodeNo) -> Node {
    Node::File(FileHandle { inode: InodeId(number.0), kind: FileKind::Regular })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::attributes::create_partial_attributes;

    fn create_file(inode: u64, kind: FileKind) -> Node {
        Node::File(FileHandle { inode: InodeId(inode), kind })
    }

    fn create_key(name: &str) -> DentryKey {
        DentryKey { parent: INodeNo::ROOT, name: Name::new(name).unwrap() }
    }

    fn add_lookup(table: &mut InodeTable, name: &str, node: Node) -> INodeNo {
        let permissions = Permissions { mode: 0o755, uid: 0, gid: 0 };
        table.add_lookup(create_key(name), &mut create_partial_attributes(node, permissions).into())
    }

    #[test]
    fn directory_keeps_its_number_only_through_a_local_rename() {
        let root = DirectoryHandle::create_root(2);
        let mut table = InodeTable::new(root);
        let directory = Node::Directory(DirectoryHandle { inode: InodeId(1 << 20), ..root });
        let first = add_lookup(&mut table, "a", directory);
        table.dentries.record_rename(first, create_key("b"), 1);
        assert_eq!(add_lookup(&mut table, "b", directory), first);
        let second = add_lookup(&mut table, "c", directory);
        assert_ne!(second, first);
        assert_eq!([first, second].map(|number| table.get_node(number)), [directory; 2]);
        assert_eq!(add_lookup(&mut table, "c", directory), second);
        table.forget_lookups(first, 2);
        table.forget_lookups(second, 2);
        assert_eq!((table.inodes.len(), table.dentries.is_empty()), (1, true));
    }

    #[test]
    fn regular_files_take_no_memory() {
        let mut table = InodeTable::new(DirectoryHandle::create_root(2));
        let file = create_file(1 << 20, FileKind::Regular);
        add_lookup(&mut table, "file", file);
        assert_eq!(table.inodes.len(), 1);
        assert_eq!(table.get_node(INodeNo(1 << 20)), file);
    }

    #[test]
    fn an_inode_stays_until_every_lookup_is_forgotten() {
        let mut table = InodeTable::new(DirectoryHandle::create_root(2));
        let numbers = 1 << 20..(1 << 20) + 10_000;
        for number in numbers.clone().chain(numbers.clone()) {
            add_lookup(&mut table, "file", create_file(number, FileKind::Symlink));
        }
        numbers.clone().for_each(|number| table.forget_lookups(INodeNo(number), 1));
        assert_eq!(table.get_node(INodeNo(1 << 20)), create_file(1 << 20, FileKind::Symlink));
        numbers.for_each(|number| table.forget_lookups(INodeNo(number), 1));
        assert!(table.inodes.capacity() < 100);
    }
}
