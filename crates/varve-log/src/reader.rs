//! Finds the fragments of a log and reassembles its batches.
//!
//! Fragments are ordered by their positions alone. Stale fragments of a recycled segment have
//! positions below the checkpoint, and the writer erases the headers of a cut tail before it
//! appends, so at most one fragment ever claims a position.

use varve_proto::LogPosition;

use crate::format::{FRAGMENT_HEADER_BYTES, FragmentHeader, compute_checksum};
use crate::{LogError, LogHeader, Segment, Storage, read_log_header};

/// An intact fragment header and its location.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Fragment {
    pub header: FragmentHeader,
    /// Index into `LogReader::segments`.
    pub segment_index: usize,
    pub offset: usize,
}

/// The records of one batch. The first batch lacks its bytes below the reader's start.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Batch<'a> {
    /// Position of `records[0]`.
    pub position: LogPosition,
    pub records: &'a [u8],
}

/// Reads a log without changing it. If a server is appending meanwhile, the reader sees the
/// batches that existed when it was opened, and fails on those that have been recycled since.
pub struct LogReader<S: Storage> {
    pub(crate) header: LogHeader,
    pub(crate) segments: Vec<Segment<S>>,
    /// Sorted by position. The first one contains the start position, or ends at it.
    pub(crate) fragments: Vec<Fragment>,
    /// Count of leading `fragments` that belong to the batches read so far.
    pub(crate) consumed_count: usize,
    pub(crate) position: u64,
    /// The highest position that is known to have been durable. Damage below it is an error.
    pub(crate) durable_position: u64,
    records: Vec<u8>,
}

impl<S: Storage> LogReader<S> {
    /// Opens the log at `start`, which must have been durable and must not have been released.
    pub fn open(storage: &S, start: LogPosition) -> Result<Self, LogError> {
        let header = read_log_header(storage)?;
        Self::from_segments(header, Segment::open_all(storage, false)?, start.0)
    }

    /// Opens the log at the oldest batch from which it is complete up to its end.
    pub fn open_oldest(storage: &S) -> Result<Self, LogError> {
        let header = read_log_header(storage)?;
        let segments = Segment::open_all(storage, false)?;
        let mut fragments = Vec::new();
        let mut buffer = Vec::new();
        for (index, segment) in segments.iter().enumerate() {
            for fragment in scan_segment(&header, segment, index, &mut buffer)? {
                if fragment.header.has_intact_payload(&buffer[fragment.offset..]) {
                    fragments.push(fragment);
                }
            }
        }
        fragments.sort_unstable_by_key(|fragment| fragment.header.position);
        let start = find_oldest_start(&fragments);
        Ok(Self::from_fragments(header, segments, fragments, start))
    }

    /// Like [`Self::open`], but accepts damage at `start`, for [`Self::read_intact_batch`].
    pub fn open_damaged(storage: &S, start: LogPosition) -> Result<Self, LogError> {
        Self::scan_segments(read_log_header(storage)?, Segment::open_all(storage, false)?, start.0)
    }

    pub(crate) fn from_segments(
        header: LogHeader,
        segments: Vec<Segment<S>>,
        start: u64,
    ) -> Result<Self, LogError> {
        let reader = Self::scan_segments(header, segments, start)?;
        if start > 0 && reader.fragments.first().is_none_or(|first| first.header.position > start) {
            return Err(LogError::MissingPosition(start));
        }
        Ok(reader)
    }

    pub(crate) fn scan_segments(
        header: LogHeader,
        segments: Vec<Segment<S>>,
        start: u64,
    ) -> Result<Self, LogError> {
        let first_headers = segments.iter().map(|segment| read_first_header(&header, segment));
        let first_headers = first_headers.collect::<Result<Vec<_>, _>>()?;
        let start_segment_position = (first_headers.iter().flatten())
            .filter(|first| first.payload_bytes > 0 && first.position < start)
            .map(|first| first.position)
            .max()
            .unwrap_or(0);
        let mut fragments = Vec::new();
        let mut buffer = Vec::new();
        for (index, (segment, first)) in segments.iter().zip(first_headers).enumerate() {
            // Skipping unused and released segments keeps restart time independent of their
            // count. A segment with a damaged first header could hold anything.
            if first.is_none_or(|first| {
                first.payload_bytes > 0 && first.position >= start_segment_position
            }) {
                fragments.extend(scan_segment(&header, segment, index, &mut buffer)?);
            }
        }
        fragments.sort_unstable_by_key(|fragment| fragment.header.position);
        Ok(Self::from_fragments(header, segments, fragments, start))
    }

    fn from_fragments(
        header: LogHeader,
        segments: Vec<Segment<S>>,
        mut fragments: Vec<Fragment>,
        start: u64,
    ) -> Self {
        fragments.retain(|fragment| fragment.header.get_end() >= start);
        // A batch that contains `start` was durable as a whole.
        let durable_position = (fragments.iter().map(|fragment| fragment.header))
            .map(
                |header| {
                    if header.batch_start < start { header.batch_end } else { header.batch_start }
                },
            )
            .fold(start, u64::max);
        let consumed_count =
            usize::from(fragments.first().is_some_and(|first| first.header.get_end() == start));
        let (position, records) = (start, Vec::new());
        Self { header, segments, fragments, consumed_count, position, durable_position, records }
    }

