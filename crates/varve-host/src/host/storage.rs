//! The driver's calls for the disk: the update log, jobs on stores, and their failures.

use std::time::Duration;

use bytes::Bytes;
use varve_core::{FatalError, LogRecord, ShardStateMachine, StoreRequest, StoreResult};
use varve_proto::codec::encode_value;
use varve_proto::{LogPosition, MIN_ACTIVE_VERSION, MetadataServerId, MonotonicTime, ShardId};
use varve_replica::{Batch, SegmentId};
use varve_txn::coverage::record_mark;

use super::{Host, HostError};
use crate::scrub::VerificationCause;
use crate::shard::Input;
use crate::shard_logs::to_group;
use crate::{
    ArchiveJob, CopyRequest, Job, JobResult, Leadership, Notice, StoreId, TransferMessage,
    WriteFailure,
};

/// How often per `HostSettings::pinned_log_bytes` the log is searched for segments to release.
const TRIM_CHECK_COUNT: u64 = 8;
/// Replaces `HostSettings::pinned_log_bytes` while the log may get no further segment. It is below
/// the size of the spare one, so that removals and votes find room in the existing segments.
const FULL_DISK_PINNED_LOG_BYTES: u64 = 2 << 20;

impl Host {
    pub(super) fn start_store_work(&mut self) {
        let Self { stores, storage_monitor, shards, context, .. } = self;
        storage_monitor.run_due_check(stores, shards, context);
        for shard in stores.start_due_work(|shard| shards.0.contains_key(&shard), context) {
            storage_monitor.suspensions.end_suspension(shard, context.now);
            storage_monitor.request_check();
        }
    }

    pub(super) fn handle_transfer_message(
        &mut self,
        peer: MetadataServerId,
        message: TransferMessage,
    ) {
        if let TransferMessage::ShardPanicked { shard, request_digest } = message {
            return self.record_panic(shard, request_digest);
        }
        // A follower's own checkpoint may be ahead of the leader's, and an idle leader writes none.
        if let TransferMessage::CopyRequest { target, request } = &message
            && let CopyRequest::Open { min_position, .. } = *request
            && let Some(led) = self.shards.find_shard(target.shard)
            && self.stores.get_store(target.shard).get_point().position < min_position
        {
            led.input.push_message(Input::Call(Box::new(ShardStateMachine::request_checkpoint)));
        }
        self.stores.handle_message(peer, message, &mut self.context);
    }

    pub(super) fn push_archive_job(&mut self, id: SegmentId, job: ArchiveJob) {
        self.context.jobs.push_back(Job::Archive(id, job));
    }

    pub(super) fn get_store_deadline(&self) -> MonotonicTime {
        self.storage_monitor.get_next_deadline().min(self.stores.sender.get_next_deadline())
    }

    /// Returns the store of each replica, with the position of its checkpoint.
    pub fn iterate_stores(&self) -> impl Iterator<Item = (StoreId, LogPosition)> {
        self.stores.iterate_stores().map(|store| store.get_checkpoint())
    }

    pub(super) fn handle_shard_failure(&mut self, shard: ShardId, error: FatalError) {
        // All members have the same log, and a conflicting outcome may be the other shard's fault.
        let is_log_old = !matches!(error, FatalError::ConflictingOutcome { .. });
        if !self.get_replicator().is_active() {
            self.fatal_error = Some(HostError::OldDisk(error));
        } else if is_log_old && !self.context.has_other_member(shard) {
            self.stores.invalidate_store(shard, &error.to_string(), &mut self.context);
            self.apply_effects();
        } else if is_log_old {
            self.await_recovery(shard, error.to_string());
        } else {
            self.suspend_shard(shard, error.to_string());
        }
    }

    pub(super) fn await_recovery(&mut self, shard: ShardId, cause: String) {
        self.storage_monitor.suspensions.mark_outdated(shard, &self.context);
        let text = format!("shard {shard} lacks changes, and awaits `varve recover`");
        self.context.notices.push_back(Notice::Error(text));
        self.suspend_shard(shard, cause);
    }

    /// Stops a shard whose state machine has failed. The server and its copy are unaffected, unless
    /// the cluster has no replicas, in which case the server has no other shard.
    fn suspend_shard(&mut self, shard: ShardId, cause: String) {
        if !self.get_replicator().is_active() {
            self.fatal_error = Some(HostError::Store(cause));
            return;
        }
        record_mark("shard_suspended");
        let duration = self.storage_monitor.suspensions.suspend_shard(shard, &mut self.context);
        self.context.notices.push_back(Notice::Error(format!(
            "shard {shard} has failed, and this server will not lead it for {duration:?}: {cause}"
        )));
        self.stop_leading(shard);
        self.storage_monitor.request_check();
        self.apply_effects();
    }

