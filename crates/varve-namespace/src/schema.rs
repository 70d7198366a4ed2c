//! The values in the store.

mod data_encoding;
mod encoding;
mod migration;
mod versioned;

use serde::{Deserialize, Serialize};
use varve_proto::{
    Acls, Attributes, ContentState, DataState, DirectoryEntry, DirectoryHandle, EntryPositions,
    FileHandle, FileKind, InodeId, InodeRole, Node, Permissions, QueueReason, Sharing, TimeOffsets,
    Timestamp,
};

pub use self::versioned::{Versioned, decode_stored_value};
use crate::Xattrs;
use crate::frozen_contents::find_retained_reason;

/// A stripe keeps up to this many entries inside its own value. Most directories are that small,
/// and for them a lookup or a listing is one point read.
pub const MAX_INLINE_ENTRY_COUNT: usize = 32;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedTimes", into = "EncodedTimes")]
pub struct Times {
    pub access: Timestamp,
    pub modify: Timestamp,
    pub change: Timestamp,
}

impl Times {
    pub fn new(time: Timestamp) -> Self {
        Self { access: time, modify: time, change: time }
    }
}

/// The times are usually equal or close, so two are stored as differences.
#[derive(Serialize, Deserialize)]
struct EncodedTimes(Timestamp, i64, i64);

impl From<Times> for EncodedTimes {
    fn from(Times { access, modify, change }: Times) -> Self {
        Self(modify, access.0.wrapping_sub(modify.0), change.0.wrapping_sub(modify.0))
    }
}

impl From<EncodedTimes> for Times {
    fn from(EncodedTimes(modify, access, change): EncodedTimes) -> Self {
        let add_offset = |offset| Timestamp(modify.0.wrapping_add(offset));
        Self { access: add_offset(access), modify, change: add_offset(change) }
    }
}

/// Any inode other than a directory.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Inode {
    pub kind: FileKind,
    pub permissions: Permissions,
    pub link_count: u32,
    pub size: u64,
    pub times: Times,
    /// Empty in a file that has had many links, or that an earlier format has created.
    pub positions: EntryPositions,
    pub extension: Option<Box<InodeExtension>>,
}

/// The fields that most inodes lack.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct InodeExtension {
    pub device: u32,
    pub symlink_target: Vec<u8>,
    pub xattrs: Xattrs,
    /// Present in a regular file that has ever been opened.
    pub data: Option<DataState>,
    pub reserved: Option<Box<ReservedFields>>,
    /// An upper bound on the time of the last reported open, or 0. See [`Inode::get_last_use`].
    pub use_time: Timestamp,
    pub purged_link: Option<crate::PurgedLink>,
    pub write_loss: Option<Box<crate::operation::write_loss::WriteLoss>>,
}

/// Optional fields that a file's inode has, or every stripe of a directory. Those with the default
/// take no space.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ReservedFields {
    pub project_id: u32,
    pub acls: Acls,
    pub is_immutable: bool,
    /// A file from `O_TMPFILE` that may get its first link.
    pub is_linkable: bool,
}

impl Inode {
    #[inline]
    pub fn get_data(&self) -> Option<&DataState> {
        self.extension.as_ref()?.data.as_ref()
    }

    pub(crate) fn get_data_mut(&mut self) -> Option<&mut DataState> {
        self.extension.as_mut()?.data.as_mut()
    }

    #[inline]
    pub(crate) fn is_linkable(&self) -> bool {
        let fields = self.extension.as_ref().and_then(|it| it.reserved.as_ref());
        fields.is_some_and(|fields| fields.is_linkable)
    }

    pub(crate) fn clear_linkable_flag(&mut self) {
        let Some(extension) = &mut self.extension else { return };
        let fields = *extension.reserved.take().unwrap_or_default();
        extension.reserved = ReservedFields { is_linkable: false, ..fields }.into_stored();
    }

    /// Returns whether inline contents, if any, fit the size and the sharing mode.
    pub fn has_valid_contents(&self) -> bool {
        self.get_data().filter(|data| data.is_inline()).is_none_or(|data| {
            data.contents.bytes.len() as u64 <= self.size && !data.lease.sharing.is_shared()
        })
    }

