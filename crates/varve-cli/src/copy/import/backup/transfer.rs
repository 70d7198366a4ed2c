//! Makes `current` equal to a directory of a snapshot. Paths are relative to both.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{BinaryBytes, ProgressBar};
use tokio::sync::{Mutex, Semaphore};
use tokio::task::spawn_blocking;
use varve_client::{Client, Error, SnapshotChange, SnapshotChangeKind};
use varve_proto::{DirectoryHandle, Node};

use super::directory::BackupDirectory;
use super::local_inode::{copy_attributes, create_copy};
use super::resolve_source;
use crate::client::{find_client_error, report_error};
use crate::copy::import::source::Source;
use crate::text::write_stdout;
use crate::tree::create_progress_bar;

/// Files in progress, and also directories.
const CONCURRENCY: usize = 64;
/// A prime, well above `CONCURRENCY`.
const INODE_LOCK_COUNT: usize = 4093;

type Tree = (PathBuf, DirectoryHandle);

pub(super) struct Transfer {
    /// They read the snapshot.
    clients: Vec<Client>,
    source_path: PathBuf,
    directory: Arc<BackupDirectory>,
    file_permits: Semaphore,
    /// Only one name of an inode copies it.
    inode_locks: Vec<Mutex<()>>,
    copied_file_count: AtomicU64,
    copied_bytes: AtomicU64,
    failure_count: AtomicU64,
    progress: ProgressBar,
}

/// The paths of a change that are below the source.
struct EntryChange<'a> {
    node: Node,
    old_path: Option<&'a Path>,
    new_path: Option<&'a Path>,
    kind: SnapshotChangeKind,
}

