//! Keeps the changes of a client that has lost a lock from taking effect under its next holder.
//!
//! A lock may protect any file or name. So from the time at which one may have expired, the client sends no
//! change until the lock's shard has confirmed it. After a loss, the running changes fail, and each file that
//! is open for writing becomes stale.
//!
//! The engine applies that to requests for shards, and [`OpenFile::run_under_locks`] to those for data servers.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::task::Poll;

use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use varve_proto::{Errno, InodeId, LockOwner, LockRequest, MonotonicTime, ShardId};

use super::LockOwners;
use crate::file::open_file::OpenFile;
use crate::file::service::DataService;
use crate::{Cause, Client, Error};

/// The files on which a client has locks.
#[derive(Default)]
pub(in crate::file) struct HeldLocks {
    /// Locked after `OpenFile::lock_owners`, and before `OpenFile::state`.
    table: Mutex<LockTable>,
    /// Signalled after each change of `table`.
    update: Notify,
    /// Raised while `table` is locked.
    loss_count: AtomicU64,
}

#[derive(Default)]
struct LockTable {
    shards: BTreeMap<ShardId, ShardLocks>,
    /// The owner shard of the latest lost lock.
    loss_shard: Option<ShardId>,
    /// The files whose owners may still rely on lost locks.
    lost_files: Vec<Weak<OpenFile>>,
}

struct ShardLocks {
    /// A stale file keeps its locks, so an inode can have several.
    files: BTreeMap<InodeId, Vec<Weak<OpenFile>>>,
    /// The end of the term since the last renewal. After it, only a verification extends the locks.
    renewal_expiry: MonotonicTime,
    /// No other client gets the locks before this time. An outage of the shard extends it.
    expiry: MonotonicTime,
}

impl ShardLocks {
    fn raise_expiry(&mut self, expiry: MonotonicTime) {
        self.renewal_expiry = self.renewal_expiry.max(expiry);
        self.expiry = self.expiry.max(expiry);
    }

    fn lower_expiry(&mut self, expiry: MonotonicTime) {
        self.renewal_expiry = self.renewal_expiry.min(expiry);
        self.expiry = self.expiry.min(expiry);
    }
}

impl LockTable {
    fn find_first_expiry(&self) -> Option<(MonotonicTime, ShardId)> {
        self.shards.iter().map(|(shard, locks)| (locks.expiry, *shard)).min()
    }

    fn has_file(&self, file: &OpenFile) -> bool {
        let locks = self.shards.get(&file.inode.get_owner_shard());
        let files = locks.and_then(|locks| locks.files.get(&file.inode));
        files.is_some_and(|files| files.iter().any(|it| std::ptr::eq(it.as_ptr(), file)))
    }

    fn remove_file(&mut self, file: &OpenFile) -> Option<Weak<OpenFile>> {
        let shard = file.inode.get_owner_shard();
        let locks = self.shards.get_mut(&shard)?;
        let files = locks.files.get_mut(&file.inode)?;
        let entry = files.extract_if(.., |it| std::ptr::eq(it.as_ptr(), file)).next();
        if files.is_empty() {
            locks.files.remove(&file.inode);
        }
        if locks.files.is_empty() {
            self.shards.remove(&shard);
        }
        entry
    }
}

const LOSS_MESSAGE: &str = "it has given a lock of this client to another";

/// For a call on a file that is open for writing, which the loss of a lock has made stale.
pub(in crate::file) fn convert_loss_error(error: Error) -> Error {
    match error {
        Error::OutcomeUnknown { cause: Cause::Unreachable(text), .. }
        | Error::NotApplied { cause: Cause::Unreachable(text), .. }
            if *text == *LOSS_MESSAGE =>
        {
            Errno::ESTALE.into()
        }
        error => error,
    }
}

/// An earlier attempt may have been applied. `ESTALE` would also make the kernel repeat a call on a path.
fn create_loss_error(client: &Client, shard: ShardId) -> Error {
    let cause = Cause::Unreachable(LOSS_MESSAGE.into());
    client.get_engine().create_error(shard, cause).into_outcome_unknown()
}

impl Client {
    #[inline]
    pub(crate) fn get_lock_loss_count(&self) -> u64 {
        self.shared.data_service.get().map_or(0, |it| it.held_locks.loss_count.load(SeqCst))
    }

    /// Fails if this client has lost a lock since [`Self::get_lock_loss_count`] returned `loss_count`.
    #[inline]
    pub(crate) fn check_lock_loss(&self, loss_count: u64) -> Result<(), Error> {
        if self.get_lock_loss_count() == loss_count {
            return Ok(());
        }
        let shard = self.get_data_service()?.held_locks.table.lock().loss_shard;
        Err(create_loss_error(self, shard.expect("a lock was lost")))
    }

