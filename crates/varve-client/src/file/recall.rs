//! The holder's side of an exclusive lease: answering the owner shard's notices, and staying reachable.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use varve_proto::{DataChange, FileGeneration, InodeId, Notice, Query, ShardId, WriteReport};

use super::protocol::owner_shard::OwnerShard;
use super::protocol::retry::{RETRY_DELAY, is_transient};
use super::service::DataService;
use crate::Client;

/// Bound on the work for one recall. The release continues, and the owner shard repeats its notice.
const RECALL_TIMEOUT: Duration = Duration::from_secs(2);
/// Bound on a recall's wait for `OpenFile::exclusive_appends`.
const APPEND_TIMEOUT: Duration = Duration::from_millis(500);

/// The creates whose exclusive lease the owner shard may have granted before the client knows the inode.
#[derive(Default)]
pub(super) struct PendingCreates {
    /// By owner shard and sequence.
    creates: Mutex<BTreeSet<(ShardId, u64)>>,
    completions: Notify,
}

pub(super) struct PendingCreate<'a> {
    table: &'a PendingCreates,
    key: (ShardId, u64),
}

impl Drop for PendingCreate<'_> {
    fn drop(&mut self) {
        self.table.creates.lock().remove(&self.key);
        self.table.completions.notify_waiters();
    }
}

impl PendingCreates {
    pub(super) fn start_create(&self, owner_shard: ShardId, sequence: u64) -> PendingCreate<'_> {
        self.creates.lock().insert((owner_shard, sequence));
        PendingCreate { table: self, key: (owner_shard, sequence) }
    }

    fn has_create_before(&self, owner_shard: ShardId, sequence: u64) -> bool {
        self.creates.lock().range((owner_shard, 0)..(owner_shard, sequence)).next().is_some()
    }

    async fn wait_for_creates_before(&self, owner_shard: ShardId, sequence: u64) {
        loop {
            let completion = self.completions.notified();
            if !self.has_create_before(owner_shard, sequence) {
                return;
            }
            completion.await;
        }
    }
}

impl super::OpenFile {
    /// Lets another client read the bytes below `end`, while this one keeps appending under its lease
    /// of `generation`. Returns `None` if the lease has to end instead.
    async fn commit_appends(
        self: &Arc<Self>,
        client: &Client,
        generation: FileGeneration,
        end: u64,
    ) -> Option<WriteReport> {
        let committed_size = {
            let mut state = self.state.lock();
            (self.keeps_appending(&state) && state.try_fence_overwrites(generation))
                .then(|| state.cache.get_size())?
        };
        if end > committed_size {
            self.wait_for_flush(client).await.ok()?;
        }
        self.state.lock().get_write_report().filter(|report| report.generation == generation)
    }

    /// Discards the buffered writes of a client that is closing, and ends its exclusive lease. Other
    /// clients would otherwise wait for these writes for the open lease term.
    pub(super) async fn abort_lease(&self, client: &Client) {
        if self.state.lock().get_lease().is_none() {
            return;
        }
        self.mark_stale();
        let (holder, version) = (self.service.holder, client.get_active_version());
        let change = self.state.lock().get_lease().map(|it| it.create_abort(holder, version));
        let Some(change) = change else { return };
        let _ = self.change_data(client, change).await;
    }
}

