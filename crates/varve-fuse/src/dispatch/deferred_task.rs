//! A task that reaches the runtime only when it is first woken.
//!
//! Spawning from a session thread wakes a worker, only to find the task waiting for a server. The
//! thread that receives the server's reply is a worker already.

use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;

enum State {
    Polling,
    Waiting(BoxFuture<'static, ()>),
    Woken,
}

struct DeferredTask {
    runtime: Handle,
    state: Mutex<State>,
}

impl Wake for DeferredTask {
    fn wake(self: Arc<Self>) {
        let state = std::mem::replace(&mut *self.state.lock(), State::Woken);
        if let State::Waiting(task) = state {
            self.runtime.spawn(task);
        }
    }
}

/// Polls `task` once on this thread, and spawns it on `runtime` when it can continue.
pub(super) fn start_task(runtime: &Handle, mut task: BoxFuture<'static, ()>) {
    let deferred =
        Arc::new(DeferredTask { runtime: runtime.clone(), state: State::Polling.into() });
    let _runtime_context = runtime.enter();
    if task.as_mut().poll(&mut Context::from_waker(&Waker::from(deferred.clone()))).is_pending() {
        let previous_state = std::mem::replace(&mut *deferred.state.lock(), State::Waiting(task));
        if matches!(previous_state, State::Woken) {
            deferred.wake();
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[test]
    fn task_is_spawned_by_a_wake_during_or_after_its_first_poll() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let ((start_sender, start), (end_sender, end)) = (oneshot::channel(), oneshot::channel());
        start_task(runtime.handle(), Box::pin(async { _ = end_sender.send(start.await) }));
        assert_eq!(runtime.metrics().num_alive_tasks(), 0);
        let sender_task = async {
            tokio::task::yield_now().await;
            _ = start_sender.send(7);
        };
        start_task(runtime.handle(), Box::pin(sender_task));
        assert_eq!(runtime.block_on(end), Ok(Ok(7)));
    }
}
