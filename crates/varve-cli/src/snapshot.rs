//! `varve snapshot`.

use anyhow::{Context, Result, anyhow};
use serde_json::{Value, json};
use varve_client::{Client, Error};
use varve_proto::{Errno, MAX_SNAPSHOT_COUNT, Snapshot, SnapshotName};

use crate::client::ClientArgs;
use crate::text::{align_columns, format_time, write_json, write_stdout};

#[derive(clap::Subcommand)]
pub(crate) enum SnapshotCommand {
    /// Take a snapshot of the whole file system, and wait until it is complete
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
}

#[derive(clap::Args)]
pub(crate) struct OutputArgs {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientArgs,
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

async fn create_snapshot(client: &Client, name: &SnapshotName) -> Result<Snapshot> {
    client.create_snapshot(name).await.map_err(|error| {
        let context = match error.is_retryable() {
            true => format!(
                "snapshot \"{name}\" is not complete; if `varve snapshot list` shows it as pending, it completes once all servers are up"
            ),
            false => format!("cannot create snapshot \"{name}\""),
        };
        explain_error(error).context(context)
    })
}

fn print_snapshots(snapshots: &[Snapshot]) -> Result<()> {
    let format_line = |snapshot: &Snapshot| {
        format!("{}\t{}\t{}\n", snapshot.name, format_time(snapshot.time), get_state(snapshot))
    };
    write_stdout(align_columns(&String::from_iter(snapshots.iter().map(format_line))))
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
        SnapshotCommand::Delete { name, client } => client.run_with_client(async |client| {
            let result = client.delete_snapshot(&name).await.map_err(explain_error);
            result.with_context(|| format!("cannot delete snapshot \"{name}\""))
        }),
    }
}
