//! The interface between a worker and its shard.

use std::io;

use varve_proto::{
    ClientId, DataRepairStatus, DataServerId, DataSettings, EpochFilter, FilePage, HoldClock,
    InodeId, QueueReason, ReclaimBatch, ReclaimStep, ShardId,
};

/// What a worker needs from the shard that it runs beside. A call gives `NotConnected` before
/// the shard has started, and after it has stopped.
pub trait ShardAccess {
    fn get_id(&self) -> ShardId;
    /// Returns once the store has every change that preceded the call.
    fn write_checkpoint(&self) -> impl Future<Output = io::Result<()>>;
    /// Lets the appends that wait for `servers` keep their ranges.
    fn publish_down_servers(&self, servers: Vec<DataServerId>);
    fn read_hold_clock(&self, worker: ClientId) -> impl Future<Output = io::Result<HoldClock>>;
    /// Returns the fewest failure domains of a stripe that has got two copies in one of them since
    /// the last call, or 0 if one has got a copy on a draining server.
    fn take_min_domain_count(&self) -> impl Future<Output = io::Result<Option<usize>>>;
    /// Reads up to `max_count` inodes of the store, from `start` on.
    fn scan_files(&self, start: InodeId, max_count: usize) -> io::Result<FilePage>;
    /// Reads up to `max_count` entries of the stored queue, in inode order.
    fn scan_queue(
        &self,
        after: Option<InodeId>,
        max_count: usize,
    ) -> io::Result<Vec<(InodeId, QueueReason)>>;
    /// Returns the changes of the queue that the store may lack, oldest first.
    fn list_queue_changes(
        &self,
    ) -> impl Future<Output = io::Result<Vec<(InodeId, Option<QueueReason>)>>>;
    /// Returns the files that had a writer at a cut, and whose contents are not fixed yet.
    fn list_unsealed_files(&self) -> impl Future<Output = io::Result<Vec<InodeId>>>;
    /// Returns a test for whether one of some epochs has a snapshot now, or may get one.
    fn read_retention(&self) -> impl Future<Output = io::Result<EpochFilter>>;
    fn publish_status(&self, status: DataRepairStatus);
    /// Makes the shard refuse layouts that `settings` do not allow, before any later call.
    fn publish_settings(&self, settings: DataSettings);
    /// Returns the merge of all published settings, including those from before the shard's start.
    fn read_settings(&self) -> impl Future<Output = io::Result<DataSettings>>;
    /// Returns once the changes are durable.
    fn reclaim_files(
        &self,
        step: ReclaimStep,
        inodes: Vec<InodeId>,
    ) -> impl Future<Output = io::Result<ReclaimBatch>>;
}
