//! The removals of a walk. Each applies only while its whole path is in place.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tokio::sync::Semaphore;
use varve_client::{Client, Error};
use varve_proto::{Change, Errno, Name, Node, RenameConditions};

use super::Directory;
use crate::client::defer_interruption;

/// It bounds the memory of their paths, and the work that an interruption waits for.
const MAX_PENDING_REMOVAL_COUNT: usize = 1024;
/// A walk that removes directories moves those at this depth to its top. That bounds the size of
/// a removal, and keeps the total work linear in the depth.
pub(super) const RELOCATION_DEPTH: usize = 256;

static REMOVAL_PERMITS: Semaphore = Semaphore::const_new(MAX_PENDING_REMOVAL_COUNT);

impl Directory {
    /// Returns a removal of `name` that gives `ENOENT` once this directory has left the tree.
    pub(crate) fn create_removal(&self, name: Name, expected_node: Option<Node>) -> Change {
        let expected_path = self.list_path_entries();
        Change::RemoveEntry { parent: self.handle, name, expected_node, expected_path }
    }

    /// Gives `ENOENT` if `name` does not name `expected_node`, this directory has left the tree, or
    /// the walk has ended.
    pub(super) async fn remove_entry(
        &self,
        client: &Client,
        name: Name,
        expected_node: Option<Node>,
    ) -> Result<(), Error> {
        let _permit = REMOVAL_PERMITS.acquire().await;
        if self.tree.is_stopped.load(Ordering::Relaxed) {
            return Err(Errno::ENOENT.into());
        }
        let _guard = defer_interruption().await;
        let mut result = client.change(self.create_removal(name, expected_node)).await.map(drop);
        if matches!(result, Err(Error::Errno(Errno::ENOENT))) {
            result = Box::pin(self.tree.check_path(client)).await.and(result);
        }
        if matches!(&result, Err(error) if !matches!(error, Error::Errno(_))) {
            self.tree.is_stopped.store(true, Ordering::Relaxed);
        }
        result
    }

    /// Moves this directory into its ancestor `top`, unless it has left the tree, and returns it
    /// as a child of `top`.
    pub(super) async fn move_to_top(
        &self,
        client: &Client,
        top: &Arc<Self>,
    ) -> Result<Arc<Self>, Error> {
        let (parent, name) = self.parent.as_ref().expect("`top` is an ancestor");
        let target_name = Name::new(format!(".varve-remove-{:016x}", self.handle.inode.0))?;
        let conditions = Box::new(RenameConditions {
            expected_node: Node::Directory(self.handle),
            expected_path: parent.list_path_entries(),
        });
        let rename = Change::RenameEntry {
            source_parent: parent.handle,
            source_name: name.clone(),
            target_parent: top.handle,
            target_name: target_name.clone(),
            conditions,
        };
        client.change(rename).await?;
        Ok(top.create_child(target_name, self.handle))
    }
}
