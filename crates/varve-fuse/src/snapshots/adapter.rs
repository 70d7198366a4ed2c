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
    ReplyEntry, ReplyIoctl, ReplyLock, ReplyOpen, ReplyStatfs, ReplyXattr, Request, RequestId,
};
use futures::TryFutureExt;
use varve_proto::Errno;

use super::node_table::{CATALOG_NUMBER, SnapshotNode};
use super::{CACHE_TIMEOUT, SnapshotTrees};
use crate::caller::Caller;
use crate::dispatch::Dispatcher;
use crate::errno::RequestKind::{DataRead, MetadataRead};
use crate::reply::{Reply, XattrReply};
use crate::usage::read_usage;
use crate::xattr::{get_xattr, list_xattrs};

pub(crate) struct SnapshotAdapter {
    pub(crate) trees: &'static SnapshotTrees,
    pub(crate) dispatcher: Dispatcher,
}

/// A reply whose attributes the kernel keeps, and whose entry it keeps for the given time.
pub(super) struct CachedEntryReply(pub(super) ReplyEntry);

impl Reply for CachedEntryReply {
    type Value = (FileAttr, Duration);

    fn send_value(self, (attributes, entry_timeout): Self::Value) {
        self.0.entry_with_ttls(&CACHE_TIMEOUT, &entry_timeout, &attributes, Generation(0));
    }

    fn send_errno(self, errno: Errno) {
        self.0.send_errno(errno);
    }
}

// The signatures are fuser's.
#[rustfmt::skip]
impl Filesystem for SnapshotAdapter {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let capabilities = InitFlags::FUSE_PARALLEL_DIROPS | InitFlags::FUSE_NO_EXPORT_SUPPORT;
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
        self.dispatcher.run_operation(request, MetadataRead, CachedEntryReply(reply), operation);
    }

    fn forget(&self, _: &Request, number: INodeNo, lookup_count: u64) {
        self.trees.nodes.forget_lookups(number, lookup_count);
    }

    fn getattr(&self, _: &Request, number: INodeNo, _: Option<HandleNumber>, reply: ReplyAttr) {
        match self.trees.get_attributes(number) {
            Ok(attributes) => reply.attr(&CACHE_TIMEOUT, &attributes),
            Err(errno) => reply.send_errno(errno),
        }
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
