//! Recovery, appends and segment reuse.

use std::collections::VecDeque;
use std::ops::Range;

use varve_proto::LogPosition;

use crate::error::IoContext;
use crate::format::{FRAGMENT_HEADER_BYTES, FragmentHeader, compute_checksum};
use crate::{
    Batch, LogError, LogHeader, LogReader, Segment, SegmentPlan, Storage, read_log_header,
};

/// The gap that stands for a log whose segments are all missing. It exceeds any log, so that their
/// positions are not used again.
const MISSING_LOG_BYTES: u64 = 1 << 44;

struct UsedSegment<S: Storage> {
    segment: Segment<S>,
    /// Offset of the first free block.
    free_offset: usize,
    end_position: u64,
}

/// Appends batches, one at a time, each durable before the next is written.
pub struct LogWriter<S: Storage> {
    storage: S,
    header: LogHeader,
    /// In log order. The last one receives appends.
    used_segments: VecDeque<UsedSegment<S>>,
    free_segments: VecDeque<Segment<S>>,
    /// The lowest length of `free_segments` since the last [`Self::take_surplus_segments`].
    min_free_count: usize,
    next_segment_number: u32,
    position: u64,
    is_poisoned: bool,
    creates_duplicates: bool,
    buffer: Vec<u8>,
}

impl<S: Storage> LogWriter<S> {
    /// Passes each batch from `start` on to `replay_batch`, cuts a torn tail, and returns a writer
    /// at the log's end. Everything replayed is durable. The log below `start` is released.
    pub fn open<E: From<LogError>>(
        storage: S,
        start: LogPosition,
        mut replay_batch: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<Self, E> {
        let (header, segments) = Self::open_segments(&storage)?;
        let mut reader = LogReader::from_segments(header, segments, start.0)?;
        while let Some(batch) = reader.read_batch()? {
            replay_batch(batch.records)?;
        }
        Ok(Self::from_exhausted_reader(storage, reader)?)
    }

    /// Like [`Self::open`], but skips damaged batches, which leaves gaps in the positions. The last
    /// batch for `replay_batch` is an empty one at the log's end, which is not below that of
    /// `durable_range`.
    pub fn open_with_gaps<E: From<LogError>>(
        storage: S,
        durable_range: Range<LogPosition>,
        mut replay_batch: impl FnMut(Batch<'_>) -> Result<(), E>,
    ) -> Result<Self, E> {
        let (header, segments) = Self::open_segments(&storage)?;
        let mut reader = LogReader::scan_segments(header, segments, durable_range.start.0)?;
        reader.durable_position = reader.durable_position.max(durable_range.end.0);
        if durable_range.start.0 > 0 && reader.fragments.is_empty() {
            reader.position += MISSING_LOG_BYTES;
        }
        while let Some(batch) = reader.read_intact_batch()? {
            replay_batch(batch)?;
        }
        replay_batch(Batch { position: reader.get_position(), records: &[] })?;
        Ok(Self::from_exhausted_reader(storage, reader)?)
    }

    fn open_segments(storage: &S) -> Result<(LogHeader, Vec<Segment<S>>), LogError> {
        let header = read_log_header(storage)?;
        let mut segments = Segment::open_all(storage, true)?;
        // A killed process leaves its last writes in the page cache only.
        segments.iter().try_for_each(Segment::flush_cache)?;
        for segment in &mut segments {
            segment.detect_duplicate(&header)?;
        }
        storage.sync_directory().add_context("fsync", ".")?;
        Ok((header, segments))
    }

    fn from_exhausted_reader(storage: S, reader: LogReader<S>) -> Result<Self, LogError> {
        let LogReader { header, segments, fragments, consumed_count, position, .. } = reader;
        let (replayed, torn_tail) = fragments.split_at(consumed_count);
        // Otherwise a later torn batch at this position could combine with these fragments.
        for fragment in torn_tail {
            let segment = &segments[fragment.segment_index];
            segment.write_durably(fragment.offset, &header.create_empty_block())?;
        }
        let next_segment_number = segments.last().map_or(0, |segment| segment.number + 1);
        let mut segments: Vec<_> = segments.into_iter().map(Some).collect();
        let mut used_segments = VecDeque::new();
        // After damage to the start file, replay may also visit the stale fragments of a reused
        // segment. Only a segment's last run determines its order and its end.
        for run in replayed.chunk_by(|left, right| left.segment_index == right.segment_index).rev()
        {
            let last = run[run.len() - 1];
            used_segments.extend(segments[last.segment_index].take().map(|segment| UsedSegment {
                segment,
                free_offset: last.offset
                    + header.get_padded_size(last.header.payload_bytes as usize),
                end_position: last.header.get_end(),
            }));
        }
        used_segments.make_contiguous().reverse();
        let mut free_segments = VecDeque::new();
        for segment in segments.into_iter().flatten() {
            if segment.get_size()? >= u64::from(header.segment_bytes) {
                free_segments.push_back(segment);
            } else {
                // A crash interrupted its preparation.
                segment.remove_file()?;
            }
        }
        Ok(Self {
            storage,
            header,
            used_segments,
            min_free_count: free_segments.len(),
            free_segments,
            next_segment_number,
            position,
            is_poisoned: false,
            creates_duplicates: false,
            buffer: Vec::new(),
        })
    }

    /// Gives each new segment a [duplicate](crate::restore_duplicates).
    pub fn with_duplicates(self) -> Self {
        Self { creates_duplicates: true, ..self }
    }

    /// Returns the log's end, which is durable.
    pub fn get_position(&self) -> LogPosition {
        LogPosition(self.position)
    }

    /// Returns the bytes of all segment files.
    pub fn get_allocated_bytes(&self) -> u64 {
        let segment_count = self.used_segments.len() + self.free_segments.len();
        segment_count as u64 * u64::from(self.header.segment_bytes)
    }

    /// Appends `records` as one batch, makes it durable, and returns its end position.
    ///
    /// If the free segments are too few, this call prepares more, which is slow: keep spares with
    /// [`LogWriter::plan_segment`]. Every error other than [`LogError::Full`] is permanent.
    pub fn append_batch(&mut self, records: &[u8]) -> Result<LogPosition, LogError> {
        if self.is_poisoned {
            return Err(LogError::Poisoned);
        }
        while self.get_free_payload_bytes() < records.len() {
            let segment = self.plan_segment().prepare_segment()?;
            self.add_segment(segment);
        }
        self.is_poisoned = true;
        let batch_end = self.position + records.len() as u64;
        let mut remainder = records;
        while !remainder.is_empty() {
            remainder = self.write_fragment(remainder, batch_end)?;
        }
        self.is_poisoned = false;
        self.position = batch_end;
        Ok(LogPosition(batch_end))
    }

    /// Writes as much of `records` as one segment takes, and returns the rest.
    fn write_fragment<'a>(
        &mut self,
        records: &'a [u8],
        batch_end: u64,
    ) -> Result<&'a [u8], LogError> {
        if self.get_current_payload_capacity() == 0 {
            let segment = self.free_segments.pop_front().expect("append_batch reserved space");
            self.min_free_count = self.min_free_count.min(self.free_segments.len());
            self.used_segments.push_back(UsedSegment { segment, free_offset: 0, end_position: 0 });
        }
        let (payload, remainder) =
            records.split_at(records.len().min(self.get_current_payload_capacity()));
        let fragment = FragmentHeader {
            payload_bytes: payload.len() as u32,
            position: batch_end - records.len() as u64,
            batch_start: self.position,
            batch_end,
            payload_checksum: compute_checksum(payload),
        };
        self.buffer.clear();
        self.buffer.extend_from_slice(&fragment.encode_bytes(self.header.log_id));
        self.buffer.extend_from_slice(payload);
        self.buffer.resize(self.header.get_padded_size(payload.len()), 0);
        let current = self.used_segments.back_mut().expect("the capacity is positive");
        current.segment.write_durably(current.free_offset, &self.buffer)?;
        current.free_offset += self.buffer.len();
        current.end_position = fragment.get_end();
        Ok(remainder)
    }

