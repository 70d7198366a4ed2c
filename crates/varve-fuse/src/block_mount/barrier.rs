//! Makes `sync` and `syncfs` wait for the mount's flush on kernels that send no SYNCFS.
//!
//! Both calls write the dirty pages of a file system's block device back, and wait for that. Here the
//! device is a loop device whose file this process serves. The barrier is *armed* while the device has
//! a dirty page whose WRITE has not arrived, and the reply to that WRITE waits for the flush.

use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Context;
use fuser::{
    FileHandle, FileType, Filesystem, FopenFlags, INodeNo, LockOwner, OpenFlags, ReplyAttr,
    ReplyData, ReplyEmpty, ReplyOpen, ReplyWrite, Request, SessionACL, WriteFlags,
};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::fs::{Dev, OFlags};
use rustix::io::Errno;
use rustix::param::page_size;
use tokio::runtime::Handle;
use tokio::sync::watch;

use super::detached_mount::{DetachedMount, open_root};
use super::loop_device::attach_file;
use crate::attributes::create_internal_attributes;
use crate::own_thread::move_to_own_thread;

/// Pages 1 and 2 alternate, because the one whose WRITE is waiting may be locked. The loop device
/// sends one WRITE at a time, and no folio of a device of this size can hold both pages.
const PAGE_COUNT: usize = 3;
/// The duration of the flush in the start-up test. A `syncfs` that does not wait returns before it.
const TEST_FLUSH_DURATION: Duration = Duration::from_millis(30);

/// What a [`SyncBarrier`] protects.
pub(crate) trait SyncTarget: Sync {
    /// Returns whether pages may become dirty without a request.
    fn has_writable_mapping(&self) -> bool;

    /// Waits until all earlier writes are durable. Returns false if some were discarded.
    fn wait_for_durability(&self) -> BoxFuture<'_, bool>;
}

/// The thread that has the loop device open. The close of a block device may wait for its WRITE, so
/// that descriptor must not be in the table whose release ends the connection of a killed process.
struct DeviceThread {
    page_indexes: Sender<usize>,
    write_results: Receiver<Result<(), Errno>>,
    handle: JoinHandle<std::io::Result<()>>,
}

#[derive(Default)]
struct BarrierState {
    is_armed: bool,
    /// The page that was made dirty last.
    page_index: usize,
    /// `None` after the shutdown.
    device_thread: Option<DeviceThread>,
}

impl BarrierState {
    fn arm(&mut self) -> Result<(), Errno> {
        let Some(thread) = self.device_thread.as_ref().filter(|_| !self.is_armed) else {
            return Ok(());
        };
        let page_index = self.page_index % 2 + 1;
        _ = thread.page_indexes.send(page_index);
        thread.write_results.recv().unwrap_or(Err(Errno::IO))?;
        (self.is_armed, self.page_index) = (true, page_index);
        Ok(())
    }
}

pub(crate) struct SyncBarrier {
    /// The `/dev/fuse` of the loop device's file.
    connection: OwnedFd,
    state: Mutex<BarrierState>,
    /// Absent during the start-up test.
    target: OnceLock<&'static dyn SyncTarget>,
    has_passed_test: AtomicBool,
    /// The next flush of the start-up test fails.
    is_test_failing: AtomicBool,
    is_shut_down: watch::Sender<bool>,
}

fn open_loop_device(root: OwnedFd) -> anyhow::Result<(OwnedFd, Dev)> {
    let file = open_root(&root, OFlags::RDWR).context("cannot open the barrier's file")?;
    // Older kernels give the device the cached size, which is 0 before a `stat`.
    rustix::fs::fstat(&file)?;
    attach_file(file.as_fd(), OFlags::RDWR)
}

fn write_pages(device: OwnedFd, page_indexes: Receiver<usize>, results: Sender<Result<(), Errno>>) {
    let zeros = vec![0; PAGE_COUNT * page_size()];
    for page_index in page_indexes {
        // With all pages cached, a scan of the block devices does not queue behind a waiting WRITE.
        _ = rustix::io::pread(&device, &mut zeros.clone(), 0);
        let offset = (page_index * page_size()) as u64;
        _ = results.send(rustix::io::pwrite(&device, &zeros[..page_size()], offset).map(drop));
    }
    // Otherwise the unmount may write the page after this process has ended, and log an I/O error.
    _ = rustix::fs::fdatasync(device);
}

