//! Identifiers.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::limits::MAX_SHARD_COUNT;

const SHARD_BITS: u32 = MAX_SHARD_COUNT.ilog2();

/// Index of a shard, from 0. With one replica, shard N is on metadata server N.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ShardId(pub u8);

impl ShardId {
    /// Returns the server of this shard in a cluster without replicas.
    pub fn to_unreplicated_server(self) -> MetadataServerId {
        MetadataServerId(self.0)
    }

    #[inline]
    pub fn to_index(self) -> usize {
        usize::from(self.0)
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Index of a server process in the cluster file, from 0. It leads some shards and follows others.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct MetadataServerId(pub u8);

impl MetadataServerId {
    /// Returns the shard of this server in a cluster without replicas.
    pub fn to_unreplicated_shard(self) -> ShardId {
        ShardId(self.0)
    }

    #[inline]
    pub fn to_index(self) -> usize {
        usize::from(self.0)
    }
}

impl fmt::Display for MetadataServerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// One attempt at one operation. A coordinator never reuses a sequence number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransactionId {
    pub coordinator: ShardId,
    pub sequence: u64,
}

impl fmt::Display for TransactionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.coordinator, self.sequence)
    }
}

/// An inode number: the ID of the creating transaction, then the owner shard. Never reused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct InodeId(pub u64);

impl InodeId {
    /// The root directory. Sequence numbers start at 1, so no transaction yields this number.
    pub const ROOT: Self = Self(1 << SHARD_BITS);

    pub fn new(creator: TransactionId, owner_shard: ShardId) -> Self {
        let prefix = creator.sequence << SHARD_BITS | u64::from(creator.coordinator.0);
        Self(prefix << SHARD_BITS | u64::from(owner_shard.0))
    }

    #[inline]
    pub fn get_owner_shard(self) -> ShardId {
        ShardId((self.0 % MAX_SHARD_COUNT as u64) as u8)
    }
}

impl fmt::Display for InodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A session on one shard, which issues the number durably.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId(pub u64);

/// Identifies a change across retries.
///
/// A slot carries one change at a time, with sequence numbers that increase from 1. Using a
/// higher sequence number acknowledges the slot's earlier replies, so a request that waits for
/// a dead server pins one stored reply and no other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId {
    pub session: SessionId,
    /// Below `MAX_SLOT_COUNT`. Clients reuse free slots before they take new ones.
    pub slot: u32,
    pub sequence: u64,
}

/// Count of record bytes that a shard has appended to its update log since it was formatted.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogPosition(pub u64);

/// Defines a newtype that is encoded and displayed as its `u64`. `: counter` adds `get_next`.
macro_rules! define_u64_newtype {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
    ($(#[$attribute:meta])* $name:ident: counter) => {
        define_u64_newtype!($(#[$attribute])* $name);

        impl $name {
            #[inline]
            #[must_use]
            pub fn get_next(self) -> Self {
                Self(self.0 + 1)
            }
        }
    };
}

define_u64_newtype! {
    /// Counts a replication group's leaders. Epoch 0 is the time before the first takeover.
    LeaderEpoch: counter
}

define_u64_newtype! {
    /// Random number that identifies one run of a shard's state machine, and so its lease table.
    ShardIncarnation
}

define_u64_newtype! {
    /// A client's count of connection attempts to one metadata shard.
    ConnectionGeneration: counter
}

define_u64_newtype! {
    /// Version of a leased value in a client's cache.
    LeaseGeneration: counter
}

define_u64_newtype! {
    /// Distinguishes the stores of one shard on a server: 0 if formatted, otherwise a full copy.
    StoreGeneration: counter
}
