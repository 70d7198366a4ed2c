//! The steps that any client takes on a file that has writers, whether or not it has the file open:
//! recalls, barriers, and the end of write-sharing.

use varve_proto::{
    DataChange, DataCopy, DataState, Errno, FileIntent, FileState, FileUse, MonotonicTime, Sharing,
};

use super::holder_probe::{HolderWait, query_confirmed_use};
use super::owner_shard::{OwnerShard, get_data};
use super::placement::is_connected;
use super::stalled_appends::start_finishing_appends;
use super::starvation::StarvationGuard;
use super::stripe::StripeIo;
use crate::Error;

/// Bound on the time from the start of a data server until waiting appends have been repeated.
const APPEND_RETRY_MILLISECONDS: u64 = 2000;

/// A current state in which the file has no barrier, and may be used as the caller intends.
pub(crate) struct UsableState {
    pub(crate) state: FileState,
    /// Another client keeps its exclusive lease, and changes no committed byte in the state's epoch.
    pub(crate) has_appender: bool,
    /// Another client has the exclusive lease and has expired, so `state` may lack its returned writes.
    pub(crate) is_holder_expired: bool,
}

/// Waits until the file has no other client's exclusive lease. For a read, that of an appender may remain,
/// or that of an unresponsive client: see [`HolderWait::Wait`].
pub(crate) async fn use_file(
    owner_shard: OwnerShard<'_>,
    intent: FileIntent,
    keeps_sharing: bool,
    deadline: MonotonicTime,
) -> Result<UsableState, Error> {
    let mut starvation_guard = StarvationGuard::default();
    loop {
        let FileUse { state, is_holder_unresponsive, is_holder_expired, report, .. } =
            query_file_use(owner_shard, intent, keeps_sharing, HolderWait::Wait, deadline).await?;
        let data = get_data(&state)?;
        if !owner_shard.has_foreign_lease(data) {
            return Ok(UsableState { state, has_appender: false, is_holder_expired: false });
        }
        let has_appender = report.is_some();
        if has_appender || (is_holder_unresponsive && !intent.is_write()) {
            // `state` precedes the notice, since which the holder may have committed.
            let current_state = owner_shard.get_state().await?;
            let current_data = get_data(&current_state)?;
            if current_data.lease.generation == data.lease.generation
                && current_data.fencing.barrier.is_none()
                && (!has_appender || current_data.fencing.epoch == data.fencing.epoch)
            {
                return Ok(UsableState { state: current_state, has_appender, is_holder_expired });
            }
        }
        starvation_guard.record_attempt(owner_shard, data).await;
        owner_shard.check_deadline(deadline)?;
    }
}

/// Sends `Query::UseFile` until the file has no barrier, and does the work that the replies name.
/// With `keeps_sharing`, it does not end write-sharing.
pub(crate) async fn query_file_use(
    owner_shard: OwnerShard<'_>,
    intent: FileIntent,
    mut keeps_sharing: bool,
    holder_wait: HolderWait,
    deadline: MonotonicTime,
) -> Result<FileUse, Error> {
    let mut starvation_guard = StarvationGuard::default();
    loop {
        let file_use = query_confirmed_use(owner_shard, intent, holder_wait, deadline).await?;
        let data = get_data(&file_use.state)?;
        let result = if data.fencing.barrier.is_some() {
            starvation_guard.record_attempt(owner_shard, data).await;
            confirm_epoch(owner_shard, data, deadline).await
        } else if file_use.can_end_writing && !(keeps_sharing && data.lease.sharing.is_shared()) {
            keeps_sharing |= data.lease.sharing.is_shared();
            end_writing(owner_shard, data).await
        } else {
            if file_use.is_holder_unresponsive && data.lease.sharing.is_shared() {
                start_finishing_appends(owner_shard);
            }
            return Ok(file_use);
        };
        result.map_err(Error::into_not_applied)?;
        owner_shard.check_deadline(deadline)?;
    }
}

pub(crate) async fn end_writing(
    owner_shard: OwnerShard<'_>,
    data: &DataState,
) -> Result<(), Error> {
    // The barrier would make the file's other stripes wait for a server that is down.
    if data.lease.sharing.is_shared() && !is_connected(owner_shard.engine, &data.layout).await {
        return Ok(());
    }
    // An append whose reservation expired during an outage can finish only in the same generation.
    let has_just_started = |(_, copy): (usize, &DataCopy)| {
        let status = owner_shard.engine.get_status(copy.server);
        status.is_ok_and(|it| it.uptime_milliseconds < APPEND_RETRY_MILLISECONDS)
    };
    if data.lease.sharing == Sharing::SharedAppend
        && data.layout.list_copies().any(has_just_started)
    {
        return Ok(());
    }
    match owner_shard
        .change_data(DataChange::EndWriting { generation: data.lease.generation })
        .await
    {
        Err(error) if error != Errno::ESTALE => Err(error),
        _ => Ok(()),
    }
}

/// Applies `data.fencing.epoch` on all data servers and records that, unless there is a later epoch.
pub async fn confirm_epoch(
    owner_shard: OwnerShard<'_>,
    data: &DataState,
    deadline: MonotonicTime,
) -> Result<(), Error> {
    if let Some(writes) = StripeIo::new(owner_shard, data, deadline).apply_epoch().await? {
        let change = DataChange::ConfirmEpoch { epoch: data.fencing.epoch, writes };
        owner_shard.change_data_until(change, deadline).await?;
    }
    Ok(())
}

/// Completes the barrier of a change that was applied. An error leaves its outcome unknown.
pub(crate) async fn complete_barrier(owner_shard: OwnerShard<'_>) -> Result<(), Error> {
    match query_file_use(
        owner_shard,
        FileIntent::Stat,
        false,
        HolderWait::Skip,
        owner_shard.client.compute_deadline(),
    )
    .await
    {
        Ok(_) | Err(Error::Errno(Errno::ENOENT)) => Ok(()),
        Err(error) => {
            Err(owner_shard.client.convert_late_error(owner_shard.inode.get_owner_shard(), error))
        }
    }
}
