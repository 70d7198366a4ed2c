//! Moves the kernel's dentry of a directory that another node has renamed.
//!
//! FUSE has no notification that moves a dentry. But a lookup that returns a cached directory under
//! a new name does. So the mount looks the new path up itself. See journal/mount-moved-directories.md.

mod cached_walk;
mod own_walk;
mod position;
mod walk_check;

use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use futures::future::join_all;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{Notify, RwLock, watch};
use varve_client::{Client, Error};
use varve_proto::{Errno, InodeId};

use self::cached_walk::CachedPath;
use self::own_walk::OwnWalk;
pub(crate) use self::position::run_with_access;
pub(crate) use self::walk_check::{WalkCertainty, WalkStep};
use crate::call_stack::wait_for_return;
use crate::inode_table::InodeTable;
use crate::mount_point::MountPoint;

/// Bound on each query, and on a wait whose caller may not need the move.
pub(crate) const RELOCATION_TIMEOUT: Duration = Duration::from_secs(1);
/// The kernel forgets an unused directory within this time after a failed revalidation.
const FORGET_DELAY: Duration = Duration::from_millis(5);
/// The kernel refuses to move a dentry while the rename lock or the old parent's lock is held.
const MOVE_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_MOVE_RETRY_DELAY: Duration = Duration::from_millis(1);
const MAX_MOVE_RETRY_DELAY: Duration = Duration::from_millis(100);
/// While those locks are busy, other path walks pause for this long, and then run for longer.
const WALK_PAUSE_DURATION: Duration = Duration::from_millis(500);
const WALK_PAUSE_INTERVAL: Duration = Duration::from_millis(1500);
/// How long after a failure a directory is moved only for a caller that needs it.
const FAILURE_BACKOFF: Duration = Duration::from_secs(5);
/// A revocation precedes its rename: by milliseconds, or by a lease term if another holder is unresponsive.
const REVOCATION_CHECK_DELAYS: [Duration; 2] =
    [Duration::from_millis(10), Duration::from_millis(1500)];
/// The kernel functions during which a reply moves or detaches a dentry.
const DENTRY_FUNCTIONS: [&str; 6] = [
    "fuse_lookup",
    "fuse_dentry_revalidate",
    "d_splice_alias",
    "d_invalidate",
    "vfs_rename",
    "vfs_rmdir",
];

type UpdateResult = Result<(), Error>;

pub(crate) struct Relocator {
    client: Client,
    inodes: Arc<Mutex<InodeTable>>,
    pub(crate) mount_point: MountPoint,
    /// The directories that have a task, with the channel of its result.
    tasks: Mutex<FxHashMap<INodeNo, watch::Receiver<Option<UpdateResult>>>>,
    failure_times: Mutex<FxHashMap<INodeNo, Instant>>,
    /// By the ID of the mount's thread.
    own_walks: Mutex<FxHashMap<u32, OwnWalk>>,
    cached_walks: Mutex<FxHashMap<u32, CachedPath>>,
    /// A task holds this exclusively to pause other path walks.
    walk_gate: RwLock<()>,
    /// Starts a check of the working directories.
    pub(crate) revocation_signal: Arc<Notify>,
}

impl Relocator {
    pub(crate) fn new(
        client: &Client,
        inodes: Arc<Mutex<InodeTable>>,
        mount_point: MountPoint,
    ) -> Arc<Self> {
        Arc::new(Self {
            client: client.with_timeout(RELOCATION_TIMEOUT),
            inodes,
            mount_point,
            tasks: Mutex::default(),
            failure_times: Mutex::default(),
            own_walks: Mutex::default(),
            cached_walks: Mutex::default(),
            walk_gate: RwLock::default(),
            revocation_signal: Arc::default(),
        })
    }

    /// Checks the working directories whenever the entry of a cached directory loses its lease.
    pub(crate) async fn follow_revocations(self: Arc<Self>) {
        let signal = self.revocation_signal.clone();
        let listener_signal = signal.clone();
        let inodes = self.inodes.clone();
        self.client.set_entry_revocation_listener(Box::new(move |parent, name_hash| {
            // This runs under the client's mutex, so no holder of `inodes` may call the client.
            if inodes.lock().dentries.has_subdirectory(parent, name_hash) {
                listener_signal.notify_one();
            }
        }));
        loop {
            signal.notified().await;
            let relocator = self.clone();
            let scan = tokio::task::spawn_blocking(move || relocator.list_entered_directories());
            let numbers = scan.await.unwrap_or_default();
            for delay in REVOCATION_CHECK_DELAYS {
                tokio::time::sleep(delay).await;
                let unleased_numbers = numbers.iter().filter(|&&number| !self.is_confirmed(number));
                let updates = join_all(unleased_numbers.map(|&number| self.start_update(number)));
                let signal = signal.clone();
                tokio::spawn(async move {
                    // Without a new lease, no revocation would report the next rename.
                    if updates.await.iter().any(|it| it.as_ref().is_err_and(Error::is_retryable)) {
                        tokio::time::sleep(FAILURE_BACKOFF).await;
                        signal.notify_one();
                    }
                });
            }
        }
    }

