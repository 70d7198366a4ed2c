//! Walks a tree and its copy together.

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, anyhow, bail, ensure};
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::runtime::Handle;
use tokio::sync::{OnceCell, Semaphore};
use tokio::task::JoinSet;
use varve_client::{Client, Error};
use varve_proto::{
    DEFAULT_ACL_XATTR, DirectoryEntry, DirectoryHandle, Errno, FileHandle, InodeId, Name, NewFile,
    Node, STRIPE_UNIT_BYTES,
};

use super::contents::{check_unchanged, create_copy, is_equal_copy};
use super::entry_set::EntrySet;
use super::immutable_flags::{ImmutableFlags, set_flag};
use super::listing::{ListingPage, read_cluster_page};
use super::remover::{CopyRemover, grant_owner_access};
use super::source::{InodeVersion, Omissions, Source, SourceIdentity};
use super::target::{TEMPORARY_PREFIX, Target, find_xattr};
use super::{COVERED_COPY_MESSAGE, ImportOptions};
use crate::client::{Failures, Worker, find_client_error};
use crate::operand::OperandResolver;
use crate::text::print_diagnostic;
use crate::tree::{Directory, TreeWalker, create_progress_bar};

/// Files in progress. Each holds up to two descriptors, as does a directory.
const MAX_FILE_COUNT: usize = 768;
/// The sum of the first chunks of the files in progress, each of which holds a chunk in memory.
const MAX_CHUNK_BYTES: usize = 64 << 20;
/// Directories that are copied concurrently. The parent of a further one waits for it.
const MAX_DIRECTORY_TASK_COUNT: usize = 512;

/// The copy that the names of a file share.
type LinkedCopy = (InodeVersion, Arc<OnceCell<FileHandle>>);

/// How the names of an old copy of a directory relate to those of its source.
#[derive(Default)]
struct OldEntries {
    /// Those that the copy has are marked.
    source_names: EntrySet,
    covered_names: Vec<Name>,
    /// The entries to remove.
    extra_entries: Vec<DirectoryEntry>,
}

pub(super) struct Importer {
    clients: Vec<Client>,
    resolver: OperandResolver,
    options: ImportOptions,
    task_count: AtomicUsize,
    file_permits: Arc<Semaphore>,
    directory_permits: Arc<Semaphore>,
    byte_permits: Semaphore,
    linked_files: Mutex<FxHashMap<SourceIdentity, LinkedCopy>>,
    /// Old copies with several names that belong to a source. No second source may keep them.
    claimed_inodes: Mutex<FxHashSet<InodeId>>,
    remover: Arc<TreeWalker<CopyRemover>>,
    changed_ownership_count: AtomicUsize,
    pub immutable_flags: ImmutableFlags,
    pub failures: Arc<Failures>,
    progress: ProgressBar,
}

impl Importer {
    pub(super) fn new(
        clients: &[Client],
        resolver: OperandResolver,
        options: ImportOptions,
        descriptor_limit: usize,
    ) -> Arc<Self> {
        let (failures, progress) = (Arc::<Failures>::default(), create_progress_bar(false));
        let create_worker =
            |client: &Client| Worker { client: client.clone(), runtime: Handle::current() };
        let workers: Vec<_> = clients.iter().map(create_worker).collect();
        Arc::new(Self {
            clients: clients.into(),
            resolver,
            options,
            task_count: AtomicUsize::new(0),
            file_permits: Arc::new(Semaphore::new((descriptor_limit / 8).clamp(1, MAX_FILE_COUNT))),
            directory_permits: Arc::new(Semaphore::new(
                (descriptor_limit / 16).min(MAX_DIRECTORY_TASK_COUNT),
            )),
            byte_permits: Semaphore::new(MAX_CHUNK_BYTES),
            linked_files: Mutex::default(),
            claimed_inodes: Mutex::default(),
            changed_ownership_count: AtomicUsize::new(0),
            immutable_flags: ImmutableFlags::default(),
            remover: TreeWalker::with_progress(
                &workers,
                Arc::new(CopyRemover),
                failures.clone(),
                progress.clone(),
            ),
            failures,
            progress,
        })
    }

