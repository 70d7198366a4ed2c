//! What a client knows about one open file. Each part owns its transitions, and [`State`] owns those
//! that involve several parts.

mod append_streak;
pub(super) mod block_cache;
pub(super) mod buffer;
mod errors;
mod flush_queue;
mod inode_cache;
mod lease;
mod open_lease;
mod publication;
pub(super) mod read_ahead;
mod running_reads;
mod saved;

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use varve_proto::{
    ClientId, Credentials, DataState, Errno, FileGeneration, FileIntent, FileState, InlineContents,
    MonotonicTime, Sharing, Timestamp, WriteReport,
};

use self::append_streak::AppendStreak;
use self::block_cache::FileBlocks;
use self::buffer::{BufferUsage, WriteBuffer};
pub(super) use self::errors::ErrorSequence;
use self::errors::LossLog;
use self::flush_queue::FlushQueue;
pub(super) use self::flush_queue::{Abandonment, QueuedWrites, SharedCommit};
use self::inode_cache::InodeCache;
pub(super) use self::inode_cache::QueryStart;
pub(super) use self::lease::{ExclusiveLease, LeaseEnd};
use self::open_lease::OpenLease;
pub(super) use self::publication::LeasePeriod;
use self::publication::PublicationState;
use self::read_ahead::ReadAheadUnits;
pub(super) use self::running_reads::RunningRead;
use self::running_reads::RunningReads;
pub(super) use self::saved::SavedState;
use crate::Error;
use crate::data_engine::DataEngine;

/// If the holder of an exclusive lease fails, reads of its file wait for the open lease term. Only the
/// release proves to the owner shard that no write is buffered.
const IDLE_LEASE_TIMEOUT: Duration = Duration::from_secs(5);

/// How a client accesses a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum AccessMode {
    /// The file has no writer. A read is valid if the generation is unchanged afterwards.
    ReadOnly,
    /// This client buffers writes and reads ahead.
    Exclusive,
    /// Each read and write goes to the data servers, which refuse it if its epoch is old.
    Shared,
    /// Another client has the exclusive lease, and has expired or has no buffered writes. Each read asks
    /// the owner shard, and reads up to the committed size.
    UnresponsiveHolder,
    /// Like that, but the holder only appends. It commits what a read needs, and all copies have those bytes.
    BesideAppender,
}

/// The state that a file's [`super::PageLease`]s share.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) struct PageHold {
    /// That of the exclusive lease.
    pub(super) generation: FileGeneration,
    pub(super) lease_count: usize,
    pub(super) is_recalled: bool,
    /// A truncation or an abort is replacing the exclusive lease with that of a later generation.
    pub(super) is_truncating: bool,
}

/// Its drop removes a file from the [`super::crash_record::CrashRecord`].
pub type UnsyncedMark = Box<dyn Send>;

pub(super) struct State {
    pub(super) cache: InodeCache,
    pub(super) open_lease: OpenLease,
    pub(super) page_hold: Option<PageHold>,
    pub(super) publication: PublicationState,
    pub(super) flush_queue: FlushQueue,
    pub(super) losses: LossLog,
    pub(super) unsynced_mark: Option<UnsyncedMark>,
    pub(super) read_ahead: ReadAheadUnits,
    /// The size that quotas permit while the file has this generation.
    pub(super) allowance: super::allowance::Allowance,
    /// This client has created the file without a name, and it may get one.
    pub(super) is_linkable: bool,
    pub(super) blocks: FileBlocks,
    pub(super) append_streak: AppendStreak,
    /// The pending append that reads have last waited for, and since when.
    pub(super) awaited_append: Option<(varve_proto::PendingAppend, MonotonicTime)>,
    /// This client.
    holder: ClientId,
    lease: Option<ExclusiveLease>,
    running_reads: RunningReads,
    /// The `File`s that are open for writing.
    writer_count: usize,
    /// Since the first open, the file has had a generation that this client did not cause.
    has_seen_other_writer: bool,
}

impl Drop for State {
    fn drop(&mut self) {
        if !self.cache.is_expired() && !self.open_lease.is_stale() {
            self.blocks.close_file(self.cache.get_data(), self.cache.get_size());
        }
    }
}

