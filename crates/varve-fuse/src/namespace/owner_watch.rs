//! Keeps the kernel's owner of an open directory current, which `fchmod` checks without a request.
//!
//! A `chown` returns when the directory's subscribers have given their kernels the new owner. A
//! subscription is a logged record, and most directories are closed at once. So a pinned lease delays
//! any `chown` at first, and the mount subscribes only if one is waiting or the directory stays open.

use std::time::Duration;

use fuser::INodeNo;
use futures::future::join_all;
use tokio::sync::oneshot;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};
use varve_client::{Error, PermissionPin};
use varve_proto::{DirectoryHandle, Errno, InodeId, Node};

use super::Namespace;
use super::acl_cache::CountedHandle;
use crate::attributes::read_directory_permissions;
use crate::convert::convert_inode;

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Lasts as long as a directory's handle.
pub(crate) struct OwnerWatch {
    task: AbortHandle,
    _handle: CountedHandle,
}

impl Drop for OwnerWatch {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Namespace {
    /// Precedes the reply to an OPENDIR of `number`. It waits for an unreachable owner shard for at
    /// most a lease term, because the other stripes can be read without it.
    pub(crate) async fn watch_owner(
        &'static self,
        client: &varve_client::Client,
        number: INodeNo,
    ) -> Result<Option<OwnerWatch>, Error> {
        let directory = self.get_directory(number)?;
        let pin = match client.pin_permissions(directory).await {
            Err(error) if error == Errno::ENOENT => return Ok(None),
            result => result?,
        };
        let permissions = pin.as_ref().map(|pin| pin.permissions);
        let (sender, subscription) = oneshot::channel();
        let watch = self.start_watch(directory, pin, sender);
        if let Some(permissions) = permissions {
            if !self.inodes.lock().has_applied_permissions(number, permissions) {
                Box::pin(self.refresh_number(number)).await;
            }
        } else if !client.get_unreachable_shards().contains(directory.inode.get_owner_shard()) {
            _ = timeout(client.get_config().lease_term, subscription).await;
        }
        if client.get_config().has_kernel_acls {
            self.discard_kernel_acls(number, true).await;
        }
        Ok(Some(watch))
    }

    /// For a directory that was open before a restart.
    pub(crate) fn restore_watch(&'static self, directory: DirectoryHandle) -> OwnerWatch {
        self.start_watch(directory, None, oneshot::channel().0)
    }

    fn start_watch(
        &'static self,
        directory: DirectoryHandle,
        pin: Option<PermissionPin>,
        completion: oneshot::Sender<()>,
    ) -> OwnerWatch {
        let task = tokio::spawn(self.keep_subscription(directory, pin, completion)).abort_handle();
        OwnerWatch { task, _handle: self.directory_handles.add_handle(directory.inode) }
    }

    /// Drops `completion` once the subscription is complete.
    async fn keep_subscription(
        &self,
        directory: DirectoryHandle,
        mut pin: Option<PermissionPin>,
        completion: oneshot::Sender<()>,
    ) {
        let lease_term = self.client.get_config().lease_term;
        if let Some(pin) = &mut pin {
            _ = timeout(lease_term / 10, pin.wait_for_revocation()).await;
        }
        let mut subscribe = Box::pin(async {
            loop {
                match self.client.subscribe_to_file(directory.inode).await {
                    Ok(subscription) => return subscription,
                    Err(_) => sleep(RETRY_DELAY).await,
                }
            }
        });
        // After this time, the pin would delay only other changes.
        let result = timeout(lease_term, &mut subscribe).await;
        drop(pin);
        let _subscription = match result {
            Ok(subscription) => subscription,
            Err(_) => subscribe.await,
        };
        Box::pin(self.refresh_directory(directory.inode)).await;
        drop(completion);
        std::future::pending().await
    }

    /// Gives the kernel the current permissions of `inode`, if it has that as a directory.
    pub(crate) async fn refresh_directory(&self, inode: InodeId) {
        let mut numbers = self.inodes.lock().dentries.list_numbers(inode).to_vec();
        numbers.extend((inode == InodeId::ROOT).then(|| convert_inode(inode)));
        join_all(numbers.into_iter().map(|number| self.refresh_number(number))).await;
    }

    async fn refresh_number(&self, number: INodeNo) {
        let Node::Directory(directory) = self.get_node(number) else { return };
        let last_known = self.inodes.lock().find_attributes(number);
        let read = || read_directory_permissions(&self.client, directory, last_known);
        while self.read_and_record(number, read).await.is_err_and(|error| error.is_retryable()) {
            sleep(RETRY_DELAY).await;
        }
        let pending_refresh = self.inodes.lock().find_pending_refresh(number);
        if let Some(refresh) = pending_refresh {
            self.complete_refresh(number, &refresh).await;
        }
    }
}
