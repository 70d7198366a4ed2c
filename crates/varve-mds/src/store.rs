//! The stores: one RocksDB, written only by ingesting one sorted file per checkpoint.
//!
//! Ingestion is atomic and durable, so RocksDB needs no WAL. Only if a damaged table prevents the
//! ingestion does a checkpoint go through the memtable.
//!
//! A write that fails for 10 s on a disk with space stops the server. While too many checkpoint files
//! of a store await compaction, its next checkpoint waits, which slows clients and keeps reads fast.
//!
//! If an ingestion fails, its file stays as `store/*.staging`. Do not delete it: the next start
//! restores it if RocksDB's manifest names it.

mod archived_log;
#[cfg(test)]
mod damage_tests;
mod database;
mod jobs;
mod manifest;
mod memory;
mod options;
mod recovery;
mod retained_tables;
mod snapshot;
mod table_files;
mod uncached;
mod workers;
mod writer;

use std::borrow::Cow;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rocksdb::properties::{
    NUM_IMMUTABLE_MEM_TABLE, NUM_RUNNING_FLUSHES, TOTAL_SST_FILES_SIZE, num_files_at_level,
};
use rocksdb::{
    BoundColumnFamily, CStrLike, DBPinnableSlice, FlushOptions, IngestExternalFileOptions,
    SstFileWriter, WriteBatch,
};
use rustix::fs::{MemfdFlags, memfd_create};
use varve_core::{ScanVisitor, StoreReader};
use varve_host::{LostRanges, StoreId};

pub(crate) use self::database::Database;

pub(crate) use self::jobs::{ShardHook, Worker};
pub(crate) use self::options::start_compaction_threads;
pub(crate) use self::recovery::open_or_replace_database;
use self::snapshot::RawReader;
pub(crate) use self::snapshot::Snapshot;
pub(crate) use self::workers::{StoreWorkers, complete_cached_reads};

/// Bounds the free space that one step of [`Store::compact_tables`] needs.
const MANUAL_COMPACTION_BYTES: u64 = 128 << 20;
/// A flush that is neither finished nor running for this long has failed.
const FLUSH_START_TIMEOUT: Duration = Duration::from_millis(200);
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The store of one replica.
pub(crate) struct Store {
    database: Arc<Database>,
    pub(crate) id: StoreId,
    family_name: String,
    /// Loaded at the first read, which follows the last write of a copy.
    lost_ranges: OnceLock<LostRanges>,
    /// A partial checkpoint has outdated `lost_ranges`, so each read loads them.
    has_changed_lost_ranges: AtomicBool,
}

