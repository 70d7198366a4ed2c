//! The mount as this process sees it through the kernel. These calls block.

use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags, StatxAttributes, StatxFlags, makedev};
use rustix::io::Errno;
use rustix::mount::OpenTreeFlags;
use varve_proto::Name;

use crate::block_mount::remount_device;

/// The largest READ request, in KiB.
const READ_AHEAD_KIB: &str = "1024";
const WALK_FLAGS: OFlags = OFlags::PATH.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);

pub(crate) struct WorkingDirectory {
    /// The inode number or the node number, whichever the latest reply had.
    pub(crate) number: u64,
    /// From the root of the mount, unless the process uses another mount point.
    pub(crate) path: Option<Vec<Name>>,
}

pub(crate) fn open_subdirectory(parent: &OwnedFd, name: &Name) -> Result<OwnedFd, Errno> {
    let resolve_flags = ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
    rustix::fs::openat2(parent, name.as_bytes(), WALK_FLAGS, Mode::empty(), resolve_flags)
}

/// Makes the kernel request the attributes of the open `directory`.
pub(crate) fn force_attribute_request(directory: &OwnedFd) -> Result<(), Errno> {
    let flags = AtFlags::STATX_FORCE_SYNC | AtFlags::EMPTY_PATH;
    rustix::fs::statx(directory, "", flags, StatxFlags::MODE).map(drop)
}

fn walk_from(
    root: OwnedFd,
    names: &[Name],
    open_step: impl Fn(&OwnedFd, &Name) -> Result<OwnedFd, Errno>,
) -> Result<OwnedFd, Errno> {
    let (last_name, parent_names) = names.split_last().expect("the root has no dentry");
    let parent = parent_names.iter().try_fold(root, |parent, name| open_step(&parent, name))?;
    match open_step(&parent, last_name) {
        // The lookup has succeeded, and found a mount point.
        Ok(_) | Err(Errno::XDEV) => Ok(parent),
        Err(errno) => Err(errno),
    }
}

/// The device number of the file system that this process serves.
pub(crate) static MOUNT_DEVICE: std::sync::OnceLock<(u32, u32)> = std::sync::OnceLock::new();

/// Holds no descriptor, which would make `umount` fail with `EBUSY`.
#[derive(Clone)]
pub(crate) struct MountPoint {
    pub(crate) path: PathBuf,
    pub(crate) device: (u32, u32),
}

/// Returns the device number of the file system at `path`, without a request to it.
pub(crate) fn read_device(directory: impl AsFd, path: &Path) -> Result<(u32, u32), Errno> {
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH | AtFlags::NO_AUTOMOUNT;
    let status = rustix::fs::statx(directory, path, flags, StatxFlags::empty())?;
    Ok((status.stx_dev_major, status.stx_dev_minor))
}

/// Returns whether `path` is the root of a FUSE mount whose process has ended.
pub(crate) fn is_disconnected_mount(path: &Path) -> bool {
    let read_status =
        |flags, mask| rustix::fs::statx(CWD, path, flags | AtFlags::NO_AUTOMOUNT, mask);
    read_status(AtFlags::STATX_DONT_SYNC, StatxFlags::empty())
        .is_ok_and(|status| status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
        // The kernel caches the attributes of a snapshot.
        && read_status(AtFlags::STATX_FORCE_SYNC, StatxFlags::MODE).is_err_and(|errno| errno == Errno::NOTCONN)
}

impl MountPoint {
    /// Identifies the file system that has just been mounted on the canonical `path`.
    pub(crate) fn new(path: &Path) -> Result<Self, Errno> {
        Ok(Self { path: path.into(), device: read_device(CWD, path)? })
    }

    /// INIT can only lower the default of 128 KiB. This has no effect unless the mount runs as root.
    pub(crate) fn raise_read_ahead(&self) {
        let (major, minor) = self.device;
        let suffix = if major == 0 { "" } else { "-fuseblk" };
        let path = format!("/sys/class/bdi/{major}:{minor}{suffix}/read_ahead_kb");
        _ = std::fs::write(path, READ_AHEAD_KIB);
    }

    /// Returns a second mount of the file system that is attached nowhere, so that it does not make
    /// `umount` fail. It needs `CAP_SYS_ADMIN`.
    pub(crate) fn clone_mount(&self) -> Result<OwnedFd, Errno> {
        let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
        let mount = rustix::mount::open_tree(CWD, &self.path, flags)?;
        if read_device(&mount, Path::new(""))? == self.device {
            Ok(mount)
        } else {
            Err(Errno::XDEV)
        }
    }

    /// Returns false if the mount was detached from its path, or another one covers it.
    pub(crate) fn is_attached(&self) -> bool {
        read_device(CWD, &self.path) == Ok(self.device)
    }

    fn open_root(&self) -> Result<OwnedFd, Errno> {
        let root = rustix::fs::open(&self.path, WALK_FLAGS, Mode::empty())?;
        if read_device(&root, Path::new(""))? == self.device { Ok(root) } else { Err(Errno::XDEV) }
    }

    /// Makes the kernel request the attributes of the directory at `names`, from the root of the mount.
    /// A mount that is detached or covered must be of type `fuseblk`.
    pub(crate) fn request_attributes(&self, names: &[Name]) -> Result<(), Errno> {
        let root = match self.open_root() {
            Ok(_) if !names.is_empty() => {
                return self.walk_path(names, open_subdirectory).map(drop);
            }
            Ok(root) => root,
            Err(errno) => {
                remount_device(makedev(self.device.0, self.device.1)).map_err(|_| errno)?
            }
        };
        if !names.is_empty() {
            return walk_from(root, names, open_subdirectory).map(drop);
        }
        force_attribute_request(&root)
    }

    /// Makes the kernel look up the directories `names`, from the root of the mount, each with
    /// `open_step`, which acts like [`open_subdirectory`]. Returns the parent of the last.
    pub(crate) fn walk_path(
        &self,
        names: &[Name],
        open_step: impl Fn(&OwnedFd, &Name) -> Result<OwnedFd, Errno>,
    ) -> Result<OwnedFd, Errno> {
        match walk_from(self.open_root()?, names, &open_step) {
            // A copy of the mount has no other mounts on its directories.
            Err(Errno::XDEV) => walk_from(self.clone_mount()?, names, open_step),
            result => result,
        }
    }

    /// Returns the working directories in the mount, also those below its bind mounts.
    pub(crate) fn list_working_directories(&self) -> Vec<WorkingDirectory> {
        let processes = procfs::process::all_processes().into_iter().flatten().flatten();
        let split_path = |path: PathBuf| {
            let components = path.strip_prefix(&self.path).ok()?.iter();
            components.map(|name| Name::new(name.as_bytes()).ok()).collect()
        };
        let read_directory = |process: procfs::process::Process| {
            let link = format!("/proc/{}/cwd", process.pid);
            let status =
                rustix::fs::statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
            ((status.stx_dev_major, status.stx_dev_minor) == self.device).then(|| {
                WorkingDirectory {
                    number: status.stx_ino,
                    path: process.cwd().ok().and_then(split_path),
                }
            })
        };
        processes.filter_map(read_directory).collect()
    }
}
