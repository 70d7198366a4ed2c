//! Block checksums, and the pages in which the index stores them. Part of the disk format.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Bytes that one checksum covers.
pub const BLOCK_BYTES: u64 = 4096;
pub(crate) const PAGE_BLOCK_COUNT: u64 = 256;
pub(crate) const PAGE_BYTES: u64 = PAGE_BLOCK_COUNT * BLOCK_BYTES;
const ENTRY_BYTES: usize = size_of::<u32>();

/// Returns the indexes of the blocks that the offsets `range` touch.
pub(crate) fn get_block_range(range: Range<u64>) -> Range<u64> {
    range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES)
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Checksum(u32);

impl Checksum {
    /// The block reads as zeros.
    pub(crate) const HOLE: Self = Self(0);
    /// An overwrite in place has started and not finished, so any contents are valid.
    pub(crate) const TORN: Self = Self(1);
    /// Disk format 1 wrote the block, without a checksum.
    pub(crate) const LEGACY: Self = Self(2);

    /// Returns the CRC-32C of `block`, padded with zeros and moved above the reserved values.
    pub(crate) fn from_block(block: &[u8]) -> Self {
        if block.len() == BLOCK_BYTES as usize {
            return Self(crc_fast::crc32_iscsi(block).max(Self::LEGACY.0 + 1));
        }
        let mut padded_block = [0; BLOCK_BYTES as usize];
        padded_block[..block.len()].copy_from_slice(block);
        Self::from_block(&padded_block)
    }

    pub(crate) fn is_unknown(self) -> bool {
        self == Self::TORN || self == Self::LEGACY
    }
}

/// The checksums of up to `PAGE_BLOCK_COUNT` blocks. Those after its end are holes.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct ChecksumPage(Bytes);

impl ChecksumPage {
    pub(crate) fn get_checksum(&self, block: u64) -> Checksum {
        let entry = self.0.as_chunks().0.get((block % PAGE_BLOCK_COUNT) as usize);
        entry.map_or(Checksum::HOLE, |entry| Checksum(u32::from_le_bytes(*entry)))
    }

    pub(crate) fn set_checksums(&mut self, checksums: &[(u64, Checksum)]) {
        let mut bytes = self.0.to_vec();
        for (block, checksum) in checksums {
            let offset = (block % PAGE_BLOCK_COUNT) as usize * ENTRY_BYTES;
            bytes.resize(bytes.len().max(offset + ENTRY_BYTES), 0);
            bytes[offset..][..ENTRY_BYTES].copy_from_slice(&checksum.0.to_le_bytes());
        }
        self.0 = bytes.into();
    }
}
