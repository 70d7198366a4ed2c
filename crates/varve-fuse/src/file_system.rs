//! The parts of a mount, and the operations that need several of them.

use std::sync::Arc;
use std::time::Duration;

use fuser::{FileAttr, FileHandle as HandleNumber, FileType, INodeNo};
use varve_client::{Client, Error};
use varve_proto::{AttributeChanges, Attributes, Errno, FileKind, MonotonicTime, Node, ShardSet};
use varve_proxy::ProxyServer;

use crate::attributes::ReplyAttributes;
use crate::call_stack::{CallClassifier, KernelLock, StackClassifier, is_link_source_lookup};
use crate::caller::Caller;
use crate::directory::OpenDirectories;
use crate::file::OpenFiles;
use crate::inode_table::DentryKey;
use crate::namespace::Namespace;
use crate::outage::OutageMonitor;
use crate::page_cache::WriteBackMode;
use crate::reply::Opened;

/// A change or sync of a file that has run for this long is taken to wait for an unreachable node.
const STALLED_CHANGE_DURATION: Duration = Duration::from_secs(1);
const CHANGE_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The parts of a mount. Each owns its state, and none refers to another.
pub(crate) struct FileSystem {
    pub(crate) client: Client,
    pub(crate) proxy_server: Arc<ProxyServer>,
    pub(crate) classifier: Arc<StackClassifier>,
    pub(crate) namespace: Namespace,
    pub(crate) directories: OpenDirectories,
    pub(crate) files: OpenFiles,
    /// `None` with an explicit timeout, which applies to all calls alike.
    pub(crate) outage_monitor: Option<Arc<OutageMonitor>>,
}

impl FileSystem {
    /// Returns `operation` on the inode `number`, which times out if `get_lock` blocks other shards.
    pub(crate) fn limit_wait<F: Future, L: Fn() -> KernelLock>(
        &'static self,
        call_label: u32,
        number: INodeNo,
        get_lock: L,
        operation: F,
    ) -> impl Future<Output = F::Output> + use<F, L> {
        let Self { client, namespace, outage_monitor, .. } = self;
        let get_guarded_shards = move || match (get_lock(), namespace.get_directory(number)) {
            (KernelLock::Rename, _) => Some(ShardSet::from_count(client.get_shard_count())),
            (KernelLock::Inode, directory) => {
                Some(directory.map_or(ShardSet::EMPTY, |it| it.shards))
            }
            (KernelLock::None, _) => None,
        };
        async move {
            let Some(monitor) = outage_monitor else { return operation.await };
            tokio::select! {
                biased;
                output = operation => output,
                never = monitor.watch_request(call_label, get_guarded_shards) => match never {},
            }
        }
    }

    /// A rename, link or unlink locks its directories and then its file. If a stalled change holds that
    /// lock, the caller gets an alias of the file, which has a lock of its own.
    pub(crate) async fn look_up_entry(
        &self,
        caller: Caller,
        key: DentryKey,
    ) -> Result<ReplyAttributes, Error> {
        let reply = self.namespace.look_up_entry(caller, key.clone()).await?;
        let find_change_time =
            || self.files.page_cache.find_open_file(reply.ino)?.get_change_start_time();
        if reply.kind == FileType::RegularFile
            && let Some(start_time) = find_change_time()
        {
            // The stack is readable once the thread sleeps.
            <dyn CallClassifier>::wait_for_call(&*self.classifier, caller.thread_id).await;
            let lock =
                self.classifier.find_kernel_lock(caller.thread_id).unwrap_or(KernelLock::None);
            let locks_file = lock != KernelLock::None || is_link_source_lookup(caller.thread_id);
            while locks_file && find_change_time() == Some(start_time) {
                if start_time.elapsed() >= STALLED_CHANGE_DURATION {
                    return Ok(self.namespace.register_alias(key, reply));
                }
                tokio::time::sleep(CHANGE_POLL_INTERVAL).await;
            }
        }
        Ok(reply)
    }

    /// Returns the reply to a CREATE or TMPFILE that started at `start_time`. No `await` may follow.
    pub(crate) fn register_creation(
        &self,
        caller: Caller,
        (attributes, opened): (Attributes, Opened),
        start_time: MonotonicTime,
    ) -> Result<(FileAttr, Opened), Error> {
        let attributes = *self.namespace.register_creation(caller, attributes, start_time);
        self.files
            .handles
            .get_handle(opened.handle)?
            .reference
            .file
            .record_create_reply(&attributes);
        Ok((attributes, opened))
    }

    /// Serves the GETXATTR of an access control list. See `namespace/acl_cache.rs`.
    pub(crate) async fn read_acl(
        &self,
        caller: Caller,
        number: INodeNo,
        name: Vec<u8>,
    ) -> Result<Vec<u8>, Error> {
        let Self { classifier, namespace, files, .. } = self;
        let acl = namespace.read_acl(caller, number, name).await?;
        let is_checking = async || {
            let call = <dyn CallClassifier>::wait_for_call(&**classifier, caller.thread_id);
            call.await.is_permission_check()
        };
        // With the reference, the file counts as open. That would slow each open by another user.
        if matches!(namespace.get_file(number), Ok(file) if file.kind == FileKind::Regular)
            && files.page_cache.find_open_file(number).is_none()
            && !is_checking().await
        {
            let _reference = files.page_cache.add_reference(number);
            files.page_cache.discard_kernel_acl(number);
        }
        Ok(acl)
    }

    pub(crate) async fn set_attributes(
        &self,
        caller: Caller,
        number: INodeNo,
        changes: AttributeChanges,
    ) -> Result<ReplyAttributes, Error> {
        let file = self.files.page_cache.find_open_file(number);
        let _change = file.as_ref().map(|file| file.begin_change());
        if let Some(file) = &file
            && (changes.mode.is_some() || changes.modify_time.is_some())
        {
            // A later write-back would clear the new setuid bit or replace the new time.
            file.write_back_mappings(WriteBackMode::SyncRange).await?;
        }
        self.namespace.set_attributes(caller, number, changes).await
    }

    /// `is_unprivileged` says that the caller lacks `CAP_FSETID`.
    pub(crate) async fn truncate_file(
        &self,
        caller: Caller,
        (number, handle): (INodeNo, Option<HandleNumber>),
        size: u64,
        is_unprivileged: bool,
    ) -> Result<FileAttr, Error> {
        let Self { client, namespace, files, .. } = self;
        let reference = files.page_cache.add_reference(number);
        let _change = reference.file.begin_truncation().await?;
        // `O_TRUNC` also comes with a read-only handle.
        let mut opening_client = None;
        if let Some(handle) = handle
            && !files.handles.get_handle(handle)?.is_read_only
        {
            files.truncate_file(handle, size, caller, is_unprivileged).await?;
        } else {
            let file = namespace.get_file(number)?;
            let client = caller.create_client(client)?;
            let truncate = || client.truncate_file(file, size);
            namespace.change_found_inode(caller, &client, Node::File(file), truncate).await?;
            opening_client = Some(client);
        }
        let read_attributes = async {
            let attributes = namespace.read_changed_attributes(caller, number).await?;
            let attributes = match client.complete_attributes(attributes).await {
                Err(error) if error == Errno::ESTALE => attributes,
                result => result.map_err(|_| Errno::EIO)?,
            };
            Ok(*ReplyAttributes::from(attributes))
        };
        reference.file.finish_truncation(caller.thread_id, opening_client, read_attributes).await
    }
}
