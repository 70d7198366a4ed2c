//! When writes become durable, and what `sync`, `syncfs` and the unmount wait for.

mod crash_table;
mod loss_reporter;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fuser::Version;
use futures::future::{BoxFuture, join_all};
use varve_client::Error;
use varve_proto::Errno;

pub(crate) use self::crash_table::{CrashTable, Predecessor, inherit_table};
pub(crate) use self::loss_reporter::LossReporter;
use crate::block_mount::{BlockMount, ErrorScope, SyncBarrier, SyncTarget};
use crate::file_system::FileSystem;
use crate::page_cache::WriteBackMode;
use crate::system_call::SystemCall;

const FLUSH_RETRY_DELAY: Duration = Duration::from_millis(500);
/// Bound on the wait of `umount` for buffered writes. No signal ends that wait, and it delays every
/// `sync` on the node. The process keeps the writes afterwards.
const UNMOUNT_FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

/// That of Linux 6.15, whose request timeouts could end the WRITE of a `LossReporter`. From 6.16, `sync` waits for it.
const FIRST_ABI_WITHOUT_LOSS_REPORTER: Version = Version(7, 43);

/// The mount's option for the buffering of writes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Buffering {
    Never,
    /// Only if each open file's `syncfs` fails after their loss.
    Default,
    Requested,
}

/// Writes are buffered only while `sync` and `syncfs` wait for them.
pub(crate) struct Durability {
    buffering: Buffering,
    /// The barrier's error reaches only one caller.
    loses_errors: bool,
    pub(crate) loss_reporter: OnceLock<LossReporter>,
    /// Held from the check that consumes a loss until the kernel has it.
    loss_check: tokio::sync::Mutex<()>,
    receives_sync: AtomicBool,
    barrier: Option<Arc<SyncBarrier>>,
}

impl Durability {
    pub(crate) fn new(block_mount: Option<&BlockMount>, buffering: Buffering) -> Self {
        Self {
            buffering,
            loses_errors: block_mount.is_some_and(|it| it.error_scope == ErrorScope::FirstCaller),
            loss_reporter: OnceLock::new(),
            loss_check: Default::default(),
            receives_sync: block_mount.is_some().into(),
            barrier: block_mount.and_then(|mount| mount.barrier.clone()),
        }
    }

    /// Follows the INIT of a kernel with the protocol version `abi`.
    pub(crate) fn record_kernel_abi(&self, abi: Version) {
        if !self.loses_errors || self.buffering == Buffering::Never {
            return;
        }
        if abi < FIRST_ABI_WITHOUT_LOSS_REPORTER {
            self.loss_reporter.get_or_init(LossReporter::default);
        } else {
            self.warn_of_durable_writes();
        }
    }

    fn warn_of_durable_writes(&self) {
        if self.buffering == Buffering::Default {
            tracing::warn!(
                "this kernel would report lost writes to only one `syncfs` call, so each write \
                 waits for its disks: see --buffer-writes"
            );
        }
    }

    pub(crate) fn has_barrier(&self) -> bool {
        self.barrier.is_some()
    }

    /// Notes that the kernel has promised to send SYNCFS.
    pub(crate) fn record_syncfs_capability(&self) {
        self.receives_sync.store(true, Relaxed);
    }

    /// Returns whether `sync` and `syncfs` wait for this mount.
    pub(crate) fn receives_sync(&self) -> bool {
        self.receives_sync.load(Relaxed)
    }

    /// Returns `None` if a write must be durable before its reply. It may be buffered until the result is dropped.
    pub(crate) fn try_begin_buffering(&self) -> Option<impl Send + use<'_>> {
        let guard = self.loss_reporter.get().and_then(LossReporter::try_begin_write);
        let is_permitted = match self.buffering {
            Buffering::Never => false,
            Buffering::Default => !self.loses_errors || guard.is_some(),
            Buffering::Requested => true,
        };
        (is_permitted && self.receives_sync()).then_some(guard)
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

    /// Runs the `LossReporter`, if the kernel needs one.
    pub(crate) async fn run_loss_reporter(&self) {
        let durability = &self.files.durability;
        if let (Some(reporter), Some(barrier)) =
            (durability.loss_reporter.get(), &durability.barrier)
        {
            let directory = &self.files.page_cache.context.inode_directory;
            reporter.run_reporter(directory, barrier.get_connection(), self).await;
            durability.warn_of_durable_writes();
        }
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
            let _check = self.files.durability.loss_check.lock().await;
            let is_durable = self.check_discarded_writes(true).is_ok();
            while let Some(reporter) =
                self.files.durability.loss_reporter.get().filter(|_| !is_durable)
                && let Err(error) = reporter.report_loss().await
            {
                tracing::warn!(%error, "cannot report discarded writes to the kernel");
                tokio::time::sleep(FLUSH_RETRY_DELAY).await;
            }
            is_durable
        })
    }
}
