//! Checks that an invalidation has dropped its pages, because the kernel does not report its failure.
//! A page that stays could become dirty without the lease, or replace a later write.

use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};

use linux_raw_sys::general::{__NR_cachestat, cachestat, cachestat_range};
use varve_proto::Errno;

use super::cached_file::CachedFile;
use super::inode_directory::OPEN_FLAGS;

fn count_pages(file: &OwnedFd, range: Range<u64>) -> rustix::io::Result<u64> {
    let range = cachestat_range { off: range.start, len: range.end - range.start };
    // SAFETY: zeros are a valid `cachestat`, and the kernel accesses only these two structures.
    unsafe {
        let mut counts: cachestat = std::mem::zeroed();
        match libc::syscall(__NR_cachestat.into(), file.as_raw_fd(), &range, &mut counts, 0) {
            0 => Ok(counts.nr_cache),
            _ => Err(rustix::io::Errno::IO),
        }
    }
}

impl CachedFile {
    /// Returns whether the kernel has a page in `ranges`.
    pub(super) async fn has_remaining_pages(&self, ranges: Vec<Range<u64>>) -> Result<bool, Errno> {
        let count_all_pages = move |file: &OwnedFd| -> rustix::io::Result<u64> {
            ranges.into_iter().map(|range| count_pages(file, range)).sum()
        };
        let page_count =
            self.context.inode_directory.use_file(self.number, OPEN_FLAGS, count_all_pages);
        Ok(page_count.await? > Some(0))
    }
}
