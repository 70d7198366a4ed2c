//! Errors of the log.

use std::io;

use rustix::io::Errno;

use crate::LOG_VERSION;

/// Why the log cannot be read or written. Only [`LogError::Full`] permits a retry.
#[derive(Debug, thiserror::Error)]
pub enum LogError {
    #[error("cannot {action} log file {file_name}: {cause}")]
    Io { action: &'static str, file_name: String, cause: io::Error },
    #[error("the log has no header file: the directory is empty or was never formatted")]
    Unformatted,
    #[error("cannot format the log: its directory is not empty")]
    NotEmpty,
    #[error("the log's header file is damaged")]
    DamagedHeader,
    #[error("the log's start file is damaged")]
    DamagedStart,
    #[error("the log has format version {0}, but this program supports version {LOG_VERSION}")]
    UnknownVersion(u32),
    #[error(
        "invalid log geometry: block_bytes {block_bytes} must be a power of two of at least 64, \
         and segment_bytes {segment_bytes} a positive multiple of it"
    )]
    InvalidGeometry { segment_bytes: u32, block_bytes: u32 },
    #[error(
        "the log is damaged: it is readable up to position {readable_position}, \
         but was durable up to position {durable_position}"
    )]
    Damaged { readable_position: u64, durable_position: u64 },
    #[error("the log does not contain position {0}, where replay must start")]
    MissingPosition(u64),
    /// Nothing was written. Retry after a release, or once the disk has free space.
    #[error("all log segments are in use, and the disk has no space for another")]
    Full,
    #[error("the log is unusable after a failed write or fsync")]
    Poisoned,
}

impl LogError {
    /// Returns whether a read has failed with `EIO`.
    pub fn is_unreadable_block(&self) -> bool {
        matches!(self, Self::Io { action: "read", cause, .. }
            if Errno::from_io_error(cause) == Some(Errno::IO))
    }

    pub(crate) fn is_out_of_space(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io { cause, .. } if matches!(cause.kind(), StorageFull | QuotaExceeded))
    }
}

/// Adds the action and the file name to an I/O error.
pub(crate) trait IoContext<T> {
    fn add_context(self, action: &'static str, file_name: &str) -> Result<T, LogError>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, action: &'static str, file_name: &str) -> Result<T, LogError> {
        self.map_err(|cause| LogError::Io { action, file_name: file_name.to_owned(), cause })
    }
}
