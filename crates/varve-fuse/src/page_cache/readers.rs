//! Waits until no reader can still hold a page that a short READ has padded with zeros.
//!
//! The kernel's `read` takes a reference to a page, and then checks the file's size. If the size
//! grows in between, it returns the padding as data. A thread does not sleep between those steps,
//! so it is past them once it has slept, run for a while, or sent its next request.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use procfs::process::Process;
use rustc_hash::FxHashMap;

/// Far more CPU time than the kernel needs from a reply to its check of the size.
const MIN_RUN_NANOSECONDS: u64 = 500_000;
const POLL_INTERVAL: Duration = Duration::from_micros(50);
/// Bound on the wait for a thread that gets no CPU time.
const WAIT_TIMEOUT: Duration = Duration::from_secs(1);
/// At this many readers, those older than `WAIT_TIMEOUT` are forgotten.
const PURGE_READER_COUNT: usize = 1024;

/// The threads that may be reading one file, each with the time of its latest GETATTR reply.
#[derive(Clone, Default)]
pub(super) struct Readers(Arc<Mutex<FxHashMap<u32, Instant>>>);

/// Returns the CPU time of a runnable thread, or `None` if it sleeps or is unknown.
fn read_run_nanoseconds(thread_id: u32) -> Option<u64> {
    let thread = Process::new(thread_id.cast_signed()).ok()?;
    let is_runnable = thread.stat().ok()?.state == 'R';
    is_runnable.then(|| Some(thread.schedstat().ok()?.sum_exec_runtime))?
}

impl Readers {
    pub(super) fn insert_reader(&self, thread_id: u32) {
        let mut readers = self.0.lock();
        if readers.len() >= PURGE_READER_COUNT.max(readers.capacity()) {
            readers.retain(|_, time| time.elapsed() < WAIT_TIMEOUT);
        }
        readers.insert(thread_id, Instant::now());
    }

    pub(super) fn remove_reader(&self, thread_id: u32) {
        self.0.lock().remove(&thread_id);
    }

    /// Waits for the threads that are readers now.
    pub(super) async fn wait_for_readers(self) {
        let readers = self.0.lock().clone();
        if readers.is_empty() {
            return;
        }
        let deadline = Instant::now() + WAIT_TIMEOUT;
        let wait = tokio::task::spawn_blocking(move || {
            for (thread_id, time) in readers {
                self.wait_for_reader(thread_id, time, deadline);
            }
        });
        _ = wait.await;
    }

    fn wait_for_reader(&self, thread_id: u32, reply_time: Instant, deadline: Instant) {
        let is_same_read = || self.0.lock().get(&thread_id) == Some(&reply_time);
        if let Some(initial_nanoseconds) = read_run_nanoseconds(thread_id) {
            let is_preempted =
                |nanoseconds| nanoseconds < initial_nanoseconds + MIN_RUN_NANOSECONDS;
            while is_same_read()
                && Instant::now() < deadline
                && read_run_nanoseconds(thread_id).is_some_and(is_preempted)
            {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        // A recent reader may be waiting for a READ, after which it takes further pages.
        let mut readers = self.0.lock();
        if readers.get(&thread_id).is_some_and(|time| time.elapsed() > WAIT_TIMEOUT) {
            readers.remove(&thread_id);
        }
    }
}
