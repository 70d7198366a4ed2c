//! The write-back cache, in generations.
//!
//! All changes go to the active generation. A checkpoint freezes it, which takes constant time,
//! and another thread writes its dirty slots to the store. Frozen generations then serve as the
//! read cache: a hit is copied to the active one, and eviction drops the oldest as a whole. A key
//! that is created and removed within one generation never reaches the store.

use std::collections::VecDeque;
use std::hash::Hash;
use std::io;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::Serialize;
use varve_proto::{FileLock, InodeId, LockOwner, Name, Node, QueueReason, SnapshotEpoch};
use varve_txn::{PrefetchStage, SlabMap};

use crate::history::{History, HistoryWrites};
use crate::{HistoryRow, Inode, StoreKey, Stripe, Versioned, WriteBatch, create_decode_error};

/// Estimated memory of a slot, with its share of the hash table and its name.
const SLOT_BYTES: usize = 184;

#[derive(Debug, Clone, Copy)]
pub struct CacheLimits {
    /// Estimated bytes of all frozen generations. The newest one is kept in any case.
    pub frozen_bytes: usize,
    /// Each frozen generation adds a probe to a cache miss.
    pub frozen_generation_count: usize,
}

pub(crate) struct Slot<V> {
    /// `None` if the key is absent.
    pub(crate) value: Option<V>,
    /// That of the value's last update.
    epoch: SnapshotEpoch,
    is_dirty: bool,
    /// The key had a value when this generation began, so its removal must reach the store.
    was_present: bool,
}

impl<V> Slot<V> {
    fn create_clean(stored: Option<Versioned<V>>) -> Self {
        let (value, epoch) = stored.map(|it| (it.value, it.epoch)).unzip();
        Self {
            was_present: value.is_some(),
            is_dirty: false,
            value,
            epoch: epoch.unwrap_or_default(),
        }
    }

    fn get_versioned(&self) -> Option<Versioned<&V>> {
        self.value.as_ref().map(|value| Versioned { value, epoch: self.epoch })
    }
}

/// The keys that were read or written between two checkpoints.
#[derive(Default)]
pub struct Generation {
    entries: SlabMap<(InodeId, Name), Slot<Node>>,
    inodes: SlabMap<InodeId, Slot<Inode>>,
    /// Written only: `FileLockTable` has all locks.
    file_locks: SlabMap<(InodeId, LockOwner), Slot<Vec<FileLock>>>,
    /// Written only: the reclaim worker reads the store.
    queue: SlabMap<InodeId, Slot<QueueReason>>,
    stripes: SlabMap<InodeId, Slot<Arc<Stripe>>>,
    history: HistoryWrites,
    byte_count: usize,
}

impl Generation {
    /// Adds the dirty slots to `batch`.
    pub fn encode_writes(&self, batch: &mut WriteBatch) {
        fn encode_table<K: Ord, V: Serialize>(
            table: &SlabMap<K, Slot<V>>,
            create_key: impl Fn(&K) -> StoreKey,
            batch: &mut WriteBatch,
        ) {
            let mut slots: Vec<_> = table.iter().filter(|(_, slot)| slot.is_dirty).collect();
            slots.sort_unstable_by_key(|&(key, _)| key);
            for (key, slot) in slots {
                batch.push_write(&create_key(key), slot.get_versioned().as_ref());
            }
        }
        encode_table(
            &self.entries,
            |(directory, name)| StoreKey::Entry(*directory, name.clone()),
            batch,
        );
        self.history.encode_writes(batch);
        encode_table(&self.inodes, |&inode| StoreKey::Inode(inode), batch);
        encode_table(&self.file_locks, |&key| StoreKey::FileLocks(key), batch);
        encode_table(&self.queue, |&inode| StoreKey::Queue(inode), batch);
        encode_table(&self.stripes, |&inode| StoreKey::Stripe(inode), batch);
    }

    /// Returns an empty generation with the capacity for a quarter more keys than this one has.
    /// Growing a large table would stall the shard for milliseconds.
    fn create_successor(&self) -> Self {
        fn create_table<K, V>(table: &SlabMap<K, V>) -> SlabMap<K, V> {
            SlabMap::with_capacity(table.len() + table.len() / 4)
        }
        Self {
            entries: create_table(&self.entries),
            inodes: create_table(&self.inodes),
            stripes: create_table(&self.stripes),
            ..Self::default()
        }
    }
}

