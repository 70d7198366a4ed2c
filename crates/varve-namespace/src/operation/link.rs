//! link.

use varve_proto::{ChangeOutput, DirectoryHandle, FileHandle, Name, Node};

use super::PlanResult;
use crate::Action;
use crate::planner::{EntryState, Planner};

impl Planner<'_> {
    pub(super) fn plan_link(
        &mut self,
        file: FileHandle,
        parent: &DirectoryHandle,
        name: &Name,
    ) -> PlanResult {
        self.require_absent(parent, name)?;
        self.set_entry(parent, name, EntryState::default(), Some(Node::File(file)))?;
        self.add_step(file.inode.get_home().into(), Action::AddLink { file })?;
        Ok(ChangeOutput::Done)
    }
}
