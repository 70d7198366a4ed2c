//! Reads and corrects the size that the kernel has cached for a file.
//!
//! No notification lowers that size, and the mount cannot tell which of its replies the kernel has
//! discarded. But `statx` can, through the descriptor of a caller that waits for the mount.

use std::os::fd::RawFd;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use fuser::INodeNo;
use rustix::fs::{AtFlags, CWD, StatxFlags};
use varve_proto::Errno;

use crate::own_thread::run_on_own_thread;

/// Each attempt fails if a local write overtakes it.
pub(super) const MAX_REFRESH_ATTEMPT_COUNT: usize = 32;

/// A caller's descriptor of one file of this mount.
#[derive(Clone, Copy)]
pub(crate) struct CallerDescriptor {
    device: (u32, u32),
    number: INodeNo,
    thread_id: u32,
    descriptor: RawFd,
}

impl CallerDescriptor {
    /// Tries `descriptor_hint` first, and updates it. Returns `None` if the mount may not inspect
    /// the caller.
    pub(super) fn find(
        device: (u32, u32),
        number: INodeNo,
        thread_id: u32,
        descriptor_hint: &AtomicI32,
    ) -> Option<Self> {
        let check_descriptor = |descriptor| {
            let candidate = Self { device, number, thread_id, descriptor };
            candidate.read_cached_size().map(|_| candidate)
        };
        check_descriptor(descriptor_hint.load(Relaxed)).or_else(|| {
            let mut entries = std::fs::read_dir(format!("/proc/{thread_id}/fd")).ok()?.flatten();
            let found = entries
                .find_map(|entry| check_descriptor(entry.file_name().to_str()?.parse().ok()?))?;
            descriptor_hint.store(found.descriptor, Relaxed);
            Some(found)
        })
    }

    /// Sends no request to any file system.
    pub(super) fn read_cached_size(self) -> Option<u64> {
        self.read_size(AtFlags::STATX_DONT_SYNC)
    }

    /// Makes the kernel send a GETATTR. Call it within `run_on_own_thread`.
    pub(super) fn request_size(self) -> Option<u64> {
        self.read_size(AtFlags::STATX_FORCE_SYNC)
    }

    fn read_size(self, flags: AtFlags) -> Option<u64> {
        let path = format!("/proc/{}/fd/{}", self.thread_id, self.descriptor);
        let status =
            rustix::fs::statx(CWD, path, flags, StatxFlags::INO | StatxFlags::SIZE).ok()?;
        let device = (status.stx_dev_major, status.stx_dev_minor);
        (device == self.device && status.stx_ino == self.number.0).then_some(status.stx_size)
    }

    /// Makes the kernel request the attributes until its size is no older than `size`.
    pub(super) async fn refresh_size(self, size: u64) -> Result<(), Errno> {
        let is_refreshed = move || {
            let current_size = self.request_size()?;
            Some(
                (size.min(current_size)..=size.max(current_size))
                    .contains(&self.read_cached_size()?),
            )
        };
        let refresh =
            move |_| (0..MAX_REFRESH_ATTEMPT_COUNT).any(|_| is_refreshed() != Some(false));
        let task = tokio::task::spawn_blocking(move || run_on_own_thread(refresh));
        if !task.await.map_err(|_| Errno::EIO)?.unwrap_or(false) {
            tracing::debug!(number = self.number.0, size, "cannot refresh the kernel's file size");
        }
        Ok(())
    }
}
