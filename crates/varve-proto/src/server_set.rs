//! Sets of metadata servers.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};

use serde::{Deserialize, Serialize};

use crate::ServerId;
use crate::limits::MAX_SERVER_COUNT;

/// Copies of one shard.
pub const MAX_REPLICA_COUNT: usize = 5;
/// Metadata servers that replication needs: the least count whose majorities share two voters.
pub const MIN_REPLICATED_SERVER_COUNT: usize = 4;

/// A bit set of servers. Iteration is in increasing order.
// Two words, because `u128` would raise the alignment of every message to 16 bytes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServerSet([u64; 2]);

impl ServerSet {
    pub const EMPTY: Self = Self([0; 2]);

    /// Returns servers 0 to `server_count - 1`.
    pub fn from_count(server_count: usize) -> Self {
        (0..server_count.min(MAX_SERVER_COUNT)).map(|index| ServerId(index as u8)).collect()
    }

    #[inline]
    fn from_bits(bits: u128) -> Self {
        Self([bits as u64, (bits >> 64) as u64])
    }

    #[inline]
    fn to_bits(self) -> u128 {
        u128::from(self.0[0]) | u128::from(self.0[1]) << 64
    }

    #[inline]
    pub fn contains(self, server: ServerId) -> bool {
        self.0.get(server.to_index() / 64).is_some_and(|word| word >> (server.0 % 64) & 1 != 0)
    }

    #[inline]
    pub fn contains_all(self, other: Self) -> bool {
        (other - self).is_empty()
    }

    #[inline]
    pub fn insert(&mut self, server: ServerId) {
        *self = *self | server.into();
    }

    #[inline]
    pub fn remove(&mut self, server: ServerId) {
        *self = *self - server.into();
    }

    #[inline]
    pub fn len(self) -> usize {
        self.to_bits().count_ones() as usize
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self == Self::EMPTY
    }

    #[inline]
    pub fn get_first(self) -> Option<ServerId> {
        self.iter().next()
    }

    #[inline]
    pub fn iter(self) -> impl Iterator<Item = ServerId> + Clone {
        let [mut low, mut high] = self.0;
        std::iter::from_fn(move || {
            let index = if low != 0 {
                take_lowest_bit(&mut low)
            } else if high != 0 {
                64 + take_lowest_bit(&mut high)
            } else {
                return None;
            };
            Some(ServerId(index))
        })
    }
}

/// Clears the lowest set bit of `word`, and returns its index.
#[inline]
fn take_lowest_bit(word: &mut u64) -> u8 {
    let index = word.trailing_zeros() as u8;
    *word &= word.wrapping_sub(1);
    index
}

impl From<ServerId> for ServerSet {
    /// An index of `MAX_SERVER_COUNT` or more gives the empty set.
    #[inline]
    fn from(server: ServerId) -> Self {
        Self::from_bits(1u128.checked_shl(u32::from(server.0)).unwrap_or(0))
    }
}

impl FromIterator<ServerId> for ServerSet {
    #[inline]
    fn from_iter<I: IntoIterator<Item = ServerId>>(servers: I) -> Self {
        servers.into_iter().fold(Self::EMPTY, |set, server| set | server.into())
    }
}

impl BitOr for ServerSet {
    type Output = Self;

    #[inline]
    fn bitor(self, other: Self) -> Self {
        Self::from_bits(self.to_bits() | other.to_bits())
    }
}

impl BitAnd for ServerSet {
    type Output = Self;

    #[inline]
    fn bitand(self, other: Self) -> Self {
        Self::from_bits(self.to_bits() & other.to_bits())
    }
}

impl Sub for ServerSet {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        Self::from_bits(self.to_bits() & !other.to_bits())
    }
}

impl fmt::Debug for ServerSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter().map(|server| server.0)).finish()
    }
}
