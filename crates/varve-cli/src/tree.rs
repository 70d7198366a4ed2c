//! Parallel traversal of directory trees, and the commands that are built on it.
//!
//! Each directory is listed at one instant, but the tree as a whole is not. An entry that
//! disappears during the walk is skipped, as is a moved one if the command changes entries. Other
//! refusals are reported and the walk continues; a retryable error ends it.

mod directory;
pub(crate) mod du;
pub(crate) mod find;
mod output;
mod pattern;
pub(crate) mod purge;
mod removal;
mod visitor;

use std::collections::BTreeSet;
use std::io::IsTerminal;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, anyhow};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::JoinSet;
use varve_client::{Client, Error, ListingSpool, Symlinks};
use varve_proto::{DirectoryEntry, DirectoryHandle, Errno, InodeId, Name, Node};

pub(crate) use self::directory::Directory;
pub(crate) use self::removal::{RemovalOutcome, acquire_removal_permit, remove_in_batches};
use self::visitor::Origin;
pub(crate) use self::visitor::{Entry, Visitor};
use crate::client::{ClientArgs, Failures, Worker};
use crate::entry_access::is_searchable;
use crate::operand::{Access, Operand, OperandResolver};
use crate::spool::UnsortedSpool;

const MAX_WORKER_COUNT: usize = 8;
/// Directories that are read at the same time.
const MAX_OPEN_DIRECTORY_COUNT: usize = 4096;
/// Those of them that have several batches. Each has a [`ListingSpool`].
const MAX_LARGE_DIRECTORY_COUNT: usize = 64;
/// Entries that one task visits together.
const BATCH_ENTRY_COUNT: usize = ListingSpool::BATCH_ENTRY_COUNT;
/// Entries that are visited at the same time. It bounds memory and the servers' queues.
const MAX_PENDING_ENTRY_COUNT: usize = 32768;
/// One more worker is used after each this many tasks, so small trees open few connections.
const TASKS_PER_ADDED_WORKER: usize = 32;

enum Listing<'a> {
    /// At most one batch.
    Small(Vec<DirectoryEntry>),
    Large(Box<ListingSpool>, SemaphorePermit<'a>),
}

type Subdirectory = (Name, DirectoryHandle);
/// Directories that wait to be walked.
type PendingDirectories = Box<dyn Iterator<Item = anyhow::Result<Arc<Directory>>> + Send>;

pub(crate) struct TreeWalker<V> {
    workers: Vec<Worker>,
    visitor: Arc<V>,
    failures: Arc<Failures>,
    task_count: AtomicUsize,
    entry_permits: Arc<Semaphore>,
    large_directory_permits: Semaphore,
    progress: ProgressBar,
}

pub(crate) fn get_worker_count() -> usize {
    std::thread::available_parallelism().map_or(1, |count| count.get().min(MAX_WORKER_COUNT))
}

/// Visits each of `paths` and everything below it.
pub(crate) fn walk_paths<V: Visitor>(
    client_args: &ClientArgs,
    paths: &[Operand],
    symlinks: Symlinks,
    access: Access,
    visitor: Arc<V>,
) -> anyhow::Result<ExitCode> {
    let resolver = OperandResolver::new(&client_args.config, access)?;
    client_args.run_with_workers(get_worker_count(), async |workers| {
        let walker = TreeWalker::new(workers, visitor, Arc::default());
        for path in paths {
            walker.walk_path(&resolver, path, symlinks).await?;
        }
        Ok(walker.failures.get_exit_code())
    })
}

/// Shows the count of entries and their rate on stderr, if that is a terminal.
pub(crate) fn create_progress_bar(is_printing: bool) -> ProgressBar {
    if !std::io::stderr().is_terminal() || is_printing && std::io::stdout().is_terminal() {
        return ProgressBar::hidden();
    }
    let style =
        ProgressStyle::with_template("{spinner} {human_pos} entries, {per_sec:0}, {elapsed}");
    let progress = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
    progress.set_style(style.expect("the template is valid"));
    progress.enable_steady_tick(Duration::from_millis(100));
    progress
}

impl<V: Visitor> TreeWalker<V> {
    pub(crate) fn new(workers: &[Worker], visitor: Arc<V>, failures: Arc<Failures>) -> Arc<Self> {
        Self::with_progress(workers, visitor, failures, create_progress_bar(V::IS_PRINTING))
    }

