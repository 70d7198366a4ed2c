//! The system call that a caller is blocked in, for the decisions that the kernel takes after a
//! lookup without another request: a rename (see `rename_race`), the open of a FIFO or socket, and
//! a watch (see `watch_access`).

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use libc::c_long;
use varve_proto::{ACCESS_READ, ACCESS_WRITE};

/// `/proc` shows a thread's call only once the thread sleeps, which a busy machine can delay.
const MAX_READ_COUNT: usize = 200;
const RETRY_DELAY: Duration = Duration::from_millis(1);
/// The first reads are not delayed, because a caller sleeps within microseconds if it has a core.
const UNDELAYED_READ_COUNT: usize = 8;
/// Holds a call's number and eight 64-bit values in hexadecimal.
const LINE_BUFFER_BYTES: usize = 256;

/// `renameat` has no constant on the architectures that use the generic table.
#[cfg(not(target_arch = "x86_64"))]
const RENAME_AT_CALLS: &[c_long] = &[38, libc::SYS_renameat2];
#[cfg(target_arch = "x86_64")]
const RENAME_AT_CALLS: &[c_long] = &[libc::SYS_renameat, libc::SYS_renameat2];

/// Calls that take a path and give no access that the mount does not check in a later request.
#[rustfmt::skip]
const METADATA_CALLS: &[c_long] = {
    use libc::*;
    &[
        SYS_statx, SYS_newfstatat, SYS_faccessat, SYS_faccessat2, SYS_readlinkat, SYS_unlinkat,
        SYS_linkat, SYS_symlinkat, SYS_mkdirat, SYS_mknodat, SYS_fchmodat, SYS_fchownat,
        SYS_utimensat, SYS_getxattr, SYS_lgetxattr, SYS_listxattr, SYS_llistxattr, SYS_setxattr,
        SYS_lsetxattr, SYS_removexattr, SYS_lremovexattr, SYS_truncate, SYS_chdir, SYS_bind,
        SYS_statfs, SYS_execve, SYS_execveat,
    ]
};
#[cfg(not(target_arch = "x86_64"))]
const LEGACY_METADATA_CALLS: &[c_long] = &[];
#[cfg(target_arch = "x86_64")]
#[rustfmt::skip]
const LEGACY_METADATA_CALLS: &[c_long] = {
    use libc::*;
    &[
        SYS_stat, SYS_lstat, SYS_readlink, SYS_unlink, SYS_rmdir, SYS_link, SYS_symlink, SYS_mkdir,
        SYS_mknod, SYS_chmod, SYS_chown, SYS_lchown, SYS_utime, SYS_utimes,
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
pub(crate) struct WatchArguments {
    /// The address of the path in the caller's memory.
    pub(crate) path_address: u64,
    /// The directory at which a relative path starts.
    pub(crate) descriptor: i32,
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
    /// The same with `O_DIRECTORY`.
    OpenDirectoryPath,
    /// `inotify_add_watch` or `fanotify_mark`.
    Watch(WatchArguments),
    /// Any other call, `io_uring`, or no information.
    Unknown,
}

pub(crate) async fn read_system_call(thread_id: u32) -> SystemCall {
    let Ok(file) = File::open(format!("/proc/{thread_id}/syscall")) else {
        return SystemCall::Unknown;
    };
    let mut buffer = [0; LINE_BUFFER_BYTES];
    for read_count in 1..=MAX_READ_COUNT {
        match file.read_at(&mut buffer, 0).map(|byte_count| str::from_utf8(&buffer[..byte_count])) {
            Ok(Ok("running\n")) if read_count < UNDELAYED_READ_COUNT => std::thread::yield_now(),
            Ok(Ok("running\n")) => tokio::time::sleep(RETRY_DELAY).await,
            Ok(Ok(line)) => return parse_system_call(line).unwrap_or(SystemCall::Unknown),
            _ => break,
        }
    }
    SystemCall::Unknown
}

/// Reads the string at `address` from `memory`, which is a `/proc/PID/mem`.
pub(crate) fn read_path(memory: &File, address: u64) -> Option<Vec<u8>> {
    let mut path = vec![0; libc::PATH_MAX as usize];
    let byte_count = memory.read_at(&mut path, address).ok()?;
    path.truncate(path[..byte_count].iter().position(|&byte| byte == 0)?);
    Some(path)
}

/// `line` has the call's number, and then its arguments, the stack pointer and the program counter
/// in hexadecimal.
fn parse_system_call(line: &str) -> Option<SystemCall> {
    // An `io_uring` worker has no program counter, and shows the call during which it was created.
    if line.ends_with(" 0x0\n") {
        return None;
    }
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
        // The 32-bit `mount` has the same number, and an address where `access` has its mode.
        #[cfg(target_arch = "x86_64")]
        libc::SYS_access if get_argument(1)? as u32 <= 0o7 => Some(SystemCall::Metadata),
        libc::SYS_openat => Some(classify_open(get_argument(2)? as i32)),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_open => Some(classify_open(get_argument(1)? as i32)),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_creat => Some(SystemCall::Access(ACCESS_WRITE)),
        libc::SYS_inotify_add_watch => Some(SystemCall::Watch(WatchArguments {
            path_address: get_argument(1)?,
            descriptor: libc::AT_FDCWD,
        })),
        libc::SYS_fanotify_mark => Some(SystemCall::Watch(WatchArguments {
            path_address: get_argument(4)?,
            descriptor: get_argument(3)? as i32,
        })),
        // `openat2` is among them: another thread can change its flags, which are in memory.
        _ => None,
    }
}

fn classify_open(flags: i32) -> SystemCall {
    let has_flag = |flag| flags & flag != 0;
    match flags & libc::O_ACCMODE {
        _ if has_flag(libc::O_PATH) && has_flag(libc::O_DIRECTORY) => SystemCall::OpenDirectoryPath,
        _ if has_flag(libc::O_PATH) => SystemCall::OpenPath,
        // It fails with `ENOTDIR` on anything but a directory.
        _ if has_flag(libc::O_DIRECTORY) => SystemCall::Metadata,
        libc::O_RDONLY => SystemCall::Access(ACCESS_READ),
        libc::O_WRONLY => SystemCall::Access(ACCESS_WRITE),
        libc::O_RDWR => SystemCall::Access(ACCESS_READ | ACCESS_WRITE),
        _ => SystemCall::OpenPath,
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
        let directory_flags = libc::O_PATH | libc::O_DIRECTORY;
        assert_eq!(parse_open(directory_flags), Some(SystemCall::OpenDirectoryPath));
        assert_eq!(parse_system_call("-1 0x7ffc 0x7f00"), None);
    }

    #[test]
    fn io_uring_worker_has_no_known_call() {
        let parse_stat = |pointers: &str| {
            parse_system_call(&format!(
                "{} 0x3 0x7ffc 0x0 0x0 0x0 0x0 {pointers}\n",
                libc::SYS_statx
            ))
        };
        assert_eq!(parse_stat("0x7ffc 0x7f00"), Some(SystemCall::Metadata));
        assert_eq!(parse_stat("0x0 0x0"), None);
    }

    #[cfg(target_arch = "x86_64")]
    #[test]
    fn mount_by_a_32_bit_program_is_not_taken_for_access() {
        assert_eq!(parse_system_call("21 0x7ffc 0x4 0x0"), Some(SystemCall::Metadata));
        assert_eq!(parse_system_call("21 0x804a000 0x804a010 0x0"), None);
    }
}
