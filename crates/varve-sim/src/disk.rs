//! A server's disk: the production log on simulated storage, and an in-memory store.

mod store;

use std::collections::BTreeMap;

use varve_core::create_initial_writes;
use varve_host::{RetainedTable, StoreId};
use varve_log::{LogHeader, LogStart, SimulatedStorage, format_log};
use varve_proto::{
    AccessList, LogPosition, MIN_ACTIVE_VERSION, MetadataServerId, ShardId, StoreGeneration,
    Timestamp,
};

pub use self::store::MemoryStore;
use crate::config::ClusterConfig;

pub(crate) const BLOCK_BYTES: u32 = 64;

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
    pub retained_tables: BTreeMap<RetainedTable, Vec<u8>>,
    pub access_list: AccessList,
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
            store.apply_writes(&create_initial_writes(
                shard,
                config.get_initial_server_count(),
                time,
            ));
            (StoreId { shard, generation: StoreGeneration(0) }, store)
        };
        let shards =
            (server.0..config.get_formatted_shard_count() as u8).step_by(config.server_count);
        let other_stores = shards.skip(1).map(ShardId).map(create_store).collect();
        let (store_id, store) = create_store(server.to_unreplicated_shard());
        let is_finalized = config.active_version > MIN_ACTIVE_VERSION;
        let finalized_version = if is_finalized { config.active_version } else { 0 };
        Self {
            log,
            store,
            store_id: Some(store_id),
            other_stores,
            retained_tables: BTreeMap::new(),
            access_list: AccessList { finalized_version, ..AccessList::default() },
        }
    }

    /// Returns an independent copy, such as a backup.
    pub fn copy_disk(&self) -> Self {
        Self {
            log: self.log.copy_disk(),
            store: self.store.clone(),
            store_id: self.store_id,
            access_list: self.access_list.clone(),
            other_stores: self.other_stores.clone(),
            retained_tables: self.retained_tables.clone(),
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
