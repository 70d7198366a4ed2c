//! The arguments of a read or write that its requests omit: its buffers, length and flags.

use std::ops::Range;

use procfs::process::{LimitValue, Process};

use super::ring::is_writable;
use super::{FileIdentity, SystemCall};
use crate::caller_memory::CallerMemory;
use crate::own_thread::run_on_own_thread;

const RWF_NOAPPEND: u64 = 0x20;
const IOCB_CMD_PREAD: u16 = 0;
const IOCB_CMD_PREADV: u16 = 7;
/// `IOCB_CMD_PWRITE` and `IOCB_CMD_PWRITEV`.
const WRITE_OPCODES: [u16; 2] = [1, 8];
/// A lower bound on `MAX_RW_COUNT`, to which the kernel cuts a call.
const MAX_CALL_BYTES: u64 = (1 << 31) - (64 << 10);
/// Bound on the buffers of a call, and on the control blocks of an `io_submit` that are searched.
const MAX_ARRAY_LENGTH: u64 = libc::UIO_MAXIOV as u64;
#[cfg(target_arch = "x86_64")]
pub(super) const SENDFILE_NUMBER: i64 = libc::SYS_sendfile;
/// That of the generic table.
#[cfg(not(target_arch = "x86_64"))]
pub(super) const SENDFILE_NUMBER: i64 = 71;
const KERNEL_BUFFER_NUMBERS: [i64; 6] = [
    libc::SYS_execve,
    libc::SYS_execveat,
    libc::SYS_finit_module,
    libc::SYS_splice,
    libc::SYS_copy_file_range,
    SENDFILE_NUMBER,
];

/// What the flags of one write say, in addition to those of its descriptor.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum AppendFlag {
    Absent,
    Append,
    NoAppend,
}

/// One read into the caller's memory.
pub(crate) struct ReadCall {
    pub(crate) descriptor: i32,
    /// `None` for the descriptor's position.
    pub(crate) offset: Option<u64>,
    pub(crate) buffers: Vec<Range<u64>>,
}

fn read_words(call: &SystemCall, address: u64, word_count: u64) -> Option<Vec<u64>> {
    let memory = CallerMemory { thread_id: call.thread_id };
    if call.is_32_bit {
        let mut words = vec![[0; 4]; word_count as usize];
        memory.read_bytes(address, words.as_flattened_mut()).ok()?;
        return Some(words.into_iter().map(|word| u32::from_ne_bytes(word).into()).collect());
    }
    let mut words = vec![[0; 8]; word_count as usize];
    memory.read_bytes(address, words.as_flattened_mut()).ok()?;
    Some(words.into_iter().map(u64::from_ne_bytes).collect())
}

/// Returns the buffer of `count` bytes at `address`, or with `is_vector` those of `count` `iovec`s.
fn list_buffers(
    call: &SystemCall,
    address: u64,
    count: u64,
    is_vector: bool,
) -> Option<Vec<Range<u64>>> {
    let words = match is_vector {
        true => read_words(call, address, 2 * count.min(MAX_ARRAY_LENGTH))?,
        false => vec![address, count],
    };
    Some(words.chunks(2).map(|pair| pair[0]..pair[0].saturating_add(pair[1])).collect())
}

/// Returns those of `call`, which is an `io_submit`.
fn list_control_blocks(call: &SystemCall) -> Option<Vec<libc::iocb>> {
    let (memory, [_, count, address, ..]) =
        (CallerMemory { thread_id: call.thread_id }, call.arguments);
    let read_block = |address| {
        let mut bytes = [0; size_of::<libc::iocb>()];
        memory.read_bytes(address, &mut bytes).ok()?;
        // SAFETY: all fields are integers.
        Some(unsafe { bytes.as_ptr().cast::<libc::iocb>().read_unaligned() })
    };
    let addresses = read_words(call, address, (count <= MAX_ARRAY_LENGTH).then_some(count)?)?;
    Some(addresses.into_iter().filter_map(read_block).collect())
}

fn parse_append_flag(flags: u64) -> AppendFlag {
    match (flags & libc::RWF_APPEND as u64, flags & RWF_NOAPPEND) {
        (0, 0) => AppendFlag::Absent,
        (0, _) => AppendFlag::NoAppend,
        _ => AppendFlag::Append,
    }
}

/// Returns the flag that all writes to `file` in the `io_submit` `call` have.
fn find_common_flag(call: &SystemCall, file: FileIdentity) -> Option<AppendFlag> {
    let writes = list_control_blocks(call)?.into_iter().filter(|block| {
        WRITE_OPCODES.contains(&block.aio_lio_opcode)
            && file.has_descriptor(call.thread_id, block.aio_fildes.cast_signed())
    });
    let mut flags = writes.map(|block| parse_append_flag(block.aio_rw_flags as u64));
    flags.next().filter(|flag| flags.all(|other| other == *flag))
}

/// Returns `None` unless `block` is a read.
fn convert_control_block(call: &SystemCall, block: libc::iocb) -> Option<ReadCall> {
    let is_vector = match block.aio_lio_opcode {
        IOCB_CMD_PREAD => false,
        IOCB_CMD_PREADV => true,
        _ => return None,
    };
    Some(ReadCall {
        descriptor: block.aio_fildes.cast_signed(),
        offset: Some(block.aio_offset.cast_unsigned()),
        buffers: list_buffers(call, block.aio_buf, block.aio_nbytes, is_vector)?,
    })
}

