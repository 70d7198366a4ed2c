//! unlink and rmdir.

use varve_proto::{ChangeOutput, DirectoryHandle, Errno, InodeId, Name, Node};

use super::PlanResult;
use crate::planner::Planner;

impl Planner<'_> {
    pub(super) fn plan_remove(
        &mut self,
        parent: &DirectoryHandle,
        name: &Name,
        is_rmdir: bool,
    ) -> PlanResult {
        let (entry, _) = self.read_entry(parent, name)?;
        let node = entry.node.ok_or(Errno::ENOENT)?;
        self.set_entry(parent, name, entry, None)?;
        check_type(&node, is_rmdir)?;
        self.release_node(node)?;
        Ok(ChangeOutput::Done)
    }

    pub(super) fn plan_conditional_remove(
        &mut self,
        parent: &DirectoryHandle,
        name: &Name,
        expected_node: Option<Node>,
        expected_grandparent: Option<InodeId>,
    ) -> PlanResult {
        let (entry, _) = self.read_entry(parent, name)?;
        let is_moved = match expected_grandparent {
            Some(expected) => self.read_parent(parent)?.is_some_and(|actual| actual != expected),
            None => false,
        };
        if is_moved || expected_node.is_some_and(|node| entry.node != Some(node)) {
            return Err(Errno::ENOENT.into());
        }
        self.plan_remove(parent, name, expected_node.is_some_and(|node| node.is_directory()))
    }
}

/// Checks the type of an inode that is removed or replaced.
pub(super) fn check_type(node: &Node, is_directory_expected: bool) -> Result<(), Errno> {
    match (node.is_directory(), is_directory_expected) {
        (true, false) => Err(Errno::EISDIR),
        (false, true) => Err(Errno::ENOTDIR),
        _ => Ok(()),
    }
}
