//! The stores: one RocksDB, written only by ingesting one sorted file per checkpoint.
//!
//! Ingestion is atomic and durable, so RocksDB needs neither its WAL nor a memtable.

mod database;
mod jobs;
mod memory;
mod options;
mod workers;

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rocksdb::properties::{BACKGROUND_ERRORS, TOTAL_SST_FILES_SIZE, num_files_at_level};
use rocksdb::{
    BoundColumnFamily, CStrLike, DBPinnableSlice, IngestExternalFileOptions, ReadOptions,
    SnapshotWithThreadMode, SstFileWriter,
};
use varve_core::{ScanVisitor, StoreReader};
use varve_host::StoreId;

pub(crate) use self::database::Database;
use self::database::RocksDb;
pub use self::jobs::ReopenRequired;
pub(crate) use self::jobs::{ShardHook, Worker, describe_failure};
pub(crate) use self::options::start_compaction_threads;
pub(crate) use self::workers::{StoreWorkers, complete_cached_reads};

const QUOTA_ERROR_TEXT: &str = "quota exceeded";

/// The store of one replica.
pub(crate) struct Store {
    database: Arc<Database>,
    pub(crate) id: StoreId,
    family_name: String,
}

impl Store {
    fn get_family(&self) -> io::Result<Arc<BoundColumnFamily<'_>>> {
        self.database.rocksdb.cf_handle(&self.family_name).ok_or_else(|| {
            io::Error::new(io::ErrorKind::NotFound, format!("{} does not exist", self.id))
        })
    }

    fn get_staging_path(&self) -> PathBuf {
        self.database.get_staging_path(&self.family_name)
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
        remove_file_if_present(&self.get_staging_path())?;
        let mut writer = SstFileWriter::create(&self.database.options);
        writer.open(self.get_staging_path()).map_err(convert_error)?;
        for (key, value) in writes {
            match value {
                Some(value) => writer.put(key, value),
                None => writer.delete(key),
            }
            .map_err(convert_error)?;
        }
        writer.finish().map_err(convert_error)
    }

    /// `table` is the staging file of another server's checkpoint.
    fn stage_table(&self, table: &[u8]) -> io::Result<()> {
        remove_file_if_present(&self.get_staging_path())?;
        let mut file = File::create_new(self.get_staging_path())?;
        for chunk in table.chunks(options::SYNC_BYTES as usize) {
            file.write_all(chunk)?;
            file.sync_data()?;
        }
        Ok(())
    }

    /// After a failure, repeat only this step: the next start may need the same staging file.
    fn ingest_staged_writes(&self) -> io::Result<()> {
        let rocksdb = &self.database.rocksdb;
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        // While a snapshot exists, the file gets a sequence number above 0. Compaction takes a
        // snapshot at sequence number 0 for no snapshot, and drops the keys that it should see.
        let _snapshot = rocksdb.snapshot();
        let paths = vec![self.get_staging_path()];
        rocksdb.ingest_external_file_cf_opts(&self.get_family()?, &options, paths).map_err(
            |error| {
                // After EDQUOT in a compaction, unlike ENOSPC, RocksDB refuses writes until it is
                // reopened. The error must therefore stop the server instead of being retried.
                let error_count = rocksdb.property_int_value(BACKGROUND_ERRORS);
                if error.as_ref().contains(QUOTA_ERROR_TEXT) && matches!(error_count, Ok(Some(1..)))
                {
                    io::Error::new(io::ErrorKind::QuotaExceeded, error)
                } else {
                    convert_error(error)
                }
            },
        )
    }

    /// Looks up all `keys` together, which shares the work per table file among them.
    pub(crate) fn get_values<'a>(
        &self,
        keys: impl Iterator<Item = &'a [u8]>,
    ) -> io::Result<Vec<Option<DBPinnableSlice<'_>>>> {
        let values = self.database.rocksdb.batched_multi_get_cf(&self.get_family()?, keys, false);
        values.into_iter().map(|value| value.map_err(convert_error)).collect()
    }

    /// Looks up `key` without I/O. Returns `None` if that does not show its value or its absence.
    pub(crate) fn find_cached_value(&self, key: &[u8]) -> Option<Option<DBPinnableSlice<'_>>> {
        let Database { rocksdb, cache_only_options, .. } = &*self.database;
        let result = rocksdb.get_pinned_cf_opt(&self.get_family().ok()?, key, cache_only_options);
        // RocksDB may report an uncached block as an empty value. A full read repeats any error.
        result.ok().filter(|value| value.as_ref().is_none_or(|bytes| !bytes.is_empty()))
    }

    fn read_property(&self, name: impl CStrLike) -> Option<u64> {
        self.database.rocksdb.property_int_value_cf(&self.get_family().ok()?, name).ok()?
    }

    /// Returns the count of checkpoint files that compaction has not merged yet.
    pub(crate) fn get_unmerged_file_count(&self) -> u64 {
        self.read_property(num_files_at_level(0)).unwrap_or(0)
    }

    pub(crate) fn get_file_bytes(&self) -> u64 {
        self.read_property(TOTAL_SST_FILES_SIZE).unwrap_or(0)
    }

    fn read_value(&self, key: &[u8], options: &ReadOptions) -> io::Result<Option<Vec<u8>>> {
        self.database.rocksdb.get_cf_opt(&self.get_family()?, key, options).map_err(convert_error)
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
        let family = self.get_family()?;
        let mut iterator = self.database.rocksdb.raw_iterator_cf_opt(&family, options);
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

type DatabaseSnapshot<'a> = SnapshotWithThreadMode<'a, RocksDb>;

self_cell::self_cell!(
    struct StoreSnapshot {
        owner: Arc<Store>,
        #[covariant]
        dependent: DatabaseSnapshot,
    }
);

/// The contents of a store at one instant.
pub(crate) struct Snapshot {
    cell: StoreSnapshot,
    fills_cache: bool,
}

impl Snapshot {
    pub(crate) fn new(store: Arc<Store>) -> Self {
        let cell = StoreSnapshot::new(store, |store| store.database.rocksdb.snapshot());
        Self { cell, fills_cache: true }
    }

    /// For a scan of the whole store, which would evict the blocks that clients use.
    pub(crate) fn without_caching(self) -> Self {
        Self { fills_cache: false, ..self }
    }

    fn get_store(&self) -> &Store {
        self.cell.borrow_owner()
    }

    fn create_read_options(&self) -> ReadOptions {
        let mut options = ReadOptions::default();
        options.set_snapshot(self.cell.borrow_dependent());
        options.fill_cache(self.fills_cache);
        options
    }
}

impl StoreReader for Snapshot {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.get_store().read_value(key, &self.create_read_options())
    }

    fn scan_range(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor) -> io::Result<()> {
        self.get_store().read_range(start, end, self.create_read_options(), visit)
    }
}

