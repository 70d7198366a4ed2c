//! Locks and unlocks a range of a regular file.

use varve_proto::{ChangeOutput, ClientId, Errno, FileHandle, LockRequest};

use super::PlanResult;
use crate::file_locks::LockConflicts;
use crate::planner::Planner;
use crate::{Action, FileLockChange};

impl Planner<'_> {
    /// Changes the inode only to fence the expired clients that lose their locks.
    pub(super) fn plan_set_lock(
        &mut self,
        file: FileHandle,
        holder: ClientId,
        eviction_count: u64,
        request: LockRequest,
    ) -> PlanResult {
        let id = file.inode;
        let data = self.namespace.get_inode(file)?.get_data().ok_or(Errno::EBADF)?;
        if data.is_reclaiming {
            return Err(Errno::ENOENT.into());
        } else if request.mode.is_some() && eviction_count != data.lease.eviction_count {
            // A new lock would hide the loss of earlier ones from their holder.
            return Err(Errno::ESTALE.into());
        }
        self.namespace.holds.renew_open_leases(holder, &[]);
        let evicted_holders = match self.namespace.find_lock_conflicts(id, holder, request)? {
            LockConflicts::Held(_) => return Err(Errno::EAGAIN.into()),
            LockConflicts::Closing(_) | LockConflicts::ExpiryPending => {
                return Err(Errno::EBUSY.into());
            }
            LockConflicts::Expired(holders) => holders,
        };
        self.namespace.file_locks.compute_locks(id, holder, &request)?;
        if !evicted_holders.is_empty() {
            let mut inode = self.namespace.get_inode(file)?.clone();
            let data = inode.extension.as_mut().and_then(|extension| extension.data.as_mut());
            let data = data.expect("the data state was read above");
            for &evicted_holder in &evicted_holders {
                data.evict_holder(evicted_holder, inode.size);
                // Nobody may finish its append under the next holder's lock.
                self.namespace.holds.stored_appends.remove_append(id, evicted_holder, u64::MAX);
            }
            self.replace_inode(file, inode)?;
        }
        let change = Box::new(FileLockChange { holder, request, evicted_holders });
        self.add_step(self.get_shard().into(), Action::ChangeFileLocks { id, change })?;
        Ok(ChangeOutput::Done)
    }
}
