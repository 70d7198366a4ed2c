//! The updates of fsck.

use varve_namespace::Action;

use super::ShardStateMachine;
use crate::{RepairStatus, ScanId};

impl ShardStateMachine {
    /// Precedes the checkpoint that the scan reads.
    pub fn begin_scan(&mut self) -> ScanId {
        self.context.database.repair_fence.begin_scan()
    }

    /// Attempts the repairs that `scan` has planned, and returns the status of each. Returns `None` if
    /// another scan has sent repairs since `scan` began. Even empty `actions` fence all other scans.
    pub fn attempt_repairs<'a>(
        &mut self,
        scan: ScanId,
        actions: impl Iterator<Item = &'a Action>,
    ) -> Option<Vec<RepairStatus>> {
        if !self.context.database.repair_fence.admit_scan(scan) {
            return None;
        }
        let attempt_action =
            |action| match self.context.database.repair_fence.is_outdated(scan, action) {
                true => RepairStatus::Refused,
                false => self.attempt_repair(action),
            };
        Some(actions.map(attempt_action).collect())
    }
}
