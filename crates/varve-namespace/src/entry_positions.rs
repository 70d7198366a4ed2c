//! Keeps [`Inode::positions`], by which a comparison of snapshots names a file without a scan.
//!
//! Each transaction that changes a file's entry also changes its inode, and the owner shard's record
//! has all steps. So the positions need no step, lock or message of their own.

use varve_proto::limits::MAX_LINK_COUNT;
use varve_proto::{EntryPosition, InodeId, Node};

use crate::cache::InodeKey;
use crate::{Action, Inode, Namespace, Step};

/// A file that gets more links forgets its positions.
const MAX_POSITION_COUNT: u32 = 16;

impl Inode {
    /// Returns the link count up to which concurrent changes of links commute.
    #[inline]
    pub(crate) fn get_commuting_link_count(&self) -> u32 {
        if self.positions.is_empty() { MAX_LINK_COUNT } else { MAX_POSITION_COUNT }
    }

    #[inline]
    fn update_positions(&mut self, id: InodeId, steps: &[Step]) {
        let is_own = |node: &Option<Node>| node.is_some_and(|it| it.get_inode() == id);
        let changes = steps.iter().filter_map(|step| match &step.action {
            Action::SetEntry { directory, name, old, new, .. } if old != new => {
                Some((EntryPosition::new(directory.inode, name), is_own(old), is_own(new)))
            }
            _ => None,
        });
        // Removals come first, so that a renamed file needs no allocation.
        for (position, ..) in changes.clone().filter(|(_, is_removed, _)| *is_removed) {
            self.positions.retain(|it| *it != position);
        }
        for (position, ..) in changes.filter(|(.., is_added)| *is_added) {
            if let Err(index) = self.positions.binary_search(&position) {
                self.positions.insert(index, position);
            }
        }
        if self.positions.len() != self.link_count as usize || self.link_count > MAX_POSITION_COUNT
        {
            self.positions = Default::default();
        }
    }
}

impl Namespace {
    /// Follows [`Self::apply_action`] of `action`, whose transaction has `steps`.
    #[inline]
    pub fn update_entry_positions(&mut self, action: &Action, steps: &[Step]) {
        let id = match action {
            Action::AddLink { file } | Action::DropLink { file } => file.inode,
            Action::RaiseChangeTime { inode, is_directory: false } => *inode,
            _ => return,
        };
        let Ok(Some(inode)) = self.cache.get_value(InodeKey(id)) else { return };
        // A record of an earlier format must have the effect that it had on the other replicas.
        let is_first_link = inode.link_count == 1 && matches!(action, Action::AddLink { .. });
        if !inode.positions.is_empty() || is_first_link {
            self.cache.get_value_mut(InodeKey(id)).update_positions(id, steps);
        }
    }
}
