//! link.
//!
//! A hard link names its source by inode or by entry. By entry, it holds that entry until the outcome,
//! and links only a file whose owner shard is the coordinator, so both forms have the same
//! participants. For any other source it changes nothing and returns the inode, which the client then
//! links.

use varve_proto::{
    ChangeOutput, DirectoryHandle, Errno, FileHandle, LinkSource, Name, NewFile, Node,
};

use super::PlanResult;
use super::remove::check_type;
use crate::Action;
use crate::planner::{EntryState, Planner};

impl<'a> Planner<'a> {
    pub(super) fn plan_link(
        &mut self,
        source: &'a LinkSource,
        target @ (parent, name): (&DirectoryHandle, &'a Name),
        replaces_file: bool,
    ) -> PlanResult {
        let check_target = |entry: EntryState| match entry.node {
            Some(_) if !replaces_file => Err(Errno::EEXIST),
            _ => Ok(entry),
        };
        match source {
            LinkSource::File(file) => {
                let entry = check_target(self.read_entry(parent, name)?.0)?;
                self.add_link_steps(*file, target, entry)
            }
            // The participants are the same: the file's owner shard and the target entry's shards.
            LinkSource::Entry(source_parent, source_name) => {
                let shard = self.get_shard();
                let node = self.read_entry(source_parent, source_name)?.0.node;
                let node = node.ok_or(Errno::ENOENT)?;
                // A step, because a shard keeps locked only the keys that the record names.
                let check = Action::create_entry_check(*source_parent, source_name, Some(node));
                let file = match node {
                    Node::File(file) if file.inode.get_owner_shard() == shard => file,
                    _ => {
                        // Other shards may check the preconditions, while the entry must not change.
                        if self.has_steps() {
                            self.add_step(shard.into(), check)?;
                        }
                        return Ok(ChangeOutput::SourceFound { node });
                    }
                };
                let entry =
                    check_target(self.read_target((source_parent, source_name), node, target)?)?;
                self.add_step(shard.into(), check)?;
                self.add_link_steps(file, target, entry)
            }
            LinkSource::Symlink(contents) => {
                let old_state = self.read_entry(parent, name)?;
                let entry = check_target(old_state.0)?;
                let file = NewFile::Symlink { target: contents.clone() };
                let output = self.add_create_steps(parent, name, old_state, &file, 0o777)?;
                self.release_replaced_file(entry)?;
                Ok(output)
            }
        }
    }

    fn add_link_steps(
        &mut self,
        file: FileHandle,
        (parent, name): (&DirectoryHandle, &Name),
        old_entry: EntryState,
    ) -> PlanResult {
        self.set_entry(parent, name, old_entry, Some(Node::File(file)))?;
        if old_entry.node != Some(Node::File(file)) {
            self.add_step(file.inode.get_owner_shard().into(), Action::AddLink { file })?;
            self.release_replaced_file(old_entry)?;
        }
        Ok(ChangeOutput::Done)
    }

    fn release_replaced_file(&mut self, entry: EntryState) -> PlanResult<()> {
        let Some(replaced) = entry.node else { return Ok(()) };
        check_type(&replaced, false)?;
        self.release_node(replaced)
    }
}
