//! Restores the state machine from the checkpoint and the update log.
//!
//! Replay is sequential, and reads each key that it modifies from the store. With a cold cache,
//! those reads would dominate the restart, so other threads fetch the keys ahead of it.

use std::collections::hash_map::Entry;
use std::sync::mpsc::sync_channel;
use std::time::Instant;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use varve_core::{Config, Replay, Server, ServerState, Settings};
use varve_log::{DirectoryStorage, LogError, LogWriter};
use varve_namespace::{LoadedValue, StoreKey};
use varve_proto::ServerId;

use crate::directory::ServerDirectory;
use crate::server::ServerOptions;
use crate::store::Store;
use crate::system::{generate_random_number, read_clocks};

/// The threads mostly wait for the disk, so their count is its queue depth.
const PREFETCH_THREAD_COUNT: usize = 16;
/// Log batches are joined into chunks of at least this size.
const CHUNK_BYTES: usize = 128 << 10;

/// Returns the state machine, and the log at its end.
pub(crate) fn recover_state(
    options: &ServerOptions,
    directory: &ServerDirectory,
    store: &Store,
) -> Result<(Server, LogWriter<DirectoryStorage>)> {
    let start_time = Instant::now();
    let state = ServerState::read_from_store(store).context("cannot load the checkpoint")?;
    let log_directory = &directory.log_directory;
    let describe_failure = || format!("cannot replay the update log {log_directory:?}");
    // The first chunk holds the checkpoint's unsettled transactions, and the others the log.
    let mut chunks = vec![state.records, Vec::new()];
    let log = LogWriter::open(DirectoryStorage::new(log_directory), state.position, |records| {
        match chunks.last_mut().filter(|chunk| chunk.len() < CHUNK_BYTES) {
            Some(chunk) => chunk.extend_from_slice(records),
            None => chunks.push(records.to_vec()),
        }
        Ok::<_, LogError>(())
    })
    .with_context(describe_failure)?;
    let read_time = start_time.elapsed();

    let config = Config {
        server: options.server,
        server_count: options.config.metadata_servers.len(),
        settings: Settings { root_squash: options.config.root_squash, ..options.settings.clone() },
    };
    let server = replay_chunks(config, store, &chunks).with_context(describe_failure)?;
    tracing::info!(
        server = %options.server,
        replayed_bytes = log.get_position().0 - state.position.0,
        read_milliseconds = read_time.as_millis(),
        total_milliseconds = start_time.elapsed().as_millis(),
        "replayed the update log"
    );
    Ok((server, log))
}

fn replay_chunks(config: Config, store: &Store, chunks: &[Vec<u8>]) -> Result<Server> {
    let (senders, receivers): (Vec<_>, Vec<_>) = chunks.iter().map(|_| sync_channel(1)).unzip();
    let jobs = Mutex::new(chunks.iter().zip(senders).enumerate());
    let prefetcher = Prefetcher { server: config.server, store, first_uses: Mutex::default() };
    std::thread::scope(|scope| {
        for _ in 0..PREFETCH_THREAD_COUNT.min(chunks.len()) {
            scope.spawn(|| {
                while let Some((index, (chunk, sender))) = { jobs.lock().next() } {
                    let _ = sender.send(prefetcher.fetch_values(index, chunk));
                }
            });
        }
        let mut replay = Replay::load_checkpoint(config, store)?;
        for (index, (chunk, receiver)) in chunks.iter().zip(&receivers).enumerate() {
            replay.insert_values(receiver.recv().unwrap_or_default());
            if index > 0 {
                replay.apply_records(chunk, store)?;
            }
        }
        Ok(replay.start_server(read_clocks(), generate_random_number()?, store)?)
    })
}

struct Prefetcher<'a> {
    server: ServerId,
    store: &'a Store,
    /// For each key, the lowest index of a chunk that is known to fetch or create it.
    first_uses: Mutex<FxHashMap<StoreKey, usize>>,
}

impl Prefetcher<'_> {
    /// Returns the values of the keys that the chunk reads and no earlier one is known to use.
    fn fetch_values(&self, index: usize, chunk: &[u8]) -> Vec<LoadedValue> {
        let mut uses = FxHashMap::default();
        Replay::visit_keys(self.server, chunk, |key, is_read| {
            uses.entry(key).or_insert(is_read);
        });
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
        let pairs = keys.iter().zip(values);
        pairs
            .filter_map(|(key, value)| LoadedValue::decode(key, value.ok()?.as_deref()).ok())
            .collect()
    }
}
