//! Verifies the copies that a stripe keeps, before it gives up another.

use futures::{StreamExt, TryStreamExt};
use varve_proto::{DataState, UnitSummary};

use super::Worker;
use super::compare::SERVER_WINDOW_UNIT_COUNT;
use crate::data_engine::{CopyError, StripeAccess};
use crate::file::home::FileHome;

/// Reads all units of an in-sync copy, and rewrites each bad block that another copy has intact.
pub(super) async fn verify_copy(
    worker: &Worker<'_>,
    home: FileHome<'_>,
    data: &DataState,
    (stripe_index, copy_index): (usize, usize),
) -> Result<(), CopyError> {
    let (engine, inode) = (&*worker.service.engine, home.inode);
    let copy = data.layout.stripes[stripe_index].copies[copy_index];
    // Each request has its own deadline, because the source of a rewrite may be down.
    let access_stripe =
        || StripeAccess::new(engine, inode, data, stripe_index, home.client.compute_deadline());
    let verify_unit = |UnitSummary { index: unit_index, stamp, .. }| async move {
        let unit = (copy.get_id(), unit_index);
        if worker.verified_units.contains_unit(inode, data, unit) {
            return Ok(());
        }
        let verification = async {
            if let Err(error) = access_stripe().verify_unit(unit_index, copy_index).await? {
                tracing::warn!(%inode, stripe_index, unit_index, ?error, "a block is bad on all copies");
            }
            Ok(())
        };
        worker.throttle.run_transfer(engine, (copy.server, stamp.length), verification).await?;
        worker.verified_units.insert_unit(inode, data, unit);
        Ok(())
    };
    let mut start = 0;
    while start < u64::MAX {
        let units;
        (units, start) = access_stripe().list_units(copy_index, start).await?;
        let units = futures::stream::iter(units).map(Ok);
        units.try_for_each_concurrent(SERVER_WINDOW_UNIT_COUNT, verify_unit).await?;
    }
    Ok(())
}
