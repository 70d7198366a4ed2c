//! Copies of a store: for a replica that the log cannot bring up to date, and to repair damage.
//!
//! 1. The receiver opens a snapshot on one server, the *primary source*, and then on all other
//!    replicas at the same log point.
//! 2. It reads the keys in order into a new store. Where one source has a gap or has used up its
//!    rate, it continues with another. So copies that are damaged in different places yield a whole one.
//! 3. The primary source has meanwhile kept each checkpoint's table on its disk. The receiver
//!    ingests them until the log in memory continues the new store, however long step 2 took.
//! 4. One entry in the update log replaces the old store by the new one.
//!
//! An interrupted copy resumes from its [`CopyProgress`] with a later snapshot. Step 3 then starts at
//! the first snapshot's point.
//!
//! A server fetches four copies at once, and starts those of shards with fewer copies beside them. A
//! source serves the shard with the fewest copies first, and then its oldest copy. No copy starts on a
//! disk below its reserve.
//!
//! A copy records its progress after each 32 MiB. If any of its servers restarts, or the leader
//! changes, it resumes with a later snapshot and ingests the checkpoints since its first. The sources
//! keep those for 10 minutes, unless their disks are full. It starts again if the leader lacks one of
//! them, and a repair always does.
//!
//! The disk needs space for both stores meanwhile.

mod chunk;
mod progress;
mod receiver;
mod retention;
mod sender;
mod sources;

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use varve_proto::{LogPosition, MetadataServerId};
use varve_replica::LogPoint;

pub use self::chunk::{ChunkRead, CopyWrites, KeyChunk};
pub use self::progress::{COPY_PROGRESS_KEY, CopyProgress};
pub(crate) use self::receiver::{CopyPurpose, CopyState, IncomingCopy};
pub(crate) use self::sender::{CopyDemands, CopySender};
use crate::StoreId;

/// A receiver gives up a source that owes a response for this long.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// A source frees its snapshot and tables when the receiver has been unresponsive for this long.
const RECEIVER_TIMEOUT: Duration = Duration::from_secs(60);

/// A copy that this server sends.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CopyId {
    pub(crate) receiver: MetadataServerId,
    /// Unique to the attempt. It is also the receiver's new store, unless the attempt resumes one.
    pub(crate) target: StoreId,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum CopyRequest {
    /// Opens a snapshot at `point`. `None` addresses the primary source, which chooses the point.
    Open {
        point: Option<LogPoint>,
        /// A source whose store is below this position writes a checkpoint first.
        min_position: LogPosition,
        /// The points of the progress that the receiver resumes, if any.
        resumed_points: Vec<LogPoint>,
    },
    /// Starts a stream of `Keys`. With `lost_end`, no source can read all keys up to that one, and
    /// the stream has those that are present there.
    ReadKeys {
        start_key: Bytes,
        lost_end: Option<Bytes>,
    },
    /// Answered by `UpToDate`, or by a stream of the next table.
    ReadTable,
    /// Makes room for one further chunk in the stream's window.
    Acknowledge,
    Keepalive,
    Close,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum CopyResponse {
    Opened(LogPoint),
    /// Bytes that precede the pairs of the next `Keys`. The checkpoint's state may exceed a frame.
    KeyFragment(Bytes),
    Keys(KeyChunk),
    /// The last chunk has the point of the table's checkpoint.
    TableChunk {
        bytes: Bytes,
        end: Option<LogPoint>,
    },
    /// The source's log continues the tables that it has sent.
    UpToDate,
    /// The source refuses the copy, or has ended it.
    Closed,
    /// The primary source lacks a table that the `resumed_points` need.
    CannotResume,
}