impl SystemCall {
    /// Returns whether this call is known to read files only into the kernel's memory.
    pub(crate) fn has_kernel_buffer(&self) -> bool {
        KERNEL_BUFFER_NUMBERS.contains(&self.number)
    }

    /// Returns the reads that this call makes, except those of `io_uring`. It reads the caller's memory.
    pub(crate) fn list_reads(&self) -> Option<Vec<ReadCall>> {
        if self.number == libc::SYS_io_submit {
            let blocks = list_control_blocks(self)?.into_iter();
            return Some(blocks.filter_map(|it| convert_control_block(self, it)).collect());
        }
        let (is_vector, has_offset) = match self.number {
            libc::SYS_read => (false, false),
            libc::SYS_pread64 => (false, true),
            libc::SYS_readv => (true, false),
            libc::SYS_preadv | libc::SYS_preadv2 => (true, true),
            _ => return None,
        };
        let [descriptor, address, count, offset, ..] = self.arguments;
        Some(vec![ReadCall {
            descriptor: descriptor as i32,
            offset: (has_offset && offset != u64::MAX).then_some(offset),
            buffers: list_buffers(self, address, count, is_vector)?,
        }])
    }

    /// Returns `None` unless this call is known to write to `file`, with one value of the flag.
    pub(crate) async fn find_append_flag(&self, file: FileIdentity) -> Option<AppendFlag> {
        let (descriptor, flags) = match self.number {
            libc::SYS_write | libc::SYS_pwrite64 | libc::SYS_writev | libc::SYS_pwritev => {
                (self.arguments[0], 0)
            }
            libc::SYS_pwritev2 => (self.arguments[0], self.arguments[5]),
            SENDFILE_NUMBER => (self.arguments[0], 0),
            libc::SYS_splice | libc::SYS_copy_file_range => (self.arguments[2], 0),
            libc::SYS_io_submit => {
                let call = self.clone();
                let search = move || run_on_own_thread(|_| find_common_flag(&call, file));
                return tokio::task::spawn_blocking(search).await.ok()?.ok()?;
            }
            _ => return None,
        };
        file.has_descriptor(self.thread_id, descriptor as i32).then(|| parse_append_flag(flags))
    }

    /// Returns whether this call is known to write `byte_count` bytes in all, without a read of its memory.
    pub(crate) fn has_write_length(&self, byte_count: u64) -> bool {
        [libc::SYS_write, libc::SYS_pwrite64].contains(&self.number)
            && self.arguments[2] == byte_count
    }

    /// Returns whether this call sends another WRITE once it has written `byte_count` bytes up to the file
    /// offset `end_offset`, if that is known. It faults the next byte of its buffers in, as the kernel would.
    pub(crate) async fn has_next_write(self, byte_count: u64, end_offset: u64) -> Option<bool> {
        let is_vector = match self.number {
            _ if byte_count >= MAX_CALL_BYTES => return None,
            libc::SYS_write | libc::SYS_pwrite64 => false,
            libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2 => true,
            _ => return None,
        };
        let inspect_call = move |_| {
            let limits = Process::new(self.thread_id.cast_signed()).ok()?.limits().ok()?;
            let is_limited = matches!(limits.max_file_size.soft_limit, LimitValue::Value(it) if it <= end_offset);
            let buffers = list_buffers(&self, self.arguments[1], self.arguments[2], is_vector)?;
            let address = buffers.into_iter().flatten().nth(byte_count as usize);
            let memory = CallerMemory { thread_id: self.thread_id };
            Some(!is_limited && address.is_some_and(|it| memory.is_readable(it)))
        };
        tokio::task::spawn_blocking(move || run_on_own_thread(inspect_call)).await.ok()?.ok()?
    }

    /// Returns whether this call makes no WRITE after one of `byte_count` bytes, if requests are split
    /// after at least `page_limit` pages. False if unknown.
    pub(crate) fn is_last_write(&self, byte_count: u64, page_limit: u64) -> bool {
        let buffer_count = match self.number {
            _ if self.has_write_length(byte_count) => return true,
            libc::SYS_write | libc::SYS_pwrite64 => 1,
            libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2 => self.arguments[2],
            _ => return false,
        };
        // Each buffer has up to two partial pages.
        byte_count / rustix::param::page_size() as u64 + 2 * buffer_count.min(MAX_ARRAY_LENGTH)
            < page_limit
    }

    /// Returns whether the truncation of `file` to `size` in this call is the kernel's rollback of a
    /// failed write, if that is known. It `is_repeated` if the thread's previous one had that size.
    pub(crate) fn is_rollback(
        &self,
        file: FileIdentity,
        size: u64,
        is_repeated: bool,
    ) -> Option<bool> {
        let [first, second, third, ..] = self.arguments;
        let is_requested = match self.number {
            libc::SYS_io_submit => return Some(true),
            // A 32-bit program passes the upper half separately.
            libc::SYS_ftruncate
                if second as u32 == size as u32
                    && file.has_descriptor(self.thread_id, first as i32) =>
            {
                // A request at the return of this call would follow the call's own.
                (!is_repeated && is_writable(self.thread_id, first as i32))
                    || !self.may_hide_ring_request()
            }
            libc::SYS_openat => {
                size == 0 && third as i32 & libc::O_TRUNC != 0 && !self.may_hide_ring_request()
            }
            _ => false,
        };
        is_requested.then_some(false)
    }
}
