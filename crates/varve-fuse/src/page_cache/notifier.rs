//! Notifications about one mount's pages and attributes.

use std::ops::Range;
use std::os::fd::RawFd;
use std::sync::OnceLock;

use fuser::{INodeNo, Notifier};
use varve_proto::Errno;

use crate::own_thread::run_with_descriptor;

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