/// Finds the dirty slots of one directory in `Generation::entries`. An index may be repeated, or
/// may have been reused for another key.
#[derive(Default)]
struct DirtyEntries {
    /// Only a listing needs the grouping, so a change just appends here.
    ungrouped: Vec<(InodeId, u32)>,
    by_directory: FxHashMap<InodeId, Vec<u32>>,
}

impl DirtyEntries {
    fn copy_entries(
        &mut self,
        generation: &Generation,
        directory: InodeId,
        output: &mut Vec<(Name, Option<Node>)>,
    ) {
        for (directory, index) in self.ungrouped.drain(..) {
            self.by_directory.entry(directory).or_default().push(index);
        }
        let Some(indexes) = self.by_directory.get_mut(&directory) else { return };
        indexes.sort();
        indexes.dedup();
        for &index in &*indexes {
            if let Some(((parent, name), slot)) = generation.entries.get_by_index(index as usize)
                && *parent == directory
                && slot.is_dirty
            {
                output.push((name.clone(), slot.value));
            }
        }
    }
}

type Table<K> = SlabMap<<K as CacheKey>::Owned, Slot<<K as CacheKey>::Value>>;

/// A key of one of a generation's tables. It hashes like `Owned`.
pub(crate) trait CacheKey: Copy + Hash {
    type Owned: Hash + Eq + 'static;
    type Value: Clone + Serialize + 'static;
    /// Whether snapshots hold the key. Other keys keep epoch 0.
    const IS_VERSIONED: bool;

    fn to_store_key(self) -> StoreKey;
    fn to_owned_key(self) -> Self::Owned;
    fn is_equal(self, other: &Self::Owned) -> bool;
    fn get_table(generation: &Generation) -> &Table<Self>;
    fn get_table_mut(generation: &mut Generation) -> &mut Table<Self>;

    /// Returns the directory whose listing shows the key.
    fn get_parent(self) -> Option<InodeId> {
        None
    }

    #[inline]
    fn find_index(self, generation: &Generation) -> Option<usize> {
        Self::get_table(generation).find_index_by(&self, |key| self.is_equal(key))
    }

    #[inline]
    fn get_slot(self, generation: &Generation) -> Option<&Slot<Self::Value>> {
        Some(&Self::get_table(generation)[self.find_index(generation)?])
    }

    /// Estimates the heap memory of `value`.
    fn get_heap_bytes(value: &Self::Value) -> usize;
}

#[derive(Clone, Copy, Hash)]
pub(crate) struct InodeKey(pub(crate) InodeId);
#[derive(Clone, Copy, Hash)]
pub(crate) struct FileLocksKey(pub(crate) (InodeId, LockOwner));
#[derive(Clone, Copy, Hash)]
pub(crate) struct QueueKey(pub(crate) InodeId);
#[derive(Clone, Copy, Hash)]
pub(crate) struct StripeKey(pub(crate) InodeId);
#[derive(Clone, Copy, Hash)]
pub(crate) struct EntryKey<'a>(pub(crate) InodeId, pub(crate) &'a Name);

macro_rules! implement_cache_key {
    ($key:ty, $owned:ty, $variant:ident, $table:ident, $value:ty, $is_versioned:literal, $get_heap_bytes:expr) => {
        impl CacheKey for $key {
            type Owned = $owned;
            type Value = $value;
            const IS_VERSIONED: bool = $is_versioned;

            fn to_store_key(self) -> StoreKey {
                StoreKey::$variant(self.0)
            }

            fn to_owned_key(self) -> $owned {
                self.0
            }

            fn is_equal(self, other: &$owned) -> bool {
                self.0 == *other
            }

            fn get_table(generation: &Generation) -> &Table<Self> {
                &generation.$table
            }

            fn get_table_mut(generation: &mut Generation) -> &mut Table<Self> {
                &mut generation.$table
            }

            fn get_heap_bytes(value: &$value) -> usize {
                $get_heap_bytes(value)
            }
        }
    };
}

