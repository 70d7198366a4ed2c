//! The calls of administrators, monitoring and tests. Serving requests needs none of them.

use std::collections::BTreeSet;

use varve_namespace::Action;
use varve_proto::{
    DataRepairStatus, DataServerId, DataSettings, EpochFilter, HoldClock, InodeId, LogPosition,
    QueueReason, ReclaimBatch, ReclaimStep, SessionId, ShardCounters, ShardId, ShardStatus,
};
use varve_txn::coverage::record_mark;
use varve_txn::{Effects, EngineRecord, Header, Outcome, SettledRange};

use super::ShardStateMachine;
use crate::context::Context;
use crate::maintenance::{attempt_repair, get_lost_peer_status, reclaim_files};
use crate::{
    ClusterSnapshotState, LatencyHistogram, LogRecord, LostPeerStatus, RepairStatus, Replacement,
    Rollback, RollbackOutcomes, TransactionRecord,
};

impl ShardStateMachine {
    /// Counts a failed read of the store that no request has caused, such as one of the scrub.
    pub fn count_damaged_read(&mut self) {
        self.context.counters.damaged_read_count += 1;
    }

    pub fn get_status(&self) -> ShardStatus {
        let Context { id, now, database, membership, outbox, leases, counters, .. } = &self.context;
        let engine = database.engine.get_status();
        let admission = &self.executor.coordinator.admission;
        let counts = database.namespace.get_counts();
        let usage = membership.get_usage(*id);
        let unreachable = membership.get_all_shards() - membership.get_reachable() - (*id).into();
        ShardStatus {
            shard: *id,
            shard_count: membership.get_all_shards().len(),
            is_closed: usage.is_closed,
            uptime_milliseconds: (now.monotonic - self.start_time).as_millis() as u64,
            file_count: counts.file_count,
            directory_count: counts.directory_count,
            free_bytes: usage.free_bytes,
            total_bytes: membership.get_total_bytes(),
            is_full: usage.is_full,
            log_latency_microseconds: outbox.get_log_latency().as_micros() as u64,
            request_rate: usage.request_rate,
            queued_request_count: (admission.get_queued_count() + self.clients.queries.get_count())
                as u64,
            queue_delay_microseconds: self.get_queue_delay().as_micros() as u64,
            admission_limit: admission.get_limit() as u64,
            commit_latency_microseconds: admission.get_commit_latency().as_micros() as u64,
            undecided_count: engine.undecided_count,
            in_doubt_count: engine.in_doubt_count,
            awaited_peers: engine.awaited_peers.iter().collect(),
            unsettled_count: engine.unsettled_count,
            locked_key_count: database.locks.get_locked_key_count() as u64,
            unreachable_peers: unreachable.iter().collect(),
            awaited_clients: self.context.awaited_clients.list_clients(now.monotonic),
            leased_key_count: leases.get_key_count() as u64,
            data_repair: database.namespace.data_repair,
            snapshot_history: database.namespace.get_history_size(),
            session_count: self.executor.coordinator.sessions.get_count() as u64,
            counters: ShardCounters {
                update_request_count: outbox.update_request_count,
                shipped_record_count: outbox.shipped_record_count,
                recovery_count: engine.recovery_count,
                revocation_count: leases.get_revocation_count(),
                ..counters.clone()
            },
        }
    }

    pub fn set_data_repair_status(&mut self, status: DataRepairStatus) {
        self.context.database.namespace.data_repair = status;
    }

    /// From now on, the shard refuses layouts that `settings` do not allow. It logs them.
    pub fn set_data_settings(&mut self, settings: DataSettings) {
        let Context { database, outbox, .. } = &mut self.context;
        let settings = settings.merge_settings(&database.namespace.data_settings);
        if settings != database.namespace.data_settings {
            outbox.append_record(&crate::LogRecord::DataSettings(settings.clone().into()));
            outbox.request_flush();
            database.namespace.data_settings = settings;
        }
    }

    /// From now on, the shard may write records of `version`, which earlier programs cannot read.
    pub fn raise_active_version(&mut self, version: u32) {
        if version > self.context.active_version {
            self.context.active_version = version;
            self.context.outbox.append_record(&LogRecord::ActiveVersion(version));
            self.context.outbox.request_flush();
        }
    }

    pub fn get_active_version(&self) -> u32 {
        self.context.active_version
    }

    pub fn get_data_settings(&self) -> DataSettings {
        self.context.database.namespace.data_settings.clone()
    }

    /// Returns the changes of the queue of background work that the store may lack, oldest first.
    pub fn list_queue_changes(&self) -> Vec<(InodeId, Option<QueueReason>)> {
        self.context.database.namespace.list_queue_changes()
    }

    /// Returns this shard's usage of each ID that has a limit.
    pub fn list_limited_quotas(&self) -> Vec<(varve_proto::QuotaId, varve_proto::Quota)> {
        crate::quota::list_limited_quotas(&self.context)
    }

    /// Returns the histograms that have samples.
    pub fn get_latency_histograms(&self) -> Vec<LatencyHistogram> {
        self.context.latencies.get_histograms()
    }

