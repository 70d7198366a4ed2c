//! Walks a local tree and its copy together.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, bail};
use futures::future::BoxFuture;
use indicatif::ProgressBar;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::runtime::Handle;
use tokio::sync::{OnceCell, Semaphore};
use tokio::task::{JoinSet, spawn_blocking};
use varve_client::{Client, Error};
use varve_proto::{Attributes, DirectoryHandle, Errno, FileHandle, InodeId, Name, Node};

use super::ImportOptions;
use super::contents::{check_unchanged, create_copy, is_equal_copy};
use super::source::Source;
use super::target::{TEMPORARY_PREFIX, Target};
use crate::client::{Failures, Worker, find_client_error};
use crate::file::remove::Remover;
use crate::operand::Operand;
use crate::text::VarvePath;
use crate::tree::{TreeWalker, create_progress_bar};

/// Files in progress. Each holds a descriptor, and the usual limit is 1,024.
const MAX_FILE_COUNT: usize = 768;
/// Directories that are copied concurrently. The parent of a further one waits for it.
const MAX_DIRECTORY_TASK_COUNT: usize = 512;

/// A device and an inode number.
type LocalInode = (u64, u64);

pub(super) struct Importer {
    clients: Vec<Client>,
    options: ImportOptions,
    task_count: AtomicUsize,
    file_permits: Arc<Semaphore>,
    directory_permits: Arc<Semaphore>,
    linked_files: Mutex<FxHashMap<LocalInode, Arc<OnceCell<FileHandle>>>>,
    /// Old copies with several names that belong to a source. No second source may keep them.
    claimed_inodes: Mutex<FxHashSet<InodeId>>,
    remover: Arc<TreeWalker<Remover>>,
    pub changed_ownership_count: AtomicUsize,
    pub failures: Arc<Failures>,
    progress: ProgressBar,
}

impl Importer {
    pub(super) fn new(clients: &[Client], options: ImportOptions) -> Arc<Self> {
        let (failures, progress) = (Arc::<Failures>::default(), create_progress_bar(false));
        let create_worker =
            |client: &Client| Worker { client: client.clone(), runtime: Handle::current() };
        let workers: Vec<_> = clients.iter().map(create_worker).collect();
        Arc::new(Self {
            clients: clients.into(),
            options,
            task_count: AtomicUsize::new(0),
            file_permits: Arc::new(Semaphore::new(MAX_FILE_COUNT)),
            directory_permits: Arc::new(Semaphore::new(MAX_DIRECTORY_TASK_COUNT)),
            linked_files: Mutex::default(),
            claimed_inodes: Mutex::default(),
            changed_ownership_count: AtomicUsize::new(0),
            remover: TreeWalker::with_progress(
                &workers,
                Arc::new(Remover),
                failures.clone(),
                progress.clone(),
            ),
            failures,
            progress,
        })
    }

    fn select_client(&self) -> &Client {
        &self.clients[self.task_count.fetch_add(1, Ordering::Relaxed) % self.clients.len()]
    }

    /// Reports a final error, and returns a retryable one, which ends the command.
    pub(super) fn check_result(
        &self,
        path: &Path,
        result: anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.progress.inc(1);
        let Err(error) = result.with_context(|| format!("cannot copy {path:?}")) else {
            return Ok(());
        };
        if find_client_error(&error).is_some_and(Error::is_retryable) {
            return Err(error);
        }
        self.progress.suspend(|| self.failures.check_result::<()>(Err(error)));
        Ok(())
    }

    pub(super) async fn copy_entry(
        self: &Arc<Self>,
        source: &Source,
        mut target: Target,
    ) -> anyhow::Result<()> {
        let client = self.select_client();
        let has_old_directory = target.old_node.is_some_and(|node| node.is_directory());
        if source.metadata.is_dir() {
            let directory = target.ensure_directory(client, source.permissions).await?;
            self.copy_entries(&source.path, directory, has_old_directory).await?;
            return self.finish_directory(source, directory, has_old_directory).await;
        }
        if has_old_directory {
            self.remove_entry(&target).await?;
            target.old_node = None;
        }
        let first_copy = match source.metadata.nlink() {
            1 => Arc::default(),
            _ => {
                let inode = (source.metadata.dev(), source.metadata.ino());
                self.linked_files.lock().entry(inode).or_default().clone()
            }
        };
        // Set for the first of a file's names, which alone copies the inode.
        let mut kept_attributes = None;
        let ensure_contents = async {
            let (file, attributes) = self.ensure_contents(client, source, &target).await?;
            kept_attributes = Some(attributes);
            anyhow::Ok(file)
        };
        let file = *first_copy.get_or_try_init(|| ensure_contents).await?;
        if let Some(old_attributes) = kept_attributes {
            self.copy_attributes(client, source, Node::File(file), old_attributes).await?;
            check_unchanged(source).await?;
        } else if target.old_node != Some(Node::File(file)) {
            let link_file =
                |name| async move { Ok(client.link_at(file, target.parent, name).await?) };
            target.replace_file(client, link_file).await?;
        }
        Ok(())
    }

    pub(super) async fn finish_directory(
        &self,
        source: &Source,
        directory: DirectoryHandle,
        has_existed: bool,
    ) -> anyhow::Result<()> {
        let (client, node) = (self.select_client(), Node::Directory(directory));
        let attributes =
            if has_existed { Some(client.get_attributes_of(node).await?) } else { None };
        self.copy_attributes(client, source, node, attributes).await
    }

