//! One module for each change.

mod change_copies;
mod change_data;
mod change_xattr;
mod commit_contents;
mod create;
mod exchange;
mod link;
mod mkdir;
mod preserve_contents;
mod remove;
mod rename;
mod set_acl;
mod set_attributes;
mod set_field;
mod set_lock;
pub(crate) mod write_loss;

use varve_proto::{
    Change, ChangeOutput, DirectoryHandle, Errno, InodeId, InodeUpdate, Name, Node, RenameMode,
    SNAPSHOT_DIRECTORY_NAME, XattrChange, is_acl_xattr, is_field_xattr,
};

use crate::PlanError;
use crate::planner::Planner;

pub(crate) type PlanResult<T = ChangeOutput> = Result<T, PlanError>;

impl<'a> Planner<'a> {
    #[inline]
    pub(crate) fn plan_operation(&mut self, change: &'a Change) -> PlanResult {
        if let Some(preconditions) = change.get_preconditions()
            && let Some((parent, name)) = change.list_entries().next()
        {
            self.require_preconditions(parent, name, preconditions)?;
        }
        let is_reserved = |(parent, name): (&DirectoryHandle, &Name)| {
            parent.inode == InodeId::ROOT && name.as_bytes() == SNAPSHOT_DIRECTORY_NAME.as_bytes()
        };
        if !matches!(change, Change::Remove { .. } | Change::RemoveFiles { .. })
            && change.list_entries().last().is_some_and(is_reserved)
        {
            // An entry from an earlier version still gives `EEXIST`.
            return self.plan_steps(change).and(Err(Errno::EROFS.into()));
        }
        self.plan_steps(change)
    }

    #[inline]
    fn plan_steps(&mut self, change: &'a Change) -> PlanResult {
        match change {
            Change::Create { parent, name, file, mode } => {
                self.plan_create(parent, name, file, *mode)
            }
            Change::Mkdir { parent, name, mode, layout } => {
                self.plan_mkdir(parent, name, *mode, *layout)
            }
            Change::Link { source, parent, name, replaces_file, .. } => {
                self.plan_link(source, (parent, name), *replaces_file)
            }
            Change::Remove { parent, name, is_directory, .. } => {
                self.plan_remove(parent, name, *is_directory)
            }
            Change::RemoveFiles { parent, names, path, unused_since } => {
                self.plan_file_removals(parent, names, path, *unused_since)
            }
            Change::Rename {
                source_parent, source_name, target_parent, target_name, mode, ..
            } => {
                let (source, target) = ((source_parent, source_name), (target_parent, target_name));
                match mode {
                    RenameMode::Exchange => self.plan_exchange(source, target),
                    _ => self.plan_rename(source, target, *mode),
                }
            }
            Change::Data { inode, change } => self.plan_change_data(*inode, change),
            Change::SetAttributes { node, changes } => {
                self.plan_set_attributes(node, changes, None)
            }
            Change::ChangeXattr { node, name, change } => self.plan_xattr(node, name, change),
            Change::UpdateInode { node, update, path } => {
                let output = match update {
                    InodeUpdate::Attributes(changes) => {
                        self.plan_set_attributes(node, changes, None)
                    }
                    InodeUpdate::Xattr(name, change) => self.plan_xattr(node, name, change),
                }?;
                if self.has_steps() {
                    self.require_path(node.get_inode(), path)?;
                }
                Ok(output)
            }
        }
    }

    fn plan_xattr(&mut self, node: &Node, name: &[u8], change: &XattrChange) -> PlanResult {
        if is_field_xattr(name) {
            self.plan_set_field(node, name, change)
        } else if is_acl_xattr(name) {
            self.plan_set_acl(node, name, change)
        } else {
            self.plan_change_xattr(node, name, change)
        }
    }
}
