//! Takes back an expired exclusive lease for its buffered writes, if the file's contents are unchanged.
//!
//! Another client ends such a lease with a mere `open` for writing. The resumed lease serves only to
//! commit those writes.

use std::sync::Arc;

use varve_proto::{DataChange, Errno, FileGeneration, InodeId, Sharing};

use super::ChangeKind;
use super::open_file::OpenFile;
use super::protocol::retry::{RETRY_DELAY, is_transient};
use crate::{Client, Error};

/// Returns the open file of `inode`, if it has buffered writes whose lease precedes `generation`. The
/// inode's size and times lack these writes, which may still be committed.
pub(super) fn find_lapsed_writer(
    client: &Client,
    inode: InodeId,
    generation: FileGeneration,
) -> Option<Arc<OpenFile>> {
    let service = client.get_data_service().ok()?;
    if generation == FileGeneration(0) || service.buffer_usage.get_bytes() == 0 {
        return None;
    }
    service.find_file(inode).filter(|file| {
        let state = file.state.lock();
        state.get_lease().is_some_and(|lease| lease.get_generation() < generation)
            && state.get_buffered_bytes() > 0
    })
}

impl OpenFile {
    /// Replaces the lost lease of `generation` by a new one, or else discards its writes. After an error,
    /// it must be repeated.
    pub(super) async fn resume_lease(
        self: &Arc<Self>,
        client: &Client,
        generation: FileGeneration,
    ) -> Result<(), Error> {
        match self.request_resumption(client, generation).await {
            Ok(generation) => {
                self.state
                    .lock()
                    .get_lease_mut()
                    .into_iter()
                    .for_each(|it| it.resume_lease(generation));
                // A subscriber's confirmation may wait for a read, and that for the flush.
                self.service.engine.spawn_task(self.clone().publish_resumption());
            }
            Err(error) if is_transient(&error) => return Err(error),
            Err(_) => self.state.lock().lose_lease(),
        }
        Ok(())
    }

    /// Other mounts may have cached the contents without the buffered writes.
    async fn publish_resumption(self: Arc<Self>) {
        let publish =
            || self.service.publish_change(&self.client, self.inode, ChangeKind::Contents);
        while publish().await.is_err_and(|error| is_transient(&error)) {
            self.service.engine.sleep(RETRY_DELAY).await;
        }
    }

    async fn request_resumption(
        &self,
        client: &Client,
        generation: FileGeneration,
    ) -> Result<FileGeneration, Error> {
        let has_writes = {
            let mut state = self.state.lock();
            state.release_lease();
            state.get_buffered_bytes() > 0
        };
        if !has_writes || client.get_active_version() < 6 {
            return Err(Errno::ESTALE.into());
        }
        let holder = self.service.holder;
        self.change_data(client, DataChange::ResumeLease { holder, generation }).await?;
        let lease = self.refresh_state(client).await?.lease;
        let is_held = lease.sharing == Sharing::Exclusive(holder)
            && lease.aborted_generation == Some(generation);
        if is_held { Ok(lease.generation) } else { Err(Errno::ESTALE.into()) }
    }
}
