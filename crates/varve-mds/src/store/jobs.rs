//! The execution of the host's jobs, on the threads of [`StoreWorkers`](super::StoreWorkers).

use std::io;
use std::io::ErrorKind::{InvalidData, QuotaExceeded, StorageFull};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use parking_lot::Mutex;
use varve_core::{KeyRead, PageRead, StartError, StoreResult};
use varve_host::{
    CheckpointSource, ChunkRead, CopyId, CopyWrites, JobResult, Leadership, LogReplay, Shard,
    StoreId,
};

use super::{Database, Snapshot, Store};
use crate::inbox::{Event, Inbox, LedShard};
use crate::metrics::Metrics;
use crate::recovery::replay_log;
use crate::system::{generate_random_number, read_clocks};

/// Each unmerged file costs every read a filter probe. Above this count a checkpoint waits, and
/// the state machine in turn slows its clients.
const MAX_UNMERGED_FILE_COUNT: u64 = 24;
/// Bounds that wait, so that a compaction error surfaces as the checkpoint's error.
const COMPACTION_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const QUARANTINE_TIMEOUT: Duration = Duration::from_secs(10);

/// The error of a server that can continue as soon as it is started again.
#[derive(Debug, thiserror::Error)]
#[error("a compaction found a damaged store, so the database must be reopened without it")]
pub struct ReopenRequired;

/// Prepares a replayed shard. Its result is dropped when the shard stops.
pub(crate) type ShardHook =
    Box<dyn Fn(&LedShard, &mut Shard) -> Result<Option<Box<dyn Send>>> + Send + Sync>;

pub(crate) struct Worker {
    pub(super) database: Arc<Database>,
    inbox: Arc<Inbox>,
    metrics: Arc<Metrics>,
    prepare_shard: ShardHook,
    damage_search: Mutex<()>,
    pub(super) is_stopping: AtomicBool,
}

impl Worker {
    pub(crate) fn new(
        database: Arc<Database>,
        inbox: Arc<Inbox>,
        metrics: Arc<Metrics>,
        prepare_shard: ShardHook,
    ) -> Self {
        Self {
            database,
            inbox,
            metrics,
            prepare_shard,
            damage_search: Mutex::new(()),
            is_stopping: AtomicBool::new(false),
        }
    }

    /// Passes the event that `run_job` returns, or its error, to the event loop.
    fn report_job(&self, action: &str, store: StoreId, run_job: impl FnOnce() -> Result<Event>) {
        self.inbox
            .push_event(run_job().unwrap_or_else(|error| describe_failure(action, store, error)));
    }

    pub(super) fn start_shard(&self, leadership: Leadership, store: Arc<Store>, log: &LogReplay) {
        self.report_job("replay the update log on", store.id, || {
            let start_time = Instant::now();
            let replay = replay_log(log, &store)?;
            let incarnation = generate_random_number()?;
            let mut shard = LogReplay::start_shard(replay, read_clocks(), incarnation, &*store)?;
            tracing::info!(
                shard = %leadership.shard,
                replayed_bytes = log.count_bytes(),
                in_doubt_count = shard.get_state_machine().get_status().counters.in_doubt_at_start_count,
                milliseconds = start_time.elapsed().as_millis(),
                "replayed the update log"
            );
            let led = LedShard { leadership, store: store.clone() };
            let task = (self.prepare_shard)(&led, &mut shard)?;
            Ok(Event::ShardStarted { led, shard: Box::new(shard), task })
        });
    }

    pub(super) fn read_keys(&self, leadership: Leadership, store: &Store, reads: Vec<KeyRead>) {
        match store.get_values(reads.iter().map(KeyRead::get_key)) {
            Ok(values) => self.report_job("read", store.id, || {
                let results = reads.into_iter().zip(values).map(|(read, value)| {
                    Ok(JobResult::Read(leadership, read.complete(value.as_deref())?))
                });
                results.collect::<Result<_>>().map(Event::JobResults)
            }),
            Err(error) if let [read] = &reads[..] => {
                self.report_read_error(
                    "read",
                    store.id,
                    error,
                    Some((leadership, read.create_failure())),
                );
            }
            // Only the reads of damaged keys may fail.
            Err(_) => {
                reads.into_iter().for_each(|read| self.read_keys(leadership, store, vec![read]))
            }
        }
    }

    pub(super) fn read_page(&self, leadership: Leadership, page: PageRead, snapshot: &Snapshot) {
        let failed_read = Some((leadership, page.create_failure()));
        match page.execute(snapshot) {
            Ok(result) => self.inbox.push_event(JobResult::Read(leadership, result).into()),
            Err(error) => {
                self.report_read_error("scan", snapshot.get_store().id, error, failed_read)
            }
        }
    }

    fn report_read_error(
        &self,
        action: &str,
        store: StoreId,
        error: io::Error,
        failed_read: Option<(Leadership, StoreResult)>,
    ) {
        self.report_job(action, store, || {
            if error.kind() != InvalidData {
                return Err(error.into());
            }
            let cause = format!("cannot {action} {store}: {error}");
            Ok(JobResult::DamageFound { store, cause, failed_read }.into())
        });
    }

