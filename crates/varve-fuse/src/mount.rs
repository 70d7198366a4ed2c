//! The state of one mount.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use fuser::{FileHandle as HandleNumber, INodeNo, Notifier};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use varve_client::Client;
use varve_proto::{DirectoryHandle, Errno, FileHandle, InodeId, Node};

use crate::caller::Caller;
use crate::directory::OpenDirectory;
use crate::file::OpenFile;
use crate::inode_table::InodeTable;
use crate::recent_lookup::{RecentLookups, ThreadLookups};
use crate::watch_access::RefusedOpens;

/// What all requests share. Its operations are in the modules named after their subject.
pub(crate) struct Mount {
    pub(crate) client: Client,
    /// Absolute, without symbolic links.
    pub(crate) mount_point: PathBuf,
    /// Whether the mount serves all users.
    pub(crate) is_shared: bool,
    pub(crate) inodes: Mutex<InodeTable>,
    pub(crate) recent_lookups: Mutex<RecentLookups>,
    pub(crate) refused_opens: Mutex<RefusedOpens>,
    pub(crate) files: HandleTable<OpenFile>,
    /// For each file that has them, the count of handles that use the page cache.
    pub(crate) cached_handle_counts: Mutex<FxHashMap<InodeId, usize>>,
    pub(crate) directories: HandleTable<tokio::sync::Mutex<OpenDirectory>>,
    /// Each release holds this shared, so that the end of the mount can wait for all.
    pub(crate) running_releases: tokio::sync::RwLock<()>,
    /// Set before the first request.
    pub(crate) notifier: OnceLock<Notifier>,
}

impl Mount {
    pub(crate) fn new(client: Client, mount_point: PathBuf, is_shared: bool) -> Self {
        Self {
            inodes: Mutex::new(InodeTable::new(client.get_root())),
            client,
            mount_point,
            is_shared,
            recent_lookups: Mutex::default(),
            refused_opens: Mutex::default(),
            files: HandleTable::new(),
            cached_handle_counts: Mutex::default(),
            directories: HandleTable::new(),
            running_releases: Default::default(),
            notifier: OnceLock::new(),
        }
    }

    /// Returns the caller of `request`, and the lookups that directly preceded it.
    pub(crate) fn take_caller(&self, request: &fuser::Request) -> (Caller, Option<ThreadLookups>) {
        (request.into(), self.recent_lookups.lock().take_lookups(request.pid()))
    }

    /// Returns a client that acts as `caller`.
    pub(crate) fn create_client(&self, caller: Caller) -> Result<Client, Errno> {
        Ok(self.client.with_credentials(caller.read_credentials()?))
    }

    pub(crate) fn get_node(&self, number: INodeNo) -> Node {
        self.inodes.lock().get_node(number)
    }

    pub(crate) fn get_directory(&self, number: INodeNo) -> Result<DirectoryHandle, Errno> {
        match self.get_node(number) {
            Node::Directory(directory) => Ok(directory),
            Node::File(_) => Err(Errno::ENOTDIR),
        }
    }

    pub(crate) fn get_file(&self, number: INodeNo) -> Result<FileHandle, Errno> {
        match self.get_node(number) {
            Node::File(file) => Ok(file),
            Node::Directory(_) => Err(Errno::EISDIR),
        }
    }
}

/// Open files or directories, by the number that the kernel knows them under.
pub(crate) struct HandleTable<T> {
    handles: Mutex<FxHashMap<u64, Arc<T>>>,
    next_number: AtomicU64,
}

impl<T> HandleTable<T> {
    fn new() -> Self {
        Self { handles: Mutex::default(), next_number: AtomicU64::new(1) }
    }

    pub(crate) fn insert_handle(&self, handle: T) -> HandleNumber {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        self.handles.lock().insert(number, Arc::new(handle));
        HandleNumber(number)
    }

    pub(crate) fn get_handle(&self, number: HandleNumber) -> Result<Arc<T>, Errno> {
        self.handles.lock().get(&number.0).cloned().ok_or(Errno::EBADF)
    }

    pub(crate) fn remove_handle(&self, number: HandleNumber) -> Option<Arc<T>> {
        self.handles.lock().remove(&number.0)
    }

    pub(crate) fn list_numbers(&self) -> Vec<HandleNumber> {
        self.handles.lock().keys().copied().map(HandleNumber).collect()
    }
}
