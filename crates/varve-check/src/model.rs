//! A sequential reference model of the namespace. It shares no logic with the shards.
//!
//! The model judges results instead of producing them: POSIX allows any applicable errno, and the
//! file system chooses inode numbers and shards. Timestamps are compared only while they hold a
//! value that a caller set explicitly.

pub(crate) mod acl_rules;
mod attribute_rules;
mod conditional_rules;
mod entry_rules;
mod errno_set;
mod footprint;
mod query_rules;
mod state;

use serde::{Deserialize, Serialize};
use varve_proto::{
    Change, ChangeOutput, Credentials, DirectoryHandle, Errno, InodeId, LinkSource, Permissions,
    Query, QueryOutput, RenameMode,
};

pub use errno_set::ErrnoSet;
pub(crate) use footprint::Footprint;
pub use state::Model;
pub(crate) use state::Update;

/// The facts about a cluster that the model cannot derive from operations. The root is assumed to
/// be empty, which matters only for the names and listings that the operations use.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct InitialState {
    pub root: DirectoryHandle,
    pub root_permissions: Permissions,
    pub shard_count: usize,
}

/// A result that the model does not allow in its current state.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("expected {expected}")]
pub struct Mismatch {
    pub expected: String,
}

/// Describes the expected result. Searches discard most mismatches, so formatting is deferred.
pub(crate) type Expectation<'a> = Box<dyn FnOnce() -> String + 'a>;

/// The updates that a result implies, or what the model expected instead.
pub(crate) type Judgement<'a> = Result<Vec<Update>, Expectation<'a>>;

impl Model {
    /// Applies `change` if `result` is allowed; otherwise the model is unchanged.
    pub fn apply_change(
        &mut self,
        caller: &Credentials,
        change: &Change,
        result: &Result<ChangeOutput, Errno>,
    ) -> Result<(), Mismatch> {
        let mut updates = self.judge_change(caller, change, result).map_err(create_mismatch)?;
        self.swap_updates(&mut updates);
        Ok(())
    }

    /// Checks the result of `query`. A listing must hold all its entries in `Listing::entries`.
    pub fn check_query(
        &self,
        caller: &Credentials,
        query: &Query,
        result: &Result<QueryOutput, Errno>,
    ) -> Result<(), Mismatch> {
        self.judge_query(caller, query, result).map(drop).map_err(create_mismatch)
    }

    pub(crate) fn judge_change(
        &self,
        caller: &Credentials,
        change: &Change,
        result: &Result<ChangeOutput, Errno>,
    ) -> Judgement<'static> {
        if let (
            Change::Link { source: LinkSource::Entry(source_parent, source_name), .. },
            Ok(ChangeOutput::SourceFound { node }),
        ) = (change, result)
            && self.add_preconditions(Ok(Vec::new()), change).is_ok()
        {
            return self.judge_found_source(caller, source_parent, source_name, node);
        }
        let new_inode = match result {
            Ok(ChangeOutput::Created { node, .. }) => node.get_inode(),
            _ => InodeId(u64::MAX),
        };
        match (self.plan_change(caller, change, new_inode), result) {
            (Err(errnos), Err(errno)) if errnos.contains(*errno) => Ok(Vec::new()),
            (Err(errnos), _) => Err(Box::new(move || errnos.to_string())),
            (Ok(_), Err(_)) => Err(Box::new(|| "success".into())),
            (Ok(updates), Ok(output)) => self.judge_output(change, output, updates),
        }
    }

    /// Returns the updates of `change`. A created inode gets the key `new_inode` and no handle.
    pub(crate) fn plan_change(
        &self,
        caller: &Credentials,
        change: &Change,
        new_inode: InodeId,
    ) -> Result<Vec<Update>, ErrnoSet> {
        let plan = match change {
            Change::Create { parent, name, file, mode } => {
                self.plan_create(caller, (parent, name), file, *mode, new_inode, false)
            }
            Change::Mkdir { parent, name, mode, layout } => {
                self.plan_mkdir(caller, (parent, name), *layout, *mode, new_inode)
            }
            Change::Link { source, parent, name, replaces_file, .. } => {
                self.plan_link(caller, source, (parent, name), *replaces_file, new_inode)
            }
            Change::Remove { parent, name, is_directory, .. } => {
                self.plan_removal(caller, (parent, name), *is_directory)
            }
            Change::RemoveFiles { parent, names, path, unused_since } => {
                assert_eq!(*unused_since, None, "the model lacks the times that shards choose");
                self.plan_file_removals(caller, parent, names, path)
            }
            Change::Rename {
                source_parent, source_name, target_parent, target_name, mode, ..
            } => {
                let (source, target) = ((source_parent, source_name), (target_parent, target_name));
                match *mode {
                    RenameMode::Replace => self.plan_rename(caller, source, target, false),
                    RenameMode::NoReplace => self.plan_rename(caller, source, target, true),
                    RenameMode::Exchange => self.plan_exchange(caller, source, target),
                    RenameMode::ReplaceDirectory(inode) => {
                        self.plan_directory_replacement(caller, source, target, inode)
                    }
                }
            }
            Change::SetAttributes { node, changes } => self.plan_attributes(caller, node, changes),
            Change::ChangeXattr { node, name, change } => {
                self.plan_xattr(caller, node, name, change)
            }
            Change::UpdateInode { node, update, path } => {
                self.plan_update(caller, node, update, path)
            }
            // It is outside the model, so no result matches.
            Change::Data { .. } => Err(ErrnoSet::default()),
        };
        self.add_preconditions(plan, change)
    }

    fn judge_output(
        &self,
        change: &Change,
        output: &ChangeOutput,
        mut updates: Vec<Update>,
    ) -> Judgement<'static> {
        let is_creation = matches!(
            change,
            Change::Create { .. }
                | Change::Mkdir { .. }
                | Change::Link { source: LinkSource::Symlink(_), .. }
        );
        let (node, permissions) = match output {
            ChangeOutput::Created { node, permissions, .. } if is_creation => (node, permissions),
            ChangeOutput::Done if !is_creation => return Ok(updates),
            _ => return Err(Box::new(|| "the other kind of output".into())),
        };
        let Some(Update::Inode(key, Some(inode))) = updates.first_mut() else {
            unreachable!("the first update of a creation is the new inode");
        };
        if inode.permissions != *permissions || !self.can_assign_node(inode, node) {
            let (contents, permissions) = (inode.contents.clone(), inode.permissions);
            return Err(Box::new(move || {
                format!("an unused inode number for {contents:?} with {permissions:?}")
            }));
        }
        inode.node = Some(*node);
        let key = *key;
        updates.push(Update::Key(key, Some(key)));
        Ok(updates)
    }
}

fn create_mismatch(expectation: Expectation<'_>) -> Mismatch {
    Mismatch { expected: expectation() }
}