    pub(crate) fn with_progress(
        workers: &[Worker],
        visitor: Arc<V>,
        failures: Arc<Failures>,
        progress: ProgressBar,
    ) -> Arc<Self> {
        Arc::new(Self {
            workers: workers.into(),
            visitor,
            failures,
            task_count: AtomicUsize::new(0),
            entry_permits: Arc::new(Semaphore::new(MAX_PENDING_ENTRY_COUNT)),
            large_directory_permits: Semaphore::new(MAX_LARGE_DIRECTORY_COUNT),
            progress,
        })
    }

    /// Reports the error of `result`, if any, without disturbing the progress display.
    pub(crate) fn check_result<T>(&self, result: anyhow::Result<T>) -> Option<T> {
        match result {
            Ok(value) => Some(value),
            result => self.progress.suspend(|| self.failures.check_result(result)),
        }
    }

    /// Visits `operand` and everything below it. Returns whether `operand` exists.
    pub(crate) async fn walk_path(
        self: &Arc<Self>,
        resolver: &OperandResolver,
        operand: &Operand,
        symlinks: Symlinks,
    ) -> anyhow::Result<bool> {
        let client = &self.workers[0].client;
        let resolve_node = async {
            let resolved = resolver.resolve_inode(client, operand, symlinks).await?;
            let node = resolved.path.resolve_node(client, symlinks).await?;
            let mut directory = None;
            if let (Node::Directory(handle), 1..) = (node, self.visitor.get_max_depth()) {
                let mounts = resolved.nested_mounts;
                directory = Some(
                    Directory::from_operand(client, operand, handle, &resolved.path, mounts)
                        .await?,
                );
            }
            anyhow::Ok((node, resolved.path, directory))
        };
        let result = resolve_node.await.with_context(|| format!("cannot access '{operand}'"));
        let Some((node, path, directory)) = self.check_result(result) else {
            return Ok(false);
        };
        self.visit_batch(client, vec![Entry { node, origin: Origin::Operand(operand, &path) }])
            .await?;
        if let Some(directory) = directory {
            self.walk_directory(directory).await?;
        }
        Ok(true)
    }

    /// Visits everything below `top`. After an error, the changes in progress still finish.
    pub(crate) async fn walk_directory(
        self: &Arc<Self>,
        top: Arc<Directory>,
    ) -> anyhow::Result<()> {
        // A stack, so that the count of waiting directories grows with depth rather than size.
        let mut stack: Vec<PendingDirectories> = vec![Box::new([Ok(top.clone())].into_iter())];
        let (mut tasks, mut outcome) = (JoinSet::new(), Ok(()));
        loop {
            while tasks.len() < MAX_OPEN_DIRECTORY_COUNT
                && outcome.is_ok()
                && let Some(directories) = stack.last_mut()
            {
                let Some(directory) = directories.next() else {
                    stack.pop();
                    continue;
                };
                let (walker, index, top) = (self.clone(), self.select_worker(), top.clone());
                let task = async move { walker.process_directory(index, directory?, top).await };
                tasks.spawn_on(task, &self.workers[index].runtime);
            }
            let Some(result) = tasks.join_next().await else { break };
            match result? {
                Ok(subdirectories) => stack.push(subdirectories),
                Err(error) => {
                    top.tree.is_stopped.store(true, Ordering::Relaxed);
                    outcome = outcome.and(Err(error));
                    if !self.visitor.is_changing() {
                        return outcome;
                    }
                }
            }
        }
        outcome?;
        if self.visitor.is_changing() && !V::REPORTS_MOVES && !V::IGNORES_MOVES && top.depth == 0 {
            self.report_skipped_entries(&top).await?;
        }
        Ok(())
    }

    /// Reports `ESTALE` if `top` was moved, or if entries that a move made the walk skip may be below it.
    async fn report_skipped_entries(&self, top: &Directory) -> anyhow::Result<()> {
        let (client, skipped_path) = (&self.workers[0].client, top.tree.skipped_path.get());
        let check_tree = async {
            let is_moved = match top.tree.check_path(client).await {
                Err(Error::Errno(Errno::ENOENT)) => true,
                result => result.map(|()| false)?,
            };
            if is_moved || skipped_path.is_some() {
                let attributes = client.get_attributes_of(Node::Directory(top.handle)).await?;
                if is_moved || attributes.size > 0 {
                    return Err(Errno::ESTALE.into());
                }
            }
            Ok(())
        };
        let describe_call = || {
            let path = skipped_path.cloned().unwrap_or_else(|| top.create_path());
            format!("'{path}' or an ancestor was moved")
        };
        self.check_call(check_tree.await, describe_call).map(drop)
    }

