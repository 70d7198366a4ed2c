//! Compares all names of trees in a snapshot with `current`.

use std::ffi::OsStr;
use std::fs;
use std::hash::{BuildHasher, RandomState};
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

pub(super) type Tree = (PathBuf, DirectoryHandle);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum WalkMode {
    Copy,
    /// It only moves the entries that the snapshot lacks to `removed`.
    Discard,
}

/// The entries of a directory in the snapshot, in 17 bytes each.
#[derive(Default)]
struct EntrySet {
    hasher: RandomState,
    /// Sorted.
    hashes: Vec<u128>,
    /// For each of `hashes`, whether `current` has that name with that type.
    is_copied: Vec<bool>,
}

impl EntrySet {
    fn compute_hash(&self, name: &[u8], is_directory: bool) -> u128 {
        let [high, low] = [0, 1].map(|seed: u8| self.hasher.hash_one((seed, name, is_directory)));
        u128::from(high) << 64 | u128::from(low)
    }

    fn find_index(&self, name: &[u8], is_directory: bool) -> Option<usize> {
        self.hashes.binary_search(&self.compute_hash(name, is_directory)).ok()
    }

    fn has_copy(&self, entry: &DirectoryEntry) -> bool {
        let index = self.find_index(entry.name.as_bytes(), entry.node.is_directory());
        index.is_some_and(|index| self.is_copied[index])
    }

    /// Marks the entries that the directory `path` has, and discards its others.
    fn compare_copy(mut self, directory: &BackupDirectory, path: &Path) -> io::Result<Self> {
        self.hashes.sort_unstable();
        self.is_copied = vec![false; self.hashes.len()];
        let current_path = directory.open_current_path(path)?;
        for entry in fs::read_dir(&current_path)? {
            let entry = entry?;
            let name = entry.file_name();
            match self.find_index(name.as_bytes(), entry.file_type()?.is_dir()) {
                Some(index) => self.is_copied[index] = true,
                None => directory.discard_entry(&path.join(name))?,
            }
        }
        Ok(self)
    }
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
        let add_entry = |DirectoryEntry { name, node }| {
            entries.hashes.push(entries.compute_hash(name.as_bytes(), node.is_directory()));
            std::future::ready(Ok(()))
        };
        self.read_entries(*handle).await?.try_for_each(add_entry).await?;
        self.run_blocking(path, |directory, path| entries.compare_copy(directory, path)).await
    }

    /// Returns the subdirectories that `current` then has.
    async fn visit_directory(&self, tree: Tree, mode: WalkMode) -> Result<Vec<Tree>> {
        let subdirectories = Mutex::new(Vec::new());
        let visit_entry = async |entry: DirectoryEntry, has_copy: bool| {
            let path = tree.0.join(OsStr::from_bytes(entry.name.as_bytes()));
            match (entry.node, mode) {
                (Node::Directory(handle), _) if has_copy => {
                    subdirectories.lock().push((path, handle))
                }
                (_, WalkMode::Discard) => {}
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
            let entries = self.discard_extra_entries(&tree).await?;
            let stream = self.read_entries(tree.1).await?;
            stream
                .try_for_each_concurrent(CONCURRENCY, |entry| {
                    let has_copy = entries.has_copy(&entry);
                    visit_entry(entry, has_copy)
                })
                .await?;
            match mode {
                WalkMode::Copy => {
                    self.copy_directory_attributes(&tree.0, Node::Directory(tree.1)).await
                }
                WalkMode::Discard => Ok(()),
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
