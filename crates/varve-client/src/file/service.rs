//! One client's table of open files, and its periodic work.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Once, OnceLock, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{RemoteHandle, join_all};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, Semaphore};
use varve_proto::limits::{get_renewal_check_period, get_renewal_period};
use varve_proto::{
    ClientId, DataServerStatus, DataState, FileState, InodeId, MonotonicTime, ShardId,
};

use super::crash_record::CrashRecord;
use super::hold::renew_open_leases;
use super::lock::{AbandonedWrites, HeldLocks};
use super::open_file::OpenFile;
use super::recall::PendingCreates;
use super::state::block_cache::{BlockCache, FileBlocks};
use super::state::buffer::BufferUsage;
use super::state::{QueryStart, State};
use super::subscription::Subscriptions;
use super::use_report::{OPEN_FILE_REPORT_PERIOD, REPORT_PERIOD, UnreportedUses};
use crate::data_engine::DataEngine;
use crate::{Client, Error};

/// Stripe units that one client reads ahead, over all files.
const MAX_READ_AHEAD_UNIT_COUNT: usize = 256;
/// The block cache has this much for each unit of `ClientOptions::cache_capacity`.
const BLOCK_CACHE_BYTES_PER_ENTRY: usize = 2 << 10;
const MAX_BLOCK_CACHE_BYTES: usize = 128 << 20;
/// Age at which writes are flushed without a sync.
const WRITEBACK_DELAY: Duration = Duration::from_secs(1);

pub struct DataService {
    pub engine: Arc<DataEngine>,
    pub(super) holder: ClientId,
    pub(super) lease_term: Duration,
    pub(super) buffer_usage: Arc<BufferUsage>,
    pub(super) read_ahead_units: Arc<Semaphore>,
    pub(super) pending_creates: PendingCreates,
    /// The calls of `end_exemption` for files that were not open, which a running create may return.
    pub(super) unmatched_notice_count: AtomicU64,
    pub(super) held_locks: HeldLocks,
    pub(super) abandoned_writes: AbandonedWrites,
    pub(crate) subscriptions: Subscriptions,
    /// The shards that a task reconnects to, and whether it has to start another attempt.
    pub(super) reconnections: Mutex<BTreeMap<ShardId, bool>>,
    /// See [`Client::check_discarded_writes`].
    pub(crate) unreported_loss: Arc<Mutex<Option<Error>>>,
    pub(super) crash_record: OnceLock<&'static dyn CrashRecord>,
    /// A shard has sent `Notice::ByteLimits`.
    pub(super) has_byte_limits: Arc<AtomicBool>,
    pub(super) unreported_uses: UnreportedUses,
    block_cache: Arc<Mutex<BlockCache>>,
    last_sequence: AtomicU64,
    files: Mutex<FxHashMap<InodeId, Weak<OpenFile>>>,
    maintenance_start: Once,
}

