//! Preconditions of actions.

use serde::{Deserialize, Serialize};
use varve_proto::limits::MAX_LINK_COUNT;
use varve_proto::{
    ACCESS_EXECUTE, ACCESS_READ, ACCESS_WRITE, Credentials, Errno, FileKind, MODE_SETGID,
    MODE_SETUID, Node,
};
use varve_txn::{LockMode, LockSet};

use crate::cache::{InodeKey, StripeKey};
use crate::{Action, Inode, Namespace, ReadError, Step, StoreKey, get_inode_lock};

/// Why a precondition does not hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum PreconditionFailure {
    Errno(Errno),
    /// The entry is not the one planned, or the plan lacks the sticky directory's owner check.
    EntryDiffers {
        found: Option<Node>,
        is_owner_required: bool,
    },
    /// The moved directory's rank is not above its new parent's.
    RankTooLow {
        rank: i64,
    },
    /// A step that was expected to fail did not fail that way.
    FailureDiffers,
}

#[derive(Debug, Clone, Copy)]
pub struct ValidationContext<'a> {
    pub caller: &'a Credentials,
    /// Free space is below the reserve, so growth is refused.
    pub is_full: bool,
    /// fsck may change the entries of an immutable directory.
    pub is_repair: bool,
}

impl ValidationContext<'_> {
    pub(crate) fn check_space(&self) -> Result<(), Errno> {
        if self.is_full { Err(Errno::ENOSPC) } else { Ok(()) }
    }
}

/// Linux's `fs.protected_hardlinks` rule. A link keeps a file from being freed, and gives it a path
/// that a privileged program may trust.
fn check_link_source(caller: &Credentials, inode: &Inode) -> Result<(), Errno> {
    const EXECUTABLE_SETGID: u16 = MODE_SETGID | 0o010;
    let file = &inode.permissions;
    let is_linkable_by_others = inode.kind == FileKind::Regular
        && file.mode & MODE_SETUID == 0
        && file.mode & EXECUTABLE_SETGID != EXECUTABLE_SETGID
        && inode.check_access(caller, ACCESS_READ | ACCESS_WRITE).is_ok();
    if is_linkable_by_others { Ok(()) } else { file.check_owner(caller) }
}

impl Namespace {
    /// Adds the locks that `action` needs in the current state.
    ///
    /// Changes of one link count share its lock while the count stays from 1 to `MAX_LINK_COUNT`,
    /// whichever of them commit. No outcome can then change another's precondition or effect.
    #[inline]
    pub fn add_locks(&mut self, action: &Action, locks: &mut LockSet) {
        action.add_locks(locks);
        if let Action::AddLink { file } | Action::DropLink { file } = action
            && let Ok(inode) = self.get_inode(*file)
        {
            let (link_count, max_count) = (inode.link_count, inode.get_commuting_link_count());
            let max_holder_count =
                link_count.saturating_sub(1).min(max_count.saturating_sub(link_count));
            locks.insert(get_inode_lock(file.inode), LockMode::Escrow { max_holder_count });
        }
    }

    /// Returns the failure of `step`, if any, or the key to load first.
    #[inline]
    pub fn validate_step(
        &mut self,
        step: &Step,
        context: ValidationContext<'_>,
    ) -> Result<Option<PreconditionFailure>, StoreKey> {
        let failure = match self.validate_action(&step.action, context) {
            Ok(failure) => failure,
            Err(ReadError::Errno(errno)) => Some(PreconditionFailure::Errno(errno)),
            Err(ReadError::Miss(key)) => return Err(key),
        };
        Ok(match step.expected_errno {
            None => failure,
            Some(errno) => (failure != Some(PreconditionFailure::Errno(errno)))
                .then_some(PreconditionFailure::FailureDiffers),
        })
    }

