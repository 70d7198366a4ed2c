//! Requests of `io_uring` that show another system call.
//!
//! The kernel runs a linked request on an `O_DIRECT` descriptor in the submitting thread, at the return
//! of any call. `/proc/TID/syscall` then still has the arguments of that call.

use super::SystemCall;
use crate::call_stack::has_any_function;

/// One of these is on the stack of a write or truncation that the system call itself makes.
const CALL_FUNCTIONS: [&str; 4] =
    ["vfs_write", "aio_write", "iter_file_splice_write", "notify_change"];

/// Returns whether `descriptor` of `thread_id` is known to be open for writing.
pub(super) fn is_writable(thread_id: u32, descriptor: i32) -> bool {
    let link = std::fs::symlink_metadata(format!("/proc/{thread_id}/fd/{descriptor}"));
    link.is_ok_and(|link| !link.permissions().readonly())
}

impl SystemCall {
    /// Returns whether the write or truncation that the thread waits for may be one of `io_uring`,
    /// although this call could have made it. Only the stack shows that: a ring needs no descriptor.
    pub(crate) fn may_hide_ring_request(&self) -> bool {
        !has_any_function(self.thread_id, &CALL_FUNCTIONS)
    }
}