impl State {
    pub(super) fn new(
        holder: ClientId,
        file_state: FileState,
        open_lease_expiry: MonotonicTime,
        open_blocks: impl FnOnce((&DataState, u64)) -> FileBlocks,
    ) -> Self {
        let mut cache = InodeCache::default();
        cache.merge_file_state(file_state, QueryStart::default());
        let open_lease = OpenLease::new(open_lease_expiry, cache.get_data().lease.eviction_count);
        let mut state = Self::from_cache(holder, cache, open_lease, open_blocks);
        state.losses.foreign.first_generation = state.get_data().lease.generation;
        state
    }

    fn from_cache(
        holder: ClientId,
        cache: InodeCache,
        open_lease: OpenLease,
        open_blocks: impl FnOnce((&DataState, u64)) -> FileBlocks,
    ) -> Self {
        Self {
            open_lease,
            blocks: open_blocks((cache.get_data(), cache.get_size())),
            cache,
            allowance: Default::default(),
            is_linkable: false,
            page_hold: None,
            publication: PublicationState::default(),
            flush_queue: FlushQueue::default(),
            losses: LossLog::default(),
            unsynced_mark: None,
            read_ahead: ReadAheadUnits::default(),
            append_streak: AppendStreak::default(),
            awaited_append: None,
            holder,
            lease: None,
            running_reads: RunningReads::default(),
            writer_count: 0,
            has_seen_other_writer: false,
        }
    }

    pub(super) fn get_data(&self) -> &Arc<DataState> {
        self.cache.get_data()
    }

    pub(super) fn get_lease(&self) -> Option<&ExclusiveLease> {
        self.lease.as_ref()
    }

    pub(super) fn get_lease_mut(&mut self) -> Option<&mut ExclusiveLease> {
        self.lease.as_mut()
    }

    /// Returns the buffers, oldest first.
    pub(super) fn get_buffers(&self) -> impl Iterator<Item = &WriteBuffer> {
        self.lease.iter().flat_map(ExclusiveLease::get_buffers)
    }

    pub(super) fn get_buffered_bytes(&self) -> usize {
        self.get_buffers().map(WriteBuffer::get_memory_bytes).sum()
    }

    pub(super) fn get_size(&self) -> u64 {
        self.get_buffers().map(WriteBuffer::get_end_offset).fold(self.cache.get_size(), u64::max)
    }

    /// Returns the buffers, except for a write that may still be refused. That is visible from its commit on.
    pub(super) fn get_visible_buffers(&self) -> impl Iterator<Item = &WriteBuffer> {
        let lease = self.lease.iter().filter(|lease| !lease.is_writing_through());
        lease.flat_map(ExclusiveLease::get_buffers)
    }

    pub(super) fn get_visible_size(&self) -> u64 {
        let ends = self.get_visible_buffers().map(WriteBuffer::get_end_offset);
        ends.fold(self.cache.get_size(), u64::max)
    }

    /// Returns whether other clients may see a write that [`Self::get_visible_buffers`] omits.
    pub(super) fn is_committing_hidden_write(&self) -> bool {
        self.lease.as_ref().is_some_and(|lease| lease.is_writing_through() && lease.is_committing)
    }

    /// Returns whether a read of `range` depends on the outcome of such a write.
    pub(super) fn has_undecided_bytes(&self, range: &Range<u64>) -> bool {
        let Some(write) = self.lease.as_ref().and_then(ExclusiveLease::find_undecided_range) else {
            return false;
        };
        let size = self.cache.get_size();
        let changed_range = match self.is_committing_hidden_write() {
            true => write.start.min(size)..write.end,
            // The objects may have the bytes of an overwrite.
            false => write.start..write.end.min(size),
        };
        changed_range.start.max(range.start) < changed_range.end.min(range.end)
    }

    /// Starts tracking a read of `range` that is planned on this state.
    pub(super) fn start_read(&mut self, range: &Range<u64>) -> Arc<RunningRead> {
        let stored_range = range.start..range.end.min(self.cache.get_size());
        self.running_reads.add_read(stored_range, self.has_undecided_bytes(range))
    }

    /// Returns an upper bound on the bytes of committed holes that the visible buffers fill.
    pub(super) fn count_overwritten_bytes(&self) -> u64 {
        let count_blocks =
            |it: &WriteBuffer| it.count_blocks(self.get_data(), self.cache.get_size());
        self.get_visible_buffers().map(|it| count_blocks(it).overwritten_bytes.max(0) as u64).sum()
    }

    pub(super) fn has_writable_file(&self) -> bool {
        self.writer_count > 0
    }

    pub(super) fn has_seen_other_writer(&self) -> bool {
        self.has_seen_other_writer
    }

