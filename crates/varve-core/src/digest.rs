//! A hash of a checkpoint's logical state, to compare replicas, or replayed with live state.

use std::io;
use std::ops::ControlFlow;

use serde::Serialize;
use varve_namespace::{Inode, StoreKey, StoreReader, Stripe, Versioned, create_decode_error};
use varve_proto::codec::{DecodeError, decode_next, encode_value};
use xxhash_rust::xxh3::Xxh3;

use crate::{CheckpointSummary, LogRecord, ShardState, StartError};

/// Hashes the namespace, its history, file locks, inode counts, usage, sessions and prepared transactions in `store`.
///
/// The result depends only on the log up to the checkpoint's position: not on earlier checkpoints'
/// positions, on hash table order, or on the disk format in which a value was last written.
pub fn compute_state_digest(store: &dyn StoreReader) -> Result<u64, StartError> {
    let mut hasher = Xxh3::new();
    let state = ShardState::read_from_store(store)?;
    let mut sessions = state.load_sessions(store)?;
    let (mut records, mut discarded_ranges) = (state.records.as_slice(), Vec::new());
    while !records.is_empty() {
        if let LogRecord::KeysDiscarded(record) = decode_next(&mut records)? {
            hash_value(&mut hasher, &record.file_locks);
            sessions.remove_sessions(&record.keys);
            discarded_ranges.push(record.keys);
        }
    }
    for (start, end) in StoreKey::list_namespace_ranges()
        .into_iter()
        .chain([StoreKey::get_file_lock_range(), StoreKey::get_history_range()])
    {
        let mut result: io::Result<()> = Ok(());
        store.scan_range(&start, &end, &mut |key, value| {
            if discarded_ranges.iter().any(|keys| *keys.start <= *key && *key < *keys.end) {
                return ControlFlow::Continue(());
            }
            result =
                hash_pair(&mut hasher, key, value).map_err(|error| create_decode_error(key, error));
            if result.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        result?;
    }
    let CheckpointSummary { mut prepared, mut usage, .. } =
        CheckpointSummary::read_from_store(store)?;
    usage.entries.sort_unstable_by_key(|(id, _)| *id);
    prepared.sort_unstable_by_key(|record| record.header.id);
    hash_value(&mut hasher, &(state.counts, state.incarnations, prepared, usage));
    hash_value(&mut hasher, &(sessions.get_last_id(), sessions.list_sorted_slots()));
    Ok(hasher.digest())
}

fn hash_pair(hasher: &mut Xxh3, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
    match StoreKey::decode(key) {
        Some(StoreKey::Inode(_)) => hash_value(hasher, &(key, Versioned::<Inode>::decode(value)?)),
        Some(StoreKey::Stripe(_)) => {
            hash_value(hasher, &(key, Versioned::<Stripe>::decode(value)?))
        }
        _ => hash_value(hasher, &(key, value)),
    }
    Ok(())
}

fn hash_value(hasher: &mut Xxh3, value: &impl Serialize) {
    hasher.update(&encode_value(value));
}
