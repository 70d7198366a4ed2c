//! A path walk by the mount's own thread that gives the kernel a directory's recorded attributes.
//!
//! It follows the kernel's dentries, even those that another node has renamed, and its replies repeat
//! what the mount has recorded. So it needs no server, takes no lock and moves no dentry.

use std::sync::Arc;

use fuser::INodeNo;
use futures::future::join_all;
use varve_client::Error;
use varve_proto::Errno;

use super::Relocator;
use crate::attributes::ReplyAttributes;
use crate::dentry_table::{DentryState, DentryTable};
use crate::inode_table::DentryKey;
use crate::own_thread::run_on_own_thread;

/// The dentries from the root to a directory.
pub(super) type CachedPath = Vec<(DentryKey, INodeNo)>;

/// Returns the position of `number`, if a path walk certainly finds its dentry there.
fn find_attached_key(dentries: &DentryTable, number: INodeNo) -> Option<&DentryKey> {
    let dentry = dentries.find_dentry(number)?;
    let is_attached = dentry.state == DentryState::Attached
        && dentry.pending_threads.is_empty()
        && dentries.find_number(&dentry.key) == Some(number);
    is_attached.then_some(&dentry.key)
}

impl Relocator {
    /// Returns true once the kernel has the attributes that are recorded for the directory `number`,
    /// or later ones, and will discard the replies to all earlier GETATTR and LOOKUP requests for it.
    /// Returns false if no path from the mount point leads the mount's user there.
    pub(crate) async fn send_recorded_attributes(self: &Arc<Self>, number: INodeNo) -> bool {
        let ancestors = self.list_ancestors(number);
        join_all(ancestors.iter().map(|&it| self.wait_for_pending_replies(it))).await;
        let Some(path) = self.find_cached_path(number) else { return false };
        let relocator = self.clone();
        let walk_twice = move |thread_id| {
            let names = Vec::from_iter(path.iter().map(|(key, _)| key.name.clone()));
            relocator.cached_walks.lock().insert(thread_id, path);
            // Either the first reply is applied, or one that overtakes it. Both make the kernel
            // discard all earlier requests' replies, so only a current one can overtake the second.
            let result = (0..2).try_for_each(|_| relocator.mount_point.request_attributes(&names));
            relocator.cached_walks.lock().remove(&thread_id);
            result
        };
        let task = tokio::task::spawn_blocking(|| run_on_own_thread(walk_twice));
        matches!(task.await, Ok(Ok(Ok(()))))
    }

    fn list_ancestors(&self, number: INodeNo) -> Vec<INodeNo> {
        self.inodes.lock().dentries.list_ancestors(number).collect()
    }

    fn find_cached_path(&self, number: INodeNo) -> Option<CachedPath> {
        let dentries = &self.inodes.lock().dentries;
        let find_step = |number| Some((find_attached_key(dentries, number)?.clone(), number));
        let mut path: CachedPath =
            dentries.list_ancestors(number).map(find_step).collect::<Option<_>>()?;
        path.reverse();
        (path.first().map_or(number, |(key, _)| key.parent) == INodeNo::ROOT).then_some(path)
    }

    /// Serves a LOOKUP of a walk along `path`. Every kernel keeps its dentry after `ENOMEM`.
    pub(super) fn repeat_entry(
        &self,
        path: &CachedPath,
        key: &DentryKey,
    ) -> Result<ReplyAttributes, Error> {
        let mut inodes = self.inodes.lock();
        let number = inodes.dentries.find_number(key).filter(|&number| {
            find_attached_key(&inodes.dentries, number) == Some(key)
                && path.iter().any(|step| step.1 == number && step.0 == *key)
        });
        let number = number.ok_or(Errno::ENOMEM)?;
        let attributes = inodes.repeat_lookup(number).ok_or(Errno::ENOMEM)?;
        Ok(ReplyAttributes::from(attributes).with_number(number))
    }
}
