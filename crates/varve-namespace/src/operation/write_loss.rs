//! Keeps the latest exclusive lease that may have ended with buffered writes, for the syncs of all clients,
//! and for a holder that returns with those writes.

use serde::{Deserialize, Serialize};
use varve_proto::{ChangeOutput, DataState, Errno, FileGeneration, FileHandle, LostLease, Sharing};

use super::PlanResult;
use crate::Inode;
use crate::planner::Planner;

/// Part of the disk format, since version 6.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteLoss {
    lease: LostLease,
    is_reported: bool,
    /// In this generation, the file has the contents that `lease` has left, or its resumed lease.
    intact_generation: FileGeneration,
    /// `lease` and `is_reported` of the record that this one has replaced.
    earlier_loss: Option<(LostLease, bool)>,
}

impl WriteLoss {
    /// Returns the record that remains once the writes of `lease` are committed.
    fn withdraw_lease(self) -> Option<Self> {
        let (lease, is_reported) = self.earlier_loss?;
        Some(Self {
            lease,
            is_reported: is_reported || self.is_reported,
            earlier_loss: None,
            ..self
        })
    }
}

impl Inode {
    /// Records a loss if `old_inode`, which this one replaces, has a lease whose holder is now evicted.
    /// Otherwise it advances or withdraws the record of the latest loss.
    pub(super) fn record_write_loss(&mut self, old_inode: &Inode) {
        let (Some(old_data), Some(extension)) = (old_inode.get_data(), &mut self.extension) else {
            return;
        };
        let Some(data) = &extension.data else { return };
        let is_aborted = data.lease.aborted_generation > old_data.lease.aborted_generation;
        let is_evicted = is_aborted && data.lease.eviction_count > old_data.lease.eviction_count;
        if is_evicted && let Some(mut lease) = LostLease::from_state(old_data, old_inode.size) {
            let earlier_loss = extension.write_loss.as_ref().map(|it| (it.lease, it.is_reported));
            if earlier_loss.is_some_and(|(_, is_reported)| !is_reported) {
                lease.holder = None;
            }
            let intact_generation = data.lease.generation;
            let loss = WriteLoss { lease, is_reported: false, intact_generation, earlier_loss };
            extension.write_loss = Some(Box::new(loss));
        } else if let Some(loss) = &mut extension.write_loss
            && loss.intact_generation == old_data.lease.generation
            && data.lease.sharing == Sharing::None
            && !is_aborted
        {
            if old_data.lease.sharing != Sharing::None {
                extension.write_loss = loss.withdraw_lease().map(Box::new);
            } else if data.fencing.epoch == old_data.fencing.epoch {
                // Only a truncation changes a file without a writer, and it starts an epoch.
                loss.intact_generation = data.lease.generation;
            }
        }
    }

    /// Returns whether `data`, the state of this inode, has not changed since the lease of `generation`
    /// was lost, except by its resumption.
    pub(super) fn can_resume_lease(&self, data: &DataState, generation: FileGeneration) -> bool {
        let loss = self.extension.as_ref().and_then(|it| it.write_loss.as_ref());
        loss.is_some_and(|loss| {
            (loss.lease.generation, loss.intact_generation) == (generation, data.lease.generation)
        })
    }

    /// Follows the grant of the lease of `generation` by `DataChange::ResumeLease`.
    pub(super) fn record_resumption(&mut self, generation: FileGeneration) {
        if let Some(loss) = self.extension.as_mut().and_then(|it| it.write_loss.as_mut()) {
            loss.intact_generation = generation;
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
