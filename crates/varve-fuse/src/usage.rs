//! `statfs`.

use std::time::Duration;

use varve_client::{Client, Error};
use varve_proto::Errno;

/// Metadata bytes per file with room for compaction, from which free inodes are estimated.
const BYTES_PER_INODE: u64 = 256;
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct Usage {
    pub(crate) total_bytes: u64,
    pub(crate) free_bytes: u64,
    pub(crate) used_inode_count: u64,
    pub(crate) free_inode_count: u64,
}

/// Like [`read_usage`], but waits until a metadata server and a data server answer.
pub(crate) async fn wait_for_usage(client: &Client) -> Result<Usage, Error> {
    loop {
        match read_usage(client).await {
            Err(error) if error.is_retryable() || error == Errno::EAGAIN => {}
            result => return result,
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Sums over the servers that answer. Fails if no data server does: zeros would mean a full disk.
pub(crate) async fn read_usage(client: &Client) -> Result<Usage, Error> {
    let (metadata, data) = futures::join!(client.statfs(), client.get_data_space());
    let metadata = metadata?;
    if data.total_bytes == 0
        && let Some(status) = client.get_data_server_statuses().await.pop()
    {
        return Err(status.err().unwrap_or(Errno::EAGAIN.into()));
    }
    Ok(Usage {
        total_bytes: data.total_bytes,
        free_bytes: data.free_bytes,
        used_inode_count: metadata.file_count + metadata.directory_count,
        free_inode_count: metadata.free_bytes / BYTES_PER_INODE,
    })
}
