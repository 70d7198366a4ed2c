//! mkdir. One transaction creates the entry and every stripe.

use varve_proto::{
    ChangeOutput, DirectoryHandle, Errno, InodeId, LayoutRequest, MODE_SETGID, MODE_STICKY, Name,
    Node, ServerSet,
};

use super::PlanResult;
use crate::planner::{EntryState, Planner};
use crate::{Action, NewDirectory, PlanError};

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
        let permissions = self.get_new_permissions(&parent_permissions, mode);
        let servers = self.choose_servers(parent, layout)?;
        let (server, time) = (self.get_server(), self.context.time);
        let home = servers.get_first().filter(|_| !servers.contains(server)).unwrap_or(server);
        let initial_rank =
            time.0.max(parent.initial_rank.checked_add(RANK_GAP).ok_or(Errno::EMLINK)?);
        let handle =
            DirectoryHandle { inode: InodeId::new(self.context.id, home), servers, initial_rank };
        let node = Node::Directory(handle);
        self.set_entry(parent, name, EntryState::default(), Some(node))?;
        let directory = NewDirectory {
            handle,
            permissions,
            parent: parent.inode,
            parent_rank_bound: parent.initial_rank,
        };
        self.add_step(servers, Action::CreateDirectory(directory))?;
        Ok(ChangeOutput::Created { node, permissions, time })
    }

    fn choose_servers(
        &mut self,
        parent: &DirectoryHandle,
        layout: LayoutRequest,
    ) -> Result<ServerSet, PlanError> {
        let all_servers = self.context.placement.get_all_servers();
        let stripe_count = match layout {
            LayoutRequest::Servers(servers)
                if !servers.is_empty() && all_servers.contains_all(servers) =>
            {
                let closed_servers = servers & self.context.placement.get_closed_servers();
                return if closed_servers.is_empty() {
                    Ok(servers)
                } else {
                    Err(Errno::ENOSPC.into())
                };
            }
            LayoutRequest::Servers(_) => return Err(Errno::EINVAL.into()),
            LayoutRequest::StripeCount(count) => count,
            LayoutRequest::Default => self
                .namespace
                .get_stripe(parent)?
                .default_stripe_count
                .min(all_servers.len() as i16),
        };
        if stripe_count != -1 && !(1..=all_servers.len() as i16).contains(&stripe_count) {
            return Err(Errno::EINVAL.into());
        }
        self.context.placement.choose_servers(stripe_count)
    }
}
