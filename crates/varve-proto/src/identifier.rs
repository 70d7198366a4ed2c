//! Identifiers.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::limits::MAX_SERVER_COUNT;

const SERVER_BITS: u32 = MAX_SERVER_COUNT.ilog2();

/// Index of a shard, from 0. With one replica, shard N is on metadata server N.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ServerId(pub u8);

impl ServerId {
    #[inline]
    pub fn to_index(self) -> usize {
        usize::from(self.0)
    }
}

impl fmt::Display for ServerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Index of a server process in the cluster file, from 0. It leads some shards and follows others.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct HostId(pub u8);

impl HostId {
    #[inline]
    pub fn to_index(self) -> usize {
        usize::from(self.0)
    }
}

impl fmt::Display for HostId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// One attempt at one operation. A coordinator never reuses a sequence number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransactionId {
    pub coordinator: ServerId,
    pub sequence: u64,
}

impl fmt::Display for TransactionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.coordinator, self.sequence)
    }
}

/// An inode number: the ID of the creating transaction, then the home server. Never reused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct InodeId(pub u64);

impl InodeId {
    /// The root directory. Sequence numbers start at 1, so no transaction yields this number.
    pub const ROOT: Self = Self(1 << SERVER_BITS);

    pub fn new(creator: TransactionId, home: ServerId) -> Self {
        let prefix = creator.sequence << SERVER_BITS | u64::from(creator.coordinator.0);
        Self(prefix << SERVER_BITS | u64::from(home.0))
    }

    #[inline]
    pub fn get_home(self) -> ServerId {
        ServerId((self.0 % MAX_SERVER_COUNT as u64) as u8)
    }
}

impl fmt::Display for InodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A session on one server, which issues the number durably.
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

/// Count of record bytes that a server has appended to its update log since it was formatted.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogPosition(pub u64);
