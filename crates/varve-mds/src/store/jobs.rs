//! The execution of the host's jobs, on the threads of [`StoreWorkers`](super::StoreWorkers).

use std::io;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use varve_core::{KeyRead, PageRead, StoreResult};
use varve_host::{
    ArchiveJob, CheckpointSource, ChunkRead, CopyId, CopyWrites, JobResult, Leadership, LogReplay,
    RejectedCopy, RetainedTable, ScrubRead, Shard, StoreId, StoreSummary, TableFileJob,
    WriteFailure,
};
use varve_replica::SegmentId;

use super::writer::StoreWriter;
use super::{Database, Snapshot, Store};
use crate::inbox::{Event, Inbox, LedShard};
use crate::metrics::Metrics;
use crate::panics::{contain_job_panic, contain_panic};
use crate::recovery::replay_log;
use crate::rejected_copy::save_copy;
use crate::system::{generate_random_number, read_clocks};

/// Prepares a replayed shard. Its result is dropped when the shard stops.
pub(crate) type ShardHook =
    Box<dyn Fn(&LedShard, &mut Shard) -> Result<Option<Box<dyn Send>>> + Send + Sync>;

pub(crate) struct Worker {
    pub(super) database: Arc<Database>,
    pub(super) writer: StoreWriter,
    inbox: Arc<Inbox>,
    metrics: Arc<Metrics>,
    prepare_shard: ShardHook,
}

impl Worker {
    pub(crate) fn new(
        database: Arc<Database>,
        inbox: Arc<Inbox>,
        metrics: Arc<Metrics>,
        prepare_shard: ShardHook,
    ) -> Self {
        Self { writer: StoreWriter::new(database.clone()), database, inbox, metrics, prepare_shard }
    }

    fn report_result(&self, result: JobResult) {
        self.inbox.push_event(result.into());
    }

    pub(super) fn start_shard(&self, leadership: Leadership, store: Arc<Store>, log: &LogReplay) {
        let id = store.id;
        let result = contain_panic(|| self.replay_shard(leadership, store, log));
        match result.and_then(|result| result.map_err(|error| format!("{error:#}"))) {
            Ok(event) => self.inbox.push_event(event),
            Err(cause) => {
                self.report_result(JobResult::StartFailed {
                    leadership,
                    store: id,
                    is_damage: false,
                    cause,
                });
            }
        }
    }

    fn replay_shard(
        &self,
        leadership: Leadership,
        store: Arc<Store>,
        log: &LogReplay,
    ) -> Result<Event> {
        let start_time = Instant::now();
        let incarnation = generate_random_number()?;
        let result = replay_log(log, &store)
            .and_then(|replay| LogReplay::start_shard(replay, read_clocks(), incarnation, &*store));
        let mut shard = match result {
            Ok(shard) => shard,
            Err(error) => {
                return Ok(JobResult::from_start_error(leadership, store.id, &error).into());
            }
        };
        tracing::info!(
            shard = %leadership.shard,
            replayed_bytes = log.count_bytes(),
            in_doubt_count = shard.get_state_machine().get_status().counters.in_doubt_at_start_count,
            milliseconds = start_time.elapsed().as_millis(),
            "replayed the update log"
        );
        let led = LedShard { leadership, store };
        let task = (self.prepare_shard)(&led, &mut shard)?;
        Ok(Event::ShardStarted { led, shard: Box::new(shard), task })
    }

    pub(super) fn read_keys(&self, leadership: Leadership, store: &Store, reads: &[KeyRead]) {
        let complete_read = |read: &KeyRead, value: Option<&[u8]>| match read.complete(value) {
            Ok(result) => JobResult::Read(leadership, result),
            Err(error) => {
                JobResult::from_read_error(leadership, store.id, read.create_failure(), &error)
            }
        };
        let result = contain_job_panic(|| {
            let values = store.get_values(reads.iter().map(KeyRead::get_key))?;
            let pairs = reads.iter().zip(values);
            io::Result::Ok(
                pairs.map(|(read, value)| complete_read(read, value.as_deref())).collect(),
            )
        });
        match (result, reads) {
            (Ok(Ok(results)), _) => self.inbox.push_event(Event::JobResults(results)),
            (Ok(Err(error)), [read]) => {
                let failure = read.create_failure();
                self.report_result(JobResult::from_read_error(
                    leadership, store.id, failure, &error,
                ));
            }
            (Err(cause), [read]) => self.fail_read(leadership, read.create_failure(), &cause),
            // Only the reads of damaged keys may fail.
            _ => reads.chunks(1).for_each(|read| self.read_keys(leadership, store, read)),
        }
    }

