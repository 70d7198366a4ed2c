//! Finds callers that hold one kernel lock and wait for another, and so send no request.
//!
//! A rename may hold the mount's lock while it waits for a directory in which another call waits for
//! a shard. Only the end of that other call lets the mount's renames continue.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use crate::call_stack::waits_for_nested_lock;

const SLOT_COUNT: usize = 4096;

/// A thread and its count of context switches, which is constant during one wait.
pub(super) type NestedWait = (u32, u64);

/// The threads that have recently walked a path on this mount.
pub(super) struct RecentThreads(Vec<AtomicU32>);

impl RecentThreads {
    pub(super) fn new() -> Self {
        Self((0..SLOT_COUNT).map(|_| AtomicU32::new(0)).collect())
    }

    pub(super) fn record_thread(&self, thread_id: u32) {
        self.0[thread_id as usize % SLOT_COUNT].store(thread_id, Relaxed);
    }

    /// Reads `/proc` for each thread, so it blocks.
    pub(super) fn list_nested_waits(&self) -> Vec<NestedWait> {
        let find_wait = |slot: &AtomicU32| {
            let thread_id =
                Some(slot.load(Relaxed)).filter(|&id| id != 0 && waits_for_nested_lock(id))?;
            let status =
                procfs::process::Process::new(thread_id.cast_signed()).ok()?.status().ok()?;
            Some((thread_id, status.voluntary_ctxt_switches?))
        };
        self.0.iter().filter_map(find_wait).collect()
    }
}
