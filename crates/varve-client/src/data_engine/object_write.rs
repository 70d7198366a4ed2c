//! The parts into which a file's bytes are split for data servers.

use bytes::Bytes;
use varve_proto::{
    DATA_BLOCK_BYTES, MAX_DATA_PAYLOAD_BYTES, MAX_WRITE_RANGE_COUNT, ObjectRange,
    STRIPE_UNIT_BYTES, Space, WriteHeader,
};

/// A shorter request continues past a boundary, so that scattered writes share it.
const MIN_SPLIT_BYTES: usize = 256 << 10;

/// The ranges and payload of one request to a data server.
#[derive(Debug, Clone, Default)]
pub(crate) struct ObjectWrite {
    pub(crate) ranges: Vec<ObjectRange>,
    pub(crate) payload: Vec<Bytes>,
    /// See [`WriteHeader::is_overwrite`].
    pub(crate) is_overwrite: bool,
    /// See [`WriteHeader::is_punch`].
    pub(crate) is_punch: bool,
    /// A shared write is sent as [`varve_proto::DataRequest::FencedWrite`].
    pub(crate) is_fenced: bool,
    /// This client finishes an append of that one. Its write goes only to the primary, and takes no ticket.
    pub(crate) original_holder: Option<varve_proto::ClientId>,
    byte_count: usize,
}

impl ObjectWrite {
    pub(crate) fn from_range(range: ObjectRange, data: Bytes) -> Self {
        Self { ranges: vec![range], byte_count: data.len(), payload: vec![data], ..Self::default() }
    }

    pub(super) fn create_header(&self, checksum: u32, reserved: Space) -> WriteHeader {
        WriteHeader {
            ranges: self.ranges.clone(),
            checksum,
            reserved,
            is_overwrite: self.is_overwrite,
            is_punch: self.is_punch,
        }
    }

    /// Returns the bytes of all blocks that the write touches.
    pub(super) fn get_block_bytes(&self) -> u64 {
        let count_blocks = |it: &ObjectRange| {
            it.get_end().div_ceil(DATA_BLOCK_BYTES) - it.offset / DATA_BLOCK_BYTES
        };
        self.ranges.iter().map(count_blocks).sum::<u64>() * DATA_BLOCK_BYTES
    }

    /// Returns the range that `writes` cover, if they leave no gap in it.
    pub(crate) fn find_contiguous_range(writes: &[Self]) -> Option<ObjectRange> {
        let mut ranges = writes.iter().flat_map(|write| &write.ranges);
        let first = *ranges.next()?;
        ranges.try_fold(first, |total, next| {
            let length = total.length.checked_add(next.length)?;
            (total.get_end() == next.offset).then_some(ObjectRange { length, ..total })
        })
    }

    pub(crate) fn has_space(&self, offset: u64, length: usize) -> bool {
        // Requests that start on a boundary are whole blocks, which servers write fastest.
        let is_boundary = offset.is_multiple_of(MAX_DATA_PAYLOAD_BYTES as u64)
            && self.byte_count >= MIN_SPLIT_BYTES;
        !is_boundary
            && self.byte_count + length <= MAX_DATA_PAYLOAD_BYTES
            && self.ranges.len() < MAX_WRITE_RANGE_COUNT
    }

    pub(crate) fn push_data(&mut self, offset: u64, data: Bytes) {
        let length = data.len() as u32;
        match self.ranges.last_mut() {
            Some(last) if last.offset + u64::from(last.length) == offset => last.length += length,
            _ => self.ranges.push(ObjectRange { offset, length }),
        }
        self.byte_count += data.len();
        self.payload.push(data);
    }
}

/// Splits `start..end` at stripe unit boundaries, into offsets and lengths.
pub(crate) fn split_into_units(mut start: u64, end: u64) -> impl Iterator<Item = (u64, usize)> {
    std::iter::from_fn(move || {
        let length = (STRIPE_UNIT_BYTES - start % STRIPE_UNIT_BYTES).min(end.saturating_sub(start));
        start += length;
        (length > 0).then_some((start - length, length as usize))
    })
}
