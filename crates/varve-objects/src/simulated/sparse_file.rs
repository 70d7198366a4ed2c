//! The contents of one simulated file.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::checksum::BLOCK_BYTES;

/// The unit in which unsynced writes survive or not.
const SECTOR_BYTES: usize = 512;

#[derive(Clone, Default)]
pub(super) struct SparseFile {
    pub length: u64,
    /// The bytes from `length` on are zeros.
    pub blocks: BTreeMap<u64, Arc<Vec<u8>>>,
}

impl SparseFile {
    pub(super) fn allocate_block(&mut self, block: u64) -> &mut Vec<u8> {
        Arc::make_mut(
            self.blocks.entry(block).or_insert_with(|| vec![0; BLOCK_BYTES as usize].into()),
        )
    }

    pub(super) fn set_length(&mut self, length: u64) {
        self.length = length;
        self.blocks.split_off(&length.div_ceil(BLOCK_BYTES));
        if let Some(block) = self.blocks.get_mut(&(length / BLOCK_BYTES)) {
            Arc::make_mut(block)[(length % BLOCK_BYTES) as usize..].fill(0);
        }
    }

    /// Takes a random subset of the sectors of `cached`, and perhaps its length.
    pub(super) fn write_back_partially(&mut self, cached: &Self, random: &mut fastrand::Rng) {
        let survival_percent = [0, 50, 100][random.usize(..3)];
        for (block, contents) in &cached.blocks {
            let sectors = self.allocate_block(*block).chunks_mut(SECTOR_BYTES);
            for (target, source) in sectors.zip(contents.chunks(SECTOR_BYTES)) {
                if random.u32(..100) < survival_percent {
                    target.copy_from_slice(source);
                }
            }
        }
        self.set_length(if random.bool() { cached.length } else { self.length });
    }
}
