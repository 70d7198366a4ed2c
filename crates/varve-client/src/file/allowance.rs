//! The size up to which a file may be written without exceeding a quota.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use varve_proto::{Errno, FileGeneration, MonotonicTime, Query, QueryOutput, QuotaQuery, Sharing};

use super::check_range;
use super::open_file::OpenFile;
use super::state::State;
use crate::{Client, Error};

/// Less than the interval of the shard's sweeps, which drop a write-shared file's unused allowance.
const SHARED_ALLOWANCE_TERM: Duration = Duration::from_secs(1);

/// Of two, the greater in this order is the later.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Allowance {
    generation: FileGeneration,
    /// It does not apply to the exclusive lease, whose end returns the allowance.
    expiry_time: MonotonicTime,
    size: u64,
}

impl Allowance {
    /// That of the lease with which the file was created.
    pub(super) const INITIAL: Self = Self {
        generation: FileGeneration(0),
        expiry_time: MonotonicTime(0),
        size: varve_proto::INITIAL_ALLOWANCE_BYTES,
    };
}

impl OpenFile {
    /// Returns whether a write that ends at `end` needs no further allowance.
    pub(super) fn has_allowance(&self, state: &State, end: u64) -> bool {
        if !self.service.has_byte_limits.load(Relaxed) || end <= state.get_size() {
            return true;
        }
        let (allowance, lease) = (state.allowance, &state.get_data().lease);
        end <= allowance.size
            && allowance.generation == lease.generation
            && (matches!(lease.sharing, Sharing::Exclusive(_))
                || self.get_time() < allowance.expiry_time)
    }

    /// Obtains the allowance for a write of `length` bytes at `offset`, or at the end of the file, or
    /// gives `EDQUOT`. Returns false after a query, during which the file's state may have changed.
    pub(super) async fn request_allowance(
        &self,
        client: &Client,
        offset: Option<u64>,
        length: usize,
    ) -> Result<bool, Error> {
        let (generation, size) = {
            let state = self.state.lock();
            let offset = offset.unwrap_or_else(|| state.get_size());
            check_range(offset, length)?;
            if length == 0 || self.has_allowance(&state, offset + length as u64) {
                return Ok(true);
            }
            (state.get_data().lease.generation, offset + length as u64)
        };
        let query = QuotaQuery::ReserveSize { inode: self.inode, generation, size }.into();
        let query = Query::Quota { shard: self.inode.get_owner_shard(), query };
        match Box::pin(client.query(query)).await {
            Ok(QueryOutput::AllowedSize(size)) => {
                let expiry_time = self.get_time() + SHARED_ALLOWANCE_TERM;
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
