//! Reusable threads for calls that may block. Their tables lack the runtime's descriptors, so they must wake
//! no task. Each reports the end of a call through an `eventfd` instead.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::mpsc;

use parking_lot::Mutex;
use rustix::event::{EventfdFlags, eventfd};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::{discard_standard_streams, get_thread_id, unshare_descriptors};
use crate::restart::gate::begin_own_call;

const MAX_IDLE_THREAD_COUNT: usize = super::call_permit::PERMIT_COUNT;

type PoolCall = Box<dyn FnOnce() -> io::Result<()> + Send>;

/// The thread ends once this has been dropped and its call has returned.
struct PoolThread {
    id: u32,
    calls: mpsc::Sender<PoolCall>,
    results: mpsc::Receiver<io::Result<()>>,
    completion: AsyncFd<OwnedFd>,
}

impl PoolThread {
    /// Blocks until the thread has its table, with `descriptor`.
    fn start_thread(descriptor: RawFd) -> io::Result<Self> {
        let completion = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let completion_number = completion.as_raw_fd();
        let (calls, call_receiver) = mpsc::channel::<PoolCall>();
        let ((result_sender, results), (id_sender, id)) = (mpsc::channel(), mpsc::channel());
        std::thread::Builder::new().spawn(move || {
            let result = unshare_descriptors(&[descriptor, completion_number])
                .and_then(|()| discard_standard_streams());
            _ = id_sender.send(result.map(|()| get_thread_id()));
            for call in call_receiver {
                let own_call = begin_own_call();
                _ = result_sender.send(call());
                drop(own_call);
                // SAFETY: a call arrives only if this thread's table has its own copy of the descriptor.
                let completion = unsafe { BorrowedFd::borrow_raw(completion_number) };
                _ = rustix::io::write(completion, &1_u64.to_ne_bytes());
            }
        })?;
        let id = id.recv().map_err(io::Error::other)??;
        // SAFETY: an `OwnedFd` keeps its descriptor until it is dropped.
        let completion =
            unsafe { AsyncFd::register_with_interest(completion, Interest::READABLE) }?;
        Ok(Self { id, calls, results, completion })
    }

    async fn wait_for_result(&mut self) -> io::Result<io::Result<()>> {
        loop {
            // The descriptor is edge-triggered, so its counter need not be read.
            self.completion.readable().await?.clear_ready();
            if let Ok(result) = self.results.try_recv() {
                return Ok(result);
            }
        }
    }
}

pub(crate) struct OwnThreadPool {
    /// The calls may use it.
    descriptor: RawFd,
    idle_threads: Mutex<Vec<PoolThread>>,
}

impl OwnThreadPool {
    pub(crate) fn new(descriptor: RawFd) -> Self {
        Self { descriptor, idle_threads: Mutex::default() }
    }

    /// Starts `call` at once. Returns its result, or `Ok` as soon as the future ends that `detach` creates for
    /// the thread's ID.
    pub(crate) async fn run_call<F: Future<Output = ()>>(
        &self,
        call: impl FnOnce() -> io::Result<()> + Send + 'static,
        detach: impl FnOnce(u32) -> F,
    ) -> io::Result<()> {
        let (descriptor, idle_thread) = (self.descriptor, self.idle_threads.lock().pop());
        let mut thread = match idle_thread {
            Some(thread) => thread,
            None => {
                tokio::task::spawn_blocking(move || PoolThread::start_thread(descriptor)).await??
            }
        };
        thread.calls.send(Box::new(call)).map_err(|_| io::ErrorKind::BrokenPipe)?;
        let thread_id = thread.id;
        let result = tokio::select! {
            biased;
            result = thread.wait_for_result() => result?,
            () = detach(thread_id) => return Ok(()),
        };
        let mut idle_threads = self.idle_threads.lock();
        if idle_threads.len() < MAX_IDLE_THREAD_COUNT {
            idle_threads.push(thread);
        }
        result
    }
}
