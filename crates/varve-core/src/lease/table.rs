//! The granted keys, and their eviction.
//!
//! An evicted key is revoked like any other, but in a batch and without confirmations. It stays in
//! the table until every timer from before that revocation has run out.

use std::collections::VecDeque;

use varve_proto::{LeaseKey, MonotonicTime};
use varve_txn::{PrefetchStage, SlabMap};

use super::holder::{HolderIndex, HolderSet};

/// Keys that one call visits or removes. It exceeds the keys of a grant, so eviction keeps up.
const STEP_COUNT: usize = 32;

pub(super) struct GrantedKey {
    pub(super) holders: HolderSet,
    /// The number and the receiver of the latest grant.
    pub(super) last_sequence: u64,
    last_holder: HolderIndex,
    /// Passes of the CLOCK hand that the key survives, or `None` once it is evicted.
    credit: Option<u8>,
}

pub(super) struct GrantTable {
    keys: SlabMap<LeaseKey, GrantedKey>,
    capacity: usize,
    clock_hand: usize,
    /// Each evicted key with its `last_sequence` at that time, oldest first.
    evicted_keys: VecDeque<(LeaseKey, u64)>,
    /// The size and the removal time of each batch of `evicted_keys` that has been revoked.
    revoked_batches: VecDeque<(usize, MonotonicTime)>,
    unrevoked_count: usize,
}

impl GrantTable {
    pub(super) fn new(capacity: usize) -> Self {
        Self {
            keys: SlabMap::default(),
            capacity,
            clock_hand: 0,
            evicted_keys: VecDeque::new(),
            revoked_batches: VecDeque::new(),
            unrevoked_count: 0,
        }
    }

    pub(super) fn get_key_count(&self) -> usize {
        self.keys.len()
    }

    pub(super) fn get_capacity(&self) -> usize {
        self.capacity
    }

    #[inline]
    pub(super) fn prefetch_key(&self, key: LeaseKey, stage: PrefetchStage) {
        self.keys.prefetch_key(&key, stage);
    }

    #[inline]
    pub(super) fn add_grant(&mut self, key: LeaseKey, holder: HolderIndex, sequence: u64) {
        /// The shard sees no hits. A key that is granted again and again without a change in
        /// between, as software and input data are, is the one to keep.
        const MAX_CREDIT: u8 = 15;
        let granted = self.keys.get_or_insert_with(key, || GrantedKey {
            holders: HolderSet::default(),
            last_sequence: sequence,
            last_holder: holder,
            credit: None,
        });
        granted.holders.insert(holder);
        granted.last_sequence = sequence;
        granted.last_holder = holder;
        granted.credit = Some(MAX_CREDIT.min(granted.credit.unwrap_or(0) + 1));
    }

    /// Forgets the grant `sequence` if it is the key's latest. After an earlier one, its holder
    /// may have received another, which the table does not record.
    #[inline]
    pub(super) fn release_grant(&mut self, key: LeaseKey, sequence: u64) {
        let Some(granted) = self.keys.get_mut(&key) else { return };
        if granted.last_sequence != sequence {
            return;
        }
        granted.holders.remove(granted.last_holder);
        if granted.holders.is_empty() {
            self.keys.remove(&key);
        }
    }

    #[inline]
    pub(super) fn remove_key(&mut self, key: LeaseKey) -> Option<GrantedKey> {
        self.keys.remove(&key)
    }

    /// Passes keys to `evict` while the table is over its capacity, for a bounded count of steps.
    #[inline]
    pub(super) fn select_evicted_keys(&mut self, mut evict: impl FnMut(LeaseKey, &GrantedKey)) {
        for _ in 0..STEP_COUNT {
            if self.keys.len() <= self.capacity + self.evicted_keys.len() {
                return;
            }
            self.clock_hand = (self.clock_hand + 1) % self.keys.get_index_bound();
            let Some((&key, _)) = self.keys.get_by_index(self.clock_hand) else { continue };
            let granted = &mut self.keys[self.clock_hand];
            if granted.credit == Some(0) {
                self.evicted_keys.push_back((key, granted.last_sequence));
                self.unrevoked_count += 1;
                evict(key, granted);
            }
            granted.credit = granted.credit.and_then(|credit| credit.checked_sub(1));
        }
    }

    /// Records that all evicted keys are revoked, and that no client uses one from `removal_time`.
    pub(super) fn mark_batch_revoked(&mut self, removal_time: MonotonicTime) {
        self.revoked_batches.push_back((std::mem::take(&mut self.unrevoked_count), removal_time));
    }

    #[inline]
    pub(super) fn remove_evicted_keys(&mut self, now: MonotonicTime) {
        let Some((key_count, removal_time)) = self.revoked_batches.front_mut() else { return };
        if now < *removal_time {
            return;
        }
        let removed_count = STEP_COUNT.min(*key_count);
        *key_count -= removed_count;
        self.revoked_batches.pop_front_if(|(key_count, _)| *key_count == 0);
        for (key, sequence) in self.evicted_keys.drain(..removed_count) {
            if self.keys.get(&key).is_some_and(|granted| granted.last_sequence == sequence) {
                self.keys.remove(&key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use varve_proto::InodeId;

    use super::*;

    const SHARED_KEY: LeaseKey = LeaseKey::Inode(InodeId(0));

    #[test]
    fn only_the_latest_grant_of_a_key_is_released() {
        let mut table = GrantTable::new(10);
        table.add_grant(SHARED_KEY, HolderIndex(1), 5);
        table.add_grant(SHARED_KEY, HolderIndex(1), 6);
        table.release_grant(SHARED_KEY, 5);
        assert_eq!(table.get_key_count(), 1);
        table.release_grant(SHARED_KEY, 6);
        assert_eq!(table.get_key_count(), 0);
    }

    #[test]
    fn full_table_admits_new_keys_and_keeps_a_key_with_many_holders() {
        let mut table = GrantTable::new(1000);
        (0..100).for_each(|index| table.add_grant(SHARED_KEY, HolderIndex(index), 0));
        for sequence in 1..5000 {
            let now = MonotonicTime(sequence);
            table.add_grant(LeaseKey::Inode(InodeId(sequence)), HolderIndex(0), sequence);
            table.select_evicted_keys(|key, _| assert_ne!(key, SHARED_KEY));
            if sequence % 50 == 0 {
                table.mark_batch_revoked(MonotonicTime(now.0 + 20));
            }
            table.remove_evicted_keys(now);
            assert!(table.get_key_count() <= 1150, "{} keys", table.get_key_count());
        }
    }
}
