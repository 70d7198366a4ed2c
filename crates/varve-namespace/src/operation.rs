//! One module for each change.

mod change_copies;
mod change_data;
mod change_xattr;
mod commit_contents;
mod create;
mod exchange;
mod link;
mod mkdir;
mod remove;
mod rename;
mod set_attributes;
mod set_lock;

use varve_proto::{Change, ChangeOutput, RenameConditions};

use crate::PlanError;
use crate::planner::Planner;

pub(crate) type PlanResult<T = ChangeOutput> = Result<T, PlanError>;

impl<'a> Planner<'a> {
    #[inline]
    pub(crate) fn plan_operation(&mut self, change: &'a Change) -> PlanResult {
        match change {
            Change::Create { parent, name, file, mode } => {
                self.plan_create(parent, name, file, *mode)
            }
            Change::Mkdir { parent, name, mode, layout } => {
                self.plan_mkdir(parent, name, *mode, *layout)
            }
            Change::Link { file, parent, name } => self.plan_link(*file, parent, name),
            Change::LinkEntry { source_parent, source_name, target_parent, target_name } => {
                self.plan_entry_link((source_parent, source_name), (target_parent, target_name))
            }
            Change::Unlink { parent, name } => self.plan_remove(parent, name, false),
            Change::Rmdir { parent, name } => self.plan_remove(parent, name, true),
            Change::RemoveEntry { parent, name, expected_node, expected_path } => {
                self.require_entry(expected_path, parent, name, *expected_node)?;
                self.plan_remove(parent, name, expected_node.is_some_and(|it| it.is_directory()))
            }
            Change::RenameEntry {
                source_parent,
                source_name,
                target_parent,
                target_name,
                conditions,
            } => {
                let RenameConditions { expected_node, expected_path } = &**conditions;
                self.require_entry(
                    expected_path,
                    source_parent,
                    source_name,
                    Some(*expected_node),
                )?;
                self.plan_rename(
                    (source_parent, source_name),
                    (target_parent, target_name),
                    true,
                    None,
                )
            }
            Change::ReplaceWithLink { parent, name, link, expected_path } => {
                self.require_entry(expected_path, parent, name, None)?;
                self.plan_replacing_link(parent, name, link)
            }
            Change::Rename {
                source_parent,
                source_name,
                target_parent,
                target_name,
                no_replace,
            } => self.plan_rename(
                (source_parent, source_name),
                (target_parent, target_name),
                *no_replace,
                None,
            ),
            Change::ReplaceDirectory {
                source_parent,
                source_name,
                target_parent,
                target_name,
                expected_target,
            } => self.plan_rename(
                (source_parent, source_name),
                (target_parent, target_name),
                false,
                Some(*expected_target),
            ),
            Change::Exchange { source_parent, source_name, target_parent, target_name } => {
                self.plan_exchange((source_parent, source_name), (target_parent, target_name))
            }
            Change::Data { inode, change } => self.plan_change_data(*inode, change),
            Change::SetAttributes { node, changes } => {
                self.plan_set_attributes(node, changes, None)
            }
            Change::ChangeXattr { node, name, change } => {
                self.plan_change_xattr(node, name, change)
            }
        }
    }
}
