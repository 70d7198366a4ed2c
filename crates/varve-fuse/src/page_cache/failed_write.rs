//! The truncation with which the kernel undoes a failed asynchronous write.
//!
//! It truncates the file to its cached size, which would undo other nodes' changes. The request is
//! that of an `ftruncate` by the same thread, and the kernel ignores its result. So unless the caller's
//! system call is known, a truncation to a size in the `SizeHistory` must not change the file's size.

use std::sync::Arc;

use futures::TryFutureExt;
use varve_client::Error;
use varve_proto::Errno;

use super::cached_file::{CachedFile, DropGuard};
use crate::system_call::SystemCall;

/// What a truncation through a handle has to change.
pub(crate) enum TruncationEffect {
    Size,
    /// The file has the requested size, and the request may be a rollback.
    Times,
    /// The same, for a request that is known to be one.
    Nothing,
}

impl CachedFile {
    /// Runs `write`, a request of `thread_id` that a signal may end at any `await`.
    pub(crate) async fn guard_against_rollback(
        self: &Arc<Self>,
        thread_id: u32,
        write: impl Future<Output = Result<u32, Error>>,
    ) -> Result<u32, Error> {
        let failure = DropGuard(|| self.state.lock().size.record_failed_write(thread_id));
        let result = write.await;
        if result.is_ok() {
            std::mem::forget(failure);
        } else {
            drop(failure);
            Box::pin(self.try_refresh_pages()).await;
        }
        self.state.lock().size.forget_earlier_sizes();
        result
    }

    /// Completes a write of `byte_count` bytes that [`Self::try_write`] has buffered.
    pub(crate) async fn publish_buffered_write(
        self: Arc<Self>,
        thread_id: u32,
        byte_count: u32,
    ) -> Result<u32, Error> {
        let _change = self.begin_locked_request(true);
        self.state.lock().size.set_write_waiting(true);
        let _reply = DropGuard(|| self.state.lock().size.set_write_waiting(false));
        let publication = self.publish_change().map_ok(|()| byte_count);
        self.guard_against_rollback(thread_id, publication).await
    }

    /// Classifies the truncation to `size` by `thread_id`. Gives `EBUSY` if it may be a rollback, and the
    /// file has another size.
    pub(crate) async fn check_truncation(
        &self,
        thread_id: u32,
        size: u64,
    ) -> Result<TruncationEffect, Error> {
        let is_kernel_size = {
            let kernel_size = &mut self.state.lock().size;
            let is_kernel_size = kernel_size.history.may_contain(size);
            kernel_size.forget_earlier_sizes();
            is_kernel_size
        };
        let call = SystemCall::read_call(thread_id).await;
        let effect = match call.and_then(|call| call.is_rollback(self.get_identity(), size)) {
            Some(true) => TruncationEffect::Nothing,
            None if is_kernel_size => TruncationEffect::Times,
            _ => return Ok(TruncationEffect::Size),
        };
        if self.read_attributes().await?.size == size {
            Ok(effect)
        } else {
            Err(Errno::EBUSY.into())
        }
    }
}
