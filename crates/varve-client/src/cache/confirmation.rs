//! Confirmations of revocations that wait for a cache outside the client, such as a kernel's.

use std::time::Duration;

use varve_proto::{Attachment, LeaseKey, MonotonicTime, Revocation, ShardId, ShardSet};

use super::Cache;

/// A revocation that has been applied, and that [`crate::Client::confirm_revocation`] confirms.
#[derive(Debug)]
pub struct PendingConfirmation {
    pub keys: Vec<LeaseKey>,
    pub(crate) shard: ShardId,
    pub(crate) sequence: u64,
    attachment: Option<Attachment>,
}

/// It runs under the client's mutex, so it must not call the client or own a handle to it.
pub type ConfirmationHandler = Box<dyn Fn(PendingConfirmation) + Send + Sync>;

impl Cache {
    fn find_attachment(&self, shard: ShardId) -> Option<Attachment> {
        Some(self.shards.get(shard.to_index())?.as_ref()?.attachment)
    }

    /// Passes `revocation` to the handler. Returns false if there is none.
    pub(crate) fn defer_confirmation(&self, shard: ShardId, revocation: &Revocation) -> bool {
        let Some(handler) = &self.confirmation_handler else { return false };
        let (keys, sequence) = (revocation.keys.clone(), revocation.sequence);
        handler(PendingConfirmation {
            keys,
            shard,
            sequence,
            attachment: self.find_attachment(shard),
        });
        true
    }

    /// Returns whether the connection that received the revocation still exists.
    pub(crate) fn can_confirm(&self, confirmation: &PendingConfirmation) -> bool {
        self.find_attachment(confirmation.shard) == confirmation.attachment
    }

    /// Returns whether the timer of one of `shards` runs at `now`, but for less than `margin`.
    pub(crate) fn has_expiring_timer(
        &self,
        shards: ShardSet,
        now: MonotonicTime,
        margin: Duration,
    ) -> bool {
        let mut timers = shards.iter().filter_map(|it| self.shards.get(it.to_index())?.as_ref());
        timers.any(|timer| (now..now + margin).contains(&timer.expiry))
    }
}
