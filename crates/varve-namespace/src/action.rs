//! The steps of a transaction, and the locks that each needs.

use serde::{Deserialize, Serialize};
use varve_proto::{
    AttributeFilter, DataPolicy, DirectoryHandle, Errno, FileHandle, InodeId, Name, Node,
    PathEntry, Permissions, QueueReason, ShardSet, SnapshotEpoch, TimeOffsets, Timestamp,
};
use varve_txn::{LockKey, LockMode, LockSet};

use crate::{FileLockChange, Inode, Repair, ReservedFields, StoreKey, UsageRecord, Xattrs};

/// The template of every stripe of a new directory.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewDirectory {
    pub handle: DirectoryHandle,
    pub permissions: Permissions,
    pub parent: InodeId,
    pub parent_rank_bound: i64,
}

/// The attributes that every stripe of a directory holds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryChanges {
    pub permissions: Permissions,
    pub are_permissions_changed: bool,
    pub default_stripe_count: i16,
    pub access_time: Option<Timestamp>,
    pub modify_time: Option<Timestamp>,
}

/// A precondition and an update. Permissions are those of the transaction's caller.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Requires that the entry is `old` and that the caller may change it. If `new` equals `old`,
    /// it only requires the entry's value.
    SetEntry {
        directory: DirectoryHandle,
        name: Name,
        old: Option<Node>,
        new: Option<Node>,
        /// The transaction has a `RequireOwner` for `old`, as a sticky directory may demand.
        is_owner_required: bool,
    },
    /// Writes an inode that the coordinator, its owner shard, has computed.
    PutInode {
        id: InodeId,
        inode: Inode,
        is_new: bool,
    },
    AddLink {
        file: FileHandle,
    },
    /// With its last link, removes the inode, or queues it for reclamation if it has a data state.
    DropLink {
        file: FileHandle,
    },
    CreateDirectory(NewDirectory),
    /// Requires that the stripe is empty.
    RemoveDirectory {
        directory: DirectoryHandle,
    },
    /// Requires write permission on the directory, and a rank above `parent_rank_bound`.
    MoveDirectory {
        directory: DirectoryHandle,
        parent: InodeId,
        parent_rank_bound: i64,
    },
    /// Requires that `parent` is still the parent. `parent_rank` is an upper bound on its rank.
    LowerRank {
        directory: InodeId,
        parent: InodeId,
        parent_rank: i64,
        target_rank: i64,
    },
    SetDirectoryAttributes {
        directory: InodeId,
        changes: DirectoryChanges,
    },
    SetDirectoryXattrs {
        directory: InodeId,
        xattrs: Xattrs,
    },
    /// Requires that the caller owns `node`.
    RequireOwner {
        node: Node,
    },
    /// Accompanies a `PutInode` that changes the inode's queue reason.
    SetQueueEntry {
        id: InodeId,
        reason: Option<QueueReason>,
    },
    /// Removes a reclaimed inode and its queue entry.
    RemoveInode {
        id: InodeId,
    },
    Repair(Box<Repair>),
    ChangeFileLocks {
        id: InodeId,
        change: Box<FileLockChange>,
    },
    /// Like `CreateDirectory`, with the policy that the directory inherits.
    CreateDirectoryWithPolicy(NewDirectory, DataPolicy),
    /// Requires that `path` leads to `directory`. Each shard checks the entries that it holds.
    RequirePath {
        path: Vec<PathEntry>,
        directory: InodeId,
    },
    /// Raises the change time of a renamed file, or of a directory's stripe on its owner shard. It
    /// ignores an absent inode, so that a dangling entry can still be renamed.
    RaiseChangeTime {
        inode: InodeId,
        is_directory: bool,
    },
    /// Requires that `file` matches `filter`.
    RequireAttributes {
        file: FileHandle,
        filter: Box<AttributeFilter>,
    },
    /// Adds `offsets` to the times of each stripe. The stripe that has counted them, the source,
    /// subtracts them from its own, so the directory's times stay the same.
    FoldTimeOffsets {
        directory: InodeId,
        offsets: TimeOffsets,
        is_source: bool,
    },
    /// The last step of a transaction with several participants, unless the epoch is 0. It lists no
    /// shard. A participant prepares the transaction only in this epoch.
    RequireEpoch(SnapshotEpoch),
    /// Like `CreateDirectoryWithPolicy`, with the fields that the directory inherits.
    CreateDirectoryWithFields(NewDirectory, DataPolicy, Box<ReservedFields>),
    SetDirectoryFields {
        directory: InodeId,
        fields: Box<ReservedFields>,
    },
    /// Adds differences to the usage counters. Requires that they still have the record's revision.
    CorrectUsage(Box<UsageRecord>),
    /// Like `SetDirectoryFields`, with the mode that the access control list implies.
    SetDirectoryAcls {
        directory: InodeId,
        mode: u16,
        fields: Box<ReservedFields>,
    },
    /// Raises the time of a file's last use. It takes no lock, and ignores an absent inode.
    RecordUse {
        id: InodeId,
        time: Timestamp,
    },
    /// Requires a regular file without a use from `since` on, and with a confirmed mark. It precedes
    /// the file's `DropLink`.
    RequireUnused {
        file: FileHandle,
        since: Timestamp,
    },
    /// Requires that none of `directories` was renamed from `since` on. Each shard checks its own.
    RequireUnmoved {
        directories: Vec<InodeId>,
        since: Timestamp,
    },
    /// Since version 6. The transaction's later changes of the stripe are a purge's.
    RecordPurge {
        directory: InodeId,
    },
    /// Since version 6. Requires that only purges have changed the stripe from `since` on.
    RequireUnchanged {
        directory: InodeId,
        since: Timestamp,
    },
}

