//! The [`Preconditions`] of a link, a removal or a rename.
//!
//! The shards of the path's entries take part in the transaction, and share those entries' locks
//! until its outcome. So no change that requires a path follows the rename of a component.
//!
//! A path has up to 2,048 entries. Lookups do not wait for these locks. A filter on the file's
//! attributes is a step of its owner shard, as is the change time of a renamed inode.

use varve_proto::limits::MAX_PATH_ENTRY_COUNT;
use varve_proto::{
    AttributeFilter, DirectoryHandle, Errno, FileHandle, InodeId, Name, Node, PathEntry,
    Preconditions, ShardSet, Sharing,
};

use crate::planner::Planner;
use crate::{Action, Namespace, PlanError, ReadError};

impl Planner<'_> {
    /// The entry `name` is local.
    pub(crate) fn require_preconditions(
        &mut self,
        parent: &DirectoryHandle,
        name: &Name,
        Preconditions { node, path, filter }: &Preconditions,
    ) -> Result<(), PlanError> {
        let (entry, _) = self.read_entry(parent, name)?;
        if node.is_some() && entry.node != *node {
            return Err(Errno::ENOENT.into());
        }
        self.require_path(parent.inode, path)?;
        match (filter, entry.node) {
            (None, _) => Ok(()),
            (Some(filter), Some(Node::File(file))) => {
                let action = Action::RequireAttributes { file, filter: Box::new(*filter) };
                self.add_step(file.inode.get_owner_shard().into(), action)
            }
            (Some(_), _) => Err(Errno::ESTALE.into()),
        }
    }

    /// Requires that `path` leads to `inode`, which may be a file.
    pub(crate) fn require_path(
        &mut self,
        inode: InodeId,
        path: &[PathEntry],
    ) -> Result<(), PlanError> {
        if path.len() > MAX_PATH_ENTRY_COUNT {
            return Err(Errno::ENAMETOOLONG.into());
        } else if path.is_empty() {
            return Ok(());
        }
        let shards = self.choose_path_shards(path)?;
        self.add_step(shards, Action::RequirePath { path: path.into(), directory: inode })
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
    /// See [`Preconditions::filter`].
    pub(crate) fn validate_attributes(
        &mut self,
        file: FileHandle,
        filter: &AttributeFilter,
    ) -> Result<(), ReadError> {
        let inode = self.get_inode(file)?;
        let is_match = filter.matches_attributes(&inode.get_attributes(file.inode));
        if self.has_live_writer(file)? && (!is_match || filter.has_upper_bound()) {
            Err(Errno::EBUSY.into())
        } else if is_match {
            Ok(())
        } else {
            Err(Errno::ESTALE.into())
        }
    }

    /// A shared write is committed before it returns, so only an exclusive lease hides writes.
    pub(crate) fn has_live_writer(&mut self, file: FileHandle) -> Result<bool, ReadError> {
        Ok(match self.get_inode(file)?.get_data().map(|data| data.lease.sharing) {
            Some(Sharing::Exclusive(holder)) => self.holds.is_holder_alive(holder),
            _ => false,
        })
    }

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
