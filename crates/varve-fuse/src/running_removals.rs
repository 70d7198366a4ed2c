//! The files whose link count the kernel is about to decrement.
//!
//! The kernel decrements its cached count after the reply to an UNLINK or RENAME. If another reply
//! has already included that removal, the count becomes too low, and at 0 the kernel fails `link`
//! with `ENOENT`. It discards a reply that a decrement has overtaken, so such replies wait for it.

use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::watch;
use varve_proto::InodeId;

use crate::call_stack::wait_for_return;

/// A removal that takes longer waits for a server that the reply does not need.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(1);
/// Records in one generation.
const GENERATION_CAPACITY: usize = 1 << 10;

#[derive(Clone)]
struct Removal {
    thread_id: u32,
    /// Closes when the servers have answered.
    completion: watch::Receiver<()>,
}

/// The latest removal of each file, in two generations. The inode's lock orders its removals.
#[derive(Default)]
pub(crate) struct RunningRemovals(Mutex<[FxHashMap<InodeId, Removal>; 2]>);

impl RunningRemovals {
    /// Notes that `thread_id` removes a link to `inode`, until the result is dropped.
    pub(crate) fn begin_removal(&self, inode: InodeId, thread_id: u32) -> watch::Sender<()> {
        let (sender, completion) = watch::channel(());
        let [current, previous] = &mut *self.0.lock();
        if current.len() >= GENERATION_CAPACITY {
            *previous = std::mem::take(current);
        }
        previous.remove(&inode);
        current.insert(inode, Removal { thread_id, completion });
        sender
    }

    /// Call this after reading the attributes of `inode` for a reply to `thread_id`.
    pub(crate) async fn wait_for_decrement(&self, inode: InodeId, thread_id: u32) {
        let removal = self.0.lock().iter().find_map(|removals| removals.get(&inode).cloned());
        let Some(mut removal) = removal else { return };
        if removal.thread_id != thread_id || thread_id == 0 {
            if tokio::time::timeout(REMOVAL_TIMEOUT, removal.completion.changed()).await.is_err() {
                return;
            }
            wait_for_return(removal.thread_id, &["fuse_unlink", "fuse_rename"]).await;
        }
        for removals in &mut *self.0.lock() {
            if removals
                .get(&inode)
                .is_some_and(|it| it.completion.same_channel(&removal.completion))
            {
                removals.remove(&inode);
            }
        }
    }
}
