//! Sets of shards and of metadata servers.

use std::fmt;
use std::marker::PhantomData;
use std::ops::{BitAnd, BitOr, Sub};

use serde::{Deserialize, Serialize};

use crate::limits::MAX_SHARD_COUNT;
use crate::{MetadataServerId, ShardId};

/// Copies of one shard.
pub const MAX_REPLICA_COUNT: usize = 5;
/// Metadata servers that replication needs: the least count whose majorities share two voters.
pub const MIN_REPLICATED_SERVER_COUNT: usize = 4;

pub type ShardSet = IndexSet<ShardId>;
pub type MetadataServerSet = IndexSet<MetadataServerId>;

/// An identifier that is a small index.
pub trait SetMember: Copy {
    fn from_byte(index: u8) -> Self;
    fn to_byte(self) -> u8;
}

impl SetMember for ShardId {
    #[inline]
    fn from_byte(index: u8) -> Self {
        Self(index)
    }

    #[inline]
    fn to_byte(self) -> u8 {
        self.0
    }
}

impl SetMember for MetadataServerId {
    #[inline]
    fn from_byte(index: u8) -> Self {
        Self(index)
    }

    #[inline]
    fn to_byte(self) -> u8 {
        self.0
    }
}

/// A bit set of identifiers. Iteration is in increasing order.
// Two words, because `u128` would raise the alignment of every message to 16 bytes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct IndexSet<Id>([u64; 2], #[serde(skip)] PhantomData<Id>);

impl<Id: SetMember> IndexSet<Id> {
    pub const EMPTY: Self = Self([0; 2], PhantomData);

    /// Returns servers 0 to `member_count - 1`.
    pub fn from_count(member_count: usize) -> Self {
        (0..member_count.min(MAX_SHARD_COUNT)).map(|index| Id::from_byte(index as u8)).collect()
    }

    #[inline]
    fn from_bits(bits: u128) -> Self {
        Self([bits as u64, (bits >> 64) as u64], PhantomData)
    }

    #[inline]
    fn to_bits(self) -> u128 {
        u128::from(self.0[0]) | u128::from(self.0[1]) << 64
    }

    #[inline]
    pub fn contains(self, member: Id) -> bool {
        let index = member.to_byte();
        self.0.get(usize::from(index / 64)).is_some_and(|word| word >> (index % 64) & 1 != 0)
    }

    #[inline]
    pub fn contains_all(self, other: Self) -> bool {
        (other - self).is_empty()
    }

    #[inline]
    pub fn insert(&mut self, member: Id) {
        *self = *self | member.into();
    }

    #[inline]
    pub fn remove(&mut self, member: Id) {
        *self = *self - member.into();
    }

    #[inline]
    pub fn len(self) -> usize {
        self.to_bits().count_ones() as usize
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.0 == [0; 2]
    }

    #[inline]
    pub fn get_first(self) -> Option<Id> {
        self.iter().next()
    }

    #[inline]
    pub fn iter(self) -> impl Iterator<Item = Id> + Clone {
        let [mut low, mut high] = self.0;
        std::iter::from_fn(move || {
            let index = if low != 0 {
                take_lowest_bit(&mut low)
            } else if high != 0 {
                64 + take_lowest_bit(&mut high)
            } else {
                return None;
            };
            Some(Id::from_byte(index))
        })
    }
}

impl ShardSet {
    /// Returns the servers of these shards in a cluster without replicas.
    pub fn to_unreplicated_servers(self) -> MetadataServerSet {
        IndexSet(self.0, PhantomData)
    }
}

impl MetadataServerSet {
    /// Returns the shards of these servers in a cluster without replicas.
    pub fn to_unreplicated_shards(self) -> ShardSet {
        IndexSet(self.0, PhantomData)
    }
}

/// Clears the lowest set bit of `word`, and returns its index.
#[inline]
fn take_lowest_bit(word: &mut u64) -> u8 {
    let index = word.trailing_zeros() as u8;
    *word &= word.wrapping_sub(1);
    index
}

impl<Id: SetMember> From<Id> for IndexSet<Id> {
    /// An index of `MAX_SHARD_COUNT` or more gives the empty set.
    #[inline]
    fn from(member: Id) -> Self {
        Self::from_bits(1u128.checked_shl(u32::from(member.to_byte())).unwrap_or(0))
    }
}

impl<Id: SetMember> FromIterator<Id> for IndexSet<Id> {
    #[inline]
    fn from_iter<I: IntoIterator<Item = Id>>(servers: I) -> Self {
        servers.into_iter().fold(Self::EMPTY, |set, member| set | member.into())
    }
}

impl<Id: SetMember> BitOr for IndexSet<Id> {
    type Output = Self;

    #[inline]
    fn bitor(self, other: Self) -> Self {
        Self::from_bits(self.to_bits() | other.to_bits())
    }
}

impl<Id: SetMember> BitAnd for IndexSet<Id> {
    type Output = Self;

    #[inline]
    fn bitand(self, other: Self) -> Self {
        Self::from_bits(self.to_bits() & other.to_bits())
    }
}

impl<Id: SetMember> Sub for IndexSet<Id> {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        Self::from_bits(self.to_bits() & !other.to_bits())
    }
}

impl<Id: SetMember> fmt::Debug for IndexSet<Id> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter().map(Id::to_byte)).finish()
    }
}
