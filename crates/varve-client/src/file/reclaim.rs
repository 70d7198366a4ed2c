//! The work that a metadata server queues: deleting objects, and applying truncations.

use std::io;

use futures::future::join_all;
use rustc_hash::{FxHashMap, FxHashSet};
use varve_proto::{
    DataChange, DataError, DataLayout, DataRequest, DataState, DataStripe, InodeId, ObjectRange,
    QueueReason,
};

use super::open_file::locate_object;
use super::pool::{DataPool, Deadline, convert_refusal};
use crate::{Client, Error};

/// Queue entries that one pass holds in memory.
const MAX_PASS_ENTRY_COUNT: usize = 4 << 20;
/// Files whose requests are in flight together.
const BATCH_FILE_COUNT: usize = 512;

impl Client {
    /// Works through one metadata server's queue, forever. `scan_queue` returns up to the given
    /// count of entries after the given inode, in inode order.
    ///
    /// Each pass waits one hold term between reading an entry and acting on it. That is what
    /// protects a file that was opened just before its last unlink.
    pub async fn run_reclaim_worker(
        &self,
        scan_queue: impl Fn(Option<InodeId>, usize) -> io::Result<Vec<(InodeId, QueueReason)>>,
    ) -> Result<std::convert::Infallible, Error> {
        let hold_term = self.get_data_service()?.hold_term;
        let mut cursor = None;
        loop {
            let entries = scan_queue(cursor, MAX_PASS_ENTRY_COUNT).unwrap_or_else(|error| {
                tracing::error!(%error, "cannot read the reclaim queue");
                Vec::new()
            });
            // Entries that wait for a dead server must not hide the ones after them.
            cursor = entries.get(MAX_PASS_ENTRY_COUNT - 1).map(|(inode, _)| *inode);
            tokio::time::sleep(hold_term + hold_term / 10).await;
            for entries in entries.chunks(BATCH_FILE_COUNT) {
                self.process_entries(entries).await?;
            }
        }
    }

    /// A file whose work fails stays in the queue for the next pass.
    async fn process_entries(&self, entries: &[(InodeId, QueueReason)]) -> Result<(), Error> {
        let begin_work = |&(inode, reason): &(InodeId, QueueReason)| async move {
            let data = self.get_file_state(inode, 0).await.ok()?.data?;
            match reason {
                QueueReason::Truncation => {
                    self.confirm_truncations(inode, &data).await.ok().and(None)
                }
                QueueReason::Unlinked => Some((inode, self.begin_reclaim(inode, data).await?)),
            }
        };
        let files = join_all(entries.iter().map(begin_work).collect::<Vec<_>>()).await;
        let files: Vec<_> = files.into_iter().flatten().collect();
        let pool = &self.get_data_service()?.pool;
        let deleted_inodes = pool.delete_objects(&files, self.get_data_deadline()).await;
        let finish_work = |inode| self.change_file_data(inode, DataChange::FinishReclaim);
        join_all(deleted_inodes.into_iter().map(finish_work).collect::<Vec<_>>()).await;
        Ok(())
    }

    /// Returns the final layout once no client can use the file.
    async fn begin_reclaim(&self, inode: InodeId, data: DataState) -> Option<DataLayout> {
        if !data.is_reclaiming {
            self.change_file_data(inode, DataChange::BeginReclaim).await.ok()?;
            if data.layout.is_empty() {
                return Some(self.get_file_state(inode, 0).await.ok()?.data?.layout);
            }
        }
        Some(data.layout)
    }

    /// Applies the unconfirmed truncations of `data` on all its servers, and records that.
    pub(super) async fn confirm_truncations(
        &self,
        inode: InodeId,
        data: &DataState,
    ) -> Result<(), Error> {
        let (pool, deadline) = (&self.get_data_service()?.pool, self.get_data_deadline());
        let apply_truncations = |stripe_index| async move {
            // A server applies an epoch's truncations before it serves any read in that epoch.
            let (server, object) = locate_object(inode, data, stripe_index);
            let request = DataRequest::Read { object, range: ObjectRange { offset: 0, length: 0 } };
            match pool.send_request(server, deadline, &request).await? {
                Ok(_)
                | Err(
                    DataError::StaleEpoch { .. }
                    | DataError::MissingObject
                    | DataError::OutdatedObject
                    | DataError::WrongDisk { .. },
                ) => Ok(()),
                Err(refusal) => Err(convert_refusal(server, refusal)),
            }
        };
        let results = join_all((0..data.layout.stripes.len()).map(apply_truncations)).await;
        results.into_iter().collect::<Result<(), Error>>()?;
        self.change_file_data(inode, DataChange::ConfirmTruncations { epoch: data.epoch })
            .await
            .map(drop)
    }
}

impl DataPool {
    /// Deletes the objects of `files`, and returns the inodes that have none left.
    pub(super) async fn delete_objects(
        &self,
        files: &[(InodeId, DataLayout)],
        deadline: Deadline,
    ) -> Vec<InodeId> {
        let mut inodes_by_stripe = FxHashMap::<DataStripe, Vec<InodeId>>::default();
        for (inode, layout) in files {
            for stripe in &layout.stripes {
                inodes_by_stripe.entry(*stripe).or_default().push(*inode);
            }
        }
        let find_failure = |(stripe, inodes): (DataStripe, Vec<InodeId>)| async move {
            let request = DataRequest::Delete { inodes };
            match self.send_request(stripe.server, deadline, &request).await {
                Ok(Ok(_)) => None,
                _ => Some(stripe),
            }
        };
        let failures = join_all(inodes_by_stripe.into_iter().map(find_failure)).await;
        let failed_stripes: FxHashSet<_> = failures.into_iter().flatten().collect();
        let is_deleted =
            |layout: &DataLayout| !layout.stripes.iter().any(|s| failed_stripes.contains(s));
        files.iter().filter(|(_, layout)| is_deleted(layout)).map(|(inode, _)| *inode).collect()
    }
}
