//! A mount's subscriptions to the changes of its open files. Its kernel uses their sizes and pages
//! without a request, so another client's write returns only after the mount has refreshed them.
//!
//! A new subscription waits for the owner shard's log, which two rules avoid. A file's creator subscribes
//! only when its exclusive lease ends. The subscription of an unchanged file outlasts its close.

mod claim;
mod notice;
mod table;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use varve_proto::limits::{get_renewal_check_period, get_renewal_period};
use varve_proto::{
    FileGeneration, FileIntent, InodeId, MAX_RENEWAL_INODE_COUNT, MonotonicTime, Query,
    SUBSCRIPTION_TERM, ShardId, Sharing,
};

pub(super) use self::claim::ClaimGuard;
pub use self::notice::{ChangeListener, ChangeOutcome, FileChange};
use self::table::{Entry, ShardEntries, Status};
use super::open_file::OpenFile;
use super::protocol::retry::is_transient;
use super::service::DataService;
use crate::{Client, Error};

/// The subscriptions of the files that are closed within this time end with one query. Until then,
/// writers would wait for this client if it failed.
const REMOVAL_DELAY: Duration = Duration::from_millis(10);
/// A subscription outlasts the close for as long as its file had been unchanged, if that is at least this,
/// and for at most half the open lease term.
const MIN_RETENTION: Duration = Duration::from_secs(1);
const MAX_RETAINED_COUNT: usize = 4096;

pub(crate) struct Subscriptions {
    pub(crate) listener: OnceLock<ChangeListener>,
    shards: Mutex<BTreeMap<ShardId, ShardEntries>>,
    retention_permits: Arc<Semaphore>,
}

impl Subscriptions {
    pub(super) fn new() -> Self {
        let retention_permits = Arc::new(Semaphore::new(MAX_RETAINED_COUNT));
        Self { listener: OnceLock::new(), shards: Mutex::default(), retention_permits }
    }

    fn update_shard<T>(
        &self,
        shard: ShardId,
        update: impl FnOnce(&mut ShardEntries) -> T,
    ) -> Option<T> {
        self.shards.lock().get_mut(&shard).map(update)
    }

    fn update_entry<T>(&self, inode: InodeId, update: impl FnOnce(&mut Entry) -> T) -> Option<T> {
        self.update_shard(inode.get_owner_shard(), |it| it.entries.get_mut(&inode).map(update))?
    }

    /// Notes that the owner shard may omit notices of overwrites until it gets a later `sequence`.
    pub(super) fn assume_size_only(&self, inode: InodeId, sequence: u64) {
        self.update_entry(inode, |entry| entry.size_only_sequence = Some(sequence));
    }

    /// Notes that the owner shard may have any claim of this client on `inode`.
    pub(super) fn assume_claims(&self, inode: InodeId) {
        self.update_entry(inode, |entry| {
            entry.claims.iter_mut().for_each(|it| it.may_be_stored = true)
        });
    }

    pub(super) fn list_closed_files(&self) -> Vec<InodeId> {
        let shards = self.shards.lock();
        let entries = shards.values().flat_map(|shard| &shard.entries);
        entries.filter(|(_, entry)| !entry.is_open()).map(|(inode, _)| *inode).collect()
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
    retention: Option<Duration>,
    /// The entry's `change_count` at the open.
    change_count: u64,
}

impl Drop for FileSubscription {
    fn drop(&mut self) {
        let Self { service, inode, .. } = self;
        service.subscriptions.update_shard(inode.get_owner_shard(), |shard| {
            let is_unchanged = shard.entries[inode].change_count == self.change_count;
            let retention = self.retention.filter(|_| is_unchanged).and_then(|duration| {
                let permit = service.subscriptions.retention_permits.clone().try_acquire_owned();
                Some((service.engine.get_time() + duration, permit.ok()?))
            });
            shard.remove_reference(*inode, retention);
        });
    }
}

impl OpenFile {
    /// Returns whether no other client can have changed the contents since this one created the file.
    fn has_first_lease(&self) -> bool {
        let state = self.state.lock();
        let generation = state.get_lease().map(|lease| lease.get_generation());
        generation == Some(FileGeneration(0))
            && state.get_access_mode(FileIntent::Write, self.get_time()).is_some()
    }

    fn choose_retention(&self) -> Option<Duration> {
        let (state, now) = (self.state.lock(), self.service.engine.get_driver().get_wall_time());
        let age = now.0.saturating_sub(state.cache.get_latest_time().0);
        let age = Duration::from_nanos(age.try_into().ok()?);
        let has_writer =
            state.has_writable_file() || state.get_data().lease.sharing != Sharing::None;
        (!has_writer && age >= MIN_RETENTION)
            .then_some(age.min(self.service.get_open_lease_term() / 2))
    }
}

impl DataService {
    /// Like `Subscriptions::update_shard`, and starts the shard's task if it has none.
    fn use_shard<T>(
        self: &Arc<Self>,
        client: &Client,
        shard: ShardId,
        update: impl FnOnce(&mut ShardEntries) -> T,
    ) -> T {
        update(self.subscriptions.shards.lock().entry(shard).or_insert_with(|| {
            let entries = ShardEntries::default();
            let client = Client::from_shared(client.shared.clone());
            let change = entries.change.clone();
            self.engine.spawn_task(self.clone().maintain_subscriptions(client, shard, change));
            entries
        }))
    }

    /// Counts a reference to the subscription, without a request.
    pub(super) fn add_subscription(
        self: &Arc<Self>,
        client: &Client,
        inode: InodeId,
    ) -> FileSubscription {
        let change_count = self.use_shard(client, inode.get_owner_shard(), |shard| {
            shard.add_reference(inode, self.engine.get_time()).change_count
        });
        FileSubscription { service: self.clone(), inode, retention: None, change_count }
    }

