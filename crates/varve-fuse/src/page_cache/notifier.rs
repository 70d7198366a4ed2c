//! Notifications about one mount's pages and attributes.

use std::sync::OnceLock;

use fuser::{INodeNo, Notifier};
use varve_proto::Errno;

/// Its values are set before the first request.
#[derive(Default)]
pub(crate) struct KernelNotifier(OnceLock<(Notifier, (u32, u32))>);

impl KernelNotifier {
    pub(crate) fn attach_mount(&self, notifier: Notifier, device: (u32, u32)) {
        self.0.get_or_init(|| (notifier, device));
    }

    fn get_mount(&self) -> &(Notifier, (u32, u32)) {
        self.0.get().expect("`attach_mount` precedes the first request")
    }

    pub(super) fn get_device(&self) -> (u32, u32) {
        self.get_mount().1
    }

    /// Makes the kernel discard the attributes in the replies to its pending GETATTR and LOOKUP
    /// requests for `number`. It touches no page, so it does not block.
    pub(super) fn discard_pending_attributes(&self, number: INodeNo) {
        // This fails only if the kernel does not have the inode.
        _ = self.get_mount().0.inval_inode(number, -1, 0);
    }

    /// `send` continues if the future is dropped, so it must own the locks that it needs.
    pub(super) async fn send_notifications<T: Send + 'static>(
        &self,
        send: impl FnOnce(Notifier) -> std::io::Result<T> + Send + 'static,
    ) -> Result<T, Errno> {
        let notifier = self.get_mount().0.clone();
        // The kernel waits for reads in flight and writes dirty pages, which this process serves.
        let result = tokio::task::spawn_blocking(move || send(notifier)).await;
        result.ok().and_then(Result::ok).ok_or(Errno::EIO)
    }
}
