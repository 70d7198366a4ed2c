//! The exclusive lease, and the writes that are buffered under it.

use std::sync::Arc;

use bytes::Bytes;
use varve_proto::{FileGeneration, Timestamp};

use crate::file::buffer::{BufferUsage, WriteBuffer};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum LeaseEnd {
    /// The buffered writes are committed first.
    Release,
    /// Discarded writes may have reached the data servers, and are fenced.
    Abort,
}

pub(crate) struct ExclusiveLease {
    generation: FileGeneration,
    /// The modification time of the latest write under this lease.
    write_time: Option<Timestamp>,
    /// Once this is set, the home may have ended the lease, so no read or write uses it.
    end: Option<LeaseEnd>,
    /// Takes new writes.
    active: WriteBuffer,
    /// Older writes, kept until they are committed.
    batch: Option<Arc<WriteBuffer>>,
}

impl ExclusiveLease {
    pub(super) fn new(generation: FileGeneration) -> Self {
        Self {
            generation,
            write_time: None,
            end: None,
            active: WriteBuffer::default(),
            batch: None,
        }
    }

    pub(crate) fn get_generation(&self) -> FileGeneration {
        self.generation
    }

    pub(crate) fn get_write_time(&self) -> Option<Timestamp> {
        self.write_time
    }

    pub(crate) fn get_end(&self) -> Option<LeaseEnd> {
        self.end
    }

    /// Returns the writes that are being flushed.
    pub(crate) fn get_batch(&self) -> Option<&Arc<WriteBuffer>> {
        self.batch.as_ref()
    }

    /// Returns the memory of the writes that the next batch will take.
    pub(crate) fn get_active_bytes(&self) -> usize {
        self.active.get_memory_bytes()
    }

    /// Returns the buffers, oldest first.
    pub(super) fn get_buffers(&self) -> impl Iterator<Item = &WriteBuffer> {
        self.batch.as_deref().into_iter().chain([&self.active])
    }

    pub(super) fn buffer_write(
        &mut self,
        offset: u64,
        data: Bytes,
        time: Timestamp,
        usage: &Arc<BufferUsage>,
    ) {
        assert_eq!(self.end, None, "lease {} accepted a write after its end", self.generation);
        self.write_time = Some(time);
        self.active.insert_data(offset, data, usage);
    }

    pub(super) fn start_batch(&mut self) {
        assert!(self.batch.is_none(), "lease {} has an unfinished batch", self.generation);
        if self.get_active_bytes() > 0 {
            self.batch = Some(Arc::new(std::mem::take(&mut self.active)));
        }
    }

    pub(super) fn finish_batch(&mut self) {
        self.batch = None;
    }

    pub(super) fn start_release(&mut self) {
        self.end.get_or_insert(LeaseEnd::Release);
    }

    /// Discards the buffers.
    pub(super) fn start_abort(&mut self) {
        self.active = WriteBuffer::default();
        self.batch = None;
        self.end = Some(LeaseEnd::Abort);
    }
}