impl SyncBarrier {
    /// Returns the barrier and its device number. Its flushes run on the current runtime.
    pub(super) fn start() -> anyhow::Result<(Arc<Self>, Dev)> {
        let DetachedMount { connection, root } = DetachedMount::create_file()?;
        let barrier = Arc::new(Self {
            connection: connection.try_clone()?,
            state: Mutex::default(),
            target: OnceLock::new(),
            has_passed_test: false.into(),
            is_test_failing: false.into(),
            is_shut_down: watch::Sender::default(),
        });
        let file = BackingFile { barrier: barrier.clone(), runtime: Handle::current() };
        let session =
            fuser::Session::from_fd(file, connection, SessionACL::All, Default::default())?;
        std::thread::spawn(|| session.run());
        let (device_sender, device_receiver) = channel();
        let (page_indexes, index_receiver) = channel();
        let (result_sender, write_results) = channel();
        let handle = move_to_own_thread(root, move |root| match open_loop_device(root) {
            Ok((descriptor, device)) => {
                _ = device_sender.send(Ok(device));
                write_pages(descriptor, index_receiver, result_sender);
            }
            Err(error) => _ = device_sender.send(Err(error)),
        })?;
        let device = device_receiver.recv()??;
        barrier.state.lock().device_thread =
            Some(DeviceThread { page_indexes, write_results, handle });
        Ok((barrier, device))
    }

    /// A killed mount's waiting `syncfs` calls return when the last copy of this descriptor is closed.
    pub(crate) fn get_connection(&self) -> RawFd {
        self.connection.as_raw_fd()
    }

    pub(crate) fn set_target(&self, target: &'static dyn SyncTarget) {
        self.target.get_or_init(|| target);
    }

    /// Makes each later `sync` and `syncfs` wait for the writes that are buffered now.
    pub(crate) fn arm(&self) -> Result<(), Errno> {
        self.state.lock().arm()
    }

    pub(super) fn has_passed_test(&self) -> bool {
        self.has_passed_test.load(SeqCst)
    }

    pub(super) fn fail_next_test_flush(&self) {
        self.is_test_failing.store(true, SeqCst);
    }

    /// Ends all waits and closes the device. The file system must have no user left.
    pub(crate) fn shut_down(&self) {
        self.is_shut_down.send_replace(true);
        let thread = self.state.lock().device_thread.take();
        if let Some(DeviceThread { page_indexes, handle, .. }) = thread {
            drop(page_indexes);
            _ = handle.join();
        }
    }

    /// Notes the WRITE of the page `page_index`, before its flush starts.
    fn begin_write(&self, page_index: usize) -> Result<(), Errno> {
        let mut state = self.state.lock();
        state.is_armed &= state.page_index != page_index;
        drop(state);
        match self.target.get() {
            Some(target) if target.has_writable_mapping() => self.arm(),
            _ => Ok(()),
        }
    }

    /// Returns false if the waiting `syncfs` must fail.
    async fn flush_target(&self) -> bool {
        let Some(target) = self.target.get() else {
            if self.is_test_failing.swap(false, SeqCst) {
                return false;
            }
            tokio::time::sleep(TEST_FLUSH_DURATION).await;
            self.has_passed_test.store(true, SeqCst);
            return true;
        };
        let mut shutdown = self.is_shut_down.subscribe();
        tokio::select! {
            biased;
            _ = shutdown.wait_for(|is_shut_down| *is_shut_down) => true,
            is_durable = target.wait_for_durability() => is_durable,
        }
    }
}

/// The file of the loop device. It reads as zeros.
struct BackingFile {
    barrier: Arc<SyncBarrier>,
    runtime: Handle,
}

// The signatures are fuser's.
#[rustfmt::skip]
impl Filesystem for BackingFile {
    fn getattr(&self, _: &Request, number: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let mut attributes = create_internal_attributes(number, FileType::RegularFile, 0o600);
        attributes.size = (PAGE_COUNT * page_size()) as u64;
        // The timeout lets `losetup` list the device while this process is stopped.
        reply.attr(&Duration::from_secs(u32::MAX.into()), &attributes);
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn read(
        &self, _: &Request, _: INodeNo, _: FileHandle, _: u64, length: u32, _: OpenFlags,
        _: Option<LockOwner>, reply: ReplyData,
    ) {
        reply.data(&vec![0; length as usize]);
    }

    fn write(
        &self, _: &Request, _: INodeNo, _: FileHandle, offset: u64, data: &[u8], _: WriteFlags,
        _: OpenFlags, _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        let (barrier, byte_count) = (self.barrier.clone(), data.len() as u32);
        let begin_result = barrier.begin_write(offset as usize / page_size());
        self.runtime.spawn(async move {
            if barrier.flush_target().await && begin_result.is_ok() {
                return reply.written(byte_count);
            }
            // The next call must ask again.
            _ = barrier.arm();
            reply.error(fuser::Errno::EIO);
        });
    }

    fn flush(&self, _: &Request, _: INodeNo, _: FileHandle, _: LockOwner, reply: ReplyEmpty) {
        reply.ok();
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }
}
