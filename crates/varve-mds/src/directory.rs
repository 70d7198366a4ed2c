//! A server's directory: explicit formatting, its identity file, and exclusive use.
//!
//! | Path | Contents |
//! |---|---|
//! | `identity.toml` | Disk version, cluster ID, server index, initial server count and the ID of the log |
//! | `access-list` | Evictions, revocations and the finalized version. If it is missing or damaged, the server copies it from the others |
//! | `closed` | Exists while the server is closed to new directories |
//! | `hold-term` | The `hold_term_seconds` of the last start, which the next one waits after a reduction |
//! | `data-servers` | The addresses of the data servers, including those that the cluster file lacks |
//! | `log-fingerprint` | The inode numbers and times of the log's files, which show that the directory is a copy |
//! | `panics` | Without replicas: the requests that the shard refuses after its panics |
//! | `log/` | The update log. With `varve format --log-dir DIR`, a symbolic link to DIR |
//! | `store/archived-log/` | The log that absent replicas lack |
//! | `store/` | A RocksDB database, with one column family for each store. With `--log-dir`, writes to `store/write-probe` detect a hung volume |
//!
//! Only `varve format` initializes the directory, and only if it is empty. It sets that directory and
//! the log's to mode 0700, and writes `identity.toml` last. A server locks its directory and its log
//! directory while it runs.
//!
//! A directory of disk version 1 to 4 is converted at its first start, also after a crash. That needs a
//! few blocks of free space, and rewrites no store. Earlier versions of Varve refuse the directory
//! afterwards.

mod migration;

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use varve_core::{Replacement, RootCopy, WriteBatch};
use varve_host::StoreId;
use varve_log::server_directory::{
    create_empty_directory, create_file, lock_directory, lock_empty_directory, sync_directory,
};
use varve_log::{
    DirectoryStorage, LogHeader, LogStart, format_log, read_log_header, restore_log_header,
};
use varve_net::{ClusterConfig, ClusterId};
use varve_proto::{
    DISK_VERSION, LogPosition, MetadataServerId, ShardId, ShardSet, StoreGeneration,
};

use crate::store::Database;
use crate::system::{generate_random_number, read_clocks};

pub(crate) const IDENTITY_FILE_NAME: &str = "identity.toml";
pub(crate) const SEGMENT_BYTES: u32 = 8 << 20;
const INITIAL_SEGMENT_COUNT: u32 = 2;
pub(crate) const BLOCK_BYTES: u32 = 4096;

#[derive(Debug, Serialize, Deserialize)]
struct Identity {
    disk_version: u32,
    cluster_id: ClusterId,
    server: u8,
    initial_server_count: usize,
    /// Ties the log to the store, because they may be on different volumes.
    log_id: i64,
}

/// The part of the identity file that every version has.
#[derive(Deserialize)]
struct VersionedIdentity {
    disk_version: u32,
}

/// Returns the directory of the update log of the server whose directory is `directory`.
pub fn get_log_directory(directory: &Path) -> PathBuf {
    directory.join("log")
}

pub(crate) fn get_store_directory(directory: &Path) -> PathBuf {
    directory.join("store")
}

/// Formats the empty or missing `directory` for metadata server `server`. With `log_directory`,
/// which must also be empty or missing, the update log is placed there.
pub fn format_server(
    config: &ClusterConfig,
    server: MetadataServerId,
    directory: &Path,
    log_directory: Option<&Path>,
) -> Result<()> {
    let time = read_clocks().wall;
    let shards = ShardSet::from_count(config.get_shard_count()).iter();
    let shards = shards.filter(|&shard| config.get_first_leader(shard) == server);
    let create_store = |shard| {
        (shard, varve_core::create_initial_writes(shard, config.initial_server_count, time))
    };
    let create_writes = || Ok(shards.map(create_store).collect());
    format_directories(config, server, directory, log_directory, create_writes)
        .with_context(|| format!("cannot format {directory:?} for metadata server {server}"))
}

/// Like [`format_server`], for a server whose disk is lost. `retire_old_disk` is called only once
/// the directories have proved usable.
pub fn format_replacement(
    config: &ClusterConfig,
    server: MetadataServerId,
    directory: &Path,
    log_directory: Option<&Path>,
    retire_old_disk: impl FnOnce() -> Result<(Replacement, Option<RootCopy>)>,
) -> Result<()> {
    let create_writes = || {
        let (replacement, root) = retire_old_disk()?;
        let shard = server.to_unreplicated_shard();
        Ok(vec![(shard, varve_core::create_replacement_writes(shard, replacement, root.as_ref()))])
    };
    format_directories(config, server, directory, log_directory, create_writes)
        .with_context(|| format!("cannot replace the disk of metadata server {server}"))
}

