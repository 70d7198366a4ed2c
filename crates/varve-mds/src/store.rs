//! The store: RocksDB, written only by ingesting one sorted file per checkpoint.
//!
//! Ingestion is atomic and durable, so RocksDB needs neither its WAL nor a memtable.

mod memory;
mod options;
mod workers;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use rocksdb::properties::{BACKGROUND_ERRORS, TOTAL_SST_FILES_SIZE, num_files_at_level};
use rocksdb::{
    DB, DBPinnableSlice, DEFAULT_COLUMN_FAMILY_NAME, IngestExternalFileOptions, Options,
    ReadOptions, ReadTier, SstFileWriter,
};
use rustix::fs::{FallocateFlags, fallocate};
use varve_core::{ScanVisitor, StoreReader};

pub(crate) use options::start_compaction_threads;
pub(crate) use workers::StoreWorkers;

/// The file that a checkpoint is written to. RocksDB ignores this name.
const STAGING_FILE_NAME: &str = "checkpoint.staging";
/// Holds the space that RocksDB needs to open, so that a server can restart on a full disk.
const RESERVE_FILE_NAME: &str = "reserved-space";
const RESERVE_STEP_BYTES: u64 = 256 << 10;
const RESERVE_STEP_COUNT: u64 = 16;
const QUOTA_ERROR_TEXT: &str = "quota exceeded";

pub(crate) struct Store {
    database: DB,
    options: Options,
    cache_only_options: ReadOptions,
    staging_path: PathBuf,
}

impl Store {
    pub(crate) fn create(directory: &Path) -> Result<Self> {
        let mut options = options::create_options(1 << 20)?;
        options.create_if_missing(true);
        options.set_error_if_exists(true);
        Self::from_options(directory, options)
    }

    pub(crate) fn open(directory: &Path, cache_bytes: usize) -> Result<Self> {
        let options = options::create_options(cache_bytes)?;
        let reserve_path = directory.join(RESERVE_FILE_NAME);
        remove_file_if_present(&reserve_path)?;
        let store = Self::from_options(directory, options.clone())
            .or_else(|error| Self::open_with_staged_table(directory, options, error))?;
        // On a full disk, a smaller reserve or none is no reason to stay down.
        let _ = allocate_reserve(&reserve_path);
        Ok(store)
    }

    /// If the manifest's `fsync` fails, RocksDB deletes the table file that it was ingesting,
    /// although the manifest may name it. The staging file is then that file's last link. RocksDB
    /// compares each table's unique ID with the manifest, so it refuses any other file.
    fn open_with_staged_table(
        directory: &Path,
        options: Options,
        error: anyhow::Error,
    ) -> Result<Self> {
        let message = format!("{error:#}");
        let missing_table =
            message.split_once(".sst: No such file").and_then(|(text, _)| text.rsplit_once('/'));
        let Some((_, table_number)) = missing_table else { return Err(error) };
        let table_path = directory.join(format!("{table_number}.sst"));
        if std::fs::hard_link(directory.join(STAGING_FILE_NAME), &table_path).is_err() {
            return Err(error);
        }
        std::fs::File::open(directory)?.sync_all()?;
        Self::from_options(directory, options).or_else(|_| {
            std::fs::remove_file(table_path)?;
            Err(error)
        })
    }

    fn from_options(directory: &Path, options: Options) -> Result<Self> {
        let families = [(DEFAULT_COLUMN_FAMILY_NAME, options.clone())];
        let database = DB::open_cf_with_opts(&options, directory, families)
            .with_context(|| format!("cannot open the store {directory:?}"))?;
        let mut cache_only_options = ReadOptions::default();
        cache_only_options.set_read_tier(ReadTier::BlockCache);
        let staging_path = directory.join(STAGING_FILE_NAME);
        Ok(Self { database, options, cache_only_options, staging_path })
    }

