//! Block checksums, and the pages in which the index stores them. Part of the disk format.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
pub(crate) use varve_proto::DATA_BLOCK_BYTES as BLOCK_BYTES;
use varve_proto::STRIPE_UNIT_BYTES;

pub const UNIT_BLOCK_COUNT: u64 = STRIPE_UNIT_BYTES / BLOCK_BYTES;
const ENTRY_BYTES: usize = size_of::<u32>();

/// Returns the indexes of the blocks that the offsets `range` touch.
pub(crate) fn get_block_range(range: Range<u64>) -> Range<u64> {
    range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES)
}

/// Returns the indexes of the units that the offsets `range` touch.
pub(crate) fn get_unit_range(range: Range<u64>) -> Range<u64> {
    range.start / STRIPE_UNIT_BYTES..range.end.div_ceil(STRIPE_UNIT_BYTES)
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Checksum(u32);

impl Checksum {
    /// The block reads as zeros.
    pub const HOLE: Self = Self(0);
    /// An overwrite in place has started and not finished, so any contents are valid.
    pub(crate) const TORN: Self = Self(1);
    /// No contents are valid.
    pub const LOST: Self = Self(2);

    /// Uses XXH3, because all blocks that contain their own CRC-32C have the same CRC-32C.
    pub fn from_block(block: &[u8]) -> Self {
        Self::hash_block(block, |bytes| xxhash_rust::xxh3::xxh3_64(bytes) as u32)
    }

    /// Also accepts the CRC-32C that formats 2 and 3 stored, which the scrub replaces.
    pub(crate) fn matches_block(self, block: &[u8]) -> bool {
        self == Self::from_block(block) || self == Self::hash_block(block, crc_fast::crc32_iscsi)
    }

    /// Pads `block` with zeros, and moves the result above the reserved values.
    fn hash_block(block: &[u8], compute_hash: fn(&[u8]) -> u32) -> Self {
        if block.len() == BLOCK_BYTES as usize {
            return Self(compute_hash(block).max(Self::LOST.0 + 1));
        }
        let mut padded_block = [0; BLOCK_BYTES as usize];
        padded_block[..block.len()].copy_from_slice(block);
        Self::hash_block(&padded_block, compute_hash)
    }
}

/// The checksums of one unit's blocks. Those after its end are holes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChecksumPage(Bytes);

impl ChecksumPage {
    pub fn get_checksum(&self, block: u64) -> Checksum {
        let entry = self.0.as_chunks().0.get((block % UNIT_BLOCK_COUNT) as usize);
        entry.map_or(Checksum::HOLE, |entry| Checksum(u32::from_le_bytes(*entry)))
    }

    pub fn set_checksums(&mut self, checksums: impl IntoIterator<Item = (u64, Checksum)>) {
        let mut bytes = Vec::from(std::mem::take(&mut self.0));
        for (block, checksum) in checksums {
            let offset = (block % UNIT_BLOCK_COUNT) as usize * ENTRY_BYTES;
            bytes.resize(bytes.len().max(offset + ENTRY_BYTES), 0);
            bytes[offset..][..ENTRY_BYTES].copy_from_slice(&checksum.0.to_le_bytes());
        }
        self.0 = bytes.into();
    }

    /// Turns all but the first `block_count` blocks into holes.
    pub(crate) fn truncate_blocks(&mut self, block_count: u64) {
        self.0.truncate(block_count as usize * ENTRY_BYTES);
    }
}
