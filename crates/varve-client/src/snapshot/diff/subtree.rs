//! Compares one tree of two snapshots, in memory that does not depend on the changes elsewhere.

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use varve_proto::{DiffPage, DiffTask, Errno, InodeId, ModifiedNode, ShardId, SnapshotCut};

use super::{
    Budget, Comparison, DiffPaths, SnapshotChange, collect_changes, find_parent, run_concurrently,
};
use crate::{Client, Error};

/// Directories of one snapshot whose membership is cached.
const MAX_CACHED_DIRECTORY_COUNT: usize = 1 << 16;
/// Only damage makes a longer chain of ancestors.
const MAX_DEPTH: usize = 1 << 22;

/// The directories at and below `top` in one snapshot.
struct Subtree {
    top: InodeId,
    memberships: Mutex<FxHashMap<InodeId, bool>>,
}

impl Subtree {
    async fn contains_directory(
        &self,
        mut directory: InodeId,
        find_parent: impl AsyncFn(InodeId) -> Result<Option<InodeId>, Error>,
    ) -> Result<bool, Error> {
        let mut descendants = Vec::new();
        let is_member = loop {
            if directory == self.top || self.top == InodeId::ROOT || directory == InodeId::ROOT {
                break directory == self.top || self.top == InodeId::ROOT;
            } else if let Some(&is_member) = self.memberships.lock().get(&directory) {
                break is_member;
            }
            match find_parent(directory).await? {
                None if descendants.is_empty() => return Ok(false),
                Some(parent) if descendants.len() < MAX_DEPTH => {
                    descendants.push(std::mem::replace(&mut directory, parent))
                }
                _ => return Err(Errno::EIO.into()),
            }
        };
        let mut memberships = self.memberships.lock();
        if memberships.len() > MAX_CACHED_DIRECTORY_COUNT {
            memberships.clear();
        }
        memberships.extend(descendants.into_iter().map(|directory| (directory, is_member)));
        Ok(is_member)
    }
}

/// The changed stripes and the modified nodes that concern a subtree.
#[derive(Default)]
struct Selection {
    stripes: Vec<(ShardId, InodeId)>,
    modified_nodes: Vec<ModifiedNode>,
}

struct SubtreeComparison {
    comparison: Comparison,
    old_subtree: Subtree,
    new_subtree: Subtree,
    /// `None` once it has exceeded the budget.
    selection: Mutex<Option<Selection>>,
}

impl SubtreeComparison {
    /// Returns whether either snapshot has `directory` in the subtree.
    async fn is_directory_selected(&self, directory: InodeId) -> Result<bool, Error> {
        let find_old_parent = async |it| self.comparison.find_old_parent(it).await;
        let find_new_parent = async |it| find_parent(&self.comparison.new_client, it).await;
        Ok(self.old_subtree.contains_directory(directory, find_old_parent).await?
            || self.new_subtree.contains_directory(directory, find_new_parent).await?)
    }

    /// Adds to the selection the files of `page`, and those of its directories that are in the subtree.
    async fn select_changes(&self, shard: ShardId, mut page: DiffPage) -> Result<(), Error> {
        if self.selection.lock().is_none() {
            return Ok(());
        }
        let nodes = page.modified_nodes.iter().map(|it| it.node).filter(|it| it.is_directory());
        let directories = nodes.map(|it| it.get_inode()).chain(page.changed_directories.clone());
        let check_directory = async |it| Ok((it, self.is_directory_selected(it).await?));
        let selected: FxHashMap<_, _> =
            run_concurrently(directories.map(&check_directory)).await?.into_iter().collect();
        page.changed_directories.retain(|directory| selected[directory]);
        page.modified_nodes.retain(|it| !it.node.is_directory() || selected[&it.node.get_inode()]);

        let change_count = page.changed_directories.len() + page.modified_nodes.len();
        let mut selection = self.selection.lock();
        if self.comparison.budget.reserve_bytes(change_count * Budget::CHANGE_BYTES).is_err() {
            *selection = None;
        } else if let Some(selection) = &mut *selection {
            selection.stripes.extend(page.changed_directories.into_iter().map(|it| (shard, it)));
            selection.modified_nodes.extend(page.modified_nodes);
        }
        Ok(())
    }
}

impl Client {
    /// Like [`Self::diff_snapshots`], but it may omit the changes outside the directory `top`. An entry
    /// that has entered or left that tree may count as added or removed, except that a directory
    /// that has entered it is `Renamed`, with or without an old path.
    ///
    /// `select_file` is called for each modified file of the file system, and returns whether the result
    /// needs that change. The result is `None` if it would take more than about `max_bytes`.
    pub async fn diff_subtree(
        &self,
        (old, new): (SnapshotCut, SnapshotCut),
        top: InodeId,
        max_bytes: usize,
        select_file: impl Fn(InodeId) -> bool,
    ) -> Result<Option<Vec<SnapshotChange>>, Error> {
        let create_subtree = || Subtree { top, memberships: Mutex::default() };
        let subtrees = SubtreeComparison {
            comparison: Comparison::new(self, old, new, Some(max_bytes), usize::MAX)?,
            old_subtree: create_subtree(),
            new_subtree: create_subtree(),
            selection: Mutex::new(Some(Selection::default())),
        };
        let comparison = &subtrees.comparison;
        let read_shard = async |shard| {
            let mut next_cursor = Some(Vec::new());
            while let Some(cursor) = next_cursor {
                let mut page = comparison.read_page(shard, DiffTask::ListChanges, cursor).await?;
                next_cursor = page.next_cursor.take();
                page.modified_nodes
                    .retain(|it| it.node.is_directory() || select_file(it.node.get_inode()));
                subtrees.select_changes(shard, page).await?;
            }
            Ok(())
        };
        run_concurrently(comparison.shards.iter().map(&read_shard)).await?;
        let Some(Selection { stripes, modified_nodes }) = subtrees.selection.into_inner() else {
            return Ok(None);
        };
        comparison.record_modified_nodes(modified_nodes);
        match collect_changes(comparison.list_changes(stripes, DiffPaths::All).await) {
            Err(error) if error == Errno::E2BIG => Ok(None),
            result => result.map(Some),
        }
    }
}
