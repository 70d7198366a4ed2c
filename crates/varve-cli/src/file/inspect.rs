//! `varve ls`, `varve stat` and `varve readlink`.

use std::process::ExitCode;

use anyhow::{Context, bail};
use clap::error::ErrorKind;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use varve_client::{Client, Error, ListingSpool, Symlinks};
use varve_proto::{
    Attributes, DirectoryHandle, Errno, FileKind, MetadataServerId, Name, Node, Timestamp,
};

use super::follow_operand;
use super::layout::list_servers;
use super::mode::format_mode;
use crate::client::{ClientArgs, Failures, Worker};
use crate::entry_access::{is_searchable, read_listed_attributes};
use crate::operand::{Access, Operand, OperandResolver, apply_default_operand};
use crate::spool::SortedSpool;
use crate::text::{
    StdoutClosed, VarvePath, align_columns, append_record, describe_type, escape_bytes,
    format_time, write_stdout,
};
use crate::tree::get_worker_count;

/// Entries that one task of `ls -l` stats concurrently. A smaller listing uses only one worker.
const BATCH_ENTRY_COUNT: usize = 512;
const BATCHES_PER_WORKER: usize = 4;
/// Entries that `ls` aligns and prints together. No call is in progress while it waits for stdout.
const PRINTED_ENTRY_COUNT: usize = 1 << 16;

#[derive(clap::Args)]
pub(crate) struct LsArgs {
    /// Include names that start with a dot, and `.` and `..`
    #[arg(short, long)]
    all: bool,
    /// Include names that start with a dot
    #[arg(short = 'A', long)]
    almost_all: bool,
    /// Show mode, link count, owner, group, size and modification time
    #[arg(short)]
    long: bool,
    /// List directories themselves, not their contents
    #[arg(short, long)]
    directory: bool,
    /// Print one name per line, which is the default
    #[arg(short = '1')]
    one_per_line: bool,
    /// End each name with NUL, and escape nothing
    #[arg(long, conflicts_with = "long")]
    zero: bool,
    /// [default: the working directory in a mount, otherwise /]
    #[arg(value_name = "PATH")]
    paths: Vec<Operand>,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(clap::Args)]
pub(crate) struct StatArgs {
    /// Follow a symbolic link in the last component
    #[arg(short = 'L', long)]
    dereference: bool,
    /// Print FORMAT and a newline for each PATH. Directives: %n name, %F type, %a and %A mode,
    /// %h links, %i inode, %u owner, %g group, %s size, %X %Y %Z times in seconds, %%
    #[arg(short = 'c', long)]
    format: Option<String>,
    /// Print one JSON object, for one PATH
    #[arg(long, conflicts_with = "format")]
    json: bool,
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<Operand>,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(clap::Args)]
pub(crate) struct ReadlinkArgs {
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<Operand>,
    #[command(flatten)]
    client: ClientArgs,
}

/// Prints what `describe_path` returns for each of `paths`, and continues after failures.
fn print_each_path(
    client_args: &ClientArgs,
    worker_count: usize,
    verb: &str,
    paths: &[Operand],
    mut describe_path: impl AsyncFnMut(&[Worker], &OperandResolver, &Operand) -> anyhow::Result<Vec<u8>>,
) -> anyhow::Result<ExitCode> {
    let resolver = OperandResolver::new(&client_args.config, Access::Read)?;
    client_args.run_with_workers(worker_count, async |workers| {
        let failures = Failures::default();
        for path in paths {
            let result = describe_path(workers, &resolver, path).await;
            if result.as_ref().is_err_and(anyhow::Error::is::<StdoutClosed>) {
                bail!(StdoutClosed);
            }
            let result = result.with_context(|| format!("cannot {verb} '{path}'"));
            failures.check_result(result).map_or(Ok(()), write_stdout)?;
        }
        Ok(failures.get_exit_code())
    })
}

