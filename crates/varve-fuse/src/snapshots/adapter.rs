//! The kernel's requests that read a snapshot.
//!
//! `ENOSYS` would disable a request for the whole mount, so this answers all that the live adapter does.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::time::Duration;

use fuser::{
    FileAttr, FileHandle as HandleNumber, Filesystem, Generation, INodeNo, InitFlags, IoctlFlags,
    KernelConfig, LockOwner, LockType, OpenFlags, ReplyAttr, ReplyData, ReplyDirectory, ReplyEmpty,
    ReplyEntry, ReplyIoctl, ReplyLock, ReplyLseek, ReplyOpen, ReplyStatfs, ReplyXattr, Request,
    RequestId, Whence,
};
use futures::TryFutureExt;
use varve_proto::Errno;

use super::node_table::{CATALOG_NUMBER, SnapshotNode};
use super::{CACHE_TIMEOUT, SnapshotTrees};
use crate::caller::Caller;
use crate::convert::convert_whence;
use crate::dispatch::Dispatcher;
use crate::errno::RequestKind::{DataRead, MetadataRead};
use crate::reply::{Reply, XattrReply};
use crate::usage::read_usage;
use crate::xattr::{get_xattr, list_xattrs};

pub(crate) struct SnapshotAdapter {
    pub(crate) trees: &'static SnapshotTrees,
    pub(crate) dispatcher: Dispatcher,
    /// The kernel knows that the mount is read-only. Otherwise each permission check needs a request.
    pub(crate) is_read_only: bool,
}

impl SnapshotAdapter {
    pub(super) fn get_attribute_timeout(&self) -> Duration {
        let needs_checks = !self.is_read_only || self.trees.client.has_root_squash();
        if needs_checks { Duration::ZERO } else { CACHE_TIMEOUT }
    }
}

/// A reply with the time for which the kernel keeps its attributes.
pub(super) struct CachedReply<R>(pub(super) R, pub(super) Duration);

impl Reply for CachedReply<ReplyEntry> {
    /// With the time for which the kernel keeps the entry.
    type Value = (FileAttr, Duration);

    fn send_value(self, (attributes, entry_timeout): Self::Value) {
        self.0.entry_with_ttls(&self.1, &entry_timeout, &attributes, Generation(0));
    }

    fn send_errno(self, errno: Errno) {
        self.0.send_errno(errno);
    }
}

impl Reply for CachedReply<ReplyAttr> {
    type Value = FileAttr;

    fn send_value(self, attributes: FileAttr) {
        self.0.attr(&self.1, &attributes);
    }

    fn send_errno(self, errno: Errno) {
        self.0.send_errno(errno);
    }
}

