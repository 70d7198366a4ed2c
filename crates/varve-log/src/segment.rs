//! The files of a log: its header file and its segments.

use std::io::ErrorKind;

use crate::error::IoContext;
use crate::{LogError, LogHeader, Storage};

const HEADER_FILE_NAME: &str = "header";
/// Starts the name of each segment file.
pub const SEGMENT_PREFIX: &str = "segment-";
/// Bytes per write while a segment is pre-written. Each is synced by itself, so that a commit on
/// the same disk never queues behind a whole segment.
const PREPARATION_CHUNK_BYTES: usize = 1 << 20;
/// A longer header file is damaged, or has an unknown version.
const MAX_HEADER_FILE_BYTES: u64 = 4096;

/// An open segment file. Its number says nothing about the positions that it holds.
pub struct Segment<S: Storage> {
    pub(crate) storage: S,
    pub(crate) number: u32,
    pub(crate) name: String,
    file: S::File,
    /// Where the [duplicate](crate::restore_duplicates) begins, if writes must reach one.
    duplicate_offset: Option<usize>,
}

impl<S: Storage> Segment<S> {
    /// Opens all segments, in the order of their numbers.
    pub(crate) fn open_all(storage: &S, is_writable: bool) -> Result<Vec<Self>, LogError> {
        let mut segments = Vec::new();
        for name in storage.list_files().add_context("list", ".")? {
            if let Some(Ok(number)) = name.strip_prefix(SEGMENT_PREFIX).map(str::parse) {
                let file = match storage.open_file(&name, is_writable) {
                    // The log's writer has removed a free segment since the listing.
                    Err(cause) if !is_writable && cause.kind() == ErrorKind::NotFound => continue,
                    result => result.add_context("open", &name)?,
                };
                segments.push(Self {
                    storage: storage.clone(),
                    number,
                    name,
                    file,
                    duplicate_offset: None,
                });
            }
        }
        segments.sort_by_key(|segment| segment.number);
        Ok(segments)
    }

    /// Removes the file. After a crash it may exist again, as a free segment.
    pub fn remove_file(self) -> Result<(), LogError> {
        self.storage.remove_file(&self.name).add_context("remove", &self.name)
    }

    pub(crate) fn get_size(&self) -> Result<u64, LogError> {
        self.storage.get_size(&self.file).add_context("stat", &self.name)
    }

    pub(crate) fn read_at(&self, offset: usize, buffer: &mut [u8]) -> Result<(), LogError> {
        self.storage.read_at(&self.file, offset as u64, buffer).add_context("read", &self.name)
    }

    /// Returns whether the file has a duplicate, which [`Self::write_durably`] then also writes.
    pub(crate) fn detect_duplicate(&mut self, header: &LogHeader) -> Result<bool, LogError> {
        let has_duplicate = self.get_size()? >= 2 * u64::from(header.segment_bytes);
        self.duplicate_offset = has_duplicate.then_some(header.segment_bytes as usize);
        Ok(has_duplicate)
    }

    pub(crate) fn write_at(&self, offset: usize, bytes: &[u8]) -> Result<(), LogError> {
        self.storage.write_at(&self.file, offset as u64, bytes).add_context("write", &self.name)
    }

    pub(crate) fn write_durably(&self, offset: usize, bytes: &[u8]) -> Result<(), LogError> {
        self.write_at(offset, bytes)?;
        if let Some(duplicate_offset) = self.duplicate_offset {
            self.write_at(duplicate_offset + offset, bytes)?;
        }
        self.storage.sync_file(&self.file).add_context("fsync", &self.name)
    }

    /// Ensures that whatever is read from this segment afterwards is durable.
    pub(crate) fn flush_cache(&self) -> Result<(), LogError> {
        self.storage.sync_file(&self.file).add_context("fsync", &self.name)?;
        self.storage.drop_cache(&self.file).add_context("drop the cache of", &self.name)
    }
}

