//! Sends each request of a mount to the live namespace or to `/.snapshots`.

use std::ffi::OsStr;
use std::io;
use std::path::Path;

use fuser::*;
use varve_proto::{Errno, SNAPSHOT_DIRECTORY_NAME};

use super::adapter::CachedReply;
use super::node_table::{CATALOG_NUMBER, is_snapshot_number};
use super::{CACHE_TIMEOUT, SnapshotAdapter};
use crate::adapter::Adapter;
use crate::reply::Reply;
use crate::restart::gate::pass_gate;

/// It must have each method that [`Adapter`] implements. Any other gives `ENOSYS`.
pub(crate) struct Router {
    pub(crate) live: Adapter,
    pub(crate) snapshots: SnapshotAdapter,
    /// False if the live root has an entry with that name.
    pub(crate) has_catalog: bool,
}

impl Router {
    fn is_snapshot_entry(&self, parent: INodeNo, name: &OsStr) -> bool {
        is_snapshot_number(parent)
            || (parent == INodeNo::ROOT && self.has_catalog && name == SNAPSHOT_DIRECTORY_NAME)
    }
}

/// Defines methods that go to the adapter of their inode.
macro_rules! route_reads {
    ($($method:ident($number:ident: INodeNo, $($name:ident: $type:ty),*);)*) => {$(
        fn $method(&self, request: &Request, $number: INodeNo, $($name: $type),*) {
            match is_snapshot_number($number) {
                true => self.snapshots.$method(request, $number, $($name),*),
                false => self.live.$method(request, $number, $($name),*),
            }
            pass_gate();
        }
    )*};
}

/// Defines methods that give `EROFS` if one of the listed entries or inodes is in a snapshot.
macro_rules! route_changes {
    ($($method:ident($($name:ident: $type:ty),*; $reply:ty) [$($entry:expr),*] [$($number:ident)?];)*) => {$(
        fn $method(&self, request: &Request, $($name: $type),*, reply: $reply) {
            if false $(|| self.is_snapshot_entry($entry.0, $entry.1))* $(|| is_snapshot_number($number))? {
                return reply.send_errno(Errno::EROFS);
            }
            self.live.$method(request, $($name),*, reply);
            pass_gate();
        }
    )*};
}

/// Defines methods that no snapshot receives, or that do not depend on their inode.
macro_rules! route_to_live {
    ($($method:ident($($name:ident: $type:ty),*);)*) => {$(
        fn $method(&self, $($name: $type),*) {
            self.live.$method($($name),*);
            pass_gate();
        }
    )*};
}

impl Filesystem for Router {
    fn init(&mut self, request: &Request, config: &mut KernelConfig) -> io::Result<()> {
        self.live.init(request, config)
    }

    fn interrupt(&self, request: &Request, id: RequestId) -> Result<(), fuser::Errno> {
        self.snapshots.interrupt(request, id).and(self.live.interrupt(request, id))
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        if !self.is_snapshot_entry(parent, name) {
            self.live.lookup(request, parent, name, reply);
            return pass_gate();
        } else if parent != INodeNo::ROOT {
            return self.snapshots.lookup(request, parent, name, reply);
        }
        let attributes = self.snapshots.trees.get_attributes(CATALOG_NUMBER);
        let reply = CachedReply(reply, self.snapshots.get_attribute_timeout());
        reply.send_value((attributes.expect("it always exists"), CACHE_TIMEOUT));
    }

    fn destroy(&self) {
        self.live.destroy();
    }

    /// One request can have many of these, so a restart's gate must not follow them.
    fn forget(&self, request: &Request, number: INodeNo, lookup_count: u64) {
        match is_snapshot_number(number) {
            true => self.snapshots.forget(request, number, lookup_count),
            false => self.live.forget(request, number, lookup_count),
        }
    }

