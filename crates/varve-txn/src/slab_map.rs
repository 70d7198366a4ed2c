//! A hash map whose lookups can be prefetched, which those of `hashbrown` cannot.
//!
//! A request reads about ten tables, and each lookup misses the CPU's caches twice. Prefetching
//! all buckets, and then all entries, overlaps those misses.

use std::hash::{BuildHasher, Hash};
use std::ops::{Index, IndexMut};

use rustc_hash::FxBuildHasher;

const CACHE_LINE_BYTES: usize = 64;
const MIN_BUCKET_COUNT: usize = 8;

/// Each stage reads what the previous one has prefetched.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum PrefetchStage {
    Bucket,
    Entry,
    /// The memory that the entry points to.
    Contents,
    /// The memory that the contents point to.
    IndirectContents,
}

impl PrefetchStage {
    pub const ALL: [Self; 4] = [Self::Bucket, Self::Entry, Self::Contents, Self::IndirectContents];
}

/// Starts to load `value` into the CPU's cache.
#[inline(always)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let mut line = start.wrapping_sub(start.addr() % CACHE_LINE_BYTES);
    while line < start.wrapping_add(size_of_val(value)) {
        // SAFETY: a prefetch has no visible effect, and does not fault at any address.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            std::arch::x86_64::_mm_prefetch(line.cast(), std::arch::x86_64::_MM_HINT_T0);
        }
        line = line.wrapping_add(CACHE_LINE_BYTES);
    }
}

/// The entries are in a slab, so an insertion reuses the memory of the last removal, and an entry
/// keeps its index. Iteration order depends only on the sequence of operations.
#[derive(Debug)]
pub struct SlabMap<K, V> {
    /// A linear probing table that is at most half full. A bucket is 0, or holds a hash in its high
    /// half and an entry's index in its low half. The count is a power of two.
    buckets: Vec<u64>,
    /// Not a `slab::Slab`, which must read an entry to return its address.
    entries: Vec<Option<(K, V)>>,
    free_indexes: Vec<u32>,
}

impl<K, V> Default for SlabMap<K, V> {
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

/// Never returns 0.
#[inline]
fn hash_key(key: &impl Hash) -> u32 {
    // `FxHasher` alone maps keys with a common stride to runs of buckets.
    let hash = FxBuildHasher.hash_one(key).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (hash >> 32) as u32 | 1 << 31
}

impl<K, V> SlabMap<K, V> {
    pub fn with_capacity(capacity: usize) -> Self {
        let bucket_count = (2 * capacity).next_power_of_two().max(MIN_BUCKET_COUNT);
        Self {
            buckets: vec![0; bucket_count],
            entries: Vec::with_capacity(capacity),
            free_indexes: Vec::new(),
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.entries.len() - self.free_indexes.len()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns a number above every entry's index.
    pub fn get_index_bound(&self) -> usize {
        self.entries.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> + Clone {
        self.entries.iter().flatten().map(|(key, value)| (key, value))
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.entries.iter_mut().flatten().map(|(_, value)| value)
    }

    #[inline]
    pub fn get_by_index(&self, index: usize) -> Option<(&K, &V)> {
        self.entries.get(index)?.as_ref().map(|(key, value)| (key, value))
    }

    #[inline]
    fn wrap_position(&self, position: usize) -> usize {
        position & self.buckets.len().wrapping_sub(1)
    }

    /// Returns the position of the matching bucket, or else of the empty one that ends the search.
    #[inline]
    fn find_bucket(&self, hash: u32, is_match: impl Fn(usize) -> bool) -> Result<usize, usize> {
        let mut position = self.wrap_position(hash as usize);
        loop {
            let bucket = self.buckets[position];
            if (bucket >> 32) as u32 == hash && is_match(bucket as u32 as usize) {
                return Ok(position);
            } else if bucket == 0 {
                return Err(position);
            }
            position = self.wrap_position(position + 1);
        }
    }

    #[inline]
    fn get_entry_index(&self, position: usize) -> usize {
        self.buckets[position] as u32 as usize
    }

    /// Returns the index of an entry. `key` hashes like the `K` that `is_match` accepts.
    #[inline]
    pub fn find_index_by(&self, key: &impl Hash, is_match: impl Fn(&K) -> bool) -> Option<usize> {
        let position = self.find_bucket(hash_key(key), |index| {
            self.get_by_index(index).is_some_and(|entry| is_match(entry.0))
        });
        Some(self.get_entry_index(position.ok()?))
    }

    /// Prefetches for a lookup of `key`, which hashes like a `K`. From `PrefetchStage::Contents` on, it
    /// returns a value with the same hash, whose contents the caller prefetches.
    #[inline]
    pub fn prefetch_key(&self, key: &impl Hash, stage: PrefetchStage) -> Option<&V> {
        let hash = hash_key(key);
        if stage == PrefetchStage::Bucket {
            prefetch_value(&self.buckets[self.wrap_position(hash as usize)]);
            return None;
        }
        let index = self.get_entry_index(self.find_bucket(hash, |_| true).ok()?);
        if stage == PrefetchStage::Entry {
            prefetch_value(&self.entries[index]);
            return None;
        }
        self.entries[index].as_ref().map(|(_, value)| value)
    }

    #[cold]
    fn resize_buckets(&mut self, bucket_count: usize) {
        for bucket in std::mem::replace(&mut self.buckets, vec![0; bucket_count]) {
            if bucket != 0 {
                let (Ok(position) | Err(position)) =
                    self.find_bucket((bucket >> 32) as u32, |_| false);
                self.buckets[position] = bucket;
            }
        }
    }

    /// Moves later buckets back, so that no search ends early at the emptied one.
    #[inline]
    fn remove_bucket(&mut self, mut hole: usize) -> V {
        let index = self.get_entry_index(hole);
        let mut position = self.wrap_position(hole + 1);
        while self.buckets[position] != 0 {
            let hash = (self.buckets[position] >> 32) as usize;
            let displacement = self.wrap_position(position.wrapping_sub(hash));
            if displacement >= self.wrap_position(position.wrapping_sub(hole)) {
                self.buckets[hole] = self.buckets[position];
                hole = position;
            }
            position = self.wrap_position(position + 1);
        }
        self.buckets[hole] = 0;
        self.free_indexes.push(index as u32);
        self.entries[index].take().expect("a bucket has an entry").1
    }
}

impl<K, V> Index<usize> for SlabMap<K, V> {
    type Output = V;

    #[inline]
    fn index(&self, index: usize) -> &V {
        &self.entries[index].as_ref().expect("the index has an entry").1
    }
}

impl<K, V> IndexMut<usize> for SlabMap<K, V> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut V {
        &mut self.entries[index].as_mut().expect("the index has an entry").1
    }
}

impl<K: Hash + Eq, V> SlabMap<K, V> {
    #[inline]
    fn find_key(&self, key: &K) -> Result<usize, usize> {
        self.find_bucket(hash_key(key), |index| {
            self.get_by_index(index).is_some_and(|entry| entry.0 == key)
        })
    }

    #[inline]
    pub fn find_index(&self, key: &K) -> Option<usize> {
        Some(self.get_entry_index(self.find_key(key).ok()?))
    }

    #[inline]
    pub fn contains_key(&self, key: &K) -> bool {
        self.find_key(key).is_ok()
    }

    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        self.find_index(key).map(|index| &self[index])
    }

    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.find_index(key).map(|index| &mut self[index])
    }