implement_cache_key!(InodeKey, InodeId, Inode, inodes, Inode, true, |inode: &Inode| {
    let extension = inode.extension.as_ref();
    extension.map_or(0, |extension| {
        size_of_val(&**extension)
            + SLOT_BYTES
            + extension.symlink_target.len()
            + extension.xattrs.get_byte_count()
            + extension.reserved.as_ref().map_or(0, |fields| fields.acls.get_byte_count())
            + extension.data.as_ref().map_or(0, |data| {
                data.contents.bytes.len()
                    + size_of_val(&*data.layout.stripes)
                    + size_of_val(data.copy_versions.list_versions())
            })
    })
});
implement_cache_key!(
    FileLocksKey,
    (InodeId, LockOwner),
    FileLocks,
    file_locks,
    Vec<FileLock>,
    false,
    size_of_val::<[FileLock]>
);
implement_cache_key!(QueueKey, InodeId, Queue, queue, QueueReason, false, |_| 0);
implement_cache_key!(StripeKey, InodeId, Stripe, stripes, Arc<Stripe>, true, |stripe: &Stripe| {
    let entry_count = stripe.inline_entries.as_ref().map_or(0, Vec::len);
    size_of::<Stripe>()
        + entry_count * SLOT_BYTES
        + stripe.xattrs.get_byte_count()
        + stripe.get_acls().get_byte_count()
});

impl CacheKey for EntryKey<'_> {
    type Owned = (InodeId, Name);
    type Value = Node;
    const IS_VERSIONED: bool = true;

    fn to_store_key(self) -> StoreKey {
        StoreKey::Entry(self.0, self.1.clone())
    }

    fn to_owned_key(self) -> (InodeId, Name) {
        (self.0, self.1.clone())
    }

    #[inline]
    fn is_equal(self, (directory, name): &(InodeId, Name)) -> bool {
        self.0 == *directory && self.1 == name
    }

    fn get_table(generation: &Generation) -> &Table<Self> {
        &generation.entries
    }

    fn get_table_mut(generation: &mut Generation) -> &mut Table<Self> {
        &mut generation.entries
    }

    fn get_parent(self) -> Option<InodeId> {
        Some(self.0)
    }

    fn get_heap_bytes(_: &Node) -> usize {
        0
    }
}

/// A key and what the store holds for it, decoded.
#[derive(Debug)]
pub enum LoadedValue {
    Entry(InodeId, Name, Option<Versioned<Node>>),
    Inode(InodeId, Option<Versioned<Inode>>),
    Stripe(InodeId, Option<Versioned<Arc<Stripe>>>),
}

impl LoadedValue {
    pub fn decode(key: &StoreKey, value: Option<&[u8]>) -> io::Result<Self> {
        let loaded = match key {
            StoreKey::Entry(directory, name) => value
                .map(Versioned::decode)
                .transpose()
                .map(|node| Self::Entry(*directory, name.clone(), node)),
            StoreKey::Inode(id) => {
                value.map(Versioned::decode).transpose().map(|inode| Self::Inode(*id, inode))
            }
            StoreKey::Stripe(id) => {
                value.map(Versioned::decode).transpose().map(|stripe| Self::Stripe(*id, stripe))
            }
            StoreKey::FileLocks(_)
            | StoreKey::Queue(_)
            | StoreKey::Session(_)
            | StoreKey::ShardState => {
                return Err(create_decode_error(&key.encode(), "not a cached key"));
            }
        };
        loaded.map_err(|error| create_decode_error(&key.encode(), error))
    }
}

#[derive(Default)]
pub(crate) struct Cache {
    active: Generation,
    /// Newest first.
    frozen: VecDeque<Arc<Generation>>,
    /// The store may not hold the dirty slots of the newest frozen generation yet.
    has_unwritten_generation: bool,
    active_dirty_entries: DirtyEntries,
    /// Of the newest frozen generation.
    frozen_dirty_entries: DirtyEntries,
    /// Number of the active generation.
    generation_number: u64,
    pub(crate) history: History,
}

impl Cache {
    pub(crate) fn get_generation_number(&self) -> u64 {
        self.generation_number
    }

    pub(crate) fn get_active_bytes(&self) -> usize {
        self.active.byte_count
    }

    /// See `SlabMap::prefetch_key`.
    #[inline]
    pub(crate) fn prefetch_key<K: CacheKey>(
        &self,
        key: &impl Hash,
        stage: PrefetchStage,
    ) -> Option<&K::Value> {
        K::get_table(&self.active).prefetch_key(key, stage)?.value.as_ref()
    }

    fn insert_active<K: CacheKey>(&mut self, key: K, slot: Slot<K::Value>) -> usize {
        self.active.byte_count += SLOT_BYTES + slot.value.as_ref().map_or(0, K::get_heap_bytes);
        K::get_table_mut(&mut self.active).insert_new(key.to_owned_key(), slot)
    }