    /// Call this after the last copy.
    pub(super) async fn finish_copies(&self) -> anyhow::Result<ExitCode> {
        let finish_node = async |(node, path): (Node, PathBuf)| {
            let result = set_flag(self.select_client(), node).await.map_err(Into::into);
            self.check_result(&path, result.and_then(|it| self.check_omissions(it)))
        };
        let nodes = self.immutable_flags.take_remaining_nodes(&self.claimed_inodes.lock());
        stream::iter(nodes).map(Ok).try_for_each_concurrent(MAX_FILE_COUNT, &finish_node).await?;
        if let count @ 1.. = self.changed_ownership_count.load(Ordering::Relaxed) {
            print_diagnostic(format_args!(
                "varve: {count} copies have another owner or group, or lack a project or an immutable flag, which only root can keep"
            ));
        }
        Ok(self.failures.get_exit_code())
    }

    async fn copy_flag(&self, client: &Client, source: &Source, node: Node) -> anyhow::Result<()> {
        let omissions = self.immutable_flags.copy_flag(client, source, node).await?;
        omissions.map_or(Ok(()), |omissions| self.check_omissions(omissions))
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
        source: &Arc<Source>,
        mut target: Target,
    ) -> anyhow::Result<()> {
        let client = self.select_client();
        let old_node = target.old_node;
        let has_old_directory = old_node.is_some_and(|node| node.is_directory());
        self.immutable_flags.clear_old_flag(client, source, &target).await?;
        if source.is_directory {
            let directory = target.ensure_directory(client, source).await?;
            if !has_old_directory {
                self.immutable_flags.record_replacement(old_node, Node::Directory(directory));
            }
            let client =
                &if has_old_directory { target.require_old_node(client) } else { client.clone() };
            self.copy_entries(
                source,
                target.parent.create_child(target.name, directory),
                has_old_directory,
            )
            .await?;
            return self
                .finish_directory(
                    client,
                    source,
                    directory,
                    has_old_directory,
                    target.may_inherit_acl,
                )
                .await;
        }
        if let (Some(NewFile::Symlink { target: contents }), Some(_)) =
            (&source.special_file, target.old_node)
        {
            let is_same =
                target.is_reached_by_link(client, &self.resolver, &source.path, contents).await?;
            ensure!(!is_same, "it is a symbolic link to its own copy, which it would replace");
        }
        if has_old_directory {
            self.remove_entry(&target).await?;
            target.old_node = None;
        }
        let (first_copy, is_version_new) = self.select_shared_copy(source);
        // Set for the first of a file's names, which alone copies the inode.
        let mut new_omissions = None;
        let ensure_contents = async {
            let (file, omissions) = self.ensure_contents(client, source, &target).await?;
            new_omissions = Some(omissions);
            anyhow::Ok(file)
        };
        let file = *first_copy.get_or_try_init(|| ensure_contents).await?;
        if new_omissions.is_none() && target.old_node != Some(Node::File(file)) {
            client.change(target.create_link(file)).await?;
        }
        self.immutable_flags.record_replacement(old_node, Node::File(file));
        if let Some(omissions) = new_omissions {
            let flag_result = self.copy_flag(client, source, Node::File(file)).await;
            flag_result.and(self.check_omissions(omissions))?;
            check_unchanged(source).await?;
        }
        ensure!(!is_version_new, "the source changed after another of its names was copied");
        Ok(())
    }

    /// Returns the copy that all names of `source` share, and whether it replaces that of an earlier
    /// version.
    fn select_shared_copy(&self, source: &Source) -> (Arc<OnceCell<FileHandle>>, bool) {
        if source.link_count == 1 {
            return Default::default();
        }
        let (mut linked_files, version) = (self.linked_files.lock(), source.get_version());
        let copy = linked_files.entry(version.0).or_insert_with(|| (version, Arc::default()));
        let is_version_new = copy.0 != version;
        if is_version_new {
            *copy = (version, Arc::default());
        }
        (copy.1.clone(), is_version_new)
    }

