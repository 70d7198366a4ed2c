//! The permissions that only the kernel checks, because no request with them follows.

use varve_proto::{ACCESS_EXECUTE, ACCESS_READ, ACCESS_WRITE, FileKind, Node};

use super::SystemCall;

impl SystemCall {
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
