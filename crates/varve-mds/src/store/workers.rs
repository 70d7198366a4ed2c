//! The threads that execute the state machine's store requests.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use flume::{Receiver, RecvTimeoutError, Sender, unbounded};
use rustc_hash::FxHashMap;
use varve_core::{Checkpoint, KeyRead, PageRead, SnapshotId, StoreRequest, StoreResult};

use super::{Snapshot, Store};
use crate::inbox::{Event, Inbox};
use crate::metrics::Metrics;
use crate::system::{ThreadGroup, request_short_time_slice};

/// Enough to keep a flash disk's queue filled when reads miss the page cache.
const READ_THREAD_COUNT: usize = 8;
const PAGE_THREAD_COUNT: usize = 4;
/// Keys per hand-over. A reader fetches their blocks one after another.
const READ_BATCH_SIZE: usize = 64;
/// Up to this many reads of one iteration try the store's cache on the event loop. More of them
/// share the cost of a hand-over, and would delay other requests.
const MAX_INLINE_READ_COUNT: usize = 24;
/// Each unmerged file costs every read a filter probe. Above this count a checkpoint waits, and
/// the state machine in turn slows its clients.
const MAX_UNMERGED_FILE_COUNT: u64 = 24;
/// Bounds that wait, so that a compaction error surfaces as the checkpoint's error.
const COMPACTION_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

type PageJob = (PageRead, Arc<Snapshot>);

/// Dropping it ends the threads.
pub(crate) struct StoreWorkers {
    store: Arc<Store>,
    snapshots: FxHashMap<SnapshotId, Arc<Snapshot>>,
    pending_reads: Vec<KeyRead>,
    reads: Sender<Vec<KeyRead>>,
    pages: Sender<PageJob>,
    checkpoints: Sender<Checkpoint>,
    releases: Sender<Box<dyn Send>>,
    _threads: ThreadGroup,
}

#[derive(Clone)]
struct Worker {
    store: Arc<Store>,
    inbox: Arc<Inbox>,
    metrics: Arc<Metrics>,
}

impl StoreWorkers {
    pub(crate) fn start(
        store: Arc<Store>,
        inbox: Arc<Inbox>,
        metrics: Arc<Metrics>,
        prepare_background_thread: fn(),
    ) -> Result<Self> {
        let worker = Worker { store: store.clone(), inbox, metrics };
        let mut threads = ThreadGroup::default();
        let reads = worker.start_pool(
            &mut threads,
            "read",
            READ_THREAD_COUNT,
            request_short_time_slice,
            Worker::read_keys,
        )?;
        let pages = worker.start_pool(
            &mut threads,
            "page",
            PAGE_THREAD_COUNT,
            || (),
            Worker::read_pages,
        )?;
        let checkpoints = worker.start_pool(
            &mut threads,
            "checkpoint",
            1,
            prepare_background_thread,
            Worker::write_checkpoints,
        )?;
        let releases = worker.start_pool(
            &mut threads,
            "release",
            1,
            prepare_background_thread,
            Worker::release_memory,
        )?;
        let (snapshots, pending_reads) = Default::default();
        Ok(Self {
            store,
            snapshots,
            pending_reads,
            reads,
            pages,
            checkpoints,
            releases,
            _threads: threads,
        })
    }

    /// Point reads start at the next [`Self::flush_reads`]. A send fails only after a worker has
    /// reported a fatal error.
    pub(crate) fn submit_request(&mut self, request: StoreRequest) {
        match request {
            StoreRequest::Read(read) => {
                self.pending_reads.push(read);
                if self.pending_reads.len() == READ_BATCH_SIZE {
                    self.flush_reads();
                }
            }
            StoreRequest::Checkpoint(checkpoint) => drop(self.checkpoints.send(checkpoint)),
            StoreRequest::OpenSnapshot(id) => {
                self.snapshots.insert(id, Arc::new(Snapshot::new(self.store.clone())));
            }
            StoreRequest::ReadPage(page) => {
                let snapshot = self.snapshots[&page.get_snapshot()].clone();
                drop(self.pages.send((page, snapshot)));
            }
            StoreRequest::CloseSnapshot(id) => drop(self.snapshots.remove(&id)),
            StoreRequest::Release(memory) => drop(self.releases.send(memory)),
        }
    }

