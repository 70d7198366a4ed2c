//! Applies the changes between two snapshots to `current`.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use varve_client::{SnapshotChange, SnapshotChangeKind};
use varve_proto::Node;

use super::resolve_source;
use super::transfer::{CONCURRENCY, Transfer};
use super::walk::WalkMode;

/// The paths of a change that are below the source.
struct EntryChange<'a> {
    node: Node,
    old_path: Option<&'a Path>,
    new_path: Option<&'a Path>,
    kind: SnapshotChangeKind,
}

async fn run_concurrently(
    futures: impl IntoIterator<Item: Future<Output = Result<()>>>,
) -> Result<()> {
    stream::iter(futures).buffer_unordered(CONCURRENCY).try_collect().await
}

/// Returns the directories whose attributes may differ, by their new paths.
fn list_changed_directories(changes: &[EntryChange<'_>]) -> BTreeSet<PathBuf> {
    let directories = changes.iter().filter(|change| change.node.is_directory());
    let new_paths =
        BTreeMap::from_iter(directories.clone().filter_map(|it| Some((it.old_path?, it.new_path))));
    let translate_path =
        |path: &Path| match path.ancestors().find_map(|ancestor| new_paths.get_key_value(ancestor))
        {
            Some((old, new)) => Some((*new)?.join(path.strip_prefix(old).ok()?)),
            None => Some(path.into()),
        };
    let old_parents = changes.iter().filter_map(|it| translate_path(it.old_path?.parent()?));
    let new_parents = changes.iter().filter_map(|it| it.new_path?.parent());
    let paths = directories.filter_map(|it| it.new_path).chain(new_parents);
    paths.map(PathBuf::from).chain(old_parents).collect()
}

impl Transfer<'_> {
    fn convert_change<'a>(&self, change: &'a SnapshotChange) -> EntryChange<'a> {
        let [old_path, new_path] = [&change.old_path, &change.new_path].map(|path| {
            let path =
                Path::new(OsStr::from_bytes(path.as_ref()?)).strip_prefix(self.source_path).ok();
            path.filter(|path| path.parent().is_some())
        });
        EntryChange { node: change.node, old_path, new_path, kind: change.kind }
    }

    /// Removes and renames entries, and creates the directories. Returns the paths of the removed files that
    /// stay until the files which replace them are copied.
    fn change_names<'a>(&self, changes: &mut [EntryChange<'a>]) -> io::Result<BTreeSet<&'a Path>> {
        // For each directory that loses its name, whether it is removed.
        let old_directories = changes.iter().filter(|change| change.node.is_directory());
        let old_directories = BTreeMap::from_iter(
            old_directories.filter_map(|it| Some((it.old_path?, it.new_path.is_none()))),
        );
        let is_in_removed_tree = |path: &Path| {
            path.ancestors().skip(1).find_map(|it| old_directories.get(it)) == Some(&true)
        };
        let list_files = |kind| {
            changes.iter().filter(move |change| change.kind == kind && !change.node.is_directory())
        };
        let added_paths =
            BTreeSet::from_iter(list_files(SnapshotChangeKind::Added).filter_map(|it| it.new_path));
        let mut replaced_paths = BTreeSet::from_iter(
            list_files(SnapshotChangeKind::Removed).filter_map(|it| it.old_path),
        );
        replaced_paths.retain(|path| {
            added_paths.contains(path)
                && !path.ancestors().any(|it| old_directories.contains_key(it))
        });
        // Entries before their directories, so that each old path is still valid.
        changes.sort_unstable_by_key(|change| change.old_path);
        let mut new_entries = BTreeMap::new();
        for &EntryChange { node, old_path, new_path, kind } in changes.iter().rev() {
            match (old_path, new_path) {
                (Some(old_path), Some(path)) => {
                    new_entries.insert(path, Some(self.directory.renamed.move_entry(old_path)?));
                }
                (Some(path), None)
                    if !is_in_removed_tree(path) && !replaced_paths.contains(path) =>
                {
                    self.directory.discard_entry(path)?
                }
                (None, Some(path))
                    if node.is_directory() && kind != SnapshotChangeKind::Modified =>
                {
                    new_entries.insert(path, None);
                }
                _ => {}
            }
        }
        for (path, renamed_path) in new_entries {
            match renamed_path {
                Some(renamed_path) => self.directory.attach_entry(&renamed_path, path)?,
                None => self.directory.create_directory(path)?,
            }
        }
        self.directory.finish_renames().map(|()| replaced_paths)
    }

    /// Requires that `current` equals the earlier snapshot of `changes`. Returns false if the target has
    /// refused a change of a name. A walk then finds and reports that entry, and copies the others.
    pub(super) async fn apply_changes(&self, changes: &[SnapshotChange]) -> Result<bool> {
        let mut changes = Vec::from_iter(changes.iter().map(|change| self.convert_change(change)));
        // A directory that enters the source has no changes for its entries, so all are copied.
        let entering_trees = BTreeMap::from_iter(changes.iter().filter_map(|it| {
            match (it.kind, it.node, it.old_path) {
                (SnapshotChangeKind::Renamed, Node::Directory(handle), None) => {
                    Some((it.new_path?, handle))
                }
                _ => None,
            }
        }));
        let is_in_entering_tree =
            |path: &Path| path.ancestors().skip(1).any(|it| entering_trees.contains_key(it));
        for change in &mut changes {
            change.new_path.take_if(|path| is_in_entering_tree(path));
        }

        let Ok(replaced_paths) = self.change_names(&mut changes) else { return Ok(false) };

        // A file can be both added and modified.
        let mut files = BTreeMap::new();
        for change in changes.iter().filter(|change| !change.node.is_directory()) {
            let Some(path) = change.new_path else { continue };
            files.entry(path).or_insert((change.node, true)).1 &= replaced_paths.contains(path)
                || change.old_path.is_some()
                || change.kind == SnapshotChangeKind::Modified;
        }
        let copy_file = |(path, (node, has_old_version)): (&Path, _)| {
            self.copy_file(path.into(), node, has_old_version)
        };
        run_concurrently(files.into_iter().map(copy_file)).await?;
        let trees = entering_trees.iter().filter(|(path, _)| !is_in_entering_tree(path));
        let trees = trees.map(|(path, handle)| (path.into(), *handle)).collect();
        self.walk_trees(trees, WalkMode::Copy).await?;
        let finish_directory = async |path: PathBuf| {
            let copy_attributes = async {
                let handle =
                    resolve_source(&self.clients[0], &self.source_path.join(&path)).await?;
                self.copy_directory_attributes(&path, Node::Directory(handle)).await
            };
            self.check_result(&path, copy_attributes.await).map(drop)
        };
        let mut paths = list_changed_directories(&changes);
        paths.insert(PathBuf::new());
        run_concurrently(paths.into_iter().map(&finish_directory)).await.map(|()| true)
    }
}
