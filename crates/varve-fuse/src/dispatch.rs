//! Runs each request as a future, so that a slow server delays no other request, and ends the
//! requests that signals interrupt.
//!
//! The session thread that read a request polls its future once, which suffices for an answer from
//! a lease or a buffer. A future that has to wait moves to the runtime when it is woken.

mod deferred_task;

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use varve_client::Error;

use self::deferred_task::start_task;
use crate::caller::{Caller, PendingSignal};
use crate::errno::RequestKind;
use crate::metrics::RequestTimer;
use crate::reader_pool::{ReaderPool, RequestEnd};
use crate::reply::Reply;
use crate::restart::gate::Activity;

/// How long a call continues after a signal that the caller handles. The kernel reports every
/// `SIGCHLD` and timer, and programs expect no `EINTR` from a file system that is merely busy.
const HANDLED_SIGNAL_DELAY: Duration = Duration::from_secs(3);
/// The kernel reports only the first signal, so a fatal one has to be polled for.
const FATAL_SIGNAL_POLL_INTERVAL: Duration = Duration::from_millis(50);
const EXIT_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Copying this much takes longer than waking another core.
const MIN_BULK_TRANSFER_BYTES: u32 = 256 << 10;

pub(crate) struct Dispatcher {
    runtime: Handle,
    readers: Arc<ReaderPool>,
    /// False if only a fatal signal ends a call.
    honors_handled_signals: bool,
    /// The requests that wait, by the kernel's ID.
    interrupt_senders: Arc<Mutex<FxHashMap<u64, oneshot::Sender<()>>>>,
}

/// Reports a signal to the caller of one request.
pub(crate) struct Interrupt(oneshot::Receiver<()>);

impl Interrupt {
    pub(crate) async fn wait_for_signal(self) {
        // The sender outlives the request.
        _ = self.0.await;
    }

    async fn wait_for_abandonment(self, caller: Caller, honors_handled_signals: bool) {
        self.wait_for_signal().await;
        let deadline = Instant::now() + HANDLED_SIGNAL_DELAY;
        loop {
            tokio::time::sleep(FATAL_SIGNAL_POLL_INTERVAL).await;
            match caller.find_pending_signal() {
                Some(PendingSignal::Fatal) => return,
                Some(PendingSignal::Handled) if !honors_handled_signals => {}
                Some(_) if Instant::now() >= deadline => return,
                _ => {}
            }
        }
    }
}

/// Polls for a fatal signal. The kernel sends no interrupt for the closes of an exiting process.
pub(crate) async fn wait_until_killed(caller: Caller) {
    loop {
        tokio::time::sleep(EXIT_POLL_INTERVAL).await;
        if tokio::task::spawn_blocking(move || caller.is_killed()).await.unwrap_or(false) {
            return;
        }
    }
}

impl Dispatcher {
    pub(crate) fn new(
        runtime: Handle,
        readers: Arc<ReaderPool>,
        honors_handled_signals: bool,
    ) -> Self {
        Self { runtime, readers, honors_handled_signals, interrupt_senders: Arc::default() }
    }

    /// Starts `task`, and replies without waiting for its end.
    pub(crate) fn run_release(
        &self,
        reply: fuser::ReplyEmpty,
        task: impl Future<Output = ()> + Send + 'static,
    ) {
        self.readers.begin_background_request();
        let activity = Activity::begin();
        let task = async move {
            task.await;
            drop(activity);
        };
        start_task(&self.runtime, Box::pin(task));
        reply.ok();
        self.readers.end_request(RequestEnd::Reply);
    }

    /// Call this at the start of each READ and WRITE.
    pub(crate) fn record_transfer(&self, byte_count: u32) {
        if byte_count >= MIN_BULK_TRANSFER_BYTES {
            self.readers.record_bulk_transfer();
        }
    }

    /// Replies to a request of a path walk with the result of `find_result`. Returns `reply` if there is none.
    pub(crate) fn try_walk_step<R: Reply>(
        &self,
        request: &fuser::Request,
        reply: R,
        find_result: impl FnOnce() -> Option<Result<R::Value, Error>>,
    ) -> Option<R> {
        let _runtime_context = self.runtime.enter();
        let Some(result) = find_result() else { return Some(reply) };
        self.readers.begin_request(request.pid());
        RequestTimer::start(request.pid()).send_result(reply, RequestKind::MetadataRead, result);
        self.readers.end_request(RequestEnd::WalkStep);
        None
    }

    /// Runs `operation` and replies with its result. A signal can drop it at any `await`.
    pub(crate) fn run_operation<R: Reply>(
        &self,
        request: &fuser::Request,
        kind: RequestKind,
        reply: R,
        operation: impl Future<Output = Result<R::Value, Error>> + Send + 'static,
    ) {
        self.readers.begin_request(request.pid());
        let timer = RequestTimer::start(request.pid());
        let mut operation = Box::pin(operation);
        if let Poll::Ready(result) = self.poll_once(operation.as_mut()) {
            timer.send_result(reply, kind, result);
            return self.readers.end_request(RequestEnd::Reply);
        }
        // fuser delivers an early interrupt only when this handler has returned.
        self.readers.end_request(RequestEnd::Pending);
        let (caller, honors_handled_signals) = (Caller::from(request), self.honors_handled_signals);
        self.spawn_request(request, kind, (reply, timer), |interrupt| async move {
            let abandonment = interrupt.wait_for_abandonment(caller, honors_handled_signals);
            tokio::select! {
                biased;
                result = operation => result,
                () = abandonment => Err(kind.get_interrupt_errno().into()),
            }
        });
    }

    /// Runs an operation that reacts to its interrupt itself.
    pub(crate) fn run_interruptible<R: Reply, F>(
        &self,
        request: &fuser::Request,
        kind: RequestKind,
        reply: R,
        create_operation: impl FnOnce(Interrupt) -> F,
    ) where
        F: Future<Output = Result<R::Value, Error>> + Send + 'static,
    {
        let timer = RequestTimer::start(request.pid());
        self.spawn_request(request, kind, (reply, timer), create_operation);
    }

    fn spawn_request<R: Reply, F>(
        &self,
        request: &fuser::Request,
        kind: RequestKind,
        (reply, timer): (R, RequestTimer),
        create_operation: impl FnOnce(Interrupt) -> F,
    ) where
        F: Future<Output = Result<R::Value, Error>> + Send + 'static,
    {
        let request_id = request.request_id().0;
        let (sender, receiver) = oneshot::channel();
        let interrupt_senders = self.interrupt_senders.clone();
        interrupt_senders.lock().insert(request_id, sender);
        let operation = create_operation(Interrupt(receiver));
        let activity = Activity::begin();
        let task = async move {
            let result = operation.await;
            interrupt_senders.lock().remove(&request_id);
            timer.send_result(reply, kind, result);
            drop(activity);
        };
        start_task(&self.runtime, Box::pin(task));
    }

    /// fuser repeats an interrupt that arrives before the request's handler has returned.
    pub(crate) fn interrupt_request(&self, request_id: u64) {
        if let Some(sender) = self.interrupt_senders.lock().remove(&request_id) {
            _ = sender.send(());
        }
    }

    /// Blocks this session thread until `task` has ended.
    pub(crate) fn block_on(&self, task: impl Future<Output = ()>) {
        self.runtime.block_on(task);
    }

    /// Polls `operation` once on this thread.
    pub(crate) fn poll_once<F: Future + ?Sized>(&self, operation: Pin<&mut F>) -> Poll<F::Output> {
        let _runtime_context = self.runtime.enter();
        operation.poll(&mut Context::from_waker(Waker::noop()))
    }
}
