//! A directory in the root that only the mount's own threads can look up. It has an entry for each
//! open file, through which the mount calls `statx`, whatever names the file has.

use std::ffi::OsStr;
use std::hash::{BuildHasher, RandomState};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use fuser::{FileAttr, FileType, INodeNo};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags};
use rustix::io::Errno as SystemErrno;
use varve_proto::{Errno, MODE_MASK, Permissions};

use crate::attributes::create_internal_attributes;
use crate::mount_point::MountPoint;
use crate::own_thread::{
    is_own_thread, move_to_own_thread, run_on_own_thread, run_with_descriptor,
};

/// The lookup and the open of a name with this suffix do not change the kernel's attributes, and so
/// wait for no READ.
pub(super) const CACHED_SUFFIX: &str = ".cached";

pub(crate) struct InodeDirectory {
    /// Random, so that it hides no real entry.
    name: String,
    mount_point: OnceLock<MountPoint>,
    /// From `MountPoint::clone_mount`. It keeps the file system alive, so it is dropped when no file is open.
    cloned_mount: Mutex<Option<Arc<OwnedFd>>>,
    /// The threads that use a name with `CACHED_SUFFIX`.
    discarding_thread_ids: Arc<Mutex<FxHashSet<u32>>>,
    is_unreachable: AtomicBool,
}

/// The result of a lookup by the mount.
pub(crate) enum OwnEntry {
    Directory,
    File { number: INodeNo, is_discarded: bool },
}

/// What the kernel has cached of a file.
pub(super) struct KernelStatus {
    size: u64,
    pub(super) permissions: Permissions,
    pub(super) access_nanoseconds: u32,
}

impl InodeDirectory {
    pub(crate) const NUMBER: INodeNo = INodeNo(u64::MAX);

    pub(super) fn new() -> Self {
        let name = format!(".varve-inodes-{:016x}", RandomState::new().hash_one(()));
        Self {
            name,
            mount_point: OnceLock::new(),
            cloned_mount: Mutex::default(),
            discarding_thread_ids: Arc::default(),
            is_unreachable: false.into(),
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
        if let Ok(Ok(mount)) = tokio::task::spawn_blocking(move || mount_point.clone_mount()).await
        {
            let previous_mount = self.cloned_mount.lock().replace(Arc::new(mount));
            Self::close_mount(previous_mount);
        }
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

    /// Returns `None` unless a thread of the mount looks up this directory or one of its entries.
    pub(crate) fn find_entry(
        &self,
        parent: INodeNo,
        name: &OsStr,
        thread_id: u32,
    ) -> Option<OwnEntry> {
        let entry = if parent == Self::NUMBER {
            let name = name.to_str()?;
            let number = INodeNo(name.trim_end_matches(CACHED_SUFFIX).parse().ok()?);
            OwnEntry::File { number, is_discarded: name.ends_with(CACHED_SUFFIX) }
        } else if parent == INodeNo::ROOT && name == self.name.as_str() {
            OwnEntry::Directory
        } else {
            return None;
        };
        is_own_thread(thread_id).then_some(entry)
    }

    /// Returns whether the kernel must discard the reply to a GETATTR of the mount's own `thread_id`.
    pub(crate) fn is_discarding_thread(&self, thread_id: u32) -> bool {
        self.discarding_thread_ids.lock().contains(&thread_id)
    }

    /// Returns the kernel's size of the file `number`, or `None` if the mount cannot reach itself.
    /// With `sends_request`, the kernel first asks for the attributes, as for any `stat`. If they
    /// change the size, it then waits for a running READ of the last page.
    pub(super) async fn read_size(
        &self,
        number: INodeNo,
        sends_request: bool,
    ) -> Result<Option<u64>, Errno> {
        let status = self.read_status(number, sends_request).await?;
        self.is_unreachable.store(status.is_none(), Relaxed);
        Ok(status.map(|status| status.size))
    }

    /// Returns whether the latest [`Self::read_size`] gave `None`.
    pub(super) fn is_unreachable(&self) -> bool {
        self.is_unreachable.load(Relaxed)
    }

    /// Like [`Self::read_size`], with the kernel's permissions.
    pub(super) async fn read_status(
        &self,
        number: INodeNo,
        sends_request: bool,
    ) -> Result<Option<KernelStatus>, Errno> {
        let suffix = if sends_request { "" } else { CACHED_SUFFIX };
        self.use_file(number, suffix, OFlags::PATH, move |file| {
            let mask = StatxFlags::SIZE | StatxFlags::ATIME;
            let read_status =
                |flags| rustix::fs::statx(file, "", AtFlags::EMPTY_PATH | flags, mask);
            if sends_request {
                read_status(AtFlags::STATX_FORCE_SYNC)?;
            }
            let status = read_status(AtFlags::STATX_DONT_SYNC)?;
            let permissions = Permissions {
                mode: status.stx_mode & MODE_MASK,
                uid: status.stx_uid,
                gid: status.stx_gid,
            };
            let access_nanoseconds = status.stx_atime.tv_nsec;
            Ok(KernelStatus { size: status.stx_size, permissions, access_nanoseconds })
        })
        .await
    }

    /// Opens the entry of `number` with `suffix`, and runs `call` on it, on a thread of the mount.
    /// Returns `None` if the mount cannot reach itself.
    pub(super) async fn use_file<T: Send + 'static>(
        &self,
        number: INodeNo,
        suffix: &str,
        flags: OFlags,
        call: impl FnOnce(&OwnedFd) -> rustix::io::Result<T> + Send + 'static,
    ) -> Result<Option<T>, Errno> {
        let mount_point = self.get_mount_point().clone();
        let path = Path::new(&self.name).join(format!("{}{suffix}", number.0));
        let cloned_mount = self.cloned_mount.lock().clone();
        let thread_ids = (suffix == CACHED_SUFFIX).then(|| self.discarding_thread_ids.clone());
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
                thread_ids.as_ref().map(|ids| ids.lock().insert(thread_id));
                let result = open_and_call(mount);
                thread_ids.map(|ids| ids.lock().remove(&thread_id));
                result
            });
            Self::close_mount(cloned_mount);
            result
        });
        match task.await {
            Ok(Ok(Ok(output))) => Ok(Some(output)),
            Ok(Ok(Err(SystemErrno::NOENT | SystemErrno::ACCESS))) => Ok(None),
            _ => Err(Errno::EIO),
        }
    }
}