    /// Returns the name and size of each table of work in progress. All sizes are 0 while no
    /// request is running, so tests use them to detect leaks.
    pub fn count_pending_work(&self) -> [(&'static str, usize); 7] {
        [
            ("waiting tasks", self.context.tasks.get_count()),
            ("queued queries", self.clients.queries.get_count()),
            ("store reads", self.context.tasks.get_load_count()),
            ("running requests", self.executor.coordinator.get_running_count()),
            ("directory reads", self.executor.reads.directories.get_count()),
            ("frozen stripes", self.executor.reads.stripes.get_frozen_count()),
            ("watched keys", self.context.database.get_watched_key_count()),
        ]
    }

    /// For fault injection: drops incoming votes, outcomes and recovery messages.
    pub fn set_withholding_outcomes(&mut self, is_withholding: bool) {
        self.peers.is_withholding_outcomes = is_withholding;
    }

    /// Closes this shard to new directories, or opens it. The driver stores the setting.
    pub fn set_closed(&mut self, is_closed: bool) {
        self.context.membership.set_closed(is_closed, &mut self.context.outbox);
    }

    /// Begins the snapshot `id`, a random number. Returns false while another one is active.
    pub fn begin_cluster_snapshot(&mut self, id: u64) -> bool {
        self.cluster_snapshots.begin_snapshot(&self.context, &self.executor.checkpointer, id)
    }

    pub fn get_cluster_snapshot_state(&self, id: u64) -> ClusterSnapshotState {
        self.cluster_snapshots.get_state(&self.executor.checkpointer, id)
    }

    /// Starts the checkpoint of snapshot `id`, if it is `Ready`. A peer's marker does the same.
    pub fn take_cluster_snapshot(&mut self, id: u64) {
        if self.get_cluster_snapshot_state(id) == ClusterSnapshotState::Ready {
            self.executor
                .checkpointer
                .start_checkpoint(&mut self.context, &mut self.executor.coordinator.sessions);
            self.cluster_snapshots.mark_taken(&mut self.context, id);
            self.advance_checkpoint();
        }
    }

    pub fn end_cluster_snapshot(&mut self, id: u64) {
        self.cluster_snapshots.end_snapshot(id);
        self.advance_checkpoint();
    }

    /// Makes the log due for a flush, and returns the position to pass to [`Self::is_log_durable`].
    pub fn request_log_flush(&mut self) -> LogPosition {
        self.context.outbox.request_flush();
        self.context.outbox.get_end_position()
    }

    pub fn is_log_durable(&self, position: LogPosition) -> bool {
        self.context.outbox.get_durable_position() >= position
    }

    /// Commits `action` on this shard alone, as root. The caller waits for the log afterwards.
    pub fn attempt_repair(&mut self, action: &Action) -> RepairStatus {
        if !self.clients.is_starting_changes(&self.context, &self.executor) {
            return RepairStatus::Pending;
        }
        let status = attempt_repair(&mut self.context, action);
        self.run_ready_work();
        status
    }

    pub fn set_down_data_servers(&mut self, servers: Vec<DataServerId>) {
        self.context.database.namespace.down_data_servers = servers;
    }

    /// Keeps the locks, leases and open files of `holder` for one term, because its renewals may be lost.
    pub fn extend_holds(&mut self, holder: varve_proto::ClientId) {
        self.context.database.namespace.holds.extend_holds(holder);
    }

    /// Sets whether only clients on this machine reach the shard.
    pub fn set_cut_off(&mut self, is_cut_off: bool) {
        self.context.database.namespace.holds.is_cut_off = is_cut_off;
    }

    /// The messages of `worker` do not show that other clients reach this shard.
    pub fn read_hold_clock(&mut self, worker: varve_proto::ClientId) -> HoldClock {
        let holds = &mut self.context.database.namespace.holds;
        holds.local_client = Some(worker);
        HoldClock { serving_time: holds.get_serving_time(), term: holds.get_term() }
    }

    /// Returns the fewest failure domains of a stripe that has got two copies in one of them since
    /// the last call.
    pub fn take_min_domain_count(&mut self) -> Option<usize> {
        self.context.database.namespace.min_domain_count.take()
    }

    /// Returns the files that had a writer at a cut, and whose contents are not fixed yet.
    pub fn list_unsealed_files(&mut self) -> Vec<InodeId> {
        let namespace = &mut self.context.database.namespace;
        namespace.file_writers.list_unsealed_files(namespace.get_snapshot_epoch())
    }

    /// Returns a test for whether one of some epochs has a snapshot now, or may get one.
    pub fn read_retention(&self) -> EpochFilter {
        let retention = self.context.database.namespace.get_retention().clone();
        Box::new(move |epochs| retention.includes_any(epochs))
    }

    /// The caller deletes no object before the log is durable.
    pub fn reclaim_files(&mut self, step: ReclaimStep, inodes: &[InodeId]) -> ReclaimBatch {
        if !self.clients.is_starting_changes(&self.context, &self.executor) {
            return ReclaimBatch { pending_inodes: inodes.to_vec(), closed_files: Vec::new() };
        }
        let batch = reclaim_files(&mut self.context, step, inodes);
        self.run_ready_work();
        batch
    }

    pub fn get_lost_peer_status(&self, peer: ShardId) -> LostPeerStatus {
        get_lost_peer_status(&self.context, peer)
    }

    /// Step 1 of a disk replacement: from now on, only a disk that records `replacement` is
    /// accepted as `peer`. Returns false, and changes nothing, if `peer` is connected.
    pub fn fence_peer(&mut self, peer: ShardId, replacement: Replacement) -> bool {
        let Context { membership, outbox, .. } = &mut self.context;
        membership.fence_peer(peer, replacement.get_log_version(), outbox)
    }

    /// Step 2, once all survivors have durably fenced `peer`: recovery no longer waits for it.
    pub fn settle_without_peer(&mut self, peer: ShardId) {
        self.context.database.engine.mark_disk_lost(peer);
    }

    /// Step 3, once no survivor has an undecided transaction with `peer`.
    pub fn forget_peer_transactions(&mut self, peer: ShardId, replacement: Replacement) {
        self.log_engine_record(replacement.create_settled_record(peer));
    }

    /// Continues from a copy that lacks durable records, once `rollback` has each transaction with
    /// this shard that another has not decided. This shard then never votes on an earlier transaction, and
    /// reuses no sequence number or session. Call it before any peer or client connects.
    pub fn log_rollback(&mut self, rollback: Rollback) {
        assert!(!self.is_serving(), "shard {} is already serving", self.context.id);
        let Rollback { mut replacement, fenced_shards, outcomes } = rollback;
        let RollbackOutcomes { committed_ids, undecided_headers } = outcomes;
        let undecided_ids = BTreeSet::from_iter(undecided_headers.iter().map(|header| header.id));
        let create_settled_record = |coordinator, start, end| {
            let ids = undecided_ids.iter().filter(|id| id.coordinator == coordinator);
            let exceptions = ids.map(|id| id.sequence).filter(|it| *it < end).collect();
            EngineRecord::Settled {
                coordinator,
                announcement: SettledRange { start, end, exceptions },
            }
        };
        let next_sequence = self.context.database.engine.get_next_id().sequence;
        replacement.first_sequence =
            replacement.first_sequence.max(next_sequence + Replacement::SEQUENCE_GAP);
        let prepared = self.context.database.engine.iterate_prepared();
        let prepared_ids = BTreeSet::from_iter(prepared.map(|prepared| prepared.record.header.id));
        for &id in prepared_ids.difference(&undecided_ids) {
            record_mark("prepared_transaction_rolled_back");
            let outcome =
                if committed_ids.contains(&id) { Outcome::Commit } else { Outcome::Abort };
            self.log_engine_record(EngineRecord::Outcome { id, outcome });
            self.run_ready_work();
            // The true outcome may differ, so this one is forgotten before a peer can ask for it.
            self.log_engine_record(create_settled_record(
                id.coordinator,
                id.sequence,
                id.sequence + 1,
            ));
        }
        self.log_engine_record(EngineRecord::NextSequence(replacement.first_sequence));
        self.log_engine_record(create_settled_record(
            self.context.id,
            0,
            replacement.first_sequence,
        ));
        undecided_headers.into_iter().for_each(|header| self.log_abstention(header));
        for peer in (fenced_shards - self.context.id.into()).iter() {
            assert!(self.fence_peer(peer, replacement), "shard {peer} is connected");
        }

        let Context { membership, outbox, now, .. } = &mut self.context;
        let sessions = &mut self.executor.coordinator.sessions;
        let last_session = SessionId(replacement.first_sequence);
        sessions.insert_session(last_session, now.monotonic);
        outbox.append_record(&LogRecord::SessionOpened(last_session));
        for session in Vec::from_iter(sessions.list_sorted_slots().into_keys()) {
            sessions.close_session(session, outbox);
        }
        // Last, because the peers accept the shard only with this record.
        let incarnation = replacement.incarnation;
        membership.get_incarnations_mut().begin_incarnation(incarnation, outbox.get_end_position());
        outbox.append_record(&LogRecord::Started { incarnation });
        outbox.mark_transaction_end();
        outbox.request_flush();
    }

    fn log_abstention(&mut self, header: Header) {
        let (id, shard) = (header.id, self.context.id);
        let Context { database, outbox, now, .. } = &mut self.context;
        let lacks_record =
            header.participants.contains(shard) && !database.engine.is_prepared_or_decided(id);
        if lacks_record && id.coordinator == shard {
            // With a record that has no steps, it learns the outcome and settles the transaction.
            let (time, caller, steps) = (now.wall, Default::default(), Vec::new());
            let record = TransactionRecord { header, time, age: 0, request: None, caller, steps };
            outbox.append_record(&LogRecord::Transaction(record.clone()));
            database.add_prepared(record, Default::default(), None, outbox);
        }
        self.log_engine_record(EngineRecord::Abstained { id, lacks_record });
    }

    fn log_engine_record(&mut self, record: EngineRecord) {
        self.context.database.engine.apply_record(&record);
        self.context.outbox.append_engine_record(record);
    }
}
