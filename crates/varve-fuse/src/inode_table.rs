//! Handles of the inodes that the kernel has cached, by the kernel's node numbers.
//!
//! A node number is normally the inode number. A directory that another node has moved gets a
//! second number for its new position. With one number the kernel would have to move its cached
//! entry, and it fails the call with `ESTALE` whenever the mount's rename lock or the old parent's
//! lock is held, even by the caller itself. `stat` and listings always show the inode number.

use std::collections::hash_map::Entry;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use fuser::INodeNo;
use rustc_hash::FxHashMap;
use varve_proto::{DirectoryHandle, FileHandle, FileKind, InodeId, Name, Node};

use crate::convert::convert_inode;

/// No inode number reaches this: it would take 2^49 transactions on one server.
const FIRST_EXTRA_NUMBER: u64 = 1 << 63;

/// A parent's node number, and a name in it.
pub(crate) type Position = (INodeNo, Name);

struct CachedInode {
    node: Node,
    /// Where the kernel has a directory other than the root.
    position: Option<Position>,
    /// Entry replies that the kernel has not yet forgotten.
    lookup_count: u64,
    /// The name in the latest entry reply for a directory in this one.
    latest_subdirectory: Option<Name>,
}

impl CachedInode {
    fn new(node: Node, position: Option<Position>, lookup_count: u64) -> Self {
        Self { node, position, lookup_count, latest_subdirectory: None }
    }
}

/// A regular file's handle is its inode number, so regular files take no memory here. The kernel
/// never names an inode that it has forgotten, so each absent number is a regular file.
pub(crate) struct InodeTable {
    inodes: FxHashMap<INodeNo, CachedInode>,
    /// The latest directory at each position. Its `position` is the key.
    directories: FxHashMap<Position, INodeNo>,
    last_extra_number: u64,
}

impl InodeTable {
    pub(crate) fn new(root: DirectoryHandle) -> Self {
        // The kernel holds the root until the mount ends.
        let root = CachedInode::new(Node::Directory(root), None, 1);
        Self {
            inodes: FxHashMap::from_iter([(INodeNo::ROOT, root)]),
            directories: FxHashMap::default(),
            last_extra_number: FIRST_EXTRA_NUMBER,
        }
    }

    /// Returns the node number for a reply that gives the kernel an entry, and counts that reply.
    pub(crate) fn add_lookup(&mut self, position: Position, node: Node) -> INodeNo {
        let mut number = convert_inode(node.get_inode());
        if !node.is_directory() {
            // Otherwise a rename of this file would move the directory that it replaced.
            self.directories.remove(&position);
        }
        let position = match node {
            Node::File(FileHandle { kind: FileKind::Regular, .. }) => return number,
            Node::File(_) => None,
            Node::Directory(_) => {
                match self.directories.get(&position) {
                    Some(&known) if self.get_node(known) == node => number = known,
                    _ => {
                        if self.inodes.contains_key(&number) {
                            self.last_extra_number += 1;
                            number = INodeNo(self.last_extra_number);
                        }
                        self.directories.insert(position.clone(), number);
                    }
                }
                if let Some(parent) = self.inodes.get_mut(&position.0) {
                    parent.latest_subdirectory = Some(position.1.clone());
                }
                Some(position)
            }
        };
        let inode = CachedInode::new(node, position, 0);
        self.inodes.entry(number).or_insert(inode).lookup_count += 1;
        number
    }

    /// Follows the kernel, which moves its entry after a rename through this mount.
    pub(crate) fn move_entry(&mut self, source: &Position, target: Position) {
        if let Some(number) = self.directories.remove(source)
            && let Some(inode) = self.inodes.get_mut(&number)
        {
            inode.position = Some(target.clone());
            self.directories.insert(target, number);
        }
    }

    pub(crate) fn forget_lookups(&mut self, number: INodeNo, lookup_count: u64) {
        let Entry::Occupied(mut inode) = self.inodes.entry(number) else { return };
        if inode.get().lookup_count > lookup_count {
            inode.get_mut().lookup_count -= lookup_count;
        } else if number != INodeNo::ROOT {
            if let Some(position) = inode.remove().position
                && self.directories.get(&position) == Some(&number)
            {
                self.directories.remove(&position);
            }
            if self.inodes.len() * 8 < self.inodes.capacity() {
                self.inodes.shrink_to(self.inodes.len() * 2);
                self.directories.shrink_to(self.directories.len() * 2);
            }
        }
    }

