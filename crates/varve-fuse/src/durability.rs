//! When writes become durable, and what `sync`, `syncfs` and the unmount wait for.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use varve_client::Error;
use varve_proto::Errno;

use crate::block_mount::{BlockMount, ErrorScope, SyncBarrier, SyncTarget};
use crate::file_system::FileSystem;
use crate::page_cache::WriteBackMode;
use crate::system_call::SystemCall;

const FLUSH_RETRY_DELAY: Duration = Duration::from_millis(500);
/// Bound on the wait of `umount` for buffered writes. No signal ends that wait, and it delays every
/// `sync` on the node. The process keeps the writes afterwards.
const UNMOUNT_FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

/// The mount's option for the buffering of writes.
#[derive(Clone, Copy)]
pub(crate) enum Buffering {
    Never,
    /// Only if each open file's `syncfs` fails after their loss.
    Default,
    Requested,
}

/// Writes are buffered only while `sync` and `syncfs` wait for them.
pub(crate) struct Durability {
    allows_buffering: bool,
    receives_sync: AtomicBool,
    barrier: Option<Arc<SyncBarrier>>,
}

impl Durability {
    pub(crate) fn new(block_mount: Option<&BlockMount>, buffering: Buffering) -> Self {
        let loses_errors = block_mount.is_some_and(|it| it.error_scope == ErrorScope::FirstCaller);
        let allows_buffering = match buffering {
            Buffering::Default if loses_errors => {
                tracing::warn!(
                    "this kernel would report lost writes to only one `syncfs` call, so each write \
                     waits for its disks: see --buffer-writes"
                );
                false
            }
            Buffering::Default | Buffering::Requested => true,
            Buffering::Never => false,
        };
        Self {
            allows_buffering,
            receives_sync: block_mount.is_some().into(),
            barrier: block_mount.and_then(|mount| mount.barrier.clone()),
        }
    }

    /// Notes that the kernel has promised to send SYNCFS.
    pub(crate) fn record_syncfs_capability(&self) {
        self.receives_sync.store(true, Relaxed);
    }

    /// Returns whether `sync` and `syncfs` wait for this mount.
    pub(crate) fn receives_sync(&self) -> bool {
        self.receives_sync.load(Relaxed)
    }

    /// If this is false, each write is durable before its reply.
    pub(crate) fn buffers_writes(&self) -> bool {
        self.receives_sync() && self.allows_buffering
    }

    /// Makes the next `sync` or `syncfs` reach the mount. Call this after a write has been buffered or
    /// a page has been read for a writable mapping, and before the reply.
    pub(crate) fn require_sync(&self) -> Result<(), Errno> {
        self.barrier.as_ref().map_or(Ok(()), |barrier| barrier.arm()).map_err(|error| {
            tracing::error!(%error, "cannot write to the loop device: writes are no longer buffered");
            self.receives_sync.store(false, Relaxed);
            Errno::EIO
        })
    }
}

impl FileSystem {
    pub(crate) fn attach_barrier(&'static self) {
        self.files.durability.barrier.as_ref().inspect(|barrier| barrier.set_target(self));
    }

    /// Commits all stores to mappings and all buffered writes. After an error, they stay buffered.
    async fn flush_all_files(&self) -> Result<(), Error> {
        // The kernel's own write-back of a FUSE file system may start only after its `sync_fs`.
        let files = self.files.page_cache.list_open_files();
        let write_backs = files.iter().map(|file| file.write_back_mappings(WriteBackMode::Sync));
        let write_back_results = join_all(write_backs).await;
        self.client.sync_all_files().await?;
        Ok(write_back_results.into_iter().collect::<Result<(), _>>()?)
    }

    /// Fails if buffered writes were discarded, and either no `syncfs` has reported that, or a handle
    /// that is still open has not. `is_reported` says that a caller will get the result.
    fn check_discarded_writes(&self, is_reported: bool) -> Result<(), Error> {
        self.client.check_discarded_writes(is_reported)?;
        let handles = &self.files.handles;
        let numbers = handles.list_numbers().into_iter();
        let mut open_files = numbers.filter_map(|number| handles.get_handle(number).ok());
        open_files.try_for_each(|open_file| open_file.file.check_discarded_writes())
    }

    /// Serves the SYNCFS of `thread_id`. With a barrier, that call then waits for the barrier.
    pub(crate) async fn sync_all_files(&self, thread_id: u32) -> Result<(), Error> {
        if self.files.durability.barrier.is_some() {
            return Ok(());
        }
        self.flush_all_files().await?;
        if self.check_discarded_writes(false).is_ok() {
            return Ok(());
        }
        // `sync` has no result, so it leaves the error for `syncfs`.
        let call = SystemCall::read_call(thread_id).await;
        self.check_discarded_writes(!call.is_some_and(|call| call.is_global_sync()))
    }

    /// Precedes the end of the session. The last `umount` of a `fuseblk` mount waits for it.
    pub(crate) async fn flush_before_unmount(&self) {
        _ = tokio::time::timeout(UNMOUNT_FLUSH_TIMEOUT, self.client.sync_all_files()).await;
        if let Some(barrier) = self.files.durability.barrier.clone() {
            _ = tokio::task::spawn_blocking(move || barrier.shut_down()).await;
        }
    }
}

impl SyncTarget for FileSystem {
    fn has_writable_mapping(&self) -> bool {
        self.files.page_cache.context.has_mapped_file()
    }

    /// The kernel gives a block device's error to only one of the waiting callers. So this does not
    /// fail for a timeout or a full disk, but waits for as long as the mount has the writes.
    fn wait_for_durability(&self) -> BoxFuture<'_, bool> {
        Box::pin(async {
            while let Err(error) = self.flush_all_files().await {
                tracing::debug!(%error, "a sync waits for unsynced writes");
                tokio::time::sleep(FLUSH_RETRY_DELAY).await;
            }
            self.check_discarded_writes(true).is_ok()
        })
    }
}