    /// Removes a few pending reads that the store's cache can answer, and returns their results.
    /// A hand-over would cost two wake-ups and delay them by an iteration.
    pub(crate) fn take_cached_results(&mut self) -> Result<Vec<StoreResult>> {
        let mut results = Vec::new();
        if self.pending_reads.len() <= MAX_INLINE_READ_COUNT {
            for read in std::mem::take(&mut self.pending_reads) {
                match self.store.find_cached_value(read.get_key()) {
                    Some(value) => results
                        .push(read.complete(value.as_deref()).context("cannot read the store")?),
                    None => self.pending_reads.push(read),
                }
            }
        }
        Ok(results)
    }

    pub(crate) fn flush_reads(&mut self) {
        if !self.pending_reads.is_empty() {
            drop(self.reads.send(std::mem::take(&mut self.pending_reads)));
        }
    }
}

impl Worker {
    fn start_pool<Job: Send + 'static>(
        &self,
        threads: &mut ThreadGroup,
        name: &str,
        thread_count: usize,
        prepare_thread: fn(),
        run_jobs: fn(&Self, &Receiver<Job>) -> Result<()>,
    ) -> io::Result<Sender<Job>> {
        let (sender, receiver) = unbounded();
        for _ in 0..thread_count {
            let (worker, receiver) = (self.clone(), receiver.clone());
            threads.spawn_thread(name, move || {
                prepare_thread();
                if let Err(error) = run_jobs(&worker, &receiver) {
                    worker.inbox.push_event(Event::Failed(error));
                }
            })?;
        }
        Ok(sender)
    }

    fn read_keys(&self, batches: &Receiver<Vec<KeyRead>>) -> Result<()> {
        for reads in batches {
            let values = self.store.get_values(reads.iter().map(KeyRead::get_key));
            let results = (reads.into_iter().zip(values))
                .map(|(read, value)| read.complete(value?.as_deref()))
                .collect::<io::Result<_>>();
            self.inbox.push_event(Event::StoreResults(results.context("cannot read the store")?));
        }
        Ok(())
    }

    fn read_pages(&self, jobs: &Receiver<PageJob>) -> Result<()> {
        for (page, snapshot) in jobs {
            let result = page.execute(&*snapshot).context("cannot scan the store")?;
            self.inbox.push_event(Event::StoreResults(vec![result]));
        }
        Ok(())
    }

    fn release_memory(&self, releases: &Receiver<Box<dyn Send>>) -> Result<()> {
        releases.iter().for_each(drop);
        Ok(())
    }

    fn write_checkpoints(&self, checkpoints: &Receiver<Checkpoint>) -> Result<()> {
        // The next checkpoint is requested only after this one, so the channel can only close.
        let wait_unless_stopping =
            || matches!(checkpoints.recv_timeout(RETRY_INTERVAL), Err(RecvTimeoutError::Timeout));
        for checkpoint in checkpoints {
            let start_time = Instant::now();
            while self.store.get_unmerged_file_count() > MAX_UNMERGED_FILE_COUNT
                && start_time.elapsed() < COMPACTION_TIMEOUT
                && wait_unless_stopping()
            {}
            let writes = checkpoint.encode_writes();
            let (mut is_full, mut is_staged) = (false, false);
            let mut attempt_checkpoint = || {
                if !is_staged {
                    self.store.stage_writes(writes.iter())?;
                    is_staged = true;
                }
                self.store.ingest_staged_writes()
            };
            while let Err(error) = attempt_checkpoint() {
                if error.kind() != io::ErrorKind::StorageFull {
                    return Err(error).context("cannot write a checkpoint");
                }
                if !std::mem::replace(&mut is_full, true) {
                    tracing::error!(%error, "the store's disk is full; the checkpoint waits");
                }
                if !wait_unless_stopping() {
                    return Ok(());
                }
            }
            let position = checkpoint.get_position();
            let result = checkpoint.complete();
            self.inbox.push_event(Event::CheckpointWritten { position, result });
            self.metrics.checkpoint_seconds.observe(start_time.elapsed().as_secs_f64());
            self.store.delete_obsolete_files().context("cannot delete obsolete table files")?;
        }
        Ok(())
    }
}
