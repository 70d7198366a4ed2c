//! Writes that are not committed yet.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use varve_proto::{
    DataLayout, MAX_DATA_PAYLOAD_BYTES, MAX_WRITE_RANGE_COUNT, ObjectRange, STRIPE_UNIT_BYTES,
};

/// Estimated memory of one extent, beyond its bytes.
const EXTENT_OVERHEAD_BYTES: usize = 128;
/// A shorter request continues past a boundary, so that scattered writes share it.
const MIN_SPLIT_BYTES: usize = 256 << 10;
/// Estimated memory of a file's state and flush task, which its buffer keeps alive.
const BUFFER_OVERHEAD_BYTES: usize = 8 << 10;

/// The estimated memory of all of one client's buffers.
#[derive(Debug, Default)]
pub(super) struct BufferUsage(AtomicUsize);

impl BufferUsage {
    pub(super) fn get_bytes(&self) -> usize {
        self.0.load(Relaxed)
    }
}

/// Disjoint extents by file offset.
#[derive(Debug, Default)]
pub(super) struct WriteBuffer {
    extents: BTreeMap<u64, Bytes>,
    /// Includes overwritten bytes, whose memory a remaining slice may keep.
    memory_bytes: usize,
    /// Includes `memory_bytes` until the buffer is dropped.
    usage: Option<Arc<BufferUsage>>,
}

impl Drop for WriteBuffer {
    fn drop(&mut self) {
        if let Some(usage) = &self.usage {
            usage.0.fetch_sub(self.memory_bytes, Relaxed);
        }
    }
}

/// The ranges and payload of one request to a data server.
#[derive(Debug, Clone, Default)]
pub(super) struct ObjectWrite {
    pub(super) ranges: Vec<ObjectRange>,
    pub(super) payload: Vec<Bytes>,
    byte_count: usize,
}

impl WriteBuffer {
    pub(super) fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub(super) fn get_end_offset(&self) -> u64 {
        self.extents.last_key_value().map_or(0, |(start, extent)| start + extent.len() as u64)
    }

    /// Adds the non-empty `data`, and counts its memory in `usage`.
    pub(super) fn insert_data(&mut self, offset: u64, data: Bytes, usage: &Arc<BufferUsage>) {
        let end = offset + data.len() as u64;
        if offset < self.get_end_offset() {
            self.split_extent(offset);
            self.split_extent(end);
            self.extents.extract_if(offset..end, |_, _| true).for_each(drop);
        }
        let mut memory_bytes = data.len() + EXTENT_OVERHEAD_BYTES;
        if self.usage.is_none() {
            self.usage = Some(usage.clone());
            memory_bytes += BUFFER_OVERHEAD_BYTES;
        }
        self.extents.insert(offset, data);
        self.memory_bytes += memory_bytes;
        usage.0.fetch_add(memory_bytes, Relaxed);
    }

    fn split_extent(&mut self, offset: u64) {
        if let Some((&start, extent)) = self.extents.range_mut(..offset).next_back()
            && offset - start < extent.len() as u64
        {
            let data = extent.split_off((offset - start) as usize);
            self.extents.insert(offset, data);
        }
    }

    /// Returns the buffered parts of `start..end`, with their offsets.
    pub(super) fn find_extents(&self, start: u64, end: u64) -> impl Iterator<Item = (u64, Bytes)> {
        let first = self.extents.range(..=start).next_back().map_or(start, |(&first, _)| first);
        self.extents.range(first..end).filter_map(move |(&offset, extent)| {
            let (from, to) = (offset.max(start), (offset + extent.len() as u64).min(end));
            (from < to)
                .then(|| (from, extent.slice((from - offset) as usize..(to - offset) as usize)))
        })
    }

    /// Returns the requests for each stripe of the non-empty `layout`.
    pub(super) fn plan_writes(&self, layout: &DataLayout) -> Vec<Vec<ObjectWrite>> {
        let mut stripes = vec![Vec::<ObjectWrite>::new(); layout.stripes.len()];
        for (&start, extent) in &self.extents {
            for (offset, length) in split_into_units(start, start + extent.len() as u64) {
                let (stripe_index, object_offset) = layout.locate_offset(offset);
                let data = extent.slice((offset - start) as usize..).slice(..length);
                let writes = &mut stripes[stripe_index];
                if !writes.last().is_some_and(|write| write.has_space(object_offset, length)) {
                    writes.push(ObjectWrite::default());
                }
                writes.last_mut().expect("one was pushed").push_data(object_offset, data);
            }
        }
        stripes
    }
}

impl ObjectWrite {
    pub(super) fn from_range(range: ObjectRange, data: Bytes) -> Self {
        Self { ranges: vec![range], byte_count: data.len(), payload: vec![data] }
    }

    fn has_space(&self, offset: u64, length: usize) -> bool {
        // Requests that start on a boundary are whole blocks, which servers write fastest.
        let is_boundary = offset.is_multiple_of(MAX_DATA_PAYLOAD_BYTES as u64)
            && self.byte_count >= MIN_SPLIT_BYTES;
        !is_boundary
            && self.byte_count + length <= MAX_DATA_PAYLOAD_BYTES
            && self.ranges.len() < MAX_WRITE_RANGE_COUNT
    }

    fn push_data(&mut self, offset: u64, data: Bytes) {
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
pub(super) fn split_into_units(mut start: u64, end: u64) -> impl Iterator<Item = (u64, usize)> {
    std::iter::from_fn(move || {
        let length = (STRIPE_UNIT_BYTES - start % STRIPE_UNIT_BYTES).min(end.saturating_sub(start));
        start += length;
        (length > 0).then_some((start - length, length as usize))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_bytes(buffer: &WriteBuffer, start: usize, end: usize) -> Vec<u8> {
        let mut bytes = vec![0; end - start];
        for (offset, data) in buffer.find_extents(start as u64, end as u64) {
            bytes[offset as usize - start..][..data.len()].copy_from_slice(&data);
        }
        bytes
    }

    #[test]
    fn overlapping_writes_match_a_byte_array() {
        let mut random = fastrand::Rng::with_seed(1);
        let usage = Arc::default();
        let mut buffer = WriteBuffer::default();
        let mut expected = vec![0; 300];
        for value in 1..=255 {
            let (offset, length) = (random.usize(..250), random.usize(1..50));
            buffer.insert_data(offset as u64, vec![value; length].into(), &usage);
            expected[offset..][..length].fill(value);
            let start = random.usize(..300);
            let end = random.usize(start..=300);
            assert_eq!(read_bytes(&buffer, start, end), expected[start..end]);
        }
        assert_eq!(usage.get_bytes(), buffer.get_memory_bytes());
        drop(buffer);
        assert_eq!(usage.get_bytes(), 0);
    }
}