    pub(super) fn has_open_lease(&self, now: MonotonicTime) -> bool {
        self.open_lease.is_valid(now, self.get_data().lease.eviction_count)
    }

    /// Holds the exclusive lease for pages. Returns false while an earlier lease is held.
    pub(super) fn try_hold_pages(&mut self) -> bool {
        if self.is_page_hold_valid() {
            self.page_hold.iter_mut().for_each(|hold| hold.lease_count += 1);
            return true;
        }
        let Some(lease) = self.lease.as_ref().filter(|_| self.page_hold.is_none()) else {
            return false;
        };
        let generation = lease.get_generation();
        self.page_hold =
            Some(PageHold { generation, lease_count: 1, is_recalled: false, is_truncating: false });
        true
    }

    /// Returns whether this client has had the exclusive lease ever since `try_hold_pages`.
    pub(super) fn is_page_hold_valid(&self) -> bool {
        let Some(hold) = self.page_hold else { return false };
        let is_held =
            |it: &ExclusiveLease| it.get_generation() == hold.generation && it.get_end().is_none();
        hold.is_truncating || self.lease.as_ref().is_some_and(is_held)
    }

    /// Makes the next overwrite under the lease of `generation` start an epoch, so that another client
    /// may read the committed bytes. Returns false if one has been made, or the lease must end anyway.
    pub(super) fn try_fence_overwrites(&mut self, generation: FileGeneration) -> bool {
        let lease = self.lease.as_mut().filter(|lease| {
            lease.get_generation() == generation
                && lease.get_end().is_none()
                && !lease.has_overwritten
        });
        lease
            .filter(|_| self.page_hold.is_none())
            .map(|lease| lease.permits_overwrites = false)
            .is_some()
    }

    pub(super) fn is_lease_ending(&self) -> bool {
        self.lease.as_ref().is_some_and(|lease| lease.get_end().is_some())
    }

    pub(super) fn is_flush_due(&self) -> bool {
        self.flush_queue.has_requested_writes() || self.is_lease_ending()
    }

    /// Returns whether `intent` is a read, and the lease's release waits for a flush that servers refuse.
    /// No request that ends the lease has been sent then.
    pub(super) fn may_read_refused_writes(&self, intent: FileIntent) -> bool {
        matches!(intent, FileIntent::ReadBelow { .. })
            && self.flush_queue.get_refusal_start_time().is_some()
            && self.lease.as_ref().is_some_and(|lease| {
                lease.get_end() == Some(LeaseEnd::Release)
                    && lease.get_generation() == self.get_data().lease.generation
                    && lease.get_batch().is_some()
                    && !lease.is_committing
            })
    }

    /// Returns how this client may act on `intent`, or `None` if it must ask the owner shard.
    pub(super) fn get_access_mode(
        &self,
        intent: FileIntent,
        now: MonotonicTime,
    ) -> Option<AccessMode> {
        if !self.has_open_lease(now) || self.cache.is_expired() {
            return None;
        }
        let data = self.get_data();
        if let Some(lease) = &self.lease {
            let is_usable = lease.get_end().is_none()
                && lease.get_generation() == data.lease.generation
                || self.may_read_refused_writes(intent);
            return is_usable.then_some(AccessMode::Exclusive);
        }
        match data.lease.sharing {
            Sharing::None => Some(AccessMode::ReadOnly),
            // The owner shard granted a lease to a request that this client had abandoned.
            Sharing::Exclusive(writer) => (writer == self.holder).then_some(AccessMode::ReadOnly),
            _ => (data.fencing.barrier.is_none() && !self.cache.is_usage_report_due(intent, now))
                .then_some(AccessMode::Shared),
        }
    }

    pub(super) fn get_write_report(&self) -> Option<WriteReport> {
        let generation = self.get_data().lease.generation;
        let lease = self.lease.as_ref().filter(|lease| lease.get_generation() == generation)?;
        let time = lease.get_visible_write_time().unwrap_or_default();
        let has_buffered_writes = self.get_buffered_bytes() > 0 || self.page_hold.is_some();
        Some(WriteReport { generation, size: self.get_visible_size(), time, has_buffered_writes })
    }