    /// Returns the index of `key` in the active generation, or the key to load from the store.
    #[inline]
    fn get_active_index<K: CacheKey>(&mut self, key: K) -> Result<usize, StoreKey> {
        key.find_index(&self.active).map_or_else(|| self.copy_frozen_slot(key), Ok)
    }

    /// Gives the slot at `index`, which is about to change, the current epoch.
    #[inline]
    fn advance_epoch<K: CacheKey>(&mut self, key: K, index: usize) {
        if K::IS_VERSIONED && K::get_table(&self.active)[index].epoch != self.history.epoch {
            self.keep_old_version(key, index);
        }
    }

    #[inline(never)]
    fn keep_old_version<K: CacheKey>(&mut self, key: K, index: usize) {
        let mut writes = std::mem::take(&mut self.active.history);
        let slot = &mut K::get_table_mut(&mut self.active)[index];
        let encode_key = || key.to_store_key().encode();
        let row_bytes =
            slot.get_versioned().map(|old| self.history.add_row(encode_key, old, &mut writes));
        slot.epoch = self.history.epoch;
        self.active.history = writes;
        self.active.byte_count += row_bytes.map_or(0, |it| SLOT_BYTES + it);
    }

    pub(crate) fn add_history_row<T: Serialize>(
        &mut self,
        encode_key: impl FnOnce() -> Vec<u8>,
        value: Versioned<&T>,
    ) {
        self.active.byte_count += self.history.add_row(encode_key, value, &mut self.active.history);
    }

    pub(crate) fn remove_history_row(&mut self, row: HistoryRow) {
        self.active.byte_count += SLOT_BYTES;
        self.history.remove_row(row, &mut self.active.history);
    }

    #[inline(never)]
    fn copy_frozen_slot<K: CacheKey>(&mut self, key: K) -> Result<usize, StoreKey> {
        let frozen_slot = self.frozen.iter().find_map(|generation| key.get_slot(generation));
        let Slot { value, epoch, .. } = frozen_slot.ok_or_else(|| key.to_store_key())?;
        let stored = value.clone().map(|value| Versioned { value, epoch: *epoch });
        Ok(self.insert_active(key, Slot::create_clean(stored)))
    }

    #[inline]
    pub(crate) fn get_value<K: CacheKey>(&mut self, key: K) -> Result<Option<&K::Value>, StoreKey> {
        let index = self.get_active_index(key)?;
        Ok(K::get_table(&self.active)[index].value.as_ref())
    }

    /// Returns the value of a key that a validated transaction changes, and marks it dirty.
    #[inline]
    pub(crate) fn get_value_mut<K: CacheKey>(&mut self, key: K) -> &mut K::Value {
        let index =
            self.get_active_index(key).unwrap_or_else(|key| panic!("{key:?} is not cached"));
        self.advance_epoch(key, index);
        let slot = &mut K::get_table_mut(&mut self.active)[index];
        slot.is_dirty = true;
        slot.value.as_mut().unwrap_or_else(|| panic!("{:?} is absent", key.to_store_key()))
    }

    /// Like [`Self::get_value_mut`], for a field that snapshots do not show. The key may be absent.
    pub(crate) fn get_unversioned_mut<K: CacheKey>(&mut self, key: K) -> Option<&mut K::Value> {
        let index =
            self.get_active_index(key).unwrap_or_else(|key| panic!("{key:?} is not cached"));
        let slot = &mut K::get_table_mut(&mut self.active)[index];
        slot.is_dirty |= slot.value.is_some();
        slot.value.as_mut()
    }

    /// Returns `None` if the store has the current value of `key`. It caches nothing.
    #[inline]
    pub(crate) fn find_unwritten_value<K: CacheKey>(&self, key: K) -> Option<Option<&K::Value>> {
        let unwritten = self.frozen.front().filter(|_| self.has_unwritten_generation);
        let slot = key.get_slot(&self.active).or_else(|| key.get_slot(unwritten?));
        slot.map(|slot| slot.value.as_ref())
    }

