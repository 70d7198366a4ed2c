//! A server's disk: the production log on simulated storage, and an in-memory store.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::rc::Rc;

use varve_core::{ScanVisitor, StoreReader, WriteBatch, create_initial_writes};
use varve_log::{LogHeader, SimulatedStorage, format_log};
use varve_proto::{ServerId, Timestamp};

use crate::config::ClusterConfig;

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
    pub store: MemoryStore,
}

impl Disk {
    /// Returns a newly formatted disk for `server`.
    pub fn format_disk(server: ServerId, config: &ClusterConfig, time: Timestamp) -> Self {
        let log = SimulatedStorage::default();
        let header = LogHeader {
            log_id: server.0.into(),
            segment_bytes: config.segment_bytes,
            block_bytes: 64,
        };
        format_log(&log, &header, 1).expect("an empty simulated disk can be formatted");
        let mut store = MemoryStore::default();
        store.apply_writes(&create_initial_writes(server, config.server_count, time));
        Self { log, store }
    }

    /// Returns an independent copy, such as a backup.
    pub fn copy_disk(&self) -> Self {
        Self { log: self.log.copy_disk(), store: self.store.clone() }
    }
}
