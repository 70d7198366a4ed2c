//! rename with `RENAME_EXCHANGE`. Both entries must exist, and may name inodes of any two types.

use varve_proto::{ChangeOutput, DirectoryHandle, Errno, Name};

use super::PlanResult;
use crate::planner::Planner;

impl<'a> Planner<'a> {
    pub(super) fn plan_exchange(
        &mut self,
        source_key @ (source_parent, source_name): (&DirectoryHandle, &'a Name),
        target_key @ (target_parent, target_name): (&DirectoryHandle, &'a Name),
    ) -> PlanResult {
        let (source, _) = self.read_entry(source_parent, source_name)?;
        let source_node = source.node.ok_or(Errno::ENOENT)?;
        // A remote target is first assumed absent. The vote on that `ENOENT` reports its value.
        let target = self.read_target(source_key, source_node, target_key)?;
        let target_node = target.node.ok_or(Errno::ENOENT)?;

        self.set_entry(source_parent, source_name, source, Some(target_node))?;
        self.set_entry(target_parent, target_name, target, Some(source_node))?;
        if source_node == target_node {
            return Ok(ChangeOutput::Done);
        }
        if source_parent.inode != target_parent.inode {
            let hints = self.context.hints;
            self.move_node(source_node, target_parent, hints.target_parent_rank)?;
            self.move_node(target_node, source_parent, hints.source_parent_rank)?;
        }
        self.raise_change_time(source_node)?;
        self.raise_change_time(target_node)?;
        Ok(ChangeOutput::Done)
    }
}
