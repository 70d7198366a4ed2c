//! Holds the listing of a directory, so that it is complete before its first entry is used.
//!
//! Servers can lose a snapshot. A listing that nobody has used yet can start again in a new one.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use futures::{StreamExt, TryStreamExt};
use varve_proto::codec::{decode_value, encode_value};
use varve_proto::{DirectoryEntry, DirectoryHandle, Errno};

use crate::{Client, DirectoryReader, Error};

/// The rest of a longer listing goes to a temporary file.
const MAX_MEMORY_BYTES: u64 = 4 << 20;
const MAX_RESTART_COUNT: usize = 16;

enum Batch {
    Memory(Vec<DirectoryEntry>),
    File(Range<u64>),
}

/// The space that a [`ListingSpool`] takes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct SpoolSize {
    pub memory_bytes: u64,
    pub file_bytes: u64,
}

/// All entries of a directory at one instant, in the order of [`varve_proto::Name`]. Reading them needs
/// no server. The accesses to its temporary file block.
#[derive(Default)]
pub struct ListingSpool {
    /// Each with the hash of its last name.
    batches: Vec<(u64, Batch)>,
    file: Option<File>,
    size: SpoolSize,
}

impl ListingSpool {
    /// The most entries that [`Self::read_batch`] returns.
    pub const BATCH_ENTRY_COUNT: usize = 512;

    /// Reads `directory`, at first with the unused `reader`. Entries that cannot be written to a file in
    /// `temporary_directory` stay in memory.
    pub async fn read_directory(
        client: &Client,
        directory: DirectoryHandle,
        reader: DirectoryReader,
        temporary_directory: &Path,
    ) -> Result<Self, Error> {
        Self::read_within_quota(client, directory, reader, temporary_directory, |_| true).await
    }

    /// Like [`Self::read_directory`]. `try_reserve` must accept each new total size, which replaces the
    /// previous one. Gives `ENOMEM` if it accepts a batch neither in memory nor in the file.
    pub async fn read_within_quota(
        client: &Client,
        directory: DirectoryHandle,
        mut reader: DirectoryReader,
        temporary_directory: &Path,
        mut try_reserve: impl FnMut(SpoolSize) -> bool,
    ) -> Result<Self, Error> {
        let mut restart_count = 0;
        loop {
            match Self::store_entries(reader, temporary_directory, &mut try_reserve).await {
                Err(Error::Errno(Errno::ESTALE)) if restart_count < MAX_RESTART_COUNT => {
                    restart_count += 1
                }
                result => return result,
            }
            reader = client.read_directory_of(directory).await?;
        }
    }

    async fn store_entries(
        mut reader: DirectoryReader,
        temporary_directory: &Path,
        try_reserve: &mut impl FnMut(SpoolSize) -> bool,
    ) -> Result<Self, Error> {
        let mut spool = Self::default();
        loop {
            let entries: Vec<_> =
                reader.by_ref().take(Self::BATCH_ENTRY_COUNT).try_collect().await?;
            if entries.is_empty() {
                return Ok(spool);
            }
            spool.append_batch(entries, temporary_directory, try_reserve)?;
        }
    }

    /// Appends a result of [`Self::read_batch`].
    #[doc(hidden)]
    pub fn append_batch(
        &mut self,
        entries: Vec<DirectoryEntry>,
        temporary_directory: &Path,
        try_reserve: &mut impl FnMut(SpoolSize) -> bool,
    ) -> Result<(), Errno> {
        let last_hash = entries.last().ok_or(Errno::EINVAL)?.name.get_hash();
        let batch = self.store_batch(entries, temporary_directory, try_reserve)?;
        self.batches.push((last_hash, batch));
        Ok(())
    }

    fn store_batch(
        &mut self,
        entries: Vec<DirectoryEntry>,
        temporary_directory: &Path,
        try_reserve: &mut impl FnMut(SpoolSize) -> bool,
    ) -> Result<Batch, Errno> {
        let name_bytes: usize = entries.iter().map(|it| it.name.as_bytes().len()).sum();
        let mut size = self.size;
        size.memory_bytes += (size_of_val(entries.as_slice()) + name_bytes) as u64;
        if self.size.memory_bytes >= MAX_MEMORY_BYTES || !try_reserve(size) {
            match self.append_to_file(&entries, temporary_directory, try_reserve) {
                Ok(range) => return Ok(Batch::File(range)),
                Err(_) if try_reserve(size) => {}
                Err(_) => return Err(Errno::ENOMEM),
            }
        }
        self.size = size;
        Ok(Batch::Memory(entries))
    }

    fn append_to_file(
        &mut self,
        entries: &[DirectoryEntry],
        temporary_directory: &Path,
        try_reserve: &mut impl FnMut(SpoolSize) -> bool,
    ) -> io::Result<Range<u64>> {
        let (bytes, offset) = (encode_value(&entries), self.size.file_bytes);
        let size = SpoolSize { file_bytes: offset + bytes.len() as u64, ..self.size };
        if !try_reserve(size) {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        let file = match &mut self.file {
            Some(file) => file,
            file => file.insert(tempfile::tempfile_in(temporary_directory)?),
        };
        file.write_all_at(&bytes, offset)?;
        self.size = size;
        Ok(offset..size.file_bytes)
    }

    pub fn get_batch_count(&self) -> usize {
        self.batches.len()
    }

    /// Returns the index of the batch with the first name whose hash is `hash` or more.
    pub fn find_batch(&self, hash: u64) -> usize {
        self.batches.partition_point(|&(last_hash, _)| last_hash < hash)
    }

    /// Returns `None` if `index` is beyond the last batch.
    pub fn read_batch(&self, index: usize) -> io::Result<Option<Vec<DirectoryEntry>>> {
        match self.batches.get(index) {
            None => Ok(None),
            Some((_, Batch::Memory(entries))) => Ok(Some(entries.clone())),
            Some((_, Batch::File(range))) => {
                let mut bytes = vec![0; (range.end - range.start) as usize];
                let file = self.file.as_ref().expect("the batch was written to the file");
                file.read_exact_at(&mut bytes, range.start)?;
                decode_value(&bytes).map(Some).map_err(io::Error::other)
            }
        }
    }
}