    pub(super) async fn finish_directory(
        &self,
        client: &Client,
        source: &Source,
        directory: DirectoryHandle,
        has_existed: bool,
        may_inherit_acl: bool,
    ) -> anyhow::Result<()> {
        let node = Node::Directory(directory);
        self.immutable_flags.record_replacement(None, node);
        self.copy_flag(client, source, node).await?;
        let attributes =
            if has_existed { Some(client.get_attributes_of(node).await?) } else { None };
        self.check_omissions(
            source.copy_attributes(client, node, attributes, may_inherit_acl).await?,
        )
    }

    fn check_omissions(&self, omissions: Omissions) -> anyhow::Result<()> {
        let keeps_ownership = omissions.check_completeness()?;
        self.changed_ownership_count.fetch_add(usize::from(!keeps_ownership), Ordering::Relaxed);
        Ok(())
    }

    /// Returns the copy, which has its name and its attributes.
    async fn ensure_contents(
        &self,
        client: &Client,
        source: &Source,
        target: &Target,
    ) -> anyhow::Result<(FileHandle, Omissions)> {
        let _permits =
            self.byte_permits.acquire_many(source.size.min(STRIPE_UNIT_BYTES) as u32).await?;
        if let Some(attributes) = target.read_old_attributes(client).await?
            && let Node::File(file) = attributes.node
            && is_equal_copy(client, source, &attributes, self.options.quick).await?
            && (attributes.link_count == 1 || self.claimed_inodes.lock().insert(file.inode))
        {
            let client = &target.require_old_node(client);
            let omissions = source.copy_attributes(
                client,
                attributes.node,
                Some(attributes),
                target.may_inherit_acl,
            );
            return Ok((file, omissions.await?));
        }
        let created_file = &OnceLock::new();
        let create_file = |name| async move {
            let file =
                create_copy(client, source, target.parent.handle, name, created_file).await?;
            Ok((
                file,
                source
                    .copy_attributes(client, Node::File(file), None, target.may_inherit_acl)
                    .await?,
            ))
        };
        target.replace_file(client, created_file, create_file).await
    }

    /// Removes a directory's contents only with `--delete`.
    async fn remove_entry(&self, target: &Target) -> anyhow::Result<()> {
        let client = self.select_client();
        check_location(client, &target.parent).await?;
        if let (Some(Node::Directory(directory)), true) = (target.old_node, self.options.delete) {
            let top = target.parent.create_child(target.name.clone(), directory);
            let grant_access = async {
                top.check_location(client).await?;
                grant_owner_access(&target.require_old_node(client), Node::Directory(directory))
                    .await
            };
            match grant_access.await {
                Ok(()) => self.remover.walk_directory(top).await?,
                // The removal fails if the directory has been moved back.
                Err(Error::Errno(Errno::ENOENT)) => {}
                Err(error) => bail!(error),
            }
        }
        match target.remove_old_node(client).await {
            Err(Error::Errno(Errno::ENOTEMPTY)) if !self.options.delete => {
                bail!("the target is a directory with entries, which only --delete removes")
            }
            result => Ok(result?),
        }
    }

    /// Compares the old copy `parent` with `source`. `page` is the first of `source`, before and after.
    async fn read_old_entries(
        &self,
        client: &Client,
        (source, page): (&Source, &mut ListingPage),
        parent: &Directory,
    ) -> anyhow::Result<OldEntries> {
        let (mut result, has_one_page) = (OldEntries::default(), page.is_last());
        loop {
            page.entries.iter().for_each(|(name, _)| result.source_names.insert_key(name));
            if !page.advance_page().await? {
                break;
            }
        }
        check_location(client, parent).await?;
        let mut reader = client.read_directory_of(parent.handle).await?.into_resumable();
        while let entries = read_cluster_page(&mut reader).await?
            && !entries.is_empty()
        {
            let covered_names = parent.list_covered_names(&entries).await?;
            result.extra_entries.extend(entries.into_iter().filter(
                |DirectoryEntry { name, node }| {
                    let is_temporary = !node.is_directory()
                        && name.as_bytes().starts_with(TEMPORARY_PREFIX.as_bytes());
                    !result.source_names.mark_key(name)
                        && (self.options.delete || is_temporary)
                        && !covered_names.contains(name)
                },
            ));
            result.covered_names.extend(covered_names);
        }
        if !has_one_page {
            *page = ListingPage::read_first_page(source).await?;
        }
        Ok(result)
    }

