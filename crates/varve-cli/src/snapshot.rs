//! `varve snapshot`.

use std::io;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::{Value, json};
use varve_client::{Client, DiffError, DiffPaths, Error, SnapshotChange, SnapshotChangeKind};
use varve_proto::{Errno, MAX_SNAPSHOT_COUNT, Snapshot, SnapshotName};

use crate::client::ClientArgs;
use crate::text::{
    align_columns, describe_type, escape_bytes, format_time, write_json, write_stdout,
};

/// The memory of each of the two sorts of a comparison.
const SORT_BYTES: usize = 48 << 20;
const OUTPUT_BUFFER_BYTES: usize = 64 << 10;
/// How long a rotation waits for the space of deleted snapshots.
const SPACE_TIMEOUT: Duration = Duration::from_secs(30);
const SPACE_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub(crate) enum SnapshotCommand {
    /// Take a snapshot of the whole file system, and wait until it is complete
    #[command(mut_arg("timeout", extend_timeout))]
    #[command(after_long_help = crate::help::SNAPSHOT_CREATE)]
    Create {
        name: SnapshotName,
        #[command(flatten)]
        output: OutputArgs,
    },
    /// List the snapshots, oldest first
    List(OutputArgs),
    /// Delete a snapshot. Its space is freed in the background
    Delete {
        name: SnapshotName,
        #[command(flatten)]
        client: ClientArgs,
    },
    /// Take a snapshot named like SERIES-20270110T040000Z, and then delete the oldest of the series
    #[command(mut_arg("timeout", extend_timeout))]
    #[command(after_long_help = crate::help::SNAPSHOT_ROTATE)]
    Rotate {
        series: SnapshotName,
        /// The number of snapshots that remain in the series
        #[arg(long, value_name = "COUNT")]
        keep: NonZeroUsize,
        #[command(flatten)]
        client: ClientArgs,
    },
    /// List what was added (+), removed (-), renamed (R) and modified (M) between two snapshots
    #[command(after_long_help = crate::help::SNAPSHOT_DIFF)]
    Diff {
        old: SnapshotName,
        new: SnapshotName,
        /// Print #INODE for a modified file whose paths only a scan of all names would find
        #[arg(long)]
        inodes: bool,
        #[command(flatten)]
        output: OutputArgs,
    },
}

#[derive(clap::Args)]
pub(crate) struct OutputArgs {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientArgs,
}

/// A snapshot waits one open lease term for a writer that has died.
pub(crate) fn extend_timeout(timeout: clap::Arg) -> clap::Arg {
    timeout.default_value("180")
}

fn get_state(snapshot: &Snapshot) -> &'static str {
    if snapshot.cut.is_some() { "complete" } else { "pending" }
}

fn encode_snapshot(snapshot: &Snapshot) -> Value {
    json!({"name": snapshot.name, "time": format_time(snapshot.time), "state": get_state(snapshot)})
}

/// Replaces the errnos that have a meaning of their own for snapshots.
pub(crate) fn explain_error(error: Error) -> anyhow::Error {
    match error {
        Error::Errno(Errno::ENOENT | Errno::ESTALE) => anyhow!("no such snapshot"),
        Error::Errno(Errno::EEXIST) => anyhow!("a snapshot of that name exists"),
        Error::Errno(Errno::EBUSY) => anyhow!("the snapshot is still pending"),
        Error::Errno(Errno::EMLINK) => {
            anyhow!(
                "the cluster has {MAX_SNAPSHOT_COUNT} snapshots, which is the limit: delete one first"
            )
        }
        Error::Errno(Errno::ENOSPC) => anyhow!("a metadata server is full: {error}"),
        Error::Errno(Errno::EPERM) => {
            anyhow!("only root may, and needs --admin under root squash: {error}")
        }
        error => error.into(),
    }
}

pub(crate) async fn create_snapshot(client: &Client, name: &SnapshotName) -> Result<Snapshot> {
    explain_creation(client.create_snapshot(name).await, name)
}

