//! `varve purge`.
//!
//! A first walk marks the files without a recorded use. The shards then collect the uses that clients
//! have not reported, and a second walk removes the files that have kept their marks.

mod exclusions;
mod selector;

use std::ffi::OsString;
use std::hash::{BuildHasher, RandomState};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::future::{join_all, try_join_all};
use itertools::Itertools;
use varve_client::{Client, Error, Symlinks};
use varve_proto::{Errno, FileKind, Name, Node, Timestamp};

use self::exclusions::Exclusions;
use self::selector::{Criteria, Selector, Verdict};
use super::output::OutputQueue;
use super::pattern::load_locale;
use super::removal::group_into_batches;
use super::visitor::Origin;
use super::{Directory, Entry, TreeWalker, Visitor};
use crate::client::{ClientArgs, Failures, Worker};
use crate::operand::{Access, CLUSTER_PREFIX, Operand, OperandResolver};
use crate::text::{VarvePath, append_record, format_time, print_diagnostic};

/// The command's CPU time limits the rate of a walk. Only a large tree uses that many.
const MAX_WORKER_COUNT: usize = 32;
const COLLECTION_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A collection that takes longer is reported on stderr.
const COLLECTION_NOTICE_DELAY: Duration = Duration::from_secs(3);
/// Walks in a row that may end with unconfirmed files and no removal. A failover drops a shard's marks.
const MAX_IDLE_WALK_COUNT: u32 = 6;
/// A cutoff that precedes the present time by this much more than the age is reported on stderr.
const MAX_UNREPORTED_EXTENSION: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub(crate) struct PurgeArgs {
    /// The directory to purge. It is never removed itself
    path: Operand,
    /// Remove the regular files that were neither opened, changed nor moved for this long, such as 30d
    #[arg(long, value_name = "AGE", value_parser = humantime::parse_duration)]
    older_than: Duration,
    /// Spare the files and trees whose name matches this shell pattern, or with a slash their path
    #[arg(long, value_name = "GLOB")]
    exclude: Vec<OsString>,
    /// Print what would be removed, and remove nothing
    #[arg(long)]
    dry_run: bool,
    /// End each path with NUL, and escape nothing
    #[arg(short = '0', long)]
    print0: bool,
    #[command(flatten)]
    client: ClientArgs,
}

/// One walk.
struct Purger {
    is_dry_run: bool,
    is_nul_terminated: bool,
    exclusions: Arc<Exclusions>,
    selector: Selector,
    output: Arc<OutputQueue>,
    removed_count: AtomicU64,
    unconfirmed_count: AtomicU64,
}

impl Purger {
    fn is_candidate(&self, parent: &Directory, entry: &Entry<'_>) -> bool {
        // Following a symbolic link or opening a FIFO reaches no server, so neither is known to be unused.
        !matches!(entry.node, Node::File(file) if file.kind != FileKind::Regular)
            && !self.exclusions.excludes_entry(entry.get_name(), || {
                let mut names = parent.list_names();
                names.push(entry.get_name());
                names.join(&b'/')
            })
    }

