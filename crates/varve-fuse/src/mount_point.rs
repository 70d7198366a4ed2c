//! The mount as this process sees it through the kernel. These calls block.

use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags, StatxFlags};
use rustix::io::Errno;
use varve_proto::Name;

/// The largest READ request, in KiB.
const READ_AHEAD_KIB: &str = "1024";

/// Holds no descriptor, which would make `umount` fail with `EBUSY`.
#[derive(Clone)]
pub(crate) struct MountPoint {
    pub(crate) path: PathBuf,
    pub(crate) device: (u32, u32),
}

/// Returns the device number of the file system at `path`, without a request to it.
fn read_device(directory: impl AsFd, path: &Path) -> Result<(u32, u32), Errno> {
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH;
    let status = rustix::fs::statx(directory, path, flags, StatxFlags::empty())?;
    Ok((status.stx_dev_major, status.stx_dev_minor))
}

impl MountPoint {
    /// Identifies the file system that has just been mounted on the canonical `path`.
    pub(crate) fn new(path: &Path) -> Result<Self, Errno> {
        Ok(Self { path: path.into(), device: read_device(CWD, path)? })
    }

    /// INIT can only lower the default of 128 KiB. This has no effect unless the mount runs as root.
    pub(crate) fn raise_read_ahead(&self) {
        let (major, minor) = self.device;
        _ = std::fs::write(format!("/sys/class/bdi/{major}:{minor}/read_ahead_kb"), READ_AHEAD_KIB);
    }

    /// Returns false if the mount was detached from its path, or another one covers it.
    pub(crate) fn is_attached(&self) -> bool {
        read_device(CWD, &self.path) == Ok(self.device)
    }

    /// Makes the kernel look up the directories `names`, from the root of the mount.
    pub(crate) fn walk_path(&self, names: &[Name]) -> Result<OwnedFd, Errno> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let root = rustix::fs::open(&self.path, flags, Mode::empty())?;
        if read_device(&root, Path::new(""))? != self.device {
            return Err(Errno::XDEV);
        }
        let resolve_flags = ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
        names.iter().try_fold(root, |parent, name| {
            rustix::fs::openat2(parent, name.as_bytes(), flags, Mode::empty(), resolve_flags)
        })
    }

    /// Returns the working directories in the mount, as paths from its root.
    pub(crate) fn list_working_directories(&self) -> Vec<Vec<Name>> {
        let processes = procfs::process::all_processes().into_iter().flatten().flatten();
        let split_path = |path: PathBuf| {
            let components = path.strip_prefix(&self.path).ok()?.iter();
            components.map(|name| Name::new(name.as_bytes()).ok()).collect()
        };
        processes.filter_map(|process| split_path(process.cwd().ok()?)).collect()
    }
}
