//! What `apply_action` asserts. Validation and locks ensure it on a live shard, but replay has
//! only the log and the store, either of which may be damaged.

use varve_proto::{InodeId, Name, Node};

use crate::cache::{InodeKey, StripeKey};
use crate::{Action, Namespace, Repair, StoreKey, Stripe};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ApplyError {
    #[error("the key {0:?} is absent")]
    MissingKey(StoreKey),
    #[error("directory {0} has no parent link on this shard")]
    MissingParentLink(InodeId),
    #[error("the change of inode {inode} takes {counter} out of its range")]
    CounterOverflow { inode: InodeId, counter: &'static str },
}

fn check_counter(
    is_in_range: bool,
    inode: InodeId,
    counter: &'static str,
) -> Result<(), ApplyError> {
    if is_in_range { Ok(()) } else { Err(ApplyError::CounterOverflow { inode, counter }) }
}

impl Stripe {
    /// Fails if the stripe's counts do not include the entry `old`.
    #[inline]
    pub(crate) fn check_counts(&self, old: Node) -> Result<(), ApplyError> {
        check_counter(self.entry_count > 0, self.handle.inode, "entry_count")?;
        check_counter(
            !old.is_directory() || self.subdirectory_count > 0,
            self.handle.inode,
            "subdirectory_count",
        )
    }

    fn lacks_inline_entry(&self, name: &Name) -> bool {
        self.inline_entries
            .as_ref()
            .is_some_and(|entries| entries.iter().all(|entry| entry.name != *name))
    }
}

impl Namespace {
    /// The modified key of `action` must be cached.
    pub fn check_applicable(&mut self, action: &Action) -> Result<(), ApplyError> {
        match action {
            Action::SetEntry { old, new, .. } if old == new => Ok(()),
            Action::SetEntry { directory, name, old, .. } => {
                let stripe = self.require_stripe(directory.inode)?;
                let Some(old) = old else { return Ok(()) };
                if stripe.lacks_inline_entry(name) {
                    return Err(ApplyError::MissingKey(StoreKey::Entry(
                        directory.inode,
                        name.clone(),
                    )));
                }
                stripe.check_counts(*old)
            }
            Action::AddLink { file } => check_counter(
                self.require_link_count(file.inode)? < u32::MAX,
                file.inode,
                "link_count",
            ),
            Action::DropLink { file } => {
                let link_count = self.require_link_count(file.inode)?;
                check_counter(link_count > 0, file.inode, "link_count")?;
                check_counter(
                    link_count > 1 || self.counts.file_count > 0,
                    file.inode,
                    "file_count",
                )
            }
            Action::RemoveDirectory { directory }
                if directory.inode.get_owner_shard() == self.shard =>
            {
                check_counter(self.counts.directory_count > 0, directory.inode, "directory_count")
            }
            Action::MoveDirectory { directory, .. } => self.require_parent_link(directory.inode),
            Action::LowerRank { directory, .. } => self.require_parent_link(*directory),
            Action::SetDirectoryAttributes { directory, .. }
            | Action::SetDirectoryFields { directory, .. }
            | Action::SetDirectoryAcls { directory, .. }
            | Action::FoldTimeOffsets { directory, .. }
            | Action::RecordPurge { directory }
            | Action::SetDirectoryXattrs { directory, .. } => {
                self.require_stripe(*directory).map(drop)
            }
            Action::ChangeFileLocks { id, change } => {
                let locks = self.file_locks.compute_locks(*id, change.holder, &change.request);
                check_counter(locks.is_ok(), *id, "a lock or the count of locks")
            }
            Action::Repair(repair) => match **repair {
                Repair::SetCounts { .. } | Repair::SetParent { .. } => {
                    self.require_stripe(repair.get_inode()).map(drop)
                }
                Repair::SetLinkCount { file, .. } => self.require_link_count(file.inode).map(drop),
                _ => Ok(()),
            },
            _ => Ok(()),
        }
    }

    fn require_stripe(&mut self, directory: InodeId) -> Result<&Stripe, ApplyError> {
        let stripe = self.cache.get_value(StripeKey(directory)).map_err(ApplyError::MissingKey)?;
        Ok(stripe.ok_or(ApplyError::MissingKey(StoreKey::Stripe(directory)))?)
    }

    fn require_parent_link(&mut self, directory: InodeId) -> Result<(), ApplyError> {
        let link = self
            .require_stripe(directory)?
            .position
            .ok_or(ApplyError::MissingParentLink(directory))?;
        check_counter(link.move_count < u64::MAX, directory, "move_count")
    }

    fn require_link_count(&mut self, id: InodeId) -> Result<u32, ApplyError> {
        let inode = self.cache.get_value(InodeKey(id)).map_err(ApplyError::MissingKey)?;
        Ok(inode.ok_or(ApplyError::MissingKey(StoreKey::Inode(id)))?.link_count)
    }
}
