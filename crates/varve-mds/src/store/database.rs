//! The RocksDB database of a server, with one column family for each store.

use std::fs::File;
use std::io;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rocksdb::properties::BACKGROUND_ERRORS;
use rocksdb::{
    DBWithThreadMode, DEFAULT_COLUMN_FAMILY_NAME, MultiThreaded, Options, ReadOptions, ReadTier,
};
use rustix::fs::{FallocateFlags, fallocate};
use varve_host::StoreId;
use varve_log::server_directory::sync_directory;
use varve_proto::{MetadataServerId, ShardId, StoreGeneration};

use super::archived_log::ArchivedLog;
use super::manifest::verify_manifest;
use super::recovery::restore_staged_tables;
use super::retained_tables::RetainedTables;
use super::{Store, convert_error, options, remove_file_if_present};

/// Ends the name of the file that a checkpoint is written to. RocksDB ignores such files.
const STAGING_EXTENSION: &str = "staging";
/// Exists once the store in the default column family, which cannot be dropped, is deleted.
const DELETED_DEFAULT_FILE_NAME: &str = "default.deleted";
/// Holds the space that RocksDB needs to open, so that a server can restart on a full disk.
const RESERVE_FILE_NAME: &str = "reserved-space";
const RESERVE_STEP_BYTES: u64 = 16 << 10;
const RESERVE_STEP_COUNT: u64 = 256;

pub(super) type RocksDb = DBWithThreadMode<MultiThreaded>;

pub(crate) struct Database {
    pub(super) rocksdb: RocksDb,
    pub(super) options: Options,
    pub(super) cache_only_options: ReadOptions,
    pub(super) archived_log: ArchivedLog,
    pub(crate) retained_tables: RetainedTables,
    pub(crate) hook: std::sync::OnceLock<Option<crate::server::StoreHook>>,
    /// The store in the default column family, which is the only one in disk version 1.
    default_store: StoreId,
    stores: Mutex<Vec<StoreId>>,
}

impl Database {
    /// The new database has the empty store of the shard whose index is that of `server`.
    pub(crate) fn create(directory: &Path, server: MetadataServerId) -> Result<Arc<Self>> {
        let mut options = options::create_options(1 << 20)?;
        options.create_if_missing(true);
        options.set_error_if_exists(true);
        Self::open_families(directory, server, &options, &[DEFAULT_COLUMN_FAMILY_NAME.into()])
    }

    pub(crate) fn open(
        directory: &Path,
        server: MetadataServerId,
        cache_bytes: usize,
    ) -> Result<Arc<Self>> {
        let options = options::create_options(cache_bytes)?;
        verify_manifest(directory)
            .with_context(|| format!("cannot open the store {directory:?}"))?;
        let names = RocksDb::list_cf(&options, directory)
            .with_context(|| format!("cannot open the store {directory:?}"))?;
        remove_file_if_present(&directory.join(RESERVE_FILE_NAME))?;
        let database = Self::open_families(directory, server, &options, &names)?;
        restore_staged_tables(&database)?;
        // On a full disk, a smaller reserve or none is no reason to stay down.
        let _ = database.allocate_reserve();
        Ok(database)
    }

    /// Extends the reserve file to its full size, in steps, so that a nearly full disk yields as
    /// much as it has.
    pub(crate) fn allocate_reserve(&self) -> io::Result<()> {
        let path = self.rocksdb.path().join(RESERVE_FILE_NAME);
        let file = File::options().append(true).create(true).open(path)?;
        for step in file.metadata()?.len() / RESERVE_STEP_BYTES..RESERVE_STEP_COUNT {
            let offset = step * RESERVE_STEP_BYTES;
            fallocate(&file, FallocateFlags::empty(), offset, RESERVE_STEP_BYTES)?;
        }
        Ok(())
    }

    fn open_families(
        directory: &Path,
        server: MetadataServerId,
        options: &Options,
        names: &[String],
    ) -> Result<Arc<Self>> {
        // First, because RocksDB may need the space.
        let archived_log = ArchivedLog::open(directory)?;
        let is_default_deleted = directory.join(DELETED_DEFAULT_FILE_NAME).try_exists()?;
        let families = names.iter().enumerate().map(|(index, name)| {
            let mut options = options::create_store_options(options, index);
            options.set_disable_auto_compactions(
                is_default_deleted && name == DEFAULT_COLUMN_FAMILY_NAME,
            );
            (name, options)
        });
        let rocksdb = RocksDb::open_cf_with_opts(options, directory, families)
            .with_context(|| format!("cannot open the store {directory:?}"))?;
        let default_store =
            StoreId { shard: server.to_unreplicated_shard(), generation: StoreGeneration(0) };
        let mut stores: Vec<_> = names.iter().filter_map(|name| parse_family_name(name)).collect();
        stores.extend((!is_default_deleted).then_some(default_store));
        let mut cache_only_options = ReadOptions::default();
        cache_only_options.set_read_tier(ReadTier::BlockCache);
        Ok(Arc::new(Self {
            rocksdb,
            options: options.clone(),
            cache_only_options,
            archived_log,
            retained_tables: RetainedTables::open(directory)?,
            hook: Default::default(),
            default_store,
            stores: Mutex::new(stores),
        }))
    }

