//! All replicas on this server: their stores, and the transfers that create and update them.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use varve_proto::{LogPosition, MetadataServerId, ShardId};
use varve_replica::{Batch, Write};
use varve_txn::coverage::record_mark;

use crate::context::Context;
use crate::copy::{CopyReceiver, CopySender};
use crate::log::RestoredReplica;
use crate::shard_logs::{to_group, to_shard};
use crate::store::Store;
use crate::{Job, LogEntry, Notice, ReplicaBase, RestoreError, StoreId, TransferMessage};

pub(crate) struct StoreSet {
    stores: BTreeMap<ShardId, Store>,
    pub(crate) sender: CopySender,
    pub(crate) receiver: CopyReceiver,
    /// Stores to delete once the physical log, which stops naming them, is durable at the position.
    obsolete_stores: VecDeque<(LogPosition, StoreId)>,
}

impl StoreSet {
    pub(crate) fn new(incarnation: u64) -> Self {
        Self {
            stores: BTreeMap::new(),
            sender: CopySender::default(),
            receiver: CopyReceiver::new(incarnation),
            obsolete_stores: VecDeque::new(),
        }
    }

    /// Fails if the replica is unusable, and no other can replace it.
    pub(crate) fn restore_replica(
        &mut self,
        shard: ShardId,
        replica: RestoredReplica,
        context: &mut Context,
    ) -> Result<(), RestoreError> {
        self.stores.insert(shard, Store::new(shard, replica.base));
        match replica.batches {
            Ok(batches) => context.logs.restore_log(shard, replica.base.point.position, batches),
            Err(error) if context.has_other_member(shard) => {
                self.invalidate_store(shard, &error.to_string(), context);
                context.logs.physical.forget_records(shard);
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// This server must have a replica of `shard`.
    pub(crate) fn get_store(&mut self, shard: ShardId) -> &mut Store {
        self.stores.get_mut(&shard).unwrap_or_else(|| panic!("shard {shard} has no store here"))
    }

    /// Returns `None` if the store has been replaced or deleted.
    pub(crate) fn find_store(&mut self, id: StoreId) -> Option<&mut Store> {
        self.stores.get_mut(&id.shard).filter(|store| store.get_id() == id)
    }

    /// Returns each store with the position of its checkpoint.
    pub(crate) fn iterate_stores(&self) -> impl Iterator<Item = (StoreId, LogPosition)> {
        self.stores.values().map(|store| (store.get_id(), store.get_point().position))
    }

    /// The replica counts as empty until a full copy has replaced it.
    pub(crate) fn invalidate_store(&mut self, shard: ShardId, cause: &str, context: &mut Context) {
        self.get_store(shard).mark_damaged();
        self.sender.close_copies(|_, target| target.shard == shard, context);
        context.logs.replicator.invalidate_replica(to_group(shard));
        let text = format!("the replica of shard {shard} is unusable, and awaits a copy: {cause}");
        context.notices.push_back(Notice::Error(text));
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
        self.sender.close_copies(|_, target| target.shard == shard, context);
        let position = LogPosition(context.logs.physical.get_end_position().0 + 1);
        self.obsolete_stores.extend(self.stores.remove(&shard).map(|it| (position, it.get_id())));
    }

    pub(crate) fn handle_log_durable(&mut self, position: LogPosition, context: &mut Context) {
        while let Some((_, store)) = self.obsolete_stores.pop_front_if(|(end, _)| *end <= position)
        {
            context.jobs.push_back(Job::DeleteStore(store));
        }
    }

    /// Starts the jobs and requests that are due, and installs complete copies.
    pub(crate) fn start_due_work(
        &mut self,
        is_led: impl Fn(ShardId) -> bool,
        context: &mut Context,
    ) {
        while let Some(store) = self.receiver.advance_copies(context) {
            record_mark("full_copy_installed");
            let shard = store.get_id().shard;
            context.logs.install_copy(shard, store.get_point());
            self.remove_store(shard, context);
            self.stores.insert(shard, store);
            context.notices.push_back(Notice::Info(format!("installed a copy of shard {shard}")));
        }
        for (&shard, store) in &mut self.stores {
            store.start_next_job(is_led(shard), context);
        }
    }

    pub(crate) fn handle_disconnection(&mut self, peer: MetadataServerId, context: &mut Context) {
        self.sender.close_copies(|receiver, _| receiver == peer, context);
        self.receiver.abort_copies(|source, _| source == peer);
        self.stores.values_mut().for_each(|store| store.handle_disconnection(peer));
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
            TransferMessage::CopyRequest { target, start_key } => {
                let store = self.stores.get(&target.shard);
                self.sender.handle_request(peer, target, start_key, store, context);
            }
            TransferMessage::CopyChunk { target, chunk } => {
                self.receiver.handle_chunk(target, chunk)
            }
            TransferMessage::CopyAborted { target } => {
                self.sender.close_copies(|receiver, id| receiver == peer && id == target, context);
            }
        }
    }
}
