//! What a link, a removal or a rename may require. Shards check it in the change's transaction.

use serde::{Deserialize, Serialize};

use crate::{Attributes, DirectoryHandle, Name, Node, Timestamp};

/// One component of a path: a directory, and the name there of the next component's directory.
pub type PathEntry = (DirectoryHandle, Name);

/// The conditions on one entry. The default always holds.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Preconditions {
    /// What the entry must name. Otherwise the result is `ENOENT`.
    pub node: Option<Node>,
    /// The entries that must lead to the entry's directory. Otherwise the result is `ENOENT`.
    pub path: Vec<PathEntry>,
    /// The entry must name a file that matches it. Otherwise the result is `ESTALE`, or `EBUSY` if
    /// that depends on a client's buffered writes.
    pub filter: Option<AttributeFilter>,
}

impl Preconditions {
    pub fn new(node: Option<Node>, path: Vec<PathEntry>) -> Self {
        Self { node, path, filter: None }
    }
}

/// Bounds on an inode's attributes, all of which must hold. The default matches every inode.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AttributeFilter {
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub min_size: Option<u64>,
    pub max_size: Option<u64>,
    pub modified_after: Option<Timestamp>,
    pub modified_before: Option<Timestamp>,
    pub changed_before: Option<Timestamp>,
}

impl AttributeFilter {
    pub fn matches_attributes(&self, attributes: &Attributes) -> bool {
        self.uid.is_none_or(|uid| attributes.permissions.uid == uid)
            && self.gid.is_none_or(|gid| attributes.permissions.gid == gid)
            && self.min_size.is_none_or(|size| attributes.size >= size)
            && self.max_size.is_none_or(|size| attributes.size <= size)
            && self.modified_after.is_none_or(|time| attributes.modify_time > time)
            && self.modified_before.is_none_or(|time| attributes.modify_time < time)
            && self.changed_before.is_none_or(|time| attributes.change_time < time)
    }

    /// Returns whether a write, which raises the size and the times, can end a match.
    pub fn has_upper_bound(&self) -> bool {
        self.max_size.is_some() || self.modified_before.or(self.changed_before).is_some()
    }
}
