//! Writes checkpoints and copies to the stores, and tells a full disk from other failures.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;
use varve_core::{StartError, WriteBatch};
use varve_host::{
    COPY_PROGRESS_KEY, CheckpointSource, CopyWrites, JobResult, RetainedTable, StoreId,
    WriteFailure,
};
use varve_log::server_directory::count_free_bytes;

use super::{Database, Store, remove_file_if_present};
use crate::panics::contain_panic;
use crate::recovery::replay_log;

/// Each unmerged file costs every read a filter probe. Above this count a checkpoint waits, and
/// the state machine in turn slows its clients.
const MAX_UNMERGED_FILE_COUNT: u64 = 32;
/// Bounds that wait, because the compaction may be failing.
const COMPACTION_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// A write that fails for this long on a disk with space stops the server. RocksDB itself takes up
/// to 5 s to notice that a full disk has space again.
const WRITE_ERROR_TIMEOUT: Duration = Duration::from_secs(10);
/// A disk without this much space is full. It is what RocksDB needs to resume, and exceeds a table.
const PROBE_BYTES: u64 = 64 << 20;
const PROBE_FILE_NAME: &str = "space-probe";

pub(super) struct StoreWriter {
    database: Arc<Database>,
    uncompacted_stores: Mutex<FxHashSet<StoreId>>,
    failed_compaction_count: AtomicU64,
    is_stopping: AtomicBool,
}

impl StoreWriter {
    pub(super) fn new(database: Arc<Database>) -> Self {
        Self {
            database,
            uncompacted_stores: Mutex::default(),
            failed_compaction_count: AtomicU64::new(0),
            is_stopping: AtomicBool::new(false),
        }
    }

    /// Ends all waits and compactions.
    pub(super) fn stop_work(&self) {
        self.is_stopping.store(true, Relaxed);
        self.database.rocksdb.cancel_all_background_work(false);
    }

    pub(super) fn stop_compaction(&self, store: &Store) -> io::Result<()> {
        self.uncompacted_stores.lock().insert(store.id);
        store.set_option("disable_auto_compactions", true)
    }

    /// Reports the compactions that have failed since the last call.
    pub(super) fn check_compactions(&self) -> Option<JobResult> {
        let count = self.database.count_failed_compactions();
        (self.failed_compaction_count.fetch_max(count, Relaxed) < count).then(|| {
            let mut suspects = self.database.list_stores();
            suspects
                .sort_by_cached_key(|&id| self.database.get_store(id).get_unmerged_file_count());
            suspects.reverse();
            JobResult::CompactionFailed { suspects }
        })
    }

    pub(super) fn write_checkpoint(
        &self,
        store: &Store,
        source: CheckpointSource,
        retained: Option<RetainedTable>,
    ) -> Result<JobResult, WriteFailure> {
        let deadline = Instant::now() + COMPACTION_TIMEOUT;
        while store.get_unmerged_file_count() > MAX_UNMERGED_FILE_COUNT
            && Instant::now() < deadline
            && !self.uncompacted_stores.lock().contains(&store.id)
            && self.wait_unless_stopping()
        {}
        let retained_tables = &self.database.retained_tables;
        let stage_table = |table: &Bytes| {
            store.stage_table(table)?;
            retained.map_or(Ok(()), |it| {
                retained_tables.link_table(it, &store.get_staging_path(), table)
            })
        };
        // Returns the table if `is_exported`.
        let stage_writes = |writes: &WriteBatch, is_exported: bool| {
            if !is_exported && retained.is_none() {
                return store.stage_writes(writes.iter()).map(|()| None);
            }
            let table = store.encode_table(writes.iter())?;
            stage_table(&table).map(|()| is_exported.then_some(table))
        };
        let stage_replay = |create_writes: &dyn Fn() -> Result<WriteBatch, StartError>| {
            let result =
                contain_panic(create_writes).and_then(|it| it.map_err(|error| error.to_string()));
            let writes = result.map_err(WriteFailure::Replay)?;
            self.write_unless_full(store, || stage_writes(&writes, false).map(drop))
                .map(|()| writes)
        };
        let (mut result, mut table) = (None, None);
        let writes = match source {
            CheckpointSource::Leader { checkpoint, is_shipped } => {
                let writes = checkpoint.encode_writes();
                self.write_when_space_permits(store, || {
                    table = stage_writes(&writes, is_shipped)?;
                    Ok(())
                })?;
                result = Some(checkpoint.complete());
                Some(writes)
            }
            CheckpointSource::Table(table) => {
                self.write_unless_full(store, || stage_table(&table))?;
                None
            }
            CheckpointSource::Replay(log) => Some(stage_replay(&|| {
                Ok(replay_log(&log, store)?.into_checkpoint(store)?.encode_writes())
            })?),
            CheckpointSource::PartialReplay(log) => {
                store.has_changed_lost_ranges.store(true, Relaxed);
                Some(stage_replay(&|| log.create_partial_checkpoint(store))?)
            }
        };
        self.ingest_table(store, writes.as_ref()).inspect_err(|_| {
            retained.into_iter().for_each(|it| retained_tables.delete_table(it))
        })?;
        Ok(JobResult::Written { store: store.id, result, table })
    }