fn remove_file_if_present(path: &Path) -> io::Result<()> {
    match std::fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// RocksDB reports ENOSPC and EDQUOT only in the text of its errors.
fn convert_error(error: rocksdb::Error) -> io::Error {
    let is_full =
        ["No space left", QUOTA_ERROR_TEXT].iter().any(|text| error.as_ref().contains(text));
    let kind = match error.kind() {
        _ if is_full => io::ErrorKind::StorageFull,
        rocksdb::ErrorKind::Corruption => io::ErrorKind::InvalidData,
        _ => io::ErrorKind::Other,
    };
    io::Error::new(kind, error)
}

#[cfg(test)]
mod tests {
    use std::ops::ControlFlow;

    use varve_proto::{MetadataServerId, ShardId, StoreGeneration};

    use super::*;

    const STORE: StoreId = StoreId { shard: ShardId(0), generation: StoreGeneration(0) };

    pub(super) fn create_store(directory: &Path) -> Store {
        Database::create(directory, MetadataServerId(0)).unwrap().get_store(STORE)
    }

    pub(super) fn open_store(directory: &Path, cache_bytes: usize) -> anyhow::Result<Store> {
        Ok(Database::open(directory, MetadataServerId(0), cache_bytes)?.get_store(STORE))
    }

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
        let store = Arc::new(create_store(directory.path()));
        write_pairs(&store, &[("a", Some("1")), ("b", Some("2")), ("c", Some("3"))]);
        let snapshot = Snapshot::new(store.clone());
        write_pairs(&store, &[("a", None), ("b", Some("4"))]);
        write_pairs(&store, &[("d", Some("5"))]);
        store.database.rocksdb.compact_range(None::<&[u8]>, None::<&[u8]>);
        assert_eq!(scan_text(&snapshot, "a", "z"), "a1b2c3");
        assert_eq!(snapshot.get_value(b"d").unwrap(), None);
        assert_eq!(scan_text(&*store, "a", "d"), "b4c3");
        let values = store.get_values([&b"d"[..], b"a", b"b"].into_iter()).unwrap();
        let values: Vec<_> = values.iter().map(|value| value.as_deref()).collect();
        assert_eq!(values, [Some(&b"5"[..]), None, Some(b"4")]);
    }

    #[test]
    fn cache_only_lookup_has_no_answer_for_an_uncached_block() {
        let directory = tempfile::tempdir().unwrap();
        let store = create_store(directory.path());
        write_pairs(&store, &[("a", Some("1")), ("c", Some("2")), ("e", Some("3"))]);
        write_pairs(&store, &[("a", Some("4")), ("e", None)]);
        store.database.rocksdb.compact_range(None::<&[u8]>, None::<&[u8]>);
        write_pairs(&store, &[("a", Some("5")), ("c", None)]);
        drop(store);
        let store = open_store(directory.path(), 1 << 20).unwrap();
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
        let mut tables = store.database.rocksdb.live_files().unwrap().into_iter();
        let table = tables.find(|table| table.start_key.as_deref() == Some(key.as_bytes()));
        store.database.rocksdb.path().join(&table.unwrap().name[1..])
    }

    #[test]
    fn table_deleted_after_a_failed_manifest_fsync_is_restored_from_the_staging_file() {
        let directory = tempfile::tempdir().unwrap();
        let store = create_store(directory.path());
        write_pairs(&store, &[("a", Some("1"))]);
        write_pairs(&store, &[("b", Some("2"))]);
        let (table_path, staging_path) = (find_table(&store, "b"), store.get_staging_path());
        store.stage_writes([(&b"b"[..], Some(&b"3"[..]))].into_iter()).unwrap();
        drop(store);
        let saved_path = directory.path().join("saved");
        std::fs::rename(&table_path, &saved_path).unwrap();
        assert!(open_store(directory.path(), 1 << 20).is_err(), "another file was staged");
        assert!(!table_path.exists());
        std::fs::rename(saved_path, staging_path).unwrap();
        assert_eq!(scan_text(&open_store(directory.path(), 1 << 20).unwrap(), "a", "z"), "a1b2");
    }

    #[test]
    fn staging_file_left_by_a_crash_does_not_overwrite_a_table_file() {
        let directory = tempfile::tempdir().unwrap();
        let store = create_store(directory.path());
        write_pairs(&store, &[("a", Some("1"))]);
        std::fs::hard_link(find_table(&store, "a"), store.get_staging_path()).unwrap();
        write_pairs(&store, &[("b", Some("2"))]);
        drop(store);
        assert_eq!(scan_text(&open_store(directory.path(), 1 << 20).unwrap(), "a", "z"), "a1b2");
    }
}
