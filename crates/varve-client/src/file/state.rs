//! What a client knows about one open file, and the transitions of that state.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use varve_proto::{
    ClientId, Credentials, DataEpoch, DataState, Errno, FileGeneration, FileIntent, FileState,
    MonotonicTime, Sharing, Timestamp, WriteReport, WriteSummary,
};

use super::buffer::{BufferUsage, WriteBuffer};
use super::read_ahead::ReadAheadUnits;
use crate::Error;

/// A client that uses a write-shared file tells its home this often. Safety does not depend on it.
const USAGE_REPORT_PERIOD: Duration = Duration::from_millis(400);

/// An error, and how many have occurred, so that each caller can tell a new one.
#[derive(Default)]
pub(super) struct ErrorSequence {
    pub(super) count: u64,
    latest: Option<Error>,
}

impl ErrorSequence {
    pub(super) fn record_error(&mut self, error: Error) {
        self.count += 1;
        self.latest = Some(error);
    }

    pub(super) fn check_since(&self, count: u64) -> Result<(), Error> {
        match &self.latest {
            Some(error) if self.count > count => Err(error.clone()),
            _ => Ok(()),
        }
    }
}

/// How a client accesses a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum AccessMode {
    /// The file has no writer. A read is valid if the generation is unchanged afterwards.
    ReadOnly,
    /// This client buffers writes and reads ahead.
    Exclusive,
    /// Each read and write goes to the data servers, which refuse it if its epoch is old.
    Shared,
}

pub(super) struct ExclusiveLease {
    pub(super) generation: FileGeneration,
    /// That of the latest write under this lease.
    pub(super) write_time: Option<Timestamp>,
    /// Once this is set, the home may have ended the lease, so no read or write uses it.
    pub(super) end: Option<LeaseEnd>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum LeaseEnd {
    /// The buffered writes are committed first.
    Release,
    /// Discarded writes may have reached the data servers, and are fenced.
    Abort,
}

/// Whether this client is the `DataState::mapping_holder`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum MappingClaim {
    #[default]
    Absent,
    /// A `ClaimMapping` has an unknown outcome.
    Unknown,
    Held,
    Releasing,
}

/// Acknowledged shared writes that the inode lacks.
#[derive(Debug, Clone, Default)]
pub(super) struct SharedCommit {
    pub(super) epoch: DataEpoch,
    pub(super) writes: WriteSummary,
    pub(super) append_sequence: u64,
    /// A write of unknown outcome may still reach a data server.
    pub(super) raises_epoch: bool,
}

#[derive(Default)]
pub(super) struct State {
    /// The latest generation seen.
    pub(super) data: Arc<DataState>,
    /// A lower bound on the size in `data.epoch`, without the buffers.
    pub(super) stored_size: u64,
    /// The next write gets a later time, whatever this client's clock reads.
    latest_time: Timestamp,
    /// `data` includes all changes that were committed before this time.
    pub(super) query_time: MonotonicTime,
    /// `data` is outdated while these differ: the calls of `expire_state`, and those that preceded
    /// the latest answered query.
    pub(super) expiration_count: u64,
    refreshed_count: u64,
    /// When a read and a write of a write-shared file must next be reported to the home.
    read_report_time: MonotonicTime,
    write_report_time: MonotonicTime,

    /// Since the first open, the file has had a generation that this client did not cause.
    pub(super) has_seen_other_writer: bool,
    pub(super) lease: Option<ExclusiveLease>,
    pub(super) mapping: MappingClaim,
    /// The `File`s that are open for writing.
    pub(super) writer_count: usize,

    /// Takes new writes. Both buffers are empty without `lease`.
    pub(super) active: WriteBuffer,
    /// Older writes, kept until they are committed.
    pub(super) flushing: Option<Arc<WriteBuffer>>,
    pub(super) shared_commit: Option<SharedCommit>,
    /// Writes are numbered from 1. These are the latest, the latest that should be flushed, the
    /// latest that is committed or discarded, and the latest shared one of unknown outcome.
    pub(super) last_write: u64,
    pub(super) requested_write: u64,
    pub(super) finished_write: u64,
    pub(super) abandoned_write: u64,
    /// The time of the oldest write that no flush was requested for.
    pub(super) dirty_time: MonotonicTime,
    /// The next commit uses this identity, which decides whether setuid is cleared.
    pub(super) writer: Option<Arc<Credentials>>,
    pub(super) is_flush_running: bool,
    /// Errors that discarded writes, and how many of them a sync has reported.
    pub(super) losses: ErrorSequence,
    pub(super) reported_loss_count: u64,
    /// Errors after which the flush tries again.
    pub(super) stalls: ErrorSequence,

    pub(super) read_ahead: ReadAheadUnits,

