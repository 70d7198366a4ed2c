//! Runs each request as a future, so that a slow server delays no other request, and ends the
//! requests that signals interrupt.

use std::sync::OnceLock;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime::Runtime;
use tokio::sync::oneshot;
use varve_client::Error;
use varve_proto::Errno;

use crate::caller::Caller;
use crate::event_loop::EventLoop;
use crate::reply::Reply;

/// How long a call continues after a signal that the caller handles. The kernel reports every
/// `SIGCHLD` and timer, and programs expect no `EINTR` from a file system that is merely busy.
const HANDLED_SIGNAL_DELAY: Duration = Duration::from_secs(3);
/// The kernel reports only the first signal, so a fatal one has to be polled for.
const FATAL_SIGNAL_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct Dispatcher {
    runtime: &'static Runtime,
    /// Set before the first request.
    pub(crate) event_loop: OnceLock<EventLoop>,
    /// The requests that wait, by the kernel's ID.
    interrupt_senders: Mutex<FxHashMap<u64, oneshot::Sender<()>>>,
}

/// Reports a signal to the caller of one request.
pub(crate) struct Interrupt(oneshot::Receiver<()>);

impl Interrupt {
    pub(crate) async fn wait_for_signal(self) {
        // The sender outlives the request.
        _ = self.0.await;
    }

    async fn wait_for_abandonment(self, caller: Caller) {
        self.wait_for_signal().await;
        let deadline = Instant::now() + HANDLED_SIGNAL_DELAY;
        loop {
            tokio::time::sleep(FATAL_SIGNAL_POLL_INTERVAL).await;
            if caller.has_fatal_signal()
                || (Instant::now() >= deadline && caller.has_handled_signal())
            {
                return;
            }
        }
    }
}

impl Dispatcher {
    pub(crate) fn new(runtime: &'static Runtime) -> Self {
        Self { runtime, event_loop: OnceLock::new(), interrupt_senders: Mutex::default() }
    }

    fn get_event_loop(&self) -> &EventLoop {
        self.event_loop.get().expect("it is set before the first request")
    }

    /// Ends a handler. `send_result` and each `run_*` method include it.
    pub(crate) fn run_until_request(&self) {
        self.get_event_loop().run_until_request();
    }

    pub(crate) fn send_result<R: Reply>(&self, reply: R, result: Result<R::Value, Error>) {
        reply.send_result(result);
        self.run_until_request();
    }

    pub(crate) fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(task);
    }

    /// Runs an operation that may be repeated. An interrupt gives `EINTR`.
    pub(crate) fn run_idempotent<R: Reply>(
        &'static self,
        request: &fuser::Request,
        reply: R,
        operation: impl Future<Output = Result<R::Value, Error>> + Send + 'static,
    ) {
        self.run_abandonable(request, reply, Errno::EINTR, operation);
    }

    /// Runs a change. An interrupt leaves its outcome unknown and gives `EIO`, because programs
    /// repeat a call that gives `EINTR`.
    pub(crate) fn run_change<R: Reply>(
        &'static self,
        request: &fuser::Request,
        reply: R,
        operation: impl Future<Output = Result<R::Value, Error>> + Send + 'static,
    ) {
        self.run_abandonable(request, reply, Errno::EIO, operation);
    }

    /// Runs an operation that reacts to its interrupt itself.
    pub(crate) fn run_interruptible<R: Reply, F>(
        &'static self,
        request: &fuser::Request,
        reply: R,
        create_operation: impl FnOnce(Interrupt) -> F,
    ) where
        F: Future<Output = Result<R::Value, Error>> + Send + 'static,
    {
        let (id, (sender, receiver)) = (request.request_id().0, oneshot::channel());
        self.interrupt_senders.lock().insert(id, sender);
        let operation = create_operation(Interrupt(receiver));
        self.runtime.spawn(async move {
            let result = operation.await;
            self.interrupt_senders.lock().remove(&id);
            reply.send_result(result);
            self.get_event_loop().record_reply();
        });
        self.run_until_request();
    }

    pub(crate) fn interrupt_request(&self, id: u64) {
        if let Some(sender) = self.interrupt_senders.lock().remove(&id) {
            _ = sender.send(());
        }
        if EventLoop::is_session_thread() {
            self.run_until_request();
        }
    }

    /// Polls `operation` once on this thread.
    pub(crate) fn poll_once<F: Future + ?Sized>(
        &self,
        operation: std::pin::Pin<&mut F>,
    ) -> Poll<F::Output> {
        let _runtime_context = self.runtime.enter();
        operation.poll(&mut Context::from_waker(Waker::noop()))
    }

    fn run_abandonable<R: Reply>(
        &'static self,
        request: &fuser::Request,
        reply: R,
        abandonment_errno: Errno,
        operation: impl Future<Output = Result<R::Value, Error>> + Send + 'static,
    ) {
        let mut operation = Box::pin(operation);
        // Most requests are answered from a lease or a buffer, and need no task.
        if let Poll::Ready(result) = self.poll_once(operation.as_mut()) {
            return self.send_result(reply, result);
        }
        let caller = Caller::from(request);
        self.run_interruptible(request, reply, |interrupt| async move {
            tokio::select! {
                biased;
                result = operation => result,
                () = interrupt.wait_for_abandonment(caller) => Err(abandonment_errno.into()),
            }
        });
    }
}
