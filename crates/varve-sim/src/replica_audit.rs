//! Checks that all replicas of a shard have one log and one sequence of checkpoints.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use varve_core::{ServerState, StoreReader};
use varve_host::LogReplay;
use varve_namespace::StoreKey;
use varve_proto::{LogPosition, ServerId};
use varve_replica::{GroupId, Replicator};
use xxhash_rust::xxh3::Xxh3;

use crate::disk::MemoryStore;

#[derive(Default)]
pub(crate) struct ReplicaAudit {
    /// Each shard's log, as far as some server has counted it as durable.
    logs: BTreeMap<ServerId, Vec<u8>>,
    /// The latest epoch in each of those logs.
    epochs: BTreeMap<ServerId, u64>,
    /// A hash of the namespace in each checkpoint that some replica has written.
    digests: BTreeMap<(ServerId, LogPosition), u64>,
}

impl ReplicaAudit {
    /// Returns the records of `shard` that `replicator` is the first to count as durable.
    pub(crate) fn take_new_records(&mut self, shard: ServerId, replicator: &Replicator) -> &[u8] {
        let group = GroupId(shard.0.into());
        let log = self.logs.entry(shard).or_default();
        let start = log.len();
        let end = replicator.get_durable_position(group);
        if end.0 > start as u64 {
            let batches = replicator.get_batches(group, LogPosition(start as u64));
            for batch in batches.iter().take_while(|batch| batch.position < end) {
                log.extend_from_slice(&batch.bytes);
                self.epochs.insert(shard, batch.epoch);
            }
            log.truncate(end.0 as usize);
        }
        &log[start..]
    }

    /// The leader of `epoch`, unless it has been deposed, must replay every durable record.
    pub(crate) fn check_replay(&self, epoch: u64, store: &MemoryStore, replay: &LogReplay) {
        let shard = replay.config.server;
        let Some(log) = self.logs.get(&shard).filter(|_| self.epochs.get(&shard) < Some(&epoch))
        else {
            return;
        };
        let Ok(state) = ServerState::read_from_store(store) else { return };
        assert!(
            replay.batches.concat().starts_with(&log[state.position.0 as usize..]),
            "the leader of shard {shard} in epoch {epoch} lacks durable records"
        );
    }

    pub(crate) fn check_checkpoint(&mut self, shard: ServerId, store: &MemoryStore) {
        let store = &store.without_damage();
        let position = ServerState::read_from_store(store).expect("it has a checkpoint").position;
        let mut hasher = Xxh3::new();
        let mut hash_pair = |key: &[u8], value: &[u8]| {
            hasher.update(key);
            hasher.update(value);
            ControlFlow::Continue(())
        };
        for (start, end) in StoreKey::list_namespace_ranges() {
            store.scan_range(&start, &end, &mut hash_pair).expect("the store is readable");
        }
        let digest = hasher.digest();
        let expected = *self.digests.entry((shard, position)).or_insert(digest);
        assert_eq!(digest, expected, "two replicas of shard {shard} differ at {position:?}");
    }
}
