//! `varve mkdir` and `varve touch`.

use std::process::ExitCode;

use anyhow::{Context, ensure};
use serde::Serialize;
use varve_client::{Client, Error, PathChange, Symlinks};
use varve_proto::limits::{MAX_SHARD_COUNT, MAX_SYMLINK_DEPTH};
use varve_proto::{
    AttributeChanges, Change, Errno, FileKind, LayoutRequest, MODE_SETGID, NewFile, Node, ShardId,
    ShardSet, TimeChange,
};

use super::change_runner::{ChangeArgs, StepRunner};
use super::layout::{check_stripe_count, count_servers, parse_stripe_count};
use super::mode::{ModeChange, read_umask};
use super::{find_node, has_errno, ignore_errno, ignore_unresolvable};
use crate::operand::{ClusterPath, Operand, OperandResolver};

#[derive(clap::Args, Serialize)]
pub(crate) struct MkdirArgs {
    /// Make missing parents too, and accept an existing directory
    #[arg(short, long)]
    parents: bool,
    /// The mode, as for chmod [default: 777 without the umask]
    #[arg(short, long)]
    mode: Option<ModeChange>,
    /// 1 for a single directory, -1 for all reachable servers (at most 16), or an exact count, up to
    /// that of the shards [default: the parent's default stripe count]
    #[arg(long, value_name = "N", allow_negative_numbers = true, value_parser = parse_stripe_count)]
    stripe_count: Option<i16>,
    /// Exactly these metadata servers, counted from 0
    #[arg(long, value_name = "I,J,...", value_delimiter = ',', conflicts_with = "stripe_count")]
    #[arg(value_parser = clap::value_parser!(u8).range(..MAX_SHARD_COUNT as i64))]
    servers: Vec<u8>,
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<Operand>,
    #[command(flatten)]
    #[serde(skip)]
    change: ChangeArgs,
}

#[derive(clap::Args, Serialize)]
pub(crate) struct TouchArgs {
    /// Create no file
    #[arg(short = 'c', long)]
    no_create: bool,
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<Operand>,
    #[command(flatten)]
    #[serde(skip)]
    change: ChangeArgs,
}

pub(super) fn run_mkdir(args: MkdirArgs) -> anyhow::Result<ExitCode> {
    let umask = read_umask();
    args.change.run_operands("mkdir", &args, &args.paths, async |step, path| {
        (make_directory(&args, umask, step, path).await)
            .with_context(|| format!("cannot create directory '{path}'"))
    })
}

async fn make_directory(
    args: &MkdirArgs,
    umask: u16,
    step: &mut StepRunner<'_>,
    operand: &Operand,
) -> anyhow::Result<()> {
    let StepRunner { client, resolver, .. } = *step;
    let mode = args.mode.as_ref().map_or(0o777, |mode| mode.compute_mode(0o777, true, umask));
    let is_directory = async || {
        let path =
            resolver.with_read_access().resolve_path(client, operand, Symlinks::Follow).await?;
        let node = find_node(client, &path, Symlinks::Follow).await?;
        anyhow::Ok(node.is_some_and(|node| node.is_directory()))
    };
    // The owner may write and search each parent, and an explicit mode overrides the umask.
    let parent_client = &client.clone().with_umask(umask & !0o300);
    let saves_parents = step.has_request_file();
    if args.parents && saves_parents && !step.is_next_step_saved() {
        step.umask = Some(umask & !0o300);
        make_saved_parents(step, operand).await?;
    }
    step.umask = args.mode.as_ref().map(|_| 0);
    let plan = async || {
        if args.parents && !saves_parents {
            make_left_directories(parent_client, resolver, operand).await?;
        }
        if args.parents && is_directory().await? {
            return Ok(None);
        }
        let layout = args.resolve_layout(client).await?;
        let path = resolve_new_directory(client, resolver, operand).await?;
        if args.parents && !saves_parents {
            path.get_relative_path().create_ancestors(parent_client, 0o777).await?;
        }
        Ok(Some(
            path.resolve_change(client, |path| PathChange::Mkdir { path, mode, layout }).await?,
        ))
    };
    let result = step.apply_change(plan).await;
    if args.parents && has_errno(&result, Errno::EEXIST) && is_directory().await? {
        return Ok(());
    }
    result?;

    // As in Linux, mkdir itself ignores the set-ID bits, inherits the set-group-ID bit, and applies a default ACL.
    let Some(((node, permissions), mode_change)) = step.created_node.zip(args.mode.as_ref()) else {
        return Ok(());
    };
    let inherited_bit = permissions.mode & MODE_SETGID;
    let mode = match mode_change {
        ModeChange::Octal(_) => mode | inherited_bit,
        _ => mode_change.compute_mode(0o777 | inherited_bit, true, umask),
    };
    if mode != permissions.mode {
        let changes = AttributeChanges { mode: Some(mode), ..Default::default() };
        let result = step.apply_change(async || Ok(Some(Change::SetAttributes { node, changes })));
        result.await.context("it was created, but may lack bits of its mode")?;
    }
    Ok(())
}

/// Gives `ENOENT` behind a dangling link, whose target is not among the parents that `-p` makes.
async fn resolve_new_directory(
    client: &Client,
    resolver: &OperandResolver,
    operand: &Operand,
) -> anyhow::Result<ClusterPath> {
    let resolved = resolver.resolve_operand(client, operand, Symlinks::NoFollow).await?;
    ensure!(!resolved.has_dangling_link, Error::from(Errno::ENOENT));
    Ok(resolved.get_entry_path())
}