pub(super) fn run_ls(mut args: LsArgs) -> anyhow::Result<ExitCode> {
    apply_default_operand(&mut args.paths)?;
    // Whether the previous operand had a heading.
    let mut previous_has_heading = None;
    let worker_count = if args.long { get_worker_count() } else { 1 };
    print_each_path(
        &args.client,
        worker_count,
        "list",
        &args.paths,
        async |workers, resolver, path| {
            let (entries, directory) = list_path(&workers[0].client, resolver, &args, path).await?;
            let has_heading = directory.is_some() && args.paths.len() > 1 && !args.zero;
            let mut output = Vec::new();
            if previous_has_heading
                .replace(has_heading)
                .is_some_and(|previous| previous || has_heading)
            {
                output.push(b'\n');
            }
            if has_heading {
                output.extend(format!("{path}:\n").bytes());
            }
            if args.long && directory.is_none() {
                let client = &workers[0].client;
                let cluster_path = resolver.resolve_path(client, path, Symlinks::NoFollow).await?;
                let details = read_details(client, || {
                    cluster_path.read_attributes(client, Symlinks::NoFollow)
                })
                .await?;
                output.extend(align_columns(&format_row(&path.0.0, details)).bytes());
                return Ok(output);
            }
            let mut entries = entries.into_items().peekable();
            while entries.peek().is_some() {
                let entries: Vec<_> = entries.by_ref().take(PRINTED_ENTRY_COUNT).try_collect()?;
                match directory.filter(|_| args.long) {
                    Some(directory) => output
                        .extend(format_long_listing(workers, directory, entries).await?.bytes()),
                    None => entries
                        .iter()
                        .for_each(|(name, _)| append_record(name, args.zero, &mut output)),
                }
                write_stdout(std::mem::take(&mut output))?;
            }
            Ok(output)
        },
    )
}

type NamedNode = (Vec<u8>, Node);

/// Returns the sorted entries to show for `path`, and the directory if they are its contents.
async fn list_path(
    client: &Client,
    resolver: &OperandResolver,
    args: &LsArgs,
    operand: &Operand,
) -> anyhow::Result<(SortedSpool<NamedNode>, Option<DirectoryHandle>)> {
    let path = resolver.resolve_path(client, operand, Symlinks::NoFollow).await?;
    let node = path.resolve_node(client, Symlinks::NoFollow).await?;
    let directory = match node {
        _ if args.directory => None,
        Node::Directory(directory) => Some(directory),
        Node::File(file) if file.kind == FileKind::Symlink && !args.long => {
            match follow_operand(client, resolver, operand).await? {
                Some(Node::Directory(directory)) => Some(directory),
                _ => None,
            }
        }
        Node::File(_) => None,
    };
    let mut entries = SortedSpool::default();
    let Some(directory) = directory else {
        entries.push_items([(operand.0.0.clone(), node)])?;
        return Ok((entries, None));
    };

    let reader = client.read_directory_of(directory).await?;
    let attributes = *reader.get_attributes();
    let listing =
        ListingSpool::read_directory(client, directory, reader, &std::env::temp_dir()).await?;
    if args.long
        && listing.get_batch_count() > 0
        && !is_searchable(client, directory, &attributes).await?
    {
        bail!(Error::from(Errno::EACCES));
    }
    for batch in (0..).map_while(|index| listing.read_batch(index).transpose()) {
        entries.push_items(
            (batch?.into_iter())
                .filter(|entry| {
                    args.all || args.almost_all || !entry.name.as_bytes().starts_with(b".")
                })
                .map(|entry| (entry.name.as_bytes().to_vec(), entry.node)),
        )?;
    }
    if args.all {
        let path = resolver.resolve_path(client, operand, Symlinks::Follow).await?;
        let parent = path.join_name(b"..").resolve_node(client, Symlinks::Follow).await?;
        entries.push_items([(b".".into(), Node::Directory(directory)), (b"..".into(), parent)])?;
    }
    Ok((entries, Some(directory)))
}

