//! The removals of a walk. Each applies only while its whole path is in place.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::join_all;
use tokio::sync::{Semaphore, SemaphorePermit};
use varve_client::{Client, Error};
use varve_proto::limits::{MAX_PATH_ENTRY_COUNT, MAX_REMOVED_FILE_COUNT};
use varve_proto::{
    AttributeFilter, Change, Errno, Name, Node, Preconditions, RenameMode, Timestamp,
};

use super::visitor::Origin;
use super::{Directory, Entry};
use crate::client::defer_interruption;

/// It bounds the memory of their paths, and the work that an interruption waits for.
const MAX_PENDING_REMOVAL_COUNT: usize = 1024;
/// A walk that removes directories moves those at this depth to its top. That bounds the size of
/// a removal, and keeps the total work linear in the depth.
const RELOCATION_DEPTH: usize = 256;

static REMOVAL_PERMITS: Semaphore = Semaphore::const_new(MAX_PENDING_REMOVAL_COUNT);

/// Acquire it before reading what decides a removal, so that no decision waits in a queue.
pub(crate) async fn acquire_removal_permit() -> SemaphorePermit<'static> {
    REMOVAL_PERMITS.acquire().await.expect("the semaphore is never closed")
}

#[derive(PartialEq, Eq)]
pub(crate) enum RemovalOutcome {
    Removed,
    /// Another client has removed, renamed or replaced the entry.
    EntryChanged,
    /// The entry remains, because its directory was not at its path.
    PathChanged,
}

/// Names that one transaction can remove, each with the index of its entry.
pub(super) type RemovalBatch<'a> = Vec<(usize, &'a Name)>;

/// Groups the files among `entries`, which have one parent. It omits further names of an inode.
pub(super) fn group_into_batches<'a, 'b: 'a>(
    entries: impl Iterator<Item = (usize, &'a Entry<'b>)>,
) -> Vec<RemovalBatch<'b>> {
    let (mut groups, mut inodes) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
    for (index, entry) in entries {
        if let (Origin::Listing(parent, name), Node::File(file)) = (entry.origin, entry.node)
            && inodes.insert(file.inode)
        {
            let shards = (parent.handle.get_entry_shard(name), file.inode.get_owner_shard());
            groups.entry(shards).or_default().push((index, name));
        }
    }
    groups.values().flat_map(|group| group.chunks(MAX_REMOVED_FILE_COUNT)).map(Vec::from).collect()
}

/// Removes the files among `entries`, which have one parent, in as few transactions as their shards
/// allow. Returns `None` for each entry that needs a removal of its own, which finds its error.
pub(crate) async fn remove_in_batches(
    client: &Client,
    entries: &[Entry<'_>],
) -> Vec<Option<Result<(), Error>>> {
    let mut results = vec![None; entries.len()];
    let Some(Entry { origin: Origin::Listing(parent, _), .. }) = entries.first() else {
        return results;
    };
    let batches = group_into_batches(entries.iter().enumerate());
    let removals = Vec::from_iter(batches.iter().map(|it| parent.remove_files(client, it, None)));
    for (batch, result) in batches.iter().zip(join_all(removals).await) {
        if !matches!(result, Err(Error::Errno(_))) {
            batch.iter().for_each(|&(index, _)| results[index] = Some(result.clone()));
        }
    }
    results
}

impl Directory {
    /// See [`Change::RemoveFiles`]. Gives `ENOENT` if the walk has ended.
    pub(super) async fn remove_files(
        &self,
        client: &Client,
        batch: &[(usize, &Name)],
        unused_since: Option<Timestamp>,
    ) -> Result<(), Error> {
        let _permit = acquire_removal_permit().await;
        let names = batch.iter().map(|&(_, name)| name.clone()).collect();
        let (parent, path) = (self.handle, self.list_path_entries());
        let change = Change::RemoveFiles { parent, names, path, unused_since };
        self.run_removal(client.change(change)).await.map(drop)
    }

    /// Removes `name`, which named `listed_node`, unless this directory has left the tree. It must
    /// name `expected_node`, or with `None` any file, and match `filter`.
    pub(crate) async fn apply_removal(
        &self,
        client: &Client,
        name: &Name,
        listed_node: Node,
        expected_node: Option<Node>,
        filter: Option<AttributeFilter>,
    ) -> Result<RemovalOutcome, Error> {
        let (parent, path) = (self.handle, self.list_path_entries());
        let preconditions = Preconditions { node: expected_node, path, filter };
        match client.change(Change::create_removal(parent, name.clone(), preconditions)).await {
            Err(Error::Errno(Errno::ENOENT)) => {}
            result => return result.map(|_| RemovalOutcome::Removed),
        }
        // A check of the path would miss a move that has been undone.
        match Box::pin(client.lookup_at(parent, name.clone())).await {
            Ok(node) if node == expected_node.unwrap_or(listed_node) => {
                Ok(RemovalOutcome::PathChanged)
            }
            Ok(_) | Err(Error::Errno(Errno::ENOENT)) => Ok(RemovalOutcome::EntryChanged),
            Err(error) => Err(error),
        }
    }

    /// Gives `ENOENT` if the walk has ended, and ends it at an error that is no errno.
    async fn run_removal<T>(
        &self,
        removal: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        if self.tree.is_stopped.load(Ordering::Relaxed) {
            return Err(Errno::ENOENT.into());
        }
        let _guard = defer_interruption().await;
        self.stop_after_failure(removal.await)
    }

    /// Ends the walk if `result` has an error that is no errno.
    pub(super) fn stop_after_failure<T>(&self, result: Result<T, Error>) -> Result<T, Error> {
        if matches!(&result, Err(error) if !matches!(error, Error::Errno(_))) {
            self.tree.is_stopped.store(true, Ordering::Relaxed);
        }
        result
    }

    /// Like [`Self::apply_removal`]. Gives `ENOENT` if that removes nothing, or the walk has ended.
    pub(super) async fn remove_entry(
        &self,
        client: &Client,
        name: &Name,
        listed_node: Node,
        expected_node: Option<Node>,
        filter: Option<AttributeFilter>,
    ) -> Result<(), Error> {
        let removal = self.apply_removal(client, name, listed_node, expected_node, filter);
        match self.run_removal(removal).await? {
            RemovalOutcome::Removed => return Ok(()),
            RemovalOutcome::EntryChanged => {}
            RemovalOutcome::PathChanged => self.record_skipped_entries(),
        }
        Err(Errno::ENOENT.into())
    }

    /// Returns whether a walk that removes directories must call [`Self::move_to_top`].
    pub(super) fn needs_relocation(&self, top: &Self) -> bool {
        let depth = self.depth - top.depth;
        depth >= RELOCATION_DEPTH || depth > 1 && self.count_path_entries() > MAX_PATH_ENTRY_COUNT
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
        let node = Node::Directory(self.handle);
        let rename = Change::Rename {
            source_parent: parent.handle,
            source_name: name.clone(),
            target_parent: top.handle,
            target_name: target_name.clone(),
            mode: RenameMode::NoReplace,
            preconditions: Some(Preconditions::new(Some(node), parent.list_path_entries()).into()),
        };
        client.change(rename).await?;
        Ok(top.create_child(target_name, self.handle))
    }
}
