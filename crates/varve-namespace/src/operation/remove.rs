//! unlink and rmdir.

use varve_proto::{ChangeOutput, DirectoryHandle, Errno, Name, Node};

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
}

/// Checks the type of an inode that is removed or replaced.
pub(super) fn check_type(node: &Node, is_directory_expected: bool) -> Result<(), Errno> {
    match (node.is_directory(), is_directory_expected) {
        (true, false) => Err(Errno::EISDIR),
        (false, true) => Err(Errno::ENOTDIR),
        _ => Ok(()),
    }
}
