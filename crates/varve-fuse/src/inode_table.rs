//! Handles of the inodes that the kernel has cached.

use std::collections::hash_map::Entry;

use fuser::INodeNo;
use rustc_hash::FxHashMap;
use varve_proto::{DirectoryHandle, FileHandle, FileKind, InodeId, Node};

use crate::convert::convert_inode;

struct CachedInode {
    node: Node,
    /// The directory of the latest lookup, for the `..` entry of a listing.
    parent: INodeNo,
    /// Entry replies that the kernel has not yet forgotten.
    lookup_count: u64,
}

/// A regular file's handle is its inode number, so regular files take no memory here. The kernel
/// never names an inode that it has forgotten, so each absent number is a regular file.
pub(crate) struct InodeTable {
    inodes: FxHashMap<INodeNo, CachedInode>,
}

impl InodeTable {
    pub(crate) fn new(root: DirectoryHandle) -> Self {
        // The kernel holds the root until the mount ends.
        let root =
            CachedInode { node: Node::Directory(root), parent: INodeNo::ROOT, lookup_count: 1 };
        Self { inodes: FxHashMap::from_iter([(INodeNo::ROOT, root)]) }
    }

    /// Call this before each reply that gives the kernel an entry.
    pub(crate) fn add_lookup(&mut self, parent: INodeNo, node: Node) {
        if matches!(node, Node::File(FileHandle { kind: FileKind::Regular, .. })) {
            return;
        }
        let inode = self.inodes.entry(convert_inode(node.get_inode()));
        let inode = inode.or_insert(CachedInode { node, parent, lookup_count: 0 });
        inode.parent = parent;
        inode.lookup_count += 1;
    }

    pub(crate) fn forget_lookups(&mut self, number: INodeNo, lookup_count: u64) {
        let Entry::Occupied(mut inode) = self.inodes.entry(number) else { return };
        if inode.get().lookup_count > lookup_count {
            inode.get_mut().lookup_count -= lookup_count;
        } else if number != INodeNo::ROOT {
            inode.remove();
            if self.inodes.len() * 8 < self.inodes.capacity() {
                self.inodes.shrink_to(self.inodes.len() * 2);
            }
        }
    }

    pub(crate) fn get_node(&self, number: INodeNo) -> Node {
        let regular_file = FileHandle { inode: InodeId(number.0), kind: FileKind::Regular };
        self.inodes.get(&number).map_or(Node::File(regular_file), |inode| inode.node)
    }

    pub(crate) fn get_parent(&self, number: INodeNo) -> INodeNo {
        self.inodes.get(&number).map_or(number, |inode| inode.parent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_file(inode: u64, kind: FileKind) -> Node {
        Node::File(FileHandle { inode: InodeId(inode), kind })
    }

    #[test]
    fn regular_files_take_no_memory() {
        let mut table = InodeTable::new(DirectoryHandle::create_root(2));
        let file = create_file(1 << 20, FileKind::Regular);
        table.add_lookup(INodeNo::ROOT, file);
        assert_eq!(table.inodes.len(), 1);
        assert_eq!(table.get_node(INodeNo(1 << 20)), file);
    }

    #[test]
    fn an_inode_stays_until_every_lookup_is_forgotten() {
        let mut table = InodeTable::new(DirectoryHandle::create_root(2));
        let numbers = 1 << 20..(1 << 20) + 10_000;
        for number in numbers.clone().chain(numbers.clone()) {
            table.add_lookup(INodeNo::ROOT, create_file(number, FileKind::Symlink));
        }
        numbers.clone().for_each(|number| table.forget_lookups(INodeNo(number), 1));
        assert_eq!(table.get_node(INodeNo(1 << 20)), create_file(1 << 20, FileKind::Symlink));
        numbers.for_each(|number| table.forget_lookups(INodeNo(number), 1));
        assert!(table.inodes.capacity() < 100);
    }
}
