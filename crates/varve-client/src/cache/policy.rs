//! Whether leases on files are worth requesting. Those that path walks need always are.
//!
//! Costs and gains are in units of the CPU time that the grants of one change take.
//! `journal/client-caching.md` has the measurements.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use varve_proto::{LeaseKey, LeaseScope, MonotonicTime};

/// A query that the cache answers saves a request.
const HIT_GAIN: i32 = 3;
/// A revocation takes two messages and makes another client's change start again.
const REVOCATION_COST: i32 = 10;
const INITIAL_BALANCE: i32 = 1024;
const MAX_BALANCE: i32 = 2048;
const MIN_BALANCE: i32 = -128;
/// While revocations outweigh hits, one of this many queries still asks.
const SAMPLING_INTERVAL: u32 = 32;
const UNGRANTED_KEY_COUNT: usize = 4096;

/// Queries may replace the whole cache at once, because the first pass over a tree has no hits.
/// They may do so only once per this time, so that a scan beyond the capacity pays for few grants.
const TURNOVER_TIME: Duration = Duration::from_secs(120);
const MIN_TURNOVER_QUERY_COUNT: usize = 1024;

/// The kind of request that a grant came with.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum GrantOrigin {
    Query,
    Change,
}

pub(super) struct RequestPolicy {
    /// Gains minus costs, indexed by `GrantOrigin`.
    balances: [i32; 2],
    query_count: u32,
    /// Hashes of recently changed keys whose grant was not requested. A query for one would have hit.
    ungranted_keys: Vec<u32>,
    /// A token bucket for queries: when it is full again, and the time that one token takes.
    bucket_full_time: MonotonicTime,
    token_interval: Duration,
}

/// Returns the index in `RequestPolicy::ungranted_keys` and the hash to store there.
fn hash_key(key: LeaseKey) -> (usize, u32) {
    let hash = FxBuildHasher.hash_one(key) as u32;
    (hash as usize % UNGRANTED_KEY_COUNT, hash)
}

impl RequestPolicy {
    pub(super) fn new(cache_capacity: usize) -> Self {
        // A stat adds an entry and an inode.
        let token_count = (cache_capacity / 2).clamp(MIN_TURNOVER_QUERY_COUNT, u32::MAX as usize);
        Self {
            balances: [INITIAL_BALANCE; 2],
            query_count: 0,
            ungranted_keys: Vec::new(),
            bucket_full_time: MonotonicTime::default(),
            token_interval: TURNOVER_TIME / token_count as u32,
        }
    }

    /// `keys` are those that the change writes.
    #[inline]
    pub(super) fn choose_change_scope(
        &mut self,
        keys: impl Iterator<Item = LeaseKey>,
    ) -> LeaseScope {
        self.add_to_balance(GrantOrigin::Change, -1);
        if self.balances[GrantOrigin::Change as usize] >= 0 {
            return LeaseScope::All;
        }
        self.ungranted_keys.resize(UNGRANTED_KEY_COUNT, 0);
        for (index, hash) in keys.map(hash_key) {
            self.ungranted_keys[index] = hash;
        }
        LeaseScope::Directories
    }

    #[inline]
    pub(super) fn choose_query_scope(&mut self, key: LeaseKey, now: MonotonicTime) -> LeaseScope {
        let (index, hash) = hash_key(key);
        if self.balances[GrantOrigin::Change as usize] < 0
            && self.ungranted_keys.get(index) == Some(&hash)
        {
            self.add_to_balance(GrantOrigin::Change, HIT_GAIN);
        }
        self.query_count = self.query_count.wrapping_add(1);
        let is_useful = self.balances[GrantOrigin::Query as usize] >= 0
            || self.query_count.is_multiple_of(SAMPLING_INTERVAL);
        if !is_useful || self.bucket_full_time >= now + TURNOVER_TIME {
            return LeaseScope::Directories;
        }
        self.bucket_full_time = self.bucket_full_time.max(now) + self.token_interval;
        LeaseScope::All
    }

    #[inline]
    pub(super) fn record_hit(&mut self, origin: GrantOrigin) {
        self.add_to_balance(origin, HIT_GAIN);
    }

    pub(super) fn record_revocation(&mut self, origin: GrantOrigin) {
        self.add_to_balance(origin, -REVOCATION_COST);
    }

    #[inline]
    fn add_to_balance(&mut self, origin: GrantOrigin, amount: i32) {
        let balance = &mut self.balances[origin as usize];
        let sum = *balance + amount;
        // Hysteresis: new grants need time to have hits.
        *balance = match (*balance >= 0, sum >= 0) {
            (false, true) => -MIN_BALANCE,
            (true, false) => MIN_BALANCE,
            _ => sum.clamp(MIN_BALANCE, MAX_BALANCE),
        };
    }
}
