//! Moves the kernel's dentry of a directory that another node has renamed.
//!
//! The kernel resolves `..` and `getcwd` from its dentries, and FUSE has no notification that moves
//! one. But a lookup that returns a cached directory under a new name does. So the mount looks the
//! new path up itself. See journal/mount-moved-directories.md.

use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{Notify, watch};
use varve_client::{Client, Error};
use varve_proto::{DirectoryHandle, Errno, InodeId, Name, Node};

use crate::inode_table::{DentryKey, InodeTable, PendingMove};
use crate::mount_point::MountPoint;
use crate::own_thread::run_on_own_thread;

/// Bound on each query, and on a caller's wait. The caller may not need the parent's servers.
const RELOCATION_TIMEOUT: Duration = Duration::from_secs(1);
/// Bound on a lookup's wait. Its caller may hold a lock that the move needs.
const REATTACH_TIMEOUT: Duration = Duration::from_millis(100);
/// The kernel forgets an unused directory within this time after a failed revalidation.
const FORGET_DELAY: Duration = Duration::from_millis(5);
/// The kernel refuses to move a dentry while the rename lock or the old parent's lock is held.
const MAX_MOVE_ATTEMPT_COUNT: usize = 50;
const MOVE_RETRY_DELAY: Duration = Duration::from_millis(2);
/// How long a directory is not checked again after a failure.
const FAILURE_BACKOFF: Duration = Duration::from_secs(5);
/// A revocation precedes its rename: by milliseconds, or by a lease term if another holder is silent.
const REVOCATION_CHECK_DELAYS: [Duration; 2] =
    [Duration::from_millis(10), Duration::from_millis(1500)];

pub(crate) struct Relocator {
    client: Client,
    inodes: Arc<Mutex<InodeTable>>,
    mount_point: MountPoint,
    /// The directories that have a task. Each channel closes when its attempt ends.
    tasks: Mutex<FxHashMap<INodeNo, watch::Receiver<()>>>,
    /// Held while `InodeTable::pending_move` is set.
    move_order: Mutex<()>,
}

/// A directory, and the entry that the kernel has for it.
struct CachedEntry {
    parent: DirectoryHandle,
    name: Name,
    node: Node,
}

impl Relocator {
    pub(crate) fn new(
        client: &Client,
        inodes: Arc<Mutex<InodeTable>>,
        mount_point: MountPoint,
    ) -> Arc<Self> {
        let client = client.with_timeout(RELOCATION_TIMEOUT);
        Arc::new(Self {
            client,
            inodes,
            mount_point,
            tasks: Mutex::default(),
            move_order: Mutex::default(),
        })
    }