    pub(crate) fn get_node(&self, number: INodeNo) -> Node {
        let regular_file = FileHandle { inode: InodeId(number.0), kind: FileKind::Regular };
        self.inodes.get(&number).map_or(Node::File(regular_file), |inode| inode.node)
    }

    /// Returns whether the kernel may have a directory at `position`.
    pub(crate) fn has_directory(&self, position: &Position) -> bool {
        self.directories.contains_key(position)
    }

    /// Returns a name that recently was a subdirectory of the directory at `position`.
    pub(crate) fn get_latest_subdirectory(&self, position: &Position) -> Option<Name> {
        self.inodes.get(self.directories.get(position)?)?.latest_subdirectory.clone()
    }

    /// Returns the kernel's path from the root to `position`, unless it is too long for a path.
    pub(crate) fn get_relative_path(&self, position: &Position) -> Option<PathBuf> {
        let ancestors = std::iter::successors(Some(position), |(parent, _)| {
            self.inodes.get(parent)?.position.as_ref()
        });
        let ancestors: Vec<_> = ancestors.take(libc::PATH_MAX as usize / 2).collect();
        let names = ancestors.iter().rev().map(|(_, name)| OsStr::from_bytes(name.as_bytes()));
        (ancestors.last()?.0 == INodeNo::ROOT).then(|| names.collect())
    }

    /// Returns the inode number for the `..` entry of a listing.
    pub(crate) fn get_parent(&self, number: INodeNo) -> INodeNo {
        let position = self.inodes.get(&number).and_then(|inode| inode.position.as_ref());
        convert_inode(self.get_node(position.map_or(number, |(parent, _)| *parent)).get_inode())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_file(inode: u64, kind: FileKind) -> Node {
        Node::File(FileHandle { inode: InodeId(inode), kind })
    }

    fn create_position(name: &str) -> Position {
        (INodeNo::ROOT, Name::new(name).unwrap())
    }

    #[test]
    fn directory_keeps_its_number_only_through_a_local_rename() {
        let root = DirectoryHandle::create_root(2);
        let mut table = InodeTable::new(root);
        let directory = Node::Directory(DirectoryHandle { inode: InodeId(1 << 20), ..root });
        let first = table.add_lookup(create_position("a"), directory);
        table.move_entry(&create_position("a"), create_position("b"));
        assert_eq!(table.add_lookup(create_position("b"), directory), first);
        let second = table.add_lookup(create_position("c"), directory);
        assert_ne!(second, first);
        assert_eq!([first, second].map(|number| table.get_node(number)), [directory; 2]);
        table.add_lookup(create_position("c"), create_file(1 << 21, FileKind::Regular));
        table.move_entry(&create_position("c"), create_position("d"));
        assert_eq!(table.inodes[&second].position, Some(create_position("c")));
        table.forget_lookups(first, 2);
        table.forget_lookups(second, 1);
        assert_eq!((table.inodes.len(), table.directories.len()), (1, 0));
    }

    #[test]
    fn regular_files_take_no_memory() {
        let mut table = InodeTable::new(DirectoryHandle::create_root(2));
        let file = create_file(1 << 20, FileKind::Regular);
        table.add_lookup(create_position("file"), file);
        assert_eq!(table.inodes.len(), 1);
        assert_eq!(table.get_node(INodeNo(1 << 20)), file);
    }

    #[test]
    fn an_inode_stays_until_every_lookup_is_forgotten() {
        let mut table = InodeTable::new(DirectoryHandle::create_root(2));
        let numbers = 1 << 20..(1 << 20) + 10_000;
        for number in numbers.clone().chain(numbers.clone()) {
            table.add_lookup(create_position("file"), create_file(number, FileKind::Symlink));
        }
        numbers.clone().for_each(|number| table.forget_lookups(INodeNo(number), 1));
        assert_eq!(table.get_node(INodeNo(1 << 20)), create_file(1 << 20, FileKind::Symlink));
        numbers.for_each(|number| table.forget_lookups(INodeNo(number), 1));
        assert!(table.inodes.capacity() < 100);
    }
}
