//! The stores of all replicas on this server, and their replacement by copies.

use std::collections::BTreeMap;

use bytes::Bytes;
use varve_proto::{LogPosition, MetadataServerId, ShardId};
use varve_replica::{Batch, Write};
use varve_txn::coverage::record_mark;

use crate::context::Context;
use crate::copy::{CopyPurpose, CopySender, IncomingCopy};
use crate::log::{CopyRemains, RestoredReplica};
use crate::obsolete_stores::ObsoleteStores;
use crate::rebuilds::Rebuilds;
use crate::shard_logs::{to_group, to_shard};
use crate::store::Store;
use crate::{
    CopyId, CopyRequest, CopyResponse, Job, LogEntry, Notice, ReplicaBase, RestoreError, StoreId,
    TableFileJob, TransferMessage,
};

pub(crate) struct StoreSet {
    stores: BTreeMap<ShardId, Store>,
    pub(crate) sender: CopySender,
    pub(crate) rebuilds: Rebuilds,
    pub(crate) obsolete_stores: ObsoleteStores,
}

impl StoreSet {
    /// The durable log does not name the `unused_stores`.
    pub(crate) fn new(incarnation: u64, unused_stores: Vec<StoreId>) -> Self {
        let mut obsolete_stores = ObsoleteStores::default();
        for store in unused_stores {
            obsolete_stores.add_store(LogPosition::default(), store);
        }
        Self {
            stores: BTreeMap::new(),
            sender: CopySender::default(),
            rebuilds: Rebuilds::new(incarnation),
            obsolete_stores,
        }
    }

    /// Fails if the replica is unusable and the cluster has no replicas, so that it is the
    /// server's only one.
    pub(crate) fn restore_replica(
        &mut self,
        shard: ShardId,
        replica: RestoredReplica,
        context: &mut Context,
    ) -> Result<(), RestoreError> {
        let RestoredReplica { base, has_lost_ranges, batches, earlier_log, error, is_log_intact } =
            replica;
        let is_repairable = is_log_intact && context.has_other_member(shard);
        self.stores.insert(shard, Store::new(shard, base, has_lost_ranges));
        if is_repairable || matches!(error, None | Some(RestoreError::LogGap { .. })) {
            context.logs.restore_log(shard, base.point.position, batches);
        } else {
            context.logs.orphaned.insert(shard, batches);
        }
        match error {
            // A later program has written the store, so it must not be replaced.
            Some(
                error @ RestoreError::Checkpoint {
                    cause: varve_core::StartError::UnknownVersion(_),
                    ..
                },
            ) => {
                return Err(error);
            }
            Some(error) if !context.logs.replicator.is_active() => return Err(error),
            // Its other tables may have keys that no other copy can read.
            Some(error) if is_repairable => {
                let store = self.get_store(shard);
                store.health.is_position_unverified = true;
                let id = store.get_id();
                self.record_damage(id, &error.to_string(), context);
            }
            Some(error) => self.invalidate_store(shard, &error.to_string(), context),
            None if context.logs.replicator.is_active() => {
                context.logs.earlier_logs.insert(shard, earlier_log);
            }
            None => {}
        }
        Ok(())
    }

    /// Adopts what interrupted copies have left. The replicas must have been restored.
    pub(crate) fn restore_copies(&mut self, remains: CopyRemains, context: &mut Context) {
        for (store, progress) in remains.stores {
            self.rebuilds.add_partial_copy(store, progress, context);
        }
        for table in remains.tables {
            self.sender.restore_table(table, self.stores.get(&table.store.shard), context);
        }
    }

    /// This server must have a replica of `shard`.
    pub(crate) fn get_store(&mut self, shard: ShardId) -> &mut Store {
        self.stores.get_mut(&shard).unwrap_or_else(|| panic!("shard {shard} has no store here"))
    }

    /// Returns `None` if the store has been replaced or deleted.
    pub(crate) fn find_store(&mut self, id: StoreId) -> Option<&mut Store> {
        self.stores.get_mut(&id.shard).filter(|store| store.get_id() == id)
    }

    pub(crate) fn iterate_stores(&self) -> impl Iterator<Item = &Store> + Clone {
        self.stores.values()
    }

    /// The replica counts as empty until a copy has replaced it.
    pub(crate) fn invalidate_store(&mut self, shard: ShardId, cause: &str, context: &mut Context) {
        self.get_store(shard).health.is_unusable = true;
        self.sender.close_copies(|copy| copy.target.shard == shard, context);
        self.rebuilds.abort_repair(shard);
        context.logs.replicator.invalidate_replica(to_group(shard));
        let text = format!("the replica of shard {shard} is unusable, and awaits a copy: {cause}");
        context.notices.push_back(Notice::Error(text));
    }