    pub(super) fn write_copy(
        &self,
        id: StoreId,
        writes: &CopyWrites,
    ) -> Result<JobResult, WriteFailure> {
        let pairs =
            writes.decode_pairs().map_err(|it| WriteFailure::TableRefused(it.to_string()))?;
        self.write_to_new_store(id, pairs.iter().map(|&[key, value]| (key, Some(value))))
    }

    pub(super) fn write_copy_progress(
        &self,
        id: StoreId,
        value: Option<&[u8]>,
    ) -> Result<JobResult, WriteFailure> {
        self.write_to_new_store(id, [(COPY_PROGRESS_KEY, value)].into_iter())
    }

    fn write_to_new_store<'a>(
        &self,
        id: StoreId,
        writes: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> + Clone,
    ) -> Result<JobResult, WriteFailure> {
        let store = &self.database.get_store(id);
        self.write_unless_full(store, || {
            self.database.create_store(id)?.stage_writes(writes.clone())
        })?;
        self.ingest_table(store, None)?;
        Ok(JobResult::Written { store: id, result: None, table: None })
    }

    /// Ingests the staging file. If damage prevents that, applies its `writes` where they are known.
    fn ingest_table(&self, store: &Store, writes: Option<&WriteBatch>) -> Result<(), WriteFailure> {
        let (mut refusal, mut is_in_memtable) = (Ok(()), false);
        self.write_when_space_permits(store, || {
            if !is_in_memtable {
                match (store.ingest_staged_writes(), writes) {
                    (Ok(()), _) => return Ok(()),
                    (Err(error), _) if self.is_disk_full(&error) => {
                        return Err(ErrorKind::StorageFull.into());
                    }
                    (Err(_), Some(writes)) => store.write_to_memtable(writes.iter())?,
                    (Err(error), None) => {
                        refusal = Err(WriteFailure::TableRefused(error.to_string()));
                        return Ok(());
                    }
                }
                is_in_memtable = true;
            }
            store.flush_memtable()
        })?;
        refusal
    }

    fn write_when_space_permits(
        &self,
        store: &Store,
        mut attempt_write: impl FnMut() -> io::Result<()>,
    ) -> Result<(), WriteFailure> {
        let mut is_waiting = false;
        loop {
            match self.write_unless_full(store, &mut attempt_write) {
                Err(WriteFailure::DiskFull) if self.wait_unless_stopping() => {}
                result => return result,
            }
            if !std::mem::replace(&mut is_waiting, true) {
                tracing::error!("the store's disk is full; the checkpoint waits");
            }
        }
    }

    fn write_unless_full(
        &self,
        store: &Store,
        mut attempt_write: impl FnMut() -> io::Result<()>,
    ) -> Result<(), WriteFailure> {
        let deadline = Instant::now() + WRITE_ERROR_TIMEOUT;
        while let Err(error) = attempt_write() {
            if self.is_disk_full(&error) {
                return Err(WriteFailure::DiskFull);
            }
            if error.kind() != ErrorKind::Other
                || Instant::now() >= deadline
                || !self.wait_unless_stopping()
            {
                return Err(WriteFailure::Fatal(format!("cannot write to {}: {error}", store.id)));
            }
        }
        Ok(())
    }

    /// RocksDB's errors have no error number, so after one of them the file system is asked.
    fn is_disk_full(&self, error: &io::Error) -> bool {
        let probe_space = || {
            let path = self.database.rocksdb.path().join(PROBE_FILE_NAME);
            let file = File::create(&path)?;
            remove_file_if_present(&path)?;
            // Unlike an allocation, this takes no space from other writes, but it misses quotas.
            let volume = rustix::fs::fstatvfs(&file)?;
            if count_free_bytes(&volume) < PROBE_BYTES {
                return Err(Errno::NOSPC.into());
            }
            io::Result::Ok(fallocate(&file, FallocateFlags::empty(), 0, PROBE_BYTES)?)
        };
        let is_full = |kind| matches!(kind, ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
        is_full(error.kind())
            || (error.kind() == ErrorKind::Other
                && probe_space().is_err_and(|it| is_full(it.kind())))
    }

    fn wait_unless_stopping(&self) -> bool {
        std::thread::sleep(RETRY_INTERVAL);
        !self.is_stopping.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;
    use std::sync::mpsc::{Receiver, channel};

    use varve_core::{StoreKey, StoreReader};
    use varve_log::compute_checksum;
    use varve_proto::InodeId;

    use super::*;
    use crate::store::retained_tables::RetainedTables;
    use crate::store::tests::create_store;

    const KEY: StoreKey = StoreKey::Queue(InodeId(1));
    const TEST_TIMEOUT: Duration = Duration::from_secs(60);

    #[test]
    fn damaged_retained_table_is_not_sent() {
        let directory = tempfile::tempdir().unwrap();
        let store = create_store(directory.path());
        let writer = StoreWriter::new(store.database.clone());
        let contents = store.encode_table([(&b"a"[..], Some(&b"1"[..]))].into_iter()).unwrap();
        let table =
            RetainedTable { store: store.id, base: Default::default(), end: Default::default() };
        let source = CheckpointSource::Table(contents.clone());
        writer.write_checkpoint(&store, source, Some(table)).unwrap();
        let tables = RetainedTables::open(directory.path()).unwrap();
        assert_eq!(tables.list_tables(), [table]);
        assert_eq!(tables.read_table(table).unwrap(), contents);
        let damaged_contents = [&[contents[0] ^ 1], &contents[1..]].concat();
        fs::write(tables.get_path(table, compute_checksum(&contents)), damaged_contents).unwrap();
        assert_eq!(tables.read_table(table).unwrap_err().kind(), ErrorKind::InvalidData);
    }

    /// Applies one write to a store without a staging file, whose ingestion therefore fails.
    fn start_checkpoint(
        writer: &Arc<StoreWriter>,
        store: &Arc<Store>,
    ) -> Receiver<Result<(), WriteFailure>> {
        let (sender, receiver) = channel();
        let (writer, store) = (writer.clone(), store.clone());
        std::thread::spawn(move || {
            let mut writes = WriteBatch::default();
            writes.push_write(&KEY, Some(&7u8));
            sender.send(writer.ingest_table(&store, Some(&writes)))
        });
        receiver
    }

    /// Creates or removes directories with the names of the next table files.
    fn set_table_creation_failing(directory: &Path, is_failing: bool) {
        for number in 0..200 {
            let path = directory.join(format!("{number:06}.sst"));
            let _ = if is_failing { fs::create_dir(path) } else { fs::remove_dir(path) };
        }
    }

    fn create_writer(directory: &Path) -> (Arc<StoreWriter>, Arc<Store>) {
        let store = create_store(directory);
        (StoreWriter::new(store.database.clone()).into(), store.into())
    }

    #[test]
    fn checkpoint_repeats_a_flush_that_has_failed() {
        let directory = tempfile::tempdir().unwrap();
        let (writer, store) = create_writer(directory.path());
        set_table_creation_failing(directory.path(), true);
        let result = start_checkpoint(&writer, &store);
        while store.database.count_failed_compactions() == 0 {
            assert!(result.recv_timeout(RETRY_INTERVAL).is_err(), "no flush has failed");
        }
        set_table_creation_failing(directory.path(), false);
        result.recv_timeout(TEST_TIMEOUT).unwrap().unwrap();
        assert_eq!(store.database.rocksdb.live_files().unwrap().len(), 1);
        assert_eq!(store.get_value(&KEY.encode()).unwrap().unwrap(), [7]);
    }

    #[test]
    fn checkpoint_whose_flushes_keep_failing_is_fatal_and_the_database_closes() {
        let directory = tempfile::tempdir().unwrap();
        let (writer, store) = create_writer(directory.path());
        set_table_creation_failing(directory.path(), true);
        let result = start_checkpoint(&writer, &store).recv_timeout(TEST_TIMEOUT).unwrap();
        assert!(matches!(result, Err(WriteFailure::Fatal(_))), "{result:?}");
        let (sender, receiver) = channel();
        std::thread::spawn(move || {
            writer.stop_work();
            drop((writer, store));
            sender.send(())
        });
        receiver.recv_timeout(TEST_TIMEOUT).unwrap();
    }

    #[test]
    fn checkpoint_through_the_memtable_does_not_wait_for_a_compaction_that_keeps_failing() {
        let directory = tempfile::tempdir().unwrap();
        let (writer, store) = create_writer(directory.path());
        let run_checkpoint =
            || start_checkpoint(&writer, &store).recv_timeout(TEST_TIMEOUT).unwrap().unwrap();
        run_checkpoint();
        let path =
            directory.path().join(&store.database.rocksdb.live_files().unwrap()[0].name[1..]);
        let mut table = fs::read(&path).unwrap();
        table[0] ^= 1;
        fs::write(path, table).unwrap();
        // RocksDB's defaults would stall at 20 unmerged files, and stop at 36.
        (0..40).for_each(|_| run_checkpoint());
        assert!(store.database.count_failed_compactions() > 0);
    }
}
