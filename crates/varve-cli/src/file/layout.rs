//! `varve layout`.

use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::Serialize;
use varve_client::{Client, Symlinks};
use varve_net::ClusterConfig;
use varve_proto::limits::MAX_SHARD_COUNT;
use varve_proto::{AttributeChanges, Change, LayoutKind, MetadataServerId, Node, ShardSet};

use super::change_runner::{ChangeArgs, StepRunner};
use super::data_layout::{DataLayoutArgs, DataLayoutReport};
use crate::operand::{Operand, OperandResolver};
use crate::text::{join_servers, write_json, write_stdout};

const ATTRIBUTE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args, Serialize)]
pub(crate) struct LayoutArgs {
    path: Operand,
    /// Print one JSON object
    #[arg(long)]
    #[serde(skip)]
    json: bool,
    /// Set the stripe count of directories made in PATH: 1, -1 for all reachable servers (at most
    /// 16), or an exact count, up to that of the shards
    #[arg(long, value_name = "N", allow_negative_numbers = true, value_parser = parse_stripe_count)]
    set_default_stripe_count: Option<i16>,
    #[command(flatten)]
    #[serde(flatten)]
    data: DataLayoutArgs,
    #[command(flatten)]
    #[serde(skip)]
    change: ChangeArgs,
}

#[derive(Serialize)]
struct Layout<'a> {
    path: &'a Operand,
    /// A file is `single`, on the owner shard of its inode.
    kind: LayoutKind,
    servers: Vec<MetadataServerId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    default_stripe_count: Option<i16>,
    #[serde(flatten)]
    data: DataLayoutReport,
}

pub(super) fn parse_stripe_count(text: &str) -> Result<i16, String> {
    let is_valid = |count: &i16| *count == -1 || (1..=MAX_SHARD_COUNT as i16).contains(count);
    let count = text.parse().ok().filter(is_valid);
    count.ok_or_else(|| format!("expected -1, or 1 to {MAX_SHARD_COUNT}"))
}

/// The shards refuse the same counts, but only with `EINVAL`.
pub(super) async fn check_stripe_count(client: &Client, stripe_count: i16) -> anyhow::Result<()> {
    if stripe_count > 1 {
        let shard_count = client.get_preferred_leaders().await?.len();
        ensure!(
            stripe_count as usize <= shard_count,
            "the stripe count is {stripe_count}, but the cluster has {shard_count} metadata shards"
        );
    }
    Ok(())
}

/// Returns the server of each of `shards`, in ascending order. A failover does not change it.
pub(crate) async fn list_servers(
    client: &Client,
    shards: ShardSet,
) -> anyhow::Result<Vec<MetadataServerId>> {
    let leaders = client.get_preferred_leaders().await?;
    let servers = shards.iter().map(|shard| {
        leaders.get(shard.to_index()).copied().with_context(|| format!("shard {shard} is unknown"))
    });
    let mut servers = servers.collect::<anyhow::Result<Vec<_>>>()?;
    servers.sort_unstable();
    Ok(servers)
}

pub(super) fn run_layout(args: LayoutArgs) -> anyhow::Result<ExitCode> {
    args.change.run_operands("layout", &args, &[&args.path], async |step, &path| {
        let StepRunner { client, resolver, .. } = *step;
        if let default_stripe_count @ Some(count) = args.set_default_stripe_count {
            let plan = async || {
                check_stripe_count(client, count).await?;
                let path = resolver.resolve_path(client, path, Symlinks::Follow).await?;
                let node = Node::Directory(path.resolve_directory(client).await?);
                let changes = AttributeChanges { default_stripe_count, ..Default::default() };
                Ok(Some(Change::SetAttributes { node, changes }))
            };
            (step.apply_change(plan).await)
                .with_context(|| format!("cannot set the default stripe count of '{path}'"))?;
        }
        let has_changed =
            args.data.apply_changes(step, path).await? || args.set_default_stripe_count.is_some();
        if has_changed && !args.json {
            return Ok(());
        }
        let layout = (read_layout(client, resolver, path).await)
            .with_context(|| format!("cannot read the layout of '{path}'"))?;
        if args.json { write_json(&layout) } else { write_stdout(format_layout(&layout)) }
    })
}

async fn read_layout<'a>(
    client: &Client,
    resolver: &OperandResolver,
    path: &'a Operand,
) -> anyhow::Result<Layout<'a>> {
    let node = resolver.with_read_access().resolve_node(client, path).await?;
    let Node::Directory(directory) = node else {
        let servers = list_servers(client, node.get_inode().get_owner_shard().into()).await?;
        return Ok(Layout {
            path,
            kind: LayoutKind::Single,
            servers,
            default_stripe_count: None,
            data: DataLayoutReport::read_node(client, node).await?,
        });
    };
    // The parent's entry holds the layout, so it is shown also while a stripe's server is down.
    let attribute_client = client.with_timeout(client.get_timeout().min(Some(ATTRIBUTE_TIMEOUT)));
    let (attributes, data) = futures::join!(
        attribute_client.get_attributes_of(node),
        DataLayoutReport::read_node(&attribute_client, node)
    );
    let data = match data {
        Err(error) if error.is_retryable() => DataLayoutReport::default(),
        result => result?,
    };
    let default_stripe_count = match attributes {
        Err(error) if error.is_retryable() => None,
        result => Some(result?.default_stripe_count),
    };
    let (kind, servers) =
        (directory.get_layout_kind(), list_servers(client, directory.shards).await?);
    Ok(Layout { path, kind, servers, default_stripe_count, data })
}

fn format_layout(layout: &Layout<'_>) -> String {
    let kind = format!("{:?}", layout.kind).to_lowercase();
    let mut text = format!("kind: {kind}\nservers: {}\n", join_servers(&layout.servers));
    text.extend(
        layout.default_stripe_count.map(|count| format!("default_stripe_count: {count}\n")),
    );
    text + &layout.data.format_lines()
}

/// Counts the servers that have joined the cluster. A drained one leads no shard, so only the cluster
/// file shows that it brought some. That file may be outdated or, in a container, absent.
pub(super) fn count_servers(leaders: &[MetadataServerId], config_path: &Path) -> usize {
    let first_leaders =
        ClusterConfig::load_file(config_path).map(|it| it.list_first_leaders()).unwrap_or_default();
    let servers = first_leaders.iter().take(leaders.len()).chain(leaders);
    servers.map(|server| server.to_index() + 1).fold(1, usize::max)
}