    pub(crate) fn list_stores(&self) -> Vec<StoreId> {
        self.stores.lock().clone()
    }

    /// Returns a handle whose operations fail unless the store `id` exists.
    pub(crate) fn get_store(self: &Arc<Self>, id: StoreId) -> Store {
        let family_name = if id == self.default_store {
            DEFAULT_COLUMN_FAMILY_NAME.into()
        } else {
            format!("shard-{}-{}", id.shard, id.generation)
        };
        Store {
            database: self.clone(),
            id,
            family_name,
            lost_ranges: Default::default(),
            has_changed_lost_ranges: false.into(),
        }
    }

    /// Returns the store `id`, which is created empty unless it exists.
    pub(crate) fn create_store(self: &Arc<Self>, id: StoreId) -> io::Result<Store> {
        let store = self.get_store(id);
        if self.rocksdb.cf_handle(&store.family_name).is_none() {
            let options = options::create_store_options(&self.options, self.stores.lock().len());
            self.rocksdb.create_cf(&store.family_name, &options).map_err(convert_error)?;
            self.stores.lock().push(id);
        }
        Ok(store)
    }

    pub(crate) fn delete_store(&self, store: &Store) -> io::Result<()> {
        let Ok(family) = store.get_family() else { return Ok(()) };
        self.stores.lock().retain(|&id| id != store.id);
        if store.id == self.default_store {
            File::create(self.rocksdb.path().join(DELETED_DEFAULT_FILE_NAME))?;
            sync_directory(self.rocksdb.path())?;
            // The few files of level 0 remain.
            self.rocksdb.delete_file_in_range_cf(&family, [0], [u8::MAX]).map_err(convert_error)?;
            store.set_option("disable_auto_compactions", true)?;
        } else {
            self.rocksdb.drop_cf(&store.family_name).map_err(convert_error)?;
        }
        remove_file_if_present(&store.get_staging_path())
    }

    /// Creates a database with the same contents in `directory`. Its table files are hard links.
    pub(crate) fn link_files(&self, directory: &Path) -> Result<()> {
        Ok(rocksdb::checkpoint::Checkpoint::new(&self.rocksdb)?.create_checkpoint(directory)?)
    }

    /// Calls `access`, during which no table is deleted that was live at any time since its start.
    pub(super) fn run_without_deletions<T>(
        &self,
        access: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        self.rocksdb.disable_file_deletions().map_err(convert_error)?;
        let result = access();
        self.rocksdb.enable_file_deletions().map_err(convert_error)?;
        result
    }

    /// RocksDB does not tell in which store, or why.
    pub(super) fn count_failed_compactions(&self) -> u64 {
        self.rocksdb.property_int_value(BACKGROUND_ERRORS).ok().flatten().unwrap_or(0)
    }

    /// Returns the sum of `measure_store` over all stores.
    pub(crate) fn get_file_bytes(self: &Arc<Self>) -> u64 {
        self.list_stores().into_iter().map(|id| self.get_store(id).get_file_bytes()).sum()
    }

    /// Each store starts its compaction at its own count, so a sum would show no backlog.
    pub(crate) fn get_max_unmerged_file_count(self: &Arc<Self>) -> u64 {
        let stores = self.list_stores().into_iter().map(|id| self.get_store(id));
        stores.map(|store| store.get_unmerged_file_count()).max().unwrap_or(0)
    }

    pub(super) fn get_staging_path(&self, family_name: &str) -> PathBuf {
        let stem =
            if family_name == DEFAULT_COLUMN_FAMILY_NAME { "checkpoint" } else { family_name };
        self.rocksdb.path().join(stem).with_extension(STAGING_EXTENSION)
    }
}

fn parse_family_name(name: &str) -> Option<StoreId> {
    let (shard, generation) = name.strip_prefix("shard-")?.split_once('-')?;
    Some(StoreId {
        shard: ShardId(shard.parse().ok()?),
        generation: StoreGeneration(generation.parse().ok()?),
    })
}
