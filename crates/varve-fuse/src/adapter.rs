//! Turns each kernel request into a call of one operation of the mount.
//!
//! The requests that are absent here give `ENOSYS`, which the kernel turns into `EOPNOTSUPP`
//! (`fallocate`, `O_TMPFILE`) or into its generic code (`lseek`, `copy_file_range`, `poll`).

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::pin::pin;
use std::task::Poll;

use fuser::{
    AccessFlags, FileHandle as HandleNumber, FileType, Filesystem, Forget, INodeNo, InitFlags,
    IoctlFlags, KernelConfig, LockOwner, LockType, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr,
    ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyIoctl, ReplyLock,
    ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr, Request, RequestId, SecurityContext, SetAttr,
    WriteFlags, XattrFlags,
};
use futures::TryFutureExt;
use varve_proto::{Errno, LockClass, LockRequest, NewFile, XattrChange};

use crate::convert::{convert_name, convert_new_file};
use crate::dispatch::Dispatcher;
use crate::file::WriteMode;
use crate::lock::convert_lock_type;
use crate::mount::Mount;
use crate::namespace::Location;
use crate::reply::XattrReply;
use crate::xattr::convert_xattr_change;

/// Linux 5.11 has all of these.
const REQUIRED_CAPABILITIES: InitFlags = InitFlags::FUSE_PARALLEL_DIROPS
    .union(InitFlags::FUSE_POSIX_LOCKS)
    .union(InitFlags::FUSE_FLOCK_LOCKS)
    .union(InitFlags::FUSE_ATOMIC_O_TRUNC)
    .union(InitFlags::FUSE_HANDLE_KILLPRIV_V2);
/// Without it, a shared mapping of a file opened with `O_APPEND` or `O_DIRECT` gives `ENODEV`.
const OPTIONAL_CAPABILITIES: InitFlags = InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP;
/// High enough that read-ahead for a dead server does not queue other files' requests behind it.
const MAX_BACKGROUND_REQUEST_COUNT: u16 = 8192;

#[derive(Clone, Copy)]
pub(crate) struct Adapter {
    pub(crate) mount: &'static Mount,
    pub(crate) dispatcher: &'static Dispatcher,
}

fn locate_name(parent: INodeNo, name: &OsStr) -> Location {
    Location { parent, name: convert_name(name) }
}

impl Adapter {
    fn run_lock_request(
        &self,
        request: &Request,
        (number, handle): (INodeNo, HandleNumber),
        lock: LockRequest,
        is_blocking: bool,
        reply: ReplyEmpty,
    ) {
        let mount = self.mount;
        if is_blocking && lock.mode.is_some() {
            self.dispatcher.run_interruptible(request, reply, |interrupt| {
                mount.set_lock(number, handle, lock, Some(interrupt))
            });
        } else {
            self.dispatcher.run_change(request, reply, mount.set_lock(number, handle, lock, None));
        }
    }
}

