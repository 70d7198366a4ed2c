//! unlink and rmdir.

use varve_proto::limits::MAX_REMOVED_FILE_COUNT;
use varve_proto::{
    ChangeOutput, DirectoryHandle, Errno, InodeId, Name, Node, PathEntry, Timestamp,
};

use super::PlanResult;
use crate::Action;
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

    pub(super) fn plan_file_removals(
        &mut self,
        parent: &DirectoryHandle,
        names: &[Name],
        path: &[PathEntry],
        unused_since: Option<Timestamp>,
    ) -> PlanResult {
        let shard = self.get_shard();
        if !(1..=MAX_REMOVED_FILE_COUNT).contains(&names.len())
            || names.iter().any(|name| parent.get_entry_shard(name) != shard)
        {
            return Err(Errno::EINVAL.into());
        }
        self.require_path(parent.inode, path)?;
        // Each step is validated alone, so two must not change one key.
        let mut nodes = Vec::with_capacity(names.len());
        for name in names {
            let node = self.read_entry(parent, name)?.0.node.ok_or(Errno::ENOENT)?;
            if nodes.contains(&node) {
                return Err(Errno::EINVAL.into());
            }
            nodes.push(node);
        }
        if names.len() > 1 && nodes.iter().any(Node::is_directory) {
            // Each step is validated alone, also against the count of subdirectories.
            return Err(Errno::EISDIR.into());
        }
        if self.namespace.get_stripe(parent)?.entry_count < names.len() as u64 {
            // A damaged count must not make a committed record inapplicable.
            return Err(Errno::EIO.into());
        }
        if let Some(since) = unused_since {
            self.require_unused(parent, &nodes, path, since)?;
        }
        names.iter().zip(nodes).try_fold(ChangeOutput::Done, |_, (name, node)| {
            self.plan_remove(parent, name, unused_since.is_some() && node.is_directory())
        })
    }

    fn require_unused(
        &mut self,
        parent: &DirectoryHandle,
        nodes: &[Node],
        path: &[PathEntry],
        since: Timestamp,
    ) -> PlanResult<()> {
        let ancestors = path.iter().map(|(directory, _)| directory.inode).chain([parent.inode]);
        let directories = Vec::from_iter(ancestors.filter(|inode| *inode != InodeId::ROOT));
        if !directories.is_empty() {
            let shards = directories.iter().map(|inode| inode.get_owner_shard()).collect();
            self.add_step(shards, Action::RequireUnmoved { directories, since })?;
        }
        let has_directory_uses = self.context.active_version >= 6;
        // No purge removes the root, so its changes need no distinction.
        if has_directory_uses && parent.inode != InodeId::ROOT {
            self.add_step(
                self.get_shard().into(),
                Action::RecordPurge { directory: parent.inode },
            )?;
        }
        nodes.iter().try_for_each(|node| match *node {
            Node::File(file) => {
                self.add_step(node.get_owner_shards(), Action::RequireUnused { file, since })
            }
            Node::Directory(DirectoryHandle { inode, shards, .. }) if has_directory_uses => {
                self.add_step(shards, Action::RequireUnchanged { directory: inode, since })
            }
            Node::Directory(_) => Err(Errno::EISDIR.into()),
        })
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