    pub(super) fn submit_store_request(&mut self, leadership: Leadership, request: StoreRequest) {
        let shard = leadership.shard;
        match request {
            StoreRequest::Checkpoint(checkpoint) => {
                let demands = self.stores.sender.get_demands(shard);
                let store = self.stores.get_store(shard);
                store.write_leader_checkpoint(leadership, checkpoint, demands, &mut self.context);
            }
            request => {
                let store = self.stores.get_store(shard).get_id();
                self.context.jobs.push_back(Job::Request { leadership, store, request });
            }
        }
    }

    pub fn get_durable_position(&self, shard: ShardId) -> LogPosition {
        self.context.logs.get_durable_position(shard)
    }

    /// Returns the log of `shard` from `start` on, which must not be below its store's checkpoint.
    pub fn get_batches(&self, shard: ShardId, start: LogPosition) -> Vec<Batch> {
        self.context.logs.get_batches(shard, start)
    }

    pub fn has_log_batch(&self) -> bool {
        self.context.logs.physical.has_batch() || self.is_log_rewrite_due()
    }

    /// Returns whether the driver must store the result of the next [`Self::take_log_batch`] as the
    /// log's start, even if that releases no segment.
    pub fn is_log_rewrite_due(&self) -> bool {
        self.context.logs.is_rewrite_due
    }

    /// Returns whether the next batch makes records of an only copy count as durable. The driver must
    /// then store its end outside the log, because one run of bad blocks can erase both batches.
    pub fn confirms_only_copy(&self) -> bool {
        self.context.logs.physical.get_taken_records_position().is_some()
            && self.context.has_only_copy()
    }

    /// Replaces the contents of `batch` with the pending entries. Once they are durable, the driver
    /// may trim the log below the returned position.
    pub fn take_log_batch(&mut self, batch: &mut Vec<u8>) -> LogPosition {
        let is_disk_exhausted = self.context.is_disk_exhausted();
        let max_bytes = if is_disk_exhausted { FULL_DISK_PINNED_LOG_BYTES } else { u64::MAX };
        let pinned_bytes = self.context.config.settings.pinned_log_bytes.min(max_bytes);
        if self.is_log_rewrite_due()
            || self.context.logs.physical.get_bytes_since_trim() >= pinned_bytes / TRIM_CHECK_COUNT
        {
            let bases =
                Vec::from_iter(self.iterate_stores().map(|(it, position)| (it.shard, position)));
            self.context.logs.release_segments(&bases, pinned_bytes, is_disk_exhausted);
        }
        self.context.logs.physical.take_batch(batch)
    }

    /// Reports that the physical log is durable through `position`.
    /// `sync_duration` is the time that the batch took on the disk, without any wait for the driver.
    pub fn handle_log_durable(&mut self, mut position: LogPosition, sync_duration: Duration) {
        // A start cuts off a damaged last batch, so an only copy counts records once another follows.
        if let Some(batch_start) = self.context.logs.physical.get_taken_records_position()
            && self.context.has_only_copy()
        {
            position = batch_start;
            self.context.logs.physical.confirm_last_batch();
        }
        self.context.logs.handle_log_durable(position, sync_duration);
        self.stores.obsolete_stores.set_durable_position(position);
        self.apply_effects();
    }

    /// The driver starts jobs in this order.
    pub fn pop_job(&mut self) -> Option<Job> {
        self.context.jobs.pop_front()
    }