async fn format_long_listing(
    workers: &[Worker],
    directory: DirectoryHandle,
    entries: Vec<NamedNode>,
) -> anyhow::Result<String> {
    let batches = entries.chunks(BATCH_ENTRY_COUNT).zip(workers.iter().cycle());
    let tasks = stream::iter(batches).map(async |(batch, worker)| {
        let task =
            worker.runtime.spawn(format_rows(worker.client.clone(), directory, batch.to_vec()));
        anyhow::Ok(task.await??)
    });
    let rows: String = tasks.buffered(workers.len() * BATCHES_PER_WORKER).try_collect().await?;
    Ok(align_columns(&rows))
}

async fn format_rows(
    client: Client,
    directory: DirectoryHandle,
    entries: Vec<NamedNode>,
) -> Result<String, Error> {
    let client = &client;
    let read_row = |(name, node): NamedNode| async move {
        let stat_name = || async {
            // The errno is for `.` and `..`.
            client.stat_at(directory, Name::new(&name).map_err(|_| Errno::ENOENT)?).await
        };
        match read_details(client, || read_listed_attributes(client, node, stat_name)).await {
            // The name was removed after the listing's instant.
            Err(Error::Errno(Errno::ENOENT)) => Ok(String::new()),
            result => result.map(|details| format_row(&name, details)),
        }
    };
    Ok(try_join_all(entries.into_iter().map(read_row)).await?.concat())
}

fn format_row(name: &[u8], (attributes, target): (Attributes, Option<VarvePath>)) -> String {
    let Attributes { link_count, permissions, size, modify_time, .. } = attributes;
    format!(
        "{}\t{link_count}\t{}\t{}\t{size}\t{}\t{}{}\n",
        format_mode(&attributes) + if attributes.has_acl { "+" } else { "" },
        permissions.uid,
        permissions.gid,
        format_time(modify_time),
        escape_bytes(name),
        target.map_or(String::new(), |target| format!(" -> {target}"))
    )
}

/// Returns the result of `stat_name`, and the contents of that inode if it is a symbolic link.
async fn read_details<F: Future<Output = Result<Attributes, Error>>>(
    client: &Client,
    stat_name: impl Fn() -> F,
) -> Result<(Attributes, Option<VarvePath>), Error> {
    read_link(client, stat_name, |attributes| attributes.node).await
}

/// Like [`read_details`], for any result of `read_name` from which `get_node` selects an inode.
async fn read_link<T, F: Future<Output = Result<T, Error>>>(
    client: &Client,
    read_name: impl Fn() -> F,
    get_node: fn(&T) -> Node,
) -> Result<(T, Option<VarvePath>), Error> {
    let mut missing_node = None;
    loop {
        let output = read_name().await?;
        let node = get_node(&output);
        match read_target(client, node).await {
            // A rename may have replaced the link.
            Err(Error::Errno(Errno::ENOENT)) if missing_node != Some(node) => {
                missing_node = Some(node)
            }
            result => return Ok((output, result?)),
        }
    }
}

async fn read_target(client: &Client, node: Node) -> Result<Option<VarvePath>, Error> {
    Ok(match node {
        Node::File(file) if file.kind == FileKind::Symlink => {
            Some(VarvePath(client.readlink_of(file).await?))
        }
        _ => None,
    })
}

pub(super) fn run_stat(args: StatArgs) -> anyhow::Result<ExitCode> {
    if args.json && args.paths.len() > 1 {
        clap::Error::raw(ErrorKind::TooManyValues, "--json takes one PATH\n").exit();
    }
    print_each_path(&args.client, 1, "stat", &args.paths, async |workers, resolver, path| {
        let client = &workers[0].client;
        let symlinks = if args.dereference { Symlinks::Follow } else { Symlinks::NoFollow };
        let cluster_path = resolver.resolve_path(client, path, symlinks).await?;
        let stat_path = async || cluster_path.read_attributes(client, symlinks).await;
        let text = match &args.format {
            Some(format) => expand_format(format, path, &stat_path().await?)?,
            None => {
                let (attributes, target) = read_details(client, stat_path).await?;
                let format_details = if args.json { format_json } else { format_text };
                let owner_shard = attributes.node.get_inode().get_owner_shard();
                format_details(
                    path,
                    &attributes,
                    list_servers(client, owner_shard.into()).await?[0],
                    target,
                )
            }
        };
        Ok((text + "\n").into())
    })
}