fn explain_creation(result: Result<Snapshot, Error>, name: &SnapshotName) -> Result<Snapshot> {
    result.map_err(|error| {
        let context = match error.is_retryable() {
            true => format!(
                "snapshot \"{name}\" is not complete; if `varve snapshot list` shows it as pending, it completes once all servers are up, and each node with buffered writes has flushed them or expired"
            ),
            false => format!("cannot create snapshot \"{name}\""),
        };
        explain_error(error).context(context)
    })
}

pub(crate) async fn delete_snapshot(client: &Client, name: &SnapshotName) -> Result<()> {
    let result = client.delete_snapshot(name).await.map_err(explain_error);
    result.with_context(|| format!("cannot delete snapshot \"{name}\""))
}

/// Returns the snapshots that `rotate` has named for `series`, oldest first.
async fn list_series(client: &Client, series: &SnapshotName) -> Result<Vec<Snapshot>> {
    let mut snapshots = client.list_snapshots().await.context("cannot list the snapshots")?;
    snapshots.retain(|snapshot| {
        let suffix = snapshot.name.as_str().strip_prefix(series.as_str());
        suffix
            .is_some_and(|it| it.replace(|c: char| c.is_ascii_digit(), "0") == "-00000000T000000Z")
    });
    Ok(snapshots)
}

async fn rotate_series(client: &Client, series: &SnapshotName, kept_count: usize) -> Result<()> {
    let snapshots = list_series(client, series).await?;
    // Pending snapshots would all show the end of an outage, and displace the earlier ones.
    if let Some(pending) = snapshots.iter().find(|it| it.cut.is_none()) {
        bail!("snapshot \"{}\" of this series is still pending", pending.name);
    }
    let time = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
    let name = format!("{series}-{}", time.replace(['-', ':'], ""));
    let name = name.parse().with_context(|| format!("\"{name}\""))?;
    let is_replacement = snapshots.len() >= kept_count;
    let create_snapshot = async || match is_replacement {
        true => client.create_replacement_snapshot(&name).await,
        false => client.create_snapshot(&name).await,
    };
    let lacks_space = |result: &Result<Snapshot, Error>| {
        matches!(result, Err(Error::Errno(Errno::ENOSPC | Errno::EMLINK)))
    };
    let mut result = create_snapshot().await;
    // The newest `kept_count` stay until the new one is complete. Another rotation may be exceeding the limit.
    if lacks_space(&result)
        && (trim_series(client, series, kept_count).await?
            || is_replacement && matches!(result, Err(Error::Errno(Errno::EMLINK))))
    {
        let deadline = Instant::now() + SPACE_TIMEOUT;
        while lacks_space(&result) && Instant::now() < deadline {
            tokio::time::sleep(SPACE_POLL_INTERVAL).await;
            result = create_snapshot().await;
        }
    }
    explain_creation(result, &name)?;
    trim_series(client, series, kept_count).await.map(drop)
}

/// Deletes all but the newest `kept_count` complete snapshots of `series`. Returns whether there were any.
async fn trim_series(client: &Client, series: &SnapshotName, kept_count: usize) -> Result<bool> {
    let mut snapshots = list_series(client, series).await?;
    snapshots.retain(|snapshot| snapshot.cut.is_some());
    snapshots.truncate(snapshots.len().saturating_sub(kept_count));
    for snapshot in &snapshots {
        delete_snapshot(client, &snapshot.name).await?;
    }
    Ok(!snapshots.is_empty())
}

fn print_snapshots(snapshots: &[Snapshot]) -> Result<()> {
    let format_line = |snapshot: &Snapshot| {
        format!("{}\t{}\t{}\n", snapshot.name, format_time(snapshot.time), get_state(snapshot))
    };
    write_stdout(align_columns(&String::from_iter(snapshots.iter().map(format_line))))
}

