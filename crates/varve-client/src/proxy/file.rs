//! A file that a mount's process has open for this client.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use varve_proto::{Attributes, FileHandle};

use super::connection::ProxyConnection;
use super::message::{FileCall, MAX_DATA_BYTES, ProxyCall, ProxyOutput};
use crate::data_engine::split_into_units;
use crate::file_backend::FileBackend;
use crate::{Client, Error, File};

pub(super) struct ProxiedFile {
    slot: FileSlot,
    handle: FileHandle,
    /// From the latest reply.
    size: AtomicU64,
}

/// A number in the connection's table of open files. Dropping it also ends an open in progress.
struct FileSlot {
    connection: Arc<ProxyConnection>,
    client: Client,
    number: u64,
}

impl Drop for FileSlot {
    fn drop(&mut self) {
        self.connection.drop_file(self.number);
    }
}

impl ProxiedFile {
    /// Sends the call that opens the file with a new number. Only a create returns attributes.
    pub(super) async fn run_open(
        connection: &Arc<ProxyConnection>,
        client: &Client,
        create_call: impl FnOnce(u64) -> ProxyCall,
    ) -> Result<(File, Option<Attributes>), Error> {
        let slot = FileSlot {
            connection: connection.clone(),
            client: client.clone(),
            number: connection.allocate_number(),
        };
        match connection.run_call(client, create_call(slot.number)).await? {
            ProxyOutput::Opened { handle, size, attributes } => {
                Ok((File::new(Self { slot, handle, size: size.into() }), attributes))
            }
            output => Err(Error::from_unexpected_reply(output)),
        }
    }

    /// Returns the offset of an append, and the bytes of a read.
    async fn run_call(&self, call: FileCall) -> Result<(u64, Bytes), Error> {
        if call.get_byte_count() > MAX_DATA_BYTES {
            return Err(varve_proto::Errno::E2BIG.into());
        }
        let FileSlot { connection, client, number } = &self.slot;
        let call = ProxyCall::File { number: *number, call };
        match connection.run_call(client, call).await? {
            ProxyOutput::File { size, offset, data } => {
                self.size.store(size, Relaxed);
                Ok((offset, data))
            }
            output => Err(Error::from_unexpected_reply(output)),
        }
    }
}

#[async_trait]
impl FileBackend for ProxiedFile {
    fn get_handle(&self) -> FileHandle {
        self.handle
    }

    fn get_size(&self) -> u64 {
        self.size.load(Relaxed)
    }

    async fn read_at(&self, mut offset: u64, mut length: usize) -> Result<Bytes, Error> {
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

    /// Each call has one stripe unit, which a refusal leaves unchanged.
    async fn write_at(&self, start: u64, data: &[u8]) -> Result<(), Error> {
        crate::file::check_range(start, data.len())?;
        for (offset, length) in split_into_units(start, start + data.len() as u64) {
            let data = Bytes::copy_from_slice(&data[(offset - start) as usize..][..length]);
            match self.run_call(FileCall::Write { offset, data }).await {
                Err(error) if offset > start => {
                    return Err(self.slot.client.convert_partial_write(self.handle, error));
                }
                result => result?,
            };
        }
        Ok(())
    }

    async fn append(&self, data: &[u8]) -> Result<u64, Error> {
        Ok(self.run_call(FileCall::Append(Bytes::copy_from_slice(data))).await?.0)
    }

    async fn truncate(&self, size: u64) -> Result<(), Error> {
        self.run_call(FileCall::Truncate(size)).await.map(drop)
    }

    async fn sync(&self) -> Result<(), Error> {
        self.run_call(FileCall::Sync).await.map(drop)
    }

    async fn flush(&self) -> Result<(), Error> {
        self.run_call(FileCall::Flush).await.map(drop)
    }

    async fn close(self: Box<Self>) -> Result<(), Error> {
        self.run_call(FileCall::Close).await.map(drop)
    }
}
