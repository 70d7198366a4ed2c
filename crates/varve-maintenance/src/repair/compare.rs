//! Makes the copies of a stripe cover its primary, by sending only the units that differ.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use varve_client::data_engine::{CopyError, DataEngine, StripeAccess};
use varve_proto::{
    CopyId, CopyVersions, DataServerId, DataState, InodeId, MonotonicTime, STRIPE_UNIT_BYTES,
    UnitStamp, UnitSummary,
};

use super::Worker;

/// Units in flight from one data server, and from all, for one worker.
pub(super) const SERVER_WINDOW_UNIT_COUNT: usize = 4;
const TOTAL_WINDOW_UNIT_COUNT: usize = 24;
/// What a transfer counts as at least.
const MIN_TRANSFER_BYTES: u32 = 128 << 10;
/// Bounds the pause after a transfer that a fault has delayed.
const MAX_PAUSE: Duration = Duration::from_secs(1);

/// Limits a worker's share of the disks and the network, whatever their speed: a transfer keeps its
/// part of the windows for twice the time that it takes.
pub(super) struct Throttle {
    total_window: Semaphore,
    server_windows: Mutex<BTreeMap<DataServerId, Arc<Semaphore>>>,
}

fn create_window(unit_count: usize) -> Semaphore {
    Semaphore::new(unit_count * STRIPE_UNIT_BYTES as usize)
}

impl Default for Throttle {
    fn default() -> Self {
        Self {
            total_window: create_window(TOTAL_WINDOW_UNIT_COUNT),
            server_windows: Mutex::default(),
        }
    }
}

impl Throttle {
    pub(super) async fn run_transfer(
        &self,
        engine: &DataEngine,
        (source, byte_count): (DataServerId, u32),
        transfer: impl Future<Output = Result<(), CopyError>>,
    ) -> Result<(), CopyError> {
        let create_server_window = || Arc::new(create_window(SERVER_WINDOW_UNIT_COUNT));
        let server_window =
            self.server_windows.lock().entry(source).or_insert_with(create_server_window).clone();
        let permit_count = byte_count.clamp(MIN_TRANSFER_BYTES, STRIPE_UNIT_BYTES as u32);
        let _server_permit = server_window.acquire_many(permit_count).await;
        let _total_permit = self.total_window.acquire_many(permit_count).await;
        let start_time = engine.get_time();
        transfer.await?;
        engine.sleep(MAX_PAUSE.min(engine.get_time() - start_time)).await;
        Ok(())
    }
}

/// The units that were verified, for each file whose repair is unfinished. A step that a new epoch
/// restarts does not read them again, unless the file's copy count has changed.
#[derive(Default)]
pub(super) struct VerifiedUnits(Mutex<BTreeMap<InodeId, BTreeSet<VerifiedUnit>>>);

/// The file's copy count at the time, and the copy with the unit's index.
type VerifiedUnit = (u8, (CopyId, u64));

impl VerifiedUnits {
    pub(super) fn contains_unit(
        &self,
        inode: InodeId,
        data: &DataState,
        unit: (CopyId, u64),
    ) -> bool {
        self.0
            .lock()
            .get(&inode)
            .is_some_and(|units| units.contains(&(data.layout.get_copy_count(), unit)))
    }

    pub(super) fn insert_unit(&self, inode: InodeId, data: &DataState, unit: (CopyId, u64)) {
        self.0.lock().entry(inode).or_default().insert((data.layout.get_copy_count(), unit));
    }

    pub(super) fn remove_file(&self, inode: InodeId) {
        self.0.lock().remove(&inode);
    }
}

/// Also rewrites bad blocks. Returns the disk versions with which each copy covers the primary.
pub(super) async fn synchronize_stripe(
    worker: &Worker<'_>,
    inode: InodeId,
    data: &DataState,
    stripe_index: usize,
) -> Result<CopyVersions, CopyError> {
    let engine = &*worker.service.engine;
    let stripe = &StripeAccess::new(engine, inode, data, stripe_index, MonotonicTime::NEVER);
    let copies = &data.layout.stripes[stripe_index].copies;
    for copy_index in 1..copies.len() {
        let synchronize_unit = |(unit_index, units): (u64, [Option<UnitSummary>; 2])| async move {
            let [primary_stamp, stamp] =
                units.map(|it| it.map_or(UnitStamp::default(), |it| it.stamp));
            let [is_primary_damaged, is_damaged] =
                units.map(|it| it.is_some_and(|it| it.has_bad_blocks));
            let is_covered = stamp.covers_stamp(primary_stamp, data.fencing.epoch);
            if is_covered && !is_primary_damaged && !is_damaged {
                return Ok(());
            }
            let transfer = async {
                if !is_covered {
                    return stripe.copy_unit(unit_index, copy_index).await;
                }
                for (index, is_damaged) in [(0, is_primary_damaged), (copy_index, is_damaged)] {
                    if is_damaged && let Err(error) = stripe.restore_unit(unit_index, index).await {
                        // The copy stays, because its other blocks may be the only intact ones.
                        tracing::warn!(%inode, stripe_index, unit_index, ?error, "cannot rewrite bad blocks");
                    }
                }
                Ok(())
            };
            worker
                .throttle
                .run_transfer(engine, (copies[0].server, primary_stamp.length), transfer)
                .await?;
            worker.counts.lock().copied_bytes += u64::from(primary_stamp.length);
            Ok(())
        };
        // An equal stamp does not prove that the bytes of a reused object are still readable, and an
        // intact copy may be removed once this one is in sync.
        let synchronize_and_verify_unit = |(unit_index, units): (u64, [Option<UnitSummary>; 2])| async move {
            synchronize_unit((unit_index, units)).await?;
            let copy = copies[copy_index];
            let unit = (copy.get_id(), unit_index);
            if copy.is_joining
                && let Some(UnitSummary { stamp, .. }) = units[1]
                && !worker.verified_units.contains_unit(inode, data, unit)
            {
                let verification = async { stripe.verify_unit(unit_index, copy_index).await? };
                worker
                    .throttle
                    .run_transfer(engine, (copy.server, stamp.length), verification)
                    .await?;
                worker.verified_units.insert_unit(inode, data, unit);
            }
            Ok(())
        };
        let mut start = 0;
        while start < u64::MAX {
            // In the other order, a write between the listings would look like a difference.
            let (primary_units, primary_end) = stripe.list_units(0, start).await?;
            let (units, end) = stripe.list_units(copy_index, start).await?;
            start = end.min(primary_end);
            let mut pairs = BTreeMap::<u64, [Option<UnitSummary>; 2]>::new();
            for (side, units) in [primary_units, units].into_iter().enumerate() {
                for unit in units.into_iter().filter(|unit| unit.index < start) {
                    pairs.entry(unit.index).or_default()[side] = Some(unit);
                }
            }
            let pairs = futures::stream::iter(pairs).map(Ok);
            pairs
                .try_for_each_concurrent(SERVER_WINDOW_UNIT_COUNT, synchronize_and_verify_unit)
                .await?;
        }
    }
    Ok(stripe.get_summary().copy_versions)
}
