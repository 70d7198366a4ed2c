//! The cache of entries that name directories.
//!
//! An entry is usable while the lease of the connection that granted it is valid. It is dropped on
//! a revocation, when that connection ends, and when this client sends a change that releases it.

use std::time::Duration;

use rustc_hash::FxHashMap;
use varve_proto::limits::{GRANT_LIFETIME, LEASE_TERM};
use varve_proto::{
    DirectoryHandle, InodeId, MonotonicTime, Name, Permissions, ServerId, hash_name,
};

use super::{Engine, State};

/// With less than this left of a lease in use, the next frame to its server renews it.
pub(super) const PIGGYBACK_MARGIN: Duration = LEASE_TERM.checked_div(2).unwrap();
/// With less than this left, the renewal gets a frame of its own.
const RENEWAL_MARGIN: Duration = LEASE_TERM.checked_div(4).unwrap();
/// After this many grants in a row without a first hit on any entry, mkdir requests no lease.
const MAX_UNUSED_GRANT_COUNT: usize = 256;

struct Entry {
    name: Name,
    directory: DirectoryHandle,
    parent_permissions: Permissions,
    server: ServerId,
    expiry: MonotonicTime,
    /// Whether there was a hit since the last eviction.
    is_used: bool,
}

pub(super) struct Cache {
    /// Keyed by parent and name hash. The hasher has no random state.
    entries: FxHashMap<(InodeId, u64), Entry>,
    capacity: usize,
    /// Grants since the last first hit on an entry.
    unused_grant_count: usize,
}

impl Cache {
    pub(super) fn new(capacity: usize) -> Self {
        Self { entries: FxHashMap::default(), capacity, unused_grant_count: 0 }
    }

    /// A client that enters none of its new directories would only fill the servers' grant tables.
    pub(super) fn is_mkdir_grant_useful(&self) -> bool {
        self.capacity > 0 && self.unused_grant_count < MAX_UNUSED_GRANT_COUNT
    }

    pub(super) fn remove_server_entries(&mut self, server: ServerId) {
        self.entries.retain(|_, entry| entry.server != server);
    }

    /// Keeps at most half of the capacity, so the scan is amortized over as many insertions.
    fn evict_entries(&mut self, now: MonotonicTime) {
        let mut free_count = self.capacity / 2;
        self.entries.retain(|_, entry| {
            let is_kept =
                std::mem::take(&mut entry.is_used) && now < entry.expiry && free_count > 0;
            free_count -= usize::from(is_kept);
            is_kept
        });
    }
}

/// The cache at one instant.
pub(crate) struct CacheReader<'a> {
    state: &'a mut State,
    now: MonotonicTime,
}

impl Engine {
    /// The clock is read under the mutex, so no reading precedes the entries that it validates.
    #[inline]
    pub(crate) fn read_cache<T>(&self, read: impl FnOnce(&mut CacheReader<'_>) -> T) -> T {
        self.update_state(|state| read(&mut CacheReader { state, now: self.get_time() }))
    }
}

impl CacheReader<'_> {
    #[inline]
    pub(crate) fn get_time(&self) -> MonotonicTime {
        self.now
    }

    /// Returns the directory `name` and the permissions of `parent`, if a valid lease covers them.
    #[inline]
    pub(crate) fn find_directory(
        &mut self,
        parent: InodeId,
        name: &[u8],
    ) -> Option<(DirectoryHandle, Permissions)> {
        let (state, now) = (&mut *self.state, self.now);
        let entry = state.cache.entries.get_mut(&(parent, hash_name(name)))?;
        let server = &mut state.servers[entry.server.to_index()];
        if now >= entry.expiry.min(server.lease_expiry) || entry.name.as_bytes() != name {
            return None;
        }
        if !std::mem::replace(&mut entry.is_used, true) {
            state.cache.unused_grant_count = 0;
        }
        state.counters.cache_hit_count += 1;
        let found = (entry.directory, entry.parent_permissions);
        if now + PIGGYBACK_MARGIN > server.lease_expiry && server.renewal_time.is_none() {
            server.needs_renewal = true;
            if now + RENEWAL_MARGIN > server.lease_expiry {
                let id = server.id;
                state.request_output(id, || now);
            }
        }
        Some(found)
    }
}

impl State {
    /// Caches the grant in the reply to the call `index`, unless it was voided.
    pub(super) fn accept_grant(
        &mut self,
        index: usize,
        server: ServerId,
        (directory, parent_permissions): (DirectoryHandle, Permissions),
        now: MonotonicTime,
    ) {
        let call = &self.calls[index];
        let (Some((parent, name)), Some(grant_time)) =
            (call.work.get_grantable_entry(), call.grant_time)
        else {
            return;
        };
        if self.cache.entries.len() >= self.cache.capacity {
            self.cache.evict_entries(now);
        }
        let (name, expiry) = (name.clone(), grant_time + GRANT_LIFETIME);
        let key = (parent, name.get_hash());
        let entry = Entry { name, directory, parent_permissions, server, expiry, is_used: false };
        self.cache.entries.insert(key, entry);
        self.cache.unused_grant_count += 1;
    }

    /// Drops the entries of `directory` (those with `name_hash`, if set), and voids the grants of
    /// the calls for them that were already sent.
    #[inline]
    pub(super) fn revoke_entries(&mut self, directory: InodeId, name_hash: Option<u64>) {
        match name_hash {
            Some(name_hash) => drop(self.cache.entries.remove(&(directory, name_hash))),
            None => self.cache.entries.retain(|(parent, _), _| *parent != directory),
        }
        let first = (directory, name_hash.unwrap_or(0), 0);
        let last = (directory, name_hash.unwrap_or(u64::MAX), usize::MAX);
        for &(.., index) in self.lease_calls.range(first..=last) {
            self.calls[index].grant_time = None;
        }
    }
}