    route_reads! {
        getattr(number: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr);
        readlink(number: INodeNo, reply: ReplyData);
        open(number: INodeNo, flags: OpenFlags, kills_set_id: bool, reply: ReplyOpen);
        read(number: INodeNo, handle: FileHandle, offset: u64, size: u32, flags: OpenFlags, owner: Option<LockOwner>, reply: ReplyData);
        flush(number: INodeNo, handle: FileHandle, owner: LockOwner, reply: ReplyEmpty);
        release(number: INodeNo, handle: FileHandle, flags: OpenFlags, owner: Option<LockOwner>, flushes: bool, reply: ReplyEmpty);
        fsync(number: INodeNo, handle: FileHandle, is_data_only: bool, reply: ReplyEmpty);
        lseek(number: INodeNo, handle: FileHandle, offset: u64, whence: Whence, reply: ReplyLseek);
        opendir(number: INodeNo, flags: OpenFlags, reply: ReplyOpen);
        readdir(number: INodeNo, handle: FileHandle, offset: u64, reply: ReplyDirectory);
        releasedir(number: INodeNo, handle: FileHandle, flags: OpenFlags, reply: ReplyEmpty);
        fsyncdir(number: INodeNo, handle: FileHandle, is_data_only: bool, reply: ReplyEmpty);
        getxattr(number: INodeNo, name: &OsStr, size: u32, reply: ReplyXattr);
        listxattr(number: INodeNo, size: u32, reply: ReplyXattr);
        ioctl(number: INodeNo, handle: FileHandle, flags: IoctlFlags, command: u32, data: &[u8], size: u32, reply: ReplyIoctl);
        getlk(number: INodeNo, handle: FileHandle, owner: LockOwner, start: u64, end: u64, kind: LockType, reply: ReplyLock);
        setlk(number: INodeNo, handle: FileHandle, owner: LockOwner, start: u64, end: u64, kind: LockType, pid: u32, waits: bool, reply: ReplyEmpty);
        flock(number: INodeNo, handle: FileHandle, owner: LockOwner, kind: LockType, pid: u32, waits: bool, reply: ReplyEmpty);
    }

    route_changes! {
        setattr(number: INodeNo, changes: SetAttr, handle: Option<FileHandle>, kills_set_id: bool; ReplyAttr) [] [number];
        mknod(parent: INodeNo, name: &OsStr, kind: FileType, mode: Mode, umask: Mode, device: u32, owner: Owner, contexts: &[SecurityContext<'_>]; ReplyEntry) [(parent, name)] [];
        mkdir(parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode, owner: Owner, contexts: &[SecurityContext<'_>]; ReplyEntry) [(parent, name)] [];
        symlink(parent: INodeNo, name: &OsStr, target: &Path, owner: Owner, contexts: &[SecurityContext<'_>]; ReplyEntry) [(parent, name)] [];
        create(parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode, flags: OpenFlags, kills_set_id: bool, owner: Owner, contexts: &[SecurityContext<'_>]; ReplyCreate) [(parent, name)] [];
        tmpfile(parent: INodeNo, mode: Mode, umask: Mode, flags: OpenFlags, kills_set_id: bool, owner: Owner, contexts: &[SecurityContext<'_>]; ReplyCreate) [] [parent];
        unlink(parent: INodeNo, name: &OsStr; ReplyEmpty) [(parent, name)] [];
        rmdir(parent: INodeNo, name: &OsStr; ReplyEmpty) [(parent, name)] [];
        rename(parent: INodeNo, name: &OsStr, new_parent: INodeNo, new_name: &OsStr, flags: RenameFlags, owner: Option<Owner>; ReplyEmpty) [(parent, name), (new_parent, new_name)] [];
        link(number: INodeNo, parent: INodeNo, name: &OsStr; ReplyEntry) [(parent, name)] [number];
        setxattr(number: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags, position: u32, kills_set_id: bool; ReplyEmpty) [] [number];
        removexattr(number: INodeNo, name: &OsStr; ReplyEmpty) [] [number];
    }

    route_to_live! {
        statfs(request: &Request, number: INodeNo, reply: ReplyStatfs);
        syncfs(request: &Request, number: INodeNo, reply: ReplyEmpty);
        fallocate(request: &Request, number: INodeNo, handle: FileHandle, offset: u64, length: u64, flags: FallocateFlags, reply: ReplyEmpty);
        write(request: &Request, number: INodeNo, handle: FileHandle, offset: u64, data: &[u8], write_flags: WriteFlags, flags: OpenFlags, owner: Option<LockOwner>, reply: ReplyWrite);
    }
}
