//! `varve backup`: keeps a local directory equal to a tree, as of a new snapshot in each run.

mod directory;
mod local_inode;
mod short_path;
mod transfer;

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use varve_client::{Client, DiffPaths, SnapshotChange, Symlinks};
use varve_net::ClusterConfig;
use varve_proto::{DirectoryHandle, Errno, InodeId, Name, Node, SnapshotCut, SnapshotName};

use self::directory::BackupDirectory;
use self::transfer::Transfer;
use super::raise_descriptor_limit;
use crate::client::ClientArgs;
use crate::operand::{Access, Operand, OperandResolver};
use crate::snapshot::{create_snapshot, delete_snapshot, extend_timeout};
use crate::text::print_diagnostic;

#[derive(clap::Args)]
#[command(after_help = "Example: varve backup /varve/home /mnt/backup/home")]
#[command(mut_arg("timeout", extend_timeout))]
pub(crate) struct BackupArgs {
    /// A directory in the cluster
    source: Operand,
    /// An empty or missing directory on another file system, or that of an earlier run
    directory: PathBuf,
    /// How long removed and replaced files stay in DIRECTORY/removed
    #[arg(long, value_name = "DAYS", default_value = "7")]
    keep_days: u16,
    #[command(flatten)]
    client: ClientArgs,
}

/// What a backup directory records between runs.
#[derive(Serialize, Deserialize)]
struct State {
    /// The cluster and the path.
    source: String,
    /// Starts the names of this backup's snapshots, which end with their run's number.
    snapshot_prefix: String,
    run_count: u64,
    /// Each file in the index is as this snapshot has it.
    base: Option<SnapshotName>,
    /// Is set if `current` equals this directory of `base`. Otherwise it may hold anything.
    copied_directory: Option<InodeId>,
}

/// Comparisons of snapshots give paths without symbolic links, so `path` must be one.
async fn resolve_source(client: &Client, path: &Path) -> Result<DirectoryHandle> {
    let mut directory = client.get_root();
    for name in path.iter().skip(1) {
        ensure!(name != "..", "the path contains `..`");
        match client.lookup_at(directory, Name::new(name.as_bytes())?).await? {
            Node::Directory(subdirectory) => directory = subdirectory,
            Node::File(_) => bail!("{name:?} is a file or a symbolic link: {}", Errno::ENOTDIR),
        }
    }
    Ok(directory)
}

/// Deletes the snapshots of earlier runs other than the base, and returns that if it exists.
async fn delete_obsolete_snapshots(client: &Client, state: &State) -> Result<Option<SnapshotCut>> {
    let mut base = None;
    for snapshot in client.list_snapshots().await.context("cannot list the snapshots")? {
        if state.base.as_ref() == Some(&snapshot.name) {
            base = snapshot.cut;
        } else if snapshot.name.as_str().starts_with(&state.snapshot_prefix) {
            delete_snapshot(client, &snapshot.name).await?;
        }
    }
    Ok(base)
}

/// Returns `None` if `base` is missing or damaged.
async fn list_changes(
    client: &Client,
    base: Option<SnapshotCut>,
    cut: SnapshotCut,
) -> Result<Option<Vec<SnapshotChange>>> {
    let Some(base) = base else { return Ok(None) };
    match client.diff_snapshots(base, cut, DiffPaths::All).await {
        Err(error) if error == Errno::EIO => Ok(None),
        result => result.map(Some).context("cannot compare the snapshots"),
    }
}

/// Returns whether `current` is complete.
async fn update_backup(
    clients: &[Client],
    source_path: PathBuf,
    directory: &Arc<BackupDirectory>,
    mut state: State,
) -> Result<bool> {
    let client = &clients[0];
    let base = delete_obsolete_snapshots(client, &state).await?;
    state.run_count += 1;
    directory.write_state(&state)?;
    let name = format!("{}{}", state.snapshot_prefix, state.run_count).parse()?;
    let cut = create_snapshot(client, &name).await?.cut.context("the snapshot is pending")?;
    let snapshots = clients.iter().map(|client| client.at_snapshot(cut.epoch));
    let snapshots = snapshots.collect::<Result<Vec<_>, _>>()?;
    let top = resolve_source(&snapshots[0], &source_path).await?;
    let changes = list_changes(client, base, cut).await?;
    let is_incremental = state.copied_directory.take() == Some(top.inode);
    directory.write_state(&state)?;

    match (&changes, &state.base) {
        (Some(changes), _) => directory.invalidate_modified_files(changes)?,
        (None, old_name) => {
            if let Some(name) = old_name {
                print_diagnostic(format_args!(
                    "varve: snapshot \"{name}\" is missing or damaged, so all files are copied"
                ));
            }
            directory.clear_index()?;
        }
    }
    state.base = Some(name);
    directory.sync_changes()?;
    directory.write_state(&state)?;

    let transfer = Transfer::new(snapshots, source_path, directory.clone());
    match changes.filter(|_| is_incremental) {
        Some(changes) => transfer.apply_changes(&changes).await?,
        None => transfer.copy_trees(vec![(PathBuf::new(), top)]).await?,
    }
    state.copied_directory = transfer.report_results()?.then_some(top.inode);
    directory.sync_changes()?;
    directory.write_state(&state)?;
    delete_obsolete_snapshots(client, &state).await?;
    Ok(state.copied_directory.is_some())
}

pub(crate) fn run_backup(args: BackupArgs) -> Result<ExitCode> {
    let BackupArgs { source, directory: path, keep_days, client: client_args } = &args;
    let resolver = OperandResolver::new(&client_args.config, Access::Read)?;
    let cluster_id = ClusterConfig::load_file(&client_args.config)?.cluster_id;
    let client_count = super::count_clients(raise_descriptor_limit());
    client_args.run_with_clients(client_count, async |clients| {
        let client = &clients[0];
        let find_source = async {
            let path = resolver.resolve_path(client, source, Symlinks::Follow).await?;
            let path =
                PathBuf::from_iter(Path::new("/").join(OsStr::from_bytes(&path.text.0)).iter());
            resolve_source(client, &path).await.map(|_| path)
        };
        let source_path = find_source.await.with_context(|| source.to_string())?;
        let open_directory = async {
            let absolute_path = std::path::absolute(path)?;
            let existing_path = absolute_path.ancestors().find(|it| it.exists()).unwrap_or(path);
            let is_in_cluster =
                resolver.is_own_cluster(existing_path.metadata()?.dev())? == Some(true);
            ensure!(!is_in_cluster, "it is in the cluster that it would back up");
            let directory = BackupDirectory::open(path)?;
            let source = format!("{source_path:?} of cluster {cluster_id}");
            let state = directory.read_state()?.unwrap_or_else(|| State {
                source: source.clone(),
                snapshot_prefix: format!("backup-{:08x}-", fastrand::u32(..)),
                run_count: 0,
                base: None,
                copied_directory: None,
            });
            ensure!(state.source == source, "it is the backup of {}", state.source);
            directory.write_state(&state)?;
            directory.create_subdirectories()?;
            Ok((Arc::new(directory), state))
        };
        let (directory, state) =
            open_directory.await.with_context(|| format!("cannot use {path:?}"))?;
        if !update_backup(clients, source_path, &directory, state).await? {
            return Ok(ExitCode::FAILURE);
        }
        directory.expire_removed_files(Duration::from_hours(24) * u32::from(*keep_days))?;
        Ok(ExitCode::SUCCESS)
    })
}
