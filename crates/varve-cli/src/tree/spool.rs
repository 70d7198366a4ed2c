//! Holds the listing of a large directory, so that it is complete before its first entry is visited.
//!
//! Servers can lose a snapshot. A listing that nobody has used yet can start again in a new one.

use std::io::{Read, Seek, Write};

use anyhow::Context;
use futures::{StreamExt, TryStreamExt};
use tempfile::SpooledTempFile;
use varve_client::{Client, DirectoryReader, Error};
use varve_proto::codec::{decode_value, encode_value};
use varve_proto::{DirectoryEntry, DirectoryHandle, Errno};

use super::BATCH_ENTRY_COUNT;

/// A longer listing goes to a temporary file.
const MAX_MEMORY_BYTES: usize = 4 << 20;
const MAX_RESTART_COUNT: usize = 16;

pub(super) struct ListingSpool {
    file: SpooledTempFile,
    batch_sizes: std::vec::IntoIter<usize>,
}

impl ListingSpool {
    /// Reads `directory` at one instant, at first with `reader`. The inner error is the listing's.
    pub(super) async fn read_directory(
        client: &Client,
        directory: DirectoryHandle,
        mut reader: Result<DirectoryReader, Error>,
    ) -> anyhow::Result<Result<Self, Error>> {
        let mut restart_count = 0;
        loop {
            let result = match reader {
                Ok(reader) => Self::store_entries(reader).await?,
                Err(error) => Err(error),
            };
            match result {
                Err(Error::Errno(Errno::ESTALE)) if restart_count < MAX_RESTART_COUNT => {
                    restart_count += 1
                }
                result => return Ok(result),
            }
            reader = client.read_directory_of(directory).await;
        }
    }

    async fn store_entries(reader: DirectoryReader) -> anyhow::Result<Result<Self, Error>> {
        let (mut file, mut batch_sizes) = (SpooledTempFile::new(MAX_MEMORY_BYTES), Vec::new());
        let mut batches = reader.try_chunks(BATCH_ENTRY_COUNT);
        while let Some(batch) = batches.next().await {
            let bytes = match batch {
                Ok(entries) => encode_value(&entries),
                Err(error) => return Ok(Err(error.1)),
            };
            file.write_all(&bytes).context("cannot store a large listing in TMPDIR")?;
            batch_sizes.push(bytes.len());
        }
        file.rewind()?;
        Ok(Ok(Self { file, batch_sizes: batch_sizes.into_iter() }))
    }

    pub(super) fn read_batch(&mut self) -> anyhow::Result<Option<Vec<DirectoryEntry>>> {
        let Some(size) = self.batch_sizes.next() else { return Ok(None) };
        let mut bytes = vec![0; size];
        self.file.read_exact(&mut bytes)?;
        Ok(Some(decode_value(&bytes)?))
    }
}
