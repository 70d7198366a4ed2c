//! Which writes await their commit, and whether a task works on them.

use std::sync::{Arc, OnceLock};

use varve_proto::{Credentials, DataEpoch, MonotonicTime, WriteSummary};

use super::ErrorSequence;
use crate::Error;
use crate::file::protocol::retry::is_transient;

/// Acknowledged shared writes that the inode lacks.
#[derive(Debug, Clone, Default)]
pub(crate) struct SharedCommit {
    pub(crate) epoch: DataEpoch,
    pub(crate) writes: WriteSummary,
    /// The append that `writes` complete, or 0.
    pub(crate) append_sequence: u64,
    pub(crate) result: CommitResult,
}

/// Stays unset if the epoch of the commit is old.
pub(crate) type CommitResult = Arc<OnceLock<Result<(), Error>>>;

/// What shared writes have left behind by failing or being cancelled.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Abandonment {
    /// The latest append that readers may be waiting for, or 0.
    pub(crate) append_sequence: u64,
    /// A request may still reach a data server.
    pub(crate) raises_epoch: bool,
}

/// The writes up to number `last_write` that no earlier batch has taken.
pub(crate) struct QueuedWrites {
    pub(crate) last_write: u64,
    pub(crate) writer: Arc<Credentials>,
    pub(crate) shared_commit: Option<SharedCommit>,
    pub(crate) abandonment: Abandonment,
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
    abandonment: Abandonment,
    is_task_running: bool,
    /// Errors after which the flush tries again.
    pub(crate) stalls: ErrorSequence,
    /// Attempts to flush a batch are numbered from 1.
    last_attempt: u64,
    /// The attempt that ended in the latest stall.
    stalled_attempt: u64,
    /// Since when servers have refused each attempt of the present batch, as for a lack of space.
    refusal_start_time: Option<MonotonicTime>,
}

impl FlushQueue {
    pub(crate) fn get_last_write(&self) -> u64 {
        self.last_write
    }

    pub(crate) fn get_finished_write(&self) -> u64 {
        self.finished_write
    }

    pub(crate) fn get_abandoned_write(&self) -> u64 {
        self.abandoned_write
    }

    pub(crate) fn get_dirty_time(&self) -> MonotonicTime {
        self.dirty_time
    }

    pub(crate) fn get_last_attempt(&self) -> u64 {
        self.last_attempt
    }

    pub(crate) fn get_stalled_attempt(&self) -> u64 {
        self.stalled_attempt
    }

    pub(crate) fn start_attempt(&mut self) {
        self.last_attempt += 1;
    }

    pub(crate) fn get_refusal_start_time(&self) -> Option<MonotonicTime> {
        self.refusal_start_time
    }

    pub(crate) fn record_stall(&mut self, error: Error, now: MonotonicTime) {
        self.refusal_start_time =
            (!is_transient(&error)).then(|| self.refusal_start_time.unwrap_or(now));
        self.stalled_attempt = self.last_attempt;
        self.stalls.record_error(error);
    }

    pub(super) fn is_idle(&self) -> bool {
        self.finished_write == self.last_write && !self.is_task_running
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

    pub(super) fn has_unprivileged_writer(&self) -> bool {
        self.writer.as_ref().is_some_and(|writer| !writer.keeps_privilege_bits())
    }

    /// Adds `commit` to the next `CommitShared`, and returns the result of that.
    pub(crate) fn add_shared_write(
        &mut self,
        commit: SharedCommit,
        caller: &Arc<Credentials>,
        now: MonotonicTime,
    ) -> CommitResult {
        self.add_write(caller, now);
        match &mut self.shared_commit {
            Some(pending) if pending.epoch > commit.epoch => commit.result,
            Some(pending) if pending.epoch == commit.epoch => {
                pending.writes.merge_summary(&commit.writes);
                pending.append_sequence = pending.append_sequence.max(commit.append_sequence);
                pending.result.clone()
            }
            pending => pending.insert(commit).result.clone(),
        }
    }

    pub(crate) fn abandon_write(
        &mut self,
        abandonment: Abandonment,
        caller: &Arc<Credentials>,
        now: MonotonicTime,
    ) {
        self.add_write(caller, now);
        let pending = &mut self.abandonment;
        pending.append_sequence = pending.append_sequence.max(abandonment.append_sequence);
        if abandonment.raises_epoch {
            pending.raises_epoch = true;
            self.abandoned_write = self.last_write;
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
            abandonment: std::mem::take(&mut self.abandonment),
        }
    }

    pub(crate) fn finish_writes(&mut self, last_write: u64) {
        assert!(
            (self.finished_write..=self.requested_write).contains(&last_write),
            "write {last_write} finished out of order"
        );
        self.finished_write = last_write;
        self.refusal_start_time = None;
    }
}
