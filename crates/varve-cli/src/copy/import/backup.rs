//! `varve backup`: keeps a local directory equal to a tree, as of a new snapshot in each run.

mod changes;
mod directory;
mod displaced_tree;
mod expiry;
mod index;
mod local_inode;
mod short_path;
mod transfer;
mod walk;

use std::cell::OnceCell;
use std::ffi::OsStr;
use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use indicatif::BinaryBytes;
use serde::{Deserialize, Serialize};
use varve_client::{Client, Connector, SnapshotChange, Symlinks};
use varve_net::ClusterConfig;
use varve_proto::{
    DirectoryHandle, Errno, InodeId, Name, Node, Snapshot, SnapshotCut, SnapshotName,
};

use self::directory::BackupDirectory;
use self::transfer::{CopiedCounts, Transfer};
use self::walk::WalkMode;
use super::raise_descriptor_limit;
use crate::client::ClientArgs;
use crate::copy::import::fields::{read_local_value, write_probe_attribute};
use crate::operand::{Access, Operand, OperandResolver};
use crate::repair_marker::Recoveries;
use crate::snapshot::{create_snapshot, delete_snapshot, extend_timeout};
use crate::text::{print_diagnostic, write_stdout};

pub(super) const STATE_NAME: &str = "varve-backup.json";
/// A run whose changes would take more memory compares all names instead.
const MAX_CHANGE_BYTES: usize = 300 << 20;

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
#[derive(Default, Serialize, Deserialize)]
struct State {
    /// The cluster and the path.
    source: String,
    /// Starts the names of this backup's snapshots, which end with their run's number.
    snapshot_prefix: String,
    run_count: u64,
    /// Each verified file in the index is as this snapshot has it.
    base: Option<SnapshotName>,
    /// That of `base`, whose name another snapshot can get. Version 0.3.0 records none, so what it
    /// has copied is verified.
    base_id: Option<u64>,
    /// That of the directory which this state describes. A copy of it may be incomplete.
    birth_time: Option<SystemTime>,
    /// Is set if `current` equals this directory of `base`. Otherwise it may hold anything.
    copied_directory: Option<InodeId>,
    /// From this time on, `removed` may have the only names of renamed files, which must not expire.
    protected_time: Option<SystemTime>,
    /// The fields of the copies are in `trusted.` attributes, and the directory has a probe attribute.
    #[serde(default)]
    uses_attributes: bool,
}

/// Returns whether a copy without readable fields in `current` of the backup at `path` is known to have
/// the defaults. It blocks.
pub(super) fn has_readable_fields(path: &Path) -> bool {
    let text = fs::read(path.join(STATE_NAME)).unwrap_or_default();
    serde_json::from_slice(&text).is_ok_and(|state: State| {
        state.base_id.is_some()
            && state.copied_directory.is_some()
            && (!state.uses_attributes || read_local_value(path).is_some())
    })
}

impl State {
    /// Returns the number of the run that has taken `snapshot`, if it has this backup's prefix.
    fn parse_run_number(&self, snapshot: &Snapshot) -> Option<u64> {
        snapshot.name.as_str().strip_prefix(&self.snapshot_prefix)?.parse().ok()
    }

    /// Returns whether a copy of this directory has taken `snapshot`.
    fn is_foreign_snapshot(&self, snapshot: &Snapshot) -> bool {
        self.parse_run_number(snapshot).is_some_and(|number| number > self.run_count)
            || self.base.as_ref() == Some(&snapshot.name)
                && self.base_id.is_some_and(|id| id != snapshot.id)
    }
}

fn create_snapshot_prefix() -> String {
    format!("backup-{:08x}-", fastrand::u32(..))
}

/// Returns `None` for the error `kind`.
pub(super) fn permit_error<T>(kind: ErrorKind, result: io::Result<T>) -> io::Result<Option<T>> {
    result.map(Some).or_else(|error| if error.kind() == kind { Ok(None) } else { Err(error) })
}

pub(super) fn create_private_directory(path: &Path) -> io::Result<()> {
    permit_error(ErrorKind::AlreadyExists, DirBuilder::new().mode(0o700).create(path)).map(drop)
}

