//! A server's disk: the production log on simulated storage, and an in-memory store.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::rc::Rc;

use varve_core::{ScanVisitor, StoreReader, WriteBatch, create_initial_writes};
use varve_host::StoreId;
use varve_log::{LogHeader, LogStart, SimulatedStorage, format_log};
use varve_proto::{LogPosition, MetadataServerId, ShardId, StoreGeneration, Timestamp};
use varve_txn::coverage::record_mark;

use crate::config::ClusterConfig;

pub(crate) const BLOCK_BYTES: u32 = 64;

/// An ordered store whose writes are atomic and durable. A clone is a snapshot.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct MemoryStore {
    values: Rc<BTreeMap<Vec<u8>, Vec<u8>>>,
    /// Reads of the keys with this first byte fail, as they do after a checksum mismatch.
    damaged_prefix: Option<u8>,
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

    pub(crate) fn damage_keys(&mut self, prefix: u8) {
        self.damaged_prefix = Some(prefix);
    }

    /// Returns a snapshot in which every key is readable.
    pub(crate) fn without_damage(&self) -> Self {
        Self { damaged_prefix: None, ..self.clone() }
    }

    fn check_key(&self, key: &[u8]) -> io::Result<()> {
        if key.first() == self.damaged_prefix.as_ref() {
            record_mark("store_damage_found");
            return Err(io::Error::new(io::ErrorKind::InvalidData, "simulated checksum mismatch"));
        }
        Ok(())
    }

    /// Returns the bytes of all keys and values.
    pub fn count_bytes(&self) -> usize {
        self.values.iter().map(|(key, value)| key.len() + value.len()).sum()
    }
}

impl StoreReader for MemoryStore {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.check_key(key)?;
        Ok(self.values.get(key).cloned())
    }

    fn scan_range(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> io::Result<()> {
        let entries = self.values.range::<[u8], _>((Bound::Included(start), Bound::Unbounded));
        for (key, value) in entries.take_while(|(key, _)| key.as_slice() < end) {
            self.check_key(key)?;
            if visit(key, value).is_break() {
                break;
            }
        }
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
    /// The store that the format created, and its ID until it is deleted.
    pub store: MemoryStore,
    pub store_id: Option<StoreId>,
    pub other_stores: BTreeMap<StoreId, MemoryStore>,
}

impl Disk {
    /// Returns a newly formatted disk for `server`.
    pub fn format_disk(server: MetadataServerId, config: &ClusterConfig, time: Timestamp) -> Self {
        let log = SimulatedStorage::default();
        let header = LogHeader {
            log_id: server.0.into(),
            segment_bytes: config.segment_bytes,
            block_bytes: BLOCK_BYTES,
        };
        format_log(&log, &header, 1).expect("an empty simulated disk can be formatted");
        LogStart::create_file(&log, LogPosition(0)).expect("the disk has space");
        let create_store = |shard| {
            let mut store = MemoryStore::default();
            store.apply_writes(&create_initial_writes(shard, config.server_count, time));
            (StoreId { shard, generation: StoreGeneration(0) }, store)
        };
        let shards = (server.0..config.get_shard_count() as u8).step_by(config.server_count);
        let other_stores = shards.skip(1).map(ShardId).map(create_store).collect();
        let (store_id, store) = create_store(server.to_unreplicated_shard());
        Self { log, store, store_id: Some(store_id), other_stores }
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
        self.other_stores.keys().copied().chain(self.store_id).collect()
    }

    pub fn find_store(&self, id: StoreId) -> Option<&MemoryStore> {
        if Some(id) == self.store_id { Some(&self.store) } else { self.other_stores.get(&id) }
    }

    pub(crate) fn delete_store(&mut self, id: StoreId) {
        self.other_stores.remove(&id);
        if self.store_id.take_if(|own| *own == id).is_some() {
            self.store = MemoryStore::default();
        }
    }

    pub(crate) fn find_store_mut(&mut self, id: StoreId) -> Option<&mut MemoryStore> {
        if Some(id) == self.store_id {
            Some(&mut self.store)
        } else {
            self.other_stores.get_mut(&id)
        }
    }
}
