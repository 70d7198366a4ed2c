//! Leases: what a client may cache, and the messages that grant, renew and revoke it.
//!
//! A shard numbers its grants and revocations from one counter, so a client can order them
//! whichever way they travel.

use serde::{Deserialize, Serialize};

use crate::{
    Acls, Attributes, FileHandle, FileState, InodeId, Name, Node, Permissions, ShardId,
    ShardIncarnation, Timestamp, Xattrs,
};

/// What one lease covers, on the shard that granted it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LeaseKey {
    /// What a name names, or its absence.
    Entry { directory: InodeId, name_hash: u64 },
    /// A whole file inode, or a directory's permissions, ACLs and extended attributes.
    Inode(InodeId),
    /// All names and attributes of one stripe of a directory.
    Stripe(InodeId),
}

impl LeaseKey {
    #[inline]
    pub fn from_entry(directory: InodeId, name: &Name) -> Self {
        Self::Entry { directory, name_hash: name.get_hash() }
    }
}

/// Bound on the targets of one `ClientMessage::RestoreLeases`.
pub const MAX_RESTORED_LEASE_COUNT: usize = 64;

/// A [`LeaseKey`] with what a shard needs to read its value.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseTarget {
    Entry { directory: InodeId, name: Name },
    File(FileHandle),
    Directory(InodeId),
    Stripe(InodeId),
}

/// A stripe without its entries.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeHeader {
    /// The directory's attributes, as if this were its only stripe.
    pub attributes: Attributes,
    /// `modify_time` was set by utimens, and no entry of this stripe has changed since.
    pub is_modify_time_explicit: bool,
    /// Equal versions of one stripe have equal entries.
    pub version: u64,
    /// What `attributes` includes.
    pub time_offsets: TimeOffsets,
}

/// Counts of a stripe's changes, which add as many nanoseconds to its directory's times.
///
/// Those are the maximum over the stripes, which a change with an earlier time does not raise. The
/// sum of the counts makes each change visible, in any order. A transaction on all stripes moves
/// a large count into their times, so that the sum stays small.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeOffsets {
    pub modify: u32,
    /// At least `modify`.
    pub change: u32,
}

/// Returns the attributes of the directory that consists of `stripes`, which must not be empty.
pub fn merge_stripes(stripes: &[StripeHeader]) -> Attributes {
    let mut merged = Attributes { size: 0, link_count: 2, ..stripes[0].attributes };
    let mut latest_modification = (false, Timestamp(i64::MIN));
    let mut latest_change = Timestamp(i64::MIN);
    let (mut modify_offset, mut change_offset) = (0, 0);
    for StripeHeader { attributes, is_modify_time_explicit, time_offsets, .. } in stripes {
        merged.size = merged.size.saturating_add(attributes.size);
        merged.link_count =
            merged.link_count.saturating_add(attributes.link_count.saturating_sub(2));
        let modify_time = attributes.modify_time.add_nanoseconds(-i64::from(time_offsets.modify));
        let change_time = attributes.change_time.add_nanoseconds(-i64::from(time_offsets.change));
        // An entry change overrides an earlier utimens, even one that set a later time.
        latest_modification = latest_modification.max((!is_modify_time_explicit, modify_time));
        latest_change = latest_change.max(change_time);
        modify_offset += i64::from(time_offsets.modify);
        change_offset += i64::from(time_offsets.change);
    }
    merged.modify_time = latest_modification.1.add_nanoseconds(modify_offset);
    merged.change_time = latest_change.add_nanoseconds(change_offset);
    merged
}

/// The leased state of an inode that is not a directory.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeasedFile {
    pub attributes: Attributes,
    /// `None` for a file without link target, extended attributes and data state.
    pub extension: Option<Box<LeasedFileExtension>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeasedFileExtension {
    #[serde(with = "serde_bytes")]
    pub symlink_target: Vec<u8>,
    /// `None` if they are too large for a grant.
    pub xattrs: Option<Xattrs>,
    /// `None` for a file without a data state.
    pub state: Option<FileState>,
    pub is_immutable: bool,
    pub acls: Option<Box<Acls>>,
}

