//! Shared mappings and Linux AIO, which the standard library lacks.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

pub(crate) struct SharedMapping {
    address: *mut u8,
    length: usize,
}

// SAFETY: the mapping belongs to the process, and not to a thread.
unsafe impl Send for SharedMapping {}

impl SharedMapping {
    /// Maps the first `length` bytes of `file`, which must keep at least that size.
    pub(crate) fn new(file: &File, length: usize) -> Self {
        let (protection, descriptor) = (libc::PROT_READ | libc::PROT_WRITE, file.as_raw_fd());
        // SAFETY: the kernel chooses an unused address.
        let address = unsafe {
            libc::mmap(std::ptr::null_mut(), length, protection, libc::MAP_SHARED, descriptor, 0)
        };
        assert_ne!(address, libc::MAP_FAILED, "{}", io::Error::last_os_error());
        // The `exec` in another test's child process would wait for the write-back of these pages.
        // SAFETY: the range is that of the mapping.
        assert_eq!(unsafe { libc::madvise(address, length, libc::MADV_DONTFORK) }, 0);
        Self { address: address.cast(), length }
    }

    pub(crate) fn load_bytes(&self, offset: usize, buffer: &mut [u8]) {
        assert!(offset + buffer.len() <= self.length);
        for (index, byte) in buffer.iter_mut().enumerate() {
            // SAFETY: the offset is within the mapping.
            *byte = unsafe { self.address.add(offset + index).read_volatile() };
        }
    }

    pub(crate) fn store_bytes(&self, offset: usize, data: &[u8]) {
        assert!(offset + data.len() <= self.length);
        for (index, &byte) in data.iter().enumerate() {
            // SAFETY: the offset is within the mapping.
            unsafe { self.address.add(offset + index).write_volatile(byte) };
        }
    }

    pub(crate) fn sync_pages(&self) -> io::Result<()> {
        // SAFETY: the range is that of the mapping.
        let result = unsafe { libc::msync(self.address.cast(), self.length, libc::MS_SYNC) };
        if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    }
}

impl Drop for SharedMapping {
    fn drop(&mut self) {
        // SAFETY: no reference to the mapping exists.
        unsafe { libc::munmap(self.address.cast(), self.length) };
    }
}

pub(crate) struct AioContext(u64);

impl AioContext {
    pub(crate) fn new() -> Self {
        let mut id = 0_u64;
        // SAFETY: the kernel writes the ID to `id`.
        assert_eq!(unsafe { libc::syscall(libc::SYS_io_setup, 1, &raw mut id) }, 0);
        Self(id)
    }

    /// Reads into `buffer`, or writes it if `is_write`, and waits for the count of bytes.
    pub(crate) fn transfer_bytes(
        &self,
        file: &File,
        is_write: bool,
        buffer: &mut [u8],
        offset: u64,
    ) -> io::Result<usize> {
        const RESULT_INDEX: usize = 2;
        // SAFETY: all fields are integers.
        let mut block: libc::iocb = unsafe { std::mem::zeroed() };
        block.aio_lio_opcode = is_write.into();
        block.aio_fildes = file.as_raw_fd() as u32;
        block.aio_buf = buffer.as_mut_ptr() as u64;
        block.aio_nbytes = buffer.len() as u64;
        block.aio_offset = offset as i64;
        let (blocks, mut event) = ([&raw mut block], [0_i64; 4]);
        // SAFETY: `block` and `buffer` outlive the operation, and `event` is an `io_event`.
        unsafe {
            assert_eq!(libc::syscall(libc::SYS_io_submit, self.0, 1, blocks.as_ptr()), 1);
            while libc::syscall(libc::SYS_io_getevents, self.0, 1, 1, event.as_mut_ptr(), 0) != 1 {
                assert_eq!(io::Error::last_os_error().kind(), io::ErrorKind::Interrupted);
            }
        }
        let result = event[RESULT_INDEX];
        usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result as i32))
    }
}

impl Drop for AioContext {
    fn drop(&mut self) {
        // SAFETY: the call takes no pointer.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.0) };
    }
}
