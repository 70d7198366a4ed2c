//! A mount's subscriptions to the changes of its open files. Its kernel uses their sizes and pages
//! without a request, so another client's write returns only after the mount has refreshed them.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use tokio::sync::Notify;
use varve_proto::{InodeId, MAX_RENEWAL_INODE_COUNT, Query, SUBSCRIPTION_TERM, ShardId};

use super::flush::is_transient;
use super::service::DataService;
use crate::{Client, Error};

/// How often the subscriptions of closed files are ended.
const REMOVAL_PERIOD: Duration = Duration::from_millis(500);

/// Receives a subscribed file that another client has changed. That client waits for the result.
pub type ChangeListener = Box<dyn Fn(InodeId) -> BoxFuture<'static, ()> + Send + Sync>;

#[derive(Default)]
struct Entry {
    reference_count: usize,
    is_confirmed: bool,
}

/// It exists while its shard has a task of `maintain_subscriptions`.
#[derive(Default)]
struct ShardEntries {
    entries: BTreeMap<InodeId, Entry>,
    disconnection: Arc<Notify>,
}

#[derive(Default)]
pub(crate) struct Subscriptions {
    pub(crate) listener: OnceLock<ChangeListener>,
    shards: Mutex<BTreeMap<ShardId, ShardEntries>>,
}

impl Subscriptions {
    fn update_entry(&self, inode: InodeId, update: impl FnOnce(&mut Entry)) {
        let mut shards = self.shards.lock();
        shards
            .get_mut(&inode.get_owner_shard())
            .and_then(|it| it.entries.get_mut(&inode))
            .map(update);
    }

    /// The next leader of `shard` lacks the subscriptions.
    pub(super) fn record_disconnection(&self, shard: ShardId) {
        self.shards.lock().get(&shard).inspect(|it| it.disconnection.notify_one());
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
                let disconnection = entries.disconnection.clone();
                self.engine.spawn_task(self.clone().maintain_subscriptions(
                    client,
                    shard,
                    disconnection,
                ));
                entries
            });
            let entry = shard_entries.entries.entry(inode).or_default();
            entry.reference_count += 1;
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

    /// Ends the subscriptions of closed files on `shard`. After a failure, they expire.
    async fn remove_subscriptions(&self, client: &Client, shard: ShardId) {
        // The next subscription to one of these files has a higher sequence.
        let sequence = self.allocate_sequence();
        let inodes = self.subscriptions.shards.lock().get_mut(&shard).map_or(Vec::new(), |shard| {
            let entries = shard.entries.extract_if(.., |_, entry| entry.reference_count == 0);
            entries.map(|(inode, _)| inode).collect()
        });
        let client = client.with_timeout(self.lease_term / 2);
        let _ = self.send_subscriptions(&client, sequence, &inodes, false).await;
    }

    pub(super) async fn remove_all_subscriptions(&self, client: &Client) {
        let shards = Vec::from_iter(self.subscriptions.shards.lock().keys().copied());
        join_all(shards.into_iter().map(|shard| self.remove_subscriptions(client, shard))).await;
    }

    async fn maintain_subscriptions(
        self: Arc<Self>,
        client: Client,
        shard: ShardId,
        disconnection: Arc<Notify>,
    ) {
        let renewal_period = SUBSCRIPTION_TERM / 4;
        let mut renewal_time = self.engine.get_time() + renewal_period;
        loop {
            let now = self.engine.get_time();
            if self.engine.run_until(now + REMOVAL_PERIOD, disconnection.notified()).await.is_some()
            {
                renewal_time = now;
            }
            if now >= renewal_time {
                let sequence = self.allocate_sequence();
                let inodes = Vec::from_iter(
                    self.subscriptions.shards.lock()[&shard].entries.keys().copied(),
                );
                let result = self.send_subscriptions(&client, sequence, &inodes, true).await;
                if !result.is_err_and(|error| is_transient(&error)) {
                    renewal_time = now + renewal_period;
                }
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
        let confirm = |tag| client.query(Query::ConfirmChange { inode, holder: self.holder, tag });
        if let Some(listener) = self.subscriptions.listener.get() {
            let request_time = pin!(async {
                loop {
                    self.engine.sleep(self.lease_term / 5).await;
                    let _ = confirm(None).await;
                }
            });
            futures::future::select(listener(inode), request_time).await;
        }
        // On this connection, the owner shard sends no further notice before the answer.
        while confirm(Some(tag)).await.is_err_and(|error| is_transient(&error)) {
            self.engine.sleep(super::flush::RETRY_DELAY).await;
        }
    }
}
