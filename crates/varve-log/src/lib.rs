//! The update log: durable batches of opaque bytes in pre-written, recycled segment files.
//!
//! A [`LogPosition`](varve_proto::LogPosition) counts payload bytes only. A batch is stored as one
//! fragment per segment that it touches, and is replayed completely or not at all.
//!
//! ```
//! use varve_log::{LogError, LogHeader, LogWriter, SimulatedStorage, format_log};
//! use varve_proto::LogPosition;
//!
//! let storage = SimulatedStorage::default();
//! format_log(&storage, &LogHeader { log_id: 7, segment_bytes: 4096, block_bytes: 64 }, 2)?;
//! let mut log = LogWriter::open(storage.clone(), LogPosition(0), |_| Ok::<_, LogError>(()))?;
//! assert_eq!(log.append_batch(b"firstsecond")?, LogPosition(11));
//!
//! storage.cut_power(1);
//! let mut replayed = Vec::new();
//! LogWriter::open(storage, LogPosition(5), |records| {
//!     replayed.extend_from_slice(records);
//!     Ok::<_, LogError>(())
//! })?;
//! assert_eq!(replayed, b"second");
//! # Ok::<(), LogError>(())
//! ```

mod duplicate;
mod error;
mod format;
mod reader;
mod repair;
mod segment;
pub mod server_directory;
#[cfg(feature = "test-support")]
mod simulated;
mod start;
mod storage;
mod writer;

pub use duplicate::restore_duplicates;
pub use error::LogError;
pub use format::{LOG_VERSION, LogHeader, compute_checksum};
pub use reader::{Batch, LogReader};
pub use repair::{erase_unreadable_blocks, restore_log_header};
pub use segment::{
    SEGMENT_PREFIX, Segment, SegmentPlan, format_log, read_log_header, write_log_header,
};
#[cfg(feature = "test-support")]
pub use simulated::SimulatedStorage;
pub use start::LogStart;
pub use storage::{DirectoryStorage, Storage};
pub use writer::LogWriter;
