//! The stores of new shards, and the copies that a forced recovery rejects.

use varve_core::create_initial_writes;
use varve_proto::{LeaderEpoch, ShardId, Timestamp};

use super::Host;
use crate::shard_logs::to_group;
use crate::{CopyWrites, Job, LogEntry, Notice, ReplicaBase, StoreId};

/// What a driver needs to save a replica outside the server's own log and stores.
pub struct RejectedCopy {
    pub store: StoreId,
    pub recovery_epoch: LeaderEpoch,
    /// The batches of a physical log that holds only this replica.
    pub log_batches: Vec<Vec<u8>>,
}

/// Entries are joined up to this size, because each batch costs an fsync.
const LOG_BATCH_BYTES: usize = 1 << 20;

impl Host {
    pub(super) fn create_empty_store(&mut self, shard: ShardId) {
        if self.context.logs.list_unreplicated().contains(&shard) {
            // The shard has a store, whose log the replicator is about to get.
            return self.context.logs.replicator.abort_copy(to_group(shard));
        }
        // An empty replica of the root would claim that the root is empty, so the store gets none.
        let mut writes = CopyWrites::default();
        for (key, value) in create_initial_writes(shard, 0, Timestamp::default()).iter() {
            writes.push_pair(key, value.expect("a new store has nothing to delete"));
        }
        let store = self.stores.rebuilds.allocate_store_id(shard);
        self.empty_stores.insert(store);
        self.context.jobs.push_back(Job::WriteCopy { store, writes });
    }

    pub(super) fn save_rejected_copy(&mut self, shard: ShardId, recovery_epoch: LeaderEpoch) {
        let store = self.stores.iterate_stores().find(|store| store.get_id().shard == shard);
        let logs = &mut self.context.logs;
        let Some(store) = store.filter(|store| store.get_point().epoch < recovery_epoch) else {
            return logs.replicator.finish_rejected_copy(to_group(shard), true);
        };
        let (store, point) = (store.get_id(), store.get_point());
        let base = Some(ReplicaBase { generation: store.generation, point });
        let (mut log_batches, mut log_batch) = (Vec::new(), Vec::new());
        LogEntry::Base { shard, base }.append_encoded(&mut log_batch);
        let orphaned = logs.orphaned.get(&shard).cloned();
        for batch in orphaned.unwrap_or_else(|| logs.get_batches(shard, point.position)) {
            if log_batch.len() >= LOG_BATCH_BYTES {
                log_batches.push(std::mem::take(&mut log_batch));
            }
            let (epoch, position, records) = (batch.epoch, batch.position, &batch.bytes[..]);
            LogEntry::Records { shard, epoch, position, records }.append_encoded(&mut log_batch);
        }
        log_batches.push(log_batch);
        let copy = RejectedCopy { store, recovery_epoch, log_batches };
        self.context.jobs.push_back(Job::SaveRejectedCopy(copy));
    }

    pub(super) fn finish_rejected_copy(&mut self, shard: ShardId, result: Result<String, String>) {
        self.context.logs.replicator.finish_rejected_copy(to_group(shard), result.is_ok());
        let subject = format!("the copy of shard {shard} that a recovery has rejected");
        self.context.notices.push_back(match result {
            Ok(location) => Notice::Warning(format!("saved {subject} in {location}")),
            Err(cause) => {
                Notice::Error(format!("cannot save {subject}, so it cannot rejoin: {cause}"))
            }
        });
    }
}