impl DataService {
    /// Handles a `notice` from `shard`, or with `None` the end of the connection to it.
    pub(super) async fn handle_notice(
        self: &Arc<Self>,
        client: &Client,
        shard: ShardId,
        notice: Option<Notice>,
    ) {
        match notice {
            None => {
                self.subscriptions.record_disconnection(shard);
                self.restore_connection(client, shard).await
            }
            Some(Notice::FileChanged { inode, tag, min_size }) => {
                self.handle_file_change(client, (inode, tag), min_size).await
            }
            Some(Notice::ByteLimits) => {}
            Some(Notice::ReportUses { tag }) => {
                self.record_open_files(|owner_shard| owner_shard == shard);
                self.report_uses(&client.with_timeout(self.get_open_lease_term()), shard, Some(tag))
                    .await
            }
            Some(Notice::Evicted) => {
                self.engine.stop_connections("this client was evicted");
                self.list_files().iter().for_each(|file| _ = file.mark_stale());
            }
            Some(Notice::DeclaredUnresponsive) => self.end_exemptions(shard),
            Some(Notice::RequestReport { inode, tag, may_have_subscribers }) => {
                if may_have_subscribers {
                    self.end_exemption(inode);
                }
                let report =
                    self.find_file(inode).and_then(|it| it.state.lock().get_write_report());
                self.send_report(client, shard, tag, report).await;
            }
            Some(Notice::RecallLease { inode, generation, tag, read_end }) => {
                let deadline = self.engine.get_time() + RECALL_TIMEOUT;
                let recall = async {
                    if let (Some(file), Some(end)) = (self.find_file(inode), read_end)
                        && let Some(report) = file.commit_appends(client, generation, end).await
                    {
                        return Some(Some(report));
                    }
                    if let Some(file) = self.find_file(inode) {
                        let deadline = self.engine.get_time() + APPEND_TIMEOUT;
                        self.engine.run_until(deadline, file.exclusive_appends.write()).await;
                    }
                    self.return_lease(client, inode, generation).await.then_some(None)
                };
                if let Some(Some(report)) = self.engine.run_until(deadline, recall).await {
                    self.send_report(client, shard, tag, report).await;
                }
            }
        }
    }

    /// After a failure, the new connection makes the owner shard repeat its notice.
    async fn send_report(
        &self,
        client: &Client,
        shard: ShardId,
        tag: u64,
        report: Option<WriteReport>,
    ) {
        let _ = client.query(Query::ReportWrites { shard, holder: self.holder, tag, report }).await;
    }

    /// Returns whether the lease of `generation` has ended.
    pub(super) async fn return_lease(
        &self,
        client: &Client,
        inode: InodeId,
        generation: FileGeneration,
    ) -> bool {
        let has_lease = |file: &super::OpenFile| {
            let state = file.state.lock();
            // The recall of a resumed lease can overtake its grant.
            let may_resume = state.is_lease_ending() && state.get_buffered_bytes() > 0;
            state.get_lease().map(|lease| lease.get_generation()).is_some_and(|known_generation| {
                known_generation == generation || (known_generation < generation && may_resume)
            })
        };
        if !self.find_file(inode).is_some_and(|file| has_lease(&file)) {
            let sequence = self.allocate_sequence();
            self.pending_creates.wait_for_creates_before(inode.get_owner_shard(), sequence).await;
        }
        while let Some(file) = self.find_file(inode) {
            let order = file.lease_order.read().await;
            if !has_lease(&file) {
                break;
            }
            let is_held_for_pages = {
                let mut state = file.state.lock();
                let is_held_for_pages = state.is_page_hold_valid();
                if !is_held_for_pages {
                    state.release_lease();
                }
                is_held_for_pages
            };
            drop(order);
            if !is_held_for_pages {
                return file.wait_for_release(client).await.is_ok();
            }
            file.recall_page_lease().await;
        }
        // The lease has ended, or it was granted to a request that this client abandoned.
        let change = DataChange::AbortLease { holder: self.holder, generation };
        let owner_shard = OwnerShard { client, engine: &self.engine, inode };
        self.complete_subscription(client, inode).await.is_ok()
            && !owner_shard.change_data(change).await.is_err_and(|error| error.is_retryable())
    }

    /// Connects to `shard` again if this client may hold an exclusive lease there.
    async fn restore_connection(&self, client: &Client, shard: ShardId) {
        let may_hold_lease = || {
            self.pending_creates.has_create_before(shard, u64::MAX)
                || self.list_files().iter().any(|file| {
                    file.inode.get_owner_shard() == shard && file.state.lock().has_writable_file()
                })
        };
        if self.reconnections.lock().insert(shard, true).is_some() {
            return;
        }
        while self.take_reconnection_request(shard) {
            let query = Query::RenewOpenLeases { shard, holder: self.holder, inodes: Vec::new() };
            while may_hold_lease()
                && client.query(query.clone()).await.is_err_and(|error| is_transient(&error))
            {
                self.engine.sleep(RETRY_DELAY).await;
            }
            // The previous connection may have lost a notice.
            self.end_exemptions(shard);
        }
    }

    /// Returns false, and unregisters the task, if no connection has ended since the last call.
    fn take_reconnection_request(&self, shard: ShardId) -> bool {
        let mut reconnections = self.reconnections.lock();
        let is_requested = reconnections.insert(shard, false) == Some(true);
        if !is_requested {
            reconnections.remove(&shard);
        }
        is_requested
    }
}
