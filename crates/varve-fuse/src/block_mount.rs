//! Root's mount as `fuseblk`, the only type of FUSE mount that `sync` and `syncfs` can wait for.
//!
//! It needs a block device, which is a loop device that stores nothing. From Linux 6.18, the kernel
//! sends SYNCFS to such a mount. Earlier kernels only write the device's dirty pages back, which
//! [`SyncBarrier`] uses. A test on an empty file system shows that the chosen way works.

mod barrier;
mod detached_mount;
mod loop_device;
mod probe;

use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use procfs::KernelVersion;
use rustix::fs::{Dev, MemfdFlags, OFlags};
use rustix::mount::MountAttrFlags;

pub(crate) use self::barrier::{SyncBarrier, SyncTarget};
pub(crate) use self::detached_mount::{DetachedMount, remount_device};
pub(crate) use self::probe::ErrorScope;
use crate::own_thread::hold_mount_namespace;

/// A file system that is not attached yet, and has not sent its INIT to anyone.
pub(crate) struct BlockMount {
    mount: DetachedMount,
    /// `None` if the kernel sends SYNCFS.
    pub(crate) barrier: Option<Arc<SyncBarrier>>,
    pub(crate) error_scope: ErrorScope,
}

fn may_receive_syncfs() -> bool {
    let version = KernelVersion::from_str(&rustix::system::uname().release().to_string_lossy());
    version.ok().is_none_or(|version| version >= KernelVersion::new(6, 18, 0))
}

impl BlockMount {
    /// Creates the file system, with the absolute path `source` in the mount table. Fails unless
    /// `syncfs` will wait for it.
    pub(crate) fn create(source: &Path, attributes: MountAttrFlags) -> anyhow::Result<Self> {
        hold_mount_namespace().context("cannot open the mount namespace")?;
        let create_on_device = |device: Dev, barrier: Option<Arc<SyncBarrier>>| {
            let error_scope = probe::verify_syncfs(device, barrier.clone())?;
            let mount = DetachedMount::create_on_device(device, source, attributes)?;
            anyhow::Ok(Self { mount, barrier, error_scope })
        };
        let create_without_barrier = || {
            let empty_file = rustix::fs::memfd_create("varve-sync", MemfdFlags::CLOEXEC)?;
            // Some kernels refuse to mount a device that is open for writing.
            let (_descriptor, device) =
                loop_device::attach_file(empty_file.as_fd(), OFlags::RDONLY)?;
            create_on_device(device, None)
        };
        if may_receive_syncfs() {
            match create_without_barrier() {
                Ok(mount) => return Ok(mount),
                Err(error) => tracing::debug!("trying the sync barrier: {error:#}"),
            }
        }
        let (barrier, device) = SyncBarrier::start()?;
        create_on_device(device, Some(barrier.clone())).inspect_err(|_| barrier.shut_down())
    }

    pub(crate) fn into_mount(self) -> DetachedMount {
        self.mount
    }
}
