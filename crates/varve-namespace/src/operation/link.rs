//! link.

use varve_proto::{ChangeOutput, DirectoryHandle, Errno, FileHandle, Name, NewFile, NewLink, Node};

use super::PlanResult;
use super::remove::check_type;
use crate::Action;
use crate::planner::{EntryState, Planner};

impl<'a> Planner<'a> {
    pub(super) fn plan_link(
        &mut self,
        file: FileHandle,
        parent: &DirectoryHandle,
        name: &Name,
    ) -> PlanResult {
        self.require_absent(parent, name)?;
        self.add_link_steps(file, parent, name, EntryState::default())
    }

    pub(super) fn plan_replacing_link(
        &mut self,
        parent: &DirectoryHandle,
        name: &Name,
        link: &NewLink,
    ) -> PlanResult {
        let old_state @ (entry, _) = self.read_entry(parent, name)?;
        let output = match *link {
            NewLink::Hard(file) if entry.node == Some(Node::File(file)) => {
                self.set_entry(parent, name, entry, entry.node)?;
                return Ok(ChangeOutput::Done);
            }
            NewLink::Hard(file) => self.add_link_steps(file, parent, name, entry)?,
            NewLink::Symbolic(ref target) => {
                let file = NewFile::Symlink { target: target.clone() };
                self.add_create_steps(parent, name, old_state, &file, 0o777)?
            }
        };
        if let Some(replaced) = entry.node {
            check_type(&replaced, false)?;
            self.release_node(replaced)?;
        }
        Ok(output)
    }

    /// The participants are those of `plan_link`: the file's owner shard and the target entry's shards.
    pub(super) fn plan_entry_link(
        &mut self,
        source @ (source_parent, source_name): (&DirectoryHandle, &'a Name),
        target @ (target_parent, target_name): (&DirectoryHandle, &'a Name),
    ) -> PlanResult {
        let shard = self.get_shard();
        let node = self.read_entry(source_parent, source_name)?.0.node.ok_or(Errno::ENOENT)?;
        let file = match node {
            Node::File(file) if file.inode.get_owner_shard() == shard => file,
            _ => return Ok(ChangeOutput::SourceFound { node }),
        };
        if self.read_target(source, node, target)?.node.is_some() {
            return Err(Errno::EEXIST.into());
        }
        // A step, because a restarted shard locks only the keys that the record names.
        let source_check = Action::create_entry_check(*source_parent, source_name, Some(node));
        self.add_step(shard.into(), source_check)?;
        self.add_link_steps(file, target_parent, target_name, EntryState::default())
    }

    fn add_link_steps(
        &mut self,
        file: FileHandle,
        parent: &DirectoryHandle,
        name: &Name,
        old_entry: EntryState,
    ) -> PlanResult {
        self.set_entry(parent, name, old_entry, Some(Node::File(file)))?;
        self.add_step(file.inode.get_owner_shard().into(), Action::AddLink { file })?;
        Ok(ChangeOutput::Done)
    }
}
