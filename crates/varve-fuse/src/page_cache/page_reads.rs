//! The READs that fill the kernel's pages.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use varve_client::{Error, File};

use super::cached_file::CachedFile;
use super::inode_state::Outcome;

const SERVER_WAIT_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Returns the offsets of the pages that `range` touches.
pub(super) fn align_to_pages(range: Range<u64>) -> Range<u64> {
    let page_bytes = rustix::param::page_size() as u64;
    let end = range.end.checked_next_multiple_of(page_bytes).unwrap_or(u64::MAX);
    range.start - range.start % page_bytes..end
}

impl CachedFile {
    /// Serves a READ of `file` into the page cache.
    pub(crate) async fn read_pages(
        self: &Arc<Self>,
        file: &File,
        offset: u64,
        length: usize,
    ) -> Result<Bytes, Error> {
        let range = align_to_pages(offset..offset + length as u64);
        let read =
            self.wrap_call(self.update(|state| {
                state.inode.begin_read(range, length > rustix::param::page_size())
            }));
        self.context.client.watch_contents(file.get_handle().inode).await?;
        let (mut outcome, mut data) = (read.wait_for_outcome().await?, Bytes::new());
        while outcome == Outcome::Fetch {
            let contents = file.get_content_state();
            self.update(|state| state.inode.begin_fetch(read.id, contents));
            // A fetch that waits for a lease starts again at once, so that it is current when it gets that.
            outcome = tokio::select! {
                biased;
                result = file.read_at(offset, length) => {
                    data = result?;
                    self.update(|state| {
                        let lease = state.lease.as_ref().filter(|_| state.inode.needs_lease());
                        let leased_size = lease.map(|(lease, _)| lease.get_size());
                        state.inode.end_fetch(read.id, offset + data.len() as u64, leased_size)
                    });
                    read.wait_for_outcome().await?
                }
                outcome = read.wait_for_outcome() => outcome?,
                never = self.report_server_waits(file) => match never {},
            };
        }
        read.into_id();
        self.state.lock().read_pacing.record_read(length, data.len());
        Ok(data)
    }

    async fn report_server_waits(self: &Arc<Self>, file: &File) -> std::convert::Infallible {
        loop {
            tokio::time::sleep(SERVER_WAIT_POLL_INTERVAL).await;
            if !file.may_wait_for_recall() {
                self.update(|state| state.inode.record_server_wait());
            }
        }
    }
}
