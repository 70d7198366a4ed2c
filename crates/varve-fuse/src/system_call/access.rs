//! The calls whose permission checks differ from those of the requests that they send.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use fuser::INodeNo;
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};
use varve_proto::{ACCESS_EXECUTE, ACCESS_READ, ACCESS_WRITE, FileKind, Node};

use super::SystemCall;
use crate::file_flags::is_flag_command;
use crate::mount_point::MOUNT_DEVICE;
use crate::own_thread::run_on_own_thread;

/// `file_getattr` and `file_setattr` of Linux 6.17.
const FILE_ATTRIBUTE_NUMBERS: [i64; 2] = [468, 469];

/// Where the path of a call leads.
pub(crate) struct PathTarget {
    /// The path ends in `.`, so the call also searches its target.
    pub(crate) is_searched: bool,
}

impl SystemCall {
    pub(crate) fn is_owner_change(&self) -> bool {
        match self.number {
            #[cfg(target_arch = "x86_64")]
            libc::SYS_chown | libc::SYS_lchown => true,
            number => [libc::SYS_fchown, libc::SYS_fchownat].contains(&number),
        }
    }

    /// Returns whether this call reads or sets inode flags, for which the kernel opens the inode unchecked.
    pub(crate) fn uses_inode_flags(&self) -> bool {
        FILE_ATTRIBUTE_NUMBERS.contains(&self.number)
            || self.number == libc::SYS_ioctl && is_flag_command(self.arguments[1] as u32)
    }

    /// Resolves the path of an `access` or `inotify_add_watch`. Returns `None` unless it leads to the inode
    /// of this mount that the kernel shows as one of `numbers`.
    pub(crate) async fn find_path_target(&self, numbers: [INodeNo; 2]) -> Option<PathTarget> {
        let call = self.clone();
        let resolve = move || run_on_own_thread(|_| call.resolve_path(numbers));
        tokio::task::spawn_blocking(resolve).await.ok()?.ok()?
    }

    fn resolve_path(&self, numbers: [INodeNo; 2]) -> Option<PathTarget> {
        let [first, second, third, fourth, ..] = self.arguments;
        let (descriptor, address, follows_link) = match self.number {
            #[cfg(target_arch = "x86_64")]
            libc::SYS_access => (libc::AT_FDCWD, first, true),
            libc::SYS_faccessat => (first as i32, second, true),
            libc::SYS_faccessat2 => {
                (first as i32, second, fourth as i32 & libc::AT_SYMLINK_NOFOLLOW == 0)
            }
            libc::SYS_inotify_add_watch => {
                (libc::AT_FDCWD, second, third as u32 & libc::IN_DONT_FOLLOW == 0)
            }
            _ => return None,
        };
        let path = self.read_string(address, 0)?;
        let slash_count = path.iter().take_while(|byte| **byte == b'/').count();
        let start = match descriptor {
            _ if slash_count > 0 => "root".into(),
            libc::AT_FDCWD => "cwd".into(),
            descriptor => format!("fd/{descriptor}"),
        };
        let start = format!("/proc/{}/{start}", self.thread_id);
        let start = rustix::fs::open(start, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
        let mut flags = AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH | AtFlags::NO_AUTOMOUNT;
        flags.set(AtFlags::SYMLINK_NOFOLLOW, !follows_link);
        let relative_path = OsStr::from_bytes(&path[slash_count..]);
        let status = rustix::fs::statx(start, relative_path, flags, StatxFlags::INO).ok()?;
        let is_target = MOUNT_DEVICE.get() == Some(&(status.stx_dev_major, status.stx_dev_minor))
            && numbers.contains(&INodeNo(status.stx_ino));
        let last_name = path.split(|byte| *byte == b'/').rfind(|name| !name.is_empty());
        is_target.then_some(PathTarget { is_searched: last_name == Some(b".") })
    }

    /// Returns the mode of an `access` call.
    pub(crate) fn find_access_mode(&self) -> Option<u16> {
        let mode = match self.number {
            #[cfg(target_arch = "x86_64")]
            libc::SYS_access => self.arguments[1],
            libc::SYS_faccessat | libc::SYS_faccessat2 => self.arguments[2],
            _ => return None,
        };
        Some(mode as u16 & (ACCESS_READ | ACCESS_WRITE | ACCESS_EXECUTE))
    }

    /// Returns the access that this call needs to `node`, if that is the last component of its path
    /// and no server checks it.
    pub(crate) fn find_kernel_checked_access(&self, node: Node) -> Option<u16> {
        let kind = match node {
            Node::File(file) => Some(file.kind),
            Node::Directory(_) => None,
        };
        let convert_flags = |flags| match flags as i32 & libc::O_ACCMODE {
            libc::O_RDONLY => ACCESS_READ,
            libc::O_WRONLY => ACCESS_WRITE,
            _ => ACCESS_READ | ACCESS_WRITE,
        };
        Some(match (self.number, kind) {
            (libc::SYS_inotify_add_watch, _) => ACCESS_READ,
            #[cfg(target_arch = "x86_64")]
            (libc::SYS_open, Some(FileKind::Fifo | FileKind::Socket)) => {
                convert_flags(self.arguments[1])
            }
            (libc::SYS_openat, Some(FileKind::Fifo | FileKind::Socket)) => {
                convert_flags(self.arguments[2])
            }
            (libc::SYS_connect | libc::SYS_sendto | libc::SYS_sendmsg, _) => ACCESS_WRITE,
            _ => return self.find_access_mode(),
        })
    }
}