    /// The store stays in use for its other keys until a repair replaces it.
    pub(crate) fn record_damage(&mut self, id: StoreId, cause: &str, context: &mut Context) {
        if let Some(store) = self.find_store(id).filter(|store| store.health.damage_time.is_none())
        {
            store.health.damage_time = Some(context.now);
            context.jobs.push_back(Job::StopCompaction(id));
            context.notices.push_back(Notice::Error(format!("{id} is damaged: {cause}")));
        }
    }

    pub(crate) fn apply_write(&mut self, write: Write, context: &mut Context) {
        match write {
            Write::Append { group, batch } => context.logs.write_batch(to_shard(group), &batch),
            Write::Reset { group, base: point } => {
                let shard = to_shard(group);
                let batch =
                    Batch { epoch: point.epoch, position: point.position, bytes: Bytes::new() };
                context.logs.write_batch(shard, &batch);
                let generation = self.get_store(shard).get_id().generation;
                let base = Some(ReplicaBase { generation, point });
                context.logs.physical.append_entry(LogEntry::Base { shard, base });
            }
            Write::Drop { group } => {
                let shard = to_shard(group);
                self.remove_store(shard, context);
                context.logs.physical.append_entry(LogEntry::Base { shard, base: None });
                context
                    .notices
                    .push_back(Notice::Info(format!("removed the replica of shard {shard}")));
            }
            Write::State { key, bytes } => {
                context.logs.physical.append_entry(LogEntry::State { key, value: &bytes });
            }
        }
        context.logs.finish_write();
    }

    /// The pending physical batch must get the entry that replaces the store's `Base`.
    fn remove_store(&mut self, shard: ShardId, context: &mut Context) {
        self.sender.close_copies(|copy| copy.target.shard == shard, context);
        self.rebuilds.abort_repair(shard);
        context.logs.release_store_logs(shard);
        if let Some(store) = self.stores.remove(&shard) {
            let position = LogPosition(context.logs.physical.get_end_position().0 + 1);
            self.obsolete_stores.add_store(position, store.get_id());
        }
    }

    /// Starts the jobs and requests that are due. Returns the shards that have got a new store.
    pub(crate) fn start_due_work(
        &mut self,
        is_led: impl Fn(ShardId) -> bool,
        context: &mut Context,
    ) -> Vec<ShardId> {
        let mut installed_shards = Vec::new();
        loop {
            self.sender.advance_copies(&self.stores, context);
            self.rebuilds.advance_copies(&mut self.stores, context);
            while let Some(copy) = self.take_complete_copy(&is_led, context) {
                installed_shards.push(copy.target.shard);
                self.install_copy(&copy, context);
            }
            if context.local_messages.is_empty() {
                break;
            }
            for message in std::mem::take(&mut context.local_messages) {
                self.handle_message(context.config.server, message, context);
            }
        }
        for (&shard, store) in &mut self.stores {
            let is_following = !is_led(shard) && !self.rebuilds.is_repair_finishing(shard);
            store.start_next_job(is_following, self.sender.get_demands(shard), context);
            if store.is_writing_partial_checkpoint() {
                self.sender.close_copies(|copy| copy.target.shard == shard, context);
            }
        }
        let lacks_keys = |shard| {
            let health = self.stores.get(&shard).map(|store| &store.health);
            health.is_some_and(|health| health.has_lost_ranges || health.is_unusable)
        };
        self.obsolete_stores.delete_stores(lacks_keys, context);
        installed_shards
    }

    fn take_complete_copy(
        &mut self,
        is_led: impl Fn(ShardId) -> bool,
        context: &mut Context,
    ) -> Option<IncomingCopy> {
        // A repair acts like a checkpoint: it must hold a durable prefix of the replica's own log.
        let can_replace_store = |copy: &IncomingCopy, context: &Context| {
            let (shard, point) = (copy.target.shard, copy.get_point());
            let store = &self.stores[&shard];
            let positions = store.get_point().position..=context.logs.get_durable_position(shard);
            store.is_idle()
                && !is_led(shard)
                && positions.contains(&point.position)
                && context.logs.find_point(shard, point.position) == Some(point)
        };
        self.rebuilds.take_complete_copy(can_replace_store, context)
    }

    fn install_copy(&mut self, copy: &IncomingCopy, context: &mut Context) {
        let StoreId { shard, generation } = copy.store;
        let base = ReplicaBase { generation, point: copy.get_point() };
        self.remove_store(shard, context);
        self.stores.insert(shard, Store::new(shard, base, copy.has_lost_ranges()));
        if copy.purpose == CopyPurpose::Repair {
            record_mark("store_repaired");
            context.logs.trim_log(shard, base, None);
        } else {
            record_mark("full_copy_installed");
            context.logs.install_copy(shard, base.point);
        }
        context.notices.push_back(match copy.has_lost_ranges() {
            false => Notice::Info(format!("installed a copy of shard {shard}")),
            true => Notice::Error(format!(
                "installed a copy of shard {shard} without the keys that no source could read"
            )),
        });
    }

