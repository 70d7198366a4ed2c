//! Writes that are not committed yet.

use std::collections::BTreeMap;
use std::iter::once;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use varve_proto::{DATA_BLOCK_BYTES, DataState, WrittenBlocks};

pub(crate) use crate::data_engine::{ObjectWrite, SpaceReservation, split_into_units};

/// Estimated memory of one extent, beyond its bytes.
const EXTENT_OVERHEAD_BYTES: usize = 128;
/// Estimated memory of a file's state and flush task, which its buffer keeps alive.
const BUFFER_OVERHEAD_BYTES: usize = 8 << 10;

/// The estimated memory of all of one client's buffers.
#[derive(Debug, Default)]
pub(crate) struct BufferUsage(AtomicUsize);

impl BufferUsage {
    pub(crate) fn get_bytes(&self) -> usize {
        self.0.load(Relaxed)
    }
}

/// Disjoint extents by file offset.
#[derive(Debug, Default)]
pub(crate) struct WriteBuffer {
    extents: BTreeMap<u64, Bytes>,
    /// Includes overwritten bytes, whose memory a remaining slice may keep.
    memory_bytes: usize,
    /// Includes `memory_bytes` until the buffer is dropped.
    usage: Option<Arc<BufferUsage>>,
    /// The space of `extents` on the data servers.
    pub(crate) reservation: SpaceReservation,
    /// The only extent is zeros that replace data, and may become a hole.
    pub(super) is_punch: bool,
}

impl Drop for WriteBuffer {
    fn drop(&mut self) {
        if let Some(usage) = &self.usage {
            usage.0.fetch_sub(self.memory_bytes, Relaxed);
        }
    }
}

impl WriteBuffer {
    pub(crate) fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub(crate) fn get_end_offset(&self) -> u64 {
        self.extents.last_key_value().map_or(0, |(start, extent)| start + extent.len() as u64)
    }

    /// Returns the offsets from the first of these bytes to the last.
    pub(super) fn find_range(&self) -> Option<std::ops::Range<u64>> {
        Some(*self.extents.first_key_value()?.0..self.get_end_offset())
    }

    /// Returns whether these writes change a byte below the offset `end`.
    pub(crate) fn starts_below(&self, end: u64) -> bool {
        self.extents.first_key_value().is_some_and(|(start, _)| *start < end)
    }

    /// Returns the first units in which these writes change frozen bytes.
    pub(crate) fn find_frozen_units(
        &self,
        data: &varve_proto::DataState,
    ) -> Option<std::ops::Range<u64>> {
        let mut extents = self.extents.range(..data.get_frozen_size());
        extents
            .find_map(|(&start, bytes)| data.find_frozen_units(start..start + bytes.len() as u64))
    }

    /// Returns whether these writes leave a hole beyond the end of a file of `size`.
    pub(crate) fn has_hole_beyond(&self, size: u64) -> bool {
        let end = self.get_end_offset().max(size);
        self.find_extents(size, end).map(|(_, it)| it.len() as u64).sum::<u64>() < end - size
    }

    /// Counts the blocks that these writes touch in a file of `size` with `data`.
    pub(crate) fn count_blocks(&self, data: &DataState, size: u64) -> WrittenBlocks {
        let round_up = |offset: u64| offset.next_multiple_of(DATA_BLOCK_BYTES);
        let round_down = |offset: u64| offset - offset % DATA_BLOCK_BYTES;
        let (mut blocks, mut counted_end) = (WrittenBlocks::default(), 0);
        for (&offset, extent) in &self.extents {
            let end = offset + extent.len() as u64;
            if self.is_punch && data.uses_objects(size) {
                blocks.overwritten_bytes -= round_down(end).saturating_sub(round_up(offset)) as i64;
            } else if !self.is_punch {
                // An append usually continues a block that has data.
                let start = if offset == size { round_up(offset) } else { round_down(offset) };
                let (start, end) = (start.max(counted_end), round_up(end));
                let boundary = round_up(size).clamp(start, end);
                blocks.overwritten_bytes += (boundary - start) as i64;
                blocks.appended_bytes += end - boundary;
                counted_end = end;
            }
        }
        blocks
    }

    /// Adds the non-empty `data`, and counts its memory in `usage`.
    pub(crate) fn insert_data(&mut self, offset: u64, data: Bytes, usage: &Arc<BufferUsage>) {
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
    pub(crate) fn find_extents(&self, start: u64, end: u64) -> impl Iterator<Item = (u64, Bytes)> {
        let first = self.extents.range(..=start).next_back().map_or(start, |(&first, _)| first);
        self.extents.range(first..end).filter_map(move |(&offset, extent)| {
            let (from, to) = (offset.max(start), (offset + extent.len() as u64).min(end));
            (from < to)
                .then(|| (from, extent.slice((from - offset) as usize..(to - offset) as usize)))
        })
    }

    /// Returns the first `length` bytes of a file of `contents` and zeros, after these writes.
    pub(crate) fn overlay_contents(&self, contents: &[u8], length: u64) -> Bytes {
        let mut bytes = contents.to_vec();
        bytes.resize(length as usize, 0);
        for (offset, extent) in self.find_extents(0, length) {
            bytes[offset as usize..][..extent.len()].copy_from_slice(&extent);
        }
        bytes.into()
    }

    /// Returns the requests for each stripe of the non-empty layout of `data`. They include the
    /// contents of an inline file.
    pub(crate) fn plan_writes(
        &self,
        data: &DataState,
        committed_size: u64,
    ) -> Vec<Vec<ObjectWrite>> {
        let (layout, inline_end) = (&data.layout, data.contents.bytes.len() as u64);
        let inline_extent = (0, self.overlay_contents(&data.contents.bytes, inline_end));
        let object_end = data.get_object_end(committed_size);
        let mut stripes = vec![Vec::<ObjectWrite>::new(); layout.stripes.len()];
        for (start, extent) in once(inline_extent).chain(self.find_extents(inline_end, u64::MAX)) {
            for (offset, length) in split_into_units(start, start + extent.len() as u64) {
                let (stripe_index, object_offset) = layout.locate_offset(offset);
                let data = extent.slice((offset - start) as usize..).slice(..length);
                let writes = &mut stripes[stripe_index];
                if !writes.last().is_some_and(|write| write.has_space(object_offset, length)) {
                    writes.push(ObjectWrite::default());
                }
                let write = writes.last_mut().expect("one was pushed");
                write.push_data(object_offset, data);
                write.is_punch = self.is_punch;
                write.is_overwrite |= offset < object_end;
            }
        }
        stripes
    }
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