    /// See [`Client::subscribe_to_file`].
    pub(crate) async fn subscribe_to_file(
        self: &Arc<Self>,
        client: &Client,
        inode: InodeId,
    ) -> Result<FileSubscription, Error> {
        let mut subscription = self.add_subscription(client, inode);
        let file = self.find_file(inode);
        subscription.retention = file.as_ref().and_then(|file| file.choose_retention());
        if !file.is_some_and(|file| file.has_first_lease()) {
            self.complete_subscription(client, inode).await?;
        }
        Ok(subscription)
    }

    /// Returns the sequence for a request that subscribes to `inode`, if that is open and needs one.
    pub(super) fn start_subscription(&self, inode: InodeId) -> Option<u64> {
        self.subscriptions.update_entry(inode, |entry| {
            (entry.is_open() && entry.status != Status::Confirmed).then(|| {
                let sequence = self.allocate_sequence();
                entry.record_request(sequence);
                sequence
            })
        })?
    }

    /// Follows the success of the request that `start_subscription` gave `sequence`.
    pub(super) fn finish_subscription(&self, inode: InodeId, sequence: u64) {
        self.subscriptions.update_entry(inode, |entry| entry.record_reply(sequence));
    }

    /// Returns once the owner shard has the subscription to `inode`, or nothing needs it.
    pub(super) async fn complete_subscription(
        &self,
        client: &Client,
        inode: InodeId,
    ) -> Result<(), Error> {
        if let Some(sequence) = self.start_subscription(inode) {
            Box::pin(self.send_subscriptions(client, sequence, &[inode], true)).await?;
        }
        Ok(())
    }

    /// All `inodes` have one owner shard.
    async fn send_subscriptions(
        &self,
        client: &Client,
        sequence: u64,
        inodes: &[InodeId],
        is_subscribed: bool,
    ) -> Result<(), Error> {
        for chunk in inodes.chunks(MAX_RENEWAL_INODE_COUNT) {
            let (shard, holder, inodes) = (chunk[0].get_owner_shard(), self.holder, chunk.to_vec());
            client
                .query(Query::SetSubscriptions { shard, holder, sequence, inodes, is_subscribed })
                .await?;
            if is_subscribed {
                chunk.iter().for_each(|inode| self.finish_subscription(*inode, sequence));
            }
        }
        Ok(())
    }

    /// Ends the subscriptions on `shard` that may end by `time`. After a failure, the next call tries again.
    async fn remove_subscriptions(&self, client: &Client, shard: ShardId, time: MonotonicTime) {
        // The next subscription to one of these files has a higher sequence.
        let (sequence, inodes) = self
            .subscriptions
            .update_shard(shard, |shard| {
                let sequence = self.allocate_sequence();
                (sequence, shard.start_removal(time, sequence))
            })
            .unwrap_or_default();
        let client = client.with_timeout(self.lease_term / 2);
        let result = self.send_subscriptions(&client, sequence, &inodes, false).await;
        if !result.is_err_and(|error| is_transient(&error)) {
            self.subscriptions.update_shard(shard, |shard| shard.finish_removal(&inodes));
        }
    }

    pub(super) async fn remove_all_subscriptions(&self, client: &Client) {
        let shards = Vec::from_iter(self.subscriptions.shards.lock().keys().copied());
        let remove = |shard| self.remove_subscriptions(client, shard, MonotonicTime::NEVER);
        join_all(shards.into_iter().map(remove)).await;
    }

    /// Sends the subscriptions on `shard` whose status `is_due`. Returns false if that must be repeated.
    async fn renew_subscriptions(
        &self,
        client: &Client,
        shard: ShardId,
        is_due: impl Fn(Status) -> bool,
    ) -> bool {
        let start_renewal = |entries: &mut ShardEntries| {
            let sequence = self.allocate_sequence();
            (sequence, entries.start_renewal(sequence, is_due))
        };
        let (sequence, inodes) =
            self.subscriptions.update_shard(shard, start_renewal).unwrap_or_default();
        let result = self.send_subscriptions(client, sequence, &inodes, true).await;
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
            if self.engine.run_until(check_time, change.notified()).await.is_some() {
                self.engine.sleep(REMOVAL_DELAY).await;
            }
            let now = self.engine.get_time();
            let take_disconnection =
                |it: &mut ShardEntries| std::mem::take(&mut it.is_disconnected);
            if self.subscriptions.update_shard(shard, take_disconnection) == Some(true) {
                renewal_time = now;
            }
            if now >= renewal_time
                && self.renew_subscriptions(&client, shard, |it| it != Status::Ending).await
            {
                renewal_time = now + SUBSCRIPTION_TERM / 4;
                self.renew_claims(&client, shard);
            }
            self.remove_subscriptions(&client, shard, now).await;
            {
                let mut shards = self.subscriptions.shards.lock();
                if shards[&shard].entries.is_empty() {
                    shards.remove(&shard);
                    return;
                }
            }
            // Writers wait only for a subscriber that has an open lease, and it may have no file to renew.
            if now >= contact_time + get_renewal_period(term) {
                let query =
                    Query::RenewOpenLeases { shard, holder: self.holder, inodes: Vec::new() };
                contact_time = now;
                let client = client.with_timeout(self.lease_term);
                let _ = client.query(query).await;
                // An eviction ends a creator's lease without its request.
                let is_deferred = |status| matches!(status, Status::Unsent | Status::Sent);
                self.renew_subscriptions(&client, shard, is_deferred).await;
            }
        }
    }
}
