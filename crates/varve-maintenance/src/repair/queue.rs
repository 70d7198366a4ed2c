//! Counts and repairs the files in the shard's queue.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use futures::{Stream, StreamExt, TryStreamExt};
use varve_proto::{InodeId, QueueReason};

use super::file_repair::{FileRepair, Scope};
use super::{ShardAccess, Worker};

const PAGE_ENTRY_COUNT: usize = 4096;
/// Reading a page takes about 1 ms, so this bounds the share of a core.
const PAGE_PAUSE: Duration = Duration::from_millis(50);
const COUNT_PERIOD: Duration = Duration::from_millis(500);
/// Files that are repaired together. Small files wait for round trips, not for the throttle.
const CONCURRENT_FILE_COUNT: usize = 32;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct QueueCounts {
    pub(super) degraded_file_count: u64,
    pub(super) moving_file_count: u64,
    /// Files that await a comparison, or the deletion of a removed copy.
    other_file_count: u64,
    pub(super) snapshot_bytes: u64,
}

impl QueueCounts {
    fn add_entry(&mut self, reason: QueueReason) {
        match reason {
            QueueReason::MissingCopy | QueueReason::UnlinkedMissingCopy => {
                self.degraded_file_count += 1
            }
            QueueReason::ExtraCopy => self.moving_file_count += 1,
            QueueReason::Comparison | QueueReason::RemovedCopy => self.other_file_count += 1,
            QueueReason::Retained { byte_count, may_differ, has_removed_copy, .. } => {
                // Sizes include holes, so no disk bounds their sum.
                self.snapshot_bytes = self.snapshot_bytes.saturating_add(byte_count);
                self.other_file_count += u64::from(may_differ || has_removed_copy);
            }
            QueueReason::Unlinked
            | QueueReason::Truncation
            | QueueReason::WriteShared
            | QueueReason::Linkable => {}
        }
    }

    pub(super) fn has_transfers(&self) -> bool {
        self.degraded_file_count + self.moving_file_count > 0
    }
}

/// Returns the current queue, in pages.
fn read_queue<'a>(
    worker: &'a Worker<'_>,
    shard: &'a impl ShardAccess,
    changes: Vec<(InodeId, Option<QueueReason>)>,
) -> impl Stream<Item = io::Result<Vec<(InodeId, QueueReason)>>> + 'a {
    let read_page = move |cursor: Option<(Option<InodeId>, BTreeMap<_, _>)>| async move {
        let Some((after, mut changes)) = cursor else { return Ok(None) };
        if after.is_some() {
            worker.service.engine.sleep(PAGE_PAUSE).await;
        }
        let mut entries = shard.scan_queue(after, PAGE_ENTRY_COUNT)?;
        let last_inode = entries.get(PAGE_ENTRY_COUNT - 1).map(|(inode, _)| *inode);
        let cursor = last_inode.map(|inode| (last_inode, changes.split_off(&InodeId(inode.0 + 1))));
        entries.retain(|(inode, _)| !changes.contains_key(inode));
        entries.extend(changes.into_iter().filter_map(|(inode, reason)| Some(inode).zip(reason)));
        Ok(Some((entries, cursor)))
    };
    futures::stream::try_unfold(Some((None, BTreeMap::from_iter(changes))), read_page)
}

pub(super) async fn count_queue(
    worker: &Worker<'_>,
    shard: &impl ShardAccess,
) -> io::Result<QueueCounts> {
    let count_page = async |mut counts: QueueCounts, entries: Vec<_>| {
        entries.into_iter().for_each(|(_, reason)| counts.add_entry(reason));
        Ok(counts)
    };
    let pages = read_queue(worker, shard, shard.list_queue_changes().await?);
    pages.try_fold(QueueCounts::default(), count_page).await
}

/// Keeps the published status current.
pub(super) async fn run_counts(worker: &Worker<'_>, shard: &impl ShardAccess) -> Infallible {
    loop {
        // A scan's results are published only with a count that includes the files that it queued.
        let scan = worker.counts.lock().scan;
        match count_queue(worker, shard).await {
            Ok(counts) => {
                worker.counts.lock().queue = counts;
                shard.publish_status(worker.get_status(scan));
                worker
                    .service
                    .engine
                    .run_until(
                        worker.service.engine.get_time() + COUNT_PERIOD,
                        worker.count_requests.notified(),
                    )
                    .await;
            }
            Err(error) => worker.pause_after_error(&error).await,
        }
    }
}

/// Runs a pass whenever the queue or a server has changed, and with a growing delay otherwise.
pub(super) async fn run_repairs(worker: &Worker<'_>, shard: &impl ShardAccess) -> Infallible {
    let mut delay = COUNT_PERIOD;
    loop {
        let (servers, counts) = (worker.get_servers(), worker.counts.lock().queue);
        if (counts.has_transfers() || counts.other_file_count > 0)
            && let Err(error) = run_pass(worker, shard).await
        {
            worker.pause_after_error(&error).await;
        }
        worker.service.engine.sleep(COUNT_PERIOD).await;
        let has_changed = || {
            worker.counts.lock().queue != counts || worker.get_servers().has_changed_since(&servers)
        };
        worker.wait_until(delay, has_changed).await;
        delay = if has_changed() {
            COUNT_PERIOD
        } else {
            worker.service.get_open_lease_term().min(2 * delay)
        };
    }
}

async fn run_pass(worker: &Worker<'_>, shard: &impl ShardAccess) -> io::Result<()> {
    let select_files = |entries: Vec<(InodeId, QueueReason)>| {
        // After a rebuild, all removed copies of a server that is down wait for it.
        let can_delete = worker.get_servers().are_all_connected();
        let is_due = move |(_, reason): &(InodeId, QueueReason)| match reason {
            QueueReason::MissingCopy
            | QueueReason::UnlinkedMissingCopy
            | QueueReason::ExtraCopy
            | QueueReason::Comparison => true,
            QueueReason::RemovedCopy => can_delete,
            QueueReason::Retained { may_differ, has_removed_copy, .. } => {
                *may_differ || (*has_removed_copy && can_delete)
            }
            QueueReason::Unlinked
            | QueueReason::Truncation
            | QueueReason::WriteShared
            | QueueReason::Linkable => false,
        };
        futures::stream::iter(entries.into_iter().filter(is_due)).map(Ok)
    };
    let repair_file = async |(inode, _)| {
        FileRepair::new(worker, inode, Scope::Synchronize).run_steps().await;
        Ok(())
    };
    let pages = read_queue(worker, shard, shard.list_queue_changes().await?);
    let files = pages.map_ok(select_files).try_flatten();
    files.try_for_each_concurrent(CONCURRENT_FILE_COUNT, repair_file).await
}

#[cfg(test)]
mod tests {
    use varve_proto::{DataRepairStatus, SnapshotEpoch};

    use super::*;

    #[test]
    fn sizes_of_retained_sparse_files_saturate_on_one_shard_and_over_shards() {
        let mut counts = QueueCounts::default();
        for _ in 0..1_200_000 {
            counts.add_entry(QueueReason::Retained {
                first_epoch: SnapshotEpoch(0),
                end_epoch: SnapshotEpoch(1),
                byte_count: 15 << 40,
                may_differ: false,
                has_removed_copy: false,
            });
        }
        let shard =
            DataRepairStatus { snapshot_bytes: counts.snapshot_bytes, ..Default::default() };
        let mut sum = shard;
        sum.add_counts(&shard);
        assert_eq!([shard.snapshot_bytes, sum.snapshot_bytes], [u64::MAX; 2]);
    }
}
