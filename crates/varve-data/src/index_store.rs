//! The RocksDB that holds the index. Only checkpoints write to it.

use std::io;
use std::ops::Range;
use std::path::PathBuf;

use parking_lot::{MappedRwLockReadGuard, RwLock, RwLockReadGuard};
use rocksdb::{
    BlockBasedOptions, Cache, DB, DBCompressionType, IteratorMode, LogLevel, Options, ReadOptions,
    WriteBatch, WriteOptions,
};
use varve_log::server_directory::create_empty_directory;
use varve_objects::IndexWrite;

const CACHE_BYTES: usize = 512 << 20;
const WRITE_BUFFER_BYTES: usize = 32 << 20;

pub(crate) struct IndexStore {
    directory: PathBuf,
    options: Options,
    /// Absent after a failed attempt to open it again.
    database: RwLock<Option<DB>>,
}

fn create_options() -> io::Result<Options> {
    let mut table = BlockBasedOptions::default();
    table.set_block_cache(&Cache::new_lru_cache(CACHE_BYTES));
    table.set_bloom_filter(10.0, false);
    table.set_cache_index_and_filter_blocks(true);
    // Preallocation would take much of a small volume.
    let mut options = Options::default()
        .get_options_from_string("allow_fallocate=false")
        .map_err(io::Error::other)?;
    options.set_block_based_table_factory(&table);
    options.set_compression_type(DBCompressionType::None);
    options.set_write_buffer_size(WRITE_BUFFER_BYTES);
    options.set_max_manifest_file_size(4 << 20);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(4);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    Ok(options)
}

fn iterate_keys(database: &DB, range: Range<Vec<u8>>) -> impl Iterator<Item = io::Result<Vec<u8>>> {
    let mut options = ReadOptions::default();
    options.set_iterate_range(range);
    let rows = database.iterator_opt(IteratorMode::Start, options);
    rows.map(|row| row.map(|(key, _)| key.into()).map_err(io::Error::other))
}

impl IndexStore {
    pub(crate) fn create_directory(directory: PathBuf) -> io::Result<Self> {
        create_empty_directory(&directory)?;
        let mut options = create_options()?;
        options.create_if_missing(true);
        let database = DB::open(&options, &directory).map_err(io::Error::other)?;
        Ok(Self { directory, options, database: RwLock::new(Some(database)) })
    }

    pub(crate) fn open_directory(directory: PathBuf, is_disk_full: bool) -> io::Result<Self> {
        let store = Self { directory, options: create_options()?, database: RwLock::default() };
        store.reopen_database(is_disk_full)?;
        Ok(store)
    }

    /// Clears a write error. Opening for writes needs space, so on a full disk it may open for reads
    /// only, which lets the server delete objects.
    pub(crate) fn reopen_database(&self, is_disk_full: bool) -> io::Result<()> {
        let mut database = self.database.write();
        *database = None;
        let mut result = DB::open(&self.options, &self.directory);
        if result.is_err() && is_disk_full {
            // A killed process may have left a checkpoint in the page cache only.
            rustix::fs::syncfs(std::fs::File::open(&self.directory)?)?;
            result = DB::open_for_read_only(&self.options, &self.directory, false);
        }
        *database = Some(result.map_err(io::Error::other)?);
        Ok(())
    }

    fn get_database(&self) -> io::Result<MappedRwLockReadGuard<'_, DB>> {
        RwLockReadGuard::try_map(self.database.read(), Option::as_ref)
            .map_err(|_| io::Error::other(format!("the index {:?} is not open", self.directory)))
    }

    pub(crate) fn read_row(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.get_database()?.get(key).map_err(io::Error::other)
    }

    pub(crate) fn list_keys(
        &self,
        range: Range<Vec<u8>>,
        max_count: usize,
    ) -> io::Result<Vec<Vec<u8>>> {
        iterate_keys(&*self.get_database()?, range).take(max_count).collect()
    }

    pub(crate) fn write_rows(&self, writes: &[IndexWrite]) -> io::Result<()> {
        let database = self.get_database()?;
        let mut batch = WriteBatch::default();
        for write in writes {
            match write {
                IndexWrite::Put { key, value } => batch.put(key, value),
                // Many range tombstones would slow every read.
                IndexWrite::DeleteRange(range) => {
                    for key in iterate_keys(&database, range.clone()) {
                        batch.delete(key?);
                    }
                }
            }
        }
        let mut options = WriteOptions::default();
        options.set_sync(true);
        database.write_opt(batch, &options).map_err(io::Error::other)
    }
}