/// A granted key with its value.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grant {
    Entry {
        directory: InodeId,
        name: Name,
        node: Option<Node>,
    },
    File(LeasedFile),
    /// `xattrs` is `None` if they are too large for a grant, or if the shard does not store them.
    Directory {
        inode: InodeId,
        permissions: Permissions,
        xattrs: Option<Xattrs>,
        acls: Option<Box<Acls>>,
    },
    /// The entries that the client knows of `base_version` stay valid, apart from `entries`. It
    /// knows all of them when their count equals the size in `header`.
    Stripe {
        header: StripeHeader,
        base_version: u64,
        entries: Vec<(Name, Option<Node>)>,
    },
}

impl Grant {
    /// Returns whether [`LeaseScope::Directories`] includes the grant.
    #[inline]
    pub fn is_for_path_walks(&self) -> bool {
        matches!(self, Self::Directory { .. } | Self::Entry { node: Some(Node::Directory(_)), .. })
    }

    #[inline]
    pub fn get_key(&self) -> LeaseKey {
        match self {
            Self::Entry { directory, name, .. } => LeaseKey::from_entry(*directory, name),
            Self::File(file) => LeaseKey::Inode(file.attributes.node.get_inode()),
            Self::Directory { inode, .. } => LeaseKey::Inode(*inode),
            Self::Stripe { header, .. } => LeaseKey::Stripe(header.attributes.node.get_inode()),
        }
    }
}

/// One connection of one client to a shard. Leases end with it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    /// Differs for each instance of the shard's state machine.
    #[serde(with = "fixed_width_incarnation")]
    pub incarnation: ShardIncarnation,
    pub connection: u64,
}

/// Grants, and a renewal of the client's timer for `shard`. Any shard may relay it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseUpdate {
    pub shard: ShardId,
    /// The update is void unless this is the client's current attachment to `shard`.
    pub attachment: Attachment,
    /// A grant is void if its key was revoked with a higher number.
    pub sequence: u64,
    /// The renewal counts only if the client has applied the revocation with this number.
    pub last_revocation: u64,
    /// How long the timer runs, from the send time of the request that is being answered.
    pub term_milliseconds: u16,
    pub grants: Vec<Grant>,
}

/// A renewal of the client's timer for one shard. See [`LeaseUpdate`] for the fields.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimerRenewal {
    pub attachment: Attachment,
    pub last_revocation: u64,
    pub term_milliseconds: u16,
}

impl LeaseUpdate {
    #[inline]
    pub fn get_renewal(&self) -> TimerRenewal {
        let &Self { attachment, last_revocation, term_milliseconds, .. } = self;
        TimerRenewal { attachment, last_revocation, term_milliseconds }
    }
}

/// Ends the grants of `keys` that have a lower number than `sequence`, also those in flight.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    #[serde(with = "fixed_width_incarnation")]
    pub incarnation: ShardIncarnation,
    pub sequence: u64,
    pub keys: Vec<LeaseKey>,
    /// A change waits for `ClientMessage::ConfirmRevocation`.
    pub needs_confirmation: bool,
}

/// Names one grant.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantId {
    pub shard: ShardId,
    #[serde(with = "fixed_width_incarnation")]
    pub incarnation: ShardIncarnation,
    pub sequence: u64,
    pub key: LeaseKey,
}

/// Which of the keys that a request reads or writes the client asks for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseScope {
    /// Entries that name directories, and directories' permissions: what a path walk needs.
    Directories,
    All,
}

/// The part of a request that concerns leases. It may differ between retries.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseRequest {
    pub scope: LeaseScope,
    /// Grants that the client never uses again, so that they need no revocation: those that this
    /// request affects, and those that it has evicted.
    pub released_grants: Vec<GrantId>,
}

/// Encodes a [`ShardIncarnation`] in 8 bytes: the varint of a random number is longer.
mod fixed_width_incarnation {
    use serde::{Deserializer, Serializer};

    use crate::ShardIncarnation;

    pub(super) fn serialize<S: Serializer>(
        incarnation: &ShardIncarnation,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        postcard::fixint::le::serialize(&incarnation.0, serializer)
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<ShardIncarnation, D::Error> {
        postcard::fixint::le::deserialize(deserializer).map(ShardIncarnation)
    }
}