    pub(crate) fn install_empty_store(&mut self, id: StoreId, context: &mut Context) {
        let base = ReplicaBase { generation: id.generation, ..ReplicaBase::default() };
        self.remove_store(id.shard, context);
        self.stores.insert(id.shard, Store::new(id.shard, base, false));
        context.logs.install_copy(id.shard, base.point);
    }

    pub(crate) fn start_due_repairs(
        &mut self,
        is_led: impl Fn(ShardId) -> bool,
        context: &mut Context,
    ) {
        for shard in Vec::from_iter(self.stores.keys().copied().filter(|&shard| !is_led(shard))) {
            let store = &self.stores[&shard];
            // The log of a stalled replica would never reach the point of a repair.
            let needs_new_replica = store.health.damage_time.is_some()
                && store.is_stalled(context)
                && !self.rebuilds.is_copying(shard)
                && context.has_other_member(shard);
            if needs_new_replica {
                self.invalidate_store(shard, "damage prevents its checkpoints", context);
            } else {
                self.rebuilds.start_due_repair(store, context);
            }
        }
    }

    /// Reports that the connection to `peer` has ended or begun, so that messages may be lost.
    pub(crate) fn handle_disconnection(&mut self, peer: MetadataServerId, context: &mut Context) {
        self.sender.close_copies(|copy| copy.receiver == peer, context);
        self.rebuilds.handle_disconnection(peer, context);
        for store in self.stores.values_mut() {
            store.handle_disconnection(peer);
            store.announce_tables(peer, context);
        }
        let reports = context.logs.replicator.get_storage_reports();
        if let Some(report) = reports.find_report(context.config.server).cloned() {
            context.send_message(peer, TransferMessage::Storage(report));
        }
    }

    pub(crate) fn handle_message(
        &mut self,
        peer: MetadataServerId,
        message: TransferMessage,
        context: &mut Context,
    ) {
        match message {
            TransferMessage::TableWritten { shard, id } => {
                if let Some(store) = self.stores.get_mut(&shard) {
                    store.handle_table_written(peer, id);
                }
            }
            TransferMessage::TableRequest { shard, id, offset } => {
                let max_bytes = context.config.settings.chunk_bytes;
                let chunk =
                    self.stores.get(&shard).and_then(|it| it.read_table(id, offset, max_bytes));
                context
                    .send_message(peer, TransferMessage::TableChunk { shard, id, offset, chunk });
            }
            TransferMessage::TableChunk { shard, id, offset, chunk } => {
                if let Some(store) = self.stores.get_mut(&shard) {
                    store.handle_table_chunk(peer, id, offset, chunk, context);
                }
            }
            TransferMessage::TableFileRequest { shard, location } => {
                match self.stores.get(&shard) {
                    Some(store) => {
                        let max_bytes = context.config.settings.chunk_bytes;
                        let job = TableFileJob::Read { peer, location, max_bytes };
                        context.jobs.push_back(Job::TableFile(store.get_id(), job));
                    }
                    None => {
                        let response =
                            TransferMessage::TableFileChunk { shard, location, chunk: None };
                        context.send_message(peer, response);
                    }
                }
            }
            TransferMessage::TableFileChunk { shard, location, chunk } => {
                if let Some(store) = self.stores.get_mut(&shard) {
                    store.table_repair.handle_chunk(store.get_id(), peer, location, chunk, context);
                }
            }
            // The old store will never reach the point.
            TransferMessage::CopyRequest {
                target,
                request: CopyRequest::Open { point: Some(_), .. },
            } if self.rebuilds.is_replacing_replica(target.shard) => {
                let response = CopyResponse::Closed;
                context.send_message(peer, TransferMessage::CopyResponse { target, response });
            }
            TransferMessage::CopyRequest { target, request } => {
                let (copy, store) =
                    (CopyId { receiver: peer, target }, self.stores.get(&target.shard));
                self.sender.handle_request(copy, request, store, context);
                // The latest checkpoint has let the next tick free the log that the request may have pinned.
                if let Some(store) = store
                    && let Some(position) = self.sender.get_demands(target.shard).pinned_position
                {
                    let position = position.min(store.get_point().position);
                    context.logs.replicator.trim_log(to_group(target.shard), position);
                }
            }
            TransferMessage::CopyResponse { target, response } => {
                if let Some(copy) = self.rebuilds.find_copy(target) {
                    copy.handle_response(peer, response, context);
                }
            }
            TransferMessage::ShardPanicked { .. } => unreachable!("the host handles it"),
            TransferMessage::Storage(report) => {
                context.logs.replicator.set_storage_report(peer, report);
            }
        }
    }
}