/// A segment that is yet to be created, on any thread.
pub struct SegmentPlan<S: Storage> {
    pub(crate) storage: S,
    pub(crate) header: LogHeader,
    pub(crate) number: u32,
    pub(crate) has_duplicate: bool,
}

impl<S: Storage> SegmentPlan<S> {
    /// Creates and pre-writes the file, so that appends change no file system metadata.
    /// Returns [`LogError::Full`], and leaves no file, if the disk has no space for it.
    pub fn prepare_segment(self) -> Result<Segment<S>, LogError> {
        let name = format!("{SEGMENT_PREFIX}{:06}", self.number);
        self.write_file(name.clone()).map_err(|error| {
            // If the file stays, the next `LogWriter::open` removes it.
            let _ = self.storage.remove_file(&name);
            if error.is_out_of_space() { LogError::Full } else { error }
        })
    }

    fn write_file(&self, name: String) -> Result<Segment<S>, LogError> {
        let file = self.storage.create_file(&name).add_context("create", &name)?;
        let mut segment = Segment {
            storage: self.storage.clone(),
            number: self.number,
            name,
            file,
            duplicate_offset: None,
        };
        let segment_bytes = self.header.segment_bytes as usize;
        let mut chunk = self.header.create_empty_block();
        chunk.resize(PREPARATION_CHUNK_BYTES.min(segment_bytes), 0);
        for half_offset in [0].into_iter().chain(self.has_duplicate.then_some(segment_bytes)) {
            for offset in (0..segment_bytes).step_by(PREPARATION_CHUNK_BYTES) {
                let bytes = &chunk[..chunk.len().min(segment_bytes - offset)];
                segment.write_durably(half_offset + offset, bytes)?;
            }
        }
        segment.detect_duplicate(&self.header)?;
        self.storage.sync_directory().add_context("fsync", ".")?;
        segment.flush_cache()?;
        Ok(segment)
    }
}

/// Creates an empty log with `segment_count` segments in the empty directory `storage`.
pub fn format_log<S: Storage>(
    storage: &S,
    header: &LogHeader,
    segment_count: u32,
) -> Result<(), LogError> {
    header.validate_geometry()?;
    // The root of a fresh ext4 volume contains `lost+found`.
    if storage.list_files().add_context("list", ".")?.iter().any(|name| name != "lost+found") {
        return Err(LogError::NotEmpty);
    }
    for number in 0..segment_count {
        SegmentPlan { storage: storage.clone(), header: *header, number, has_duplicate: false }
            .prepare_segment()?;
    }
    // The header file comes last, so an interrupted format leaves no usable log.
    write_log_header(storage, header)
}

/// Creates or replaces the header file, not atomically. With a new `log_id`, the log is empty.
pub fn write_log_header<S: Storage>(storage: &S, header: &LogHeader) -> Result<(), LogError> {
    let name = HEADER_FILE_NAME;
    if storage.list_files().add_context("list", ".")?.iter().any(|listed| listed == name) {
        storage.remove_file(name).add_context("remove", name)?;
    }
    let file = storage.create_file(name).add_context("create", name)?;
    storage.write_at(&file, 0, &header.encode_bytes()).add_context("write", name)?;
    storage.sync_file(&file).add_context("fsync", name)?;
    storage.sync_directory().add_context("fsync", ".")
}

/// Reads and validates the header file of the log in `storage`.
pub fn read_log_header<S: Storage>(storage: &S) -> Result<LogHeader, LogError> {
    LogHeader::decode_bytes(&read_header_bytes(storage)?)
}

pub(crate) fn read_header_bytes<S: Storage>(storage: &S) -> Result<Vec<u8>, LogError> {
    let name = HEADER_FILE_NAME;
    let file = match storage.open_file(name, false) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => {
            return Err(LogError::Unformatted);
        }
        result => result.add_context("open", name)?,
    };
    let size = storage.get_size(&file).add_context("stat", name)?;
    let mut bytes = vec![0; size.min(MAX_HEADER_FILE_BYTES) as usize];
    storage.read_at(&file, 0, &mut bytes).add_context("read", name)?;
    Ok(bytes)
}
