//! The size up to which a file may be written without exceeding a quota.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use varve_proto::{
    DataChange, Errno, FileGeneration, MonotonicTime, Query, QueryOutput, QuotaQuery, Sharing,
};

use super::check_range;
use super::open_file::OpenFile;
use super::protocol::owner_shard::OwnerShard;
use super::state::State;
use crate::{Client, Error};

/// Less than the interval of the shard's sweeps, which may drop the allowance of a write-shared file.
const SHARED_ALLOWANCE_TERM: Duration = Duration::from_secs(1);

/// Of two, the greater in this order is the later.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Allowance {
    generation: FileGeneration,
    expiry_time: MonotonicTime,
    size: u64,
}

impl OpenFile {
    /// The shard drops the allowance of an exclusive lease whose holder's open lease has expired.
    fn get_exclusive_allowance_term(&self) -> Duration {
        self.service.get_open_lease_term() / 2
    }

    /// Returns the allowance of the lease with which the file was created after `send_time`.
    pub(super) fn create_initial_allowance(&self, send_time: MonotonicTime) -> Allowance {
        Allowance {
            generation: FileGeneration(0),
            expiry_time: send_time + self.get_exclusive_allowance_term(),
            size: varve_proto::INITIAL_ALLOWANCE_BYTES,
        }
    }

    /// Returns the quota of a closed linkable file that has got no name. If that fails, the reclaim
    /// worker does it later.
    pub(super) fn abandon_temporary_file(&self) {
        if self.client.get_active_version() < 6 {
            return;
        }
        let (service, inode) = (self.service.clone(), self.inode);
        let client = self.client.with_timeout(service.get_open_lease_term());
        self.service.engine.spawn_task(async move {
            let owner_shard = OwnerShard { client: &client, engine: &service.engine, inode };
            if owner_shard.get_state().await.is_ok_and(|state| state.link_count == 0) {
                let _ = owner_shard.change_data(DataChange::AbandonTemporaryFile).await;
            }
        });
    }

    /// Returns whether a write that ends at `end` needs no further allowance.
    pub(super) fn has_allowance(&self, state: &State, end: u64) -> bool {
        if !self.service.has_byte_limits.load(Relaxed) || end <= state.get_size() {
            return true;
        }
        let (allowance, lease) = (state.allowance, &state.get_data().lease);
        end <= allowance.size
            && allowance.generation == lease.generation
            && self.get_time() < allowance.expiry_time
    }

    /// Returns whether the shard may count more than the file's size for this client.
    pub(super) fn has_unused_allowance(&self) -> bool {
        let state = self.state.lock();
        state.allowance.generation == state.get_data().lease.generation
            && state.allowance.size > state.get_size()
    }

    /// Obtains the allowance for a write of `length` bytes at `offset`, or at the end of the file, or
    /// gives `EDQUOT`. Returns false after a query, during which the file's state may have changed.
    pub(super) async fn request_allowance(
        &self,
        client: &Client,
        offset: Option<u64>,
        length: usize,
    ) -> Result<bool, Error> {
        let (generation, sharing, size) = {
            let state = self.state.lock();
            let offset = offset.unwrap_or_else(|| state.get_size());
            check_range(offset, length)?;
            if length == 0 || self.has_allowance(&state, offset + length as u64) {
                return Ok(true);
            }
            let lease = &state.get_data().lease;
            (lease.generation, lease.sharing, offset + length as u64)
        };
        let query = QuotaQuery::ReserveSize { inode: self.inode, generation, size }.into();
        let query = Query::Quota { shard: self.inode.get_owner_shard(), query };
        let send_time = self.get_time();
        match Box::pin(client.query(query)).await {
            Ok(QueryOutput::AllowedSize(size)) => {
                let expiry_time = match sharing {
                    Sharing::Exclusive(_) => send_time + self.get_exclusive_allowance_term(),
                    _ => self.get_time() + SHARED_ALLOWANCE_TERM,
                };
                let mut state = self.state.lock();
                state.allowance = state.allowance.max(Allowance { generation, expiry_time, size });
            }
            Ok(output) => return Err(Error::from_unexpected_reply(output)),
            Err(error) if error == Errno::ESTALE => self.expire_state(),
            Err(error) => return Err(self.convert_error(error)),
        }
        Ok(false)
    }
}