/// An action, and the shards that each perform it on their own state.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub shards: ShardSet,
    pub action: Action,
    /// Inverts the precondition: the action must fail with this errno. A transaction whose result
    /// is an errno changes nothing; it proves that several shards' conditions held together.
    pub expected_errno: Option<Errno>,
}

/// An odd multiplier is a bijection, so distinct inodes never share a lock.
pub(crate) fn mix_bits(value: u64) -> u64 {
    let product = value.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    product ^ product >> 32
}

/// Returns the lock of a file's inode, or of this shard's stripe of a directory.
#[inline]
pub fn get_inode_lock(inode: InodeId) -> LockKey {
    LockKey(mix_bits(inode.0))
}

/// Returns the lock of a directory's `ParentLink`.
#[inline]
pub fn get_position_lock(directory: InodeId) -> LockKey {
    LockKey(mix_bits(!directory.0))
}

#[inline]
pub fn get_entry_lock(directory: InodeId, name: &Name) -> LockKey {
    get_name_hash_lock(directory, name.get_hash())
}

#[inline]
pub fn get_name_hash_lock(directory: InodeId, name_hash: u64) -> LockKey {
    LockKey(mix_bits(directory.0) ^ name_hash)
}

impl Action {
    /// Returns the action that requires the entry to be `node`, and changes nothing.
    pub(crate) fn create_entry_check(
        directory: DirectoryHandle,
        name: &Name,
        node: Option<Node>,
    ) -> Self {
        Self::SetEntry {
            directory,
            name: name.clone(),
            old: node,
            new: node,
            is_owner_required: false,
        }
    }

    /// Adds locks that suffice in any state. See [`crate::Namespace::add_locks`] for weaker ones.
    #[inline]
    pub fn add_locks(&self, locks: &mut LockSet) {
        use LockMode::{Commute, Exclusive};
        match self {
            Self::SetEntry { directory, name, .. } => {
                locks.insert(get_inode_lock(directory.inode), Commute);
                locks.insert(get_entry_lock(directory.inode, name), Exclusive);
            }
            Self::MoveDirectory { directory: DirectoryHandle { inode, .. }, .. }
            | Self::LowerRank { directory: inode, .. } => {
                locks.insert(get_inode_lock(*inode), Commute);
                locks.insert(get_position_lock(*inode), Exclusive);
            }
            Self::AddLink { file } | Self::DropLink { file } => {
                locks.insert(get_inode_lock(file.inode), LockMode::Escrow { max_holder_count: 0 })
            }
            Self::RequirePath { path, .. } => {
                for (directory, name) in path {
                    locks.insert(get_entry_lock(directory.inode, name), Commute);
                }
            }
            Self::RequireUnmoved { directories, .. } => {
                directories.iter().for_each(|it| locks.insert(get_position_lock(*it), Commute))
            }
            Self::RequireEpoch(_) | Self::CorrectUsage(_) | Self::RecordUse { .. } => {}
            Self::Repair(repair) => locks.insert(get_inode_lock(repair.get_inode()), Exclusive),
            Self::RecordPurge { directory } => locks.insert(get_inode_lock(*directory), Commute),
            Self::RequireOwner { node } => locks.insert(get_inode_lock(node.get_inode()), Commute),
            Self::RaiseChangeTime { inode, is_directory: true } => {
                locks.insert(get_inode_lock(*inode), Commute);
                locks.insert(get_position_lock(*inode), Exclusive);
            }
            Self::PutInode { id: inode, .. }
            | Self::RaiseChangeTime { inode, is_directory: false }
            | Self::RequireAttributes { file: FileHandle { inode, .. }, .. }
            | Self::RequireUnused { file: FileHandle { inode, .. }, .. }
            | Self::ChangeFileLocks { id: inode, .. }
            | Self::SetQueueEntry { id: inode, .. }
            | Self::RemoveInode { id: inode }
            | Self::CreateDirectory(NewDirectory {
                handle: DirectoryHandle { inode, .. }, ..
            })
            | Self::CreateDirectoryWithPolicy(
                NewDirectory { handle: DirectoryHandle { inode, .. }, .. },
                _,
            )
            | Self::CreateDirectoryWithFields(
                NewDirectory { handle: DirectoryHandle { inode, .. }, .. },
                ..,
            )
            | Self::SetDirectoryFields { directory: inode, .. }
            | Self::SetDirectoryAcls { directory: inode, .. }
            | Self::RemoveDirectory { directory: DirectoryHandle { inode, .. } }
            | Self::SetDirectoryAttributes { directory: inode, .. }
            | Self::FoldTimeOffsets { directory: inode, .. }
            | Self::RequireUnchanged { directory: inode, .. }
            | Self::SetDirectoryXattrs { directory: inode, .. } => {
                locks.insert(get_inode_lock(*inode), Exclusive)
            }
        }
    }

