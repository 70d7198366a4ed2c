//! Reads and corrects the size that the kernel has cached for a file.
//!
//! No notification lowers that size, and the mount cannot tell which of its replies the kernel has
//! discarded. But `statx` can, through the descriptor of a caller that waits for the mount.

use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use fuser::INodeNo;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, Statx, StatxFlags};
use varve_proto::Errno;

use crate::own_thread::run_on_own_thread;

/// Each attempt fails if a local write overtakes it.
pub(super) const MAX_REFRESH_ATTEMPT_COUNT: usize = 32;

/// An `O_PATH` descriptor of a file of this mount, opened through a descriptor of a caller.
///
/// A request does not identify the descriptor of its system call. The one that `find` selects may
/// belong to another thread of the caller's process, which may close it at any time.
#[derive(Clone)]
pub(crate) struct CallerDescriptor(Arc<OwnedFd>);

impl CallerDescriptor {
    /// Tries `descriptor_hint` first, and updates it. Returns `None` if the mount may not inspect
    /// the caller.
    pub(super) fn find(
        device: (u32, u32),
        number: INodeNo,
        thread_id: u32,
        descriptor_hint: &AtomicI32,
    ) -> Option<Self> {
        let open_descriptor = |descriptor: RawFd| {
            let path = format!("/proc/{thread_id}/fd/{descriptor}");
            let candidate = Self::open_link(device, number, path.as_ref())?;
            descriptor_hint.store(descriptor, Relaxed);
            Some(candidate)
        };
        open_descriptor(descriptor_hint.load(Relaxed)).or_else(|| {
            let mut entries = std::fs::read_dir(format!("/proc/{thread_id}/fd")).ok()?.flatten();
            entries.find_map(|entry| open_descriptor(entry.file_name().to_str()?.parse().ok()?))
        })
    }

    /// Returns `None` unless the link `path` in `/proc` refers to the inode `number` of `device`.
    pub(super) fn open_link(device: (u32, u32), number: INodeNo, path: &Path) -> Option<Self> {
        let file = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
        let candidate = Self(Arc::new(file));
        let status = candidate.read_status(AtFlags::STATX_DONT_SYNC)?;
        ((status.stx_dev_major, status.stx_dev_minor) == device && status.stx_ino == number.0)
            .then_some(candidate)
    }

    /// All calls use this path, because the table of `run_on_own_thread` lacks the descriptor.
    fn format_path(&self) -> String {
        format!("/proc/self/fd/{}", self.0.as_raw_fd())
    }

    fn read_status(&self, flags: AtFlags) -> Option<Statx> {
        rustix::fs::statx(CWD, self.format_path(), flags, StatxFlags::INO | StatxFlags::SIZE).ok()
    }

    /// Sends no request to any file system.
    pub(super) fn read_cached_size(&self) -> Option<u64> {
        Some(self.read_status(AtFlags::STATX_DONT_SYNC)?.stx_size)
    }

    /// Makes the kernel send a GETATTR. Call it within `run_on_own_thread`.
    pub(super) fn request_size(&self) -> Option<u64> {
        Some(self.read_status(AtFlags::STATX_FORCE_SYNC)?.stx_size)
    }

    /// Makes the kernel lock the inode and send a REMOVEXATTR. Call it within `run_on_own_thread`.
    pub(super) fn request_xattr_removal(&self) {
        // The kernel checks no permission for the `system` namespace.
        _ = rustix::fs::removexattr(self.format_path(), "system.varve.lock");
    }

    /// Makes the kernel request the attributes until its size is no older than `size`.
    /// Returns false if it discards every reply. The requests hold `guards` even if the future is dropped.
    pub(super) async fn refresh_size(
        self,
        size: u64,
        guards: impl Send + 'static,
    ) -> Result<bool, Errno> {
        let is_refreshed = move || {
            let current_size = self.request_size()?;
            Some(
                (size.min(current_size)..=size.max(current_size))
                    .contains(&self.read_cached_size()?),
            )
        };
        // The inner closure only borrows the descriptor, because its thread cannot close it.
        let task = tokio::task::spawn_blocking(move || {
            let _guards = guards;
            run_on_own_thread(|_| {
                (0..MAX_REFRESH_ATTEMPT_COUNT).any(|_| is_refreshed() != Some(false))
            })
        });
        task.await.ok().and_then(Result::ok).ok_or(Errno::EIO)
    }
}
