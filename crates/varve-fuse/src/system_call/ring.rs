//! Requests of `io_uring` that show another system call.
//!
//! The kernel runs a linked request on an `O_DIRECT` descriptor in the submitting thread, at the return
//! of any call. `/proc/TID/syscall` then still has the arguments of that call.

use super::SystemCall;
use crate::call_stack::has_any_function;

/// One of these is on the stack of a write or truncation that the system call itself makes.
const CALL_FUNCTIONS: [&str; 3] = ["vfs_write", "aio_write", "notify_change"];
const RING_LINK_TARGET: &str = "anon_inode:[io_uring]";

/// Also returns true if the descriptors of `thread_id` are unreadable.
fn may_have_ring(thread_id: u32) -> bool {
    let Ok(entries) = std::fs::read_dir(format!("/proc/{thread_id}/fd")) else { return true };
    let mut targets = entries.flatten().filter_map(|entry| std::fs::read_link(entry.path()).ok());
    targets.any(|target| target.as_os_str() == RING_LINK_TARGET)
}

impl SystemCall {
    /// Returns whether the write or truncation that the thread waits for may be one of `io_uring`,
    /// although this call could have made it.
    pub(crate) fn may_hide_ring_request(&self) -> bool {
        // Only the stack shows a ring whose descriptor was registered and then closed.
        !has_any_function(self.thread_id, &CALL_FUNCTIONS)
            && (has_any_function(self.thread_id, &["task_work"]) || may_have_ring(self.thread_id))
    }
}
