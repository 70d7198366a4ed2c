//! Handles of the inodes that the kernel has cached, by the kernel's node numbers.
//!
//! A node number is normally the inode number. A directory that another node has moved gets an
//! alias, which is a second number, for its new dentry. With one number the kernel would have to
//! move its dentry, and it fails the call with `ESTALE` whenever the mount's rename lock or the old
//! parent's lock is held, even by the caller itself. `stat` and listings show the inode number.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use bytes::Bytes;
use fuser::INodeNo;
use rustc_hash::FxHashMap;
use varve_proto::{Attributes, DirectoryHandle, FileHandle, FileKind, InodeId, Name, Node};

use crate::convert::convert_inode;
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

impl DentryKey {
    fn get_index(&self) -> (u64, u64) {
        (self.parent.0, self.name.get_hash())
    }
}

/// A lookup with which the mount's own thread moves the dentry of the directory `number`.
pub(crate) struct PendingMove {
    pub(crate) thread_id: u32,
    pub(crate) number: INodeNo,
    pub(crate) parent: InodeId,
    pub(crate) name: Name,
    /// The name that the thread looks up. It differs from `name` if an alias keeps that dentry.
    pub(crate) kernel_name: Name,
    /// Set by the lookup.
    pub(crate) parent_number: Option<INodeNo>,
}

struct CachedInode {
    node: Node,
    /// Where the kernel has a directory other than the root.
    dentry: Option<DentryKey>,
    /// Entry replies that the kernel has not yet forgotten.
    lookup_count: u64,
    /// From the latest reply. The root has none at first.
    attributes: Option<Attributes>,
    link_target: Option<Bytes>,
}

impl CachedInode {
    fn new(node: Node) -> Box<Self> {
        Box::new(Self { node, dentry: None, lookup_count: 0, attributes: None, link_target: None })
    }
}

/// A regular file's handle is its inode number, so regular files take no memory here. The kernel
/// never names an inode that it has forgotten, so each absent number is a regular file.
pub(crate) struct InodeTable {
    inodes: FxHashMap<INodeNo, Box<CachedInode>>,
    /// The latest directory at each dentry. The key is `DentryKey::get_index` of its `dentry`.
    directories: BTreeMap<(u64, u64), INodeNo>,
    last_alias: u64,
    pending_move: Option<PendingMove>,
}

impl InodeTable {
    pub(crate) fn new(root: DirectoryHandle) -> Self {
        Self {
            inodes: FxHashMap::from_iter([(
                INodeNo::ROOT,
                CachedInode::new(Node::Directory(root)),
            )]),
            directories: BTreeMap::new(),
            last_alias: FIRST_ALIAS,
            pending_move: None,
        }
    }

    /// Returns the node number for a reply that gives the kernel an entry, and counts that reply.
    pub(crate) fn add_lookup(&mut self, key: DentryKey, contents: EntryContents) -> INodeNo {
        let node = contents.attributes.node;
        let number = convert_inode(node.get_inode());
        match self.directories.get(&key.get_index()) {
            Some(&known) if self.get_node(known) == node => self.count_lookup(known, key, contents),
            _ if node.is_directory() && self.inodes.contains_key(&number) => {
                self.add_alias(key, contents)
            }
            _ => self.count_lookup(number, key, contents),
        }
    }

    /// Like [`Self::add_lookup`], but the kernel takes the result for a different inode.
    pub(crate) fn add_alias(&mut self, key: DentryKey, contents: EntryContents) -> INodeNo {
        self.last_alias += 1;
        self.count_lookup(INodeNo(self.last_alias), key, contents)
    }

    fn count_lookup(
        &mut self,
        number: INodeNo,
        key: DentryKey,
        contents: EntryContents,
    ) -> INodeNo {
        let node = contents.attributes.node;
        if node.is_directory() {
            self.directories.insert(key.get_index(), number);
        } else {
            // Otherwise a rename of this file would move the directory that it replaced.
            self.directories.remove(&key.get_index());
        }
        if node != create_regular_file(number) {
            let inode = self.inodes.entry(number).or_insert_with(|| CachedInode::new(node));
            inode.dentry = node.is_directory().then_some(key);
            inode.lookup_count += 1;
            inode.attributes = Some(contents.attributes);
            inode.link_target = contents.link_target;
        }
        number
    }

    /// Follows the kernel, which moves its dentry after a rename through this mount.
    pub(crate) fn move_entry(&mut self, source: &DentryKey, target: DentryKey) {
        let number = self.directories.remove(&source.get_index());
        self.set_dentry(number, target);
    }

    pub(crate) fn exchange_entries(&mut self, source: DentryKey, target: DentryKey) {
        let target_number = self.directories.remove(&target.get_index());
        self.move_entry(&source, target);
        self.set_dentry(target_number, source);
    }

    fn set_dentry(&mut self, number: Option<INodeNo>, target: DentryKey) {
        if let Some(number) = number
            && let Some(inode) = self.inodes.get_mut(&number)
        {
            inode.dentry = Some(target.clone());
            self.directories.insert(target.get_index(), number);
        }
    }

    pub(crate) fn begin_move(&mut self, pending_move: PendingMove) {
        assert!(self.pending_move.replace(pending_move).is_none(), "moves must not overlap");
    }

