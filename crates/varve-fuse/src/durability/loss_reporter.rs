//! Makes the `syncfs` of each open file fail after a loss of buffered writes, on Linux 6.6 to 6.14.
//!
//! The barrier's error reaches only one caller there, but that of a page's write-back reaches the superblock.
//! So writes are buffered only while the WRITE of one mapped page is unanswered, which a kill fails. These kernels
//! write back from a copy of the page, so neither `munmap` nor `sync` waits for it.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;
use std::time::Duration;

use fuser::{FileAttr, FileType, INodeNo};
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags};
use rustix::process::{PidfdFlags, PidfdGetfdFlags, getpid, pidfd_getfd, pidfd_open};
use tokio::sync::{Notify, RwLock, RwLockReadGuard, watch};
use varve_proto::Errno;

use crate::attributes::create_internal_attributes;
use crate::block_mount::SyncTarget;
use crate::page_cache::{InodeDirectory, RequestLimit};

/// The files in the `InodeDirectory` whose WRITE stays unanswered, and whose WRITE fails.
const PENDING_NUMBER: INodeNo = INodeNo(RequestLimit::PROBE_NUMBER.0 - 1);
const FAILING_NUMBER: INodeNo = INodeNo(RequestLimit::PROBE_NUMBER.0 - 2);
/// The open file keeps the file system alive, so it is closed after this time without a write.
const IDLE_DURATION: Duration = Duration::from_secs(1);
/// A kernel with later changes of FUSE waits for the WRITE in `munmap`, and would also do so in `sync`.
const UNMAP_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum PendingWrite {
    #[default]
    Answered,
    Expected,
    Unanswered,
}

/// Asks the reporter's thread to fail a write-back, and gets the result.
type FailureRequest = mpsc::Sender<io::Result<()>>;

#[derive(Default)]
pub(crate) struct LossReporter {
    /// Each write that may be buffered holds this shared.
    is_armed: RwLock<bool>,
    has_recent_write: AtomicBool,
    write_signal: Notify,
    pending_write: watch::Sender<PendingWrite>,
    /// The thread closes its file when this is dropped.
    failure_requests: Mutex<Option<mpsc::Sender<FailureRequest>>>,
}

/// Opens the file `number`, and makes the kernel start the write-back of its page. Its close waits for that.
fn start_write_back(directory: &OwnedFd, number: INodeNo) -> io::Result<OwnedFd> {
    let flags = OFlags::RDWR | OFlags::CLOEXEC;
    let file = rustix::fs::openat(directory, number.0.to_string(), flags, Mode::empty())?;
    let null = std::ptr::null_mut();
    // SAFETY: the mapping is new, and only the kernel accesses it. Unlike a store, `getrandom` raises no `SIGBUS`.
    unsafe {
        let page = libc::mmap(null, 1, libc::PROT_WRITE, libc::MAP_SHARED, file.as_raw_fd(), 0);
        if page == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        let is_dirty = libc::syscall(libc::SYS_getrandom, page, 1, 0) == 1;
        let result = is_dirty.then_some(file).ok_or_else(io::Error::last_os_error);
        libc::munmap(page, 1);
        result
    }
}

/// Keeps the pending file open for as long as `requests` is, on a thread with its own descriptor table.
fn hold_pending_file(
    directory: &OwnedFd,
    barrier_connection: RawFd,
    start_result: &mpsc::Sender<io::Result<()>>,
    requests: mpsc::Receiver<FailureRequest>,
) -> io::Result<()> {
    let _file = start_write_back(directory, PENDING_NUMBER)?;
    // A killed thread closes its descriptors in ascending order, and the close of `_file` waits until its
    // WRITE has failed. So the barrier releases no waiting `syncfs` before the superblock has that error.
    let process = pidfd_open(getpid(), PidfdFlags::empty())?;
    let connection = pidfd_getfd(&process, barrier_connection, PidfdGetfdFlags::empty())?;
    let _connection = rustix::io::fcntl_dupfd_cloexec(connection, _file.as_raw_fd())?;
    _ = start_result.send(Ok(()));
    for result in requests {
        _ = result.send(start_write_back(directory, FAILING_NUMBER).map(drop));
    }
    Ok(())
}

