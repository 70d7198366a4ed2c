//! The lease state of one connection to one shard: its timer, and which grants are void.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use varve_proto::{Attachment, GrantId, LeaseKey, MonotonicTime, TimerRenewal};

const TOMBSTONE_COUNT: usize = 64;
/// Further releases are not sent. The shard revokes or evicts those grants itself.
const MAX_QUEUED_RELEASE_COUNT: usize = 256;

pub(super) struct ShardLease {
    pub(super) attachment: Attachment,
    /// The shard's grants are usable before this time.
    pub(super) expiry: MonotonicTime,
    /// A hit requests a renewal if less than this is left of the timer.
    pub(super) renewal_margin: Duration,
    /// The number of the latest revocation that was applied.
    pub(super) last_revocation: u64,
    /// By key hash, the highest number of a revocation or an ended grant. A grant up to that number
    /// was overtaken. A collision only voids a grant needlessly.
    tombstones: [u64; TOMBSTONE_COUNT],
    /// Evicted grants, which the next request to the shard releases.
    queued_releases: Vec<GrantId>,
}

fn get_tombstone_index(key: LeaseKey) -> usize {
    FxBuildHasher.hash_one(key) as usize % TOMBSTONE_COUNT
}

impl ShardLease {
    pub(super) fn new(attachment: Attachment) -> Self {
        Self {
            attachment,
            expiry: MonotonicTime::default(),
            renewal_margin: Duration::ZERO,
            last_revocation: 0,
            tombstones: [0; TOMBSTONE_COUNT],
            queued_releases: Vec::new(),
        }
    }

    /// A renewal from the host or from another shard can overtake a revocation.
    pub(super) fn has_applied_revocations(&self, last_revocation: u64) -> bool {
        self.last_revocation >= last_revocation
    }

    /// `send_time` is that of the request that caused `renewal`.
    pub(super) fn renew_timer(&mut self, renewal: TimerRenewal, send_time: MonotonicTime) {
        if renewal.attachment == self.attachment
            && self.has_applied_revocations(renewal.last_revocation)
        {
            let term = Duration::from_millis(renewal.term_milliseconds.into());
            self.expiry = self.expiry.max(send_time + term);
        }
    }

    #[inline]
    pub(super) fn void_grants(&mut self, key: LeaseKey, last_sequence: u64) {
        let tombstone = &mut self.tombstones[get_tombstone_index(key)];
        *tombstone = last_sequence.max(*tombstone);
    }

    #[inline]
    pub(super) fn is_grant_void(&self, key: LeaseKey, sequence: u64) -> bool {
        sequence <= self.tombstones[get_tombstone_index(key)]
    }

    pub(super) fn queue_release(&mut self, grant: GrantId) {
        if self.queued_releases.len() < MAX_QUEUED_RELEASE_COUNT {
            self.queued_releases.push(grant);
        }
    }

    #[inline]
    pub(super) fn take_releases(&mut self) -> Vec<GrantId> {
        std::mem::take(&mut self.queued_releases)
    }
}
