//! Saves a copy that a forced recovery has rejected, as a server directory with only that copy.
//!
//! It is `rejected/shard-S-epoch-E`. `varve log dump` reads it, and the same server can start on it. No
//! command merges it into the recovered shard.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use varve_host::RejectedCopy;
use varve_log::server_directory::{create_empty_directory, create_file, sync_directory};
use varve_log::{DirectoryStorage, LogError, LogStart, LogWriter, format_log, read_log_header};
use varve_proto::LogPosition;

use crate::directory::{
    IDENTITY_FILE_NAME, get_log_directory, get_store_directory, read_server_id,
};
use crate::store::Database;

/// Returns the new directory. `directory` is the server's own.
pub(crate) fn save_copy(
    directory: &Path,
    database: &Database,
    copy: &RejectedCopy,
) -> Result<PathBuf> {
    let parent = directory.join("rejected");
    let path = parent.join(format!("shard-{}-epoch-{}", copy.store.shard, copy.recovery_epoch));
    if path.try_exists()? {
        return Ok(path);
    }
    let staging = path.with_extension("staging");
    if staging.try_exists()? {
        fs::remove_dir_all(&staging)?;
    }
    fs::create_dir_all(&parent)?;
    sync_directory(directory)?;
    create_empty_directory(&staging)?;

    create_empty_directory(&get_log_directory(&staging))?;
    let storage = DirectoryStorage::new(get_log_directory(&staging));
    format_log(
        &storage,
        &read_log_header(&DirectoryStorage::new(get_log_directory(directory)))?,
        1,
    )?;
    LogStart::create_file(&storage, LogPosition(0))?;
    let mut log = LogWriter::open(storage, LogPosition(0), |_| Ok::<_, LogError>(()))?;
    for batch in &copy.log_batches {
        log.append_batch(batch)?;
    }

    database.link_files(&get_store_directory(&staging))?;
    let linked =
        Database::open(&get_store_directory(&staging), read_server_id(directory)?, 1 << 20)?;
    for store in linked.list_stores().into_iter().filter(|store| *store != copy.store) {
        linked.delete_store(&linked.get_store(store))?;
    }
    linked.delete_obsolete_files()?;
    drop(linked);

    create_file(&staging, IDENTITY_FILE_NAME, &fs::read(directory.join(IDENTITY_FILE_NAME))?)?;
    fs::rename(&staging, &path)?;
    sync_directory(&parent)?;
    Ok(path)
}
