//! The precondition that a path still leads to a directory.
//!
//! The shards of the path's entries take part in the transaction, and share those entries' locks
//! until its outcome. So no change that requires a path follows the rename of a component.

use varve_proto::limits::MAX_PATH_ENTRY_COUNT;
use varve_proto::{DirectoryHandle, Errno, InodeId, Name, Node, PathEntry, ShardSet};

use crate::planner::Planner;
use crate::{Action, Namespace, PlanError, ReadError};

impl Planner<'_> {
    /// Requires that `path` leads to `parent`, and that the local entry names `expected_node`, if
    /// that is set.
    pub(crate) fn require_entry(
        &mut self,
        path: &[PathEntry],
        parent: &DirectoryHandle,
        name: &Name,
        expected_node: Option<Node>,
    ) -> Result<(), PlanError> {
        let (entry, _) = self.read_entry(parent, name)?;
        if path.len() > MAX_PATH_ENTRY_COUNT {
            return Err(Errno::ENAMETOOLONG.into());
        } else if expected_node.is_some_and(|node| entry.node != Some(node)) {
            return Err(Errno::ENOENT.into());
        } else if path.is_empty() {
            return Ok(());
        }
        let shards = self.choose_path_shards(path)?;
        self.add_step(shards, Action::RequirePath { path: path.into(), directory: parent.inode })
    }

    /// Returns one shard for each entry. Either replica of the root serves, because a change there
    /// locks both.
    fn choose_path_shards(&self, path: &[PathEntry]) -> Result<ShardSet, Errno> {
        let reachable = self.context.placement.get_reachable_shards();
        let mut shards = ShardSet::EMPTY;
        for (directory, name) in path.iter().rev() {
            let replicas = directory.get_entry_shards(name);
            let preferences = [shards, self.get_shard().into(), reachable, replicas];
            let shard = preferences.into_iter().find_map(|set| (set & replicas).get_first());
            shards.insert(shard.ok_or(Errno::ESTALE)?);
        }
        Ok(shards)
    }
}

impl Namespace {
    /// Gives `ENOENT` unless this shard's entries of `path` lead toward `directory`.
    pub(crate) fn validate_path(
        &mut self,
        path: &[PathEntry],
        directory: InodeId,
    ) -> Result<(), ReadError> {
        let children = path.iter().skip(1).map(|(child, _)| child.inode).chain([directory]);
        for ((parent, name), child) in path.iter().zip(children) {
            if !parent.get_entry_shards(name).contains(self.shard) {
                continue;
            }
            match self.find_checked_entry(parent, name, |_| Ok(())) {
                Ok((Some(node), _)) if node.get_inode() == child => {}
                Ok(_) | Err(ReadError::Errno(Errno::ESTALE)) => return Err(Errno::ENOENT.into()),
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
