//! Leases on entries that name directories.
//!
//! A client may use a cached entry only while its lease on this server is valid. Renewals and
//! revocations travel in order on one connection, so a renewal that follows a revocation takes
//! effect only after it. A revocation is therefore complete when the client confirms it, or when
//! the lease that the client had at that moment has run out.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use varve_proto::limits::{GRANT_LIFETIME, LEASE_TERM};
use varve_proto::{InodeId, MonotonicTime, ServerId, ServerMessage};
use varve_txn::coverage::record_mark;
use varve_txn::{SendPolicy, WaiterId};

use crate::outbox::Outbox;
use crate::{ConnectionId, TransactionRecord};

/// How long grants stay suspended for a change that is retried. It exceeds the retry interval.
const SUSPENSION_TIME: Duration = Duration::from_millis(250);

/// Returns how long the server waits for a client's `term`. Clock rates may differ by 5%.
fn add_drift_margin(term: Duration) -> Duration {
    term + term / 10
}

/// One name's hash, or all names of a directory.
type Scope = Option<u64>;

fn is_overlapping(left: Scope, right: Scope) -> bool {
    left.is_none() || right.is_none() || left == right
}

#[derive(Default)]
struct Holder {
    expiry: MonotonicTime,
    sent_count: u64,
    confirmed_count: u64,
    /// The client caches nothing more from this connection.
    has_released: bool,
    is_disconnected: bool,
    waiters: Vec<WaiterId>,
}

#[derive(Default)]
struct Grant {
    /// Sorted.
    holders: SmallVec<[ConnectionId; 2]>,
    expiry: MonotonicTime,
}

struct Revocation {
    scope: Scope,
    connection: ConnectionId,
    /// The holder's `confirmed_count` once it has confirmed this revocation.
    number: u64,
    expiry: MonotonicTime,
}

#[derive(Default)]
struct DirectoryLeases {
    grants: FxHashMap<u64, Grant>,
    revocations: Vec<Revocation>,
    /// Scopes in which nothing is granted, and until when.
    suspensions: Vec<(Scope, MonotonicTime)>,
}

impl DirectoryLeases {
    fn remove_completed(&mut self, holders: &FxHashMap<ConnectionId, Holder>, now: MonotonicTime) {
        self.suspensions.retain(|&(_, end)| now < end);
        self.revocations.retain(|revocation| {
            let holder = holders.get(&revocation.connection);
            now < revocation.expiry
                && holder.is_some_and(|holder| {
                    !holder.has_released && holder.confirmed_count < revocation.number
                })
        });
    }

    fn is_empty(&self) -> bool {
        self.grants.is_empty() && self.revocations.is_empty() && self.suspensions.is_empty()
    }
}

/// When to check a revocation again: at `deadline`, or when `connection` confirms one.
pub(crate) struct RevocationWait {
    pub(crate) deadline: MonotonicTime,
    connection: Option<ConnectionId>,
}

#[derive(Default)]
pub(crate) struct Leases {
    directories: FxHashMap<InodeId, DirectoryLeases>,
    holders: FxHashMap<ConnectionId, Holder>,
    grant_count: usize,
    max_grant_count: usize,
    /// Until then, clients may hold leases that an earlier incarnation granted.
    earlier_leases_end: MonotonicTime,
    pub(crate) revocation_count: u64,
}

impl Leases {
    pub(crate) fn new(max_grant_count: usize) -> Self {
        Self { max_grant_count, ..Self::default() }
    }

    pub(crate) fn wait_for_earlier_leases(&mut self, now: MonotonicTime) {
        self.earlier_leases_end = now + add_drift_margin(LEASE_TERM);
    }

    pub(crate) fn add_holder(&mut self, connection: ConnectionId) {
        self.holders.insert(connection, Holder::default());
    }

    pub(crate) fn renew_lease(&mut self, connection: ConnectionId, now: MonotonicTime) {
        if let Some(holder) = self.holders.get_mut(&connection) {
            holder.expiry = now + add_drift_margin(LEASE_TERM);
        }
    }

    /// Returns whether the client may cache the entry.
    pub(crate) fn grant_entry(
        &mut self,
        connection: ConnectionId,
        directory: InodeId,
        name_hash: u64,
        now: MonotonicTime,
    ) -> bool {
        let leases = self.directories.entry(directory).or_default();
        let is_suspended = leases
            .suspensions
            .iter()
            .any(|&(scope, end)| now < end && is_overlapping(scope, Some(name_hash)));
        let is_new = !leases.grants.contains_key(&name_hash);
        if is_suspended || (is_new && self.grant_count >= self.max_grant_count) {
            return false;
        }
        self.grant_count += usize::from(is_new);
        let grant = leases.grants.entry(name_hash).or_default();
        grant.expiry = now + add_drift_margin(GRANT_LIFETIME);
        if let Err(index) = grant.holders.binary_search(&connection) {
            grant.holders.insert(index, connection);
        }
        true
    }

