//! Keeps the kernel from caching the access control lists that another node can change.
//!
//! A path walk discards the kernel's copy, but `fgetxattr` would return it without a request. An attribute
//! notification discards it too, and the kernel does not cache the reply to a GETXATTR that such a
//! notification has overlapped. So the mount sends one at each open, and before each such reply for an open inode.
//! For other inodes it precedes only the replies that have a list, so a walk without lists sends none.

use std::collections::hash_map::Entry;

use fuser::INodeNo;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use varve_proto::InodeId;

use super::Namespace;

/// The count of handles of each open directory.
#[derive(Default)]
pub(super) struct DirectoryHandleCounts(Mutex<FxHashMap<InodeId, usize>>);

/// Counts one handle until it is dropped.
pub(super) struct CountedHandle(&'static DirectoryHandleCounts, InodeId);

impl DirectoryHandleCounts {
    pub(super) fn add_handle(&'static self, inode: InodeId) -> CountedHandle {
        *self.0.lock().entry(inode).or_default() += 1;
        CountedHandle(self, inode)
    }

    pub(super) fn has_handle(&self, inode: InodeId) -> bool {
        self.0.lock().contains_key(&inode)
    }
}

impl Drop for CountedHandle {
    fn drop(&mut self) {
        if let Entry::Occupied(mut count) = self.0.0.lock().entry(self.1) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}

impl Namespace {
    /// Sends the notification for `number`, which is no regular file. That also makes the kernel discard the pending
    /// replies with attributes, which is harmless only while no refresh of its permissions is pending.
    /// `may_wait` must be false for the mount's own walks, because a refresh waits for them.
    pub(super) async fn discard_kernel_acls(&self, number: INodeNo, mut may_wait: bool) {
        loop {
            let refresh = {
                let inodes = self.inodes.lock();
                let Some(refresh) = inodes.find_pending_refresh(number).filter(|_| may_wait) else {
                    self.notifier.get().map(|notifier| notifier.inval_inode(number, -1, 0));
                    return;
                };
                refresh
            };
            may_wait = Box::pin(self.complete_refresh(number, &refresh)).await;
        }
    }
}