async fn run_concurrently<T>(
    futures: impl IntoIterator<Item: Future<Output = Result<T>>>,
) -> Result<Vec<T>> {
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

impl Transfer {
    pub(super) fn new(
        clients: Vec<Client>,
        source_path: PathBuf,
        directory: Arc<BackupDirectory>,
    ) -> Self {
        Self {
            clients,
            source_path,
            directory,
            file_permits: Semaphore::new(CONCURRENCY),
            inode_locks: (0..INODE_LOCK_COUNT).map(|_| Mutex::new(())).collect(),
            copied_file_count: AtomicU64::new(0),
            copied_bytes: AtomicU64::new(0),
            failure_count: AtomicU64::new(0),
            progress: create_progress_bar(false),
        }
    }

    /// Returns whether nothing has failed.
    pub(super) fn report_results(self) -> Result<bool> {
        self.progress.finish_and_clear();
        let (count, bytes) = (self.copied_file_count.into_inner(), self.copied_bytes.into_inner());
        write_stdout(format!("{count} files and {} copied\n", BinaryBytes(bytes)))?;
        Ok(self.failure_count.into_inner() == 0)
    }

    /// Reports an error of one entry, and returns one that all others would get too.
    fn check_result<T: Default>(&self, path: &Path, result: Result<T>) -> Result<T> {
        self.progress.inc(1);
        result.with_context(|| format!("cannot back up {:?}", self.source_path.join(path))).or_else(
            |error| {
                let is_full = |error: &io::Error| error.kind() == io::ErrorKind::StorageFull;
                if find_client_error(&error).is_some_and(Error::is_retryable)
                    || error.downcast_ref().is_some_and(is_full)
                {
                    return Err(error);
                }
                self.progress.suspend(|| report_error(&error));
                self.failure_count.fetch_add(1, Ordering::Relaxed);
                Ok(T::default())
            },
        )
    }

    async fn run_blocking<T: Send + 'static, E: Into<anyhow::Error> + Send + 'static>(
        &self,
        path: &Path,
        call: impl FnOnce(&BackupDirectory, &Path) -> Result<T, E> + Send + 'static,
    ) -> Result<T> {
        let (directory, path) = (self.directory.clone(), path.to_owned());
        spawn_blocking(move || call(&directory, &path)).await?.map_err(Into::into)
    }

    async fn read_source(&self, path: &Path, node: Node) -> Result<Arc<Source>> {
        let index = node.get_inode().0 as usize % INODE_LOCK_COUNT;
        let client = &self.clients[index % self.clients.len()];
        Source::read_in_snapshot(client, path, client.get_attributes_of(node).await?).await
    }

    async fn copy_file(&self, path: PathBuf, node: Node) -> Result<()> {
        let inode = node.get_inode();
        let link_file = || self.run_blocking(&path, move |it, path| it.link_file(inode, path));
        let copy_file = async {
            let _guard = self.inode_locks[inode.0 as usize % INODE_LOCK_COUNT].lock().await;
            let _permit = self.file_permits.acquire().await?;
            if link_file().await? {
                return Ok(());
            }
            let (source, staging_path) =
                (self.read_source(&path, node).await?, self.directory.get_staging_path(inode));
            let attribute_result = create_copy(source.clone(), staging_path.clone()).await;
            let attribute_result =
                attribute_result.inspect_err(|_| _ = std::fs::remove_file(staging_path))?;
            let is_equal = attribute_result.is_ok();
            self.run_blocking(&path, move |it, path| it.link_new_copy(inode, path, is_equal))
                .await?;
            self.copied_file_count.fetch_add(1, Ordering::Relaxed);
            self.copied_bytes.fetch_add(source.size, Ordering::Relaxed);
            attribute_result
        };
        self.check_result(&path, copy_file.await)
    }

    async fn copy_directory_attributes(&self, path: &Path, node: Node) -> Result<()> {
        let source = self.read_source(path, node).await?;
        self.run_blocking(path, move |it, path| {
            copy_attributes(&source, &it.open_current_path(path)?)
        })
        .await
    }

    /// Returns the subdirectories, which then exist.
    async fn copy_directory(&self, (path, handle): Tree) -> Result<Vec<Tree>> {
        let prepare_directory = async {
            let entries =
                self.clients[0].read_directory_of(handle).await?.collect_entries().await?;
            self.run_blocking(&path, |it, path| {
                it.prepare_directory(path, &entries).map(|()| Some(entries))
            })
            .await
        };
        let Some(entries) = self.check_result(&path, prepare_directory.await)? else {
            return Ok(Vec::new());
        };
        let mut subdirectories = Vec::new();
        let copies = entries.into_iter().filter_map(|entry| {
            let path = path.join(OsStr::from_bytes(entry.name.as_bytes()));
            let Node::Directory(handle) = entry.node else {
                return Some(self.copy_file(path, entry.node));
            };
            subdirectories.push((path, handle));
            None
        });
        run_concurrently(copies).await?;
        self.check_result(
            &path,
            self.copy_directory_attributes(&path, Node::Directory(handle)).await,
        )?;
        Ok(subdirectories)
    }

    /// Compares all names below `trees`, which exist, one level at a time.
    pub(super) async fn copy_trees(&self, mut trees: Vec<Tree>) -> Result<()> {
        while !trees.is_empty() {
            trees = run_concurrently(trees.into_iter().map(|tree| self.copy_directory(tree)))
                .await?
                .concat();
        }
        Ok(())
    }

    fn convert_change<'a>(&self, change: &'a SnapshotChange) -> EntryChange<'a> {
        let [old_path, new_path] = [&change.old_path, &change.new_path].map(|path| {
            let path =
                Path::new(OsStr::from_bytes(path.as_ref()?)).strip_prefix(&self.source_path).ok();
            path.filter(|path| path.parent().is_some())
        });
        EntryChange { node: change.node, old_path, new_path, kind: change.kind }
    }

    /// Requires that `current` equals the earlier snapshot of `changes`.
    pub(super) async fn apply_changes(&self, changes: &[SnapshotChange]) -> Result<()> {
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

        // Entries before their directories, so that each old path is still valid.
        changes.sort_unstable_by_key(|change| change.old_path);
        for &EntryChange { node, old_path, new_path, .. } in changes.iter().rev() {
            let Some(path) = old_path else { break };
            let result = self.directory.detach_entry(path, node, new_path.is_some());
            result.with_context(|| format!("cannot move the copy of {path:?}"))?;
        }
        changes.sort_unstable_by_key(|change| change.new_path);
        for change in changes
            .iter()
            .filter(|it| it.node.is_directory() && it.kind != SnapshotChangeKind::Modified)
        {
            let Some(path) = change.new_path else { continue };
            let result = match change.old_path {
                Some(_) => self.directory.attach_directory(change.node.get_inode(), path),
                None => self.directory.create_directory(path),
            };
            result.with_context(|| format!("cannot create the copy of {path:?}"))?;
        }

        let files = changes.iter().filter(|change| !change.node.is_directory());
        run_concurrently(files.filter_map(|it| Some(self.copy_file(it.new_path?.into(), it.node))))
            .await?;
        let trees = entering_trees.iter().filter(|(path, _)| !is_in_entering_tree(path));
        self.copy_trees(trees.map(|(path, handle)| (path.into(), *handle)).collect()).await?;
        let finish_directory = async |path: PathBuf| {
            let copy_attributes = async {
                let handle =
                    resolve_source(&self.clients[0], &self.source_path.join(&path)).await?;
                self.copy_directory_attributes(&path, Node::Directory(handle)).await
            };
            self.check_result(&path, copy_attributes.await)
        };
        let mut paths = list_changed_directories(&changes);
        paths.insert(PathBuf::new());
        run_concurrently(paths.into_iter().map(&finish_directory)).await.map(drop)
    }
}
