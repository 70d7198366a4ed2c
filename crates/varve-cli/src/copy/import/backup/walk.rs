//! Compares all names of trees in a snapshot with `current`.

use std::ffi::OsStr;
use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use futures::stream::{self, FuturesUnordered};
use futures::{Stream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use varve_proto::{DirectoryEntry, DirectoryHandle, Node};

use super::directory::BackupDirectory;
use super::transfer::{CONCURRENCY, Transfer};
use crate::copy::import::entry_set::EntrySet;

pub(super) type Tree = (PathBuf, DirectoryHandle);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum WalkMode {
    Copy,
    /// It only moves the entries that the snapshot lacks to `removed`.
    Discard,
    /// It changes nothing, and records the copies that lack one of their names in `current`.
    FindUnnamed,
}

fn get_entry_key(entry: &DirectoryEntry) -> (&[u8], bool) {
    (entry.name.as_bytes(), entry.node.is_directory())
}

/// Marks the `entries` that the directory `path` has with their type, and discards its others.
fn compare_copy(
    mut entries: EntrySet,
    directory: &BackupDirectory,
    path: &Path,
) -> io::Result<EntrySet> {
    let current_path = directory.open_current_path(path)?;
    for entry in fs::read_dir(&current_path)? {
        let entry = entry?;
        let name = entry.file_name();
        if !entries.mark_key((name.as_bytes(), entry.file_type()?.is_dir())) {
            directory.discard_entry(&path.join(name))?;
        }
    }
    Ok(entries)
}

impl Transfer<'_> {
    async fn read_entries(
        &self,
        handle: DirectoryHandle,
    ) -> Result<impl Stream<Item = Result<DirectoryEntry>>> {
        let reader = self.clients[0].read_directory_of(handle).await?;
        Ok(stream::try_unfold(reader, async |mut reader| {
            Ok(reader.read_entry().await?.map(|entry| (entry, reader)))
        }))
    }

    async fn discard_extra_entries(&self, (path, handle): &Tree) -> Result<EntrySet> {
        let mut entries = EntrySet::default();
        let is_empty = |directory: &BackupDirectory, path: &Path| {
            io::Result::Ok(fs::read_dir(directory.open_current_path(path)?)?.next().is_none())
        };
        if self.run_blocking(path, is_empty).await? {
            return Ok(entries);
        }
        let add_entry = |entry| {
            entries.insert_key(get_entry_key(&entry));
            std::future::ready(Ok(()))
        };
        self.read_entries(*handle).await?.try_for_each(add_entry).await?;
        self.run_blocking(path, |directory, path| compare_copy(entries, directory, path)).await
    }

    /// Returns the subdirectories that `current` then has.
    async fn visit_directory(&self, tree: Tree, mode: WalkMode) -> Result<Vec<Tree>> {
        let subdirectories = Mutex::new(Vec::new());
        let visit_entry = async |entry: DirectoryEntry, has_copy: bool| {
            let path = tree.0.join(OsStr::from_bytes(entry.name.as_bytes()));
            match (entry.node, mode) {
                (Node::Directory(handle), _) if has_copy || mode == WalkMode::FindUnnamed => {
                    subdirectories.lock().push((path, handle))
                }
                (_, WalkMode::Discard) => {}
                (node, WalkMode::FindUnnamed) => {
                    let inode = self
                        .run_blocking(&path, move |it, path| {
                            it.find_unnamed_copy(node.get_inode(), path)
                        })
                        .await?;
                    self.unnamed_inodes.lock().extend(inode);
                }
                (Node::Directory(handle), WalkMode::Copy) => {
                    let result =
                        self.run_blocking(&path, |it, path| it.create_directory(path)).await;
                    if self.check_result(&path, result)?.is_some() {
                        subdirectories.lock().push((path, handle));
                    }
                }
                (node, WalkMode::Copy) => self.copy_file(path, node, has_copy).await?,
            }
            Ok(())
        };
        let visit_entries = async {
            let entries = match mode {
                WalkMode::FindUnnamed => EntrySet::default(),
                _ => self.discard_extra_entries(&tree).await?,
            };
            let stream = self.read_entries(tree.1).await?;
            stream
                .try_for_each_concurrent(CONCURRENCY, |entry| {
                    let has_copy = entries.is_marked(get_entry_key(&entry));
                    visit_entry(entry, has_copy)
                })
                .await?;
            match mode {
                WalkMode::Copy => {
                    self.copy_directory_attributes(&tree.0, Node::Directory(tree.1)).await
                }
                WalkMode::Discard | WalkMode::FindUnnamed => Ok(()),
            }
        };
        self.check_result(&tree.0, visit_entries.await)?;
        Ok(subdirectories.into_inner())
    }

    /// Visits all directories of `trees`, which exist. The deepest come first, so that few wait.
    pub(super) async fn walk_trees(&self, mut trees: Vec<Tree>, mode: WalkMode) -> Result<()> {
        let mut visits = FuturesUnordered::new();
        loop {
            let start = trees.len().saturating_sub(CONCURRENCY - visits.len());
            visits.extend(trees.drain(start..).map(|tree| self.visit_directory(tree, mode)));
            let Some(subdirectories) = visits.next().await else { return Ok(()) };
            trees.extend(subdirectories?);
        }
    }
}
