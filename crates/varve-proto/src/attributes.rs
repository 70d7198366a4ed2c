//! Inode attributes, callers' identities and POSIX permission checks.

use serde::{Deserialize, Serialize};

use crate::{Errno, FileGeneration, Node, Timestamp};

pub const ACCESS_READ: u16 = 0o4;
pub const ACCESS_WRITE: u16 = 0o2;
/// Execute permission on a file, search permission on a directory.
pub const ACCESS_EXECUTE: u16 = 0o1;

pub const MODE_SETUID: u16 = 0o4000;
pub const MODE_SETGID: u16 = 0o2000;
pub const MODE_STICKY: u16 = 0o1000;
/// All bits of a mode. The file type is not part of it.
pub const MODE_MASK: u16 = 0o7777;

/// The identity that a client node asserts for a caller. The default is root.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Credentials {
    pub uid: u32,
    pub gid: u32,
    /// Supplementary groups, at most `MAX_GROUP_COUNT`.
    pub groups: Vec<u32>,
    /// The caller's `SLURM_JOB_ID`, or 0. It attributes load in `varve top` and grants nothing.
    pub job_id: u32,
}

impl Credentials {
    /// The identity of a client's root user under root squash.
    pub const NOBODY: Self = Self { uid: 65534, gid: 65534, groups: Vec::new(), job_id: 0 };

    pub fn new(uid: u32, gid: u32, groups: Vec<u32>) -> Self {
        Self { uid, gid, groups, job_id: 0 }
    }

    #[inline]
    pub fn is_root(&self) -> bool {
        self.uid == 0
    }

    #[inline]
    pub fn is_in_group(&self, gid: u32) -> bool {
        self.gid == gid || self.groups.contains(&gid)
    }
}

/// Owner and mode of an inode.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Permissions {
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
}

impl Permissions {
    /// Fails with `EACCES` unless `caller` has every `ACCESS_*` bit of `access`. Root always
    /// passes; executing a file without any execute bit is for the mount to refuse.
    #[inline]
    pub fn check_access(&self, caller: &Credentials, access: u16) -> Result<(), Errno> {
        let granted = if caller.is_root() {
            0o7
        } else if caller.uid == self.uid {
            self.mode >> 6
        } else if caller.is_in_group(self.gid) {
            self.mode >> 3
        } else {
            self.mode
        };
        if granted & access == access { Ok(()) } else { Err(Errno::EACCES) }
    }

    /// Fails with `EPERM` unless `caller` is the owner or root.
    #[inline]
    pub fn check_owner(&self, caller: &Credentials) -> Result<(), Errno> {
        if caller.is_root() || caller.uid == self.uid { Ok(()) } else { Err(Errno::EPERM) }
    }
}

/// The result of stat.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    pub node: Node,
    pub permissions: Permissions,
    /// For a directory, 2 plus the count of its subdirectories.
    pub link_count: u32,
    /// For a directory, the count of its entries; for a symbolic link, the bytes of its target.
    pub size: u64,
    /// Device number of a device file, otherwise 0.
    pub device: u32,
    /// For a directory, the stripe count of directories made in it (1 single, -1 all reachable
    /// shards). Otherwise 0.
    pub default_stripe_count: i16,
    pub access_time: Timestamp,
    pub modify_time: Timestamp,
    pub change_time: Timestamp,
    pub contents: ContentState,
}

/// Whether a regular file's contents may be cached. Other inodes have the default.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ContentState {
    /// No other client has changed the contents since an earlier stat returned the same value.
    Stable(FileGeneration),
    /// Another client may write at any time.
    Volatile,
    /// Like `Volatile`, but the size and the times omit uncommitted writes.
    Provisional,
}

impl Default for ContentState {
    fn default() -> Self {
        Self::Stable(FileGeneration(0))
    }
}

/// A new value for a timestamp.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TimeChange {
    /// The shard's time. Write permission is sufficient if both times are set this way.
    Now,
    At(Timestamp),
}

/// The arguments of chmod, chown and utimens, applied atomically. `None` keeps the value.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AttributeChanges {
    pub mode: Option<u16>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub access_time: Option<TimeChange>,
    pub modify_time: Option<TimeChange>,
    /// Directories only, by their owner: -1, or 1 to `MAX_SHARD_COUNT`.
    pub default_stripe_count: Option<i16>,
}
