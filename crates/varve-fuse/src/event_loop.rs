//! Runs the client's tasks on the thread that reads the kernel's requests.
//!
//! Waking a thread on an idle core costs several times more than a request, so one thread serves
//! both the kernel and the sockets. fuser owns that thread and blocks it in `read`. Each handler
//! therefore ends by running the tasks until the next request has arrived.
//! See journal/mount-speed.md.

use std::cell::Cell;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Runtime;
use tokio::sync::Notify;

/// How long the thread polls before it sleeps. It covers a caller's next request or a server's
/// reply, and the blocked caller leaves its core idle meanwhile.
const POLL_DURATION: Duration = Duration::from_micros(200);
/// A longer `sched_yield` shows that another thread needs the core.
const MAX_IDLE_YIELD_DURATION: Duration = Duration::from_micros(100);
/// How long the thread then does without polling. Wake-ups are cheap on a busy core, and each
/// yield to a thread that never sleeps, such as an MPI rank, costs a whole time slice.
const POLL_SUSPENSION: Duration = Duration::from_millis(100);
/// Requests that are read in a row before the tasks run, so that they share frames.
const MAX_BATCH_REQUEST_COUNT: u64 = 16;
/// How often the backup thread checks that the tasks run.
const BACKUP_INTERVAL: Duration = Duration::from_millis(25);

thread_local! {
    static IS_SESSION_THREAD: Cell<bool> = const { Cell::new(false) };
}

pub(crate) struct EventLoop {
    runtime: &'static Runtime,
    device: AsyncFd<OwnedFd>,
    request_count: AtomicU64,
    is_running: AtomicBool,
    reply_signal: Notify,
    poll_resume_time: Mutex<Instant>,
}

impl EventLoop {
    /// `device` is a duplicate of the session's descriptor.
    pub(crate) fn new(runtime: &'static Runtime, device: OwnedFd) -> std::io::Result<Self> {
        let _runtime_context = runtime.enter();
        // SAFETY: an `OwnedFd` keeps its descriptor open and unchanged.
        let device = unsafe { AsyncFd::register_with_interest(device, Interest::READABLE) }?;
        Ok(Self {
            runtime,
            device,
            request_count: AtomicU64::new(0),
            is_running: AtomicBool::new(false),
            reply_signal: Notify::new(),
            poll_resume_time: Mutex::new(Instant::now()),
        })
    }

    /// Notes that a task has replied, after which its caller's next request is near.
    pub(crate) fn record_reply(&self) {
        self.reply_signal.notify_waiters();
    }

    /// Call this at the end of each handler.
    pub(crate) fn run_until_request(&self) {
        IS_SESSION_THREAD.set(true);
        let request_count = self.request_count.fetch_add(1, Relaxed);
        if !request_count.is_multiple_of(MAX_BATCH_REQUEST_COUNT) && self.has_request() {
            return;
        }
        self.is_running.store(true, Relaxed);
        self.runtime.block_on(self.wait_for_request());
        self.is_running.store(false, Relaxed);
    }

    /// For the one handler that fuser also calls from other threads.
    pub(crate) fn is_session_thread() -> bool {
        IS_SESSION_THREAD.get()
    }

    /// Runs the tasks while the session thread does not, until `is_finished`. That thread blocks
    /// in `read` after a request that reaches no handler or that a signal withdrew.
    pub(crate) fn run_backup(&self, is_finished: impl Fn() -> bool) {
        while !is_finished() {
            let request_count = self.request_count.load(Relaxed);
            std::thread::sleep(BACKUP_INTERVAL);
            let is_stalled = || {
                !self.is_running.load(Relaxed)
                    && self.request_count.load(Relaxed) == request_count
                    && !is_finished()
            };
            if is_stalled() {
                self.runtime.block_on(async {
                    while is_stalled() {
                        tokio::time::sleep(BACKUP_INTERVAL).await;
                    }
                });
            }
        }
    }

    /// Also true when the mount has ended.
    fn has_request(&self) -> bool {
        let mut descriptors = [PollFd::new(self.device.get_ref(), PollFlags::IN)];
        rustix::event::poll(&mut descriptors, Some(&Timespec::default())) == Ok(1)
    }

    async fn wait_for_request(&self) {
        while !self.poll_for_request().await && !self.sleep_until_event().await {}
    }

    /// Runs the tasks for at most `POLL_DURATION`. Returns whether a request has arrived.
    async fn poll_for_request(&self) -> bool {
        let start_time = Instant::now();
        loop {
            // Runs the ready tasks and polls the sockets.
            tokio::task::yield_now().await;
            let time = Instant::now();
            if self.has_request() {
                return true;
            } else if time - start_time >= POLL_DURATION || time < *self.poll_resume_time.lock() {
                return false;
            }
            std::thread::yield_now();
            if time.elapsed() >= MAX_IDLE_YIELD_DURATION {
                *self.poll_resume_time.lock() = time + POLL_SUSPENSION;
            }
        }
    }

    /// Returns true when a request has arrived, and false when a task has replied.
    async fn sleep_until_event(&self) -> bool {
        loop {
            tokio::select! {
                readiness = self.device.ready(Interest::READABLE | Interest::ERROR) => {
                    // Cleared before the check, so that a later request signals again.
                    readiness.expect("the runtime outlives the mount").clear_ready();
                    if self.has_request() {
                        return true;
                    }
                }
                () = self.reply_signal.notified() => return false,
            }
        }
    }
}
