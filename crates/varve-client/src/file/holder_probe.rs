//! Tells a holder that has stopped from one that only the file's owner shard cannot reach.
//!
//! The latter may have made later changes on other shards, such as a marker file. Whoever has seen
//! those expects its buffered writes too, so reads wait for it.

use std::pin::pin;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use varve_proto::{
    ClientId, FileIntent, FileState, FileUse, MonotonicTime, Query, ShardId, Sharing,
};

use super::flush::RETRY_DELAY;
use super::owner_shard::OwnerShard;
use crate::Error;

/// Like [`OwnerShard::query_use`], but repeats a read or stat while another shard reaches a holder
/// that the owner shard reports as unresponsive, and that has buffered writes.
pub(super) async fn query_confirmed_use(
    owner_shard: OwnerShard<'_>,
    intent: FileIntent,
    deadline: MonotonicTime,
) -> Result<FileUse, Error> {
    loop {
        let mut query = pin!(owner_shard.query_use(intent, deadline));
        let file_use = tokio::select! {
            biased;
            result = &mut query => result?,
            () = start_early_probe(owner_shard), if intent != FileIntent::Write => query.await?,
        };
        let is_probed = file_use.is_holder_unresponsive && intent != FileIntent::Write;
        match find_foreign_holder(owner_shard, &file_use.state).filter(|_| is_probed) {
            Some(holder) if Box::pin(has_reachable_writes(owner_shard, holder)).await => {}
            _ => return Ok(file_use),
        }
        owner_shard.check_deadline(deadline)?;
        owner_shard.get_engine().sleep(RETRY_DELAY).await;
    }
}

/// Makes the other shards' timeouts for the holder run concurrently with the owner shard's.
async fn start_early_probe(owner_shard: OwnerShard<'_>) {
    owner_shard.get_engine().sleep(owner_shard.service.lease_term / 5).await;
    if let Ok(state) = Box::pin(owner_shard.get_state()).await
        && let Some(holder) = find_foreign_holder(owner_shard, &state)
    {
        Box::pin(has_reachable_writes(owner_shard, holder)).await;
    }
}

fn find_foreign_holder(owner_shard: OwnerShard<'_>, state: &FileState) -> Option<ClientId> {
    match state.data.as_ref()?.sharing {
        Sharing::Exclusive(holder) if holder != owner_shard.service.holder => Some(holder),
        _ => None,
    }
}

/// Asks the reachable shards. A file does not depend on the others.
async fn has_reachable_writes(owner_shard: OwnerShard<'_>, holder: ClientId) -> bool {
    let deadline = owner_shard.get_engine().get_time() + owner_shard.service.lease_term * 3 / 2;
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
    FuturesUnordered::from_iter(probes).any(|result| std::future::ready(result.is_ok())).await
}
