//! The interface between the tree walker and the commands.

use std::sync::atomic::Ordering;

use futures::future::join_all;
use varve_client::{Client, Error, Symlinks};
use varve_proto::{AttributeFilter, Attributes, Change, Errno, Name, Node, Preconditions};

use super::acquire_removal_permit;
use super::directory::Directory;
use crate::client::defer_interruption;
use crate::entry_access::read_listed_attributes;
use crate::operand::{ClusterPath, Operand};
use crate::text::{VarvePath, describe_type};

/// What a visitor is called for.
#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    pub node: Node,
    pub(super) origin: Origin<'a>,
}

#[derive(Clone, Copy)]
pub(super) enum Origin<'a> {
    /// With its path in the cluster.
    Operand(&'a Operand, &'a ClusterPath),
    Listing(&'a Directory, &'a Name),
}

impl Entry<'_> {
    /// Returns 0 for an operand of the command.
    pub(crate) fn get_depth(&self) -> usize {
        match self.origin {
            Origin::Operand(..) => 0,
            Origin::Listing(parent, _) => parent.depth + 1,
        }
    }

    pub(super) fn is_walk_stopped(&self) -> bool {
        matches!(self.origin, Origin::Listing(parent, _) if parent.tree.is_stopped.load(Ordering::Relaxed))
    }

    pub(crate) fn get_name(&self) -> &[u8] {
        match self.origin {
            Origin::Operand(operand, _) => operand.get_name(),
            Origin::Listing(_, name) => name.as_bytes(),
        }
    }

    pub(crate) fn create_path(&self) -> VarvePath {
        self.create_batch_path(&mut None)
    }

    /// Like `create_path`. The entries of a batch have one parent, so they can share `parent_path`.
    pub(crate) fn create_batch_path(&self, parent_path: &mut Option<VarvePath>) -> VarvePath {
        match self.origin {
            Origin::Operand(operand, _) => operand.0.clone(),
            Origin::Listing(parent, name) => {
                parent_path.get_or_insert_with(|| parent.create_path()).join_name(name.as_bytes())
            }
        }
    }

    /// Reads the inode that has the name now. If that is of another type, gives `ENOENT`.
    pub(crate) async fn read_attributes(&self, client: &Client) -> Result<Attributes, Error> {
        if let Origin::Listing(parent, _) = self.origin
            && !parent.is_searchable.load(Ordering::Relaxed)
        {
            return Err(Errno::EACCES.into());
        }
        let origin = self.origin;
        let stat_name = move || async move {
            match origin {
                Origin::Operand(_, path) => path.read_attributes(client, Symlinks::NoFollow).await,
                Origin::Listing(parent, name) => client.stat_at(parent.handle, name.clone()).await,
            }
        };
        let attributes = read_listed_attributes(client, self.node, stat_name).await?;
        let has_same_type = describe_type(attributes.node) == describe_type(self.node);
        if has_same_type { Ok(attributes) } else { Err(Errno::ENOENT.into()) }
    }

    /// Removes the entry if it names `node`, or with `None` any file. Otherwise gives `ENOENT`.
    /// See [`Preconditions::filter`]. The caller holds a removal permit.
    pub(crate) async fn remove_name(
        &self,
        client: &Client,
        node: Option<Node>,
        filter: Option<AttributeFilter>,
    ) -> Result<(), Error> {
        match self.origin {
            Origin::Operand(_, path) => {
                // Boxed to keep the common future small.
                let (parent, name) = Box::pin(path.resolve_parent(client)).await?;
                let preconditions = Preconditions { node, path: Vec::new(), filter };
                let _guard = defer_interruption().await;
                client.change(Change::create_removal(parent, name, preconditions)).await.map(drop)
            }
            Origin::Listing(parent, name) => {
                parent.remove_entry(client, name, self.node, node, filter).await
            }
        }
    }

    /// Runs `update` with a handle whose changes of attributes give `ENOENT` unless the entry's path
    /// still leads to `node`. A listing can be minutes old.
    pub(crate) async fn update_inode<T>(
        &self,
        client: &Client,
        update: impl AsyncFnOnce(&Client) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let Origin::Listing(parent, name) = self.origin else { return update(client).await };
        let _permit = acquire_removal_permit().await;
        if self.is_walk_stopped() {
            return Err(Errno::ENOENT.into());
        } else if !parent.is_searchable.load(Ordering::Relaxed) {
            return Err(Errno::EACCES.into());
        } else if !client.supports_expected_paths()
            && client.lookup_at(parent.handle, name.clone()).await? != self.node
        {
            return Err(Errno::ENOENT.into());
        }
        parent.stop_after_failure(update(&parent.require_entry(client, name)).await)
    }
}

/// The work of one command on a tree.
pub(crate) trait Visitor: Send + Sync + 'static {
    /// Completes "cannot ... PATH".
    const VERB: &str;
    /// Whether the visitor writes to stdout during the walk.
    const IS_PRINTING: bool = false;
    /// Whether it is a failure that an entry is moved before its visit.
    const REPORTS_MOVES: bool = false;
    /// Whether each directory below the operand is removed after its subtree, unless that had a
    /// failure.
    const REMOVES_DIRECTORIES: bool = false;
    /// Whether [`Self::leave_directory`] is called.
    const LEAVES_DIRECTORIES: bool = Self::REMOVES_DIRECTORIES;
    /// Whether a visitor that changes entries relies on the preconditions of its changes alone, and
    /// silently skips what is moved.
    const IGNORES_MOVES: bool = false;
    type Output: Send;

    /// Returns whether visits change entries. Then each batch first checks that its directory is
    /// still in the tree.
    fn is_changing(&self) -> bool;

    /// Called before each batch.
    fn wait_for_capacity(&self) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// Called for each entry; for a directory, before it is listed.
    fn visit_entry(
        &self,
        client: &Client,
        entry: Entry<'_>,
    ) -> impl Future<Output = Result<Self::Output, Error>> + Send;

    /// Returns the result of each of `entries`, which have one parent.
    fn visit_entries(
        &self,
        client: &Client,
        entries: &[Entry<'_>],
    ) -> impl Future<Output = Vec<Result<Self::Output, Error>>> + Send {
        async move {
            let visits =
                Vec::from_iter(entries.iter().map(|&entry| self.visit_entry(client, entry)));
            if self.is_sending_requests() {
                return join_all(visits).await;
            }
            let mut results = Vec::with_capacity(entries.len());
            for visit in visits {
                results.push(visit.await);
            }
            results
        }
    }

    /// Returns whether the walk omits the directory whose visit has returned `output`.
    fn is_pruned(_output: &Self::Output) -> bool {
        false
    }

    /// Called after the subtree of `directory`, the `entry`, unless that has kept an entry. Returns
    /// whether the directory is gone.
    fn leave_directory(
        &self,
        client: &Client,
        entry: Entry<'_>,
        _directory: &Directory,
    ) -> impl Future<Output = Result<bool, Error>> + Send {
        async move { entry.remove_name(client, Some(entry.node), None).await.map(|()| true) }
    }

    /// Receives the successful results of one batch of visits. An error ends the walk.
    fn finish_batch(&self, _outputs: Vec<(Entry<'_>, Self::Output)>) -> anyhow::Result<()> {
        Ok(())
    }

    /// Returns whether visits wait for servers. If not, they need not run concurrently.
    fn is_sending_requests(&self) -> bool {
        true
    }

    /// Returns the greatest depth to visit.
    fn get_max_depth(&self) -> usize {
        usize::MAX
    }
}
