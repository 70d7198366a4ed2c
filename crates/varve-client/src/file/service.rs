//! One client's table of open files, and its periodic work.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Once, Weak};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinHandle;
use varve_net::ClusterId;
use varve_proto::{ClientId, InodeId, MonotonicTime, ServerId};

use super::hold::renew_open_leases;
use super::open_file::{OpenFile, State};
use super::pool::DataPool;
use crate::{Client, ClientOptions, Connector};

/// Stripe units that one client reads ahead, over all files.
const MAX_READ_AHEAD_UNIT_COUNT: usize = 256;
/// Age at which buffered writes are flushed without a sync.
const WRITEBACK_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct DataService {
    pub(super) pool: DataPool,
    pub(super) hold_term: Duration,
    pub(super) buffered_bytes: AtomicUsize,
    pub(super) read_ahead_units: Arc<Semaphore>,
    pub(super) next_file_number: AtomicU64,
    files: Mutex<FxHashMap<InodeId, Weak<OpenFile>>>,
    maintenance_start: Once,
}

impl DataService {
    /// Starts no task and no connection, so a client that opens no file pays nothing.
    pub(crate) fn new(connector: Connector, options: ClientOptions) -> Self {
        let holder = ClientId(ClusterId::generate_random().0);
        Self {
            hold_term: connector.get_cluster_config().get_hold_term(),
            pool: DataPool::new(connector, options, holder),
            buffered_bytes: AtomicUsize::new(0),
            read_ahead_units: Arc::new(Semaphore::new(MAX_READ_AHEAD_UNIT_COUNT)),
            next_file_number: AtomicU64::new(0),
            files: Mutex::default(),
            maintenance_start: Once::new(),
        }
    }

    pub(super) fn find_file(&self, inode: InodeId) -> Option<Arc<OpenFile>> {
        self.files.lock().get(&inode)?.upgrade()
    }

    /// Returns the shared state of `inode`. `send_time` is that of a request that saw a link.
    pub(super) fn register_file(
        self: &Arc<Self>,
        client: &Client,
        inode: InodeId,
        send_time: MonotonicTime,
    ) -> Arc<OpenFile> {
        self.maintenance_start.call_once(|| {
            self.pool.runtime.spawn(run_maintenance(Arc::downgrade(self), self.hold_term));
        });
        // Dropping a file locks the table, so this outlives the guard.
        let known_file;
        let mut files = self.files.lock();
        known_file = files.get(&inode).and_then(Weak::upgrade);
        if let Some(file) = known_file.as_ref().filter(|file| !file.state.lock().is_stale) {
            return file.clone();
        }
        let client = client.with_timeout(None);
        let file = Arc::new(OpenFile {
            inode,
            service: self.clone(),
            state: Mutex::new(State::new(client.clone(), send_time + self.hold_term)),
            client,
            progress: Notify::new(),
            lock_order: tokio::sync::Mutex::default(),
            append_order: tokio::sync::Mutex::default(),
        });
        files.insert(inode, Arc::downgrade(&file));
        file
    }

    pub(super) fn forget_file(&self, inode: InodeId) {
        let mut files = self.files.lock();
        if files.get(&inode).is_some_and(|file| file.strong_count() == 0) {
            files.remove(&inode);
        }
    }

    fn list_files(&self) -> Vec<Arc<OpenFile>> {
        self.files.lock().values().filter_map(Weak::upgrade).collect()
    }

    /// Flushes the buffered writes of all files, within the timeout of `client`.
    pub(crate) async fn flush_files(&self, client: &Client) {
        let flush_file = |file: Arc<OpenFile>| async move {
            if let Err(error) = file.wait_for_flush(client).await {
                tracing::warn!(inode = file.inode.0, %error, "closing with unsynced writes");
            }
        };
        join_all(self.list_files().into_iter().map(flush_file)).await;
    }

    /// Flushes old writes and evicts idle read-ahead. Returns the files whose holds are due.
    fn maintain_files(&self) -> BTreeMap<ServerId, Vec<Arc<OpenFile>>> {
        let mut due_files = BTreeMap::<_, Vec<_>>::new();
        for file in self.list_files() {
            let now = file.client.get_engine().get_time();
            let mut state = file.state.lock();
            state.read_ahead.remove_idle_units(now);
            if now - state.dirty_time >= WRITEBACK_DELAY {
                file.request_flush(&mut state);
            }
            if !state.is_stale && state.open_lease_expiry - now < self.hold_term * 2 / 3 {
                due_files.entry(file.inode.get_home()).or_default().push(file.clone());
            }
        }
        due_files
    }
}

async fn run_maintenance(service: Weak<DataService>, hold_term: Duration) {
    // One task per server, so that a dead one delays no other's renewals.
    let mut renewals = BTreeMap::<ServerId, JoinHandle<()>>::new();
    loop {
        tokio::time::sleep((WRITEBACK_DELAY / 2).min(hold_term / 10)).await;
        let Some(service) = service.upgrade() else { return };
        for (server, files) in service.maintain_files() {
            if renewals.get(&server).is_none_or(JoinHandle::is_finished) {
                renewals.insert(server, tokio::spawn(renew_open_leases(server, files)));
            }
        }
    }
}