    pub(super) fn copy_entries(
        self: &Arc<Self>,
        source: &Arc<Source>,
        parent: Arc<Directory>,
        has_existed: bool,
    ) -> BoxFuture<'static, anyhow::Result<()>> {
        let (importer, source) = (self.clone(), source.clone());
        Box::pin(async move {
            let client = importer.select_client();
            let mut page = ListingPage::read_first_page(&source).await?;
            let OldEntries { source_names, covered_names, extra_entries } = match has_existed {
                true => importer.read_old_entries(client, (&source, &mut page), &parent).await?,
                false => OldEntries::default(),
            };
            for name in &covered_names {
                let path = source.path.join(std::ffi::OsStr::from_bytes(name.as_bytes()));
                importer.check_result(&path, Err(anyhow!(COVERED_COPY_MESSAGE)))?;
            }
            let directory = Node::Directory(parent.handle);
            // The entries inherit them. `finish_directory` reports a refusal.
            _ = source.copy_fields(client, directory).await?;
            let may_inherit_acl = find_xattr(client, directory, DEFAULT_ACL_XATTR).await?.is_some();
            let create_target = |name, old_node| Target {
                parent: parent.clone(),
                name,
                old_node,
                may_inherit_acl,
                is_parent_private: !has_existed,
            };
            let (mut tasks, mut entries) = (JoinSet::new(), Vec::new());
            loop {
                let deferred_count = entries.len();
                entries.append(&mut page.entries);
                // Subdirectories wait for the last page, so that no ancestor holds a descriptor.
                let start_index = if page.is_last() { 0 } else { deferred_count };
                for (name, is_directory) in entries.split_off(start_index) {
                    if is_directory && !page.is_last() {
                        entries.push((name, is_directory));
                    } else if !covered_names.contains(&name) {
                        let task = Task::Copy {
                            is_directory,
                            has_old_node: source_names.is_marked(&name),
                        };
                        importer
                            .start_task(&mut tasks, &source, create_target(name, None), task)
                            .await?;
                    }
                }
                if !page.advance_page().await? {
                    break;
                }
            }
            for DirectoryEntry { name, node } in extra_entries {
                let target = create_target(name, Some(node));
                importer.start_task(&mut tasks, &source, target, Task::Remove).await?;
            }
            while let Some(result) = tasks.join_next().await {
                result??;
            }
            check_location(client, &parent).await
        })
    }

    /// Every entry gets a task of its own, so the depth of a tree takes no stack.
    async fn start_task(
        self: &Arc<Self>,
        tasks: &mut JoinSet<anyhow::Result<()>>,
        source_directory: &Arc<Source>,
        mut target: Target,
        task: Task,
    ) -> anyhow::Result<()> {
        let permit = match task {
            // A directory never waits for a permit, because its ancestors hold some.
            Task::Copy { is_directory: true, .. } => {
                self.directory_permits.clone().try_acquire_owned().ok()
            }
            _ => Some(self.file_permits.clone().acquire_owned().await?),
        };
        let (importer, has_permit) = (self.clone(), permit.is_some());
        let source_directory = source_directory.clone();
        let path = source_directory.path.join(std::ffi::OsStr::from_bytes(target.name.as_bytes()));
        let future = async move {
            let _permit = permit;
            let run_task = async {
                match task {
                    Task::Copy { has_old_node, .. } => {
                        let source = source_directory.read_entry(&target.name, &path).await?;
                        if has_old_node {
                            target.refresh_old_node(importer.select_client()).await?;
                        }
                        importer.copy_entry(&source, target).await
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
    Copy { is_directory: bool, has_old_node: bool },
    Remove,
}

async fn check_location(client: &Client, directory: &Directory) -> anyhow::Result<()> {
    match directory.check_location(client).await {
        Err(Error::Errno(Errno::ENOENT)) => bail!("the target has been moved or removed"),
        result => Ok(result?),
    }
}
