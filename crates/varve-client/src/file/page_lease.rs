//! The exclusive lease as a lease on a kernel's mapped pages: a recall waits for their write-back.

use std::sync::Arc;
use std::time::Duration;

use varve_proto::{ChangeOutput, DataChange, Errno};

use super::open_file::{LeasePurpose, OpenFile};
use super::protocol::sharing::end_writing;
use super::state::AccessMode;
use super::write::CommitTime;
use crate::{Client, Error};

/// The delay before a failed attempt to end write-sharing or to hold the lease is repeated.
const RETRY_DELAY: Duration = Duration::from_millis(2);
/// A truncation holds `lease_order` while it waits for the flush, which therefore only tries to lock it.
const MAX_LOCK_ATTEMPT_COUNT: usize = 100;

/// Keeps this client's exclusive lease of a file. Until it is dropped, other clients' reads, writes
/// and truncations wait, unless this client is unresponsive.
pub struct PageLease(pub(super) Arc<OpenFile>);

impl Drop for PageLease {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.page_hold.iter_mut().for_each(|hold| hold.lease_count -= 1);
        if state
            .page_hold
            .take_if(|hold| hold.lease_count == 0)
            .is_some_and(|hold| hold.is_recalled)
        {
            state.release_lease();
            self.0.request_flush(&mut state);
        }
        self.0.try_remove_mark(&mut state);
        drop(state);
        self.0.progress.notify_waiters();
    }
}

impl PageLease {
    /// Returns false once the exclusive lease has ended, so that another client may have written.
    pub fn is_valid(&self) -> bool {
        self.0.state.lock().is_page_hold_valid()
    }

    /// Returns whether another client needs the file.
    pub fn is_recalled(&self) -> bool {
        self.0.state.lock().page_hold.is_some_and(|hold| hold.is_recalled)
    }

    /// Returns the file's size, which only this client changes.
    pub fn get_size(&self) -> u64 {
        self.0.state.lock().get_size()
    }

    /// Completes when another client needs the file, or all its `PageLease`s have been dropped.
    pub fn wait_for_recall(&self) -> impl Future<Output = ()> + use<> {
        let file = self.0.clone();
        async move {
            loop {
                let progress = file.progress.notified();
                if file.state.lock().page_hold.is_none_or(|hold| hold.is_recalled) {
                    return;
                }
                progress.await;
            }
        }
    }
}

impl OpenFile {
    /// See [`crate::File::acquire_page_lease`].
    pub(super) async fn acquire_page_lease(
        self: &Arc<Self>,
        client: &Client,
    ) -> Result<PageLease, Error> {
        let (owner_shard, deadline) = (self.get_owner_shard(client), client.compute_deadline());
        loop {
            let (mode, data) = self.gain_write_access(client, deadline).await?;
            match mode {
                AccessMode::Exclusive => {
                    let _order = self.lease_order.read().await;
                    if self.lock_if_exclusive().is_some_and(|mut state| state.try_hold_pages()) {
                        let lease = PageLease(self.clone());
                        let is_marked = self.try_mark_pages(&mut self.state.lock());
                        return if is_marked { Ok(lease) } else { Err(Errno::EIO.into()) };
                    }
                }
                // A repeated shared write of this client finishes first.
                _ if self.requires_sharing() => {}
                AccessMode::ReadOnly => {
                    self.acquire_lease(client, &data, LeasePurpose::Pages).await?;
                    owner_shard.check_deadline(deadline)?;
                    continue;
                }
                AccessMode::Shared => {
                    end_writing(owner_shard, &data).await?;
                    self.expire_state();
                    if self.gain_write_access(client, deadline).await?.0 != AccessMode::Shared {
                        continue;
                    }
                }
                AccessMode::UnresponsiveHolder | AccessMode::BesideAppender => {
                    unreachable!("a writer waits for the end of another client's lease")
                }
            }
            owner_shard.check_deadline(deadline)?;
            self.service.engine.sleep(RETRY_DELAY).await;
        }
    }

    /// See [`crate::File::write_back_pages`].
    pub(super) async fn write_back_pages(
        self: &Arc<Self>,
        client: &Client,
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), Error> {
        let deadline = client.compute_deadline();
        let check_hold = || {
            let state = self.state.lock();
            if state.is_page_hold_valid() { Ok(state.get_size()) } else { Err(Errno::ESTALE) }
        };
        loop {
            check_hold()?;
            let (mode, data) = self.gain_write_access(client, deadline).await?;
            let length = check_hold()?.saturating_sub(offset).min(bytes.len() as u64);
            let bytes = &bytes[..length as usize];
            if bytes.is_empty() {
                return Ok(());
            } else if mode != AccessMode::Exclusive {
                // A truncation of this client is replacing the lease.
                self.service.engine.sleep(RETRY_DELAY).await;
            } else if self
                .write_exclusive(client, &data, Some(offset), bytes, CommitTime::Deferred)
                .await?
                .is_some()
            {
                return Ok(());
            }
            self.get_owner_shard(client).check_deadline(deadline)?;
        }
    }

    /// Discards the buffered writes after `error`, which aborts the exclusive lease. If they are one
    /// write whose caller is waiting, the dirty pages of a [`PageLease`] get the next lease.
    pub(super) async fn discard_batch(&self, error: Error, is_write_through: bool) {
        let generation = {
            let mut state = self.state.lock();
            let keeps_pages = is_write_through && state.is_page_hold_valid();
            state.discard_writes(error);
            let Some(hold) = state.page_hold.as_mut().filter(|_| keeps_pages) else { return };
            hold.is_truncating = true;
            hold.generation
        };
        for _ in 0..MAX_LOCK_ATTEMPT_COUNT {
            let Ok(_order) = self.lease_order.try_write() else {
                self.service.engine.sleep(RETRY_DELAY).await;
                continue;
            };
            let change = DataChange::AcquirePageLease { holder: self.service.holder, generation };
            if let Ok(ChangeOutput::Leased { generation }) =
                self.change_data(&self.client, change).await
            {
                let mut state = self.state.lock();
                state.remove_lease();
                state.cache.expire_state();
                state.accept_lease(generation);
                state.record_set_id_bits();
                state.page_hold.iter_mut().for_each(|hold| hold.generation = generation);
            }
            break;
        }
        self.state.lock().page_hold.iter_mut().for_each(|hold| hold.is_truncating = false);
    }

    /// Starts the release of the exclusive lease, once no [`PageLease`] holds it.
    pub(super) async fn recall_page_lease(&self) {
        loop {
            let progress = self.progress.notified();
            {
                let mut state = self.state.lock();
                let is_valid = state.is_page_hold_valid();
                let Some(hold) = state.page_hold.as_mut().filter(|_| is_valid) else { return };
                if !std::mem::replace(&mut hold.is_recalled, true) {
                    drop(state);
                    self.progress.notify_waiters();
                }
            }
            progress.await;
        }
    }
}
