//! Which writes await their commit, and whether a task works on them.

use std::sync::Arc;

use varve_proto::{Credentials, DataEpoch, MonotonicTime, WriteSummary};

use super::ErrorSequence;

/// Acknowledged shared writes that the inode lacks.
#[derive(Debug, Clone, Default)]
pub(crate) struct SharedCommit {
    pub(crate) epoch: DataEpoch,
    pub(crate) writes: WriteSummary,
    pub(crate) append_sequence: u64,
    /// A write of unknown outcome may still reach a data server.
    pub(crate) raises_epoch: bool,
}

/// The writes up to number `last_write` that no earlier batch has taken.
pub(crate) struct QueuedWrites {
    pub(crate) last_write: u64,
    pub(crate) writer: Arc<Credentials>,
    pub(crate) shared_commit: Option<SharedCommit>,
}

/// Writes are numbered from 1, and `finished_write <= requested_write <= last_write`.
#[derive(Default)]
pub(crate) struct FlushQueue {
    last_write: u64,
    /// The latest write that should be flushed.
    requested_write: u64,
    /// The latest write that is committed or discarded.
    finished_write: u64,
    /// The latest shared write of unknown outcome.
    abandoned_write: u64,
    /// The time of the oldest write that no flush was requested for.
    dirty_time: MonotonicTime,
    /// The next commit uses this identity, which decides whether setuid is cleared.
    writer: Option<Arc<Credentials>>,
    shared_commit: Option<SharedCommit>,
    is_task_running: bool,
    /// Errors after which the flush tries again.
    pub(crate) stalls: ErrorSequence,
}

impl FlushQueue {
    pub(crate) fn is_write_finished(&self, number: u64) -> bool {
        self.finished_write >= number
    }

    pub(crate) fn get_abandoned_write(&self) -> u64 {
        self.abandoned_write
    }

    pub(crate) fn get_dirty_time(&self) -> MonotonicTime {
        self.dirty_time
    }

    pub(super) fn has_requested_writes(&self) -> bool {
        self.finished_write < self.requested_write
    }

    /// Numbers a write by `caller` that the next commit includes.
    pub(super) fn add_write(&mut self, caller: &Arc<Credentials>, now: MonotonicTime) {
        if self.requested_write == self.last_write {
            self.dirty_time = now;
        }
        self.last_write += 1;
        self.record_writer(caller);
    }

    /// The commit runs as the least privileged of its writers.
    pub(crate) fn record_writer(&mut self, caller: &Arc<Credentials>) {
        if self
            .writer
            .as_ref()
            .is_none_or(|writer| writer.keeps_privilege_bits() && !caller.keeps_privilege_bits())
        {
            self.writer = Some(caller.clone());
        }
    }

    /// Adds `commit` to the next `CommitShared`.
    pub(crate) fn add_shared_write(
        &mut self,
        commit: SharedCommit,
        caller: &Arc<Credentials>,
        now: MonotonicTime,
    ) {
        self.add_write(caller, now);
        if commit.raises_epoch {
            self.abandoned_write = self.last_write;
        }
        let pending = self.shared_commit.get_or_insert_default();
        pending.append_sequence = pending.append_sequence.max(commit.append_sequence);
        pending.raises_epoch |= commit.raises_epoch;
        // The confirmation of the later epoch commits the writes of the earlier one.
        if commit.epoch > pending.epoch {
            pending.epoch = commit.epoch;
            pending.writes = commit.writes;
        } else if commit.epoch == pending.epoch {
            pending.writes.merge_summary(&commit.writes);
        }
    }

    /// Requests the flush of all writes so far, and returns the number of the last.
    pub(crate) fn request_writes(&mut self) -> u64 {
        self.requested_write = self.last_write;
        self.last_write
    }

    /// Returns false if the flush task is running. Otherwise the caller must spawn it.
    pub(crate) fn start_task(&mut self) -> bool {
        !std::mem::replace(&mut self.is_task_running, true)
    }

    pub(super) fn end_task(&mut self) {
        self.is_task_running = false;
    }

    pub(super) fn take_writes(&mut self) -> QueuedWrites {
        QueuedWrites {
            last_write: self.request_writes(),
            writer: self.writer.take().unwrap_or_default(),
            shared_commit: self.shared_commit.take(),
        }
    }

    pub(crate) fn finish_writes(&mut self, last_write: u64) {
        assert!(
            (self.finished_write..=self.requested_write).contains(&last_write),
            "write {last_write} finished out of order"
        );
        self.finished_write = last_write;
    }
}
