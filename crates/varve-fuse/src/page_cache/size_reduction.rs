//! Lowers the kernel's size of a file that local calls may be changing.
//!
//! A reply with a lower size makes the kernel zero the end of the last page. A cached write copies
//! its bytes into that page and unlocks it before the mount receives them, so they would be zeroed.
//! Also, the kernel discards every size during a truncation or an extending write. The inode's lock
//! excludes both cases.

use std::sync::Arc;
use std::time::Duration;

use varve_client::Error;

use super::cached_file::{CachedFile, HandleCaller, STAT_DELAY_TIMEOUT};
use super::inode_lock::InodeGuard;
use super::kernel_size::CallerDescriptor;

/// After this long without a running change, the caller itself is taken to hold the inode's lock.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);
const SYSTEM_CALL_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_SYSTEM_CALL_POLL_COUNT: usize = 1000;

pub(super) struct SizeReduction<'a> {
    pub(super) file: &'a Arc<CachedFile>,
    /// The thread that waits for the reply.
    pub(super) thread_id: u32,
    /// The size in that reply.
    pub(super) size: u64,
}

impl SizeReduction<'_> {
    /// Precedes the reply to a LOOKUP, or to a GETATTR without a handle.
    pub(super) async fn prepare_reply(self) {
        let descriptor = match self.find_descriptor(self.thread_id) {
            None => self.find_writer_descriptor().await,
            descriptor => descriptor,
        };
        // The mount cannot lock the inode. A `stat` still returns the attributes of the reply.
        let Some(descriptor) = descriptor else { return self.file.discard_pending_attributes() };
        if descriptor.read_cached_size() > Some(self.size) {
            _ = tokio::time::timeout(STAT_DELAY_TIMEOUT, self.reduce_size(&descriptor)).await;
        }
        if let Some(kernel_size) = descriptor.read_cached_size() {
            self.file.state.lock().reset_maximum_size(kernel_size);
        }
    }

    /// Gives the kernel a size that is no older than `self.size`, and makes it discard the reply.
    pub(super) async fn reduce_size(&self, descriptor: &CallerDescriptor) -> Result<(), Error> {
        let Self { file, thread_id, size } = *self;
        file.discard_pending_attributes();
        let has_cached_writer = file.state.lock().may_have_dirty_pages();
        if !has_cached_writer && file.refresh_size(descriptor, size, None).await? {
            return Ok(());
        }
        let mut inode_guard = None;
        // `lseek` holds the lock during its request.
        if !is_in_lseek(thread_id).await {
            // The kernel's size may be that of a later local write.
            let kernel_size = descriptor.read_cached_size().unwrap_or(u64::MAX);
            if (size..=file.read_attributes().await?.size).contains(&kernel_size) {
                return Ok(());
            }
            inode_guard = self.lock_inode(descriptor).await;
        }
        let _change = inode_guard.as_ref().map(|_| file.begin_change());
        if !file.refresh_size(descriptor, size, inode_guard.clone()).await? {
            tracing::debug!(number = file.number.0, size, "cannot refresh the kernel's file size");
        }
        Ok(())
    }

    async fn lock_inode(&self, descriptor: &CallerDescriptor) -> Option<InodeGuard> {
        // A reader's `descriptor` may be below a read-only mount.
        let descriptor = self.find_writer_descriptor().await.unwrap_or_else(|| descriptor.clone());
        let mut acquisition = std::pin::pin!(self.file.inode_lock.acquire_guard(descriptor));
        let is_changing = || self.file.get_change_start_time().is_some();
        loop {
            let was_changing = is_changing();
            match tokio::time::timeout(LOCK_TIMEOUT, &mut acquisition).await {
                Ok(guard) => return guard,
                Err(_) if was_changing || is_changing() => {}
                Err(_) => return None,
            }
        }
    }

    async fn find_writer_descriptor(&self) -> Option<CallerDescriptor> {
        let file = self.file;
        let opener_thread_id = file.state.lock().writer_thread_id?;
        let descriptor = self.find_descriptor(opener_thread_id);
        if descriptor.is_some() || !file.state.lock().may_have_dirty_pages() {
            return descriptor;
        }
        file.writer_search.find_descriptor(file.notifier.get_device(), file.number).await
    }

    fn find_descriptor(&self, thread_id: u32) -> Option<CallerDescriptor> {
        let descriptor_hint = &self.file.descriptor_hint;
        self.file.find_descriptor(HandleCaller { thread_id, descriptor_hint })
    }
}

/// Returns false if the mount may not inspect `thread_id`.
async fn is_in_lseek(thread_id: u32) -> bool {
    for _ in 0..MAX_SYSTEM_CALL_POLL_COUNT {
        let Ok(call) = std::fs::read_to_string(format!("/proc/{thread_id}/syscall")) else { break };
        // The call is readable once the thread sleeps.
        if !call.starts_with("running") {
            return call.starts_with(&format!("{} ", libc::SYS_lseek));
        }
        tokio::time::sleep(SYSTEM_CALL_POLL_INTERVAL).await;
    }
    false
}