    /// If this lookup is that of the pending move, counts it and returns its result.
    pub(crate) fn answer_move(
        &mut self,
        thread_id: u32,
        key: &DentryKey,
    ) -> Option<(INodeNo, Attributes)> {
        let pending =
            self.pending_move.as_mut().filter(|pending| pending.thread_id == thread_id)?;
        if pending.kernel_name != key.name
            || pending.parent != self.inodes.get(&key.parent)?.node.get_inode()
        {
            return None;
        }
        let inode = self.inodes.get_mut(&pending.number)?;
        let attributes = inode.attributes?;
        inode.lookup_count += 1;
        pending.parent_number = Some(key.parent);
        Some((pending.number, attributes))
    }

    /// Other callers get the moved directory's number only now, when it cannot cause `ESTALE`.
    pub(crate) fn end_move(&mut self, has_succeeded: bool) {
        let pending = self.pending_move.take().expect("begin_move was called");
        if has_succeeded
            && let Some(parent) = pending.parent_number
            && let Some(inode) = self.inodes.get_mut(&pending.number)
        {
            let key = DentryKey { parent, name: pending.name };
            if let Some(old_key) = inode.dentry.replace(key.clone())
                && self.directories.get(&old_key.get_index()) == Some(&pending.number)
            {
                self.directories.remove(&old_key.get_index());
            }
            if key.name == pending.kernel_name {
                self.directories.insert(key.get_index(), pending.number);
            }
        }
    }

    pub(crate) fn forget_lookups(&mut self, number: INodeNo, lookup_count: u64) {
        let Entry::Occupied(mut inode) = self.inodes.entry(number) else { return };
        if inode.get().lookup_count > lookup_count {
            inode.get_mut().lookup_count -= lookup_count;
        } else if number != INodeNo::ROOT {
            if let Some(key) = inode.remove().dentry
                && self.directories.get(&key.get_index()) == Some(&number)
            {
                self.directories.remove(&key.get_index());
            }
            if self.inodes.len() * 8 < self.inodes.capacity() {
                self.inodes.shrink_to(self.inodes.len() * 2);
            }
        }
    }

    pub(crate) fn get_node(&self, number: INodeNo) -> Node {
        self.inodes.get(&number).map_or(create_regular_file(number), |inode| inode.node)
    }

    /// Returns the attributes in the latest reply, unless `number` is a regular file.
    pub(crate) fn find_attributes(&self, number: INodeNo) -> Option<Attributes> {
        self.inodes.get(&number)?.attributes
    }

    /// Returns the directory that the kernel may have at `key`.
    pub(crate) fn find_directory(&self, key: &DentryKey) -> Option<(INodeNo, Attributes)> {
        let number = *self.directories.get(&key.get_index())?;
        Some((number, self.find_attributes(number)?))
    }

    /// Returns whether the kernel may have a subdirectory of `parent`, with `name_hash` if set.
    pub(crate) fn has_subdirectory(&self, parent: InodeId, name_hash: Option<u64>) -> bool {
        let parent = convert_inode(parent).0;
        let range = (parent, name_hash.unwrap_or(0))..=(parent, name_hash.unwrap_or(u64::MAX));
        self.directories.range(range).next().is_some()
    }

    pub(crate) fn find_dentry(&self, number: INodeNo) -> Option<&DentryKey> {
        self.inodes.get(&number)?.dentry.as_ref()
    }

    /// Returns the cached directories along `path`, which starts at the root.
    pub(crate) fn resolve_path(&self, path: &[Name]) -> impl Iterator<Item = INodeNo> {
        path.iter().scan(INodeNo::ROOT, |parent, name| {
            *parent = *self.directories.get(&(parent.0, name.get_hash()))?;
            Some(*parent)
        })
    }

    pub(crate) fn update_attributes(&mut self, number: INodeNo, attributes: Attributes) {
        if let Some(inode) = self.inodes.get_mut(&number) {
            inode.attributes = Some(attributes);
        }
    }

    pub(crate) fn find_link_target(&self, number: INodeNo) -> Option<Bytes> {
        self.inodes.get(&number)?.link_target.clone()
    }

    /// Returns the inode number for the `..` entry of a listing.
    pub(crate) fn get_parent(&self, number: INodeNo) -> INodeNo {
        let key = self.inodes.get(&number).and_then(|inode| inode.dentry.as_ref());
        convert_inode(self.get_node(key.map_or(number, |key| key.parent)).get_inode())
    }
}

fn create_regular_file(number: INodeNo) -> Node {
    Node::File(FileHandle { inode: InodeId(number.0), kind: FileKind::Regular })
}

#[cfg(test)]
mod tests {
    use varve_proto::Permissions;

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
        table.add_lookup(create_key(name), create_partial_attributes(node, permissions).into())
    }

    #[test]
    fn directory_keeps_its_number_only_through_a_local_rename() {
        let root = DirectoryHandle::create_root(2);
        let mut table = InodeTable::new(root);
        let directory = Node::Directory(DirectoryHandle { inode: InodeId(1 << 20), ..root });
        let first = add_lookup(&mut table, "a", directory);
        table.move_entry(&create_key("a"), create_key("b"));
        assert_eq!(add_lookup(&mut table, "b", directory), first);
        let second = add_lookup(&mut table, "c", directory);
        assert_ne!(second, first);
        assert_eq!([first, second].map(|number| table.get_node(number)), [directory; 2]);
        add_lookup(&mut table, "c", create_file(1 << 21, FileKind::Regular));
        table.move_entry(&create_key("c"), create_key("d"));
        assert_eq!(table.inodes[&second].dentry, Some(create_key("c")));
        table.forget_lookups(first, 2);
        table.forget_lookups(second, 1);
        assert_eq!((table.inodes.len(), table.directories.len()), (1, 0));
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
