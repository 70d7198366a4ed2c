//! The contents of a small file, which its inode holds. `data_state.rs` describes the protocol.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The default of the cluster file's `inline_file_bytes`. See `journal/small-files.md`.
pub const DEFAULT_INLINE_FILE_BYTES: u64 = 16 << 10;
/// An owner shard refuses longer contents.
pub const MAX_INLINE_FILE_BYTES: u64 = 64 << 10;

#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InlineContents {
    /// Counts the commits of contents, so that a delayed commit or reply cannot undo a later one.
    pub revision: u64,
    /// If there are any, the file is *inline*: it consists of them and of zeros up to its size, and
    /// its objects hold no committed byte.
    pub bytes: Bytes,
}

/// Keeps users' data out of logs.
impl std::fmt::Debug for InlineContents {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} bytes of revision {}", self.bytes.len(), self.revision)
    }
}
