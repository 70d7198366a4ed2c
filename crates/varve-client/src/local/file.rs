//! A file that a mount's process has open for this client.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use varve_proto::{Attributes, DirectoryHandle, FileHandle, Name};

use super::message::{FileCall, LocalCall, LocalOutput, MAX_DATA_BYTES};
use crate::{Client, Error, OpenOptions};

pub(crate) struct LocalFile {
    slot: FileSlot,
    handle: FileHandle,
    /// From the latest reply.
    size: AtomicU64,
}

/// A number in the connection's table of open files. Dropping it also ends an open in progress.
struct FileSlot {
    client: Client,
    number: u64,
}

impl Drop for FileSlot {
    fn drop(&mut self) {
        self.client.get_local_connection().drop_file(self.number);
    }
}

impl LocalFile {
    pub(crate) async fn open_file(
        client: &Client,
        file: FileHandle,
        options: OpenOptions,
    ) -> Result<Self, Error> {
        Ok(Self::run_open(client, |number| LocalCall::Open { number, file, options }).await?.0)
    }

    pub(crate) async fn create_file(
        client: &Client,
        parent: DirectoryHandle,
        name: Name,
        mode: u16,
        options: OpenOptions,
    ) -> Result<(Self, Attributes), Error> {
        match Self::run_open(client, |number| LocalCall::Create {
            number,
            parent,
            name,
            mode,
            options,
        })
        .await?
        {
            (file, Some(attributes)) => Ok((file, attributes)),
            (_, attributes) => Err(Error::from_unexpected_reply(attributes)),
        }
    }

    async fn run_open(
        client: &Client,
        create_call: impl FnOnce(u64) -> LocalCall,
    ) -> Result<(Self, Option<Attributes>), Error> {
        let slot = FileSlot {
            client: client.clone(),
            number: client.get_local_connection().allocate_number(),
        };
        match client.run_local_call(create_call(slot.number), client.compute_deadline()).await? {
            LocalOutput::Opened { handle, size, attributes } => {
                Ok((Self { slot, handle, size: size.into() }, attributes))
            }
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    pub(crate) fn get_handle(&self) -> FileHandle {
        self.handle
    }

    pub(crate) fn get_size(&self) -> u64 {
        self.size.load(Relaxed)
    }

    pub(crate) async fn read_at(&self, mut offset: u64, mut length: usize) -> Result<Bytes, Error> {
        let mut parts = Vec::new();
        loop {
            let (_, part) = self
                .run_call(FileCall::Read { offset, length: length.min(MAX_DATA_BYTES) })
                .await?;
            offset += part.len() as u64;
            length -= part.len();
            let is_last = length == 0 || part.len() < MAX_DATA_BYTES;
            parts.push(part);
            if is_last {
                return Ok(if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() });
            }
        }
    }

    pub(crate) async fn write_at(&self, mut offset: u64, data: &[u8]) -> Result<(), Error> {
        for part in data.chunks(MAX_DATA_BYTES) {
            self.run_call(FileCall::Write { offset, data: Bytes::copy_from_slice(part) }).await?;
            offset += part.len() as u64;
        }
        Ok(())
    }

    /// Returns the offset of an append, and the bytes of a read.
    pub(crate) async fn run_call(&self, call: FileCall) -> Result<(u64, Bytes), Error> {
        if call.get_byte_count() > MAX_DATA_BYTES {
            return Err(varve_proto::Errno::E2BIG.into());
        }
        let FileSlot { client, number } = &self.slot;
        let call = LocalCall::File { number: *number, call };
        // Boxed, so that it does not enlarge the futures of files without a mount.
        match Box::pin(client.run_local_call(call, client.compute_deadline())).await? {
            LocalOutput::File { size, offset, data } => {
                self.size.store(size, Relaxed);
                Ok((offset, data))
            }
            output => Err(Error::from_unexpected_reply(output)),
        }
    }
}
