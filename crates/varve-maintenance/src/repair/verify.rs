//! Verifies the copies that a stripe keeps, before it gives up another.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::{StreamExt, TryStreamExt};
use varve_client::data_engine::{CopyError, StripeAccess};
use varve_client::internal::OwnerShard;
use varve_proto::{DataState, UnitSummary};

use super::Worker;
use super::compare::SERVER_WINDOW_UNIT_COUNT;

/// Reads all units of an in-sync copy, and rewrites each bad block that another copy has intact.
/// Returns whether no bad block remains.
pub(super) async fn verify_copy(
    worker: &Worker<'_>,
    owner_shard: OwnerShard<'_>,
    data: &DataState,
    (stripe_index, copy_index): (usize, usize),
) -> Result<bool, CopyError> {
    let (engine, inode) = (&*worker.service.engine, owner_shard.inode);
    let copy = data.layout.stripes[stripe_index].copies[copy_index];
    // Each request has its own deadline, because the source of a rewrite may be down.
    let access_stripe = || {
        StripeAccess::new(engine, inode, data, stripe_index, owner_shard.client.compute_deadline())
    };
    let is_intact = &AtomicBool::new(true);
    let verify_unit = |UnitSummary { index: unit_index, stamp, .. }| async move {
        let unit = (copy.get_id(), unit_index);
        if worker.verified_units.contains_unit(inode, data, unit) {
            return Ok(());
        }
        let verification = async {
            match access_stripe().verify_unit(unit_index, copy_index).await? {
                Ok(()) => worker.verified_units.insert_unit(inode, data, unit),
                Err(error) => {
                    tracing::warn!(%inode, stripe_index, unit_index, ?error, "a block is bad on all copies");
                    is_intact.store(false, Relaxed);
                }
            }
            Ok(())
        };
        worker.throttle.run_transfer(engine, (copy.server, stamp.length), verification).await
    };
    let mut start = 0;
    while start < u64::MAX {
        let units;
        (units, start) = access_stripe().list_units(copy_index, start).await?;
        let units = futures::stream::iter(units).map(Ok);
        units.try_for_each_concurrent(SERVER_WINDOW_UNIT_COUNT, verify_unit).await?;
    }
    Ok(is_intact.load(Relaxed))
}
