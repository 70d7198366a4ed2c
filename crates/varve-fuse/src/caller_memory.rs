//! The memory of a thread that waits for a reply. A page fault in it can send a request to this mount,
//! so these calls belong on a thread of `run_on_own_thread`.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use libc::iovec;

/// The bits of an entry of `/proc/TID/pagemap`.
const PAGE_PRESENT: u64 = 1 << 63;
const PAGE_OF_FILE: u64 = 1 << 61;

/// Returns whether this process may access the memory of its dumpable callers. With `is_shared`, they
/// belong to any user.
pub(crate) fn can_trace_callers(is_shared: bool) -> bool {
    let has_capability = rustix::thread::capabilities(None)
        .is_ok_and(|sets| sets.effective.contains(rustix::thread::CapabilitySet::SYS_PTRACE));
    let scope = std::fs::read_to_string("/proc/sys/kernel/yama/ptrace_scope");
    match scope.as_deref().map_or("0", str::trim) {
        "0" => has_capability || !is_shared,
        "1" | "2" => has_capability,
        _ => false,
    }
}

#[derive(Clone, Copy)]
pub(crate) struct CallerMemory {
    pub(crate) thread_id: u32,
}

impl CallerMemory {
    /// Also reads a mapping without `PROT_READ`.
    pub(crate) fn read_bytes(self, address: u64, buffer: &mut [u8]) -> io::Result<()> {
        File::open(format!("/proc/{}/mem", self.thread_id))?.read_exact_at(buffer, address)
    }

    /// Returns whether the thread itself can read the byte at `address`.
    pub(crate) fn is_readable(self, address: u64) -> bool {
        let mut byte = 0_u8;
        let local = iovec { iov_base: (&raw mut byte).cast(), iov_len: 1 };
        let remote = iovec { iov_base: address as *mut _, iov_len: 1 };
        // SAFETY: the call writes only `byte`, and `remote` is in another process.
        unsafe {
            libc::process_vm_readv(self.thread_id.cast_signed(), &local, 1, &remote, 1, 0) == 1
        }
    }

    /// Fails unless the thread itself may write to `address`.
    pub(crate) fn write_bytes(self, address: u64, data: &[u8]) -> io::Result<()> {
        let local = iovec { iov_base: data.as_ptr().cast_mut().cast(), iov_len: data.len() };
        let remote = iovec { iov_base: address as *mut _, iov_len: data.len() };
        // SAFETY: the call only reads `local`, and `remote` is in another process.
        match unsafe {
            libc::process_vm_writev(self.thread_id.cast_signed(), &local, 1, &remote, 1, 0)
        } {
            -1 => Err(io::Error::last_os_error()),
            count if count.cast_unsigned() < data.len() => Err(io::ErrorKind::WriteZero.into()),
            _ => Ok(()),
        }
    }

    /// Returns whether all pages of `addresses` are present and private. It is faster than
    /// [`Self::list_shared_mappings`].
    pub(crate) fn is_anonymous(self, addresses: Range<u64>) -> bool {
        let page_bytes = rustix::param::page_size() as u64;
        let pages = addresses.start / page_bytes..addresses.end.div_ceil(page_bytes);
        let mut entries = vec![[0; 8]; (pages.end - pages.start) as usize];
        let result = File::open(format!("/proc/{}/pagemap", self.thread_id))
            .and_then(|file| file.read_exact_at(entries.as_flattened_mut(), pages.start * 8));
        let is_anonymous =
            |entry| u64::from_ne_bytes(entry) & (PAGE_PRESENT | PAGE_OF_FILE) == PAGE_PRESENT;
        result.is_ok() && entries.into_iter().all(is_anonymous)
    }

    /// Returns the addresses of the writable shared mappings of files on the device `major:minor`.
    pub(crate) fn list_shared_mappings(
        self,
        (major, minor): (u32, u32),
    ) -> io::Result<Vec<Range<u64>>> {
        let device = format!("{major:02x}:{minor:02x}");
        let parse_line = |line: &str| {
            let mut fields = line.split(' ');
            let (start, end) = fields.next()?.split_once('-')?;
            let addresses =
                u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?;
            let is_writable = matches!(fields.next()?.as_bytes(), [_, b'w', _, b's']);
            (is_writable && fields.nth(1)? == device).then_some(addresses)
        };
        let text = std::fs::read(format!("/proc/{}/maps", self.thread_id))?;
        Ok(String::from_utf8_lossy(&text).lines().filter_map(parse_line).collect())
    }
}
