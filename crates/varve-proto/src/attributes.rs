//! Inode attributes, callers' identities and POSIX permission checks.

use serde::{Deserialize, Serialize};

use crate::{Acl, CapabilitySet, Credentials, Errno, FileGeneration, Node, Timestamp};

pub const ACCESS_READ: u16 = 0o4;
pub const ACCESS_WRITE: u16 = 0o2;
/// Execute permission on a file, search permission on a directory.
pub const ACCESS_EXECUTE: u16 = 0o1;

pub const MODE_SETUID: u16 = 0o4000;
pub const MODE_SETGID: u16 = 0o2000;
pub const MODE_STICKY: u16 = 0o1000;
/// All bits of a mode. The file type is not part of it.
pub const MODE_MASK: u16 = 0o7777;

/// Owner and mode of an inode.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Permissions {
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
}

impl Permissions {
    /// Fails with `EACCES` unless the mode, the inode's access `acl` or a capability gives `caller` every
    /// `ACCESS_*` bit of `access`. Executing a file without any execute bit is for the mount to refuse.
    #[inline]
    pub fn check_access(
        &self,
        acl: Option<&Acl>,
        caller: &Credentials,
        access: u16,
    ) -> Result<(), Errno> {
        let granted = if caller.uid == self.uid {
            self.mode >> 6
        // Linux ignores a list whose mask is empty.
        } else if let Some(acl) = acl.filter(|_| self.mode & 0o070 != 0) {
            if acl.grants_access(self, caller, access) { access } else { 0 }
        } else if caller.is_in_group(self.gid) {
            self.mode >> 3
        } else {
            self.mode
        };
        let capabilities = match access & ACCESS_WRITE {
            0 => CapabilitySet::DAC_OVERRIDE | CapabilitySet::DAC_READ_SEARCH,
            _ => CapabilitySet::DAC_OVERRIDE,
        };
        let is_granted =
            granted & access == access || caller.has_capability_over(capabilities, self);
        if is_granted { Ok(()) } else { Err(Errno::EACCES) }
    }

    /// Fails with `EPERM` unless `caller` is the owner or has `CAP_FOWNER` over that user.
    #[inline]
    pub fn check_owner(&self, caller: &Credentials) -> Result<(), Errno> {
        let is_owner = caller.uid == self.uid
            || caller.has_capability_for_ids(CapabilitySet::FOWNER, Some(self.uid), None);
        if is_owner { Ok(()) } else { Err(Errno::EPERM) }
    }

    /// Returns whether a removal from this directory needs [`Self::check_sticky_removal`].
    #[inline]
    pub fn restricts_removal(&self, caller: &Credentials) -> bool {
        self.mode & MODE_STICKY != 0
            && caller.uid != self.uid
            && !caller.has_global_capability(CapabilitySet::FOWNER)
    }

    /// Fails with `EPERM` unless `caller` may remove this inode from another user's sticky directory.
    pub fn check_sticky_removal(&self, caller: &Credentials) -> Result<(), Errno> {
        let is_allowed =
            caller.uid == self.uid || caller.has_capability_over(CapabilitySet::FOWNER, self);
        if is_allowed { Ok(()) } else { Err(Errno::EPERM) }
    }
}

/// The result of stat.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    pub node: Node,
    pub permissions: Permissions,
    /// The inode has an access control list, whose mask is the mode's group bits.
    pub has_acl: bool,
    /// For a directory, 2 plus the count of its subdirectories.
    pub link_count: u32,
    /// For a directory, the count of its entries; for a symbolic link, the bytes of its target.
    pub size: u64,
    /// Of a regular file's size in whole blocks, at least this much takes no space.
    pub hole_bytes: u64,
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

impl AttributeChanges {
    /// From format 6, this `uid` keeps the owner, and has only the other effects of `chown`, as -1 has there.
    pub const UNCHANGED_UID: u32 = u32::MAX;
}
