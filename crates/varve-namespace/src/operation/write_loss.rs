//! Keeps the latest exclusive lease that may have ended with buffered writes, for the syncs of all clients.

use serde::{Deserialize, Serialize};
use varve_proto::{ChangeOutput, Errno, FileHandle, LostLease};

use super::PlanResult;
use crate::Inode;
use crate::planner::Planner;

/// Part of the disk format, since version 6.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteLoss {
    lease: LostLease,
    is_reported: bool,
}

impl Inode {
    /// Records a loss if `old_inode`, which this one replaces, has a lease whose holder is now evicted.
    pub(super) fn record_write_loss(&mut self, old_inode: &Inode) {
        let (Some(old_data), Some(extension)) = (old_inode.get_data(), &mut self.extension) else {
            return;
        };
        let is_evicted = extension.data.as_ref().is_some_and(|data| {
            data.lease.eviction_count > old_data.lease.eviction_count
                && data.lease.aborted_generation > old_data.lease.aborted_generation
        });
        if is_evicted && let Some(mut lease) = LostLease::from_state(old_data, old_inode.size) {
            if extension.write_loss.as_ref().is_some_and(|loss| !loss.is_reported) {
                lease.holder = None;
            }
            extension.write_loss = Some(Box::new(WriteLoss { lease, is_reported: false }));
        }
    }
}

impl Planner<'_> {
    /// See [`varve_proto::DataChange::ReportWriteLoss`].
    pub(super) fn plan_loss_report(&mut self, file: FileHandle) -> PlanResult {
        let mut inode = self.namespace.get_inode(file)?.clone();
        let extension = inode.extension.as_mut().ok_or(Errno::EBADF)?;
        let Some(loss) = &mut extension.write_loss else { return Ok(ChangeOutput::Done) };
        let (lease, is_reported) = (loss.lease, std::mem::replace(&mut loss.is_reported, true));
        if !is_reported {
            self.replace_inode_without_quota(file, inode)?;
        }
        Ok(ChangeOutput::WriteLoss { lease, is_reported })
    }
}
