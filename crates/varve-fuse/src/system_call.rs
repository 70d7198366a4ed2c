//! The system call behind a request, for the arguments that FUSE omits.
//!
//! A number counts only if that call can send the request. All others are unknown, such as the i386
//! numbers of a 64-bit program's `int 0x80`, or a call at whose return `io_uring` runs a request.

mod access;
mod compat;
mod ring;
mod transfer;

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::Buf;
use rustix::fs::{AtFlags, CWD, StatxFlags};

pub(crate) use self::transfer::{AppendFlag, ReadCall};
use crate::caller_memory::CallerMemory;
use crate::own_thread::run_on_own_thread;

/// `/proc/TID/syscall` is readable once the thread sleeps, normally microseconds after its request.
/// This many reads follow each other without a timer.
const UNDELAYED_READ_COUNT: usize = 8;
const MAX_POLL_COUNT: usize = 32;
const RETRY_DELAY: Duration = Duration::from_millis(1);
const READ_TIMEOUT: Duration = Duration::from_secs(30);
/// A smaller argument is a descriptor, a mode or flags.
const MIN_ADDRESS: u64 = 1 << 16;
/// The offset of the path in a `sockaddr_un`, before which a NUL ends no path.
const SOCKET_PATH_OFFSET: usize = 2;
#[cfg(target_arch = "x86_64")]
const FLAGLESS_RENAME_NUMBERS: [i64; 2] = [libc::SYS_rename, libc::SYS_renameat];
/// `renameat` in the generic table.
#[cfg(not(target_arch = "x86_64"))]
const FLAGLESS_RENAME_NUMBERS: [i64; 1] = [38];

/// The flag of a rename that decides which checks the kernel makes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RenameKind {
    Move,
    Exchange,
}

/// A file of this mount, as `statx` reports it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct FileIdentity {
    pub(crate) device: (u32, u32),
    pub(crate) number: u64,
}

impl FileIdentity {
    /// Returns false unless `descriptor` of `thread_id` is known to refer to this file.
    pub(crate) fn has_descriptor(self, thread_id: u32, descriptor: i32) -> bool {
        let path = format!("/proc/{thread_id}/fd/{descriptor}");
        rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).is_ok_and(
            |status| {
                let device = (status.stx_dev_major, status.stx_dev_minor);
                Self { device, number: status.stx_ino } == self
            },
        )
    }
}

#[derive(Clone)]
pub(crate) struct SystemCall {
    thread_id: u32,
    number: i64,
    arguments: [u64; 6],
    /// The pointers and `iovec` fields in the caller's memory have 4 bytes.
    is_32_bit: bool,
}