    /// Prints at once, because an error or a signal may end the walk.
    fn record_removals<'a>(&self, parent: &Directory, names: impl Iterator<Item = &'a [u8]>) {
        let (parent_path, mut lines) = (parent.create_path(), Vec::new());
        for name in names {
            append_record(&parent_path.join_name(name).0, self.is_nul_terminated, &mut lines);
            self.removed_count.fetch_add(1, Relaxed);
        }
        parent.has_removal.store(true, Relaxed);
        // `finish_batch` reports a closed stdout.
        _ = self.output.push_lines(lines);
    }

    async fn remove_batch(
        &self,
        client: &Client,
        parent: &Directory,
        batch: &[(usize, &Name)],
    ) -> Result<(), Error> {
        self.check_dry_removal(client, parent).await?;
        if !self.is_dry_run {
            parent.remove_files(client, batch, Some(self.selector.criteria.since)).await?;
        }
        self.record_removals(parent, batch.iter().map(|(_, name)| name.as_bytes()));
        Ok(())
    }

    /// Gives a dry run the error of a removal of, or from, an immutable `directory`.
    async fn check_dry_removal(&self, client: &Client, directory: &Directory) -> Result<(), Error> {
        match self.is_dry_run && client.is_immutable(Node::Directory(directory.handle)).await? {
            true => Err(Errno::EPERM.into()),
            false => Ok(()),
        }
    }

    /// Removes the files among `entries` whose verdict is `Unused`, and corrects those verdicts.
    async fn remove_files(
        &self,
        client: &Client,
        parent: &Directory,
        entries: &[Entry<'_>],
        verdicts: &mut [Result<Verdict, Error>],
    ) {
        let select_file = |(index, entry): (usize, &Entry<'_>)| {
            (!entry.node.is_directory() && verdicts[index] == Ok(Verdict::Unused)).then_some(index)
        };
        let mut indexes = std::collections::BTreeSet::from_iter(
            entries.iter().enumerate().filter_map(select_file),
        );
        let batches = group_into_batches(indexes.iter().map(|&index| (index, &entries[index])));
        let removals =
            Vec::from_iter(batches.iter().map(|it| self.remove_batch(client, parent, it)));
        for (batch, result) in batches.iter().zip(join_all(removals).await) {
            if !matches!(result, Err(Error::Errno(_))) {
                for (index, _) in batch {
                    verdicts[*index] = result.clone().map(|()| Verdict::Unused);
                    indexes.remove(index);
                }
            }
        }
        let batches = Vec::from_iter(
            indexes.iter().flat_map(|&it| group_into_batches([(it, &entries[it])].into_iter())),
        );
        let removals =
            Vec::from_iter(batches.iter().map(|it| self.remove_batch(client, parent, it)));
        for (index, result) in indexes.into_iter().zip(join_all(removals).await) {
            verdicts[index] = match result {
                Err(Error::Errno(Errno::EBUSY)) => Ok(Verdict::Unconfirmed),
                // The file was used, moved or replaced since its selection.
                Err(Error::Errno(Errno::ESTALE | Errno::EISDIR)) => Ok(Verdict::Used),
                result => result.map(|()| Verdict::Unused),
            };
        }
    }
}

impl Visitor for Purger {
    const VERB: &str = "purge";
    const IS_PRINTING: bool = true;
    const LEAVES_DIRECTORIES: bool = true;
    const IGNORES_MOVES: bool = true;
    type Output = Verdict;

    fn is_changing(&self) -> bool {
        !self.is_dry_run
    }

    async fn wait_for_capacity(&self) {
        self.output.wait_for_capacity().await;
    }

    async fn visit_entry(&self, client: &Client, entry: Entry<'_>) -> Result<Verdict, Error> {
        self.visit_entries(client, &[entry]).await.remove(0)
    }

