//! rename. The shard of the source entry coordinates, so only the target entry can be unknown.

use varve_proto::{ChangeOutput, DirectoryHandle, Errno, Name, Node, RenameMode};

use super::PlanResult;
use super::remove::check_type;
use crate::planner::Planner;
use crate::{Action, PlanError};

impl<'a> Planner<'a> {
    pub(super) fn plan_rename(
        &mut self,
        (source_parent, source_name): (&DirectoryHandle, &'a Name),
        (target_parent, target_name): (&DirectoryHandle, &'a Name),
        mode: RenameMode,
    ) -> PlanResult {
        let (source, _) = self.read_entry(source_parent, source_name)?;
        let node = source.node.ok_or(Errno::ENOENT)?;
        let target =
            self.read_target((source_parent, source_name), node, (target_parent, target_name))?;

        if target.node.is_some() && mode == RenameMode::NoReplace {
            return Err(Errno::EEXIST.into());
        }
        let replaced_inode = target.node.filter(|&it| it != node).map(|it| it.get_inode());
        if matches!(mode, RenameMode::ReplaceDirectory(inode) if replaced_inode != Some(inode)) {
            return Err(Errno::ESTALE.into());
        }
        if target.node == source.node {
            // POSIX leaves both names in place.
            self.set_entry(source_parent, source_name, source, source.node)?;
            self.set_entry(target_parent, target_name, target, target.node)?;
            return Ok(ChangeOutput::Done);
        }
        self.set_entry(source_parent, source_name, source, None)?;
        self.set_entry(target_parent, target_name, target, Some(node))?;
        if let Some(replaced) = target.node {
            check_type(&replaced, node.is_directory())?;
            self.release_node(replaced)?;
        }
        if source_parent.inode != target_parent.inode {
            self.move_node(node, target_parent, self.context.hints.target_parent_rank)?;
        }
        self.raise_change_time(node)?;
        Ok(ChangeOutput::Done)
    }

    /// Adds the step for an inode that gets another name.
    pub(super) fn raise_change_time(&mut self, node: Node) -> Result<(), PlanError> {
        let action =
            Action::RaiseChangeTime { inode: node.get_inode(), is_directory: node.is_directory() };
        self.add_step(node.get_owner_shards(), action)
    }

    /// Adds the step for an inode that moves to `parent`, whose rank is at most `parent_rank`.
    pub(super) fn move_node(
        &mut self,
        node: Node,
        parent: &DirectoryHandle,
        parent_rank: Option<i64>,
    ) -> Result<(), PlanError> {
        let Node::Directory(directory) = node else { return Ok(()) };
        // The step of the entry in `parent` checks the handle, and with it this bound.
        let parent_rank_bound = parent_rank.unwrap_or(i64::MAX).min(parent.initial_rank);
        let action = Action::MoveDirectory { directory, parent: parent.inode, parent_rank_bound };
        self.add_step(node.get_owner_shards(), action)
    }
}
