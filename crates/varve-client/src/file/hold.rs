//! Open leases, which keep an open file's data, locks and exclusive lease while its client is alive.
//!
//! An owner shard reclaims a file no sooner than one term after its last unlink and its last
//! renewal. So a client that saw a link, or renewed, in a request sent at time `t` may use the
//! file until `t` plus one term, and an open needs no state on the shard.

use std::sync::Arc;

use varve_proto::{Errno, InodeId, MAX_RENEWAL_INODE_COUNT, MonotonicTime, Query, ShardId};

use super::open_file::OpenFile;
use super::service::DataService;
use crate::{Client, Error};

impl OpenFile {
    /// Returns once the file is certain not to have been reclaimed, and to have kept its locks.
    pub(super) async fn ensure_open_lease(&self, client: &Client) -> Result<(), Error> {
        if self.state.lock().has_open_lease(self.get_time()) {
            return Ok(());
        }
        Box::pin(self.revalidate_open_lease(client)).await
    }

    async fn revalidate_open_lease(&self, client: &Client) -> Result<(), Error> {
        let send_time = self.get_time();
        if self.state.lock().open_lease.is_stale() {
            return Err(Errno::ESTALE.into());
        }
        self.service.send_renewal(client, self.inode.get_owner_shard(), vec![self.inode]).await?;
        let data = self.refresh_state(client).await?;
        let has_locks = self.verify_locks(client).await?;
        if !has_locks {
            self.handle_lock_loss();
        }
        let uses_locks = self.lock_owners.lock().has_any_lock();
        let mut state = self.state.lock();
        // With locks, mapped pages may be shared memory that another client has changed.
        let has_lost_pages = state.page_hold.is_some() && !state.is_page_hold_valid();
        if state.open_lease.is_stale() || (has_lost_pages && uses_locks) || !has_locks {
            drop(state);
            return Err(self.mark_stale());
        }
        let expiry = send_time + self.service.get_open_lease_term();
        state.open_lease.record_revalidation(expiry, data.lease.eviction_count);
        Ok(())
    }

    /// Returns once no other client can have taken the exclusive lease before `time`. An owner shard
    /// keeps it for one lease term after an eviction, of which a client that is cut off does not learn.
    pub(super) async fn confirm_exclusive_lease(
        &self,
        client: &Client,
        time: MonotonicTime,
    ) -> Result<(), Error> {
        if self.is_contact_due(time) {
            Box::pin(self.service.send_renewal(client, self.inode.get_owner_shard(), Vec::new()))
                .await?;
            self.state.lock().open_lease.record_contact(time);
        }
        Ok(())
    }

    pub(super) fn is_contact_due(&self, time: MonotonicTime) -> bool {
        time >= self.state.lock().open_lease.get_contact_time() + self.service.lease_term
    }
}

impl DataService {
    /// Extends this client's locks and exclusive leases on `shard`, and the open leases of `inodes`.
    pub(super) async fn send_renewal(
        &self,
        client: &Client,
        shard: ShardId,
        inodes: Vec<InodeId>,
    ) -> Result<(), Error> {
        let send_time = self.engine.get_time();
        client.query(Query::RenewOpenLeases { shard, holder: self.holder, inodes }).await?;
        self.record_lock_renewal(client, shard, send_time);
        Ok(())
    }
}

/// Renews the open leases of `files`, whose owner shard is `shard`.
pub(super) async fn renew_open_leases(shard: ShardId, files: Vec<Arc<OpenFile>>) {
    for files in files.chunks(MAX_RENEWAL_INODE_COUNT) {
        let term = files[0].service.get_open_lease_term();
        let client = files[0].client.with_timeout(term / 3);
        let send_time = client.get_engine().get_time();
        let inodes = files.iter().map(|file| file.inode).collect();
        if files[0].service.send_renewal(&client, shard, inodes).await.is_err() {
            return;
        }
        let reply_time = client.get_engine().get_time();
        for file in files {
            file.state.lock().open_lease.record_renewal(send_time + term, reply_time);
        }
    }
}