    /// Merges a reply of the owner shard.
    pub(super) fn merge_file_state(&mut self, file_state: FileState, start: QueryStart) {
        let known_generation = self.get_data().lease.generation;
        self.cache.merge_file_state(file_state, start);
        let generation = self.get_data().lease.generation;
        let lease_generation = self.lease.as_ref().map(ExclusiveLease::get_generation);
        if generation > known_generation {
            self.discard_read_bytes(0..u64::MAX);
            self.has_seen_other_writer |= lease_generation != Some(generation);
        }
        // The flush learns the outcome of a lease that is ending.
        if lease_generation.is_some_and(|it| it < generation) && !self.is_lease_ending() {
            let lease = &self.get_data().lease;
            let may_resume =
                lease.sharing == Sharing::None && lease.aborted_generation == lease_generation;
            if may_resume && self.get_buffered_bytes() > 0 {
                self.release_lease();
            } else {
                self.lose_lease();
            }
        }
    }

    fn discard_read_bytes(&mut self, range: Range<u64>) {
        self.read_ahead.remove_range(range.clone());
        self.blocks.remove_range(range);
    }

    /// Records that a modification time has replaced the times of all writes up to `time_floor`.
    pub(super) fn record_time_floor(&mut self, time_floor: Timestamp) {
        self.cache.raise_latest_time(time_floor);
        self.lease.iter_mut().for_each(|lease| lease.forget_write_time(time_floor));
    }

    pub(super) fn add_writer(&mut self) {
        self.writer_count += 1;
    }

    pub(super) fn remove_writer(&mut self) {
        self.writer_count -= 1;
        if self.writer_count == 0 {
            self.release_lease();
        }
    }

    /// Records the grant of the exclusive lease of `generation`, unless it is known to have ended.
    pub(super) fn accept_lease(&mut self, generation: FileGeneration) {
        assert!(self.lease.is_none(), "lease {generation} was acquired over another");
        if self.get_data().lease.generation <= generation {
            self.lease = Some(ExclusiveLease::new(generation));
        }
        if self.writer_count == 0 || self.open_lease.is_stale() {
            self.release_lease();
        }
    }

    /// Call this after `accept_lease`, if the grant may have left a setuid or setgid bit in place.
    pub(super) fn record_set_id_bits(&mut self) {
        self.lease.iter_mut().for_each(|lease| lease.may_have_set_id_bits = true);
    }

    /// Precedes a write by `client`. One that clears such a bit must be committed before it returns.
    pub(super) fn order_set_id_clearing(&mut self, client: &crate::Client) {
        if let Some(lease) = self.lease.as_mut().filter(|lease| lease.may_have_set_id_bits)
            && (self.flush_queue.has_unprivileged_writer()
                || !client.get_effective_credentials().keeps_privilege_bits())
        {
            lease.may_have_set_id_bits = false;
            lease.require_write_through();
        }
    }

    pub(super) fn release_lease(&mut self) {
        self.lease.iter_mut().for_each(ExclusiveLease::start_release);
    }

    /// Call this periodically. Returns true if it has started the release of a lease that has had no
    /// buffered write for `IDLE_LEASE_TIMEOUT`.
    pub(super) fn release_idle_lease(&mut self, now: MonotonicTime) -> bool {
        let is_used = self.get_buffered_bytes() > 0 || self.page_hold.is_some();
        let Some(lease) = self.lease.as_mut().filter(|it| it.get_end().is_none()) else {
            return false;
        };
        if is_used {
            lease.idle_time = None;
        } else if now - *lease.idle_time.get_or_insert(now) >= IDLE_LEASE_TIMEOUT {
            lease.start_release();
        }
        lease.get_end().is_some()
    }

    /// Lets the next commit release the lease if the last close most likely follows.
    pub(super) fn release_before_close(&mut self) {
        let has_written = self.lease.as_ref().is_some_and(|it| it.get_write_time().is_some());
        if has_written && self.writer_count <= 1 && self.page_hold.is_none() {
            self.release_lease();
        }
    }

    /// Forgets the lease, which has no buffered writes, and returns its generation.
    pub(super) fn remove_lease(&mut self) -> Option<FileGeneration> {
        assert_eq!(self.get_buffered_bytes(), 0, "a lease with buffered writes was removed");
        self.lease.take().map(|lease| lease.get_generation())
    }

    /// Handles the eviction of this client from its exclusive lease.
    pub(super) fn lose_lease(&mut self) {
        if self.get_buffered_bytes() > 0 {
            self.mark_stale();
        }
        self.remove_lease();
    }

