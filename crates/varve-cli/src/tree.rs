//! Parallel traversal of directory trees, and the commands that are built on it.
//!
//! Each directory is listed at one instant, but the tree as a whole is not. An entry that
//! disappears during the walk is skipped. Other refusals are reported and the walk continues; a
//! retryable error ends it.

pub(crate) mod du;
pub(crate) mod find;

use std::io::IsTerminal;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::Context;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;
use varve_client::{Client, Error, Symlinks};
use varve_proto::{DirectoryEntry, DirectoryHandle, Errno, Name, Node};

use crate::client::{ClientArgs, Failures};
use crate::text::VarvePath;

const MAX_THREAD_COUNT: usize = 12;
/// Directories that are read at the same time.
const MAX_OPEN_DIRECTORY_COUNT: usize = 512;
/// Entries that one task visits together.
const BATCH_ENTRY_COUNT: usize = 512;
/// Entries that are visited at the same time. It bounds memory and the servers' queues.
const MAX_PENDING_ENTRY_COUNT: usize = 16384;
/// One more client is used after each this many tasks, so small trees open few connections.
const TASKS_PER_ADDED_CLIENT: usize = 32;

/// What a visitor is called for.
#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    pub node: Node,
    origin: Origin<'a>,
}

#[derive(Clone, Copy)]
enum Origin<'a> {
    Operand(&'a VarvePath),
    Listing(&'a Directory, &'a Name),
}

impl Entry<'_> {
    /// Returns 0 for an operand of the command.
    pub(crate) fn get_depth(&self) -> usize {
        match self.origin {
            Origin::Operand(_) => 0,
            Origin::Listing(parent, _) => parent.depth + 1,
        }
    }

    pub(crate) fn get_name(&self) -> &[u8] {
        match self.origin {
            Origin::Operand(path) => path.split_last().1,
            Origin::Listing(_, name) => name.as_bytes(),
        }
    }

    pub(crate) fn create_path(&self) -> VarvePath {
        match self.origin {
            Origin::Operand(path) => path.clone(),
            Origin::Listing(parent, name) => parent.path.join_name(name.as_bytes()),
        }
    }

    /// Returns the parent and the name.
    pub(crate) async fn resolve_location(
        &self,
        client: &Client,
    ) -> Result<(DirectoryHandle, Name), Error> {
        match self.origin {
            // Boxed to keep the common future small.
            Origin::Operand(path) => Box::pin(client.resolve_parent(path)).await,
            Origin::Listing(parent, name) => Ok((parent.handle, name.clone())),
        }
    }
}

/// The work of one command on a tree.
pub(crate) trait Visitor: Send + Sync + 'static {
    /// Completes "cannot ... PATH".
    const VERB: &str;
    /// Whether the visitor writes to stdout during the walk.
    const IS_PRINTING: bool = false;
    type Output: Send;

    /// Called for each entry; for a directory, before it is listed.
    fn visit_entry(
        &self,
        client: &Client,
        entry: Entry<'_>,
    ) -> impl Future<Output = Result<Self::Output, Error>> + Send;

    /// Receives the successful results of one batch of visits. An error ends the walk.
    fn finish_batch(&self, _outputs: Vec<(Entry<'_>, Self::Output)>) -> anyhow::Result<()> {
        Ok(())
    }

    /// Called for each directory below the operand after its subtree, unless that had a failure.
    fn leave_directory(
        &self,
        _client: &Client,
        _entry: Entry<'_>,
    ) -> impl Future<Output = Result<(), Error>> + Send {
        async { Ok(()) }
    }

    /// Returns the greatest depth to visit.
    fn get_max_depth(&self) -> usize {
        usize::MAX
    }
}

struct Directory {
    path: VarvePath,
    handle: DirectoryHandle,
    depth: usize,
    parent: Option<(Arc<Directory>, Name)>,
    /// Unfinished subdirectories, plus one until this directory's own entries are visited.
    pending_count: AtomicUsize,
    has_failure: AtomicBool,
}

