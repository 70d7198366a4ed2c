//! Changes a file's copies after one of them has failed a request.

use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use varve_proto::{
    CopyChange, CopyId, DataChange, DataCopy, DataError, DataRequest, DataState, Errno,
    MonotonicTime, ObjectRange, ObjectReference,
};

use super::owner_shard::{OwnerShard, get_data};
use crate::data_engine::{CopyError, CopyFailure, StripeAccess};
use crate::{Cause, Error};

/// After this time without a survivor's reply, the failed copy is tried again.
const SURVIVOR_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for the other stripes of an unresponsive server, which the caller does not need yet.
const OTHER_SURVIVOR_TIMEOUT: Duration = Duration::from_millis(100);

/// Records the incarnation of the copy of `error`, or removes it. Returns whether the
/// file's epoch now exceeds that of `data`. If it does not, the stripe has no reachable copy yet. In
/// both cases the caller rereads the inode and repeats its request, until its deadline.
pub(crate) async fn replace_failed_copy(
    owner_shard: OwnerShard<'_>,
    data: &DataState,
    error: CopyError,
    deadline: MonotonicTime,
) -> Result<bool, Error> {
    let engine = owner_shard.engine;
    let server = error.copy.server;
    let changes = match error.failure {
        CopyFailure::StaleEpoch => return Ok(true),
        CopyFailure::Restarted(incarnation) => {
            let mut changes = list_incarnation_changes(owner_shard, data);
            changes.push(CopyChange::RecordIncarnation { server, incarnation });
            changes
        }
        // Only a joining copy is removed for a lack of space.
        CopyFailure::NoSpace if !get_copy(data, error.copy).1.is_joining => {
            return Err(error.into_error());
        }
        _ => {
            let is_unresponsive = matches!(error.failure, CopyFailure::Unresponsive(_));
            let retry_time = deadline.min(engine.get_time() + SURVIVOR_TIMEOUT);
            let (survivor, other_removals) =
                futures::join!(find_survivor(owner_shard, data, error.copy, retry_time), async {
                    if is_unresponsive {
                        list_other_removals(owner_shard, data, error.copy).await
                    } else {
                        Vec::new()
                    }
                });
            match survivor {
                Survivor::Confirmed => {}
                Survivor::HasLaterEpoch => return Ok(true),
                Survivor::Absent if !is_unresponsive => return Err(error.into_error()),
                Survivor::Absent | Survivor::Unresponsive => {
                    engine.sleep(OTHER_SURVIVOR_TIMEOUT).await;
                    let has_failed = |copy: &DataCopy| {
                        engine.find_connection(copy.server).is_none()
                            && engine.get_time() >= engine.get_failure_time(copy.server)
                    };
                    let (stripe_index, _) = get_copy(data, error.copy);
                    let is_expired = engine.get_time() >= deadline
                        || data.layout.stripes[stripe_index].list_in_sync_copies().any(has_failed);
                    return if is_expired {
                        Err(describe_outage(owner_shard, data, error))
                    } else {
                        Ok(false)
                    };
                }
            }
            tracing::debug!(inode = %owner_shard.inode, ?error, "removing a copy");
            [vec![CopyChange::Remove(error.copy)], other_removals].concat()
        }
    };
    let change = DataChange::ChangeCopies { epoch: data.fencing.epoch, changes };
    match owner_shard.change_data_until(change, deadline).await {
        Err(error) if error != Errno::ESTALE => Err(error),
        _ => Ok(true),
    }
}

/// Makes the in-sync `full_copy` the primary, and the other copies equal to it in the units of
/// `ranges`. That reverts the unfinished writes for which it has no space, and keeps all copies of
/// the committed bytes. Returns false if another change or failure has intervened.
///
/// Gives `ENOSPC` if no copy can serve as the primary, because each is full and lacks a block.
pub(crate) async fn revert_unfinished_writes(
    owner_shard: OwnerShard<'_>,
    data: &DataState,
    full_copy: CopyId,
    ranges: &[ObjectRange],
    deadline: MonotonicTime,
) -> Result<bool, Error> {
    let (stripe_index, _) = get_copy(data, full_copy);
    let copies = data.layout.stripes[stripe_index].list_in_sync_copies();
    let mut candidates = Vec::from_iter(copies.map(DataCopy::get_id));
    let (mut epoch, mut full_copy) = (data.fencing.epoch, full_copy);
    while !candidates.is_empty() {
        // A primary that has failed lacks the space to rewrite a bad block. Any other copy may do.
        let primary =
            candidates.remove(candidates.iter().position(|it| *it == full_copy).unwrap_or(0));
        // In the new epoch, no other copy's later stamp covers the primary's.
        let change =
            DataChange::ChangeCopies { epoch, changes: vec![CopyChange::Promote(primary)] };
        match owner_shard.change_data_until(change, deadline).await {
            Err(error) if error == Errno::ESTALE => return Ok(false),
            result => result?,
        };
        let state = owner_shard.get_state().await?;
        let data = get_data(&state)?;
        if data.layout.stripes[stripe_index].get_primary().get_id() != primary {
            return Ok(false);
        }
        let engine = owner_shard.engine;
        let stripe = StripeAccess::new(engine, owner_shard.inode, data, stripe_index, deadline);
        match stripe.equalize_units(ranges).await {
            Err(CopyError { copy, failure: CopyFailure::NoSpace })
                if !get_copy(data, copy).1.is_joining =>
            {
                (epoch, full_copy) = (data.fencing.epoch, copy)
            }
            result => return Ok(result.is_ok()),
        }
    }
    Err(Errno::ENOSPC.into())
}

