//! Finishes the appends of clients that have stopped, with the bytes that the owner shard keeps.
//!
//! Such a write has the ID of the append's own, so a data server applies only one of them. It takes no
//! ticket, and has the disk version of a state in which the append was pending. So it replaces no write
//! that follows the end of the reservation.

use std::time::Duration;

use futures::future::try_join_all;
use varve_proto::{
    Credentials, DataChange, DataState, FileHold, MonotonicTime, ObjectRange, PendingAppend, Query,
    QueryOutput, StoredAppend, Timestamp, WriteSummary,
};

use super::owner_shard::{OwnerShard, get_data};
use super::stripe::StripeIo;
use crate::Error;
use crate::data_engine::{ObjectWrite, split_into_units};

/// Bound on the work of one client. The owner shard asks another for the appends that remain.
const TIMEOUT: Duration = Duration::from_secs(10);

/// Runs in the background, because the caller may not need the appends' data servers.
pub(crate) fn start_finishing_appends(owner_shard: OwnerShard<'_>) {
    // With the caller's credentials, the commit would clear setuid.
    let client = owner_shard.client.with_credentials(Credentials::default()).with_timeout(TIMEOUT);
    let inode = owner_shard.inode;
    owner_shard.engine.spawn_task(async move {
        let finish = async { finish_appends(OwnerShard::new(&client, inode)?).await };
        if let Err(error) = finish.await {
            tracing::debug!(%inode, %error, "cannot finish the stalled appends of other clients");
        }
    });
}

async fn finish_appends(owner_shard: OwnerShard<'_>) -> Result<(), Error> {
    let deadline = owner_shard.client.compute_deadline();
    loop {
        let state = owner_shard.get_state().await?;
        let data = get_data(&state)?;
        let (inode, holder) = (owner_shard.inode, owner_shard.get_holder());
        let query = Query::HoldFile { inode, holder, hold: FileHold::ListStalledAppends };
        let mut appends = match owner_shard.client.query(query).await? {
            QueryOutput::StalledAppends(appends) => appends,
            output => return Err(Error::from_unexpected_reply(output)),
        };
        appends.retain(|append| data.lease.pending_appends.contains(&append.reservation));
        if appends.is_empty() || data.fencing.barrier.is_some() {
            return Ok(());
        }
        let wall_time = owner_shard.engine.get_driver().get_wall_time();
        let time = wall_time.max(data.get_time_floor(state.modify_time, state.change_time));
        let finish = |append| finish_append(owner_shard, data, append, time, deadline);
        try_join_all(Vec::from_iter(appends.into_iter().map(finish))).await?;
        owner_shard.check_deadline(deadline)?;
    }
}

/// The append stays pending if the epoch of `data` is old.
async fn finish_append(
    owner_shard: OwnerShard<'_>,
    data: &DataState,
    StoredAppend { reservation, epoch, contents }: StoredAppend,
    time: Timestamp,
    deadline: MonotonicTime,
) -> Result<(), Error> {
    let PendingAppend { holder, sequence, start } = reservation;
    // The append is ordered at its reservation, so later truncations apply to it.
    let end = data.get_surviving_size(epoch).unwrap_or(0).min(start + contents.bytes.len() as u64);
    let io = StripeIo::new(owner_shard, data, deadline);
    let mut writes = WriteSummary::default();
    for ((offset, length), id) in split_into_units(start, end).zip(contents.write_ids) {
        let (stripe_index, object_offset) = data.layout.locate_offset(offset);
        let range = ObjectRange { offset: object_offset, length: length as u32 };
        let payload = contents.bytes.slice((offset - start) as usize..).slice(..length);
        let mut write = ObjectWrite::from_range(range, payload);
        (write.is_fenced, write.original_holder) = (true, Some(holder));
        let Some(unit_writes) = io.write_shared(stripe_index, &write, id, time).await? else {
            return Ok(());
        };
        writes.merge_summary(&unit_writes);
    }
    let change = DataChange::CommitShared {
        holder,
        epoch: data.fencing.epoch,
        writes,
        append_sequence: sequence,
        is_from_writer: true,
    };
    owner_shard.change_data_until(change, deadline).await.map(drop)
}