    /// Returns the end position of the batches read so far.
    pub fn get_position(&self) -> LogPosition {
        LogPosition(self.position)
    }

    /// Returns the next batch, or `None` at the end of the log or at a torn tail.
    pub fn read_batch(&mut self) -> Result<Option<Batch<'_>>, LogError> {
        self.records.clear();
        for index in self.consumed_count..self.fragments.len() {
            let fragment = self.fragments[index];
            if !self.append_payload(&fragment)? {
                break;
            }
            if fragment.header.get_end() == fragment.header.batch_end {
                let position = LogPosition(self.position);
                self.position = fragment.header.batch_end;
                self.consumed_count = index + 1;
                return Ok(Some(Batch { position, records: &self.records }));
            }
        }
        if self.position < self.durable_position {
            return Err(LogError::Damaged {
                readable_position: self.position,
                durable_position: self.durable_position,
            });
        }
        Ok(None)
    }

    /// Like [`Self::read_batch`], but skips damaged batches, which leaves gaps in the positions.
    pub fn read_intact_batch(&mut self) -> Result<Option<Batch<'_>>, LogError> {
        loop {
            match self.read_batch().map(|batch| batch.map(|batch| batch.position)) {
                Err(LogError::Damaged { .. }) => {}
                result => {
                    return Ok(result?.map(|position| Batch { position, records: &self.records }));
                }
            }
            let index = self.fragments.iter().position(|it| it.header.batch_start > self.position);
            // That batch may lack its first fragment. It is then skipped too, or is a torn tail.
            self.position =
                index.map_or(self.durable_position, |it| self.fragments[it].header.batch_start);
            self.consumed_count = index.unwrap_or(self.fragments.len());
        }
    }

    /// Extends `records` by `fragment`. Returns false if it is damaged or leaves a gap.
    fn append_payload(&mut self, fragment: &Fragment) -> Result<bool, LogError> {
        let previous_length = self.records.len();
        let expected_position = self.position + previous_length as u64;
        if !(fragment.header.position..fragment.header.get_end()).contains(&expected_position) {
            return Ok(false);
        }
        self.records.resize(previous_length + fragment.header.payload_bytes as usize, 0);
        let payload = &mut self.records[previous_length..];
        let segment = &self.segments[fragment.segment_index];
        match segment.read_at(fragment.offset + FRAGMENT_HEADER_BYTES, payload) {
            Err(LogError::Io { cause, .. })
                if cause.kind() == std::io::ErrorKind::UnexpectedEof =>
            {
                return Ok(false);
            }
            result => result?,
        }
        let is_intact = compute_checksum(payload) == fragment.header.payload_checksum;
        let skipped_bytes = (expected_position - fragment.header.position) as usize;
        self.records.drain(previous_length..previous_length + skipped_bytes);
        Ok(is_intact)
    }
}

pub(crate) fn read_first_header<S: Storage>(
    header: &LogHeader,
    segment: &Segment<S>,
) -> Result<Option<FragmentHeader>, LogError> {
    let mut bytes = [0; FRAGMENT_HEADER_BYTES];
    if segment.get_size()? >= bytes.len() as u64 {
        segment.read_at(0, &mut bytes)?;
    }
    Ok(FragmentHeader::decode_bytes(&bytes, header.log_id))
}

/// Reads `segment` into `buffer`, and returns each non-empty fragment whose header is intact.
fn scan_segment<S: Storage>(
    header: &LogHeader,
    segment: &Segment<S>,
    segment_index: usize,
    buffer: &mut Vec<u8>,
) -> Result<Vec<Fragment>, LogError> {
    buffer.resize(segment.get_size()?.min(header.segment_bytes.into()) as usize, 0);
    segment.read_at(0, buffer)?;
    let block_bytes = header.block_bytes as usize;
    let fragments = buffer.chunks(block_bytes).enumerate().filter_map(|(index, block)| {
        let header = FragmentHeader::decode_bytes(block, header.log_id)?;
        let offset = index * block_bytes;
        (header.payload_bytes > 0).then_some(Fragment { header, segment_index, offset })
    });
    Ok(fragments.collect())
}

/// Returns the first batch start in the last contiguous run of the sorted `fragments`.
fn find_oldest_start(fragments: &[Fragment]) -> u64 {
    let mut start = 0;
    let mut next_position = None;
    for header in fragments.iter().rev().map(|fragment| fragment.header) {
        let is_batch_start = header.position == header.batch_start;
        match next_position {
            // Part of a torn tail.
            None if !is_batch_start => continue,
            Some(position) if position != header.get_end() => break,
            _ => next_position = Some(header.position),
        }
        if is_batch_start {
            start = header.position;
        }
    }
    start
}
