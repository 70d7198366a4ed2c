//! Lets the kernel use the entries of frequently walked directories without a LOOKUP.
//!
//! It caches no attributes, so a GETATTR of the parent precedes each use of an entry, in the same
//! system call. That request is the *guard*: its reply waits until each entry that the kernel may have
//! in that directory is verified or has expired. See journal/mount-kernel-caching.md.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use fuser::INodeNo;
use futures::future::join_all;
use varve_proto::{DirectoryHandle, Permissions};

use super::Namespace;
use crate::call_stack::is_parent_revalidation;
use crate::caller::Caller;
use crate::dentry_table::CachedPosition;
use crate::entry_timeout::get_reply_timeout;
use crate::inode_table::DentryKey;
use crate::relocation::run_with_access;

impl Namespace {
    /// For a kernel that looks up the target of each rename, whatever it has cached.
    pub(crate) fn enable_entry_timeouts(&self) {
        self.gives_entry_timeouts.store(true, Relaxed);
    }

    /// Precedes a LOOKUP that may find the cached directory `number`. Only a component in the middle
    /// of a path gets a timeout, because the caller's next request then shows when that has started.
    pub(super) fn may_cache_entry(&self, caller: Caller, number: INodeNo) -> bool {
        self.gives_entry_timeouts.load(Relaxed)
            && self.inodes.lock().dentries.count_revalidation(number)
            && is_parent_revalidation(caller.thread_id)
    }

    /// Returns the timeout for the reply to a LOOKUP that has found the directory `number`, and that
    /// must be sent next. A guard that precedes the check of the lease has verified an earlier instant.
    pub(crate) fn start_entry_timeout(&self, caller: Caller, number: INodeNo) -> Duration {
        let start_timeout = |key: DentryKey| {
            let position =
                self.inodes.lock().dentries.start_timeout(number, &key, caller.thread_id)?;
            if !self
                .get_directory(key.parent)
                .is_ok_and(|it| self.has_leased_position(it, &position))
            {
                position.timeout.cancel_reply(caller.thread_id);
                return None;
            }
            self.with_record(caller, |record| record.unconfirmed_timeouts.push(position.timeout));
            Some(get_reply_timeout())
        };
        let key = self.with_record(caller, |record| record.cacheable_key.take());
        key.and_then(start_timeout).unwrap_or_default()
    }

    /// Notes a reply to `caller` after which the kernel no longer has the dentry that is at `key`.
    pub(super) fn end_cached_entry(&self, caller: Caller, key: &DentryKey) {
        let removal = self.inodes.lock().dentries.end_position(key, caller.thread_id);
        self.with_record(caller, |record| record.unconfirmed_timeouts.extend(removal));
    }

    /// Precedes the reply to a GETATTR of the directory `number`. Returns whether any of its entries
    /// has ever had a timeout.
    pub(super) async fn guard_cached_entries(
        &self,
        number: INodeNo,
        directory: DirectoryHandle,
    ) -> bool {
        let positions = self.inodes.lock().dentries.begin_guard(number);
        let Some(mut positions) = positions else { return false };
        positions.retain(|position| !self.has_leased_position(directory, position));
        if !positions.is_empty() {
            let wait_for_position = async |position: &CachedPosition| {
                tokio::select! {
                    biased;
                    true = self.verify_position(directory, position) => {}
                    () = self.wait_for_position_end(number, position) => {}
                }
            };
            Box::pin(join_all(positions.iter().map(wait_for_position))).await;
        }
        true
    }

    /// The kernel checks a directory's owner without a request, in `chmod` and for the sticky bit.
    fn has_permissions(&self, number: INodeNo, permissions: Option<Permissions>) -> bool {
        permissions.is_some_and(|it| self.inodes.lock().has_applied_permissions(number, it))
    }

    fn has_leased_position(&self, parent: DirectoryHandle, position: &CachedPosition) -> bool {
        let node = self.get_node(position.number);
        self.client.find_cached_entry(parent, &position.name).is_some_and(|it| it.0 == Some(node))
            && self.has_permissions(position.number, self.client.find_cached_permissions(node))
    }

    async fn verify_position(&self, parent: DirectoryHandle, position: &CachedPosition) -> bool {
        let node = self.get_node(position.number);
        let look_up_name = |client: varve_client::Client| async move {
            client.lookup_at(parent, position.name.clone()).await
        };
        run_with_access(&self.client, parent, look_up_name).await == Ok(node)
            && self
                .has_permissions(position.number, self.client.get_permissions_of(node).await.ok())
    }

    /// A local rename or removal may end `position` during the wait.
    async fn wait_for_position_end(&self, parent: INodeNo, position: &CachedPosition) {
        let find_position = || self.inodes.lock().dentries.find_position(parent, position);
        while let Some(position) = find_position() {
            position.removal.unwrap_or(position.timeout).poll_threads().await;
        }
    }
}
