//! `varve layout`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use serde::Serialize;
use varve_client::{Client, Symlinks};
use varve_proto::limits::MAX_SERVER_COUNT;
use varve_proto::{AttributeChanges, Change, LayoutKind, Node, ServerId};

use super::change_runner::ChangeArgs;
use crate::text::{VarvePath, join_servers, write_json, write_stdout};

const ATTRIBUTE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args, Serialize)]
pub(crate) struct LayoutArgs {
    path: VarvePath,
    /// Print one JSON object
    #[arg(long)]
    #[serde(skip)]
    json: bool,
    /// Set the stripe count of directories made in PATH: 1, -1 for all reachable servers (at most
    /// 16), or an exact count
    #[arg(long, value_name = "N", allow_negative_numbers = true, value_parser = parse_stripe_count)]
    set_default_stripe_count: Option<i16>,
    #[command(flatten)]
    #[serde(skip)]
    change: ChangeArgs,
}

#[derive(Serialize)]
struct Layout<'a> {
    path: &'a VarvePath,
    /// A file is `single`, on the home of its inode.
    kind: LayoutKind,
    servers: Vec<ServerId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    default_stripe_count: Option<i16>,
}

pub(super) fn parse_stripe_count(text: &str) -> Result<i16, String> {
    let is_valid = |count: &i16| *count == -1 || (1..=MAX_SERVER_COUNT as i16).contains(count);
    let count = text.parse().ok().filter(is_valid);
    count.ok_or_else(|| format!("expected -1, or 1 to {MAX_SERVER_COUNT}"))
}

pub(super) fn run_layout(args: LayoutArgs) -> anyhow::Result<ExitCode> {
    args.change.run_operands("layout", &args, &[&args.path], async |step, &path| {
        let client = step.client;
        if let default_stripe_count @ Some(_) = args.set_default_stripe_count {
            let plan = async || {
                let node = Node::Directory(client.resolve_directory(path).await?);
                let changes = AttributeChanges { default_stripe_count, ..Default::default() };
                Ok(Some(Change::SetAttributes { node, changes }))
            };
            (step.apply_change(plan).await)
                .with_context(|| format!("cannot set the default stripe count of '{path}'"))?;
            if !args.json {
                return Ok(());
            }
        }
        let layout = (read_layout(client, path).await)
            .with_context(|| format!("cannot read the layout of '{path}'"))?;
        if args.json { write_json(&layout) } else { write_stdout(format_layout(&layout)) }
    })
}

async fn read_layout<'a>(client: &Client, path: &'a VarvePath) -> anyhow::Result<Layout<'a>> {
    let node = client.resolve_path(path, Symlinks::Follow).await?;
    let Node::Directory(directory) = node else {
        let servers = vec![node.get_inode().get_home()];
        return Ok(Layout { path, kind: LayoutKind::Single, servers, default_stripe_count: None });
    };
    // The parent's entry holds the layout, so it is shown also while a stripe's server is down.
    let attribute_client = client.with_timeout(client.get_timeout().min(Some(ATTRIBUTE_TIMEOUT)));
    let default_stripe_count = match attribute_client.get_attributes_of(node).await {
        Err(error) if error.is_retryable() => None,
        result => Some(result?.default_stripe_count),
    };
    let (kind, servers) = (directory.get_layout_kind(), directory.servers.iter().collect());
    Ok(Layout { path, kind, servers, default_stripe_count })
}

fn format_layout(layout: &Layout<'_>) -> String {
    let kind = format!("{:?}", layout.kind).to_lowercase();
    let mut text = format!("kind: {kind}\nservers: {}\n", join_servers(&layout.servers));
    text.extend(
        layout.default_stripe_count.map(|count| format!("default_stripe_count: {count}\n")),
    );
    text
}