    fn select_worker(&self) -> usize {
        let task_count = self.task_count.fetch_add(1, Ordering::Relaxed);
        task_count % self.workers.len().min(1 + task_count / TASKS_PER_ADDED_WORKER)
    }

    /// Visits the entries of `directory`, and returns its subdirectories.
    async fn process_directory(
        self: Arc<Self>,
        worker_index: usize,
        directory: Arc<Directory>,
        top: Arc<Directory>,
    ) -> anyhow::Result<PendingDirectories> {
        let client = &self.workers[worker_index].client;
        if V::REMOVES_DIRECTORIES && directory.needs_relocation(&top) {
            match Box::pin(directory.move_to_top(client, &top)).await {
                Ok(moved) => {
                    top.pending_count.fetch_add(1, Ordering::Relaxed);
                    self.leave_finished_directories(client, directory, top.depth).await?;
                    return Ok(Box::new([Ok(moved)].into_iter()));
                }
                // The walk continues at the old location, and reports what it cannot remove.
                Err(Error::Errno(_)) => {}
                Err(error) => {
                    let path = directory.create_path();
                    return Err(error).context(format!("cannot {} '{path}'", V::VERB));
                }
            }
        }
        let mut subdirectories = UnsortedSpool::default();
        match self.open_directory(client, &directory).await {
            Ok(Listing::Small(entries)) => {
                let _permit = self.entry_permits.acquire_many(entries.len() as u32).await?;
                subdirectories
                    .push_items(self.visit_entries(client, &directory, entries).await?)?;
            }
            Ok(Listing::Large(spool, _permit)) => {
                subdirectories = Box::pin(self.distribute_entries(&directory, *spool)).await?;
            }
            Err(error) => {
                let describe_call =
                    || format!("cannot read directory '{}'", directory.create_path());
                let is_skipped = self.check_call(Err(error), describe_call)?;
                directory.is_kept.fetch_or(!is_skipped, Ordering::Relaxed);
            }
        }
        directory.pending_count.fetch_add(subdirectories.count_items(), Ordering::Relaxed);
        self.leave_finished_directories(client, directory.clone(), top.depth).await?;
        let create_child = move |result: anyhow::Result<Subdirectory>| {
            result.map(|(name, handle)| directory.create_child(name, handle))
        };
        Ok(Box::new(subdirectories.into_items().map(create_child)))
    }

