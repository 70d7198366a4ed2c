//! What clients hold on shards, and who waits for it, for `varve clients`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{ClientId, InodeId};

const MAX_SAMPLE_COUNT: usize = 8;
/// Each of 3,000 writers of one file may wait for all others.
const MAX_WAITER_COUNT: usize = 64;

/// A count of locks or leases, and some of their files.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileSample {
    pub count: u64,
    pub inodes: BTreeSet<InodeId>,
}

impl FileSample {
    pub fn add_file(&mut self, inode: InodeId) {
        self.add_files(1, [inode]);
    }

    fn add_files(&mut self, count: u64, inodes: impl IntoIterator<Item = InodeId>) {
        self.count += count;
        for inode in inodes {
            self.inodes.insert(inode);
            if self.inodes.len() > MAX_SAMPLE_COUNT {
                self.inodes.pop_last();
            }
        }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientHoldings {
    pub locks: FileSample,
    pub exclusive_leases: FileSample,
    pub subscriptions: FileSample,
    /// Some of the clients whose calls wait for this one, each with the file.
    pub waiters: BTreeSet<(ClientId, InodeId)>,
}

impl ClientHoldings {
    pub fn add_waiter(&mut self, waiter: ClientId, inode: InodeId) {
        if self.waiters.len() < MAX_WAITER_COUNT {
            self.waiters.insert((waiter, inode));
        }
    }
}

/// It omits evicted clients, and those whose open lease term has passed.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings(pub BTreeMap<ClientId, ClientHoldings>);

impl Holdings {
    pub fn get_or_insert_client(&mut self, client: ClientId) -> &mut ClientHoldings {
        self.0.entry(client).or_default()
    }

    /// Adds the holdings on other shards.
    pub fn add_holdings(&mut self, other: Self) {
        for (client, other) in other.0 {
            let own = self.get_or_insert_client(client);
            for (own, other) in [
                (&mut own.locks, other.locks),
                (&mut own.exclusive_leases, other.exclusive_leases),
                (&mut own.subscriptions, other.subscriptions),
            ] {
                own.add_files(other.count, other.inodes);
            }
            other.waiters.into_iter().for_each(|(waiter, inode)| own.add_waiter(waiter, inode));
        }
    }
}