/// Returns whether the target lacks space. A refused attribute does not count, because it has the same
/// errno on an empty file system.
fn is_space_error(error: &anyhow::Error) -> bool {
    let kind = error.downcast_ref().map(io::Error::kind);
    matches!(kind, Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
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

struct BackupRun<'a> {
    clients: &'a [Client],
    connector: Connector,
    source_path: PathBuf,
    directory: Arc<BackupDirectory>,
    state: State,
    counts: CopiedCounts,
}

impl BackupRun<'_> {
    /// Deletes the snapshots of earlier runs other than the base, and returns that if it exists.
    async fn delete_obsolete_snapshots(&mut self) -> Result<Option<SnapshotCut>> {
        let (client, state) = (&self.clients[0], &mut self.state);
        let snapshots = client.list_snapshots().await.context("cannot list the snapshots")?;
        if let Some(snapshot) = snapshots.iter().find(|it| state.is_foreign_snapshot(it)) {
            print_diagnostic(format_args!(
                "varve: snapshot \"{}\" stays, because a copy of this directory has taken it",
                snapshot.name
            ));
            state.snapshot_prefix = create_snapshot_prefix();
        }
        let mut base = None;
        for snapshot in snapshots {
            if state.base.as_ref() == Some(&snapshot.name) {
                base = snapshot.cut.filter(|_| state.base_id == Some(snapshot.id));
            } else if state.parse_run_number(&snapshot).is_some() {
                delete_snapshot(client, &snapshot.name).await?;
            }
        }
        Ok(base)
    }

    /// Returns whether `base` and all later snapshots so far lack the faults that a recovery leaves.
    async fn is_consistent_since(&self, base: Option<SnapshotCut>) -> bool {
        let reader = base.and_then(|base| self.clients[0].at_snapshot(base.epoch).ok());
        match reader.zip(Recoveries::fetch_recoveries(&self.connector).await) {
            Some((reader, recoveries)) => recoveries.are_repaired(&reader).await,
            None => false,
        }
    }

    /// Makes the copies of all files that may differ in `cut` unverified. Returns the changes of the tree
    /// `top` since `base`, if they are known and few enough.
    async fn invalidate_copies(
        &self,
        base: Option<SnapshotCut>,
        cut: SnapshotCut,
        top: InodeId,
    ) -> Result<Option<Vec<SnapshotChange>>> {
        let index_error = OnceCell::new();
        let invalidate_copy = |inode| {
            let result = self.directory.index.invalidate_copy(inode);
            result.map_err(|error| index_error.set(error)).unwrap_or(false)
        };
        let max_bytes = if self.state.copied_directory == Some(top) { MAX_CHANGE_BYTES } else { 0 };
        if let Some(base) = base {
            let diff = self.clients[0].diff_subtree((base, cut), top, max_bytes, invalidate_copy);
            match (diff.await, index_error.into_inner()) {
                (_, Some(error)) => return Err(error).context("cannot update the index"),
                (Ok(changes), None) => return Ok(changes.filter(|_| max_bytes > 0)),
                (Err(error), None) if error.is_retryable() => {
                    return Err(error).context("cannot compare the snapshots");
                }
                (Err(_), None) => {}
            }
        }
        match (&self.state.base, self.state.base_id) {
            (Some(name), Some(_)) => print_diagnostic(format_args!(
                "varve: snapshot \"{name}\" is missing or damaged, so all files are compared"
            )),
            (Some(_), None) => print_diagnostic(format_args!(
                "varve: the directory is a copy, or from an earlier version, so all files are compared"
            )),
            (None, _) => {}
        }
        self.directory.invalidate_all_copies().context("cannot update the index")?;
        Ok(None)
    }

    /// Returns whether `current` is complete. If the target is full, it fails only after it has made all
    /// changes for which there is space.
    async fn update_backup(&mut self) -> Result<bool> {
        let directory = &self.directory.clone();
        self.state.protected_time.get_or_insert(directory.start_time);
        directory.clear_staging()?;
        let base = self.delete_obsolete_snapshots().await?;
        self.state.run_count += 1;
        directory.write_state(&self.state)?;
        let name = format!("{}{}", self.state.snapshot_prefix, self.state.run_count).parse()?;
        let snapshot = create_snapshot(&self.clients[0], &name).await?;
        let cut = snapshot.cut.context("the snapshot is pending")?;
        let readers = self.clients.iter().map(|client| client.at_snapshot(cut.epoch));
        let readers = readers.collect::<Result<Vec<_>, _>>()?;
        let top = resolve_source(&readers[0], &self.source_path).await?;
        if self.state.copied_directory.is_some() && !self.is_consistent_since(base).await {
            self.state.copied_directory = None;
        }
        let changes = self.invalidate_copies(base, cut, top.inode).await?;
        (self.state.base, self.state.base_id) = (Some(name), Some(snapshot.id));
        self.state.copied_directory = None;
        directory.sync_changes()?;
        directory.write_state(&self.state)?;

        let transfer = Transfer::new(readers, &self.source_path, directory, &self.counts);
        let walk_tree = |mode| transfer.walk_trees(vec![(PathBuf::new(), top)], mode);
        directory.create_reserve()?;
        let is_applied = match changes {
            Some(changes) => transfer.apply_changes(&changes).await?,
            None => false,
        };
        if !is_applied {
            walk_tree(WalkMode::Copy).await?;
        }
        directory.clear_staging()?;
        if transfer.is_target_full() && !is_applied {
            walk_tree(WalkMode::Discard).await?;
        }
        let failures = transfer.finish_transfer();
        directory.sync_changes()?;
        if failures.space_error.is_none() {
            directory.field_table.list_foreign_tables()?.iter().try_for_each(fs::remove_dir_all)?;
        }
        if failures.reported_count == 0 && failures.space_error.is_none() {
            self.state.copied_directory = Some(top.inode);
        }
        if !failures.lacks_names {
            self.state.protected_time = None;
            directory.write_state(&self.state)?;
        }
        self.delete_obsolete_snapshots().await?;
        failures.space_error.map_or(Ok(self.state.copied_directory.is_some()), Err)
    }

    /// Returns the sorted local inodes of the copies that the base has, but `current` lacks under one
    /// of its names. Returns `None` if the base cannot be read.
    async fn list_unnamed_copies(&self) -> Option<Vec<u64>> {
        let base = self.clients[0].find_snapshot(self.state.base.as_ref()?).await.ok()?;
        let cut = base.cut.filter(|_| self.state.base_id.is_none_or(|id| id == base.id))?;
        let reader = self.clients[0].at_snapshot(cut.epoch).ok()?;
        let top = resolve_source(&reader, &self.source_path).await.ok()?;
        let transfer =
            Transfer::new(vec![reader], &self.source_path, &self.directory, &self.counts);
        transfer.walk_trees(vec![(PathBuf::new(), top)], WalkMode::FindUnnamed).await.ok()?;
        let mut inodes = std::mem::take(&mut *transfer.unnamed_inodes.lock());
        inodes.sort_unstable();
        let failures = transfer.finish_transfer();
        (failures.reported_count == 0 && failures.space_error.is_none()).then_some(inodes)
    }

    /// Deletes what has been in `removed` for `max_age`, except the only names of renamed files. Only if
    /// `is_target_full` does it search for those. Returns whether it has deleted anything.
    async fn expire_files(&self, max_age: Duration, is_target_full: bool) -> Result<bool> {
        let mut trees = self.directory.list_expired_trees(max_age)?;
        let is_protected =
            |tree: &(SystemTime, _)| self.state.protected_time.is_some_and(|it| tree.0 >= it);
        let kept_inodes = match is_target_full && trees.iter().any(is_protected) {
            true => self.list_unnamed_copies().await,
            false => None,
        };
        trees.retain(|tree| kept_inodes.is_some() || !is_protected(tree));
        self.directory.delete_expired_trees(&trees, &kept_inodes.unwrap_or_default())
    }

    /// Returns whether `current` is complete.
    async fn update_and_expire(&mut self, keep_days: u16) -> Result<bool> {
        let max_age = Duration::from_hours(24) * u32::from(keep_days);
        // After an incomplete run, `removed` may have the only names of renamed files.
        if self.state.copied_directory.is_some() {
            self.expire_files(max_age, false).await?;
        }
        let mut result = self.update_backup().await;
        if result.as_ref().is_err_and(is_space_error) && self.expire_files(max_age, true).await? {
            result = self.update_backup().await;
        }
        let is_complete = result.map_err(|error| match is_space_error(&error) {
            true => error.context(format!(
                "the target is full, and keeps old versions for {keep_days} days (--keep-days)"
            )),
            false => error,
        })?;
        self.expire_files(max_age, false).await.map(|_| is_complete)
    }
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
            let is_in_cluster = resolver.classify_file(client, existing_path)?.may_be_own();
            ensure!(!is_in_cluster, "it is in the cluster that it would back up");
            let directory = BackupDirectory::open(path)?;
            let source = format!("{source_path:?} of cluster {cluster_id}");
            let (old_state, birth_time) = (directory.read_state()?, directory.read_birth_time()?);
            let is_new = old_state.is_none();
            let mut state = old_state.unwrap_or_else(|| State {
                source: source.clone(),
                snapshot_prefix: create_snapshot_prefix(),
                ..State::default()
            });
            ensure!(state.source == source, "it is the backup of {}", state.source);
            if std::mem::replace(&mut state.birth_time, birth_time) != birth_time
                || !directory.field_table.list_foreign_tables()?.is_empty()
            {
                (state.base_id, state.copied_directory) = (None, None);
                state.uses_attributes = false;
            }
            let probe_result = write_probe_attribute(path);
            ensure!(
                !state.uses_attributes || probe_result != Err(rustix::io::Errno::PERM),
                "earlier runs have stored `trusted.` attributes in it, and updating them requires CAP_SYS_ADMIN"
            );
            state.uses_attributes = probe_result.is_ok();
            if is_new {
                directory.write_state(&state)?;
            }
            directory.create_subdirectories()?;
            anyhow::Ok((Arc::new(directory), state))
        };
        let (directory, state) =
            open_directory.await.with_context(|| format!("cannot use {path:?}"))?;
        let (connector, counts) = (client_args.create_connector()?, CopiedCounts::default());
        let mut run = BackupRun { clients, connector, source_path, directory, state, counts };
        let is_complete = run.update_and_expire(*keep_days).await?;
        let CopiedCounts { file_count, byte_count } = run.counts;
        let (file_count, bytes) = (file_count.into_inner(), BinaryBytes(byte_count.into_inner()));
        write_stdout(format!("{file_count} files and {bytes} copied\n"))?;
        Ok(if is_complete { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    })
}