    /// Applies `writes`, which have sorted and unique keys, atomically and durably.
    pub(crate) fn write_atomically<'a>(
        &self,
        writes: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) -> io::Result<()> {
        self.stage_writes(writes)?;
        self.ingest_staged_writes()
    }

    fn stage_writes<'a>(
        &self,
        writes: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) -> io::Result<()> {
        // After a crash, the staging file may be a second link to a live table file.
        remove_file_if_present(&self.staging_path)?;
        let mut writer = SstFileWriter::create(&self.options);
        writer.open(&self.staging_path).map_err(convert_error)?;
        for (key, value) in writes {
            match value {
                Some(value) => writer.put(key, value),
                None => writer.delete(key),
            }
            .map_err(convert_error)?;
        }
        writer.finish().map_err(convert_error)
    }

    /// After a failure, repeat only this step: the next start may need the same staging file.
    fn ingest_staged_writes(&self) -> io::Result<()> {
        let mut ingest_options = IngestExternalFileOptions::default();
        ingest_options.set_move_files(true);
        // While a snapshot exists, the file gets a sequence number above 0. Compaction takes a
        // snapshot at sequence number 0 for no snapshot, and drops the keys that it should see.
        let _snapshot = self.database.snapshot();
        let paths = vec![&self.staging_path];
        self.database.ingest_external_file_opts(&ingest_options, paths).map_err(|error| {
            // After EDQUOT in a compaction, unlike ENOSPC, RocksDB refuses writes until it is
            // reopened. The error must therefore stop the server instead of being retried.
            let error_count = self.database.property_int_value(BACKGROUND_ERRORS);
            if error.as_ref().contains(QUOTA_ERROR_TEXT) && matches!(error_count, Ok(Some(1..))) {
                io::Error::new(io::ErrorKind::QuotaExceeded, error)
            } else {
                convert_error(error)
            }
        })
    }

    /// Looks up all `keys` together, which shares the work per table file among them.
    pub(crate) fn get_values<'a>(
        &self,
        keys: impl Iterator<Item = &'a [u8]>,
    ) -> Vec<io::Result<Option<DBPinnableSlice<'_>>>> {
        let family = self.database.cf_handle(DEFAULT_COLUMN_FAMILY_NAME).expect("opened with it");
        let values = self.database.batched_multi_get_cf(family, keys, false);
        values.into_iter().map(|value| value.map_err(convert_error)).collect()
    }

    /// Looks up `key` without I/O. Returns `None` if that does not show its value or its absence.
    pub(crate) fn find_cached_value(&self, key: &[u8]) -> Option<Option<DBPinnableSlice<'_>>> {
        let result = self.database.get_pinned_opt(key, &self.cache_only_options);
        // RocksDB may report an uncached block as an empty value. A full read repeats any error.
        result.ok().filter(|value| value.as_ref().is_none_or(|bytes| !bytes.is_empty()))
    }

    /// Returns the count of checkpoint files that compaction has not merged yet.
    pub(crate) fn get_unmerged_file_count(&self) -> u64 {
        self.database.property_int_value(num_files_at_level(0)).ok().flatten().unwrap_or(0)
    }

    pub(crate) fn get_file_bytes(&self) -> u64 {
        self.database.property_int_value(TOTAL_SST_FILES_SIZE).ok().flatten().unwrap_or(0)
    }

    fn read_value(&self, key: &[u8], options: &ReadOptions) -> io::Result<Option<Vec<u8>>> {
        self.database.get_opt(key, options).map_err(convert_error)
    }

    fn read_range(
        &self,
        start: &[u8],
        end: &[u8],
        mut options: ReadOptions,
        visit: &mut ScanVisitor,
    ) -> io::Result<()> {
        // The bound keeps the iterator out of the tombstones that follow the range.
        options.set_iterate_upper_bound(end);
        let mut iterator = self.database.raw_iterator_opt(options);
        iterator.seek(start);
        while iterator.item().is_some_and(|(key, value)| visit(key, value).is_continue()) {
            iterator.next();
        }
        iterator.status().map_err(convert_error)
    }
}

impl StoreReader for Store {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.read_value(key, &ReadOptions::default())
    }

    fn scan_range(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor) -> io::Result<()> {
        self.read_range(start, end, ReadOptions::default(), visit)
    }
}

/// The contents of the store at one instant.
pub(crate) struct Snapshot {
    /// Borrows from `store`, so it must be declared, and dropped, first.
    snapshot: rocksdb::Snapshot<'static>,
    store: Arc<Store>,
    fills_cache: bool,
}

impl Snapshot {
    pub(crate) fn new(store: Arc<Store>) -> Self {
        // SAFETY: the `Arc` keeps the database alive and at one address until `snapshot` has been
        // dropped, and the reference never leaves this type.
        let database: &'static DB = unsafe { &*std::ptr::from_ref(&store.database) };
        Self { snapshot: database.snapshot(), store, fills_cache: true }
    }

    /// For a scan of the whole store, which would evict the blocks that clients use.
    pub(crate) fn without_caching(self) -> Self {
        Self { fills_cache: false, ..self }
    }

    fn create_read_options(&self) -> ReadOptions {
        let mut options = ReadOptions::default();
        options.set_snapshot(&self.snapshot);
        options.fill_cache(self.fills_cache);
        options
    }
}

impl StoreReader for Snapshot {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.store.read_value(key, &self.create_read_options())
    }

    fn scan_range(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor) -> io::Result<()> {
        self.store.read_range(start, end, self.create_read_options(), visit)
    }
}

