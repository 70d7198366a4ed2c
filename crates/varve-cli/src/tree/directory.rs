//! A directory that a walk has reached, and the check that it is still where it was found.

use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};

use futures::future::{join_all, try_join_all};
use varve_client::{Client, Error};
use varve_proto::limits::MAX_PATH_ENTRY_COUNT;
use varve_proto::{DirectoryEntry, DirectoryHandle, Errno, Name, Node, PathEntry, Timestamp};

use crate::operand::{ClusterPath, NestedMounts, Operand, list_entries_from_root};
use crate::text::VarvePath;

/// A check covers this many levels from the top of the tree, and as many up from the directory.
/// Checking all would take time that is quadratic in the depth.
const CHECKED_LEVEL_COUNT: usize = 16;

/// What the directories below one operand share.
pub(super) struct Tree {
    operand: Operand,
    handle: DirectoryHandle,
    /// From the cluster's root to the operand.
    path_entries: Vec<PathEntry>,
    nested_mounts: Option<Arc<NestedMounts>>,
    /// Set by an error that ends the walk.
    pub is_stopped: AtomicBool,
    /// The first directory in which entries were skipped, because it or an ancestor was moved.
    pub skipped_path: OnceLock<VarvePath>,
}

impl Tree {
    /// Gives `ENOENT` if the operand or an ancestor has lost the name by which it was found.
    pub(super) async fn check_path(&self, client: &Client) -> Result<(), Error> {
        let mut child = self.handle;
        let checks = Vec::from_iter(self.path_entries.iter().rev().map(|(parent, name)| {
            check_entry(client, *parent, name, std::mem::replace(&mut child, *parent))
        }));
        // A working directory's ancestor may be unsearchable. The changes require its entry anyway.
        let results = join_all(checks).await.into_iter();
        results.filter(|result| *result != Err(Errno::EACCES.into())).collect()
    }
}

pub(crate) struct Directory {
    pub handle: DirectoryHandle,
    pub(super) depth: usize,
    /// With the name there. `None` for the operand.
    pub(super) parent: Option<(Arc<Self>, Name)>,
    /// The deepest ancestor within the top `CHECKED_LEVEL_COUNT` levels, if this is below them.
    top_ancestor: Option<Arc<Self>>,
    pub(super) tree: Arc<Tree>,
    /// Unfinished subdirectories, plus one until this directory's own entries are visited.
    pub(super) pending_count: AtomicUsize,
    /// An entry remains, so a walk that removes directories skips this one.
    pub(super) is_kept: AtomicBool,
    /// A purge has removed an entry.
    pub(super) has_removal: AtomicBool,
    /// At its listing, so before the walk's own removals.
    pub(super) change_time: OnceLock<Timestamp>,
    /// Without that permission, the handles in its listing must not be used.
    pub(super) is_searchable: AtomicBool,
}

impl Directory {
    /// `path` leads to `handle` in the cluster.
    pub(crate) async fn from_operand(
        client: &Client,
        operand: &Operand,
        handle: DirectoryHandle,
        path: &ClusterPath,
        nested_mounts: Option<Arc<NestedMounts>>,
    ) -> anyhow::Result<Arc<Self>> {
        let path_entries = list_entries_from_root(client, path, handle).await?;
        let tree = Tree {
            operand: operand.clone(),
            path_entries,
            nested_mounts,
            handle,
            is_stopped: false.into(),
            skipped_path: OnceLock::new(),
        };
        Ok(Arc::new(Self::new(handle, tree.into())))
    }

    fn new(handle: DirectoryHandle, tree: Arc<Tree>) -> Self {
        let (pending_count, is_kept) = (AtomicUsize::new(1), AtomicBool::new(false));
        Self {
            handle,
            depth: 0,
            parent: None,
            top_ancestor: None,
            tree,
            pending_count,
            is_kept,
            has_removal: false.into(),
            change_time: OnceLock::new(),
            is_searchable: true.into(),
        }
    }

    pub(crate) fn create_child(self: &Arc<Self>, name: Name, handle: DirectoryHandle) -> Arc<Self> {
        let mut child = Self::new(handle, self.tree.clone());
        child.depth = self.depth + 1;
        child.parent = Some((self.clone(), name));
        if child.depth >= CHECKED_LEVEL_COUNT {
            child.top_ancestor = Some(self.top_ancestor.as_ref().unwrap_or(self).clone());
        }
        Arc::new(child)
    }

