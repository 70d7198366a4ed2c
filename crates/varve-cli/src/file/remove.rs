//! `varve rm` and `varve rmdir`.

use std::cell::Cell;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, ensure};
use futures::future::join_all;
use serde::Serialize;
use tokio::sync::OnceCell;
use varve_client::{Client, Error, PathChange, Symlinks};
use varve_proto::{Change, Errno, Node, PathEntry, Preconditions};

use super::change_runner::{ChangeArgs, StepRunner};
use super::{has_errno, ignore_errno};
use crate::operand::{Operand, OperandResolver};
use crate::tree::{
    Directory, Entry, TreeWalker, Visitor, acquire_removal_permit, get_worker_count,
    remove_in_batches,
};

#[derive(clap::Args, Serialize)]
pub(crate) struct RmArgs {
    /// Remove directories with their contents, in parallel
    #[arg(short, short_alias = 'R', long)]
    recursive: bool,
    /// Accept paths that do not exist
    #[arg(short, long)]
    force: bool,
    /// Remove empty directories too
    #[arg(short = 'd', long = "dir")]
    removes_directories: bool,
    #[arg(required_unless_present = "force", value_name = "PATH")]
    paths: Vec<Operand>,
    #[command(flatten)]
    #[serde(skip)]
    change: ChangeArgs,
}

#[derive(clap::Args, Serialize)]
pub(crate) struct RmdirArgs {
    /// Then remove each parent that PATH names
    #[arg(short, long)]
    parents: bool,
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<Operand>,
    #[command(flatten)]
    #[serde(skip)]
    change: ChangeArgs,
}

pub(super) fn run_rm(args: RmArgs) -> anyhow::Result<ExitCode> {
    let mut runner = args.change.create_runner("rm", &args)?;
    let worker_count = if args.recursive { get_worker_count() } else { 1 };
    args.change.client.run_with_workers(worker_count, async |workers| {
        let walker = TreeWalker::new(workers, Arc::new(Remover), runner.failures.clone());
        let client = &workers[0].client;
        for (index, operand) in args.paths.iter().enumerate() {
            let mut step = runner.start_operand(client, index);
            let resolver = step.resolver;
            let directory = Cell::new(step.find_saved_change().and_then(get_removed_directory));
            let plan =
                async || plan_removal(client, resolver, &walker, &args, operand, &directory).await;
            let mut result = step.apply_change(plan).await;
            if args.force
                && has_errno(&result, Errno::ENOENT)
                && let Some((entry, node)) = directory.take()
            {
                result = check_entry_removed(client, entry, node).await;
            }
            let result = ignore_errno(result, Errno::ENOENT, args.force);
            let result = ignore_errno(result, Errno::ENOTDIR, args.force);
            walker.check_result(result.with_context(|| format!("cannot remove '{operand}'")));
        }
        Ok(runner.failures.get_exit_code())
    })
}

fn get_removed_directory(change: Change) -> Option<(PathEntry, Node)> {
    let Change::Remove { parent, name, preconditions, .. } = change else { return None };
    Some(((parent, name), preconditions?.node?))
}

/// Gives `ESTALE` if the entry still names `node`. A removal also gives `ENOENT` if only an ancestor
/// has moved.
async fn check_entry_removed(
    client: &Client,
    (parent, name): PathEntry,
    node: Node,
) -> anyhow::Result<()> {
    ensure!(client.lookup_at(parent, name).await? != node, Error::from(Errno::ESTALE));
    Ok(())
}

/// Removes the contents of a tree, and returns the change that removes `operand` itself. If that is
/// a directory, `directory` receives its entry and its node.
async fn plan_removal(
    client: &Client,
    resolver: &OperandResolver,
    walker: &Arc<TreeWalker<Remover>>,
    args: &RmArgs,
    operand: &Operand,
    directory: &Cell<Option<(PathEntry, Node)>>,
) -> anyhow::Result<Option<Change>> {
    let resolved = resolver.resolve_operand(client, operand, Symlinks::NoFollow).await?;
    let path = resolved.get_entry_path();
    if args.recursive || args.removes_directories {
        let is_named =
            path.text.0.is_empty() || !matches!(path.text.split_last().1, b"" | b"." | b"..");
        ensure!(is_named, "the root, a mount point, '.' and '..' are never removed");
        // This ignores trailing slashes, so a link to a directory is never followed.
        let (parent, name) = path.resolve_parent(client).await?;
        if let node @ Node::Directory(handle) = client.lookup_at(parent, name.clone()).await? {
            directory.set(Some(((parent, name.clone()), node)));
            let mut expected_path = Vec::new();
            if args.recursive {
                let mounts = resolved.nested_mounts;
                let result = Directory::from_operand(client, operand, handle, &path, mounts).await;
                // A request file saves this errno, without the entry.
                if has_errno(&result, Errno::ENOENT) {
                    check_entry_removed(client, (parent, name.clone()), node).await?;
                }
                let top = result?;
                expected_path = top.list_path_entries();
                expected_path.pop();
                walker.walk_directory(top).await?;
            }
            let preconditions = Preconditions::new(Some(node), expected_path);
            return Ok(Some(Change::create_removal(parent, name, preconditions)));
        }
    }
    Ok(Some(path.resolve_change(client, |path| PathChange::Unlink { path }).await?))
}

pub(crate) struct Remover;

impl Visitor for Remover {
    const VERB: &str = "remove";
    const REMOVES_DIRECTORIES: bool = true;
    type Output = ();

    fn is_changing(&self) -> bool {
        true
    }

    async fn visit_entry(&self, client: &Client, entry: Entry<'_>) -> Result<(), Error> {
        if entry.node.is_directory() {
            return Ok(());
        }
        let _permit = acquire_removal_permit().await;
        entry.remove_name(client, None, None).await
    }

    async fn visit_entries(
        &self,
        client: &Client,
        entries: &[Entry<'_>],
    ) -> Vec<Result<(), Error>> {
        let results = remove_in_batches(client, entries).await;
        let visits =
            Vec::from_iter(entries.iter().zip(results).map(|(&entry, result)| async move {
                match result {
                    Some(result) => result,
                    None => self.visit_entry(client, entry).await,
                }
            }));
        join_all(visits).await
    }
}

pub(super) fn run_rmdir(args: RmdirArgs) -> anyhow::Result<ExitCode> {
    args.change.run_operands("rmdir", &args, &args.paths, async |step, operand| {
        let StepRunner { client, resolver, .. } = *step;
        // Resolved within a step, so that a saved result does not depend on the current tree.
        let paths = OnceCell::new();
        let resolve_paths = async || match args.parents {
            true => resolver.resolve_entry_and_parents(client, operand).await,
            false => Ok(vec![resolver.resolve_entry(client, operand).await?]),
        };
        let prefixes = std::iter::successors(Some(operand.0.clone()), |path| {
            path.split_last().0.filter(|_| args.parents)
        });
        for (index, prefix) in prefixes.enumerate() {
            let plan = async || {
                let Some(path) = paths.get_or_try_init(resolve_paths).await?.get(index) else {
                    return Ok(None);
                };
                Ok(Some(path.resolve_change(client, |path| PathChange::Rmdir { path }).await?))
            };
            let result = step.apply_change(plan).await;
            result.with_context(|| format!("cannot remove directory '{prefix}'"))?;
        }
        Ok(())
    })
}