    fn get_current_payload_capacity(&self) -> usize {
        self.used_segments.back().map_or(0, |current| {
            (self.header.segment_bytes as usize)
                .saturating_sub(current.free_offset + FRAGMENT_HEADER_BYTES)
        })
    }

    /// Returns the size of the largest batch that fits into the existing segments.
    pub fn get_free_payload_bytes(&self) -> usize {
        let capacity = self.header.segment_bytes as usize - FRAGMENT_HEADER_BYTES;
        self.get_current_payload_capacity() + self.free_segments.len() * capacity
    }

    /// Returns whether [`LogWriter::release_segments`] would release one.
    pub(crate) fn has_segment_below(&self, position: LogPosition) -> bool {
        self.used_segments.front().is_some_and(|used| used.end_position < position.0)
    }

    /// Permits the reuse of segments below `checkpoint`. No later replay may start below it.
    pub fn release_segments(&mut self, checkpoint: LogPosition) {
        // The fragment that ends at the checkpoint stays: it proves that the log reaches it.
        let limit = checkpoint.0.min(self.position);
        while let Some(used) = self.used_segments.pop_front_if(|used| used.end_position < limit) {
            self.free_segments.push_back(used.segment);
        }
    }

    /// Takes out all but `spare_count` of the segments that no append has needed since the previous
    /// call. They are the oldest, so their removal loses the same batches as their reuse.
    pub fn take_surplus_segments(&mut self, spare_count: usize) -> Vec<Segment<S>> {
        let surplus_count = self.min_free_count.saturating_sub(spare_count);
        // Segment 0 stays, so that the log always has a file by which a copy of it can be detected.
        let (first_segment, surplus): (Vec<_>, Vec<_>) =
            self.free_segments.drain(..surplus_count).partition(|segment| segment.number == 0);
        first_segment.into_iter().for_each(|segment| self.add_segment(segment));
        self.min_free_count = self.free_segments.len();
        surplus
    }

    /// Reserves a file name for a new segment. Pass the prepared one to [`LogWriter::add_segment`].
    pub fn plan_segment(&mut self) -> SegmentPlan<S> {
        let number = self.next_segment_number;
        self.next_segment_number += 1;
        SegmentPlan {
            storage: self.storage.clone(),
            header: self.header,
            number,
            has_duplicate: self.creates_duplicates,
        }
    }

    /// Adds a prepared segment. It is used first, which preserves old batches for readers.
    pub fn add_segment(&mut self, segment: Segment<S>) {
        self.free_segments.push_front(segment);
    }
}