impl Store {
    fn get_family(&self) -> io::Result<Arc<BoundColumnFamily<'_>>> {
        self.database.hook.get().into_iter().flatten().for_each(|hook| hook());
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
        self.write_table(&self.get_staging_path(), writes)
    }

    /// Returns the table file for `writes`. It is built in memory, so no disk can have damaged it.
    fn encode_table<'a>(
        &self,
        writes: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) -> io::Result<Bytes> {
        let file = memfd_create("table", MemfdFlags::CLOEXEC)?;
        // RocksDB accepts only a path.
        let path = PathBuf::from(format!("/proc/self/fd/{}", file.as_raw_fd()));
        self.write_table(&path, writes)?;
        Ok(std::fs::read(path)?.into())
    }

    fn write_table<'a>(
        &self,
        path: &Path,
        writes: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) -> io::Result<()> {
        let mut writer = SstFileWriter::create(&self.database.options);
        writer.open(path).map_err(convert_error)?;
        for (key, value) in writes {
            match value {
                Some(value) => writer.put(key, value),
                None => writer.delete(key),
            }
            .map_err(convert_error)?;
        }
        writer.finish().map_err(convert_error)
    }

    /// `table` is from [`Self::encode_table`], on any server.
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
        rocksdb
            .ingest_external_file_cf_opts(&self.get_family()?, &options, paths)
            .map_err(convert_error)
    }

    /// Applies `writes` atomically, and durably once [`Self::flush_memtable`] has succeeded. Unlike an
    /// ingestion, which searches the existing tables for overlap, this reads none of them.
    fn write_to_memtable<'a>(
        &self,
        writes: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) -> io::Result<()> {
        let (rocksdb, family) = (&self.database.rocksdb, self.get_family()?);
        let mut batch = WriteBatch::default();
        for (key, value) in writes {
            match value {
                Some(value) => batch.put_cf(&family, key, value),
                None => batch.delete_cf(&family, key),
            }
        }
        rocksdb.write_without_wal(batch).map_err(convert_error)
    }

    /// Without `paranoid_checks`, RocksDB neither reports nor repeats a flush that has failed, and
    /// its own wait for that flush never ends. After an error, repeat only this step: an ingestion
    /// would also wait for the memtable.
    fn flush_memtable(&self) -> io::Result<()> {
        let mut options = FlushOptions::default();
        options.set_wait(false);
        self.database.rocksdb.flush_cf_opt(&self.get_family()?, &options).map_err(convert_error)?;
        let mut deadline = Instant::now() + FLUSH_START_TIMEOUT;
        while self.read_property(NUM_IMMUTABLE_MEM_TABLE) != Some(0) {
            if self.read_property(NUM_RUNNING_FLUSHES).is_some_and(|count| count > 0) {
                deadline = Instant::now() + FLUSH_START_TIMEOUT;
            } else if Instant::now() >= deadline {
                return Err(io::Error::other(
                    "a memtable flush has failed; the store's LOG file has the cause",
                ));
            }
            std::thread::sleep(FLUSH_POLL_INTERVAL);
        }
        Ok(())
    }

    /// Merges all tables into the last level, which frees the space of deleted keys.
    fn compact_tables(&self) -> io::Result<()> {
        self.set_option("max_compaction_bytes", MANUAL_COMPACTION_BYTES)?;
        self.database.rocksdb.compact_range_cf(&self.get_family()?, None::<&[u8]>, None::<&[u8]>);
        self.set_option("max_compaction_bytes", options::MAX_COMPACTION_BYTES)
    }

    /// The setting lasts until the database is closed.
    fn set_option(&self, name: &str, value: impl ToString) -> io::Result<()> {
        let options = [(name, &*value.to_string())];
        self.database.rocksdb.set_options_cf(&self.get_family()?, &options).map_err(convert_error)
    }

    fn find_cached_lost_ranges(&self) -> Option<&LostRanges> {
        self.lost_ranges.get().filter(|_| !self.has_changed_lost_ranges.load(Relaxed))
    }

    fn get_lost_ranges(&self) -> io::Result<Cow<'_, LostRanges>> {
        if let Some(lost_ranges) = self.find_cached_lost_ranges() {
            return Ok(Cow::Borrowed(lost_ranges));
        }
        let lost_ranges = LostRanges::read_from_store(&RawReader::new(self))?;
        self.lost_ranges.get_or_init(|| lost_ranges.clone());
        Ok(Cow::Owned(lost_ranges))
    }

    /// Returns the `value` that was read for `key`, unless it may be absent because it was lost.
    fn check_value<T>(&self, key: &[u8], value: Option<T>) -> io::Result<Option<T>> {
        let lost_ranges = self.get_lost_ranges()?;
        if value.is_none() {
            lost_ranges.check_absent_key(key)?;
        }
        Ok(value)
    }

    /// Looks up all `keys` together, which shares the work per table file among them.
    pub(crate) fn get_values<'a>(
        &self,
        keys: impl Iterator<Item = &'a [u8]> + Clone,
    ) -> io::Result<Vec<Option<DBPinnableSlice<'_>>>> {
        let values =
            self.database.rocksdb.batched_multi_get_cf(&self.get_family()?, keys.clone(), false);
        keys.zip(values)
            .map(|(key, value)| self.check_value(key, value.map_err(convert_error)?))
            .collect()
    }

    /// Looks up `key` without I/O. Returns `None` if that does not show its value or its absence.
    pub(crate) fn find_cached_value(&self, key: &[u8]) -> Option<Option<DBPinnableSlice<'_>>> {
        let Database { rocksdb, cache_only_options, .. } = &*self.database;
        let result = rocksdb.get_pinned_cf_opt(&self.get_family().ok()?, key, cache_only_options);
        // RocksDB may report an uncached block as an empty value. A full read repeats any error.
        result.ok().filter(|value| match value {
            Some(bytes) => !bytes.is_empty(),
            None => self.find_cached_lost_ranges().is_some_and(LostRanges::is_empty),
        })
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
}

impl StoreReader for Store {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.check_value(key, RawReader::new(self).get_value(key)?)
    }

    fn scan_range(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor) -> io::Result<()> {
        self.get_lost_ranges()?.scan_range(&RawReader::new(self), start, end, visit)
    }
}

fn remove_file_if_present(path: &Path) -> io::Result<()> {
    match std::fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

fn convert_error(error: rocksdb::Error) -> io::Error {
    let kind = match error.kind() {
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
    fn unmerged_file_count_of_a_database_does_not_grow_with_its_store_count() {
        let directory = tempfile::tempdir().unwrap();
        let database = create_store(directory.path()).database;
        for shard in (0..12).map(ShardId) {
            let store = database.create_store(StoreId { shard, ..STORE }).unwrap();
            while store.get_unmerged_file_count() < 3 {
                write_pairs(&store, &[("key", Some("value"))]);
            }
        }
        assert_eq!(database.get_max_unmerged_file_count(), 3);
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
        let result = open_store(directory.path(), 1 << 20).unwrap().get_value(b"b");
        assert!(result.is_err(), "another file was staged: {result:?}");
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