    fn get_entry(&self) -> Option<(DirectoryHandle, &Name)> {
        self.parent.as_ref().map(|(parent, name)| (parent.handle, name))
    }

    /// Starts with this directory.
    fn iterate_ancestors(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |directory| Some(&*directory.parent.as_ref()?.0))
    }

    /// Gives `ENOENT` if this directory or an ancestor has lost the name by which it was found.
    pub(crate) async fn check_location(&self, client: &Client) -> Result<(), Error> {
        let lower_levels = self.iterate_ancestors().take(CHECKED_LEVEL_COUNT);
        let top_levels = self.top_ancestor.iter().flat_map(|top| top.iterate_ancestors());
        let mut checks = Vec::new();
        for directory in lower_levels.chain(top_levels) {
            if let Some((parent, name)) = directory.get_entry() {
                checks.push(check_entry(client, parent, name, directory.handle));
            }
        }
        self.tree.check_path(client).await?;
        try_join_all(checks).await.map(drop)
    }

    /// Returns the names of those of `entries` that another mount covers. Gives `ENOENT` if this
    /// directory has left its path.
    pub(crate) async fn list_covered_names(
        &self,
        entries: &[DirectoryEntry],
    ) -> Result<Vec<Name>, Error> {
        let Some(mounts) = &self.tree.nested_mounts else { return Ok(Vec::new()) };
        let subdirectories = entries.iter().filter(|entry| entry.node.is_directory());
        let subdirectories = subdirectories.map(|entry| entry.name.clone()).collect();
        let mut names = mounts
            .list_covered_names(self.handle, self.list_path_entries(), subdirectories)
            .await?;
        names.retain(|name| entries.iter().any(|entry| entry.name == *name));
        Ok(names)
    }

    pub(super) fn record_skipped_entries(&self) {
        self.tree.skipped_path.get_or_init(|| self.create_path());
    }

    /// Returns the length of [`Self::list_path_entries`].
    pub(super) fn count_path_entries(&self) -> usize {
        self.tree.path_entries.len() + self.depth
    }

    /// Returns the entries by which the walk reached this directory, from the cluster's root.
    pub(crate) fn list_path_entries(&self) -> Vec<PathEntry> {
        let entries = self.iterate_ancestors().filter_map(Self::get_entry);
        let mut path: Vec<_> = entries.map(|(parent, name)| (parent, name.clone())).collect();
        path.extend(self.tree.path_entries.iter().rev().cloned());
        path.reverse();
        path
    }

    /// Returns a handle whose changes of attributes require the path to this directory's entry
    /// `name`. Of a longer path than a change can have, it requires the end.
    pub(crate) fn require_entry(&self, client: &Client, name: &Name) -> Client {
        let entries = self.iterate_ancestors().filter_map(Self::get_entry);
        let top_entries = self.tree.path_entries.iter().rev().map(|(parent, name)| (*parent, name));
        let entries = [(self.handle, name)].into_iter().chain(entries).chain(top_entries);
        let mut path = Vec::from_iter(
            entries.take(MAX_PATH_ENTRY_COUNT).map(|(parent, name)| (parent, name.clone())),
        );
        path.reverse();
        client.with_expected_path(path)
    }

    /// Returns the components of the path below the operand.
    pub(super) fn list_names(&self) -> Vec<&[u8]> {
        let entries = self.iterate_ancestors().filter_map(|directory| directory.parent.as_ref());
        let mut names: Vec<_> = entries.map(|(_, name)| name.as_bytes()).collect();
        names.reverse();
        names
    }

    /// Paths are not stored, because their total size is quadratic in the depth.
    pub(crate) fn create_path(&self) -> VarvePath {
        let names = self.list_names();
        let Operand(path) = &self.tree.operand;
        if names.is_empty() { path.clone() } else { path.join_name(&names.join(&b'/')) }
    }
}

async fn check_entry(
    client: &Client,
    parent: DirectoryHandle,
    name: &Name,
    child: DirectoryHandle,
) -> Result<(), Error> {
    let node = client.lookup_at(parent, name.clone()).await?;
    if node == Node::Directory(child) { Ok(()) } else { Err(Errno::ENOENT.into()) }
}

impl Drop for Directory {
    /// Frees ancestors in a loop. Recursion would overflow the stack in a deep tree.
    fn drop(&mut self) {
        let mut parent = self.parent.take();
        while let Some(mut directory) = parent.and_then(|(parent, _)| Arc::into_inner(parent)) {
            parent = directory.parent.take();
        }
    }
}
