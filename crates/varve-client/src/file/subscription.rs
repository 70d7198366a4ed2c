//! A mount's subscriptions to the changes of its open files. Its kernel uses their sizes and pages
//! without a request, so another client's write returns only after the mount has refreshed them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use tokio::sync::Notify;
use varve_proto::limits::{get_renewal_check_period, get_renewal_period};
use varve_proto::{InodeId, MAX_RENEWAL_INODE_COUNT, Query, SUBSCRIPTION_TERM, ShardId};

use super::protocol::retry::{RETRY_DELAY, is_transient};
use super::service::DataService;
use crate::{Client, Error};

/// The subscriptions of the files that are closed within this time end with one query. Until then,
/// writers would wait for this client if it failed.
const REMOVAL_DELAY: Duration = Duration::from_millis(10);

/// Receives a subscribed file that another client has changed. That client waits for the result.
pub type ChangeListener = Box<dyn Fn(InodeId) -> BoxFuture<'static, ()> + Send + Sync>;

#[derive(Default)]
struct Entry {
    reference_count: usize,
    is_confirmed: bool,
    /// A query is ending the subscription, and the file has not been opened since.
    is_ending: bool,
}

/// It exists while its shard has a task of `maintain_subscriptions`.
#[derive(Default)]
struct ShardEntries {
    entries: BTreeMap<InodeId, Entry>,
    /// Those of the entries without a reference.
    closed_inodes: BTreeSet<InodeId>,
    /// The shard may have another leader, which may lack a subscription.
    is_disconnected: bool,
    /// Wakes the task.
    change: Arc<Notify>,
}

#[derive(Default)]
pub(crate) struct Subscriptions {
    pub(crate) listener: OnceLock<ChangeListener>,
    shards: Mutex<BTreeMap<ShardId, ShardEntries>>,
}

impl Subscriptions {
    fn update_shard<T>(
        &self,
        shard: ShardId,
        update: impl FnOnce(&mut ShardEntries) -> T,
    ) -> Option<T> {
        self.shards.lock().get_mut(&shard).map(update)
    }

    fn update_entry(&self, inode: InodeId, update: impl FnOnce(&mut Entry)) {
        self.update_shard(inode.get_owner_shard(), |shard| {
            let Some(entry) = shard.entries.get_mut(&inode) else { return };
            update(entry);
            if entry.reference_count == 0 {
                shard.closed_inodes.insert(inode);
                shard.change.notify_one();
            }
        });
    }

    pub(super) fn record_disconnection(&self, shard: ShardId) {
        self.update_shard(shard, |shard| {
            shard.is_disconnected = true;
            shard.change.notify_one();
        });
    }
}

/// Keeps a file's subscription until it is dropped.
pub struct FileSubscription {
    service: Arc<DataService>,
    inode: InodeId,
}

impl Drop for FileSubscription {
    fn drop(&mut self) {
        self.service.subscriptions.update_entry(self.inode, |entry| entry.reference_count -= 1);
    }
}

impl DataService {
    /// See [`Client::subscribe_to_file`].
    pub(crate) async fn subscribe_to_file(
        self: &Arc<Self>,
        client: &Client,
        inode: InodeId,
    ) -> Result<FileSubscription, Error> {
        let shard = inode.get_owner_shard();
        let is_confirmed = {
            let mut shards = self.subscriptions.shards.lock();
            let shard_entries = shards.entry(shard).or_insert_with(|| {
                let entries = ShardEntries::default();
                let client = Client::from_shared(client.shared.clone());
                let change = entries.change.clone();
                self.engine.spawn_task(self.clone().maintain_subscriptions(client, shard, change));
                entries
            });
            let entry = shard_entries.entries.entry(inode).or_default();
            entry.reference_count += 1;
            entry.is_ending = false;
            shard_entries.closed_inodes.remove(&inode);
            entry.is_confirmed
        };
        let subscription = FileSubscription { service: self.clone(), inode };
        if !is_confirmed {
            self.send_subscriptions(client, self.allocate_sequence(), &[inode], true).await?;
            self.subscriptions.update_entry(inode, |entry| entry.is_confirmed = true);
        }
        Ok(subscription)
    }

