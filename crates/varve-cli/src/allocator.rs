//! The binary's allocator: mimalloc, except that a large zeroed block takes no memory until it is used.
//!
//! mimalloc writes the zeros of a block that it reuses, and each FUSE thread has a buffer of 16 MiB.

use std::alloc::{GlobalAlloc, Layout};

use mimalloc::MiMalloc;

/// A multiple of every page size.
const CHUNK_BYTES: usize = 64 << 10;
const MIN_LAZY_BYTES: usize = 16 << 20;

pub(crate) struct Allocator;

// SAFETY: all blocks are those of `MiMalloc`.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's contract is the same.
        unsafe { MiMalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's contract is the same.
        unsafe { MiMalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller's contract is the same.
        unsafe { MiMalloc.realloc(block, layout, size) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's contract is the same, and `clear_block` gets a whole new block.
        unsafe {
            if layout.size() < MIN_LAZY_BYTES {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = MiMalloc.alloc(layout);
            if !block.is_null() {
                clear_block(block, layout.size());
            }
            block
        }
    }
}

/// # Safety
/// `block` must be writable private anonymous memory of `size` bytes, at least two chunks.
unsafe fn clear_block(block: *mut u8, size: usize) {
    let start = block.align_offset(CHUNK_BYTES);
    let length = (size - start) / CHUNK_BYTES * CHUNK_BYTES;
    // SAFETY: all ranges are within the block. Discarded pages read as zeros.
    unsafe {
        if libc::madvise(block.add(start).cast(), length, libc::MADV_DONTNEED) != 0 {
            return block.write_bytes(0, size);
        }
        block.write_bytes(0, start);
        block.add(start + length).write_bytes(0, size - start - length);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn used_block_is_cleared_exactly() {
        let mut bytes = vec![1u8; 4 * CHUNK_BYTES];
        let range = 100..3 * CHUNK_BYTES + 7;
        // SAFETY: the range is within the vector.
        unsafe { clear_block(bytes[range.clone()].as_mut_ptr(), range.len()) };
        assert!(bytes.iter().enumerate().all(|(index, &it)| (it == 0) == range.contains(&index)));
    }
}
