//! What leases cover: the keys that an action invalidates, and the values that grants carry.

use varve_proto::{
    Acls, Grant, InodeId, LeaseKey, LeasedFile, LeasedFileExtension, Node, ShardId, Sharing,
    StripeHeader, Timestamp, TransactionId, Xattrs,
};

use crate::{Action, Inode, Repair, Stripe};

/// Larger extended attributes are read from the shard each time.
const MAX_LEASED_XATTR_BYTES: usize = 1024;

fn copy_small_xattrs(xattrs: &Xattrs) -> Option<Xattrs> {
    (xattrs.get_byte_count() <= MAX_LEASED_XATTR_BYTES).then(|| xattrs.clone())
}

#[inline]
fn copy_acls(acls: &Acls) -> Option<Box<Acls>> {
    (!acls.is_empty()).then(|| acls.clone().into())
}

impl Action {
    /// Returns whether a revoked lease may be one of which `Grant::is_for_path_walks` holds.
    #[inline]
    pub fn affects_path_walks(&self) -> bool {
        match self {
            Self::SetEntry { old, .. } => old.is_some_and(|node| node.is_directory()),
            Self::SetDirectoryAttributes { changes, .. } => changes.are_permissions_changed,
            Self::PutInode { .. }
            | Self::RemoveInode { .. }
            | Self::RaiseChangeTime { .. }
            | Self::RequireAttributes { .. }
            | Self::RequireUnused { .. }
            | Self::RequireUnmoved { .. }
            | Self::RecordPurge { .. }
            | Self::AddLink { .. }
            | Self::FoldTimeOffsets { .. }
            | Self::DropLink { .. } => false,
            _ => true,
        }
    }

    /// Returns the leases that must end before the action is prepared.
    #[inline]
    pub fn get_revoked_leases(&self) -> [Option<LeaseKey>; 2] {
        let get_directory_keys =
            |inode| [Some(LeaseKey::Inode(inode)), Some(LeaseKey::Stripe(inode))];
        match self {
            Self::SetEntry { old, new, .. } if old == new => [None, None],
            Self::RequireEpoch(_) => [None, None],
            Self::SetEntry { directory, name, .. } => [
                Some(LeaseKey::from_entry(directory.inode, name)),
                Some(LeaseKey::Stripe(directory.inode)),
            ],
            Self::PutInode { is_new: true, .. } => [None, None],
            Self::PutInode { id, .. } | Self::RemoveInode { id } => {
                [Some(LeaseKey::Inode(*id)), None]
            }
            Self::AddLink { file } | Self::DropLink { file } => {
                [Some(LeaseKey::Inode(file.inode)), None]
            }
            Self::RaiseChangeTime { inode, is_directory: false } => {
                [Some(LeaseKey::Inode(*inode)), None]
            }
            Self::RaiseChangeTime { inode, is_directory: true } => {
                [None, Some(LeaseKey::Stripe(*inode))]
            }
            Self::FoldTimeOffsets { directory, .. } => [None, Some(LeaseKey::Stripe(*directory))],
            Self::RemoveDirectory { directory } => get_directory_keys(directory.inode),
            Self::SetDirectoryAttributes { directory, changes }
                if !changes.are_permissions_changed =>
            {
                [None, Some(LeaseKey::Stripe(*directory))]
            }
            Self::SetDirectoryAttributes { directory, .. }
            | Self::SetDirectoryFields { directory, .. }
            | Self::SetDirectoryAcls { directory, .. }
            | Self::SetDirectoryXattrs { directory, .. } => get_directory_keys(*directory),
            Self::Repair(repair) => match &**repair {
                Repair::SetParent { .. } | Repair::UpdateQueueEntry { .. } => [None, None],
                repair => get_directory_keys(repair.get_inode()),
            },
            Self::CreateDirectory(_)
            | Self::CreateDirectoryWithFields(..)
            | Self::CorrectUsage(_)
            | Self::CreateDirectoryWithPolicy(..)
            | Self::MoveDirectory { .. }
            | Self::LowerRank { .. }
            | Self::RequireOwner { .. }
            | Self::RequirePath { .. }
            | Self::RequireAttributes { .. }
            | Self::RequireUnused { .. }
            | Self::RequireUnmoved { .. }
            | Self::RecordUse { .. }
            | Self::RecordPurge { .. }
            | Self::RequireUnchanged { .. }
            | Self::ChangeFileLocks { .. }
            | Self::SetQueueEntry { .. } => [None, None],
        }
    }
}

impl Inode {
    /// Returns whether all that a client reads of the inode changes only through an action.
    #[inline]
    pub fn is_leasable(&self) -> bool {
        self.link_count > 0
            && self.get_data().is_none_or(|data| data.lease.sharing == Sharing::None)
    }

    pub fn create_grant(&self, id: InodeId, includes_state: bool) -> Grant {
        let extension = self.extension.as_ref().map(|extension| {
            Box::new(LeasedFileExtension {
                is_immutable: self.check_mutable().is_err(),
                acls: copy_acls(self.get_acls()),
                symlink_target: extension.symlink_target.clone(),
                xattrs: copy_small_xattrs(&extension.xattrs),
                state: (includes_state && extension.data.is_some()).then(|| self.get_file_state()),
            })
        });
        Grant::File(LeasedFile { attributes: self.get_attributes(id), extension })
    }
}

impl Stripe {
    pub fn get_header(&self) -> StripeHeader {
        StripeHeader {
            attributes: self.get_attributes(),
            is_modify_time_explicit: self.is_modify_time_explicit,
            version: self.version,
            time_offsets: self.time_offsets,
        }
    }

    /// Returns the grant of the directory's inode by `shard`, which holds this stripe.
    pub fn create_inode_grant(&self, shard: ShardId) -> Grant {
        let is_owner_shard = Node::Directory(self.handle).get_owner_shards().contains(shard);
        Grant::Directory {
            inode: self.handle.inode,
            permissions: self.permissions,
            xattrs: copy_small_xattrs(&self.xattrs).filter(|_| is_owner_shard),
            acls: copy_acls(self.get_acls()),
        }
    }

    /// The client learns the entries of a stripe that is not inline from the pages of a listing.
    pub fn create_grant(&self) -> Grant {
        let entries = self.inline_entries.iter().flatten();
        Grant::Stripe {
            header: self.get_header(),
            base_version: self.version,
            entries: entries.map(|entry| (entry.name.clone(), Some(entry.node))).collect(),
        }
    }

    /// Returns the grant of the stripe as it will be once the transaction `id` has applied `actions`.
    pub fn predict_grant<'a>(
        &self,
        actions: impl Iterator<Item = &'a Action>,
        id: TransactionId,
        time: Timestamp,
    ) -> Grant {
        let mut stripe = Self {
            xattrs: Xattrs::default(),
            reserved: None,
            last_use: None,
            inline_entries: None,
            ..*self
        };
        let mut entries = Vec::new();
        for action in actions {
            match action {
                Action::SetEntry { directory, name, old, new, .. }
                    if directory.inode == self.handle.inode && old != new =>
                {
                    stripe.record_entry_change(*old, *new, id, time);
                    entries.push((name.clone(), *new));
                }
                Action::RaiseChangeTime { inode, .. } if *inode == self.handle.inode => {
                    stripe.record_change(id, time)
                }
                _ => {}
            }
        }
        let mut header = stripe.get_header();
        header.attributes.has_acl = self.get_acls().access.is_some();
        Grant::Stripe { header, base_version: self.version, entries }
    }
}
