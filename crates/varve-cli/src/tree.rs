//! Parallel traversal of directory trees, and the commands that are built on it.
//!
//! Each directory is listed at one instant, but the tree as a whole is not. An entry that
//! disappears during the walk is skipped. Other refusals are reported and the walk continues; a
//! retryable error ends it.

pub(crate) mod du;
pub(crate) mod find;
mod output;
mod visitor;

use std::io::IsTerminal;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::Context;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::JoinSet;
use varve_client::{Client, DirectoryReader, Error, Symlinks};
use varve_proto::{DirectoryEntry, DirectoryHandle, Errno, Node};

use self::visitor::{Directory, Location, Origin};
pub(crate) use self::visitor::{Entry, Visitor};
use crate::client::{ClientArgs, Failures, Worker};
use crate::operand::{Access, Operand, OperandResolver};

const MAX_WORKER_COUNT: usize = 8;
/// Directories that are read at the same time.
const MAX_OPEN_DIRECTORY_COUNT: usize = 4096;
/// Those of them that have several batches. Each holds up to two pages per stripe.
const MAX_LARGE_DIRECTORY_COUNT: usize = 64;
/// Entries that one task visits together.
const BATCH_ENTRY_COUNT: usize = 512;
/// Entries that are visited at the same time. It bounds memory and the servers' queues.
const MAX_PENDING_ENTRY_COUNT: usize = 32768;
/// One more worker is used after each this many tasks, so small trees open few connections.
const TASKS_PER_ADDED_WORKER: usize = 32;

