//! The count of pages after which the kernel splits a read or write.
//!
//! It is the minimum of the mount's offer and `fs.fuse.max_pages_limit`. INIT does not report that, so
//! the mount measures it with a read of its own.

use std::io::IoSliceMut;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use fuser::{FileAttr, FileType, INodeNo};
use rustix::fs::OFlags;

use super::{InodeDirectory, MountContext};

/// It is 0 until the measurement.
#[derive(Default)]
pub(crate) struct RequestLimit(AtomicU64);

impl RequestLimit {
    /// That of an empty file in the `InodeDirectory`.
    pub(crate) const PROBE_NUMBER: INodeNo = INodeNo(InodeDirectory::NUMBER.0 - 1);

    pub(crate) fn get_probe_attributes() -> FileAttr {
        let (ino, kind) = (Self::PROBE_NUMBER, FileType::RegularFile);
        FileAttr { ino, kind, perm: 0o400, nlink: 1, ..InodeDirectory::get_attributes() }
    }

    /// Returns a lower bound. A WRITE with fewer whole or partial pages is the last of its call.
    pub(crate) fn get_page_count(&self) -> u64 {
        self.0.load(Relaxed)
    }

    /// Notes a READ of the probe file, which has one page for each of its `byte_count` bytes.
    pub(crate) fn record_probe(&self, byte_count: u32) {
        self.0.store(byte_count.into(), Relaxed);
    }
}

impl MountContext {
    pub(crate) async fn measure_request_limit(&self) {
        let read_bytes = |file: &OwnedFd| {
            // No two buffers are adjacent.
            let mut memory = [0; 2 * libc::UIO_MAXIOV as usize];
            let buffers = memory.chunks_mut(1).step_by(2).map(IoSliceMut::new);
            rustix::io::readv(file, &mut buffers.collect::<Vec<_>>())
        };
        let number = RequestLimit::PROBE_NUMBER;
        _ = self.inode_directory.use_file(number, OFlags::RDONLY, read_bytes).await;
    }
}