/// Returns the changes that record the known incarnations of the file's connected servers.
pub fn list_incarnation_changes(owner_shard: OwnerShard<'_>, data: &DataState) -> Vec<CopyChange> {
    let mut changes = Vec::new();
    for (_, &DataCopy { server, incarnation: recorded, .. }) in data.layout.list_copies() {
        let status = owner_shard.engine.get_status(server);
        let incarnation = status.map_or(recorded, |status| status.incarnation);
        let change = CopyChange::RecordIncarnation { server, incarnation };
        if incarnation != recorded && !changes.contains(&change) {
            changes.push(change);
        }
    }
    changes
}

/// Asks whether the disk of `copy`, in any incarnation, has its version and confirmed truncations.
pub async fn confirm_copy(
    owner_shard: OwnerShard<'_>,
    data: &DataState,
    (stripe_index, copy): (usize, &DataCopy),
    deadline: MonotonicTime,
) -> Result<Result<(), DataError>, Error> {
    let object = data.locate_copy(owner_shard.inode, stripe_index, copy);
    let request = DataRequest::Read {
        object: ObjectReference { incarnation: None, ..object },
        range: ObjectRange { offset: 0, length: 0 },
    };
    Ok(owner_shard.engine.send_request(copy.server, deadline, &request).await?.map(drop))
}

/// The best answer of a stripe's other in-sync copies.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Survivor {
    Confirmed,
    HasLaterEpoch,
    Unresponsive,
    /// There is none, or each has lost data.
    Absent,
}

fn get_copy(data: &DataState, id: CopyId) -> (usize, &DataCopy) {
    data.layout.find_copy(id).expect("the failed request was for a listed copy")
}

async fn find_survivor(
    owner_shard: OwnerShard<'_>,
    data: &DataState,
    failed_id: CopyId,
    deadline: MonotonicTime,
) -> Survivor {
    let (stripe_index, failed_copy) = get_copy(data, failed_id);
    if failed_copy.is_joining {
        return Survivor::Confirmed;
    }
    let copies = data.layout.stripes[stripe_index].list_in_sync_copies();
    let mut replies = FuturesUnordered::new();
    for copy in copies.filter(|copy| *copy != failed_copy) {
        replies.push(confirm_copy(owner_shard, data, (stripe_index, copy), deadline));
    }
    let mut survivor = Survivor::Absent;
    while let Some(reply) = replies.next().await {
        match reply {
            Ok(Ok(())) => return Survivor::Confirmed,
            Ok(Err(DataError::StaleEpoch { .. })) => return Survivor::HasLaterEpoch,
            Ok(Err(_)) => {}
            Err(_) => survivor = Survivor::Unresponsive,
        }
    }
    survivor
}

/// Returns the removals of the file's other copies on the server of `unresponsive_id` that have a survivor.
async fn list_other_removals(
    owner_shard: OwnerShard<'_>,
    data: &DataState,
    unresponsive_id: CopyId,
) -> Vec<CopyChange> {
    let deadline = owner_shard.engine.get_time() + OTHER_SURVIVOR_TIMEOUT;
    let ids = data.layout.list_copies().map(|(_, copy)| copy.get_id());
    let ids = Vec::from_iter(
        ids.filter(|id| id.server == unresponsive_id.server && *id != unresponsive_id),
    );
    let plan_removal = |id| async move {
        let survivor = find_survivor(owner_shard, data, id, deadline).await;
        (survivor == Survivor::Confirmed).then_some(CopyChange::Remove(id))
    };
    join_all(ids.into_iter().map(plan_removal)).await.into_iter().flatten().collect()
}

/// Returns a retryable error that names an unresponsive server of the stripe.
fn describe_outage(owner_shard: OwnerShard<'_>, data: &DataState, error: CopyError) -> Error {
    let mut copies = data.layout.stripes[get_copy(data, error.copy).0].list_in_sync_copies();
    match copies.find(|copy| copy.get_id() != error.copy) {
        Some(&DataCopy { server, .. })
            if !matches!(error.failure, CopyFailure::Unresponsive(_)) =>
        {
            let timeout = Error::DataUnavailable { server, cause: Cause::Timeout };
            owner_shard.engine.get_status(server).err().unwrap_or(timeout)
        }
        _ => error.into_error(),
    }
}