impl DataService {
    /// See [`Client::attach_data_engine`].
    pub(crate) fn attach_to_client(client: &Client, engine: Arc<DataEngine>) {
        let driver = engine.get_driver().clone();
        let has_byte_limits = Arc::new(AtomicBool::new(false));
        let service = Arc::new(DataService {
            holder: engine.get_config().holder,
            lease_term: client.get_config().lease_term,
            block_cache: BlockCache::new(
                BLOCK_CACHE_BYTES_PER_ENTRY
                    .saturating_mul(engine.get_config().options.cache_capacity)
                    .min(MAX_BLOCK_CACHE_BYTES),
            ),
            last_sequence: engine.get_config().options.get_first_sequence().into(),
            engine,
            buffer_usage: Arc::default(),
            read_ahead_units: Arc::new(Semaphore::new(MAX_READ_AHEAD_UNIT_COUNT)),
            pending_creates: PendingCreates::default(),
            unmatched_notice_count: AtomicU64::new(0),
            held_locks: HeldLocks::default(),
            abandoned_writes: AbandonedWrites::default(),
            subscriptions: Subscriptions::new(),
            reconnections: Mutex::default(),
            unreported_loss: Arc::default(),
            crash_record: OnceLock::new(),
            has_byte_limits: has_byte_limits.clone(),
            unreported_uses: UnreportedUses::default(),
            files: Mutex::default(),
            maintenance_start: Once::new(),
        });
        assert_eq!(service.holder, client.get_client_id(), "both engines need the same client ID");
        assert!(client.shared.data_service.set(service).is_ok(), "the client has a data engine");
        let shared = Arc::downgrade(&client.shared);
        client.get_engine().set_notice_handler(Arc::new(move |shard, notice| {
            // The reply that follows the notice may start a write.
            has_byte_limits.fetch_or(notice == Some(varve_proto::Notice::ByteLimits), Relaxed);
            let shared = shared.clone();
            driver.spawn_task(Box::pin(async move {
                if let Some(client) = shared.upgrade().map(Client::from_shared)
                    && let Ok(service) = client.get_data_service()
                {
                    service.handle_notice(&client, shard, notice).await;
                }
            }));
        }));
    }

    /// See [`Client::sync_file`].
    pub(crate) async fn sync_file(&self, client: &Client, inode: InodeId) -> Result<(), Error> {
        match self.find_file(inode) {
            Some(file) => file.wait_for_flush(client).await,
            None => Ok(()),
        }
    }

    /// See [`Client::sync_all_files`].
    pub(crate) async fn sync_all_files(&self, client: &Client) -> Result<(), Error> {
        let files = self.list_files();
        let flushes: Vec<_> = files.iter().map(|file| file.wait_for_flush(client)).collect();
        join_all(flushes).await.into_iter().collect()
    }

    /// See [`Client::get_data_server_statuses`].
    pub(crate) async fn fetch_statuses(&self) -> Vec<Result<DataServerStatus, Error>> {
        super::protocol::placement::fetch_statuses(&self.engine).await
    }

    /// Returns the largest size of an inline file. A cluster without data servers has none, since
    /// such a file could never be write-shared or grow.
    pub(super) fn get_inline_limit(&self) -> u64 {
        let has_data_server = self.engine.get_driver().get_server_count() > 0;
        if has_data_server { self.engine.get_config().inline_file_bytes } else { 0 }
    }

    pub fn get_open_lease_term(&self) -> Duration {
        self.engine.get_driver().get_open_lease_term()
    }

    /// Returns a number above 0 and above all that it returned before.
    pub(super) fn allocate_sequence(&self) -> u64 {
        self.last_sequence.fetch_add(1, Relaxed) + 1
    }

    pub(super) fn find_file(&self, inode: InodeId) -> Option<Arc<OpenFile>> {
        self.files.lock().get(&inode)?.upgrade()
    }

    /// Returns the shared state of `inode`.
    /// `link_time` is the send time of a request that saw a link.
    pub(super) fn register_file(
        self: &Arc<Self>,
        client: &Client,
        inode: InodeId,
        file_state: FileState,
        link_time: MonotonicTime,
    ) -> Arc<OpenFile> {
        self.start_maintenance(client);
        // Dropping a file locks the table, so this outlives the guard.
        let known_file;
        let mut files = self.files.lock();
        known_file = files.get(&inode).and_then(Weak::upgrade);
        if let (Some(file), Some(data)) = (&known_file, &file_state.data)
            && file.get_data().fencing.first_epoch != data.fencing.first_epoch
        {
            // A restored shard has discarded that file, and used its inode number again.
            file.mark_stale();
        }
        if let Some(file) =
            known_file.as_ref().filter(|file| !file.state.lock().open_lease.is_stale())
        {
            file.state.lock().merge_file_state(file_state, QueryStart::default());
            return file.clone();
        }
        let expiry = link_time + self.get_open_lease_term();
        let mut state =
            State::new(self.holder, file_state, expiry, |version| self.open_blocks(inode, version));
        state.open_lease.record_contact(link_time);
        if self.crash_record.get().is_some_and(|record| record.has_loss(inode)) {
            state.losses.record_crash_loss();
        }
        let file = self.create_file(client, inode, state);
        files.insert(inode, Arc::downgrade(&file));
        file
    }