// The signatures are fuser's, and one line per argument would triple the length of this file.
#[rustfmt::skip]
impl Filesystem for Adapter {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let capabilities = REQUIRED_CAPABILITIES | OPTIONAL_CAPABILITIES & config.capabilities();
        config.add_capabilities(capabilities).map_err(|missing| {
            io::Error::other(format!("the kernel lacks {missing:?}; Linux 5.11 or later is needed"))
        })?;
        config.set_max_background(MAX_BACKGROUND_REQUEST_COUNT).expect("the count is not 0");
        Ok(())
    }

    fn interrupt(&self, _: &Request, id: RequestId) -> Result<(), fuser::Errno> {
        self.dispatcher.interrupt_request(id.0);
        Ok(())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let location = locate_name(parent, name);
        let operation = self.mount.look_up_entry(self.mount.take_caller(request), location);
        self.dispatcher.run_idempotent(request, reply, operation);
    }

    fn forget(&self, _: &Request, number: INodeNo, lookup_count: u64) {
        self.mount.inodes.lock().forget_lookups(number, lookup_count);
        self.dispatcher.run_until_request();
    }

    fn batch_forget(&self, _: &Request, inodes: &[Forget]) {
        for inode in inodes {
            self.mount.inodes.lock().forget_lookups(inode.ino(), inode.nlookup());
        }
        self.dispatcher.run_until_request();
    }

    fn getattr(
        &self, request: &Request, number: INodeNo, _: Option<HandleNumber>, reply: ReplyAttr,
    ) {
        let (caller, _) = self.mount.take_caller(request);
        let operation = self.mount.get_attributes(caller, number);
        self.dispatcher.run_idempotent(request, reply, operation);
    }

    fn setattr(
        &self, request: &Request, number: INodeNo, changes: SetAttr, handle: Option<HandleNumber>,
        _: bool, reply: ReplyAttr,
    ) {
        let (caller, _) = self.mount.take_caller(request);
        let operation = self.mount.set_attributes(caller, number, handle, changes);
        self.dispatcher.run_change(request, reply, operation);
    }

    fn access(&self, request: &Request, number: INodeNo, mask: AccessFlags, reply: ReplyEmpty) {
        let (caller, _) = self.mount.take_caller(request);
        let operation = self.mount.check_access(caller, number, mask.bits() as u16);
        self.dispatcher.run_idempotent(request, reply, operation.map_ok(drop));
    }

    fn readlink(&self, request: &Request, number: INodeNo, reply: ReplyData) {
        let (caller, _) = self.mount.take_caller(request);
        let operation = self.mount.read_link(caller, number);
        self.dispatcher.run_idempotent(request, reply, operation);
    }

    fn mknod(
        &self, request: &Request, parent: INodeNo, name: &OsStr, file_type: FileType, mode: Mode,
        _: Mode, device: u32, _: Owner, _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let (location, file) = (locate_name(parent, name), convert_new_file(file_type, device));
        let (caller, _) = self.mount.take_caller(request);
        let operation = self.mount.create_node(caller, location, file, mode.bits());
        self.dispatcher.run_change(request, reply, operation);
    }

    fn symlink(
        &self, request: &Request, parent: INodeNo, name: &OsStr, target: &Path, _: Owner,
        _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let location = locate_name(parent, name);
        let file = NewFile::Symlink { target: target.as_os_str().as_bytes().into() };
        let (caller, _) = self.mount.take_caller(request);
        let operation = self.mount.create_node(caller, location, Ok(file), 0o777);
        self.dispatcher.run_change(request, reply, operation);
    }

    fn mkdir(
        &self, request: &Request, parent: INodeNo, name: &OsStr, mode: Mode, _: Mode, _: Owner,
        _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let location = locate_name(parent, name);
        let (caller, _) = self.mount.take_caller(request);
        let operation = self.mount.create_directory(caller, location, mode.bits());
        self.dispatcher.run_change(request, reply, operation);
    }

    fn link(
        &self, request: &Request, number: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry,
    ) {
        let (caller, _) = self.mount.take_caller(request);
        let operation = self.mount.link_file(caller, number, locate_name(parent, name));
        self.dispatcher.run_change(request, reply, operation);
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (caller, _) = self.mount.take_caller(request);
        let operation = self.mount.unlink_file(caller, locate_name(parent, name));
        self.dispatcher.run_change(request, reply, operation);
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (caller, _) = self.mount.take_caller(request);
        let operation = self.mount.remove_directory(caller, locate_name(parent, name));
        self.dispatcher.run_change(request, reply, operation);
    }

    fn rename(
        &self, request: &Request, parent: INodeNo, name: &OsStr, target_parent: INodeNo,
        target_name: &OsStr, flags: RenameFlags, _: Option<Owner>, reply: ReplyEmpty,
    ) {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return self.dispatcher.send_result(reply, Err(Errno::EINVAL.into()));
        }
        let (source, target) = (locate_name(parent, name), locate_name(target_parent, target_name));
        let (caller, _) = self.mount.take_caller(request);
        let operation = self.mount.rename_entry(caller, source, target, !flags.is_empty());
        self.dispatcher.run_change(request, reply, operation);
    }

    fn statfs(&self, request: &Request, _: INodeNo, reply: ReplyStatfs) {
        self.dispatcher.run_idempotent(request, reply, self.mount.get_usage());
    }

    fn getxattr(
        &self, request: &Request, number: INodeNo, name: &OsStr, buffer_size: u32,
        reply: ReplyXattr,
    ) {
        let (caller, _) = self.mount.take_caller(request);
        let operation = self.mount.get_xattr(caller, number, name.as_bytes().into());
        self.dispatcher.run_idempotent(request, XattrReply { reply, buffer_size }, operation);
    }

    fn listxattr(&self, request: &Request, number: INodeNo, buffer_size: u32, reply: ReplyXattr) {
        let (caller, _) = self.mount.take_caller(request);
        let operation = self.mount.list_xattrs(caller, number);
        self.dispatcher.run_idempotent(request, XattrReply { reply, buffer_size }, operation);
    }

    fn setxattr(
        &self, request: &Request, number: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags,
        _: u32, _: bool, reply: ReplyEmpty,
    ) {
        let (name, change) = (name.as_bytes().into(), convert_xattr_change(value, flags));
        let (caller, _) = self.mount.take_caller(request);
        let operation = self.mount.change_xattr(caller, number, name, change);
        self.dispatcher.run_change(request, reply, operation);
    }

    fn removexattr(&self, request: &Request, number: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = name.as_bytes().into();
        let (caller, _) = self.mount.take_caller(request);
        let operation = self.mount.change_xattr(caller, number, name, XattrChange::Remove);
        self.dispatcher.run_change(request, reply, operation);
    }

    fn opendir(&self, request: &Request, number: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let (caller, _) = self.mount.take_caller(request);
        let operation = self.mount.open_directory(caller, number);
        self.dispatcher.run_idempotent(request, reply, operation);
    }

    fn readdir(
        &self, request: &Request, number: INodeNo, handle: HandleNumber, offset: u64,
        reply: ReplyDirectory,
    ) {
        let buffer_size = reply.remaining_capacity();
        let operation = self.mount.read_directory(number, handle, offset, buffer_size);
        self.dispatcher.run_idempotent(request, reply, operation);
    }

    fn fsyncdir(&self, _: &Request, _: INodeNo, _: HandleNumber, _: bool, reply: ReplyEmpty) {
        // Each change to a directory was durable before its reply.
        self.dispatcher.send_result(reply, Ok(()));
    }

    fn releasedir(
        &self, _: &Request, _: INodeNo, handle: HandleNumber, _: OpenFlags, reply: ReplyEmpty,
    ) {
        self.mount.directories.remove_handle(handle);
        self.dispatcher.send_result(reply, Ok(()));
    }

    fn open(&self, request: &Request, number: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        let operation = self.mount.open_file(self.mount.take_caller(request), number, flags);
        if flags.0 & libc::O_TRUNC == 0 {
            self.dispatcher.run_idempotent(request, reply, operation);
        } else {
            self.dispatcher.run_change(request, reply, operation);
        }
    }

    fn create(
        &self, request: &Request, parent: INodeNo, name: &OsStr, mode: Mode, _: Mode,
        flags: OpenFlags, _: bool, _: Owner, _: &[SecurityContext<'_>], reply: ReplyCreate,
    ) {
        let location = locate_name(parent, name);
        let (caller, _) = self.mount.take_caller(request);
        let operation = self.mount.create_file(caller, location, mode.bits(), flags);
        self.dispatcher.run_change(request, reply, operation);
    }

    fn read(
        &self, request: &Request, _: INodeNo, handle: HandleNumber, offset: u64, length: u32,
        _: OpenFlags, _: Option<LockOwner>, reply: ReplyData,
    ) {
        let operation = self.mount.read_file(handle, offset, length);
        self.dispatcher.run_idempotent(request, reply, operation);
    }

    fn write(
        &self, request: &Request, _: INodeNo, handle: HandleNumber, offset: u64, data: &[u8],
        write_flags: WriteFlags, flags: OpenFlags, _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        let (mount, mode) = (self.mount, WriteMode::new(flags, write_flags));
        // `data` is borrowed, and is copied only for a write that has to wait.
        if mode.is_buffered()
            && let Poll::Ready(result) =
                self.dispatcher.poll_once(pin!(mount.write_file(handle, offset, data, mode)))
        {
            return self.dispatcher.send_result(reply, result);
        }
        let data = data.to_vec();
        let operation = async move { mount.write_file(handle, offset, &data, mode).await };
        self.dispatcher.run_change(request, reply, operation);
    }

    fn fsync(
        &self, request: &Request, _: INodeNo, handle: HandleNumber, _: bool, reply: ReplyEmpty,
    ) {
        self.dispatcher.run_idempotent(request, reply, self.mount.sync_file(handle));
    }

    fn flush(
        &self, request: &Request, _: INodeNo, handle: HandleNumber, owner: LockOwner,
        reply: ReplyEmpty,
    ) {
        // Programs ignore `EINTR` from `close`, and would take their data for durable.
        self.dispatcher.run_change(request, reply, self.mount.flush_file(handle, owner.0));
    }

    fn release(
        &self, _: &Request, _: INodeNo, handle: HandleNumber, _: OpenFlags, _: Option<LockOwner>,
        _: bool, reply: ReplyEmpty,
    ) {
        self.dispatcher.spawn_task(self.mount.release_file(handle));
        self.dispatcher.send_result(reply, Ok(()));
    }

    fn getlk(
        &self, request: &Request, _: INodeNo, handle: HandleNumber, owner: LockOwner, start: u64,
        end: u64, lock_type: LockType, reply: ReplyLock,
    ) {
        let (class, mode) = (LockClass::Range, convert_lock_type(lock_type));
        let lock = LockRequest { class, owner: owner.0, pid: 0, start, end, mode };
        self.dispatcher.run_idempotent(request, reply, self.mount.find_lock_conflict(handle, lock));
    }

    fn setlk(
        &self, request: &Request, number: INodeNo, handle: HandleNumber, owner: LockOwner,
        start: u64, end: u64, lock_type: LockType, pid: u32, is_blocking: bool, reply: ReplyEmpty,
    ) {
        let (class, mode) = (LockClass::Range, convert_lock_type(lock_type));
        let lock = LockRequest { class, owner: owner.0, pid, start, end, mode };
        self.run_lock_request(request, (number, handle), lock, is_blocking, reply);
    }

    fn flock(
        &self, request: &Request, number: INodeNo, handle: HandleNumber, owner: LockOwner,
        lock_type: LockType, pid: u32, is_blocking: bool, reply: ReplyEmpty,
    ) {
        let (class, mode) = (LockClass::Flock, convert_lock_type(lock_type));
        let lock = LockRequest { class, owner: owner.0, pid, start: 0, end: i64::MAX as u64, mode };
        self.run_lock_request(request, (number, handle), lock, is_blocking, reply);
    }

    fn ioctl(
        &self, _: &Request, _: INodeNo, _: HandleNumber, _: IoctlFlags, _: u32, _: &[u8], _: u32,
        reply: ReplyIoctl,
    ) {
        reply.error(fuser::Errno::ENOTTY);
        self.dispatcher.run_until_request();
    }
}
