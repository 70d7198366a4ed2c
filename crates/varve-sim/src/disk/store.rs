//! An in-memory store, which can have bad blocks.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Bound, Range};
use std::rc::Rc;

use varve_core::{ScanVisitor, StoreKey, StoreReader, WriteBatch};
use varve_host::{COPY_PROGRESS_KEY, LostRanges};
use varve_txn::coverage::record_mark;

/// An ordered store whose writes are atomic and durable. A clone is a snapshot.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct MemoryStore {
    values: Rc<BTreeMap<Vec<u8>, Vec<u8>>>,
    /// Reads in these ranges fail, as they do after a checksum mismatch, even for absent keys.
    bad_blocks: Vec<Range<Vec<u8>>>,
}

impl MemoryStore {
    pub fn apply_writes(&mut self, writes: &WriteBatch) {
        self.apply_pairs(writes.iter());
    }

    pub(crate) fn apply_pairs<'a>(
        &mut self,
        pairs: impl IntoIterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) {
        let values = Rc::make_mut(&mut self.values);
        for (key, value) in pairs {
            match value {
                Some(value) => values.insert(key.to_vec(), value.to_vec()),
                None => values.remove(key),
            };
        }
    }

    /// Damages all keys whose first byte is `prefix`.
    pub(crate) fn damage_keys(&mut self, prefix: u8) {
        self.add_bad_block(vec![prefix]..vec![prefix + 1]);
    }

    pub fn add_bad_block(&mut self, keys: Range<Vec<u8>>) {
        self.bad_blocks.push(keys);
    }

    /// Returns whether every key can be read.
    pub fn is_intact(&self) -> bool {
        self.bad_blocks.is_empty() && self.is_complete()
    }

    /// Returns whether the store holds a checkpoint without lost ranges.
    pub(crate) fn is_complete(&self) -> bool {
        self.values.contains_key(&StoreKey::ShardState.encode())
            && !self.values.contains_key(COPY_PROGRESS_KEY)
            && self.without_damage().read_lost_ranges().is_ok_and(|ranges| ranges.is_empty())
    }

    pub fn list_keys(&self) -> Vec<Vec<u8>> {
        self.values.keys().cloned().collect()
    }

    /// Returns a snapshot without bad blocks.
    pub(crate) fn without_damage(&self) -> Self {
        Self { values: self.values.clone(), bad_blocks: Vec::new() }
    }

    /// Returns a reader that ignores the lost ranges.
    pub(crate) fn get_raw_reader(&self) -> impl StoreReader {
        RawReader(self)
    }

    fn read_lost_ranges(&self) -> io::Result<LostRanges> {
        LostRanges::read_from_store(&RawReader(self))
    }

    /// Returns the bytes of all keys and values.
    pub fn count_bytes(&self) -> usize {
        self.values.iter().map(|(key, value)| key.len() + value.len()).sum()
    }
}

impl StoreReader for MemoryStore {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let value = RawReader(self).get_value(key)?;
        if value.is_none() {
            self.read_lost_ranges()?.check_absent_key(key)?;
        }
        Ok(value)
    }

    fn scan_range(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> io::Result<()> {
        self.read_lost_ranges()?.scan_range(&RawReader(self), start, end, visit)
    }
}

struct RawReader<'a>(&'a MemoryStore);

impl StoreReader for RawReader<'_> {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        if self.0.bad_blocks.iter().any(|block| (&block.start[..]..&block.end[..]).contains(&key)) {
            return Err(create_checksum_error());
        }
        Ok(self.0.values.get(key).cloned())
    }

    fn scan_range(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> io::Result<()> {
        let bad_blocks = self.0.bad_blocks.iter().filter(|block| &block.end[..] > start);
        let readable_end = bad_blocks.map(|block| &block.start[..]).fold(end, Ord::min);
        let entries = self.0.values.range::<[u8], _>((Bound::Included(start), Bound::Unbounded));
        for (key, value) in entries.take_while(|(key, _)| key.as_slice() < readable_end) {
            if visit(key, value).is_break() {
                return Ok(());
            }
        }
        if readable_end == end { Ok(()) } else { Err(create_checksum_error()) }
    }
}

fn create_checksum_error() -> io::Error {
    record_mark("store_damage_found");
    io::Error::new(io::ErrorKind::InvalidData, "simulated checksum mismatch")
}
