//! Handles: the immutable facts that an entry holds about the inode that it names.

use serde::{Deserialize, Serialize};

use crate::{InodeId, Name, ShardId, ShardSet};

/// Type of an inode that is not a directory.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FileKind {
    Regular,
    Symlink,
    Fifo,
    Socket,
    CharacterDevice,
    BlockDevice,
}

/// Any inode other than a directory.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileHandle {
    pub inode: InodeId,
    pub kind: FileKind,
}

/// How a directory's entries are placed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LayoutKind {
    /// All entries are on the owner shard.
    Single,
    /// The name's hash selects one of the shards.
    Striped,
    /// Each shard holds all entries. Only the root has this layout.
    Replicated,
}

/// A directory. The handle is the same for the directory's whole life.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DirectoryHandle {
    pub inode: InodeId,
    /// The shards that hold a stripe or a replica. The inode's owner shard is one of them.
    #[serde(rename = "servers")] // The key in request files.
    pub shards: ShardSet,
    /// The rank at creation. Ranks only decrease, so it is an upper bound on the current one.
    #[serde(with = "crate::codec::fixed_i64")]
    pub initial_rank: i64,
}

impl DirectoryHandle {
    /// Returns the root of a cluster that was formatted with `initial_shard_count` shards.
    pub fn create_root(initial_shard_count: usize) -> Self {
        let shards = ShardSet::from_count(initial_shard_count.min(2));
        Self { inode: InodeId::ROOT, shards, initial_rank: i64::MIN }
    }

    #[inline]
    pub fn get_layout_kind(&self) -> LayoutKind {
        if self.inode == InodeId::ROOT {
            LayoutKind::Replicated
        } else if self.shards.len() == 1 {
            LayoutKind::Single
        } else {
            LayoutKind::Striped
        }
    }

    /// Returns the shards that hold the entry `name`: one, or each replica of the root.
    #[inline]
    pub fn get_entry_shards(&self, name: &Name) -> ShardSet {
        self.get_hash_shards(name.get_hash())
    }

    /// Like [`Self::get_entry_shards`], for the name's hash.
    #[inline]
    pub fn get_hash_shards(&self, name_hash: u64) -> ShardSet {
        if self.inode == InodeId::ROOT {
            return self.shards;
        }
        // The low bits select the stripe, so each stripe spans the whole listing order.
        let index = (u64::from(name_hash as u32) * self.shards.len() as u64) >> 32;
        self.shards.iter().nth(index as usize).unwrap_or(self.inode.get_owner_shard()).into()
    }

    /// Returns the shard that coordinates changes to the entry `name`.
    #[inline]
    pub fn get_entry_shard(&self, name: &Name) -> ShardId {
        self.get_entry_shards(name).get_first().unwrap_or(self.inode.get_owner_shard())
    }
}

/// What an entry names.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Node {
    File(FileHandle),
    Directory(DirectoryHandle),
}

impl Node {
    #[inline]
    pub fn get_inode(&self) -> InodeId {
        match self {
            Self::File(file) => file.inode,
            Self::Directory(directory) => directory.inode,
        }
    }

    #[inline]
    pub fn is_directory(&self) -> bool {
        matches!(self, Self::Directory(_))
    }

    /// Returns the shards that answer reads of the inode: its owner shard, or each replica of the root.
    #[inline]
    pub fn get_owner_shards(&self) -> ShardSet {
        match self {
            Self::Directory(directory) if directory.inode == InodeId::ROOT => directory.shards,
            _ => self.get_inode().get_owner_shard().into(),
        }
    }
}

/// One entry of a directory.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryEntry {
    pub name: Name,
    pub node: Node,
}