impl SystemCall {
    /// Returns the call in which `thread_id` waits for a reply, or `None` if `/proc` hides it.
    pub(crate) async fn read_call(thread_id: u32) -> Option<Self> {
        let deadline = Instant::now() + READ_TIMEOUT;
        let mut read_count = 0;
        while Instant::now() < deadline {
            if let Poll::Ready(call) = Self::try_read_call(thread_id) {
                return call;
            }
            read_count += 1;
            if read_count >= UNDELAYED_READ_COUNT {
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
        None
    }

    /// Like [`Self::read_call`], but it blocks, and gives `None` if the thread does not sleep soon.
    pub(crate) fn poll_call(thread_id: u32) -> Option<Self> {
        for _ in 0..MAX_POLL_COUNT {
            if let Poll::Ready(call) = Self::try_read_call(thread_id) {
                return call;
            }
            std::thread::yield_now();
        }
        None
    }

    fn try_read_call(thread_id: u32) -> Poll<Option<Self>> {
        match std::fs::read_to_string(format!("/proc/{thread_id}/syscall")) {
            Ok(text) if text.starts_with("running") => Poll::Pending,
            result => Poll::Ready(result.ok().and_then(|text| Self::parse_call(thread_id, &text))),
        }
    }

    /// `text` has the decimal number, and then the hexadecimal arguments and stack pointer.
    fn parse_call(thread_id: u32, text: &str) -> Option<Self> {
        let mut fields = text.split_whitespace();
        let number = fields.next()?.parse().ok()?;
        let mut parse_word = || u64::from_str_radix(fields.next()?.strip_prefix("0x")?, 16).ok();
        let mut arguments = [0; 6];
        for argument in &mut arguments {
            *argument = parse_word()?;
        }
        // A worker of `io_uring` has no stack, and shows the registers of the thread that created it.
        let stack_pointer = parse_word().filter(|address| *address != 0)?;
        let call = Self { thread_id, number, arguments, is_32_bit: false };
        let is_32_bit = compat::is_32_bit_caller(thread_id, stack_pointer)?;
        Some(if is_32_bit { call.convert_32_bit_call() } else { call })
    }

    /// Returns `None` for a call that is no known rename, such as one of `io_uring`.
    pub(crate) fn find_rename_kind(&self) -> Option<RenameKind> {
        if self.number != libc::SYS_renameat2 {
            return FLAGLESS_RENAME_NUMBERS.contains(&self.number).then_some(RenameKind::Move);
        }
        let is_exchange = self.arguments[4] as u32 & libc::RENAME_EXCHANGE != 0;
        Some(if is_exchange { RenameKind::Exchange } else { RenameKind::Move })
    }

    /// Returns whether this call is known to open, execute or truncate a file by its path.
    pub(crate) fn uses_contents_by_path(&self) -> bool {
        match self.number {
            #[cfg(target_arch = "x86_64")]
            libc::SYS_open | libc::SYS_creat => true,
            libc::SYS_openat | libc::SYS_openat2 | libc::SYS_truncate => true,
            libc::SYS_execve | libc::SYS_execveat => true,
            _ => false,
        }
    }

    pub(crate) fn is_global_sync(&self) -> bool {
        self.number == libc::SYS_sync
    }

    /// Returns whether this call is certainly a `stat` of a path, not of a descriptor.
    pub(crate) fn is_path_stat(&self) -> bool {
        let flags = match self.number {
            libc::SYS_newfstatat => self.arguments[3],
            libc::SYS_statx => self.arguments[2],
            _ => return false,
        };
        flags as i32 & libc::AT_EMPTY_PATH == 0
    }

    /// Returns whether this call, which must be an `fcntl`, has an open file description command.
    pub(crate) fn is_description_lock(&self) -> bool {
        let commands = [libc::F_OFD_GETLK, libc::F_OFD_SETLK, libc::F_OFD_SETLKW];
        commands.contains(&(self.arguments[1] as i32))
    }

    /// Returns `l_start` and `l_len`, if this is an `fcntl` whose range is relative to the end of the file.
    pub(crate) async fn find_range_from_end(self) -> Option<(i64, i64)> {
        if self.number != libc::SYS_fcntl {
            return None;
        }
        let (memory, [_, command, address, ..]) =
            (CallerMemory { thread_id: self.thread_id }, self.arguments);
        let (start_offset, field_bytes) =
            if self.is_32_bit { compat::get_i386_lock_layout(command) } else { (8, 8) };
        let mut bytes = vec![0; start_offset + 2 * field_bytes];
        let read_bytes = move |_| memory.read_bytes(address, &mut bytes).map(|()| bytes);
        let result = tokio::task::spawn_blocking(move || run_on_own_thread(read_bytes)).await;
        let bytes = result.ok()?.ok()?.ok()?;
        let mut fields =
            bytes[start_offset..].chunks(field_bytes).map(|mut it| it.get_int_ne(field_bytes));
        // `l_whence` follows `l_type`.
        let whence = i16::from_ne_bytes([bytes[2], bytes[3]]);
        fields.next().zip(fields.next()).filter(|_| i32::from(whence) == libc::SEEK_END)
    }

    /// Returns the last component of the path that this call creates, unless it is an `open` or a rename.
    pub(crate) async fn find_created_name(self) -> Option<Vec<u8>> {
        let address = match self.number {
            #[cfg(target_arch = "x86_64")]
            libc::SYS_mkdir | libc::SYS_mknod => self.arguments[0],
            #[cfg(target_arch = "x86_64")]
            libc::SYS_symlink | libc::SYS_link => self.arguments[1],
            libc::SYS_mkdirat | libc::SYS_mknodat => self.arguments[1],
            libc::SYS_symlinkat => self.arguments[2],
            libc::SYS_linkat => self.arguments[3],
            libc::SYS_bind => self.arguments[1].checked_add(SOCKET_PATH_OFFSET as u64)?,
            _ => return None,
        };
        let read_name = move |_| {
            let path = self.read_string(address, 0)?;
            path.split(|&byte| byte == b'/').rfind(|name| !name.is_empty()).map(<[u8]>::to_vec)
        };
        tokio::task::spawn_blocking(move || run_on_own_thread(read_name)).await.ok()?.ok()?
    }

    /// Returns the arguments that are likely to be the paths that this call resolves. It belongs on an
    /// own thread.
    pub(crate) fn read_paths(&self) -> Vec<Vec<u8>> {
        let has_descriptor =
            self.arguments[0] < MIN_ADDRESS || self.arguments[0] as i32 == libc::AT_FDCWD;
        let has_two_paths = match self.number {
            #[cfg(target_arch = "x86_64")]
            libc::SYS_link | libc::SYS_symlink => true,
            number => number == libc::SYS_linkat || self.find_rename_kind().is_some(),
        };
        let indexes: &[usize] = match (has_descriptor, has_two_paths) {
            _ if self.number == libc::SYS_symlinkat => &[2],
            (false, false) => &[0],
            (false, true) => &[0, 1],
            (true, false) => &[1],
            (true, true) => &[1, 3],
        };
        indexes.iter().filter_map(|&index| self.read_string(self.arguments[index], 0)).collect()
    }

    /// Returns false if this call has string arguments, and none of them contains `..`.
    pub(crate) async fn may_have_parent_component(self) -> bool {
        // A page fault in the caller's memory can send a request to this mount.
        let search = move || run_on_own_thread(|_| self.search_strings());
        !matches!(tokio::task::spawn_blocking(search).await, Ok(Ok(Some(false))))
    }

    fn search_strings(&self) -> Option<bool> {
        if self.number == libc::SYS_io_uring_enter {
            return None;
        }
        let search_string = |&address: &u64| {
            let bytes = self.read_string(address, SOCKET_PATH_OFFSET)?;
            Some(bytes.windows(2).any(|pair| pair == b".."))
        };
        // No call has a path after its fourth argument.
        let addresses = self.arguments[..4].iter().filter(|&&argument| argument >= MIN_ADDRESS);
        addresses.filter_map(search_string).max()
    }

    /// Returns the caller's bytes at `address`, up to the first NUL that follows `min_length` bytes.
    fn read_string(&self, address: u64, min_length: usize) -> Option<Vec<u8>> {
        let memory = File::open(format!("/proc/{}/mem", self.thread_id)).ok()?;
        let mut buffer = [0; libc::PATH_MAX as usize];
        let byte_count = memory.read_at(&mut buffer, address).ok()?;
        let length = (min_length..byte_count).find(|&index| buffer[index] == 0);
        Some(buffer[..length.unwrap_or(byte_count)].to_vec())
    }
}