fn remove_file_if_present(path: &Path) -> io::Result<()> {
    match std::fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Allocates in steps, so that a nearly full disk yields as much as it has.
fn allocate_reserve(path: &Path) -> io::Result<()> {
    let file = std::fs::File::create(path)?;
    for step in 0..RESERVE_STEP_COUNT {
        fallocate(&file, FallocateFlags::empty(), step * RESERVE_STEP_BYTES, RESERVE_STEP_BYTES)?;
    }
    Ok(())
}

/// RocksDB reports ENOSPC and EDQUOT only in the text of its errors.
fn convert_error(error: rocksdb::Error) -> io::Error {
    let is_full =
        ["No space left", QUOTA_ERROR_TEXT].iter().any(|text| error.as_ref().contains(text));
    io::Error::new(if is_full { io::ErrorKind::StorageFull } else { io::ErrorKind::Other }, error)
}

#[cfg(test)]
mod tests {
    use std::ops::ControlFlow;

    use super::*;

    fn write_pairs(store: &Store, pairs: &[(&str, Option<&str>)]) {
        let writes = pairs.iter().map(|(key, value)| (key.as_bytes(), value.map(str::as_bytes)));
        store.write_atomically(writes).unwrap();
    }

    fn scan_text(store: &dyn StoreReader, start: &str, end: &str) -> String {
        let mut text = Vec::new();
        let mut visit = |key: &[u8], value: &[u8]| {
            text.extend([key, value].concat());
            ControlFlow::Continue(())
        };
        store.scan_range(start.as_bytes(), end.as_bytes(), &mut visit).unwrap();
        String::from_utf8(text).unwrap()
    }

    #[test]
    fn snapshot_is_unaffected_by_later_checkpoints_and_compaction() {
        let directory = tempfile::tempdir().unwrap();
        let store = Arc::new(Store::create(directory.path()).unwrap());
        write_pairs(&store, &[("a", Some("1")), ("b", Some("2")), ("c", Some("3"))]);
        let snapshot = Snapshot::new(store.clone());
        write_pairs(&store, &[("a", None), ("b", Some("4"))]);
        write_pairs(&store, &[("d", Some("5"))]);
        store.database.compact_range(None::<&[u8]>, None::<&[u8]>);
        assert_eq!(scan_text(&snapshot, "a", "z"), "a1b2c3");
        assert_eq!(snapshot.get_value(b"d").unwrap(), None);
        assert_eq!(scan_text(&*store, "a", "d"), "b4c3");
        let values = store.get_values([&b"d"[..], b"a", b"b"].into_iter());
        let values: Vec<_> =
            values.iter().map(|value| value.as_ref().unwrap().as_deref()).collect();
        assert_eq!(values, [Some(&b"5"[..]), None, Some(b"4")]);
    }

    #[test]
    fn cache_only_lookup_has_no_answer_for_an_uncached_block() {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::create(directory.path()).unwrap();
        write_pairs(&store, &[("a", Some("1")), ("c", Some("2")), ("e", Some("3"))]);
        write_pairs(&store, &[("a", Some("4")), ("e", None)]);
        store.database.compact_range(None::<&[u8]>, None::<&[u8]>);
        write_pairs(&store, &[("a", Some("5")), ("c", None)]);
        drop(store);
        let store = Store::open(directory.path(), 1 << 20).unwrap();
        let find_value = |key: &str| {
            store.find_cached_value(key.as_bytes()).map(|value| value.map(|bytes| bytes.to_vec()))
        };
        assert_eq!([find_value("a"), find_value("c")], [None, None]);
        store.get_value(b"a").unwrap();
        assert_eq!(find_value("a"), Some(Some(b"5".to_vec())));
        assert_eq!([find_value("c"), find_value("z")], [Some(None), Some(None)]);
        // Ingestion caches a file's first and last block, so these keys go into another.
        let (padding, new) = (Some(&*"x".repeat(8192)), Some("6"));
        write_pairs(&store, &[("0", padding), ("a", new), ("c", new), ("d", padding), ("e", new)]);
        assert_eq!([find_value("a"), find_value("c")], [None, None], "older blocks are cached");
    }

    /// Returns the path of the table file that has `key` as its first key.
    fn find_table(store: &Store, key: &str) -> PathBuf {
        let mut tables = store.database.live_files().unwrap().into_iter();
        let table = tables.find(|table| table.start_key.as_deref() == Some(key.as_bytes()));
        store.database.path().join(&table.unwrap().name[1..])
    }

    #[test]
    fn table_deleted_after_a_failed_manifest_fsync_is_restored_from_the_staging_file() {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::create(directory.path()).unwrap();
        write_pairs(&store, &[("a", Some("1"))]);
        write_pairs(&store, &[("b", Some("2"))]);
        let (table_path, staging_path) = (find_table(&store, "b"), store.staging_path.clone());
        store.stage_writes([(&b"b"[..], Some(&b"3"[..]))].into_iter()).unwrap();
        drop(store);
        let saved_path = directory.path().join("saved");
        std::fs::rename(&table_path, &saved_path).unwrap();
        assert!(Store::open(directory.path(), 1 << 20).is_err(), "another file was staged");
        assert!(!table_path.exists());
        std::fs::rename(saved_path, staging_path).unwrap();
        assert_eq!(scan_text(&Store::open(directory.path(), 1 << 20).unwrap(), "a", "z"), "a1b2");
    }

    #[test]
    fn staging_file_left_by_a_crash_does_not_overwrite_a_table_file() {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::create(directory.path()).unwrap();
        write_pairs(&store, &[("a", Some("1"))]);
        std::fs::hard_link(find_table(&store, "a"), &store.staging_path).unwrap();
        write_pairs(&store, &[("b", Some("2"))]);
        drop(store);
        assert_eq!(scan_text(&Store::open(directory.path(), 1 << 20).unwrap(), "a", "z"), "a1b2");
    }
}
