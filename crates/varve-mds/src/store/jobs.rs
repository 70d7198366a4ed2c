//! The execution of the host's jobs, on the threads of [`StoreWorkers`](super::StoreWorkers).

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use varve_core::{KeyRead, PageRead};
use varve_host::{CheckpointSource, JobResult, Leadership, LogReplay, Shard};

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

/// Prepares a replayed shard. Its result is dropped when the shard stops.
pub(crate) type ShardHook =
    Box<dyn Fn(&LedShard, &mut Shard) -> Result<Option<Box<dyn Send>>> + Send + Sync>;

pub(crate) struct Worker {
    pub(super) database: Arc<Database>,
    inbox: Arc<Inbox>,
    metrics: Arc<Metrics>,
    prepare_shard: ShardHook,
    pub(super) is_stopping: AtomicBool,
}

impl Worker {
    pub(crate) fn new(
        database: Arc<Database>,
        inbox: Arc<Inbox>,
        metrics: Arc<Metrics>,
        prepare_shard: ShardHook,
    ) -> Self {
        Self { database, inbox, metrics, prepare_shard, is_stopping: AtomicBool::new(false) }
    }

    /// Passes the event that `run_job` returns, or its error, to the event loop.
    fn report_job(&self, action: &str, store: &Store, run_job: impl FnOnce() -> Result<Event>) {
        let result = run_job().with_context(|| format!("cannot {action} {}", store.id));
        self.inbox.push_event(result.unwrap_or_else(Event::Failed));
    }

    pub(super) fn start_shard(&self, leadership: Leadership, store: Arc<Store>, log: &LogReplay) {
        self.report_job("replay the update log on", &store, || {
            let start_time = Instant::now();
            let replay = replay_log(log, &store)?;
            let incarnation = generate_random_number()?;
            let mut shard = LogReplay::start_shard(replay, read_clocks(), incarnation, &*store)?;
            tracing::info!(
                shard = %leadership.shard,
                replayed_bytes = log.batches.iter().map(|batch| batch.len()).sum::<usize>(),
                in_doubt_count = shard.get_server().get_status().counters.in_doubt_at_start_count,
                milliseconds = start_time.elapsed().as_millis(),
                "replayed the update log"
            );
            let led = LedShard { leadership, store: store.clone() };
            let task = (self.prepare_shard)(&led, &mut shard)?;
            Ok(Event::ShardStarted { led, shard: Box::new(shard), task })
        });
    }

    pub(super) fn read_keys(&self, leadership: Leadership, store: &Store, reads: Vec<KeyRead>) {
        self.report_job("read", store, || {
            let values = store.get_values(reads.iter().map(KeyRead::get_key))?;
            let results = reads.into_iter().zip(values).map(|(read, value)| {
                Ok(JobResult::Read(leadership, read.complete(value.as_deref())?))
            });
            results.collect::<Result<_>>().map(Event::JobResults)
        });
    }

    pub(super) fn read_page(&self, leadership: Leadership, page: PageRead, snapshot: &Snapshot) {
        self.report_job("scan", snapshot.get_store(), || {
            Ok(JobResult::Read(leadership, page.execute(snapshot)?).into())
        });
    }

    pub(super) fn write_checkpoint(&self, store: &Store, source: CheckpointSource) {
        self.report_job("write a checkpoint to", store, || {
            let start_time = Instant::now();
            while store.get_unmerged_file_count() > MAX_UNMERGED_FILE_COUNT
                && start_time.elapsed() < COMPACTION_TIMEOUT
                && self.wait_unless_stopping()
            {}
            let CheckpointSource::Leader { checkpoint } = source;
            let writes = checkpoint.encode_writes();
            self.retry_while_full(|| store.stage_writes(writes.iter()))?;
            self.retry_while_full(|| store.ingest_staged_writes())?;
            self.metrics.checkpoint_seconds.observe(start_time.elapsed().as_secs_f64());
            self.database.delete_obsolete_files()?;
            let result = Some(checkpoint.complete());
            Ok(JobResult::CheckpointWritten { store: store.id, result }.into())
        });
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
            if error.kind() != io::ErrorKind::StorageFull || !self.wait_unless_stopping() {
                return Err(error);
            }
            if !std::mem::replace(&mut is_full, true) {
                tracing::error!(%error, "the store's disk is full; the checkpoint waits");
            }
        }
        Ok(())
    }
}
