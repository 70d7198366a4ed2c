//! Handles of the inodes that the kernel has cached, by the kernel's node numbers.
//!
//! A node number is normally the inode number. An alias is a second number, which the kernel takes
//! for another inode. `stat` and listings show the inode number.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use fuser::INodeNo;
use rustc_hash::FxHashMap;
use varve_client::proxy::FIRST_ALIAS_NUMBER;
use varve_proto::{
    Attributes, DirectoryHandle, FileHandle, FileKind, InodeId, Name, Node, Permissions,
};

use crate::convert::convert_inode;
use crate::dentry_table::DentryTable;
use crate::lookup::EntryContents;
use crate::namespace::PendingRefresh;

/// A name in a directory that the kernel has cached.
#[derive(Debug, Clone, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct DentryKey {
    /// The directory's node number.
    pub parent: INodeNo,
    pub name: Name,
}

#[derive(serde::Serialize, serde::Deserialize)]
struct CachedInode {
    node: Node,
    /// Entry replies that the kernel has not yet forgotten.
    lookup_count: u64,
    /// From the latest read. Their permissions never return to those of an earlier read.
    attributes: Option<Attributes>,
    /// When those permissions were first recorded.
    #[serde(skip)]
    permissions_time: Option<Instant>,
    link_target: Option<Bytes>,
    /// The latest reply with a directory's access control list, which is empty if it had none.
    #[serde(default)]
    access_acl: Option<Vec<u8>>,
    /// The latest list that was read without a request for it, while `access_acl` is `None`.
    #[serde(default)]
    unreturned_acl: Option<Vec<u8>>,
    /// Since the latest read, a reply has repeated old permissions or a placeholder.
    has_unverified_reply: bool,
    pending_refresh: Option<Arc<PendingRefresh>>,
}

impl CachedInode {
    fn new(node: Node) -> Box<Self> {
        Box::new(Self {
            node,
            lookup_count: 0,
            attributes: None,
            permissions_time: None,
            link_target: None,
            access_acl: None,
            unreturned_acl: None,
            has_unverified_reply: false,
            pending_refresh: None,
        })
    }

    /// Returns false, and keeps the recorded attributes, if `attributes` have other permissions and may
    /// be older. Their read started at `read_time`.
    fn record_attributes(&mut self, attributes: Attributes, read_time: Instant) -> bool {
        let follows_outage = std::mem::take(&mut self.has_unverified_reply);
        let is_changed =
            self.attributes.map_or(follows_outage, |it| it.permissions != attributes.permissions);
        if is_changed && self.node.is_directory() {
            let follows_outage =
                follows_outage || self.pending_refresh.as_ref().is_some_and(|it| it.follows_outage);
            self.pending_refresh = Some(PendingRefresh::new(follows_outage));
        }
        if is_changed || self.attributes.is_none() {
            if self.permissions_time > Some(read_time) {
                return false;
            }
            self.permissions_time = Some(Instant::now());
        }
        self.attributes = Some(attributes);
        true
    }
}

/// A regular file's handle is its inode number, so regular files take no memory here. The kernel
/// never names an inode that it has forgotten, so each absent number is a regular file.
#[derive(serde::Serialize, serde::Deserialize)]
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
            last_alias: FIRST_ALIAS_NUMBER,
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
            inode.record_attributes(contents.attributes, contents.read_time);
            inode.link_target = contents.link_target.take();
        } else if inode.lookup_count > 0 {
            contents.attributes = inode.attributes.unwrap_or(contents.attributes);
            inode.has_unverified_reply = true;
        }
        inode.lookup_count += 1;
        number
    }

    /// Counts an entry reply that has the recorded attributes of `number`, and returns those.
    pub(crate) fn repeat_lookup(&mut self, number: INodeNo) -> Option<Attributes> {
        let inode = self.inodes.get_mut(&number)?;
        inode.attributes.inspect(|_| inode.lookup_count += 1)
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

    /// Records the true `attributes` of `number` for a reply. Returns false if a read that overlapped
    /// theirs, which started at `read_time`, has recorded other permissions.
    pub(crate) fn update_attributes(
        &mut self,
        number: INodeNo,
        attributes: Attributes,
        read_time: Instant,
    ) -> bool {
        self.inodes.get_mut(&number).is_none_or(|it| it.record_attributes(attributes, read_time))
    }

    /// Returns `None` if no reply can leave the kernel with other than the recorded permissions.
    pub(crate) fn find_pending_refresh(&self, number: INodeNo) -> Option<Arc<PendingRefresh>> {
        self.inodes.get(&number)?.pending_refresh.clone()
    }

    /// Returns whether the kernel has `permissions` for the directory `number`, and no reply with others.
    pub(crate) fn has_applied_permissions(
        &self,
        number: INodeNo,
        permissions: Permissions,
    ) -> bool {
        self.inodes.get(&number).is_some_and(|inode| {
            inode.attributes.is_some_and(|it| it.permissions == permissions)
                && !inode.has_unverified_reply
                && inode.pending_refresh.is_none()
        })
    }

    pub(crate) fn end_refresh(&mut self, number: INodeNo, refresh: &Arc<PendingRefresh>) {
        if let Some(inode) = self.inodes.get_mut(&number) {
            inode.pending_refresh.take_if(|it| Arc::ptr_eq(it, refresh));
        }
    }

    pub(crate) fn record_access_acl(&mut self, number: INodeNo, acl: &[u8]) {
        if let Some(inode) = self.inodes.get_mut(&number) {
            acl.clone_into(inode.access_acl.get_or_insert_default());
        }
    }

    pub(crate) fn find_access_acl(&self, number: INodeNo) -> Option<Vec<u8>> {
        self.inodes.get(&number)?.access_acl.clone()
    }

    pub(crate) fn record_unreturned_acl(&mut self, number: INodeNo, acl: Option<Vec<u8>>) {
        if let Some(inode) = self.inodes.get_mut(&number) {
            match &mut inode.access_acl {
                Some(returned_acl) => *returned_acl = acl.unwrap_or_default(),
                None => inode.unreturned_acl = acl,
            }
        }
    }

    pub(crate) fn find_unreturned_acl(&self, number: INodeNo) -> Option<Vec<u8>> {
        self.inodes.get(&number)?.unreturned_acl.clone()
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
    fn slow_read_does_not_restore_old_permissions() {
        let root = DirectoryHandle::create_root(2);
        let mut table = InodeTable::new(root);
        let record_mode = |table: &mut InodeTable, mode, read_time| {
            let permissions = Permissions { mode, uid: 0, gid: 0 };
            let attributes = create_partial_attributes(Node::Directory(root), permissions);
            table.update_attributes(INodeNo::ROOT, attributes, read_time)
        };
        assert!(record_mode(&mut table, 0o700, Instant::now()));
        assert!(table.find_pending_refresh(INodeNo::ROOT).is_none());
        let slow_read_time = Instant::now();
        assert!(record_mode(&mut table, 0o755, Instant::now()));
        let refresh = table.find_pending_refresh(INodeNo::ROOT).unwrap();
        assert!(!record_mode(&mut table, 0o700, slow_read_time));
        assert_eq!(table.find_attributes(INodeNo::ROOT).unwrap().permissions.mode, 0o755);
        table.end_refresh(INodeNo::ROOT, &refresh);
        assert!(table.find_pending_refresh(INodeNo::ROOT).is_some());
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
