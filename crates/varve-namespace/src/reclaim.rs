//! The last changes of a file without links.

use varve_proto::{DataState, FileHandle, FileKind, InlineContents, InodeId, ReclaimStep, Sharing};

use crate::frozen_contents::SnapshotFile;
use crate::{Action, Inode, Namespace, ReadError};

/// All parts are `None` for a file that must stay as it is.
#[derive(Default)]
pub struct ReclaimPlan {
    pub action: Option<Action>,
    /// Updates the queue entry after `action`.
    pub queue_action: Option<Action>,
    /// Lists the objects to delete once `action` is durable.
    pub closed_data: Option<DataState>,
}

impl Namespace {
    pub fn plan_reclaim(
        &mut self,
        id: InodeId,
        step: ReclaimStep,
    ) -> Result<ReclaimPlan, ReadError> {
        let mut inode = self.get_inode(FileHandle { inode: id, kind: FileKind::Regular })?.clone();
        let old_reason = inode.get_queue_reason();
        let create_plan = |inode: Inode, closed_data| {
            let reason = inode.get_queue_reason();
            ReclaimPlan {
                queue_action: (reason != old_reason)
                    .then_some(Action::SetQueueEntry { id, reason }),
                action: Some(Action::PutInode { id, inode, is_new: false }),
                closed_data,
            }
        };
        let Some(mut data) = inode.get_data().cloned() else { return Ok(ReclaimPlan::default()) };
        let (retention, current_epoch) = (self.get_retention(), self.get_snapshot_epoch());
        let removal =
            ReclaimPlan { action: Some(Action::RemoveInode { id }), ..Default::default() };
        Ok(match (step, data.is_reclaiming) {
            (ReclaimStep::Abandon, _) if inode.is_linkable() && !self.holds.is_file_held(id) => {
                inode.clear_linkable_flag();
                create_plan(inode, None)
            }
            (ReclaimStep::Abandon, _) => ReclaimPlan::default(),
            (ReclaimStep::Finish, true) => removal,
            (ReclaimStep::Begin, true) => {
                ReclaimPlan { closed_data: Some(data.clone()), ..Default::default() }
            }
            (ReclaimStep::Finish, false) => ReclaimPlan::default(),
            _ if inode.link_count > 0 || self.holds.is_file_held(id) => ReclaimPlan::default(),
            _ if SnapshotFile { inode: &inode, data: &mut data, retention, current_epoch }
                .retain_file(id) =>
            {
                match inode.extension.get_or_insert_default().data.replace(data.clone()) {
                    Some(old_data) if old_data == data => ReclaimPlan::default(),
                    _ => create_plan(inode, None),
                }
            }
            _ if data.layout.is_empty() && data.removed_copies.is_empty() => removal,
            // A move that did not commit has kept its lease, or has been fenced by a new epoch.
            _ if data.is_inline()
                && data.lease.sharing == Sharing::None
                && data.fencing.epoch == data.fencing.first_epoch =>
            {
                removal
            }
            _ => {
                data.is_reclaiming = true;
                data.contents = InlineContents::default();
                inode.extension.get_or_insert_default().data = Some(data.clone());
                create_plan(inode, Some(data))
            }
        })
    }
}
