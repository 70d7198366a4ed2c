//! The steps that keep a file's contents for its snapshots.

use std::convert::Infallible;
use std::ops::Range;

use futures::future::try_join_all;
use varve_proto::{
    CloneMethod, CopyVersions, DataChange, DataState, Errno, FileIntent, FileState, InodeId,
    MonotonicTime, PendingClone, Query, WriterFence,
};

use super::deletion::{delete_objects, list_object_ids};
use super::holder_probe::HolderWait;
use super::owner_shard::{OwnerShard, get_data};
use super::retry::RETRY_DELAY;
use super::sharing::{confirm_epoch, query_file_use};
use super::stripe::StripeIo;
use crate::Error;
use crate::data_engine::CloneTarget;

/// Makes one attempt to fix the contents that the latest snapshot gets. It waits for the flush of an
/// exclusive lease as a reader does, and then fences the writers that remain.
pub async fn seal_contents(
    owner_shard: OwnerShard<'_>,
    deadline: MonotonicTime,
) -> Result<(), Error> {
    let try_seal = async |unresponsive_generation| {
        let change = DataChange::SealContents { unresponsive_generation };
        match owner_shard.change_data_until(change, deadline).await {
            Err(error) if error == Errno::EBUSY => Ok(false),
            result => result.map(|_| true),
        }
    };
    if !try_seal(None).await? {
        // A second recall could hit the holder's next lease, and make the file write-shared.
        let file_use =
            query_file_use(owner_shard, FileIntent::Read, true, HolderWait::Wait, deadline).await?;
        let generation = get_data(&file_use.state)?.lease.generation;
        let generation = file_use.is_holder_unresponsive.then_some(generation);
        if !try_seal(generation).await? {
            owner_shard.engine.sleep(RETRY_DELAY).await;
            return Ok(());
        }
    }
    let state = owner_shard.get_state().await?;
    let data = get_data(&state)?;
    match data.get_writer_fence() {
        WriterFence::Raised(_) => confirm_epoch(owner_shard, data, deadline).await,
        WriterFence::Confirmed | WriterFence::Required => Ok(()),
    }
}

/// Clones frozen bytes, so that those at `offsets` may be changed. [`CloneMethod::Link`] makes one attempt,
/// and permits only a truncation to 0. The caller then reads the inode again, because
/// the clone may be another client's. No error changes the file's contents.
pub async fn clone_contents(
    owner_shard: OwnerShard<'_>,
    method: CloneMethod,
    offsets: Range<u64>,
    deadline: MonotonicTime,
) -> Result<(), Error> {
    while !Box::pin(try_clone(owner_shard, method, offsets.clone(), deadline))
        .await
        .map_err(Error::into_not_applied)?
        && method == CloneMethod::Copy
    {
        owner_shard.check_deadline(deadline)?;
    }
    Ok(())
}

/// Returns false if it must be repeated. Several clients can work on one clone.
async fn try_clone(
    owner_shard: OwnerShard<'_>,
    method: CloneMethod,
    offsets: Range<u64>,
    deadline: MonotonicTime,
) -> Result<bool, Error> {
    let change = DataChange::BeginClone { holder: owner_shard.get_holder(), method, offsets };
    match owner_shard.change_data_until(change, deadline).await {
        Err(error) if error == Errno::EBUSY => {
            return seal_contents(owner_shard, deadline).await.map(|()| false);
        }
        result => result?,
    };
    let state = owner_shard.get_state().await?;
    let data = get_data(&state)?;
    let Some(pending) = data.get_pending_clone().filter(|it| !it.is_linked) else {
        return Ok(true);
    };
    let PendingClone { inode, offsets, method, source_digest, .. } = pending;
    // A cut may have followed `BeginClone`.
    if source_digest != data.compute_clone_digest(state.size, method)
        || data.get_unfenced_writes().is_some()
    {
        return Ok(false);
    }
    let Some(clone) = find_data(OwnerShard { inode, ..owner_shard }).await? else {
        return Ok(false);
    };
    let size = if method == CloneMethod::Link { state.size } else { data.get_frozen_size() };
    let (start, size) = (offsets.start, size.min(offsets.end));
    let target = CloneTarget { inode, data: &clone, start, size, method };
    let result = tokio::select! {
        biased;
        result = finish_clone(owner_shard, data, target, deadline) => result,
        never = renew_open_lease(owner_shard, inode) => match never {},
    };
    if result != Ok(true) && find_data(OwnerShard { inode, ..owner_shard }).await == Ok(None) {
        // The requests that followed its reclamation have created objects again.
        delete_objects(owner_shard.engine, &[(inode, list_object_ids(&clone))], deadline).await;
    }
    result
}

/// Returns `None` for a file that has been reclaimed.
pub(crate) async fn find_data(owner_shard: OwnerShard<'_>) -> Result<Option<DataState>, Error> {
    match owner_shard.get_state().await {
        Err(error) if error == Errno::ENOENT => Ok(None),
        result => result.map(|FileState { data, .. }| data.filter(|data| !data.is_reclaiming)),
    }
}

/// Returns false if the file's copies or its frozen size have changed meanwhile.
async fn finish_clone(
    owner_shard: OwnerShard<'_>,
    data: &DataState,
    target: CloneTarget<'_>,
    deadline: MonotonicTime,
) -> Result<bool, Error> {
    let io = StripeIo::new(owner_shard, data, deadline);
    let stripes = (0..data.layout.stripes.len()).map(|index| io.clone_stripe(index, target));
    let mut versions = CopyVersions::default();
    for stripe_versions in try_join_all(stripes).await? {
        let Some(stripe_versions) = stripe_versions else { return Ok(false) };
        versions.merge_versions(&stripe_versions);
    }
    let change = DataChange::FinishClone { clone: target.inode, size: target.size, versions };
    match owner_shard.change_data_until(change, deadline).await {
        Err(error) if error == Errno::ESTALE => Ok(false),
        result => result.map(|_| true),
    }
}

async fn renew_open_lease(owner_shard: OwnerShard<'_>, clone: InodeId) -> Infallible {
    let OwnerShard { client, engine, .. } = owner_shard;
    loop {
        engine.sleep(engine.get_driver().get_open_lease_term() / 3).await;
        let (shard, holder) = (clone.get_owner_shard(), owner_shard.get_holder());
        // After a failure, `FinishClone` shows whether the clone has been reclaimed.
        _ = client.query(Query::RenewOpenLeases { shard, holder, inodes: vec![clone] }).await;
    }
}
