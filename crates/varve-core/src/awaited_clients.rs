//! The names of the clients, and the unresponsive ones that calls wait for, for `varve status`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use varve_proto::{AwaitedClient, ClientId, InodeId, MonotonicTime};

const MAX_NAME_BYTES: usize = 128;
const MAX_LISTED_INODE_COUNT: usize = 4;
/// A waiting call repeats its query after each lease term, and may probe the client in between.
const WAIT_RETENTION_TERM_COUNT: u32 = 3;

struct Wait {
    /// When it was first recorded, and for how long it had lasted by then.
    start_time: MonotonicTime,
    earlier_duration: Duration,
    expiry: MonotonicTime,
    inodes: BTreeSet<InodeId>,
}

#[derive(Default)]
pub(crate) struct AwaitedClients {
    names: FxHashMap<ClientId, Box<str>>,
    waits: BTreeMap<ClientId, Wait>,
}

impl AwaitedClients {
    pub(crate) fn record_name(&mut self, client: ClientId, name: &str) {
        self.names.insert(client, name[..name.floor_char_boundary(MAX_NAME_BYTES)].into());
    }

    /// Records that a query on `inode` has waited `earlier_duration` for `client`.
    pub(crate) fn record_wait(
        &mut self,
        (inode, client): (InodeId, ClientId),
        earlier_duration: Duration,
        now: MonotonicTime,
        lease_term: Duration,
    ) {
        let expiry = now + lease_term * WAIT_RETENTION_TERM_COUNT;
        let first_wait =
            Wait { start_time: now, earlier_duration, expiry, inodes: BTreeSet::new() };
        let wait = self.waits.entry(client).or_insert(first_wait);
        if now >= std::mem::replace(&mut wait.expiry, expiry) {
            *wait = Wait { start_time: now, earlier_duration, expiry, inodes: BTreeSet::new() };
        }
        if wait.inodes.len() < MAX_LISTED_INODE_COUNT {
            wait.inodes.insert(inode);
        }
    }

    pub(crate) fn list_clients(&self, now: MonotonicTime) -> Vec<AwaitedClient> {
        let describe_wait = |(&client, wait): (&ClientId, &Wait)| AwaitedClient {
            client,
            name: self.names.get(&client).map(|name| name.to_string()),
            wait_milliseconds: (now - wait.start_time + wait.earlier_duration).as_millis() as u64,
            inodes: wait.inodes.iter().copied().collect(),
        };
        self.waits.iter().filter(|(_, wait)| now < wait.expiry).map(describe_wait).collect()
    }

    /// Keeps the name of each client for which `may_be_awaited` returns true.
    pub(crate) fn remove_expired(
        &mut self,
        now: MonotonicTime,
        may_be_awaited: impl Fn(ClientId) -> bool,
    ) {
        self.waits.retain(|_, wait| now < wait.expiry);
        self.names.retain(|client, _| may_be_awaited(*client) || self.waits.contains_key(client));
    }
}
