//! Distributes the host's jobs to pools of threads.

use std::io;
use std::sync::Arc;

use flume::{Sender, unbounded};
use rustc_hash::FxHashMap;
use varve_core::{KeyRead, SnapshotId, StoreRequest, StoreResult};
use varve_host::{CheckpointSource, CopyId, Job, Leadership, StoreId};

use super::{Snapshot, Store, Worker};
use crate::control::PendingJobs;
use crate::panics::contain_job_panic;
use crate::system::{ThreadGroup, request_short_time_slice};

/// Enough to keep a flash disk's queue filled when reads miss the page cache.
const READ_THREAD_COUNT: usize = 8;
const PAGE_THREAD_COUNT: usize = 4;
/// It bounds the cores that purges and scans of the usage take.
const SCAN_THREAD_COUNT: usize = 4;
const SCAN_NICE_INCREMENT: i32 = 10;
const CHECKPOINT_THREAD_COUNT: usize = 3;
const COPY_THREAD_COUNT: usize = 2;
/// A dead server's shards are spread over the others, so few start on one server at once.
const START_THREAD_COUNT: usize = 4;
/// Keys per hand-over. A reader fetches their blocks one after another.
const READ_BATCH_SIZE: usize = 64;
/// Up to this many reads of one iteration try the store's cache on the shard's thread. More of them
/// share the cost of a hand-over, and would delay other requests.
const MAX_INLINE_READ_COUNT: usize = 24;

type Task = Box<dyn FnOnce(&Worker) + Send>;

/// Dropping it completes the submitted tasks and ends the threads.
struct ThreadPool {
    tasks: Sender<Task>,
    pending_jobs: PendingJobs,
    _threads: ThreadGroup,
}

impl ThreadPool {
    fn start(
        worker: &Arc<Worker>,
        pending_jobs: &PendingJobs,
        name: &str,
        thread_count: usize,
        prepare_thread: impl Fn() + Copy + Send + 'static,
    ) -> io::Result<Self> {
        let mut threads = ThreadGroup::default();
        let (tasks, receiver) = unbounded::<Task>();
        for _ in 0..thread_count {
            let worker = worker.clone();
            let (receiver, pending_jobs) = (receiver.clone(), pending_jobs.clone());
            threads.spawn_thread(name, move || {
                prepare_thread();
                for task in receiver {
                    // A job with a result reports its own panic.
                    if let Err(cause) = contain_job_panic(|| task(&worker)) {
                        tracing::error!("{cause}");
                    }
                    pending_jobs.finish_job();
                }
            })?;
        }
        Ok(Self { tasks, pending_jobs: pending_jobs.clone(), _threads: threads })
    }

    fn submit_task(&self, task: impl FnOnce(&Worker) + Send + 'static) {
        self.pending_jobs.start_job();
        self.tasks.send(Box::new(task)).expect("the threads outlive the sender");
    }
}

pub(crate) struct StoreWorkers {
    worker: Arc<Worker>,
    stores: FxHashMap<StoreId, Arc<Store>>,
    snapshots: FxHashMap<(Leadership, SnapshotId), Arc<Snapshot>>,
    copy_snapshots: FxHashMap<CopyId, Arc<Snapshot>>,
    /// Each is deleted once no job or snapshot uses it. That of a long fsck may.
    obsolete_stores: Vec<Arc<Store>>,
    /// Point reads that have not been handed over, with the shard and the store of all of them.
    pending_reads: Option<(Leadership, StoreId, Vec<KeyRead>)>,
    reads: ThreadPool,
    pages: ThreadPool,
    /// Live listings must not wait behind the readers of snapshots.
    history_reads: ThreadPool,
    scans: ThreadPool,
    starts: ThreadPool,
    checkpoints: ThreadPool,
    /// Leaders' checkpoints must not wait behind those of followers.
    follower_checkpoints: ThreadPool,
    copy_reads: ThreadPool,
    copy_writes: ThreadPool,
    scrubs: ThreadPool,
    /// One thread, because its jobs share a temporary directory.
    table_repairs: ThreadPool,
    /// One thread, which keeps the order of its jobs.
    archive: ThreadPool,
    compactions: ThreadPool,
    deletions: ThreadPool,
    releases: ThreadPool,
}

