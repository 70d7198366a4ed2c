//! Notifications about one mount's pages and attributes.

use std::ops::Range;
use std::os::fd::RawFd;
use std::sync::OnceLock;

use fuser::{INodeNo, Notifier};
use varve_proto::Errno;

use crate::own_thread::run_with_descriptor;

const FUSE_NOTIFY_STORE: i32 = 4;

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

/// The notifier and its descriptor, which are set before the first request.
#[derive(Default)]
pub(crate) struct KernelNotifier(OnceLock<(Notifier, RawFd)>);

impl KernelNotifier {
    pub(crate) fn attach_mount(&self, notifier: Notifier, device: RawFd) {
        self.0.get_or_init(|| (notifier, device));
    }

    fn get_mount(&self) -> &(Notifier, RawFd) {
        self.0.get().expect("`attach_mount` precedes the first request")
    }

    /// Makes the kernel discard the attributes in the replies to its pending GETATTR and LOOKUP
    /// requests for `number`. It touches no page, so it does not block.
    pub(super) fn discard_pending_attributes(&self, number: INodeNo) {
        // This fails only if the kernel does not have the inode.
        _ = self.get_mount().0.inval_inode(number, -1, 0);
    }

    /// Raises the kernel's size of `number` to at least `size`, and then waits for a running READ of the
    /// last page. Unlike a reply, this is never discarded, and zeroes and drops no page.
    ///
    /// It announces a store of the last byte, whose address is null. The kernel raises its size first.
    pub(super) async fn raise_size(&self, number: INodeNo, size: u64) {
        let (device, Some(offset)) = (self.get_mount().1, size.checked_sub(1)) else { return };
        let send_notification = move |_| {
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
            unsafe { libc::writev(device, parts.as_ptr(), 2) }
        };
        _ = tokio::task::spawn_blocking(move || {
            run_with_descriptor(Some(device), send_notification)
        })
        .await;
    }

    /// Returns when the call that holds the lock of the file `number` has released it. The kernel takes
    /// the lock of an entry's parent before it finds that this is no directory.
    pub(super) async fn wait_for_inode_lock(&self, number: INodeNo) -> Result<(), Errno> {
        let (notifier, device) = self.get_mount().clone();
        let task = tokio::task::spawn_blocking(move || {
            run_with_descriptor(Some(device), |_| notifier.inval_entry(number, "x".as_ref()))
        });
        match task.await.map_err(|_| Errno::EIO)?.map_err(|_| Errno::EIO)? {
            Err(error) if !matches!(error.raw_os_error(), Some(libc::ENOTDIR | libc::ENOENT)) => {
                Err(Errno::EIO)
            }
            _ => Ok(()),
        }
    }

    /// Makes the kernel write back and drop the pages in `ranges`. It waits for running READs of them.
    pub(super) async fn invalidate_pages(
        &self,
        number: INodeNo,
        ranges: Vec<Range<u64>>,
    ) -> Result<(), Errno> {
        let (notifier, device) = self.get_mount().clone();
        let invalidate_range = move |range: &Range<u64>| {
            notifier.inval_inode(number, range.start as i64, (range.end - range.start) as i64)
        };
        // The thread must not keep the pipe of `ExitWatchdog` open.
        let task = tokio::task::spawn_blocking(move || {
            run_with_descriptor(Some(device), |_| ranges.iter().try_for_each(&invalidate_range))
        });
        task.await.ok().and_then(|result| result.flatten().ok()).ok_or(Errno::EIO)
    }
}
