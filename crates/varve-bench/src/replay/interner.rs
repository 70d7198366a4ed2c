//! Stores each distinct byte string once.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use rustc_hash::FxBuildHasher;

/// Byte strings, numbered from 0 in the order of their first occurrence.
#[derive(Default)]
pub(super) struct Strings {
    bytes: Vec<u8>,
    end_offsets: Vec<usize>,
}

impl Strings {
    #[inline]
    pub(super) fn get_string(&self, index: u32) -> &[u8] {
        let start = index.checked_sub(1).map_or(0, |previous| self.end_offsets[previous as usize]);
        &self.bytes[start..self.end_offsets[index as usize]]
    }

    pub(super) fn get_count(&self) -> usize {
        self.end_offsets.len()
    }
}

#[derive(Default)]
pub(super) struct Interner {
    pub(super) strings: Strings,
    /// (index, hash). Keeping the hash lets the table grow without reading the strings.
    table: HashTable<(u32, u32)>,
}

impl Interner {
    /// Returns the index of `string`. The limit on a trace's lines keeps it within `u32`.
    #[inline]
    pub(super) fn intern_string(&mut self, string: &[u8]) -> u32 {
        let hash = FxBuildHasher.hash_one(string) as u32;
        let widen_hash = |hash: u32| u64::from(hash).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let strings = &mut self.strings;
        let is_equal = |item: &(u32, u32)| item.1 == hash && strings.get_string(item.0) == string;
        match self.table.entry(widen_hash(hash), is_equal, |item| widen_hash(item.1)) {
            Entry::Occupied(entry) => entry.get().0,
            Entry::Vacant(entry) => {
                let index = strings.get_count() as u32;
                strings.bytes.extend_from_slice(string);
                strings.end_offsets.push(strings.bytes.len());
                entry.insert((index, hash));
                index
            }
        }
    }
}