    /// Returns the index of the new entry.
    ///
    /// # Panics
    /// If `key` is present.
    #[inline]
    pub fn insert_new(&mut self, key: K, value: V) -> usize {
        if 2 * self.len() >= self.buckets.len() {
            self.resize_buckets(2 * self.buckets.len());
        }
        let position = self.find_key(&key).expect_err("the inserted key is absent");
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.entries.push(None);
            u32::try_from(self.entries.len() - 1).expect("an entry's index fits in 32 bits")
        });
        self.buckets[position] = u64::from(hash_key(&key)) << 32 | u64::from(index);
        self.entries[index as usize] = Some((key, value));
        index as usize
    }

    #[inline]
    pub fn get_or_insert_with(&mut self, key: K, create_value: impl FnOnce() -> V) -> &mut V {
        let index = self.find_index(&key).unwrap_or_else(|| self.insert_new(key, create_value()));
        &mut self[index]
    }

    #[inline]
    pub fn remove(&mut self, key: &K) -> Option<V> {
        Some(self.remove_bucket(self.find_key(key).ok()?))
    }

    #[inline]
    pub fn remove_by_index(&mut self, index: usize) -> Option<V> {
        let hash = hash_key(self.get_by_index(index)?.0);
        let position = self.find_bucket(hash, |other| other == index);
        Some(self.remove_bucket(position.expect("an entry has a bucket")))
    }

    /// Frees the memory of an earlier peak if less than 1/16 of it is in use. Indexes may change.
    pub fn shrink_if_sparse(&mut self) {
        if self.entries.len() > 256 + 16 * self.len() {
            let sparse = std::mem::replace(self, Self::with_capacity(self.len()));
            for (key, value) in sparse.entries.into_iter().flatten() {
                self.insert_new(key, value);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// Three keys share each hash.
    #[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
    struct CollidingKey(u32);

    impl Hash for CollidingKey {
        fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
            hasher.write_u32(self.0 / 3);
        }
    }

    #[test]
    fn random_operations_match_an_ordered_map() {
        let mut random = fastrand::Rng::with_seed(1);
        for key_count in [5, 60, 3000] {
            let mut map = SlabMap::default();
            let mut expected = BTreeMap::new();
            for step in 0..60_000 {
                let key = CollidingKey(random.u32(..key_count));
                assert_eq!(map.get(&key), expected.get(&key));
                if step < 40_000 && random.bool() {
                    *map.get_or_insert_with(key, || step) += 1;
                    *expected.entry(key).or_insert(step) += 1;
                } else {
                    assert_eq!(map.remove(&key), expected.remove(&key));
                    map.shrink_if_sparse();
                }
                assert_eq!(map.len(), expected.len());
                if step % 1000 == 0 {
                    assert!(BTreeMap::from_iter(map.iter()).into_iter().eq(&expected));
                }
            }
            assert!(map.get_index_bound() < 1000);
        }
    }
}