    async fn copy_attributes(
        &self,
        client: &Client,
        source: &Source,
        node: Node,
        old_attributes: Option<Attributes>,
    ) -> anyhow::Result<()> {
        let keeps_ownership = source.copy_attributes(client, node, old_attributes).await?;
        self.changed_ownership_count.fetch_add(usize::from(!keeps_ownership), Ordering::Relaxed);
        Ok(())
    }

    /// Returns the copy, and its attributes if it is the old one.
    async fn ensure_contents(
        &self,
        client: &Client,
        source: &Source,
        target: &Target,
    ) -> anyhow::Result<(FileHandle, Option<Attributes>)> {
        if let Some(attributes) = target.read_old_attributes(client).await?
            && let Node::File(file) = attributes.node
            && is_equal_copy(client, source, &attributes, self.options.quick).await?
            && (attributes.link_count == 1 || self.claimed_inodes.lock().insert(file.inode))
        {
            return Ok((file, Some(attributes)));
        }
        let create_file = |name| create_copy(client, source, target.parent, name);
        Ok((target.replace_file(client, create_file).await?, None))
    }

    /// Removes a directory's contents only with `--delete`.
    async fn remove_entry(&self, target: &Target) -> anyhow::Result<()> {
        let (client, name) = (self.select_client(), target.name.clone());
        let Some(Node::Directory(directory)) = target.old_node else {
            return Ok(client.unlink_at(target.parent, name).await.map(drop)?);
        };
        if self.options.delete {
            let operand = Operand(VarvePath(name.as_bytes().into()));
            self.remover.walk_directory(&operand, directory).await?;
        }
        match client.rmdir_at(target.parent, name).await {
            Err(Error::Errno(Errno::ENOTEMPTY)) if !self.options.delete => {
                bail!("the target is a directory with entries, which only --delete removes")
            }
            result => Ok(result.map(drop)?),
        }
    }

    pub(super) fn copy_entries(
        self: &Arc<Self>,
        path: &Path,
        parent: DirectoryHandle,
        has_existed: bool,
    ) -> BoxFuture<'static, anyhow::Result<()>> {
        let (importer, path) = (self.clone(), path.to_owned());
        Box::pin(async move {
            let entries = list_source(path.clone()).await?;
            let mut old_nodes = FxHashMap::default();
            if has_existed {
                let reader = importer.select_client().read_directory_of(parent).await?;
                let old_entries = reader.into_resumable().collect_entries().await?;
                old_nodes.extend(old_entries.into_iter().map(|entry| (entry.name, entry.node)));
            }
            let mut tasks = JoinSet::new();
            for (name, is_directory) in entries {
                let target = Target { parent, old_node: old_nodes.remove(&name), name };
                importer.start_task(&mut tasks, &path, target, Task::Copy { is_directory }).await?;
            }
            for (name, node) in old_nodes {
                let is_temporary = !node.is_directory()
                    && name.as_bytes().starts_with(TEMPORARY_PREFIX.as_bytes());
                if importer.options.delete || is_temporary {
                    let target = Target { parent, name, old_node: Some(node) };
                    importer.start_task(&mut tasks, &path, target, Task::Remove).await?;
                }
            }
            while let Some(result) = tasks.join_next().await {
                result??;
            }
            Ok(())
        })
    }

    /// Every entry gets a task of its own, so the depth of a tree takes no stack.
    async fn start_task(
        self: &Arc<Self>,
        tasks: &mut JoinSet<anyhow::Result<()>>,
        source_directory: &Path,
        target: Target,
        task: Task,
    ) -> anyhow::Result<()> {
        let permit = match task {
            // A directory never waits for a permit, because its ancestors hold some.
            Task::Copy { is_directory: true } => {
                self.directory_permits.clone().try_acquire_owned().ok()
            }
            _ => Some(self.file_permits.clone().acquire_owned().await?),
        };
        let (importer, has_permit) = (self.clone(), permit.is_some());
        let path = source_directory.join(std::ffi::OsStr::from_bytes(target.name.as_bytes()));
        let future = async move {
            let _permit = permit;
            let run_task = async {
                match task {
                    Task::Copy { .. } => {
                        importer.copy_entry(&Source::read_attributes(&path).await?, target).await
                    }
                    Task::Remove => {
                        importer.remove_entry(&target).await.context("cannot remove its old copy")
                    }
                }
            };
            importer.check_result(&path, run_task.await)
        };
        if has_permit {
            tasks.spawn(future);
        } else {
            tokio::spawn(future).await??;
        }
        while let Some(result) = tasks.try_join_next() {
            result??;
        }
        Ok(())
    }
}

#[derive(Clone, Copy)]
enum Task {
    Copy { is_directory: bool },
    Remove,
}

/// Returns each name in `path`, and whether it is a directory.
async fn list_source(path: PathBuf) -> anyhow::Result<Vec<(Name, bool)>> {
    let describe_entry = |entry: fs::DirEntry| {
        Ok((Name::new(entry.file_name().as_bytes())?, entry.file_type()?.is_dir()))
    };
    spawn_blocking(move || fs::read_dir(path)?.map(|entry| describe_entry(entry?)).collect())
        .await?
}
