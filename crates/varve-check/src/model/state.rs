//! The model's state and its reversible updates.
//!
//! Inodes are stored by *key*. The key is the inode number, unless the creation's reply was lost:
//! then it is a placeholder, and the first query that returns the inode assigns its handle.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use varve_proto::limits::MAX_AUTOMATIC_STRIPE_COUNT;
use varve_proto::{
    Credentials, InodeId, LayoutRequest, Name, NewFile, Node, Permissions, Timestamp,
};
use xxhash_rust::xxh3::Xxh3Default;

use super::InitialState;

pub(super) const READ: u16 = 0o4;
pub(super) const WRITE: u16 = 0o2;
pub(super) const SEARCH: u16 = 0o1;

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) enum Contents {
    File { file: NewFile, link_count: u32 },
    Directory { parent: InodeId, layout: LayoutRequest, default_stripe_count: i16 },
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct Inode {
    /// `None` until a reply has shown the handle.
    pub(super) node: Option<Node>,
    pub(super) contents: Contents,
    pub(super) permissions: Permissions,
    /// `None` if the shard chose the time.
    pub(super) access_time: Option<Timestamp>,
    pub(super) modify_time: Option<Timestamp>,
    pub(super) xattrs: Arc<BTreeMap<Vec<u8>, Vec<u8>>>,
    pub(super) project_id: u32,
    pub(super) is_immutable: bool,
}

impl Inode {
    pub(super) fn new(contents: Contents, permissions: Permissions) -> Self {
        let xattrs = Arc::default();
        Self {
            node: None,
            contents,
            permissions,
            access_time: None,
            modify_time: None,
            xattrs,
            project_id: 0,
            is_immutable: false,
        }
    }

    pub(super) fn is_directory(&self) -> bool {
        matches!(self.contents, Contents::Directory { .. })
    }

    pub(super) fn is_symlink(&self) -> bool {
        matches!(self.contents, Contents::File { file: NewFile::Symlink { .. }, .. })
    }

    pub(super) fn is_controlled_by(&self, caller: &Credentials) -> bool {
        caller.uid == 0 || caller.uid == self.permissions.uid
    }

    /// Returns whether `caller` has every bit of `access`. Only one class of the mode applies.
    pub(super) fn permits(&self, caller: &Credentials, access: u16) -> bool {
        let Permissions { mode, uid, gid } = self.permissions;
        let shift = match (caller.uid == uid, is_member_or_root(caller, gid)) {
            (true, _) => 6,
            (false, true) => 3,
            (false, false) => 0,
        };
        let has_mode_bits = (mode >> shift) & access == access;
        caller.uid == 0 || self.find_acl_verdict(caller, access).unwrap_or(has_mode_bits)
    }
}

pub(super) fn is_member_or_root(caller: &Credentials, gid: u32) -> bool {
    caller.uid == 0 || caller.gid == gid || caller.groups.contains(&gid)
}

/// Sets one item of the state; `None` removes it.
#[derive(Debug, Clone, Hash)]
pub(crate) enum Update {
    Inode(InodeId, Option<Box<Inode>>),
    Entry(InodeId, Name, Option<InodeId>),
    /// Maps an inode number to its key.
    Key(InodeId, Option<InodeId>),
}

impl Update {
    pub(super) fn set_inode(key: InodeId, inode: Inode) -> Self {
        Self::Inode(key, Some(Box::new(inode)))
    }

    fn compute_digest(&self) -> u128 {
        match self {
            Self::Inode(_, None) | Self::Entry(_, _, None) | Self::Key(_, None) => 0,
            _ => {
                let mut hasher = Xxh3Default::new();
                self.hash(&mut hasher);
                hasher.digest128()
            }
        }
    }
}

/// A namespace.
#[derive(Debug, Clone)]
pub struct Model {
    pub(super) shard_count: usize,
    inodes: FxHashMap<InodeId, Box<Inode>>,
    entries: FxHashMap<InodeId, BTreeMap<Name, InodeId>>,
    /// Keeps the numbers of removed inodes too, so that their reuse is a mismatch.
    keys: FxHashMap<InodeId, InodeId>,
    digest: u128,
}

impl Model {
    /// Returns a namespace that holds an empty root.
    pub fn new(initial_state: &InitialState) -> Self {
        let contents = Contents::Directory {
            parent: InodeId::ROOT,
            layout: LayoutRequest::Servers(initial_state.root.shards),
            default_stripe_count: -1,
        };
        let root = Inode {
            node: Some(Node::Directory(initial_state.root)),
            ..Inode::new(contents, initial_state.root_permissions)
        };
        let mut model = Self {
            shard_count: initial_state.shard_count,
            inodes: FxHashMap::default(),
            entries: FxHashMap::default(),
            keys: FxHashMap::default(),
            digest: 0,
        };
        let key = InodeId::ROOT;
        model.swap_updates(&mut [Update::set_inode(key, root), Update::Key(key, Some(key))]);
        model
    }

    /// Returns a hash of the state that does not depend on the order of updates.
    pub(crate) fn get_digest(&self) -> u128 {
        self.digest
    }

    /// Applies `updates` and replaces them by their inverse, so that a second call reverts them.
    pub(crate) fn swap_updates(&mut self, updates: &mut [Update]) {
        for update in updates.iter_mut() {
            self.digest = self.digest.wrapping_add(update.compute_digest());
            match update {
                Update::Inode(key, inode) => {
                    *inode = match inode.take() {
                        Some(inode) => self.inodes.insert(*key, inode),
                        None => self.inodes.remove(key),
                    };
                }
                Update::Entry(directory, name, child) => {
                    let entries = self.entries.entry(*directory).or_default();
                    *child = match *child {
                        Some(child) => entries.insert(name.clone(), child),
                        None => entries.remove(name),
                    };
                }
                Update::Key(number, key) => {
                    *key = match *key {
                        Some(key) => self.keys.insert(*number, key),
                        None => self.keys.remove(number),
                    };
                }
            }
            self.digest = self.digest.wrapping_sub(update.compute_digest());
        }
        updates.reverse();
    }

    pub(super) fn get_key(&self, number: InodeId) -> InodeId {
        self.keys.get(&number).copied().unwrap_or(number)
    }

    /// Returns the key and the inode for an inode number, unless the inode was removed.
    pub(super) fn find_inode(&self, number: InodeId) -> Option<(InodeId, &Inode)> {
        let key = self.get_key(number);
        Some((key, self.inodes.get(&key)?))
    }

    pub(super) fn find_child(&self, directory: InodeId, name: &Name) -> Option<(InodeId, &Inode)> {
        let key = *self.entries.get(&directory)?.get(name)?;
        Some((key, &self.inodes[&key]))
    }

    pub(super) fn get_entry_count(&self, directory: InodeId) -> usize {
        self.entries.get(&directory).map_or(0, BTreeMap::len)
    }

    pub(super) fn list_children(
        &self,
        directory: InodeId,
    ) -> impl Iterator<Item = (&Name, InodeId, &Inode)> {
        let entries = self.entries.get(&directory).into_iter().flatten();
        entries.map(|(name, key)| (name, *key, &*self.inodes[key]))
    }

    /// Returns the key `directory` and then the keys of its ancestors.
    pub(super) fn list_ancestors(&self, directory: InodeId) -> impl Iterator<Item = InodeId> {
        std::iter::successors(Some(directory), |key| match self.inodes.get(key)?.contents {
            Contents::Directory { parent, .. } if parent != *key => Some(parent),
            _ => None,
        })
    }

    /// Returns whether `node` is an unused handle of the type and layout that `inode` requires.
    pub(super) fn can_assign_node(&self, inode: &Inode, node: &Node) -> bool {
        let has_requested_type = match (&inode.contents, node) {
            (Contents::File { file, .. }, Node::File(handle)) => file.get_kind() == handle.kind,
            (Contents::Directory { layout, .. }, Node::Directory(handle)) => {
                let stripe_count = handle.shards.len();
                handle.shards.contains(handle.inode.get_owner_shard())
                    && match *layout {
                        LayoutRequest::Servers(shards) => handle.shards == shards,
                        LayoutRequest::StripeCount(count @ 1..) => stripe_count == count as usize,
                        _ => stripe_count <= MAX_AUTOMATIC_STRIPE_COUNT,
                    }
            }
            _ => false,
        };
        has_requested_type && !self.keys.contains_key(&node.get_inode())
    }
}
