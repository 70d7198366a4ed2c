//! The last changes of a file without links.

use varve_proto::{DataState, FileHandle, FileKind, InlineContents, InodeId, ReclaimStep, Sharing};

use crate::{Action, Namespace, ReadError};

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
        let Some(data) = inode.extension.as_mut().and_then(|extension| extension.data.as_mut())
        else {
            return Ok(ReclaimPlan::default());
        };
        let removal =
            ReclaimPlan { action: Some(Action::RemoveInode { id }), ..Default::default() };
        Ok(match (step, data.is_reclaiming) {
            (ReclaimStep::Finish, true) => removal,
            (ReclaimStep::Begin, true) => {
                ReclaimPlan { closed_data: Some(data.clone()), ..Default::default() }
            }
            (ReclaimStep::Finish, false) => ReclaimPlan::default(),
            _ if inode.link_count > 0 || self.holds.is_file_held(id) => ReclaimPlan::default(),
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
                let closed_data = Some(data.clone());
                let reason = inode.get_queue_reason();
                ReclaimPlan {
                    queue_action: (reason != old_reason)
                        .then_some(Action::SetQueueEntry { id, reason }),
                    action: Some(Action::PutInode { id, inode, is_new: false }),
                    closed_data,
                }
            }
        })
    }
}
