//! The truncation with which the kernel undoes a failed asynchronous write.
//!
//! It truncates the file to its cached size, which would remove what other nodes have written. The
//! request is that of an `ftruncate` by the same thread, and the kernel ignores its result.

/// The latest write of a handle, which has failed.
pub(crate) struct FailedWrite {
    thread_id: u32,
    /// The file's size after the failure, if the kernel has been given that.
    size: Option<u64>,
}

pub(crate) enum RollbackAction {
    Apply,
    /// The file has the size already.
    Skip,
    Refuse,
}

impl FailedWrite {
    pub(crate) fn new(thread_id: u32, size: Option<u64>) -> Self {
        Self { thread_id, size }
    }

    /// Returns whether the kernel may have sent the truncation to `size` by `thread_id`.
    pub(crate) fn may_cause_rollback(&self, thread_id: u32, size: u64) -> bool {
        thread_id == self.thread_id && self.size.is_none_or(|minimum_size| size >= minimum_size)
    }

    /// Returns what to do with such a truncation to `size`, of a file that has `current_size`.
    pub(crate) fn choose_action(&self, size: u64, current_size: u64) -> RollbackAction {
        if size == current_size {
            RollbackAction::Skip
        } else if size < current_size || self.size.is_none_or(|it| it == size) {
            RollbackAction::Refuse
        } else {
            RollbackAction::Apply
        }
    }
}