// The signatures are fuser's.
#[rustfmt::skip]
impl Filesystem for SnapshotAdapter {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let mut capabilities = InitFlags::FUSE_PARALLEL_DIROPS | InitFlags::FUSE_NO_EXPORT_SUPPORT | InitFlags::FUSE_FLOCK_LOCKS;
        capabilities.set(InitFlags::FUSE_POSIX_ACL, self.trees.client.get_config().has_kernel_acls);
        config.add_capabilities(capabilities & config.capabilities()).expect("the kernel has them");
        Ok(())
    }

    fn interrupt(&self, _: &Request, id: RequestId) -> Result<(), fuser::Errno> {
        self.dispatcher.interrupt_request(id.0);
        Ok(())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (trees, caller, name) = (self.trees, request.into(), name.to_owned());
        let operation = async move { trees.look_up_entry(caller, parent, &name).await };
        self.dispatcher.run_operation(request, MetadataRead, CachedReply(reply, self.get_attribute_timeout()), operation);
    }

    fn forget(&self, _: &Request, number: INodeNo, lookup_count: u64) {
        self.trees.nodes.forget_lookups(number, lookup_count);
    }

    fn getattr(&self, request: &Request, number: INodeNo, handle: Option<HandleNumber>, reply: ReplyAttr) {
        let (trees, caller) = (self.trees, Caller::from(request));
        let (may_check_access, is_read_only) = (handle.is_none(), self.is_read_only);
        let reply = CachedReply(reply, self.get_attribute_timeout());
        self.dispatcher.run_operation(request, MetadataRead, reply, async move {
            if may_check_access && !is_read_only {
                trees.refuse_write_access(caller, number).await?;
            }
            if may_check_access {
                Box::pin(trees.refuse_squashed_root(caller, number)).await?;
            }
            Ok(trees.get_attributes(number)?)
        });
    }

    fn readlink(&self, request: &Request, number: INodeNo, reply: ReplyData) {
        let operation = self.trees.read_link(request.into(), number).map_ok(Into::into);
        self.dispatcher.run_operation(request, MetadataRead, reply, operation);
    }

    fn statfs(&self, request: &Request, _: INodeNo, reply: ReplyStatfs) {
        self.dispatcher.run_operation(request, MetadataRead, reply, read_usage(&self.trees.client));
    }

    fn getxattr(
        &self, request: &Request, number: INodeNo, name: &OsStr, buffer_size: u32, reply: ReplyXattr,
    ) {
        let (trees, caller, name) = (self.trees, Caller::from(request), name.as_bytes().to_vec());
        self.dispatcher.run_operation(request, MetadataRead, XattrReply { reply, buffer_size }, async move {
            if number == CATALOG_NUMBER {
                return Err(Errno::ENODATA.into());
            }
            let SnapshotNode { view, node, .. } = trees.nodes.get_node(number)?;
            get_xattr(&view.client, caller, node, &name).await
        });
    }

    fn listxattr(&self, request: &Request, number: INodeNo, buffer_size: u32, reply: ReplyXattr) {
        let (trees, caller) = (self.trees, Caller::from(request));
        self.dispatcher.run_operation(request, MetadataRead, XattrReply { reply, buffer_size }, async move {
            if number == CATALOG_NUMBER {
                return Ok(Vec::new());
            }
            let SnapshotNode { view, node, .. } = trees.nodes.get_node(number)?;
            list_xattrs(&view.client, caller, node).await
        });
    }

    fn opendir(&self, request: &Request, number: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let operation = self.trees.open_directory(request.into(), number);
        self.dispatcher.run_operation(request, MetadataRead, reply, operation);
    }

    fn readdir(
        &self, request: &Request, number: INodeNo, handle: HandleNumber, offset: u64,
        reply: ReplyDirectory,
    ) {
        let operation = self.trees.read_directory((number, handle), offset, reply.remaining_capacity());
        self.dispatcher.run_operation(request, MetadataRead, reply, operation);
    }

    fn fsyncdir(&self, _: &Request, _: INodeNo, _: HandleNumber, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    fn releasedir(
        &self, _: &Request, number: INodeNo, handle: HandleNumber, _: OpenFlags, reply: ReplyEmpty,
    ) {
        let trees = self.trees;
        self.dispatcher.run_release(reply, async move { trees.release_directory(number, handle) });
    }

    fn open(&self, request: &Request, number: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        let operation = self.trees.open_file(request.into(), number, flags);
        self.dispatcher.run_operation(request, MetadataRead, reply, operation);
    }

    fn read(
        &self, request: &Request, _: INodeNo, handle: HandleNumber, offset: u64, length: u32,
        _: OpenFlags, _: Option<LockOwner>, reply: ReplyData,
    ) {
        self.dispatcher.record_transfer(length);
        let file = self.trees.files.get_handle(handle);
        let operation = async move { file?.read_at(offset, length as usize).await };
        self.dispatcher.run_operation(request, DataRead, reply, operation);
    }

    fn lseek(&self, request: &Request, _: INodeNo, handle: HandleNumber, offset: u64, whence: Whence, reply: ReplyLseek) {
        let file = self.trees.files.get_handle(handle);
        let operation = async move { Ok(file?.find_extent(offset, convert_whence(whence)).await?.ok_or(Errno::ENXIO)?) };
        self.dispatcher.run_operation(request, DataRead, reply, operation);
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: HandleNumber, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    fn flush(&self, _: &Request, _: INodeNo, _: HandleNumber, _: LockOwner, reply: ReplyEmpty) {
        reply.ok();
    }

    fn release(
        &self, _: &Request, _: INodeNo, handle: HandleNumber, _: OpenFlags, _: Option<LockOwner>,
        _: bool, reply: ReplyEmpty,
    ) {
        let file = self.trees.files.remove_handle(handle);
        self.dispatcher.run_release(reply, async move { drop(file) });
    }

    fn ioctl(&self, _: &Request, _: INodeNo, _: HandleNumber, _: IoctlFlags, _: u32, _: &[u8], _: u32, reply: ReplyIoctl) {
        reply.error(fuser::Errno::ENOTTY);
    }

    fn getlk(
        &self, _: &Request, _: INodeNo, _: HandleNumber, _: LockOwner, _: u64, _: u64, _: LockType,
        reply: ReplyLock,
    ) {
        reply.send_value(None);
    }

    /// It also serves `flock`. Without exclusive locks, no shared one has a conflict.
    fn setlk(
        &self, _: &Request, _: INodeNo, _: HandleNumber, _: LockOwner, _: u64, _: u64,
        lock_type: LockType, _: u32, _: bool, reply: ReplyEmpty,
    ) {
        if lock_type == LockType::Write { reply.send_errno(Errno::EROFS) } else { reply.ok() }
    }
}
