//! Revocations that changes wait for, and the grants that are withheld because of them.

use std::time::Duration;

use rustc_hash::FxHashMap;
use varve_proto::{InodeId, LeaseKey, MonotonicTime};

use super::holder::{HolderIndex, Holders};

/// How long a key is not granted after a revocation, or after a change during that time. It
/// exceeds the interval at which a change is retried, so readers cannot starve one.
pub(super) const MIN_BACKOFF: Duration = Duration::from_millis(250);
const MAX_BACKOFF: Duration = Duration::from_secs(4);

/// A stripe's score rises by this with each revoked entry, and falls by 1 with each change that
/// grants. So it grows if more than one of this many grants is revoked.
const REVOCATION_SCORE: u32 = 8;
/// Above this score, changes in a stripe grant only what path walks need.
const CONTENDED_SCORE: u32 = 4 * REVOCATION_SCORE;
const MAX_SCORE: u32 = 32 * CONTENDED_SCORE;

#[derive(Clone, Copy)]
pub(super) struct PendingRevocation {
    pub(super) holder: HolderIndex,
    pub(super) sequence: u64,
    pub(super) send_time: MonotonicTime,
    /// The holder's `expiry` at `send_time`. A later renewal counts only after this revocation.
    pub(super) expiry: MonotonicTime,
}

impl PendingRevocation {
    fn is_complete(&self, holders: &Holders, now: MonotonicTime) -> bool {
        let holder = holders.get_holder(self.holder);
        now >= self.expiry
            || holder.is_none_or(|holder| {
                holder.has_released || holder.confirmed_revocation >= self.sequence
            })
    }
}

struct RevokedKey {
    pending: Vec<PendingRevocation>,
    backoff: Duration,
    backoff_end: MonotonicTime,
}

#[derive(Default)]
pub(super) struct Contention {
    revoked_keys: FxHashMap<LeaseKey, RevokedKey>,
    stripe_scores: FxHashMap<InodeId, u32>,
}

impl Contention {
    pub(super) fn add_revocations(
        &mut self,
        key: LeaseKey,
        mut revocations: Vec<PendingRevocation>,
        now: MonotonicTime,
    ) {
        let revoked = self.revoked_keys.entry(key).or_insert_with(|| RevokedKey {
            pending: Vec::new(),
            backoff: Duration::ZERO,
            backoff_end: MonotonicTime::default(),
        });
        let is_repeated = now < revoked.backoff_end + revoked.backoff;
        revoked.backoff =
            if is_repeated { MAX_BACKOFF.min(revoked.backoff * 2) } else { MIN_BACKOFF };
        revoked.backoff_end = now + revoked.backoff;
        revoked.pending.append(&mut revocations);
        if let LeaseKey::Entry { directory, .. } = key {
            let score = self.stripe_scores.entry(directory).or_default();
            *score = MAX_SCORE.min(*score + REVOCATION_SCORE);
        }
    }

    /// Records an attempt to change `key`, and returns a revocation that it must wait for.
    #[inline]
    pub(super) fn record_change(
        &mut self,
        key: LeaseKey,
        holders: &Holders,
        now: MonotonicTime,
    ) -> Option<PendingRevocation> {
        let revoked = self.revoked_keys.get_mut(&key)?;
        while revoked.pending.pop_if(|pending| pending.is_complete(holders, now)).is_some() {}
        if now < revoked.backoff_end || !revoked.pending.is_empty() {
            revoked.backoff_end = revoked.backoff_end.max(now + MIN_BACKOFF);
        }
        revoked.pending.last().copied()
    }

    #[inline]
    pub(super) fn is_key_contended(&self, key: LeaseKey, now: MonotonicTime) -> bool {
        self.revoked_keys.get(&key).is_some_and(|revoked| now < revoked.backoff_end)
    }

    /// Returns whether a change in the stripe of `directory` may grant, and counts it if so.
    #[inline]
    pub(super) fn admit_change_grant(&mut self, directory: InodeId) -> bool {
        match self.stripe_scores.get_mut(&directory) {
            Some(score) if *score > CONTENDED_SCORE => return false,
            Some(score) => *score = score.saturating_sub(1),
            None => {}
        }
        true
    }

    /// Also halves the scores, so that a contended stripe is tried again.
    pub(super) fn remove_expired(&mut self, holders: &Holders, now: MonotonicTime) {
        self.revoked_keys.retain(|_, revoked| {
            revoked.pending.retain(|pending| !pending.is_complete(holders, now));
            !revoked.pending.is_empty() || now < revoked.backoff_end + revoked.backoff
        });
        self.stripe_scores.retain(|_, score| {
            *score /= 2;
            *score > 0
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 1,000 changes grant, if every `interval`th grant is revoked.
    fn count_grants(interval: u64) -> u64 {
        let directory = InodeId(1);
        let mut contention = Contention::default();
        let mut grant_count = 0;
        for name_hash in 0..1000 {
            if contention.admit_change_grant(directory) {
                grant_count += 1;
                if grant_count % interval == 0 {
                    let key = LeaseKey::Entry { directory, name_hash };
                    contention.add_revocations(key, Vec::new(), MonotonicTime(1));
                }
            }
        }
        grant_count
    }

    #[test]
    fn stripe_stops_granting_only_if_its_grants_are_often_revoked() {
        assert_eq!([1, 2, 10].map(count_grants), [5, 12, 1000]);
    }
}
