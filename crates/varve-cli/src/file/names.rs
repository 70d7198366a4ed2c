//! `varve mv` and `varve ln`.

use std::process::ExitCode;

use anyhow::{Context, ensure};
use serde::Serialize;
use varve_client::{Client, Error, PathChange, Symlinks};
use varve_proto::{Change, Errno, FileKind, LinkSource, NewFile, Node};

use super::change_runner::{ChangeArgs, StepRunner};
use super::{find_node, has_errno, ignore_errno, ignore_unresolvable};
use crate::operand::{CLUSTER_PREFIX, ClusterPath, Operand, OperandResolver, OutsideCluster};

const SAME_FILE_MESSAGE: &str =
    "they are the same file, or a symbolic link can make them so on another machine";

#[derive(clap::Args, Serialize)]
struct Operands {
    /// Treat DESTINATION as the new name even if it is a directory
    #[arg(short = 'T', long)]
    no_target_directory: bool,
    #[arg(required = true, value_name = "SOURCE")]
    sources: Vec<Operand>,
    /// The new name, or a directory that receives each SOURCE under its last component
    destination: Operand,
}

#[derive(clap::Args, Serialize)]
pub(crate) struct MvArgs {
    /// Leave an existing destination, and its source, as they are
    #[arg(short, long)]
    no_clobber: bool,
    /// Replace an existing destination, which is the default
    #[arg(short, long, overrides_with = "no_clobber")]
    force: bool,
    #[command(flatten)]
    operands: Operands,
    #[command(flatten)]
    #[serde(skip)]
    change: ChangeArgs,
}

#[derive(clap::Args, Serialize)]
pub(crate) struct LnArgs {
    /// Make symbolic links whose contents are SOURCE
    #[arg(short, long)]
    symbolic: bool,
    /// Replace an existing destination, atomically
    #[arg(short, long)]
    force: bool,
    /// Treat a DESTINATION that is a symbolic link to a directory as the new name
    #[arg(short, long)]
    no_dereference: bool,
    #[command(flatten)]
    operands: Operands,
    #[command(flatten)]
    #[serde(skip)]
    change: ChangeArgs,
}

impl Operands {
    /// Returns the new name of `source`.
    async fn resolve_target(
        &self,
        client: &Client,
        resolver: &OperandResolver,
        source: &Operand,
        symlinks: Symlinks,
    ) -> anyhow::Result<ClusterPath> {
        if self.no_target_directory {
            ensure!(self.sources.len() == 1, "-T takes one source");
            return resolver.resolve_entry(client, &self.destination).await;
        }
        let find_destination = async {
            let resolved = resolver.resolve_inode(client, &self.destination, symlinks).await?;
            let node = find_node(client, &resolved.path, symlinks).await?;
            if node.is_none() && symlinks == Symlinks::Follow {
                resolved.check_dangling_link(client).await?;
            }
            anyhow::Ok(node.map(|node| (resolved, node)))
        };
        let is_link_in_mount = async || {
            let entry = resolver.resolve_inode(client, &self.destination, Symlinks::NoFollow);
            let Ok(entry) = entry.await else { return false };
            let node = entry.path.resolve_node(client, Symlinks::NoFollow).await;
            entry.is_mounted() && matches!(node, Ok(Node::File(it)) if it.kind == FileKind::Symlink)
        };
        let result = find_destination.await;
        let is_unresolvable =
            has_errno(&result, Errno::ELOOP) || has_errno(&result, Errno::ENOTDIR);
        let destination = match result {
            // A link to a file of another file system is replaced like any other link.
            Err(error)
                if error.downcast_ref().is_some_and(|OutsideCluster(path)| !path.is_dir()) =>
            {
                None
            }
            // From the cluster's root, an absolute link may fail although it names a directory on a mount.
            Err(_) if is_unresolvable && self.sources.len() == 1 && is_link_in_mount().await => {
                None
            }
            result => result?,
        };
        match destination {
            Some((directory, Node::Directory(_))) => {
                let name = source.get_name();
                // Otherwise the second source would replace the first.
                let is_repeated = |other: &&Operand| other.get_name() == name;
                let first_source = self.sources.iter().find(is_repeated).unwrap_or(source);
                ensure!(first_source == source, "'{first_source}' has the same last component");
                let path = directory.path.join_name(name);
                let is_same_path =
                    |other: &ClusterPath| other.text.iterate_names().eq(path.text.iterate_names());
                ensure!(
                    !resolver.list_inner_mount_points(&directory).iter().any(is_same_path),
                    Error::from(Errno::EBUSY)
                );
                Ok(path)
            }
            _ if self.sources.len() == 1 => resolver.resolve_entry(client, &self.destination).await,
            Some(_) => Err(Error::from(Errno::ENOTDIR).into()),
            None => Err(Error::from(Errno::ENOENT).into()),
        }
    }
}

