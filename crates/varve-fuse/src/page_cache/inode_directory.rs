//! A directory in the root that only the mount's own threads can look up. It has an entry for each
//! open file, through which the mount calls `statx`, whatever names the file has.

use std::ffi::OsStr;
use std::hash::{BuildHasher, RandomState};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use fuser::{FileAttr, FileType, INodeNo};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags};
use rustix::io::Errno as SystemErrno;
use varve_proto::Errno;

use super::RequestLimit;
use super::inode_state::{KernelStatus, Sequence};
use crate::attributes::create_internal_attributes;
use crate::block_mount::remount_device;
use crate::durability::LossReporter;
use crate::mount_point::MountPoint;
use crate::own_thread::{
    CallPermit, get_thread_id, is_own_thread, move_to_own_thread, run_on_own_thread,
    run_with_descriptor,
};

/// `O_NONBLOCK` avoids a wait for a program's `F_SETLEASE`.
pub(super) const OPEN_FLAGS: OFlags = OFlags::RDONLY.union(OFlags::NONBLOCK);

pub(crate) struct InodeDirectory {
    /// Random, so that it hides no real entry.
    pub(super) name: String,
    mount_point: OnceLock<MountPoint>,
    /// From `MountPoint::clone_mount`. It keeps the file system alive, so it is dropped when no file is open.
    cloned_mount: Mutex<Option<Arc<OwnedFd>>>,
    /// By thread ID, the running actions of `read_status`.
    statx_ids: Arc<Mutex<FxHashMap<u32, Sequence>>>,
}

/// The result of a lookup by the mount.
pub(crate) enum OwnEntry {
    Directory,
    File(INodeNo),
}

impl InodeDirectory {
    pub(crate) const NUMBER: INodeNo = INodeNo(u64::MAX);

    pub(super) fn new() -> Self {
        let name = format!(".varve-inodes-{:016x}", RandomState::new().hash_one(()));
        Self {
            name,
            mount_point: OnceLock::new(),
            cloned_mount: Mutex::default(),
            statx_ids: Arc::default(),
        }
    }

    pub(crate) fn attach_mount(&self, mount_point: MountPoint) {
        self.mount_point.get_or_init(|| mount_point);
    }

    /// Makes the kernel cache the directory, so that later lookups do not take the root's lock.
    pub(crate) fn cache_entry(&self) {
        let path = self.get_mount_point().path.join(&self.name);
        _ = run_on_own_thread(|_| rustix::fs::stat(&path).is_ok());
    }

    /// Keeps this directory reachable if the mount is detached, moved or covered.
    pub(super) async fn hold_mount(&self) {
        if self.cloned_mount.lock().is_some() || !rustix::process::geteuid().is_root() {
            return;
        }
        let mount_point = self.get_mount_point().clone();
        let device = rustix::fs::makedev(mount_point.device.0, mount_point.device.1);
        let clone_mount = move || mount_point.clone_mount().or_else(|_| remount_device(device));
        if let Ok(Ok(mount)) = tokio::task::spawn_blocking(clone_mount).await {
            let previous_mount = self.cloned_mount.lock().replace(Arc::new(mount));
            Self::close_mount(previous_mount);
        }
    }

    pub(crate) fn get_cloned_mount(&self) -> Option<Arc<OwnedFd>> {
        self.cloned_mount.lock().clone()
    }

    pub(crate) fn set_cloned_mount(&self, mount: OwnedFd) {
        *self.cloned_mount.lock() = Some(Arc::new(mount));
    }

    /// Undoes [`Self::hold_mount`].
    pub(super) fn release_mount(&self) {
        Self::close_mount(self.cloned_mount.lock().take());
    }

    /// The close of the last mount shuts the file system down, which blocks.
    fn close_mount(mount: Option<Arc<OwnedFd>>) {
        let mount = mount.and_then(Arc::into_inner);
        mount.map(|mount| tokio::task::spawn_blocking(|| move_to_own_thread(mount, drop)));
    }

    pub(super) fn get_mount_point(&self) -> &MountPoint {
        self.mount_point.get().expect("`attach_mount` precedes the first request")
    }

    /// Only the mount's user may search the directory.
    pub(crate) fn get_attributes() -> FileAttr {
        create_internal_attributes(Self::NUMBER, FileType::Directory, 0o100)
    }

    /// Returns `None` unless `number` is that of this directory, or of an entry that is no file of the cluster.
    pub(crate) fn find_internal_attributes(number: INodeNo) -> Option<FileAttr> {
        match number {
            Self::NUMBER => Some(Self::get_attributes()),
            RequestLimit::PROBE_NUMBER => Some(RequestLimit::get_probe_attributes()),
            _ => LossReporter::find_attributes(number),
        }
    }