fn format_text(
    path: &Operand,
    attributes: &Attributes,
    server: MetadataServerId,
    target: Option<VarvePath>,
) -> String {
    let Attributes { node, permissions, link_count, size, .. } = *attributes;
    [
        format!("  File: {path}{}", target.map_or(String::new(), |target| format!(" -> {target}"))),
        format!("  Type: {}", describe_type(node).1),
        format!("  Size: {size}"),
        format!(" Inode: {}", node.get_inode()),
        format!("Server: {server}"),
        format!(" Links: {link_count}"),
        format!("  Mode: {:04o} ({})", permissions.mode, format_mode(attributes)),
        format!("   Uid: {}", permissions.uid),
        format!("   Gid: {}", permissions.gid),
        format!("Access: {}", format_time(attributes.access_time)),
        format!("Modify: {}", format_time(attributes.modify_time)),
        format!("Change: {}", format_time(attributes.change_time)),
    ]
    .join("\n")
}

fn format_json(
    path: &Operand,
    attributes: &Attributes,
    server: MetadataServerId,
    target: Option<VarvePath>,
) -> String {
    let Attributes { node, permissions, .. } = *attributes;
    let object = serde_json::json!({
        "path": path,
        "type": describe_type(node).1,
        "target": target,
        "size": attributes.size,
        "inode": node.get_inode(),
        "server": server,
        "link_count": attributes.link_count,
        "mode": format!("{:04o}", permissions.mode),
        "uid": permissions.uid,
        "gid": permissions.gid,
        "access_time_ns": attributes.access_time.0,
        "modify_time_ns": attributes.modify_time.0,
        "change_time_ns": attributes.change_time.0,
    });
    object.to_string()
}

fn expand_format(format: &str, path: &Operand, attributes: &Attributes) -> anyhow::Result<String> {
    let format_seconds = |time: Timestamp| time.0.div_euclid(1_000_000_000).to_string();
    let mut text = String::new();
    let mut characters = format.chars();
    while let Some(character) = characters.next() {
        if character != '%' {
            text.push(character);
            continue;
        }
        text += &match characters.next().unwrap_or('%') {
            '%' => "%".into(),
            'n' => path.to_string(),
            'F' => describe_type(attributes.node).1.into(),
            'a' => format!("{:o}", attributes.permissions.mode),
            'A' => format_mode(attributes),
            'h' => attributes.link_count.to_string(),
            'i' => attributes.node.get_inode().to_string(),
            'u' => attributes.permissions.uid.to_string(),
            'g' => attributes.permissions.gid.to_string(),
            's' => attributes.size.to_string(),
            'X' => format_seconds(attributes.access_time),
            'Y' => format_seconds(attributes.modify_time),
            'Z' => format_seconds(attributes.change_time),
            directive => bail!("--format has the unknown directive %{directive}"),
        };
    }
    Ok(text)
}

pub(super) fn run_readlink(args: ReadlinkArgs) -> anyhow::Result<ExitCode> {
    print_each_path(
        &args.client,
        1,
        "read the link",
        &args.paths,
        async |workers, resolver, path| {
            let client = &workers[0].client;
            let mut output = Vec::new();
            let path = resolver.resolve_path(client, path, Symlinks::NoFollow).await?;
            let resolve_link = || path.resolve_node(client, Symlinks::NoFollow);
            let (_, target) = read_link(client, resolve_link, |node| *node).await?;
            append_record(&target.ok_or(Error::from(Errno::EINVAL))?.0, false, &mut output);
            Ok(output)
        },
    )
}
