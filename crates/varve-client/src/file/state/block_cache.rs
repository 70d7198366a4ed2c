//! The bytes that a client has read from data servers, within one limit for all files.
//!
//! An open file drops its bytes when they may have changed. A closed file's bytes are labelled with
//! its version, which the next open compares.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use varve_proto::{DataEpoch, DataState, FileGeneration, InodeId, Sharing};

/// Estimated memory of one extent, beyond its bytes.
const EXTENT_OVERHEAD_BYTES: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Label {
    /// By the number of its `FileBlocks`.
    Open(u64),
    /// A recovery that loses data can repeat a generation, but not with the same content digest.
    Closed(DataEpoch, FileGeneration, u64),
}

impl Label {
    fn from_version(data: &DataState, size: u64) -> Option<Self> {
        (data.lease.sharing == Sharing::None).then(|| {
            let digest = data.compute_content_digest(size);
            Self::Closed(data.fencing.first_epoch, data.lease.generation, digest)
        })
    }
}

struct Extent {
    bytes: Bytes,
    use_number: u64,
}

struct CachedFile {
    label: Label,
    /// Disjoint, by offset.
    extents: BTreeMap<u64, Extent>,
}

#[derive(Default)]
pub(crate) struct BlockCache {
    capacity_bytes: usize,
    used_bytes: usize,
    last_number: u64,
    /// Each has an extent.
    files: FxHashMap<InodeId, CachedFile>,
    /// The extents by their `use_number`.
    use_order: BTreeMap<u64, (InodeId, u64)>,
}

impl BlockCache {
    pub(crate) fn new(capacity_bytes: usize) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self { capacity_bytes, ..Self::default() }))
    }

    /// Removes the extents that overlap `range`.
    fn remove_range(&mut self, inode: InodeId, range: Range<u64>) {
        let Some(CachedFile { extents, .. }) = self.files.get_mut(&inode) else { return };
        let start = find_extent_start(extents, range.start).unwrap_or(range.start);
        for (_, extent) in extents.extract_if(start..range.end, |_, _| true) {
            self.used_bytes -= extent.bytes.len() + EXTENT_OVERHEAD_BYTES;
            self.use_order.remove(&extent.use_number);
        }
        if extents.is_empty() {
            self.files.remove(&inode);
        }
    }

    fn has_label(&self, inode: InodeId, label: Label) -> bool {
        self.files.get(&inode).is_some_and(|file| file.label == label)
    }
}

/// Returns the start of the extent that contains `offset`.
fn find_extent_start(extents: &BTreeMap<u64, Extent>, offset: u64) -> Option<u64> {
    let (&start, extent) = extents.range(..=offset).next_back()?;
    (offset - start < extent.bytes.len() as u64).then_some(start)
}

/// One open file's part of the cache.
pub(crate) struct FileBlocks {
    cache: Arc<Mutex<BlockCache>>,
    inode: InodeId,
    label: Label,
    change_count: u64,
}

impl FileBlocks {
    /// Takes over the bytes of the closed file, if it still has the state `data` and `size`.
    pub(crate) fn open_file(
        shared_cache: &Arc<Mutex<BlockCache>>,
        inode: InodeId,
        (data, size): (&DataState, u64),
    ) -> Self {
        let cache = &mut *shared_cache.lock();
        cache.last_number += 1;
        let label = Label::Open(cache.last_number);
        match cache.files.get_mut(&inode) {
            Some(file) if Some(file.label) == Label::from_version(data, size) => file.label = label,
            _ => cache.remove_range(inode, 0..u64::MAX),
        }
        Self { cache: shared_cache.clone(), inode, label, change_count: 0 }
    }

    /// Leaves the bytes to the next open, if the file has no writer in the state `data`.
    pub(super) fn close_file(&mut self, data: &DataState, size: u64) {
        if let Some(file) = self.cache.lock().files.get_mut(&self.inode)
            && file.label == self.label
        {
            file.label = Label::from_version(data, size).unwrap_or(self.label);
        }
    }

