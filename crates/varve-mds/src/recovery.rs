//! Reads the update log at a start, and replays a shard's records on its checkpoint.
//!
//! Replay is sequential, and reads each key that it modifies from the store. With a cold cache,
//! those reads would dominate the restart, so other threads fetch the keys ahead of it.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::sync_channel;

use anyhow::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use varve_core::{Replay, ShardState, StartError};
use varve_host::{CopyProgress, LogEntry, LogReplay, LogRestorer, RestoredLog, StoreSummary};
use varve_log::{
    DirectoryStorage, LogError, LogReader, LogStart, LogWriter, erase_unreadable_blocks,
};
use varve_namespace::{LoadedValue, StoreKey};
use varve_proto::{LogPosition, MetadataServerId, ShardId};
use varve_replica::decode_stored_map;

use crate::directory::BLOCK_BYTES;
use crate::panics::contain_job_panic;
use crate::store::{Database, Store};

/// The threads mostly wait for the disk, so their count is its queue depth.
const PREFETCH_THREAD_COUNT: usize = 16;
/// Log batches are joined into chunks of at least this size.
const CHUNK_BYTES: usize = 128 << 10;

/// The contents of a log, its writer and its start file.
type OpenedLog = (RestoredLog, LogWriter<DirectoryStorage>, LogStart<DirectoryStorage>);

/// With replicas, damage costs only the copies that had records in it. `replica_count` is from the
/// cluster file, which may be older than the map in the log.
pub(crate) fn open_log(
    server: MetadataServerId,
    replica_count: usize,
    log_directory: &Path,
    database: &Arc<Database>,
) -> Result<OpenedLog> {
    let storage = DirectoryStorage::new(log_directory);
    let error = match read_log(server, 1, storage.clone(), database) {
        Err(error) if replica_count > 1 => error,
        result => return result,
    };
    let logged_count = read_replica_count(server, log_directory)?;
    if logged_count == Some(1) {
        return Err(error.context("the cluster has no replicas, whatever the cluster file says"));
    }
    let result = read_log(server, replica_count, storage.clone(), database);
    match result {
        Err(error) if error.downcast_ref().is_some_and(LogError::is_unreadable_block) => {
            if logged_count.is_none() {
                return Err(error.context("no readable batch shows that the cluster has replicas"));
            }
            let block_count = erase_unreadable_blocks(&storage)?;
            tracing::error!(%error, "erased {block_count} unreadable blocks of the update log");
            read_log(server, replica_count, storage, database)
        }
        result => result,
    }
}

/// Returns the replica count of the latest readable cluster map in the log. Changes nothing.
pub(crate) fn read_replica_count(
    server: MetadataServerId,
    log_directory: &Path,
) -> Result<Option<usize>> {
    let storage = DirectoryStorage::new(log_directory).with_zeros_for_unreadable_blocks();
    // Released segments may have the only readable map.
    let mut reader = LogReader::open_damaged(&storage, LogPosition(0))?;
    let mut states = BTreeMap::new();
    while let Some(batch) = reader.read_intact_batch()? {
        let owner_shard = server.to_unreplicated_shard();
        for entry in LogEntry::decode_batch(owner_shard, batch.position, batch.records)? {
            if let LogEntry::State { key, value } = entry {
                states.insert(key, Bytes::copy_from_slice(value));
            }
        }
    }
    Ok(decode_stored_map(&mut states)?.map(|map| map.replica_count))
}

fn read_log(
    server: MetadataServerId,
    replica_count: usize,
    storage: DirectoryStorage,
    database: &Arc<Database>,
) -> Result<OpenedLog> {
    let start = LogStart::open(storage.clone())?;
    let mut restorer = LogRestorer::new(server, start.get_position(), BLOCK_BYTES as usize)
        .with_replica_count(replica_count);
    let mut end = start.get_position();
    let log = LogWriter::open_with_gaps(storage, start.get_durable_range(), |batch| {
        if batch.position != end && replica_count > 1 {
            tracing::error!(
                "the update log is damaged from position {} to {}",
                end.0,
                batch.position.0
            );
        }
        end.0 = batch.position.0 + batch.records.len() as u64;
        anyhow::Ok(restorer.add_batch(batch.position, batch.records)?)
    })?;
    let mut restored = restorer.match_stores(database.list_stores(), |store| {
        StoreSummary::read_from_store(&database.get_store(store))
    });
    restored.restore_copies(database.retained_tables.list_tables(), |store| {
        CopyProgress::read_from_store(&database.get_store(store))
    });
    Ok((restored, log, start))
}

pub(crate) fn replay_log(log: &LogReplay, store: &Store) -> Result<Replay, StartError> {
    // The first chunk holds the checkpoint's unsettled transactions, and the others the log.
    let unsettled = [Bytes::from(ShardState::read_from_store(store)?.records)];
    let mut chunks = vec![&unsettled[..]];
    let mut byte_count = 0;
    chunks.extend(log.batches.split_inclusive(|batch| {
        byte_count += batch.len();
        let is_full = byte_count >= CHUNK_BYTES;
        if is_full {
            byte_count = 0;
        }
        is_full
    }));
    let (senders, receivers): (Vec<_>, Vec<_>) = chunks.iter().map(|_| sync_channel(1)).unzip();
    let jobs = Mutex::new(chunks.iter().zip(senders).enumerate());
    let prefetcher = Prefetcher { shard: log.config.shard, store, first_uses: Mutex::default() };
    std::thread::scope(|scope| {
        for _ in 0..PREFETCH_THREAD_COUNT.min(chunks.len()) {
            scope.spawn(|| {
                while let Some((index, (chunk, sender))) = { jobs.lock().next() } {
                    let values = contain_job_panic(|| prefetcher.fetch_values(index, chunk));
                    let _ = sender.send(values.unwrap_or_default());
                }
            });
        }
        let mut replay = log.load_checkpoint(store)?;
        for (index, (chunk, receiver)) in chunks.iter().zip(&receivers).enumerate() {
            replay.insert_values(receiver.recv().unwrap_or_default());
            for records in chunk.iter().filter(|_| index > 0) {
                replay.apply_records(records, store)?;
            }
        }
        Ok(replay)
    })
}

struct Prefetcher<'a> {
    shard: ShardId,
    store: &'a Store,
    /// For each key, the lowest index of a chunk that is known to fetch or create it.
    first_uses: Mutex<FxHashMap<StoreKey, usize>>,
}

impl Prefetcher<'_> {
    /// Returns the values of the keys that the chunk reads and no earlier one is known to use.
    fn fetch_values(&self, index: usize, chunk: &[Bytes]) -> Vec<LoadedValue> {
        let mut uses = FxHashMap::default();
        for records in chunk {
            Replay::visit_keys(self.shard, records, |key, is_read| {
                uses.entry(key).or_insert(is_read);
            });
        }
        let mut keys = Vec::new();
        let mut first_uses = self.first_uses.lock();
        for (key, is_read) in uses {
            match first_uses.entry(key) {
                Entry::Occupied(entry) if *entry.get() < index => {}
                entry => {
                    keys.extend(is_read.then(|| entry.key().clone()));
                    entry.insert_entry(index);
                }
            }
        }
        drop(first_uses);
        let encoded_keys: Vec<_> = keys.iter().map(StoreKey::encode).collect();
        let values = self.store.get_values(encoded_keys.iter().map(Vec::as_slice));
        // Replay repeats a failed read, and reports the error if it needs the key.
        let pairs = keys.iter().zip(values.unwrap_or_default());
        pairs.filter_map(|(key, value)| LoadedValue::decode(key, value.as_deref()).ok()).collect()
    }
}
