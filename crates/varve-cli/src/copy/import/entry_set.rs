//! A set of the keys of directory entries, in 17 bytes each.

use std::hash::{BuildHasher, Hash, RandomState};

#[derive(Default)]
pub(super) struct EntrySet {
    hasher: RandomState,
    hashes: Vec<u128>,
    /// Empty, or for each of the then sorted `hashes` whether it is marked.
    marks: Vec<bool>,
}

impl EntrySet {
    fn compute_hash(&self, key: impl Hash) -> u128 {
        let [high, low] = [0, 1].map(|seed: u8| self.hasher.hash_one((seed, &key)));
        u128::from(high) << 64 | u128::from(low)
    }

    /// Requires that no key is marked.
    pub(super) fn insert_key(&mut self, key: impl Hash) {
        self.hashes.push(self.compute_hash(key));
    }

    /// Returns false if the set lacks `key`.
    pub(super) fn mark_key(&mut self, key: impl Hash) -> bool {
        if self.marks.is_empty() {
            self.hashes.sort_unstable();
            self.marks = vec![false; self.hashes.len()];
        }
        let index = self.hashes.binary_search(&self.compute_hash(key));
        index.map(|index| self.marks[index] = true).is_ok()
    }

    pub(super) fn is_marked(&self, key: impl Hash) -> bool {
        !self.marks.is_empty()
            && self.hashes.binary_search(&self.compute_hash(key)).is_ok_and(|it| self.marks[it])
    }
}
