//! A data server's directory: formatting and identity.
//!
//! | Path | Contents |
//! |---|---|
//! | `identity.toml` | Format version, cluster, server index and disk identity. A mismatch stops the server with the cause |
//! | `objects/BUCKET/INODE.STRIPE` | One sparse file per object, in 64 buckets. Stripes count from 1, and a converted object has no suffix. A name ends with `~` if the plain one has a corrupt inode. With n stripes, unit i of the file is unit i / n of an object |
//! | `index/`, `index-copy/` | Two equal RocksDBs with each object's epoch, size and time, each unit's stamp and checksums (0.1% of its bytes), and clients' latest write IDs |
//! | `journal/` | One record per change, stored twice. Concurrent requests share one `fdatasync`. After 16 MiB or 30 s, a checkpoint calls `syncfs` and updates the index |
//! | `incarnations` | 16 bytes for each start of the server: a random identity and the journal position |
//! | `probe` | One byte, which the probe overwrites |
//! | `access-list` | The active version, evictions and revocations |
//! | `settings.toml` | The cluster's copy count and draining servers, with a checksum, once a command has set them |

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use varve_log::server_directory::{
    create_empty_directory, create_file, lock_empty_directory, sync_directory,
};
use varve_log::{DirectoryStorage, LogHeader, format_log};
use varve_net::{ClusterConfig, ClusterId};
use varve_objects::row::CheckpointRow;
use varve_proto::{DataServerId, DiskVersion};

use crate::incarnations::encode_record;
use crate::index_store::IndexStore;
use crate::object_files::ObjectFiles;

/// Version of the directory's layout, the journal's records and the index's rows.
pub(crate) const FORMAT_VERSION: u32 = 5;
const IDENTITY_FILE_NAME: &str = "identity.toml";
const STAGED_IDENTITY_FILE_NAME: &str = "identity.toml.new";
pub(crate) const INCARNATIONS_FILE_NAME: &str = "incarnations";
pub(crate) const JOURNAL_DIRECTORY_NAME: &str = "journal";
pub(crate) const OBJECTS_DIRECTORY_NAME: &str = "objects";
/// A segment's file has twice this size, with the duplicate.
const JOURNAL_SEGMENT_BYTES: u32 = 2 << 20;
const JOURNAL_BLOCK_BYTES: u32 = 4096;
/// The journal grows on demand, so an idle server stays small.
const INITIAL_SEGMENT_COUNT: u32 = 2;

#[derive(Serialize, Deserialize)]
pub(crate) struct Identity {
    pub data_format_version: u32,
    cluster_id: ClusterId,
    server: DataServerId,
    pub disk: u32,
}

#[derive(Deserialize)]
struct Version {
    data_format_version: u32,
}

impl Identity {
    /// Fails unless `directory` has a known format, and belongs to `server` of `cluster_id`.
    pub(crate) fn read_file(
        cluster_id: ClusterId,
        server: DataServerId,
        directory: &Path,
    ) -> anyhow::Result<Self> {
        let text = match fs::read_to_string(directory.join(IDENTITY_FILE_NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                bail!(
                    "it is empty or not formatted as a data server: {IDENTITY_FILE_NAME} is missing. \
                     Check that the server's volume is mounted; only a new disk needs `varve format`"
                )
            }
            result => result.context(IDENTITY_FILE_NAME)?,
        };
        let version =
            toml::from_str::<Version>(&text).context(IDENTITY_FILE_NAME)?.data_format_version;
        ensure!(
            (1..=FORMAT_VERSION).contains(&version),
            "it has format version {version}, but this program supports versions 1 to {FORMAT_VERSION}"
        );
        let identity: Self = toml::from_str(&text).context(IDENTITY_FILE_NAME)?;
        ensure!(
            (identity.cluster_id, identity.server) == (cluster_id, server),
            "it belongs to data server {} of cluster {}, not to data server {server} of cluster \
             {cluster_id}",
            identity.server,
            identity.cluster_id
        );
        Ok(identity)
    }

    /// Creates or replaces the file atomically.
    pub(crate) fn write_file(&self, directory: &Path) -> anyhow::Result<()> {
        let staged_path = directory.join(STAGED_IDENTITY_FILE_NAME);
        fs::write(&staged_path, toml::to_string(self)?).context(STAGED_IDENTITY_FILE_NAME)?;
        fs::File::open(&staged_path)?.sync_all()?;
        fs::rename(staged_path, directory.join(IDENTITY_FILE_NAME))?;
        Ok(sync_directory(directory)?)
    }
}

/// Formats the empty or absent `directory` for data server `server`, with a new disk identity.
pub fn format_data_server(
    config: &ClusterConfig,
    server: DataServerId,
    directory: &Path,
) -> anyhow::Result<()> {
    let server_count = config.data_servers.len();
    ensure!(
        server.to_index() < server_count,
        "there is no data server {server}: the cluster file lists {server_count}"
    );
    create_files(config.cluster_id, server, directory)
        .with_context(|| format!("cannot format {directory:?} for data server {server}"))
}

fn create_files(
    cluster_id: ClusterId,
    server: DataServerId,
    directory: &Path,
) -> anyhow::Result<()> {
    let _lock = lock_empty_directory(directory)?;
    for name in [OBJECTS_DIRECTORY_NAME, JOURNAL_DIRECTORY_NAME] {
        create_empty_directory(&directory.join(name))?;
    }
    ObjectFiles::format_directory(&directory.join(OBJECTS_DIRECTORY_NAME))?;
    let header = LogHeader {
        log_id: fastrand::u64(..),
        segment_bytes: JOURNAL_SEGMENT_BYTES,
        block_bytes: JOURNAL_BLOCK_BYTES,
    };
    let storage = DirectoryStorage::new(directory.join(JOURNAL_DIRECTORY_NAME));
    format_log(&storage, &header, INITIAL_SEGMENT_COUNT)?;
    IndexStore::format_directory(directory)?
        .write_rows(vec![CheckpointRow::new(0, header).encode_row()], || false)?;
    // This record allocates a block, so that the server can start on a full disk.
    let first_record = encode_record(DiskVersion { position: 0, incarnation: 0 });
    create_file(directory, INCARNATIONS_FILE_NAME, &first_record)?;
    // The identity comes last, so an interrupted format leaves no usable disk.
    let disk = fastrand::u32(1..);
    Identity { data_format_version: FORMAT_VERSION, cluster_id, server, disk }.write_file(directory)
}