enum Listing<'a> {
    /// At most one batch.
    Small(Vec<DirectoryEntry>),
    Large(Box<DirectoryReader>, SemaphorePermit<'a>),
}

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
            let path = resolver.resolve_path(client, operand, symlinks).await?;
            anyhow::Ok((client.resolve_path(&path, symlinks).await?, path))
        };
        let result = resolve_node.await.with_context(|| format!("cannot access '{operand}'"));
        let Some((node, path)) = self.check_result(result) else {
            return Ok(false);
        };
        self.visit_batch(client, vec![Entry { node, origin: Origin::Operand(operand, &path) }])
            .await?;
        if let (Node::Directory(handle), 1..) = (node, self.visitor.get_max_depth()) {
            self.walk_directory(operand, handle).await?;
        }
        Ok(true)
    }

    /// Visits everything below the directory `handle`.
    pub(crate) async fn walk_directory(
        self: &Arc<Self>,
        operand: &Operand,
        handle: DirectoryHandle,
    ) -> anyhow::Result<()> {
        // A stack, so that the count of waiting directories grows with depth rather than size.
        let mut stack = vec![Directory::new(handle, Location::Operand(operand.clone()))];
        let mut tasks = JoinSet::new();
        loop {
            while tasks.len() < MAX_OPEN_DIRECTORY_COUNT
                && let Some(directory) = stack.pop()
            {
                let index = self.select_worker();
                let task = self.clone().process_directory(index, directory);
                tasks.spawn_on(task, &self.workers[index].runtime);
            }
            let Some(result) = tasks.join_next().await else { return Ok(()) };
            stack.append(&mut result??);
        }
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
    ) -> anyhow::Result<Vec<Arc<Directory>>> {
        let client = &self.workers[worker_index].client;
        let mut subdirectories = Vec::new();
        let result = match self.open_directory(client, directory.handle).await {
            Ok(Listing::Small(entries)) => {
                self.add_subdirectories(&directory, &entries, &mut subdirectories);
                let _permit = self.entry_permits.acquire_many(entries.len() as u32).await?;
                self.visit_entries(client, &directory, &entries).await?;
                Ok(())
            }
            Ok(Listing::Large(reader, _permit)) => {
                Box::pin(self.distribute_entries(&directory, *reader, &mut subdirectories)).await?
            }
            Err(error) => Err(error),
        };
        if !self
            .check_call(result, || format!("cannot read directory '{}'", directory.create_path()))?
        {
            directory.has_failure.store(true, Ordering::Relaxed);
        }
        directory.pending_count.fetch_add(subdirectories.len(), Ordering::Relaxed);
        self.leave_finished_directories(client, directory).await?;
        Ok(subdirectories)
    }

    async fn open_directory(
        &self,
        client: &Client,
        handle: DirectoryHandle,
    ) -> Result<Listing<'_>, Error> {
        let reader = client.read_directory_of(handle).await?.into_resumable();
        if reader.get_attributes().size <= BATCH_ENTRY_COUNT as u64 {
            return Ok(Listing::Small(reader.collect_entries().await?));
        }
        if let Ok(permit) = self.large_directory_permits.try_acquire() {
            return Ok(Listing::Large(reader.into(), permit));
        }
        // The servers would drop a snapshot that waits for long.
        drop(reader);
        let permit = self.large_directory_permits.acquire().await.expect("it is never closed");
        Ok(Listing::Large(client.read_directory_of(handle).await?.into_resumable().into(), permit))
    }

    fn add_subdirectories(
        &self,
        directory: &Arc<Directory>,
        entries: &[DirectoryEntry],
        subdirectories: &mut Vec<Arc<Directory>>,
    ) {
        let is_descending = directory.depth + 1 < self.visitor.get_max_depth();
        for DirectoryEntry { name, node } in entries {
            if let (&Node::Directory(handle), true) = (node, is_descending) {
                let location = Location::Child(directory.clone(), name.clone());
                subdirectories.push(Directory::new(handle, location));
            }
        }
    }

    /// Spreads a large directory's batches over the workers. The inner error is the listing's.
    async fn distribute_entries(
        self: &Arc<Self>,
        directory: &Arc<Directory>,
        reader: DirectoryReader,
        subdirectories: &mut Vec<Arc<Directory>>,
    ) -> anyhow::Result<Result<(), Error>> {
        let (mut chunks, mut batches) = (reader.try_chunks(BATCH_ENTRY_COUNT), JoinSet::new());
        let listing_result = loop {
            let entries = match chunks.next().await {
                Some(Ok(entries)) => entries,
                Some(Err(error)) => break Err(error.1),
                None => break Ok(()),
            };
            self.add_subdirectories(directory, &entries, subdirectories);
            let permit =
                self.entry_permits.clone().acquire_many_owned(entries.len() as u32).await?;
            let (walker, directory, index) =
                (self.clone(), directory.clone(), self.select_worker());
            let task = async move {
                let _permit = permit;
                walker.visit_entries(&walker.workers[index].client, &directory, &entries).await
            };
            batches.spawn_on(task, &self.workers[index].runtime);
            while let Some(result) = batches.try_join_next() {
                result??;
            }
        };
        while let Some(result) = batches.join_next().await {
            result??;
        }
        Ok(listing_result)
    }

    async fn visit_entries(
        &self,
        client: &Client,
        directory: &Directory,
        entries: &[DirectoryEntry],
    ) -> anyhow::Result<()> {
        let batch: Vec<_> = (entries.iter())
            .map(|entry| Entry {
                node: entry.node,
                origin: Origin::Listing(directory, &entry.name),
            })
            .collect();
        if !self.visit_batch(client, batch).await? {
            directory.has_failure.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Returns whether no visit failed.
    async fn visit_batch(&self, client: &Client, entries: Vec<Entry<'_>>) -> anyhow::Result<bool> {
        let mut results = Vec::with_capacity(entries.len());
        if self.visitor.is_sending_requests() {
            let visits: Vec<_> =
                entries.iter().map(|&entry| self.visitor.visit_entry(client, entry)).collect();
            results = join_all(visits).await;
        } else {
            for &entry in &entries {
                results.push(self.visitor.visit_entry(client, entry).await);
            }
        }
        self.progress.inc(entries.len() as u64);
        let (mut outputs, mut is_complete) = (Vec::with_capacity(entries.len()), true);
        for (entry, result) in entries.into_iter().zip(results) {
            let result = result.map(|output| outputs.push((entry, output)));
            is_complete &= self
                .check_call(result, || format!("cannot {} '{}'", V::VERB, entry.create_path()))?;
        }
        self.visitor.finish_batch(outputs)?;
        Ok(is_complete)
    }

    /// Leaves `directory` if nothing in it is pending, and then likewise its ancestors.
    async fn leave_finished_directories(
        &self,
        client: &Client,
        mut directory: Arc<Directory>,
    ) -> anyhow::Result<()> {
        while directory.pending_count.fetch_sub(1, Ordering::AcqRel) == 1
            && let Location::Child(parent, name) = directory.location.clone()
        {
            let node = Node::Directory(directory.handle);
            let entry = Entry { node, origin: Origin::Listing(&parent, &name) };
            let is_complete = !directory.has_failure.load(Ordering::Relaxed) && {
                let result = self.visitor.leave_directory(client, entry).await;
                self.check_call(result, || {
                    format!("cannot {} '{}'", V::VERB, directory.create_path())
                })?
            };
            parent.has_failure.fetch_or(!is_complete, Ordering::Relaxed);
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