    /// Returns whether only a coordinator performs the action, on its own state.
    #[inline]
    pub fn is_local(&self) -> bool {
        matches!(
            self,
            Self::PutInode { .. }
                | Self::LowerRank { .. }
                | Self::ChangeFileLocks { .. }
                | Self::SetQueueEntry { .. }
                | Self::RemoveInode { .. }
                | Self::CorrectUsage(_)
                | Self::RecordUse { .. }
                | Self::Repair(_)
        )
    }

    /// Returns whether applying one action can invalidate the precondition of the other.
    pub fn interferes_with(&self, other: &Self) -> bool {
        let [locks, other_locks] = [self, other].map(|action| {
            let mut locks = LockSet::default();
            match action {
                Self::RequireOwner { .. }
                | Self::RequirePath { .. }
                | Self::RequireUnused { .. }
                | Self::RequireUnchanged { .. }
                | Self::RequireUnmoved { .. }
                | Self::RequireAttributes { .. } => {}
                Self::SetEntry { old, new, .. } if old == new => {}
                // Its lock on the position excludes only a `RequireUnmoved`.
                Self::RaiseChangeTime { inode, is_directory: true } => {
                    locks.insert(get_inode_lock(*inode), LockMode::Commute)
                }
                _ => action.add_locks(&mut locks),
            }
            locks
        });
        locks.iter().any(|(key, mode)| {
            let mut shared = other_locks.iter().filter(|(other_key, _)| *other_key == key);
            shared.any(|(_, other_mode)| mode.max(other_mode) > LockMode::Commute)
        })
    }

    /// Returns the inode whose charge to its user, group and project the action may change.
    pub fn get_charged_inode(&self) -> Option<InodeId> {
        match self {
            Self::PutInode { id: inode, .. }
            | Self::DropLink { file: FileHandle { inode, .. } }
            | Self::RemoveDirectory { directory: DirectoryHandle { inode, .. } }
            | Self::SetDirectoryAttributes { directory: inode, .. }
            | Self::SetDirectoryFields { directory: inode, .. } => Some(*inode),
            Self::CreateDirectory(directory)
            | Self::CreateDirectoryWithPolicy(directory, _)
            | Self::CreateDirectoryWithFields(directory, ..) => Some(directory.handle.inode),
            _ => None,
        }
    }

    /// Returns the inode or the stripe whose old value must be cached when the action is applied.
    pub fn get_modified_key(&self) -> Option<StoreKey> {
        match self {
            Self::AddLink { file } | Self::DropLink { file } | Self::RequireUnused { file, .. } => {
                Some(StoreKey::Inode(file.inode))
            }
            Self::SetEntry { directory, .. } | Self::MoveDirectory { directory, .. } => {
                Some(StoreKey::Stripe(directory.inode))
            }
            Self::LowerRank { directory, .. }
            | Self::SetDirectoryAttributes { directory, .. }
            | Self::SetDirectoryFields { directory, .. }
            | Self::SetDirectoryAcls { directory, .. }
            | Self::FoldTimeOffsets { directory, .. }
            | Self::RecordPurge { directory }
            | Self::SetDirectoryXattrs { directory, .. } => Some(StoreKey::Stripe(*directory)),
            Self::RaiseChangeTime { inode, is_directory: false } => Some(StoreKey::Inode(*inode)),
            Self::RaiseChangeTime { inode, is_directory: true } => Some(StoreKey::Stripe(*inode)),
            Self::Repair(repair) => Some(repair.get_modified_key()),
            Self::PutInode { id, is_new: false, .. }
            | Self::RecordUse { id, .. }
            | Self::RemoveInode { id } => Some(StoreKey::Inode(*id)),
            Self::RemoveDirectory { directory } => Some(StoreKey::Stripe(directory.inode)),
            Self::PutInode { is_new: true, .. }
            | Self::ChangeFileLocks { .. }
            | Self::SetQueueEntry { .. }
            | Self::CreateDirectory(_)
            | Self::CreateDirectoryWithFields(..)
            | Self::CorrectUsage(_)
            | Self::CreateDirectoryWithPolicy(..)
            | Self::RequireOwner { .. }
            | Self::RequireAttributes { .. }
            | Self::RequireEpoch(_)
            | Self::RequireUnchanged { .. }
            | Self::RequireUnmoved { .. }
            | Self::RequirePath { .. } => None,
        }
    }
}