impl StoreWorkers {
    pub(crate) fn start(
        worker: Worker,
        pending_jobs: &PendingJobs,
        prepare_background_thread: fn(),
    ) -> io::Result<Self> {
        let worker = Arc::new(worker);
        let start_pool = |name, thread_count, prepare_thread: fn()| {
            ThreadPool::start(&worker, pending_jobs, name, thread_count, prepare_thread)
        };
        let start_background_pool =
            |name, count| start_pool(name, count, prepare_background_thread);
        Ok(Self {
            stores: FxHashMap::default(),
            snapshots: FxHashMap::default(),
            copy_snapshots: FxHashMap::default(),
            obsolete_stores: Vec::new(),
            pending_reads: None,
            reads: start_pool("read", READ_THREAD_COUNT, request_short_time_slice)?,
            pages: start_pool("page", PAGE_THREAD_COUNT, || ())?,
            history_reads: start_pool("history", PAGE_THREAD_COUNT, || ())?,
            scans: ThreadPool::start(
                &worker,
                pending_jobs,
                "scan",
                SCAN_THREAD_COUNT,
                move || {
                    prepare_background_thread();
                    // A failure costs only the latency of jobs on a saturated machine.
                    _ = rustix::process::nice(SCAN_NICE_INCREMENT);
                },
            )?,
            starts: start_pool("start", START_THREAD_COUNT, || ())?,
            checkpoints: start_background_pool("checkpoint", CHECKPOINT_THREAD_COUNT)?,
            follower_checkpoints: start_background_pool("follow", CHECKPOINT_THREAD_COUNT)?,
            copy_reads: start_background_pool("copy-read", COPY_THREAD_COUNT)?,
            copy_writes: start_background_pool("copy-write", COPY_THREAD_COUNT)?,
            scrubs: start_background_pool("scrub", 1)?,
            table_repairs: start_background_pool("table-repair", 1)?,
            archive: start_background_pool("archive", 1)?,
            compactions: start_background_pool("compact", 1)?,
            deletions: start_background_pool("delete", 1)?,
            releases: start_background_pool("release", 1)?,
            worker,
        })
    }

    fn open_store(&mut self, id: StoreId) -> Arc<Store> {
        let open_store = || Arc::new(self.worker.database.get_store(id));
        self.stores.entry(id).or_insert_with(open_store).clone()
    }

    /// Point reads and deletions of stores start at a later [`Self::start_deferred_jobs`].
    pub(crate) fn submit_job(&mut self, job: Job) {
        match job {
            Job::StartShard { leadership, store, replay } => {
                let store = self.open_store(store);
                self.starts
                    .submit_task(move |worker| worker.start_shard(leadership, store, &replay));
            }
            Job::StopShard(leadership) => {
                self.snapshots.retain(|(owner, _), _| *owner != leadership)
            }
            Job::Request { leadership, store, request } => {
                self.submit_request(leadership, store, request);
            }
            Job::WriteCheckpoint { store, source, retained } => {
                let store = self.open_store(store);
                let pool = match source {
                    CheckpointSource::Leader { .. } => &self.checkpoints,
                    _ => &self.follower_checkpoints,
                };
                pool.submit_task(move |worker| worker.write_checkpoint(&store, source, retained));
            }
            Job::OpenCopy { copy, store } => {
                let snapshot = Snapshot::new(self.open_store(store)).without_caching();
                self.copy_snapshots.insert(copy, Arc::new(snapshot));
            }
            Job::ReadCopy { copy, read, .. } => {
                let snapshot = self.copy_snapshots[&copy].clone();
                self.copy_reads.submit_task(move |worker| worker.read_copy(copy, &read, &snapshot));
            }
            Job::CloseCopy(copy) => {
                self.copy_snapshots.remove(&copy);
            }
            Job::WriteCopy { store, writes } => {
                self.copy_writes.submit_task(move |worker| worker.write_copy(store, &writes));
            }
            Job::WriteCopyProgress { store, value } => {
                self.copy_writes
                    .submit_task(move |worker| worker.write_copy_progress(store, value.as_deref()));
            }
            Job::SaveRejectedCopy(copy) => {
                self.copy_writes.submit_task(move |worker| worker.save_rejected_copy(&copy));
            }
            Job::StopCompaction(store) => {
                let store = self.open_store(store);
                self.deletions.submit_task(move |worker| worker.stop_compaction(&store));
            }
            Job::ReadTable { copy, table } => {
                self.copy_reads.submit_task(move |worker| worker.read_table(copy, table));
            }
            Job::DeleteTable(table) => {
                self.deletions
                    .submit_task(move |worker| worker.database.retained_tables.delete_table(table));
            }
            Job::Scrub { store, read } => {
                let store = self.open_store(store);
                self.scrubs.submit_task(move |worker| worker.scrub_store(store, &read));
            }
            Job::TableFile(store, job) => {
                let store = self.open_store(store);
                self.table_repairs
                    .submit_task(move |worker| worker.run_table_file_job(&store, job));
            }
            Job::Archive(id, job) => {
                self.archive.submit_task(move |worker| worker.run_archive_job(id, job));
            }
            Job::MeasureStore(store) => {
                let store = self.open_store(store);
                self.pages.submit_task(move |worker| worker.measure_store(&store));
            }
            Job::CompactStore(store) => {
                let store = self.open_store(store);
                self.compactions.submit_task(move |worker| worker.compact_store(&store));
            }
            Job::DeleteStore(id) => {
                let store = self.open_store(id);
                self.stores.remove(&id);
                self.obsolete_stores.push(store);
            }
        }
    }