    async fn open_directory(
        &self,
        client: &Client,
        directory: &Directory,
    ) -> Result<Listing<'_>, Error> {
        let handle = directory.handle;
        let open_reader = async {
            if directory
                .parent
                .as_ref()
                .is_some_and(|(parent, _)| !parent.is_searchable.load(Ordering::Relaxed))
            {
                return Err(Error::from(Errno::EACCES));
            }
            let reader = client.read_directory_of(handle).await?;
            let is_searchable = is_searchable(client, handle, reader.get_attributes()).await?;
            directory.is_searchable.store(is_searchable, Ordering::Relaxed);
            directory.change_time.get_or_init(|| reader.get_attributes().change_time);
            Ok(reader)
        };
        let reader = match open_reader.await {
            Ok(reader) => reader,
            // As with rm(1), an empty directory need not be readable.
            Err(Error::Errno(Errno::EACCES))
                if V::REMOVES_DIRECTORIES
                    && client
                        .get_attributes_of(Node::Directory(handle))
                        .await
                        .is_ok_and(|it| it.size == 0) =>
            {
                return Ok(Listing::Small(Vec::new()));
            }
            Err(error) => return Err(error),
        };
        if reader.get_attributes().size <= BATCH_ENTRY_COUNT as u64 {
            return reader.collect_entries().await.map(Listing::Small);
        }
        let (reader, permit) = match self.large_directory_permits.try_acquire() {
            Ok(permit) => (reader, permit),
            Err(_) => {
                // The servers would drop a snapshot that waits for long.
                drop(reader);
                let permit = self
                    .large_directory_permits
                    .acquire()
                    .await
                    .expect("the semaphore is never closed");
                (client.read_directory_of(handle).await?, permit)
            }
        };
        let temporary_directory = std::env::temp_dir();
        let spool = ListingSpool::read_directory(client, handle, reader, &temporary_directory);
        Ok(Listing::Large(Box::pin(spool).await?.into(), permit))
    }

    /// Spreads a large directory's batches over the workers, and returns its subdirectories.
    async fn distribute_entries(
        self: &Arc<Self>,
        directory: &Arc<Directory>,
        spool: ListingSpool,
    ) -> anyhow::Result<UnsortedSpool<Subdirectory>> {
        let (mut batches, mut subdirectories) = (JoinSet::new(), Ok(UnsortedSpool::default()));
        // After an error, the changes in progress still finish.
        let mut add_result = |result: anyhow::Result<Vec<Subdirectory>>| {
            if let Ok(spool) = &mut subdirectories
                && let Err(error) = result.and_then(|batch| spool.push_items(batch))
            {
                directory.tree.is_stopped.store(true, Ordering::Relaxed);
                subdirectories = Err(error);
            }
        };
        let mut spooled_batches = (0..).map_while(|index| spool.read_batch(index).transpose());
        while !directory.tree.is_stopped.load(Ordering::Relaxed)
            && let Some(entries) = spooled_batches.next().transpose()?
        {
            let permit =
                self.entry_permits.clone().acquire_many_owned(entries.len() as u32).await?;
            let (walker, directory, index) =
                (self.clone(), directory.clone(), self.select_worker());
            let task = async move {
                let _permit = permit;
                let result =
                    walker.visit_entries(&walker.workers[index].client, &directory, entries).await;
                directory.tree.is_stopped.fetch_or(result.is_err(), Ordering::Relaxed);
                result
            };
            batches.spawn_on(task, &self.workers[index].runtime);
            while let Some(result) = batches.try_join_next() {
                add_result(result?);
            }
        }
        batches.join_all().await.into_iter().for_each(add_result);
        subdirectories
    }

    /// Returns the subdirectories among `entries` that are to be walked.
    async fn visit_entries(
        &self,
        client: &Client,
        directory: &Arc<Directory>,
        mut entries: Vec<DirectoryEntry>,
    ) -> anyhow::Result<Vec<Subdirectory>> {
        self.visitor.wait_for_capacity().await;
        if entries.is_empty() || !self.is_still_walked(client, directory).await? {
            return Ok(Vec::new());
        }
        let covered_names = match directory.list_covered_names(&entries).await {
            Ok(names) => names,
            Err(error) => {
                return self.skip_directory(client, directory, error).await.map(|()| Vec::new());
            }
        };
        for name in covered_names {
            entries.retain(|entry| entry.name != name);
            let path = directory.create_path().join_name(name.as_bytes());
            self.check_result::<()>(Err(anyhow!(
                "cannot {} '{path}': it is a mount point",
                V::VERB
            )));
            directory.is_kept.store(true, Ordering::Relaxed);
        }
        let batch: Vec<_> = (entries.iter())
            .map(|entry| Entry {
                node: entry.node,
                origin: Origin::Listing(directory, &entry.name),
            })
            .collect();
        let (is_complete, pruned_directories) = self.visit_batch(client, batch).await?;
        if V::REPORTS_MOVES && !client.supports_expected_paths() {
            // The changes could not require their path, so a move during them is reported at least.
            self.is_still_walked(client, directory).await?;
        }
        if !is_complete {
            directory.is_kept.store(true, Ordering::Relaxed);
        }
        let is_descending = directory.depth + 1 < self.visitor.get_max_depth();
        let select_subdirectory = |entry: DirectoryEntry| match entry.node {
            Node::Directory(handle)
                if is_descending && !pruned_directories.contains(&handle.inode) =>
            {
                Some((entry.name, handle))
            }
            _ => None,
        };
        Ok(entries.into_iter().filter_map(select_subdirectory).collect())
    }

    /// Returns false if the walk has ended, or would change a `directory` that has left the tree.
    async fn is_still_walked(
        &self,
        client: &Client,
        directory: &Directory,
    ) -> anyhow::Result<bool> {
        if directory.tree.is_stopped.load(Ordering::Relaxed) {
            return Ok(false);
        } else if !self.visitor.is_changing() || V::IGNORES_MOVES {
            return Ok(true);
        }
        let Err(error) = directory.check_location(client).await else { return Ok(true) };
        self.skip_directory(client, directory, error).await.map(|()| false)
    }

    /// Records or reports the `error` of a check that precedes the visits in `directory`.
    async fn skip_directory(
        &self,
        client: &Client,
        directory: &Directory,
        error: Error,
    ) -> anyhow::Result<()> {
        let error = Self::classify_error(client, Node::Directory(directory.handle), error).await;
        if error == Errno::ESTALE && !V::REPORTS_MOVES {
            directory.record_skipped_entries();
            return Ok(());
        }
        let describe_call = || format!("cannot {} '{}'", V::VERB, directory.create_path());
        let is_skipped = self.check_call(Err(error), describe_call)?;
        directory.is_kept.fetch_or(!is_skipped, Ordering::Relaxed);
        Ok(())
    }

    /// Turns `ENOENT` into `ESTALE` if `node` still exists elsewhere.
    async fn classify_error(client: &Client, node: Node, error: Error) -> Error {
        if error != Errno::ENOENT {
            return error;
        }
        match client.get_attributes_of(node).await {
            Ok(attributes) if attributes.link_count == 0 => error,
            result => result.err().unwrap_or(Errno::ESTALE.into()),
        }
    }

    /// Returns whether no visit failed, and the directories that the walk omits.
    async fn visit_batch(
        &self,
        client: &Client,
        entries: Vec<Entry<'_>>,
    ) -> anyhow::Result<(bool, BTreeSet<InodeId>)> {
        let results = self.visitor.visit_entries(client, &entries).await;
        self.progress.inc(entries.len() as u64);
        let (mut outputs, mut is_complete) = (Vec::with_capacity(entries.len()), true);
        for (entry, result) in entries.into_iter().zip(results) {
            match result {
                Ok(output) => outputs.push((entry, output)),
                Err(mut error) => {
                    if V::REPORTS_MOVES && !entry.is_walk_stopped() {
                        error = Box::pin(Self::classify_error(client, entry.node, error)).await;
                    }
                    let describe_call = || format!("cannot {} '{}'", V::VERB, entry.create_path());
                    is_complete &= self.check_call(Err(error), describe_call)?;
                }
            }
        }
        let pruned =
            outputs.iter().filter(|(it, output)| it.node.is_directory() && V::is_pruned(output));
        let pruned_directories = pruned.map(|(entry, _)| entry.node.get_inode()).collect();
        self.visitor.finish_batch(outputs)?;
        Ok((is_complete, pruned_directories))
    }

    /// Leaves `directory` if nothing in it is pending, and likewise its ancestors below `top_depth`.
    async fn leave_finished_directories(
        &self,
        client: &Client,
        mut directory: Arc<Directory>,
        top_depth: usize,
    ) -> anyhow::Result<()> {
        while V::LEAVES_DIRECTORIES
            && directory.pending_count.fetch_sub(1, Ordering::AcqRel) == 1
            && directory.depth > top_depth
            && let Some((parent, name)) = directory.parent.clone()
        {
            if directory.is_kept.load(Ordering::Relaxed) {
                parent.is_kept.store(true, Ordering::Relaxed);
            } else if self.is_still_walked(client, &parent).await? {
                let node = Node::Directory(directory.handle);
                let entry = Entry { node, origin: Origin::Listing(&parent, &name) };
                let result = self.visitor.leave_directory(client, entry, &directory).await;
                parent.is_kept.fetch_or(result == Ok(false), Ordering::Relaxed);
                let is_complete = self.check_call(result.map(drop), || {
                    format!("cannot {} '{}'", V::VERB, directory.create_path())
                })?;
                parent.is_kept.fetch_or(!is_complete, Ordering::Relaxed);
            }
            directory = parent;
        }
        Ok(())
    }

    /// Returns false after it has reported a refusal, and an error if the walk must end.
    fn check_call(
        &self,
        result: Result<(), Error>,
        describe_call: impl FnOnce() -> String,
    ) -> anyhow::Result<bool> {
        match result {
            Ok(()) | Err(Error::Errno(Errno::ENOENT)) => Ok(true),
            Err(Error::Errno(_)) => {
                Ok(self.check_result(result.with_context(describe_call)).is_some())
            }
            Err(error) => Err(error).with_context(describe_call),
        }
    }
}
