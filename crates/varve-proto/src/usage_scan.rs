//! The scan that sums one shard's files by owner and by the time of their last use.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use crate::{InodeId, LogPosition, Timestamp};

/// The length of [`UsageScanRequest::time_bounds`].
pub const MAX_TIME_BOUND_COUNT: usize = 16;

/// The IDs by which a scan groups files.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageGrouping {
    pub by_user: bool,
    pub by_group: bool,
    pub by_project: bool,
}

/// Requests one page. It requires an administrator.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageScanRequest {
    pub grouping: UsageGrouping,
    pub time_bounds: Vec<Timestamp>,
    /// `None`, or the previous page's `next_inode`. The first page waits for a checkpoint, so the
    /// scan includes all earlier changes.
    pub start: Option<InodeId>,
    /// The shard sets it while the request waits for that checkpoint.
    #[serde(skip)]
    pub checkpoint_position: Option<LogPosition>,
}

/// An ID that the grouping omits is `None`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct UsageGroup {
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub project_id: Option<u32>,
    /// The count of `time_bounds` that are later than the files' last use.
    pub age_index: u8,
}

/// Inodes other than directories, each counted once, and the sum of their sizes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileTotals {
    pub file_count: u64,
    pub bytes: u128,
}

impl AddAssign for FileTotals {
    fn add_assign(&mut self, other: Self) {
        self.file_count += other.file_count;
        self.bytes += other.bytes;
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsagePage {
    pub groups: Vec<(UsageGroup, FileTotals)>,
    /// `None` in the last page.
    pub next_inode: Option<InodeId>,
}