fn format_directories(
    config: &ClusterConfig,
    server: MetadataServerId,
    directory: &Path,
    log_directory: Option<&Path>,
    create_writes: impl FnOnce() -> Result<Vec<(ShardId, WriteBatch)>>,
) -> Result<()> {
    get_server_address(config, server)?;
    let mut locks = vec![lock_empty_directory(directory)?];
    let log_path = get_log_directory(directory);
    if let Some(log_directory) = log_directory {
        create_empty_directory(log_directory)?;
        let target = log_directory.canonicalize()?;
        ensure!(target != directory.canonicalize()?, "the log directory must be another directory");
        locks.push(lock_empty_directory(log_directory)?);
    }
    let writes = create_writes()?;
    match log_directory {
        Some(log_directory) => symlink(log_directory.canonicalize()?, &log_path)?,
        None => create_empty_directory(&log_path)?,
    }
    let log_id = generate_random_number()?;
    let storage = DirectoryStorage::new(log_path);
    format_log(&storage, &create_log_header(log_id), INITIAL_SEGMENT_COUNT)?;
    LogStart::create_file(&storage, LogPosition(0))?;

    let ClusterConfig { cluster_id, initial_server_count, .. } = *config;
    let database = Database::create(&get_store_directory(directory), server)?;
    if writes.iter().all(|(shard, _)| *shard != server.to_unreplicated_shard()) {
        database.delete_store(&database.get_store(StoreId {
            shard: server.to_unreplicated_shard(),
            generation: StoreGeneration(0),
        }))?;
    }
    for (shard, writes) in writes {
        database
            .create_store(StoreId { shard, generation: StoreGeneration(0) })?
            .write_atomically(writes.iter())?;
    }
    drop(database);
    sync_directory(directory)?;

    // The identity file comes last, so an interrupted format never yields a usable server.
    let identity = Identity {
        disk_version: varve_proto::MIN_ACTIVE_VERSION,
        cluster_id,
        server: server.0,
        initial_server_count,
        log_id: log_id.cast_signed(),
    };
    Ok(create_file(directory, IDENTITY_FILE_NAME, toml::to_string(&identity)?.as_bytes())?)
}

fn create_log_header(log_id: u64) -> LogHeader {
    LogHeader { log_id, segment_bytes: SEGMENT_BYTES, block_bytes: BLOCK_BYTES }
}

pub(crate) fn get_server_address(config: &ClusterConfig, server: MetadataServerId) -> Result<&str> {
    let last_index = config.metadata_servers.len() - 1;
    let entry = config.get_server(server.into()).with_context(|| {
        format!("the cluster file lists metadata servers 0 to {last_index}, not {server}")
    })?;
    Ok(&entry.address)
}

/// Returns the server that `directory` belongs to. Fails if its disk version is unknown.
pub fn read_server_id(directory: &Path) -> Result<MetadataServerId> {
    Ok(MetadataServerId(read_identity(directory)?.server))
}

fn read_identity(directory: &Path) -> Result<Identity> {
    let path = directory.join(IDENTITY_FILE_NAME);
    let text = match fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => bail!(
            "{directory:?} is empty or not formatted: it has no {IDENTITY_FILE_NAME}. Check that \
             the server's volume is mounted; only a new server needs `varve format`"
        ),
        result => result.with_context(|| format!("cannot read {path:?}"))?,
    };
    let describe_damage = || format!("{path:?} is damaged");
    let VersionedIdentity { disk_version } = toml::from_str(&text).with_context(describe_damage)?;
    ensure!(
        (1..=DISK_VERSION).contains(&disk_version),
        "{directory:?} has disk version {disk_version}, but this program supports 1 to {DISK_VERSION}"
    );
    toml::from_str(&text).with_context(describe_damage)
}

/// An empty file that exists while the server is closed to new directories.
pub(crate) struct ClosureMarker {
    directory: PathBuf,
}

impl ClosureMarker {
    const FILE_NAME: &str = "closed";

    pub(crate) fn new(directory: &Path) -> Self {
        Self { directory: directory.into() }
    }

    pub(crate) fn read_value(&self) -> Result<bool> {
        let path = self.directory.join(Self::FILE_NAME);
        path.try_exists().with_context(|| format!("cannot stat {path:?}"))
    }

    pub(crate) fn write_value(&self, is_closed: bool) -> Result<()> {
        let path = self.directory.join(Self::FILE_NAME);
        if is_closed {
            File::create(&path).with_context(|| format!("cannot create {path:?}"))?;
        } else if self.read_value()? {
            fs::remove_file(&path).with_context(|| format!("cannot remove {path:?}"))?;
        }
        Ok(sync_directory(&self.directory)?)
    }
}

/// A directory that belongs to the expected server, locked until this value is dropped.
pub(crate) struct ServerDirectory {
    pub store_directory: PathBuf,
    pub log_directory: PathBuf,
    directory: PathBuf,
    identity: Identity,
    _locks: [File; 2],
}

impl ServerDirectory {
    /// Changes nothing on the disk, except that it restores a damaged header of the server's own log.
    pub(crate) fn open(
        config: &ClusterConfig,
        server: MetadataServerId,
        directory: &Path,
    ) -> Result<Self> {
        let identity = read_identity(directory)?;
        ensure!(
            identity.cluster_id == config.cluster_id,
            "{directory:?} belongs to cluster {}, but the cluster file describes cluster {}",
            identity.cluster_id,
            config.cluster_id
        );
        ensure!(
            identity.server == server.0,
            "{directory:?} belongs to metadata server {}, not {server}",
            identity.server
        );
        ensure!(
            identity.initial_server_count == config.initial_server_count,
            "{directory:?} was formatted with initial_server_count {}, but the cluster file has {}",
            identity.initial_server_count,
            config.initial_server_count
        );
        let log_directory = get_log_directory(directory);
        let locks = [lock_directory(directory)?, lock_directory(&log_directory)?];
        let storage = DirectoryStorage::new(&log_directory);
        let expected_header = create_log_header(identity.log_id.cast_unsigned());
        let describe_failure = || format!("cannot use {log_directory:?}");
        if restore_log_header(&storage, &expected_header).with_context(describe_failure)? {
            tracing::error!("the header file in {log_directory:?} was damaged, and is restored");
        }
        let header = read_log_header(&storage).with_context(describe_failure)?;
        ensure!(
            header.log_id == expected_header.log_id,
            "{log_directory:?} holds the update log of another server"
        );
        Ok(Self {
            store_directory: get_store_directory(directory),
            log_directory,
            directory: directory.into(),
            identity,
            _locks: locks,
        })
    }
}
