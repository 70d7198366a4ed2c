//! A server's disk: the production log on simulated storage, and an in-memory store.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::rc::Rc;

use varve_core::{ScanVisitor, StoreReader, WriteBatch, create_initial_writes};
use varve_host::StoreId;
use varve_log::{LogHeader, LogStart, SimulatedStorage, format_log};
use varve_proto::{LogPosition, ServerId, Timestamp};

use crate::config::ClusterConfig;

pub(crate) const BLOCK_BYTES: u32 = 64;

/// An ordered store whose writes are atomic and durable. A clone is a snapshot.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct MemoryStore(Rc<BTreeMap<Vec<u8>, Vec<u8>>>);

impl MemoryStore {
    pub fn apply_writes(&mut self, writes: &WriteBatch) {
        let values = Rc::make_mut(&mut self.0);
        for (key, value) in writes.iter() {
            match value {
                Some(value) => values.insert(key.to_vec(), value.to_vec()),
                None => values.remove(key),
            };
        }
    }

    /// Returns the bytes of all keys and values.
    pub fn count_bytes(&self) -> usize {
        self.0.iter().map(|(key, value)| key.len() + value.len()).sum()
    }
}

impl StoreReader for MemoryStore {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.0.get(key).cloned())
    }

    fn scan_range(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> io::Result<()> {
        let entries = self.0.range::<[u8], _>((Bound::Included(start), Bound::Unbounded));
        let mut entries = entries.take_while(|(key, _)| key.as_slice() < end);
        let _ = entries.try_for_each(|(key, value)| visit(key, value));
        Ok(())
    }
}

/// How full a disk is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DiskSpace {
    Ample,
    BelowReserve,
    /// The log cannot add a segment either.
    Exhausted,
}

/// Everything that survives a server's process.
#[derive(Debug)]
pub struct Disk {
    pub log: SimulatedStorage,
    /// The store that the format created, and its ID.
    pub store: MemoryStore,
    pub store_id: StoreId,
    pub other_stores: BTreeMap<StoreId, MemoryStore>,
}

impl Disk {
    /// Returns a newly formatted disk for `server`.
    pub fn format_disk(server: ServerId, config: &ClusterConfig, time: Timestamp) -> Self {
        let log = SimulatedStorage::default();
        let header = LogHeader {
            log_id: server.0.into(),
            segment_bytes: config.segment_bytes,
            block_bytes: BLOCK_BYTES,
        };
        format_log(&log, &header, 1).expect("an empty simulated disk can be formatted");
        LogStart::create_file(&log, LogPosition(0)).expect("the disk has space");
        let mut store = MemoryStore::default();
        store.apply_writes(&create_initial_writes(server, config.server_count, time));
        let store_id = StoreId { shard: server, generation: 0 };
        Self { log, store, store_id, other_stores: BTreeMap::new() }
    }

    /// Returns an independent copy, such as a backup.
    pub fn copy_disk(&self) -> Self {
        Self {
            log: self.log.copy_disk(),
            store: self.store.clone(),
            store_id: self.store_id,
            other_stores: self.other_stores.clone(),
        }
    }

    pub fn list_stores(&self) -> Vec<StoreId> {
        self.other_stores.keys().copied().chain([self.store_id]).collect()
    }

    pub fn find_store(&self, id: StoreId) -> Option<&MemoryStore> {
        if id == self.store_id { Some(&self.store) } else { self.other_stores.get(&id) }
    }

    pub(crate) fn find_store_mut(&mut self, id: StoreId) -> Option<&mut MemoryStore> {
        if id == self.store_id { Some(&mut self.store) } else { self.other_stores.get_mut(&id) }
    }
}
