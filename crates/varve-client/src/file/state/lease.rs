//! The exclusive lease, and the writes that are buffered under it.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use varve_proto::{ClientId, DataChange, DataState, FileGeneration, MonotonicTime, Timestamp};

use super::buffer::{BufferUsage, SpaceReservation, WriteBuffer};
use crate::Error;
use crate::data_engine::DataEngine;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum LeaseEnd {
    /// The buffered writes are committed first.
    Release,
    /// Discarded writes may have reached the data servers, and are fenced.
    Abort,
}

#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct ExclusiveLease {
    generation: FileGeneration,
    /// The modification time of the latest write under this lease, or 0 if it has been replaced.
    write_time: Option<Timestamp>,
    /// Once this is set, the owner shard may have ended the lease, so no read or write uses it.
    #[serde(skip)]
    end: Option<LeaseEnd>,
    /// Takes new writes.
    #[serde(skip)]
    active: WriteBuffer,
    /// Older writes, kept until they are committed.
    #[serde(skip)]
    batch: Option<Arc<WriteBuffer>>,
    /// Set while the buffers hold one write without reserved space, and nothing else. Its caller
    /// waits for the commit, and gets the error that discards it.
    #[serde(skip)]
    write_through_error: Option<Arc<OnceLock<Error>>>,
    /// `write_time` before that write.
    #[serde(skip)]
    earlier_write_time: Option<Timestamp>,
    /// The owner shard may have committed the batch.
    #[serde(skip)]
    pub(crate) is_committing: bool,
    /// The abort has discarded writes that had returned.
    #[serde(skip)]
    has_lost_writes: bool,
    /// The next write gets no reservation.
    requires_write_through: bool,
    /// Neither the grant nor a commit has cleared the setuid and setgid bits that the file may have.
    pub(crate) may_have_set_id_bits: bool,
    /// The objects have no bytes beyond the size from before this lease.
    pub(crate) permits_holes: bool,
    /// No state of the inode from before this lease has the present epoch.
    pub(crate) permits_overwrites: bool,
    /// A write under this lease began below the file's size.
    pub(super) has_overwritten: bool,
    /// The lease serves only to move inline contents to the data servers.
    is_for_move: bool,
    /// Since then, no write has been buffered.
    #[serde(skip)]
    pub(super) idle_time: Option<MonotonicTime>,
}

impl ExclusiveLease {
    pub(super) fn new(generation: FileGeneration) -> Self {
        Self {
            generation,
            write_time: None,
            end: None,
            active: WriteBuffer::default(),
            batch: None,
            write_through_error: None,
            earlier_write_time: None,
            is_committing: false,
            has_lost_writes: false,
            requires_write_through: false,
            may_have_set_id_bits: false,
            // Only a create grants the first generation.
            permits_holes: generation == FileGeneration(0),
            permits_overwrites: generation == FileGeneration(0),
            has_overwritten: false,
            is_for_move: false,
            idle_time: None,
        }
    }

    pub(crate) fn get_generation(&self) -> FileGeneration {
        self.generation
    }

    /// Moves the buffered writes to the lease of `generation`, which `DataChange::ResumeLease` has granted.
    pub(crate) fn resume_lease(&mut self, generation: FileGeneration) {
        (self.generation, self.permits_holes, self.permits_overwrites) = (generation, false, false);
    }

    pub(crate) fn get_write_time(&self) -> Option<Timestamp> {
        self.write_time
    }

    pub(super) fn forget_write_time(&mut self, time_floor: Timestamp) {
        let times = self.write_time.iter_mut().chain(&mut self.earlier_write_time);
        times.filter(|time| **time <= time_floor).for_each(|time| *time = Timestamp::default());
    }

    /// Like [`Self::get_write_time`], without a write that may still be refused.
    pub(super) fn get_visible_write_time(&self) -> Option<Timestamp> {
        if self.is_writing_through() { self.earlier_write_time } else { self.write_time }
    }

    /// Returns the range of a write that may still be refused.
    pub(crate) fn find_undecided_range(&self) -> Option<Range<u64>> {
        self.get_buffers().filter(|_| self.is_writing_through()).find_map(WriteBuffer::find_range)
    }

    pub(crate) fn get_end(&self) -> Option<LeaseEnd> {
        self.end
    }

    /// Returns the writes that are being flushed.
    pub(crate) fn get_batch(&self) -> Option<&Arc<WriteBuffer>> {
        self.batch.as_ref()
    }