    /// Forgets a grant that its holder has dropped.
    #[inline]
    pub(crate) fn release_entry(
        &mut self,
        connection: ConnectionId,
        directory: InodeId,
        name_hash: u64,
    ) {
        let grant = self
            .directories
            .get_mut(&directory)
            .and_then(|leases| leases.grants.get_mut(&name_hash));
        if let Some(grant) = grant
            && let Ok(index) = grant.holders.binary_search(&connection)
        {
            grant.holders.remove(index);
        }
    }

    pub(crate) fn confirm_revocation(
        &mut self,
        connection: ConnectionId,
        woken: &mut VecDeque<WaiterId>,
    ) {
        if let Some(holder) = self.holders.get_mut(&connection) {
            holder.confirmed_count = holder.sent_count.min(holder.confirmed_count + 1);
            woken.extend(holder.waiters.drain(..));
        }
    }

    pub(crate) fn release_all(&mut self, connection: ConnectionId, woken: &mut VecDeque<WaiterId>) {
        if let Some(holder) = self.holders.get_mut(&connection) {
            holder.has_released = true;
            woken.extend(holder.waiters.drain(..));
        }
    }

    /// The client may not know that the connection has ended, so its lease runs on.
    pub(crate) fn mark_disconnected(&mut self, connection: ConnectionId) {
        if let Some(holder) = self.holders.get_mut(&connection) {
            holder.is_disconnected = true;
        }
    }

    pub(crate) fn add_waiter(&mut self, wait: &RevocationWait, waiter: WaiterId) {
        if let Some(holder) =
            wait.connection.and_then(|connection| self.holders.get_mut(&connection))
        {
            holder.waiters.push(waiter);
        }
    }

    /// Revokes the leases that `record` invalidates on `server`. Returns `None` when none is left.
    #[inline]
    pub(crate) fn revoke_for_record(
        &mut self,
        record: &TransactionRecord,
        server: ServerId,
        now: MonotonicTime,
        outbox: &mut Outbox,
    ) -> Option<RevocationWait> {
        let mut wait = None;
        for (directory, scope) in
            record.iterate_updates(server).filter_map(|action| action.get_revoked_leases())
        {
            wait = self.revoke_scope(directory, scope, now, outbox).or(wait);
            if now < self.earlier_leases_end {
                record_mark("waited_for_earlier_leases");
                wait = wait.or(Some(RevocationWait {
                    deadline: self.earlier_leases_end,
                    connection: None,
                }));
            }
        }
        wait
    }

    fn revoke_scope(
        &mut self,
        directory: InodeId,
        scope: Scope,
        now: MonotonicTime,
        outbox: &mut Outbox,
    ) -> Option<RevocationWait> {
        let leases = self.directories.get_mut(&directory)?;
        let grants: SmallVec<[Grant; 1]> = match scope {
            Some(name_hash) => leases.grants.remove(&name_hash).into_iter().collect(),
            None => leases.grants.drain().map(|(_, grant)| grant).collect(),
        };
        self.grant_count -= grants.len();
        let mut connections: Vec<_> = grants.into_iter().flat_map(|grant| grant.holders).collect();
        connections.sort_unstable();
        connections.dedup();
        // A client whose lease has run out is told too, because it may renew the lease.
        for connection in connections {
            let Some(holder) = self.holders.get_mut(&connection) else { continue };
            holder.sent_count += 1;
            self.revocation_count += 1;
            leases.revocations.push(Revocation {
                scope,
                connection,
                number: holder.sent_count,
                expiry: holder.expiry,
            });
            outbox.send_to_client(
                connection,
                &ServerMessage::Revoke { directory, name_hash: scope },
                SendPolicy::Immediate,
            );
        }
        leases.remove_completed(&self.holders, now);
        let pending =
            leases.revocations.iter().rfind(|revocation| is_overlapping(revocation.scope, scope));
        let wait = pending.map(|revocation| RevocationWait {
            deadline: revocation.expiry.min(now + SUSPENSION_TIME / 2),
            connection: Some(revocation.connection),
        });
        // A change that got past here may still be retried for another server's leases.
        match leases.suspensions.iter_mut().find(|(suspended_scope, _)| *suspended_scope == scope) {
            Some((_, end)) => *end = now + SUSPENSION_TIME,
            None if wait.is_some() => leases.suspensions.push((scope, now + SUSPENSION_TIME)),
            None => {}
        }
        if leases.is_empty() {
            self.directories.remove(&directory);
        }
        wait
    }

    pub(crate) fn remove_expired(&mut self, now: MonotonicTime) {
        self.holders.retain(|_, holder| !holder.is_disconnected || now < holder.expiry);
        self.grant_count = 0;
        self.directories.retain(|_, leases| {
            leases.remove_completed(&self.holders, now);
            leases.grants.retain(|_, grant| {
                grant.holders.retain(|connection| self.holders.contains_key(connection));
                now < grant.expiry && !grant.holders.is_empty()
            });
            self.grant_count += leases.grants.len();
            !leases.is_empty()
        });
    }
}