    fn submit_request(&mut self, leadership: Leadership, store: StoreId, request: StoreRequest) {
        match request {
            StoreRequest::Read(read) => {
                if self.pending_reads.as_ref().is_some_and(|(reader, _, reads)| {
                    *reader != leadership || reads.len() == READ_BATCH_SIZE
                }) {
                    self.flush_reads();
                }
                self.pending_reads.get_or_insert((leadership, store, Vec::new())).2.push(read);
            }
            StoreRequest::OpenSnapshot(id) => {
                let snapshot = Snapshot::new(self.open_store(store));
                self.snapshots.insert((leadership, id), Arc::new(snapshot));
            }
            StoreRequest::ReadPage(page) => {
                let snapshot = match page.is_sequential() {
                    true => Snapshot::new(self.open_store(store)).without_caching().into(),
                    false => self.snapshots[&(leadership, page.get_snapshot())].clone(),
                };
                let pool = match page.is_background_work() {
                    true => &self.scans,
                    false if page.reads_history() => &self.history_reads,
                    false => &self.pages,
                };
                pool.submit_task(move |worker| worker.read_page(leadership, page, &snapshot));
            }
            StoreRequest::CloseSnapshot(id) => {
                self.snapshots.remove(&(leadership, id));
            }
            StoreRequest::Release(memory) => self.release_memory(memory),
            StoreRequest::Checkpoint(_) => unreachable!("a checkpoint is a job of its own"),
        }
    }

    pub(crate) fn release_memory(&self, memory: Box<dyn Send>) {
        self.releases.submit_task(move |_| drop(memory));
    }

    pub(crate) fn start_deferred_jobs(&mut self) {
        self.flush_reads();
        for store in self.obsolete_stores.extract_if(.., |store| Arc::get_mut(store).is_some()) {
            self.deletions.submit_task(move |worker| worker.delete_store(&store));
        }
    }

    fn flush_reads(&mut self) {
        if let Some((leadership, store, reads)) = self.pending_reads.take() {
            let store = self.open_store(store);
            self.reads.submit_task(move |worker| worker.read_keys(leadership, &store, &reads));
        }
    }
}

impl Drop for StoreWorkers {
    fn drop(&mut self) {
        self.worker.writer.stop_work();
    }
}

/// Removes those of a few `reads` that the store's cache can answer, and returns their results. A
/// hand-over would cost two wake-ups and delay them by an iteration.
pub(crate) fn complete_cached_reads(store: &Store, reads: &mut Vec<KeyRead>) -> Vec<StoreResult> {
    let mut results = Vec::new();
    if reads.len() <= MAX_INLINE_READ_COUNT {
        for read in std::mem::take(reads) {
            match store.find_cached_value(read.get_key()) {
                Some(value) => match read.complete(value.as_deref()) {
                    Ok(result) => results.push(result),
                    // The full read reports the error.
                    Err(_) => reads.push(read),
                },
                None => reads.push(read),
            }
        }
    }
    results
}
