//! Restricts each repair of fsck to the state that its scan saw.
//!
//! The precondition of a repair detects clients' changes, but not another repair: a link count can
//! return to the scanned value with another count of entries. A shard therefore refuses all repairs of a
//! scan once another scan has sent it one. fsck sends an empty list of repairs to every shard before its
//! first update, so at most one run updates the namespace at a time, and a suspended run blocks no other.
//!
//! A repair that copies a directory's attributes from another shard has no precondition. It is refused
//! if a client has changed those attributes since the scan began.
//!
//! Nothing is logged, because a scan cannot repair a shard that has restarted or changed its leader.

use rustc_hash::FxHashMap;
use varve_namespace::Action;
use varve_proto::InodeId;

/// After changes of this many directories, the running scans can repair the attributes of none.
const MAX_CHANGED_DIRECTORY_COUNT: usize = 1 << 16;

/// Identifies a scan on one shard. A later scan has a higher ID.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScanId(u64);

#[derive(Default)]
pub(crate) struct RepairFence {
    latest_scan: ScanId,
    /// The sender of the latest repair.
    repairing_scan: ScanId,
    /// The other scans up to this one began before that repair.
    fenced_scan: ScanId,
    /// For each directory, the latest scan that began before a change of its attributes.
    changed_directories: FxHashMap<InodeId, ScanId>,
    /// The same for the directories that `changed_directories` lacks.
    forgotten_scan: ScanId,
}

fn get_changed_directory(action: &Action) -> Option<InodeId> {
    match *action {
        Action::SetDirectoryAttributes { directory, .. }
        | Action::SetDirectoryFields { directory, .. }
        | Action::SetDirectoryAcls { directory, .. }
        | Action::SetDirectoryXattrs { directory, .. } => Some(directory),
        _ => None,
    }
}

impl RepairFence {
    pub(crate) fn begin_scan(&mut self) -> ScanId {
        self.latest_scan.0 += 1;
        self.latest_scan
    }

    /// Fences all other scans so far. Returns false, and changes nothing, if `scan` is fenced itself.
    pub(crate) fn admit_scan(&mut self, scan: ScanId) -> bool {
        let is_admitted = scan == self.repairing_scan || scan > self.fenced_scan;
        if is_admitted {
            (self.repairing_scan, self.fenced_scan) = (scan, self.latest_scan);
        }
        is_admitted
    }

    /// Returns whether `action` would replace attributes that are later than `scan`.
    pub(crate) fn is_outdated(&self, scan: ScanId, action: &Action) -> bool {
        get_changed_directory(action).is_some_and(|directory| {
            scan <= *self.changed_directories.get(&directory).unwrap_or(&self.forgotten_scan)
        })
    }

    #[inline]
    pub(crate) fn record_client_update(&mut self, action: &Action) {
        if self.latest_scan > self.forgotten_scan
            && let Some(directory) = get_changed_directory(action)
        {
            self.changed_directories.insert(directory, self.latest_scan);
            if self.changed_directories.len() >= MAX_CHANGED_DIRECTORY_COUNT {
                self.changed_directories = FxHashMap::default();
                self.forgotten_scan = self.latest_scan;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_update(directory: u64) -> Action {
        Action::SetDirectoryFields { directory: InodeId(directory), fields: Default::default() }
    }

    #[test]
    fn repair_fences_each_scan_that_began_before_it() {
        let mut fence = RepairFence::default();
        let [first, second] = [fence.begin_scan(), fence.begin_scan()];
        assert!(fence.admit_scan(first) && !fence.admit_scan(second));
        let third = fence.begin_scan();
        assert!(fence.admit_scan(first) && !fence.admit_scan(third));
        let fourth = fence.begin_scan();
        assert!(fence.admit_scan(fourth) && !fence.admit_scan(first));
    }

    #[test]
    fn forgotten_changes_outdate_all_attribute_repairs_of_earlier_scans() {
        let mut fence = RepairFence::default();
        let scan = fence.begin_scan();
        fence.record_client_update(&create_update(1));
        assert!(fence.is_outdated(scan, &create_update(1)));
        assert!(!fence.is_outdated(scan, &create_update(2)));
        for directory in 2..=MAX_CHANGED_DIRECTORY_COUNT as u64 {
            fence.record_client_update(&create_update(directory));
        }
        assert!(fence.changed_directories.is_empty() && fence.is_outdated(scan, &create_update(1)));
        let later_scan = fence.begin_scan();
        assert!(!fence.is_outdated(later_scan, &create_update(1)));
    }
}
