//! The inodes that a symbolic link may stand for, which a command must not replace with that link.

use varve_client::{Client, Symlinks};
use varve_proto::Node;
use varve_proto::limits::MAX_SYMLINK_DEPTH;

use super::walk::Walk;
use super::{Operand, OperandResolver};
use crate::file::ignore_unresolvable;
use crate::text::VarvePath;

/// Returns what `path` leads to from the cluster's root, and [`Walk::absolute_link_path`].
async fn follow_from_root(
    client: &Client,
    path: &VarvePath,
) -> anyhow::Result<(Option<Node>, Option<VarvePath>)> {
    let mut walk = Walk::from_cluster_root(client);
    let result = ignore_unresolvable(walk.follow_path(&path.0, Symlinks::Follow).await)?;
    Ok((result.and(walk.get_level().get_node()), walk.absolute_link_path))
}

/// Returns what `path` leads to if one of its prefixes is a mount of an ancestor of `entry`.
async fn follow_from_ancestors(
    client: &Client,
    path: &VarvePath,
    entry: &VarvePath,
) -> anyhow::Result<Vec<Node>> {
    let (names, mut nodes) = (Vec::from_iter(path.iterate_names()), Vec::new());
    for ancestor in std::iter::successors(entry.split_last().0, |it| it.split_last().0) {
        for index in 1..names.len() {
            let path = ancestor.join_name(&names[index..].join(&b'/'));
            nodes.extend(follow_from_root(client, &path).await?.0);
        }
    }
    Ok(nodes)
}

impl OperandResolver {
    /// Returns the inodes that `operand`, which is to replace `entry`, may lead to. A path in a mount
    /// has only the shell's meaning.
    pub(crate) async fn list_link_destinations(
        &self,
        client: &Client,
        operand: &Operand,
        entry: &VarvePath,
    ) -> anyhow::Result<Vec<Node>> {
        let result = self.with_read_access().resolve_inode(client, operand, Symlinks::Follow).await;
        match ignore_unresolvable(result)? {
            Some(resolved) if resolved.is_mounted() => {
                let result = resolved.path.resolve_node(client, Symlinks::Follow).await;
                Ok(Vec::from_iter(ignore_unresolvable(result.map_err(Into::into))?))
            }
            Some(resolved) => self.list_path_destinations(client, &resolved.path.text, entry).await,
            None => Ok(Vec::new()),
        }
    }

    /// Returns the inodes that `path`, from the cluster's root, may lead to. The library follows an
    /// absolute link from that root, and a mount's kernel from its machine's.
    pub(crate) async fn list_path_destinations(
        &self,
        client: &Client,
        path: &VarvePath,
        entry: &VarvePath,
    ) -> anyhow::Result<Vec<Node>> {
        let (node, mut link_path) = follow_from_root(client, path).await?;
        let mut nodes = Vec::from_iter(node);
        for _ in 0..MAX_SYMLINK_DEPTH {
            let Some(path) = link_path.take() else { break };
            let mut walk = Walk::from_local_root(client, self);
            ignore_unresolvable(walk.follow_path(&path.0, Symlinks::Follow).await)?;
            if walk.has_entered_varve || walk.local_path.exists() {
                nodes.extend(walk.get_level().get_node());
                break;
            }
            // This machine lacks the mount, whose mount point is the shortest prefix that fits.
            let names: Vec<_> = path.iterate_names().collect();
            for index in 1..names.len() {
                let node;
                (node, link_path) =
                    follow_from_root(client, &VarvePath(names[index..].join(&b'/'))).await?;
                nodes.extend(node);
                if node.is_some() || link_path.is_some() {
                    break;
                }
            }
            // Or that machine has mounted a subdirectory.
            if nodes.is_empty() && link_path.is_none() {
                return follow_from_ancestors(client, &path, entry).await;
            }
        }
        Ok(nodes)
    }
}
