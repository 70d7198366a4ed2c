//! System calls of 32-bit programs, whose numbers, offsets and pointers differ from the native ones.

use super::SystemCall;
use super::transfer::SENDFILE_NUMBER;

/// Matches no native call.
const UNKNOWN_NUMBER: i64 = -1;

/// A 64-bit program can have a stack below 4 GiB too, but the keys of its auxiliary vector are small.
pub(super) fn is_32_bit_caller(thread_id: u32, stack_pointer: u64) -> Option<bool> {
    if stack_pointer > u32::MAX.into() {
        return Some(false);
    }
    let vector = std::fs::read(format!("/proc/{thread_id}/auxv")).ok()?;
    let mut keys = vector.as_chunks().0.iter().step_by(2).map(|bytes| u64::from_ne_bytes(*bytes));
    Some(keys.any(|key| key > u32::MAX.into()))
}

fn convert_i386_number(number: i64) -> i64 {
    match number {
        3 => libc::SYS_read,
        4 => libc::SYS_write,
        #[cfg(target_arch = "x86_64")]
        9 => libc::SYS_link,
        11 => libc::SYS_execve,
        #[cfg(target_arch = "x86_64")]
        14 => libc::SYS_mknod,
        #[cfg(target_arch = "x86_64")]
        33 => libc::SYS_access,
        38 | 302 => super::FLAGLESS_RENAME_NUMBERS[0],
        #[cfg(target_arch = "x86_64")]
        39 => libc::SYS_mkdir,
        55 | 221 => libc::SYS_fcntl,
        #[cfg(target_arch = "x86_64")]
        83 => libc::SYS_symlink,
        93 | 194 => libc::SYS_ftruncate,
        145 => libc::SYS_readv,
        146 => libc::SYS_writev,
        180 => libc::SYS_pread64,
        181 => libc::SYS_pwrite64,
        187 | 239 => SENDFILE_NUMBER,
        248 => libc::SYS_io_submit,
        292 => libc::SYS_inotify_add_watch,
        295 => libc::SYS_openat,
        296 => libc::SYS_mkdirat,
        297 => libc::SYS_mknodat,
        300 => libc::SYS_newfstatat,
        303 => libc::SYS_linkat,
        304 => libc::SYS_symlinkat,
        307 => libc::SYS_faccessat,
        313 => libc::SYS_splice,
        333 => libc::SYS_preadv,
        334 => libc::SYS_pwritev,
        353 => libc::SYS_renameat2,
        358 => libc::SYS_execveat,
        361 => libc::SYS_bind,
        377 => libc::SYS_copy_file_range,
        378 => libc::SYS_preadv2,
        379 => libc::SYS_pwritev2,
        383 => libc::SYS_statx,
        426 => libc::SYS_io_uring_enter,
        439 => libc::SYS_faccessat2,
        _ => UNKNOWN_NUMBER,
    }
}

/// Returns the offset of `l_start` in the `flock` or `flock64` of an i386 `fcntl` with `command`, and the
/// bytes of that field and of `l_len`.
pub(super) fn get_i386_lock_layout(command: u64) -> (usize, usize) {
    let has_short_offsets =
        [libc::F_GETLK, libc::F_SETLK, libc::F_SETLKW].contains(&(command as i32));
    (4, if has_short_offsets { 4 } else { 8 })
}

impl SystemCall {
    /// Returns the native form of a 32-bit program's call. Only the numbers of i386 are known.
    pub(super) fn convert_32_bit_call(self) -> Self {
        let number = match cfg!(target_arch = "x86_64") {
            true => convert_i386_number(self.number),
            false => UNKNOWN_NUMBER,
        };
        let mut arguments = self.arguments.map(|argument| u64::from(argument as u32));
        if [libc::SYS_pread64, libc::SYS_preadv, libc::SYS_preadv2].contains(&number) {
            arguments[3] |= arguments[4] << 32;
        }
        Self { number, arguments, is_32_bit: true, ..self }
    }
}