pub(crate) struct TreeWalker<V> {
    clients: Vec<Client>,
    visitor: Arc<V>,
    failures: Arc<Failures>,
    task_count: AtomicUsize,
    entry_permits: Arc<Semaphore>,
    progress: ProgressBar,
}

pub(crate) fn get_thread_count() -> usize {
    std::thread::available_parallelism().map_or(1, |count| count.get().min(MAX_THREAD_COUNT))
}

/// Visits each of `paths` and everything below it.
pub(crate) fn walk_paths<V: Visitor>(
    client_args: &ClientArgs,
    paths: &[VarvePath],
    symlinks: Symlinks,
    visitor: Arc<V>,
) -> anyhow::Result<ExitCode> {
    client_args.run_with_clients(get_thread_count(), async |clients| {
        let walker = TreeWalker::new(clients, visitor, Arc::default());
        for path in paths {
            walker.walk_path(path, symlinks).await?;
        }
        Ok(walker.failures.get_exit_code())
    })
}

/// Shows the count of entries and their rate on stderr, if that is a terminal.
fn create_progress_bar(is_printing: bool) -> ProgressBar {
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
    pub(crate) fn new(clients: &[Client], visitor: Arc<V>, failures: Arc<Failures>) -> Arc<Self> {
        Arc::new(Self {
            clients: clients.into(),
            visitor,
            failures,
            task_count: AtomicUsize::new(0),
            entry_permits: Arc::new(Semaphore::new(MAX_PENDING_ENTRY_COUNT)),
            progress: create_progress_bar(V::IS_PRINTING),
        })
    }

    /// Reports the error of `result`, if any, without disturbing the progress display.
    pub(crate) fn check_result<T>(&self, result: anyhow::Result<T>) -> Option<T> {
        match result {
            Ok(value) => Some(value),
            result => self.progress.suspend(|| self.failures.check_result(result)),
        }
    }

    /// Visits `path` and everything below it. Returns whether `path` exists.
    pub(crate) async fn walk_path(
        self: &Arc<Self>,
        path: &VarvePath,
        symlinks: Symlinks,
    ) -> anyhow::Result<bool> {
        let result = self.clients[0].resolve_path(path, symlinks).await;
        let Some(node) =
            self.check_result(result.with_context(|| format!("cannot access '{path}'")))
        else {
            return Ok(false);
        };
        self.visit_batch(vec![Entry { node, origin: Origin::Operand(path) }]).await?;
        if let (Node::Directory(handle), 1..) = (node, self.visitor.get_max_depth()) {
            self.walk_directory(path, handle).await?;
        }
        Ok(true)
    }

    /// Visits everything below the directory `handle`.
    pub(crate) async fn walk_directory(
        self: &Arc<Self>,
        path: &VarvePath,
        handle: DirectoryHandle,
    ) -> anyhow::Result<()> {
        // A stack, so that the count of waiting directories grows with depth rather than size.
        let mut stack = vec![Directory::new(path.clone(), handle, None)];
        let mut tasks = JoinSet::new();
        loop {
            while tasks.len() < MAX_OPEN_DIRECTORY_COUNT
                && let Some(directory) = stack.pop()
            {
                tasks.spawn(self.clone().process_directory(directory));
            }
            let Some(result) = tasks.join_next().await else { return Ok(()) };
            stack.append(&mut result??);
        }
    }

    fn select_client(&self) -> &Client {
        let task_count = self.task_count.fetch_add(1, Ordering::Relaxed);
        &self.clients[task_count % self.clients.len().min(1 + task_count / TASKS_PER_ADDED_CLIENT)]
    }

    /// Visits the entries of `directory`, and returns its subdirectories.
    async fn process_directory(
        self: Arc<Self>,
        directory: Arc<Directory>,
    ) -> anyhow::Result<Vec<Arc<Directory>>> {
        let (mut subdirectories, mut batches) = (Vec::new(), JoinSet::new());
        let result = self.read_entries(&directory, &mut subdirectories, &mut batches).await?;
        if !self.check_call(result, || format!("cannot read directory '{}'", directory.path))? {
            directory.has_failure.store(true, Ordering::Relaxed);
        }
        while let Some(result) = batches.join_next().await {
            result??;
        }
        directory.pending_count.fetch_add(subdirectories.len(), Ordering::Relaxed);
        self.leave_finished_directories(directory).await?;
        Ok(subdirectories)
    }

    /// Starts a task for each batch of entries. The inner error is that of the listing.
    async fn read_entries(
        self: &Arc<Self>,
        directory: &Arc<Directory>,
        subdirectories: &mut Vec<Arc<Directory>>,
        batches: &mut JoinSet<anyhow::Result<()>>,
    ) -> anyhow::Result<Result<(), Error>> {
        let is_descending = directory.depth + 1 < self.visitor.get_max_depth();
        let mut chunks = match self.select_client().read_directory_of(directory.handle).await {
            Ok(reader) => reader.try_chunks(BATCH_ENTRY_COUNT),
            Err(error) => return Ok(Err(error)),
        };
        while let Some(chunk) = chunks.next().await {
            let entries = match chunk {
                Ok(entries) => entries,
                Err(error) => return Ok(Err(error.1)),
            };
            for DirectoryEntry { name, node } in &entries {
                if let (&Node::Directory(handle), true) = (node, is_descending) {
                    let path = directory.path.join_name(name.as_bytes());
                    let parent = Some((directory.clone(), name.clone()));
                    subdirectories.push(Directory::new(path, handle, parent));
                }
            }
            let permit =
                self.entry_permits.clone().acquire_many_owned(entries.len() as u32).await?;
            batches.spawn(self.clone().visit_entries(directory.clone(), entries, permit));
            while let Some(result) = batches.try_join_next() {
                result??;
            }
        }
        Ok(Ok(()))
    }

    async fn visit_entries(
        self: Arc<Self>,
        directory: Arc<Directory>,
        entries: Vec<DirectoryEntry>,
        _permit: OwnedSemaphorePermit,
    ) -> anyhow::Result<()> {
        let batch: Vec<_> = (entries.iter())
            .map(|entry| Entry {
                node: entry.node,
                origin: Origin::Listing(&directory, &entry.name),
            })
            .collect();
        if !self.visit_batch(batch).await? {
            directory.has_failure.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Returns whether no visit failed.
    async fn visit_batch(&self, entries: Vec<Entry<'_>>) -> anyhow::Result<bool> {
        let client = self.select_client();
        let visits: Vec<_> =
            entries.iter().map(|&entry| self.visitor.visit_entry(client, entry)).collect();
        let results = join_all(visits).await;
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
        mut directory: Arc<Directory>,
    ) -> anyhow::Result<()> {
        while directory.pending_count.fetch_sub(1, Ordering::AcqRel) == 1
            && let Some((parent, name)) = directory.parent.clone()
        {
            let node = Node::Directory(directory.handle);
            let entry = Entry { node, origin: Origin::Listing(&parent, &name) };
            let is_complete = !directory.has_failure.load(Ordering::Relaxed) && {
                let result = self.visitor.leave_directory(self.select_client(), entry).await;
                self.check_call(result, || format!("cannot {} '{}'", V::VERB, directory.path))?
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

impl Directory {
    fn new(
        path: VarvePath,
        handle: DirectoryHandle,
        parent: Option<(Arc<Self>, Name)>,
    ) -> Arc<Self> {
        let depth = parent.as_ref().map_or(0, |(parent, _)| parent.depth + 1);
        let (pending_count, has_failure) = (AtomicUsize::new(1), AtomicBool::new(false));
        Arc::new(Self { path, handle, depth, parent, pending_count, has_failure })
    }
}