    pub(super) fn try_reserve_space(&mut self, engine: &DataEngine, range: Range<u64>) -> bool {
        let data = self.cache.get_data();
        // A running batch may be committed inline, and another client may have had a larger limit.
        let max_bytes = engine.get_config().inline_file_bytes.max(data.contents.bytes.len() as u64);
        let uses_objects = data.uses_objects(self.cache.get_size());
        let inline_end = if uses_objects { 0 } else { self.get_size().min(max_bytes) };
        self.lease.as_mut().is_some_and(|it| it.try_reserve_space(engine, data, range, inline_end))
    }

    /// Returns the file's contents after the current batch, if they belong in the inode.
    pub(super) fn plan_inline_commit(&self, max_bytes: u64) -> Option<InlineContents> {
        let batch = self.lease.as_ref().filter(|lease| !lease.is_for_move())?.get_batch()?;
        let (data, size) = (self.get_data(), self.cache.get_size());
        let InlineContents { revision, bytes } = &data.contents;
        let length = batch.get_end_offset().max(bytes.len() as u64);
        let is_inline = size.max(length) <= max_bytes && !data.uses_objects(size);
        is_inline.then(|| InlineContents {
            revision: revision + 1,
            bytes: batch.overlay_contents(bytes, length),
        })
    }

    /// Like [`Self::accept_lease`], and queues the move of the inline contents and the release.
    /// Returns the cell for the move's error, or `None` if this lease cannot be used.
    pub(super) fn accept_lease_for_move(
        &mut self,
        generation: FileGeneration,
        caller: &Arc<Credentials>,
        now: MonotonicTime,
        usage: &Arc<BufferUsage>,
    ) -> Option<Arc<OnceLock<Error>>> {
        self.accept_lease(generation);
        let (lease, data) = (self.lease.as_mut()?, self.cache.get_data());
        let error = (lease.get_end().is_none() && data.lease.generation == generation).then(|| {
            self.flush_queue.add_write(caller, now);
            lease.start_move(data.contents.bytes.clone(), usage)
        });
        lease.start_release();
        error
    }

    pub(super) fn buffer_write(
        &mut self,
        (offset, data): (u64, Bytes),
        caller: &Arc<Credentials>,
        (now, wall_time): (MonotonicTime, Timestamp),
        usage: &Arc<BufferUsage>,
    ) {
        let range = offset..offset + data.len() as u64;
        self.running_reads.record_write(&range);
        self.discard_read_bytes(range);
        let is_append = offset >= self.get_size();
        self.append_streak.record_write(is_append, now);
        let lease = self.lease.as_mut().expect("buffering requires the lease");
        lease.has_overwritten |= !is_append;
        lease.idle_time = None;
        lease.buffer_write(offset, data, self.cache.assign_write_time(wall_time), usage);
        self.flush_queue.add_write(caller, now);
    }

    /// Returns all writes so far as the next batch, or `None` if the flush task must end.
    pub(super) fn start_batch(&mut self) -> Option<QueuedWrites> {
        if !self.is_flush_due() {
            self.flush_queue.end_task();
            return None;
        }
        self.lease.iter_mut().for_each(ExclusiveLease::start_batch);
        Some(self.flush_queue.take_writes())
    }

    /// Frees the buffer of the batch, which the owner shard has committed to a file of `old_size`.
    pub(super) fn finish_batch(&mut self, old_size: u64) {
        let lease = self.lease.as_ref().filter(|lease| lease.get_batch().is_some());
        if let Some(range) = lease.and_then(ExclusiveLease::find_undecided_range) {
            self.discard_read_bytes(range.start.min(old_size)..range.end);
        }
        self.lease.iter_mut().for_each(ExclusiveLease::finish_batch);
    }

    /// Discards all buffered writes, and reports `error` to each `File` at its next call.
    pub(super) fn discard_writes(&mut self, error: Error) {
        let byte_count = self.get_buffered_bytes();
        if byte_count == 0 {
            return;
        }
        self.discard_read_bytes(0..u64::MAX);
        self.running_reads.record_write(&(0..u64::MAX));
        if let Some(error) = self.lease.as_mut().and_then(|lease| lease.start_abort(error)) {
            tracing::warn!(byte_count, %error, "discarding writes that were not synced");
            self.losses.record_loss(error);
        }
    }

    pub(super) fn mark_stale(&mut self) {
        self.open_lease.mark_stale();
        self.discard_read_bytes(0..u64::MAX);
        self.discard_writes(Errno::ESTALE.into());
        self.release_lease();
    }
}
