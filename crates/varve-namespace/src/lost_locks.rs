//! The clients that may still rely on file locks which a start could not read.

use rustc_hash::FxHashMap;
use varve_proto::{ClientId, InodeId, MonotonicTime};

/// The expiries of the open leases that may have lasted since before the start.
#[derive(Debug, Default)]
pub(crate) struct LostLockHolders(FxHashMap<InodeId, FxHashMap<ClientId, MonotonicTime>>);

impl LostLockHolders {
    /// A client whose open lease has lapsed verifies its locks, so only the grace period adds any.
    pub(crate) fn record_renewal(
        &mut self,
        holder: ClientId,
        inode: InodeId,
        expiry: MonotonicTime,
        is_grace_period: bool,
    ) {
        if is_grace_period || self.0.get(&inode).is_some_and(|it| it.contains_key(&holder)) {
            self.0.entry(inode).or_default().insert(holder, expiry);
        }
    }

    pub(crate) fn has_other_holder(&self, inode: InodeId, client: ClientId) -> bool {
        self.0.get(&inode).is_some_and(|holders| holders.keys().any(|it| *it != client))
    }

    /// Returns whether any holder remains.
    pub(crate) fn remove_expired_holders(&mut self, now: MonotonicTime) -> bool {
        self.0.retain(|_, holders| {
            holders.retain(|_, expiry| now < *expiry);
            !holders.is_empty()
        });
        !self.0.is_empty()
    }
}