    /// Returns `None` unless a thread of the mount looks up this directory or one of its entries.
    pub(crate) fn find_entry(
        &self,
        parent: INodeNo,
        name: &OsStr,
        thread_id: u32,
    ) -> Option<OwnEntry> {
        let entry = if parent == Self::NUMBER {
            OwnEntry::File(INodeNo(name.to_str()?.parse().ok()?))
        } else if parent == INodeNo::ROOT && name == self.name.as_str() {
            OwnEntry::Directory
        } else {
            return None;
        };
        is_own_thread(thread_id).then_some(entry)
    }

    pub(super) fn find_statx_id(&self, thread_id: u32) -> Option<Sequence> {
        self.statx_ids.lock().get(&thread_id).copied()
    }

    /// Returns what the kernel has of the file `number`, or `None` if the mount cannot reach itself.
    /// With `statx_id`, the kernel first asks for the attributes, as for any `stat`.
    pub(super) async fn read_status(
        &self,
        number: INodeNo,
        statx_id: Option<Sequence>,
    ) -> Result<Option<KernelStatus>, Errno> {
        let statx_ids = self.statx_ids.clone();
        self.use_file(number, OFlags::PATH, move |file| {
            let mask = StatxFlags::SIZE | StatxFlags::ATIME;
            let read_status =
                |flags| rustix::fs::statx(file, "", AtFlags::EMPTY_PATH | flags, mask);
            if let Some(id) = statx_id {
                let thread_id = get_thread_id();
                statx_ids.lock().insert(thread_id, id);
                let result = read_status(AtFlags::STATX_FORCE_SYNC);
                statx_ids.lock().remove(&thread_id);
                result?;
            }
            let status = read_status(AtFlags::STATX_DONT_SYNC)?;
            Ok(KernelStatus { size: status.stx_size, marker: status.stx_atime.tv_nsec })
        })
        .await
    }

    /// Opens the entry of `number`, and runs `call` on it, on a thread of the mount. Neither the lookup nor
    /// the open changes the kernel's attributes. Returns `None` if the mount cannot reach itself.
    pub(super) async fn use_file<T: Send + 'static>(
        &self,
        number: INodeNo,
        flags: OFlags,
        call: impl FnOnce(&OwnedFd) -> rustix::io::Result<T> + Send + 'static,
    ) -> Result<Option<T>, Errno> {
        self.use_path(Path::new(&self.name).join(number.0.to_string()), flags, call).await
    }

    /// Like [`Self::use_file`], for this directory. `call` may last, so it runs only if it delays no `umount`.
    pub(crate) async fn use_directory<T: Send + 'static>(
        &self,
        call: impl FnOnce(&OwnedFd) -> rustix::io::Result<T> + Send + 'static,
    ) -> Result<Option<T>, Errno> {
        if self.cloned_mount.lock().is_none() {
            return Ok(None);
        }
        self.use_path(self.name.clone().into(), OFlags::PATH, call).await
    }

    async fn use_path<T: Send + 'static>(
        &self,
        path: PathBuf,
        flags: OFlags,
        call: impl FnOnce(&OwnedFd) -> rustix::io::Result<T> + Send + 'static,
    ) -> Result<Option<T>, Errno> {
        let mut permit = CallPermit::acquire_permit().await;
        let thread_id = Arc::new(OnceLock::new());
        let shared_thread_id = thread_id.clone();
        let mount_point = self.get_mount_point().clone();
        let cloned_mount = self.cloned_mount.lock().clone();
        let open_and_call = move |cloned_mount: Option<&OwnedFd>| {
            let (root, path) = match cloned_mount {
                Some(mount) => (mount.as_fd(), path),
                None if mount_point.is_attached() => (CWD, mount_point.path.join(path)),
                None => return Err(SystemErrno::NOENT),
            };
            call(&rustix::fs::openat(root, path, flags | OFlags::CLOEXEC, Mode::empty())?)
        };
        let task = tokio::task::spawn_blocking(move || {
            let mount = cloned_mount.as_deref();
            let result = run_with_descriptor(mount.map(AsRawFd::as_raw_fd), |thread_id| {
                shared_thread_id.get_or_init(|| thread_id);
                open_and_call(mount)
            });
            Self::close_mount(cloned_mount);
            result
        });
        let result = tokio::select! {
            biased;
            result = task => result,
            never = permit.release_if_blocked(|| thread_id.get().copied()) => match never {},
        };
        match result {
            Ok(Ok(Ok(output))) => Ok(Some(output)),
            Ok(Ok(Err(SystemErrno::NOENT | SystemErrno::ACCESS))) => Ok(None),
            _ => Err(Errno::EIO),
        }
    }
}
