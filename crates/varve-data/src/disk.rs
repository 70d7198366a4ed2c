//! A data server's directory: formatting, identity and the checkpoint position.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use varve_log::server_directory::{create_empty_directory, create_file, lock_directory};
use varve_log::{DirectoryStorage, LogHeader, format_log};
use varve_net::{ClusterConfig, ClusterId};
use varve_proto::{DiskId, DiskVersion, LogPosition};

use crate::incarnations::encode_record;
use crate::objects::Objects;

/// Version of the directory's layout and of the journal's records.
const FORMAT_VERSION: u32 = 1;
const IDENTITY_FILE_NAME: &str = "identity.toml";
const CHECKPOINT_FILE_NAME: &str = "checkpoint";
const INCARNATIONS_FILE_NAME: &str = "incarnations";
const JOURNAL_DIRECTORY_NAME: &str = "journal";
const OBJECTS_DIRECTORY_NAME: &str = "objects";
const JOURNAL_SEGMENT_BYTES: u32 = 4 << 20;
pub(crate) const JOURNAL_BLOCK_BYTES: u32 = 4096;
/// The journal grows on demand, so an idle server stays small.
const INITIAL_SEGMENT_COUNT: u32 = 2;

#[derive(Serialize, Deserialize)]
struct Identity {
    data_format_version: u32,
    cluster_id: ClusterId,
    server: u16,
    disk: u32,
}

#[derive(Deserialize)]
struct Version {
    data_format_version: u32,
}

/// Formats the empty or absent `directory` for data server `server`, with a new disk identity.
pub fn format_data_server(
    config: &ClusterConfig,
    server: u16,
    directory: &Path,
) -> anyhow::Result<()> {
    let server_count = config.data_servers.len();
    ensure!(
        usize::from(server) < server_count,
        "there is no data server {server}: the cluster file lists {server_count}"
    );
    create_files(config.cluster_id, server, directory)
        .with_context(|| format!("cannot format {directory:?} for data server {server}"))
}

fn create_files(cluster_id: ClusterId, server: u16, directory: &Path) -> anyhow::Result<()> {
    create_empty_directory(directory)?;
    let _lock = lock_directory(directory)?;
    for name in [OBJECTS_DIRECTORY_NAME, JOURNAL_DIRECTORY_NAME] {
        create_empty_directory(&directory.join(name))?;
    }
    Objects::format_directory(&directory.join(OBJECTS_DIRECTORY_NAME))?;
    let header = LogHeader {
        log_id: fastrand::u64(..),
        segment_bytes: JOURNAL_SEGMENT_BYTES,
        block_bytes: JOURNAL_BLOCK_BYTES,
    };
    let storage = DirectoryStorage::new(directory.join(JOURNAL_DIRECTORY_NAME));
    format_log(&storage, &header, INITIAL_SEGMENT_COUNT)?;
    create_file(directory, CHECKPOINT_FILE_NAME, &encode_checkpoint(LogPosition(0)))?;
    // This record allocates a block, so that the server can start on a full disk.
    let first_record = encode_record(DiskVersion { position: 0, incarnation: 0 });
    create_file(directory, INCARNATIONS_FILE_NAME, &first_record)?;
    // The identity comes last, so an interrupted format leaves no usable disk.
    let disk = fastrand::u32(1..);
    let identity = Identity { data_format_version: FORMAT_VERSION, cluster_id, server, disk };
    Ok(create_file(directory, IDENTITY_FILE_NAME, toml::to_string(&identity)?.as_bytes())?)
}

/// The position and its complement, which detects damage.
fn encode_checkpoint(position: LogPosition) -> Vec<u8> {
    [position.0.to_le_bytes(), (!position.0).to_le_bytes()].concat()
}

/// A formatted directory, locked against other processes.
pub(crate) struct Disk {
    pub id: DiskId,
    directory: PathBuf,
    /// Open since the start, so that `syncfs` reports every write-back error since then.
    checkpoint_file: File,
    _lock: File,
}

impl Disk {
    pub(crate) fn open_directory(
        cluster_id: ClusterId,
        server: u16,
        directory: &Path,
    ) -> anyhow::Result<Self> {
        let text = match fs::read_to_string(directory.join(IDENTITY_FILE_NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                bail!("it is not formatted as a data server: {IDENTITY_FILE_NAME} is missing")
            }
            result => result.context(IDENTITY_FILE_NAME)?,
        };
        let version =
            toml::from_str::<Version>(&text).context(IDENTITY_FILE_NAME)?.data_format_version;
        ensure!(
            version == FORMAT_VERSION,
            "it has format version {version}, but this program supports version {FORMAT_VERSION}"
        );
        let identity: Identity = toml::from_str(&text).context(IDENTITY_FILE_NAME)?;
        ensure!(
            (identity.cluster_id, identity.server) == (cluster_id, server),
            "it belongs to data server {} of cluster {}, not to data server {server} of cluster \
             {cluster_id}",
            identity.server,
            identity.cluster_id
        );
        let checkpoint_file = File::options()
            .read(true)
            .write(true)
            .open(directory.join(CHECKPOINT_FILE_NAME))
            .context(CHECKPOINT_FILE_NAME)?;
        let _lock = lock_directory(directory)?;
        Ok(Self { id: DiskId(identity.disk), directory: directory.into(), checkpoint_file, _lock })
    }

    pub(crate) fn get_objects_directory(&self) -> PathBuf {
        self.directory.join(OBJECTS_DIRECTORY_NAME)
    }

    pub(crate) fn get_incarnations_path(&self) -> PathBuf {
        self.directory.join(INCARNATIONS_FILE_NAME)
    }

    pub(crate) fn get_journal_storage(&self) -> DirectoryStorage {
        DirectoryStorage::new(self.directory.join(JOURNAL_DIRECTORY_NAME))
    }

    /// Returns the journal position from which records must be replayed.
    pub(crate) fn read_checkpoint(&self) -> anyhow::Result<LogPosition> {
        // A killed process may have left a newer position in the page cache only.
        self.checkpoint_file.sync_data()?;
        let bytes = fs::read(self.directory.join(CHECKPOINT_FILE_NAME))?;
        bytes
            .first_chunk()
            .map(|bytes| LogPosition(u64::from_le_bytes(*bytes)))
            .filter(|position| encode_checkpoint(*position) == bytes)
            .context("the checkpoint file is damaged")
    }

    /// Makes all objects durable, then records that replay may start at `position`. The record is
    /// overwritten within one sector, which is atomic and needs no free space.
    pub(crate) fn write_checkpoint(&self, position: LogPosition) -> std::io::Result<()> {
        rustix::fs::syncfs(&self.checkpoint_file)?;
        self.checkpoint_file.write_all_at(&encode_checkpoint(position), 0)?;
        self.checkpoint_file.sync_data()
    }

    /// Returns the bytes that writes may still use, and the size of the file system. The reserve
    /// lets the journal grow for truncations and deletions.
    pub(crate) fn get_space(&self) -> std::io::Result<(u64, u64)> {
        let status = rustix::fs::fstatvfs(&self.checkpoint_file)?;
        let total_bytes = status.f_blocks * status.f_frsize;
        let reserve_bytes = (total_bytes / 16).min(512 << 20);
        Ok(((status.f_bavail * status.f_frsize).saturating_sub(reserve_bytes), total_bytes))
    }
}