    pub fn handle_job_result(&mut self, result: JobResult) {
        let Self { stores, storage_monitor, context, .. } = self;
        match result {
            JobResult::ShardStarted { leadership, store } => self.finish_start(leadership, store),
            JobResult::StartFailed { leadership, store, is_damage, cause } => {
                stores.find_store(store).into_iter().for_each(|store| store.finish_start());
                if is_damage {
                    stores.record_damage(store, &cause, context);
                }
                let is_current = self.shards.find_leadership(leadership).is_some();
                let store = stores.find_store(store).filter(|_| is_current);
                if store.is_some_and(|store| store.retry_start(leadership, context)) {
                    // The log becomes durable only with a record of this epoch. This one has no effect.
                    let record = encode_value(&LogRecord::ActiveVersion(MIN_ACTIVE_VERSION));
                    context.logs.append_records(leadership, &record);
                    self.apply_effects();
                } else {
                    self.handle_job_result(JobResult::ShardFailed { leadership, cause });
                }
            }
            JobResult::ShardFailed { leadership, cause } => {
                if self.shards.find_leadership(leadership).is_some() {
                    self.suspend_shard(leadership.shard, cause);
                }
            }
            JobResult::Read(leadership, result) => self.deliver_result(leadership, result),
            JobResult::ReadFailed { leadership, store, result, damage } => {
                damage.into_iter().for_each(|cause| stores.record_damage(store, &cause, context));
                storage_monitor.add_failed_read(leadership, result);
            }
            JobResult::Written { store, result, table } => self.finish_write(store, result, table),
            JobResult::WriteFailed { store, failure } => self.handle_write_failure(store, failure),
            JobResult::CopyRead { copy, store, chunk } => {
                if let Some(cause) = chunk.get_damage() {
                    stores.record_damage(store, cause, context);
                }
                stores.sender.handle_chunk(copy, chunk, context);
            }
            JobResult::TableRead { copy, table, contents } => {
                stores.sender.handle_table(copy, table, contents, context)
            }
            JobResult::SegmentRead(id, batches) => {
                record_mark("archived_log_read");
                self.update_replicator(|replicator| replicator.handle_segment(id, batches));
            }
            JobResult::Scrubbed { store, result } => {
                if let Err(cause) = &result {
                    record_mark("scrub_found_damage");
                    if let Some(led) = self.shards.find_shard(store.shard) {
                        led.input.push_message(Input::Call(Box::new(
                            ShardStateMachine::count_damaged_read,
                        )));
                    }
                    stores.record_damage(store, cause, context);
                }
                let is_readable = result.is_ok();
                if let Some(verification) =
                    storage_monitor.scrubber.finish_read(result.ok().flatten(), context)
                    && let Some(store) =
                        stores.find_store(verification.store).filter(|_| is_readable)
                {
                    match verification.cause {
                        VerificationCause::Entry(version) => {
                            store.health.verified_version = Some(version)
                        }
                        VerificationCause::Request(id) => store.health.verified_request = Some(id),
                    }
                }
            }
            JobResult::SummaryRead(store, summary) => {
                stores.find_store(store).into_iter().for_each(|it| it.verify_position(summary));
            }
            JobResult::TableFilesChecked { store: id, damaged_file_ids } => {
                if let Some(store) = stores.find_store(id) {
                    store.table_repair.finish_check(id, &damaged_file_ids, context);
                }
            }
            JobResult::TableFileRead { peer, shard, location, chunk } => {
                context
                    .send_message(peer, TransferMessage::TableFileChunk { shard, location, chunk });
            }
            JobResult::ScanFailed { store, cause } => stores.record_damage(store, &cause, context),
            JobResult::RejectedCopySaved(shard, result) => self.finish_rejected_copy(shard, result),
            JobResult::StoreMeasured(store, bytes) => {
                storage_monitor.usage_meter.finish_measurement(
                    store.shard,
                    bytes,
                    &self.shards,
                    context,
                );
            }
            JobResult::Compacted => storage_monitor.reclaimer.finish_compaction(context.now),
            JobResult::CompactionFailed { suspects } => {
                storage_monitor.scrubber.start_urgent_pass(suspects, context.now);
            }
        }
    }

    fn finish_start(&mut self, leadership: Leadership, store: StoreId) {
        if let Some(store) = self.stores.find_store(store) {
            store.finish_start();
        }
        let Some(led) = self.shards.find_leadership(leadership) else {
            return self.context.jobs.push_back(Job::StopShard(leadership));
        };
        led.is_running = true;
        self.peers.add_local_shard(leadership, &mut self.shards, &mut self.context.queues);
        // The shard must know its free space before its first request.
        self.storage_monitor.request_check();
    }

    fn finish_write(&mut self, id: StoreId, result: Option<StoreResult>, table: Option<Bytes>) {
        if self.empty_stores.remove(&id) {
            return self.stores.install_empty_store(id, &mut self.context);
        }
        if let Some(copy) = self.stores.rebuilds.find_writing_copy(id) {
            return copy.finish_write();
        }
        let demands = self.stores.sender.get_demands(id.shard);
        let Some(store) = self.stores.find_store(id) else { return };
        let (owner, retained) = store.finish_checkpoint(table, demands, &mut self.context);
        retained.into_iter().for_each(|table| self.stores.sender.add_retained_table(table));
        if let Some(owner) = owner {
            self.deliver_result(owner, result.expect("a leader's checkpoint has a result"));
        }
    }

    fn handle_write_failure(&mut self, id: StoreId, failure: WriteFailure) {
        let mut owner = None;
        if self.empty_stores.remove(&id) {
            self.context.logs.replicator.abort_copy(to_group(id.shard));
        } else if let Some(copy) = self.stores.rebuilds.find_writing_copy(id) {
            copy.finish_write();
            copy.abort_copy(failure.to_string());
        } else if let Some(store) = self.stores.find_store(id) {
            owner = store.postpone_checkpoint(&failure, &self.context);
        } else {
            // The store has been deleted.
            return;
        }
        match failure {
            WriteFailure::DiskFull | WriteFailure::TableRefused(_) => {}
            WriteFailure::Replay(cause) => self.stores.record_damage(id, &cause, &mut self.context),
            WriteFailure::Panic(cause) => {
                let cause = format!("the write to {id} has failed: {cause}");
                match owner {
                    Some(leadership) => {
                        self.handle_job_result(JobResult::ShardFailed { leadership, cause })
                    }
                    None => self.context.notices.push_back(Notice::Error(cause)),
                }
            }
            WriteFailure::Fatal(cause) => self.fatal_error = Some(HostError::Store(cause)),
        }
    }

    #[inline]
    fn deliver_result(&mut self, leadership: Leadership, result: StoreResult) {
        if let Some(led) = self.shards.find_leadership(leadership) {
            led.input.push_message(Input::StoreResult(result));
        }
    }
}
