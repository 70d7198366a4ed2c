//! Proof that the kernel has applied a reply whose size replaces even a later one.
//!
//! The caller of a SETATTR, LINK or CREATE applies the reply whenever it next runs. It has done so once
//! it sends another request, or once the file's lock has been free. It may keep that lock while it
//! waits for a READ, so the reply also has a marker, which the mount finds in the kernel's attributes.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use fuser::FileAttr;
use tokio::time::{sleep, timeout};
use varve_proto::Errno;

use super::OPTIONAL_REFRESH_TIMEOUT;
use super::cached_file::{CachedFile, FileState};

const MAX_CHANGE_THREAD_COUNT: usize = 1 << 16;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct PendingChange {
    pub(super) thread_id: u32,
    /// The nanoseconds of the reply's access time. A CREATE has none, and does not hold the file's lock.
    /// Its caller always continues with a permission check.
    pub(super) marker: Option<u32>,
}

impl PendingChange {
    /// Puts a marker in the `attributes` of a SETATTR or LINK reply, which no program sees.
    pub(super) fn mark_reply(thread_id: u32, attributes: &mut FileAttr) -> Self {
        let marker = (RandomState::new().hash_one(()) % 1_000_000_000) as u32;
        let seconds = attributes.atime.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        attributes.atime = SystemTime::UNIX_EPOCH + Duration::new(seconds.as_secs(), marker);
        Self { thread_id, marker: Some(marker) }
    }
}

impl super::MountContext {
    /// Lets the next change by `thread_id` prove its reply for the file `number`.
    pub(super) fn record_changed_file(&self, thread_id: u32, number: fuser::INodeNo) {
        let mut changed_files = self.changed_files.lock();
        if changed_files.len() >= MAX_CHANGE_THREAD_COUNT {
            changed_files.clear();
        }
        changed_files.insert(thread_id, number);
    }
}

impl CachedFile {
    pub(super) fn record_change_reply(&self, state: &mut FileState, change: PendingChange) {
        state.pending_change = Some(change);
        state.change_reply_count += 1;
        state.change_reply_size = None;
        self.context.record_changed_file(change.thread_id, self.number);
    }

    /// Waits until the kernel has applied the size in the latest such reply. No other reply may change
    /// the kernel's attributes before that, because it would replace the marker.
    ///
    /// Gives `EIO` if the mount cannot read the marker, and the file's lock stays taken.
    pub(super) async fn wait_for_change_reply(self: &Arc<Self>) -> Result<(), Errno> {
        let Some(change) = self.state.lock().pending_change else { return Ok(()) };
        let is_pending = || self.state.lock().pending_change == Some(change);
        let mut lock_wait = None;
        while is_pending() {
            if change.marker.is_none() {
                sleep(POLL_INTERVAL).await;
                continue;
            }
            let status = self.context.inode_directory.read_status(self.number, false).await?;
            if status.as_ref().is_some_and(|it| Some(it.access_nanoseconds) == change.marker) {
                // This takes the spin lock under which the kernel sets the time and then the size.
                self.discard_pending_attributes(&mut self.state.lock());
                self.state.lock().pending_change.take_if(|it| *it == change);
                break;
            }
            let lock_wait = lock_wait.get_or_insert_with(|| {
                let file = self.clone();
                tokio::spawn(async move {
                    if file.context.notifier.wait_for_inode_lock(file.number).await.is_ok() {
                        file.state.lock().pending_change.take_if(|it| *it == change);
                    }
                })
            });
            let duration = if status.is_some() { POLL_INTERVAL } else { OPTIONAL_REFRESH_TIMEOUT };
            let is_finished = timeout(duration, lock_wait).await.is_ok();
            if is_pending() && (is_finished || status.is_none()) {
                return Err(Errno::EIO);
            }
        }
        Ok(())
    }

    /// Precedes a reply with attributes, which the kernel may apply.
    pub(super) async fn protect_marker(self: &Arc<Self>) {
        if self.state.lock().pending_change.is_some_and(|it| it.marker.is_some())
            && !self.context.inode_directory.is_unreachable()
        {
            _ = Box::pin(self.wait_for_change_reply()).await;
        }
    }
}