    pub(super) fn read_page(&self, leadership: Leadership, page: PageRead, snapshot: &Snapshot) {
        let (store, failure) = (snapshot.get_store().id, page.create_failure());
        self.report_result(match contain_job_panic(|| page.execute(snapshot)) {
            Ok(Ok(result)) => JobResult::Read(leadership, result),
            Ok(Err(error)) => JobResult::from_read_error(leadership, store, failure, &error),
            Err(cause) => return self.fail_read(leadership, failure, &cause),
        });
    }

    /// Unlike damage, a panic would repeat on another replica, so the shard stays here.
    fn fail_read(&self, leadership: Leadership, failure: StoreResult, cause: &str) {
        tracing::error!(shard = %leadership.shard, "a read gives EIO: {cause}");
        self.report_result(JobResult::Read(leadership, failure));
    }

    pub(super) fn write_checkpoint(
        &self,
        store: &Store,
        source: CheckpointSource,
        retained: Option<RetainedTable>,
    ) {
        let start_time = Instant::now();
        let result = contain_write_panic(|| self.writer.write_checkpoint(store, source, retained));
        if let (Err(WriteFailure::Panic(_)), Some(table)) = (&result, retained) {
            self.database.retained_tables.delete_table(table);
        }
        if result.is_ok() {
            self.metrics.checkpoint_seconds.observe(start_time.elapsed().as_secs_f64());
        }
        if let Err(error) = self.database.delete_obsolete_files() {
            tracing::error!(%error, "cannot delete obsolete table files");
        }
        self.report_write(store.id, result);
        self.writer.check_compactions().into_iter().for_each(|result| self.report_result(result));
    }

    fn report_write(&self, store: StoreId, result: Result<JobResult, WriteFailure>) {
        self.report_result(
            result.unwrap_or_else(|failure| JobResult::WriteFailed { store, failure }),
        );
    }

    pub(super) fn read_copy(&self, copy: CopyId, read: &ChunkRead, snapshot: &Snapshot) {
        let chunk = contain_job_panic(|| read.execute(&snapshot.get_raw_reader()))
            .unwrap_or_else(|cause| read.create_failure(cause));
        self.report_result(JobResult::CopyRead { copy, store: snapshot.get_store().id, chunk });
    }

    pub(super) fn read_table(&self, copy: CopyId, table: RetainedTable) {
        let result = contain_io_panic(|| self.database.retained_tables.read_table(table))
            .inspect_err(|error| tracing::warn!(%error, "cannot read {table:?}"));
        self.report_result(JobResult::TableRead { copy, table, contents: result.ok() });
    }

    pub(super) fn write_copy_progress(&self, store: StoreId, value: Option<&[u8]>) {
        self.report_write(
            store,
            contain_write_panic(|| self.writer.write_copy_progress(store, value)),
        );
    }

    pub(super) fn write_copy(&self, store: StoreId, writes: &CopyWrites) {
        self.report_write(store, contain_write_panic(|| self.writer.write_copy(store, writes)));
    }

    pub(super) fn run_archive_job(&self, id: SegmentId, job: ArchiveJob) {
        let log = &self.database.archived_log;
        let log_error = |error: &std::io::Error| {
            tracing::warn!(%error, "cannot access {:?}", log.get_path(id));
        };
        match job {
            ArchiveJob::Write(batches) => {
                drop(log.write_segment(id, &batches).inspect_err(log_error))
            }
            ArchiveJob::Read => {
                let batches = contain_io_panic(|| log.read_segment(id)).inspect_err(log_error).ok();
                self.report_result(JobResult::SegmentRead(id, batches));
            }
            ArchiveJob::Delete => drop(log.delete_segment(id).inspect_err(log_error)),
        }
    }