async fn diff_snapshots(
    client: &Client,
    old: &SnapshotName,
    new: &SnapshotName,
    paths: DiffPaths,
) -> Result<impl Iterator<Item = io::Result<SnapshotChange>> + use<>> {
    let find_cut = async |name| {
        let result =
            client.find_snapshot(name).await.and_then(|it| Ok(it.cut.ok_or(Errno::EBUSY)?));
        result.map_err(explain_error).with_context(|| format!("cannot read snapshot \"{name}\""))
    };
    let (old_cut, new_cut) = (find_cut(old).await?, find_cut(new).await?);
    ensure!(
        old_cut.epoch <= new_cut.epoch,
        "snapshot \"{old}\" is later than \"{new}\": name the earlier one first"
    );
    let result = client
        .iterate_snapshot_changes((old_cut, new_cut), paths, SORT_BYTES)
        .await
        .map_err(|error| match error {
            DiffError::Client(error) => explain_error(error),
            error => error.into(),
        });
    result.with_context(|| format!("cannot compare snapshot \"{old}\" with \"{new}\""))
}

fn describe_kind(kind: SnapshotChangeKind) -> (char, &'static str) {
    match kind {
        SnapshotChangeKind::Added => ('+', "added"),
        SnapshotChangeKind::Removed => ('-', "removed"),
        SnapshotChangeKind::Renamed => ('R', "renamed"),
        SnapshotChangeKind::Modified => ('M', "modified"),
    }
}

fn format_change(change: &SnapshotChange) -> String {
    let mut paths =
        Vec::from_iter(change.old_path.iter().chain(&change.new_path).map(|it| escape_bytes(it)));
    if paths.is_empty() {
        paths.push(format!("#{}", change.node.get_inode()));
    }
    format!("{}\t{}\n", describe_kind(change.kind).0, paths.join("\t"))
}

fn encode_change(change: &SnapshotChange) -> Value {
    json!({
        "change": describe_kind(change.kind).1,
        "type": describe_type(change.node).1,
        "inode": change.node.get_inode(),
        "old_path": change.old_path.as_deref().map(escape_bytes),
        "new_path": change.new_path.as_deref().map(escape_bytes),
    })
}

fn print_changes(
    changes: impl Iterator<Item = io::Result<SnapshotChange>>,
    is_json: bool,
) -> Result<()> {
    let [start, end] = if is_json { ["{\"changes\":[", "]}\n"] } else { [""; 2] };
    let mut text = start.to_owned();
    for (index, change) in changes.enumerate() {
        let change = change.map_err(DiffError::from)?;
        text += &match is_json {
            true => format!("{}{}", if index > 0 { "," } else { "" }, encode_change(&change)),
            false => format_change(&change),
        };
        if text.len() >= OUTPUT_BUFFER_BYTES {
            write_stdout(std::mem::take(&mut text))?;
        }
    }
    write_stdout(text + end)
}

pub(crate) fn run_snapshot(command: SnapshotCommand) -> Result<()> {
    match command {
        SnapshotCommand::Create { name, output: OutputArgs { json, client } } => {
            let snapshot = client.run_with_client(async |it| create_snapshot(it, &name).await)?;
            if json { write_json(&encode_snapshot(&snapshot)) } else { Ok(()) }
        }
        SnapshotCommand::List(OutputArgs { json, client }) => {
            let snapshots = client.run_with_client(async |client| {
                client.list_snapshots().await.context("cannot list the snapshots")
            })?;
            if !json {
                return print_snapshots(&snapshots);
            }
            write_json(&json!({"snapshots": Vec::from_iter(snapshots.iter().map(encode_snapshot))}))
        }
        SnapshotCommand::Diff { old, new, inodes, output: OutputArgs { json, client } } => {
            let paths = if inodes { DiffPaths::WithoutScan } else { DiffPaths::All };
            let changes =
                client.run_with_client(async |it| diff_snapshots(it, &old, &new, paths).await)?;
            print_changes(changes, json)
        }
        SnapshotCommand::Delete { name, client } => {
            client.run_with_client(async |client| delete_snapshot(client, &name).await)
        }
        SnapshotCommand::Rotate { series, keep, client } => {
            client.run_with_client(async |client| rotate_series(client, &series, keep.get()).await)
        }
    }
}
