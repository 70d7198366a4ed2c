//! The system call that a caller is blocked in, for the two decisions that the kernel takes after
//! a lookup without another request: a rename (see `rename_race`), and the open of a FIFO or socket.

use std::time::Duration;

use libc::c_long;
use varve_proto::{ACCESS_READ, ACCESS_WRITE};

/// `/proc` shows a thread's call only once the thread sleeps, which a busy machine can delay.
const MAX_READ_COUNT: usize = 200;
const RETRY_DELAY: Duration = Duration::from_millis(1);

/// `renameat` has no constant on the architectures that use the generic table.
#[cfg(not(target_arch = "x86_64"))]
const RENAME_AT_CALLS: &[c_long] = &[38, libc::SYS_renameat2];
#[cfg(target_arch = "x86_64")]
const RENAME_AT_CALLS: &[c_long] = &[libc::SYS_renameat, libc::SYS_renameat2];

/// Calls that take a path and neither open it nor connect to it.
#[rustfmt::skip]
const METADATA_CALLS: &[c_long] = {
    use libc::*;
    &[
        SYS_statx, SYS_newfstatat, SYS_faccessat, SYS_faccessat2, SYS_readlinkat, SYS_unlinkat,
        SYS_linkat, SYS_symlinkat, SYS_mkdirat, SYS_mknodat, SYS_fchmodat, SYS_fchownat,
        SYS_utimensat, SYS_getxattr, SYS_lgetxattr, SYS_listxattr, SYS_llistxattr, SYS_setxattr,
        SYS_lsetxattr, SYS_removexattr, SYS_lremovexattr, SYS_truncate, SYS_chdir, SYS_bind,
    ]
};
#[cfg(not(target_arch = "x86_64"))]
const LEGACY_METADATA_CALLS: &[c_long] = &[];
#[cfg(target_arch = "x86_64")]
#[rustfmt::skip]
const LEGACY_METADATA_CALLS: &[c_long] = {
    use libc::*;
    &[
        SYS_stat, SYS_lstat, SYS_access, SYS_readlink, SYS_unlink, SYS_rmdir, SYS_link, SYS_symlink,
        SYS_mkdir, SYS_mknod, SYS_chmod, SYS_chown, SYS_lchown,
    ]
};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct RenameArguments {
    /// The addresses of the paths in the caller's memory.
    pub(crate) source_address: u64,
    pub(crate) target_address: u64,
    pub(crate) target_descriptor: i32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum SystemCall {
    Rename(RenameArguments),
    /// It gives no access to the contents.
    Metadata,
    /// An open or a connect that needs these `ACCESS_*` bits.
    Access(u16),
    /// An `O_PATH` open, which can be reopened with any access.
    OpenPath,
    /// Any other call, `io_uring`, or no information.
    Unknown,
}

pub(crate) async fn read_system_call(thread_id: u32) -> SystemCall {
    for _ in 0..MAX_READ_COUNT {
        match std::fs::read_to_string(format!("/proc/{thread_id}/syscall")) {
            Ok(line) if line.starts_with("running") => tokio::time::sleep(RETRY_DELAY).await,
            Ok(line) => return parse_system_call(&line).unwrap_or(SystemCall::Unknown),
            Err(_) => break,
        }
    }
    SystemCall::Unknown
}

/// `line` has the call's number, and then its arguments in hexadecimal.
fn parse_system_call(line: &str) -> Option<SystemCall> {
    let mut fields = line.split(' ');
    let number = fields.next()?.parse().ok()?;
    let get_argument =
        |index| u64::from_str_radix(fields.clone().nth(index)?.strip_prefix("0x")?, 16).ok();
    match number {
        number if RENAME_AT_CALLS.contains(&number) => Some(SystemCall::Rename(RenameArguments {
            source_address: get_argument(1)?,
            target_address: get_argument(3)?,
            target_descriptor: get_argument(2)? as i32,
        })),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_rename => Some(SystemCall::Rename(RenameArguments {
            source_address: get_argument(0)?,
            target_address: get_argument(1)?,
            target_descriptor: libc::AT_FDCWD,
        })),
        number if METADATA_CALLS.contains(&number) || LEGACY_METADATA_CALLS.contains(&number) => {
            Some(SystemCall::Metadata)
        }
        libc::SYS_connect | libc::SYS_sendto => Some(SystemCall::Access(ACCESS_WRITE)),
        libc::SYS_openat => {
            let flags = get_argument(2)? as i32;
            match flags & (libc::O_ACCMODE | libc::O_PATH) {
                // It fails with `ENOTDIR` on anything but a directory.
                _ if flags & libc::O_DIRECTORY != 0 => Some(SystemCall::Metadata),
                libc::O_RDONLY => Some(SystemCall::Access(ACCESS_READ)),
                libc::O_WRONLY => Some(SystemCall::Access(ACCESS_WRITE)),
                libc::O_RDWR => Some(SystemCall::Access(ACCESS_READ | ACCESS_WRITE)),
                _ => Some(SystemCall::OpenPath),
            }
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn open_flags_select_the_access() {
        let parse_open = |flags: i32| {
            parse_system_call(&format!("{} 0xffffff9c 0x7ffc {flags:#x} 0x0", libc::SYS_openat))
        };
        assert_eq!(parse_open(libc::O_CLOEXEC), Some(SystemCall::Access(ACCESS_READ)));
        assert_eq!(parse_open(libc::O_WRONLY), Some(SystemCall::Access(ACCESS_WRITE)));
        assert_eq!(parse_open(libc::O_PATH), Some(SystemCall::OpenPath));
        assert_eq!(parse_system_call("-1 0x7ffc 0x7f00"), None);
    }
}
