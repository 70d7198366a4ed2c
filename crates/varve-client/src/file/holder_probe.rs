//! Tells a holder that has stopped from one that only the file's home cannot reach.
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
use super::home::FileHome;
use crate::Error;

/// Like [`FileHome::query_use`], but repeats a read or stat while another shard reaches a holder
/// that the home reports as silent, and that has buffered writes.
pub(super) async fn query_confirmed_use(
    home: FileHome<'_>,
    intent: FileIntent,
    deadline: MonotonicTime,
) -> Result<FileUse, Error> {
    loop {
        let mut query = pin!(home.query_use(intent, deadline));
        let file_use = tokio::select! {
            biased;
            result = &mut query => result?,
            () = start_early_probe(home), if intent != FileIntent::Write => query.await?,
        };
        let is_probed = file_use.is_holder_silent && intent != FileIntent::Write;
        match find_foreign_holder(home, &file_use.state).filter(|_| is_probed) {
            Some(holder) if Box::pin(has_reachable_writes(home, holder)).await => {}
            _ => return Ok(file_use),
        }
        home.check_deadline(deadline)?;
        home.get_engine().sleep(RETRY_DELAY).await;
    }
}

/// Makes the other shards' timeouts for the holder run concurrently with the home's.
async fn start_early_probe(home: FileHome<'_>) {
    home.get_engine().sleep(home.service.lease_term / 5).await;
    if let Ok(state) = Box::pin(home.get_state()).await
        && let Some(holder) = find_foreign_holder(home, &state)
    {
        Box::pin(has_reachable_writes(home, holder)).await;
    }
}

fn find_foreign_holder(home: FileHome<'_>, state: &FileState) -> Option<ClientId> {
    match state.data.as_ref()?.sharing {
        Sharing::Exclusive(holder) if holder != home.service.holder => Some(holder),
        _ => None,
    }
}

/// Asks the reachable shards. A file does not depend on the others.
async fn has_reachable_writes(home: FileHome<'_>, holder: ClientId) -> bool {
    let deadline = home.get_engine().get_time() + home.service.lease_term * 3 / 2;
    let unreachable_shards = home.client.get_unreachable_shards();
    let shards = (0..home.client.get_engine().get_shard_count()).map(|index| ShardId(index as u8));
    let inode = home.inode;
    let probes = shards
        .filter(|shard| *shard != home.inode.get_home() && !unreachable_shards.contains(*shard))
        .map(|shard| {
            home.client.query_until(Query::ProbeHolder { inode, shard, holder }, deadline)
        });
    FuturesUnordered::from_iter(probes).any(|result| std::future::ready(result.is_ok())).await
}
