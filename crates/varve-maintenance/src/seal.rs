//! The worker that recalls and fences a shard's writers after the cut of a snapshot.

use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use varve_client::internal::{OwnerShard, seal_contents};
use varve_client::{Client, Error};

use crate::ShardAccess;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const CONCURRENT_FILE_COUNT: usize = 1024;

/// Seals the contents of the files of `shard` that had a writer at a cut, forever. The shard completes
/// no snapshot before that.
pub async fn run_seal_worker(
    client: &Client,
    shard: &impl ShardAccess,
) -> Result<Infallible, Error> {
    let engine = &client.get_data_service()?.engine;
    let seal_file = async |inode| {
        let owner_shard = OwnerShard { client, engine, inode };
        if let Err(error) = seal_contents(owner_shard, client.compute_deadline()).await {
            tracing::debug!(%inode, %error, "a snapshot waits for a file");
        }
    };
    loop {
        engine.sleep(POLL_INTERVAL).await;
        let inodes = shard.list_unsealed_files().await.unwrap_or_default();
        futures::stream::iter(inodes).for_each_concurrent(CONCURRENT_FILE_COUNT, &seal_file).await;
    }
}
