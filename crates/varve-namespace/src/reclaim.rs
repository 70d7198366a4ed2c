//! The last changes of a file without links.

use varve_proto::{DataState, FileHandle, FileKind, InlineContents, InodeId, ReclaimStep, Sharing};

use crate::{Action, Namespace, ReadError};

/// Both parts are `None` for a file that must stay as it is.
#[derive(Default)]
pub struct ReclaimPlan {
    pub action: Option<Action>,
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
        let Some(data) = inode.extension.as_mut().and_then(|extension| extension.data.as_mut())
        else {
            return Ok(ReclaimPlan::default());
        };
        let removal = ReclaimPlan { action: Some(Action::RemoveInode { id }), closed_data: None };
        Ok(match (step, data.is_reclaiming) {
            (ReclaimStep::Finish, true) => removal,
            (ReclaimStep::Begin, true) => {
                ReclaimPlan { action: None, closed_data: Some(data.clone()) }
            }
            (ReclaimStep::Finish, false) => ReclaimPlan::default(),
            _ if inode.link_count > 0 || self.holds.is_file_held(id) => ReclaimPlan::default(),
            _ if data.layout.is_empty() && data.removed_copies.is_empty() => removal,
            // A move that did not commit has kept its lease, or has been fenced by a new epoch.
            _ if data.is_inline() && data.sharing == Sharing::None && data.epoch.0 == 0 => removal,
            _ => {
                data.is_reclaiming = true;
                data.contents = InlineContents::default();
                let closed_data = Some(data.clone());
                ReclaimPlan {
                    action: Some(Action::PutInode { id, inode, is_new: false }),
                    closed_data,
                }
            }
        })
    }
}