    /// Returns the working directories in the mount, and their ancestors. It blocks.
    fn list_entered_directories(&self) -> FxHashSet<INodeNo> {
        let directories = self.mount_point.list_working_directories();
        let inodes = self.inodes.lock();
        let numbers = directories.iter().flat_map(|directory| {
            let shared_numbers = inodes.dentries.list_numbers(InodeId(directory.number));
            shared_numbers.iter().copied().chain([INodeNo(directory.number)])
        });
        numbers.flat_map(|number| inodes.dentries.list_ancestors(number)).collect()
    }

    /// Call this after a reply that may move or detach the dentry of `number`.
    pub(crate) fn schedule_update(self: &Arc<Self>, number: INodeNo) {
        if !self.has_recent_failure(number) {
            drop(self.start_task(number, FORGET_DELAY));
        }
    }

    /// Starts to move the dentry of `number` if it is stale. That continues if the result is dropped.
    fn start_update(
        self: &Arc<Self>,
        number: INodeNo,
    ) -> impl Future<Output = UpdateResult> + use<> {
        self.start_task(number, Duration::ZERO)
    }

    fn start_task(
        self: &Arc<Self>,
        number: INodeNo,
        delay: Duration,
    ) -> impl Future<Output = UpdateResult> + use<> {
        let spawn_task = || {
            let (sender, receiver) = watch::channel(None);
            let relocator = self.clone();
            tokio::spawn(async move {
                if !delay.is_zero() {
                    tokio::time::sleep(delay).await;
                }
                sender.send_replace(Some(relocator.run_task(number).await));
            });
            receiver
        };
        let mut receiver = self.tasks.lock().entry(number).or_insert_with(spawn_task).clone();
        async move {
            let result = receiver.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
            result.unwrap_or(Err(Errno::EIO.into()))
        }
    }

    fn has_recent_failure(&self, number: INodeNo) -> bool {
        self.failure_times.lock().get(&number).is_some_and(|time| time.elapsed() < FAILURE_BACKOFF)
    }

    async fn run_task(self: &Arc<Self>, number: INodeNo) -> UpdateResult {
        let lock_conflict = Notify::new();
        let result = tokio::select! {
            result = self.relocate_directory(number, &lock_conflict) => result,
            never = self.pause_walks(&lock_conflict) => match never {},
        };
        {
            let mut failure_times = self.failure_times.lock();
            failure_times.retain(|&it, time| it != number && time.elapsed() < FAILURE_BACKOFF);
            if let Err(error) = &result {
                tracing::debug!(number = number.0, %error, "cannot move a directory's dentry");
                failure_times.insert(number, Instant::now());
            }
        }
        self.tasks.lock().remove(&number);
        // A reply may have counted on this task after its last check.
        if self.inodes.lock().dentries.needs_confirmation(number) {
            self.schedule_update(number);
        }
        result
    }

    /// Every call that takes a directory's lock starts with a path walk, so the locks become free.
    async fn pause_walks(&self, lock_conflict: &Notify) -> std::convert::Infallible {
        loop {
            lock_conflict.notified().await;
            let gate = self.walk_gate.write().await;
            tokio::time::sleep(WALK_PAUSE_DURATION).await;
            drop(gate);
            tokio::time::sleep(WALK_PAUSE_INTERVAL).await;
        }
    }

    async fn relocate_directory(
        self: &Arc<Self>,
        number: INodeNo,
        lock_conflict: &Notify,
    ) -> UpdateResult {
        let start_time = Instant::now();
        while start_time.elapsed() < MOVE_TIMEOUT {
            self.wait_for_pending_replies(number).await;
            let read_time = Instant::now();
            let Some(entry) = self.find_entry(number) else { return Ok(()) };
            let needs_confirmation = self.inodes.lock().dentries.needs_confirmation(number);
            if !needs_confirmation && self.has_entry(&entry).await? {
                return Ok(());
            }
            let result = match self.find_path(number, entry.directory).await {
                Ok(Some(path)) => self.move_dentry(number, path, read_time).await,
                Ok(None) => {
                    self.inodes.lock().dentries.record_removal(number);
                    return Ok(());
                }
                Err(error) => Err(error),
            };
            match result {
                Ok(()) if self.is_confirmed_since(number, read_time) => return Ok(()),
                Err(error) if error == Errno::ESTALE => lock_conflict.notify_one(),
                // Otherwise a rename, or another reply, has overtaken this attempt.
                Err(error) if error != Errno::ENOENT && error != Errno::ENOTDIR => {
                    return Err(error);
                }
                _ => {}
            }
            let delay = start_time.elapsed() / 16;
            tokio::time::sleep(delay.clamp(MIN_MOVE_RETRY_DELAY, MAX_MOVE_RETRY_DELAY)).await;
        }
        Err(Errno::EAGAIN.into())
    }

    /// Waits until the kernel has applied the replies that move or detach the dentry of `number`.
    async fn wait_for_pending_replies(&self, number: INodeNo) {
        let (thread_ids, version) = self.inodes.lock().dentries.list_pending_threads(number);
        if !thread_ids.is_empty() {
            join_all(thread_ids.iter().map(|&id| wait_for_return(id, &DENTRY_FUNCTIONS))).await;
            self.inodes.lock().dentries.clear_pending_threads(number, version);
        }
    }

    fn is_confirmed_since(&self, number: INodeNo, time: Instant) -> bool {
        let inodes = self.inodes.lock();
        inodes.dentries.find_dentry(number).is_some_and(|it| it.confirmation_time >= Some(time))
    }
}