    pub(super) fn scrub_store(&self, store: Arc<Store>, read: &ScrubRead) {
        let result = contain_io_panic(|| match read.bypasses_cache {
            true => {
                let result = if read.is_first() { store.drop_page_cache() } else { Ok(()) };
                result.and_then(|()| store.read_uncached(|reader| read.execute(reader)))
            }
            false => read.execute(&Snapshot::new(store.clone()).without_caching().get_raw_reader()),
        });
        let result = result.map_err(|error| error.to_string());
        self.report_result(JobResult::Scrubbed { store: store.id, result });
    }

    pub(super) fn run_table_file_job(&self, store: &Store, job: TableFileJob) {
        match job {
            TableFileJob::Check => {
                let damaged_file_ids = contain_io_panic(|| store.find_damaged_tables())
                    .unwrap_or_else(|error| {
                        tracing::warn!(%error, "cannot verify the tables of {}", store.id);
                        Vec::new()
                    });
                self.report_result(JobResult::TableFilesChecked {
                    store: store.id,
                    damaged_file_ids,
                });
                self.report_summary(store);
            }
            TableFileJob::Read { peer, location, max_bytes } => {
                let read_chunk =
                    || store.read_table_chunk(&location.file_id, location.offset, max_bytes);
                let chunk = contain_job_panic(read_chunk).unwrap_or_default();
                let shard = store.id.shard;
                self.report_result(JobResult::TableFileRead { peer, shard, location, chunk });
            }
            TableFileJob::Restore(contents) => match store.restore_table(&contents) {
                Ok(Some(path)) => {
                    tracing::info!("restored {path:?} from another replica");
                    self.report_summary(store);
                }
                Ok(None) => {}
                Err(error) => tracing::warn!(%error, "cannot restore a table of {}", store.id),
            },
        }
    }

    fn report_summary(&self, store: &Store) {
        if let Ok(summary) = StoreSummary::read_from_store(store) {
            self.report_result(JobResult::SummaryRead(store.id, summary));
        }
    }

    pub(super) fn measure_store(&self, store: &Store) {
        let byte_count = contain_job_panic(|| store.get_file_bytes()).unwrap_or(0);
        self.report_result(JobResult::StoreMeasured(store.id, byte_count));
    }

    pub(super) fn compact_store(&self, store: &Store) {
        if let Err(error) = contain_io_panic(|| store.compact_tables()) {
            tracing::warn!(%error, "cannot compact {}", store.id);
        }
        self.report_result(JobResult::Compacted);
    }

    pub(super) fn save_rejected_copy(&self, copy: &RejectedCopy) {
        let directory = self.database.rocksdb.path().parent().expect("it is a subdirectory");
        let result = contain_job_panic(|| save_copy(directory, &self.database, copy));
        let result = result.and_then(|result| {
            result.map(|path| format!("{path:?}")).map_err(|error| format!("{error:#}"))
        });
        self.report_result(JobResult::RejectedCopySaved(copy.store.shard, result));
    }

    pub(super) fn stop_compaction(&self, store: &Store) {
        if let Err(error) = self.writer.stop_compaction(store) {
            tracing::error!(%error, "cannot stop the compaction of {}", store.id);
        }
    }

    pub(super) fn delete_store(&self, store: &Store) {
        if let Err(error) = self.database.delete_store(store) {
            tracing::error!(%error, "cannot delete {}; the next start tries again", store.id);
        }
    }
}

fn contain_io_panic<T>(run_job: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    contain_job_panic(run_job).map_err(io::Error::other)?
}

fn contain_write_panic<T>(
    write: impl FnOnce() -> Result<T, WriteFailure>,
) -> Result<T, WriteFailure> {
    contain_job_panic(write).map_err(WriteFailure::Panic)?
}
