//! A READ into the page cache, before which another node may have truncated the file.
//!
//! The kernel pads a short reply with zeros, and returns them up to its cached size. It lowers that
//! size to the end of the reply only if nothing has concerned the inode since the request, and an
//! empty reply to a concurrent READ does. So a short reply waits until the size is low enough.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::task::JoinHandle;
use varve_client::{Error, File};
use varve_proto::{ContentState, Errno};

use super::cached_file::{CachedFile, HandleCaller};
use super::clean_pages::PAGE_BYTES;
use super::kernel_size::{CallerDescriptor, MAX_REFRESH_ATTEMPT_COUNT};

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Ends the wait if the kernel's size has fallen and risen again between two polls.
const LOWERING_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct PageRead<'a> {
    pub(crate) cached_file: &'a Arc<CachedFile>,
    pub(crate) file: &'a File,
    pub(crate) caller: HandleCaller<'a>,
    pub(crate) offset: u64,
    pub(crate) length: usize,
}

impl PageRead<'_> {
    pub(crate) async fn read_pages(self) -> Result<Bytes, Error> {
        let read_data = || self.cached_file.read_pages(self.file, self.offset, self.length);
        let mut data = read_data().await?;
        for _ in 0..MAX_REFRESH_ATTEMPT_COUNT {
            let Some((descriptor, kernel_size)) = self.find_size_beyond(&data) else { break };
            let Some(task) = self.cached_file.clone().start_lowering(descriptor.clone()) else {
                break;
            };
            wait_for_lowering(task, descriptor, kernel_size).await?;
            // The file may have grown again before the kernel got its size.
            data = read_data().await?;
        }
        Ok(data)
    }

    /// Returns the caller's descriptor and the kernel's size, if the file ends in `data` before that.
    fn find_size_beyond(&self, data: &Bytes) -> Option<(CallerDescriptor, u64)> {
        let may_be_truncated = match self.length - data.len() {
            0 => false,
            1..PAGE_BYTES => {
                self.file.has_seen_other_writer()
                    || self.file.get_content_state() == ContentState::Volatile
            }
            // The kernel requests no page beyond its size.
            _ => true,
        };
        let descriptor =
            may_be_truncated.then(|| self.cached_file.find_descriptor(self.caller))??;
        let stored_size = self.cached_file.state.lock().stored_size;
        let kernel_size = descriptor.read_cached_size()?;
        (kernel_size.max(stored_size) > self.offset + data.len() as u64)
            .then_some((descriptor, kernel_size))
    }
}

/// The kernel sets its size and then waits for the pages of this READ, which therefore polls.
async fn wait_for_lowering(
    mut task: JoinHandle<std::io::Result<()>>,
    descriptor: CallerDescriptor,
    kernel_size: u64,
) -> Result<(), Errno> {
    let deadline = Instant::now() + LOWERING_TIMEOUT;
    while descriptor.read_cached_size() == Some(kernel_size) && Instant::now() < deadline {
        if let Ok(result) = tokio::time::timeout(POLL_INTERVAL, &mut task).await {
            return result.ok().and_then(Result::ok).ok_or(Errno::EIO);
        }
    }
    Ok(())
}
