//! Notifications about one mount's pages and attributes.

use std::future::pending;
use std::io;
use std::ops::Range;
use std::os::fd::RawFd;
use std::sync::OnceLock;
use std::time::Duration;

use fuser::{INodeNo, Notifier};
use varve_proto::Errno;

use crate::own_thread::{CallPermit, OwnThreadPool, is_blocked_in};

const FUSE_NOTIFY_STORE: i32 = 4;
const BLOCKED_RAISE_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// `fuse_out_header` and `fuse_notify_store_out`.
#[repr(C)]
#[derive(Default)]
struct StoreNotification {
    message_bytes: u32,
    code: i32,
    request_id: u64,
    number: u64,
    offset: u64,
    data_bytes: u32,
    padding: u32,
}

struct Connection {
    notifier: Notifier,
    device: RawFd,
    /// For the notifications that may block. They must not keep the pipe of `ExitWatchdog` open.
    threads: OwnThreadPool,
}

/// Its connection is set before the first request.
#[derive(Default)]
pub(crate) struct KernelNotifier(OnceLock<Connection>);

/// Announces a store of the byte at `offset`, whose address is null. The kernel raises its size first.
fn announce_store(device: RawFd, number: INodeNo, offset: u64) {
    let mut header = StoreNotification {
        message_bytes: size_of::<StoreNotification>() as u32 + 1,
        code: FUSE_NOTIFY_STORE,
        number: number.0,
        offset,
        data_bytes: 1,
        ..Default::default()
    };
    let parts = [
        libc::iovec { iov_base: (&raw mut header).cast(), iov_len: size_of_val(&header) },
        libc::iovec { iov_base: std::ptr::null_mut(), iov_len: 1 },
    ];
    // SAFETY: the kernel only reads `parts`, and gives `EFAULT` for the second.
    unsafe { libc::writev(device, parts.as_ptr(), 2) };
}

impl KernelNotifier {
    pub(crate) fn attach_mount(&self, notifier: Notifier, device: RawFd) {
        self.0.get_or_init(|| Connection { notifier, device, threads: OwnThreadPool::new(device) });
    }

    fn get_connection(&self) -> &Connection {
        self.0.get().expect("`attach_mount` precedes the first request")
    }

    /// Like [`OwnThreadPool::run_call`], with a [`CallPermit`].
    async fn run_call<F: Future<Output = ()>>(
        &self,
        call: impl FnOnce() -> io::Result<()> + Send + 'static,
        detach: impl FnOnce(u32) -> F,
    ) -> Result<(), Errno> {
        let permit = &mut CallPermit::acquire_permit().await;
        let watch_call = async |thread_id| {
            tokio::select! {
                () = detach(thread_id) => {}
                never = permit.release_if_blocked(move || Some(thread_id)) => match never {},
            }
        };
        self.get_connection().threads.run_call(call, watch_call).await.map_err(|_| Errno::EIO)
    }

    async fn send_notification(
        &self,
        send: impl FnOnce(&Notifier) -> io::Result<()> + Send + 'static,
    ) -> Result<(), Errno> {
        let notifier = self.get_connection().notifier.clone();
        self.run_call(move || send(&notifier), |_| pending()).await
    }

    /// Makes the kernel discard the attributes in the replies to its pending GETATTR and LOOKUP
    /// requests for `number`. It touches no page, so it does not block.
    pub(super) fn discard_pending_attributes(&self, number: INodeNo) {
        // This fails only if the kernel does not have the inode.
        _ = self.get_connection().notifier.inval_inode(number, -1, 0);
    }

    /// Raises the kernel's size of `number` to at least `size`, which must not be 0. Unlike a reply, this is
    /// never discarded, and zeroes and drops no page.
    ///
    /// The notification then waits for a running READ of the last page. It sleeps nowhere else.
    pub(super) async fn raise_size(&self, number: INodeNo, size: u64) -> Result<(), Errno> {
        let device = self.get_connection().device;
        let announce = move || {
            announce_store(device, number, size - 1);
            Ok(())
        };
        let wait_until_blocked = async |thread_id| loop {
            tokio::time::sleep(BLOCKED_RAISE_POLL_INTERVAL).await;
            if is_blocked_in(thread_id, libc::SYS_writev) {
                return;
            }
        };
        self.run_call(announce, wait_until_blocked).await
    }

    /// Returns when the call that holds the lock of the file `number` has released it. The kernel takes
    /// the lock of an entry's parent before it finds that this is no directory.
    pub(super) async fn wait_for_inode_lock(&self, number: INodeNo) -> Result<(), Errno> {
        self.send_notification(move |notifier| match notifier.inval_entry(number, "x".as_ref()) {
            Err(error) if matches!(error.raw_os_error(), Some(libc::ENOTDIR | libc::ENOENT)) => {
                Ok(())
            }
            result => result,
        })
        .await
    }

    /// Makes the kernel write back and drop the pages in `ranges`. It waits for running READs of them.
    pub(super) async fn invalidate_pages(
        &self,
        number: INodeNo,
        ranges: Vec<Range<u64>>,
    ) -> Result<(), Errno> {
        self.send_notification(move |notifier| {
            ranges.into_iter().try_for_each(|range| {
                // A length of 0 has no end.
                let length = i64::try_from(range.end).map_or(0, |end| end - range.start as i64);
                notifier.inval_inode(number, range.start as i64, length)
            })
        })
        .await
    }
}