    /// Adds the files of a predecessor.
    pub(super) fn insert_files<'a>(
        self: &Arc<Self>,
        client: &Client,
        files: impl Iterator<Item = &'a Arc<OpenFile>>,
    ) {
        let entries = Vec::from_iter(files.map(|file| (file.inode, Arc::downgrade(file))));
        self.files.lock().extend(entries);
        self.start_maintenance(client);
    }

    fn start_maintenance(self: &Arc<Self>, client: &Client) {
        self.maintenance_start.call_once(|| {
            let (service, client) = (Arc::downgrade(self), Arc::downgrade(&client.shared));
            let task = run_maintenance(service, client, self.engine.clone(), self.lease_term);
            self.engine.spawn_task(task);
        });
    }

    pub(super) fn open_blocks(&self, inode: InodeId, version: (&DataState, u64)) -> FileBlocks {
        FileBlocks::open_file(&self.block_cache, inode, version)
    }

    pub(super) fn create_file(
        self: &Arc<Self>,
        client: &Client,
        inode: InodeId,
        mut state: State,
    ) -> Arc<OpenFile> {
        state.losses.client_loss = self.unreported_loss.clone();
        Arc::new(OpenFile {
            inode,
            service: self.clone(),
            state: Mutex::new(state),
            client: client.with_timeout(None),
            progress: Notify::new(),
            lease_order: tokio::sync::RwLock::default(),
            exclusive_appends: tokio::sync::RwLock::default(),
            batch_order: tokio::sync::RwLock::default(),
            lock_owners: Mutex::default(),
            append_order: tokio::sync::Mutex::default(),
            repeated_write_count: 0.into(),
        })
    }

    pub(super) fn forget_file(&self, inode: InodeId) {
        let mut files = self.files.lock();
        if files.get(&inode).is_some_and(|file| file.strong_count() == 0) {
            files.remove(&inode);
        }
    }

    pub(super) fn list_files(&self) -> Vec<Arc<OpenFile>> {
        self.files.lock().values().filter_map(Weak::upgrade).collect()
    }

    pub(super) fn list_open_inodes(&self) -> Vec<InodeId> {
        self.files.lock().keys().copied().collect()
    }

    /// Flushes the writes and releases the leases and locks of all files, within `client`'s timeout.
    pub(crate) async fn flush_files(&self, client: &Client) {
        let flush_file = |file: Arc<OpenFile>| async move {
            file.state.lock().release_lease();
            let flush_writes = async {
                drop(file.lock_appends(client.compute_deadline()).await?);
                file.wait_for_flush(client).await
            };
            let flush = futures::future::try_join3(
                flush_writes,
                file.wait_for_release(client),
                file.release_all_locks(client),
            );
            if let Err(error) = flush.await {
                tracing::warn!(inode = file.inode.0, %error, "closing with an unfinished flush");
                file.abort_lease(&client.with_timeout(self.lease_term / 2)).await;
            }
        };
        let flushes = join_all(self.list_files().into_iter().map(flush_file));
        futures::future::join(flushes, self.report_last_uses(client)).await;
        self.remove_all_subscriptions(client).await;
    }

    /// Flushes old writes, and ends idle leases and read-ahead. Returns the files whose renewal is due.
    fn maintain_files(&self) -> BTreeMap<ShardId, Vec<Arc<OpenFile>>> {
        let mut due_files = BTreeMap::<_, Vec<_>>::new();
        let (now, term) = (self.engine.get_time(), self.get_open_lease_term());
        let renewal_expiry = now + (term - get_renewal_period(term));
        for file in self.list_files() {
            let mut state = file.state.lock();
            state.read_ahead.remove_idle_units(now);
            if file.lease_order.try_read().is_ok_and(|_order| state.release_idle_lease(now))
                || now - state.flush_queue.get_dirty_time() >= WRITEBACK_DELAY
            {
                file.request_flush(&mut state);
            }
            if state.get_lease().is_some() {
                // An idle holder would otherwise miss that an unresponsive owner shard has a successor, which could
                // then neither recall the lease nor ask for the size.
                let owner_shard_check_period = self.lease_term * 3 / 4;
                file.client
                    .get_engine()
                    .watch_shard(file.inode.get_owner_shard(), owner_shard_check_period);
            }
            // A server has announced a lower term since the last renewal.
            if state.open_lease.get_expiry() > self.engine.get_time() + term {
                state.open_lease.lower_expiry(renewal_expiry);
            }
            if !state.open_lease.is_stale() && state.open_lease.get_expiry() <= renewal_expiry {
                due_files.entry(file.inode.get_owner_shard()).or_default().push(file.clone());
            }
        }
        due_files
    }
}

