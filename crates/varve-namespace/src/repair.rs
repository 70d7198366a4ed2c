//! Updates that only fsck makes. Each changes one shard, and its precondition fails if a client
//! has changed what the repair was planned from.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use varve_proto::{
    DirectoryHandle, Errno, FileHandle, InodeId, Name, Node, Timestamp, TransactionId,
};

use crate::cache::{EntryKey, InodeKey, QueueKey, StripeKey};
use crate::{Inode, Namespace, ParentLink, ReadError, StoreKey, Stripe};

/// The counts of one stripe.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeCounts {
    pub entry_count: u64,
    pub subdirectory_count: u32,
}

impl StripeCounts {
    pub fn add_node(&mut self, node: &Node) {
        self.entry_count += 1;
        self.subdirectory_count += u32::from(node.is_directory());
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Repair {
    /// Requires that the stripe is absent.
    CreateStripe(Stripe),
    /// Requires that the stripe has `version`.
    SetCounts { directory: InodeId, version: u64, counts: StripeCounts },
    /// Requires the link count `old`. Neither count may be 0.
    SetLinkCount { file: FileHandle, old: u32, new: u32 },
    /// Sets the parent, with the highest valid rank bound. Requires `move_count`.
    SetParent { directory: DirectoryHandle, parent: InodeId, move_count: u64 },
    /// Removes an entry's key. Requires that its stripe is absent or inline.
    RemoveEntryKey { directory: InodeId, name: Name },
    /// Makes the queue entry of `inode` match the inode.
    UpdateQueueEntry { inode: InodeId },
}

impl Repair {
    /// Returns the file or directory that the repair locks.
    pub fn get_inode(&self) -> InodeId {
        match self {
            Self::CreateStripe(Stripe { handle, .. })
            | Self::SetParent { directory: handle, .. } => handle.inode,
            Self::SetLinkCount { file, .. } => file.inode,
            Self::SetCounts { directory: inode, .. }
            | Self::RemoveEntryKey { directory: inode, .. }
            | Self::UpdateQueueEntry { inode } => *inode,
        }
    }

    pub(crate) fn get_modified_key(&self) -> StoreKey {
        match self {
            Self::SetLinkCount { .. } | Self::UpdateQueueEntry { .. } => {
                StoreKey::Inode(self.get_inode())
            }
            _ => StoreKey::Stripe(self.get_inode()),
        }
    }
}

impl Namespace {
    pub(crate) fn validate_repair(&mut self, repair: &Repair) -> Result<(), ReadError> {
        let is_valid = match repair {
            Repair::CreateStripe(stripe) => {
                self.cache.get_value(StripeKey(stripe.handle.inode))?.is_none()
            }
            Repair::SetCounts { directory, version, .. } => self
                .cache
                .get_value(StripeKey(*directory))?
                .is_some_and(|it| it.version == *version),
            Repair::SetLinkCount { file, old, new } => {
                self.get_inode(*file)?.link_count == *old && *old > 0 && *new > 0
            }
            Repair::SetParent { directory, move_count, .. } => {
                let position = self.get_stripe(directory)?.position;
                position.map_or(0, |position| position.move_count) == *move_count
            }
            Repair::RemoveEntryKey { directory, .. } => self
                .cache
                .get_value(StripeKey(*directory))?
                .is_none_or(|it| it.inline_entries.is_some()),
            Repair::UpdateQueueEntry { inode } => {
                self.cache.get_value(InodeKey(*inode)).map(|_| true)?
            }
        };
        if is_valid { Ok(()) } else { Err(Errno::ESTALE.into()) }
    }

    pub(crate) fn apply_repair(&mut self, repair: &Repair, id: TransactionId, time: Timestamp) {
        match *repair {
            Repair::CreateStripe(ref stripe) => {
                let directory = stripe.handle.inode;
                self.counts.directory_count += u64::from(directory.get_owner_shard() == self.shard);
                self.usage.counters.add_stripe(stripe, self.shard);
                self.cache.put_value(StripeKey(directory), Some(Arc::new(stripe.clone())), false);
            }
            Repair::SetCounts { directory, counts, .. } => {
                let stripe = self.change_stripe(directory, id, time);
                stripe.entry_count = counts.entry_count;
                stripe.subdirectory_count = counts.subdirectory_count;
                if counts.entry_count == 0 {
                    stripe.inline_entries = Some(Vec::new());
                }
            }
            Repair::SetLinkCount { file, new, .. } => {
                self.cache.get_value_mut(InodeKey(file.inode)).link_count = new;
            }
            Repair::SetParent { directory, parent, move_count } => {
                let stripe = Arc::make_mut(self.cache.get_value_mut(StripeKey(directory.inode)));
                let rank =
                    stripe.position.map_or(i64::MAX, |it| it.rank).min(directory.initial_rank);
                stripe.position =
                    Some(ParentLink::with_highest_bound(parent, rank, move_count.wrapping_add(1)));
            }
            Repair::RemoveEntryKey { directory, ref name } => {
                self.cache.put_value(EntryKey(directory, name), None, true);
            }
            Repair::UpdateQueueEntry { inode } => {
                let value =
                    self.cache.get_value(InodeKey(inode)).expect("the modified key is cached");
                let reason = value.and_then(Inode::get_queue_reason);
                self.cache.put_value(QueueKey(inode), reason, true);
            }
        }
    }
}

impl ParentLink {
    /// Returns the position that holds for the most ranks of `parent`.
    pub fn with_highest_bound(parent: InodeId, rank: i64, move_count: u64) -> Self {
        Self { parent, rank, parent_rank_bound: rank.saturating_sub(1), move_count }
    }
}
