//! `varve rm` and `varve rmdir`.

use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, ensure};
use serde::Serialize;
use varve_client::{Client, Error, PathChange, Symlinks};
use varve_proto::{Change, Errno, Node};

use super::change_runner::ChangeArgs;
use super::{find_node, ignore_errno};
use crate::operand::Operand;
use crate::text::VarvePath;
use crate::tree::{Entry, TreeWalker, Visitor, get_worker_count};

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
            let plan = async || {
                let path = resolver.resolve_entry(client, operand).await?;
                plan_removal(client, &walker, &args, operand, &path).await
            };
            let result = ignore_errno(step.apply_change(plan).await, Errno::ENOENT, args.force);
            walker.check_result(result.with_context(|| format!("cannot remove '{operand}'")));
        }
        Ok(runner.failures.get_exit_code())
    })
}

/// Removes the contents of a tree, and returns the change that removes `path` itself.
async fn plan_removal(
    client: &Client,
    walker: &Arc<TreeWalker<Remover>>,
    args: &RmArgs,
    operand: &Operand,
    path: &VarvePath,
) -> anyhow::Result<Option<Change>> {
    if args.recursive || args.removes_directories {
        // Without trailing slashes, so that a link to a directory is never followed.
        let (parent, name) = path.split_last();
        let is_named = path.0.is_empty() || !matches!(name, b"" | b"." | b"..");
        ensure!(is_named, "the root, '.' and '..' are never removed");
        let entry_path = parent.map_or(VarvePath(name.into()), |parent| parent.join_name(name));
        if let Some(Node::Directory(directory)) =
            find_node(client, &entry_path, Symlinks::NoFollow).await?
        {
            // Resolved first: the path may lead through entries that the walk removes.
            let rmdir = client.resolve_change(PathChange::Rmdir { path: &path.0 }).await?;
            if args.recursive {
                walker.walk_directory(operand, directory).await?;
            }
            return Ok(Some(rmdir));
        }
    }
    Ok(Some(client.resolve_change(PathChange::Unlink { path: &path.0 }).await?))
}

pub(crate) struct Remover;

impl Visitor for Remover {
    const VERB: &str = "remove";
    type Output = ();

    async fn visit_entry(&self, client: &Client, entry: Entry<'_>) -> Result<(), Error> {
        if !entry.node.is_directory() {
            let (parent, name) = entry.resolve_location(client).await?;
            client.unlink_at(parent, name).await?;
        }
        Ok(())
    }

    async fn leave_directory(&self, client: &Client, entry: Entry<'_>) -> Result<(), Error> {
        let (parent, name) = entry.resolve_location(client).await?;
        client.rmdir_at(parent, name).await.map(drop)
    }
}

pub(super) fn run_rmdir(args: RmdirArgs) -> anyhow::Result<ExitCode> {
    args.change.run_operands("rmdir", &args, &args.paths, async |step, operand| {
        let client = step.client;
        let paths = if args.parents {
            step.resolver.resolve_entry_and_parents(client, operand).await
        } else {
            step.resolver.resolve_entry(client, operand).await.map(|path| vec![path])
        };
        for path in paths.with_context(|| format!("cannot remove directory '{operand}'"))? {
            let plan = async || {
                Ok(Some(client.resolve_change(PathChange::Rmdir { path: &path.0 }).await?))
            };
            let result = step.apply_change(plan).await;
            result.with_context(|| format!("cannot remove directory '{path}'"))?;
        }
        Ok(())
    })
}