/// Returns whether `source` is the file at `target`, which a rename would leave under both names, or
/// a symbolic link to it, with which a rename would replace that file.
async fn is_same_file(
    client: &Client,
    resolver: &OperandResolver,
    (source, source_path): (&Operand, &ClusterPath),
    target: &ClusterPath,
) -> anyhow::Result<bool> {
    let find_file =
        async |path: &ClusterPath| match path.resolve_node(client, Symlinks::NoFollow).await {
            // The rename reports its own errno.
            Err(Error::Errno(_)) => Ok(None),
            result => result.map(Some),
        };
    let Some(source_file) = find_file(source_path).await? else { return Ok(false) };
    let is_symlink = matches!(source_file, Node::File(file) if file.kind == FileKind::Symlink);
    let has_one_name = async {
        source_file.is_directory()
            || !is_symlink
                && client.get_attributes_of(source_file).await.is_ok_and(|it| it.link_count == 1)
    };
    // Either answer suffices, so the check adds no server that the command must wait for.
    let target_file = tokio::select! {
        biased;
        true = has_one_name => {
            let find_entry = async |path: &ClusterPath| ignore_unresolvable(path.resolve_parent(client).await.map_err(Into::into));
            let source_entry = find_entry(source_path).await?;
            return Ok(source_entry.is_some() && source_entry == find_entry(target).await?);
        }
        result = find_file(target) => result?,
    };
    let Some(target_file) = target_file else { return Ok(false) };
    Ok(source_file == target_file
        || is_symlink
            && !target_file.is_directory()
            && resolver
                .list_link_destinations(client, source, &target.text)
                .await?
                .contains(&target_file))
}

pub(super) fn run_mv(args: MvArgs) -> anyhow::Result<ExitCode> {
    let (operands, no_replace) = (&args.operands, args.no_clobber);
    args.change.run_operands("mv", &args, &operands.sources, async |step, source| {
        let StepRunner { client, resolver, .. } = *step;
        let plan = async || {
            let target =
                operands.resolve_target(client, resolver, source, Symlinks::Follow).await?;
            let path = resolver.resolve_entry(client, source).await?;
            if !no_replace {
                let is_same = is_same_file(client, resolver, (source, &path), &target).await?;
                ensure!(!is_same, SAME_FILE_MESSAGE);
            }
            let rename = |source, target| PathChange::Rename { source, target, no_replace };
            Ok(Some(path.resolve_change_to(client, &target, rename).await?))
        };
        ignore_errno(step.apply_change(plan).await, Errno::EEXIST, no_replace)
            .with_context(|| format!("cannot move '{source}' to '{}'", operands.destination))
    })
}

pub(super) fn run_ln(args: LnArgs) -> anyhow::Result<ExitCode> {
    let destination = &args.operands.destination;
    args.change.run_operands("ln", &args, &args.operands.sources, async |step, source| {
        let StepRunner { client, resolver, .. } = *step;
        (step.apply_change(async || plan_link(client, &args, resolver, source).await).await)
            .with_context(|| format!("cannot link '{destination}' to '{source}'"))
    })
}

async fn plan_link(
    client: &Client,
    args: &LnArgs,
    resolver: &OperandResolver,
    source: &Operand,
) -> anyhow::Result<Option<Change>> {
    let symlinks = if args.no_dereference { Symlinks::NoFollow } else { Symlinks::Follow };
    let target = args.operands.resolve_target(client, resolver, source, symlinks).await?;
    let (change, source_path) = if args.symbolic {
        let contents = &source.0.0;
        ensure!(
            !contents.starts_with(CLUSTER_PREFIX),
            "with -s, SOURCE is the link's contents, in which 'varve:' has no meaning"
        );
        let create = |path| PathChange::Create {
            path,
            file: NewFile::Symlink { target: contents.clone() },
            mode: 0o777,
        };
        (target.resolve_change(client, create).await?, target.resolve_link_target(contents))
    } else {
        let path = resolver.resolve_entry(client, source).await?;
        let link = |source, target| PathChange::Link { source, target };
        (path.resolve_change_to(client, &target, link).await?, path)
    };
    let (parent, name, link) = match change {
        Change::Link { source, parent, name, .. } if args.force => (parent, name, source),
        Change::Create { parent, name, file: NewFile::Symlink { target }, .. } if args.force => {
            (parent, name, LinkSource::Symlink(target))
        }
        change => return Ok(Some(change)),
    };
    let mut destinations = Vec::new();
    if args.symbolic || matches!(link, LinkSource::File(file) if file.kind == FileKind::Symlink) {
        // ln(1) also refuses what SOURCE leads to from the working directory.
        destinations = resolver.list_link_destinations(client, source, &target.text).await?;
    }
    let mut source_paths = vec![source_path];
    if args.symbolic {
        destinations.extend(
            resolver.list_path_destinations(client, &source_paths[0].text, &target.text).await?,
        );
        let result =
            resolver.with_read_access().resolve_path(client, source, Symlinks::Follow).await;
        source_paths.extend(ignore_unresolvable(result)?);
        if source.0.0.starts_with(b"/") {
            source_paths.extend(ignore_unresolvable(
                resolver.with_read_access().resolve_entry(client, source).await,
            )?);
        }
    }
    let mut is_same = is_last_name(client, &target, &destinations).await?;
    for path in source_paths {
        let entry = ignore_unresolvable(path.resolve_parent(client).await.map_err(Into::into))?;
        is_same |= entry == Some((parent, name.clone()));
    }
    ensure!(!is_same, SAME_FILE_MESSAGE);
    Ok(Some(Change::Link { source: link, parent, name, replaces_file: true, preconditions: None }))
}

/// Returns whether `entry_path` is the only name of a file among `nodes`.
async fn is_last_name(
    client: &Client,
    entry_path: &ClusterPath,
    nodes: &[Node],
) -> anyhow::Result<bool> {
    let compare_nodes = async {
        let node = entry_path.resolve_node(client, Symlinks::NoFollow).await?;
        Ok(!node.is_directory()
            && nodes.contains(&node)
            && client.get_attributes_of(node).await?.link_count == 1)
    };
    Ok(!nodes.is_empty() && ignore_unresolvable(compare_nodes.await)? == Some(true))
}
