//! Makes a read or stat wait for the unresponsive holder of an exclusive lease, which may have
//! buffered writes that have returned.
//!
//! The other shards may still reach that holder. Through them it can report that it has no such
//! writes, which ends the wait at once, or that it has some, which extends it beyond the term.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use varve_proto::{
    ClientId, FileIntent, FileState, FileUse, MonotonicTime, Query, QueryOutput, ShardId, Sharing,
};

use super::owner_shard::OwnerShard;
use super::retry::RETRY_DELAY;
use crate::Error;

/// What a read or stat does if the owner shard reports an unresponsive holder.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum HolderWait {
    /// It waits until the holder answers, has expired, or is proven to have no buffered writes.
    Wait,
    /// It returns that report, and its caller must not use the committed state as the current one.
    Skip,
}

/// Like [`OwnerShard::query_use`], with `holder_wait`. A holder that has no buffered writes does not
/// count as expired.
pub(crate) async fn query_confirmed_use(
    owner_shard: OwnerShard<'_>,
    intent: FileIntent,
    holder_wait: HolderWait,
    deadline: MonotonicTime,
) -> Result<FileUse, Error> {
    let mut is_waiting = false;
    loop {
        let result = owner_shard.query_use(intent, is_waiting, deadline).await;
        if is_waiting && result.is_err() {
            owner_shard.check_deadline(deadline)?;
        }
        let file_use = result?;
        let is_blocked = file_use.is_holder_unresponsive
            && !intent.is_write()
            && holder_wait == HolderWait::Wait;
        let Some(holder) = find_foreign_holder(owner_shard, &file_use.state).filter(|_| is_blocked)
        else {
            return Ok(file_use);
        };
        // A holder that cannot reach the owner shard cannot commit, so a repeated probe shows nothing new.
        if !is_waiting || file_use.is_holder_expired {
            match Box::pin(probe_buffered_writes(owner_shard, holder)).await {
                Some(false) => return Ok(FileUse { is_holder_expired: false, ..file_use }),
                None if file_use.is_holder_expired => return Ok(file_use),
                _ => owner_shard.check_deadline(deadline)?,
            }
        }
        if file_use.is_holder_expired {
            owner_shard.engine.sleep(RETRY_DELAY).await;
        }
        is_waiting = true;
    }
}

pub(crate) fn find_foreign_holder(
    owner_shard: OwnerShard<'_>,
    state: &FileState,
) -> Option<ClientId> {
    match state.data.as_ref()?.lease.sharing {
        Sharing::Exclusive(holder) if holder != owner_shard.get_holder() => Some(holder),
        _ => None,
    }
}

/// Returns whether `holder` may have buffered writes, or `None` if no other shard reaches it. A file
/// does not depend on the unreachable shards.
async fn probe_buffered_writes(owner_shard: OwnerShard<'_>, holder: ClientId) -> Option<bool> {
    let deadline = owner_shard.engine.get_time() + owner_shard.get_lease_term() * 3 / 2;
    let unreachable_shards = owner_shard.client.get_unreachable_shards();
    let shards =
        (0..owner_shard.client.get_engine().get_shard_count()).map(|index| ShardId(index as u8));
    let inode = owner_shard.inode;
    let probes = shards
        .filter(|shard| {
            *shard != owner_shard.inode.get_owner_shard() && !unreachable_shards.contains(*shard)
        })
        .map(|shard| {
            owner_shard.client.query_until(Query::ProbeHolder { inode, shard, holder }, deadline)
        });
    let mut results = FuturesUnordered::from_iter(probes);
    while let Some(result) = results.next().await {
        if let Ok(QueryOutput::HolderProbed { may_have_buffered_writes }) = result {
            return Some(may_have_buffered_writes);
        }
    }
    None
}
