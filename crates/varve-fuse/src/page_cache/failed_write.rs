//! The truncation with which the kernel undoes a failed asynchronous write.
//!
//! It truncates the file to its cached size, which would undo other nodes' changes. The request is
//! that of an `ftruncate` by the same thread, and the kernel ignores its result.

use std::sync::Arc;

use varve_client::Error;
use varve_proto::Errno;

use super::cached_file::CachedFile;

/// The latest write of a handle, which has failed.
pub(crate) struct FailedWrite {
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

impl FailedWrite {
    /// Describes a write of `thread_id` that may end without [`CachedFile::record_failed_write`].
    pub(crate) fn new(thread_id: u32) -> Self {
        Self { thread_id, refresh: None }
    }
}

impl CachedFile {
    /// Precedes the error reply to a write of `thread_id`.
    pub(crate) async fn record_failed_write(self: &Arc<Self>, thread_id: u32) -> FailedWrite {
        let logged_count = self.state.lock().size.get_logged_count();
        let size = self.try_refresh_pages().await;
        let refresh = size.map(|size| SizeRefresh { size, logged_count });
        FailedWrite { thread_id, refresh }
    }

    /// Returns false if the truncation to `size` by `thread_id` cannot be the kernel's for `write`.
    /// Otherwise it must not be applied: this returns true if the file has that size, or else `EIO`.
    pub(crate) async fn check_rollback(
        &self,
        write: FailedWrite,
        thread_id: u32,
        size: u64,
    ) -> Result<bool, Error> {
        let is_kernel_size = write.refresh.is_none_or(|refresh| {
            size == refresh.size || self.state.lock().size.may_have_had(size, refresh.logged_count)
        });
        if thread_id != write.thread_id || !is_kernel_size {
            return Ok(false);
        }
        if self.read_attributes().await?.size == size { Ok(true) } else { Err(Errno::EIO.into()) }
    }
}
