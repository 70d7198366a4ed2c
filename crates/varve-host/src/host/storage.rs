//! The driver's calls for the disk: the update log, jobs on stores, and their failures.

use varve_core::{FatalError, StoreRequest, StoreResult};
use varve_proto::{LogPosition, ShardId};

use super::{Host, HostError};
use crate::context::Context;
use crate::shard::Input;
use crate::{Job, JobResult, Leadership, Notice, StoreId};

/// How often per `HostSettings::pinned_log_bytes` the log is searched for segments to release.
const TRIM_CHECK_COUNT: u64 = 8;

impl Host {
    pub(super) fn start_store_work(&mut self) {
        self.stores.start_due_work(|shard| self.shards.0.contains_key(&shard), &mut self.context);
    }

    pub(super) fn handle_shard_failure(&mut self, shard: ShardId, error: FatalError) {
        if self.get_replicator().is_active() {
            self.stores.invalidate_store(shard, &error.to_string(), &mut self.context);
            self.apply_effects();
        } else {
            self.fatal_error = Some(HostError::OldDisk(error));
        }
    }

    pub(super) fn submit_store_request(&mut self, leadership: Leadership, request: StoreRequest) {
        let store = self.stores.get_store(leadership.shard);
        match request {
            StoreRequest::Checkpoint(checkpoint) => {
                store.write_leader_checkpoint(leadership, checkpoint, &mut self.context);
            }
            request => self.context.jobs.push_back(Job::Request {
                leadership,
                store: store.get_id(),
                request,
            }),
        }
    }

    pub fn has_log_batch(&self) -> bool {
        self.context.logs.physical.has_batch()
    }

    /// Replaces the contents of `batch` with the pending entries. Once they are durable, the driver
    /// may trim the log below the returned position.
    pub fn take_log_batch(&mut self, batch: &mut Vec<u8>) -> LogPosition {
        let Context { logs, config, .. } = &mut self.context;
        let pinned_bytes = config.settings.pinned_log_bytes;
        if logs.physical.get_bytes_since_trim() >= pinned_bytes / TRIM_CHECK_COUNT {
            let bases =
                self.stores.iterate_stores().map(|(store, position)| (store.shard, position));
            logs.release_segments(&Vec::from_iter(bases), pinned_bytes);
        }
        logs.physical.take_batch(batch)
    }

    /// Reports that the physical log is durable through `position`.
    pub fn handle_log_durable(&mut self, position: LogPosition) {
        self.context.logs.handle_log_durable(position);
        self.stores.handle_log_durable(position, &mut self.context);
        self.apply_effects();
    }

    /// The driver starts jobs in this order.
    pub fn pop_job(&mut self) -> Option<Job> {
        self.context.jobs.pop_front()
    }

    pub fn handle_job_result(&mut self, result: JobResult) {
        match result {
            JobResult::ShardStarted { leadership, store } => {
                if let Some(store) = self.stores.find_store(store) {
                    store.finish_start();
                }
                let Some(led) = self.shards.find_leadership(leadership) else {
                    return self.context.jobs.push_back(Job::StopShard(leadership));
                };
                led.is_running = true;
                self.peers.add_local_shard(leadership, &mut self.shards, &mut self.context.queues);
            }
            JobResult::Read(leadership, result) => self.deliver_result(leadership, result),
            JobResult::CheckpointWritten { store, result, table } => {
                let Some(store) = self.stores.find_store(store) else { return };
                if let Some(owner) = store.finish_checkpoint(table, &mut self.context) {
                    self.deliver_result(owner, result.expect("a leader's checkpoint has a result"));
                }
            }
            JobResult::CopyRead { copy, chunk } => {
                self.stores.sender.handle_read(copy, chunk, &mut self.context);
            }
            JobResult::CopyWritten(store) => self.stores.receiver.finish_write(store.shard, true),
            JobResult::DiskFull(store) if self.stores.receiver.is_receiving(store) => {
                self.stores.receiver.finish_write(store.shard, false);
            }
            JobResult::DiskFull(store) => {
                if let Some(store) = self.stores.find_store(store) {
                    store.postpone_checkpoint(self.context.now);
                }
            }
            JobResult::DamageFound { store, cause, .. }
                if self.context.has_other_member(store.shard) =>
            {
                self.handle_failure(store, true, cause);
            }
            JobResult::DamageFound { store, cause, failed_read } => {
                self.context.jobs.push_back(Job::StopCompaction(store));
                self.context.notices.push_back(Notice::Error(cause));
                if let Some((leadership, result)) = failed_read {
                    self.deliver_result(leadership, result);
                }
            }
            JobResult::Failed { store, is_damage, cause } => {
                self.handle_failure(store, is_damage, cause)
            }
        }
    }

    #[inline]
    fn deliver_result(&mut self, leadership: Leadership, result: StoreResult) {
        if let Some(led) = self.shards.find_leadership(leadership) {
            led.input.push_message(Input::StoreResult(result));
        }
    }

    fn handle_failure(&mut self, id: StoreId, is_damage: bool, cause: String) {
        let is_led = self.shards.0.contains_key(&id.shard);
        match self.stores.find_store(id) {
            Some(store) if store.is_damaged() && !is_led => {}
            Some(_) if is_damage && self.context.has_other_member(id.shard) => {
                self.context.jobs.push_back(Job::QuarantineStore(id));
                self.stores.invalidate_store(id.shard, &cause, &mut self.context);
                self.apply_effects();
            }
            Some(_) => self.fatal_error = Some(HostError::Store(cause)),
            None => {
                // Otherwise the store has been deleted.
                if self.stores.receiver.is_receiving(id) {
                    self.fatal_error = Some(HostError::Store(cause));
                }
            }
        }
    }
}
