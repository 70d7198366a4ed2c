//! `fallocate`, `SEEK_DATA` and `SEEK_HOLE`. The kernel holds the file's lock during each.

use std::ops::Range;

use fuser::{FallocateFlags, FileHandle as HandleNumber};
use varve_client::{Error, ExtentKind};
use varve_proto::Errno;

use super::{OpenFile, OpenFiles};
use crate::caller::Caller;
use crate::page_cache::{WriteBackMode, WriteCall, WrittenBytes};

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

    /// Without `flags`, it must never give `EOPNOTSUPP`. glibc's `posix_fallocate` would then write a zero
    /// byte to each block, also over other nodes' concurrent writes.
    pub(crate) async fn allocate_range(
        &self,
        handle: HandleNumber,
        range: Range<u64>,
        flags: FallocateFlags,
        caller: Caller,
    ) -> Result<WrittenBytes, Error> {
        let open_file = self.handles.get_handle(handle)?;
        let cached_file = &open_file.reference.file;
        let mut call;
        if flags.is_empty() {
            call = cached_file.begin_allocation(caller.thread_id, range.end);
            self.clear_set_id_bits(&open_file, caller).await?;
            call.extend_contents(open_file.file.allocate(range)).await?;
        } else if flags
            == FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_KEEP_SIZE
        {
            call = cached_file.begin_punch(caller.thread_id);
            self.clear_set_id_bits(&open_file, caller).await?;
            self.punch_hole(&open_file, &mut call, range).await?;
        } else {
            return Err(Errno::EOPNOTSUPP.into());
        }
        call.finish_published().await
    }

    /// The file's own calls act as its opener, who may have the `CAP_FSETID` that `caller` lacks.
    async fn clear_set_id_bits(&self, open_file: &OpenFile, caller: Caller) -> Result<(), Error> {
        if !open_file.keeps_privilege_bits {
            return Ok(());
        }
        // The descriptor permits the call, also by a process that `/proc` does not show.
        let client = caller.create_client(&self.client);
        let client = client.unwrap_or_else(|_| caller.create_primary_client(&self.client));
        client.clear_set_id_bits(open_file.file.get_handle()).await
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
        if first_page.is_empty() && last_page.is_empty() {
            return call.change_contents(file.punch_hole(range), false).await;
        }
        call.acquire_lease().await?;
        call.change_contents(file.punch_hole(range), true).await?;
        // A slow publication has returned the lease. A repeated punch would erase the writes since.
        call.acquire_lease().await?;
        if !(file.is_zeroed(first_page).await? && file.is_zeroed(last_page).await?) {
            call.drop_pages_after_reply();
        }
        Ok(())
    }
}