/// Makes each directory that `operand` leaves through `..`, without which it cannot be resolved.
async fn make_left_directories(
    client: &Client,
    resolver: &OperandResolver,
    operand: &Operand,
) -> anyhow::Result<()> {
    let prefixes: Vec<_> =
        std::iter::successors(Some(operand.0.clone()), |path| path.split_last().0).collect();
    for prefix in prefixes.iter().rev() {
        let (Some(parent), b"..") = prefix.split_last() else { continue };
        let parent = Operand(parent);
        let result =
            resolver.with_read_access().resolve_operand(client, &parent, Symlinks::NoFollow).await;
        if let Some(resolved) = ignore_unresolvable(result)?
            && resolved.is_mounted()
            && find_node(client, &resolved.path, Symlinks::NoFollow).await?.is_none()
        {
            let path = resolve_new_directory(client, resolver, &parent).await?.join_name(b".");
            path.get_relative_path().create_ancestors(client, 0o777).await?;
        }
    }
    Ok(())
}

/// Makes each missing ancestor with a saved request, so that no delayed copy makes it again later.
async fn make_saved_parents(step: &mut StepRunner<'_>, operand: &Operand) -> anyhow::Result<()> {
    let StepRunner { client, resolver, .. } = *step;
    let path = resolve_new_directory(client, &resolver.with_read_access(), operand).await?;
    let ancestors: Vec<_> =
        std::iter::successors(path.get_parent(), ClusterPath::get_parent).collect();
    for (index, ancestor) in ancestors.iter().enumerate().rev() {
        let plan = async || {
            if find_node(client, ancestor, Symlinks::NoFollow).await?.is_some() {
                return Ok(None);
            }
            // This refuses an operand that must not be changed.
            resolver.resolve_entry(client, operand).await?;
            let mkdir =
                |path| PathChange::Mkdir { path, mode: 0o777, layout: LayoutRequest::Default };
            Ok(Some(ancestor.resolve_change(client, mkdir).await?))
        };
        ignore_errno(step.apply_preparatory_change(index, plan).await, Errno::EEXIST, true)?;
    }
    Ok(())
}

impl MkdirArgs {
    async fn resolve_layout(&self, client: &Client) -> anyhow::Result<LayoutRequest> {
        if let Some(stripe_count) = self.stripe_count {
            check_stripe_count(client, stripe_count).await?;
            return Ok(LayoutRequest::StripeCount(stripe_count));
        } else if self.servers.is_empty() {
            return Ok(LayoutRequest::Default);
        }
        let leaders = client.get_preferred_leaders().await?;
        let last_server = count_servers(&leaders, &self.change.client.config) - 1;
        let (mut shards, mut drained_servers) = (ShardSet::EMPTY, Vec::new());
        for (position, &server) in self.servers.iter().enumerate() {
            ensure!(
                usize::from(server) <= last_server,
                "the cluster has metadata servers 0 to {last_server}"
            );
            ensure!(!self.servers[..position].contains(&server), "--servers names a server twice");
            match leaders.iter().position(|leader| leader.0 == server) {
                Some(index) => shards.insert(ShardId(index as u8)),
                None => drained_servers.push(server),
            }
        }
        // A drain must fail no job, so such a server's stripe goes to another shard.
        for server in drained_servers {
            let unused_shards = ShardSet::from_count(leaders.len()) - shards;
            let shard =
                unused_shards.iter().find(|shard| shard.0 >= server).or(unused_shards.get_first());
            shards
                .insert(shard.context("--servers names more servers than the cluster has shards")?);
        }
        Ok(LayoutRequest::Servers(shards))
    }
}

pub(super) fn run_touch(args: TouchArgs) -> anyhow::Result<ExitCode> {
    let mode = (!args.no_create).then_some(0o666);
    args.change.run_operands("touch", &args, &args.paths, async |step, path| {
        let StepRunner { client, resolver, .. } = *step;
        let plan = async || {
            let path = resolver.resolve_path(client, path, Symlinks::Follow).await?;
            Ok(plan_touch(client, &path, mode).await?)
        };
        let result = step.apply_change(plan).await;
        // A file that another client has just created has current times.
        ignore_errno(result, Errno::EEXIST, true).with_context(|| format!("cannot touch '{path}'"))
    })
}

/// `creation_mode` is `None` if a missing file is not to be created.
async fn plan_touch(
    client: &Client,
    path: &ClusterPath,
    creation_mode: Option<u16>,
) -> Result<Option<Change>, Error> {
    let mut path = path.clone();
    // Links are followed here, because the missing target of one is to be created.
    for _ in 0..=MAX_SYMLINK_DEPTH {
        match (find_node(client, &path, Symlinks::NoFollow).await?, creation_mode) {
            (Some(Node::File(file)), _) if file.kind == FileKind::Symlink => {
                client.check_trailing_link(path.resolve_parent(client).await?.0, file).await?;
                path = path.resolve_link_target(&client.readlink_of(file).await?);
            }
            (Some(node), _) => {
                let now = Some(TimeChange::Now);
                let changes =
                    AttributeChanges { access_time: now, modify_time: now, ..Default::default() };
                return Ok(Some(Change::SetAttributes { node, changes }));
            }
            (None, Some(mode)) => {
                let create = |path| PathChange::Create { path, file: NewFile::Regular, mode };
                return path.resolve_change(client, create).await.map(Some);
            }
            (None, None) => return Ok(None),
        }
    }
    Err(Errno::ELOOP.into())
}