    fn validate_action(
        &mut self,
        action: &Action,
        context: ValidationContext<'_>,
    ) -> Result<Option<PreconditionFailure>, ReadError> {
        let caller = context.caller;
        match action {
            Action::SetEntry { directory, name, old, new, is_owner_required: has_owner_check } => {
                let (found, permissions) = self.find_entry(caller, directory, name)?;
                let is_owner_required = found.is_some() && permissions.restricts_removal(caller);
                if found != *old || (old != new && is_owner_required != *has_owner_check) {
                    return Ok(Some(PreconditionFailure::EntryDiffers {
                        found,
                        is_owner_required,
                    }));
                }
                if old != new {
                    let stripe = self.get_stripe(directory)?;
                    if !context.is_repair {
                        stripe.check_mutable()?;
                    }
                    // One entry of an access control list must grant both.
                    stripe.check_access(caller, ACCESS_WRITE | ACCESS_EXECUTE)?;
                }
                // A damaged count must not make a committed record inapplicable.
                if let Some(old) = old
                    && Some(*old) != *new
                {
                    self.get_stripe(directory)?.check_counts(*old).map_err(|_| Errno::EIO)?;
                }
                if old.is_none() && new.is_some() {
                    context.check_space()?;
                }
            }
            Action::AddLink { file } => {
                let inode = self.get_inode(*file)?;
                inode.check_mutable()?;
                match inode.link_count {
                    0 if !inode.is_linkable() => return Err(Errno::ENOENT.into()),
                    MAX_LINK_COUNT.. => return Err(Errno::EMLINK.into()),
                    _ => check_link_source(caller, inode)?,
                }
            }
            Action::DropLink { file } => {
                let inode = self.get_inode(*file)?;
                if inode.link_count == 0 {
                    return Err(Errno::ENOENT.into());
                }
                inode.check_mutable()?;
            }
            Action::CreateDirectory(_)
            | Action::CreateDirectoryWithPolicy(..)
            | Action::CreateDirectoryWithFields(..) => context.check_space()?,
            Action::RemoveDirectory { directory } => {
                let stripe = self.get_stripe(directory)?;
                stripe.check_mutable()?;
                if stripe.entry_count != 0 {
                    return Err(Errno::ENOTEMPTY.into());
                }
            }
            Action::MoveDirectory { directory, parent_rank_bound, .. } => {
                self.get_stripe(directory)?.check_access(caller, ACCESS_WRITE)?;
                let rank = self.get_position(directory.inode)?.rank;
                if rank <= *parent_rank_bound {
                    return Ok(Some(PreconditionFailure::RankTooLow { rank }));
                }
            }
            Action::LowerRank { directory, parent, .. } => {
                if self.get_position(*directory)?.parent != *parent {
                    return Err(Errno::ESTALE.into());
                }
            }
            Action::RequirePath { path, directory } => self.validate_path(path, *directory)?,
            Action::RequireAttributes { file, filter } => {
                self.validate_attributes(*file, filter)?
            }
            Action::RequireUnused { file, since } => self.validate_unused(*file, *since)?,
            Action::RequireUnchanged { directory, since } => {
                self.validate_unchanged(*directory, *since)?
            }
            Action::RequireUnmoved { directories, since } => {
                self.validate_unmoved(directories, *since)?
            }
            // Every rename has this step for each inode that it moves.
            Action::RaiseChangeTime { inode, is_directory: true } => {
                self.cache.get_value(StripeKey(*inode))?.map_or(Ok(()), |it| it.check_mutable())?
            }
            Action::RaiseChangeTime { inode, is_directory: false } => {
                self.cache.get_value(InodeKey(*inode))?.map_or(Ok(()), Inode::check_mutable)?
            }
            Action::CorrectUsage(correction) => {
                if correction.revision != self.usage.revision {
                    return Err(Errno::ESTALE.into());
                }
            }
            Action::Repair(repair) => self.validate_repair(repair)?,
            Action::RequireOwner { node } => {
                self.get_permissions(node)?.check_sticky_removal(caller)?
            }
            // The coordinator has checked these against its own stripe, under the same lock.
            // Another stripe is missing only in a damaged cluster.
            Action::SetDirectoryAttributes { directory, .. }
            | Action::SetDirectoryFields { directory, .. }
            | Action::SetDirectoryAcls { directory, .. }
            | Action::FoldTimeOffsets { directory, .. }
            | Action::RecordPurge { directory }
            | Action::SetDirectoryXattrs { directory, .. } => {
                self.cache.get_value(StripeKey(*directory))?.ok_or(Errno::EIO)?;
            }
            Action::PutInode { .. }
            | Action::RequireEpoch(_)
            | Action::RecordUse { .. }
            | Action::ChangeFileLocks { .. }
            | Action::SetQueueEntry { .. }
            | Action::RemoveInode { .. } => {}
        }
        Ok(None)
    }
}
