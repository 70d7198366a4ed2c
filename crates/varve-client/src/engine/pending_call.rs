//! The future of a call.

use std::ops::Deref;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use varve_proto::{Credentials, MonotonicTime, PathHint};

use super::call::{Call, CallState};
use super::{CallRequest, CallResponse, Engine};
use crate::Error;

/// The future of a started call. Dropping it ends the retries.
pub(crate) struct PendingCall<E: Deref<Target = Engine>> {
    engine: E,
    /// `None` once the result was returned.
    index: Option<usize>,
}

impl Engine {
    /// Returns the index of the call, which the caller must pass to [`PendingCall::new`].
    #[inline]
    pub(crate) fn start_call(
        &self,
        request: CallRequest,
        credentials: &Arc<Credentials>,
        label: u32,
        path_hint: Option<Arc<PathHint>>,
        deadline: MonotonicTime,
    ) -> Result<usize, Error> {
        let call = Call::new(request, credentials, label, path_hint, deadline)?;
        Ok(self.update_state(|state| state.start_call(call, || self.get_time())))
    }
}

impl<E: Deref<Target = Engine>> PendingCall<E> {
    #[inline]
    pub(crate) fn new(engine: E, index: usize) -> Self {
        Self { engine, index: Some(index) }
    }
}

impl<E: Deref<Target = Engine> + Unpin> Future for PendingCall<E> {
    type Output = Result<CallResponse, Error>;

    #[inline]
    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let index = self.index.expect("a finished call is not polled");
        let mut dispatcher = self.engine.dispatcher.lock();
        let state = &mut dispatcher.calls[index].state;
        if let CallState::Waiting(waker) = state {
            if !waker.as_ref().is_some_and(|waker| waker.will_wake(context.waker())) {
                let previous = waker.replace(context.waker().clone());
                // Dropping a waker may drop a task, and with it other calls.
                drop(dispatcher);
                drop(previous);
            }
            return Poll::Pending;
        }
        let CallState::Finished(result) = std::mem::replace(state, CallState::Detached) else {
            unreachable!("only the future detaches its call")
        };
        dispatcher.remove_call_if_unreferenced(index);
        drop(dispatcher);
        self.index = None;
        Poll::Ready(result)
    }
}

impl<E: Deref<Target = Engine>> Drop for PendingCall<E> {
    #[inline]
    fn drop(&mut self) {
        if let Some(index) = self.index {
            self.engine.update_state(|state| state.abandon_call(index, self.engine.get_time()));
        }
    }
}
