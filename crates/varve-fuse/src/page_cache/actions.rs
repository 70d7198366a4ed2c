//! Performs the state machine's actions on the kernel and on the cluster.

use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::Acquire;
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Waker};
use std::time::Duration;

use rustix::fs::SeekFrom;
use varve_client::{Error, File, OpenOptions};
use varve_proto::{Errno, InodeId};

use super::cached_file::{CachedFile, FileState};
use super::inode_directory::OPEN_FLAGS;
use super::inode_state::{Action, Sequence};
use crate::own_thread::{get_thread_id, is_blocked_in};
use crate::thread_state::ThreadState;

const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(1);

impl CachedFile {
    pub(super) fn start_action(self: &Arc<Self>, action: Action) {
        self.start_task(self.clone().perform_action(action));
    }

    /// Runs `task` on this thread until it waits, and then on the runtime.
    pub(super) fn start_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        let mut task = Box::pin(task);
        let runtime = &self.context.runtime;
        let _runtime_context = runtime.enter();
        // A lease may answer at once.
        if task.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            runtime.spawn(task);
        }
    }

    fn end_kernel_action(self: &Arc<Self>, record: impl FnOnce(&mut FileState)) {
        self.update(|state| {
            state.running_action_count -= 1;
            record(state);
        });
    }

    async fn perform_action(self: Arc<Self>, action: Action) {
        let (number, context) = (self.number, &*self.context);
        match action {
            Action::DiscardReplies | Action::ReleaseLease => {
                unreachable!("`update` performs {action:?}")
            }
            Action::FetchAttributes => {
                let result = Box::pin(self.fetch_status()).await.map_err(|it| it.to_data_errno());
                self.update(|state| state.inode.record_attributes(result));
            }
            Action::InvalidatePages { id, ranges, is_verified } => {
                let is_complete = self.invalidate_pages(ranges, is_verified).await == Ok(true);
                self.end_kernel_action(|state| state.inode.record_invalidation(id, is_complete));
            }
            Action::WaitForReaders => {
                self.wait_for_readers().await;
                self.end_kernel_action(|state| state.inode.record_reader_wait());
            }
            Action::RaiseSize { id, size } => {
                let result = context.notifier.raise_size(number, size).await;
                self.end_kernel_action(|state| state.inode.record_raise(id, result));
            }
            Action::RequestAttributes { id } => {
                let result = context.inode_directory.read_status(number, Some(id)).await;
                self.end_kernel_action(|state| state.inode.record_statx(id, result));
            }
            Action::ReadStatus { id, writer } => {
                let is_sent =
                    |sequence: Sequence| self.sent_write_sequence.load(Acquire) >= sequence;
                // Without pages, the rest of a write takes far less than a clock tick.
                let has_progressed = match writer.filter(|(_, sequence)| is_sent(*sequence)) {
                    Some((thread_id, _)) => {
                        Box::pin(ThreadState::wait_for_progress(thread_id)).await
                    }
                    None => false,
                };
                let result = context.inode_directory.read_status(number, None).await;
                self.end_kernel_action(|state| {
                    state.inode.record_status(id, result, has_progressed)
                });
            }
            Action::WaitForLock { id } => {
                while context.notifier.wait_for_inode_lock(number).await.is_err() {
                    tokio::time::sleep(super::REFRESH_INTERVAL).await;
                }
                self.end_kernel_action(|state| state.inode.record_lock_wait(id));
            }
            Action::HoldLock => {
                let is_successful = self.request_lock().await;
                self.end_kernel_action(|state| state.inode.record_lock_hold(is_successful));
            }
            Action::AcquireLease => {
                if let Err(error) = Box::pin(self.acquire_lease()).await {
                    self.update(|state| state.inode.record_lease(Err(error.to_data_errno())));
                }
            }
            Action::PublishLease { id } => {
                let result = Box::pin(context.client.publish_change(InodeId(number.0))).await;
                let result = result.map_err(|error| error.to_data_errno());
                self.update(|state| state.inode.record_publication(id, result));
            }
        }
    }

    /// Makes an `lseek`, whose GETATTR holds the file's lock and gives `EBADF`. Returns false if it cannot.
    async fn request_lock(self: &Arc<Self>) -> bool {
        let thread_id = Arc::new(OnceLock::new());
        let shared_thread_id = thread_id.clone();
        let seek_to_end = move |file: &OwnedFd| {
            shared_thread_id.get_or_init(get_thread_id);
            Ok(rustix::fs::seek(file, SeekFrom::End(0)) == Err(rustix::io::Errno::BADF))
        };
        let report_queuing = async {
            while !thread_id.get().is_some_and(|id| is_blocked_in(*id, libc::SYS_lseek)) {
                tokio::time::sleep(LOCK_POLL_INTERVAL).await;
            }
            self.update(|state| state.inode.record_queued_hold());
            std::future::pending().await
        };
        tokio::select! {
            result = self.context.inode_directory.use_file(self.number, OPEN_FLAGS, seek_to_end) => result == Ok(Some(true)),
            never = report_queuing => never,
        }
    }

    /// Returns false if a page has stayed.
    async fn invalidate_pages(
        &self,
        ranges: Vec<Range<u64>>,
        is_verified: bool,
    ) -> Result<bool, Errno> {
        self.context.notifier.invalidate_pages(self.number, ranges.clone()).await?;
        Ok(!is_verified || !self.has_remaining_pages(ranges).await?)
    }

    async fn acquire_lease(self: &Arc<Self>) -> Result<(), Error> {
        let (file, client) = {
            let state = self.state.lock();
            (
                state.writable_files.iter().rev().find_map(Weak::upgrade),
                state.truncating_client.clone(),
            )
        };
        let (lease, own_file) = match file {
            Some(file) => (file.acquire_page_lease().await?, None),
            None => {
                let options = OpenOptions { read: false, write: true, ..OpenOptions::READ };
                let file: File =
                    client.ok_or(Errno::EBADF)?.open_file(self.get_handle(), options).await?;
                (file.acquire_page_lease().await?, Some(Arc::new(file)))
            }
        };
        let recall = lease.wait_for_recall();
        let id = self.update(|state| {
            let is_recalled = lease.is_recalled();
            state.lease = Some((Arc::new(lease), own_file));
            let id = state.inode.record_lease(Ok(()));
            if is_recalled {
                state.inode.record_recall(id);
            }
            id
        });
        self.watch_recall(recall, id);
        Ok(())
    }

    pub(super) fn watch_recall(
        self: &Arc<Self>,
        recall: impl Future<Output = ()> + Send + 'static,
        id: Sequence,
    ) {
        let file = Arc::downgrade(self);
        self.context.runtime.spawn(async move {
            recall.await;
            file.upgrade().map(|file| file.update(|state| state.inode.record_recall(id)))
        });
    }
}
