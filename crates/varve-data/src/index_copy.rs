//! One RocksDB that holds the index.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rocksdb::{
    BlockBasedOptions, Cache, DB, DBCompressionType, DBRawIterator, ErrorKind, LogLevel, Options,
    ReadOptions, WriteBatch,
};
use varve_objects::IndexRow;

const CACHE_BYTES: usize = 512 << 20;
const WRITE_BUFFER_BYTES: usize = 32 << 20;
/// Exists in a copy in which a read has failed.
const DAMAGE_FILE_NAME: &str = "DAMAGED";

/// An atomic change. The ranges are deleted first.
#[derive(Default)]
pub(crate) struct RowChanges {
    pub deleted_ranges: Vec<Range<Vec<u8>>>,
    /// `None` deletes the key.
    pub values: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
}

pub(crate) struct IndexCopy {
    database: DB,
    is_damaged: AtomicBool,
}

/// Copies that use the same options share a cache.
pub(crate) fn create_options() -> io::Result<Options> {
    let mut table = BlockBasedOptions::default();
    // Part of the disk format. RocksDB's default rises with its releases.
    table.set_format_version(7);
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
    // Two copies share the descriptors that neither connections nor objects can take.
    options.set_max_open_files((varve_net::get_file_reserve() / 3).min(1 << 16) as i32);
    options.set_max_manifest_file_size(4 << 20);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(4);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    Ok(options)
}

impl IndexCopy {
    /// Replaces any earlier `directory`.
    pub(crate) fn create_directory(directory: &Path, options: &Options) -> io::Result<Self> {
        remove_directory(directory)?;
        let mut options = options.clone();
        options.create_if_missing(true);
        Self::open_directory(directory, &options, false)
    }

    /// Opening for writes needs space, so on a full disk it may open for reads only, which lets the
    /// server delete objects.
    pub(crate) fn open_directory(
        directory: &Path,
        options: &Options,
        is_disk_full: bool,
    ) -> io::Result<Self> {
        let is_damaged = directory.join(DAMAGE_FILE_NAME).exists();
        let mut options = options.clone();
        // A compaction that meets a bad block fails all later writes.
        options.set_disable_auto_compactions(is_damaged);
        let mut result = DB::open(&options, directory);
        if result.is_err() && is_disk_full {
            // A killed process may have left a checkpoint in the page cache only.
            rustix::fs::syncfs(File::open(directory)?)?;
            result = DB::open_for_read_only(&options, directory, false);
        }
        Ok(Self { database: result.map_err(io::Error::other)?, is_damaged: is_damaged.into() })
    }

    pub(crate) fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    fn record_damage(&self, error: rocksdb::Error) -> io::Error {
        if !self.is_damaged.swap(true, Relaxed) {
            tracing::error!(directory = ?self.database.path(), %error, "a copy of the index is damaged");
            // Without the file, the next process finds the damage again.
            let _ = File::create(self.database.path().join(DAMAGE_FILE_NAME));
        }
        io::Error::other(error)
    }

    pub(crate) fn read_row(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.database.get(key).map_err(|error| self.record_damage(error))
    }

    fn create_iterator(&self, range: Range<Vec<u8>>) -> DBRawIterator<'_> {
        let mut options = ReadOptions::default();
        options.set_iterate_range(range);
        options.fill_cache(false);
        self.database.raw_iterator_opt(options)
    }

    /// Adds the rows of `range` to `rows` until it has `max_count`, or up to an error.
    pub(crate) fn append_rows(
        &self,
        range: Range<Vec<u8>>,
        max_count: usize,
        rows: &mut Vec<IndexRow>,
    ) -> io::Result<()> {
        let mut iterator = self.create_iterator(range);
        iterator.seek_to_first();
        while let Some((key, value)) = iterator.item() {
            rows.push((key.into(), value.into()));
            if rows.len() >= max_count {
                break;
            }
            iterator.next();
        }
        iterator.status().map_err(|error| self.record_damage(error))
    }

    pub(crate) fn find_last_key(&self, range: Range<Vec<u8>>) -> io::Result<Option<Vec<u8>>> {
        let mut iterator = self.create_iterator(range);
        iterator.seek_to_last();
        iterator.status().map_err(|error| self.record_damage(error))?;
        Ok(iterator.key().map(Vec::from))
    }

    /// The change is durable after [`Self::flush_rows`]. It bypasses RocksDB's write-ahead log,
    /// where one bad bit would silently drop all later changes.
    pub(crate) fn write_rows(&self, changes: &RowChanges) -> io::Result<()> {
        let mut batch = WriteBatch::default();
        changes
            .deleted_ranges
            .iter()
            .for_each(|range| batch.delete_range(&range.start, &range.end));
        for (key, value) in &changes.values {
            match value {
                Some(value) => batch.put(key, value),
                None => batch.delete(key),
            }
        }
        self.database.write_without_wal(batch).map_err(|error| self.convert_write_error(error))
    }

    pub(crate) fn flush_rows(&self) -> io::Result<()> {
        self.database.flush().map_err(|error| self.convert_write_error(error))
    }

    fn convert_write_error(&self, error: rocksdb::Error) -> io::Error {
        match error.kind() {
            ErrorKind::Corruption => self.record_damage(error),
            _ => io::Error::other(error),
        }
    }
}

/// Succeeds if there is no such directory.
pub(crate) fn remove_directory(directory: &Path) -> io::Result<()> {
    match std::fs::remove_dir_all(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