    /// All `inodes` have one owner shard.
    async fn send_subscriptions(
        &self,
        client: &Client,
        sequence: u64,
        inodes: &[InodeId],
        is_subscribed: bool,
    ) -> Result<(), Error> {
        for inodes in inodes.chunks(MAX_RENEWAL_INODE_COUNT) {
            let (shard, holder, inodes) =
                (inodes[0].get_owner_shard(), self.holder, inodes.to_vec());
            client
                .query(Query::SetSubscriptions { shard, holder, sequence, inodes, is_subscribed })
                .await?;
        }
        Ok(())
    }

    /// Ends the subscriptions of closed files on `shard`. After a failure, the next call tries again.
    async fn remove_subscriptions(&self, client: &Client, shard: ShardId) {
        // The next subscription to one of these files has a higher sequence.
        let sequence = self.allocate_sequence();
        let inodes = self.subscriptions.update_shard(shard, |shard| {
            for inode in &shard.closed_inodes {
                shard.entries.insert(*inode, Entry { is_ending: true, ..Entry::default() });
            }
            Vec::from_iter(shard.closed_inodes.iter().copied())
        });
        let (inodes, client) =
            (inodes.unwrap_or_default(), client.with_timeout(self.lease_term / 2));
        let result = self.send_subscriptions(&client, sequence, &inodes, false).await;
        if !result.is_err_and(|error| is_transient(&error)) {
            self.subscriptions.update_shard(shard, |shard| {
                for inode in inodes {
                    if shard.entries.get(&inode).is_some_and(|entry| entry.is_ending) {
                        shard.entries.remove(&inode);
                        shard.closed_inodes.remove(&inode);
                    }
                }
            });
        }
    }

    pub(super) async fn remove_all_subscriptions(&self, client: &Client) {
        let shards = Vec::from_iter(self.subscriptions.shards.lock().keys().copied());
        join_all(shards.into_iter().map(|shard| self.remove_subscriptions(client, shard))).await;
    }

    /// Subscribes again to the open files of `shard`. Returns false if that must be repeated.
    async fn renew_subscriptions(&self, client: &Client, shard: ShardId) -> bool {
        let sequence = self.allocate_sequence();
        let inodes = self.subscriptions.update_shard(shard, |shard| {
            let entries = shard.entries.iter().filter(|(_, entry)| !entry.is_ending);
            Vec::from_iter(entries.map(|(inode, _)| *inode))
        });
        let result =
            self.send_subscriptions(client, sequence, &inodes.unwrap_or_default(), true).await;
        !result.is_err_and(|error| is_transient(&error))
    }

    async fn maintain_subscriptions(
        self: Arc<Self>,
        client: Client,
        shard: ShardId,
        change: Arc<Notify>,
    ) {
        let mut contact_time = self.engine.get_time();
        let mut renewal_time = contact_time + SUBSCRIPTION_TERM / 4;
        loop {
            let term = self.get_open_lease_term();
            let check_time = self.engine.get_time() + get_renewal_check_period(term);
            let is_changed = self.engine.run_until(check_time, change.notified()).await.is_some();
            let now = self.engine.get_time();
            let take_disconnection =
                |it: &mut ShardEntries| std::mem::take(&mut it.is_disconnected);
            if self.subscriptions.update_shard(shard, take_disconnection) == Some(true) {
                renewal_time = now;
            }
            if now >= renewal_time && self.renew_subscriptions(&client, shard).await {
                renewal_time = now + SUBSCRIPTION_TERM / 4;
            }
            // Writers wait only for a subscriber that has an open lease, and it may have no file to renew.
            if now >= contact_time + get_renewal_period(term) {
                let query =
                    Query::RenewOpenLeases { shard, holder: self.holder, inodes: Vec::new() };
                contact_time = now;
                let _ = client.with_timeout(self.lease_term).query(query).await;
            }
            if is_changed {
                self.engine.sleep(REMOVAL_DELAY).await;
            }
            self.remove_subscriptions(&client, shard).await;
            let mut shards = self.subscriptions.shards.lock();
            if shards[&shard].entries.is_empty() {
                shards.remove(&shard);
                return;
            }
        }
    }

    /// Answers `Notice::FileChanged`.
    pub(super) async fn handle_file_change(&self, client: &Client, inode: InodeId, tag: u64) {
        if let Some(listener) = self.subscriptions.listener.get() {
            listener(inode).await;
        }
        // On this connection, the owner shard sends no further notice before the answer.
        let query = Query::ConfirmChange { inode, holder: self.holder, tag };
        while client.query(query.clone()).await.is_err_and(|error| is_transient(&error)) {
            self.engine.sleep(RETRY_DELAY).await;
        }
    }
}
