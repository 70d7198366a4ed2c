//! The space that a data server grants to a client for its buffered writes.

use std::ops::{Add, AddAssign, Sub, SubAssign};

use serde::{Deserialize, Serialize};

/// Bytes that one checksum covers, and the unit in which space is counted. Part of the disk format.
pub const DATA_BLOCK_BYTES: u64 = 4096;

/// Bytes and inodes of a data server's disk. All arithmetic is per field, and saturates.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    pub bytes: u64,
    pub object_count: u64,
}

impl Space {
    pub const ZERO: Self = Self { bytes: 0, object_count: 0 };

    fn combine_fields(self, other: Self, combine: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            bytes: combine(self.bytes, other.bytes),
            object_count: combine(self.object_count, other.object_count),
        }
    }

    #[must_use]
    pub fn min(self, other: Self) -> Self {
        self.combine_fields(other, u64::min)
    }

    #[must_use]
    pub fn max(self, other: Self) -> Self {
        self.combine_fields(other, u64::max)
    }

    #[must_use]
    pub fn multiply_by(self, factor: u64) -> Self {
        self.combine_fields(self, |value, _| value.saturating_mul(factor))
    }

    #[must_use]
    pub fn divide_by(self, divisor: u64) -> Self {
        self.combine_fields(self, |value, _| value / divisor)
    }

    pub fn fits_in(self, limit: Self) -> bool {
        self.bytes <= limit.bytes && self.object_count <= limit.object_count
    }
}

impl Add for Space {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine_fields(other, u64::saturating_add)
    }
}

impl Sub for Space {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine_fields(other, u64::saturating_sub)
    }
}

impl AddAssign for Space {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl SubAssign for Space {
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

/// The space that a server keeps free for the writes of one client that it has not executed yet.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpaceGrant {
    /// Orders the grants of one incarnation, since replies overtake each other. 0 states nothing.
    pub sequence: u64,
    pub space: Space,
}