    /// Sets or removes a key. `is_present` says whether it exists now. A key that exists and that
    /// snapshots hold must be in the active generation.
    #[inline]
    pub(crate) fn put_value<K: CacheKey>(
        &mut self,
        key: K,
        value: Option<K::Value>,
        is_present: bool,
    ) {
        let index = key.find_index(&self.active).unwrap_or_else(|| {
            self.insert_active(key, Slot { was_present: is_present, ..Slot::create_clean(None) })
        });
        self.advance_epoch(key, index);
        let table = K::get_table_mut(&mut self.active);
        let slot = &mut table[index];
        // A damaged store hides keys, which may return. So their removal must reach it.
        slot.was_present |= is_present && slot.value.is_none();
        if !slot.is_dirty
            && let Some(directory) = key.get_parent()
        {
            self.active_dirty_entries.ungrouped.push((directory, index as u32));
        }
        let old_bytes = slot.value.as_ref().map_or(0, K::get_heap_bytes);
        let new_bytes = if value.is_none() && !slot.was_present {
            table.remove_by_index(index);
            0
        } else {
            slot.value = value;
            slot.is_dirty = true;
            SLOT_BYTES + slot.value.as_ref().map_or(0, K::get_heap_bytes)
        };
        self.active.byte_count =
            (self.active.byte_count + new_bytes).saturating_sub(SLOT_BYTES + old_bytes);
    }

    /// Adds a value that was read from the store after generation `generation_number` began.
    pub(crate) fn insert_loaded(&mut self, loaded: LoadedValue, generation_number: u64) {
        // A change since the read is visible only while its generation is in memory.
        let Some(newer_frozen_count) = usize::try_from(self.generation_number - generation_number)
            .ok()
            .filter(|&count| count <= self.frozen.len())
        else {
            return;
        };
        match loaded {
            LoadedValue::Entry(directory, name, node) => {
                self.insert_if_missing(EntryKey(directory, &name), node, newer_frozen_count);
            }
            LoadedValue::Inode(id, inode) => {
                self.insert_if_missing(InodeKey(id), inode, newer_frozen_count)
            }
            LoadedValue::Stripe(id, stripe) => {
                self.insert_if_missing(StripeKey(id), stripe, newer_frozen_count)
            }
        }
    }

    fn insert_if_missing<K: CacheKey>(
        &mut self,
        key: K,
        value: Option<Versioned<K::Value>>,
        frozen_count: usize,
    ) {
        let is_frozen = self
            .frozen
            .iter()
            .take(frozen_count)
            .any(|generation| key.get_slot(generation).is_some());
        if !is_frozen && key.get_slot(&self.active).is_none() {
            self.insert_active(key, Slot::create_clean(value));
        }
    }

    /// Returns the entries of `directory` that the store may lack, oldest first.
    pub(crate) fn copy_unwritten_entries(
        &mut self,
        directory: InodeId,
    ) -> Vec<(Name, Option<Node>)> {
        let mut entries = Vec::new();
        if let Some(unwritten) = self.frozen.front().filter(|_| self.has_unwritten_generation) {
            self.frozen_dirty_entries.copy_entries(unwritten, directory, &mut entries);
        }
        self.active_dirty_entries.copy_entries(&self.active, directory, &mut entries);
        entries
    }

    /// Returns the changes of the queue that the store may lack, oldest first.
    pub(crate) fn copy_unwritten_queue_entries(&self) -> Vec<(InodeId, Option<QueueReason>)> {
        let unwritten = self.frozen.iter().take(self.has_unwritten_generation.into());
        let generations = unwritten.map(Arc::as_ref).chain([&self.active]);
        let slots = generations.flat_map(|generation| generation.queue.iter());
        slots.map(|(inode, slot)| (*inode, slot.value)).collect()
    }

    /// Freezes the active generation, and returns it with the evicted ones.
    pub(crate) fn freeze_generation(
        &mut self,
        limits: CacheLimits,
    ) -> (Arc<Generation>, Vec<Arc<Generation>>) {
        assert!(!self.has_unwritten_generation, "one checkpoint is written at a time");
        let next = self.active.create_successor();
        let generation = Arc::new(std::mem::replace(&mut self.active, next));
        self.frozen.push_front(generation.clone());
        self.has_unwritten_generation = true;
        self.frozen_dirty_entries = std::mem::take(&mut self.active_dirty_entries);
        self.generation_number += 1;

        let mut byte_count = 0;
        let retained =
            self.frozen.iter().take(limits.frozen_generation_count).take_while(|generation| {
                byte_count += generation.byte_count;
                byte_count <= limits.frozen_bytes
            });
        let retained_count = retained.count().max(1);
        (generation, self.frozen.drain(retained_count..).collect())
    }

    pub(crate) fn mark_generation_written(&mut self) {
        self.has_unwritten_generation = false;
    }
}
