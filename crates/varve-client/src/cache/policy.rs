//! Whether leases on files are worth requesting. Those that path walks need always are.
//!
//! Hits raise the balance of an account, and wasted grants lower it. While a balance is
//! negative, only a sample of the requests asks, so that a new workload is noticed.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use varve_proto::{LeaseKey, LeaseScope};

/// A hit saves a request. Each change that asks for grants costs 1.
const HIT_GAIN: i32 = 8;
/// The first pass over a tree has no hits, so a query's grant costs 1 only if it is evicted unused.
/// Only its first hit counts against that, because it displaces a lease that would have hits too.
const FIRST_HIT_GAIN: i32 = 2;
/// A revocation takes two messages and delays another client's change.
const REVOCATION_COST: i32 = 32;
const INITIAL_BALANCE: i32 = 1024;
const MAX_BALANCE: i32 = 4096;
const MIN_BALANCE: i32 = -128;
const SAMPLING_INTERVAL: u32 = 32;
const RECENT_MISS_COUNT: usize = 8192;

/// The kind of request that a grant came with.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum GrantOrigin {
    Query,
    Change,
}

struct Account {
    balance: i32,
    skipped_count: u32,
}

impl Account {
    #[inline]
    fn admit_request(&mut self) -> bool {
        self.skipped_count = (self.skipped_count + 1) % SAMPLING_INTERVAL;
        self.balance >= 0 || self.skipped_count == 0
    }

    #[inline]
    fn add_amount(&mut self, amount: i32) {
        self.balance = (self.balance + amount).clamp(MIN_BALANCE, MAX_BALANCE);
    }
}

pub(super) struct RequestPolicy {
    /// Grants with changes, against their cost and their revocations.
    changes: Account,
    /// Grants with queries, against their revocations.
    queries: Account,
    /// Grants with queries, against the evictions that they cause.
    evictions: Account,
    /// Hashes of the keys that missed while `evictions` was negative. A second miss asks.
    recent_misses: Vec<u32>,
}

impl RequestPolicy {
    pub(super) fn new() -> Self {
        const ACCOUNT: Account = Account { balance: INITIAL_BALANCE, skipped_count: 0 };
        Self { changes: ACCOUNT, queries: ACCOUNT, evictions: ACCOUNT, recent_misses: Vec::new() }
    }

    #[inline]
    pub(super) fn choose_change_scope(&mut self) -> LeaseScope {
        if !self.changes.admit_request() {
            return LeaseScope::Directories;
        }
        self.changes.add_amount(-1);
        LeaseScope::All
    }

    #[inline]
    pub(super) fn choose_query_scope(&mut self, key: LeaseKey) -> LeaseScope {
        if self.queries.admit_request() && (self.evictions.admit_request() || self.record_miss(key))
        {
            LeaseScope::All
        } else {
            LeaseScope::Directories
        }
    }

    /// Returns whether `key` has missed recently.
    fn record_miss(&mut self, key: LeaseKey) -> bool {
        self.recent_misses.resize(RECENT_MISS_COUNT, 0);
        let hash = FxBuildHasher.hash_one(key) as u32;
        std::mem::replace(&mut self.recent_misses[hash as usize % RECENT_MISS_COUNT], hash) == hash
    }

    #[inline]
    fn get_account(&mut self, origin: GrantOrigin) -> &mut Account {
        match origin {
            GrantOrigin::Query => &mut self.queries,
            GrantOrigin::Change => &mut self.changes,
        }
    }

    #[inline]
    pub(super) fn record_hit(&mut self, origin: GrantOrigin, is_first: bool) {
        self.get_account(origin).add_amount(HIT_GAIN);
        if is_first && origin == GrantOrigin::Query {
            self.evictions.add_amount(FIRST_HIT_GAIN);
        }
    }

    pub(super) fn record_revocation(&mut self, origin: GrantOrigin) {
        self.get_account(origin).add_amount(-REVOCATION_COST);
    }

    pub(super) fn record_unused_eviction(&mut self, origin: GrantOrigin) {
        if origin == GrantOrigin::Query {
            self.evictions.add_amount(-1);
        }
    }
}