    /// Returns the inode and the process ID of each exclusive lock that this client has lost, until its
    /// owner releases it or the file is opened again.
    #[doc(hidden)]
    pub fn list_lost_locks(&self) -> Vec<(InodeId, u32)> {
        let service = self.shared.data_service.get().filter(|_| self.get_lock_loss_count() > 0);
        let Some(service) = service else { return Vec::new() };
        let files = service.held_locks.table.lock().lost_files.clone();
        let mut locks = Vec::new();
        for file in files.iter().filter_map(Weak::upgrade) {
            if service.find_file(file.inode).is_some_and(|it| Arc::ptr_eq(&it, &file)) {
                let owners = file.lock_owners.lock();
                locks.extend(owners.iterate_exclusive_locks().map(|lock| (file.inode, lock.pid)));
            }
        }
        locks
    }
}

impl HeldLocks {
    pub(in crate::file) fn is_empty(&self) -> bool {
        self.table.lock().shards.is_empty()
    }

    fn update_table<T>(&self, client: &Client, update: impl FnOnce(&mut LockTable) -> T) -> T {
        let mut table = self.table.lock();
        let output = update(&mut table);
        client.get_engine().set_lock_expiry(table.find_first_expiry());
        drop(table);
        self.update.notify_waiters();
        output
    }

    fn update_shard(&self, client: &Client, shard: ShardId, update: impl FnOnce(&mut ShardLocks)) {
        if self.table.lock().shards.contains_key(&shard) {
            self.update_table(client, |table| table.shards.get_mut(&shard).map(update));
        }
    }
}

impl DataService {
    /// Records the reply to a renewal at `shard` that was sent at `send_time`.
    pub(in crate::file) fn record_lock_renewal(
        &self,
        client: &Client,
        shard: ShardId,
        send_time: MonotonicTime,
    ) {
        self.held_locks.update_shard(client, shard, |locks| {
            if self.engine.get_time() < locks.renewal_expiry {
                locks.raise_expiry(send_time + self.get_open_lease_term());
            }
        });
    }

    /// Returns the shards whose locks the renewals of open files have not extended for half of the term.
    pub(in crate::file) fn list_overdue_lock_shards(&self, client: &Client) -> Vec<ShardId> {
        if self.held_locks.is_empty() {
            return Vec::new();
        }
        self.held_locks.update_table(client, |table| {
            let (now, term) = (self.engine.get_time(), self.get_open_lease_term());
            // A server may have announced a lower term.
            table.shards.values_mut().for_each(|locks| locks.lower_expiry(now + term));
            let shards = table.shards.iter().filter(|(_, it)| it.renewal_expiry <= now + term / 2);
            shards.map(|(shard, _)| *shard).collect()
        })
    }

    /// Renews the locks on `shard`, and verifies them if they may have expired. The caller repeats it
    /// after a failure.
    pub(in crate::file) async fn renew_locks(self: Arc<Self>, client: Client, shard: ShardId) {
        let renew = async {
            let send_time = self.engine.get_time();
            self.send_renewal(&client, shard, Vec::new()).await?;
            let expiry = send_time + self.get_open_lease_term();
            let files = match self.held_locks.table.lock().shards.get(&shard) {
                Some(locks) if locks.renewal_expiry < expiry => {
                    Vec::from_iter(locks.files.values().flatten().filter_map(Weak::upgrade))
                }
                _ => Vec::new(),
            };
            try_join_all(files.iter().map(|file| file.check_for_lock_loss(&client))).await?;
            self.held_locks.update_shard(&client, shard, |locks| locks.raise_expiry(expiry));
            Ok::<_, Error>(())
        };
        tokio::select! {
            biased;
            _ = renew => {}
            never = self.extend_locks_during_outage(&client, shard) => match never {},
        }
    }

    /// The term runs only while `shard` serves. So its outage stops no change on other shards, as long
    /// as all those that answer report it.
    async fn extend_locks_during_outage(&self, client: &Client, shard: ShardId) -> Infallible {
        loop {
            let term = self.get_open_lease_term();
            let send_time = self.engine.get_time();
            let statuses = client.with_timeout(term / 8).get_cluster_status().await;
            let mut statuses = statuses.iter().flatten().peekable();
            if statuses.peek().is_some() && statuses.all(|it| it.unreachable_peers.contains(&shard))
            {
                self.held_locks.update_shard(client, shard, |locks| {
                    if self.engine.get_time() < locks.expiry {
                        locks.expiry = locks.expiry.max(send_time + term / 2);
                    }
                });
            }
            self.engine.sleep_until(send_time + term / 8).await;
        }
    }
}