async fn receive_result(result: mpsc::Receiver<io::Result<()>>) -> io::Result<()> {
    tokio::task::spawn_blocking(move || result.recv()).await?.map_err(io::Error::other)?
}

impl LossReporter {
    pub(crate) fn find_attributes(number: INodeNo) -> Option<FileAttr> {
        let attributes = || create_internal_attributes(number, FileType::RegularFile, 0o600);
        Self::has_file(number).then(|| FileAttr { size: 1, nlink: 1, ..attributes() })
    }

    pub(crate) fn has_file(number: INodeNo) -> bool {
        [PENDING_NUMBER, FAILING_NUMBER].contains(&number)
    }

    /// Returns `None` unless a write may be buffered until the result is dropped.
    pub(super) fn try_begin_write(&self) -> Option<RwLockReadGuard<'_, bool>> {
        if !self.has_recent_write.swap(true, Relaxed) {
            self.write_signal.notify_one();
        }
        self.is_armed.try_read().ok().filter(|is_armed| **is_armed)
    }

    /// Serves the WRITE of the file `number`.
    pub(crate) async fn write_page(&self, number: INodeNo) -> Result<(), Errno> {
        if number == FAILING_NUMBER {
            return Err(Errno::EIO);
        }
        self.pending_write.send_if_modified(|state| {
            let is_expected = *state == PendingWrite::Expected;
            if is_expected {
                *state = PendingWrite::Unanswered;
            }
            is_expected
        });
        self.wait_for_state(PendingWrite::Answered).await;
        Ok(())
    }

    async fn wait_for_state(&self, state: PendingWrite) {
        _ = self.pending_write.subscribe().wait_for(|it| *it == state).await;
    }

    /// Gives the superblock an error, unless no write has been buffered since the last flush.
    pub(super) async fn report_loss(&self) -> io::Result<()> {
        let (request, result) = mpsc::channel();
        let is_sent =
            self.failure_requests.lock().as_ref().is_some_and(|it| it.send(request).is_ok());
        if is_sent { receive_result(result).await } else { Ok(()) }
    }

    /// Permits buffering during each series of writes. Returns only if the kernel is unsuitable.
    pub(super) async fn run_reporter(
        &self,
        directory: &InodeDirectory,
        barrier_connection: RawFd,
        target: &dyn SyncTarget,
    ) {
        let mut is_suitable = true;
        while is_suitable {
            self.write_signal.notified().await;
            let ((start_sender, start), (requests, receiver)) = (mpsc::channel(), mpsc::channel());
            self.pending_write.send_replace(PendingWrite::Expected);
            let thread = directory.use_directory(move |directory| {
                let result =
                    hold_pending_file(directory, barrier_connection, &start_sender, receiver);
                _ = start_sender.send(result);
                Ok(())
            });
            let permit_buffering = async {
                let wait_for_start = async {
                    receive_result(start).await?;
                    self.wait_for_state(PendingWrite::Unanswered).await;
                    io::Result::Ok(())
                };
                match tokio::time::timeout(UNMAP_TIMEOUT, wait_for_start).await {
                    Ok(Ok(())) => self.buffer_until_idle(requests, target).await,
                    Ok(Err(error)) => tracing::debug!(%error, "cannot start a write-back"),
                    Err(_) => is_suitable = false,
                }
                self.pending_write.send_replace(PendingWrite::Answered);
            };
            _ = tokio::join!(thread, permit_buffering);
            self.has_recent_write.store(false, Relaxed);
        }
    }

    async fn buffer_until_idle(
        &self,
        requests: mpsc::Sender<FailureRequest>,
        target: &dyn SyncTarget,
    ) {
        *self.failure_requests.lock() = Some(requests);
        *self.is_armed.write().await = true;
        loop {
            tokio::time::sleep(IDLE_DURATION).await;
            if !self.has_recent_write.swap(false, Relaxed) {
                // This may last for an outage, during which other files' writes are still buffered.
                target.wait_for_durability().await;
                if !self.has_recent_write.load(Relaxed)
                    && let Ok(mut is_armed) = self.is_armed.try_write()
                {
                    *is_armed = false;
                    break;
                }
            }
        }
        target.wait_for_durability().await;
        *self.failure_requests.lock() = None;
    }
}
