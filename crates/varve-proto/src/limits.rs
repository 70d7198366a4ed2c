//! Limits on every size that a client controls, and the terms that both sides must agree on.

use std::time::Duration;

/// Shards in one cluster.
pub const MAX_SHARD_COUNT: usize = 128;
/// Metadata servers in one cluster. Each has brought at least one shard.
pub const MAX_METADATA_SERVER_COUNT: usize = MAX_SHARD_COUNT;
/// Stripes of a directory whose stripe count is -1.
pub const MAX_AUTOMATIC_STRIPE_COUNT: usize = 16;
/// Bytes in a name, and in the name of an extended attribute.
pub const MAX_NAME_BYTES: usize = 255;
/// Bytes in a path or a symbolic link's target.
pub const MAX_PATH_BYTES: usize = 4095;
/// Entries in the `expected_path` of a change: as many as a path of `MAX_PATH_BYTES` can have.
pub const MAX_PATH_ENTRY_COUNT: usize = MAX_PATH_BYTES.div_ceil(2);
/// Symbolic links that one path walk follows.
pub const MAX_SYMLINK_DEPTH: usize = 40;
/// Hard links to one file.
pub const MAX_LINK_COUNT: u32 = i32::MAX as u32;
/// Bytes in the value of one extended attribute.
pub const MAX_XATTR_VALUE_BYTES: usize = 64 << 10;
/// Bytes in all names and values of one inode's extended attributes.
pub const MAX_XATTR_TOTAL_BYTES: usize = 128 << 10;
/// Entries in an access control list: as many as the kernel reads from a mount.
pub const MAX_ACL_ENTRY_COUNT: usize = 511;
/// Supplementary groups of a caller.
pub const MAX_GROUP_COUNT: usize = 1024;
/// Slots in a session, and so unacknowledged changes from one client to one shard.
pub const MAX_SLOT_COUNT: u32 = 1 << 16;
/// Bytes in one frame.
pub const MAX_FRAME_BYTES: usize = 16 << 20;

/// How long a renewal lets a client use a shard's leases, from the send time of its request,
/// unless the cluster file sets another term.
pub const LEASE_TERM: Duration = Duration::from_secs(1);
/// How long an open file outlives its last link or its client, unless the cluster file sets it.
pub const DEFAULT_OPEN_LEASE_TERM: Duration = Duration::from_secs(60);

/// Returns the age at which a client renews an open lease of `open_lease_term`.
pub fn get_renewal_period(open_lease_term: Duration) -> Duration {
    open_lease_term / 20
}

/// Returns how often, at least, a client checks for due renewals.
pub fn get_renewal_check_period(open_lease_term: Duration) -> Duration {
    (open_lease_term / 10).min(Duration::from_millis(500))
}

/// Returns how long a shard keeps an open lease for which its client assumes `term`.
pub fn add_open_lease_margins(term: Duration) -> Duration {
    add_drift_margin(term) + get_renewal_period(term) + get_renewal_check_period(term)
}

/// Returns how long to wait for `term` to pass on another machine. Clock rates may differ by 5%.
#[inline]
pub fn add_drift_margin(term: Duration) -> Duration {
    term + term / 10
}
/// The names in one [`crate::Change::RemoveFiles`].
pub const MAX_REMOVED_FILE_COUNT: usize = 64;