impl OpenFile {
    /// See [`LockOwners::record_change`]. `owners` are those of this file.
    pub(super) fn record_lock_change(
        self: &Arc<Self>,
        owners: &mut LockOwners,
        owner: LockOwner,
        request: &LockRequest,
    ) {
        let had_lock = owners.has_any_lock();
        owners.record_change(owner, request);
        match (had_lock, owners.has_any_lock()) {
            (false, true) => self.register_locks(),
            (true, false) => self.unregister_locks(),
            _ => {}
        }
    }

    /// Adds this file to [`HeldLocks`]. Its locks last at least as long as its open lease.
    pub(in crate::file) fn register_locks(self: &Arc<Self>) {
        self.service.held_locks.update_table(&self.client, |table| {
            let expiry = self.state.lock().open_lease.get_expiry();
            let new_locks = ShardLocks { files: BTreeMap::new(), renewal_expiry: expiry, expiry };
            let locks = table.shards.entry(self.inode.get_owner_shard()).or_insert(new_locks);
            locks.lower_expiry(expiry);
            locks.files.entry(self.inode).or_default().push(Arc::downgrade(self));
        });
    }

    fn unregister_locks(&self) {
        self.service.held_locks.update_table(&self.client, |table| table.remove_file(self));
    }

    /// Asks the owner shard for this file's locks, unless their loss is known.
    pub(super) async fn check_for_lock_loss(&self, client: &Client) -> Result<(), Error> {
        if !self.service.held_locks.table.lock().has_file(self) {
            return Ok(());
        }
        match self.verify_locks(client).await {
            Ok(true) => return Ok(()),
            Err(error) if error != Errno::ENOENT => return Err(error),
            _ => {}
        }
        // A reclaim also ends the locks, and hides whether they were taken before. The next holder of a
        // lock file often removes it, so that counts as a loss, except for a reader's shared lock.
        match self.refresh_state(client).await {
            Err(error) if error != Errno::ESTALE => return Err(error),
            Err(_) if self.lock_owners.lock().iterate_exclusive_locks().next().is_none() => {
                self.unregister_locks()
            }
            _ => self.handle_lock_loss(),
        }
        Ok(())
    }

    /// Call this if the owner shard has taken this file's locks.
    pub(in crate::file) fn handle_lock_loss(&self) {
        let shard = self.inode.get_owner_shard();
        self.service.held_locks.update_table(&self.client, |table| {
            if !table.has_file(self) {
                return;
            }
            tracing::warn!(inode = self.inode.0, "a lock has expired: files must be opened again");
            self.mark_stale();
            for file in self.service.list_files() {
                let state = file.state.lock();
                if state.has_writable_file() || state.get_buffered_bytes() > 0 {
                    drop(state);
                    file.mark_stale();
                }
            }
            self.client.get_engine().fail_protected_calls(&create_loss_error(&self.client, shard));
            let entry = table.remove_file(self);
            table.lost_files.retain(|it| it.strong_count() > 0);
            table.lost_files.extend(entry);
            table.loss_shard = Some(shard);
            self.service.held_locks.loss_count.fetch_add(1, SeqCst);
        });
    }

    /// Runs `change`, which writes to this file. It is not polled, and so sends nothing, while a lock may
    /// have expired. The loss of a lock ends it.
    pub(in crate::file) async fn run_under_locks<T>(
        &self,
        client: &Client,
        change: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let HeldLocks { table, update, .. } = &self.service.held_locks;
        let engine = &self.service.engine;
        let loss_count = client.get_lock_loss_count();
        if self.state.lock().open_lease.is_stale() {
            return Err(Errno::ESTALE.into());
        }
        let find_expired_shard = || {
            let expiry = table.lock().find_first_expiry().filter(|it| engine.get_time() >= it.0);
            client.check_lock_loss(loss_count).map(|()| expiry.map(|(_, shard)| shard))
        };
        let mut change = pin!(change);
        loop {
            let step = poll_fn(|context| match find_expired_shard() {
                Ok(None) => change.as_mut().poll(context).map(Some),
                _ => Poll::Ready(None),
            });
            if let Some(result) = step.await {
                return result;
            }
            let failure_time = engine.add_unreachable_timeout(engine.get_time());
            let deadline = client.compute_deadline().min(failure_time);
            loop {
                let next_update = update.notified();
                let Some(shard) = find_expired_shard()? else { break };
                if Box::pin(engine.run_until(deadline, next_update)).await.is_none() {
                    let error = client.get_engine().create_error(shard, Cause::Timeout);
                    return Err(error.into_outcome_unknown());
                }
            }
        }
    }
}
