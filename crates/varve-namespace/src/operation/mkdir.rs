//! mkdir. One transaction creates the entry and every stripe.

use varve_proto::{
    ChangeOutput, DataPolicy, DirectoryHandle, Errno, InodeId, LayoutRequest, MODE_SETGID,
    MODE_STICKY, Name, Node, ShardSet,
};

use super::PlanResult;
use super::set_acl::ChildKind;
use crate::planner::{EntryState, Planner};
use crate::usage::Charge;
use crate::{Action, Growth, NewDirectory, PlanError};

/// Least difference between the ranks of a new directory and its parent, in nanoseconds.
const RANK_GAP: i64 = 1000;

impl Planner<'_> {
    pub(super) fn plan_mkdir(
        &mut self,
        parent: &DirectoryHandle,
        name: &Name,
        mode: u16,
        layout: LayoutRequest,
    ) -> PlanResult {
        let parent_permissions = self.require_absent(parent, name)?;
        let mode = mode & (MODE_STICKY | 0o777) | parent_permissions.mode & MODE_SETGID;
        let mut permissions = self.get_new_permissions(&parent_permissions, mode);
        let shards = self.choose_shards(parent, layout)?;
        let (shard, time) = (self.get_shard(), self.context.time);
        let owner_shard = shards.get_first().filter(|_| !shards.contains(shard)).unwrap_or(shard);
        let initial_rank =
            time.0.max(parent.initial_rank.checked_add(RANK_GAP).ok_or(Errno::EMLINK)?);
        let handle = DirectoryHandle {
            inode: InodeId::new(self.context.id, owner_shard),
            shards,
            initial_rank,
        };
        let node = Node::Directory(handle);
        self.set_entry(parent, name, EntryState::default(), Some(node))?;
        let stripe = self.namespace.get_stripe(parent)?;
        permissions.mode = stripe.restrict_new_mode(mode, self.context.validation.caller.umask);
        let directory = NewDirectory {
            handle,
            permissions,
            parent: parent.inode,
            parent_rank_bound: parent.initial_rank,
        };
        let policy = DataPolicy::from_xattrs(&stripe.xattrs);
        let charge = Charge::from_directory(&permissions, stripe.get_project_id());
        self.growth = Growth::from_charges(None, charge);
        let action = match stripe.create_child_fields(ChildKind::Directory) {
            Some(fields) => Action::CreateDirectoryWithFields(directory, policy, fields),
            None if policy == DataPolicy::default() => Action::CreateDirectory(directory),
            None => Action::CreateDirectoryWithPolicy(directory, policy),
        };
        self.add_step(shards, action)?;
        Ok(ChangeOutput::Created { node, permissions, time })
    }

    fn choose_shards(
        &mut self,
        parent: &DirectoryHandle,
        layout: LayoutRequest,
    ) -> Result<ShardSet, PlanError> {
        let all_shards = self.context.placement.get_all_shards();
        let stripe_count = match layout {
            LayoutRequest::Servers(shards)
                if !shards.is_empty() && all_shards.contains_all(shards) =>
            {
                let closed_shards = shards & self.context.placement.get_closed_shards();
                return if closed_shards.is_empty() {
                    Ok(shards)
                } else {
                    Err(Errno::ENOSPC.into())
                };
            }
            LayoutRequest::Servers(_) => return Err(Errno::EINVAL.into()),
            LayoutRequest::StripeCount(count) => count,
            LayoutRequest::Default => {
                self.namespace.get_stripe(parent)?.default_stripe_count.min(all_shards.len() as i16)
            }
        };
        if stripe_count != -1 && !(1..=all_shards.len() as i16).contains(&stripe_count) {
            return Err(Errno::EINVAL.into());
        }
        self.context.placement.choose_shards(stripe_count)
    }
}