    pub(super) open_lease_expiry: MonotonicTime,
    /// The locks and the mapping were intact at this `DataState::eviction_count`.
    pub(super) verified_eviction_count: u64,
    /// The file was reclaimed, or this client lost its locks, mapping or buffered writes to an
    /// eviction.
    pub(super) is_stale: bool,
}

/// When a query for the file's state was sent.
#[derive(Clone, Copy)]
pub(super) struct QueryStart {
    pub(super) time: MonotonicTime,
    pub(super) expiration_count: u64,
}

impl State {
    /// Returns the buffers, oldest first.
    pub(super) fn get_buffers(&self) -> impl Iterator<Item = &WriteBuffer> {
        self.flushing.as_deref().into_iter().chain([&self.active])
    }

    pub(super) fn get_buffered_bytes(&self) -> usize {
        self.get_buffers().map(WriteBuffer::get_memory_bytes).sum()
    }

    pub(super) fn get_size(&self) -> u64 {
        self.get_buffers().map(WriteBuffer::get_end_offset).fold(self.stored_size, u64::max)
    }

    pub(super) fn has_open_lease(&self, now: MonotonicTime) -> bool {
        !self.is_stale
            && now < self.open_lease_expiry
            && self.verified_eviction_count == self.data.eviction_count
    }

    pub(super) fn is_lease_ending(&self) -> bool {
        self.lease.as_ref().is_some_and(|lease| lease.end.is_some())
    }

    pub(super) fn is_release_pending(&self) -> bool {
        self.is_lease_ending() || self.mapping == MappingClaim::Releasing
    }

    /// Returns how `holder`, this client, may act on `intent`, or `None` if it must ask the home.
    pub(super) fn get_access_mode(
        &self,
        holder: ClientId,
        intent: FileIntent,
        now: MonotonicTime,
    ) -> Option<AccessMode> {
        if !self.has_open_lease(now) || self.refreshed_count < self.expiration_count {
            return None;
        }
        if let Some(lease) = &self.lease {
            let is_usable = lease.end.is_none() && lease.generation == self.data.generation;
            return is_usable.then_some(AccessMode::Exclusive);
        }
        let report_time = match intent {
            FileIntent::Write => self.write_report_time,
            FileIntent::Read | FileIntent::Stat => self.read_report_time,
        };
        match self.data.sharing {
            Sharing::None => Some(AccessMode::ReadOnly),
            // The home granted a lease to a request that this client had abandoned.
            Sharing::Exclusive(writer) => (writer == holder).then_some(AccessMode::ReadOnly),
            _ => (self.data.barrier.is_none() && now < report_time).then_some(AccessMode::Shared),
        }
    }

    pub(super) fn record_usage_report(&mut self, intent: FileIntent, now: MonotonicTime) {
        self.read_report_time = now + USAGE_REPORT_PERIOD;
        if intent == FileIntent::Write {
            self.write_report_time = self.read_report_time;
        }
    }

    /// Merges a reply of the home. Replies may arrive out of order, but the generation only grows,
    /// and so do the size and the versions within an epoch.
    pub(super) fn merge_file_state(&mut self, file_state: FileState, start: QueryStart) {
        let Some(mut data) = file_state.data else { return };
        self.query_time = self.query_time.max(start.time);
        self.refreshed_count = self.refreshed_count.max(start.expiration_count);
        self.raise_latest_time(data.get_time_floor(file_state.modify_time, file_state.change_time));
        let known = self.data.clone();
        if data.generation < known.generation {
            return;
        } else if data.generation > known.generation {
            self.read_ahead.clear();
            self.has_seen_other_writer |=
                self.lease.as_ref().is_none_or(|lease| lease.generation != data.generation);
        }
        if data.epoch == known.epoch {
            self.stored_size = self.stored_size.max(file_state.size);
            data.copy_versions.merge_versions(&known.copy_versions);
        } else {
            self.stored_size = file_state.size;
        }
        if data.layout.is_empty() || data.layout.revision < known.layout.revision {
            data.layout = known.layout.clone();
        }
        data.eviction_count = data.eviction_count.max(known.eviction_count);
        // The flush learns the outcome of a lease that is ending.
        let is_lost =
            |lease: &ExclusiveLease| lease.end.is_none() && lease.generation < data.generation;
        if self.lease.as_ref().is_some_and(is_lost) {
            self.lose_lease();
        }
        if data != *known {
            self.data = Arc::new(data);
        }
    }

    /// Records the grant of the exclusive lease of `generation`, unless it is known to have ended.
    pub(super) fn accept_lease(&mut self, generation: FileGeneration) {
        assert!(self.lease.is_none(), "lease {generation} was acquired over another");
        if self.data.generation <= generation {
            let end = (self.writer_count == 0 || self.is_stale).then_some(LeaseEnd::Release);
            self.lease = Some(ExclusiveLease { generation, write_time: None, end });
        }
    }