    /// Returns the value that the inode's `StoreKey::Queue` must have.
    pub fn get_queue_reason(&self) -> Option<QueueReason> {
        let data = self.get_data()?;
        match data.get_queue_reason() {
            reason if self.link_count > 0 => reason,
            reason if self.is_linkable() => {
                reason.filter(|reason| reason.is_degraded()).or(Some(QueueReason::Linkable))
            }
            // No repair can change it, and no snapshot uses it yet.
            _ if *data.get_role() == InodeRole::UnfinishedClone => Some(QueueReason::Unlinked),
            Some(QueueReason::MissingCopy) if !data.is_reclaiming => {
                Some(QueueReason::UnlinkedMissingCopy)
            }
            _ => find_retained_reason(data).or(Some(QueueReason::Unlinked)),
        }
    }

    pub fn get_attributes(&self, inode: InodeId) -> Attributes {
        Attributes {
            node: Node::File(FileHandle { inode, kind: self.kind }),
            permissions: self.permissions,
            has_acl: self.get_acls().access.is_some(),
            link_count: self.link_count,
            size: self.size,
            hole_bytes: self.get_data().map_or(0, |data| data.get_reported_hole_bytes(self.size)),
            device: self.extension.as_ref().map_or(0, |extension| extension.device),
            default_stripe_count: 0,
            access_time: self.times.access,
            modify_time: self.times.modify,
            change_time: self.times.change,
            contents: self.get_data().map_or_else(ContentState::default, |data| {
                match data.lease.sharing {
                    Sharing::None => ContentState::Stable(data.lease.generation),
                    _ => ContentState::Provisional,
                }
            }),
        }
    }
}

/// Where a directory is in the tree. The invariant `rank > parent_rank_bound >= rank(parent)`
/// excludes cycles.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParentLink {
    pub parent: InodeId,
    /// Only ever decreases.
    pub rank: i64,
    pub parent_rank_bound: i64,
    pub move_count: u64,
}

/// One shard's part of a directory: a stripe, a replica of the root, or a whole single directory.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Stripe {
    pub handle: DirectoryHandle,
    pub permissions: Permissions,
    pub default_stripe_count: i16,
    pub entry_count: u64,
    pub subdirectory_count: u32,
    /// A sum of hashes of the transactions that changed the stripe. Unlike a counter, it cannot
    /// return to an earlier value when a crash reorders commuting transactions.
    pub version: u64,
    pub times: Times,
    /// Zero in a single directory. `modify` is zero while that time is explicit.
    pub time_offsets: TimeOffsets,
    /// `times.modify` was set by utimens, and no entry of this stripe has changed since.
    pub is_modify_time_explicit: bool,
    /// On the owner shard only, and not for the root.
    pub position: Option<ParentLink>,
    /// On the owner shard only: the time of the last rename, or 0.
    pub move_time: Timestamp,
    pub last_use: Option<Box<crate::StripeUse>>,
    /// On the owner shard only; for the root, on each replica.
    pub xattrs: Xattrs,
    pub reserved: Option<Box<ReservedFields>>,
    /// The entries in `Name` order, or `None` if each has its own key. They move out when their
    /// count passes `MAX_INLINE_ENTRY_COUNT`, and the stripe is inline again when it is empty.
    pub inline_entries: Option<Vec<DirectoryEntry>>,
}

impl Stripe {
    pub fn new(handle: DirectoryHandle, permissions: Permissions, time: Timestamp) -> Self {
        Self {
            handle,
            permissions,
            default_stripe_count: 1,
            entry_count: 0,
            subdirectory_count: 0,
            version: 0,
            times: Times::new(time),
            time_offsets: TimeOffsets::default(),
            is_modify_time_explicit: false,
            position: None,
            move_time: Timestamp(0),
            last_use: None,
            xattrs: Xattrs::default(),
            reserved: None,
            inline_entries: Some(Vec::new()),
        }
    }

    /// Returns a replica of the root of a new file system.
    pub fn create_root(initial_shard_count: usize, time: Timestamp) -> Self {
        // As in /tmp, every user may create entries, and remove only their own.
        let permissions = Permissions { mode: 0o1777, uid: 0, gid: 0 };
        let handle = DirectoryHandle::create_root(initial_shard_count);
        Self { default_stripe_count: -1, ..Self::new(handle, permissions, time) }
    }
}
