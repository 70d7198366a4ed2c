//! The starts of the server on one disk, from which it recognizes an old copy of that disk.

use rustc_hash::FxHashMap;
use varve_proto::DiskVersion;

pub(crate) struct Incarnations {
    pub current: u32,
    /// The journal position at which each earlier incarnation ended.
    end_positions: FxHashMap<u32, u64>,
}

impl Incarnations {
    pub(crate) fn from_starts(starts: &[DiskVersion]) -> Self {
        let current = starts.last().expect("the list includes the current start").incarnation;
        let end_positions = starts.windows(2).map(|pair| (pair[0].incarnation, pair[1].position));
        Self { current, end_positions: end_positions.collect() }
    }

    /// Returns whether the disk has the writes that were acknowledged with `version`.
    pub(crate) fn contains_version(&self, version: DiskVersion) -> bool {
        let end_position = self.end_positions.get(&version.incarnation);
        version.incarnation == self.current
            || end_position.is_some_and(|end| version.position <= *end)
    }
}
