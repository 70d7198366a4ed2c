//! Tests whether `syncfs` waits for a `fuseblk` file system, and which callers get its errors.

use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use fuser::{
    FileHandle, FileType, Filesystem, INodeNo, ReplyAttr, ReplyEmpty, Request, SessionACL,
};
use rustix::fs::{Dev, OFlags};
use rustix::io::Errno;
use rustix::mount::MountAttrFlags;

use super::SyncBarrier;
use super::detached_mount::{DetachedMount, open_root};
use crate::attributes::create_internal_attributes;
use crate::own_thread::move_to_own_thread;

/// `syncfs` can have this error only from the reply to its SYNCFS.
const REPLY_ERRNO: Errno = Errno::OWNERDEAD;

/// The callers of `syncfs` that learn of lost writes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ErrorScope {
    EachOpenFile,
    /// From Linux 6.6, the error of a block device does not reach its file system's superblock.
    FirstCaller,
}

struct EmptyFileSystem {
    syncfs_errno: Errno,
}

impl Filesystem for EmptyFileSystem {
    fn getattr(&self, _: &Request, number: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply
            .attr(&Duration::ZERO, &create_internal_attributes(number, FileType::Directory, 0o500));
    }

    fn syncfs(&self, _: &Request, _: INodeNo, reply: ReplyEmpty) {
        reply.error(fuser::Errno::from_i32(self.syncfs_errno.raw_os_error()));
    }
}

fn call_syncfs(root: &OwnedFd, barrier: Option<&SyncBarrier>) -> anyhow::Result<ErrorScope> {
    let open_directory =
        || open_root(root, OFlags::DIRECTORY).context("cannot open the test mount");
    let (directory, other_directory) = (open_directory()?, open_directory()?);
    let Some(barrier) = barrier else {
        ensure!(rustix::fs::syncfs(directory) == Err(REPLY_ERRNO), "the kernel sends no SYNCFS");
        return Ok(ErrorScope::EachOpenFile);
    };
    barrier.arm().context("cannot write to the loop device")?;
    rustix::fs::syncfs(&directory).context("syncfs of the test mount failed")?;
    ensure!(barrier.has_passed_test(), "syncfs does not wait for the loop device");
    barrier.fail_next_test_flush();
    barrier.arm().context("cannot write to the loop device")?;
    ensure!(rustix::fs::syncfs(directory).is_err(), "syncfs ignores the loop device's error");
    Ok(match rustix::fs::syncfs(other_directory) {
        Ok(()) => ErrorScope::FirstCaller,
        Err(_) => ErrorScope::EachOpenFile,
    })
}

/// Mounts an empty file system on `device`, and fails unless its `syncfs` waits for `barrier`, or
/// without one for a SYNCFS request.
pub(super) fn verify_syncfs(
    device: Dev,
    barrier: Option<Arc<SyncBarrier>>,
) -> anyhow::Result<ErrorScope> {
    let DetachedMount { connection, root } =
        DetachedMount::create_on_device(device, Path::new("/probe"), MountAttrFlags::empty())?;
    let file_system = EmptyFileSystem {
        syncfs_errno: if barrier.is_some() { Errno::NOSYS } else { REPLY_ERRNO },
    };
    let test = move_to_own_thread(root, move |root| call_syncfs(&root, barrier.as_deref()))?;
    // The session ends when that thread has closed the mount.
    fuser::Session::from_fd(file_system, connection, SessionACL::All, Default::default())?.run()?;
    test.join().expect("the test does not panic")?
}
