//! The part of a sync that concerns other clients' buffered writes: it waits for their commit, and
//! reports their loss.
//!
//! Only the holder of an exclusive lease knows whether it has buffered writes. A lease that expires
//! therefore counts as a loss, unless this client has that holder's own record.

use std::sync::Arc;

use varve_proto::{ChangeOutput, DataChange, FileIntent, LostLease};

use super::open_file::OpenFile;
use super::protocol::owner_shard::get_data;
use super::protocol::sharing::use_file;
use super::state::AccessMode;
use crate::{Client, Error};

impl OpenFile {
    /// Waits until another client has committed its buffered writes or has expired, and records the
    /// losses that this sync must report.
    pub(super) async fn flush_foreign_writes(
        self: &Arc<Self>,
        client: &Client,
    ) -> Result<(), Error> {
        let (mode, is_stale) = {
            let state = self.state.lock();
            (state.get_access_mode(FileIntent::Read, self.get_time()), state.open_lease.is_stale())
        };
        if is_stale {
            // The file may be gone. This only keeps a new open from reporting this client's loss again.
            let _ = self.fetch_write_loss(client).await;
            return Ok(());
        }
        let owner_shard = self.get_owner_shard(client);
        if mode != Some(AccessMode::Exclusive)
            && owner_shard.has_foreign_lease(&self.refresh_state(client).await?)
        {
            let start = self.start_query();
            let reply =
                use_file(owner_shard, FileIntent::Read, true, client.compute_deadline()).await;
            let expired_lease =
                reply.as_ref().ok().filter(|it| it.is_holder_expired).and_then(|reply| {
                    LostLease::from_state(get_data(&reply.state).ok()?, reply.state.size)
                });
            self.merge_reply(reply.map(|reply| reply.state), start)?;
            // The holder keeps its writes, and may return. They are not durable until then.
            expired_lease.inspect(|lease| self.record_foreign_loss(*lease, false));
        }
        self.fetch_write_loss(client).await
    }

    /// Asks the owner shard whether the latest aborted lease has lost writes, once for each.
    async fn fetch_write_loss(&self, client: &Client) -> Result<(), Error> {
        let aborted_generation = self.get_data().lease.aborted_generation;
        if aborted_generation <= self.state.lock().losses.foreign.checked_generation
            || client.get_active_version() < 6
        {
            return Ok(());
        }
        let output = self.change_data(client, DataChange::ReportWriteLoss).await?;
        if let ChangeOutput::WriteLoss { lease, is_reported } = output {
            self.record_foreign_loss(lease, is_reported);
        }
        let foreign = &mut self.state.lock().losses.foreign;
        foreign.checked_generation = foreign.checked_generation.max(aborted_generation);
        Ok(())
    }

    /// With `is_reported`, a sync on any client has reported the loss, which then concerns no later open.
    fn record_foreign_loss(&self, lease: LostLease, is_reported: bool) {
        let foreign = &mut self.state.lock().losses.foreign;
        let was_open = foreign.first_generation <= lease.generation;
        let has_own_record =
            lease.holder.is_some_and(|holder| match holder == self.service.holder {
                true => was_open,
                false => self.service.crash_record.get().is_some_and(|it| it.has_holder(holder)),
            });
        if !has_own_record && (was_open || !is_reported) {
            foreign.record_loss(lease, self.service.allocate_sequence());
        }
    }
}
