//! A `read` whose buffer is in a shared mapping of a file on this mount.
//!
//! The kernel pins the buffer's pages before the request, and copies the reply into them even if it
//! has dropped them from their file since: at an `mmap`, a truncation, a write or a recall. So the
//! mount first stores the same bytes through the caller's mapping, as a buffered read would. If it
//! cannot locate the buffer, and that may be in such a mapping, it refuses the read.

use std::ops::Range;

use bytes::Bytes;
use fuser::INodeNo;
use varve_proto::Errno;

use super::PageCache;
use crate::caller_memory::CallerMemory;
use crate::own_thread::run_on_own_thread;
use crate::system_call::{FileIdentity, ReadCall, SystemCall};

/// A store pins its page too, so it is repeated until a load sees it.
const MAX_STORE_ATTEMPT_COUNT: usize = 100;
const ALL_ADDRESSES: Range<u64> = 0..u64::MAX;

/// The result of one direct READ.
struct ReadReply {
    memory: CallerMemory,
    device: (u32, u32),
    number: INodeNo,
    offset: u64,
    data: Bytes,
}

/// The bytes that belong at an address.
type BufferPart = (u64, Bytes);

fn get_addresses((address, data): &BufferPart) -> Range<u64> {
    *address..address + data.len() as u64
}

impl ReadReply {
    /// Returns `None` if the READ is no part of `call`.
    fn find_destination(&self, call: ReadCall) -> Option<Vec<BufferPart>> {
        let (thread_id, descriptor) = (self.memory.thread_id, call.descriptor);
        let file = FileIdentity { device: self.device, number: self.number.0 };
        if !file.has_descriptor(thread_id, descriptor) {
            return None;
        }
        // The kernel moves the position at the end of the call.
        let read_position = || {
            let text =
                std::fs::read_to_string(format!("/proc/{thread_id}/fdinfo/{descriptor}")).ok()?;
            text.lines().next()?.strip_prefix("pos:")?.trim().parse().ok()
        };
        let mut skipped_count = self.offset.checked_sub(call.offset.or_else(read_position)?)?;
        let (mut data, mut parts) = (self.data.clone(), Vec::new());
        for buffer in call.buffers {
            let start = buffer.end.min(buffer.start.saturating_add(skipped_count));
            skipped_count -= start - buffer.start;
            let length = data.len().min((buffer.end - start) as usize);
            parts.extend((length > 0).then(|| (start, data.split_to(length))));
        }
        data.is_empty().then_some(parts)
    }

    /// Gives `EOPNOTSUPP` unless `buffers` are known to be outside the writable shared mappings.
    fn check_unmapped(&self, buffers: &[Range<u64>]) -> Result<(), Errno> {
        let is_outside = |mapping: &Range<u64>| {
            buffers.iter().all(|buffer| buffer.end <= mapping.start || mapping.end <= buffer.start)
        };
        match self.memory.list_shared_mappings(self.device) {
            Ok(mappings) if mappings.iter().all(is_outside) => Ok(()),
            _ => Err(Errno::EOPNOTSUPP),
        }
    }

    fn store_in_mappings(&self, call: Option<&SystemCall>) -> Result<(), Errno> {
        let Some(reads) = call.and_then(SystemCall::list_reads) else {
            return self.check_unmapped(&[ALL_ADDRESSES]);
        };
        let buffers: Vec<_> = reads.iter().flat_map(|read| read.buffers.clone()).collect();
        let mut destinations = reads.into_iter().filter_map(|read| self.find_destination(read));
        let (Some(mut parts), None) = (destinations.next(), destinations.next()) else {
            return self.check_unmapped(&buffers);
        };
        parts.retain(|part| !self.memory.is_anonymous(get_addresses(part)));
        if parts.is_empty() {
            return Ok(());
        }
        let mappings = self.memory.list_shared_mappings(self.device).map_err(|_| Errno::EIO)?;
        let page_bytes = rustix::param::page_size();
        for (mut address, mut data) in parts {
            while !data.is_empty() {
                let page =
                    data.split_to(data.len().min(page_bytes - address as usize % page_bytes));
                if mappings.iter().any(|mapping| mapping.contains(&address)) {
                    self.store_page(address, &page)?;
                }
                address += page.len() as u64;
            }
        }
        Ok(())
    }

    fn store_page(&self, address: u64, data: &[u8]) -> Result<(), Errno> {
        let mut loaded_data = vec![0; data.len()];
        for _ in 0..MAX_STORE_ATTEMPT_COUNT {
            self.memory.write_bytes(address, data).map_err(|_| Errno::EIO)?;
            self.memory.read_bytes(address, &mut loaded_data).map_err(|_| Errno::EIO)?;
            if loaded_data == data {
                return Ok(());
            }
        }
        Err(Errno::EIO)
    }
}

impl PageCache {
    /// Precedes the reply with `data` to a direct READ by `thread_id` of the file `number` at `offset`.
    pub(crate) async fn fill_mapped_buffer(
        &self,
        thread_id: u32,
        number: INodeNo,
        offset: u64,
        data: &Bytes,
    ) -> Result<(), Errno> {
        if data.is_empty() || !self.context.has_mapped_file() {
            return Ok(());
        }
        let call = SystemCall::read_call(thread_id).await;
        if call.as_ref().is_some_and(SystemCall::has_kernel_buffer) {
            return Ok(());
        }
        let device = self.context.inode_directory.get_mount_point().device;
        let reply = ReadReply {
            memory: CallerMemory { thread_id },
            device,
            number,
            offset,
            data: data.clone(),
        };
        let store = move || run_on_own_thread(|_| reply.store_in_mappings(call.as_ref()));
        let result = tokio::task::spawn_blocking(store).await;
        result.ok().and_then(Result::ok).unwrap_or(Err(Errno::EIO))
    }
}