    pub(super) fn write_checkpoint(&self, store: &Store, source: CheckpointSource) {
        self.report_job("write a checkpoint to", store.id, || {
            let start_time = Instant::now();
            while store.get_unmerged_file_count() > MAX_UNMERGED_FILE_COUNT
                && start_time.elapsed() < COMPACTION_TIMEOUT
                && !self.database.has_known_damage(store)
                && self.wait_unless_stopping()
            {}
            let mut result = None;
            let mut table = None;
            let staged = match source {
                CheckpointSource::Leader { checkpoint, is_shipped } => {
                    let writes = checkpoint.encode_writes();
                    self.retry_while_full(|| store.stage_writes(writes.iter()))?;
                    if is_shipped {
                        table = Some(std::fs::read(store.get_staging_path())?.into());
                    }
                    result = Some(checkpoint.complete());
                    Ok(())
                }
                CheckpointSource::Table(table) => store.stage_table(&table),
                CheckpointSource::Replay(log) => {
                    let checkpoint = replay_log(&log, store)?.into_checkpoint(store)?;
                    store.stage_writes(checkpoint.encode_writes().iter())
                }
            };
            if !self.ingest_table(store, staged)? {
                return Ok(JobResult::DiskFull(store.id).into());
            }
            self.metrics.checkpoint_seconds.observe(start_time.elapsed().as_secs_f64());
            self.database.delete_obsolete_files()?;
            Ok(JobResult::CheckpointWritten { store: store.id, result, table }.into())
        });
    }

    pub(super) fn read_copy(&self, copy: CopyId, read: &ChunkRead, snapshot: &Snapshot) {
        self.report_job("copy", snapshot.get_store().id, || {
            Ok(JobResult::CopyRead { copy, chunk: read.execute(snapshot)? }.into())
        });
    }

    pub(super) fn write_copy(&self, id: StoreId, writes: &CopyWrites) {
        self.report_job("write a copy of", id, || {
            let pairs = writes.decode_pairs()?.into_iter().map(|[key, value]| (key, Some(value)));
            let staged = self.database.create_store(id).and_then(|store| store.stage_writes(pairs));
            let is_written = self.ingest_table(&self.database.get_store(id), staged)?;
            Ok(if is_written { JobResult::CopyWritten(id) } else { JobResult::DiskFull(id) }.into())
        });
    }

    /// Ingests the staging file whose writing had the result `staged`. Returns false if the disk
    /// had no space for that file.
    fn ingest_table(&self, store: &Store, staged: io::Result<()>) -> Result<bool> {
        match staged {
            Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => return Ok(false),
            result => result?,
        }
        match self.retry_while_full(|| store.ingest_staged_writes()) {
            // A compaction has met damage, in any store. RocksDB refuses writes until it is reopened.
            Err(error) if error.kind() == InvalidData => {
                self.request_reopening();
                bail!("the database must be reopened: {error}")
            }
            result => Ok(result.map(|()| true)?),
        }
    }

    /// Finds and reports the damaged store, and waits for the stop that follows.
    fn request_reopening(&self) {
        // Other writes fail too, and must not stop the server during the search.
        let _guard = self.damage_search.lock();
        let damage = (!self.is_stopping.load(Relaxed)).then(|| self.database.find_damage());
        let Some((store, error)) = damage.flatten() else { return };
        // The host quarantines the store or, without another replica, stops its compaction.
        self.report_read_error("compact", store, error, None);
        let store = self.database.get_store(store);
        let deadline = Instant::now() + QUARANTINE_TIMEOUT;
        while Instant::now() < deadline && self.wait_unless_stopping() {
            if self.database.has_known_damage(&store) {
                self.inbox.push_event(Event::Failed(ReopenRequired.into()));
            }
        }
    }

    pub(super) fn quarantine_store(&self, store: &Store) {
        if let Err(error) = self.database.quarantine_store(store) {
            tracing::error!(%error, "cannot stop the compaction of {}", store.id);
        }
    }

    pub(super) fn stop_compaction(&self, store: &Store) {
        if !self.database.has_known_damage(store)
            && let Err(error) = self.database.keep_damaged_store(store)
        {
            tracing::error!(%error, "cannot stop the compaction of {}", store.id);
        }
    }

    pub(super) fn delete_store(&self, store: &Store) {
        if let Err(error) = self.database.delete_store(store) {
            tracing::error!(%error, "cannot delete {}; the next start tries again", store.id);
        }
    }

    fn wait_unless_stopping(&self) -> bool {
        std::thread::sleep(RETRY_INTERVAL);
        !self.is_stopping.load(Relaxed)
    }

    fn retry_while_full(
        &self,
        mut attempt_write: impl FnMut() -> io::Result<()>,
    ) -> io::Result<()> {
        let mut is_full = false;
        while let Err(error) = attempt_write() {
            if error.kind() != StorageFull || !self.wait_unless_stopping() {
                return Err(error);
            }
            if !std::mem::replace(&mut is_full, true) {
                tracing::error!(%error, "the store's disk is full; the checkpoint waits");
            }
        }
        Ok(())
    }
}

/// Returns the event for a failure to `action` `store`.
pub(crate) fn describe_failure(action: &str, store: StoreId, error: anyhow::Error) -> Event {
    let is_damage = error.chain().any(|cause| {
        cause.downcast_ref().is_some_and(|error: &io::Error| error.kind() == InvalidData)
            || matches!(
                cause.downcast_ref(),
                Some(StartError::Malformed(_) | StartError::MissingCheckpoint)
            )
    });
    let cause = format!("cannot {action} {store}: {error:#}");
    JobResult::Failed { store, is_damage, cause }.into()
}
