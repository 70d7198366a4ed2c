//! Holds, which keep an open file's data and locks while its client is alive.
//!
//! A home server reclaims a file no sooner than one term after its last unlink and its last
//! renewal. So a client that saw a link, or renewed, in a request sent at time `t` may use the
//! file until `t` plus one term, and an open needs no state on the server.

use std::sync::Arc;

use varve_proto::{Errno, InodeId, MAX_RENEWAL_INODE_COUNT, Query, ServerId};

use super::open_file::OpenFile;
use crate::{Client, Error};

impl OpenFile {
    /// Returns once the file is certain not to have been reclaimed, and to have kept its locks.
    pub(super) async fn ensure_open_lease(&self, client: &Client) -> Result<(), Error> {
        let send_time = client.get_engine().get_time();
        let had_locks = {
            let state = self.state.lock();
            if state.is_stale {
                return Err(Errno::ESTALE.into());
            } else if send_time < state.open_lease_expiry {
                return Ok(());
            }
            !state.granted_locks.is_empty()
        };
        let holder = self.service.pool.holder;
        self.send_renewal(client, self.inode.get_home(), vec![self.inode]).await?;
        let locks = self.refresh_state(client).await?;
        let mut state = self.state.lock();
        // A server takes all of a holder's locks on a file at once.
        let has_locks = locks.iter().any(|lock| lock.holder == holder);
        if had_locks && !state.granted_locks.is_empty() && !has_locks {
            drop(state);
            return Err(self.mark_stale());
        }
        state.open_lease_expiry = state.open_lease_expiry.max(send_time + self.service.hold_term);
        Ok(())
    }

    async fn send_renewal(
        &self,
        client: &Client,
        server: ServerId,
        inodes: Vec<InodeId>,
    ) -> Result<(), Error> {
        let holder = self.service.pool.holder;
        client.query(Query::RenewOpenLeases { server, holder, inodes }).await.map(drop)
    }
}

/// Renews the holds of `files`, whose home is `server`.
pub(super) async fn renew_open_leases(server: ServerId, files: Vec<Arc<OpenFile>>) {
    for files in files.chunks(MAX_RENEWAL_INODE_COUNT) {
        let term = files[0].service.hold_term;
        let client = files[0].client.with_timeout(term / 3);
        let send_time = client.get_engine().get_time();
        let inodes = files.iter().map(|file| file.inode).collect();
        if files[0].send_renewal(&client, server, inodes).await.is_err() {
            return;
        }
        let reply_time = client.get_engine().get_time();
        for file in files {
            let mut state = file.state.lock();
            // A hold that lapsed before the reply is revalidated at its next use.
            if reply_time < state.open_lease_expiry {
                state.open_lease_expiry = state.open_lease_expiry.max(send_time + term);
            }
        }
    }
}
