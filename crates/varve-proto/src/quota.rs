//! Usage and limits of users, groups and projects. `docs/quotas.md` describes them.

use std::fmt;
use std::ops::{AddAssign, Neg};

use serde::{Deserialize, Serialize};

use crate::{FileGeneration, InodeId};

/// IDs in one answer to [`QuotaQuery::List`].
pub const QUOTA_PAGE_LENGTH: usize = 16_384;
/// Limits that were ever set. All of them must fit in one frame.
pub const MAX_QUOTA_LIMIT_COUNT: usize = 500_000;
/// See [`crate::ChangeOutput::CreatedWithAllowance`].
pub const INITIAL_ALLOWANCE_BYTES: u64 = 64 << 10;

/// What an inode is charged to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum QuotaId {
    User(u32),
    Group(u32),
    Project(u32),
}

impl QuotaId {
    pub fn get_kind_and_number(self) -> (&'static str, u32) {
        match self {
            Self::User(number) => ("user", number),
            Self::Group(number) => ("group", number),
            Self::Project(number) => ("project", number),
        }
    }
}

impl fmt::Display for QuotaId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (kind, number) = self.get_kind_and_number();
        write!(formatter, "{kind} {number}")
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum QuotaResource {
    Bytes,
    Inodes,
}

impl QuotaResource {
    pub const ALL: [Self; 2] = [Self::Bytes, Self::Inodes];
}

/// What one limit applies to.
pub type QuotaKey = (QuotaId, QuotaResource);

/// Of two limits with one key, the greater replaces the other.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct QuotaLimit {
    pub version: u64,
    /// 0 means no limit.
    pub value: u64,
}

/// Usage, or a difference of it. The sizes of sparse files can sum to more than 64 bits.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaUsage {
    pub bytes: i128,
    pub inode_count: i64,
}

impl QuotaUsage {
    #[inline]
    pub fn get_amount(self, resource: QuotaResource) -> i128 {
        match resource {
            QuotaResource::Bytes => self.bytes,
            QuotaResource::Inodes => self.inode_count.into(),
        }
    }
}

impl AddAssign for QuotaUsage {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.bytes = self.bytes.wrapping_add(other.bytes);
        self.inode_count = self.inode_count.wrapping_add(other.inode_count);
    }
}

impl Neg for QuotaUsage {
    type Output = Self;

    #[inline]
    fn neg(self) -> Self {
        Self { bytes: self.bytes.wrapping_neg(), inode_count: self.inode_count.wrapping_neg() }
    }
}

/// The usage and the limits of one ID, on one shard or on several.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub usage: QuotaUsage,
    pub byte_limit: QuotaLimit,
    pub inode_limit: QuotaLimit,
}

impl Quota {
    /// Adds the usage of another shard, and keeps the later limits.
    pub fn add_shard(&mut self, other: Self) {
        self.usage += other.usage;
        self.byte_limit = self.byte_limit.max(other.byte_limit);
        self.inode_limit = self.inode_limit.max(other.inode_limit);
    }
}

/// A query about one shard's quotas. An administrator is a caller with `CAP_SYS_ADMIN`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum QuotaQuery {
    /// Returns `Quotas`. Another user's ID, or a group that the caller is not in, requires an
    /// administrator.
    Get(QuotaId),
    /// Returns `Quotas`: in order, the next IDs that have usage or a limit. Requires an administrator.
    List { after: Option<QuotaId> },
    /// Stores each limit that is greater than the known one, durably. Returns `Quotas` with the
    /// resulting limits and no usage. Requires an administrator.
    SetLimits { id: QuotaId, byte_limit: QuotaLimit, inode_limit: QuotaLimit },
    /// Returns `AllowedSize`, at least `size`, up to which the file may be written while it has
    /// `generation`. Gives `ESTALE` if it has another or no writer, and `EDQUOT`.
    ReserveSize { inode: InodeId, generation: FileGeneration, size: u64 },
}
