//! The stores of new shards, the start after a forced recovery, and the copies that it rejects.

use varve_core::{Rollback, ShardStateMachine, create_initial_writes};
use varve_proto::{LeaderEpoch, ShardId, Timestamp};

use super::Host;
use crate::shard_logs::to_group;
use crate::{CopyWrites, Job, Leadership, LogEntry, LogReplay, Notice, ReplicaBase, StoreId};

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
    /// Returns the store and the whole log of this server's replica of `shard`, for a read-only replay.
    pub fn read_replica_log(&self, shard: ShardId) -> Option<(StoreId, Box<LogReplay>)> {
        let store = self.stores.iterate_stores().find(|store| store.get_id().shard == shard)?;
        self.context.logs.get_end(shard)?;
        Some((store.get_id(), store.create_inspection(&self.context)))
    }

    /// Makes a forced recovery of `shard` in its next epoch call [`ShardStateMachine::log_rollback`].
    pub fn prepare_rollback(&mut self, shard: ShardId, rollback: Rollback) {
        if let Some(entry) = self.context.find_entry(shard) {
            self.rollbacks.insert(shard, (entry.epoch.get_next(), rollback));
        }
    }

    /// Applies the prepared rollback to a shard that a forced recovery starts. A shard that may need one
    /// which this server does not have, as after a restart, awaits another recovery.
    pub(super) fn continue_recovery(&mut self, leadership: Leadership) {
        let Leadership { shard, epoch } = leadership;
        let rollback = self.rollbacks.remove(&shard);
        let Some(recovery_epoch) = self.context.find_entry(shard).map(|it| it.recovery_epoch)
        else {
            return;
        };
        let log_end = self.get_replicator().get_log_end(to_group(shard));
        match rollback {
            // The first batch of the recovered shard has the rollback.
            _ if log_end.is_none_or(|end| end.epoch >= recovery_epoch) => {}
            None if epoch == recovery_epoch => {}
            Some((rollback_epoch, rollback)) if [epoch, rollback_epoch] == [recovery_epoch; 2] => {
                let call = |server: &mut ShardStateMachine| server.log_rollback(rollback);
                self.call_server(leadership, Box::new(call));
            }
            _ => self.await_recovery(shard, "its recovery was interrupted".into()),
        }
    }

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
