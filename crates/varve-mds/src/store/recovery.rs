//! What a start does about files of the database that are missing, unreadable or left over.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use rocksdb::ErrorKind;
use varve_core::StoreReader;
use varve_log::server_directory::sync_directory;
use varve_proto::MetadataServerId;

use super::Database;
use super::manifest::DamagedManifest;
use super::snapshot::RawReader;
use crate::control::PROBE_FILE_NAME;
use crate::system::read_clocks;

/// If the manifest is damaged or missing and the cluster `has_replicas`, moves the database aside
/// and creates one without stores. The update log keeps the server's votes, and the replicas that it
/// names are then copied again.
pub(crate) fn open_or_replace_database(
    directory: &Path,
    server: MetadataServerId,
    cache_bytes: usize,
    has_replicas: impl FnOnce() -> Result<bool>,
) -> Result<Arc<Database>> {
    let error = match Database::open(directory, server, cache_bytes) {
        Err(error) if is_damage(&error) => error,
        result => return result,
    };
    let mut paths = list_paths(directory).with_context(|| format!("cannot list {directory:?}"))?;
    // An empty directory may be a volume that is not mounted.
    if paths.iter().all(|path| path.ends_with("lost+found") || path.ends_with(PROBE_FILE_NAME))
        || !has_replicas()?
    {
        return Err(error);
    }
    let saved_directory = directory.join(format!("damaged-{}", read_clocks().wall.0));
    fs::create_dir(&saved_directory)?;
    // After an interruption, the remaining files must not open, even if the error was transient.
    paths.sort_by_key(|path| !path.ends_with("CURRENT"));
    for path in paths.iter().filter(|path| !path.is_dir()) {
        fs::rename(path, saved_directory.join(path.strip_prefix(directory)?))?;
    }
    sync_directory(&saved_directory)?;
    tracing::error!(
        "the stores are unreadable; their files are now in {saved_directory:?}: {error:#}"
    );
    let database = Database::create(directory, server)?;
    for store in database.list_stores() {
        database.delete_store(&database.get_store(store))?;
    }
    drop(database);
    Database::open(directory, server, cache_bytes)
}

fn is_damage(error: &anyhow::Error) -> bool {
    error.is::<DamagedManifest>()
        || error
            .downcast_ref::<rocksdb::Error>()
            .is_some_and(|it| it.kind() == ErrorKind::Corruption)
}

fn list_paths(directory: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect()
}

/// If the manifest's `fsync` fails, RocksDB deletes the table file that it was ingesting, although
/// the manifest may name it. The staging file is then that file's last link. RocksDB compares each
/// table's unique ID with the manifest, so it refuses to read any other file.
pub(super) fn restore_staged_tables(database: &Arc<Database>) -> Result<()> {
    let directory = database.rocksdb.path();
    let tables = database.rocksdb.live_files()?;
    for store in database.list_stores().into_iter().map(|id| database.get_store(id)) {
        for table in tables.iter().filter(|table| table.column_family_name == store.family_name) {
            let path = directory.join(table.name.trim_start_matches('/'));
            // This fails unless the table is missing and the staging file exists.
            if fs::hard_link(store.get_staging_path(), &path).is_ok() {
                let last_key = table.end_key.as_deref().unwrap_or_default();
                if RawReader::new(&store).get_value(last_key).is_err() {
                    fs::remove_file(&path)?;
                }
                sync_directory(directory)?;
            }
        }
    }
    Ok(())
}