    pub(crate) fn get_change_count(&self) -> u64 {
        self.change_count
    }

    pub(super) fn remove_range(&mut self, range: Range<u64>) {
        self.change_count += 1;
        let mut cache = self.cache.lock();
        if cache.has_label(self.inode, self.label) {
            cache.remove_range(self.inode, range);
        }
    }

    /// Returns the parts of `range` with their offsets, if all are cached.
    pub(crate) fn find_parts(&self, range: &Range<u64>) -> Option<Vec<(u64, Bytes)>> {
        let BlockCache { files, use_order, last_number, .. } = &mut *self.cache.lock();
        let extents = &mut files.get_mut(&self.inode).filter(|it| it.label == self.label)?.extents;
        let (mut parts, mut offset) = (Vec::new(), range.start);
        for (&start, extent) in extents.range_mut(find_extent_start(extents, offset)?..range.end) {
            let end = range.end.min(start + extent.bytes.len() as u64);
            let skipped_bytes = offset.checked_sub(start)?;
            parts
                .push((offset, extent.bytes.slice(skipped_bytes as usize..(end - start) as usize)));
            offset = end;
            *last_number += 1;
            use_order.remove(&std::mem::replace(&mut extent.use_number, *last_number));
            use_order.insert(*last_number, (self.inode, start));
        }
        (offset == range.end).then_some(parts)
    }

    /// Returns whether `byte_count` bytes would displace only a small part of the cache.
    pub(crate) fn admits_bytes(&self, byte_count: u64) -> bool {
        (1..=self.cache.lock().capacity_bytes as u64 / 4).contains(&byte_count)
    }

    /// Adds the result of a read that began at `change_count`. `bytes` must own no further memory.
    pub(crate) fn insert_bytes(&self, offset: u64, bytes: Bytes, change_count: u64) {
        if change_count != self.change_count {
            return;
        }
        let (cache, inode) = (&mut *self.cache.lock(), self.inode);
        let is_own_file = cache.has_label(inode, self.label);
        cache.remove_range(
            inode,
            if is_own_file { offset..offset + bytes.len() as u64 } else { 0..u64::MAX },
        );
        cache.used_bytes += bytes.len() + EXTENT_OVERHEAD_BYTES;
        cache.last_number += 1;
        cache.use_order.insert(cache.last_number, (inode, offset));
        let empty_file = CachedFile { label: self.label, extents: BTreeMap::new() };
        let extent = Extent { bytes, use_number: cache.last_number };
        cache.files.entry(inode).or_insert(empty_file).extents.insert(offset, extent);
        while cache.used_bytes > cache.capacity_bytes
            && let Some((_, &(inode, offset))) = cache.use_order.first_key_value()
        {
            cache.remove_range(inode, offset..offset + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hits_match_the_file_and_memory_stays_within_the_capacity() {
        const CAPACITY_BYTES: usize = 8 * EXTENT_OVERHEAD_BYTES;
        let (cache, mut random) = (BlockCache::new(CAPACITY_BYTES), fastrand::Rng::with_seed(1));
        let mut blocks = FileBlocks::open_file(&cache, InodeId(1), (&DataState::default(), 0));
        let (mut contents, mut hit_count) = (vec![0; 200], 0);
        for _ in 0..10_000 {
            let start = random.usize(..180);
            let indexes = start..start + random.usize(1..=20);
            let range = indexes.start as u64..indexes.end as u64;
            if random.u8(..8) == 0 {
                contents[indexes].fill(random.u8(..));
                blocks.remove_range(range);
            } else if let Some(parts) = blocks.find_parts(&range) {
                assert_eq!(
                    Vec::from_iter(parts.into_iter().flat_map(|it| it.1)),
                    contents[indexes]
                );
                hit_count += 1;
            } else {
                let bytes = Bytes::copy_from_slice(&contents[indexes]);
                blocks.insert_bytes(range.start, bytes, blocks.get_change_count());
            }
            assert!(cache.lock().used_bytes <= CAPACITY_BYTES);
        }
        assert!(hit_count > 500, "{hit_count} hits");
    }
}