    /// Checks the working directories whenever a server revokes the entry of a cached directory.
    pub(crate) async fn follow_revocations(self: Arc<Self>) {
        let signal = Arc::new(Notify::new());
        let listener_signal = signal.clone();
        let inodes = self.inodes.clone();
        self.client.set_entry_revocation_listener(Box::new(move |parent, name_hash| {
            // This runs under the client's mutex, so no holder of `inodes` may call the client.
            if inodes.lock().has_subdirectory(parent, name_hash) {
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
                for &number in numbers.iter().filter(|&&number| self.needs_check(number)) {
                    self.start_update(number, false);
                }
            }
        }
    }

    fn find_entry(&self, number: INodeNo) -> Option<CachedEntry> {
        let inodes = self.inodes.lock();
        let key = inodes.find_dentry(number)?;
        let Node::Directory(parent) = inodes.get_node(key.parent) else { return None };
        Some(CachedEntry { parent, name: key.name.clone(), node: inodes.get_node(number) })
    }

    /// Returns whether no lease confirms the dentry of `number`, and a server could.
    pub(crate) fn needs_check(&self, number: INodeNo) -> bool {
        let Some(CachedEntry { parent, name, node }) = self.find_entry(number) else {
            return false;
        };
        if let Some((directory, _)) = self.client.find_cached_directory(parent, &name) {
            return Node::Directory(directory) != node;
        }
        let unreachable_shards = self.client.get_unreachable_shards();
        parent.get_entry_shards(&name).iter().any(|shard| !unreachable_shards.contains(shard))
    }

    /// Moves the dentry of `number` if it is stale. The caller must hold no inode lock.
    pub(crate) async fn update_dentry(self: &Arc<Self>, number: INodeNo) {
        let mut completion = self.start_update(number, false);
        _ = tokio::time::timeout(RELOCATION_TIMEOUT, completion.changed()).await;
    }

    /// Call this when a lookup no longer finds `number`. If that directory is in use, the kernel
    /// keeps it detached, and `getcwd` fails in it.
    ///
    /// The first such lookup is a revalidation, whose reply detaches the dentry wherever it is by
    /// then. So only the kernel's second lookup waits for the move.
    pub(crate) async fn reattach_directory(self: &Arc<Self>, number: INodeNo) {
        let is_repeated = self.tasks.lock().contains_key(&number);
        let mut completion = self.start_update(number, true);
        if is_repeated {
            _ = tokio::time::timeout(REATTACH_TIMEOUT, completion.changed()).await;
        }
    }

    fn start_update(self: &Arc<Self>, number: INodeNo, is_detached: bool) -> watch::Receiver<()> {
        let mut tasks = self.tasks.lock();
        let completion = tasks.entry(number).or_insert_with(|| {
            let (sender, receiver) = watch::channel(());
            tokio::spawn(self.clone().run_update(number, is_detached, sender));
            receiver
        });
        completion.clone()
    }

    async fn run_update(
        self: Arc<Self>,
        number: INodeNo,
        is_detached: bool,
        completion: watch::Sender<()>,
    ) {
        if is_detached {
            tokio::time::sleep(FORGET_DELAY).await;
        }
        if let Err(error) = self.relocate_directory(number, is_detached).await {
            tracing::debug!(number = number.0, %error, "cannot move a directory's dentry");
            drop(completion);
            tokio::time::sleep(FAILURE_BACKOFF).await;
        }
        self.tasks.lock().remove(&number);
    }

    async fn relocate_directory(
        self: &Arc<Self>,
        number: INodeNo,
        mut is_detached: bool,
    ) -> Result<(), Error> {
        for _ in 0..MAX_MOVE_ATTEMPT_COUNT {
            let Some(entry) = self.find_entry(number) else { return Ok(()) };
            let inode = entry.node.get_inode();
            if !is_detached && self.has_entry(entry.parent, &entry.name, inode).await? {
                return Ok(());
            }
            let (parent, path) = self.find_path(inode).await?;
            let relocator = self.clone();
            let task =
                tokio::task::spawn_blocking(move || relocator.move_dentry(number, parent, path));
            match task.await.map_err(|_| Errno::EIO)? {
                Ok(()) => is_detached = false,
                Err(rustix::io::Errno::STALE | rustix::io::Errno::NOENT) => {
                    tokio::time::sleep(MOVE_RETRY_DELAY).await;
                }
                Err(errno) => return Err(Errno(errno.raw_os_error() as u8).into()),
            }
        }
        Err(Errno::EBUSY.into())
    }

    async fn has_entry(
        &self,
        parent: DirectoryHandle,
        name: &Name,
        inode: InodeId,
    ) -> Result<bool, Error> {
        match self.client.lookup_at(parent, name.clone()).await {
            Err(error) if error == Errno::ENOENT => Ok(false),
            result => Ok(result?.get_inode() == inode),
        }
    }

    /// Returns the parent of the directory `inode`, and its path from the root.
    async fn find_path(&self, mut inode: InodeId) -> Result<(InodeId, Vec<Name>), Error> {
        let (_, first_parent) = self.client.locate_directory(inode).await?;
        let mut parent_inode = first_parent;
        let mut path = Vec::new();
        while inode != InodeId::ROOT {
            let (parent, grandparent_inode) = self.client.locate_directory(parent_inode).await?;
            path.push(self.find_name(parent, inode).await?);
            inode = parent_inode;
            parent_inode = grandparent_inode;
        }
        path.reverse();
        Ok((first_parent, path))
    }

    /// Servers do not store a directory's name with it, so a changed name needs a listing.
    async fn find_name(&self, parent: DirectoryHandle, inode: InodeId) -> Result<Name, Error> {
        let cached_key = self.inodes.lock().find_dentry(INodeNo(inode.0)).cloned();
        if let Some(DentryKey { name, .. }) = cached_key
            && self.has_entry(parent, &name, inode).await?
        {
            return Ok(name);
        }
        let mut reader = self.client.read_directory_of(parent).await?.into_resumable();
        while let Some(entry) = reader.read_entry().await? {
            if entry.node.get_inode() == inode {
                return Ok(entry.name);
            }
        }
        Err(Errno::ENOENT.into())
    }

    /// Returns the working directories in the mount, and their ancestors. It blocks.
    fn list_entered_directories(&self) -> FxHashSet<INodeNo> {
        let paths = self.mount_point.list_working_directories();
        let inodes = self.inodes.lock();
        paths.iter().flat_map(|path| inodes.resolve_path(path)).collect()
    }

    /// Moves the dentry of `number` to `path`, which ends in the directory `parent`. It blocks.
    fn move_dentry(
        &self,
        number: INodeNo,
        parent: InodeId,
        mut path: Vec<Name>,
    ) -> rustix::io::Result<()> {
        let _move_order = self.move_order.lock();
        // Replacing an alias would break `getcwd` for the processes in it. Under another name, the
        // old dentry still gets the right `..`.
        let alias = self.inodes.lock().resolve_path(&path).nth(path.len() - 1);
        let name = path.pop().expect("the root has no dentry");
        let kernel_name = match alias {
            Some(alias) if alias != number && self.list_entered_directories().contains(&alias) => {
                Name::new(format!(".varve-moved-{}", number.0)).expect("the name is valid")
            }
            _ => name.clone(),
        };
        path.push(kernel_name.clone());
        let walk_path = |thread_id| {
            let pending_move =
                PendingMove { thread_id, number, parent, name, kernel_name, parent_number: None };
            self.inodes.lock().begin_move(pending_move);
            let result = self.mount_point.walk_path(&path);
            self.inodes.lock().end_move(result.is_ok());
            result.map(drop)
        };
        run_on_own_thread(walk_path).unwrap_or(Err(rustix::io::Errno::AGAIN))
    }
}
