//! `flock` and `fcntl` locks, which hold across nodes.

mod close_tracking;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use fuser::{FileHandle as HandleNumber, INodeNo, LockType};
use parking_lot::Mutex;
use tokio::sync::watch;
use varve_client::{Client, Error};
use varve_proto::{Errno, FileLock, LockClass, LockMode, LockRequest};

pub(crate) use self::close_tracking::track_close;
use crate::caller::Caller;
use crate::convert::convert_inode;
use crate::file::{OpenFile, OpenFiles};
use crate::own_thread::is_own_thread;
use crate::page_cache::WriteBackMode;
use crate::system_call::SystemCall;

/// The READs of a handle that fill pages. The kernel sends RELEASE, which ends the handle's own locks,
/// only after them, and `close` does not wait for a read-ahead.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct ReleaseDelay {
    /// Each READ that has started since the last `close` has a receiver.
    #[serde(skip)]
    page_reads: Mutex<watch::Sender<()>>,
    has_had_lock: AtomicBool,
}

impl ReleaseDelay {
    /// The READ runs until the result is dropped.
    pub(crate) fn begin_page_read(&self) -> watch::Receiver<()> {
        self.page_reads.lock().subscribe()
    }

    /// Delays a `close` until the running READs have ended, if the handle may own a lock.
    pub(crate) async fn wait_for_page_reads(&self) {
        if self.has_had_lock.load(Relaxed) {
            let page_reads = std::mem::take(&mut *self.page_reads.lock());
            page_reads.closed().await;
        }
    }
}

/// Gives `EIO` if the process of `caller`, or an ancestor, still relies on an exclusive lock that the node has
/// lost. It may open the locked file again, as `opened_inode`, which ends that.
pub(crate) fn check_lost_locks(
    client: &Client,
    caller: Caller,
    opened_inode: Option<INodeNo>,
) -> Result<(), Errno> {
    let locks = client.list_lost_locks();
    let is_refused = !locks.is_empty()
        && !is_own_thread(caller.thread_id)
        && locks.iter().all(|(inode, _)| Some(convert_inode(*inode)) != opened_inode)
        && caller
            .iterate_process_ids()
            .any(|id| locks.iter().any(|(_, holder_id)| *holder_id == id));
    if is_refused { Err(Errno::EIO) } else { Ok(()) }
}

pub(crate) fn convert_lock_type(lock_type: LockType) -> Option<LockMode> {
    match lock_type {
        LockType::Read => Some(LockMode::Shared),
        LockType::Write => Some(LockMode::Exclusive),
        LockType::Unlock => None,
    }
}

/// Makes `handle` the owner of `request`, and returns true, if the lock belongs to the open file.
/// Returns `None` if `/proc` hides that.
///
/// The kernel derives that owner from an address, which the next `open` can reuse before the RELEASE
/// of this one arrives. Handle numbers are never reused.
async fn assign_handle_owner(
    request: &mut LockRequest,
    handle: HandleNumber,
    thread_id: u32,
) -> Option<bool> {
    let is_owned_by_handle = request.class == LockClass::Flock
        || SystemCall::read_call(thread_id).await?.is_description_lock();
    if is_owned_by_handle {
        request.owner = handle.0;
    }
    Some(is_owned_by_handle)
}

/// Returns the first and last offset of a lock with `l_start` and `l_len`, from the end of a file of `size`.
fn compute_range(size: u64, (start, length): (i64, i64)) -> Result<(u64, u64), Errno> {
    let (origin, length) = (i128::from(size) + i128::from(start), i128::from(length));
    let (first, last) = match length {
        0 => (origin, i64::MAX.into()),
        1.. => (origin, origin + length - 1),
        _ => (origin + length, origin - 1),
    };
    let first = u64::try_from(first).map_err(|_| Errno::EINVAL)?;
    Ok((first, last.min(i64::MAX.into()) as u64))
}

impl OpenFile {
    /// The kernel resolves `SEEK_END` with its own size, which it cannot always lower before another node's
    /// truncation returns. This repeats that with the file's size.
    async fn correct_range(&self, request: &mut LockRequest, thread_id: u32) -> Result<(), Error> {
        let file = &self.reference.file;
        if request.class == LockClass::Range
            && file.has_had_excess_size()
            && let Some(call) = SystemCall::read_call(thread_id).await
            && let Some(range) = call.find_range_from_end().await
        {
            (request.start, request.end) = compute_range(file.fetch_size().await?, range)?;
        }
        Ok(())
    }
}

impl OpenFiles {
    pub(crate) async fn find_lock_conflict(
        &self,
        handle: HandleNumber,
        thread_id: u32,
        mut request: LockRequest,
    ) -> Result<Option<FileLock>, Error> {
        assign_handle_owner(&mut request, handle, thread_id).await;
        let open_file = self.handles.get_handle(handle)?;
        Box::pin(open_file.correct_range(&mut request, thread_id)).await?;
        open_file.file.find_lock_conflict(request).await
    }

    /// Locks or unlocks. With `interrupt`, waits until the lock is free or that completes.
    pub(crate) async fn set_lock(
        &self,
        handle: HandleNumber,
        thread_id: u32,
        mut request: LockRequest,
        interrupt: Option<impl Future<Output = ()> + Send>,
    ) -> Result<(), Error> {
        let open_file = self.handles.get_handle(handle)?;
        let may_belong_to_handle =
            assign_handle_owner(&mut request, handle, thread_id).await.unwrap_or(true);
        Box::pin(open_file.correct_range(&mut request, thread_id)).await?;
        if request.mode != Some(LockMode::Exclusive) {
            // After an unlock or a downgrade, the next holder needs the stores even if this node
            // dies. The change of the lock syncs them.
            open_file.reference.file.write_back_mappings(WriteBackMode::Sync).await?;
        }
        if request.mode.is_none() {
            return open_file.file.set_lock(request).await;
        }
        open_file.release_delay.has_had_lock.fetch_or(may_belong_to_handle, Relaxed);
        match interrupt {
            // Another thread can release the locks of an open file, so its wait proves no deadlock.
            Some(interrupt) if may_belong_to_handle => {
                open_file.file.wait_for_lock_without_detection(request, interrupt).await?
            }
            Some(interrupt) => open_file.file.wait_for_lock(request, interrupt).await?,
            None => open_file.file.set_lock(request).await?,
        }
        // Unlike reads, mappings and `splice` would otherwise not show what earlier holders wrote.
        open_file.reference.file.refresh_pages().await
    }
}
