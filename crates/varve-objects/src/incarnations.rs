//! The starts of the server on one disk, from which it recognizes an old copy of that disk.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rustc_hash::FxHashMap;
use varve_proto::{DiskVersion, UnitStamp};

pub(crate) struct Incarnations {
    pub current: u32,
    /// The journal position at which each earlier incarnation ended.
    end_positions: FxHashMap<u32, u64>,
    next_stamp_counter: AtomicU64,
}

impl Incarnations {
    pub(crate) fn from_starts(starts: &[DiskVersion]) -> Self {
        let current = starts.last().expect("the list includes the current start").incarnation;
        let end_positions = starts.windows(2).map(|pair| (pair[0].incarnation, pair[1].position));
        let next_stamp_counter = AtomicU64::new(u64::from(current) << 32);
        Self { current, end_positions: end_positions.collect(), next_stamp_counter }
    }

    /// Returns a stamp that equals no other, on any server. Its counter exceeds all earlier ones
    /// of this incarnation.
    pub(crate) fn create_unique_stamp(&self, length: u32) -> UnitStamp {
        UnitStamp { epoch: None, counter: self.next_stamp_counter.fetch_add(1, Relaxed), length }
    }

    /// Returns whether the disk has the writes that were acknowledged with `version`.
    pub(crate) fn contains_version(&self, version: DiskVersion) -> bool {
        let end_position = self.end_positions.get(&version.incarnation);
        version.incarnation == self.current
            || end_position.is_some_and(|end| version.position <= *end)
    }
}
