//! `fallocate`, `SEEK_DATA` and `SEEK_HOLE`. The kernel holds the file's lock during each.

use std::ops::Range;
use std::time::Duration;

use fuser::{FallocateFlags, FileHandle as HandleNumber};
use tokio::time::timeout;
use varve_client::{Error, ExtentKind, File, PageLease};
use varve_proto::Errno;

use super::{OpenFile, OpenFiles};
use crate::page_cache::{WriteBackMode, WriteCall, WriteRequest, WrittenBytes};

/// How long an allocation waits to learn whether another node has the file open.
const SOLE_USE_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the parts of `range` that are no whole pages.
fn list_partial_pages(range: &Range<u64>) -> [Range<u64>; 2] {
    let page_bytes = rustix::param::page_size() as u64;
    let first_end = range.end.min(range.start.next_multiple_of(page_bytes));
    [range.start..first_end, first_end.max(range.end - range.end % page_bytes)..range.end]
}

impl OpenFiles {
    pub(crate) async fn seek_to_extent(
        &self,
        handle: HandleNumber,
        offset: u64,
        kind: ExtentKind,
    ) -> Result<u64, Error> {
        let open_file = self.handles.get_handle(handle)?;
        let _change = open_file.reference.file.begin_change();
        open_file.reference.file.write_back_mappings(WriteBackMode::SyncRange).await?;
        Ok(open_file.file.find_extent(offset, kind).await?.ok_or(Errno::ENXIO)?)
    }

    pub(crate) async fn allocate_range(
        &self,
        handle: HandleNumber,
        range: Range<u64>,
        flags: FallocateFlags,
        thread_id: u32,
    ) -> Result<WrittenBytes, Error> {
        let open_file = self.handles.get_handle(handle)?;
        let is_punch =
            flags == FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_KEEP_SIZE;
        if !is_punch && !flags.is_empty() {
            return Err(Errno::EOPNOTSUPP.into());
        }
        // To the kernel's size, the call is a write that ends at this offset. The exclusion of an empty range never ends.
        let offset = if is_punch { 0 } else { range.end };
        let request = WriteRequest {
            thread_id,
            offset,
            byte_count: 1,
            has_append_flag: false,
            is_direct: false,
        };
        let mut call = open_file.reference.file.begin_write(request);
        match is_punch {
            true => self.punch_hole(&open_file, &mut call, range).await?,
            false => self.fill_holes(&open_file.file, &mut call, range).await?,
        }
        call.finish_published().await
    }

    /// After the reply, the kernel zeroes the range in its partial pages. The lease keeps other nodes
    /// from writing there until then.
    async fn punch_hole(
        &self,
        OpenFile { file, .. }: &OpenFile,
        call: &mut WriteCall,
        range: Range<u64>,
    ) -> Result<(), Error> {
        let [first_page, last_page] = list_partial_pages(&range);
        loop {
            call.change_contents(file.punch_hole(range.clone())).await?;
            if first_page.is_empty() && last_page.is_empty() {
                return Ok(());
            }
            call.acquire_lease().await?;
            if file.is_zeroed(first_page.clone()).await?
                && file.is_zeroed(last_page.clone()).await?
            {
                return Ok(());
            }
        }
    }

    /// During this call the kernel discards new attributes, so the mount may be unable to confirm other
    /// nodes' changes. Two such calls could then wait for each other. So it gives `EOPNOTSUPP` if another
    /// node has the file open, after which `posix_fallocate` writes each block.
    async fn fill_holes(
        &self,
        file: &File,
        call: &mut WriteCall,
        range: Range<u64>,
    ) -> Result<(), Error> {
        let lease = timeout(SOLE_USE_TIMEOUT, self.acquire_sole_use(file)).await;
        let lease = lease.map_err(|_| Errno::EOPNOTSUPP)??;
        let allocate = async move {
            let _lease = lease;
            file.allocate(range).await
        };
        call.change_contents(allocate).await
    }

    async fn acquire_sole_use(&self, file: &File) -> Result<PageLease, Error> {
        let lease = file.acquire_page_lease().await?;
        if file.needs_publication() {
            // The reply says whether the file has subscribers.
            tokio::select! {
                result = self.client.publish_change(file.get_handle().inode) => result?,
                () = lease.wait_for_recall() => {}
            }
        }
        if file.needs_publication() { Err(Errno::EOPNOTSUPP.into()) } else { Ok(lease) }
    }
}