async fn run_maintenance(
    service: Weak<DataService>,
    client: Weak<crate::client::Shared>,
    engine: Arc<DataEngine>,
    lease_term: Duration,
) {
    // One task per shard, so that a dead one delays no other's renewals.
    let mut renewals = BTreeMap::<ShardId, RemoteHandle<()>>::new();
    let mut lock_renewals = BTreeMap::<ShardId, RemoteHandle<()>>::new();
    let mut reports = BTreeMap::<ShardId, RemoteHandle<()>>::new();
    let (mut report_time, mut open_file_report_time) = (engine.get_time(), engine.get_time());
    loop {
        let check_period = get_renewal_check_period(engine.get_driver().get_open_lease_term());
        engine.sleep(check_period.min(WRITEBACK_DELAY.min(lease_term) / 2)).await;
        let Some(service) = service.upgrade() else { return };
        renewals.retain(|_, renewal| renewal.now_or_never().is_none());
        for (shard, files) in service.maintain_files() {
            renewals.entry(shard).or_insert_with(|| {
                let (task, handle) = renew_open_leases(shard, files).remote_handle();
                engine.spawn_task(task);
                handle
            });
        }
        lock_renewals.retain(|_, renewal| renewal.now_or_never().is_none());
        if let Some(client) = client.upgrade().map(|it| Client::from_shared(it).with_timeout(None))
        {
            let shards = service.list_overdue_lock_shards(&client);
            lock_renewals.retain(|shard, _| shards.contains(shard));
            for shard in shards {
                lock_renewals.entry(shard).or_insert_with(|| {
                    let renewal = service.clone().renew_locks(client.clone(), shard);
                    let (task, handle) = renewal.remote_handle();
                    engine.spawn_task(task);
                    handle
                });
            }
        }
        let now = engine.get_time();
        if now - open_file_report_time >= OPEN_FILE_REPORT_PERIOD
            && client.upgrade().is_some_and(|it| Client::from_shared(it).get_active_version() < 6)
        {
            open_file_report_time = now;
            service.record_open_files(|_| true);
        }
        if now - report_time >= REPORT_PERIOD
            && let Some(client) = client.upgrade().map(Client::from_shared)
        {
            report_time = now;
            reports.retain(|_, report| report.now_or_never().is_none());
            for shard in service.unreported_uses.list_shards() {
                let (service, client) =
                    (service.clone(), client.with_timeout(service.get_open_lease_term() / 3));
                reports.entry(shard).or_insert_with(|| {
                    let report = async move { service.report_uses(&client, shard, None).await };
                    let (task, handle) = report.remote_handle();
                    engine.spawn_task(task);
                    handle
                });
            }
        }
    }
}