    /// Returns the memory of the writes that the next batch will take.
    pub(crate) fn get_active_bytes(&self) -> usize {
        self.active.get_memory_bytes()
    }

    /// Returns the buffers, oldest first.
    pub(super) fn get_buffers(&self) -> impl Iterator<Item = &WriteBuffer> {
        self.batch.as_deref().into_iter().chain([&self.active])
    }

    pub(crate) fn is_writing_through(&self) -> bool {
        self.write_through_error.is_some()
    }

    pub(crate) fn require_write_through(&mut self) {
        self.requires_write_through = true;
    }

    /// Reserves the space of a write to `range`, which may be buffered only if this succeeds.
    /// Its batch may have to move the bytes below `inline_end` too.
    pub(super) fn try_reserve_space(
        &mut self,
        engine: &DataEngine,
        data: &DataState,
        range: Range<u64>,
        inline_end: u64,
    ) -> bool {
        // No grant covers the clone that a change of frozen bytes needs.
        let is_frozen = data.find_frozen_units(range.clone()).is_some();
        if self.requires_write_through || self.is_writing_through() || is_frozen {
            return false;
        } else if inline_end == 0 || self.get_active_bytes() > 0 {
            return self.active.reservation.try_extend(engine, data, range);
        }
        let mut reservation = SpaceReservation::default();
        let is_reserved = reservation.try_extend(engine, data, 0..inline_end)
            && reservation.try_extend(engine, data, range);
        if is_reserved {
            self.active.reservation = reservation;
        }
        is_reserved
    }

    pub(super) fn is_for_move(&self) -> bool {
        self.is_for_move
    }

    /// Writes the inline `contents` through to the data servers, without a modification time.
    pub(super) fn start_move(
        &mut self,
        contents: Bytes,
        usage: &Arc<BufferUsage>,
    ) -> Arc<OnceLock<Error>> {
        let error = self.start_write_through().expect("a new lease has no buffered writes");
        self.is_for_move = true;
        self.active.insert_data(0, contents, usage);
        error
    }

    /// Admits one write without a reservation, unless other writes are buffered.
    pub(crate) fn start_write_through(&mut self) -> Option<Arc<OnceLock<Error>>> {
        if self.batch.is_some() || self.get_active_bytes() > 0 {
            return None;
        }
        (self.requires_write_through, self.earlier_write_time) = (false, self.write_time);
        Some(self.write_through_error.insert(Arc::default()).clone())
    }

    /// Follows [`Self::start_write_through`].
    pub(crate) fn mark_punch(&mut self) {
        self.active.is_punch = true;
    }

    pub(super) fn buffer_write(
        &mut self,
        offset: u64,
        data: Bytes,
        time: Timestamp,
        usage: &Arc<BufferUsage>,
    ) {
        assert_eq!(self.end, None, "lease {} accepted a write after its end", self.generation);
        self.write_time = Some(time);
        self.active.insert_data(offset, data, usage);
    }

    pub(super) fn start_batch(&mut self) {
        assert!(self.batch.is_none(), "lease {} has an unfinished batch", self.generation);
        if self.get_active_bytes() > 0 {
            self.batch = Some(Arc::new(std::mem::take(&mut self.active)));
        }
    }

    pub(super) fn finish_batch(&mut self) {
        if self.batch.is_some() {
            self.write_through_error = None;
        }
        (self.batch, self.is_committing) = (None, false);
    }

    pub(super) fn start_release(&mut self) {
        self.end.get_or_insert(LeaseEnd::Release);
    }

    /// Discards the buffers. Returns `error` if they held writes that have returned.
    pub(super) fn start_abort(&mut self, error: Error) -> Option<Error> {
        self.active = WriteBuffer::default();
        self.batch = None;
        self.end = Some(LeaseEnd::Abort);
        match self.write_through_error.take() {
            Some(cell) => cell.set(error).err(),
            None => {
                self.has_lost_writes = true;
                Some(error)
            }
        }
    }

    /// Returns the change that ends this lease of `holder` without a commit.
    pub(crate) fn create_abort(&self, holder: ClientId, active_version: u32) -> DataChange {
        let generation = self.generation;
        match self.has_lost_writes && active_version >= 6 {
            true => DataChange::DiscardWrites { holder, generation },
            false => DataChange::AbortLease { holder, generation },
        }
    }
}