    /// Repeats a transition that the home has made from `generation`, which saves a query.
    pub(super) fn apply_transition(&mut self, generation: FileGeneration, sharing: Sharing) {
        if self.data.generation == generation {
            Arc::make_mut(&mut self.data).set_sharing(sharing);
        }
    }

    /// Handles the eviction of this client from its exclusive lease.
    pub(super) fn lose_lease(&mut self) {
        if self.get_buffered_bytes() > 0 {
            self.mark_stale();
        }
        self.lease = None;
    }

    pub(super) fn release_lease(&mut self) {
        if let Some(lease) = &mut self.lease {
            lease.end.get_or_insert(LeaseEnd::Release);
        }
    }

    /// Lets the next commit release the lease if the last close most likely follows.
    pub(super) fn release_before_close(&mut self) {
        let has_written = self.lease.as_ref().is_some_and(|lease| lease.write_time.is_some());
        if has_written && self.writer_count <= 1 {
            self.release_lease();
        }
    }

    pub(super) fn release_all(&mut self) {
        self.release_lease();
        if self.mapping != MappingClaim::Absent {
            self.mapping = MappingClaim::Releasing;
        }
    }

    pub(super) fn get_write_report(&self) -> Option<WriteReport> {
        let lease = self.lease.as_ref().filter(|lease| lease.generation == self.data.generation)?;
        let time = lease.write_time.unwrap_or_default();
        Some(WriteReport { generation: lease.generation, size: self.get_size(), time })
    }

    pub(super) fn raise_latest_time(&mut self, time: Timestamp) {
        self.latest_time = self.latest_time.max(time);
    }

    /// Returns the modification time of a write at `wall_time`.
    pub(super) fn assign_write_time(&mut self, wall_time: Timestamp) -> Timestamp {
        self.latest_time = wall_time.max(Timestamp(self.latest_time.0.saturating_add(1)));
        self.latest_time
    }

    /// Numbers a write by `caller` that the next commit includes.
    fn count_write(&mut self, caller: &Arc<Credentials>, now: MonotonicTime) {
        if self.requested_write == self.last_write {
            self.dirty_time = now;
        }
        self.last_write += 1;
        if self.writer.as_ref().is_none_or(|writer| writer.is_root() && !caller.is_root()) {
            self.writer = Some(caller.clone());
        }
    }

    pub(super) fn buffer_write(
        &mut self,
        (offset, data): (u64, Bytes),
        caller: &Arc<Credentials>,
        (now, wall_time): (MonotonicTime, Timestamp),
        usage: &Arc<BufferUsage>,
    ) {
        let write_time = Some(self.assign_write_time(wall_time));
        self.lease.as_mut().expect("buffering requires the lease").write_time = write_time;
        self.read_ahead.remove_range(offset..offset + data.len() as u64);
        self.active.insert_data(offset, data, usage);
        self.count_write(caller, now);
    }

    /// Adds `commit` to the next `CommitShared`.
    pub(super) fn record_shared_write(
        &mut self,
        commit: SharedCommit,
        caller: &Arc<Credentials>,
        now: MonotonicTime,
    ) {
        self.raise_stored_size(commit.epoch, commit.writes.size);
        self.raise_latest_time(commit.writes.time);
        self.count_write(caller, now);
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

    pub(super) fn raise_stored_size(&mut self, epoch: DataEpoch, size: u64) {
        if self.data.epoch == epoch {
            self.stored_size = self.stored_size.max(size);
        }
    }

    /// Records that the home has committed `writes` in `epoch`.
    pub(super) fn record_commit(&mut self, epoch: DataEpoch, writes: &WriteSummary) {
        self.raise_stored_size(epoch, writes.size);
        if self.data.epoch == epoch {
            Arc::make_mut(&mut self.data).copy_versions.merge_versions(&writes.copy_versions);
        }
    }

    /// Discards all buffered writes, and reports `error` to each `File` at its next call.
    pub(super) fn discard_writes(&mut self, error: Error) {
        if self.get_buffered_bytes() == 0 {
            return;
        }
        let byte_count = self.get_buffered_bytes();
        tracing::warn!(byte_count, %error, "discarding writes that were not synced");
        self.active = WriteBuffer::default();
        self.flushing = None;
        self.read_ahead.clear();
        self.losses.record_error(error);
        self.lease.as_mut().expect("buffers require the lease").end = Some(LeaseEnd::Abort);
    }

    pub(super) fn mark_stale(&mut self) {
        self.is_stale = true;
        self.read_ahead.clear();
        self.discard_writes(Errno::ESTALE.into());
        self.release_all();
    }
}
