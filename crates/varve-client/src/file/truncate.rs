//! Sets a file's size.

use std::sync::Arc;

use varve_proto::{ChangeOutput, DataChange, Errno, FileIntent, STRIPE_UNIT_BYTES, Sharing};

use super::check_range;
use super::home::FileHome;
use super::open_file::OpenFile;
use super::sharing::{complete_barrier, confirm_epoch};
use crate::{Client, Error};

impl OpenFile {
    /// Gives [`Error::NotApplied`] or an errno only if the size is unchanged.
    pub(super) async fn truncate_file(
        self: &Arc<Self>,
        client: &Client,
        size: u64,
    ) -> Result<(), Error> {
        check_range(size, 0)?;
        let deadline = client.compute_deadline();
        let home = self.get_home(client);
        let old_size = self.state.lock().get_size();
        let output = loop {
            match self.send_truncation(client, size).await {
                // The state is outdated, or another client has the exclusive lease.
                Err(error) if error == Errno::ESTALE => {
                    self.gain_access(client, FileIntent::Write, deadline, |_, _| ()).await?;
                }
                Err(error) if error == Errno::EBUSY => {
                    let data = self.refresh_state(client).await?;
                    let result = confirm_epoch(home, &data, deadline).await;
                    result.map_err(Error::into_not_applied)?;
                }
                result => break result?,
            }
            home.check_deadline(deadline)?;
        };
        if output == ChangeOutput::BarrierRaised {
            complete_barrier(home).await?;
        }
        // The truncation has succeeded. If this fails, the next access repeats it.
        let Ok(data) = self.refresh_state(client).await else { return Ok(()) };
        if old_size.saturating_sub(size) >= STRIPE_UNIT_BYTES && data.confirmed_epoch < data.epoch {
            // Frees the space sooner than the reclaim worker, which repeats this if it fails.
            let (service, inode) = (self.service.clone(), self.inode);
            let client = client.with_timeout(self.service.hold_term / 3);
            self.service.engine.spawn_task(async move {
                let home = FileHome { client: &client, service: &service, inode };
                let _ = confirm_epoch(home, &data, client.compute_deadline()).await;
            });
        }
        Ok(())
    }

    async fn send_truncation(
        self: &Arc<Self>,
        client: &Client,
        size: u64,
    ) -> Result<ChangeOutput, Error> {
        let _order = self.lease_order.write().await;
        self.wait_for_flush(client).await.map_err(Error::into_not_applied)?;
        let change = loop {
            self.wait_for_release(client).await.map_err(Error::into_not_applied)?;
            self.ensure_open_lease(client).await?;
            let mut state = self.state.lock();
            if state.is_release_pending() {
                continue;
            }
            let (holder, generation) = (self.service.holder, state.get_data().generation);
            if state.get_lease().is_none() && state.get_data().sharing == Sharing::Exclusive(holder)
            {
                // The home may have refused an abort, whose writes are on only some copies.
                break DataChange::AbortLease { holder, generation };
            }
            // The truncation ends the lease. After an unknown outcome, the next write acquires a
            // new one, which makes the home refuse a delayed copy.
            let generation = state.remove_lease().unwrap_or(generation);
            break DataChange::Truncate {
                holder,
                generation,
                eviction_count: state.open_lease.get_verified_eviction_count(),
                size,
                acquires_lease: state.has_writable_file(),
            };
        };
        let is_abort = matches!(change, DataChange::AbortLease { .. });
        let result = self.change_data(client, change).await;
        self.expire_state();
        if is_abort {
            result.map_err(Error::into_not_applied)?;
            return Err(Errno::ESTALE.into());
        }
        if let Ok(ChangeOutput::Leased { generation }) = result {
            let mut state = self.state.lock();
            state.accept_lease(generation);
            self.request_flush(&mut state);
        }
        result
    }
}
