//! The truncation with which the kernel undoes a failed asynchronous write.
//!
//! It truncates the file to its cached size, which would undo other nodes' changes. The request is
//! that of an `ftruncate` by the same thread, and the kernel ignores its result. The caller's system
//! call or kernel stack tells them apart. If `/proc` hides both, a caller that may use asynchronous I/O
//! cannot truncate the file to an outdated size that the kernel may have used.

use std::sync::Arc;

use varve_client::Error;
use varve_proto::Errno;

use super::cached_file::{CachedFile, FileState};
use crate::call_stack::is_in_function;
use crate::caller_memory::CallerMemory;
use crate::own_thread::run_on_own_thread;
use crate::system_call::SystemCall;

/// A failed write. The kernel keeps the file's lock until it has sent its truncation, so any other
/// write, and any other request of that thread, shows that it sends none.
pub(super) struct FailedWrite {
    thread_id: u32,
    /// `None` if the kernel may have any size.
    refresh: Option<SizeRefresh>,
}

/// A refresh of the kernel's size that followed the failure.
struct SizeRefresh {
    size: u64,
    /// `KernelSize::get_logged_count` before it.
    logged_count: u64,
}

impl FileState {
    /// Notes a request of `thread_id` that is no write or truncation.
    pub(super) fn record_request(&mut self, thread_id: u32) {
        self.size.record_request(thread_id);
        self.change_thread_id.take_if(|it| *it == thread_id);
        self.failed_write.take_if(|write| write.thread_id == thread_id && thread_id != 0);
    }
}

async fn may_use_asynchronous_io(thread_id: u32) -> bool {
    let search =
        move || run_on_own_thread(|_| CallerMemory { thread_id }.may_use_asynchronous_io());
    !matches!(tokio::task::spawn_blocking(search).await, Ok(Ok(false)))
}

impl CachedFile {
    /// Runs `write`, a request of `thread_id` that a signal may end at any `await`.
    pub(crate) async fn guard_against_rollback(
        self: &Arc<Self>,
        thread_id: u32,
        write: impl Future<Output = Result<u32, Error>>,
    ) -> Result<u32, Error> {
        self.state.lock().failed_write = Some(FailedWrite { thread_id, refresh: None });
        let result = write.await;
        let Err(error) = result else {
            self.state.lock().failed_write = None;
            return result;
        };
        let logged_count = self.state.lock().size.get_logged_count();
        let size = Box::pin(self.try_refresh_pages()).await;
        let refresh = size.map(|size| SizeRefresh { size, logged_count });
        self.state.lock().failed_write = Some(FailedWrite { thread_id, refresh });
        Err(error)
    }

    /// Returns false if the truncation to `size` by `thread_id` cannot be the kernel's rollback.
    /// Otherwise it must not be applied: this returns true if the file has that size, or else `EIO`.
    pub(crate) async fn check_rollback(&self, thread_id: u32, size: u64) -> Result<bool, Error> {
        let is_recent_size = self.state.lock().size.take_recent_size(size);
        let may_be_rollback = {
            let mut state = self.state.lock();
            let write = state.failed_write.take().filter(|write| write.thread_id == thread_id);
            write.is_some_and(|write| {
                write.refresh.is_none_or(|it| {
                    size == it.size || state.size.may_have_had(size, it.logged_count)
                })
            })
        };
        let is_rollback =
            match SystemCall::read_call(thread_id).await.and_then(|it| it.is_rollback()) {
                Some(is_rollback) => is_rollback,
                None => match is_in_function(thread_id, "fuse_direct_IO").await {
                    Some(is_rollback) => is_rollback,
                    None => {
                        (may_be_rollback || is_recent_size)
                            && may_use_asynchronous_io(thread_id).await
                    }
                },
            };
        if !is_rollback {
            return Ok(false);
        }
        if self.read_attributes().await?.size == size { Ok(true) } else { Err(Errno::EIO.into()) }
    }
}
