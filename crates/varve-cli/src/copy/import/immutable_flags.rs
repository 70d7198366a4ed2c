//! The immutable flags of the copies of a backup or a snapshot.

use std::path::PathBuf;

use anyhow::Context;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use varve_client::{Client, Error};
use varve_proto::{Errno, InodeId, Node};

use super::source::{Omissions, Origin, Source};
use super::target::Target;

#[derive(Default)]
pub(super) struct ImmutableFlags {
    /// Copies of immutable sources. The flag would refuse their further names and entries.
    deferred_copies: Mutex<Vec<(Node, PathBuf)>>,
    /// Old copies whose flag was cleared. They get it back unless they become the copy of a source,
    /// or lose their last name.
    cleared_nodes: Mutex<FxHashMap<Node, ClearedNode>>,
}

struct ClearedNode {
    source_path: PathBuf,
    has_other_names: bool,
}

pub(super) async fn set_flag(client: &Client, node: Node) -> Result<Omissions, Error> {
    let ownership = match client.set_immutable(node, true).await {
        Ok(()) | Err(Error::Errno(Errno::ENOENT)) => Vec::new(),
        Err(Error::Errno(errno)) => vec![format!("the immutable flag: {errno}")],
        Err(error) => return Err(error),
    };
    Ok(Omissions { attributes: Vec::new(), ownership })
}

impl ImmutableFlags {
    /// Permits changes of the old copy `node`, if `source` decides its flag.
    pub(super) async fn clear_flag(
        &self,
        client: &Client,
        source: &Source,
        node: Node,
    ) -> anyhow::Result<()> {
        let Some(is_source_immutable) = source.get_immutable_flag() else { return Ok(()) };
        if !client.is_immutable(node).await? {
            return Ok(());
        }
        let has_other_names =
            !node.is_directory() && client.get_attributes_of(node).await?.link_count > 1;
        let source_path = source.path.clone();
        self.cleared_nodes.lock().insert(node, ClearedNode { source_path, has_other_names });
        match client.set_immutable(node, false).await {
            // The copy may need no change.
            Err(Error::Errno(_)) if is_source_immutable => Ok(()),
            result => result.context("cannot clear the immutable flag of its old copy"),
        }
    }

    pub(super) async fn clear_old_flag(
        &self,
        client: &Client,
        source: &Source,
        target: &Target,
    ) -> anyhow::Result<()> {
        match target.old_node.filter(|_| source.get_immutable_flag().is_some()) {
            Some(node) => self.clear_flag(&target.require_old_node(client), source, node).await,
            None => Ok(()),
        }
    }

    /// Records that the name of `old_node` now leads to the copy `node`.
    pub(super) fn record_replacement(&self, old_node: Option<Node>, node: Node) {
        let mut cleared_nodes = self.cleared_nodes.lock();
        cleared_nodes.remove(&node);
        if let Some(old_node) = old_node
            && cleared_nodes.get(&old_node).is_some_and(|it| !it.has_other_names)
        {
            cleared_nodes.remove(&old_node);
        }
    }

    /// Gives the copy `node` the flag of `source`, at once if no further name or entry can follow. Those
    /// of a snapshot's files wait, because a failed restore is removed instead of repeated.
    pub(super) async fn copy_flag(
        &self,
        client: &Client,
        source: &Source,
        node: Node,
    ) -> Result<Option<Omissions>, Error> {
        if source.get_immutable_flag() != Some(true) {
            return Ok(None);
        } else if !source.is_directory
            && source.link_count == 1
            && matches!(source.origin, Origin::Local(_))
        {
            return set_flag(client, node).await.map(Some);
        }
        self.deferred_copies.lock().push((node, source.path.clone()));
        Ok(None)
    }

    /// Returns the count of copies that then get no flag.
    pub(super) fn discard_deferred_flags(&self) -> usize {
        std::mem::take(&mut *self.deferred_copies.lock()).len()
    }

    /// Returns the nodes that still need the flag, with the paths of their sources. Each of
    /// `claimed_inodes` is the copy of a source.
    pub(super) fn take_remaining_nodes(
        &self,
        claimed_inodes: &FxHashSet<InodeId>,
    ) -> Vec<(Node, PathBuf)> {
        let mut nodes = std::mem::take(&mut *self.deferred_copies.lock());
        let mut cleared_nodes = std::mem::take(&mut *self.cleared_nodes.lock());
        cleared_nodes.retain(|node, _| !claimed_inodes.contains(&node.get_inode()));
        nodes.extend(cleared_nodes.into_iter().map(|(node, it)| (node, it.source_path)));
        nodes
    }
}
