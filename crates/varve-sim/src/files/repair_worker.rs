//! Connects the production workers, which run on a client's machine, to their simulated shard.

use std::cell::{Cell, RefCell};
use std::io;

use futures::channel::oneshot;
use varve_core::{ShardStateMachine, scan_files, scan_queue};
use varve_maintenance::ShardAccess;
use varve_proto::{
    ClientId, DataRepairStatus, DataServerId, DataSettings, EpochFilter, FilePage, FileState,
    HoldClock, InodeId, QueueReason, ReclaimBatch, ReclaimStep, ShardId,
};

use crate::cluster::Cluster;

type Call = Box<dyn FnOnce(&mut ShardStateMachine)>;

/// The calls of a worker wait for the next [`Self::serve_calls`].
pub struct SimulatedShardAccess {
    id: ShardId,
    calls: RefCell<Vec<Call>>,
    /// What the leader's store held at the latest [`Self::serve_calls`].
    pub(super) files: RefCell<Vec<(InodeId, FileState)>>,
    pub(super) queue: RefCell<Vec<(InodeId, QueueReason)>>,
    pub(super) status: Cell<DataRepairStatus>,
}

impl SimulatedShardAccess {
    pub fn new(id: ShardId) -> Self {
        let (calls, files, queue, status) = Default::default();
        Self { id, calls, files, queue, status }
    }

    pub fn serve_calls(&self, cluster: &mut Cluster) {
        let Some(leader) = cluster.find_leader(self.id) else { return };
        if !self.calls.borrow().is_empty() {
            cluster.update_state_machine(self.id, |shard| {
                self.calls.take().into_iter().for_each(|call| call(shard))
            });
        }
        let disk = cluster.get_disk(leader);
        let store_ids = disk.list_stores().into_iter().filter(|store| store.shard == self.id);
        if let Some(store) = store_ids.max().and_then(|id| disk.find_store(id)) {
            self.files.replace(
                scan_files(store, InodeId(0), usize::MAX).expect("the store is intact").files,
            );
            self.queue.replace(scan_queue(store, None, usize::MAX).expect("the store is intact"));
        }
    }

    async fn call_shard<T: 'static>(
        &self,
        call: impl FnOnce(&mut ShardStateMachine) -> T + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        self.calls.borrow_mut().push(Box::new(move |shard| drop(sender.send(call(shard)))));
        receiver.await.expect("a call is kept until it runs")
    }
}

impl ShardAccess for SimulatedShardAccess {
    fn get_id(&self) -> ShardId {
        self.id
    }

    async fn write_checkpoint(&self) -> io::Result<()> {
        let request_checkpoint = |shard: &mut ShardStateMachine| {
            shard.request_checkpoint();
            shard.get_status().counters.checkpoint_count
        };
        let mut start_count = u64::MAX;
        loop {
            // A restart resets the count, and the first checkpoint may have begun before the call.
            let count = self.call_shard(request_checkpoint).await;
            start_count = start_count.min(count);
            if count >= start_count + 2 {
                return Ok(());
            }
        }
    }

    fn publish_down_servers(&self, servers: Vec<DataServerId>) {
        self.calls.borrow_mut().push(Box::new(move |shard| shard.set_down_data_servers(servers)));
    }

    async fn read_hold_clock(&self, worker: ClientId) -> io::Result<HoldClock> {
        Ok(self.call_shard(move |shard| shard.read_hold_clock(worker)).await)
    }

    async fn take_min_domain_count(&self) -> io::Result<Option<usize>> {
        Ok(self.call_shard(|shard| shard.take_min_domain_count()).await)
    }

    /// Each page has one file.
    fn scan_files(&self, start: InodeId, _: usize) -> io::Result<FilePage> {
        let files = self.files.borrow();
        let mut files = files.iter().filter(|(inode, _)| *inode >= start).cloned();
        Ok(FilePage {
            files: files.next().into_iter().collect(),
            next_inode: files.next().map(|it| it.0),
        })
    }

    fn scan_queue(
        &self,
        after: Option<InodeId>,
        max_count: usize,
    ) -> io::Result<Vec<(InodeId, QueueReason)>> {
        Ok(self
            .queue
            .borrow()
            .iter()
            .filter(|it| Some(it.0) > after)
            .take(max_count)
            .copied()
            .collect())
    }

    async fn list_queue_changes(&self) -> io::Result<Vec<(InodeId, Option<QueueReason>)>> {
        Ok(self.call_shard(|shard| shard.list_queue_changes()).await)
    }

    async fn list_unsealed_files(&self) -> io::Result<Vec<InodeId>> {
        Ok(self.call_shard(|shard| shard.list_unsealed_files()).await)
    }

    async fn read_retention(&self) -> io::Result<EpochFilter> {
        Ok(self.call_shard(|shard| shard.read_retention()).await)
    }

    /// Repeats the step until its result is durable, because a restart may undo it.
    async fn reclaim_files(
        &self,
        step: ReclaimStep,
        inodes: Vec<InodeId>,
    ) -> io::Result<ReclaimBatch> {
        loop {
            let inodes = inodes.clone();
            let call = self.call_shard(move |shard| {
                let batch = shard.reclaim_files(step, &inodes);
                let position = shard.request_log_flush();
                shard.is_log_durable(position).then_some(batch)
            });
            if let Some(batch) = call.await {
                return Ok(batch);
            }
        }
    }

    fn publish_status(&self, status: DataRepairStatus) {
        self.status.set(status);
    }

    async fn read_settings(&self) -> io::Result<DataSettings> {
        Ok(self.call_shard(|shard| shard.get_data_settings()).await)
    }

    fn publish_settings(&self, settings: DataSettings) {
        self.calls.borrow_mut().push(Box::new(move |shard| shard.set_data_settings(settings)));
    }
}