    async fn visit_entries(
        &self,
        client: &Client,
        entries: &[Entry<'_>],
    ) -> Vec<Result<Verdict, Error>> {
        let Some(&Entry { origin: Origin::Listing(parent, _), .. }) = entries.first() else {
            return vec![Ok(Verdict::Unused); entries.len()];
        };
        if !parent.is_searchable.load(Relaxed) {
            return vec![Err(Errno::EACCES.into()); entries.len()];
        }
        let mut verdicts = vec![Ok(Verdict::Used); entries.len()];
        let candidates = entries.iter().enumerate().filter(|(_, it)| self.is_candidate(parent, it));
        let nodes = Vec::from_iter(candidates.map(|(index, entry)| (index, entry.node)));
        for (index, verdict) in self.selector.judge_nodes(client, nodes.into_iter()).await {
            verdicts[index] = verdict;
        }
        Box::pin(self.remove_files(client, parent, entries, &mut verdicts)).await;
        let count_verdicts = |verdict| verdicts.iter().filter(|it| **it == Ok(verdict)).count();
        let unconfirmed_count = count_verdicts(Verdict::Unconfirmed);
        self.unconfirmed_count.fetch_add(unconfirmed_count as u64, Relaxed);
        parent.is_kept.fetch_or(unconfirmed_count + count_verdicts(Verdict::Used) > 0, Relaxed);
        verdicts
    }

    fn is_pruned(verdict: &Verdict) -> bool {
        *verdict != Verdict::Unused
    }

    async fn leave_directory(
        &self,
        client: &Client,
        entry: Entry<'_>,
        directory: &Directory,
    ) -> Result<bool, Error> {
        let Origin::Listing(parent, name) = entry.origin else { return Ok(false) };
        let since = self.selector.criteria.since;
        if !directory.has_removal.load(Relaxed) {
            return Ok(false);
        }
        let result = match (client.get_active_version(), self.is_dry_run) {
            (6.., true) => client.is_directory_unchanged(directory.handle, since).await,
            (6.., false) => {
                parent.remove_files(client, &[(0, name)], Some(since)).await.map(|()| true)
            }
            // Format 5 cannot tell a job's changes of a directory from those of an earlier purge.
            _ if directory.change_time.get().is_none_or(|time| *time >= since) => Ok(false),
            (_, true) => Ok(true),
            (_, false) => entry.remove_name(client, Some(entry.node), None).await.map(|()| true),
        };
        match result {
            Ok(false) | Err(Error::Errno(Errno::ENOTEMPTY | Errno::ESTALE)) => return Ok(false),
            result => result?,
        };
        self.check_dry_removal(client, parent).await?;
        self.check_dry_removal(client, directory).await?;
        self.record_removals(parent, [&[name.as_bytes(), b"/"].concat()[..]].into_iter());
        Ok(true)
    }

    fn finish_batch(&self, _: Vec<(Entry<'_>, Verdict)>) -> anyhow::Result<()> {
        Ok(self.output.push_lines(Vec::new())?)
    }
}

/// Returns once all shards have the open files and the unreported uses of all clients.
async fn collect_uses(client: &Client) -> anyhow::Result<()> {
    let (id, mut notice_time) =
        (RandomState::new().hash_one(()), Some(Instant::now() + COLLECTION_NOTICE_DELAY));
    while !client
        .poll_use_collection(id)
        .await
        .context("cannot ask the nodes for their open files")?
    {
        if notice_time.take_if(|time| Instant::now() >= *time).is_some() {
            print_diagnostic(format_args!(
                "varve: waiting for the nodes to report their open files. After a failover, or \
                 while a node is unresponsive, that takes the open lease term"
            ));
        }
        tokio::time::sleep(COLLECTION_POLL_INTERVAL).await;
    }
    Ok(())
}

/// Returns the time from which a use spares a file, and the present time.
async fn compute_cutoff(client: &Client, age: Duration) -> anyhow::Result<(Timestamp, Timestamp)> {
    let clock = client.read_use_clock().await.context("cannot read the servers' clocks")?;
    let cutoff = clock.subtract_age(age);
    ensure!(
        cutoff > clock.recording_start,
        "reads are recorded only since the upgrade, or a later step of a server's clock, at {}, so no file is known to be unused for {}. Until then, `varve find --older-than AGE --delete` removes files regardless of reads",
        format_time(clock.recording_start),
        humantime::format_duration(age),
    );
    Ok((cutoff, clock.time))
}

async fn resolve_directory(
    client: &Client,
    resolver: &OperandResolver,
    operand: &Operand,
) -> anyhow::Result<Arc<Directory>> {
    let resolved = resolver.resolve_inode(client, operand, Symlinks::Follow).await?;
    let handle = resolved.path.resolve_directory(client).await?;
    Directory::from_operand(client, operand, handle, &resolved.path, resolved.nested_mounts).await
}

/// Returns the path of `directory` in the cluster, without symbolic links.
fn create_cluster_path(directory: &Directory) -> VarvePath {
    (directory.list_path_entries().iter())
        .fold(VarvePath(b"/".into()), |path, (_, name)| path.join_name(name.as_bytes()))
}

/// Returns the ways to write `operand`, which leads to `directory`.
fn list_equivalent_paths(
    resolver: &OperandResolver,
    operand: &Operand,
    directory: &Directory,
) -> Vec<Vec<u8>> {
    let cluster_path = create_cluster_path(directory);
    let local_path = std::path::Path::new(std::ffi::OsStr::from_bytes(&operand.0.0));
    let mut paths = resolver.list_local_paths(&cluster_path);
    paths.extend([operand.0.0.clone(), [CLUSTER_PREFIX, &cluster_path.0].concat()]);
    if let Ok(canonical_path) = local_path.canonicalize() {
        let local_paths = std::path::absolute(local_path).into_iter().chain([canonical_path]);
        paths.extend(local_paths.map(|path| path.into_os_string().into_vec()));
    }
    paths.into_iter().unique().collect()
}

async fn purge_tree(
    args: &PurgeArgs,
    workers: &[Worker],
    resolver: &OperandResolver,
    output: Arc<OutputQueue>,
) -> anyhow::Result<ExitCode> {
    let (client, path) = (&workers[0].client, &args.path);
    let top = resolve_directory(client, resolver, path)
        .await
        .with_context(|| format!("cannot access '{path}'"))?;
    let top_paths = list_equivalent_paths(resolver, path, &top);
    let exclusions =
        Arc::new(Exclusions::resolve_patterns(client, resolver, &top_paths, &args.exclude).await?);
    let (mut since, time) = compute_cutoff(client, args.older_than).await?;
    if Duration::from_nanos(time.0.abs_diff(since.0)).saturating_sub(args.older_than)
        > MAX_UNREPORTED_EXTENSION
    {
        print_diagnostic(format_args!(
            "varve: a server was down or its clock has stepped within AGE, so all files with a use since {} remain",
            format_time(since)
        ));
    }
    let parents = top.list_path_entries().into_iter().map(|(parent, _)| parent);
    let directories = parents.chain([top.handle]).skip(1);
    let selections = directories
        .map(Node::Directory)
        .map(|node| client.select_unused(node.get_inode().get_owner_shard(), vec![node], since));
    let flags =
        try_join_all(selections).await.with_context(|| format!("cannot access '{path}'"))?;
    if exclusions.excludes_top() || flags.concat().contains(&false) {
        let cause = if exclusions.excludes_top() { "is excluded" } else { "was moved within AGE" };
        print_diagnostic(format_args!(
            "varve: '{path}' or an ancestor {cause}, so all files remain"
        ));
        return Ok(ExitCode::SUCCESS);
    }
    let failures = Arc::new(Failures::without_repetitions());
    let mut idle_walk_count = 0;
    if args.dry_run {
        collect_uses(client).await?;
    }
    loop {
        let purger = Arc::new(Purger {
            is_dry_run: args.dry_run,
            is_nul_terminated: args.print0,
            exclusions: exclusions.clone(),
            selector: Selector::new(Criteria { since, marks_files: !args.dry_run }),
            output: output.clone(),
            removed_count: 0.into(),
            unconfirmed_count: 0.into(),
        });
        let walker = TreeWalker::new(workers, purger.clone(), failures.clone());
        walker.walk_directory(top.clone()).await?;
        walker.progress.finish_and_clear();
        let unconfirmed_count = purger.unconfirmed_count.load(Relaxed);
        if unconfirmed_count == 0 {
            return Ok(failures.get_exit_code());
        }
        idle_walk_count =
            if purger.removed_count.load(Relaxed) > 0 { 0 } else { idle_walk_count + 1 };
        ensure!(
            idle_walk_count < MAX_IDLE_WALK_COUNT,
            "{unconfirmed_count} files remain, because their servers cannot confirm that they are unused"
        );
        collect_uses(client).await?;
        // A clock may have stepped back since the previous reading.
        since = since.min(compute_cutoff(client, args.older_than).await?.0);
    }
}

pub(crate) fn run_purge(args: PurgeArgs) -> anyhow::Result<ExitCode> {
    load_locale();
    let access = if args.dry_run { Access::Read } else { Access::Change };
    let resolver = OperandResolver::new(&args.client.config, access)?;
    let (output, writer) = OutputQueue::start_writer();
    let worker_count =
        std::thread::available_parallelism().map_or(1, |it| it.get().min(MAX_WORKER_COUNT));
    let result = args.client.run_with_workers(worker_count, async |workers| {
        purge_tree(&args, workers, &resolver, output.into()).await
    });
    writer.join().expect("the writer does not panic")?;
    result
}
