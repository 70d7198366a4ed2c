//! The snapshots of a mount's open listings. Equal ones share their space.

use std::path::Path;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use varve_client::{Client, Error, ListingSpool};
use varve_proto::{DirectoryEntry, DirectoryHandle, Errno, InodeId};

use super::spool_quota::{SpoolQuota, SpoolReservation};

/// Holds large listings. `TMPDIR` may be in memory, or in this mount.
pub(super) const SPOOL_DIRECTORY: &str = "/var/tmp";

pub(super) struct Snapshot {
    pub(super) spool: ListingSpool,
    _reservation: SpoolReservation,
}

#[derive(Default)]
pub(super) struct SnapshotTable {
    quota: Arc<SpoolQuota>,
    /// The latest snapshot of each directory that has several batches.
    latest_snapshots: Mutex<FxHashMap<InodeId, Weak<Snapshot>>>,
}

fn get_free_bytes() -> u64 {
    rustix::fs::statvfs(SPOOL_DIRECTORY).map_or(0, |it| it.f_bavail.saturating_mul(it.f_frsize))
}

async fn has_equal_entries(left: &ListingSpool, right: &ListingSpool) -> bool {
    for index in 0..left.get_batch_count().max(right.get_batch_count()) {
        match (left.read_batch(index), right.read_batch(index)) {
            (Ok(left), Ok(right)) if left == right => tokio::task::yield_now().await,
            _ => return false,
        }
    }
    true
}

impl SnapshotTable {
    /// The quota has accepted these `batches` before a restart, so it refuses none.
    pub(super) fn restore_snapshot(
        &self,
        uid: u32,
        batches: Vec<Vec<DirectoryEntry>>,
    ) -> Result<Arc<Snapshot>, Errno> {
        let mut reservation = SpoolReservation::new(self.quota.clone(), uid);
        let mut spool = ListingSpool::default();
        let mut reserve_space = |size| {
            reservation.try_resize(size, get_free_bytes);
            true
        };
        for batch in batches {
            spool.append_batch(batch, Path::new(SPOOL_DIRECTORY), &mut reserve_space)?;
        }
        Ok(Arc::new(Snapshot { spool, _reservation: reservation }))
    }

    /// Reads all of `directory` as `client`. Gives `ENOMEM` if that exceeds the quota.
    pub(super) async fn take_snapshot(
        &self,
        client: &Client,
        directory: DirectoryHandle,
    ) -> Result<Arc<Snapshot>, Error> {
        let uid = client.get_credentials().uid;
        let mut reservation = SpoolReservation::new(self.quota.clone(), uid);
        let reader = client.read_directory_of(directory).await?;
        let try_reserve = |size| reservation.try_resize(size, get_free_bytes);
        let path = Path::new(SPOOL_DIRECTORY);
        let result =
            ListingSpool::read_within_quota(client, directory, reader, path, try_reserve).await;
        if result.as_ref().is_err_and(|error| *error == Errno::ENOMEM) {
            tracing::warn!(uid, "open listings exceed their quota of memory and {SPOOL_DIRECTORY}");
        }
        let snapshot = Arc::new(Snapshot { spool: result?, _reservation: reservation });
        if snapshot.spool.get_batch_count() <= 1 {
            return Ok(snapshot);
        }
        let latest = self.latest_snapshots.lock().get(&directory.inode).and_then(Weak::upgrade);
        if let Some(latest) = latest
            && has_equal_entries(&latest.spool, &snapshot.spool).await
        {
            return Ok(latest);
        }
        let mut latest_snapshots = self.latest_snapshots.lock();
        latest_snapshots.retain(|_, it| it.strong_count() > 0);
        latest_snapshots.insert(directory.inode, Arc::downgrade(&snapshot));
        Ok(snapshot)
    }
}
