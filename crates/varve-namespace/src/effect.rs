//! What a shard's present keys show about an action whose outcome it has forgotten.

use serde::{Deserialize, Serialize};
use varve_proto::{InodeId, Timestamp};

use crate::cache::{InodeKey, StripeKey};
use crate::{Action, Namespace, ReadError, StoreKey, Stripe};

/// Of the effects of several actions, the greatest stands for their transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Effect {
    /// The action leaves no trace.
    Unknown,
    /// The keys agree with the action, but another change may have had that result.
    Plausible,
    /// The action was not applied, or a later change has reverted it.
    Absent,
    /// The keys have a result that only this operation produces.
    Present,
}

impl Namespace {
    /// `time` is that of the action's transaction. Fails with the key to load first.
    pub fn find_effect(&mut self, action: &Action, time: Timestamp) -> Result<Effect, StoreKey> {
        let (is_visible, effect) = match action {
            Action::SetEntry { directory, name, old, new, .. } if old != new => {
                let found = match self.find_checked_entry(directory, name, |_| Ok(())) {
                    Ok((found, _)) => found,
                    Err(ReadError::Errno(_)) => None,
                    Err(ReadError::Miss(key)) => return Err(key),
                };
                match new {
                    Some(_) => (found == *new, Effect::Present),
                    None => (found != *old, Effect::Plausible),
                }
            }
            Action::CreateDirectory(directory)
            | Action::CreateDirectoryWithPolicy(directory, _)
            | Action::CreateDirectoryWithFields(directory, ..) => {
                (self.has_inode(directory.handle.inode, true)?, Effect::Present)
            }
            Action::RemoveDirectory { directory } => {
                (!self.has_inode(directory.inode, true)?, Effect::Present)
            }
            Action::MoveDirectory { directory, parent, .. } => {
                let has_parent = |it: &Stripe| it.position.is_some_and(|it| it.parent == *parent);
                (self.test_stripe(directory.inode, has_parent)?, Effect::Plausible)
            }
            Action::SetDirectoryAttributes { directory, changes } => {
                let has_changes = |stripe: &Stripe| {
                    (stripe.permissions, stripe.default_stripe_count)
                        == (changes.permissions, changes.default_stripe_count)
                        && stripe.times.change >= time
                };
                (self.test_stripe(*directory, has_changes)?, Effect::Plausible)
            }
            Action::SetDirectoryFields { directory, fields }
            | Action::SetDirectoryAcls { directory, fields, .. } => {
                let fields = fields.clone().into_stored();
                (self.test_stripe(*directory, |it| it.reserved == fields)?, Effect::Plausible)
            }
            Action::SetDirectoryXattrs { directory, xattrs } => {
                (self.test_stripe(*directory, |it| it.xattrs == *xattrs)?, Effect::Plausible)
            }
            Action::RaiseChangeTime { inode, is_directory: true } => {
                (self.test_stripe(*inode, |it| it.move_time >= time)?, Effect::Plausible)
            }
            Action::AddLink { file } | Action::DropLink { file } => {
                (self.has_changed_since(file.inode, time)?, Effect::Plausible)
            }
            Action::RaiseChangeTime { inode, is_directory: false } => {
                (self.has_changed_since(*inode, time)?, Effect::Plausible)
            }
            _ => return Ok(Effect::Unknown),
        };
        Ok(if is_visible { effect } else { Effect::Absent })
    }

    fn test_stripe(
        &mut self,
        directory: InodeId,
        condition: impl FnOnce(&Stripe) -> bool,
    ) -> Result<bool, StoreKey> {
        Ok(self.cache.get_value(StripeKey(directory))?.is_some_and(|stripe| condition(stripe)))
    }

    /// A file that is gone has changed.
    fn has_changed_since(&mut self, file: InodeId, time: Timestamp) -> Result<bool, StoreKey> {
        Ok(self.cache.get_value(InodeKey(file))?.is_none_or(|inode| inode.times.change >= time))
    }
}
