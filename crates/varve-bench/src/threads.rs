//! Generator threads. Each runs a single-threaded runtime that owns its clients and their sockets.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::{Builder, LocalOptions};
use tokio::sync::watch;

/// Tasks that run between two polls of the sockets. Tokio's default of 61 would cost a system call
/// for every few dozen operations.
const TASKS_PER_SOCKET_POLL: u32 = 1024;
/// Descriptors of one runtime and its timer.
const DESCRIPTORS_PER_THREAD: usize = 6;
const RESERVED_DESCRIPTOR_COUNT: usize = 64;

/// Returns a thread count that leaves most cores to servers on the same machine.
pub(crate) fn choose_thread_count(
    requested_count: Option<NonZeroUsize>,
    client_count: usize,
) -> usize {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    requested_count.map_or(core_count.div_ceil(4), usize::from).min(client_count)
}

/// Raises the soft limit on open files to the hard limit, and fails if that is too low.
pub(crate) fn reserve_descriptors(socket_count: usize, thread_count: usize) -> anyhow::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let required_count =
        socket_count + thread_count * DESCRIPTORS_PER_THREAD + RESERVED_DESCRIPTOR_COUNT;
    if let Some(maximum) = maximum {
        ensure!(
            required_count as u64 <= maximum,
            "{socket_count} connections and {thread_count} threads need {required_count} open \
             files, but the hard limit is {maximum}: raise it, or use several generators"
        );
    }
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("cannot raise the limit on open files")
}

/// Ends all threads of a group early, and keeps the first cause.
#[derive(Default)]
pub(crate) struct Cancellation {
    is_cancelled: watch::Sender<bool>,
    first_error: Mutex<Option<anyhow::Error>>,
}

impl Cancellation {
    pub(crate) fn cancel_threads(&self) {
        self.is_cancelled.send_replace(true);
    }

    pub(crate) fn cancel_with_error(&self, error: anyhow::Error) {
        self.first_error.lock().get_or_insert(error);
        self.cancel_threads();
    }

    /// Returns the output of `future`, or `None` after a cancellation.
    pub(crate) async fn run_until_cancelled<T>(
        &self,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        let mut receiver = self.is_cancelled.subscribe();
        tokio::select! {
            output = future => Some(output),
            _ = receiver.wait_for(|is_cancelled| *is_cancelled) => None,
        }
    }
}

/// Threads that run one future each. Dropping the group cancels them.
pub(crate) struct ThreadGroup {
    threads: Vec<JoinHandle<()>>,
    cancellation: Arc<Cancellation>,
}

impl ThreadGroup {
    /// Runs `run_thread(thread_index)` on each thread. An error cancels the others.
    pub(crate) fn spawn_threads(
        thread_count: usize,
        cancellation: &Arc<Cancellation>,
        run_thread: impl AsyncFn(usize) -> anyhow::Result<()> + Clone + Send + 'static,
    ) -> anyhow::Result<Self> {
        let mut group = Self { threads: Vec::new(), cancellation: cancellation.clone() };
        for thread_index in 0..thread_count {
            let (run_thread, cancellation) = (run_thread.clone(), cancellation.clone());
            let builder = std::thread::Builder::new().name(format!("load-{thread_index}"));
            let thread = builder.spawn(move || {
                if let Err(error) = block_on_future(run_thread(thread_index)) {
                    cancellation.cancel_with_error(error);
                }
            });
            group.threads.push(thread.context("cannot start a generator thread")?);
        }
        Ok(group)
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.threads.iter().all(JoinHandle::is_finished)
    }

    /// Calls `show_progress` periodically until all threads end. Returns the first error.
    pub(crate) fn join_threads(&mut self, mut show_progress: impl FnMut()) -> anyhow::Result<()> {
        while !self.is_finished() {
            show_progress();
            std::thread::sleep(Duration::from_millis(50));
        }
        for thread in self.threads.drain(..) {
            ensure!(thread.join().is_ok(), "a generator thread panicked");
        }
        self.check_failure()
    }

    pub(crate) fn check_failure(&self) -> anyhow::Result<()> {
        self.cancellation.first_error.lock().take().map_or(Ok(()), Err)
    }
}

impl Drop for ThreadGroup {
    fn drop(&mut self) {
        self.cancellation.cancel_threads();
    }
}

/// Runs `future` on a new single-threaded runtime, on which `spawn_local` works.
pub(crate) fn block_on_future<T>(
    future: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    Builder::new_current_thread()
        .enable_all()
        .event_interval(TASKS_PER_SOCKET_POLL)
        .build_local(LocalOptions::default())
        .context("cannot start a runtime")?
        .block_on(future)
}
